// /v2.0/networks.
#pragma once

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

extern const ResourceType kNetworkType;

}  // namespace epochwall::api
