// One security group rule.
#pragma once

#include <optional>

#include "protocol/policy/model.h"

namespace epochwall::policy {

// The fields of proto::Rule.
struct Rule {
  enum class Remote : uint8_t { kAny, kPrefix, kSecurityGroup, kAddressGroup, kSharedAddressGroup };
  bool operator==(const Rule&) const = default;

  RuleId id{};
  uint64_t remote_group = 0;
  uint16_t priority = 0;
  bool deny = false;
  Remote remote = Remote::kAny;
  Direction direction = Direction::kIngress;
  IpFamily family = IpFamily::kV4;
  std::optional<uint8_t> protocol;
  std::optional<uint16_t> port_range_min;
  std::optional<uint16_t> port_range_max;
  IpPrefix remote_prefix;
  SecurityGroupId security_group{};
};

// Protocol and service as one integer, in which every rule matches one range.
constexpr uint32_t MakeServiceKey(uint8_t protocol, uint16_t service) { return uint32_t{protocol} << 16 | service; }

struct ServiceRange {
  bool Contains(uint32_t key) const { return key - first <= last - first; }

  uint32_t first = 0;
  uint32_t last = 0;
};

ServiceRange GetServiceRange(const Rule& rule);

}  // namespace epochwall::policy
