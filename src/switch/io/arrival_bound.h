// Bounds the age of the packets in a queue of the external device, which has no timestamps.
#pragma once

#include <cstddef>

#include "common/clock.h"

namespace epochwall::vswitch {

// The capacity of each of the device's queues.
inline constexpr size_t kExternalQueueLength = 1024;

class ArrivalBound {
 public:
  // No packet that has yet to be read arrived earlier.
  Instant min_arrival_time() const { return min_arrival_time_; }

  // `start_time` precedes the system call that found it empty.
  void RecordEmptyQueue(Instant start_time) {
    min_arrival_time_ = round_start_time_ = start_time;
    read_count_ = 0;
  }
  // Under overload the queue is never empty, but its content is replaced in each round of kExternalQueueLength reads.
  // `end_time` follows the reads.
  void RecordReads(Instant end_time, size_t count) {
    read_count_ += count;
    if (read_count_ < kExternalQueueLength) return;
    min_arrival_time_ = round_start_time_;
    round_start_time_ = end_time;
    read_count_ = 0;
  }

 private:
  Instant min_arrival_time_{};
  Instant round_start_time_{};
  size_t read_count_ = 0;
};

}  // namespace epochwall::vswitch
