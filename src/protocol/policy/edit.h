// Validated deltas, folded so that each port, rule and host appears once, and their wire encoding.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "absl/container/btree_map.h"
#include "proto/policy.pb.h"
#include "protocol/policy/rule.h"
#include "protocol/policy/security_groups.h"

namespace epochwall::policy {

struct PortEdit {
  std::unique_ptr<Port> port;  // Null deletes. Its pointers are not set yet.
  SecurityGroupIds security_groups;
};

struct AddressGroupEdit {
  struct Step {
    std::vector<IpPrefix> removed;
    std::vector<IpPrefix> added;
  };

  // Applies the steps, creating the set if it is null. Returns whether any lookup's result may differ.
  bool ApplyTo(std::shared_ptr<AddressSet>& addresses) const;

  bool deletes_first = false;
  std::vector<Step> steps;
  // Set by Scope::Precompute in place of the above.
  std::shared_ptr<AddressSet> replacement;
  bool replacement_differs = false;
};

struct ScopeEdit {
  absl::btree_map<PortId, PortEdit> ports;
  absl::btree_map<RuleId, std::unique_ptr<Rule>> rules;  // Null deletes.
  absl::btree_map<AddressGroupId, AddressGroupEdit> address_groups;
  std::optional<uint32_t> connections_per_host;
};

struct ClusterEdit {
  bool replaces = false;
  absl::btree_map<HostNumber, std::unique_ptr<Host>> hosts;  // Null deletes.
  std::optional<proto::RelaySet> relay_set;
};

// Both throw InvalidDelta.
void DecodeChange(const proto::Change& change, ScopeEdit& edit);
void DecodeChange(const proto::Change& change, ClusterEdit& edit);

void EncodePort(const Port& port, proto::Port& message);
void EncodeRule(const RuleDefinition& rule, proto::Rule& message);
void EncodeHost(const Host& host, proto::Host& message);

}  // namespace epochwall::policy
