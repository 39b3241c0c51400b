#include "switch/pipeline/ports.h"

namespace epochwall::datapath {

void Tenant::CountRuleHits(const policy::Verdict& verdict) {
  for (const RuleId rule : {verdict.egress_rule, verdict.ingress_rule}) {
    if (rule != RuleId{}) ++rule_hits[rule];
  }
}

PortTable::PortTable(const Context& context, uint32_t default_quota)
    : context_(context), default_quota_(default_quota) {
  RefreshTenant(tenants_[TenantId{}]);
}

LocalPort* PortTable::FindInIndex(PortId id) const {
  const auto found = index_.find(id);
  return found == index_.end() ? nullptr : cache_[GetCacheIndex(id)] = found->second;
}

LocalPort& PortTable::FindOrCreate(PortId id, uint32_t clock) {
  if (LocalPort* port = Find(id)) return *port;
  LocalPort& port = ports_[id];
  index_[id] = &port;
  port.id = id;
  port.unbound_at = clock;
  SetTenant(port, &tenants_[TenantId{}]);
  return port;
}

void PortTable::Erase(PortId id) {
  SetTenant(ports_.at(id), nullptr);
  cache_[GetCacheIndex(id)] = nullptr;
  index_.erase(id);
  ports_.erase(id);
}

void PortTable::SetTenant(LocalPort& port, Tenant* tenant) {
  if (Tenant* previous = port.tenant) {
    previous->entry_count -= port.entry_count;
    if (--previous->port_count == 0 && previous->id != TenantId{}) tenants_.erase(TenantId{previous->id});
  }
  port.tenant = tenant;
  if (tenant == nullptr) return;
  tenant->entry_count += port.entry_count;
  ++tenant->port_count;
}

std::vector<LocalPort*> PortTable::Refresh(uint32_t clock) {
  std::vector<LocalPort*> arrivals;
  for (auto& [id, port] : ports_) {
    const bool was_bound = port.IsBound();
    RefreshPort(port, clock);
    if (!port.IsBound()) continue;
    const bool has_moved = std::exchange(port.move_count, port.policy->move_count) < port.policy->move_count;
    if (was_bound && !has_moved) continue;
    port.bound_at = context_.time.now;
    port.bound_epoch = context_.GetAppliedEpoch();
    arrivals.push_back(&port);
  }
  for (auto& [id, tenant] : tenants_) RefreshTenant(tenant);
  return arrivals;
}

void PortTable::RefreshPort(LocalPort& port, uint32_t clock) {
  const policy::Port* current = context_.store.FindPort(port.id);
  if (current != nullptr && port.tenant->id != current->tenant->id()) {
    Tenant& tenant = tenants_[current->tenant->id()];
    tenant.id = current->tenant->id();
    SetTenant(port, &tenant);
  }
  if (current != nullptr && context_.host != HostNumber{} && current->host_number == context_.host) {
    port.policy = current;
    // At least 1, so that an entry without a verdict is always stale.
    port.last_change = std::max<Epoch>(current->tenant->last_change(), 1);
    port.udp_address = current->udp_address;
    port.vni = static_cast<uint32_t>(current->network);
    port.is_deleted = false;
    port.moved_to = {};
    return;
  }
  if (port.IsBound()) port.unbound_at = clock;
  if (port.IsBound() || port.unbound_epoch == 0) port.unbound_epoch = context_.GetAppliedEpoch();
  port.policy = nullptr;
  if (current != nullptr) port.moved_to = current->host->tunnel;
  port.is_deleted =
      current == nullptr && port.tenant->id != TenantId{} && context_.store.FindScope(port.tenant->id) != nullptr;
}

void PortTable::RefreshTenant(Tenant& tenant) const {
  const policy::Scope* scope = tenant.id == TenantId{} ? nullptr : context_.store.FindScope(tenant.id);
  tenant.quota =
      scope != nullptr && scope->connections_per_host() != 0 ? scope->connections_per_host() : default_quota_;
  // Forgets the hit counts of deleted rules, at a constant cost per rule.
  if (scope == nullptr || tenant.rule_hits.size() <= tenant.rule_hit_prune_size) return;
  absl::erase_if(tenant.rule_hits, [&](const auto& hit) { return !scope->HasRule(hit.first); });
  tenant.rule_hit_prune_size = 2 * tenant.rule_hits.size();
}

const Tenant* PortTable::FindTenant(TenantId id) const {
  const auto found = tenants_.find(id);
  return found == tenants_.end() ? nullptr : &found->second;
}

}  // namespace epochwall::datapath
