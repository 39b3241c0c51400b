// Restarts, wipes, backups, orientation conflicts and migration.
#include <random>
#include <set>

#include "conntrack/state_file.h"
#include "datapath/backup_placement.h"
#include "datapath/context.h"
#include "datapath/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class RecoveryTest : public FleetTest {
 protected:
  void WipeAndStart(const std::set<size_t>& hosts) {
    for (const size_t index : hosts) fleet.Wipe(index);
    for (const size_t index : hosts) fleet.Start(index);
  }
  // Leaves the packet-driven exchange as the only way to recover.
  void LoseBackupTraffic() {
    fleet.filter = [codec = std::make_shared<packet::TunnelCodec>(fleet.config.cluster_id, fleet.config.keys)](
                       const TunnelSend& send) {
      return codec->Decode(send.bytes).message_type < static_cast<uint8_t>(MessageType::kBackupPush);
    };
  }
  std::vector<size_t> ListBackupHosts(size_t owner) {
    const policy::Store& store = fleet.GetHost(owner).store;
    std::vector<size_t> hosts;
    for (const Endpoint candidate :
         PlaceBackups(*store.FindHost(HostNumber{GetHostNumber(owner)}), store.ListHosts()).candidates) {
      hosts.push_back(candidate.address - GetTunnelAddress(0).address);
    }
    hosts.resize(kBackupCount);
    return hosts;
  }
  void Migrate(Vm& vm, size_t host_index) {
    vm.previous_hosts.insert(vm.previous_hosts.begin(), std::exchange(vm.host_index, host_index));
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(RecoveryTest, true);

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

class TcpRecoveryTest : public RecoveryTest {};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(TcpRecoveryTest, scenario.is_tcp);

TEST_P(TcpRecoveryTest, EntriesLeftFromAnEarlierStayDecideNothing) {
  ASSERT_TRUE(Connect());
  const size_t first_server_host = server.host_index;
  Migrate(client, 2);
  Migrate(server, 3);
  fleet.Commit(1, {client.PutPort(), server.PutPort(), client.PutRule(kIngress)});
  ASSERT_TRUE(PassesToClient(packet::kTcpSyn) && PassesToServer(packet::kTcpSyn | packet::kTcpAck));
  Migrate(client, 0);
  Migrate(server, first_server_host);
  fleet.Commit(1, {client.PutPort(), server.PutPort(), client.DeleteRule(kIngress)});
  EXPECT_FALSE(PassesToClient());
}

TEST_P(TcpRecoveryTest, StaleMirrorDoesNotBeatALaterCopyWithAnEarlierBirth) {
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  const size_t holder = ListBackupHosts(0)[0];
  const Bytes old_holder_file = fleet.CopyStateFile(holder);
  Revoke();
  ASSERT_FALSE(PassesToServer() || PassesToClient());
  fleet.Run(200s);
  fleet.GetHost(server.host_index).wall_clock_error = -1h;
  AllowReverse();
  ASSERT_TRUE(PassesToClient(packet::kTcpSyn) && PassesToServer(packet::kTcpSyn | packet::kTcpAck));
  fleet.Run(100ms);
  fleet.Wipe(holder, old_holder_file);
  fleet.Wipe(0);
  for (const size_t index : {size_t{0}, holder}) fleet.Start(index);
  fleet.Run(100ms);
  EXPECT_TRUE(PassesToServer());
}

// Both ends are wiped, and a reversed SYN comes before their backups do.
class LateRestoreTest : public RecoveryTest {
 protected:
  void SendSynBeforeRestore(Duration clock_step) {
    AllowReverse();
    ASSERT_TRUE(Connect());
    fleet.Run(100ms);
    LoseBackupTraffic();
    for (const size_t index : {0, 1}) fleet.GetHost(index).wall_clock_error = clock_step;
    WipeAndStart({client.host_index, server.host_index});
    ASSERT_TRUE(PassesToClient(packet::kTcpSyn));
  }
  void FinishRestore() {
    fleet.filter = nullptr;
    fleet.Run(2s);
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(LateRestoreTest, scenario.is_tcp);

TEST_P(LateRestoreTest, CompletedHandshakeBeatsARecordWithALaterBirth) {
  SendSynBeforeRestore(-1h);
  ASSERT_TRUE(PassesToServer(packet::kTcpSyn | packet::kTcpAck));
  FinishRestore();
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  EXPECT_FALSE(PassesToClient());
  EXPECT_FALSE(PassesToServer());
}

TEST_P(LateRestoreTest, HandshakeCompletesAfterTheRecordArrives) {
  SendSynBeforeRestore(-1h);
  FinishRestore();
  ASSERT_TRUE(PassesToServer(packet::kTcpSyn | packet::kTcpAck));
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  EXPECT_FALSE(PassesToClient());
}

TEST_P(LateRestoreTest, StraySynDoesNotDisplaceTheRecord) {
  SendSynBeforeRestore(0s);
  FinishRestore();
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  EXPECT_TRUE(PassesToClient());
}

class SameHostBackupTest : public RecoveryTest {};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(SameHostBackupTest, scenario.is_same_host && !scenario.is_ipv6);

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

class TwoHostRecoveryTest : public RecoveryTest {};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(TwoHostRecoveryTest, !scenario.is_same_host);

TEST_P(TwoHostRecoveryTest, EitherEndRebuildsFromTheOtherWhoeverSpeaksFirst) {
  LoseBackupTraffic();
  AllowReverse();
  ASSERT_TRUE(Connect());
  for (const Duration delay : {0s, 2s}) {
    for (const Vm* wiped : {&client, &server}) {
      for (const bool is_server_first : {false, true}) {
        WipeAndStart({wiped->host_index});
        fleet.Run(delay);
        EXPECT_TRUE(is_server_first ? PassesToClient() : PassesToServer());
        EXPECT_TRUE(is_server_first ? PassesToServer() : PassesToClient());
        EXPECT_EQ(ListConnections(wiped->host_index).at(0).initiator_port, PortId{client.port});
      }
    }
  }
}

TEST_P(TwoHostRecoveryTest, GuessDoesNotReviveADeniedConnection) {
  LoseBackupTraffic();
  ASSERT_TRUE(Connect());
  AllowReverse();
  Revoke();
  WipeAndStart({server.host_index});
  fleet.Run(2s);
  EXPECT_FALSE(PassesToClient());
  EXPECT_FALSE(PassesToClient());
}

TEST_P(TwoHostRecoveryTest, StaleEntryOfTheOppositeOrientationYields) {
  LoseBackupTraffic();
  ASSERT_TRUE(Connect());
  const Bytes old_file = fleet.CopyStateFile(client.host_index);
  fleet.Run(200s);
  AllowReverse();
  Revoke();
  ASSERT_TRUE(PassesToClient(packet::kTcpSyn) && PassesToServer(packet::kTcpSyn | packet::kTcpAck));
  fleet.Wipe(client.host_index, old_file);
  fleet.Start(client.host_index);
  EXPECT_TRUE(PassesToServer());
  EXPECT_TRUE(PassesToClient());
}

TEST_P(TwoHostRecoveryTest, SimultaneousOpenConverges) {
  AllowReverse();
  for (const uint8_t flags : {packet::kTcpSyn, uint8_t{packet::kTcpSyn | packet::kTcpAck}, packet::kTcpAck}) {
    Send(client, Build(client, server, {kClientPort, kServerPort, flags}));
    Send(server, Build(server, client, {kServerPort, kClientPort, flags}));
    fleet.Run(30ms);
    // The end that becomes the responder gets no SYN-ACK; the ACK completes its handshake.
    EXPECT_EQ(fleet.TakeDeliveries().size(), GetParam().is_tcp && flags == (packet::kTcpSyn | packet::kTcpAck) ? 1 : 2);
  }
  EXPECT_EQ(ListConnections(0).at(0).initiator_port, ListConnections(1).at(0).initiator_port);
}

TEST_P(TwoHostRecoveryTest, RestartWhileCutOffKeepsAConnectionThatOnlyAStampAllows) {
  Revoke();
  fleet.SetRelay(server.host_index, false);
  Allow();
  ASSERT_TRUE(Connect());
  fleet.Kill(server.host_index);
  fleet.Start(server.host_index);
  EXPECT_TRUE(PassesToClient());
  EXPECT_TRUE(PassesToServer());
}

TEST_P(TwoHostRecoveryTest, OldHostRedirectsUntilACutOffPeerLearnsTheNewOne) {
  ASSERT_TRUE(Connect());
  fleet.SetRelay(client.host_index, false);
  Migrate(server, 2);
  fleet.Commit(1, {server.PutPort()});
  EXPECT_TRUE(PassesToServer());
  EXPECT_EQ(fleet.GetDatapath(1).GetCounters().redirected_packets, 1);
  EXPECT_TRUE(PassesToClient());
  fleet.Kill(1);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(TwoHostRecoveryTest, CutOffHostStopsSpeakingForAPortThatHasLeft) {
  ASSERT_TRUE(Connect());
  const Vm old_client = client;
  const Bytes request = Build(client, server, {kClientPort, kServerPort});
  fleet.SetRelay(old_client.host_index, false);
  Migrate(client, 2);
  fleet.Commit(1, {client.PutPort()});
  EXPECT_TRUE(Passes(old_client, server, request));
  fleet.Run(lease::kEnforcementDeadline);
  EXPECT_FALSE(Passes(old_client, server, request));
  EXPECT_EQ(CountDrops(DropReason::kFormerHost), 1);
  WipeAndStart({old_client.host_index});
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(Passes(old_client, server, request));
  EXPECT_TRUE(PassesToServer());
}

TEST_P(TwoHostRecoveryTest, PacketWaitsForANewHostThatLags) {
  ASSERT_TRUE(Connect());
  fleet.SetRelay(2, false);
  Migrate(server, 2);
  fleet.Commit(1, {server.PutPort()});
  ASSERT_FALSE(PassesToServer());
  fleet.SetRelay(2, true);
  fleet.Run(30ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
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
    const BackupPlacement placement = PlaceBackups(owner, pointers);
    for (const Endpoint target : std::span(placement.candidates).first(kBackupCount)) {
      const size_t index = target.address - GetTunnelAddress(0).address;
      machines.insert(hosts[index].machine);
      ++loads[index];
    }
    EXPECT_EQ(machines.size(), 1 + kBackupCount);
  }
  EXPECT_LE(std::ranges::max(loads), 10);
}

}  // namespace
}  // namespace epochwall::datapath::testing
