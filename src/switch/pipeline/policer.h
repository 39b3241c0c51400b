// Enforces the QoS limits of one direction of a port by dropping the excess.
//
// A port belongs to one shard, so whichever worker has locked that shard has the port's only buckets: the limit is
// exact for any number of workers, and needs no lock or atomic of its own. See journal/usage-and-limits.md.
#pragma once

#include <algorithm>
#include <utility>

#include "common/clock.h"
#include "protocol/policy/qos.h"

namespace epochwall::datapath {

class Policer {
 public:
  // Tokens are kept, so that switching between policies gains none. A new limit starts with its whole burst.
  void SetLimits(Instant now, const policy::DirectionLimits& limits) {
    Refill(now);
    bits_.SetLimit(limits.bandwidth);
    packets_.SetLimit(limits.packet_rate);
  }

  // Takes tokens for all packets or for none. A single packet that exceeds the burst passes if the bucket is full.
  // Packets that have waited since `min_arrival_time` first use the tokens for which the bucket had no room meanwhile.
  bool TryTakeTokens(Instant now, Instant min_arrival_time, uint64_t packet_count, uint64_t byte_count) {
    Refill(now);
    if (min_arrival_time < now) [[unlikely]] {
      // Packets whose waits overlap are one backlog, whose flows may leave in any order.
      if (min_arrival_time > std::exchange(backlog_time_, now)) max_wait_time_ = {};
      max_wait_time_ = std::max(max_wait_time_, now - min_arrival_time);
      bits_.MoveSurplus(max_wait_time_, 8 * byte_count);
      packets_.MoveSurplus(max_wait_time_, packet_count);
    }
    const bool may_exceed_burst = packet_count == 1;
    if (!bits_.HasTokens(8 * byte_count, may_exceed_burst) || !packets_.HasTokens(packet_count, may_exceed_burst)) {
      ClearSurplus();
      return false;
    }
    bits_.TakeTokens(8 * byte_count);
    packets_.TakeTokens(packet_count);
    return true;
  }

  // No packet may use the tokens of an earlier time.
  void ClearSurplus() {
    bits_.ClearSurplus();
    packets_.ClearSurplus();
  }

 private:
  // Its token is a millionth of a unit. A rate in thousands a second then adds whole tokens each nanosecond, so nothing
  // is rounded.
  class Bucket {
   public:
    void SetLimit(const policy::RateLimit& limit) {
      capacity_ = ToTokens(limit.burst);
      tokens_ = rate_ == 0 ? capacity_ : std::min(tokens_, capacity_);
      rate_ = limit.thousands_per_second;
    }
    void Refill(Duration elapsed) {
      const __int128 total = tokens_ + __int128{rate_} * elapsed.count();
      tokens_ = static_cast<int64_t>(std::min<__int128>(capacity_, total));
      surplus_ = static_cast<int64_t>(std::min<__int128>(INT64_MAX, surplus_ + total - tokens_));
      used_surplus_ = static_cast<int64_t>(std::max<__int128>(0, used_surplus_ - (total - tokens_)));
    }
    // The next Refill returns what exceeds the capacity.
    void MoveSurplus(Duration wait_time, uint64_t unit_count) {
      const __int128 allowance =
          std::min<__int128>(__int128{rate_} * wait_time.count(), INT64_MAX - capacity_) - used_surplus_;
      const auto token_count =
          static_cast<int64_t>(std::clamp<__int128>(allowance, 0, std::min(surplus_, ToTokens(unit_count))));
      surplus_ -= token_count;
      used_surplus_ += token_count;
      tokens_ += token_count;
    }
    void ClearSurplus() { surplus_ = 0; }
    bool HasTokens(uint64_t unit_count, bool may_exceed_burst) const {
      return rate_ == 0 || tokens_ >= ToTokens(unit_count) || (may_exceed_burst && tokens_ >= capacity_);
    }
    void TakeTokens(uint64_t unit_count) { tokens_ -= rate_ != 0 ? ToTokens(unit_count) : 0; }

   private:
    static constexpr uint64_t kTokensPerUnit = 1'000'000;
    static_assert(policy::RateLimit::kMaxBurst <= INT64_MAX / kTokensPerUnit);

    static int64_t ToTokens(uint64_t unit_count) { return static_cast<int64_t>(unit_count * kTokensPerUnit); }

    int64_t rate_ = 0;  // 0: no limit.
    int64_t capacity_ = 0;
    int64_t tokens_ = 0;
    // Unused tokens beyond the capacity, since the last drop. A switch does not know its predecessor's.
    int64_t surplus_ = INT64_MAX;
    int64_t used_surplus_ = 0;  // By the current backlog: later unused tokens reduce it.
  };

  void Refill(Instant now) {
    const Duration elapsed = std::max(now - refill_time_, Duration::zero());
    refill_time_ += elapsed;
    bits_.Refill(elapsed);
    packets_.Refill(elapsed);
  }

  Instant refill_time_{};
  Instant backlog_time_{};    // When the last packet that had waited was metered.
  Duration max_wait_time_{};  // In its backlog.
  Bucket bits_;
  Bucket packets_;
};

struct PortPolicers {
  Policer egress;
  Policer ingress;
  Instant next_sample_time{};  // Of a dropped packet.
};

}  // namespace epochwall::datapath
