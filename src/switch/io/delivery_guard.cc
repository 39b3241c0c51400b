#include "switch/io/delivery_guard.h"

#include <unistd.h>

#include <algorithm>

#include "common/files.h"

namespace epochwall::vswitch {

DeliveryGuard::DeliveryGuard() {
  struct sigaction action{};
  action.sa_sigaction = HandleSignal;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  if (sigaction(SIGRTMIN, &action, nullptr) != 0) ThrowSystemError("install the SIGRTMIN handler");
  CreateTimer();
}

void DeliveryGuard::MoveToCurrentThread() {
  timer_delete(timer_);
  deadline_ = {};
  CreateTimer();
}

void DeliveryGuard::CreateTimer() {
  // A blocked signal is inherited across exec, and would silently disable the guard.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);

  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGRTMIN;
  event.sigev_value.sival_ptr = this;
  event._sigev_un._tid = gettid();
  if (timer_create(CLOCK_BOOTTIME, &event, &timer_) != 0) ThrowSystemError("create the delivery timer");
}

DeliveryGuard::~DeliveryGuard() { timer_delete(timer_); }

void DeliveryGuard::HandleSignal(int /*signal_number*/, siginfo_t* information, void* /*context*/) {
  if (information->si_code != SI_TIMER) return;
  static_cast<DeliveryGuard*>(information->si_value.sival_ptr)->VoidIfExpired();
}

void DeliveryGuard::Publish(std::span<iovec> buffers, Instant deadline) {
  const bool is_armed = deadline == deadline_;  // The usual case: the deadline changes only when a lease does.
  buffers_ = buffers;
  deadline_ = deadline;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  is_pending_.store(true, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (!is_armed) {
    const Duration expiry = deadline.time_since_epoch();
    const itimerspec setting{.it_value = {expiry / 1s, (expiry % 1s).count()}};
    timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr);
  }
  VoidIfExpired();
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// Reads the clock because the signal may belong to an earlier deadline.
void DeliveryGuard::VoidIfExpired() {
  if (!is_pending_.load(std::memory_order_relaxed)) return;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (BootClock::now() < std::min(deadline_, start_deadline_)) return;
  for (iovec& buffer : buffers_) buffer.iov_base = nullptr;
}

}  // namespace epochwall::vswitch
