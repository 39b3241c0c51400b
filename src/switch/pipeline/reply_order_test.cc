// A denied datagram that has waited does not pass as the reply of a later flow.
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

class RemoteReplyOrderTest : public ReplyOrderTest {};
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
