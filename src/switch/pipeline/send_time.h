// A coarse reading of the sender's clock, from which a PathMonitor tells a path that delays packets from one that loses
// them.
#pragma once

#include "common/clock.h"
#include "switch/packet/packet_header.h"

namespace epochwall::datapath {

inline constexpr int kSendTimeShift = 26;  // Ticks of 67 ms.

inline uint8_t EncodeSendTime(Instant time) {
  return (static_cast<uint64_t>(time.time_since_epoch().count()) >> kSendTimeShift) % packet::kSendTimeCount;
}

// True for a delay of 134 ms to 3.7 s, and false below 67 ms. `arrival_time` is on the sender's clock.
inline bool IsDelayed(uint8_t send_time, Instant arrival_time) {
  using packet::kSendTimeCount;
  if (send_time >= kSendTimeCount) return false;
  const int tick_count = (EncodeSendTime(arrival_time) - send_time + kSendTimeCount) % kSendTimeCount;
  return tick_count >= 2 && tick_count < kSendTimeCount * 7 / 8;
}

}  // namespace epochwall::datapath
