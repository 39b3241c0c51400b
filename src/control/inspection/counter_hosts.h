// Finds the switches that have a tenant's drop, hit and usage counters, which outlive its ports there.
//
// Asking the whole fleet each time would not scale, so the controller caches each switch's list of tenants. It asks
// again only after the switch has stopped holding a scope. A switch that does not answer that is included if the
// catalog says that a port of the tenant has left it.
#pragma once

#include "control/inspection/inspection.h"

namespace epochwall::inspection {

// Calls `handle` with those hosts (tenant 0: all), narrowed by the `host_id` parameter.
void FindCounterHosts(Inspection& inspection, TenantId tenant, std::function<void(const HostIds&)> handle);

}  // namespace epochwall::inspection
