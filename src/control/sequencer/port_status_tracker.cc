#include "control/sequencer/port_status_tracker.h"

#include <numeric>

namespace epochwall::sequencer {
namespace {

using Phase = api::PortStatuses::Phase;

// Exceeds two failovers of a switch. Without any relay for that long, it has no lease and refuses new connections.
constexpr Duration kSilenceTimeout = 3s;
constexpr Duration kCollectionTime = 1s;
constexpr Duration kCheckInterval = 500ms;
constexpr size_t kMaxHostsPerPoll = 100;  // About 0.3 ms.

api::HostPorts DecodeReport(const proto::SwitchReport& report) {
  // A switch of release 0.3.0 does not report its ports. DOWN would tell Nova that running instances are unplugged.
  if (!report.has_ports()) return {.newest_binding = UINT64_MAX};
  const proto::PortReport& ports = report.ports();
  api::HostPorts decoded{ports.newest_binding(), {}, ports.removal_count(), report.process_nonce()};
  std::partial_sum(ports.down_port_gaps().begin(), ports.down_port_gaps().end(),
                   std::back_inserter(decoded.down_ports));
  return decoded;
}

}  // namespace

Instant PortStatusTracker::Poll(Instant now) {
  replication::HostDirectory& hosts = log_.replicator().hosts();
  if (!log_.IsActive()) {
    state_.reset();
    return Instant::max();
  }
  if (!state_ || state_->activation_count != hosts.activation_count()) {
    state_ = {hosts.activation_count(), now, now, now + kCheckInterval};
    state_->statuses.SetPhase(Phase::kCollecting);
  }
  State& state = *state_;
  const std::vector<std::string> host_ids = hosts.TakePortChanges(kMaxHostsPerPoll);
  for (const std::string& host_id : host_ids) ReadReport(state, host_id);
  const bool has_backlog = host_ids.size() == kMaxHostsPerPoll;
  if (now >= state.next_check_time) {
    // A late check means that this process was paused.
    if (!log_.replicator().CanCommit(now) || now >= state.next_check_time + kCheckInterval)
      state.observation_start = now;
    state.next_check_time = now + kCheckInterval;
    RemoveSilentHosts(now, state);
    if (!has_backlog) AdvancePhase(now, state);
  }
  if (!std::exchange(state.is_published, true)) log_.replica().catalog().SetPortStatuses(state.statuses);
  return has_backlog ? now : state.next_check_time;
}

void PortStatusTracker::ReadReport(State& state, const std::string& host_id) {
  api::HostPorts ports = DecodeReport(log_.replicator().hosts().GetReport(host_id));
  if (const auto previous = state.statuses.FindHost(host_id); previous && *previous == ports) return;
  state.statuses.SetHost(host_id, std::make_shared<const api::HostPorts>(std::move(ports)));
  state.live_hosts.insert(host_id);
  state.is_published = false;
  handle_change_(host_id);
}

void PortStatusTracker::RemoveSilentHosts(Instant now, State& state) {
  if (now < state.observation_start + kSilenceTimeout) return;
  std::erase_if(state.live_hosts, [&](const std::string& host_id) {
    if (now < log_.replicator().hosts().GetStatus(now, host_id).report_time + kSilenceTimeout) return false;
    state.statuses.SetHost(host_id, nullptr);
    state.is_published = false;
    handle_change_(host_id);
    return true;
  });
}

void PortStatusTracker::AdvancePhase(Instant now, State& state) {
  if (state.statuses.GetPhase() == Phase::kComplete || now < state.start_time + kCollectionTime) return;
  const bool is_complete = now >= state.observation_start + kSilenceTimeout;
  state.statuses.SetPhase(is_complete ? Phase::kComplete : Phase::kIncomplete);
  state.is_published = false;
  if (!is_complete) return;
  for (const policy::Host* host : log_.replicator().store().ListHosts()) {
    if (!state.live_hosts.contains(host->host_id)) handle_change_(host->host_id);
  }
}

}  // namespace epochwall::sequencer
