// What a frame's verdict depends on, so that one which waits for a slow VM or a paused worker can be judged again.
#pragma once

#include <optional>

#include "common/clock.h"
#include "switch/conntrack/key.h"
#include "switch/pipeline/reports.h"

namespace epochwall::datapath {

struct Core;

// Well below every idle timeout, so that the VM's reply still finds the entries that the frame has refreshed.
inline constexpr Duration kMaxDeliveryRecordAge = 10s;

// The sender's half of a connection between two public addresses. See hairpin.h.
struct HairpinSource {
  bool operator==(const HairpinSource&) const = default;

  Epoch epoch = 0;                   // It allows this half. 0 for any other connection.
  PortId port{};                     // 0 if the gateway has not named it.
  uint16_t destination_l4_port = 0;  // The public one.
  uint8_t orientations = 0;          // Of the sender's entry.
};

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
  HairpinSource hairpin;
};

// Without `expiry` and `drop_reason`, there is no verdict yet, and the caller should try again.
struct DeliveryVerdict {
  std::optional<Instant> expiry;  // The frame may be written until then.
  std::optional<DropReason> drop_reason;
  bool needs_tick = false;  // Datapath::Tick has become due.
};

// Needs the lock of the port's shard.
DeliveryVerdict RevalidateDelivery(Core& core, Instant now, const DeliveryRecord& record);

}  // namespace epochwall::datapath
