#include "switch/replica/holder_ranking.h"

#include <algorithm>
#include <string_view>

#include "switch/conntrack/key.h"

namespace epochwall::replica {

std::vector<HostNumber> RankHolders(const policy::Host& owner, std::vector<const policy::Host*> hosts) {
  constexpr size_t kCandidateCount = 8;
  std::erase_if(
      hosts, [&](const policy::Host* host) { return host == &owner || host->tunnel == Endpoint{} || host->draining; });
  const conntrack::Hasher hasher(ToNumber(owner.number));
  std::ranges::stable_sort(hosts, {}, [&](const policy::Host* host) {
    return hasher.HashPair(hasher.HashPair(ToNumber(host->number), 0), 0);
  });

  std::vector<HostNumber> chosen;
  std::vector<std::string_view> used_machines{owner.machine};
  const auto add_hosts_if = [&](auto predicate) {
    for (const policy::Host* host : hosts) {
      if (chosen.size() == kCandidateCount) return;
      if (!predicate(*host) || std::ranges::count(chosen, host->number) != 0) continue;
      chosen.push_back(host->number);
      used_machines.emplace_back(host->machine);
    }
  };
  add_hosts_if([&](const policy::Host& host) { return std::ranges::count(used_machines, host.machine) == 0; });
  add_hosts_if([&](const policy::Host& host) { return host.machine != owner.machine; });
  add_hosts_if([](const policy::Host&) { return true; });
  return chosen;
}

}  // namespace epochwall::replica
