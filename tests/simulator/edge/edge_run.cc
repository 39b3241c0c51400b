#include "edge_run.h"

#include "edge_traffic.h"

namespace epochwall::simulator {
namespace {

constexpr Duration kRoundInterval = 400ms;
constexpr Duration kMaxFaultLength = 5s;
// Beyond the quarantine of a released address.
constexpr Duration kIdlePeriod = 190s;

class EdgeRun {
 public:
  EdgeRun(const Profile& profile, uint64_t seed, bool is_tracing) : world_(profile, seed, is_tracing) {
    fleet_.deployment.observe_write = [](const sequencer::StoreWrite&) {};
    fleet_.deployment.observe_relay_step = [] {};
  }

  RunResult Run() {
    try {
      if (const char* const failure = RunPhases()) world_.ReportViolation("live", world_.now(), failure);
    } catch (const std::exception& error) {
      world_.ReportViolation("exception", world_.now(), error.what());
    }
    RunResult result = oracle_.GetResult();
    result.violations = world_.violations();
    result.edit_count = editor_.client().GetNewestEpoch();
    for (const EdgePacket& packet : oracle_.packets)
      result.fingerprint = 3 * result.fingerprint + (packet.has_passed ? 1 : 2);
    return result;
  }

 private:
  // Returns what prevented the run from finishing, or null.
  const char* RunPhases() {
    for (Node* const node : fleet_.nodes) node->Start();
    RunPeriodicChecks();
    if (!editor_.CreateTenants()) return "the tenants could not be created";
    world_.RunFor(kDeadline);
    if (!RunFaultPeriod()) return "an edit was never acknowledged";
    if (random_.DrawChance(world_.profile().idle_probability) && !MoveAddressToOtherTenant())
      return "an address did not move";
    fleet_.network.Heal();
    for (size_t tenant = 0; tenant < kTenantCount; ++tenant) editor_.AllowEverything(tenant);
    RunTraffic(5s, /*edits=*/false);
    if (!oracle_.HasRecoveredFromWipes() && !world_.RunUntil([this] { return oracle_.HasRecoveredFromWipes(); }, 10s))
      return "the fleet did not recover";
    for (int index = 0; index < 8; ++index) traffic_.OpenRandomFlow();
    RunTraffic(2 * kRoundInterval, /*edits=*/false);
    world_.RunFor(3s);
    return nullptr;
  }

  void RunPeriodicChecks() {
    constexpr Duration kInterval = 100ms;
    for (const RelayNode& relay : fleet_.relays) {
      if (!relay.IsRecovered()) fleet_.RecordOutage(kInterval, relay);
    }
    oracle_.Update();
    world_.ScheduleAfter(kInterval, [this] { RunPeriodicChecks(); });
  }

  void RunTraffic(Duration duration, bool edits) {
    for (const RealTime end = world_.now() + duration; world_.now() < end; world_.RunFor(kRoundInterval)) {
      traffic_.ScheduleRound(kRoundInterval);
      if (!edits) continue;
      world_.ScheduleAfter(random_.DrawDuration(0s, kRoundInterval), [this] { traffic_.OpenRandomFlow(); });
      world_.ScheduleAfter(random_.DrawDuration(0s, kRoundInterval),
                           [this] { editor_.SubmitRandomEdit(random_.DrawIndex(kTenantCount)); });
    }
  }

  bool WaitForEdits() {
    return world_.RunUntil([this] { return editor_.client().IsIdle(); }, 10s);
  }

  bool RunFaultPeriod() {
    for (size_t index = 0; index < world_.profile().initial_flow_count; ++index) traffic_.OpenRandomFlow();
    const Duration period = world_.profile().fault_period;
    faults_.ScheduleHandovers(period);
    const Duration max_gap = random_.DrawDuration(2s, 9s);
    for (Duration delay = 1s; delay < period; delay += random_.DrawDuration(0s, max_gap))
      world_.ScheduleAfter(delay, [this] { InjectFault(); });
    RunTraffic(period + kMaxFaultLength, /*edits=*/true);
    return WaitForEdits();
  }

  // A gateway is paused throughout with packets for the first tenant, and that tenant's host is cut off with its
  // assignment.
  bool MoveAddressToOtherTenant() {
    const auto find_address = [&](size_t tenant) {
      return editor_.GetTimeline(tenant).GetLatest().floating_addresses[0];
    };
    for (size_t tenant = 0; tenant < kTenantCount; ++tenant) {
      if (!find_address(tenant)) editor_.AllocateFloatingIp(tenant, 0);
    }
    if (!WaitForEdits()) return false;
    const IpAddress address = find_address(0).value();
    SwitchNode& gateway = random_.DrawElement(fleet_.gateways);
    const Duration length = kIdlePeriod + 5s;
    traffic_.EndUnestablishedAndDatagramFlows();
    faults_.Pause(gateway, length);
    faults_.CutFromRelays(fleet_.switches[editor_.GetVm(0, 0).host], length);
    for (size_t tenant = 0; tenant < kTenantCount; ++tenant) editor_.ReleaseFloatingIp(tenant, 0);
    world_.RunFor(kIdlePeriod / 4);
    traffic_.SendProbe(0, address, gateway);
    world_.RunFor(kIdlePeriod - kIdlePeriod / 4);
    editor_.AllocateFloatingIp(1, 0, address);
    if (!WaitForEdits()) return false;
    editor_.AllowEverything(1);
    RunTraffic(8s, /*edits=*/false);
    return WaitForEdits() && find_address(1) == address;
  }

  void InjectFault() {
    const Duration length = random_.DrawDuration(200ms, kMaxFaultLength);
    SwitchNode& host =
        fleet_.switches[editor_.GetVm(random_.DrawIndex(kTenantCount), random_.DrawIndex(kEdgeSlotCount)).host];
    SwitchNode& gateway = random_.DrawElement(fleet_.gateways);
    SwitchNode& either = random_.DrawChance(0.5) ? host : gateway;
    switch (random_.DrawIndex(12)) {
      case 0:
        return faults_.Crash(either, random_.DrawChance(0.5) ? length : 50ms);
      case 1:
        return faults_.Pause(either, length);
      case 2:
        return either.PauseBeforeNextDelivery([this, &either, length, deadline = world_.now() + 500ms] {
          const Duration pause = world_.now() < deadline ? length : 0s;
          fleet_.RecordOutage(pause, either);
          return pause;
        });
      case 3:
        faults_.CutFromRelays(gateway, length);
        [[fallthrough]];
      case 4:
        return faults_.CutFromRelays(host, length);
      case 5:
        return faults_.CutFromRelays(gateway, length);
      case 6:
        return faults_.Cut(host, random_.DrawChance(0.5) ? gateway : random_.DrawElement(fleet_.switches), length,
                           random_.DrawChance(0.3));
      case 7:
        for (SwitchNode& each : fleet_.gateways) each.SaveOldPolicyCache();
        return world_.ScheduleAfter(1s, [this, &gateway, length] {
          faults_.CrashAndDamage(gateway, 100ms, Damage::kOldPolicyCache);
          faults_.CutFromRelays(gateway, length / 2);
        });
      case 8:
        return faults_.Crash(
            *fleet_.nodes[random_.DrawIndex(fleet_.nodes.size() - kSwitchCount - fleet_.gateways.size())], length);
      case 9:
        return WipeDuringOpens(host);
      default:
        if (random_.DrawChance(0.5)) WipeTable(random_.DrawElement(fleet_.switches));
        return WipeTable(host);
    }
  }

  // A connection that has passed a packet must survive this at any instant.
  void WipeDuringOpens(SwitchNode& host) {
    for (int index = 0; index < 6; ++index) traffic_.OpenRandomFlow();
    world_.ScheduleAfter(random_.DrawDuration(0s, 60ms), [this, &host] {
      WipeTable(host);
      WipeTable(random_.DrawElement(fleet_.switches));
    });
  }

  void WipeTable(SwitchNode& node) {
    if (oracle_.HasRecoveredFromWipes()) wipe_count_ = 0;
    if (wipe_count_ >= world_.profile().max_concurrent_loss_count) return;
    ++wipe_count_;
    faults_.CrashAndDamage(node, random_.DrawDuration(10ms, 500ms),
                           random_.DrawChance(0.5) ? Damage::kEmptyStateDirectory : Damage::kOldToken);
  }

  World world_;
  Random& random_ = world_.random();
  Fleet fleet_{world_};
  EdgeEditor editor_{fleet_};
  EdgeOracle oracle_{fleet_, editor_};
  EdgeTraffic traffic_{fleet_, editor_, oracle_};
  Faults faults_{fleet_, [this](const SwitchNode& node) { oracle_.HandleWipe(node); }};
  size_t wipe_count_ = 0;  // Since every table was last replicated.
};

}  // namespace

RunResult RunEdgeSeed(const Profile& profile, uint64_t seed, bool is_tracing) {
  return EdgeRun(profile, seed, is_tracing).Run();
}

}  // namespace epochwall::simulator
