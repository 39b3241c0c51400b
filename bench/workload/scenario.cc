#include "bench/workload/scenario.h"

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

}  // namespace epochwall::workload
