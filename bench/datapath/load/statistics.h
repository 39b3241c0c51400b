// What became of the packets that were due in one interval.
#pragma once

#include <array>
#include <bit>
#include <boost/json.hpp>
#include <cstdint>

#include "common/clock.h"

namespace epochwall::load {

class Statistics {
 public:
  void CountSent(uint64_t count) { sent_count_ += count; }
  void RecordGap(Duration gap) { max_gap_ = std::max(max_gap_, gap); }
  void CountReceived(Duration latency) {
    ++received_count_;
    ++buckets_[GetBucket(std::max<int64_t>(latency.count(), 0))];
  }

  void Merge(const Statistics& other) {
    sent_count_ += other.sent_count_;
    RecordGap(other.max_gap_);
    received_count_ += other.received_count_;
    for (size_t index = 0; index < buckets_.size(); ++index) buckets_[index] += other.buckets_[index];
  }

  boost::json::object ToJson() const {
    return {{"sent", sent_count_},
            {"received", received_count_},
            {"p50_us", GetQuantileMicroseconds(0.5)},
            {"p99_us", GetQuantileMicroseconds(0.99)},
            {"p999_us", GetQuantileMicroseconds(0.999)},
            {"max_us", GetQuantileMicroseconds(1)},
            {"max_gap_us", ToSeconds(max_gap_) * 1e6}};
  }

 private:
  // 16 buckets for each doubling of nanoseconds.
  static size_t GetBucket(uint64_t value) {
    const int shift = std::max<int>(std::bit_width(value), 5) - 5;
    return shift * 16 + (value >> shift);
  }

  // The bucket's upper bound.
  double GetQuantileMicroseconds(double quantile) const {
    uint64_t count = 0;
    for (size_t index = 32; index < buckets_.size(); ++index) {
      count += buckets_[index];
      if (count > 0 && count >= quantile * received_count_) return ((index % 16 + 17) << (index / 16 - 1)) / 1e3;
    }
    return 0;
  }

  uint64_t sent_count_ = 0;
  uint64_t received_count_ = 0;
  Duration max_gap_{};  // The longest time for which a shard polled and received nothing.
  std::array<uint32_t, 16 * 46> buckets_{};
};

}  // namespace epochwall::load
