// /v2.0/subnets, and the choice of fixed IPs.
#pragma once

#include <optional>

#include "api/view.h"

namespace epochwall::api {

IpPrefix GetCidr(const Resource& subnet);
// True if a port may have `address`: it is in the CIDR, and is not the network or IPv4 broadcast address.
bool IsHostAddress(const Resource& subnet, const IpAddress& address);
// Returns the lowest unused address of the allocation pools.
std::optional<IpAddress> FindFreeAddress(const View& view, const Resource& subnet);

}  // namespace epochwall::api
