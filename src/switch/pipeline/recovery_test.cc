// Restarts, wipes and silent holders.
#include <random>

#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpSyn;

EPOCHWALL_FLEET_SUITE(RecoveryTest, true);

TEST_P(RecoveryTest, SurvivesTheKillOfEverySwitchWithoutCountingDowntime) {
  ASSERT_TRUE(Connect());
  LoseMessages([](MessageType type, const TunnelSend&) { return type >= MessageType::kOpen && !IsFlowMessage(type); });
  for (size_t index = 0; index < kHostCount; ++index) fleet.Kill(index);
  fleet.Run(1h);
  for (size_t index = 0; index < kHostCount; ++index) fleet.Start(index);
  ExpectOpener(client);
  EXPECT_GE(fleet.GetDatapath(client.host_index).GetStatus().attached_entry_count, 1);
}

TEST_P(RecoveryTest, SurvivesTheWipeOfAnyThreeSwitchesAgainAndAgain) {
  ASSERT_TRUE(Connect());
  std::array<size_t, kHostCount> order{0, 1, 2, 3, 4};
  do {
    fleet.Run(100ms);
    WipeAndStart({order[0], order[1], order[2]});
  } while (std::ranges::next_permutation(order).found);
  ExpectOpener(client);
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(RecoveryTest, SurvivesAWipeRightAfterAVmHasSeenTheConnection) {
  if (GetParam().is_tcp) {
    ASSERT_TRUE(PassesToServer(kTcpSyn));
    Send(server, Build(server, client, {kServerPort, kClientPort, kTcpSynAck, 0, 1}));
  } else {
    Send(client, Build(client, server, {kClientPort, kServerPort}));
  }
  for (int count = 0; fleet.TakeDeliveries().empty(); ++count) {
    ASSERT_LT(count, 100);
    fleet.Run(100us);
  }
  CutTunnels({0});
  fleet.Wipe(0);
  fleet.Run(5ms);
  CutTunnels({});
  fleet.Start(0);
  ExpectOpener(client);
}

class HandshakeWipeTest : public FleetTest {
 protected:
  bool PassesSynAck(uint32_t server_sequence, uint32_t acknowledgement) {
    return Passes(server, client,
                  Build(server, client, {kServerPort, kClientPort, kTcpSynAck, server_sequence, acknowledgement}));
  }
  void WipeAndRestore(const Vm& vm) {
    WipeAndStart({vm.host_index});
    fleet.Run(3s);
  }
  // Wipes the switch of `vm` after the SYN-ACK, before it has replicated its entry.
  void WipeAfterSynAck(const Vm& vm) {
    ASSERT_TRUE(PassesToServer(kTcpSyn));
    LoseMessages(
        [](MessageType type, const TunnelSend&) { return type >= MessageType::kOpen && !IsFlowMessage(type); });
    ASSERT_TRUE(PassesSynAck(0, 1));
    fleet.Wipe(vm.host_index);
    CutTunnels({});
    WipeAndRestore(vm);
    ASSERT_EQ(CountEntries(), 1);
  }
  void ExpectOnlyAllowedRetransmissionPasses() {
    EXPECT_FALSE(PassesSynAck(kReversedSequence, kReversedSequence));
    EXPECT_FALSE(Passes(client, server, Build(client, server, {kClientPort, kServerPort, kTcpSynAck, 0, 1})));
    AllowReverse();
    Revoke();
    EXPECT_FALSE(PassesSynAck(0, 1));
    Allow();
    EXPECT_TRUE(PassesSynAck(0, 1));
    ExpectOpener(client);
    EXPECT_EQ(CountEntries(), 1);
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(HandshakeWipeTest, scenario.is_tcp && !scenario.is_same_host);

TEST_P(HandshakeWipeTest, ClientsEntryCarriesARetransmittedSynAck) {
  WipeAfterSynAck(server);
  ExpectOnlyAllowedRetransmissionPasses();
}

TEST_P(HandshakeWipeTest, ServersEntryCarriesARetransmittedSynAck) {
  WipeAfterSynAck(client);
  ExpectOnlyAllowedRetransmissionPasses();
}

TEST_P(HandshakeWipeTest, FirstSynAckNeedsTheSynEntriesOfBothEnds) {
  for (const Vm* vm : {&server, &client}) {
    ASSERT_TRUE(PassesToServer(kTcpSyn));
    WipeAndRestore(*vm);
    EXPECT_FALSE(PassesSynAck(0, 1));
  }
  EXPECT_TRUE(Connect());
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(RecoveryTest, RestartWithTheTableSendsOnlyWhatHoldersLack) {
  ConnectMany(5000);
  fleet.Run(1s);
  ASSERT_TRUE(Connect());
  size_t byte_count = 0;
  fleet.filter = [&](const TunnelSend& send) { return (byte_count += send.bytes.size()) > 0; };
  for (size_t index = 0; index < kHostCount; ++index) Restart(index);
  EXPECT_FALSE(fleet.GetDatapath(0).GetStatus().is_restoring);
  fleet.Run(1s);
  EXPECT_LT(byte_count, 10'000);
  WipeAndStart({0, 1});
  fleet.Run(1s);
  EXPECT_EQ(CountEntries(), 2 * 5001);
}

TEST_P(RecoveryTest, FirstPacketsAfterARestartWaitForAPeerLease) {
  ASSERT_TRUE(Connect());
  fleet.SetRelay(server.host_index, false);
  Restart(server.host_index);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(RecoveryTest, WipedSwitchDoesNothingUntilItReachesARelay) {
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  fleet.SetRelay(server.host_index, false);
  WipeAndStart({server.host_index});
  EXPECT_FALSE(PassesToServer() || PassesToClient());
  EXPECT_TRUE(fleet.GetDatapath(server.host_index).GetStatus().is_restoring);
  fleet.SetRelay(server.host_index, true);
  fleet.Run(30ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 2);
}

TEST_P(RecoveryTest, RestoresEveryEntryUnderLossAndReordering) {
  ConnectMany(3000);
  fleet.filter = [&, random = std::mt19937(1)](const TunnelSend&) mutable {
    fleet.latency = random() % 3000 * 1us;
    return random() % 10 != 0;
  };
  for (int round = 0; round < 3; ++round) {
    fleet.Run(3s);
    WipeAndStart({client.host_index, server.host_index});
  }
  fleet.Run(3s);
  EXPECT_EQ(CountEntries(), 2 * 3000);
}

TEST_P(RecoveryTest, WipedHolderIsFilledSoonAfterPartitionDespiteLostRequests) {
  ASSERT_TRUE(Connect());
  fleet.Run(200ms);
  const size_t holder = std::ranges::max(ListHolders(0));
  CutTunnels({holder});
  WipeAndStart({holder});
  fleet.Run(3s);
  int request_count = 0;
  LoseMessages([&](MessageType type, const TunnelSend& send) {
    return type == MessageType::kFillRequest && send.destination == 0 && ++request_count <= 2;
  });
  fleet.Run(1s);
  EXPECT_TRUE(fleet.GetDatapath(holder).GetTable().FindPartition(PortId{client.port})->header->is_complete);
}

TEST_P(RecoveryTest, EndedConnectionsLeaveTheReplicasAndReturnTheirPages) {
  ConnectMany(2000);
  DeleteConnections({0, 1});
  fleet.Run(20s);
  for (size_t index = 0; index < kHostCount; ++index) {
    for (const auto& [port, partition] : fleet.GetDatapath(index).GetTable().partitions())
      EXPECT_TRUE(partition.pages.empty());
  }
}

TEST_P(RecoveryTest, LongRestoreServesWaitingAndNewConnectionsFirst) {
  ASSERT_TRUE(Connect());
  ConnectMany(20'000);
  fleet.latency = 2ms;
  WipeAndStart({0, 1});
  EXPECT_TRUE(Passes(server, client, Build(server, client, {kServerPort, 19'999})));
  EXPECT_TRUE(Passes(client, server, Build(client, server, {kClientPort + 1, kServerPort, kTcpSyn}), 40ms));
  EXPECT_TRUE(fleet.GetDatapath(0).GetStatus().is_restoring);
  ExpectOpener(client);
}

TEST_P(RecoveryTest, StalledRestoreFailsClosedWhenItsQueueFillsOrItsWaitEnds) {
  ASSERT_TRUE(Connect());
  AllowReverse();
  Revoke();
  fleet.Run(100ms);
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kOpen; });
  WipeAndStart({0, 1});
  const Bytes reply = Build(server, client, {kServerPort, kClientPort});
  for (int count = 0; count < 50'000; ++count) Send(server, reply);
  fleet.Run(1min);
  EXPECT_FALSE(PassesToClient());
  EXPECT_GT(CountDrops(DropReason::kQueueFull), 0);
  EXPECT_EQ(CountDrops(DropReason::kQueueFull) + CountDrops(DropReason::kRestoreTimeout), 50'000);
  CutTunnels({});
  fleet.Run(1s);
  ExpectOpener(client);
}

TEST_P(RecoveryTest, DeniedPacketsDoNotTakeTheRoomOfAllowedOnesDuringARestore) {
  ASSERT_TRUE(Connect());
  const Vm target{16, 2, MakeAddress(3)};
  fleet.Commit(1, {target.PutPort(), target.PutRule(kEgress), client.PutRule(kIngress)});
  fleet.Run(100ms);
  WipeAndStart({0});
  for (uint16_t port = 0; port < 50'000; ++port) Send(client, Build(client, target, {1, port}));
  EXPECT_TRUE(Passes(client, server, Build(client, server, {kClientPort, kServerPort}), 500ms));
}

TEST_P(RecoveryTest, RestoreDelistsOneSilentHolderButWaitsForTwo) {
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  const std::vector<size_t> holders = ListHolders(0);
  CutTunnels({holders[0], holders[1]});
  WipeAndStart({0});
  fleet.Run(5s);
  EXPECT_TRUE(fleet.GetDatapath(0).GetStatus().is_restoring);
  ExpectOpener(client);
  // Only a handshake can do without them, and they stay listed.
  EXPECT_EQ(Passes(client, server, Build(client, server, {1, 2, kTcpSyn}), 3s), GetParam().is_tcp);
  EXPECT_TRUE(fleet.GetDatapath(0).GetStatus().is_restoring);
  CutTunnels({holders[0]});
  fleet.Run(1s);
  EXPECT_TRUE(Connect(kClientPort + 1));
  EXPECT_EQ(std::ranges::count(ListHolders(0), holders[0]), 0);
}

TEST_P(RecoveryTest, StalledRestoreReplicatesWhatItHasRead) {
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  const std::vector<size_t> holders = ListHolders(0);
  fleet.has_controller = false;
  fleet.Kill(holders[0]);
  for (const size_t holder : {holders[1], holders[2]}) {
    WipeAndStart({0, holder});
    fleet.Run(1s);
    EXPECT_TRUE(fleet.GetDatapath(0).GetStatus().is_restoring);
    EXPECT_FALSE(fleet.GetDatapath(holder).GetTable().FindPartition(PortId{client.port})->header->is_complete);
    EXPECT_FALSE(ListConnections(0).empty());
  }
}

TEST_P(RecoveryTest, RestoreReadsCommittedListingsWhileADelistingIsUncommitted) {
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  fleet.max_committed_epoch = fleet.GetHost(0).store.applied_epoch();
  fleet.DelistHost(ListHolders(0)[0]);
  WipeAndStart({0, 1});
  ExpectOpener(client);
  EXPECT_FALSE(Connect(1));
}

TEST_P(RecoveryTest, PortWithoutCompleteReplicasDoesNotDelayDelistingForOthers) {
  fleet.Run(200ms);
  const size_t holder = std::ranges::max(ListHolders(0));
  const Vm unreplicated{13, 0, MakeAddress(3)};
  CutTunnels({0});
  fleet.Commit(1, {unreplicated.PutPort()});
  fleet.Run(100ms);
  WipeAndStart({0});
  CutTunnels({holder});
  fleet.Run(1s);
  EXPECT_TRUE(Connect());
  EXPECT_TRUE(fleet.GetDatapath(0).GetStatus().is_restoring);
  CutTunnels({});
  fleet.Run(1s);
  EXPECT_FALSE(fleet.GetDatapath(0).GetStatus().is_restoring);
}

TEST_P(RecoveryTest, ReversalWaitsForASilentHolderWhoseOldEntryNeverReturns) {
  ASSERT_TRUE(Connect());
  AllowReverse();
  fleet.Run(100ms);
  CutTunnels({ListHolders(0)[0]});
  fleet.has_controller = false;
  DeleteConnections({0, 1});
  EXPECT_FALSE(ConnectInReverse());
  Restart(0);
  EXPECT_FALSE(ConnectInReverse());
  fleet.has_controller = true;
  fleet.Run(1s);
  fleet.TakeDeliveries();
  ASSERT_TRUE(ConnectInReverse());
  fleet.Run(100ms);
  CutTunnels({});
  WipeAndStart({0, 1});
  ExpectOpener(server);
}

TEST_P(RecoveryTest, ReversalDoesNotWaitForAReplacementWhileTwoHoldersAreFilled) {
  ASSERT_TRUE(Connect());
  AllowReverse();
  fleet.Run(100ms);
  const std::vector<size_t> holders = ListHolders(0);
  fleet.Kill(holders[0]);
  LoseMessages([&](MessageType type, const TunnelSend& send) {
    return type == MessageType::kPush && send.source == 0 && std::ranges::count(holders, send.destination) == 0;
  });
  DeleteConnections({0, 1});
  ASSERT_FALSE(ConnectInReverse());
  fleet.Run(270ms);
  EXPECT_EQ(std::ranges::count(ListHolders(0), holders[0]), 0);
}

TEST_P(RecoveryTest, ReplayedMessagesDoNotBringBackAnOldOrientation) {
  std::vector<TunnelSend> history;
  LoseMessages([&](MessageType, const TunnelSend& send) { return history.emplace_back(send).bytes.empty(); });
  ASSERT_TRUE(Connect());
  AllowReverse();
  fleet.Run(100ms);
  WipeAndStart({0, 1});
  fleet.Run(100ms);
  CutTunnels({});
  DeleteConnections({0, 1});
  ASSERT_TRUE(ConnectInReverse());
  for (int round = 0; round < 2; ++round) {
    for (const TunnelSend& send : history) fleet.SendUndetectedDuplicate(send);
    fleet.Run(200ms);
    WipeAndStart({0, 1});
  }
  ExpectOpener(server);
}

TEST_P(RecoveryTest, ConnectionFollowsTheOneEndThatRetainsIt) {
  for (const bool is_initiator_lost : {true, false}) {
    DeleteConnections({0, 1});
    ASSERT_TRUE(Connect());
    for (const size_t index : {0, 1}) {
      fleet.GetDatapath(index).DeleteConnections(fleet.GetTime(), {}, {}, UINT32_MAX, [&](const ConnectionView& view) {
        return view.is_initiator_local == is_initiator_lost;
      });
    }
    ExpectOpener(client);
  }
}

TEST_P(RecoveryTest, ReplacesAHolderThatIsSilentForSecondsOrDrains) {
  const std::vector<size_t> holders = ListHolders(0);
  ASSERT_EQ(holders.size(), 3);
  fleet.Kill(holders[0]);
  fleet.Run(2900ms);
  EXPECT_EQ(ListHolders(0), holders);
  EXPECT_EQ(fleet.GetDatapath(0).GetStatus().missing_replica_count, 1);
  fleet.Run(6s);
  EXPECT_EQ(std::ranges::count(ListHolders(0), holders[0]), 0);
  EXPECT_EQ(fleet.GetDatapath(0).GetStatus().missing_replica_count, 0);
  fleet.Start(holders[0]);
  fleet.Commit(0, {PutHost(holders[1], true)});
  fleet.Run(3s);
  EXPECT_EQ(std::ranges::count(ListHolders(0), holders[1]), 0);
  EXPECT_EQ(ListHolders(0).size(), 3);
}

EPOCHWALL_FLEET_SUITE(UnservedPortTest, !scenario.is_tcp);

TEST_P(UnservedPortTest, FlowDoesNotExpireAfterItsPacketsWereDroppedWithoutPolicy) {
  ASSERT_TRUE(Connect());
  fleet.Run(170s);
  fleet.SetRelay(0, false);
  fleet.RollBackPolicy(0, 1);
  fleet.Start(0);
  EXPECT_FALSE(PassesToServer());
  fleet.Run(3s);
  fleet.SetRelay(0, true);
  fleet.Run(170s);
  EXPECT_FALSE(ListConnections(0).empty());
  // A restart with a current policy cache does not extend the timeout.
  Restart(0);
  fleet.Run(30s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(UnservedPortTest, ReplyThatIsDroppedWithoutPolicySelectsRepliedTimeout) {
  ASSERT_TRUE(PassesToServer());
  fleet.SetRelay(server.host_index, false);
  fleet.RollBackPolicy(server.host_index, 1);
  fleet.Start(server.host_index);
  EXPECT_FALSE(PassesToClient());
  fleet.Run(3s);
  fleet.SetRelay(server.host_index, true);
  fleet.Run(170s);
  EXPECT_EQ(CountEntries(), 1);
  fleet.Run(30s);
  EXPECT_EQ(CountEntries(), 0);
}

EPOCHWALL_FLEET_SUITE(TentativeEntryTest, !scenario.is_tcp && !scenario.is_same_host);

TEST_P(TentativeEntryTest, ConfirmationAfterRestoreIsReplicatedBeforeSameHostDelivery) {
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kConfirmation; });
  ASSERT_TRUE(PassesToServer());
  Migrate(client, server.host_index);
  fleet.Run(500ms);
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kPush; });
  EXPECT_FALSE(PassesToClient());
  CutTunnels({});
  fleet.Run(200ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
}

EPOCHWALL_FLEET_SUITE(SameHostTest, scenario.is_same_host);

TEST_P(SameHostTest, OpenDuringAShortPartitionDoesNotDiscardTheReplicasOfOtherConnections) {
  ASSERT_TRUE(Connect());
  fleet.Run(10s);
  CutTunnels({0});
  Connect(1);
  fleet.Run(700ms);
  EXPECT_GE(ListHolders(0).size(), 2);
  fleet.Wipe(0);
  CutTunnels({});
  fleet.Start(0);
  fleet.Run(1s);
  fleet.TakeDeliveries();
  ExpectOpener(client);
}

TEST_P(SameHostTest, OpenNeedsTwoHolders) {
  const std::vector<size_t> holders = ListHolders(0);
  fleet.has_controller = false;
  fleet.Kill(holders[0]);
  EXPECT_TRUE(Connect(1));
  fleet.Kill(holders[1]);
  EXPECT_FALSE(Connect(2));
  for (size_t index = 1; index < kHostCount; ++index) fleet.Kill(index);
  EXPECT_TRUE(PassesToClient(packet::kTcpAck, 1));
  EXPECT_FALSE(Connect(3));
  fleet.has_controller = true;
  fleet.Run(500ms);
  EXPECT_TRUE(fleet.TakeDeliveries().empty());
  EXPECT_EQ(ListHolders(0), holders);
  for (const size_t holder : {holders[0], holders[1]}) fleet.Start(holder);
  fleet.Run(200ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 2);
}

}  // namespace
}  // namespace epochwall::datapath::testing
