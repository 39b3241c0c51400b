#include "switch/replica/holder_ranking.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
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

class LabelledFleetTest : public testing::Test {
 protected:
  static constexpr size_t kHostCount = 300;

  LabelledFleetTest() {
    for (size_t index = 0; index < kHostCount; ++index) {
      hosts[index] = {.number = HostNumber{index + 1},
                      .tunnel = {static_cast<uint32_t>(0x7f010001 + index), 6081},
                      .machine = std::to_string(index)};
      pointers_.push_back(&hosts[index]);
    }
  }

  std::vector<size_t> ListHolders(const policy::Host& owner) const {
    std::vector<size_t> indexes;
    for (const HostNumber holder : RankHolders(owner, pointers_)) indexes.push_back(ToNumber(holder) - 1);
    indexes.resize(kHolderCount);
    return indexes;
  }
  size_t CountOwners(size_t holder) const {
    return std::ranges::count_if(
        hosts, [&](const policy::Host& owner) { return std::ranges::count(ListHolders(owner), holder) != 0; });
  }

  std::vector<policy::Host> hosts{kHostCount};

 private:
  std::vector<const policy::Host*> pointers_;
};

TEST_F(LabelledFleetTest, FirstLabelledHostHoldsNoMoreThanItsTableIsSizedFor) {
  hosts[0].rack = "a";
  EXPECT_LE(CountOwners(0), kMaxOwnerCount);
  hosts[0].zone = "a";
  EXPECT_LE(CountOwners(0), kMaxOwnerCount);
}

TEST_F(LabelledFleetTest, NeitherDoesTheFirstOrLastHostOfAFurtherZone) {
  for (const size_t zone_count : {2, 3}) {
    for (size_t index = 1; index < kHostCount; ++index) hosts[index].zone = std::to_string(index % zone_count);
    EXPECT_LE(CountOwners(0), kMaxOwnerCount);
  }
  for (size_t index = 1; index < kHostCount; ++index) hosts[index].draining = index % 3 == 0;
  hosts[0].zone = "0";
  EXPECT_LE(CountOwners(0), kMaxOwnerCount);
}

TEST_F(LabelledFleetTest, UnequalZonesStillHaveOneHolderEach) {
  for (size_t index = 0; index < kHostCount; ++index) hosts[index].zone = index < 40 ? "a" : index < 120 ? "b" : "c";
  for (const policy::Host& owner : hosts) {
    std::set<std::string> zones;
    for (const size_t holder : ListHolders(owner)) zones.insert(hosts[holder].zone);
    EXPECT_EQ(zones.size(), 3);
  }
}

TEST_F(LabelledFleetTest, FirstHostsOfThreeZonesHoldNoMoreThanTheirTablesAreSizedFor) {
  for (size_t index = 0; index < 3; ++index) hosts[index].zone = std::to_string(index);
  for (size_t index = 0; index < 3; ++index) EXPECT_LE(CountOwners(index), kMaxOwnerCount);
}

// The promise about a zone's loss takes precedence over the bound.
TEST(HolderRankingTest, EachOwnerHasTwoHoldersOutsideItsZoneWhateverTheSizesOfThreeZones) {
  for (const std::array<size_t, 3>& sizes :
       {std::array<size_t, 3>{9, 1, 1}, {60, 1, 1}, {60, 2, 1}, {60, 9, 1}, {30, 30, 1}, {60, 8, 8}}) {
    std::vector<policy::Host> hosts;
    for (size_t zone = 0; zone < sizes.size(); ++zone) {
      for (size_t index = 0; index < sizes[zone]; ++index) {
        hosts.push_back({.number = HostNumber{hosts.size() + 1}, .tunnel = {0x7f010001, 6081}});
        hosts.back().zone = std::to_string(zone);
      }
    }
    std::vector<const policy::Host*> pointers;
    pointers.reserve(hosts.size());
    for (const policy::Host& host : hosts) pointers.push_back(&host);
    for (const policy::Host& owner : hosts) {
      const auto is_outside = [&](HostNumber holder) { return hosts[ToNumber(holder) - 1].zone != owner.zone; };
      const std::vector<HostNumber> candidates = RankHolders(owner, pointers);
      EXPECT_GE(std::ranges::count_if(std::span(candidates).first(kHolderCount), is_outside), 2)
          << testing::PrintToString(sizes) << ", host " << ToNumber(owner.number);
    }
  }
}

}  // namespace
}  // namespace epochwall::replica
