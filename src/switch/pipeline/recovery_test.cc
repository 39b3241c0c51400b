// Restarts, wipes, damaged files and migration.
#include <random>

#include "switch/conntrack/state_file.h"
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

EPOCHWALL_FLEET_SUITE(RecoveryTest, true);

TEST_P(RecoveryTest, SurvivesTheKillOfEverySwitchWithoutCountingDowntime) {
  ASSERT_TRUE(Connect());
  LoseBackupTraffic();
  for (size_t index = 0; index < kHostCount; ++index) fleet.Kill(index);
  fleet.Run(1h);
  for (size_t index = 0; index < kHostCount; ++index) fleet.Start(index);
  EXPECT_TRUE(PassesToClient());
  EXPECT_GE(fleet.GetDatapath(client.host_index).GetStatus().attached_entry_count, 1);
}

TEST_P(RecoveryTest, SurvivesTheWipeOfAnyTwoSwitchesAgainAndAgain) {
  ASSERT_TRUE(Connect());
  for (size_t first = 0; first < kHostCount; ++first) {
    for (size_t second = first + 1; second < kHostCount; ++second) {
      WipeAndStart({first, second});
      fleet.Run(1s);
    }
  }
  EXPECT_TRUE(PassesToClient());
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(RecoveryTest, ServerSpeaksFirstAtOnceAfterBothEndsAreWiped) {
  AllowReverse();
  ASSERT_TRUE(Connect());
  fleet.Run(40ms);
  WipeAndStart({client.host_index, server.host_index});
  EXPECT_TRUE(PassesToClient());
  Revoke();
  EXPECT_FALSE(PassesToClient()) << "the reply opened a connection of its own";
}

TEST_P(RecoveryTest, ConnectionDeniedDuringAWipeStaysDenied) {
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  fleet.Wipe(server.host_index);
  AllowReverse();
  Revoke();
  fleet.Start(server.host_index);
  for (int count = 0; count < 60; ++count) EXPECT_FALSE(PassesToClient());
}

TEST_P(RecoveryTest, StaleStateFileIsCompletedFromBackups) {
  const Bytes old_file = fleet.CopyStateFile(client.host_index);
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  fleet.Wipe(client.host_index, old_file);
  fleet.Start(client.host_index);
  fleet.Run(100ms);
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(RecoveryTest, StaleFilesAndMirrorsDoNotBringBackExpiredEntries) {
  ASSERT_TRUE(PassesToServer(packet::kTcpSyn));
  fleet.Run(100ms);
  const size_t holder = ListBackupHosts(0)[0];
  const Bytes old_file = fleet.CopyStateFile(0);
  const Bytes old_holder_file = fleet.CopyStateFile(holder);
  fleet.Run(200s);
  fleet.Wipe(0, old_file);
  fleet.Wipe(holder, old_holder_file);
  for (const size_t index : {size_t{0}, holder}) fleet.Start(index);
  fleet.Run(10s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(RecoveryTest, StaleFileDoesNotShortenALiveConnection) {
  ASSERT_TRUE(Connect());
  const Bytes old_file = fleet.CopyStateFile(0);
  fleet.Run(150s);
  ASSERT_TRUE(PassesToServer());
  fleet.Wipe(0, old_file);
  fleet.Start(0);
  fleet.Run(150s);
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(RecoveryTest, MigrationDoesNotRefetchUnchangedEntries) {
  ASSERT_TRUE(Connect());
  // The previous host then waits for a silent holder, so more entries may follow.
  const size_t holder = ListBackupHosts(0)[0] == 1 ? ListBackupHosts(0)[1] : ListBackupHosts(0)[0];
  fleet.Kill(holder);
  WipeAndStart({0});
  fleet.Run(2s);
  Migrate(client, holder == 2 ? 3 : 2);
  fleet.Commit(1, {client.PutPort()});
  fleet.Run(3s);
  std::map<MessageType, int> message_counts;
  packet::TunnelCodec codec(fleet.config.cluster_id, fleet.config.keys);
  fleet.filter = [&](const TunnelSend& send) {
    if (send.destination == 0) ++message_counts[static_cast<MessageType>(codec.Decode(send.bytes).message_type)];
    return true;
  };
  fleet.Run(2s);
  EXPECT_GT(message_counts[MessageType::kInventoryRequest], 0);
  EXPECT_EQ(message_counts[MessageType::kFetchRequest], 0);
  EXPECT_TRUE(PassesToServer());
}

// The old lease stands for a migration that the new host has applied, but that is not committed yet.
TEST_P(RecoveryTest, MigrationFetchesWhatThePreviousHostOpensOnALateLease) {
  const Vm unmoved_client = client;
  fleet.SetRelay(0, false);
  Migrate(client, 2);
  const Epoch old_epoch = fleet.Commit(1, {client.PutPort()}) - 1;
  fleet.Run(4s);
  fleet.GetHost(0).leases.Add(fleet.now(), {old_epoch, fleet.now() + 1s}, lease::Grantor::kRelay);
  Send(unmoved_client, Build(client, server, {kClientPort, kServerPort, packet::kTcpSyn}));
  fleet.Run(500ms);
  EXPECT_EQ(fleet.GetDatapath(2).GetStatus().entry_count, 1);
}

TEST_P(RecoveryTest, CurrentStateFileNeedsOnlyAnInventory) {
  ConnectMany(5000);
  fleet.Run(1s);
  fleet.Kill(0);
  fleet.Start(0);
  fleet.Run(2 * fleet.latency);
  EXPECT_FALSE(fleet.GetDatapath(0).GetStatus().is_restoring);
}

TEST_P(RecoveryTest, DamagedStateFileIsCompletedFromBackups) {
  ConnectMany(1000);
  fleet.Run(1s);
  Bytes file = fleet.CopyStateFile(0);
  for (size_t offset = conntrack::kFileHeaderSize; offset < file.size(); offset += 1024) file[offset + 64] ^= 1;
  fleet.Wipe(0, file);
  fleet.Start(0);
  ASSERT_LT(CountEntries(), 2000);
  fleet.Run(100ms);
  EXPECT_EQ(CountEntries(), 2000);
}

TEST_P(RecoveryTest, FirstPacketsAfterARestartWaitForAPeerLease) {
  ASSERT_TRUE(Connect());
  fleet.Kill(server.host_index);
  fleet.GetHost(server.host_index).has_relay = false;
  fleet.Start(server.host_index);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(RecoveryTest, ForeignStateFileIsDiscarded) {
  ASSERT_TRUE(Connect());
  fleet.Wipe(3, fleet.CopyStateFile(client.host_index));
  fleet.Start(3);
  EXPECT_TRUE(fleet.GetDatapath(3).GetStatus().discarded_state_file);
  EXPECT_EQ(fleet.GetDatapath(3).GetStatus().entry_count, 0);
}

TEST_P(RecoveryTest, BackupsSurviveARestartOfTheirHolders) {
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  for (size_t index = 0; index < kHostCount; ++index) fleet.Kill(index);
  WipeAndStart({client.host_index, server.host_index});
  for (size_t index = 0; index < kHostCount; ++index) {
    if (!fleet.GetHost(index).datapath) fleet.Start(index);
  }
  EXPECT_TRUE(PassesToClient());
}

TEST_P(RecoveryTest, RestoresEveryEntryUnderLoss) {
  ConnectMany(5000);
  fleet.filter = [random = std::mt19937(1)](const TunnelSend&) mutable { return random() % 5 != 0; };
  for (int round = 0; round < 3; ++round) {
    fleet.Run(3s);
    WipeAndStart({client.host_index, server.host_index});
  }
  fleet.Run(3s);
  EXPECT_EQ(CountEntries(), 2 * 5000);
}

TEST_P(RecoveryTest, EndedConnectionsLeaveTheBackups) {
  ASSERT_TRUE(PassesToServer(packet::kTcpSyn));
  fleet.Run(135s);
  WipeAndStart({client.host_index, server.host_index});
  fleet.Run(1s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(RecoveryTest, RestartsDoNotGrowTheStateFiles) {
  ConnectMany(2000);
  const auto restart_and_measure = [&] {
    for (int count = 0; count < 5; ++count) {
      fleet.Kill(client.host_index);
      fleet.Start(client.host_index);
      fleet.Run(2s);
    }
    return fleet.CopyStateFile(ListBackupHosts(client.host_index)[0]).size();
  };
  EXPECT_EQ(restart_and_measure(), restart_and_measure());
}

TEST_P(RecoveryTest, MigrationKeepsAnIdleConnectionWhenBothEndsMove) {
  ASSERT_TRUE(Connect());
  Migrate(client, 2);
  Migrate(server, 3);
  fleet.Commit(1, {client.PutPort(), server.PutPort()});
  EXPECT_TRUE(PassesToClient());
  EXPECT_TRUE(PassesToServer());
  fleet.Run(45s);
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(RecoveryTest, MigrationKeepsABlockedConnectionBlocked) {
  ASSERT_TRUE(Connect());
  AllowReverse();
  Revoke();
  Migrate(client, 2);
  Migrate(server, 2);
  fleet.Commit(1, {client.PutPort(), server.PutPort()});
  EXPECT_FALSE(PassesToClient());
  fleet.Run(2s);
  EXPECT_FALSE(PassesToClient());
}

TEST_P(RecoveryTest, MigrationSurvivesTwoMovesInARow) {
  ASSERT_TRUE(Connect());
  for (const size_t host_index : {2, 3}) {
    Migrate(client, host_index);
    Migrate(server, host_index + 1);
    fleet.Commit(1, {client.PutPort(), server.PutPort()});
  }
  EXPECT_TRUE(PassesToClient());
}

}  // namespace
}  // namespace epochwall::datapath::testing
