// A coarse reading of the sender's clock, from which a PathMonitor tells a path that delays packets from one that loses
// them. It takes the place of PacketHeader::protocol in the packets that show their own protocol.
#pragma once

#include <cstdint>

#include "common/clock.h"

namespace epochwall::datapath {

inline constexpr int kSendTimeShift = 26;  // Ticks of 67 ms.
// No IP protocol has one of these numbers, so packets without a send time are recognized.
inline constexpr int kFirstSendTime = 160;
inline constexpr int kSendTimeCount = 64;
// Replaces the send time of a packet whose route the sender would forget at a restart. See redirect_order.h.
inline constexpr uint8_t kUnsavedRouteMark = kFirstSendTime + kSendTimeCount;

inline uint8_t EncodeSendTime(Instant time) {
  return kFirstSendTime + (static_cast<uint64_t>(time.time_since_epoch().count()) >> kSendTimeShift) % kSendTimeCount;
}

inline bool IsSendTime(uint8_t value) { return value >= kFirstSendTime && value < kFirstSendTime + kSendTimeCount; }

// True for a delay of 134 ms to 3.7 s, and false below 67 ms. `arrival_time` is on the sender's clock.
inline bool IsDelayed(uint8_t send_time, Instant arrival_time) {
  if (!IsSendTime(send_time)) return false;
  const int tick_count = (EncodeSendTime(arrival_time) - send_time + kSendTimeCount) % kSendTimeCount;
  return tick_count >= 2 && tick_count < kSendTimeCount * 7 / 8;
}

}  // namespace epochwall::datapath
