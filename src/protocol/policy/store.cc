#include "protocol/policy/store.h"

#include "protocol/policy/store_state.h"

namespace epochwall::policy {
namespace {

RateLimit SelectLowerLimit(const RateLimit& left, const RateLimit& right) {
  if (left.thousands_per_second == 0) return right;
  if (right.thousands_per_second == 0) return left;
  return {std::min(left.thousands_per_second, right.thousands_per_second), std::min(left.burst, right.burst)};
}

DirectionLimits SelectLowerLimits(const DirectionLimits& left, const DirectionLimits& right) {
  return {SelectLowerLimit(left.bandwidth, right.bandwidth), SelectLowerLimit(left.packet_rate, right.packet_rate)};
}

}  // namespace

Store::Store(Role role) {
  state_ = std::make_shared<State>(role);
  scopes_ = {state_, &state_->scopes};
  cluster_ = {state_, &state_->cluster};
}

Store::Store(Store&&) noexcept = default;
Store& Store::operator=(Store&&) noexcept = default;
Store::~Store() = default;

PolicyView Store::TakeSnapshot() const {
  for (const auto& [id, scope] : state_->scopes) {
    if (auto& copy = state_->snapshot_scopes[id]; !copy) copy = std::make_shared<Scope>(*scope);
  }
  ports_.MarkShared();
  PolicyView snapshot = *this;
  snapshot.scopes_ = std::make_shared<const ScopeMap>(state_->snapshot_scopes);
  if (!state_->snapshot_cluster) state_->snapshot_cluster = std::make_shared<const Cluster>(state_->cluster);
  snapshot.cluster_ = state_->snapshot_cluster;
  snapshot.state_.reset();
  return snapshot;
}

bool Store::ChangesHostsOrPlacements(const DecodedUpdate& update) {
  return update.cluster || !update.placements.empty();
}

bool Store::AddsOrRemovesScopes(const DecodedUpdate& update) {
  return std::ranges::any_of(update.scopes,
                             [](const auto& scope) { return scope.second.kind != ScopeUpdate::Kind::kEdit; });
}

const std::vector<PortChange>& Store::GetPortChanges(const DecodedUpdate& update) { return update.port_changes; }

const Scope* PolicyView::FindScope(ScopeId id) const {
  const auto found = scopes_->find(id);
  return found == scopes_->end() ? nullptr : found->second.get();
}

bool Store::HasScope(ScopeId id) const {
  return id == ScopeId::kCluster || state_->scopes.contains(id) || IsPlacementScope(id);
}

bool Store::IsPlacementScope(ScopeId id) const { return state_->placements.HasScope(id); }

std::optional<Placement> PolicyView::FindPlacement(PortId id) const { return state_->placements.FindPlacement(id); }

HostPlacement PolicyView::GetHostPlacement(HostNumber number) const {
  return state_->placements.GetHostPlacement(number);
}

std::vector<PortId> PolicyView::ListPlacedPorts() const { return state_->placements.ListPorts(); }

const Host* PolicyView::FindHost(HostNumber number) const { return cluster_->FindHost(number); }

Endpoint PolicyView::FindTunnel(const Port& port) const {
  const Host* const host = cluster_->FindRecord(port.host_number);
  return host != nullptr ? host->tunnel : Endpoint{};
}

const Host* PolicyView::FindHostById(std::string_view host_id) const { return cluster_->FindHostById(host_id); }

const std::optional<proto::RelaySet>& Store::GetRelaySet() const { return state_->cluster.relay_set(); }

uint32_t PolicyView::GetClusterVersion() const { return cluster_->version(); }

std::vector<const Host*> PolicyView::ListHosts() const { return cluster_->ListHosts(); }

const std::vector<const Host*>& PolicyView::ListGateways() const { return cluster_->gateways(); }

std::vector<IpPrefix> PolicyView::ListPublicPrefixes() const {
  std::vector<IpPrefix> prefixes;
  for (const auto& [number, prefix] : cluster_->public_prefixes()) prefixes.push_back(prefix);
  return prefixes;
}

std::optional<QosLimits> PolicyView::FindQosLimits(const Scope& tenant, const Port& port) const {
  const auto* const network = tenant.network_qos().Find(port.network);
  const bool uses_network_policy =
      network != nullptr && (port.qos.policy == 0 || (network->second.is_imposed && !port.qos.is_imposed));
  QosLimits limits;
  for (const uint64_t number : {port.qos.policy, uses_network_policy ? network->second.policy : 0}) {
    if (number == 0) continue;
    const auto* const policy = cluster_->qos_policies().Find(number);
    if (policy == nullptr) return std::nullopt;
    limits = {SelectLowerLimits(limits.egress, policy->second.egress),
              SelectLowerLimits(limits.ingress, policy->second.ingress)};
  }
  return limits;
}

std::vector<const Port*> Store::ListPortsOnHost(HostNumber host) const {
  std::vector<const Port*> ports;
  for (const auto& [id, scope] : state_->scopes) {
    scope->ports().VisitAll([&](const auto& port) {
      if (port.second->host_number == host) ports.push_back(port.second.get());
    });
  }
  std::ranges::sort(ports, {}, &Port::id);
  return ports;
}

std::vector<ScopeId> Store::ListScopes() const {
  std::vector<ScopeId> ids = {ScopeId::kCluster};
  for (const auto& [id, scope] : state_->scopes) ids.push_back(id);
  state_->placements.AppendScopeIds(ids);
  std::ranges::sort(ids);
  return ids;
}

std::vector<ScopeId> Store::ListPartialGroups() const {
  std::vector<ScopeId> ids;
  for (const auto& [id, scope] : state_->scopes) {
    if (scope->IsPartial()) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

std::map<TenantId, Epoch> Store::ListLaggingTenants() const {
  std::map<TenantId, Epoch> tenants;
  for (const auto& [id, scope] : state_->scopes) {
    if (scope->IsLagging()) tenants[id] = scope->max_epoch();
  }
  return tenants;
}

std::vector<ScopeId> Store::ListSharedGroups(TenantId tenant) const {
  const Scope* const scope = FindScope(tenant);
  return scope ? scope->ListSharedGroups() : std::vector<ScopeId>();
}

proto::ScopeDelta Store::ExportScope(ScopeId id) const {
  ExportCursor cursor;
  return ExportSlice(id, cursor, SIZE_MAX);
}

proto::ScopeDelta Store::ExportSlice(ScopeId id, ExportCursor& cursor, size_t byte_limit) const {
  proto::ScopeDelta delta;
  delta.set_scope(ToNumber(id));
  if (cursor.section == ExportCursor::Section::kStart) delta.set_kind(proto::ScopeDelta::SNAPSHOT);
  if (const Scope* const scope = FindScope(id)) {
    scope->Export(cursor, byte_limit, delta);
    return delta;
  }
  if (state_->placements.HasScope(id)) {
    state_->placements.ExportSlice(id, cursor, byte_limit, delta);
    return delta;
  }
  if (id == ScopeId::kCluster) {
    state_->cluster.Export(delta);
  } else {
    delta.set_kind(proto::ScopeDelta::REMOVAL);
  }
  cursor = {ExportCursor::Section::kEnd};
  return delta;
}

std::vector<ScopeId> Store::ListScopesOfHost(HostNumber host) const { return state_->subscriptions.ListScopes(host); }

std::vector<HostNumber> Store::ListHostsOfScope(ScopeId scope) const { return state_->subscriptions.ListHosts(scope); }

}  // namespace epochwall::policy
