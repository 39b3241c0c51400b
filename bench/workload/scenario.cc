#include "bench/workload/scenario.h"

#include <numeric>

#include "bench/workload/planning.h"

namespace epochwall::workload {

Scenario BuildScenario(const proto::Workload& workload) {
  Scenario scenario{.workload = &workload};
  // Each step has its own generator, so that changing the edits, for example, leaves the traffic as it was.
  uint64_t step_seed = MixBits(workload.seed());
  for (const auto step : {PlaceTenants, PlanPolicy, PlanTraffic, PlanMeasuredEdits, PlanEvents, PlanBackgroundEdits}) {
    Random random(step_seed++);
    step(scenario, random);
  }
  return scenario;
}

std::vector<uint32_t> SortEditsBySubmission(const std::vector<Edit>& edits) {
  std::vector<uint32_t> order(edits.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {},
                           [&](uint32_t index) { return std::pair(edits[index].time, edits[index].unbatched_time); });
  return order;
}

}  // namespace epochwall::workload
