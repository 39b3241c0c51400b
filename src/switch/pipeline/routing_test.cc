// Which port, and which tunnel address, a connection's packets go to.
#include <gtest/gtest-spi.h>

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
  // Only the pin is restored.
  void ConnectAndLoseClientEntry() {
    fleet.Run(200ms);
    ASSERT_TRUE(ConnectInReverse());
    DeleteConnections({client.host_index});
    fleet.Run(200ms);
    WipeAndStart({0});
    fleet.Run(200ms);
  }
  void LosePushesTo(const std::set<size_t>& holders) {
    LoseMessages([holders](MessageType type, const TunnelSend& send) {
      return type == MessageType::kPush && send.source == 0 && holders.contains(send.destination);
    });
  }
  // Whether `destination` receives the packet as soon as `lagging_holders` get pushes again, and not before.
  bool PassesAfterPushes(const Vm& source, const Vm& destination, const Bytes& ip_packet,
                         const std::set<size_t>& lagging_holders) {
    LosePushesTo(lagging_holders);
    EXPECT_FALSE(Passes(source, destination, ip_packet, 100ms));
    CutTunnels({});
    fleet.Run(150ms);
    const std::vector<Delivery> deliveries = fleet.TakeDeliveries();
    return deliveries.size() == 1 && deliveries[0].frame == packet::BuildVmFrame(PortId{destination.port}, ip_packet);
  }
  // Whether `owner` opens a connection only once `lagging_holders` have its pin.
  bool OpensAfterPushes(const Vm& owner, uint32_t initial_sequence, const std::set<size_t>& lagging_holders) {
    const Bytes first = Build(owner, client, {kServerPort, kClientPort, packet::kTcpSyn, initial_sequence});
    if (!GetParam().is_tcp) return PassesAfterPushes(owner, client, first, lagging_holders);
    const Bytes syn_ack = Build(client, owner, {kClientPort, kServerPort, kTcpSynAck, 0, initial_sequence + 1});
    return Passes(owner, client, first) && PassesAfterPushes(client, owner, syn_ack, lagging_holders);
  }
  // The port to which `trace` sends the client's next packet.
  uint64_t TraceOwner() {
    const packet::Tuple tuple = packet::ParseIpPacket(Build(client, server, {kClientPort, kServerPort}))->tuple;
    return ToNumber(
        fleet.GetDatapath(client.host_index).TracePacket(fleet.now(), PortId{client.port}, tuple).destination_port);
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

TEST_P(SharedAddressTest, OnlyATcpConnectionStaysWithTheStandbyAfterAFailback) {
  std::swap(server, preferred);
  ASSERT_TRUE(Connect());
  std::swap(server, preferred);
  SetPreferredEnabled(false);
  sequence = 1000;
  ASSERT_TRUE(Connect());
  SetPreferredEnabled(true);
  if (!GetParam().is_tcp) server = preferred;
  EXPECT_TRUE(PassesToServer() && PassesToClient() && PassesToServer());
}

TEST_P(SharedAddressTest, OpenWaitsForAllHoldersButOne) {
  fleet.Run(200ms);
  const std::vector<size_t> holders = ListHolders(0);
  EXPECT_TRUE(OpensAfterPushes(server, 1000, {holders[0], holders[1]}));
}

TEST_P(SharedAddressTest, OwnerSurvivesAnImmediateWipeBesideALaggingHolder) {
  fleet.Run(200ms);
  LosePushesTo({ListHolders(0).front()});
  ASSERT_TRUE(ConnectInReverse());
  WipeAndStart({0});
  EXPECT_TRUE(PassesToServer());
}

TEST_P(SharedAddressTest, ChangeOfOwnerWaitsForEveryHolder) {
  for (uint32_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(ConnectFromPreferred());
    fleet.Run(200ms);
    ASSERT_TRUE(OpensAfterPushes(server, 1000 + index, {ListHolders(0).at(index)}));
    WipeAndStart({0});
    EXPECT_TRUE(PassesToServer());
    fleet.Run(1s);
    EXPECT_TRUE(PassesToServer());
  }
}

// Each holder has one of the two pins. Whichever the first restore takes, the second must return the later one.
TEST_P(SharedAddressTest, RestoreOverwritesThePinOfAnInterruptedChange) {
  for (uint32_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(ConnectInReverse());
    fleet.Run(200ms);
    LosePushesTo({ListHolders(0).at(index)});
    ASSERT_FALSE(ConnectFromPreferred());
    WipeAndStart({0});
    CutTunnels({});
    ASSERT_TRUE(ConnectInReverse());
    WipeAndStart({0});
    EXPECT_TRUE(PassesToServer());
  }
}

TEST_P(SharedAddressTest, PinOutlivesADeletion) {
  ASSERT_TRUE(ConnectInReverse());
  DeleteConnections({client.host_index});
  fleet.Run(20s);
  EXPECT_EQ(TraceOwner(), server.port);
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
  // Neither a silent owner nor distant numbers matter.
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
  EXPECT_EQ(TraceOwner(), server.port);
}

TEST_P(LostOwnerTest, RestoredEntryOfThePreviousOwnerDoesNotTakeTheReplies) {
  ASSERT_TRUE(ConnectFromPreferred());
  Revoke();
  ConnectAndLoseClientEntry();
  EXPECT_TRUE(PassesToClient() && PassesToServer() && PassesToServer());
}

TEST_P(LostOwnerTest, FirstReplyReachesTheOwnerWhoseEntryIsLost) {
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
  EXPECT_FALSE(Passes(server, client, Build(server, client, {kServerPort, kClientPort, kTcpAck, 7, 8})));
  EXPECT_TRUE(
      Passes(client, preferred, Build(client, server, {kClientPort, kServerPort, kTcpAck, sequence, sequence})));
}

TEST_P(LostOwnerTest, PreviousOwnerDoesNotRegainAFlowAfterARestart) {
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

TEST_P(LostOwnerTest, RepliesReachAnyOfThousandsOfOwners) {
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

TEST_P(EntryLossTest, PinLastsWhileItsOwnerSends) {
  ConnectAndLoseClientEntry();
  for (int count = 0; count < 8; ++count) {
    fleet.Run(100s);
    ASSERT_TRUE(PassesToClient());
  }
  Restart(client.host_index);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(EntryLossTest, PinSurvivesARestartAfterAWipe) {
  ConnectAndLoseClientEntry();
  Restart(client.host_index);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(EntryLossTest, PinSurvivesARestartAfterADeletion) {
  ASSERT_TRUE(ConnectInReverse());
  DeleteConnections({client.host_index});
  Restart(client.host_index);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(EntryLossTest, PinSurvivesAMigration) {
  ASSERT_TRUE(ConnectInReverse());
  DeleteConnections({client.host_index});
  fleet.Run(200ms);
  Migrate(client, 3);
  EXPECT_TRUE(PassesToServer());
}

class SharedUdpAddressTest : public SharedAddressTest {
 protected:
  SharedUdpAddressTest() {
    WipeAndStart({client.host_index});
    fleet.Run(200ms);
  }
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(SharedUdpAddressTest, !scenario.is_tcp && !scenario.is_ipv6);

TEST_P(SharedUdpAddressTest, OpenedFlowFollowsTheActiveOwnerDespiteResponses) {
  const Bytes request = Build(client, server, {kClientPort, kServerPort});
  for (const bool is_enabled : {true, false, true, false, true}) {
    SetPreferredEnabled(is_enabled);
    const Vm& active = is_enabled ? preferred : server;
    EXPECT_TRUE(Passes(client, active, request));
    EXPECT_TRUE(Passes(active, client, Build(active, client, {kServerPort, kClientPort})));
    EXPECT_TRUE(Passes(client, active, request));
  }
  EXPECT_TRUE(PassesToClient() && Passes(client, preferred, request));
}

TEST_P(SharedUdpAddressTest, EnablingAYoungerStandbyDoesNotMoveAFlow) {
  const Bytes datagram = Build(client, server, {kClientPort, kServerPort});
  std::swap(server, preferred);
  for (const bool is_enabled : {true, false, true}) {
    SetPreferredEnabled(is_enabled);
    EXPECT_TRUE(Passes(client, server, datagram));
  }
}

TEST_P(SharedUdpAddressTest, RepliesLeaveADisabledOwnerOnceNoHolderHasItsPin) {
  ASSERT_TRUE(ConnectInReverse());
  fleet.Run(200ms);
  std::swap(server, preferred);
  SetPreferredEnabled(false);
  EXPECT_TRUE(
      PassesAfterPushes(client, server, Build(client, server, {kClientPort, kServerPort}), {ListHolders(0).front()}));
  SetPreferredEnabled(true);
  WipeAndStart({0});
  EXPECT_TRUE(PassesToServer());
}

TEST_P(SharedUdpAddressTest, OpenerPinsItsFlowAgainAfterAnUnpinning) {
  const Bytes request = Build(preferred, client, {kServerPort, kClientPort});
  const Bytes reply = Build(client, preferred, {kClientPort, kServerPort});
  ASSERT_TRUE(Passes(preferred, client, request));
  SetPreferredEnabled(false);
  ASSERT_TRUE(Passes(client, server, reply));
  SetPreferredEnabled(true);
  ASSERT_TRUE(Passes(client, preferred, reply) && Passes(preferred, client, request));
  const Vm new_active_owner{3, 3, server.address};
  fleet.Commit(1, {new_active_owner.PutPort(), new_active_owner.PutRule(kIngress)});
  EXPECT_TRUE(Passes(client, preferred, reply));
}

TEST_P(SharedUdpAddressTest, DatagramPinsTheTombstoneOfAnEntryThatHasJustExpired) {
  const Bytes request = Build(preferred, client, {kServerPort, kClientPort});
  ASSERT_TRUE(Passes(preferred, client, request));
  fleet.Run(40s);
  CutTunnels({preferred.host_index});
  ASSERT_FALSE(Passes(preferred, client, request));  // Only the owner's entry lasts longer.
  CutTunnels({});
  for (int count = 0; count < 400 && fleet.GetDatapath(client.host_index).GetStatus().entry_count > 0; ++count)
    fleet.Run(100ms);
  ASSERT_EQ(CountEntries(), 1);
  EXPECT_TRUE(Passes(preferred, client, request));
}

TEST_P(SharedUdpAddressTest, TwoOwnersOnOneTupleBothMakeProgress) {
  constexpr size_t kDatagramCount = 20;
  for (size_t index = 0; index < kDatagramCount; ++index) {
    const Vm& owner = index % 2 == 0 ? server : preferred;
    Send(owner, Build(owner, client, {kServerPort, kClientPort}));
  }
  fleet.Run(200ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), kDatagramCount);
}

TEST_P(SharedUdpAddressTest, DeadStandbyDelaysNoNewFlow) {
  const Vm standby{20, 3, server.address};
  SetPreferredEnabled(false);
  fleet.Commit(1, {standby.PutPort()});
  fleet.Kill(standby.host_index);
  EXPECT_TRUE(Passes(client, server, Build(client, server, {kClientPort, kServerPort}), 10ms));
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
  void ReconnectAndWipe() {
    ConnectFrom(server, 100'000'000);
    ConnectFrom(preferred, 200'000'000);
    ASSERT_TRUE(OpensAfterPushes(server, 300'000'000, {1, 2, 3, 4}));
    WipeAndStart({0});
  }
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(ReusedTupleTest, scenario.is_tcp && !scenario.is_same_host);

TEST_P(ReusedTupleTest, CurrentOwnerRegainsTheRepliesAfterAReconnectAndAWipe) {
  ReconnectAndWipe();
  fleet.Run(1s);
  EXPECT_TRUE(PassesFrom(server, 300'000'001) && PassesTo(server, 300'000'001));
  EXPECT_TRUE(PassesFrom(server, 400'000'000) && PassesTo(server, 400'000'000));
}

TEST_P(ReusedTupleTest, IcmpErrorReachesTheCurrentOwnerAfterAReconnectAndAWipe) {
  ReconnectAndWipe();
  fleet.Run(1s);
  const Bytes segment = Build(server, client, {kServerPort, kClientPort, kTcpAck, 300'000'001, 300'000'001});
  const Bytes error = client.BuildTo(server).BuildTooBig(1300, segment);
  EXPECT_TRUE(Passes(client, server, error));
  ASSERT_TRUE(Passes(server, client, segment));
  EXPECT_TRUE(Passes(client, server, error));
}

TEST_P(ReusedTupleTest, SegmentWithoutAnEntryDoesNotReachThePreviousOwner) {
  ConnectFrom(server, 100'000'000);
  ConnectFrom(preferred, 200'000'000);
  DeleteConnections({client.host_index});
  fleet.Run(200ms);
  WipeAndStart({0});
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

TEST_P(ReusedTupleTest, FirstSegmentReachesTheCurrentOwnerAfterAReconnectAndAWipe) {
  ReconnectAndWipe();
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
    EXPECT_FALSE(PassesFrom(server, 100'000'001, kTcpAck | packet::kTcpFin));
    EXPECT_FALSE(PassesTo(server, 100'001'001));
    EXPECT_FALSE(PassesTo(server, 100'001'001, kTcpAck | packet::kTcpRst));
  }
  EXPECT_FALSE(PassesTo(server, 100'000'001, packet::kTcpRst));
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
    EXPECT_FALSE(PassesFrom(preferred, initial_sequence - 50'000'000 + 1));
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

TEST_P(ReusedTupleTest, PreviousPinDoesNotStallTheOnlyOwnerThatCanReceive) {
  for (const bool is_deleted : {false, true}) {
    SetPreferredEnabled(true);
    ReconnectAndWipe();
    is_deleted ? DeletePreferred() : SetPreferredEnabled(false);
    fleet.Run(1s);
    CutTunnels({server.host_index});
    Send(client, Build(client, server, {kClientPort, kServerPort, kTcpAck, 300'000'001, 300'000'001}));
    fleet.Run(1s);
    CutTunnels({});
    EXPECT_TRUE(PassesTo(server, 300'000'001) && PassesTo(server, 300'002'000));
  }
}

// The owner's SYN-ACK arrives while the client's end, whose pin has the earlier handshake, is being reversed.
TEST_P(ReusedTupleTest, SimultaneousOpenWithThePinnedOwnerPassesBothSynAcks) {
  std::swap(server, preferred);
  ASSERT_TRUE(Connect());
  fleet.Run(200ms);
  for (const uint8_t flags : {packet::kTcpSyn, kTcpSynAck}) {
    Send(client, Build(client, server, {kClientPort, kServerPort, flags, 1'000'000, 2'000'001}));
    Send(server, Build(server, client, {kServerPort, kClientPort, flags, 2'000'000, 1'000'001}));
    fleet.Run(100ms);
    EXPECT_EQ(fleet.TakeDeliveries().size(), 2);
  }
}

TEST_P(ReusedTupleTest, RestoredPinNeedsNoAnswerFromTheOwner) {
  ReconnectAndWipe();
  DeletePreferred();
  LoseMessages([](MessageType type, const TunnelSend&) { return IsFlowMessage(type); });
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

// The client has rebooted. Its pin names an owner that is still enabled, and the active one has a stale socket.
TEST_P(ReusedTupleTest, ClientClearsTheActiveOwnersStaleSocket) {
  ConnectFrom(preferred, 100'000'000);
  ConnectFrom(server, 200'000'000);
  EXPECT_FALSE(PassesFrom(preferred, 100'000'001));
  ASSERT_TRUE(PassesTo(preferred, 300'000'000, packet::kTcpSyn));
  EXPECT_FALSE(PassesFrom(preferred, 100'000'001, packet::kTcpRst));
  EXPECT_TRUE(PassesFrom(preferred, 100'000'001));
  EXPECT_TRUE(PassesTo(preferred, 100'000'001, packet::kTcpRst));
  EXPECT_TRUE(PassesTo(server, 200'000'001)) << "the SYN may have been stray";
}

// Expected to fail: journal/leads-gateways.md.
TEST_P(ReusedTupleTest, KnownIssueSynAckOfAWipedSynEntryReachesNoOtherOwner) {
  ConnectFrom(server, 100'000'000);
  ASSERT_TRUE(PassesFrom(preferred, 200'000'000, packet::kTcpSyn));
  WipeAndStart({client.host_index});
  DeletePreferred();
  fleet.Run(1s);
  const bool is_misdelivered = PassesTo(server, 200'000'001, kTcpSynAck);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_misdelivered), "is_misdelivered");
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
  WipeAndStart({client.host_index});  // No replica has the SYN entry.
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

TEST_P(ReusedTupleTest, ResetReachesTheCurrentOwnerAfterAReconnectAndAWipe) {
  ReconnectAndWipe();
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
