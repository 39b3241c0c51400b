// Where backups go, and how they follow failures.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

EPOCHWALL_FLEET_SUITE(SameHostBackupTest, scenario.is_same_host && !scenario.is_ipv6);

TEST_P(SameHostBackupTest, RestoresFiftyThousandEntriesQuickly) {
  ConnectMany(25'000);
  fleet.Run(1s);
  fleet.latency = 1200us;
  WipeAndStart({0});
  fleet.Run(100ms);
  EXPECT_EQ(CountEntries(), 50'000);
}

TEST_P(SameHostBackupTest, ReplacesHoldersThatStayDown) {
  ASSERT_TRUE(Connect());
  for (const size_t holder : ListBackupHosts(0)) fleet.Wipe(holder);
  fleet.Run(4s);
  EXPECT_EQ(fleet.GetDatapath(0).GetStatus().missing_backup_count, 0);
  WipeAndStart({0});
  EXPECT_TRUE(PassesToClient());
}

TEST_P(SameHostBackupTest, ReportsMissingBackups) {
  for (size_t index = 1; index < kHostCount; ++index) fleet.Kill(index);
  fleet.Run(3s);
  EXPECT_EQ(fleet.GetDatapath(0).GetStatus().missing_backup_count, 2);
}

TEST_P(SameHostBackupTest, WipedHolderReportsMissingBackupsUntilItsOwnersHaveNoticed) {
  const size_t holder = ListBackupHosts(0)[0];
  WipeAndStart({holder});
  fleet.Run(100ms);
  EXPECT_GT(fleet.GetDatapath(holder).GetStatus().missing_backup_count, 0);
  fleet.Run(1s);
  EXPECT_EQ(fleet.GetDatapath(holder).GetStatus().missing_backup_count, 0);
}

TEST_P(SameHostBackupTest, BackupsLeaveDrainingHosts) {
  ASSERT_TRUE(Connect());
  const std::vector<size_t> holders = ListBackupHosts(0);
  fleet.Commit(0, {PutHost(holders[0], true), PutHost(holders[1], true)});
  fleet.Run(500ms);
  WipeAndStart({0, holders[0], holders[1]});
  EXPECT_TRUE(PassesToClient());
}

TEST_P(SameHostBackupTest, LargeFleetSurvivesThreeWipes) {
  fleet.config.large_fleet_host_count = kHostCount;
  WipeAndStart({0});
  fleet.Run(2s);
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  const std::vector<size_t> holders = ListBackupHosts(0);
  ASSERT_EQ(holders.size(), 3);
  WipeAndStart({0, holders[0], holders[1]});
  EXPECT_TRUE(PassesToClient());
}

TEST(BackupPlacementTest, PrefersOtherMachinesAndSpreadsTheLoad) {
  std::vector<policy::Host> hosts(400);
  std::vector<const policy::Host*> pointers;
  for (size_t index = 0; index < hosts.size(); ++index) {
    hosts[index] = {HostNumber{GetHostNumber(index)}, GetTunnelAddress(index), false, "", std::to_string(index / 100)};
    pointers.push_back(&hosts[index]);
  }
  std::vector<int> loads(hosts.size());
  for (const policy::Host& owner : hosts) {
    std::set<std::string> machines{owner.machine};
    const BackupPlacement placement = PlaceBackups(owner, pointers, hosts.size() + 1);
    for (const Endpoint target : std::span(placement.candidates).first(placement.backup_count)) {
      const size_t index = target.address - GetTunnelAddress(0).address;
      machines.insert(hosts[index].machine);
      ++loads[index];
    }
    EXPECT_EQ(machines.size(), 1 + kMinBackupCount);
  }
  EXPECT_LE(std::ranges::max(loads), 10);
}

}  // namespace
}  // namespace epochwall::datapath::testing
