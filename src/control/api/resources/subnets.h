// /v2.0/subnets.
#pragma once

#include <optional>

#include "control/api/resources/resource_type.h"
#include "control/api/store/view.h"

namespace epochwall::api {

extern const ResourceType kSubnetType;

// Before `subnet` is deleted.
void ReleaseSubnetPrefix(Edit& edit, const Resource& subnet);
bool DoOverlap(const IpPrefix& left, const IpPrefix& right);
IpPrefix GetCidr(const Resource& subnet);
// True if a port may have `address`: it is in the CIDR, and is not the network or IPv4 broadcast address.
bool IsHostAddress(const Resource& subnet, const IpAddress& address);
// Returns an unused address of the allocation pools: the lowest, unless the first 1,024 of its pool are in use.
std::optional<IpAddress> FindFreeAddress(const View& view, const Resource& subnet, uint64_t port_number);

}  // namespace epochwall::api
