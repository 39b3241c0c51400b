// Decides when a switch stops forwarding because its machine has stopped receiving from the network.
//
// Edits wait in the same queue as tunnel datagrams. While that queue is stalled, a switch would pass its own VMs'
// packets under rules that may have been replaced, and afterwards the datagrams that are ahead of the edit. So when the
// tunnel is silent for longer than usual, the switch sends its relay a probe, whose answer follows every edit that the
// relay has. Only if the answer is overdue and the tunnel still silent do packets wait in their sockets. No promise
// rests on this: the wait is bounded, and the leases decide what may be delivered. See journal/slowest-host.md.
#pragma once

#include <optional>

#include "absl/functional/function_ref.h"
#include "common/clock.h"

namespace epochwall::vswitch {

class SilenceMonitor {
 public:
  // A `max_hold_time` of 0 never probes or holds.
  explicit SilenceMonitor(Duration max_hold_time) : max_hold_time_(max_hold_time) {}

  void RecordTunnelInput(Instant now);
  void RecordVmFrames(size_t count) { frame_count_ += count; }
  // Call it when the tunnel's socket is empty. `send_probe` returns false if there is no relay to ask.
  void ProbeIfDue(Instant now, absl::FunctionRef<bool()> send_probe);
  // The answer to the last probe.
  void RecordAnswer(Instant now);
  // Call it before reading packets, and repeatedly for as long as it returns true.
  bool ShouldHold(Instant now, absl::FunctionRef<bool()> has_tunnel_input);

  bool is_holding() const { return state_ == State::kHolding; }
  uint64_t probe_count() const { return probe_count_; }
  Duration total_hold_time() const { return total_hold_time_; }

 private:
  enum class State {
    kListening,
    kProbing,
    kHolding,
    kWaitingForInput,  // One silence causes one probe at most.
  };

  Duration GetSilenceThreshold(Instant now) const;
  void StartHold(Instant now);
  void EndHold(Instant now);

  const Duration max_hold_time_;
  State state_ = State::kWaitingForInput;
  Instant input_time_{};
  size_t frame_count_ = 0;  // Since `input_time_`.
  Instant probe_time_{};
  Duration threshold_after_probe_{};
  std::optional<Duration> round_trip_;
  Instant hold_start_time_{};
  Instant hold_deadline_{};
  uint64_t probe_count_ = 0;
  Duration total_hold_time_{};
};

}  // namespace epochwall::vswitch
