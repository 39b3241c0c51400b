#include "switch/pipeline/backup_stream.h"

#include <algorithm>

#include "switch/conntrack/record.h"

namespace epochwall::datapath {
namespace {

using conntrack::Record;
using conntrack::Slot;

// In messages.
constexpr size_t kWindow = 128;
constexpr size_t kCopyWindow = 16;
constexpr size_t kMessagesPerTick = 32;

// A queue of this many slots is sent ahead of the flush. Even at a million new connections a second, a handshake then
// ends before its entry's turn, and the entry is sent once instead of after each segment.
constexpr size_t kMaxBacklog = 2048;
// After this many timeouts in a row the stream backs off, and sends one message at a time.
constexpr int kTimeoutsBeforeBackoff = 4;

}  // namespace

BackupStream::BackupStream(Context& context, const conntrack::Table& table, Endpoint target, uint64_t id)
    : context_(context), table_(table), target_(target), id_(id), flush_time_(context.time.now) {
  StartFullCopy();
}

void BackupStream::StartFullCopy() {
  copy_cursor_ = 0;
  copy_end_ = table_.GetSlotLimit();
}

void BackupStream::Enqueue(Slot slot, Instant changed_at) {
  oldest_queued_change_ = std::min(oldest_queued_change_, changed_at);
  if (slot >= is_queued_.size()) is_queued_.resize(table_.GetSlotLimit());
  if (is_queued_[slot]) return;
  is_queued_[slot] = true;
  queue_.push_back(slot);
}

void BackupStream::MarkChanged(Slot slot, bool is_urgent) {
  Enqueue(slot, context_.time.now);
  if (is_urgent) flush_time_ = std::min(flush_time_, context_.time.now + kFlushDelay);
}

Duration BackupStream::GetRetransmitTimeout() const {
  const Duration timeout = std::max(kMinRetransmitTimeout, 3 * round_trip_);
  const int doublings = std::clamp(timeout_count_ - kTimeoutsBeforeBackoff, 0, 4);
  return std::max(timeout, kMinRetransmitTimeout * (1 << doublings));
}

Instant BackupStream::GetNextSendTime() const {
  if (in_flight_.size() >= (timeout_count_ > kTimeoutsBeforeBackoff ? 1 : kWindow)) return Instant::max();
  const bool has_backlog = queue_.size() >= kMaxBacklog || (IsCopying() && in_flight_.size() < kCopyWindow);
  return has_backlog ? context_.time.now : flush_time_;
}

Instant BackupStream::GetNextDeadline() const {
  if (in_flight_.empty()) return GetNextSendTime();
  return std::min(GetNextSendTime(), in_flight_.front().sent_at + GetRetransmitTimeout());
}

void BackupStream::Tick() {
  RequeueLostMessages();
  for (size_t count = 0; count < kMessagesPerTick && GetNextSendTime() <= context_.time.now; ++count) SendMessage();
}

void BackupStream::RequeueLostMessages() {
  const Instant cutoff = context_.time.now - GetRetransmitTimeout();
  if (in_flight_.empty() || in_flight_.front().sent_at > cutoff) return;
  ++timeout_count_;
  flush_time_ = context_.time.now;
  for (; !in_flight_.empty() && in_flight_.front().sent_at <= cutoff; in_flight_.pop_front()) {
    for (const Slot slot : in_flight_.front().slots) Enqueue(slot, in_flight_.front().oldest_change);
  }
}

void BackupStream::SendMessage() {
  const Instant now = context_.time.now;
  Message& message = in_flight_.emplace_back();
  message.sequence = ++last_sequence_;
  message.sent_at = now;
  message.oldest_change = oldest_queued_change_;
  MessageWriter body;
  body.Write<uint64_t>(ToNumber(context_.host));
  body.Write<uint64_t>(id_);
  body.Write<uint64_t>(message.sequence);
  body.Write<uint64_t>(now.time_since_epoch().count());
  conntrack::StateFile& file = table_.file();
  const uint64_t push_clock =
      std::max(file.write_position().push_clock + 1, context_.GetAppliedEpoch() << kPushCounterBits);
  file.RecordPush(push_clock, now);
  body.Write<uint32_t>(file.GetHistoryClock());
  body.Write<uint64_t>(push_clock);
  while (message.slots.size() < kMaxSlotsPerMessage && body.HasRoom(sizeof(Slot) + Record::kMaxSize)) {
    if (!queue_.empty()) {
      message.slots.push_back(queue_.front());
      is_queued_[queue_.front()] = false;
      queue_.pop_front();
    } else if (IsCopying()) {
      message.slots.push_back(copy_cursor_++);
      message.oldest_change = Instant::min();
    } else {
      break;
    }
    const Slot slot = message.slots.back();
    const bool is_live = table_.IsLive(slot);
    body.Write<uint32_t>(slot | (is_live ? kSlotHasRecord : 0));
    if (is_live) Record::FromTable(table_, slot).Write(body);
  }
  if (queue_.empty()) {
    oldest_queued_change_ = Instant::max();
    flush_time_ = now + kHeartbeatInterval;
  }
  silent_since_ = std::min(silent_since_, now);
  context_.SendMessage(target_, MessageType::kBackupPush, body);
}

bool BackupStream::HandleAck(const BackupAck& ack) {
  const Instant now = context_.time.now;
  const bool is_newest = ack.sequence > highest_acked_sequence_;
  const bool is_new_instance = mirror_instance_ && ack.mirror_instance != *mirror_instance_;
  if (is_new_instance && !is_newest) return false;
  if (is_new_instance) StartFullCopy();
  mirror_instance_ = ack.mirror_instance;
  if (is_newest) {
    highest_acked_sequence_ = ack.sequence;
    const Duration sample = now - std::clamp(ack.sent_at, now - kFailoverTimeout, now);
    round_trip_ += (sample - round_trip_) / 8;
    timeout_count_ = 0;
    silent_since_ = Instant::max();
  }
  const auto found = std::ranges::find(in_flight_, ack.sequence, &Message::sequence);
  if (found != in_flight_.end()) in_flight_.erase(found);
  return is_new_instance;
}

Instant BackupStream::GetAcknowledgedTime() const {
  if (!mirror_instance_ || IsCopying()) return Instant::min();
  Instant time = std::min({context_.time.now, oldest_queued_change_, silent_since_});
  for (const Message& message : in_flight_) time = std::min(time, message.oldest_change);
  return time;
}

bool BackupStream::HasFailed() const {
  return timeout_count_ > kTimeoutsBeforeBackoff && silent_since_ < context_.time.now - kFailoverTimeout;
}

}  // namespace epochwall::datapath
