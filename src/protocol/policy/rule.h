// One security group rule, and the exact test of whether it matches.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <tuple>

#include "protocol/policy/address_set.h"
#include "protocol/policy/model.h"

namespace epochwall::policy {

// What rules point to in place of an address group, so that the group can be created, replaced or deleted on its own.
struct AddressGroupSlot {
  std::shared_ptr<AddressSet> addresses;  // Null while the group does not exist.
  uint32_t rule_count = 0;
};

// The fields of proto::Rule.
struct RuleDefinition {
  enum class Remote : uint8_t { kAny, kPrefix, kSecurityGroup, kAddressGroup, kSharedAddressGroup };
  bool operator==(const RuleDefinition&) const = default;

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

struct Rule : RuleDefinition {
  const AddressGroupSlot* address_group = nullptr;
};

// Protocol and service as one integer, in which every rule matches one range.
constexpr uint32_t MakeServiceKey(uint8_t protocol, uint16_t service) { return uint32_t{protocol} << 16 | service; }

struct ServiceRange {
  bool Contains(uint32_t key) const { return key - first <= last - first; }

  uint32_t first = 0;
  uint32_t last = 0;
};

ServiceRange GetServiceRange(const RuleDefinition& rule);

// What a lookup reads of a rule, in half a cache line. It points into the Rule.
struct CompiledRule {
  explicit CompiledRule(const Rule& rule);

  // Lowest priority number first, then deny before allow. The number makes every switch name the same rule.
  bool Precedes(const CompiledRule& other) const {
    return std::tuple(priority, !deny, id) < std::tuple(other.priority, !other.deny, other.id);
  }

  ServiceRange services;
  RuleId id;
  uint16_t priority;
  bool deny;
  Rule::Remote remote;
  IpFamily family;
  union {  // By `remote`.
    const IpPrefix* remote_prefix;
    SecurityGroupId remote_group;
    const AddressGroupSlot* address_group;
  };
};

// One half of a connection, as the rules of the port at this end see it.
class RuleQuery {
 public:
  // `remote_groups` is sorted.
  RuleQuery(uint32_t service_key, const IpAddress& remote_address, std::span<const SecurityGroupId> remote_groups)
      : service_key_(service_key), remote_address_(remote_address), remote_groups_(remote_groups) {}

  bool Matches(const CompiledRule& rule) { return rule.services.Contains(service_key_) && MatchesRemote(rule); }
  bool MatchesRemote(const CompiledRule& rule) {
    switch (rule.remote) {
      case Rule::Remote::kAny:
        return true;
      case Rule::Remote::kPrefix:
        return rule.remote_prefix->Contains(remote_address_);
      case Rule::Remote::kSecurityGroup:
        return std::ranges::binary_search(remote_groups_, rule.remote_group);
      default:
        return MatchesAddressGroup(rule);
    }
  }

  uint32_t service_key() const { return service_key_; }
  const IpAddress& remote_address() const { return remote_address_; }
  std::span<const SecurityGroupId> remote_groups() const { return remote_groups_; }

 private:
  bool MatchesAddressGroup(const CompiledRule& rule) {
    const AddressSet* const addresses = rule.address_group->addresses.get();
    // The controller never commits a dangling reference. Should one arrive, fail closed.
    if (addresses == nullptr) return rule.deny;
    if (addresses == last_mismatch_) return false;
    if (addresses->Contains(remote_address_)) return true;
    last_mismatch_ = addresses;
    return false;
  }

  uint32_t service_key_;
  const IpAddress& remote_address_;
  std::span<const SecurityGroupId> remote_groups_;
  const AddressSet* last_mismatch_ = nullptr;  // Consecutive rules often name the same large group.
};

}  // namespace epochwall::policy
