// /v2.0/ports.
#pragma once

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

extern const ResourceType kPortType;

}  // namespace epochwall::api
