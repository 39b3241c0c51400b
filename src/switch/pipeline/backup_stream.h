// Keeps one other switch's mirror of this table up to date.
//
// The stream sends state, not history: a changed slot joins a queue once, and is encoded when it is sent. A lost
// message puts its slots back in the queue. So memory is bounded by the table, and order does not matter.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "switch/conntrack/table.h"
#include "switch/pipeline/context.h"

namespace epochwall::datapath {

// In a push, marks a slot number that a record follows.
inline constexpr uint32_t kSlotHasRecord = 1U << 31;

// In a push clock, the bits below the epoch.
inline constexpr int kPushCounterBits = 24;

struct BackupAck {
  uint64_t sequence = 0;
  Instant sent_at;
  uint64_t mirror_instance = 0;
};

class BackupStream {
 public:
  // With two retransmissions, a new entry is safe within 100 ms.
  static constexpr Duration kFlushDelay = 35ms;
  static constexpr Duration kMinRetransmitTimeout = 25ms;
  static constexpr Duration kHeartbeatInterval = 500ms;
  static constexpr Duration kFailoverTimeout = 1s;

  BackupStream(Context& context, const conntrack::Table& table, Endpoint target, uint64_t id);

  // A change that is not urgent waits for the next message, at most a heartbeat.
  void MarkChanged(conntrack::Slot slot, bool is_urgent);
  void SendHeartbeatNow() { flush_time_ = context_.time.now; }
  // Returns true if the holder has restarted or lost the mirror.
  bool HandleAck(const BackupAck& ack);
  void Tick();
  Instant GetNextDeadline() const;

  // The mirror has every change from before this time.
  Instant GetAcknowledgedTime() const;
  bool HasFailed() const;
  Endpoint target() const { return target_; }
  uint64_t id() const { return id_; }

 private:
  static constexpr size_t kMaxSlotsPerMessage = 64;

  struct Message {
    uint64_t sequence = 0;
    Instant sent_at;
    Instant oldest_change;
    absl::InlinedVector<conntrack::Slot, kMaxSlotsPerMessage> slots;
  };

  void Enqueue(conntrack::Slot slot, Instant changed_at);
  void StartFullCopy();
  bool IsCopying() const { return copy_cursor_ < copy_end_; }
  Duration GetRetransmitTimeout() const;
  Instant GetNextSendTime() const;
  void RequeueLostMessages();
  void SendMessage();

  Context& context_;
  const conntrack::Table& table_;
  Endpoint target_;
  uint64_t id_;

  std::deque<conntrack::Slot> queue_;
  std::vector<bool> is_queued_;
  Instant oldest_queued_change_ = Instant::max();
  Instant flush_time_;
  // A full copy walks the table behind the queue, so it never delays a new entry.
  conntrack::Slot copy_cursor_ = 0;
  conntrack::Slot copy_end_ = 0;

  uint64_t last_sequence_ = 0;
  std::deque<Message> in_flight_;
  std::optional<uint64_t> mirror_instance_;
  uint64_t highest_acked_sequence_ = 0;
  Duration round_trip_{};
  int timeout_count_ = 0;  // Since the last acknowledgement.
  Instant silent_since_ = Instant::max();
};

}  // namespace epochwall::datapath
