// Keeps a paused switch from delivering packets whose lease expired during the pause.
//
// No clock check can do that alone: the process may stop between the last check and the system call. So the guard
// publishes the pending iovecs, arms a thread-directed timer for the lease's expiry, and only then reads the clock.
//   - A pause that ends before the clock is read fails the check.
//   - A later pause that outlasts the lease leaves the timer's signal pending. The kernel runs the handler before the
//     thread's next instruction, and the handler nulls the iovecs, so the system call fails with EFAULT.
// Once the system call has begun, the packets count as handed over: it does not block, and a stop takes effect only
// after it returns. UdpSender limits what one call takes near the deadline. journal/pause-before-send.md has the
// measurements.
#pragma once

#include <sys/uio.h>

#include <atomic>
#include <csignal>
#include <span>

#include "common/clock.h"

namespace epochwall::vswitch {

// Must be used on the thread that constructs it, or that last called MoveToCurrentThread. Takes the signal SIGRTMIN.
class DeliveryGuard {
 public:
  DeliveryGuard();
  DeliveryGuard(const DeliveryGuard&) = delete;
  ~DeliveryGuard();

  void MoveToCurrentThread();
  // A send that starts at `time` or later is voided too. No timer is armed for it.
  void set_start_deadline(Instant time) { start_deadline_ = time; }
  // Runs `send`, which passes `buffers` to the kernel. From `deadline` on, every iov_base in `buffers` is null.
  template <typename Send>
  void RunGuarded(std::span<iovec> buffers, Instant deadline, Send&& send) {
    Publish(buffers, deadline);
    send();
    std::atomic_signal_fence(std::memory_order_seq_cst);
    is_pending_.store(false, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

 private:
  static void HandleSignal(int signal_number, siginfo_t* information, void* context);
  void CreateTimer();
  void Publish(std::span<iovec> buffers, Instant deadline);
  void VoidIfExpired();

  timer_t timer_{};
  std::span<iovec> buffers_;
  Instant deadline_{};  // The timer is armed for it.
  Instant start_deadline_ = Instant::max();
  std::atomic<bool> is_pending_ = false;
};

}  // namespace epochwall::vswitch
