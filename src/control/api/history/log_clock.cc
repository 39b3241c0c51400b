#include "control/api/history/log_clock.h"

namespace epochwall::api {

using std::chrono::milliseconds;

proto::LogClockReading LogClock::Read(const RowStore& store, Instant now) {
  if (!origin_) {
    const RowValue value = store.Find(MakeKey(RowType::kLogClock));
    origin_ = now - milliseconds(value ? ParseRow<proto::LogClockReading>(*value).time_ms() : 0);
  }
  proto::LogClockReading reading;
  reading.set_time_ms(std::chrono::floor<milliseconds>(now - *origin_).count());
  return reading;
}

milliseconds ComputeAge(const proto::LogClockReading& reading, const RetainedKey& key) {
  return milliseconds(reading.time_ms() - key.log_time_ms.value_or(0));
}

}  // namespace epochwall::api
