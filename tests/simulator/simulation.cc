#include "simulation.h"

namespace epochwall::simulator {

bool Simulation::Start() {
  for (Node* const node : fleet.nodes) node->Start();
  RunPeriodicChecks();
  return editor.CreateTenants();
}

void Simulation::RunPeriodicChecks() {
  constexpr Duration kInterval = 100ms;
  for (const RelayNode& relay : fleet.relays) {
    if (!relay.IsRecovered()) fleet.RecordOutage(kInterval, relay);
  }
  fleet.UpdateSyncTimes();
  oracle.Update();
  world.ScheduleAfter(kInterval, [this] { RunPeriodicChecks(); });
}

RunResult Simulation::Finish() {
  vms.Stop();
  world.RunFor(LivenessChecker::kMaxDeliveryTime);
  oracle.Finish();
  const Record& record = vms.record();
  return {world.violations(),
          record.sent.size(),
          record.delivery_count,
          oracle.GetRequiredCount(),
          oracle.GetForbiddenCount(),
          oracle.GetRestoredCount(),
          editor.client().GetNewestEpoch(),
          record.fingerprint};
}

}  // namespace epochwall::simulator
