// Validated deltas, and their wire encoding.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "absl/container/btree_map.h"
#include "proto/policy.pb.h"
#include "protocol/policy/address_groups.h"
#include "protocol/policy/assignment_table.h"
#include "protocol/policy/cluster_version.h"
#include "protocol/policy/flow_log_table.h"
#include "protocol/policy/link_table.h"
#include "protocol/policy/route_table.h"
#include "protocol/policy/rule.h"

namespace epochwall::policy {

// Of several changes to one port or rule, the last counts.
struct ScopeEdit {
  std::vector<std::pair<PortId, std::shared_ptr<Port>>> ports;  // Null deletes. A port's pointers are not set yet.
  std::vector<std::pair<RuleId, std::optional<Rule>>> rules;    // No value deletes.
  AddressGroups::Edits address_groups;
  RouteTable::Changes routers;
  AssignmentTable::Changes assignments;
  LinkTable::SubnetChanges subnets;
  FlowLogTable::Changes flow_logs;
  std::vector<std::pair<NetworkId, QosBinding>> network_qos;  // A binding without a policy deletes.
  std::optional<uint32_t> connections_per_host;
};

struct ClusterEdit {
  bool replaces = false;
  absl::btree_map<HostNumber, std::unique_ptr<Host>> hosts;            // Null deletes.
  absl::btree_map<uint64_t, std::optional<IpPrefix>> public_prefixes;  // No value deletes.
  absl::btree_map<uint64_t, std::optional<QosLimits>> qos_policies;    // Likewise.
  std::optional<proto::RelaySet> relay_set;
  uint32_t version = 0;
};

// Both throw InvalidDelta. `delta` may be deferred.
void DecodeChanges(const proto::ScopeDelta& delta, ScopeEdit& edit);
void DecodeChange(const proto::Change& change, ClusterEdit& edit);

void EncodePort(const Port& port, proto::Port& message);
void EncodeClaim(const AddressClaim& claim, proto::AddressClaim& message);
void EncodeRule(const Rule& rule, proto::Rule& message);
void EncodeRouter(const Router& router, proto::Router& message);
void EncodeAssignment(const Assignment& assignment, proto::Assignment& message);
void EncodeHost(const Host& host, proto::Host& message);

}  // namespace epochwall::policy
