// What API clients know of the policy, and the simulator's own evaluator. Shares no code with src/protocol/policy.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/ip_address.h"
#include "common/mac_address.h"
#include "world.h"

namespace epochwall::simulator {

inline constexpr size_t kTenantCount = 2;
// A slot is one address of a tenant's network. Both tenants use the same addresses.
inline constexpr size_t kSlotCount = 4;
// One more address, which the ports of kVirtualSlots may own through an allowed address pair.
inline constexpr size_t kVirtualAddress = kSlotCount;
inline constexpr size_t kAddressCount = kSlotCount + 1;
inline constexpr std::array<size_t, 3> kVirtualSlots{1, 2, 3};
constexpr bool MayOwnAddress(size_t slot, size_t address) {
  return address == kVirtualAddress ? std::ranges::count(kVirtualSlots, slot) != 0 : address == slot;
}
// Both tenants use the same MAC addresses too.
constexpr MacAddress GetMacAddress(size_t slot) { return MacAddress{0x0200'0000'0000 + slot}; }
// With routers, the addresses are in the subnets of three networks. Only an extra route leads to the last slot's copy
// of the virtual address.
inline constexpr size_t kNetworkCount = 3;
inline constexpr size_t kRouterCount = 2;
inline constexpr std::array<size_t, kAddressCount> kAddressNetworks{0, 1, 1, 2, 1};
inline constexpr size_t kNextHopSlot = 3;
// The promises' own number, so that changing the protocol's timings cannot loosen the checks.
inline constexpr Duration kDeadline = 2s;

// A port. Replacing a VM gives its slot a new port, with the next generation.
struct VmId {
  size_t tenant = 0;
  size_t slot = 0;
  size_t generation = 0;

  auto operator<=>(const VmId&) const = default;
};

// One end of a connection.
struct VmAddress {
  VmId vm;
  size_t address = 0;
};

struct Routing {
  bool operator==(const Routing&) const = default;

  std::optional<size_t> FindRouter(const VmAddress& end) const {
    const size_t network = kAddressNetworks[end.vm.slot];
    return kAddressNetworks[end.address] == network || has_extra_route ? routers[network] : std::nullopt;
  }
  bool AreConnected(const VmAddress& one, const VmAddress& other) const {
    return kAddressNetworks[one.vm.slot] == kAddressNetworks[other.vm.slot] ||
           (FindRouter(one) && FindRouter(one) == FindRouter(other));
  }
  // Whether the route, and not the attached subnet, receives the packets of `source` for the virtual address.
  bool SelectsExtraRoute(const VmAddress& source) const {
    return AreConnected(source, {{.slot = kNextHopSlot}, kVirtualAddress});
  }

  std::array<std::optional<size_t>, kNetworkCount> routers;  // To which each network is attached.
  bool has_extra_route = false;  // To the virtual address through kNextHopSlot, in the router of that slot's network.
};

struct TenantPolicy {
  struct Port {
    bool operator==(const Port&) const = default;
    bool IsActive() const { return is_bound && is_enabled; }

    size_t generation = 0;
    size_t host = 0;  // The last one while unbound.
    bool is_bound = true;
    bool is_enabled = true;
    bool owns_virtual_address = false;
    // These two order the tenant's ports by their creation, and by their claims of the virtual address. 0 is no claim.
    size_t creation_number = 0;
    size_t claim_number = 0;
  };
  struct Slot {
    Port port;
    // By the peer's address.
    std::bitset<kAddressCount> denied_egress;
    std::bitset<kAddressCount> denied_ingress;
    size_t ingress_rule_version = 0;  // A change deletes the rule and creates it again.
  };

  bool Owns(const VmAddress& end) const {
    const Port& port = slots[end.vm.slot].port;
    return port.generation == end.vm.generation && port.is_enabled &&
           (end.address == kVirtualAddress ? port.owns_virtual_address : end.address == end.vm.slot);
  }
  bool AreConnected(const VmAddress& one, const VmAddress& other) const {
    return !routing || routing->AreConnected(one, other);
  }
  bool Allows(const VmAddress& opener, const VmAddress& responder) const {
    return Owns(opener) && Owns(responder) && AreConnected(opener, responder) &&
           !slots[opener.vm.slot].denied_egress[responder.address] &&
           !slots[responder.vm.slot].denied_ingress[opener.address];
  }
  bool CanReceive(const VmAddress& end) const { return Owns(end) && slots[end.vm.slot].port.is_bound; }
  bool CanReceiveFrom(const VmAddress& source, const VmAddress& end) const {
    return CanReceive(end) && AreConnected(source, end);
  }
  // The slot of the address's active owner. Without `routing`, `source` does not matter.
  std::optional<size_t> FindActiveSlot(const VmAddress& source, size_t address) const {
    const bool uses_extra_route = routing && address == kVirtualAddress && routing->SelectsExtraRoute(source);
    std::optional<size_t> active_slot;
    for (size_t slot = 0; slot < kSlotCount; ++slot) {
      const Port& port = slots[slot].port;
      if (!CanReceiveFrom(source, {{.slot = slot, .generation = port.generation}, address}) ||
          (uses_extra_route && slot != kNextHopSlot))
        continue;
      const Port& rival = slots[active_slot.value_or(slot)].port;
      if (!active_slot ||
          std::pair(port.claim_number, rival.creation_number) > std::pair(rival.claim_number, port.creation_number)) {
        active_slot = slot;
      }
    }
    return active_slot;
  }
  // The same for a frame with the MAC address of `next_hop_slot`, which selects that owner unless there is a claim.
  std::optional<size_t> FindSelectedSlot(const VmAddress& source, size_t address,
                                         std::optional<size_t> next_hop_slot) const {
    const bool is_selected =
        next_hop_slot && address == kVirtualAddress &&
        CanReceive({{.slot = *next_hop_slot, .generation = slots[*next_hop_slot].port.generation}, address}) &&
        std::ranges::all_of(slots, [](const Slot& slot) { return slot.port.claim_number == 0; });
    return is_selected ? next_hop_slot : FindActiveSlot(source, address);
  }
  // Whether `source` can reach several owners of the virtual address that rank by their state and their claims.
  bool HasRivalOwners(const VmAddress& source) const {
    size_t count = 0;
    for (const size_t slot : kVirtualSlots)
      count += slots[slot].port.owns_virtual_address && AreConnected(source, {{.slot = slot}, kVirtualAddress});
    return count > 1 && !(routing && routing->SelectsExtraRoute(source));
  }
  // The port must be able to receive for the virtual address. An edit has at most one claim.
  void ClaimVirtualAddress(size_t slot) { slots[slot].port.claim_number = ++last_number; }

  std::array<Slot, kSlotCount> slots;
  size_t last_number = 0;
  std::optional<Routing> routing;  // Without it, the tenant has one network.
};

// The operator's shared address group, whose members no tenant accepts connections from.
struct SharedPolicy {
  bool Allows(const VmAddress& opener, const VmAddress&) const { return !blocked_addresses[opener.address]; }

  std::bitset<kAddressCount> blocked_addresses;
};

// The versions that one client wrote, each submitted after the previous one was acknowledged.
template <typename Policy>
class Timeline {
 public:
  void Submit(RealTime now, const Policy& policy) { versions_.push_back({policy, now, RealTime::max()}); }
  void Acknowledge(RealTime now, Epoch epoch) {
    versions_.back().acknowledged_at = now;
    versions_.back().epoch = epoch;
  }
  // Every version must be acknowledged, and the first by `epoch`.
  const Policy& GetAtEpoch(Epoch epoch) const {
    return std::prev(std::ranges::upper_bound(versions_, epoch, {}, &Version::epoch))->policy;
  }
  const Policy& GetLatest() const { return versions_.back().policy; }

  // Whether `predicate` holds for any version that a host may enforce between `start` and `end`.
  template <typename Predicate>
  bool HasEnforceableVersion(RealTime start, RealTime end, const Predicate& predicate) const {
    return HasVersionSince(start - kDeadline, end, predicate);
  }
  // The same for a host that has every version which was acknowledged by `sync_time`.
  template <typename Predicate>
  bool HasVersionSince(RealTime sync_time, RealTime end, const Predicate& predicate) const {
    for (auto version = versions_.rbegin(); version != versions_.rend(); ++version) {
      if (version->submitted_at <= end && predicate(version->policy)) return true;
      if (version->acknowledged_at <= sync_time) break;
    }
    return false;
  }
  // The half-open ranges of epochs in which a version that is enforceable at `now` may be current, if `predicate` holds
  // for it. An unacknowledged version may have any later epoch.
  template <typename Predicate>
  std::vector<std::pair<Epoch, Epoch>> ListEnforceableEpochs(RealTime now, const Predicate& predicate) const {
    std::vector<std::pair<Epoch, Epoch>> ranges;
    Epoch end = std::numeric_limits<Epoch>::max();
    for (auto version = versions_.rbegin(); version != versions_.rend(); ++version) {
      const bool follows_unknown_epoch = version->epoch == 0 && std::next(version) != versions_.rend();
      if (predicate(version->policy))
        ranges.emplace_back(follows_unknown_epoch ? std::next(version)->epoch + 1 : version->epoch, end);
      if (version->acknowledged_at <= now - kDeadline) break;
      if (version->epoch != 0) end = version->epoch;
    }
    return ranges;
  }

 private:
  struct Version {
    Policy policy;
    RealTime submitted_at;
    RealTime acknowledged_at;
    Epoch epoch = 0;
  };

  std::vector<Version> versions_;
};

struct History {
  bool MayAllow(RealTime time, const VmAddress& opener, const VmAddress& responder) const {
    const auto allows = [&](const auto& policy) { return policy.Allows(opener, responder); };
    return tenants[opener.vm.tenant].HasEnforceableVersion(time, time, allows) &&
           shared.HasEnforceableVersion(time, time, allows);
  }

  bool Allows(Epoch epoch, const VmAddress& opener, const VmAddress& responder) const {
    return tenants[opener.vm.tenant].GetAtEpoch(epoch).Allows(opener, responder) &&
           shared.GetAtEpoch(epoch).Allows(opener, responder);
  }

  bool MustAllow(RealTime start, RealTime end, const VmAddress& opener, const VmAddress& responder) const {
    const auto denies = [&](const auto& policy) { return !policy.Allows(opener, responder); };
    return !tenants[opener.vm.tenant].HasEnforceableVersion(start, end, denies) &&
           !shared.HasEnforceableVersion(start, end, denies);
  }

  IpAddress GetAddress(size_t index) const {
    const size_t network = GetNetwork(index);
    return is_ipv6 ? IpAddress{IpFamily::kV6, (0xfd00ULL << 48) + network, 10 + index}
                   : IpAddress::FromV4(0x0a00000a + (network << 8) + index);
  }
  // Of the subnet that has the address, and of the slot with that index.
  size_t GetNetwork(size_t index) const { return has_routers ? kAddressNetworks[index] : 0; }
  // One owner of the virtual address keeps its VM link, so that both kinds of port talk to each other.
  bool HasEthernetDevice(size_t slot) const { return has_ethernet_ports && slot != kVirtualSlots[0]; }
  static size_t GetAddressIndex(const IpAddress& address) { return static_cast<uint8_t>(address.low - 10); }

  bool is_ipv6 = false;
  bool has_routers = false;
  bool has_ethernet_ports = false;
  std::array<Timeline<TenantPolicy>, kTenantCount> tenants;
  Timeline<SharedPolicy> shared;
};

}  // namespace epochwall::simulator
