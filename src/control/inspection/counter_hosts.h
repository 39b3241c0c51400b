// Finds the switches that have a tenant's drop, hit and usage counters, which outlive its ports there.
//
// Asking the whole fleet each time would not scale, so the controller caches each switch's list of tenants. It asks
// again only after the switch has stopped holding a scope. A switch that does not answer that is included if the
// catalog says that a port of the tenant has left it.
#pragma once

#include "control/inspection/removed_hosts.h"

namespace epochwall::inspection {

// Calls `handle` with those hosts (tenant 0: all), narrowed by the `host_id` parameter.
void FindCounterHosts(Inspection& inspection, TenantId tenant, std::function<void(const HostIds&)> handle);
// Sends a query for usage or rule hits to those hosts, and adds the `shares` of removed hosts to their answers.
void QueryCounters(Inspection& inspection, const proto::SwitchQuery& query, HostShares shares,
                   std::function<void(Answers)> handle);

}  // namespace epochwall::inspection
