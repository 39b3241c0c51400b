#include "control/api/history/log_clock.h"

namespace epochwall::api {

using std::chrono::milliseconds;

proto::LogClockReading LogClock::Read(const RowStore& store, Epoch head_epoch, Instant now) {
  const RowValue value = store.Find(MakeKey(RowType::kLogClock));
  auto reading = !value ? proto::LogClockReading() : ParseRow<proto::LogClockReading>(*value);
  if (!origin_) origin_ = now - milliseconds(reading.time_ms());
  if (reading.epoch() != head_epoch) reading.set_undated_time_ms(reading.time_ms());
  reading.set_time_ms(std::chrono::floor<milliseconds>(now - *origin_).count());
  reading.set_epoch(head_epoch + 1);
  return reading;
}

milliseconds ComputeAge(const proto::LogClockReading& reading, const RetainedKey& key) {
  return milliseconds(reading.time_ms() - key.log_time_ms.value_or(reading.undated_time_ms()));
}

}  // namespace epochwall::api
