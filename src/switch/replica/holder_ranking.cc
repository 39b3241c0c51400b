#include "switch/replica/holder_ranking.h"

#include <algorithm>

#include "absl/hash/hash.h"
#include "switch/conntrack/key.h"

namespace epochwall::replica {
namespace {

// If half of a large fleet fails, one host in 50,000 has fewer than kHolderCount live candidates.
constexpr size_t kCandidateCount = 24;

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
  std::erase_if(hosts, [&](const policy::Host* host) {
    return host == &owner || host->tunnel == Endpoint{} || host->draining || host->is_gateway;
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
