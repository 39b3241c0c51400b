#include "random_run.h"

#include "edge/edge_run.h"
#include "oracle/flow_record_checker.h"
#include "random_editor.h"
#include "random_faults.h"

namespace epochwall::simulator {
namespace {

// Long enough for every UDP and ICMP entry to expire.
constexpr Duration kIdlePeriod = 195s;
constexpr Duration kBlockedTcpTimeout = 3h;

class RandomRun {
 public:
  explicit RandomRun(Simulation& simulation) : simulation_(simulation) {}

  // Returns what prevented the run from finishing, or null.
  const char* Run() {
    if (!simulation_.Start()) return "the tenants could not be created";
    // Then a reply that is mistaken for an opening packet is denied.
    if (world_.profile().fault_mix == FaultMix::kRecovery && world_.random().DrawChance(0.3)) {
      editor_.SetDenials(std::greater());
    }
    world_.RunFor(500ms);
    if (!RunFaultPeriod()) return "an edit was never acknowledged";
    if (world_.random().DrawChance(world_.profile().idle_probability)) {
      for (SwitchNode& node : fleet_.switches) node.SaveOldPolicyCache();
      world_.profile().outlasts_blocked_entries ? OutlastBlockedEntries() : OutlastDatagramEntries();
      if (!RunFaultPeriod()) return "an edit was never acknowledged";
    }

    fleet_.network.Heal();
    editor_.CheckStoredPolicy();
    RunTraffic(kDeadline);
    if (!IsRecovered()) return "the fleet did not recover";
    traffic_.OpenFlowsBetweenAllVms();
    RunTraffic(600ms);
    if (world_.profile().probes_orientations) {
      DenyOneDirectionOfEachPair();
      world_.RunFor(kDeadline + 200ms);
      traffic_.SendFromBothEndsOfEachFlow();
    }
    world_.RunFor(200ms);
    if (world_.profile().has_flow_logs) CheckFlowRecords(fleet_, editor_);
    return nullptr;
  }

 private:
  void RunTraffic(Duration duration) {
    for (const RealTime end = world_.now() + duration; world_.now() < end; world_.RunFor(200ms)) traffic_.RunRound();
  }

  // The streams that go on are denied in about half of the cases, while the opposite direction is allowed.
  void OutlastDatagramEntries() {
    if (world_.random().DrawChance(0.7)) DenyOneDirectionOfEachPair();
    traffic_.StartIdlePeriod(kIdlePeriod);
    world_.RunFor(kIdlePeriod);
  }

  // No denial lasts as long as a blocked entry, so every established TCP connection must resume.
  void OutlastBlockedEntries() {
    constexpr Duration kMargin = 60s;
    SetEveryVerdict(/*is_denied=*/true, 1s);
    traffic_.SendFromBothEndsOfEachFlow();
    world_.RunFor(1s);
    traffic_.StartIdlePeriod(kBlockedTcpTimeout + kMargin);
    SetEveryVerdict(/*is_denied=*/false, kBlockedTcpTimeout - kMargin);
    SetEveryVerdict(/*is_denied=*/true, 2 * kMargin);
    SetEveryVerdict(/*is_denied=*/false, 1s);
  }

  void SetEveryVerdict(bool is_denied, Duration idle_time) {
    editor_.SetDenials([&](size_t, size_t) { return is_denied; });
    world_.RunFor(idle_time);
  }

  void DenyOneDirectionOfEachPair() {
    const std::bitset<kAddressCount * kAddressCount> denies_upward = world_.random().DrawNumber();  // By pair.
    editor_.SetDenials([denies_upward](size_t opener, size_t responder) {
      const auto [low, high] = std::minmax(opener, responder);
      return denies_upward[low * kAddressCount + high] == (opener == low);
    });
  }

  bool RunFaultPeriod() {
    traffic_.OpenInitialFlows();
    random_editor_.StartEditing();
    const RealTime end = faults_.ScheduleFaults(world_.profile().fault_period);
    RunTraffic(end - 2s - world_.now());
    random_editor_.StopEditing();
    RunTraffic(2s);
    for (int round = 0; round < 15 && !editor_.client().IsIdle(); ++round) RunTraffic(200ms);
    return editor_.client().IsIdle();
  }

  bool IsRecovered() const {
    const Epoch epoch = editor_.client().GetNewestEpoch();
    return editor_.client().IsIdle() && std::ranges::all_of(fleet_.relays, &RelayNode::IsRecovered) &&
           std::ranges::all_of(fleet_.switches,
                               [&](const SwitchNode& node) { return node.GetAppliedEpoch() >= epoch; });
  }

  Simulation& simulation_;
  World& world_ = simulation_.world;
  Fleet& fleet_ = simulation_.fleet;
  Editor& editor_ = simulation_.editor;
  RandomEditor random_editor_{world_, editor_};
  Traffic traffic_{world_, editor_, simulation_.vms};
  RandomFaults faults_{simulation_, traffic_};
};

}  // namespace

RunResult RunSeed(const Profile& profile, uint64_t seed, bool is_tracing) {
  if (profile.gateway_count > 0) return RunEdgeSeed(profile, seed, is_tracing);
  Simulation simulation(profile, seed, is_tracing);
  RandomRun run(simulation);
  try {
    if (const char* const failure = run.Run())
      simulation.world.ReportViolation("live", simulation.world.now(), failure);
    return simulation.Finish();
  } catch (const std::exception& error) {
    simulation.world.ReportViolation("exception", simulation.world.now(), error.what());
    return {simulation.world.violations()};
  }
}

}  // namespace epochwall::simulator
