#include "switch/replica/holder_ranking.h"

#include <algorithm>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/hash/hash.h"
#include "switch/conntrack/key.h"

namespace epochwall::replica {
namespace {

// If half of a large fleet fails, one host in 50,000 has fewer than kHolderCount live candidates.
constexpr size_t kCandidateCount = 24;
// With this many zones, a port can leave a lost one at once. That takes kHolderCount - 1 holders outside it.
constexpr size_t kMinSurvivableZoneCount = 3;

using Hosts = std::vector<const policy::Host*>;
using Label = std::string policy::Host::*;

// Appends those of `hosts` to `scarce_hosts` that would have over kMaxOwnerCount owners if all of `hosts` spread their
// holders over the values of the first label. Then does the same within each other domain, for the other labels.
void FindScarceHosts(const Hosts& hosts, std::span<const Label> labels, Hosts& scarce_hosts) {
  if (labels.empty() || hosts.size() <= kMaxOwnerCount + 1) return;
  absl::btree_map<std::string_view, Hosts> hosts_by_label;
  for (const policy::Host* host : hosts) hosts_by_label[host->*labels.front()].push_back(host);
  std::vector<Hosts> domains;
  for (auto& [label, members] : hosts_by_label) domains.push_back(std::move(members));
  std::ranges::stable_sort(domains, std::greater<>(), &Hosts::size);
  size_t remaining_count = hosts.size();
  bool is_scarce = false;
  for (size_t index = 0; index < domains.size(); ++index) {
    if (index <= kHolderCount) {
      // The holders of one owner that the spread puts outside the `index` largest domains.
      const size_t holder_count = domains.size() == 2 ? 2 : std::min(kHolderCount + 1, domains.size()) - index;
      is_scarce |= holder_count * hosts.size() > kMaxOwnerCount * remaining_count;
    }
    remaining_count -= domains[index].size();
    if (is_scarce) {
      scarce_hosts.insert(scarce_hosts.end(), domains[index].begin(), domains[index].end());
    } else {
      FindScarceHosts(domains[index], labels.subspan(1), scarce_hosts);
    }
  }
}

// The scarce ones of `hosts` that `owner` must not choose. In the order of their numbers, each serves the next
// kMaxOwnerCount of all `owner_count` owners, so that together they serve as many as they can.
absl::flat_hash_set<const policy::Host*> FindExcludedHosts(const policy::Host& owner, size_t owner_index,
                                                           size_t owner_count, const Hosts& hosts) {
  Hosts scarce_hosts;
  FindScarceHosts(hosts, std::array{&policy::Host::zone, &policy::Host::rack, &policy::Host::machine}, scarce_hosts);
  if (scarce_hosts.empty()) return {};
  const auto is_outside = [&](const policy::Host* host) { return host->zone != owner.zone; };
  absl::flat_hash_set<std::string_view> zones{std::string_view(owner.zone)};
  for (const policy::Host* host : hosts) zones.insert(host->zone);
  zones.erase("");
  const size_t outside_count =
      std::ranges::count_if(hosts, is_outside) - std::ranges::count_if(scarce_hosts, is_outside);
  const bool needs_scarce_zones =
      !owner.zone.empty() && zones.size() >= kMinSurvivableZoneCount && outside_count < kHolderCount - 1;
  std::ranges::sort(scarce_hosts, {}, &policy::Host::number);
  absl::flat_hash_set<const policy::Host*> excluded_hosts;
  for (size_t index = 0; index < scarce_hosts.size(); ++index) {
    const size_t first_owner_index = index * kMaxOwnerCount % owner_count;
    if ((owner_index + owner_count - first_owner_index) % owner_count >= kMaxOwnerCount &&
        !(needs_scarce_zones && is_outside(scarce_hosts[index])))
      excluded_hosts.insert(scarce_hosts[index]);
  }
  return excluded_hosts;
}

}  // namespace

HolderSelector::Domains::Domains(const policy::Host& host)
    : zone(absl::HashOf(host.zone)), rack(absl::HashOf(host.zone, host.rack)), machine(absl::HashOf(host.machine)) {}

HolderSelector::HolderSelector(const policy::Host& owner, std::span<const policy::Host* const> hosts)
    : taken_domains_(owner) {
  const Domains own(owner);
  candidates_.reserve(hosts.size());
  for (const policy::Host* host : hosts) {
    const Domains domains(*host);
    const Cost cost{.is_in_owners_zone = domains.zone == own.zone,
                    .rack_count = domains.rack == own.rack ? 1 : 0,
                    .is_on_owners_machine = domains.machine == own.machine};
    candidates_.push_back({host->number, domains, cost});
  }
}

HostNumber HolderSelector::TakeBestHost() {
  const auto best = std::ranges::min_element(candidates_, {}, &Candidate::cost);
  const HostNumber number = best->number;
  taken_domains_ = best->domains;
  candidates_.erase(best);
  return number;
}

void HolderSelector::AcceptHost() {
  for (auto& [number, domains, cost] : candidates_) {
    cost.zone_count += domains.zone == taken_domains_.zone ? 1 : 0;
    cost.rack_count += domains.rack == taken_domains_.rack ? 1 : 0;
    cost.machine_count += domains.machine == taken_domains_.machine ? 1 : 0;
  }
}

std::vector<HostNumber> RankHolders(const policy::Host& owner, std::vector<const policy::Host*> hosts) {
  std::erase_if(hosts, [](const policy::Host* host) { return host->tunnel == Endpoint{} || host->is_gateway; });
  const size_t owner_count = hosts.size();
  const size_t owner_index =
      std::ranges::count_if(hosts, [&](const policy::Host* host) { return host->number < owner.number; });
  std::erase_if(hosts, [](const policy::Host* host) { return host->draining; });
  const auto excluded_hosts = FindExcludedHosts(owner, owner_index, owner_count, hosts);
  std::erase_if(hosts, [&](const policy::Host* host) { return host == &owner || excluded_hosts.contains(host); });
  const conntrack::Hasher hasher(ToNumber(owner.number));
  std::ranges::stable_sort(hosts, {}, [&](const policy::Host* host) {
    return hasher.HashPair(hasher.HashPair(ToNumber(host->number), 0), 0);
  });
  std::vector<HostNumber> candidates;
  for (HolderSelector selector(owner, hosts); !selector.empty() && candidates.size() < kCandidateCount;) {
    candidates.push_back(selector.TakeBestHost());
    selector.AcceptHost();
  }
  return candidates;
}

}  // namespace epochwall::replica
