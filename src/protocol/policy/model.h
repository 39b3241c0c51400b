// The decoded form of proto/policy.proto.
#pragma once

#include <algorithm>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "common/ids.h"
#include "common/ip_address.h"
#include "common/ip_protocol.h"
#include "common/mac_address.h"
#include "common/mtu.h"
#include "protocol/policy/placement.h"
#include "protocol/policy/qos.h"

namespace epochwall::policy {

class Scope;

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
  std::string zone;
  std::string rack;
  bool is_gateway = false;  // It has no ports and no replicas, and holds every tenant that has an assignment.
};

// Spreads consecutive numbers evenly over the high bits.
inline constexpr uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;

constexpr uint64_t GetSecurityGroupBit(SecurityGroupId group) {
  return uint64_t{1} << (ToNumber(group) * kFibonacciMultiplier >> 58);
}

struct AddressClaim {
  bool operator==(const AddressClaim&) const = default;

  IpAddress address;
  Epoch epoch = 0;
};

struct DhcpOption {
  bool operator==(const DhcpOption&) const = default;

  IpFamily family = IpFamily::kV4;
  uint16_t code = 0;
  std::string value;
};

// Stands for the `siaddr` field of a DHCPv4 header.
inline constexpr uint16_t kNextServerOptionCode = 255;

struct PortLink {
  struct AddressPair {
    bool operator==(const AddressPair&) const = default;

    IpPrefix prefix;
    MacAddress mac_address{};
  };

  bool operator==(const PortLink&) const = default;

  std::string device_name;
  size_t fixed_ip_count = 0;               // They are the first of Port::addresses.
  std::vector<AddressPair> address_pairs;  // Only those with another MAC address than the port's.
  std::vector<DhcpOption> dhcp_options;
};

// A large tenant's ports do not fit the cache, so all that a verdict reads of an IPv4 port is in the first 56 bytes.
struct Port {
  bool OwnsAddress(const IpAddress& address) const {
    if (address.family == IpFamily::kV4 && address.low == first_v4_address && first_v4_address != 0) return true;
    return std::ranges::any_of(addresses, [&](const IpPrefix& prefix) { return prefix.Contains(address); });
  }

  const Scope* tenant = nullptr;
  NetworkId network{};
  absl::InlinedVector<SecurityGroupId, 2> security_groups;  // Sorted, without duplicates.
  uint64_t security_group_mask = 0;                         // GetSecurityGroupBit of each.
  uint32_t first_v4_address = 0;                            // From `addresses`; 0 if there is none.
  bool disabled = false;
  bool port_security_disabled = false;
  uint16_t mtu = kDefaultNetworkMtu;
  PortId id{};
  const Host* host = nullptr;       // Never null in a Store. An unbound port's host has a zero `tunnel`.
  HostNumber host_number{};         // 0 while unbound.
  Epoch binding = kInitialBinding;  // The epoch that last changed `host_number`.
  Endpoint udp_address;             // Zero for a TUN port.
  absl::InlinedVector<IpPrefix, 1> addresses;
  HostNumber previous_host{};  // Keeps holding the tenant, to redirect late packets.
  uint64_t fingerprint = 0;
  uint64_t project_fingerprint = 0;
  HostNumber next_host{};  // Holds the tenant before a live migration.
  std::vector<AddressClaim> claims;
  // Both are unset until the port is written at cluster version 4. A port on the VM link may have no `link`.
  MacAddress mac_address{};
  std::shared_ptr<const PortLink> link;
  QosBinding qos;
};

enum class Direction : uint8_t { kIngress, kEgress };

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
