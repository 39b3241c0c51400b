// What the Classifier's lookups and updates share.
#pragma once

#include <array>
#include <tuple>
#include <vector>

#include "protocol/policy/group_set.h"
#include "protocol/policy/persistent_tree.h"
#include "protocol/policy/rule.h"

namespace epochwall::policy {

inline constexpr int kDigitBits = 4;
inline constexpr uint32_t kDigitValueCount = 1 << kDigitBits;
inline constexpr int kTrieKeyBits = 28;

constexpr uint32_t MakeTrieKey(Direction direction, IpFamily family, uint32_t service_key) {
  return static_cast<uint32_t>(direction) << 25 | static_cast<uint32_t>(family) << 24 | service_key;
}

struct CompiledRule {
  bool operator<(const CompiledRule& other) const {
    if (position != other.position) return position < other.position;
    return std::tuple(remote, remote_first, +host_bit_count, security_group, services.first, id) <
           std::tuple(other.remote, other.remote_first, +other.host_bit_count, other.security_group,
                      other.services.first, other.id);
  }
  // Lower wins.
  absl::uint128 GetPrecedence() const { return absl::MakeUint128(priority * 2 + (deny ? 0 : 1), ToNumber(id)); }
  absl::uint128 GetRemoteLast() const {
    return host_bit_count == 0 ? remote_first : remote_first | absl::Uint128Max() >> (128 - host_bit_count);
  }

  // Orders rules by their trie node, in preorder, and within a node by their port or the roundest one in their range.
  uint32_t position;
  ServiceRange services;  // Trie keys.
  uint16_t priority;
  Rule::Remote remote;
  uint8_t host_bit_count : 7;  // Of a prefix. One of length 0 is compiled as Remote::kAny.
  bool deny : 1;
  SecurityGroupId security_group;
  RuleId id;
  absl::uint128 remote_first;  // A prefix's first address, or a group's number.
};

// Exactly which groups a subtree's rules are in and name, since a range of numbers says nothing about groups that
// alternate with a port's. A set is absent if it is too large to rebuild with each edit.
struct RuleGroups {
  std::optional<GroupSet> local{std::in_place};
  std::optional<GroupSet> remote{std::in_place};
};

struct RuleSummary {
  static constexpr uint8_t GetRemoteBit(Rule::Remote remote) { return 1 << static_cast<int>(remote); }

  void Add(const CompiledRule& rule) {
    Add(RuleSummary{rule.services, GetSecurityGroupBit(rule.security_group), rule.security_group, rule.security_group,
                    GetRemoteBit(rule.remote), rule.GetPrecedence(), rule.remote_first, rule.GetRemoteLast()});
  }
  void Add(const RuleSummary& other) {
    services = {std::min(services.first, other.services.first), std::max(services.last, other.services.last)};
    security_group_mask |= other.security_group_mask;
    first_security_group = std::min(first_security_group, other.first_security_group);
    last_security_group = std::max(last_security_group, other.last_security_group);
    remote_mask |= other.remote_mask;
    precedence = std::min(precedence, other.precedence);
    remote_first = std::min(remote_first, other.remote_first);
    remote_last = std::max(remote_last, other.remote_last);
  }
  template <typename Node>
  void AddInnerNode(const Node& node);

  ServiceRange services{UINT32_MAX, 0};
  uint64_t security_group_mask = 0;
  SecurityGroupId first_security_group{UINT64_MAX};
  SecurityGroupId last_security_group{};
  uint8_t remote_mask = 0;
  absl::uint128 precedence = absl::Uint128Max();
  absl::uint128 remote_first = absl::Uint128Max();
  absl::uint128 remote_last = 0;
  std::shared_ptr<const RuleGroups> groups;  // Null in a small subtree.
};

using RuleSet = PersistentSet<CompiledRule, RuleSummary, 16>;

// The deepest nodes span kDigitValueCount ports: one for each port would take more memory than the rules.
struct ServiceNode {
  // For each value of the next digit, the first node below it that has rules or several children, so that a search
  // takes one dependent cache miss for each node that matters. The skipped digits need no check, since rules have their
  // ranges. `children` owns these nodes.
  std::array<const ServiceNode*, kDigitValueCount> descendants{};
  int digit_shift = 0;  // Of the next digit in the key.
  RuleSet rules;
  std::vector<std::shared_ptr<const ServiceNode>> children;  // Empty, or one for each value of the next digit.
};

}  // namespace epochwall::policy
