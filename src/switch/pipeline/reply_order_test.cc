// A denied datagram that has waited does not pass as the reply of a later flow.
#include <gtest/gtest-spi.h>

#include "tests/fixtures/pipeline/external_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class ReplyOrderTest : public FleetTest {
 protected:
  void SendRequest() { Send(client, client.BuildTo(server).BuildUdp(kClientPort, kServerPort)); }
  // The client accepts no connection.
  void SendDeniedDatagram() { Send(server, server.BuildTo(client).BuildUdp(kServerPort, kClientPort)); }
  void ExpectOnlyTheRequest() {
    fleet.Run(500ms);
    const std::vector<Delivery> deliveries = fleet.TakeDeliveries();
    ASSERT_EQ(deliveries.size(), 1);
    EXPECT_EQ(ReadLeadingPort(deliveries[0].frame), PortId{server.port});
    EXPECT_EQ(CountDrops(DropReason::kPolicyDenied), 1);
    EXPECT_TRUE(PassesToClient());
  }
  // Returns the server's datagram on its way to the client, which does not get it.
  Bytes CaptureDeniedDatagram() {
    Bytes captured;
    fleet.filter = [&](const TunnelSend& send) {
      if (packet::HasInnerPacket(send.bytes)) captured = send.bytes;
      return !packet::HasInnerPacket(send.bytes);
    };
    SendDeniedDatagram();
    fleet.Run(10ms);
    fleet.filter = nullptr;
    return captured;
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(ReplyOrderTest, !scenario.is_tcp);

TEST_P(ReplyOrderTest, RequestWaitsForTheUnreadFramesOfItsReceiver) {
  fleet.GetHost(server.host_index).has_unread_frames = true;
  SendRequest();
  fleet.Run(100ms);
  SendDeniedDatagram();
  fleet.GetHost(server.host_index).has_unread_frames = false;
  ExpectOnlyTheRequest();
}

TEST_P(ReplyOrderTest, RequestDoesNotWaitForFramesThatWouldBeAllowed) {
  AllowReverse();
  fleet.GetHost(server.host_index).has_unread_frames = true;
  EXPECT_TRUE(PassesToServer());
}

TEST_P(ReplyOrderTest, RequestWaitsForAHeldDatagram) {
  fleet.SetRelay(server.host_index, false);
  Restart(server.host_index);
  SendRequest();
  fleet.Run(10ms);
  SendDeniedDatagram();
  fleet.SetRelay(server.host_index, true);
  ExpectOnlyTheRequest();
}

class RemoteReplyOrderTest : public ReplyOrderTest {
 protected:
  bool PassesAfterDelay(const Bytes& datagram) {
    fleet.SendTunnel(client.host_index, datagram);
    fleet.Run(3s);
    return !fleet.TakeDeliveries().empty();
  }
  void ConnectAndLoseRespondersEntry() {
    LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kPush; });
    ASSERT_TRUE(Connect());
    WipeAndStart({server.host_index});
    fleet.filter = nullptr;
    fleet.Run(3s);
    ASSERT_EQ(CountEntries(), 1);
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(RemoteReplyOrderTest, !scenario.is_tcp && !scenario.is_same_host);

TEST_P(RemoteReplyOrderTest, NoConfirmationOvertakesADatagramOnTheUnderlay) {
  const Bytes delayed = CaptureDeniedDatagram();
  SendRequest();
  fleet.Run(100ms);
  fleet.SendTunnel(client.host_index, delayed);
  ExpectOnlyTheRequest();
}

TEST_P(RemoteReplyOrderTest, ConfirmationDoesNotCoverTheUnreadPacketsOfItsReceiver) {
  const Bytes unread = CaptureDeniedDatagram();
  fleet.Run(3s);
  fleet.GetHost(client.host_index).has_unread_packets = true;
  SendRequest();
  fleet.Run(100ms);
  fleet.SendTunnel(client.host_index, unread);
  fleet.GetHost(client.host_index).has_unread_packets = false;
  ExpectOnlyTheRequest();
}

TEST_P(RemoteReplyOrderTest, DatagramThatRepliesHaveOvertakenDoesNotPass) {
  const Bytes delayed = CaptureDeniedDatagram();
  ASSERT_TRUE(Connect());
  EXPECT_FALSE(PassesAfterDelay(delayed));
  EXPECT_EQ(CountDrops(DropReason::kPolicyDenied), 1);
  EXPECT_TRUE(PassesToClient());
}

TEST_P(RemoteReplyOrderTest, OvertakenDatagramDoesNotPassAfterRestarts) {
  const Bytes delayed = CaptureDeniedDatagram();
  ASSERT_TRUE(Connect());
  for (const Vm* vm : {&client, &server}) Restart(vm->host_index);
  fleet.Run(3s);
  EXPECT_FALSE(PassesAfterDelay(delayed));
}

TEST_P(RemoteReplyOrderTest, OvertakenDatagramDoesNotPassAfterAWipeHasLostTheRespondersEntry) {
  const Bytes delayed = CaptureDeniedDatagram();
  ConnectAndLoseRespondersEntry();
  ASSERT_TRUE(PassesToClient());
  EXPECT_FALSE(PassesAfterDelay(delayed));
}

TEST_P(RemoteReplyOrderTest, OvertakenDatagramDoesNotPassAfterItsSenderHasMigrated) {
  const Bytes delayed = CaptureDeniedDatagram();
  Migrate(server, 2);
  fleet.Run(100ms);
  ASSERT_TRUE(Connect());
  EXPECT_FALSE(PassesAfterDelay(delayed));
}

TEST_P(RemoteReplyOrderTest, RepliesWithoutAnEntryPassInOrderDespiteALostQuery) {
  ConnectAndLoseRespondersEntry();
  int query_count = 0;
  LoseMessages(
      [&](MessageType type, const TunnelSend&) { return type == MessageType::kReplyQuery && ++query_count == 1; });
  std::vector<Bytes> expected;
  for (const std::string_view payload : {"1", "2", "3"}) {
    const Bytes reply = server.BuildTo(client).BuildUdp(kServerPort, kClientPort, packet::AsBytes(payload));
    expected.push_back(packet::BuildVmFrame(PortId{client.port}, reply));
    Send(server, reply);
  }
  fleet.Run(100ms);
  std::vector<Bytes> frames;
  for (const Delivery& delivery : fleet.TakeDeliveries()) frames.push_back(delivery.frame);
  EXPECT_EQ(frames, expected);
  // A flow that keeps sending is not verified again.
  for (int count = 0; count < 20; ++count) {
    fleet.Run(5s);
    ASSERT_TRUE(PassesToClient());
  }
  EXPECT_EQ(query_count, 2);
}

TEST_P(RemoteReplyOrderTest, ReplyThatAwaitsItsAnswerSurvivesOtherFlowsConfirmations) {
  ConnectAndLoseRespondersEntry();
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kReplyAnswer; });
  Send(server, server.BuildTo(client).BuildUdp(kServerPort, kClientPort));
  fleet.Run(1ms);
  for (uint16_t l4_port = 1; l4_port <= 1'000; ++l4_port)
    Send(client, client.BuildTo(server).BuildUdp(l4_port, kServerPort));
  fleet.Run(100ms);
  ASSERT_EQ(fleet.TakeDeliveries().size(), 1'000);
  fleet.filter = nullptr;
  fleet.Run(100ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
}

TEST_P(RemoteReplyOrderTest, StaleDatagramThatGetsNoAnswerDelaysNoReply) {
  const Bytes delayed = CaptureDeniedDatagram();
  ASSERT_TRUE(Connect());
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kReplyQuery; });
  fleet.SendTunnel(client.host_index, delayed);
  fleet.Run(10ms);
  EXPECT_TRUE(PassesToClient());
}

TEST_P(RemoteReplyOrderTest, SenderThatHasMissedTheRaiseAnswers) {
  ConnectAndLoseRespondersEntry();
  fleet.Kill(server.host_index);
  policy::Store& store = fleet.GetHost(server.host_index).store;
  policy::Deltas deltas;
  for (const ScopeId id : store.ListScopes()) *deltas.Add() = store.ExportScope(id);
  for (proto::ScopeDelta& delta : deltas) {
    for (proto::Change& change : *delta.mutable_changes()) {
      if (change.has_put_cluster_version()) change.set_put_cluster_version(policy::kClusterVersion4);
    }
  }
  const Epoch epoch = std::exchange(store, policy::Store()).applied_epoch();
  store.Apply(epoch, deltas);
  fleet.Start(server.host_index);
  fleet.Run(100ms);
  EXPECT_TRUE(PassesToClient());
}

TEST_P(RemoteReplyOrderTest, NoReplyOvertakesAFragmentThatAwaitsItsAnswer) {
  ConnectAndLoseRespondersEntry();
  ASSERT_TRUE(PassesToClient());
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kReplyAnswer; });
  std::vector<Bytes> replies =
      packet::SplitIntoFragments(server.BuildTo(client).BuildUdp(kServerPort, kClientPort, Bytes(2000, 7)), 1280, 1);
  replies.push_back(server.BuildTo(client).BuildUdp(kServerPort, kClientPort));
  std::vector<Bytes> expected;
  for (const Bytes& reply : replies) {
    expected.push_back(packet::BuildVmFrame(PortId{client.port}, reply));
    Send(server, reply);
  }
  fleet.Run(100ms);
  fleet.filter = nullptr;
  fleet.Run(100ms);
  std::vector<Bytes> frames;
  for (const Delivery& delivery : fleet.TakeDeliveries()) frames.push_back(delivery.frame);
  EXPECT_EQ(frames, expected);
}

TEST_P(RemoteReplyOrderTest, DatagramThatWaitedAtThePreviousHostDoesNotPass) {
  const Bytes unread = CaptureDeniedDatagram();
  const size_t previous_index = client.host_index;
  Migrate(client, 2);
  fleet.Run(700ms);
  ASSERT_TRUE(PassesToServer());
  fleet.SendTunnel(previous_index, unread);
  fleet.Run(3s);
  EXPECT_TRUE(fleet.TakeDeliveries().empty());
}

std::vector<Bytes> BuildFragments(const SocketAddress& source, const SocketAddress& destination, uint16_t id) {
  const packet::PacketBuilder builder(source.address, destination.address);
  return packet::SplitIntoFragments(builder.BuildUdp(source.l4_port, destination.l4_port, Bytes(3000, 7)), 1400, id);
}

EPOCHWALL_EXTERNAL_SUITE(ExternalReplyOrderTest, !scenario.is_tcp);

TEST_P(ExternalReplyOrderTest, OpenFromTheVmWaitsForUnreadPackets) {
  AddFloatingIp();
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  ExternalFlow flow = MakeFlow();
  fleet.GetHost(vm.host_index).has_unread_packets = true;
  EXPECT_FALSE(PassesOutbound(flow));
  EXPECT_FALSE(PassesInbound(flow));
  fleet.GetHost(vm.host_index).has_unread_packets = false;
  EXPECT_EQ(TakePackets(kExternalPort).size(), 1);
  EXPECT_TRUE(PassesInbound(flow));
}

TEST_P(ExternalReplyOrderTest, DatagramThatWaitedAtAGatewayPassesOnlyByAnOlderEntry) {
  AddFloatingIp();
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  ExternalFlow older = MakeFlow(1), newer = MakeFlow(2);
  ASSERT_TRUE(PassesOutbound(older));
  const Instant pause_time = fleet.now();
  fleet.Run(300ms);
  ASSERT_TRUE(PassesOutbound(newer));
  fleet.GetHost(kGateway).last_pause = {pause_time, fleet.now()};
  fleet.GetHost(kGateway).has_unread_frames = true;
  EXPECT_FALSE(PassesInbound(newer));
  EXPECT_TRUE(PassesInbound(older));
  fleet.GetHost(kGateway).has_unread_frames = false;
  EXPECT_TRUE(PassesInbound(newer));
}

TEST_P(ExternalReplyOrderTest, FragmentsThatWaitedAtAGatewayDoNotPass) {
  AddFloatingIp();
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  ExternalFlow flow = MakeFlow();
  const Instant pause_time = fleet.now();
  fleet.Run(300ms);
  ASSERT_TRUE(PassesOutbound(flow));
  fleet.GetHost(kGateway).last_pause = {pause_time, fleet.now()};
  fleet.GetHost(kGateway).has_unread_frames = true;
  for (const Bytes& fragment : BuildFragments(flow.peer, flow.translation, 1)) SendFromOutside(fragment);
  EXPECT_TRUE(TakePackets(PortId{vm.port}).empty());
}

// Expected to fail: journal/bugs/wipe-drops-replies-that-waited-at-gateway.md.
TEST_P(ExternalReplyOrderTest, KnownIssueReplyThatWaitedAtAGatewayDuringAWipePasses) {
  AddFloatingIp();
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(PassesOutbound(flow));
  fleet.Run(5s);
  WipeAndStart(vm.host_index);
  fleet.Run(500ms);
  ASSERT_TRUE(PassesInbound(flow));
  fleet.GetHost(kGateway).last_pause = {fleet.now() - 800ms, fleet.now()};
  fleet.GetHost(kGateway).has_unread_frames = true;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(PassesInbound(flow)), "PassesInbound");
}

// Its open time may be on another host's clock, so a restored entry counts as opened when its table began.
TEST_P(ExternalReplyOrderTest, DatagramThatWaitedAtAGatewayPassesOnlyByAnOlderTable) {
  AddFloatingIp();
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(PassesOutbound(flow));
  const auto passes_after_pause = [&](Duration length) {
    Fleet::Host& gateway = fleet.GetHost(kGateway);
    gateway.last_pause = {fleet.now() - length, fleet.now()};
    gateway.has_unread_frames = true;
    const bool passes = PassesInbound(flow);
    gateway.has_unread_frames = false;
    return passes;
  };
  fleet.Run(5s);
  vm.host_index = 2;
  fleet.Commit(1, {vm.PutPort()});
  fleet.Run(500ms);
  EXPECT_FALSE(passes_after_pause(800ms));
  EXPECT_TRUE(passes_after_pause(300ms));
  fleet.Run(5s);
  fleet.Kill(vm.host_index);
  fleet.Start(vm.host_index);
  fleet.Run(100ms);
  EXPECT_TRUE(passes_after_pause(800ms)) << "a restart keeps the table";
}

TEST_P(ExternalReplyOrderTest, DatagramThatWaitedAtThePreviousHostDoesNotPass) {
  AddFloatingIp();
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  ExternalFlow flow = MakeFlow();
  Bytes unread;
  fleet.filter = [&](const TunnelSend& send) {
    if (packet::HasInnerPacket(send.bytes)) unread = send.bytes;
    return !packet::HasInnerPacket(send.bytes);
  };
  const Instant pause_time = fleet.now();
  ASSERT_FALSE(PassesInbound(flow));
  fleet.filter = nullptr;
  const size_t previous_index = std::exchange(vm.host_index, 2);
  fleet.Commit(1, {vm.PutPort()});
  fleet.Run(300ms);
  ASSERT_TRUE(PassesOutbound(flow));
  fleet.GetHost(previous_index).last_pause = {pause_time, fleet.now()};
  fleet.GetHost(previous_index).has_unread_packets = true;
  fleet.SendTunnel(previous_index, unread);
  EXPECT_TRUE(TakePackets(PortId{vm.port}).empty());
  EXPECT_EQ(CountDrops(DropReason::kPolicyDenied), 1);
}

TEST_P(ExternalReplyOrderTest, FragmentsThatWaitForThePortAndItsRestoreStayInOrder) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(PassesOutbound(flow));
  fleet.SetRelay(vm.host_index, false);
  WipeAndStart(vm.host_index);
  CutHolders();
  std::vector<Bytes> expected;
  for (uint16_t id = 1; id <= 3; ++id) {
    for (const Bytes& fragment : BuildFragments(flow.peer, flow.translation, id)) SendFromOutside(fragment);
    for (const Bytes& fragment : BuildFragments(flow.peer, flow.vm, id)) expected.push_back(fragment);
  }
  fleet.Run(10ms);
  fleet.SetRelay(vm.host_index, true);
  fleet.Run(10ms);
  fleet.filter = nullptr;
  EXPECT_EQ(TakePackets(PortId{vm.port}, 500ms), expected);
}

TEST_P(ExternalReplyOrderTest, OpenFromTheOutsideWaitsForUnreadFrames) {
  AddFloatingIp();
  fleet.Commit(1, {vm.DeleteRule(kEgress)});
  ExternalFlow flow = MakeFlow();
  fleet.GetHost(vm.host_index).has_unread_frames = true;
  EXPECT_FALSE(PassesInbound(flow));
  EXPECT_FALSE(PassesOutbound(flow));
  fleet.GetHost(vm.host_index).has_unread_frames = false;
  EXPECT_EQ(TakePackets(PortId{vm.port}).size(), 1);
  EXPECT_TRUE(PassesOutbound(flow));
}

}  // namespace
}  // namespace epochwall::datapath::testing
