// Limits on the traffic of a port. No verdict depends on them.
//
// Only the operator writes QoS policies, and one may serve many tenants, so they are in the cluster scope. A tenant's
// scope says which of them its ports and networks have.
#pragma once

#include <cstdint>

namespace epochwall::policy {

// A token bucket. Its unit is the bit or the packet.
struct RateLimit {
  static constexpr uint64_t kMaxBurst = uint64_t{INT32_MAX} * 1000;

  bool operator==(const RateLimit&) const = default;

  uint32_t thousands_per_second = 0;  // 0: no limit.
  uint64_t burst = 0;
};

struct DirectionLimits {
  bool operator==(const DirectionLimits&) const = default;

  RateLimit bandwidth;
  RateLimit packet_rate;
};

struct QosLimits {
  bool operator==(const QosLimits&) const = default;

  DirectionLimits egress;  // From the VM.
  DirectionLimits ingress;
};

// The QoS policy of a port or a network.
struct QosBinding {
  bool operator==(const QosBinding&) const = default;

  uint64_t policy = 0;      // 0: none.
  bool is_imposed = false;  // By the operator.
};

}  // namespace epochwall::policy
