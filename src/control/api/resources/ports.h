// /v2.0/ports.
#pragma once

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

extern const ResourceType kPortType;

// By another port of the same network.
bool IsMacAddressTaken(const View& view, const Resource& port, const std::string& mac_address);

}  // namespace epochwall::api
