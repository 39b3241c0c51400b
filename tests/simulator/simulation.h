// One seeded run: set-up, traffic under edits and faults, healing, and the checks.
#pragma once

#include "world.h"

namespace epochwall::simulator {

struct RunResult {
  Violations violations;
  size_t delivered_count = 0;
  size_t required_count = 0;
  size_t edit_count = 0;
  // Covers the time and port of every delivery, so two runs with the same value behaved alike.
  uint64_t fingerprint = 0;
};

RunResult RunSimulation(const Profile& profile, uint64_t seed, bool is_tracing);

}  // namespace epochwall::simulator
