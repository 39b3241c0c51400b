#include "switch/pipeline/shard_lock.h"

#include <immintrin.h>

#include <thread>

namespace epochwall::datapath {
namespace {

// About the time of one batch, and shorter than a sleep and a wake-up.
constexpr Duration kSpinTime = 100us;
constexpr Duration kReservationTime = 100us;
constexpr Duration kExclusivePollInterval = 100us;

}  // namespace

bool ShardLock::WaitForOwner() {
  const Instant start_time = BootClock::now();
  Instant progress_time = start_time;
  for (uint64_t last_sequence = sequence_; !IsStalled();) {
    const Instant now = BootClock::now();
    const uint64_t sequence = sequence_;
    if (sequence != last_sequence || sequence % 2 == 0) progress_time = now;
    last_sequence = sequence;
    if (now < start_time + kSpinTime) {
      if (TryLock()) return true;
      _mm_pause();
    } else if (TryLockIgnoringReservation()) {
      reservation_expiry_ = Instant::min();
      return true;
    } else if (now < progress_time + stall_timeout_) {
      reservation_expiry_ = now + kReservationTime;
      std::this_thread::yield();
    } else if (is_exclusive_) {
      std::this_thread::sleep_for(kExclusivePollInterval);
    } else {
      stalled_sequence_ = sequence;
    }
  }
  return false;
}

}  // namespace epochwall::datapath
