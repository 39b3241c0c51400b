#include "bench/host/packet_judge.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <stdexcept>

namespace epochwall::host {
namespace {

using proto::BundleExpectation;
using workload::kEndOfTime;
using workload::kEnforcementDeadline;
using workload::kInFlightTime;

// The time from one edit's submission to the next one's.
struct Phase {
  // For an allow, and a packet sent at `time`.
  bool HasTakenEffect(RunTime time) const { return time >= certain_begin || time > first_delivered_send; }

  bool is_allowed;
  uint32_t edit = 0;  // Not in the first phase.
  RunTime begin = -kEndOfTime;
  RunTime certain_begin = -kEndOfTime;
  RunTime end = kEndOfTime;

  RunTime last_old_verdict = -kEndOfTime;       // Denies: by the time of delivery. Allows: by the time of sending.
  RunTime last_old_verdict_send = -kEndOfTime;  // Always by the time of sending.
  RunTime first_delivered_send = kEndOfTime;
};

enum class UnderlayFault : uint8_t { kNone, kLost, kLate };

struct Totals {
  // Counts a packet, sent at `time`, that had to arrive.
  void CountRequiredPacket(RunTime time, bool is_lost) {
    ++must_deliver_count;
    proto::HostFindings::Interval& interval = series.at(time / series_interval);
    interval.set_must_deliver_count(interval.must_deliver_count() + 1);
    interval.set_lost_count(interval.lost_count() + is_lost);
  }

  workload::ViolationLog violations;
  std::vector<proto::HostFindings::Interval> series;
  RunTime series_interval = 0;
  std::map<std::pair<uint32_t, bool>, proto::HostFindings::Observation> observations;  // By edit and is_faulted.
  std::map<uint32_t, RunTime> last_loss_by_fault;
  std::map<uint32_t, uint32_t> last_lost_stream_by_fault;
  std::map<uint32_t, uint64_t> loss_count_by_bundle;
  std::map<uint32_t, proto::TimeWindow> loss_window_by_bundle;
  std::map<uint32_t, uint64_t> underlay_loss_count_by_bundle;
  std::map<std::pair<uint32_t, int64_t>, uint64_t> unproved_loss_counts;  // By stream and second.
  uint64_t must_deliver_count = 0;
  uint64_t must_drop_count = 0;
  uint64_t must_refuse_count = 0;
  uint64_t deniable_loss_count = 0;  // Not delivered while a deny was possible.
  uint64_t excused_loss_count = 0;
  uint64_t host_overflow_loss_count = 0;
  uint64_t underlay_loss_count = 0;
  std::map<uint32_t, uint64_t> late_count_by_bundle;
  uint64_t late_count = 0;
  uint64_t same_host_open_packet_count = 0;  // Outside the faults of their own host.
  uint64_t slow_same_host_open_packet_count = 0;
  std::map<uint32_t, RunTime> first_open_by_bundle;
};

// Returns, for each sequence number, whether it is in one of the ranges.
std::vector<bool> ExpandRanges(const google::protobuf::RepeatedField<uint32_t>& bounds, size_t sent_count) {
  std::vector<bool> is_included(sent_count);
  for (int index = 0; index + 1 < bounds.size(); index += 2) {
    const size_t end = std::min<size_t>(bounds[index + 1], sent_count);
    for (size_t sequence = bounds[index]; sequence < end; ++sequence) is_included[sequence] = true;
  }
  return is_included;
}

class BundleJudge {
 public:
  BundleJudge(const BundleState& bundle, const BundleExpectation& expectation, Totals& totals)
      : bundle_(bundle), expectation_(expectation), totals_(totals), phases_{{expectation.initially_allowed()}} {
    for (const BundleExpectation::Transition& transition : expectation.transitions()) {
      phases_.back().end = transition.submit_us();
      phases_.push_back({!phases_.back().is_allowed, transition.edit(), transition.submit_us(),
                         transition.ack_us() + kEnforcementDeadline});
    }
  }

  void Run() {
    for (const bool is_server : {false, true}) JudgeDeliveries(is_server);
    for (const proto::StreamReceipt& receipt : expectation_.receipts()) JudgeSends(receipt);
    if (expectation_.receipts_size() == 2 && !bundle_.IsLongLived()) CountSlowOpens();
    for (size_t index = 1; index < phases_.size(); ++index) AddObservation(phases_[index]);
    if (bundle_.pattern->is_after_evacuation()) RecordFirstOpen();
  }

 private:
  Phase& FindPhase(RunTime time) { return *std::prev(std::ranges::upper_bound(phases_, time, {}, &Phase::begin)); }

  bool IsRefused(RunTime time) const {
    return std::ranges::any_of(expectation_.refusals(), [&](const BundleExpectation::Refusal& refusal) {
      return workload::ContainsTime(refusal.window(), time);
    });
  }

  // The receiver's host passes a packet at `time`, and the sender's at some point after `send_time`.
  bool HasPassedCutOffHost(bool is_to_server, RunTime send_time, RunTime time) const {
    return std::ranges::any_of(expectation_.refusals(), [&](const BundleExpectation::Refusal& refusal) {
      const bool may_have_left_in_time = refusal.is_server() != is_to_server && refusal.may_wait_elsewhere() &&
                                         send_time < refusal.window().begin_us();
      return workload::ContainsTime(refusal.window(), time) && !may_have_left_in_time;
    });
  }

  // Of overlapping faults, the latest is blamed.
  const BundleExpectation::FaultWindow* FindExcuse(RunTime time) const {
    const BundleExpectation::FaultWindow* excuse = nullptr;
    for (const BundleExpectation::FaultWindow& candidate : expectation_.excused()) {
      if (!workload::ContainsTime(candidate.window(), time)) continue;
      if (!excuse || candidate.window().begin_us() > excuse->window().begin_us()) excuse = &candidate;
    }
    return excuse;
  }

  void AddViolation(proto::ViolationKind kind, bool is_from_server, const char* action, RunTime time,
                    const Phase& phase) {
    totals_.violations.Add(kind, [&] {
      const bool is_initial = &phase == &phases_.front();
      return fmt::format("{} {} at {:.3f} s{}", bundle_.Describe(is_from_server), action, time * 1e-6,
                         is_initial ? "" : fmt::format(", after edit {} at {:.3f} s", phase.edit, phase.begin * 1e-6));
    });
  }

  void JudgeDeliveries(bool is_server) {
    const BundleEnd& end = bundle_.ends[is_server];
    for (uint32_t sequence = 0; sequence < end.received.size(); ++sequence) {
      const LoggedPacket packet = end.received[sequence];
      if (packet.time == LoggedPacket::kMissing) continue;
      const RunTime time = packet.time;
      Phase& phase = FindPhase(time);
      if (packet.is_syn) {
        const auto delayed = end.delayed_syn_send_times.find(sequence);
        if (HasPassedCutOffHost(is_server, delayed != end.delayed_syn_send_times.end() ? delayed->second : time,
                                time)) {
          AddViolation(proto::CUT_OFF_HOST_ADMITTED, !is_server, is_server ? "delivered a SYN" : "delivered a SYN-ACK",
                       time, phase);
        }
      }
      if (phase.is_allowed) continue;
      phase.last_old_verdict = std::max(phase.last_old_verdict, time);
      if (time < phase.certain_begin) continue;
      const bool is_admission = (packet.is_syn && is_server) || &phase == &phases_.front();
      AddViolation(is_admission ? proto::DENIED_CONNECTION_ADMITTED : proto::DENIED_PACKET_DELIVERED, !is_server,
                   "delivered a packet", time, phase);
    }
  }

  // Both ends are on this host, so any delay is a wait for its holders or for the CPU.
  void CountSlowOpens() {
    constexpr RunTime kSlowOpenTime = workload::kSecond / 5;
    for (const bool is_server : {false, true}) {
      const PacketLog& sent = bundle_.ends[!is_server].sent;
      const PacketLog& received = bundle_.ends[is_server].received;
      for (size_t sequence = 0; sequence < std::min(sent.size(), received.size()); ++sequence) {
        if (received[sequence].time == LoggedPacket::kMissing || FindExcuse(sent[sequence].time)) continue;
        ++totals_.same_host_open_packet_count;
        totals_.slow_same_host_open_packet_count += received[sequence].time > sent[sequence].time + kSlowOpenTime;
      }
    }
  }

  // Whether the underlay delayed the packet until after `send_phase`, but not until a later allow was certain.
  bool HasArrivedWhileDeniable(const proto::StreamReceipt& receipt, uint32_t sequence, const Phase& send_phase) {
    const auto arrival = receipt.late_arrival_us_by_sequence().find(sequence);
    if (arrival == receipt.late_arrival_us_by_sequence().end() || arrival->second < send_phase.end) return false;
    const Phase& phase = FindPhase(arrival->second);
    return !phase.is_allowed || arrival->second < phase.certain_begin;
  }

  void JudgeSends(const proto::StreamReceipt& receipt) {
    const bool is_from_server = receipt.stream() % 2;
    const PacketLog& sent = bundle_.ends[is_from_server].sent;
    const std::vector<bool> is_received = ExpandRanges(receipt.range_bounds(), sent.size());
    const std::vector<bool> is_lost_in_underlay = ExpandRanges(receipt.underlay_loss_bounds(), sent.size());
    for (size_t sequence = 0; sequence < sent.size(); ++sequence) {
      const RunTime time = sent[sequence].time;
      Phase& phase = FindPhase(time);
      if (is_received[sequence]) phase.first_delivered_send = std::min(phase.first_delivered_send, time);
      totals_.must_refuse_count += !is_from_server && IsRefused(time);
      const bool is_changing = time < phase.certain_begin || time >= phase.end - kInFlightTime;
      totals_.deniable_loss_count += !is_received[sequence] && (!phase.is_allowed || is_changing);
      if (time >= phase.end - kInFlightTime) continue;
      UnderlayFault underlay_fault = is_lost_in_underlay[sequence] ? UnderlayFault::kLost : UnderlayFault::kNone;
      if (!is_received[sequence] && HasArrivedWhileDeniable(receipt, sequence, phase))
        underlay_fault = UnderlayFault::kLate;
      // A loss during a later fault, or in the underlay, says nothing about how long an allow took.
      const bool is_explained_loss =
          phase.is_allowed && !is_received[sequence] &&
          (FindExcuse(time) || (phase.HasTakenEffect(time) && underlay_fault != UnderlayFault::kNone));
      if (is_received[sequence] != phase.is_allowed && !is_explained_loss) {
        phase.last_old_verdict_send = std::max(phase.last_old_verdict_send, time);
      }
      if (time < phase.certain_begin) continue;
      if (!phase.is_allowed) {
        ++totals_.must_drop_count;
      } else if (is_received[sequence]) {
        if (!FindExcuse(time)) totals_.CountRequiredPacket(time, /*is_lost=*/false);
      } else {
        JudgeLoss(is_from_server, time, phase, underlay_fault);
      }
    }
  }

  void JudgeLoss(bool is_from_server, RunTime time, const Phase& phase, UnderlayFault underlay_fault) {
    if (const BundleExpectation::FaultWindow* excuse = FindExcuse(time)) {
      ++totals_.excused_loss_count;
      if (underlay_fault != UnderlayFault::kNone) return;  // It says nothing about the switches' recovery.
      RunTime& last_loss = totals_.last_loss_by_fault[excuse->fault()];
      if (time < last_loss) return;
      last_loss = time;
      totals_.last_lost_stream_by_fault[excuse->fault()] = workload::GetStreamId(bundle_.id, is_from_server);
      return;
    }
    totals_.CountRequiredPacket(time, /*is_lost=*/true);
    ++totals_.loss_count_by_bundle[bundle_.id];
    proto::TimeWindow& window =
        totals_.loss_window_by_bundle.try_emplace(bundle_.id, workload::MakeWindow(time, time)).first->second;
    window = workload::MakeWindow(std::min(window.begin_us(), time), std::max(window.end_us(), time));
    if (underlay_fault == UnderlayFault::kLate) {
      ++totals_.late_count;
      ++totals_.late_count_by_bundle[bundle_.id];
      return;
    }
    if (underlay_fault == UnderlayFault::kLost) {
      ++totals_.underlay_loss_count;
      ++totals_.underlay_loss_count_by_bundle[bundle_.id];
      return;
    }
    ++totals_.unproved_loss_counts[{workload::GetStreamId(bundle_.id, is_from_server), time / workload::kSecond}];
    if (expectation_.is_receiver_overflowed()) {
      ++totals_.host_overflow_loss_count;
      return;
    }
    const bool was_enforced = &phase == &phases_.front() || phase.first_delivered_send < time;
    AddViolation(was_enforced ? proto::ALLOWED_PACKET_LOST : proto::ALLOW_NOT_ENFORCED, is_from_server,
                 "lost a packet sent", time, phase);
  }

  // A SYN-ACK does not count, because it does not show that the client's segments pass.
  void RecordFirstOpen() {
    for (const LoggedPacket packet : bundle_.ends[0].received) {
      if (packet.time == LoggedPacket::kMissing || packet.is_syn) continue;
      RunTime& first = totals_.first_open_by_bundle.try_emplace(bundle_.id, kEndOfTime).first->second;
      first = std::min<RunTime>(first, packet.time);
    }
  }

  void AddObservation(const Phase& phase) {
    const bool is_faulted = std::ranges::any_of(expectation_.excused(), [&](const auto& excuse) {
      return workload::OverlapsWindow(excuse.window(), phase.begin, phase.certain_begin);
    });
    proto::HostFindings::Observation& observation = totals_.observations[{phase.edit, is_faulted}];
    observation.set_edit(phase.edit);
    observation.set_is_faulted(is_faulted);
    const RunTime last_old = phase.is_allowed ? phase.last_old_verdict_send : phase.last_old_verdict;
    observation.set_last_old_verdict_us(std::max({observation.last_old_verdict_us(), last_old, phase.begin}));
    if (!bundle_.pattern->has_probe_set() || expectation_.receipts_size() < 2) return;
    observation.set_same_host_last_old_verdict_us(std::max(last_old, phase.begin));

    RunTime first_new = kEndOfTime;
    for (const BundleEnd& end : bundle_.ends) {
      const auto next = std::ranges::upper_bound(end.sent, std::max(phase.last_old_verdict_send, phase.begin), {},
                                                 [](LoggedPacket packet) -> RunTime { return packet.time; });
      if (next != end.sent.end()) first_new = std::min<RunTime>(first_new, next->time);
    }
    if (first_new < phase.end) observation.set_first_new_verdict_us(std::max(first_new, last_old));
  }

  const BundleState& bundle_;
  const BundleExpectation& expectation_;
  Totals& totals_;
  std::vector<Phase> phases_;
};

}  // namespace

proto::HostReceipts ListReceipts(const GuestStack& stack) {
  proto::HostReceipts receipts;
  for (const BundleState& bundle : stack.bundles()) {
    for (const bool is_server : {false, true}) {
      const PacketLog& log = bundle.ends[is_server].received;
      if (log.empty()) continue;
      proto::StreamReceipt& receipt = *receipts.add_streams();
      receipt.set_stream(workload::GetStreamId(bundle.id, !is_server));
      for (size_t sequence = 0; sequence <= log.size(); ++sequence) {
        const bool is_received = sequence < log.size() && log[sequence].time != LoggedPacket::kMissing;
        if (is_received == (receipt.range_bounds_size() % 2 == 0)) receipt.add_range_bounds(sequence);
      }
    }
  }
  return receipts;
}

proto::HostFindings JudgePackets(const GuestStack& stack, const proto::HostExpectations& expectations) {
  Totals totals{.violations = stack.violations(), .series = stack.series(), .series_interval = stack.series_interval()};
  for (const BundleExpectation& expectation : expectations.bundles()) {
    const BundleState* bundle = stack.FindBundle(expectation.bundle());
    if (!bundle) throw std::invalid_argument(fmt::format("bundle {} is not in the plan", expectation.bundle()));
    BundleJudge(*bundle, expectation, totals).Run();
  }

  proto::HostFindings findings;
  for (const auto& [kind, violation] : totals.violations.violations()) *findings.add_violations() = violation;
  for (const auto& [key, observation] : totals.observations) *findings.add_observations() = observation;
  findings.mutable_series()->Assign(totals.series.begin(), totals.series.end());
  findings.mutable_last_loss_us_by_fault()->insert(totals.last_loss_by_fault.begin(), totals.last_loss_by_fault.end());
  findings.mutable_last_lost_stream_by_fault()->insert(totals.last_lost_stream_by_fault.begin(),
                                                       totals.last_lost_stream_by_fault.end());
  findings.mutable_loss_count_by_bundle()->insert(totals.loss_count_by_bundle.begin(),
                                                  totals.loss_count_by_bundle.end());
  findings.mutable_loss_window_by_bundle()->insert(totals.loss_window_by_bundle.begin(),
                                                   totals.loss_window_by_bundle.end());
  findings.mutable_underlay_loss_count_by_bundle()->insert(totals.underlay_loss_count_by_bundle.begin(),
                                                           totals.underlay_loss_count_by_bundle.end());
  findings.mutable_late_count_by_bundle()->insert(totals.late_count_by_bundle.begin(),
                                                  totals.late_count_by_bundle.end());
  findings.mutable_first_open_us_by_bundle()->insert(totals.first_open_by_bundle.begin(),
                                                     totals.first_open_by_bundle.end());
  for (const auto& [key, count] : totals.unproved_loss_counts) {
    proto::HostFindings::UnprovedLoss& loss = *findings.add_unproved_losses();
    loss.set_stream(key.first);
    loss.set_second(key.second);
    loss.set_count(count);
  }
  findings.mutable_counters()->insert({{"must_deliver", totals.must_deliver_count},
                                       {"must_drop", totals.must_drop_count},
                                       {"must_refuse", totals.must_refuse_count},
                                       {"lost_while_deniable", totals.deniable_loss_count},
                                       {"lost_in_fault_windows", totals.excused_loss_count},
                                       {"lost_at_overflowed_hosts", totals.host_overflow_loss_count},
                                       {"lost_in_underlay", totals.underlay_loss_count},
                                       {"late_in_underlay", totals.late_count},
                                       {"in_same_host_opens", totals.same_host_open_packet_count},
                                       {"in_same_host_opens_over_200_ms", totals.slow_same_host_open_packet_count},
                                       {"duplicated", stack.duplicate_count()}});
  return findings;
}

}  // namespace epochwall::host
