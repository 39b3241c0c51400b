#include "bench/scale/swarm.h"

#include <fmt/format.h>

#include <future>
#include <set>

#include "bench/scale/fleet_policy.h"
#include "cli/backup/relay_reader.h"
#include "common/config_file.h"

namespace epochwall::scale {
namespace {

constexpr Duration kLeaseCheckInterval = 100ms;

replication::Position FetchHead(const proto::NodeConfig& leaf) {
  EventLoop loop;
  SwitchState state{"unregistered"};
  const Rack rack(loop, leaf, "probe", {&state, 1}, BootClock::now(), 1ms, [](const proto::PolicyUpdate&) {});
  if (!loop.RunUntil([&] { return state.position.epoch > 0; }, 1min))
    throw std::runtime_error("no relay sent an update in 60 s");
  return state.position;
}

bool IsRackInFirstZone(size_t index) { return IsInFirstZone(index * kHostsPerRack); }

}  // namespace

Swarm::Swarm(const cluster::ClusterDirectory& directory, size_t thread_count, bool has_hedging, UpdateObserver observe)
    : leaf_(ReadConfigFile(directory.GetNode("leaf-0").config_file())),
      observe_(std::move(observe)),
      loops_(thread_count) {
  leaf_.mutable_relay()->set_hedging(has_hedging);
  const proto::NodeConfig controller = ReadConfigFile(directory.GetNode("controller-0").config_file());
  const backup::FleetState fleet =
      backup::FetchFleetState(controller, backup::RelaySurvey(controller, {}).FindNewestRelay());
  const replication::Position position = FetchHead(leaf_);
  std::map<uint64_t, std::set<ScopeId>> scopes;
  for (const auto& [port, placement] : fleet.port_placements) {
    scopes[placement.host()].insert({ScopeId{placement.host()}, ScopeId{placement.tenant()}});
  }
  for (size_t index = 0; const auto& [number, host] : fleet.hosts) {
    if (index++ % kHostsPerRack == 0) racks_.emplace_back().fenced_times.resize(kHostsPerRack);
    scopes[number].insert(ScopeId::kCluster);
    racks_.back().switches.push_back({host.host_id(), position, {scopes[number].begin(), scopes[number].end()}});
  }
  const Instant start_time = BootClock::now() + 8s;  // By then each leaf has its preferred upstream.
  for (size_t index = 0; index < racks_.size(); ++index) StartRack(index, start_time, 1s);
  for (size_t first_index = 0; EventLoop & loop : loops_) {
    check_timers_.emplace_back(loop).StartPeriodic(kLeaseCheckInterval, [this, first = first_index++] {
      for (size_t index = first; index < racks_.size(); index += loops_.size()) CheckLeases(index);
    });
  }
  for (EventLoop& loop : loops_) threads_.emplace_back([&loop] { loop.Run(); });
  for (size_t fenced_count = 1; fenced_count > 0 && BootClock::now() < start_time + 1min;) {
    std::this_thread::sleep_for(500ms);
    fenced_count = 0;
    VisitRacks([&](size_t index) { fenced_count += CheckLeases(index); });
  }
  TakeTotals();
}

Swarm::~Swarm() {
  for (EventLoop& loop : loops_) loop.Stop();
}

void Swarm::SetZoneRunning(bool is_running) {
  VisitRacks([&](size_t index) {
    if (!IsRackInFirstZone(index) || is_running == (racks_[index].rack != nullptr)) return;
    is_running ? StartRack(index, BootClock::now(), 200ms) : racks_[index].rack.reset();
  });
}

void Swarm::WaitUntilLoaded() {
  const Epoch head_epoch = FetchHead(leaf_).epoch;
  const auto is_loading = [&](const SwitchState& state) {
    return state.position.epoch < head_epoch || state.has_pending_scopes || state.has_lagging_tenant;
  };
  for (size_t waiting_count = 1; waiting_count > 0;) {
    std::this_thread::sleep_for(kLeaseCheckInterval);
    waiting_count = 0;
    VisitRacks([&](size_t index) {
      waiting_count += CheckLeases(index) + std::ranges::count_if(racks_[index].switches, is_loading);
    });
  }
}

boost::json::object Swarm::TakeTotals() {
  std::map<std::string, Totals> totals_by_zone;
  VisitRacks([&](size_t index) {
    Totals& totals = totals_by_zone[IsRackInFirstZone(index) ? "first_zone" : "other_zones"];
    RackState& rack = racks_[index];
    totals.still_fenced_host_count += CheckLeases(index);
    totals.fenced_host_count += kHostsPerRack - std::ranges::count(rack.fenced_times, Duration::zero());
    totals.max_fenced_time = std::max(totals.max_fenced_time, std::ranges::max(rack.fenced_times));
    std::ranges::fill(rack.fenced_times, Duration::zero());
    totals.last_fenced_time = std::max(totals.last_fenced_time, rack.last_fenced_time);
    for (SwitchState& state : rack.switches) {
      totals.received_byte_count += std::exchange(state.received_byte_count, 0);
      totals.snapshot_count += std::exchange(state.snapshot_count, 0);
      totals.subscription_count += std::exchange(state.subscription_count, 0);
    }
  });
  const Instant start_time = std::exchange(totals_start_time_, BootClock::now());
  boost::json::object result;
  for (const auto& [zone, totals] : totals_by_zone) {
    result[zone] = {{"received_bytes", totals.received_byte_count},
                    {"snapshots", totals.snapshot_count},
                    {"scope_lists", totals.subscription_count},
                    {"fenced_hosts", totals.fenced_host_count},
                    {"still_fenced_hosts", totals.still_fenced_host_count},
                    {"max_fenced_s", ToSeconds(totals.max_fenced_time)},
                    {"fenced_until_s", ToSeconds(std::max(totals.last_fenced_time, start_time) - start_time)}};
  }
  return result;
}

void Swarm::StartRack(size_t index, Instant start_time, Duration start_interval) {
  racks_[index].rack = std::make_unique<Rack>(
      loops_[index % loops_.size()], leaf_, fmt::format("rack-{}", index), racks_[index].switches, start_time,
      start_interval, [this, index](const proto::PolicyUpdate& update) { observe_(update, IsRackInFirstZone(index)); });
}

size_t Swarm::CheckLeases(size_t index) {
  const Instant now = BootClock::now();
  RackState& rack = racks_[index];
  const Duration interval = now - std::exchange(rack.check_time, now);
  size_t fenced_count = 0;
  for (size_t member = 0; member < rack.switches.size(); ++member) {
    if (rack.switches[member].leases.CanAdmit(now, rack.switches[member].position.epoch)) continue;
    rack.fenced_times[member] += interval;
    rack.last_fenced_time = now;
    ++fenced_count;
  }
  return fenced_count;
}

void Swarm::VisitRacks(const std::function<void(size_t)>& visit) {
  for (size_t first_index = 0; first_index < loops_.size(); ++first_index) {
    const auto completion = std::make_shared<std::promise<void>>();
    std::future<void> result = completion->get_future();
    loops_[first_index].Post([&, completion] {
      for (size_t index = first_index; index < racks_.size(); index += loops_.size()) visit(index);
      completion->set_value();
    });
    result.wait();
  }
}

}  // namespace epochwall::scale
