// Which port, and which tunnel address, a connection's packets go to.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpAck;

// The server shares its address with `preferred`, which receives new connections.
class SharedAddressTest : public FleetTest {
 protected:
  SharedAddressTest() {
    fleet.Commit(
        1, {preferred.PutPort(), preferred.PutRule(kIngress), preferred.PutRule(kEgress), client.PutRule(kIngress)});
  }

  bool ConnectFromPreferred() {
    std::swap(server, preferred);
    const bool is_connected = ConnectInReverse() && PassesToServer();
    std::swap(server, preferred);
    return is_connected;
  }
  void ConnectAndLoseClientEntry() {
    fleet.Run(200ms);
    LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kPush; });
    ASSERT_TRUE(ConnectInReverse());
    WipeAndStart({0});
    CutTunnels({});
    fleet.Run(200ms);
  }
  // The port to which `trace` sends the client's next packet.
  uint64_t TraceOwner() {
    const packet::Tuple tuple = packet::ParseIpPacket(Build(client, server, {kClientPort, kServerPort}))->tuple;
    for (fleet.Run(20ms);; fleet.Run(2ms)) {
      const TraceResult result =
          fleet.GetDatapath(client.host_index).TracePacket(fleet.now(), PortId{client.port}, tuple);
      if (!result.awaits_owners) return ToNumber(result.destination_port);
    }
  }
  void SetPreferredEnabled(bool is_enabled) {
    proto::Change change = preferred.PutPort();
    change.mutable_put_port()->set_disabled(!is_enabled);
    fleet.Commit(1, {change});
  }

  Vm preferred{5, 2, server.address};
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(SharedAddressTest, !scenario.is_ipv6);

TEST_P(SharedAddressTest, RepliesGoToTheOwnerThatOpenedLast) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(ConnectFromPreferred());
    EXPECT_TRUE(ConnectInReverse() && PassesToServer());
  }
}

TEST_P(SharedAddressTest, CurrentOwnerSurvivesAWipeAndAMigration) {
  ASSERT_TRUE(ConnectFromPreferred());
  fleet.Run(200ms);
  ASSERT_TRUE(ConnectInReverse());
  fleet.Run(200ms);
  WipeAndStart({0});
  EXPECT_TRUE(PassesToServer());
  fleet.Run(200ms);
  Migrate(client, 3);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(SharedAddressTest, ConnectionToTheStandbySurvivesAFailback) {
  std::swap(server, preferred);
  ASSERT_TRUE(Connect());
  std::swap(server, preferred);
  SetPreferredEnabled(false);
  ASSERT_TRUE(Connect());
  SetPreferredEnabled(true);
  EXPECT_TRUE(PassesToServer());
}

class SharedTcpAddressTest : public SharedAddressTest {};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(SharedTcpAddressTest, scenario.is_tcp && !scenario.is_ipv6);

TEST_P(SharedTcpAddressTest, LateSynAckOfAnotherOwnerDoesNotTakeTheConnection) {
  ASSERT_TRUE(Passes(client, preferred, Build(client, preferred, {kClientPort, kServerPort, packet::kTcpSyn})));
  SetPreferredEnabled(false);
  ASSERT_TRUE(Connect());
  SetPreferredEnabled(true);
  EXPECT_FALSE(Passes(preferred, client, Build(preferred, client, {kServerPort, kClientPort, kTcpSynAck, 7, 1})));
  EXPECT_TRUE(PassesToServer());
}

TEST_P(SharedTcpAddressTest, SegmentWithoutAConnectionIsOneDrop) {
  const Vm standby{100, 3, server.address};
  fleet.Commit(1, {standby.PutPort(), standby.PutRule(kIngress)});
  fleet.Run(200ms);
  const Bytes segment = Build(client, server, {kClientPort, kServerPort, kTcpAck, 1, 1});
  EXPECT_FALSE(Passes(client, server, segment));
  EXPECT_EQ(CountDrops(DropReason::kNoConnection), 1);
  fleet.Commit(1, {preferred.DeleteRule(kIngress), preferred.DeleteRule(kEgress)});
  EXPECT_FALSE(Passes(client, server, segment));
  EXPECT_EQ(CountDrops(DropReason::kNoConnection), 2);
}

TEST_P(SharedAddressTest, PacketWaitsForItsEntryAlthoughThePreferredOwnerDeniesIt) {
  fleet.Commit(1, {preferred.DeleteRule(kIngress), preferred.DeleteRule(kEgress)});
  ASSERT_TRUE(ConnectInReverse());
  fleet.Run(200ms);
  WipeAndStart({0});
  EXPECT_TRUE(PassesToServer());
}

class LostOwnerTest : public SharedAddressTest {};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(LostOwnerTest, !scenario.is_same_host);

TEST_P(LostOwnerTest, RepliesReachTheOwnerThatRetainsTheConnection) {
  ConnectAndLoseClientEntry();
  ASSERT_TRUE(ListConnections(0).empty());
  EXPECT_TRUE(PassesToServer());
  EXPECT_TRUE(PassesToClient());
  const uint64_t drop_count = CountDrops(DropReason::kNoConnection);
  EXPECT_TRUE(PassesToServer() && PassesToServer());
  EXPECT_EQ(CountDrops(DropReason::kNoConnection), drop_count);
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  EXPECT_FALSE(PassesToServer() || PassesToClient());
}

TEST_P(LostOwnerTest, SegmentThatOneOwnerReceivesIsNoDrop) {
  if (!GetParam().is_tcp) return;
  fleet.Commit(1, {Vm{100, 3, server.address}.PutPort()});
  ASSERT_TRUE(ConnectInReverse());
  fleet.Run(200ms);
  WipeAndStart({server.host_index});
  fleet.Run(200ms);
  DeleteConnections({client.host_index});
  // With a silent owner and distant numbers, the answers select no owner.
  fleet.Kill(3);
  const uint32_t distant = sequence + (1U << 29);
  EXPECT_TRUE(
      Passes(client, server, Build(client, server, {kClientPort, kServerPort, kTcpAck, distant, distant}), 400ms));
  EXPECT_EQ(CountDrops(DropReason::kNoConnection), 0);
}

TEST_P(LostOwnerTest, TraceNamesTheOwnerThatRetainsTheConnection) {
  EXPECT_EQ(TraceOwner(), preferred.port);
  ASSERT_TRUE(Passes(preferred, client, Build(preferred, client, {kServerPort, kClientPort, packet::kTcpSyn, 0})));
  ASSERT_TRUE(Passes(client, preferred, Build(client, preferred, {kClientPort, kServerPort, kTcpSynAck, 0, 1})));
  fleet.Run(2s);
  ConnectAndLoseClientEntry();
  EXPECT_EQ(TraceOwner(), server.port);
  ASSERT_TRUE(PassesToServer());
  EXPECT_EQ(TraceOwner(), server.port);
  DeleteConnections({client.host_index, server.host_index});
  EXPECT_EQ(TraceOwner(), preferred.port);
}

TEST_P(LostOwnerTest, RestoredEntryOfThePreviousOwnerDoesNotTakeTheReplies) {
  ASSERT_TRUE(ConnectFromPreferred());
  Revoke();
  ConnectAndLoseClientEntry();
  EXPECT_TRUE(PassesToClient() && PassesToServer() && PassesToServer());
}

TEST_P(LostOwnerTest, FirstReplyReachesTheOwnerWhoseEntryWasNotReplicated) {
  ASSERT_TRUE(Passes(preferred, client, Build(preferred, client, {kServerPort, kClientPort, packet::kTcpSyn, 0})));
  ASSERT_TRUE(Passes(client, preferred, Build(client, preferred, {kClientPort, kServerPort, kTcpSynAck, 0, 1})));
  ConnectAndLoseClientEntry();
  EXPECT_TRUE(PassesToServer());
}

TEST_P(LostOwnerTest, RepliesStayWithTheOwnerAfterARestartAndWhileItSendsNothing) {
  ConnectAndLoseClientEntry();
  fleet.Commit(1, {client.DeleteRule(kEgress)});  // No reply creates an entry.
  ASSERT_TRUE(PassesToClient());
  Restart(client.host_index);
  for (int count = 0; count < 8; ++count) {
    fleet.Run(100s);
    EXPECT_TRUE(PassesToServer());
  }
}

TEST_P(LostOwnerTest, NewConnectionWithAnotherOwnerTakesTheReplies) {
  ConnectAndLoseClientEntry();
  ASSERT_TRUE(PassesToClient());
  ASSERT_TRUE(ConnectFromPreferred());
  if (!GetParam().is_tcp) return;
  ASSERT_TRUE(Passes(server, client, Build(server, client, {kServerPort, kClientPort, kTcpAck, 7, 8})));
  EXPECT_TRUE(
      Passes(client, preferred, Build(client, server, {kClientPort, kServerPort, kTcpAck, sequence, sequence})));
}

TEST_P(LostOwnerTest, PreviousOwnerDoesNotRegainAFlowWhoseHintIsLost) {
  if (GetParam().is_tcp) return;
  ConnectAndLoseClientEntry();
  fleet.Commit(1, {client.DeleteRule(kEgress)});  // No reply creates an entry.
  ASSERT_TRUE(ConnectFromPreferred());
  ASSERT_TRUE(PassesToClient() && PassesToServer());
  Restart(client.host_index);
  for (int count = 0; count < 4; ++count) {
    fleet.Run(70s);
    EXPECT_TRUE(PassesToServer());
  }
}

TEST_P(LostOwnerTest, RepliesReachTheLastOfManyOwners) {
  for (uint32_t port = 100; port < 140; ++port) fleet.Commit(1, {Vm{port, 3, server.address}.PutPort()});
  ConnectAndLoseClientEntry();
  EXPECT_TRUE(PassesToServer());
}

TEST_P(LostOwnerTest, RepliesReachAnOwnerInAnyBatchOfAQuery) {
  constexpr uint32_t kOwnerCount = 2100;
  std::vector<proto::Change> changes;
  changes.reserve(kOwnerCount);
  for (uint32_t index = 0; index < kOwnerCount; ++index)
    changes.push_back(Vm{1000 + index, 3, server.address}.PutPort());
  fleet.Commit(1, changes);
  for (const uint32_t index : {0U, kOwnerCount / 2, kOwnerCount - 1}) {
    server = {1000 + index, 3, server.address};
    fleet.Commit(1, {server.PutRule(kEgress), client.DeleteRule(kEgress)});
    ASSERT_TRUE(ConnectInReverse());
    DeleteConnections({client.host_index});
    EXPECT_TRUE(PassesToServer());
    DeleteConnections({client.host_index, server.host_index});
    fleet.Run(300ms);
  }
}

class EntryLossTest : public SharedAddressTest {};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(EntryLossTest, !scenario.is_tcp && !scenario.is_same_host);

TEST_P(EntryLossTest, PortThatHasLostNothingWaitsForNoOwner) {
  fleet.Run(200ms);
  fleet.Kill(server.host_index);
  EXPECT_TRUE(Passes(client, preferred, Build(client, server, {1, kServerPort}), 10ms));
  Restart(client.host_index);
  fleet.Run(200ms);
  EXPECT_TRUE(Passes(client, preferred, Build(client, server, {2, kServerPort}), 10ms));
}

TEST_P(EntryLossTest, OwnersAreAskedIfARestartLosesAHint) {
  ConnectAndLoseClientEntry();
  for (int count = 0; count < 8; ++count) {
    fleet.Run(100s);
    ASSERT_TRUE(PassesToClient());
  }
  Restart(client.host_index);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(EntryLossTest, OwnersAreAskedIfARestartFollowsAWipe) {
  ConnectAndLoseClientEntry();
  Restart(client.host_index);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(EntryLossTest, OwnersAreAskedIfARestartFollowsADeletion) {
  ASSERT_TRUE(ConnectInReverse());
  DeleteConnections({client.host_index});
  Restart(client.host_index);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(EntryLossTest, OwnersAreAskedAfterAMigration) {
  ASSERT_TRUE(ConnectInReverse());
  DeleteConnections({client.host_index});
  fleet.Run(200ms);
  Migrate(client, 3);
  EXPECT_TRUE(PassesToServer());
}

class SharedUdpAddressTest : public SharedAddressTest {
 protected:
  // After a wipe, the client's switch asks the owners about each new flow.
  SharedUdpAddressTest() {
    WipeAndStart({client.host_index});
    fleet.Run(200ms);
  }
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(SharedUdpAddressTest, !scenario.is_tcp && !scenario.is_ipv6);

TEST_P(SharedUdpAddressTest, EnablingTheStandbyDoesNotMoveAOneWayFlow) {
  const Bytes datagram = Build(client, server, {kClientPort, kServerPort});
  ASSERT_TRUE(Passes(client, preferred, datagram));
  for (int round = 0; round < 2; ++round) {
    for (const bool is_enabled : {false, true}) {
      SetPreferredEnabled(is_enabled);
      EXPECT_TRUE(Passes(client, server, datagram));
    }
    std::swap(server, preferred);
  }
}

TEST_P(SharedUdpAddressTest, LaggingHolderDoesNotMoveAFlow) {
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(ConnectInReverse() && ConnectFromPreferred());
    fleet.Run(200ms);
    LoseMessages([lagging_holder = ListHolders(0).at(index)](MessageType type, const TunnelSend& send) {
      return type == MessageType::kPush && send.destination == lagging_holder;
    });
    ASSERT_TRUE(ConnectInReverse());
    fleet.Run(200ms);
    WipeAndStart({0});
    CutTunnels({});
    fleet.Run(1s);
    EXPECT_TRUE(PassesToServer() && PassesToServer());
  }
}

TEST_P(SharedUdpAddressTest, DeadStandbyDelaysNewFlowsBrieflyAndOnlyAfterALoss) {
  const auto opens_within = [&](uint16_t client_port, Duration timeout) {
    return Passes(client, server, Build(client, server, {client_port, kServerPort}), timeout);
  };
  const Vm standby{20, 3, server.address};
  SetPreferredEnabled(false);
  fleet.Commit(1, {standby.PutPort()});
  fleet.Kill(standby.host_index);
  EXPECT_TRUE(opens_within(1, 300ms));
  EXPECT_TRUE(opens_within(2, 50ms));
  fleet.Run(400s);
  EXPECT_TRUE(opens_within(3, 10ms));
}

TEST_P(SharedUdpAddressTest, BurstOfNewFlowsLeavesFewQueriesUnanswered) {
  constexpr uint16_t kFlowCount = 1000;
  for (uint32_t port = 100; port < 115; ++port) fleet.Commit(1, {Vm{port, 3, server.address}.PutPort()});
  size_t message_bytes = 0;
  fleet.filter = [&](const TunnelSend& send) {
    if (send.source == client.host_index && !packet::HasInnerPacket(send.bytes)) message_bytes += send.bytes.size();
    return send.source == client.host_index;
  };
  for (uint16_t port = 0; port < kFlowCount; ++port) Send(client, Build(client, server, {port, kServerPort}));
  fleet.Run(10ms);
  EXPECT_LT(message_bytes, 500'000);
  CutTunnels({});
  fleet.Run(200ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), kFlowCount);
}

TEST_P(SharedUdpAddressTest, ManySilentOwnersDropNoNewFlow) {
  constexpr uint16_t kFlowCount = 1000;
  std::vector<proto::Change> changes(300);
  for (uint32_t index = 0; index < changes.size(); ++index)
    changes[index] = Vm{1000 + index, 3, server.address}.PutPort();
  fleet.Commit(1, changes);
  fleet.Kill(3);
  for (uint16_t port = 0; port < kFlowCount; ++port) Send(client, Build(client, server, {port, kServerPort}));
  fleet.Run(2500ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), kFlowCount);
}

TEST_P(SharedUdpAddressTest, HintDoesNotOutliveTheOwnersEntry) {
  SetPreferredEnabled(false);
  ASSERT_TRUE(Connect());
  SetPreferredEnabled(true);
  Revoke();
  fleet.Run(200ms);
  const Bytes datagram = Build(client, server, {kClientPort, kServerPort});
  DeleteConnections({client.host_index});
  fleet.Run(9s);  // The server's switch has missed the deletion.
  ASSERT_EQ(Passes(client, preferred, datagram), GetParam().is_same_host);
  DeleteConnections({server.host_index});
  fleet.Run(250ms);
  EXPECT_TRUE(Passes(client, preferred, datagram));
}

TEST_P(SharedUdpAddressTest, FlowThatSendsDuringItsDeletionMovesToThePreferredOwner) {
  SetPreferredEnabled(false);
  ASSERT_TRUE(Connect());
  SetPreferredEnabled(true);
  const Bytes datagram = Build(client, server, {kClientPort, kServerPort});
  DeleteConnections({client.host_index});
  EXPECT_TRUE(Passes(client, preferred, datagram));
  if (GetParam().is_same_host) return;
  ASSERT_TRUE(PassesToClient());
  EXPECT_TRUE(Passes(client, preferred, datagram));
  DeleteConnections({server.host_index});
  fleet.Run(10s);
  EXPECT_TRUE(Passes(client, preferred, datagram));
}

TEST_P(SharedUdpAddressTest, DeletedFlowLeavesTheStandbyDespiteARestart) {
  SetPreferredEnabled(false);
  ASSERT_TRUE(Connect());
  SetPreferredEnabled(true);
  fleet.Run(20s);
  DeleteConnections({client.host_index});
  Restart(client.host_index);
  fleet.Run(6s);
  EXPECT_TRUE(Passes(client, preferred, Build(client, server, {kClientPort, kServerPort})));
}

class ReusedTupleTest : public SharedAddressTest {
 protected:
  // Both VMs start at `initial_sequence`.
  void ConnectFrom(const Vm& owner, uint32_t initial_sequence) {
    ASSERT_TRUE(
        Passes(owner, client, Build(owner, client, {kServerPort, kClientPort, packet::kTcpSyn, initial_sequence})));
    ASSERT_TRUE(
        Passes(client, owner,
               Build(client, owner, {kClientPort, kServerPort, kTcpSynAck, initial_sequence, initial_sequence + 1})));
    ASSERT_TRUE(PassesFrom(owner, initial_sequence + 1));
    fleet.Run(100ms);
  }
  bool PassesFrom(const Vm& owner, uint32_t number, uint8_t flags = kTcpAck) {
    return Passes(owner, client, Build(owner, client, {kServerPort, kClientPort, flags, number, number}));
  }
  bool PassesTo(const Vm& owner, uint32_t number, uint8_t flags = kTcpAck) {
    return Passes(client, owner, Build(client, owner, {kClientPort, kServerPort, flags, number, number}));
  }
  void DeletePreferred() {
    proto::Change change;
    change.set_delete_port(preferred.port);
    fleet.Commit(1, {change});
  }
  void ReconnectAndWipe(const std::set<size_t>& lagging_holders) {
    ConnectFrom(server, 100'000'000);
    ConnectFrom(preferred, 200'000'000);
    LoseMessages([&](MessageType type, const TunnelSend& send) {
      return type == MessageType::kPush && lagging_holders.contains(send.destination);
    });
    ConnectFrom(server, 300'000'000);
    WipeAndStart({0});
    CutTunnels({});
  }
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(ReusedTupleTest, scenario.is_tcp && !scenario.is_same_host);

TEST_P(ReusedTupleTest, LaggingHolderDoesNotRestoreThePreviousOwner) {
  for (size_t index = 0; index < 3; ++index) {
    ReconnectAndWipe({ListHolders(0).at(index)});
    EXPECT_TRUE(PassesTo(server, 300'000'001));
    fleet.Run(1s);
    EXPECT_TRUE(PassesTo(server, 300'000'001));
  }
}

TEST_P(ReusedTupleTest, CurrentOwnerRegainsTheRepliesIfEveryHolderLagged) {
  ReconnectAndWipe({1, 2, 3, 4});
  fleet.Run(1s);
  EXPECT_TRUE(PassesFrom(server, 300'000'001) && PassesTo(server, 300'000'001));
  EXPECT_TRUE(PassesFrom(server, 400'000'000) && PassesTo(server, 400'000'000));
}

TEST_P(ReusedTupleTest, IcmpErrorReachesTheCurrentOwnerIfEveryHolderLagged) {
  ReconnectAndWipe({1, 2, 3, 4});
  fleet.Run(1s);
  const Bytes segment = Build(server, client, {kServerPort, kClientPort, kTcpAck, 300'000'001, 300'000'001});
  const Bytes error = client.BuildTo(server).BuildTooBig(1300, segment);
  EXPECT_TRUE(Passes(client, server, error));
  ASSERT_TRUE(Passes(server, client, segment));
  EXPECT_TRUE(Passes(client, server, error));
}

TEST_P(ReusedTupleTest, SegmentWithoutAnEntryDoesNotReachThePreviousOwner) {
  fleet.Run(200ms);
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kPush; });
  ConnectFrom(server, 100'000'000);
  ConnectFrom(preferred, 200'000'000);
  WipeAndStart({0});
  CutTunnels({});
  fleet.Run(1s);
  ASSERT_TRUE(ListConnections(0).empty());
  EXPECT_TRUE(PassesTo(preferred, 200'000'001));
}

TEST_P(ReusedTupleTest, SegmentWithoutAnEntryDoesNotReachARestoredPreviousOwner) {
  ConnectFrom(preferred, 100'000'000);
  ConnectFrom(server, 200'000'000);
  DeleteConnections({client.host_index});
  fleet.Run(200ms);
  WipeAndStart({preferred.host_index});
  fleet.Run(1s);
  EXPECT_TRUE(PassesTo(server, 200'000'001));
}

TEST_P(ReusedTupleTest, SegmentWithoutAnEntryReachesItsOwnerDespiteLargeWindows) {
  ConnectFrom(preferred, 2'000'000'000);
  ConnectFrom(server, 100'000'000);
  DeleteConnections({client.host_index});
  EXPECT_TRUE(PassesTo(server, 150'000'000));
}

TEST_P(ReusedTupleTest, FirstSegmentReachesTheCurrentOwnerIfEveryHolderLagged) {
  ReconnectAndWipe({1, 2, 3, 4});
  fleet.Run(1s);
  EXPECT_TRUE(PassesTo(server, 300'000'001) && PassesTo(server, 300'000'001));
}

TEST_P(ReusedTupleTest, SegmentForADisabledOwnerDoesNotReachThePreviousOwner) {
  ConnectFrom(server, 100'000'000);
  ConnectFrom(preferred, 100'001'000);
  SetPreferredEnabled(false);
  EXPECT_FALSE(PassesTo(server, 100'001'001));
  SetPreferredEnabled(true);
  EXPECT_TRUE(PassesTo(preferred, 100'001'001));
}

TEST_P(ReusedTupleTest, SegmentForADisabledOwnerDoesNotUseThePreviousOwnersEntry) {
  ConnectFrom(server, 100'000'000);
  DeleteConnections({client.host_index});
  ConnectFrom(preferred, 200'000'000);
  SetPreferredEnabled(false);
  EXPECT_FALSE(PassesTo(server, 200'000'001));
}

TEST_P(ReusedTupleTest, SegmentForADisabledOwnerDoesNotReachThePreviousOwnerAfterAMigration) {
  ConnectFrom(server, 100'000'000);
  ConnectFrom(preferred, 100'001'000);
  Migrate(client, 3);
  fleet.Run(1s);
  SetPreferredEnabled(false);
  EXPECT_FALSE(PassesTo(server, 100'001'001));
  SetPreferredEnabled(true);
  EXPECT_TRUE(PassesTo(preferred, 100'001'001));
}

TEST_P(ReusedTupleTest, NoSegmentForADeletedOwnerReachesThePreviousOwner) {
  ConnectFrom(server, 100'000'000);
  ConnectFrom(preferred, 100'001'000);
  DeletePreferred();
  for (const bool is_wiped : {false, true}) {
    if (is_wiped) WipeAndStart({client.host_index});
    fleet.Run(1s);
    EXPECT_FALSE(PassesTo(server, 100'001'001));
    // The client answers the previous owner's FIN with the numbers of the deleted one's connection.
    EXPECT_TRUE(PassesFrom(server, 100'000'001, kTcpAck | packet::kTcpFin));
    EXPECT_FALSE(PassesTo(server, 100'001'001));
    EXPECT_FALSE(PassesTo(server, 100'001'001, kTcpAck | packet::kTcpRst));
  }
  EXPECT_TRUE(PassesTo(server, 100'000'001, packet::kTcpRst));
}

TEST_P(ReusedTupleTest, TraceDoesNotMisrouteASegment) {
  ConnectFrom(preferred, 1000);
  ConnectFrom(server, 200'000'000);
  DeleteConnections({client.host_index});
  TraceOwner();
  EXPECT_TRUE(PassesTo(server, 200'000'001));
}

TEST_P(ReusedTupleTest, TraceNamesTheOwnerWithTheLatestHandshake) {
  for (const uint32_t initial_sequence : {200'000'000, 300'000'000, 400'000'000}) {
    ConnectFrom(preferred, initial_sequence - 50'000'000);
    ConnectFrom(server, initial_sequence);
    fleet.Run(2s);
    ASSERT_TRUE(PassesFrom(preferred, initial_sequence - 50'000'000 + 1));
    DeleteConnections({client.host_index});
    Restart(preferred.host_index);
    EXPECT_EQ(TraceOwner(), server.port);
    std::swap(server, preferred);
  }
}

TEST_P(ReusedTupleTest, ChallengeAckDoesNotReturnTheTupleToThePreviousOwner) {
  ConnectFrom(server, 100'000'000);
  ConnectFrom(preferred, 200'000'000);
  DeletePreferred();
  ASSERT_TRUE(PassesFrom(server, 300'000'000, packet::kTcpSyn));
  EXPECT_TRUE(PassesTo(server, 200'000'001));
  EXPECT_FALSE(PassesTo(server, 200'000'001, kTcpAck | packet::kTcpFin));
  fleet.Run(200s);
  EXPECT_FALSE(PassesTo(server, 200'000'001));
}

TEST_P(ReusedTupleTest, OutdatedMarkDoesNotStallTheOnlyOwnerThatCanReceive) {
  for (const bool is_deleted : {false, true}) {
    SetPreferredEnabled(true);
    ReconnectAndWipe({1, 2, 3, 4});
    is_deleted ? DeletePreferred() : SetPreferredEnabled(false);
    fleet.Run(1s);
    CutTunnels({server.host_index});
    Send(client, Build(client, server, {kClientPort, kServerPort, kTcpAck, 300'000'001, 300'000'001}));
    fleet.Run(1s);
    CutTunnels({});
    EXPECT_TRUE(PassesTo(server, 300'000'001) && PassesTo(server, 300'002'000));
  }
}

TEST_P(ReusedTupleTest, DisputedMarkNeedsNoAnswerFromTheOwner) {
  ReconnectAndWipe({ListHolders(0).front()});
  DeletePreferred();
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kVerdict; });
  fleet.Run(1s);
  EXPECT_TRUE(PassesTo(server, 300'002'000));
}

TEST_P(ReusedTupleTest, PreviousOwnerReconnectsAfterAChallengeAck) {
  ConnectFrom(server, 100'000'000);
  ConnectFrom(preferred, 200'000'000);
  SetPreferredEnabled(false);
  ASSERT_TRUE(Passes(server, client, Build(server, client, {kServerPort, kClientPort, packet::kTcpSyn, 300'000'000})));
  EXPECT_TRUE(PassesTo(server, 200'000'001));
  ConnectFrom(server, 300'000'000);
}

TEST_P(ReusedTupleTest, IcmpErrorReachesTheOwnerWhoseSynItQuotes) {
  ConnectFrom(server, 100'000'000);
  const Bytes syn = Build(preferred, client, {kServerPort, kClientPort, packet::kTcpSyn, 200'000'000});
  ASSERT_TRUE(Passes(preferred, client, syn));
  EXPECT_TRUE(Passes(client, preferred, client.BuildTo(preferred).BuildTooBig(1300, syn)));
}

TEST_P(ReusedTupleTest, IcmpErrorForADeletedOwnerDoesNotReachThePreviousOwner) {
  const auto reaches_previous_owner = [&](uint8_t flags, uint32_t number) {
    const Bytes quoted = Build(server, client, {kServerPort, kClientPort, flags, number, number});
    return Passes(client, server, client.BuildTo(server).BuildTooBig(1300, quoted));
  };
  ConnectFrom(server, 100'000'000);
  ConnectFrom(preferred, 200'000'000);
  DeletePreferred();
  EXPECT_FALSE(reaches_previous_owner(kTcpAck, 200'000'001));
  ASSERT_TRUE(PassesFrom(server, 300'000'000, packet::kTcpSyn));
  EXPECT_TRUE(reaches_previous_owner(packet::kTcpSyn, 300'000'000));
}

TEST_P(ReusedTupleTest, AnswerToASynDoesNotReachThePreviousOwner) {
  const auto reaches_previous_owner = [&](uint8_t flags) {
    return Passes(client, server, Build(client, server, {kClientPort, kServerPort, flags, 0, 101'000'001}));
  };
  ConnectFrom(server, 100'000'000);
  ASSERT_TRUE(PassesFrom(preferred, 101'000'000, packet::kTcpSyn));
  SetPreferredEnabled(false);
  EXPECT_FALSE(reaches_previous_owner(kTcpAck | packet::kTcpRst));
  EXPECT_FALSE(reaches_previous_owner(kTcpSynAck));
  SetPreferredEnabled(true);
  WipeAndStart({client.host_index});  // No replica has the note of the SYN.
  fleet.Run(1s);
  EXPECT_FALSE(reaches_previous_owner(kTcpSynAck));
  ConnectFrom(preferred, 101'000'000);
  DeletePreferred();
  EXPECT_FALSE(reaches_previous_owner(kTcpSynAck));
}

TEST_P(ReusedTupleTest, SynAckReachesTheOwnerWithTheNearestSyn) {
  ASSERT_TRUE(PassesFrom(preferred, 1000, packet::kTcpSyn) && PassesFrom(server, 2000, packet::kTcpSyn));
  EXPECT_TRUE(Passes(client, server, Build(client, server, {kClientPort, kServerPort, kTcpSynAck, 7, 2001})));
}

TEST_P(ReusedTupleTest, RetransmittedSynAckPassesAfterAWipeIfItsOwnerReusedTheTuple) {
  ConnectFrom(server, 100'000'000);
  ConnectFrom(server, 200'000'000);
  WipeAndStart({client.host_index});
  fleet.Run(1s);
  EXPECT_TRUE(
      Passes(client, server, Build(client, server, {kClientPort, kServerPort, kTcpSynAck, 200'000'000, 200'000'001})));
}

TEST_P(ReusedTupleTest, RetransmittedSynAckReachesItsOwnerAfterAWipe) {
  ConnectFrom(preferred, 100'000'000);
  ASSERT_TRUE(PassesFrom(server, 200'000'000, packet::kTcpSyn));
  const Bytes syn_ack = Build(client, server, {kClientPort, kServerPort, kTcpSynAck, 7, 200'000'001});
  ASSERT_TRUE(Passes(client, server, syn_ack));
  fleet.Run(200ms);
  EXPECT_TRUE(Passes(client, server, syn_ack));
  WipeAndStart({client.host_index});
  fleet.Run(1s);
  EXPECT_TRUE(Passes(client, server, syn_ack));
}

TEST_P(ReusedTupleTest, ResetsAndFragmentsWithoutAnEntryReachTheLastOfManyOwners) {
  for (uint32_t port = 100; port < 140; ++port) fleet.Commit(1, {Vm{port, 3, server.address}.PutPort()});
  ConnectFrom(server, 100'000'000);
  DeleteConnections({client.host_index});
  EXPECT_TRUE(
      Passes(client, server, Build(client, server, {kClientPort, kServerPort, packet::kTcpRst, 100'000'001, 0})));
  EXPECT_TRUE(PassesTo(server, 100'000'001, kTcpAck | packet::kTcpRst));
  const std::vector<Bytes> fragments = packet::SplitIntoFragments(
      client.BuildTo(server).BuildTcp({kClientPort, kServerPort, kTcpAck, 100'000'001, 100'000'001}, Bytes(2000)), 1280,
      1);
  for (const Bytes& fragment : fragments) EXPECT_TRUE(Passes(client, server, fragment));
}

TEST_P(ReusedTupleTest, ResetReachesTheCurrentOwnerIfEveryHolderLagged) {
  ReconnectAndWipe({1, 2, 3, 4});
  fleet.Run(1s);
  EXPECT_TRUE(
      Passes(client, server, Build(client, server, {kClientPort, kServerPort, packet::kTcpRst, 300'000'001, 0})));
}

EPOCHWALL_FLEET_SUITE(RoutingTest, !scenario.is_same_host);

TEST_P(RoutingTest, OnlyADatagramFlowMovesToANewOwnerWithALongerPrefix) {
  proto::Change gateway = policy::testing::PutPort(server.port, server.network, GetHostNumber(server.host_index),
                                                   {GetParam().is_ipv6 ? "::/0" : "0.0.0.0/0"}, {server.port});
  gateway.mutable_put_port()->set_udp_address(kVmAddress.ToString());
  fleet.Commit(1, {gateway});
  ASSERT_TRUE(Connect());
  const Vm owner{13, 2, server.address};
  proto::Change disabled = owner.PutPort();
  disabled.mutable_put_port()->set_disabled(true);
  fleet.Commit(1, {disabled, owner.PutRule(kIngress)});
  EXPECT_TRUE(PassesToServer());
  fleet.Commit(1, {owner.PutPort()});
  if (!GetParam().is_tcp) server = owner;
  EXPECT_TRUE(PassesToServer() && PassesToClient() && PassesToServer());
}

TEST_P(RoutingTest, NewTunnelAddressIsUsedAlthoughItsUpdateAlsoEditsTheTenant) {
  ASSERT_TRUE(Connect());
  fleet.SetRelay(0, false);
  fleet.Commit(1, {policy::testing::PutRule(77, 78, kIngress)});
  proto::Change first = PutHost(1);
  proto::Change second = PutHost(4);
  first.mutable_put_host()->mutable_tunnel_address()->swap(*second.mutable_put_host()->mutable_tunnel_address());
  fleet.Commit(0, {first, second});
  fleet.SetRelay(0, true);
  std::vector<size_t> destinations;
  fleet.filter = [&](const TunnelSend& send) {
    if (packet::HasInnerPacket(send.bytes)) destinations.push_back(send.destination);
    return false;
  };
  Send(client, Build(client, server, {kClientPort, kServerPort, kTcpAck}));
  fleet.Run(10ms);
  EXPECT_EQ(destinations, std::vector<size_t>{4});
}

}  // namespace
}  // namespace epochwall::datapath::testing
