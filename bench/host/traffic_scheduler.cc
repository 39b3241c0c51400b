#include "bench/host/traffic_scheduler.h"

#include "bench/workload/random.h"

namespace epochwall::host {
namespace {

using workload::kSecond;

// Packets that are later than this are skipped and reported, since sending them all at once would be another load.
constexpr RunTime kMaxLateness = kSecond / 2;
// A pass that was delayed resumes at its own pace instead of catching up by more than this.
constexpr RunTime kMaxPassCatchUp = kSecond / 5;
// Connections of one bundle have the same peer, so the switches forward them in one batch.
constexpr uint16_t kPassBatchSize = 32;
constexpr RunTime kNever = std::numeric_limits<RunTime>::max();
constexpr RunTime kSetupRetryDelay = kSecond / 2;
// A handshake is overdue after this and a tick for each of its packets.
constexpr RunTime kMaxHandshakeDelay = kSecond / 4;
constexpr int kHandshakePacketCount = 4;
constexpr RunTime kCongestionWindow = 4 * kSecond;
constexpr double kMaxOverdueShare = 0.1;
// The run's first keepalive may follow the last refresh by 60 s more, and a UDP entry lives for 180 s.
constexpr RunTime kUdpRefreshInterval = 60 * kSecond;
constexpr int kProbeCountBeforeEdit = 2;

}  // namespace

PacedPass::PacedPass(std::vector<BundleState*> bundles, RunTime begin, RunTime end)
    : bundles_(std::move(bundles)), last_time_(begin) {
  for (const BundleState* bundle : bundles_) remaining_count_ += bundle->pattern->connection_count();
  rate_ = static_cast<double>(remaining_count_) / static_cast<double>(std::max<RunTime>(end - begin, 1));
}

void PacedPass::Advance(RunTime now, absl::FunctionRef<void(BundleState&, uint16_t)> visit) {
  if (now <= last_time_) return;
  credit_ += rate_ * static_cast<double>(std::min(now - last_time_, kMaxPassCatchUp));
  last_time_ = now;
  for (; (credit_ > 0 || connection_ % kPassBatchSize != 0) && !IsFinished(); --credit_, --remaining_count_) {
    visit(*bundles_[bundle_index_], connection_);
    if (++connection_ == bundles_[bundle_index_]->pattern->connection_count()) {
      connection_ = 0;
      ++bundle_index_;
    }
  }
}

TrafficScheduler::TrafficScheduler(const proto::HostPlan& plan, GuestStack& stack) : plan_(plan), stack_(stack) {
  for (BundleState& bundle : stack.bundles()) {
    const proto::TrafficPattern& pattern = *bundle.pattern;
    long_lived_count_ += bundle.is_established.size();
    tick_phase_ = static_cast<RunTime>(workload::MixBits(tick_phase_ + bundle.id) % plan.tick_us());
    const proto::TimeWindow window =
        pattern.has_active_window() ? pattern.active_window() : workload::MakeWindow(0, plan.duration_us());
    for (const bool is_from_server : {false, true}) {
      const double rate = is_from_server ? pattern.server_rate() : pattern.client_rate();
      if (!bundle.ends[is_from_server].is_local || !(rate > 0)) continue;
      const double interval = pattern.burst_packets() * kSecond / rate;
      const double phase = workload::Random(workload::GetStreamId(bundle.id, is_from_server)).DrawFraction();
      streams_.push({window.begin_us() + phase * interval, interval, window.end_us(), &bundle, is_from_server});
    }
    const auto edits = plan.edits_by_probe_set().find(pattern.probe_set());
    if (pattern.has_probe_set() && edits != plan.edits_by_probe_set().end() && !edits->second.times_us().empty()) {
      const std::span<const RunTime> times(edits->second.times_us().data(), edits->second.times_us_size());
      // Hosts probe at different phases, so that the slowest host's last packet is not rounded to a common grid.
      const RunTime phase = workload::Random(bundle.id).DrawIndex(plan.probe_interval_us());
      probes_.push({times[0] - kProbeCountBeforeEdit * plan.probe_interval_us() + phase, &bundle, times, false});
    }
  }
  for (const proto::TimeWindow& sweep : plan.sweeps()) {
    std::vector<BundleState*> bundles = ListLongLivedBundles(true);
    // A region's final sweep lasts longer than an idle UDP entry.
    std::ranges::stable_partition(bundles, [](const BundleState* bundle) { return !bundle->IsTcp(); });
    sweeps_.emplace_back(std::move(bundles), sweep.begin_us(), sweep.end_us());
  }
}

std::vector<BundleState*> TrafficScheduler::ListLongLivedBundles(bool is_server) {
  std::vector<BundleState*> bundles;
  for (BundleState& bundle : stack_.bundles()) {
    if (bundle.IsLongLived() && bundle.ends[is_server].is_local) bundles.push_back(&bundle);
  }
  // In plan order, every host would start with the bundles of the hot hosts.
  workload::Random(tick_phase_).Shuffle(bundles);
  return bundles;
}

std::optional<RunTime> TrafficScheduler::AdvanceSetup(RunTime now) {
  const std::optional<RunTime> next_refresh = RefreshUdpConnections(now);
  if (stack_.established_count() == long_lived_count_) return next_refresh;
  if (!setup_pass_ || setup_pass_->IsFinished()) {
    const RunTime begin = setup_pass_ ? now + kSetupRetryDelay : now;
    // A retry opens the missing connections at half the first pass's rate.
    const double missing_share = 1 - static_cast<double>(stack_.established_count()) / long_lived_count_;
    const double duration = plan_.setup_duration_us() * std::min(1.0, 2 * missing_share);
    setup_pass_.emplace(ListLongLivedBundles(false), begin, begin + static_cast<RunTime>(duration));
  }
  if (IsSetupCongested(now)) setup_pass_->Pause(now);
  setup_pass_->Advance(now, [&](BundleState& bundle, uint16_t connection) {
    if (connection >= bundle.is_established.size() || bundle.is_established[connection]) return;
    stack_.OpenLongLived(bundle, connection);
    if (connection % kPassBatchSize == 0) sampled_opens_.push_back({now, &bundle, connection});
  });
  return GetNextTick(now);
}

// The set-up is not measured, so unlike the load it yields to a machine that cannot keep up.
bool TrafficScheduler::IsSetupCongested(RunTime now) {
  while (!sampled_opens_.empty() &&
         (sampled_opens_.front().IsEstablished() || sampled_opens_.front().time < now - kCongestionWindow))
    sampled_opens_.pop_front();
  const RunTime overdue_time = now - kMaxHandshakeDelay - kHandshakePacketCount * plan_.tick_us();
  uint64_t overdue_count = 0;
  for (const SampledOpen& open : sampled_opens_) {
    if (open.time >= overdue_time) break;
    overdue_count += open.IsEstablished() ? 0 : kPassBatchSize;
  }
  return static_cast<double>(overdue_count) > kMaxOverdueShare * setup_pass_->rate() * kCongestionWindow;
}

// A pass is as fast as the set-up, so that the hosts are quiet between passes.
std::optional<RunTime> TrafficScheduler::RefreshUdpConnections(RunTime now) {
  if (now >= next_refresh_) {
    std::vector<BundleState*> bundles = ListLongLivedBundles(false);
    std::erase_if(bundles, [](const BundleState* bundle) { return bundle->IsTcp(); });
    RunTime connection_count = 0;
    for (const BundleState* bundle : bundles) connection_count += std::ssize(bundle->is_established);
    refresh_pass_.reset();
    if (next_refresh_ > 0) {
      const RunTime duration = plan_.setup_duration_us() * connection_count / static_cast<RunTime>(long_lived_count_);
      refresh_pass_.emplace(std::move(bundles), now, now + std::min(duration, kUdpRefreshInterval / 2));
    }
    next_refresh_ = connection_count == 0 ? kNever : now + kUdpRefreshInterval;
  }
  if (!refresh_pass_ || refresh_pass_->IsFinished())
    return next_refresh_ == kNever ? std::nullopt : std::optional(next_refresh_);
  refresh_pass_->Advance(now, [&](BundleState& bundle, uint16_t connection) {
    if (connection < bundle.is_established.size() && bundle.is_established[connection])
      stack_.OpenLongLived(bundle, connection);
  });
  return GetNextTick(now);
}

std::optional<RunTime> TrafficScheduler::AdvanceRun(RunTime now) {
  SendProbes(now);
  if (IsTickDue(now)) {
    SendStreams(now);
    stack_.CloseExpiredConnections(now);
    for (PacedPass& sweep : sweeps_) {
      sweep.Advance(now,
                    [&](BundleState& bundle, uint16_t connection) { stack_.SendServerRequest(bundle, connection); });
    }
    next_tick_ = GetNextTick(now);
  }
  if (now >= plan_.end_us() && std::ranges::all_of(sweeps_, &PacedPass::IsFinished)) return std::nullopt;
  return probes_.empty() ? next_tick_ : std::min(next_tick_, probes_.top().time);
}

void TrafficScheduler::SendStreams(RunTime now) {
  while (!streams_.empty() && streams_.top().time <= static_cast<double>(now)) {
    Stream stream = streams_.top();
    streams_.pop();
    if (stream.time >= static_cast<double>(stream.end)) continue;
    const uint32_t packet_count = stream.bundle->pattern->burst_packets();
    const RunTime lateness = now - static_cast<RunTime>(stream.time);
    planned_count_ += packet_count;
    if (lateness > kMaxLateness) {
      skipped_count_ += packet_count;
    } else {
      for (uint32_t index = 0; index < packet_count; ++index)
        stack_.SendScheduled(*stream.bundle, stream.is_from_server);
    }
    stream.time += stream.interval;
    streams_.push(stream);
  }
}

// The interval grows with the time since the edit, which bounds the relative error and keeps a 700-host edit cheap.
void TrafficScheduler::SendProbes(RunTime now) {
  const RunTime lead_time = kProbeCountBeforeEdit * plan_.probe_interval_us();
  while (!probes_.empty() && probes_.top().time <= now) {
    Probe probe = probes_.top();
    probes_.pop();
    if (probe.bundle->ends[probe.is_from_server].is_local) stack_.SendScheduled(*probe.bundle, probe.is_from_server);
    probe.is_from_server = !probe.is_from_server;

    const auto grown_interval =
        static_cast<RunTime>(plan_.probe_interval_growth() * static_cast<double>(now - probe.edit_times[0]));
    const RunTime interval = std::max(plan_.probe_interval_us(), grown_interval);
    probe.time = probe.time + interval > now ? probe.time + interval : now + interval;
    if (interval >= plan_.tick_us()) probe.time = GetNextTick(std::max(now, probe.time - plan_.tick_us()));
    const bool has_next_edit = probe.edit_times.size() > 1;
    if (probe.time > probe.edit_times[0] + workload::kProbeDuration ||
        (has_next_edit && probe.time > probe.edit_times[1] - lead_time)) {
      if (!has_next_edit) continue;
      probe.edit_times = probe.edit_times.subspan(1);
      const RunTime phase =
          workload::Random(probe.bundle->id + probe.edit_times[0]).DrawIndex(plan_.probe_interval_us());
      probe.time = std::max(probe.edit_times[0] - lead_time + phase, now + 1);
    }
    probes_.push(probe);
  }
}

void TrafficScheduler::AddCounters(proto::HostFindings& findings) const {
  auto& counters = *findings.mutable_counters();
  counters["planned"] = planned_count_;
  counters["skipped"] = skipped_count_;
  for (const PacedPass& sweep : sweeps_) counters["unswept"] += sweep.remaining_count();
}

RunTime TrafficScheduler::GetNextTick(RunTime now) const {
  const RunTime tick = plan_.tick_us();
  return now + tick - (now + tick - tick_phase_) % tick;
}

}  // namespace epochwall::host
