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
  bool TryTakeTokens(Instant now, uint64_t packet_count, uint64_t byte_count) {
    Refill(now);
    const bool may_exceed_burst = packet_count == 1;
    if (!bits_.HasTokens(8 * byte_count, may_exceed_burst) || !packets_.HasTokens(packet_count, may_exceed_burst))
      return false;
    bits_.TakeTokens(8 * byte_count);
    packets_.TakeTokens(packet_count);
    return true;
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
      tokens_ = static_cast<int64_t>(std::min<__int128>(capacity_, tokens_ + __int128{rate_} * elapsed.count()));
    }
    bool HasTokens(uint64_t unit_count, bool may_exceed_burst) const {
      return rate_ == 0 || tokens_ >= ToTokens(unit_count) || (may_exceed_burst && tokens_ == capacity_);
    }
    void TakeTokens(uint64_t unit_count) { tokens_ -= rate_ != 0 ? ToTokens(unit_count) : 0; }

   private:
    static constexpr uint64_t kTokensPerUnit = 1'000'000;
    static_assert(policy::RateLimit::kMaxBurst <= INT64_MAX / kTokensPerUnit);

    static int64_t ToTokens(uint64_t unit_count) { return static_cast<int64_t>(unit_count * kTokensPerUnit); }

    int64_t rate_ = 0;  // 0: no limit.
    int64_t capacity_ = 0;
    int64_t tokens_ = 0;
  };

  void Refill(Instant now) {
    if (now <= refill_time_) return;
    const Duration elapsed = now - std::exchange(refill_time_, now);
    bits_.Refill(elapsed);
    packets_.Refill(elapsed);
  }

  Instant refill_time_{};
  Bucket bits_;
  Bucket packets_;
};

struct PortPolicers {
  Policer egress;
  Policer ingress;
  Instant next_sample_time{};  // Of a dropped packet.
};

}  // namespace epochwall::datapath
