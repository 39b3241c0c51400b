// One seeded run: traffic under edits and faults, then healing and probes.
#pragma once

#include "simulation.h"

namespace epochwall::simulator {

RunResult RunSeed(const Profile& profile, uint64_t seed, bool is_tracing);

}  // namespace epochwall::simulator
