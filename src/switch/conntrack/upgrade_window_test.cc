#include "switch/conntrack/upgrade_window.h"

#include <gtest/gtest.h>

namespace epochwall::conntrack {
namespace {

TEST(UpgradeWindowTest, EndsForDatagramsBeforeTcp) {
  PageStore::Progress progress;
  EXPECT_FALSE(IsInUpgradeWindow(progress, /*is_tcp=*/true));
  RenewUpgradeWindow(progress);
  progress.clock = kLossLifetimeSeconds - 1;
  EXPECT_TRUE(IsInUpgradeWindow(progress, /*is_tcp=*/false));
  ++progress.clock;
  EXPECT_FALSE(IsInUpgradeWindow(progress, /*is_tcp=*/false));
  EXPECT_TRUE(IsInUpgradeWindow(progress, /*is_tcp=*/true));
  progress.clock = kUpgradeWindowSeconds + 1;
  EXPECT_EQ(GetUpgradeWindowSeconds(progress), 0U);
}

TEST(UpgradeWindowTest, ExchangeDoesNotProlongIt) {
  PageStore::Progress upgraded;
  PageStore::Progress wiped;
  RenewUpgradeWindow(upgraded);
  upgraded.clock = 100;
  MergeUpgradeWindow(wiped, GetUpgradeWindowSeconds(upgraded));
  EXPECT_EQ(GetUpgradeWindowSeconds(wiped), kUpgradeWindowSeconds - 101);
  for (int count = 0; count < 10; ++count) {
    ++upgraded.clock;
    MergeUpgradeWindow(upgraded, GetUpgradeWindowSeconds(wiped));
    ++wiped.clock;
    MergeUpgradeWindow(wiped, GetUpgradeWindowSeconds(upgraded));
  }
  EXPECT_EQ(GetUpgradeWindowSeconds(upgraded), kUpgradeWindowSeconds - 110);
}

}  // namespace
}  // namespace epochwall::conntrack
