// The time base of a run, and the constants that the coordinator and the hosts must agree on.
#pragma once

#include <cmath>
#include <cstdint>

#include "common/clock.h"
#include "proto/bench.pb.h"

namespace epochwall::workload {

// Microseconds since the start of the run.
using RunTime = int64_t;

inline constexpr uint32_t kHostProtocolVersion = 4;
inline constexpr RunTime kSecond = 1'000'000;
inline constexpr RunTime kEndOfTime = 1'000'000 * kSecond;
// Packet logs keep times in 31 bits.
inline constexpr RunTime kMaxRunTime = 2100 * kSecond;
// The deadline of P1 and P3.
inline constexpr RunTime kEnforcementDeadline = 2 * kSecond;
// A packet sent this long before a deny or a fault may still be queued in a switch when it takes effect.
inline constexpr RunTime kInFlightTime = kSecond / 2;
// Probes follow an edit for this long, so that some are sent after its deadline.
inline constexpr RunTime kProbeDuration = 3 * kSecond;

// A bare datagram from the coordinator to the UDP port of a host's control address, in the machine's byte order.
struct FloorProbe {
  uint32_t run_id = 0;
  uint32_t index = 0;
};

inline RunTime ConvertSeconds(double seconds) { return std::llround(seconds * kSecond); }
constexpr RunTime ToRunTime(Duration duration) { return duration / 1us; }
constexpr Duration ToDuration(RunTime time) { return time * 1us; }

inline proto::TimeWindow MakeWindow(RunTime begin, RunTime end) {
  proto::TimeWindow window;
  window.set_begin_us(begin);
  window.set_end_us(end);
  return window;
}

inline bool ContainsTime(const proto::TimeWindow& window, RunTime time) {
  return window.begin_us() <= time && time < window.end_us();
}

inline bool OverlapsWindow(const proto::TimeWindow& window, RunTime begin, RunTime end) {
  return window.begin_us() < end && begin < window.end_us();
}

constexpr uint32_t GetStreamId(uint32_t bundle, bool is_from_server) { return 2 * bundle + is_from_server; }

}  // namespace epochwall::workload
