#include "simulation.h"

#include "checker.h"
#include "faults.h"
#include "traffic.h"

namespace epochwall::simulator {
namespace {

// Long enough for every UDP and ICMP entry to expire.
constexpr Duration kIdlePeriod = 195s;
constexpr Duration kBlockedTcpTimeout = 3h;

class Simulation {
 public:
  explicit Simulation(World& world) : world_(world) {}

  RunResult Run() {
    for (Node* const node : fleet_.nodes) node->Start();
    if (!editor_.CreateTenants()) return Fail("the tenants could not be created");
    editor_.SetPlacementObserver([this] { copies_.Update(); });
    // Then a reply that is mistaken for an opening packet is denied.
    if (world_.profile().fault_mix == FaultMix::kRecovery && world_.random().DrawChance(0.3)) {
      editor_.SetDenials(std::greater());
    }
    world_.RunFor(500ms);
    if (!RunFaultPeriod()) return Fail("an edit was never acknowledged");
    if (world_.random().DrawChance(world_.profile().idle_probability)) {
      traffic_.EndFlowsWithShortTimeouts();
      for (SwitchNode& node : fleet_.switches) node.SaveOldFiles();
      world_.profile().outlasts_blocked_entries ? OutlastBlockedEntries()
                                                : RunTicks(kIdlePeriod, /*has_traffic=*/false);
      if (!RunFaultPeriod()) return Fail("an edit was never acknowledged");
    }

    fleet_.network.Heal();
    editor_.CheckStoredPolicy();
    RunTicks(kDeadline);
    if (!IsWhole()) return Fail("the fleet did not recover");
    traffic_.OpenFlowsBetweenAllVms();
    RunTicks(600ms);
    if (world_.profile().probes_orientations) ProbeOrientations();
    world_.RunFor(200ms);
    traffic_.Stop();
    world_.RunFor(100ms);
    return Summarize(CheckPromises(fleet_, editor_, traffic_.record()));
  }

 private:
  void RunTicks(Duration duration, bool has_traffic = true) {
    for (const RealTime end = world_.now() + duration; world_.now() < end; world_.RunFor(100ms)) {
      faults_.RecordRecoveries();
      if (has_traffic && ++tick_count_ % 2 == 0) traffic_.RunRound();
      copies_.Update();
    }
  }

  // No denial lasts as long as a blocked entry, so every established TCP connection must resume.
  void OutlastBlockedEntries() {
    constexpr Duration kMargin = 60s;
    SetEveryVerdict(/*is_denied=*/true, 1s);
    traffic_.SendFromBothEndsOfEachFlow();
    RunTicks(1s, /*has_traffic=*/false);
    SetEveryVerdict(/*is_denied=*/false, kBlockedTcpTimeout - kMargin);
    SetEveryVerdict(/*is_denied=*/true, 2 * kMargin);
    SetEveryVerdict(/*is_denied=*/false, 1s);
  }

  void SetEveryVerdict(bool is_denied, Duration idle_time) {
    editor_.SetDenials([&](size_t, size_t) { return is_denied; });
    RunTicks(idle_time, /*has_traffic=*/false);
  }

  void ProbeOrientations() {
    const std::bitset<kSlotCount * kSlotCount> denies_upward = world_.random().DrawNumber();  // By pair.
    editor_.SetDenials([&](size_t initiator, size_t responder) {
      const auto [low, high] = std::minmax(initiator, responder);
      return denies_upward[low * kSlotCount + high] == (initiator == low);
    });
    RunTicks(kDeadline + 200ms, /*has_traffic=*/false);
    traffic_.SendFromBothEndsOfEachFlow();
  }

  bool RunFaultPeriod() {
    traffic_.OpenInitialFlows();
    editor_.StartEditing();
    const RealTime end = faults_.ScheduleFaults(world_.profile().fault_period);
    RunTicks(end - 2s - world_.now());
    editor_.StopEditing();
    RunTicks(2s);
    for (int tick = 0; tick < 30 && !editor_.client().IsIdle(); ++tick) RunTicks(100ms);
    return editor_.client().IsIdle();
  }

  bool IsWhole() {
    const Epoch epoch = editor_.client().GetNewestEpoch();
    return editor_.client().IsIdle() && std::ranges::all_of(fleet_.relays, &RelayNode::IsRecovered) &&
           std::ranges::all_of(fleet_.switches,
                               [&](const SwitchNode& node) { return node.GetAppliedEpoch() == epoch; });
  }

  RunResult Fail(const std::string& detail) {
    world_.ReportViolation("live", world_.now(), detail);
    return Summarize(0);
  }

  RunResult Summarize(size_t required_count) {
    const Record& record = traffic_.record();
    RunResult result{world_.violations(), record.received.size(), required_count, editor_.client().GetNewestEpoch()};
    for (const ReceivedPacket& received : record.received) {
      result.fingerprint = result.fingerprint * 1'000'003 + received.time.count() + ToNumber(received.port);
    }
    return result;
  }

  World& world_;
  Fleet fleet_{world_};
  Editor editor_{fleet_};
  Traffic traffic_{fleet_, editor_};
  CopyTracker copies_{fleet_, editor_, traffic_.record()};
  FaultInjector faults_{fleet_, editor_, traffic_, copies_};
  uint64_t tick_count_ = 0;
};

}  // namespace

RunResult RunSimulation(const Profile& profile, uint64_t seed, bool is_tracing) {
  World world(profile, seed, is_tracing);
  return Simulation(world).Run();
}

}  // namespace epochwall::simulator
