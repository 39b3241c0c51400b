#include "switch/io/silence_monitor.h"

#include <algorithm>
#include <cmath>

namespace epochwall::vswitch {
namespace {

// Each probe raises the threshold by this factor, and each interval lowers it by as much. So it settles at the gap that
// the traffic exceeds once an interval, which bounds the load on the relays.
constexpr double kThresholdFactor = 1.25;
constexpr Duration kMeanProbeInterval = 400ms;
constexpr Duration kMinThreshold = 4ms;
// A hold ends before the VMs, at their recent rate, have queued this many frames. A TUN device's queue takes 500.
constexpr size_t kMaxHeldFrameCount = 400;

}  // namespace

void SilenceMonitor::RecordTunnelInput(Instant now) {
  input_time_ = now;
  frame_count_ = 0;
  if (max_hold_time_ > Duration::zero()) state_ = State::kListening;
}

void SilenceMonitor::ProbeIfDue(Instant now, absl::FunctionRef<bool()> send_probe) {
  if (state_ != State::kListening || now - input_time_ < kMinThreshold) return;
  const Duration threshold = GetSilenceThreshold(now);
  if (now - input_time_ < threshold) return;
  state_ = State::kWaitingForInput;
  if (!send_probe()) return;
  if (round_trip_) state_ = State::kProbing;
  probe_time_ = now;
  threshold_after_probe_ = FromSeconds(kThresholdFactor * ToSeconds(threshold));
  ++probe_count_;
}

void SilenceMonitor::RecordAnswer(Instant now) {
  // The limit keeps a stall from delaying the detection of the next.
  const Duration sample = now - probe_time_;
  round_trip_ = round_trip_ ? *round_trip_ + (std::min(sample, 2 * *round_trip_) - *round_trip_) / 4 : sample;
  if (state_ == State::kHolding) EndHold(now);
  if (state_ == State::kProbing) state_ = State::kWaitingForInput;
}

bool SilenceMonitor::ShouldHold(Instant now, absl::FunctionRef<bool()> has_tunnel_input) {
  if (state_ == State::kProbing && now > probe_time_ + *round_trip_) StartHold(now);
  if (state_ != State::kHolding) return false;
  // The network works, so the answer follows its backlog. If it does not, the relay has failed.
  if (has_tunnel_input()) hold_deadline_ = std::min(hold_deadline_, now + (now - input_time_) / 2 + *round_trip_);
  if (now >= hold_deadline_) EndHold(now);
  return is_holding();
}

Duration SilenceMonitor::GetSilenceThreshold(Instant now) const {
  const double decay = std::pow(kThresholdFactor, -ToSeconds(now - probe_time_) / ToSeconds(kMeanProbeInterval));
  return std::max(kMinThreshold, FromSeconds(decay * ToSeconds(threshold_after_probe_)));
}

void SilenceMonitor::StartHold(Instant now) {
  state_ = State::kHolding;
  hold_start_time_ = now;
  const double queue_seconds =
      ToSeconds(now - input_time_) * kMaxHeldFrameCount / static_cast<double>(frame_count_ + 1);
  hold_deadline_ = now + FromSeconds(std::min(ToSeconds(max_hold_time_), queue_seconds));
}

void SilenceMonitor::EndHold(Instant now) {
  state_ = State::kWaitingForInput;
  total_hold_time_ += now - hold_start_time_;
}

}  // namespace epochwall::vswitch
