// Source NAT. A router with `enable_snat` has public addresses of its own, and each fixed IPv4 address behind it has
// blocks of their ports. Only an edit releases a block, and the block then stays unused for the quarantine.
#pragma once

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

// Takes `enable_snat` and `external_fixed_ips`. `router` has its new external network, which it may lack, and the
// addresses that it had in `old_network`.
void ReadSnatSettings(Edit& edit, FieldReader& gateway, uint64_t old_network, Resource& router);
void ReleaseSnatAddresses(Edit& edit, uint64_t network, Resource& router);
void RenderSnatSettings(const proto::RouterResource& router, json::object& gateway);

// For each fixed IPv4 address.
uint32_t GetSnatPortCount(const proto::PortResource& port);
// Takes `snat_port_count`.
void ReadSnatPortCount(FieldReader& fields, proto::PortResource& port);
// Gives `port` the blocks that it should have, and returns whether that has changed it. `routers` are those of
// ListGatewayRouters; one that is full gets another address, and is stored.
bool UpdateSnatBlocks(Edit& edit, std::vector<Resource>& routers, Resource& port);
void ReleaseSnatBlocks(Edit& edit, const Resource& port);
void RenderSnatBlocks(const proto::PortResource& port, FieldWriter& fields);

}  // namespace epochwall::api
