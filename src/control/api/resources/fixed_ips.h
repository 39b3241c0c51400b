// Assigns a port's fixed IPs.
#pragma once

#include "control/api/request/field_reader.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

inline constexpr size_t kMaxFixedIpCount = 32;

// Throws unless `address` is free.
void ClaimFixedIp(const View& view, const Resource& subnet, const IpAddress& address, Resource& port);
// Gives `port` an address of each family from the network's subnets that do not use SLAAC.
void AssignDefaultFixedIps(Edit& edit, Resource& port);
// Gives `port` an address in each subnet that uses SLAAC, unless it has one there.
void AddSlaacAddresses(const View& view, Resource& port);
// Replaces the fixed IPs of `port` by those of the request's `fixed_ips`, and keeps those that SLAAC derives.
void AssignFixedIps(Edit& edit, const json::array& requests, Resource& port);

}  // namespace epochwall::api
