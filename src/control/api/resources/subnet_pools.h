// /v2.0/subnetpools: the operator's public IPv6 prefixes, from which each project's subnets take a /64. Only such a
// subnet is routed to the outside, while a router with a gateway has an interface on it.
#pragma once

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

extern const ResourceType kSubnetPoolType;

// Takes `subnetpool_id`, `use_default_subnetpool` and `prefixlen`. If they select a pool, also takes `cidr`, makes
// `subnet` a member and returns its prefix.
std::optional<IpPrefix> AllocateRoutedPrefix(const View& view, FieldReader& fields, Resource& subnet);
// These two do nothing for a subnet without a pool. `routers` are those of ListGatewayRouters, and the result is
// whether `subnet` has changed.
bool UpdateRoutedPrefix(Edit& edit, const std::vector<Resource>& routers, Resource& subnet);
void ReleaseRoutedPrefix(Edit& edit, const Resource& subnet);

}  // namespace epochwall::api
