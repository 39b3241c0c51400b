// What a packet's path reads of the policy at one epoch: a Store itself, or a snapshot of it.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/policy/port_index.h"
#include "protocol/policy/public_addresses.h"
#include "protocol/policy/scope.h"
#include "protocol/policy/verdict.h"

namespace epochwall::policy {

class Cluster;

class PolicyView {
 public:
  Epoch applied_epoch() const { return applied_epoch_; }
  // Also of the tenants that lag: see Scope::max_epoch.
  Epoch GetMinAppliedEpoch() const { return std::min(applied_epoch_, min_max_epoch_); }

  // In a Store, a Port is valid until a Commit changes it, and a Scope until one replaces or removes it.
  const Port* FindPort(PortId id) const { return ports_.Find(id); }
  // Starts loading what a verdict reads of the port. Calling it for a whole batch first overlaps the cache misses.
  void PrefetchPort(PortId id) const {
    if (const Port* const port = FindPort(id)) {
      __builtin_prefetch(port);
      __builtin_prefetch(&port->host_number);
    }
  }
  // Port::tenant is the Store's scope, so the reader of a snapshot must use this instead.
  const Scope* FindScope(ScopeId id) const;
  // Of the held tenants. Empty with Role::kDistribute.
  const PublicAddresses& public_addresses() const { return public_addresses_; }

  // The same holds for Port::host. Zero if the port is unbound, or its host is not defined.
  Endpoint GetTunnel(const Port& port) const { return state_ != nullptr ? port.host->tunnel : FindTunnel(port); }

  // A Store's Host is always valid.
  const Host* FindHost(HostNumber number) const;
  const Host* FindHostById(std::string_view host_id) const;
  uint32_t GetClusterVersion() const;
  // Both lists are sorted by number. The first includes the second.
  std::vector<const Host*> ListHosts() const;
  const std::vector<const Host*>& ListGateways() const;
  // Those that gateways announce.
  std::vector<IpPrefix> ListPublicPrefixes() const;

  // The port's own QoS policy replaces its network's, except that a project's choice can only tighten an imposed one.
  // Absent if the cluster scope lacks one of them.
  std::optional<QosLimits> FindQosLimits(const Scope& tenant, const Port& port) const;

  // A snapshot has no placements, so these three are only for a Store.
  std::optional<Placement> FindPlacement(PortId id) const;
  HostPlacement GetHostPlacement(HostNumber number) const;
  // The ports of all held placement scopes, sorted by number.
  std::vector<PortId> ListPlacedPorts() const;

 private:
  friend class Store;

  using ScopeMap = absl::flat_hash_map<ScopeId, std::shared_ptr<Scope>>;
  struct State;

  PolicyView() = default;
  Endpoint FindTunnel(const Port& port) const;

  PortIndex ports_;
  Epoch applied_epoch_ = 0;
  Epoch min_max_epoch_ = kNoMaxEpoch;
  std::shared_ptr<const ScopeMap> scopes_;
  std::shared_ptr<const Cluster> cluster_;
  std::shared_ptr<State> state_;  // Null in a snapshot.
  PublicAddresses public_addresses_;
};

}  // namespace epochwall::policy
