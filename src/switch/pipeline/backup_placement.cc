#include "switch/pipeline/backup_placement.h"

#include <algorithm>
#include <string_view>

#include "switch/conntrack/key.h"

namespace epochwall::datapath {
namespace {

constexpr size_t kCandidateCount = 6;
constexpr size_t kSourceCount = 8;
// Every version of the switch must rank alike.
constexpr uint64_t kRankingSeed = 1;

// `hosts` is sorted by score.
std::vector<Endpoint> ChooseHosts(const policy::Host& owner, const std::vector<const policy::Host*>& hosts,
                                  size_t count) {
  std::vector<Endpoint> chosen;
  std::vector<std::string_view> used_machines{owner.machine};
  const auto add_hosts_if = [&](auto predicate) {
    for (const policy::Host* host : hosts) {
      if (chosen.size() == count) return;
      if (!predicate(*host) || std::ranges::find(chosen, host->tunnel) != chosen.end()) continue;
      chosen.push_back(host->tunnel);
      used_machines.emplace_back(host->machine);
    }
  };
  add_hosts_if(
      [&](const policy::Host& host) { return std::ranges::find(used_machines, host.machine) == used_machines.end(); });
  add_hosts_if([&](const policy::Host& host) { return host.machine != owner.machine; });
  add_hosts_if([](const policy::Host&) { return true; });
  return chosen;
}

}  // namespace

BackupPlacement PlaceBackups(const policy::Host& owner, std::vector<const policy::Host*> hosts,
                             size_t large_fleet_host_count) {
  const bool is_large_fleet = hosts.size() >= large_fleet_host_count;
  std::erase_if(hosts, [&](const policy::Host* host) { return host == &owner || host->tunnel == Endpoint{}; });
  const conntrack::Hasher hasher(kRankingSeed);
  std::ranges::stable_sort(hosts, {}, [&](const policy::Host* host) {
    return hasher.HashPair(hasher.HashPair(ToNumber(owner.number), ToNumber(host->number)), 0);
  });
  const std::vector<Endpoint> including_draining = ChooseHosts(owner, hosts, kSourceCount);
  std::erase_if(hosts, [](const policy::Host* host) { return host->draining; });

  BackupPlacement placement{ChooseHosts(owner, hosts, kCandidateCount)};
  placement.sources = placement.candidates;
  if (is_large_fleet) ++placement.backup_count;
  for (const Endpoint source : including_draining) {
    if (std::ranges::find(placement.sources, source) == placement.sources.end()) placement.sources.push_back(source);
  }
  return placement;
}

}  // namespace epochwall::datapath
