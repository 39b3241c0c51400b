// The decoded form of proto/policy.proto.
#pragma once

#include <algorithm>
#include <stdexcept>
#include <string>

#include "absl/container/inlined_vector.h"
#include "common/ids.h"
#include "common/ip_address.h"

namespace epochwall::policy {

class Scope;
struct GroupList;

// A delta that cannot be decoded. The message names the field and its value.
class InvalidDelta : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct Host {
  HostNumber number{};
  Endpoint tunnel;  // Zero while ports name a host that the cluster scope does not define.
  bool draining = false;
  std::string host_id;
  std::string machine;
};

struct Port {
  bool OwnsAddress(const IpAddress& address) const {
    return std::ranges::any_of(
        addresses, [&](const IpPrefix& prefix) { return prefix.address == address || prefix.Contains(address); });
  }

  PortId id{};
  NetworkId network{};
  const Scope* tenant = nullptr;
  HostNumber host_number{};    // 0 while unbound.
  const Host* host = nullptr;  // Never null in a Store. An unbound port's host has a zero `tunnel`.
  Endpoint udp_address;        // Zero for a TUN port.
  bool disabled = false;
  bool port_security_disabled = false;
  const GroupList* groups = nullptr;  // Shared by the tenant's ports that have the same security groups.
  absl::InlinedVector<IpPrefix, 1> addresses;
  absl::InlinedVector<HostNumber, 1> previous_hosts;  // Where a migrated port's connections may still be.
};

enum class Direction : uint8_t { kIngress, kEgress };

inline constexpr uint8_t kProtocolIcmp = 1;
inline constexpr uint8_t kProtocolIcmpV6 = 58;

constexpr bool IsIcmp(uint8_t protocol) { return protocol == kProtocolIcmp || protocol == kProtocolIcmpV6; }

// What the rules see of a connection, in its original direction.
struct Flow {
  IpAddress initiator_address;
  IpAddress responder_address;
  uint8_t protocol = 0;
  // The responder's L4 port; MakeIcmpService(type, code) for ICMP and ICMPv6; 0 for a protocol without ports.
  uint16_t service = 0;
};

constexpr uint16_t MakeIcmpService(uint8_t type, uint8_t code) { return static_cast<uint16_t>(type << 8 | code); }

}  // namespace epochwall::policy
