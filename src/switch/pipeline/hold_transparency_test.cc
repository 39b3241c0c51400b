// Holding a packet, anywhere, changes no delivery, order, limit or count.
#include "protocol/policy/qos_encoding.h"
#include "switch/pipeline/pending_packets.h"
#include "switch/pipeline/usage_store.h"
#include "tests/fixtures/pipeline/external_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::PacketBuilder;

// `vm` has a flow of each kind, in each direction, and sends and receives at half of its limits.
class HoldTransparencyTest : public ExternalTest {
 protected:
  static constexpr uint64_t kQosPolicy = 500;

  void SetUp() override {
    AddBlock();
    ASSERT_TRUE(ConnectOutbound(snat_flow));
    AddFloatingIp();
    ASSERT_TRUE(ConnectInbound(inbound_flow));
    proto::Change policy;
    constexpr policy::DirectionLimits kLimits{.packet_rate = {2, 10}};
    policy::EncodeQosPolicy(kQosPolicy, {.egress = kLimits, .ingress = kLimits}, *policy.mutable_put_qos_policy());
    fleet.Commit(0, {policy});
    fleet.Commit(1,
                 {PutLimitedPort(), neighbor.PutPort(), neighbor.PutRule(kEgress),
                  policy::testing::PutAssignment(kFloatingIp + 4, neighbor.network, neighbor.address, "203.0.113.11")});
    RunTraffic(5);
    fleet.Run(200ms);
    ExpectAllDelivered();
  }

  proto::Change PutLimitedPort() const {
    proto::Change change = vm.PutPort();
    change.mutable_put_port()->mutable_qos()->set_policy(kQosPolicy);
    return change;
  }
  // Each round takes 4 ms, and has 4 packets to `vm` and 3 from it. A packet ends in its round's number.
  void RunTraffic(int round_count) {
    for (int count = 0; count < round_count; ++count, ++round_) {
      Bytes payload(sizeof round_);
      packet::Store<uint32_t>(payload.data(), round_);
      const auto build_datagram = [&](const SocketAddress& source, const SocketAddress& destination) {
        return PacketBuilder(source.address, destination.address)
            .BuildUdp(source.l4_port, destination.l4_port, payload);
      };
      for (const IpAddress& address : {vm.GetAddress(), floating_address}) {
        fleet.SendFrame(
            neighbor.host_index,
            packet::BuildVmFrame(PortId{neighbor.port}, build_datagram({neighbor.GetAddress(), 1}, {address, 2})));
      }
      for (const ExternalFlow& flow : {snat_flow, inbound_flow}) {
        SendFromOutside(build_datagram(flow.peer, flow.translation));
        SendFromVm(build_datagram(flow.vm, flow.peer));
      }
      fleet.Run(4ms);
      SendFromVm(build_datagram({vm.GetAddress(), 2}, {neighbor.GetAddress(), 1}));
    }
  }
  void ExpectAllDelivered() {
    fleet.Run(300ms);
    for (const Delivery& delivery : fleet.TakeDeliveries()) {
      const packet::ByteSpan bytes = packet::ByteSpan(delivery.frame).subspan(packet::kVmLinkHeaderSize);
      uint32_t& next_round = next_rounds_[conntrack::Key::FromTuple(packet::ParseIpPacket(bytes).value().tuple)];
      ASSERT_EQ(packet::Load<uint32_t>(&bytes[bytes.size() - sizeof round_]), next_round++);
    }
    EXPECT_EQ(next_rounds_.size(), 7);
    for (const auto& [key, next_round] : next_rounds_) EXPECT_EQ(next_round, round_);
    for (size_t index = 0; index <= kOtherGateway; ++index)
      EXPECT_EQ(fleet.GetDatapath(index).GetDropCounts({}), DropCounts{}) << index;
  }
  TrafficUsage GetUsage() {
    return fleet.GetDatapath(vm.host_index)
        .GetUsage()
        .ListPorts(TenantId{1}, PortId{vm.port}, PortId{vm.port})
        .at(0)
        .usage;
  }
  // `start_wait` makes the packets wait at the host of `vm`, until that reaches a relay.
  void ExpectTransparentWait(const std::function<void()>& start_wait, bool keeps_usage) {
    const TrafficUsage initial = keeps_usage ? GetUsage() : TrafficUsage{};
    start_wait();
    RunTraffic(40);
    fleet.filter = nullptr;
    fleet.SetRelay(vm.host_index, true);
    RunTraffic(40);
    ExpectAllDelivered();
    EXPECT_EQ(GetUsage().ingress.packets - initial.ingress.packets, 80 * 4);
    EXPECT_EQ(GetUsage().egress.packets - initial.egress.packets, 80 * 3);
  }

  const Vm neighbor{21, 1, "10.0.0.2"};
  ExternalFlow snat_flow = MakeFlow(7);
  ExternalFlow inbound_flow = MakeFlow(8);

 private:
  uint32_t round_ = 0;
  absl::flat_hash_map<conntrack::Key, uint32_t> next_rounds_;
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(HoldTransparencyTest,
                                  !scenario.is_tcp && !scenario.is_ipv6 && !scenario.is_same_host);

TEST_P(HoldTransparencyTest, NoWait) {
  ExpectTransparentWait([] {}, /*keeps_usage=*/true);
}

TEST_P(HoldTransparencyTest, WaitForThePortAndItsRestore) {
  ExpectTransparentWait(
      [&] {
        fleet.SetRelay(vm.host_index, false);
        WipeAndStart(vm.host_index);
      },
      /*keeps_usage=*/false);
}

TEST_P(HoldTransparencyTest, WaitForALeaseAcrossAnEdit) {
  ExpectTransparentWait(
      [&] {
        fleet.SetRelay(vm.host_index, false);
        fleet.filter = [&](const TunnelSend& send) {
          return send.destination != vm.host_index || packet::HasInnerPacket(send.bytes);
        };
        fleet.Kill(vm.host_index);
        fleet.Start(vm.host_index);
        fleet.Commit(1, {neighbor.PutRule(kIngress)});
      },
      /*keeps_usage=*/true);
}

TEST_P(HoldTransparencyTest, BacklogOfAPauseIsMeteredOverThePause) {
  Fleet::Host& host = fleet.GetHost(vm.host_index);
  // The limit allows 2,000 packets in the pause, and then its burst.
  host.last_pause = {fleet.now(), fleet.now() + 1s};
  fleet.Run(1s);
  const Bytes datagram = vm.BuildTo(neighbor).BuildUdp(2, 1);
  for (const bool is_backlog : {true, false}) {
    host.has_unread_frames = is_backlog;
    for (int count = 0; count < 3000; ++count) SendFromVm(datagram);
    EXPECT_EQ(TakePackets(PortId{neighbor.port}).size(), is_backlog ? 2010 : 10);
  }
}

TEST_P(HoldTransparencyTest, RestartGrantsOneBurstAndOnlyTheTokensOfItsDowntime) {
  const Bytes datagram = vm.BuildTo(neighbor).BuildUdp(2, 1);
  SendFromVm(datagram);
  TakePackets(PortId{neighbor.port});
  SendFromVm(datagram);
  fleet.Kill(vm.host_index);
  fleet.Run(100ms);
  TakePackets(PortId{neighbor.port});
  const Instant start_time = fleet.now();
  fleet.Start(vm.host_index);
  Fleet::Host& host = fleet.GetHost(vm.host_index);
  host.last_pause = {start_time - 2s, start_time};
  host.has_unread_frames = true;
  for (int count = 0; count < 3000; ++count) SendFromVm(datagram);
  // The limit allows 2,000 packets a second, and a burst of 10.
  const size_t packet_count = TakePackets(PortId{neighbor.port}).size();
  EXPECT_GE(packet_count, 210);
  EXPECT_LE(packet_count, 10 + (fleet.now() - start_time + 200ms) / 500us);
}

TEST_P(HoldTransparencyTest, HandoverDoesNotRenewATimeout) {
  CutHolders();
  SendFromVm(BuildPacket(MakeFlow(9).vm, MakeFlow(9).peer, 0));
  for (int count = 0; count < 2; ++count) {
    fleet.Run(4s);
    proto::PendingPackets packets;
    fleet.GetDatapath(vm.host_index).ExportPendingPackets(packets);
    ASSERT_EQ(packets.held_packets_size(), 1);
    fleet.Kill(vm.host_index);
    fleet.Start(vm.host_index);
    fleet.GetDatapath(vm.host_index).ImportPendingPackets(fleet.GetTime(), packets);
  }
  fleet.Run(2500ms);
  EXPECT_EQ(CountDrops(DropReason::kHolderTimeout), 1);
}

EPOCHWALL_FLEET_SUITE(ResumedSwitchTest, !scenario.is_ipv6);

TEST_P(ResumedSwitchTest, OpenWaitsForALeaseThatHasExpiredDuringAPause) {
  fleet.Run(3s);
  const Instant pause_time = fleet.now();
  fleet.SetRelay(client.host_index, false);
  fleet.Run(1900ms);
  fleet.GetHost(client.host_index).last_pause = {pause_time, fleet.now()};
  EXPECT_FALSE(PassesToServer(packet::kTcpSyn));
  fleet.SetRelay(client.host_index, true);
  fleet.Run(30ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
}

}  // namespace
}  // namespace epochwall::datapath::testing
