#include "switch/replica/holder_ranking.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <span>
#include <string>

namespace epochwall::replica {
namespace {

TEST(HolderRankingTest, PrefersOtherMachinesAndSpreadsTheLoad) {
  std::vector<policy::Host> hosts(400);
  std::vector<const policy::Host*> pointers;
  for (size_t index = 0; index < hosts.size(); ++index) {
    hosts[index] = {.number = HostNumber{index + 1},
                    .tunnel = {static_cast<uint32_t>(0x7f010001 + index), 6081},
                    .machine = std::to_string(index / 100)};
    pointers.push_back(&hosts[index]);
  }
  std::vector<size_t> listing_counts(hosts.size());
  for (const policy::Host& owner : hosts) {
    std::set<std::string> machines{owner.machine};
    const std::vector<HostNumber> candidates = RankHolders(owner, pointers);
    ASSERT_GE(candidates.size(), kHolderCount);
    for (const HostNumber holder : std::span(candidates).first(kHolderCount)) {
      machines.insert(hosts[ToNumber(holder) - 1].machine);
      ++listing_counts[ToNumber(holder) - 1];
    }
    EXPECT_EQ(machines.size(), 1 + kHolderCount);
  }
  EXPECT_LE(std::ranges::max(listing_counts), 5 * kHolderCount);
}

}  // namespace
}  // namespace epochwall::replica
