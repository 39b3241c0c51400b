// Durations, local clock readings and wall time. Protocol code takes these as arguments and never reads a clock.
#pragma once

#include <chrono>
#include <ctime>

namespace epochwall {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// CLOCK_BOOTTIME keeps counting while the machine is suspended, so a lease cannot outlive a suspension.
struct BootClock {
  using duration = Duration;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;

  static time_point now() noexcept {
    timespec reading{};
    clock_gettime(CLOCK_BOOTTIME, &reading);
    return time_point(std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec));
  }
};

using Instant = BootClock::time_point;
using WallClock = std::chrono::system_clock;
using WallTime = WallClock::time_point;

constexpr double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
constexpr double ToMilliseconds(Duration duration) { return ToSeconds(duration) * 1e3; }
constexpr Duration FromSeconds(double seconds) { return Duration(static_cast<Duration::rep>(seconds * 1e9)); }

}  // namespace epochwall
