// Restarts, wipes and migrations that coincide with a cut-off host, an edit or a handshake.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpSyn;

bool IsPush(MessageType type, const TunnelSend&) { return type == MessageType::kPush; }

EPOCHWALL_FLEET_SUITE(CombinedFaultTest, true);

TEST_P(CombinedFaultTest, ConnectionDeniedDuringAWipeStaysDenied) {
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  fleet.Wipe(server.host_index);
  AllowReverse();
  Revoke();
  fleet.Start(server.host_index);
  for (int count = 0; count < 100; ++count) EXPECT_FALSE(PassesToClient());
  ExpectOpener(client);
}

TEST_P(CombinedFaultTest, ReplicasSurviveARestartOfTheirHolders) {
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  for (size_t index = 0; index < kHostCount; ++index) fleet.Kill(index);
  WipeAndStart({client.host_index, server.host_index});
  fleet.Run(10s);
  for (size_t index = 0; index < kHostCount; ++index) {
    if (!fleet.GetHost(index).datapath) fleet.Start(index);
  }
  fleet.Run(1s);
  ExpectOpener(client);
}

TEST_P(CombinedFaultTest, RestartsDoNotGrowAHoldersTable) {
  ConnectMany(2000);
  const auto restart_and_measure = [&] {
    for (int count = 0; count < 5; ++count) {
      Restart(client.host_index);
      fleet.Run(2s);
    }
    return fleet.CopyTable(ListHolders(client.host_index)[0]).size();
  };
  const size_t first_size = restart_and_measure();
  EXPECT_EQ(restart_and_measure(), first_size);
}

TEST_P(CombinedFaultTest, HostRestoresAPortThatLeftAndReturnedWhileItWasCutOff) {
  AllowReverse();
  ASSERT_TRUE(ConnectInReverse());
  const size_t first_server_host = server.host_index;
  fleet.SetRelay(0, false);
  Migrate(client, 2);
  Migrate(server, 3);
  fleet.Run(3s);
  DeleteConnections({2, 3});
  ASSERT_TRUE(Connect());
  Migrate(client, 0);
  Migrate(server, first_server_host);
  fleet.SetRelay(0, true);
  ExpectOpener(client);
}

TEST_P(CombinedFaultTest, ConnectionThatALaggingPreviousHostOpensContinuesAtTheNewOne) {
  const size_t first_server_host = server.host_index;
  for (const size_t index : {0, 1}) fleet.SetRelay(index, false);
  CutTunnels({2, 3, 4});  // Or the new hosts would announce their bindings.
  Migrate(client, 2);
  Migrate(server, 3);
  client.host_index = 0;
  server.host_index = first_server_host;
  // Within one host an open waits for two holders. Between hosts it does so only once they are late.
  ASSERT_EQ(Connect(), !GetParam().is_same_host);
  if (GetParam().is_same_host) return;
  fleet.Run(1s);
  for (const size_t index : {0, 1}) fleet.SetRelay(index, true);
  CutTunnels({});
  client.host_index = 2;
  server.host_index = 3;
  fleet.Run(3s);
  ExpectOpener(client);
}

EPOCHWALL_FLEET_SUITE(HolderFaultTest, scenario.is_same_host);

TEST_P(HolderFaultTest, ReplacementOfADrainingHolderIsFilled) {
  ASSERT_TRUE(Connect());
  const std::vector<size_t> holders = ListHolders(0);
  fleet.Commit(0, {PutHost(holders[0], true)});
  fleet.Run(3s);
  WipeAndStart({0, holders[0], holders[1], holders[2]});
  ExpectOpener(client);
}

TEST_P(HolderFaultTest, ReplacementOfADeadHolderIsFilled) {
  ASSERT_TRUE(Connect());
  const std::vector<size_t> holders = ListHolders(0);
  fleet.Kill(holders[0]);
  for (int minute = 0; minute < 6; ++minute) {
    fleet.Run(1min);
    ASSERT_TRUE(PassesToClient() && PassesToServer());
  }
  WipeAndStart({0, holders[0], holders[1], holders[2]});
  ExpectOpener(client);
}

TEST_P(HolderFaultTest, WipedHolderReportsMissingReplicasUntilItIsFilled) {
  ASSERT_TRUE(Connect());
  fleet.Run(1s);
  const size_t holder = ListHolders(0)[0];
  CutTunnels({holder});
  WipeAndStart({holder});
  fleet.Run(100ms);
  EXPECT_GT(fleet.GetDatapath(holder).GetStatus().missing_replica_count, 0);
  CutTunnels({});
  fleet.Run(1s);
  EXPECT_EQ(fleet.GetDatapath(holder).GetStatus().missing_replica_count, 0);
}

EPOCHWALL_FLEET_SUITE(TwoHostFaultTest, !scenario.is_same_host);

TEST_P(TwoHostFaultTest, RestartWhileCutOffKeepsAConnectionThatOnlyAStampAllows) {
  Revoke();
  fleet.SetRelay(server.host_index, false);
  Allow();
  ASSERT_TRUE(Connect());
  Restart(server.host_index);
  EXPECT_TRUE(PassesToClient());
  EXPECT_TRUE(PassesToServer());
}

TEST_P(TwoHostFaultTest, CutOffEndReceivesFromAnEndWithoutAnEntry) {
  LoseMessages(IsPush);
  ASSERT_TRUE(Connect());
  fleet.SetRelay(client.host_index, false);
  Allow();
  WipeAndStart({server.host_index});
  fleet.Run(3s);
  ASSERT_EQ(CountEntries(), 1);
  EXPECT_TRUE(PassesToClient());
  EXPECT_TRUE(PassesToServer());
}

TEST_P(TwoHostFaultTest, CutOffEndWithoutAnEntryKeepsItsConnection) {
  for (const Vm* const wiped : {&client, &server}) {
    DeleteConnections({0, 1});
    fleet.Run(10s);  // Until no holder is late.
    LoseMessages(IsPush);
    ASSERT_TRUE(Connect());
    fleet.Wipe(wiped->host_index);
    fleet.Run(5ms);
    CutTunnels({});
    fleet.Start(wiped->host_index);
    AllowReverse();
    fleet.Run(1s);
    ASSERT_EQ(CountEntries(), 1);
    fleet.SetRelay(wiped->host_index, false);
    Allow();
    fleet.Run(3s);
    EXPECT_TRUE(PassesToClient()) << "wiped host " << wiped->host_index;
    EXPECT_TRUE(PassesToServer()) << "wiped host " << wiped->host_index;
    fleet.SetRelay(wiped->host_index, true);
  }
}

TEST_P(TwoHostFaultTest, PreviousHostRedirectsUntilACutOffPeerLearnsTheNewOne) {
  ASSERT_TRUE(Connect());
  fleet.SetRelay(client.host_index, false);
  Migrate(server, 2);
  EXPECT_TRUE(PassesToServer());
  EXPECT_EQ(fleet.GetDatapath(1).GetCounters().redirected_packets, 1);
  EXPECT_TRUE(PassesToClient());
  fleet.Kill(1);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(TwoHostFaultTest, CutOffPeerFindsAMigratedPortAgainAfterARestart) {
  ASSERT_TRUE(Connect());
  fleet.SetRelay(client.host_index, false);
  Migrate(server, 2);
  fleet.Run(10s);
  ASSERT_TRUE(PassesToServer());
  fleet.Kill(1);
  Restart(client.host_index);
  fleet.Run(3s);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(TwoHostFaultTest, LaggingHostsDoNotRedirectAPortThatIsComingBack) {
  ASSERT_TRUE(Connect());
  Migrate(server, 2);
  ASSERT_TRUE(PassesToServer());
  for (const size_t index : {1, 2}) fleet.SetRelay(index, false);
  Migrate(server, 1);
  EXPECT_FALSE(PassesToServer());
}

TEST_P(TwoHostFaultTest, PacketWaitsForANewHostThatLags) {
  ASSERT_TRUE(Connect());
  fleet.SetRelay(2, false);
  Migrate(server, 2);
  ASSERT_FALSE(PassesToServer());
  fleet.SetRelay(2, true);
  fleet.Run(30ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
}

EPOCHWALL_FLEET_SUITE(HandshakeFaultTest, scenario.is_tcp);

TEST_P(HandshakeFaultTest, ReversedHandshakeCompletesByRetransmissionAfterAWipe) {
  ASSERT_TRUE(Connect());
  AllowReverse();
  ASSERT_TRUE(PassesToClient(kTcpSyn));
  fleet.Run(100ms);
  WipeAndStart({0, 1});
  EXPECT_FALSE(PassesToServer(kTcpSynAck));
  ASSERT_TRUE(ConnectInReverse());
  ExpectOpener(server);
}

TEST_P(HandshakeFaultTest, ReversedHandshakeCompletesByRetransmissionAfterAMigrationAndSurvivesTheReturn) {
  ASSERT_TRUE(Connect());
  AllowReverse();
  ASSERT_TRUE(PassesToClient(kTcpSyn));
  const size_t first_server_host = server.host_index;
  Migrate(client, 2);
  Migrate(server, 3);
  EXPECT_FALSE(PassesToServer(kTcpSynAck));
  ASSERT_TRUE(ConnectInReverse());
  Migrate(client, 0);
  Migrate(server, first_server_host);
  ExpectOpener(server);
}

TEST_P(HandshakeFaultTest, UndeliveredSynAdmitsNoSegment) {
  Migrate(server, 3);
  fleet.Run(100ms);
  CutTunnels({0});
  ASSERT_FALSE(PassesToServer(kTcpSyn));
  CutTunnels({});
  EXPECT_FALSE(PassesToServer());
  EXPECT_FALSE(PassesToClient(kTcpSynAck));
}

TEST_P(HandshakeFaultTest, StraySynsTakeOneNoteAtEachEndAndExpire) {
  ASSERT_TRUE(Connect());
  for (uint32_t count = 1; count <= 40; ++count) {
    ASSERT_TRUE(Passes(client, server, Build(client, server, {kClientPort, kServerPort, kTcpSyn, count << 26})));
  }
  EXPECT_LE(CountEntries(), 4);
  fleet.Run(135s);
  EXPECT_EQ(CountEntries(), 2);
  ExpectOpener(client);
}

TEST_P(HandshakeFaultTest, DeniedSegmentIsNotKeptForTheNextConnection) {
  ASSERT_TRUE(Connect());
  AllowReverse();
  Revoke();
  fleet.Run(100ms);
  for (const size_t index : {0, 1}) Restart(index);
  ASSERT_FALSE(PassesToServer());
  ASSERT_TRUE(ConnectInReverse());
  fleet.Run(3s);
  EXPECT_TRUE(fleet.TakeDeliveries().empty());
  EXPECT_EQ(CountDrops(DropReason::kConnectionBlocked), 1);
}

}  // namespace
}  // namespace epochwall::datapath::testing
