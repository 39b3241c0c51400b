// The cluster scope: hosts, gateways, relays, public prefixes and QoS policies.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/node_hash_map.h"
#include "protocol/policy/edit.h"

namespace epochwall::policy {

class Cluster {
 public:
  Cluster() = default;
  Cluster(const Cluster& other);
  Cluster& operator=(const Cluster&) = delete;

  // Creates an undefined record if needed. Records are never freed, so ports can point to them whatever the order of
  // changes, and a host's new address needs no visit to its ports.
  Host& GetRecord(HostNumber number);
  const Host* FindRecord(HostNumber number) const;

  const Host* FindHost(HostNumber number) const;
  const Host* FindHostById(std::string_view host_id) const;
  std::vector<const Host*> ListHosts() const;
  const std::vector<const Host*>& gateways() const { return gateways_; }
  const absl::btree_map<uint64_t, IpPrefix>& public_prefixes() const { return public_prefixes_; }
  const PersistentMap<uint64_t, QosLimits>& qos_policies() const { return qos_policies_; }
  const std::optional<proto::RelaySet>& relay_set() const { return relay_set_; }
  uint32_t version() const { return version_; }

  // Consumes the values of `edit`. Returns whether a record that ports may point to has a new tunnel address.
  bool Apply(ClusterEdit& edit);
  void Export(proto::ScopeDelta& snapshot) const;

 private:
  absl::node_hash_map<HostNumber, Host> records_;  // Undefined ones have an empty host_id.
  absl::btree_set<std::pair<std::string_view, HostNumber>> numbers_by_id_;
  std::vector<const Host*> gateways_;  // Sorted by number.
  absl::btree_map<uint64_t, IpPrefix> public_prefixes_;
  PersistentMap<uint64_t, QosLimits> qos_policies_;
  std::optional<proto::RelaySet> relay_set_;
  uint32_t version_ = kPreviousClusterVersion;
};

}  // namespace epochwall::policy
