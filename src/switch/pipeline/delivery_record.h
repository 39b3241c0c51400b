// What a frame's verdict depends on, so that a frame which waits for a slow VM can be judged again before its write.
#pragma once

#include <optional>

#include "common/clock.h"
#include "switch/conntrack/key.h"
#include "switch/pipeline/reports.h"

namespace epochwall::datapath {

struct Core;

// Well below every idle timeout, so that the VM's reply still finds the entries that the frame has refreshed.
inline constexpr Duration kMaxDeliveryRecordAge = 10s;

struct DeliveryRecord {
  bool operator==(const DeliveryRecord&) const = default;

  PortId port{};
  Epoch binding = 0;
  PortId remote_port{};
  conntrack::Key key;
  uint8_t orientations = 0;  // The Orientations that must be allowed.
  bool has_entry = false;    // Otherwise only the sender's entry has admitted the frame.
  Epoch epoch = 0;           // Of the verdict.
  Instant time;
  uint64_t deletion_sequence = 0;  // Of the shard's DeletionLog.
  Epoch hairpin_epoch = 0;         // As in PacketHeader.
};

// Without `expiry` and `drop_reason`, there is no verdict yet, and the caller should try again.
struct DeliveryVerdict {
  std::optional<Instant> expiry;  // The frame may be written until then.
  std::optional<DropReason> drop_reason;
};

// Needs the lock of the port's shard.
DeliveryVerdict RevalidateDelivery(Core& core, Instant now, const DeliveryRecord& record);

}  // namespace epochwall::datapath
