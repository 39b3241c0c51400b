#include "switch/replica/holder_ranking.h"

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/hash/hash.h"
#include "switch/conntrack/key.h"

namespace epochwall::replica {
namespace {

// If half of a large fleet fails, one host in 50,000 has fewer than kHolderCount live candidates.
constexpr size_t kCandidateCount = 24;
// A host of a scarce domain is a candidate for at most this many owners.
constexpr size_t kScarceHostOwnerCount = 2 * kHolderCount;

using Hosts = std::vector<const policy::Host*>;
using Label = std::string policy::Host::*;

// Adds those of `hosts` to `scarce_hosts` that would have over kMaxOwnerCount owners if all of `hosts` spread their
// holders over the values of the first label. Then does the same within each such domain, for the other labels.
void FindScarceHosts(const Hosts& hosts, std::span<const Label> labels, absl::flat_hash_set<HostNumber>& scarce_hosts) {
  if (labels.empty() || hosts.size() <= kMaxOwnerCount + 1) return;
  absl::flat_hash_map<std::string_view, Hosts> hosts_by_label;
  for (const policy::Host* host : hosts) hosts_by_label[host->*labels.front()].push_back(host);
  std::vector<Hosts> domains;
  for (auto& [label, members] : hosts_by_label) domains.push_back(std::move(members));
  std::ranges::sort(domains, std::greater<>(),
                    [](const Hosts& members) { return std::pair(members.size(), members.front()->number); });
  size_t remaining_count = hosts.size();
  bool is_scarce = false;
  for (size_t index = 0; index < domains.size(); ++index) {
    // The holders of one owner that the spread puts outside the `index` largest domains.
    const size_t holder_count = domains.size() == 2 ? 2 : std::min(kHolderCount + 1, domains.size()) - index;
    is_scarce |= index <= kHolderCount && holder_count * hosts.size() > kMaxOwnerCount * remaining_count;
    remaining_count -= domains[index].size();
    if (!is_scarce) FindScarceHosts(domains[index], labels.subspan(1), scarce_hosts);
    for (size_t member = 0; is_scarce && member < domains[index].size(); ++member)
      scarce_hosts.insert(domains[index][member]->number);
  }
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
  const size_t owner_index =
      std::ranges::count_if(hosts, [&](const policy::Host* host) { return host->number < owner.number; });
  const size_t owner_stride = hosts.size() / kScarceHostOwnerCount + 1;
  std::erase_if(hosts, [](const policy::Host* host) { return host->draining; });
  absl::flat_hash_set<HostNumber> scarce_hosts;
  FindScarceHosts(hosts, std::array{&policy::Host::zone, &policy::Host::rack, &policy::Host::machine}, scarce_hosts);
  std::erase_if(hosts, [&](const policy::Host* host) {
    const size_t offset = ToNumber(host->number) * policy::kFibonacciMultiplier >> 32;
    return host == &owner || (scarce_hosts.contains(host->number) && (owner_index + offset) % owner_stride != 0);
  });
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
