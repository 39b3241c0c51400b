#include "protocol/policy/address_set.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <random>
#include <set>

#include "tests/fixtures/policy/changes.h"

namespace epochwall::policy {
namespace {

using testing::ParseAddress;
using testing::ParsePrefix;
using Intervals = std::vector<std::pair<IpAddress, IpAddress>>;

Intervals MergeNaively(const std::set<IpPrefix>& members) {
  Intervals intervals;
  for (const IpPrefix& prefix : members) {
    const bool touches = !intervals.empty() && intervals.back().second.family == prefix.address.family &&
                         (prefix.address <= intervals.back().second ||
                          prefix.address.ToInteger() - 1 == intervals.back().second.ToInteger());
    if (!touches) intervals.emplace_back(prefix.address, prefix.address);
    intervals.back().second = std::max(intervals.back().second, prefix.GetLastAddress());
  }
  return intervals;
}

// Returns whether the coverage changed.
bool UpdateSet(AddressSet& set, std::span<const IpPrefix> removed, std::span<const IpPrefix> added) {
  AddressSetEdit edit;
  for (const IpPrefix& prefix : removed) edit.AddPrefix(prefix, true);
  for (const IpPrefix& prefix : added) edit.AddPrefix(prefix, false);
  const AddressSet previous = set;
  set.Update(edit);
  set.EnableLookupCache();
  WorkBudget budget;
  return !set.HasSameCoverage(previous, edit, budget);
}

// Merges the members, and checks lookups on both sides of each member's bounds.
Intervals ListIntervals(const AddressSet& set) {
  std::set<IpPrefix> members;
  set.VisitMembersFrom({}, [&](const IpPrefix& member) {
    EXPECT_TRUE(set.Contains(member.address) && set.Contains(member.GetLastAddress())) << member.ToString();
    return members.insert(member).second;
  });
  Intervals intervals = MergeNaively(members);
  const auto check_lookup = [&](const IpAddress& address) {
    const auto next = std::ranges::upper_bound(intervals, address, {}, &Intervals::value_type::first);
    EXPECT_EQ(set.Contains(address), next != intervals.begin() && address <= std::prev(next)->second)
        << address.ToString();
  };
  for (const IpPrefix& member : members) {
    const IpAddress first = member.address;
    const IpAddress last = member.GetLastAddress();
    const IpAddress highest = IpPrefix{{first.family}, 0}.GetLastAddress();
    if (first.ToInteger() != 0) check_lookup(IpAddress::FromInteger(first.family, first.ToInteger() - 1));
    if (last != highest) check_lookup(IpAddress::FromInteger(last.family, last.ToInteger() + 1));
  }
  return intervals;
}

std::vector<IpPrefix> ReadPrefixes(const std::string& name) {
  std::vector<IpPrefix> prefixes;
  for (const std::string& line : testing::ReadDataLines("cidr/" + name + ".txt")) prefixes.push_back(ParsePrefix(line));
  return prefixes;
}

// One of few prefixes at either end of either address space, so that nesting, adjacency and overflow are all common.
IpPrefix MakeCrowdedPrefix(uint16_t code) {
  const IpFamily family = (code & 1) != 0 ? IpFamily::kV6 : IpFamily::kV4;
  const int bit_count = GetBitCount(family);
  const absl::uint128 offset = code >> 2 & 15;
  const absl::uint128 value = (code & 2) != 0 ? (absl::Uint128Max() >> (128 - bit_count)) - offset : offset;
  const int length_code = code >> 6;
  return IpPrefix::FromAddress(IpAddress::FromInteger(family, value),
                               length_code % 32 == 31 ? length_code / 32 % 2 : bit_count - length_code % 4);
}

TEST(AddressSetTest, MatchesNaiveMergeAfterEveryUpdate) {
  using Codes = std::vector<uint16_t>;
  rc::detail::TestParams parameters{.seed = 1, .maxSuccess = 300};
  const auto result = rc::detail::checkTestable(
      [](const std::vector<std::pair<Codes, Codes>>& updates) {
        AddressSet set;
        std::set<IpPrefix> members;
        for (const auto& [removed_codes, added_codes] : updates) {
          std::vector<IpPrefix> removed, added;
          for (const uint16_t code : removed_codes) removed.push_back(MakeCrowdedPrefix(code));
          for (size_t index = 0; index < added_codes.size(); index += 8) {
            added.push_back(MakeCrowdedPrefix(added_codes[index]));
          }
          const Intervals before = MergeNaively(members);
          for (const IpPrefix& prefix : removed) members.erase(prefix);
          members.insert(added.begin(), added.end());
          const bool changed = UpdateSet(set, removed, added);
          RC_ASSERT(ListIntervals(set) == MergeNaively(members));
          RC_ASSERT(changed == (before != MergeNaively(members)));
        }
      },
      rc::detail::TestMetadata{}, parameters);
  EXPECT_TRUE(result.is<rc::detail::SuccessResult>()) << result;
}

TEST(AddressSetTest, StaysRightAcrossManyNodes) {
  std::mt19937 random(2);
  AddressSet set;
  std::set<IpPrefix> members;
  for (int step = 0; step < 60000; ++step) {
    const int length = random() % 2000 == 0 ? 19 + random() % 4 : 30 + random() % 3;
    const IpPrefix prefix = IpPrefix::FromAddress(IpAddress::FromV4(random() % 30000), length);
    if (members.erase(prefix) > 0) {
      UpdateSet(set, {&prefix, 1}, {});
    } else {
      members.insert(prefix);
      UpdateSet(set, {}, {&prefix, 1});
    }
    if (step % 500 == 0) {
      ASSERT_EQ(ListIntervals(set), MergeNaively(members)) << "step " << step;
    }
  }
  std::vector<IpPrefix> listed;
  set.VisitMembersFrom({}, [&](const IpPrefix& prefix) {
    listed.push_back(prefix);
    return true;
  });
  EXPECT_EQ(listed, std::vector(members.begin(), members.end()));
}

// The set is large enough to cache lookups, and has fewer cells than there are addresses.
TEST(AddressSetTest, RepeatedLookupsFollowEditsOfTheSetAndOfItsCopies) {
  constexpr uint32_t kAddressCount = 2000;
  std::mt19937 random(4);
  auto set = std::make_unique<AddressSet>();
  std::vector<bool> expected(kAddressCount);
  for (int step = 0; step < 3000; ++step) {
    const uint32_t edited = step % 10 == 0 ? 0 : random() % kAddressCount;
    ASSERT_EQ(set->Contains(IpAddress::FromV4(edited)), expected[edited]);
    if (step % 7 == 0) set = std::make_unique<AddressSet>(*set);
    const std::vector prefixes = {IpPrefix{IpAddress::FromV4(edited), 32}};
    expected[edited] ? UpdateSet(*set, prefixes, {}) : UpdateSet(*set, {}, prefixes);
    expected[edited].flip();
    for (int count = 0; count < 500; ++count) {
      const uint32_t address = count == 0 ? edited : random() % kAddressCount;
      ASSERT_EQ(set->Contains(IpAddress::FromV4(address)), expected[address]) << "step " << step;
    }
  }
}

TEST(AddressSetTest, RemovingOneOfTwoOverlappingMembersKeepsTheOther) {
  const std::vector both = {ParsePrefix("10.0.0.0/8"), ParsePrefix("10.10.1.12/24")};
  AddressSet set;
  UpdateSet(set, {}, both);
  EXPECT_TRUE(UpdateSet(set, std::span(both).first(1), {}));
  EXPECT_TRUE(set.Contains(ParseAddress("10.10.1.0")));
  EXPECT_TRUE(set.Contains(ParseAddress("10.10.1.255")));
  EXPECT_FALSE(set.Contains(ParseAddress("10.10.2.0")));
  EXPECT_FALSE(set.Contains(ParseAddress("::10.10.1.1")));
}

class PublishedRangesTest : public ::testing::TestWithParam<std::string> {};

TEST_P(PublishedRangesTest, NormalizesLikeThePublishedMergedList) {
  std::vector<IpPrefix> raw = ReadPrefixes(GetParam());
  const std::vector<IpPrefix> merged = ReadPrefixes(GetParam() + "_merged");
  if (raw.empty()) GTEST_SKIP() << "../shared/data is absent";
  std::shuffle(raw.begin(), raw.end(), std::mt19937(3));
  AddressSet set;
  UpdateSet(set, {}, raw);
  EXPECT_EQ(ListIntervals(set), MergeNaively({merged.begin(), merged.end()}));
  EXPECT_FALSE(UpdateSet(set, raw, merged));
  EXPECT_FALSE(UpdateSet(set, merged, raw));

  const auto half = std::span(raw).first(raw.size() / 2);
  std::set<IpPrefix> rest(raw.begin(), raw.end());
  for (const IpPrefix& prefix : half) rest.erase(prefix);
  UpdateSet(set, half, {});
  EXPECT_EQ(ListIntervals(set), MergeNaively(rest));
}

INSTANTIATE_TEST_SUITE_P(Providers, PublishedRangesTest,
                         ::testing::Values("amazon-ipv4", "amazon-ipv6", "microsoft-ipv4"));

}  // namespace
}  // namespace epochwall::policy
