// Ends and copies that disagree about a connection.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

EPOCHWALL_FLEET_SUITE(TcpRecoveryTest, scenario.is_tcp);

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

TEST_P(TcpRecoveryTest, RepeatedSynDoesNotHideACopyThatSawTheSynAck) {
  ASSERT_TRUE(PassesToServer(packet::kTcpSyn) && PassesToClient(packet::kTcpSyn | packet::kTcpAck));
  fleet.Run(100ms);
  LoseBackupTraffic();
  WipeAndStart({client.host_index, server.host_index});
  ASSERT_TRUE(PassesToServer(packet::kTcpSyn));
  fleet.filter = nullptr;
  fleet.Run(2s);
  EXPECT_TRUE(Passes(client, server, Build(client, server, {kClientPort, kServerPort, packet::kTcpAck, 1 << 20, 0})));
}

// Both ends are wiped, and a reversed SYN comes before their backups do.
class LateRestoreTest : public FleetTest {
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

EPOCHWALL_FLEET_SUITE(UdpRecoveryTest, !scenario.is_tcp);

TEST_P(UdpRecoveryTest, LateRecordRefutesAGuessThatBothEndsAccepted) {
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  AllowReverse();
  LoseBackupTraffic();
  WipeAndStart({client.host_index, server.host_index});
  fleet.Run(2s);
  ASSERT_TRUE(PassesToClient() && PassesToServer());
  fleet.filter = nullptr;
  fleet.Run(2s);
  Revoke();
  EXPECT_FALSE(PassesToClient());
}

TEST_P(UdpRecoveryTest, MirrorFromBeforeAWipeDoesNotAgeLaterEntries) {
  ASSERT_TRUE(Connect(1));
  fleet.Run(400s);
  LoseBackupTraffic();
  WipeAndStart({client.host_index, server.host_index});
  fleet.Run(2s);
  Allow();
  ASSERT_TRUE(Connect());
  fleet.Run(1s);
  for (const size_t index : std::set{client.host_index, server.host_index}) fleet.Kill(index);
  fleet.filter = nullptr;
  for (const size_t index : std::set{client.host_index, server.host_index}) fleet.Start(index);
  fleet.Run(200ms);
  EXPECT_TRUE(PassesToClient());
}

// The second process starts a history of its own. The third continues the first one's, and then finds the second's.
TEST_P(UdpRecoveryTest, MirrorOfAnotherHistoryIsNotAged) {
  const std::set hosts{client.host_index, server.host_index};
  fleet.Run(400s);
  std::map<size_t, Bytes> old_files;
  for (const size_t index : hosts) old_files[index] = fleet.CopyStateFile(index);
  LoseInventories();
  WipeAndStart(hosts);
  fleet.Run(2s);
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  for (const size_t index : hosts) fleet.Wipe(index, old_files[index]);
  for (const size_t index : hosts) fleet.Start(index);
  Allow();
  fleet.Run(1s);
  fleet.filter = nullptr;
  for (const size_t index : hosts) fleet.Kill(index);
  fleet.Run(400s);  // So that the time since the mirror's last push does not limit its age.
  for (const size_t index : hosts) fleet.Start(index);
  fleet.Run(200ms);
  EXPECT_TRUE(PassesToClient());
}

// The second process continues the history from an old file, so its clock is behind. The third continues from a
// recent file, and then finds the second's mirror.
TEST_P(UdpRecoveryTest, MirrorOfAForkedHistoryIsNoOlderThanItsLastPush) {
  const std::set hosts{client.host_index, server.host_index};
  std::array<std::map<size_t, Bytes>, 2> files;
  for (auto& files_by_host : files) {
    for (const size_t index : hosts) files_by_host[index] = fleet.CopyStateFile(index);
    fleet.Run(400s);
  }
  const auto start_with_files = [&](size_t generation) {
    for (const size_t index : hosts) fleet.Wipe(index, files[generation][index]);
    for (const size_t index : hosts) fleet.Start(index);
    Allow();
    fleet.Run(2s);
  };
  LoseInventories();
  start_with_files(0);
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  start_with_files(1);
  fleet.filter = nullptr;
  for (const size_t index : hosts) fleet.Kill(index);
  for (const size_t index : hosts) fleet.Start(index);
  fleet.Run(200ms);
  EXPECT_TRUE(PassesToClient());
}

EPOCHWALL_FLEET_SUITE(TwoHostUdpRecoveryTest, !scenario.is_tcp && !scenario.is_same_host);

TEST_P(TwoHostUdpRecoveryTest, BackupOfAGuessDoesNotReplaceAConfirmedEntry) {
  fleet.filter = [&](const TunnelSend& send) { return send.destination != server.host_index; };
  ASSERT_FALSE(PassesToServer());
  fleet.Run(100ms);
  LoseBackupTraffic();
  fleet.GetHost(client.host_index).wall_clock_error = -1h;
  WipeAndStart({client.host_index});
  Allow();
  fleet.Run(2s);
  ASSERT_TRUE(PassesToServer());
  const conntrack::Table& table = fleet.GetDatapath(client.host_index).GetTable();
  fleet.filter = nullptr;
  fleet.Run(2s);
  for (conntrack::Slot slot = 0; slot < table.GetSlotLimit(); ++slot)
    EXPECT_FALSE(table.IsLive(slot) && table.GetEntry(slot).HasAny(conntrack::Entry::kOpening));
  EXPECT_EQ(table.size(), 1);
}

TEST_P(TwoHostUdpRecoveryTest, GuessOfALaggingHostLosesToTheOneThatItDeferred) {
  AllowReverse();
  LoseBackupTraffic();
  WipeAndStart({server.host_index});
  fleet.Run(100ms);
  fleet.SetRelay(server.host_index, false);
  Allow();
  ASSERT_FALSE(PassesToServer() || PassesToClient());
  fleet.Run(1200ms);
  EXPECT_EQ(ListConnections(client.host_index).at(0).initiator_port, PortId{client.port});
}

EPOCHWALL_FLEET_SUITE(TwoHostRecoveryTest, !scenario.is_same_host);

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

TEST_P(TwoHostRecoveryTest, FirstReplyAfterAWipeLosesWhateverTheClocksSay) {
  LoseBackupTraffic();
  AllowReverse();
  fleet.GetHost(client.host_index).wall_clock_error = 1h;
  ASSERT_TRUE(PassesToServer(packet::kTcpSyn));
  WipeAndStart({server.host_index});
  fleet.Run(2s);
  ASSERT_TRUE(PassesToClient());
  Revoke();
  EXPECT_FALSE(PassesToClient());
}

TEST_P(TwoHostRecoveryTest, ReplyAfterAWipeLosesToAGuessThatWasNeverConfirmed) {
  AllowReverse();
  fleet.GetHost(client.host_index).wall_clock_error = 1h;
  fleet.filter = [&](const TunnelSend& send) { return send.destination != client.host_index; };
  ASSERT_TRUE(PassesToServer(packet::kTcpSyn));
  LoseBackupTraffic();
  WipeAndStart({server.host_index});
  ASSERT_TRUE(Passes(server, client, Build(server, client, {kServerPort, kClientPort, packet::kTcpAck}), 2s));
  EXPECT_EQ(ListConnections(client.host_index).at(0).initiator_port, PortId{client.port});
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

TEST_P(TwoHostRecoveryTest, CutOffEndGetsAStampForAPacketWithoutAnEntry) {
  LoseBackupTraffic();
  ASSERT_TRUE(Connect());
  fleet.SetRelay(client.host_index, false);
  Allow();
  WipeAndStart({server.host_index});
  fleet.Run(3s);
  EXPECT_TRUE(PassesToClient());
}

TEST_P(TwoHostRecoveryTest, NewHostFetchesForAsLongAsTheOldOneOpensConnections) {
  const Vm old_client = client;
  // The old host keeps its lease but does not apply the migration, as before the migration is committed.
  fleet.SetRelay(old_client.host_index, false);
  const Epoch old_epoch = fleet.GetHost(old_client.host_index).store.applied_epoch();
  fleet.GetHost(old_client.host_index).leases.Add(fleet.now(), {old_epoch, fleet.now() + 5s}, lease::Grantor::kRelay);
  Migrate(client, 2);
  fleet.Commit(1, {client.PutPort()});
  fleet.Run(3s);
  Send(old_client, Build(client, server, {kClientPort, kServerPort, packet::kTcpSyn}));
  fleet.Run(500ms);
  EXPECT_EQ(ListConnections(2).size(), 1);
}

TEST_P(TwoHostRecoveryTest, HostFetchesAPortThatLeftAndReturnedUnseen) {
  fleet.SetRelay(0, false);
  Migrate(client, 2);
  fleet.Commit(1, {client.PutPort()});
  ASSERT_TRUE(Connect());
  Migrate(client, 0);
  const Epoch epoch = fleet.Commit(1, {client.PutPort()});
  Fleet::Host& host = fleet.GetHost(0);
  host.datapath->HandlePolicyChange(fleet.GetTime(0),
                                    host.store.Apply(epoch, policy::testing::MakeDeltas(1, {client.PutPort()})));
  fleet.Run(30ms);
  EXPECT_EQ(ListConnections(0).size(), 1);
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

TEST_P(TwoHostRecoveryTest, HostDoesNotRedirectAPortThatIsComingBack) {
  ASSERT_TRUE(Connect());
  Migrate(server, 2);
  fleet.Commit(1, {server.PutPort()});
  ASSERT_TRUE(PassesToServer());
  for (const size_t index : {1, 2}) fleet.SetRelay(index, false);
  Migrate(server, 1);
  fleet.Commit(1, {server.PutPort()});
  EXPECT_FALSE(PassesToServer());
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

}  // namespace
}  // namespace epochwall::datapath::testing
