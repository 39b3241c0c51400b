// One seeded run with gateways: connections with the outside under edits and faults, while addresses change their VMs
// and their tenants.
#pragma once

#include "../random_run.h"

namespace epochwall::simulator {

RunResult RunEdgeSeed(const Profile& profile, uint64_t seed, bool is_tracing);

}  // namespace epochwall::simulator
