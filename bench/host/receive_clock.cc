#include "bench/host/receive_clock.h"

#include <utility>

namespace epochwall::host {
namespace {

constexpr Duration kWallClockStepThreshold = 100ms;

// Returns CLOCK_REALTIME minus CLOCK_BOOTTIME, read without a preemption in between.
Duration ReadWallClockOffset() {
  for (;;) {
    const Instant before = BootClock::now();
    const WallTime wall_time = WallClock::now();
    if (BootClock::now() - before < 20us) return wall_time.time_since_epoch() - before.time_since_epoch();
  }
}

}  // namespace

void ReceiveClock::StartBatch() {
  batch_time_ = BootClock::now();
  const Duration previous_offset = std::exchange(wall_clock_offset_, ReadWallClockOffset());
  was_stepped_ = std::chrono::abs(wall_clock_offset_ - previous_offset) > kWallClockStepThreshold;
}

std::optional<Instant> ReceiveClock::FindTimestamp(msghdr& header) const {
  const auto stamp = FindControlValue<timespec>(header, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!stamp || was_stepped_) return std::nullopt;
  return std::min(batch_time_, Instant(stamp->tv_sec * 1s + stamp->tv_nsec * 1ns - wall_clock_offset_));
}

}  // namespace epochwall::host
