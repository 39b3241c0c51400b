// What a frame's verdict depends on, so that a frame which waits for a slow VM can be judged again before its write.
#pragma once

#include <optional>

#include "common/clock.h"
#include "switch/conntrack/key.h"
#include "switch/pipeline/reports.h"

namespace epochwall::datapath {

struct Core;

struct Admission {
  bool operator==(const Admission&) const = default;

  PortId port{};
  Epoch binding = 0;
  PortId remote_port{};
  conntrack::Key key;
  uint8_t orientations = 0;  // The Orientations that had to be allowed.
  Epoch epoch = 0;           // At which they were.
};

// Without `expiry` and `refusal`, there is no verdict yet, and the caller should try again.
struct Readmission {
  std::optional<Instant> expiry;  // Of the lease under which the frame may be written.
  std::optional<DropReason> refusal;
};

// Needs the lock of the port's shard. With `requires_entry`, a frame whose connection has no entry is refused.
Readmission Readmit(Core& core, Instant now, const Admission& admission, bool requires_entry);

}  // namespace epochwall::datapath
