// What API clients know of the policy, and the simulator's own evaluator. Shares no code with src/protocol/policy.
#pragma once

#include <array>
#include <bitset>
#include <vector>

#include "common/ip_address.h"
#include "world.h"

namespace epochwall::simulator {

inline constexpr size_t kTenantCount = 2;
// A slot is one address of a tenant's network. Both tenants use the same addresses.
inline constexpr size_t kSlotCount = 4;
// The promises' own number, so that changing the protocol's timings cannot loosen the checks.
inline constexpr Duration kDeadline = 2s;

// A port. Replacing a VM gives its slot a new port, with the next generation.
struct VmId {
  size_t tenant = 0;
  size_t slot = 0;
  size_t generation = 0;

  auto operator<=>(const VmId&) const = default;
};

struct TenantPolicy {
  struct Slot {
    size_t generation = 0;
    size_t host = 0;
    std::bitset<kSlotCount> denied_egress;
    std::bitset<kSlotCount> denied_ingress;
  };

  bool Allows(const VmId& initiator, const VmId& responder) const {
    const Slot& source = slots[initiator.slot];
    const Slot& destination = slots[responder.slot];
    return source.generation == initiator.generation && destination.generation == responder.generation &&
           !source.denied_egress[responder.slot] && !destination.denied_ingress[initiator.slot];
  }

  std::array<Slot, kSlotCount> slots;
};

// The operator's shared address group, whose members no tenant accepts connections from.
struct SharedPolicy {
  bool Allows(const VmId& initiator, const VmId&) const { return !blocked_slots[initiator.slot]; }

  std::bitset<kSlotCount> blocked_slots;
};

// The versions that one client wrote, each submitted after the previous one was acknowledged.
template <typename Policy>
class Timeline {
 public:
  void Submit(RealTime now, const Policy& policy) { versions_.push_back({policy, now, RealTime::max()}); }
  void Acknowledge(RealTime now) { versions_.back().acknowledged_at = now; }
  const Policy& GetLatest() const { return versions_.back().policy; }

  // Whether `predicate` holds for any version that a host may enforce between `start` and `end`.
  template <typename Predicate>
  bool HasEnforceableVersion(RealTime start, RealTime end, Predicate predicate) const {
    for (auto version = versions_.rbegin(); version != versions_.rend(); ++version) {
      if (version->submitted_at <= end && predicate(version->policy)) return true;
      if (version->acknowledged_at <= start - kDeadline) break;
    }
    return false;
  }

 private:
  struct Version {
    Policy policy;
    RealTime submitted_at;
    RealTime acknowledged_at;
  };

  std::vector<Version> versions_;
};

struct History {
  bool MayAllow(RealTime time, const VmId& initiator, const VmId& responder) const {
    const auto allows = [&](const auto& policy) { return policy.Allows(initiator, responder); };
    return tenants[initiator.tenant].HasEnforceableVersion(time, time, allows) &&
           shared.HasEnforceableVersion(time, time, allows);
  }

  bool MustAllow(RealTime start, RealTime end, const VmId& initiator, const VmId& responder) const {
    const auto denies = [&](const auto& policy) { return !policy.Allows(initiator, responder); };
    return !tenants[initiator.tenant].HasEnforceableVersion(start, end, denies) &&
           !shared.HasEnforceableVersion(start, end, denies);
  }

  IpAddress GetAddress(size_t slot) const {
    return is_ipv6 ? IpAddress{IpFamily::kV6, 0xfd00ULL << 48, 10 + slot} : IpAddress::FromV4(0x0a00000a + slot);
  }

  bool is_ipv6 = false;
  std::array<Timeline<TenantPolicy>, kTenantCount> tenants;
  Timeline<SharedPolicy> shared;
};

}  // namespace epochwall::simulator
