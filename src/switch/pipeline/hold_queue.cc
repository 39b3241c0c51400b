#include "switch/pipeline/hold_queue.h"

#include <utility>

namespace epochwall::datapath {
namespace {

// Spaces replays so that they take a fraction of the CPU, however long the queues are.
constexpr Duration kReplayIntervalPerPacket = 2us;
constexpr Duration kMinReplayInterval = 200us;
constexpr Duration kFirstRequestTimeout = 25ms;

}  // namespace

HeldPacket* HoldQueue::TryHold(TenantId tenant, bool is_from_vm, const packet::PacketHeader& header,
                               packet::ByteSpan bytes, Duration timeout) {
  const Instant deadline = IsReplaying() ? replayed_->deadline : context_.time.now + timeout;
  if (deadline <= context_.time.now) return nullptr;
  std::vector<HeldPacket>& queue = queues_[tenant];
  if (queue.size() >= kMaxPacketsPerTenant) return nullptr;
  queue.push_back({is_from_vm, header, {bytes.begin(), bytes.end()}, deadline});
  HeldPacket& held = queue.back();
  if (IsReplaying()) {
    held.request_count = replayed_->request_count;
    held.next_request = replayed_->next_request;
  }
  next_replay_ = std::min(next_replay_, std::max(deadline, earliest_replay_));
  return &held;
}

bool HoldQueue::ScheduleRequest(HeldPacket& held) {
  const bool is_due = held.next_request <= context_.time.now;
  if (is_due) held.next_request = context_.time.now + kFirstRequestTimeout * (1 << std::min(held.request_count++, 2));
  next_replay_ = std::min(next_replay_, std::max(held.next_request, earliest_replay_));
  return is_due;
}

void HoldQueue::ReplayIfDue(absl::FunctionRef<void(const HeldPacket&)> process) {
  if (context_.time.now < next_replay_) return;
  next_replay_ = Instant::max();
  earliest_replay_ = context_.time.now + kMinReplayInterval;
  const auto queues = std::exchange(queues_, {});
  for (const auto& [tenant, queue] : queues) earliest_replay_ += kReplayIntervalPerPacket * queue.size();
  for (const auto& [tenant, queue] : queues) {
    for (const HeldPacket& held : queue) {
      replayed_ = &held;
      process(held);
    }
  }
  replayed_ = nullptr;
}

}  // namespace epochwall::datapath
