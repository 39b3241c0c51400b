// How far the packets of one socket, or of one queue of a device, have been processed.
#pragma once

#include <poll.h>

#include <atomic>

#include "common/clock.h"
#include "common/files.h"

namespace epochwall::vswitch {

class ReadProgress {
 public:
  // These two are for the queue's reader, and enclose a read and the processing of its packets. Those are the last that
  // arrived before `read_time`.
  void StartBatch() { is_in_batch_.store(true, std::memory_order_relaxed); }
  void FinishBatch(Instant read_time) {
    if (read_time > GetReadTime()) read_time_.store(read_time, std::memory_order_release);
    is_in_batch_.store(false, std::memory_order_release);
  }

  // Every packet that arrived earlier has been processed. For any thread, like HasReadUntil.
  Instant GetReadTime() const { return read_time_.load(std::memory_order_acquire); }
  // An idle queue is not read, so this probes `queue` unless GetReadTime suffices.
  bool HasReadUntil(const FileDescriptor& queue, Instant time) const {
    if (GetReadTime() >= time) return true;
    const Instant now = BootClock::now();
    pollfd request{queue.get(), POLLIN};
    // Packets move from the queue to the reader, so they are looked for in that order.
    if (poll(&request, 1, 0) < 0 || (request.revents & POLLIN) != 0 || is_in_batch_) return false;
    read_time_.store(now, std::memory_order_release);
    return true;
  }

 private:
  mutable std::atomic<Instant> read_time_{};  // Any value that it has had stays true, so its writers may race.
  std::atomic<bool> is_in_batch_ = false;
};

}  // namespace epochwall::vswitch
