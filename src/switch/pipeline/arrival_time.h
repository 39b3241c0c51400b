// When the packet in progress reached this host. Devices have no timestamps, so this follows from where it has waited.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

// A lower bound, except for ordinary queueing. `has_read(time)` is as Output::HasReadVmFrames, for the packet's queue.
template <typename Function>
Instant FindMinArrivalTime(const Core& core, Function has_read) {
  // The input from a pause has been read by then.
  constexpr Duration kMaxDrainTime = 1s;
  const Instant time = core.held.GetArrivalTime();
  const Pause pause = core.context.worker->output.GetLastPause(core.context.now);
  if (time >= pause.end_time + kMaxDrainTime) [[likely]]
    return time;
  return time < core.context.now || !has_read(pause.end_time - kMaxInputSkew) ? std::min(time, pause.start_time) : time;
}

inline Instant FindMinArrivalTime(const Core& core, PortId port, const PortQueueKeys& keys) {
  return FindMinArrivalTime(
      core, [&](Instant time) { return core.context.worker->output.HasReadVmFrames(port, keys, time); });
}

// For an external datagram that is passed on. Its receiver may have opened the flow while it waited here. See
// reply_order.h.
inline void AddLocalDelay(const Core& core, PacketHeader& header) {
  const auto has_read = [&](Instant time) {
    return core.context.worker->output.HasReadTunnelPackets(header.tenant, time);
  };
  const Duration delay = core.context.now - FindMinArrivalTime(core, has_read);
  if (delay <= kMaxInputSkew) return;
  header.flags |= PacketHeader::kDelayed;
  if (header.hairpin_epoch == 0) header.entry_id += static_cast<uint32_t>(delay / 1ms);
}

}  // namespace epochwall::datapath
