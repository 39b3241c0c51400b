// Reads the control messages of received datagrams, and converts the kernel's timestamps to the boot clock.
#pragma once

#include <sys/socket.h>

#include <cstring>
#include <optional>

#include "common/clock.h"

namespace epochwall::host {

// Has room for SCM_TIMESTAMPNS and UDP_GRO.
struct alignas(cmsghdr) ControlBuffer {
  uint8_t bytes[CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int))];
};

template <typename Value>
std::optional<Value> FindControlValue(msghdr& header, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    Value value;
    std::memcpy(&value, CMSG_DATA(control), sizeof(value));
    return value;
  }
  return std::nullopt;
}

// For one socket with SO_TIMESTAMPNS.
class ReceiveClock {
 public:
  ReceiveClock() { StartBatch(); }

  // Call it after each recvmmsg.
  void StartBatch();
  // Timestamps are in wall time, so there is none if that was stepped since the last batch.
  std::optional<Instant> FindTimestamp(msghdr& header) const;
  Instant batch_time() const { return batch_time_; }

 private:
  Instant batch_time_;
  Duration wall_clock_offset_{};
  bool was_stepped_ = false;
};

}  // namespace epochwall::host
