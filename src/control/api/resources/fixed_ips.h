// Assigns a port's fixed IPs.
#pragma once

#include "control/api/request/field_reader.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

// Gives `port` one address of each family for which its network has a subnet.
void AssignDefaultFixedIps(Edit& edit, Resource& port);
// Replaces the fixed IPs of `port` by those of the request's `fixed_ips`.
void AssignFixedIps(Edit& edit, const json::array& requests, Resource& port);

}  // namespace epochwall::api
