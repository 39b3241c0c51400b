// The clock by which history and idempotency keys age. It advances only by time that one controller has measured on
// its monotonic clock, and every write stores its reading. A successor continues from the stored reading, so a
// failover or a restart loses the time since the last write. An age is therefore never more than the real one,
// whatever the wall clocks do.
#pragma once

#include <optional>

#include "common/clock.h"
#include "control/api/store/row_store.h"

namespace epochwall::api {

class LogClock {
 public:
  proto::LogClockReading Read(const RowStore& store, Instant now);
  // Call this when another controller has written: its rows are dated by its own measurement.
  void Reset() { origin_.reset(); }

 private:
  std::optional<Instant> origin_;  // The local time at which the reading was 0.
};

// Returns the age of the row with `key` at the time of `reading`.
std::chrono::milliseconds ComputeAge(const proto::LogClockReading& reading, const RetainedKey& key);

}  // namespace epochwall::api
