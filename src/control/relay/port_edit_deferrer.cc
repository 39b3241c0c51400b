#include "control/relay/port_edit_deferrer.h"

#include "protocol/lease/timings.h"
#include "protocol/policy/partial_parse.h"

namespace epochwall::relay {
namespace {

// A burst is this many port edits of one tenant, each within this time of the previous one.
constexpr size_t kMinBurstLength = 4;
constexpr Duration kMaxBurstGap = 200ms;
constexpr Duration kEvictionInterval = 1min;

bool IsSingleAddress(const IpPrefix& prefix) { return prefix.length == GetBitCount(prefix.address.family); }

// The delta of a large record's parts has no changes here.
bool ChangesOnlyPorts(const proto::ScopeDelta& delta) {
  size_t change_count = 0, port_change_count = 0;
  for (const proto::Change& change : delta.changes()) {
    ++change_count;
    port_change_count += change.has_put_port() || change.has_delete_port() ? 1 : 0;
  }
  policy::VisitFields(delta.deferred(), [&](const policy::EncodedField& change) {
    if (!change.IsLengthDelimited(proto::ScopeDelta::kChangesFieldNumber)) return;
    policy::VisitFields(change.value, [&](const policy::EncodedField& kind) {
      const int number = static_cast<int>(kind.tag >> policy::kWireTypeBits);
      ++change_count;
      port_change_count +=
          number == proto::Change::kPutPortFieldNumber || number == proto::Change::kDeletePortFieldNumber ? 1 : 0;
    });
  });
  return delta.kind() == proto::ScopeDelta::INCREMENTAL && change_count > 0 && port_change_count == change_count;
}

// Then a switch may send a packet for an address without an owner to a next hop or a gateway, instead of holding it.
bool HasIndirectRoutes(const policy::Scope& scope) {
  bool has_routes = scope.HasAssignments();
  scope.route_table().routers().VisitAll([&](const auto& router) { has_routes |= !router.second->routes.empty(); });
  return has_routes;
}

bool HasOwnership(const policy::Port* port) { return port != nullptr && policy::WasEverBound(*port); }

}  // namespace

void PortEditDeferrer::OwnerCounts::Count(const policy::Port& port, int difference) {
  const auto add_difference = [&](auto& counts, const auto& key) {
    auto& count = counts[key];
    count += difference;
    if (count == 0) counts.erase(key);
  };
  for (const IpPrefix& prefix : port.addresses) {
    IsSingleAddress(prefix) ? add_difference(addresses_, prefix.address) : add_difference(prefixes_, prefix);
  }
}

bool PortEditDeferrer::OwnerCounts::HasOwnerCount(const policy::Port& port, int expected_count) const {
  return std::ranges::all_of(port.addresses, [&](const IpPrefix& owned) {
    if (!IsSingleAddress(owned)) return false;
    for (int length = 0; length < owned.length && !prefixes_.empty(); ++length) {
      if (prefixes_.contains(IpPrefix::FromAddress(owned.address, length))) return false;
    }
    const auto found = addresses_.find(owned.address);
    return (found == addresses_.end() ? 0 : found->second) == expected_count;
  });
}

std::vector<TenantId> PortEditDeferrer::SelectDeferredTenants(Instant now, const policy::Store& store,
                                                              const proto::LogRecord& record,
                                                              const policy::CommitResult& result,
                                                              size_t min_port_count) {
  if (now >= next_eviction_time_) {
    next_eviction_time_ = now + kEvictionInterval;
    std::erase_if(tenants_, [&](const auto& entry) { return entry.second.last_edit_time + kEvictionInterval < now; });
  }
  std::vector<TenantId> deferred_tenants;
  for (std::span<const policy::PortChange> rest = result.port_changes; !rest.empty();) {
    const TenantId id = rest.front().tenant;
    const std::span changes(rest.begin(),
                            std::ranges::find_if(rest, [&](const auto& change) { return change.tenant != id; }));
    rest = rest.subspan(changes.size());
    const policy::Scope* const scope = store.FindScope(id);
    // Every version that a switch may still hold must have `min_port_count` ports.
    if (scope == nullptr || scope->ports().size() - std::min(scope->ports().size(), changes.size()) < min_port_count) {
      tenants_.erase(id);
      continue;
    }
    Tenant& tenant = tenants_[id];
    tenant.burst_length = now <= std::exchange(tenant.last_edit_time, now) + kMaxBurstGap ? tenant.burst_length + 1 : 1;
    const bool is_burst = tenant.burst_length > kMinBurstLength;
    const auto is_port_delta = [&](const proto::ScopeDelta& delta) {
      return ScopeId{delta.scope()} != id || ChangesOnlyPorts(delta);
    };
    if (tenant.ports) {
      if (ApplyChanges(now, *scope, changes, tenant) && is_burst &&
          std::ranges::all_of(record.deltas(), is_port_delta) && !HasIndirectRoutes(*scope)) {
        deferred_tenants.push_back(id);
      }
    } else if (is_burst) {
      scope->ports().VisitAll([&](const auto& entry) {
        if (HasOwnership(entry.second.get())) tenant.owners.Count(*entry.second, 1);
      });
    } else {
      continue;
    }
    tenant.ports = scope->ports();
  }
  return deferred_tenants;
}

bool PortEditDeferrer::ApplyChanges(Instant now, const policy::Scope& scope,
                                    std::span<const policy::PortChange> changes, Tenant& tenant) {
  for (auto& removed = tenant.removed_ports; !removed.empty() && removed.front().first + lease::kFailoverTimeout < now;
       removed.pop_front()) {
    tenant.former_owners.Count(*removed.front().second, -1);
  }
  bool may_defer = true;
  for (const policy::PortChange& change : changes) {
    const auto* const old_entry = tenant.ports->Find(change.port);
    const policy::Port* const old_port = old_entry != nullptr ? old_entry->second.get() : nullptr;
    const policy::Port* const new_port = scope.FindPort(change.port);
    if (HasOwnership(old_port)) {
      // After any change but a deletion or an unbinding, the port has new connections to accept, on any host.
      may_defer &=
          (new_port == nullptr || new_port->host_number == HostNumber{}) && tenant.owners.HasOwnerCount(*old_port, 1);
      tenant.owners.Count(*old_port, -1);
      tenant.former_owners.Count(*old_port, 1);
      tenant.removed_ports.emplace_back(now, old_entry->second);
    } else if (HasOwnership(new_port)) {
      may_defer &= tenant.owners.HasOwnerCount(*new_port, 0) && tenant.former_owners.HasOwnerCount(*new_port, 0);
    }
    if (HasOwnership(new_port)) tenant.owners.Count(*new_port, 1);
  }
  return may_defer;
}

}  // namespace epochwall::relay
