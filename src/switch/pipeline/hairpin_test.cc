// Connections between two public addresses need one epoch that allows both halves.
#include "tests/fixtures/pipeline/external_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::PacketBuilder;

// `vm` is the receiver. Both ports are of one tenant, so that one epoch can edit both.
class HairpinTest : public ExternalTest {
 protected:
  HairpinTest() {
    AddFloatingIp();
    fleet.Commit(1, {sender.PutPort(), sender.PutRule(kEgress), AssignSenderAddress(sender, kFloatingIp + 2)});
    fleet.Run(10ms);
  }

  static proto::Change AssignSenderAddress(const Vm& owner, uint64_t number) {
    return policy::testing::PutAssignment(number, owner.network, owner.address, "203.0.113.11");
  }
  void SendDatagram(uint16_t src_port = 1) {
    const Bytes datagram = PacketBuilder(sender.GetAddress(), floating_address).BuildUdp(src_port, 2);
    fleet.SendFrame(sender.host_index, packet::BuildVmFrame(PortId{sender.port}, datagram));
  }
  size_t CountDeliveries(Duration timeout = 50ms) { return TakePackets(PortId{vm.port}, timeout).size(); }
  // Returns the gateway's packet to the receiver, which does not get it.
  Bytes CaptureDatagram(uint16_t src_port = 1) {
    Bytes captured;
    fleet.filter = [&](const TunnelSend& send) {
      if (send.destination != vm.host_index || !packet::HasInnerPacket(send.bytes)) return true;
      captured = send.bytes;
      return false;
    };
    SendDatagram(src_port);
    fleet.Run(20ms);
    fleet.filter = nullptr;
    EXPECT_FALSE(captured.empty());
    return captured;
  }
  // Makes the receiver a TUN port, and returns the record of a frame for it.
  DeliveryRecord QueueFrame() {
    proto::Change change = vm.PutPort();
    change.mutable_put_port()->clear_udp_address();
    fleet.Commit(1, {change});
    SendDatagram();
    EXPECT_EQ(CountDeliveries(), 1);
    return fleet.GetHost(vm.host_index).last_record;
  }
  // As a writer that retries once.
  DeliveryVerdict RevalidateDelivery(const DeliveryRecord& record) {
    EXPECT_TRUE(fleet.GetDatapath(vm.host_index).RevalidateDelivery(fleet.now(), record).needs_tick);
    fleet.Run(5ms);
    return fleet.GetDatapath(vm.host_index).RevalidateDelivery(fleet.now(), record);
  }
  void SetGatewayRelays(bool is_reachable) {
    for (const size_t index : {kGateway, kOtherGateway}) fleet.SetRelay(index, is_reachable);
  }
  // The receiver then cannot judge the sender's half by itself.
  void ReplaceSenderByAnotherTenants() {
    fleet.Commit(1, {policy::testing::DeleteAssignment(kFloatingIp + 2)});
    sender = {31, sender.host_index, sender.address, 5, 6};
    fleet.Commit(sender.tenant,
                 {sender.PutPort(), sender.PutRule(kEgress), AssignSenderAddress(sender, kFloatingIp + 6),
                  policy::testing::PutRouter(41, {{sender.network, "10.0.0.254/24"}})});
    fleet.Run(100ms);
  }
  // For a host that is cut off from its relay. It gets one update.
  void ApplyLog(size_t host_index) {
    fleet.SetRelay(host_index, true);
    fleet.SetRelay(host_index, false);
  }

  Vm sender{21, 1, "10.0.0.2"};
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(HairpinTest, !scenario.is_tcp && !scenario.is_ipv6 && !scenario.is_same_host);

TEST_P(HairpinTest, OlderSenderAndNewerReceiverDoNotCombine) {
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  const Bytes delayed = CaptureDatagram();
  fleet.Commit(1, {vm.PutRule(kIngress), sender.DeleteRule(kEgress)});
  fleet.SendTunnel(vm.host_index, delayed);
  EXPECT_EQ(CountDeliveries(), 0);
  EXPECT_EQ(CountDrops(DropReason::kPolicyDenied), 1);
}

TEST_P(HairpinTest, RestartedReceiverAdmitsAPacketWithAnOlderEpoch) {
  for (const bool is_wiped : {false, true}) {
    const Bytes delayed = CaptureDatagram();
    fleet.Commit(1, {sender.PutRule(kIngress)});
    is_wiped ? fleet.Wipe(vm.host_index) : fleet.Kill(vm.host_index);
    fleet.Start(vm.host_index);
    fleet.SendTunnel(vm.host_index, delayed);
    EXPECT_EQ(CountDeliveries(1s), 1) << is_wiped;
    fleet.Run(5s);
  }
}

TEST_P(HairpinTest, NewerSenderAndOlderReceiverDoNotCombine) {
  uint16_t src_port = 0;
  for (const bool have_gateways_relay : {true, false}) {
    fleet.Commit(1, {vm.PutRule(kIngress), sender.DeleteRule(kEgress)});
    fleet.SetRelay(vm.host_index, false);
    SetGatewayRelays(have_gateways_relay);
    fleet.Commit(1, {vm.DeleteRule(kIngress), sender.PutRule(kEgress)});
    SendDatagram(++src_port);
    EXPECT_EQ(CountDeliveries(), 0);
    fleet.SetRelay(vm.host_index, true);
    SetGatewayRelays(true);
    EXPECT_EQ(CountDeliveries(3s), 0);
  }
}

TEST_P(HairpinTest, AllowedFlowLosesNothingWhicheverNodeLags) {
  SendDatagram();
  ASSERT_EQ(CountDeliveries(), 1);
  for (unsigned lagging_nodes = 0; lagging_nodes < 8; ++lagging_nodes) {
    SCOPED_TRACE(lagging_nodes);
    fleet.SetRelay(sender.host_index, (lagging_nodes & 1) == 0);
    fleet.SetRelay(vm.host_index, (lagging_nodes & 2) == 0);
    SetGatewayRelays((lagging_nodes & 4) == 0);
    fleet.Commit(1, {lagging_nodes % 2 == 0 ? vm.DeleteRule(kEgress) : vm.PutRule(kEgress)});
    SendDatagram();
    size_t delivery_count = CountDeliveries();
    for (size_t index = 0; index <= kOtherGateway; ++index) fleet.SetRelay(index, true);
    delivery_count += CountDeliveries();
    EXPECT_EQ(delivery_count, 1);
  }
}

TEST_P(HairpinTest, LaterPacketAdmitsOneThatCrossedAnEditBehindACutOffGateway) {
  SetGatewayRelays(false);
  fleet.Commit(1, {sender.PutRule(kIngress)});
  const Bytes delayed = CaptureDatagram();
  fleet.Commit(1, {vm.DeleteRule(kEgress)});
  fleet.SendTunnel(vm.host_index, delayed);
  SendDatagram();
  EXPECT_EQ(CountDeliveries(), 2);
}

TEST_P(HairpinTest, SinglePacketThatCrossesAnEditPassesBehindACutOffGateway) {
  SetGatewayRelays(false);
  for (const size_t host_index : {sender.host_index, vm.host_index}) {
    if (std::exchange(sender.host_index, host_index) != host_index) {
      SetGatewayRelays(true);
      fleet.Commit(1, {sender.PutPort(), vm.PutRule(kEgress)});
      fleet.Run(300ms);
      SetGatewayRelays(false);
    }
    fleet.Commit(1, {sender.PutRule(kIngress)});
    const Bytes delayed = CaptureDatagram();
    fleet.Commit(1, {vm.DeleteRule(kEgress)});
    fleet.SendTunnel(vm.host_index, delayed);
    EXPECT_EQ(CountDeliveries(), 1);
  }
}

TEST_P(HairpinTest, AnswersThatEachCrossAnEditAdmitAPacketBehindACutOffGateway) {
  SetGatewayRelays(false);
  fleet.Commit(1, {sender.PutRule(kIngress)});
  const Bytes delayed = CaptureDatagram();
  std::vector<Bytes> answers;
  fleet.filter = [&](const TunnelSend& send) {
    if (send.source != sender.host_index || send.destination != vm.host_index) return true;
    answers.push_back(send.bytes);
    return false;
  };
  fleet.Commit(1, {vm.DeleteRule(kEgress)});
  fleet.SendTunnel(vm.host_index, delayed);
  size_t delivery_count = 0;
  for (int edit_index = 0; edit_index < 6; ++edit_index) {
    delivery_count += CountDeliveries();
    const std::vector<Bytes> older_answers = std::exchange(answers, {});
    fleet.Commit(1, {edit_index % 2 == 0 ? vm.PutRule(kEgress) : vm.DeleteRule(kEgress)});
    answers.clear();
    for (const Bytes& answer : older_answers) fleet.SendTunnel(vm.host_index, answer);
  }
  EXPECT_EQ(delivery_count, 1);
}

// Each update of either host has several edits, and the two hosts never apply the same epoch.
TEST_P(HairpinTest, UnrelatedEditsAdmitAPacketAlthoughNoEpochIsAppliedOnBothHosts) {
  proto::Change rule = policy::testing::PutRule(900, vm.port, kIngress);
  rule.mutable_put_rule()->set_protocol(IPPROTO_TCP);
  proto::Change rule_deletion;
  rule_deletion.set_delete_rule(900);
  const Vm other{23, 2, "10.0.0.4"};
  SetGatewayRelays(false);
  for (const size_t index : {sender.host_index, vm.host_index}) fleet.SetRelay(index, false);
  size_t delivery_count = 0;
  for (int round_index = 0; round_index < 6; ++round_index) {
    for (const size_t index : {sender.host_index, vm.host_index}) {
      for (const proto::Change& change : {rule, other.PutPort(), rule_deletion}) fleet.Commit(1, {change});
      ApplyLog(index);
    }
    if (round_index == 0) SendDatagram();
    delivery_count += CountDeliveries(30ms);
  }
  EXPECT_EQ(delivery_count, 1);
}

// Each edit concerns both halves, and the receiver applies it only after the sender has applied the next.
TEST_P(HairpinTest, ReceiverThatAlwaysLagsAdmitsAPacketBehindACutOffGateway) {
  const auto commit_edit = [&] {
    fleet.Commit(1, {sender.PutRule(kEgress), vm.PutRule(kIngress), vm.DeleteRule(kEgress)});
  };
  SetGatewayRelays(false);
  commit_edit();
  const Bytes delayed = CaptureDatagram();
  for (const size_t index : {sender.host_index, vm.host_index}) fleet.SetRelay(index, false);
  fleet.Commit(1, {vm.PutRule(kEgress)});
  size_t delivery_count = 0;
  for (int round_index = 0; round_index < 6; ++round_index) {
    ApplyLog(vm.host_index);
    commit_edit();
    ApplyLog(sender.host_index);
    if (round_index == 0) fleet.SendTunnel(vm.host_index, delayed);
    delivery_count += CountDeliveries(30ms);
  }
  EXPECT_EQ(delivery_count, 1);
}

TEST_P(HairpinTest, PacketThatHasLeftItsGatewayIsDroppedOnceItsReceiverHasItsSendersDenial) {
  const DeliveryRecord record = QueueFrame();
  const std::array delayed{CaptureDatagram(), CaptureDatagram()};
  fleet.Commit(1, {sender.PutRule(kIngress)});
  fleet.SendTunnel(vm.host_index, delayed[0]);
  EXPECT_EQ(CountDeliveries(), 1);
  fleet.Commit(1, {sender.DeleteRule(kEgress)});
  fleet.SendTunnel(vm.host_index, delayed[1]);
  EXPECT_EQ(CountDeliveries(), 0);
  EXPECT_EQ(fleet.GetDatapath(vm.host_index).RevalidateDelivery(fleet.now(), record).drop_reason,
            DropReason::kConnectionBlocked);
}

TEST_P(HairpinTest, EditAndUndoInOneUpdateDoNotCombine) {
  fleet.Commit(1, {sender.DeleteRule(kEgress)});
  SetGatewayRelays(false);
  fleet.SetRelay(vm.host_index, false);
  fleet.Commit(1, {vm.DeleteRule(kIngress), sender.PutRule(kEgress)});
  const Bytes delayed = CaptureDatagram();
  fleet.Commit(1, {vm.PutRule(kIngress), sender.DeleteRule(kEgress)});
  fleet.SetRelay(vm.host_index, true);
  fleet.SendTunnel(vm.host_index, delayed);
  EXPECT_EQ(CountDeliveries(), 0);
  EXPECT_EQ(CountDrops(DropReason::kPolicyDenied), 1);
}

TEST_P(HairpinTest, DatagramThatWaitedAtItsSendersSwitchIsNoReply) {
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  SendFromVm(PacketBuilder(vm.GetAddress(), policy::testing::ParseAddress("203.0.113.11")).BuildUdp(2, 1));
  fleet.Run(300ms);
  Fleet::Host& host = fleet.GetHost(sender.host_index);
  host.last_pause = {fleet.now() - 1s, fleet.now()};
  host.has_unread_frames = true;
  SendDatagram();
  host.has_unread_frames = false;
  EXPECT_EQ(CountDeliveries(), 0);
  SendDatagram();  // Both VMs may open a flow to each other.
  EXPECT_EQ(CountDeliveries(), 1);
}

TEST_P(HairpinTest, DatagramThatWaitedAtItsSendersSwitchIsNoReplyToARestoredEntry) {
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  SendFromVm(PacketBuilder(vm.GetAddress(), policy::testing::ParseAddress("203.0.113.11")).BuildUdp(2, 1));
  fleet.Run(300ms);
  WipeAndStart(vm.host_index);
  fleet.Run(300ms);
  const auto count_delayed_deliveries = [&] {
    Fleet::Host& host = fleet.GetHost(sender.host_index);
    host.last_pause = {fleet.now() - 1s, fleet.now()};
    host.has_unread_frames = true;
    SendDatagram();
    host.has_unread_frames = false;
    return CountDeliveries();
  };
  EXPECT_EQ(count_delayed_deliveries(), 0);
  SendDatagram();
  EXPECT_EQ(CountDeliveries(), 1);
  EXPECT_EQ(count_delayed_deliveries(), 1) << "it follows a datagram that has passed";
}

TEST_P(HairpinTest, PacketThatCrossesAnEditPassesWithoutASourcePort) {
  const Bytes bytes = CaptureDatagram();
  const size_t gateway = fleet.FindSource(bytes) == GetTunnelAddress(kGateway) ? kGateway : kOtherGateway;
  packet::TunnelDatagram datagram = fleet.OpenDatagram({gateway, vm.host_index, bytes});
  // As a later fragment before cluster version 5.
  datagram.header.hairpin_source_port = {};
  datagram.header.flags &= ~(PacketHeader::kHairpinJudged | PacketHeader::kConnectionFlags);
  fleet.Commit(1, {vm.DeleteRule(kEgress)});
  fleet.SendTunnel(vm.host_index, fleet.SealDatagram(gateway, vm.host_index, datagram).bytes);
  EXPECT_EQ(CountDeliveries(), 1);
}

TEST_P(HairpinTest, BacklogOfAKilledSwitchSurvivesAnEdit) {
  const std::array backlog{CaptureDatagram(1), CaptureDatagram(1), CaptureDatagram(2)};
  fleet.Kill(vm.host_index);
  fleet.Commit(1, {sender.PutRule(kIngress)});
  fleet.Run(300ms);
  fleet.Start(vm.host_index);
  for (const Bytes& datagram : backlog) fleet.SendTunnel(vm.host_index, datagram);
  EXPECT_EQ(CountDeliveries(300ms), backlog.size());
}

TEST_P(HairpinTest, QueuedFrameOutlastsAnEditUntilItsSenderIsDenied) {
  ReplaceSenderByAnotherTenants();
  const DeliveryRecord record = QueueFrame();
  fleet.Commit(sender.tenant, {sender.PutRule(kIngress)});
  fleet.Run(2s);
  EXPECT_TRUE(RevalidateDelivery(record).expiry);
  fleet.Commit(sender.tenant, {sender.DeleteRule(kEgress)});
  fleet.Run(2s);
  EXPECT_EQ(RevalidateDelivery(record).drop_reason, DropReason::kConnectionBlocked);
}

TEST_P(HairpinTest, QueuedFrameIsNotJudgedAsTheNextOwnerOfItsSourceAddress) {
  ReplaceSenderByAnotherTenants();
  const DeliveryRecord record = QueueFrame();
  const Vm next_owner{32, 1, "10.0.0.3", sender.tenant, sender.network};
  fleet.Commit(sender.tenant,
               {next_owner.PutPort(), next_owner.PutRule(kEgress), policy::testing::DeleteAssignment(kFloatingIp + 6),
                AssignSenderAddress(next_owner, kFloatingIp + 8)});
  fleet.Run(2s);
  EXPECT_EQ(RevalidateDelivery(record).drop_reason, DropReason::kConnectionBlocked);
}

}  // namespace
}  // namespace epochwall::datapath::testing
