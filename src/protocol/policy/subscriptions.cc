#include "protocol/policy/subscriptions.h"

#include <algorithm>
#include <type_traits>

namespace epochwall::policy {
namespace {

// Returns whether the count rose from zero or fell to zero.
template <typename Map>
bool AdjustCount(Map& counts, const typename Map::key_type& key, int difference) {
  const auto [found, is_new] = counts.try_emplace(key, 0);
  found->second += difference;
  if (found->second != 0) return is_new;
  counts.erase(found);
  return true;
}

// The second halves of the keys whose first half is `first`.
template <typename Container, typename Key = typename Container::key_type>
std::vector<typename Key::second_type> ListSeconds(const Container& container, typename Key::first_type first) {
  std::vector<typename Key::second_type> seconds;
  for (auto element = container.lower_bound({first, {}}); element != container.end(); ++element) {
    Key key;
    if constexpr (std::is_same_v<Key, typename Container::value_type>) {
      key = *element;
    } else {
      key = element->first;
    }
    if (key.first != first) break;
    seconds.push_back(key.second);
  }
  return seconds;
}

}  // namespace

void Subscriptions::CountPort(TenantId tenant, HostNumber host, int difference) {
  if (host == HostNumber{} || !AdjustCount(port_counts_, {tenant, host}, difference)) return;
  CountSubscription(host, tenant, difference);
  for (const ScopeId group : ListSeconds(shared_groups_, tenant)) CountSubscription(host, group, difference);
}

void Subscriptions::CountSharedGroup(TenantId tenant, ScopeId group, int difference) {
  if (difference > 0) {
    shared_groups_.emplace(tenant, group);
  } else {
    shared_groups_.erase({tenant, group});
  }
  for (const HostNumber host : ListSeconds(port_counts_, tenant)) CountSubscription(host, group, difference);
}

void Subscriptions::SetHasAssignments(TenantId tenant, bool has_assignments) {
  if (has_assignments ? !tenants_with_assignments_.insert(tenant).second : tenants_with_assignments_.erase(tenant) == 0)
    return;
  for (const HostNumber gateway : gateways_) CountPort(tenant, gateway, has_assignments ? 1 : -1);
}

void Subscriptions::SetGateways(std::vector<HostNumber> gateways) {
  if (gateways == gateways_) return;
  for (const TenantId tenant : tenants_with_assignments_) {
    for (const HostNumber gateway : gateways) CountPort(tenant, gateway, 1);
    for (const HostNumber gateway : gateways_) CountPort(tenant, gateway, -1);
  }
  gateways_ = std::move(gateways);
}

// A snapshot's subscriptions arrive by scope. Inserted in that order, each would miss the cache in `by_host_`.
void Subscriptions::TakeChanges(std::vector<Subscription>& added, std::vector<Subscription>& removed) {
  std::vector<std::pair<Subscription, int>> changes = std::exchange(changes_, {});
  std::ranges::sort(changes);
  for (auto change = changes.begin(); change != changes.end();) {
    const Subscription subscription = change->first;
    int difference = 0;
    for (; change != changes.end() && change->first == subscription; ++change) difference += change->second;
    if (difference > 0) {
      by_host_.emplace_hint(by_host_.end(), subscription.host, subscription.scope);
      added.push_back(subscription);
    } else if (difference < 0) {
      by_host_.erase({subscription.host, subscription.scope});
      removed.push_back(subscription);
    }
  }
}

std::vector<ScopeId> Subscriptions::ListScopes(HostNumber host) const { return ListSeconds(by_host_, host); }

std::vector<HostNumber> Subscriptions::ListHosts(ScopeId scope) const { return ListSeconds(by_scope_, scope); }

void Subscriptions::CountSubscription(HostNumber host, ScopeId scope, int difference) {
  if (AdjustCount(by_scope_, {scope, host}, difference)) changes_.push_back({{host, scope}, difference});
}

}  // namespace epochwall::policy
