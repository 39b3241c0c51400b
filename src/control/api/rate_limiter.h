// A token bucket for each project. A request is admitted while the balance is positive and charged afterwards, when
// its cost is known. The state is local to one controller and starts full after a failover.
#pragma once

#include <algorithm>
#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "common/clock.h"
#include "common/ids.h"

namespace epochwall::api {

class RateLimiter {
 public:
  static constexpr double kBurstSeconds = 4;

  bool Admit(TenantId tenant, int64_t units_per_second, Instant now) {
    const auto rate = static_cast<double>(units_per_second);
    Bucket& bucket = buckets_.try_emplace(tenant, Bucket{rate * kBurstSeconds, now}).first->second;
    bucket.balance = std::min(bucket.balance + rate * ToSeconds(now - bucket.refilled_at), rate * kBurstSeconds);
    bucket.refilled_at = now;
    return bucket.balance >= 1;
  }

  void Charge(TenantId tenant, uint64_t units) {
    const auto bucket = buckets_.find(tenant);
    if (bucket != buckets_.end()) bucket->second.balance -= static_cast<double>(units);
  }

 private:
  struct Bucket {
    double balance;
    Instant refilled_at;
  };

  absl::flat_hash_map<TenantId, Bucket> buckets_;
};

}  // namespace epochwall::api
