// Replays the acknowledged edits in epoch order and records when each bundle's verdict changed.
#pragma once

#include <vector>

#include "bench/workload/reference_policy.h"

namespace epochwall::workload {

struct VerdictTimeline {
  bool is_initially_allowed = false;
  std::vector<uint32_t> edits;  // Each inverts the verdict.
};

// Returns one timeline for each bundle. `policy` starts as the initial policy and ends as the final one.
std::vector<VerdictTimeline> ComputeTimelines(const Scenario& scenario, const std::vector<uint32_t>& edits_by_epoch,
                                              ReferencePolicy& policy);

}  // namespace epochwall::workload
