// Finds the read time (read_progress.h) of a device's queue that does not run empty. A device has no timestamps.
//
// What has gathered during a gap between two reads is processed once the queue's capacity has been read since. A
// backlog that is read without a gap is the VM's own, like one in its kernel, so its frames count as not yet sent.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "absl/functional/function_ref.h"
#include "switch/pipeline/io.h"

namespace epochwall::vswitch {

// The capacity of each queue of a VM's TUN device. It holds what the VM sends while its switch restarts.
inline constexpr size_t kVmQueueLength = 4096;

class BacklogProgress {
 public:
  // For reads that began at `start_time`, took `size` from the queue and left more. `read_time` is the last known one.
  // `get_max_size` bounds what the queue has left, in the same unit. Returns the new read time.
  Instant RecordReads(Instant start_time, Instant read_time, int64_t size, absl::FunctionRef<int64_t()> get_max_size) {
    has_gap_ |= start_time > std::max(std::exchange(last_start_time_, start_time), read_time) + datapath::kMaxInputSkew;
    if (remaining_size_ > 0) {
      remaining_size_ -= size;
      return remaining_size_ > 0 ? read_time : round_start_time_;
    }
    if (!std::exchange(has_gap_, false)) return start_time;
    round_start_time_ = start_time;
    remaining_size_ = get_max_size();
    return read_time;
  }
  void RecordEmptyQueue() { *this = {}; }

 private:
  Instant last_start_time_{};
  Instant round_start_time_{};
  int64_t remaining_size_ = 0;  // Of the round in progress.
  bool has_gap_ = false;        // Since that round began.
};

}  // namespace epochwall::vswitch
