// A host's side of connections through a floating IP or a routed prefix.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/fixtures/pipeline/external_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpAck;
using packet::kTcpSyn;
using packet::PacketBuilder;
using policy::testing::DeleteAssignment;
using policy::testing::ParseAddress;
using policy::testing::PutAssignment;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

EPOCHWALL_EXTERNAL_SUITE(FloatingIpTest, true);

class FloatingIpTcpTest : public ExternalTest {
 protected:
  // Creates `owner` if necessary, makes it the active owner of its address, and assigns it to `vm`.
  void ClaimAddress(const Vm& owner) {
    proto::Change change = owner.PutPort();
    proto::AddressClaim& claim = *change.mutable_put_port()->add_claims();
    claim.set_address(owner.GetAddress().Encode());
    claim.set_epoch(fleet.Commit(1, {}) + 1);
    fleet.Commit(1, {change, owner.PutRule(kIngress)});
    fleet.Run(200ms);
    vm = owner;
  }
  // The ports that receive a segment from the outside. All of these functions use the tuple of MakeFlow().
  std::vector<uint64_t> SendSegment(uint8_t flags, uint32_t sequence, uint32_t acknowledgement,
                                    Duration timeout = 30ms) {
    const ExternalFlow flow = MakeFlow();
    SendFromOutside(PacketBuilder(flow.peer.address, floating_address)
                        .BuildTcp({flow.peer.l4_port, flow.vm.l4_port, flags, sequence, acknowledgement}));
    fleet.Run(timeout);
    std::vector<uint64_t> ports;
    for (const Delivery& delivery : fleet.TakeDeliveries())
      ports.push_back(packet::Load<uint64_t>(delivery.frame.data()));
    return ports;
  }
  void SendVmSegment(uint8_t flags, uint32_t sequence, uint32_t acknowledgement) {
    const ExternalFlow flow = MakeFlow();
    SendFromVm(PacketBuilder(flow.vm.address, flow.peer.address)
                   .BuildTcp({flow.vm.l4_port, flow.peer.l4_port, flags, sequence, acknowledgement}));
    EXPECT_EQ(TakePackets(kExternalPort, 200ms).size(), 1);
  }
  // Both ends use `isn`.
  void AcceptConnection(uint32_t isn) {
    EXPECT_THAT(SendSegment(kTcpSyn, isn, 0), ElementsAre(vm.port));
    SendVmSegment(kTcpSynAck, isn, isn + 1);
    EXPECT_THAT(SendSegment(kTcpAck, isn + 1, isn + 1), ElementsAre(vm.port));
  }
  void CutHost(size_t host_index) {
    fleet.filter = [=](const TunnelSend& send) { return send.source != host_index && send.destination != host_index; };
  }

  const Vm primary = vm, backup{12, 1, vm.address};
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(FloatingIpTcpTest, scenario.is_tcp && !scenario.is_ipv6 && !scenario.is_same_host);
EPOCHWALL_EXTERNAL_SUITE(FloatingIpUdpTest, !scenario.is_tcp);

TEST_P(FloatingIpTest, EachConnectionFollowsTheRuleOfItsOpener) {
  ExternalFlow outbound = MakeFlow(1), inbound = MakeFlow(2);
  EXPECT_FALSE(PassesOutbound(outbound, kTcpSyn));
  AddFloatingIp();
  ASSERT_TRUE(ConnectOutbound(outbound));
  ASSERT_TRUE(ConnectInbound(inbound));
  EXPECT_EQ(outbound.translation, MakeFlow(1).translation);
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  ExpectUnchanged(outbound);
  ExpectBlocked(inbound);
  fleet.Commit(1, {vm.PutRule(kIngress), vm.DeleteRule(kEgress)});
  ExpectBlocked(outbound);
  ExpectUnchanged(inbound);
}

TEST_P(FloatingIpTest, OrientationSurvivesTwoWipesAndAMigration) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectInbound(flow));
  fleet.Commit(1, {vm.DeleteRule(kEgress)});
  for (size_t holder = 1; holder < kHostCount; ++holder) {
    WipeAndStart(holder);
    WipeAndStart(vm.host_index);
    ExpectUnchanged(flow, 300ms);
    fleet.Run(5s);
  }
  vm.host_index = 3;
  fleet.Commit(1, {vm.PutPort()});
  ExpectUnchanged(flow);
  EXPECT_EQ(fleet.GetDatapath(3).GetStatus().entry_count, 1);
}

TEST_P(FloatingIpTest, OnlyASynPassesBeforeTwoHoldersHaveTheEntry) {
  AddFloatingIp();
  CutHolders();
  ExternalFlow outbound = MakeFlow(1), inbound = MakeFlow(2);
  EXPECT_EQ(PassesOutbound(outbound, kTcpSyn), GetParam().is_tcp);
  EXPECT_FALSE(PassesInbound(outbound, kTcpSynAck));
  EXPECT_EQ(PassesInbound(inbound, kTcpSyn), GetParam().is_tcp);
  EXPECT_FALSE(PassesOutbound(inbound, kTcpSynAck));
  fleet.filter = nullptr;
  fleet.Run(500ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), GetParam().is_tcp ? 2 : 4);
}

TEST_P(FloatingIpTest, CutOffGatewayLearnsOfAMigrationFromTheNewHost) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectInbound(flow));
  fleet.SetRelay(kGateway, false);
  vm.host_index = 3;
  fleet.Commit(1, {vm.PutPort()});
  fleet.Run(100ms);
  fleet.Kill(0);
  ExpectUnchanged(flow);
}

TEST_P(FloatingIpTest, GatewayJudgesForACutOffHost) {
  AddFloatingIp();
  ExternalFlow outbound = MakeFlow(1), inbound = MakeFlow(2), late = MakeFlow(3);
  ASSERT_TRUE(ConnectOutbound(outbound) && ConnectInbound(inbound));
  fleet.SetRelay(vm.host_index, false);
  fleet.Commit(1, {vm.DeleteRule(kEgress)});
  fleet.Run(2s);
  ExpectUnchanged(inbound);
  ExpectBlocked(outbound);
  EXPECT_FALSE(PassesInbound(late, kTcpSyn));
}

TEST_P(FloatingIpTest, FlowsLeaveASilentGatewayAndReturn) {
  AddFloatingIp();
  std::vector<ExternalFlow> flows;
  for (uint16_t l4_port = 1; l4_port <= 16; ++l4_port)
    ASSERT_TRUE(ConnectOutbound(flows.emplace_back(MakeFlow(l4_port))));
  const auto list_gateways = [&] {
    std::vector<size_t> gateways;
    gateways.reserve(flows.size());
    for (ExternalFlow& flow : flows) gateways.push_back(PassesOutbound(flow, kTcpAck, 5ms) ? last_delivery_host : 0);
    return gateways;
  };
  const std::vector<size_t> initial = list_gateways();
  EXPECT_EQ(std::set(initial.begin(), initial.end()), (std::set{kGateway, kOtherGateway}));
  fleet.Kill(kGateway);
  fleet.Run(310ms);
  EXPECT_EQ(list_gateways(), std::vector(flows.size(), kOtherGateway));
  fleet.Start(kGateway);
  fleet.Run(300ms);
  EXPECT_EQ(list_gateways(), initial);
}

TEST_P(FloatingIpTest, PacketsPassWhileEveryPingIsLost) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  fleet.filter = [](const TunnelSend& send) {
    return send.destination < kGateway || packet::HasInnerPacket(send.bytes);
  };
  fleet.Run(3s);
  ExpectUnchanged(flow);
}

TEST_P(FloatingIpTest, OutsideCannotUseAnAddressOfTheTenant) {
  AddFloatingIp();
  for (const char* source : {"10.0.0.7", "127.0.0.1", "224.0.0.5"})
    EXPECT_FALSE(PassesInbound(MakeFlow(1, source), kTcpSyn)) << source;
  for (const char* destination : {"10.0.0.7", "224.0.0.5", "255.255.255.255"}) {
    ExternalFlow flow = MakeFlow(1, destination);
    EXPECT_FALSE(PassesOutbound(flow, kTcpSyn)) << destination;
  }
}

TEST_P(FloatingIpTest, IcmpErrorCannotUseAnAddressOfTheTenant) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  const auto count_deliveries = [&](const char* source) {
    SendFromOutside(PacketBuilder(ParseAddress(source), floating_address)
                        .BuildTooBig(1280, BuildPacket(flow.translation, flow.peer, kTcpAck)));
    return TakePackets(PortId{vm.port}).size();
  };
  EXPECT_EQ(count_deliveries("10.0.0.7"), 0);
  EXPECT_EQ(CountDrops(DropReason::kSpoofedSource), 1);
  for (const char* router : {"10.9.0.1", "169.254.0.1"}) EXPECT_EQ(count_deliveries(router), 1) << router;
}

TEST_P(FloatingIpTest, NewOwnerOfThePeersAddressGetsAllButEstablishedTcpConnections) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow(1);
  ASSERT_TRUE(ConnectOutbound(flow));
  const Vm owner{12, 1, flow.peer.address.ToString()};
  fleet.Commit(1, {owner.PutPort(), owner.PutRule(kIngress)});
  if (GetParam().is_tcp) {
    ExpectUnchanged(flow);
  } else {
    EXPECT_FALSE(PassesInbound(flow));
    SendFromVm(BuildPacket(flow.vm, flow.peer, kTcpAck));
    EXPECT_EQ(TakePackets(PortId{owner.port}).size(), 1);
  }
  SendFromVm(BuildPacket(MakeFlow(2).vm, flow.peer, kTcpSyn));
  EXPECT_EQ(TakePackets(PortId{owner.port}).size(), 1);
}

TEST_P(FloatingIpTest, FloatingIpFollowsTheOwnerOfAVirtualAddress) {
  Vm standby{12, 1, vm.address};
  fleet.Commit(1, {standby.PutPort(), standby.PutRule(kIngress)});
  AddFloatingIp();
  ExternalFlow first = MakeFlow(1), second = MakeFlow(2);
  ASSERT_TRUE(ConnectInbound(first));
  proto::Change disabled = vm.PutPort();
  disabled.mutable_put_port()->set_disabled(true);
  fleet.Commit(1, {disabled});
  vm = standby;
  EXPECT_TRUE(ConnectInbound(second));
}

TEST_P(FloatingIpTcpTest, ConnectionStaysWithTheOwnerOfItsHandshake) {
  AddFloatingIp();
  const std::array<Vm, 4> owners{{{14, 2, vm.address}, {13, 2, vm.address}, {12, 1, vm.address}, {15, 3, vm.address}}};
  std::vector<ExternalFlow> flows;
  for (const Vm& owner : owners) {
    ClaimAddress(owner);
    ASSERT_TRUE(ConnectInbound(flows.emplace_back(MakeFlow(owner.port))));
  }
  for (size_t index = 0; index < owners.size(); ++index) {
    vm = owners[index];
    ExpectUnchanged(flows[index]);
  }
  EXPECT_FALSE(PassesInbound(MakeFlow(99)));
  uint64_t drop_count = 0;
  for (vm.host_index = 0; vm.host_index < kHostCount; ++vm.host_index)
    drop_count += CountDrops(DropReason::kNoConnection);
  EXPECT_EQ(drop_count, 1);
  vm = owners[0];
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  ExpectBlocked(flows[0]);
}

TEST_P(FloatingIpTcpTest, ClosedEntryCapturesNoSegmentOfAnotherOwner) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow(1);
  ASSERT_TRUE(ConnectInbound(flow));
  ASSERT_TRUE(PassesOutbound(flow, packet::kTcpRst));

  ClaimAddress(backup);
  constexpr uint32_t kBackupSequence = 900000;
  ASSERT_TRUE(PassesInbound(flow, kTcpSyn));
  SendFromVm(packet::PacketBuilder(flow.vm.address, flow.peer.address)
                 .BuildTcp({flow.vm.l4_port, flow.peer.l4_port, kTcpSynAck, kBackupSequence, 1}));
  ASSERT_EQ(TakePackets(kExternalPort).size(), 1);
  const Bytes segment = BuildPacket(flow.peer, flow.translation, kTcpAck, kBackupSequence + 1);
  SendFromOutside(segment);
  ASSERT_EQ(TakePackets(PortId{backup.port}).size(), 1);

  ClaimAddress(primary);
  SendFromOutside(segment);
  EXPECT_EQ(TakePackets(PortId{backup.port}).size(), 1);
  // The primary still gets a late segment of its closed connection, and a new connection on the tuple.
  EXPECT_TRUE(PassesInbound(flow));
  EXPECT_TRUE(ConnectInbound(flow));
}

// The later connection's numbers are just behind the earlier one's, where they could be those of a retransmission.
TEST_P(FloatingIpTcpTest, OpenEntryCapturesNoSegmentOfAnotherOwner) {
  AddFloatingIp();
  AcceptConnection(9000);
  ClaimAddress(backup);
  AcceptConnection(5000);
  ClaimAddress(primary);
  EXPECT_THAT(SendSegment(kTcpAck, 5100, 4900), ElementsAre(backup.port));
  EXPECT_THAT(SendSegment(kTcpAck, 5001, 5001), ElementsAre(backup.port));
  WipeAndStart(primary.host_index);
  fleet.Run(5s);
  EXPECT_THAT(SendSegment(kTcpAck, 5100, 4900), ElementsAre(backup.port));
  WipeAndStart(backup.host_index);
  fleet.Run(5s);
  EXPECT_THAT(SendSegment(kTcpAck, 5001, 5001), ElementsAre(backup.port));
  EXPECT_THAT(SendSegment(packet::kTcpRst, 5001, 0), ElementsAre(backup.port));

  AcceptConnection(7000);
  EXPECT_THAT(SendSegment(kTcpAck, 7100, 6900), ElementsAre(primary.port));
}

TEST_P(FloatingIpTcpTest, SilenceOfAnOwnerGivesItsSegmentsToNoOther) {
  AddFloatingIp();
  AcceptConnection(9000);
  ClaimAddress(backup);
  AcceptConnection(5000);
  ClaimAddress(primary);
  CutHost(backup.host_index);
  EXPECT_THAT(SendSegment(kTcpAck, 5001, 5001, 3s), IsEmpty());
  EXPECT_EQ(CountDrops(DropReason::kNoConnection), 1);
  fleet.filter = nullptr;
  EXPECT_THAT(SendSegment(kTcpAck, 5001, 5001), ElementsAre(backup.port));
}

TEST_P(FloatingIpTcpTest, SilentOwnerStallsNoOtherOwnersConnection) {
  AddFloatingIp();
  ClaimAddress(backup);
  AcceptConnection(5000);
  ClaimAddress({13, 2, vm.address});
  CutHost(primary.host_index);
  EXPECT_THAT(SendSegment(kTcpAck, 5001, 5001), ElementsAre(backup.port));
  ClaimAddress(backup);
  // The first segment follows a lost one.
  EXPECT_THAT(SendSegment(kTcpAck, 5100, 5001), ElementsAre(backup.port));
  EXPECT_THAT(SendSegment(kTcpAck, 5200, 4900), ElementsAre(backup.port));
  vm.host_index = 3;
  ClaimAddress(vm);
  EXPECT_THAT(SendSegment(kTcpAck, 5001, 5001, 3s), ElementsAre(backup.port));
}

TEST_P(FloatingIpTcpTest, ForgedSynToTheActiveOwnerDivertsNoConnection) {
  AddFloatingIp();
  AcceptConnection(9000);
  ClaimAddress(backup);
  EXPECT_THAT(SendSegment(kTcpSyn, 5000, 0), ElementsAre(backup.port));
  SendVmSegment(kTcpSynAck, 5000, 5001);
  EXPECT_THAT(SendSegment(kTcpAck, 9100, 8900), ElementsAre(primary.port));
  EXPECT_THAT(SendSegment(kTcpAck, 9001, 9001), ElementsAre(primary.port));
}

TEST_P(FloatingIpTcpTest, StandbyOpensAConnectionOnTheActiveOwnersFormerTuple) {
  ClaimAddress(backup);
  fleet.Commit(1, {backup.PutRule(kEgress)});
  ClaimAddress(primary);
  AddFloatingIp();
  for (const auto& [owner, isn] : {std::pair(primary, 9000U), std::pair(backup, 5000U)}) {
    vm = owner;
    SendVmSegment(kTcpSyn, isn, 0);
    EXPECT_THAT(SendSegment(kTcpSynAck, isn, isn + 1), ElementsAre(owner.port));
    SendVmSegment(kTcpAck, isn + 1, isn + 1);
    EXPECT_THAT(SendSegment(kTcpAck, isn + 1, isn + 1), ElementsAre(owner.port));
  }
}

// No claim shows whether the silent standby has been active, so the VM is asked for the numbers that the wipe has lost.
TEST_P(FloatingIpTcpTest, WipedOwnerProbesItsVmWhileAStandbyIsSilent) {
  fleet.Commit(1, {backup.PutPort()});
  AddFloatingIp();
  AcceptConnection(5000);
  WipeAndStart(primary.host_index);
  fleet.Run(5s);
  CutHost(backup.host_index);
  EXPECT_THAT(SendSegment(kTcpAck, 5001, 5001), IsEmpty());
  const ExternalFlow flow = MakeFlow();
  const PacketBuilder builder(flow.peer.address, flow.vm.address);
  EXPECT_THAT(TakePackets(PortId{vm.port}, 45ms),
              ElementsAre(builder.BuildTcp({flow.peer.l4_port, flow.vm.l4_port, kTcpAck, 5000, 4999})));
  SendFromVm(builder.Reverse().BuildTcp({flow.vm.l4_port, flow.peer.l4_port, kTcpAck, 5001, 5001}));
  fleet.Run(200ms);
  const Bytes segment = builder.BuildTcp({flow.peer.l4_port, flow.vm.l4_port, kTcpAck, 5001, 5001});
  EXPECT_EQ(
      std::ranges::count(fleet.TakeDeliveries(), packet::BuildVmFrame(PortId{vm.port}, segment), &Delivery::frame), 1);
}

// After the wipe, the entry has only the number of the VM's retransmission.
TEST_P(FloatingIpTcpTest, AcknowledgementBeyondARetransmissionNeedsNoOtherOwner) {
  fleet.Commit(1, {backup.PutPort()});
  AddFloatingIp();
  AcceptConnection(5000);
  WipeAndStart(primary.host_index);
  fleet.Run(5s);
  CutHost(backup.host_index);
  SendVmSegment(kTcpAck, 6001, 5001);
  EXPECT_THAT(SendSegment(kTcpAck, 5001, 9001), ElementsAre(primary.port));
}

class DisabledOwnerTest : public FloatingIpTcpTest {
 protected:
  // Both owners have had a connection on the tuple, and the primary's ISN was 9,000.
  std::vector<uint64_t> SendSegmentOfDisabledBackup(uint32_t isn) {
    AddFloatingIp();
    AcceptConnection(9000);
    ClaimAddress(backup);
    AcceptConnection(isn);
    proto::Change change = backup.PutPort();
    change.mutable_put_port()->set_disabled(true);
    fleet.Commit(1, {change});
    return SendSegment(kTcpAck, isn + 1, isn + 1);
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(DisabledOwnerTest, scenario.is_tcp && !scenario.is_ipv6 && !scenario.is_same_host);

TEST_P(DisabledOwnerTest, SegmentReachesNoEarlierConnection) {
  EXPECT_THAT(SendSegmentOfDisabledBackup(900'000'000), IsEmpty());
  EXPECT_THAT(SendSegment(kTcpAck, 9100, 8900), ElementsAre(primary.port));
}

// Expected to fail: journal/bugs/floating-ip-disabled-owner-reset-by-other.md.
TEST_P(DisabledOwnerTest, KnownIssueSegmentReachesNoEarlierConnectionWithSimilarNumbers) {
  const std::vector<uint64_t> receivers = SendSegmentOfDisabledBackup(5000);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(receivers, IsEmpty()), "receivers");
}

TEST_P(FloatingIpTcpTest, FormerOwnerThatHasJustMigratedGetsItsSegments) {
  AddFloatingIp();
  AcceptConnection(5000);
  vm.host_index = 3;
  fleet.Commit(1, {vm.PutPort()});
  EXPECT_THAT(SendSegment(kTcpAck, 5001, 5001, 300ms), ElementsAre(primary.port));
  ClaimAddress(backup);
  EXPECT_THAT(SendSegment(kTcpAck, 5001, 5001), ElementsAre(primary.port));
}

TEST_P(FloatingIpTcpTest, ResetOfAnUnfinishedHandshakeNeedsNoOtherOwner) {
  fleet.Commit(1, {backup.PutPort()});
  AddFloatingIp();
  EXPECT_THAT(SendSegment(kTcpSyn, 5000, 0), ElementsAre(primary.port));
  SendVmSegment(kTcpSynAck, 9000, 5001);
  CutHost(backup.host_index);
  EXPECT_THAT(SendSegment(packet::kTcpRst, 5001, 0), ElementsAre(primary.port));
}

TEST_P(FloatingIpTcpTest, ResetEndsTheActiveOwnersTimeWait) {
  ClaimAddress(backup);
  ClaimAddress(primary);
  AddFloatingIp();
  AcceptConnection(9000);
  SendVmSegment(packet::kTcpFin | kTcpAck, 9001, 9001);
  EXPECT_THAT(SendSegment(packet::kTcpFin | kTcpAck, 9001, 9002), ElementsAre(primary.port));
  SendVmSegment(kTcpAck, 9002, 9002);
  EXPECT_THAT(SendSegment(kTcpSyn, 5000, 0), ElementsAre(primary.port));
  SendVmSegment(kTcpAck, 9002, 9002);
  EXPECT_THAT(SendSegment(packet::kTcpRst, 9002, 0), ElementsAre(primary.port));
}

TEST_P(FloatingIpTcpTest, SegmentFromAGatewayThatLagsReachesTheActiveOwner) {
  AddFloatingIp();
  ClaimAddress(backup);
  AcceptConnection(5000);
  ClaimAddress({13, 2, vm.address});
  fleet.SetRelay(kGateway, false);
  ClaimAddress(backup);
  EXPECT_THAT(SendSegment(kTcpAck, 5001, 5001), ElementsAre(backup.port));
}

TEST_P(FloatingIpTest, RoutedPrefixIsNotTranslated) {
  vm = {12, 1, "2001:db8:1::5"};
  fleet.Commit(
      1, {vm.PutPort(), vm.PutRule(kEgress), PutAssignment(kFloatingIp, vm.network, "2001:db8:1::", "2001:db8:1::")});
  fleet.Run(10ms);
  ExternalFlow flow = MakeFlow(1, "2001:db8:ffff::1");
  ASSERT_TRUE(ConnectOutbound(flow));
  EXPECT_EQ(flow.translation, flow.vm);
  flow.vm.l4_port = flow.translation.l4_port = 2;
  EXPECT_FALSE(PassesInbound(flow, kTcpSyn));
}

TEST_P(FloatingIpTest, IcmpErrorsAreTranslatedWithTheirQuotes) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  const auto build_inbound_error = [&](const SocketAddress& local) {
    return PacketBuilder(ParseAddress("192.0.2.1"), local.address)
        .BuildTooBig(1280, BuildPacket(local, flow.peer, kTcpAck));
  };
  SendFromOutside(build_inbound_error(flow.translation));
  EXPECT_EQ(TakePackets(PortId{vm.port}), std::vector<Bytes>{build_inbound_error(flow.vm)});
  SendFromOutside(build_inbound_error(MakeFlow(1).translation));
  EXPECT_TRUE(TakePackets(PortId{vm.port}).empty());
  const auto build_outbound_error = [&](const SocketAddress& local) {
    return PacketBuilder(local.address, flow.peer.address).BuildTimeExceeded(BuildPacket(flow.peer, local, kTcpAck));
  };
  SendFromVm(build_outbound_error(flow.vm));
  EXPECT_EQ(TakePackets(kExternalPort), std::vector<Bytes>{DecrementHopLimit(build_outbound_error(flow.translation))});
}

TEST_P(FloatingIpTcpTest, ConnectionEndsWithItsAssignment) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  fleet.Commit(1, {DeleteAssignment(kFloatingIp)});
  AddFloatingIp(kFloatingIp + 2);
  ExpectBlocked(flow);
  EXPECT_TRUE(ConnectInbound(flow));
}

TEST_P(FloatingIpTcpTest, RefusalPassesOnlyAsTheAnswerToASyn) {
  AddFloatingIp();
  constexpr uint8_t kReset = packet::kTcpRst | kTcpAck;
  ExternalFlow flow = MakeFlow();
  EXPECT_FALSE(PassesInbound(flow, kReset));
  EXPECT_FALSE(PassesOutbound(flow, kTcpSynAck));
  EXPECT_TRUE(PassesOutbound(flow, kTcpSyn) && PassesInbound(flow, kReset));
  EXPECT_TRUE(PassesInbound(flow, kTcpSyn) && PassesOutbound(flow, kReset));
  ExpectBlocked(flow);
}

TEST_P(FloatingIpTcpTest, FloodOfForgedHandshakesLeavesRoomForConnections) {
  AddFloatingIp();
  ExternalFlow established = MakeFlow(1), outbound = MakeFlow(2), inbound = MakeFlow(3);
  ASSERT_TRUE(ConnectInbound(established));
  for (uint16_t l4_port = 10; l4_port < 3000; ++l4_port) {
    const ExternalFlow flow = MakeFlow(l4_port);
    SendFromOutside(BuildPacket(flow.peer, flow.translation, kTcpSyn));
    fleet.Run(2ms);
    SendFromVm(BuildPacket(flow.vm, flow.peer, kTcpSynAck));
    SendFromOutside(BuildPacket(flow.peer, flow.translation, kTcpAck, /*acknowledgement=*/77));
  }
  fleet.Run(100ms);
  fleet.TakeDeliveries();
  EXPECT_LT(fleet.GetDatapath(vm.host_index).GetStatus().entry_count, 300);
  ExpectUnchanged(established);
  EXPECT_TRUE(ConnectOutbound(outbound));
  EXPECT_TRUE(ConnectInbound(inbound));
}

// The port keeps 251 unfinished handshakes.
TEST_P(FloatingIpTcpTest, CompletedHandshakesEvictNoUnfinishedOne) {
  AddFloatingIp();
  AcceptConnection(1000);
  EXPECT_THAT(SendSegment(packet::kTcpRst, 1001, 0), ElementsAre(vm.port));
  EXPECT_THAT(SendSegment(kTcpSyn, 5000, 0), ElementsAre(vm.port));
  SendVmSegment(kTcpSynAck, 5000, 5001);
  for (uint16_t l4_port = 10; l4_port < 310; ++l4_port) {
    ExternalFlow flow = MakeFlow(l4_port);
    ASSERT_TRUE(ConnectInbound(flow));
  }
  EXPECT_THAT(SendSegment(kTcpAck, 5001, 5001), ElementsAre(vm.port));
}

TEST_P(FloatingIpTcpTest, SynsThatReplaceEachOtherAreEvictedToo) {
  AddFloatingIp();
  const PacketBuilder builder(MakeFlow().peer.address, floating_address);
  for (uint16_t l4_port = 10; l4_port < 1000; ++l4_port) {
    for (const uint32_t sequence : {1, 2}) SendFromOutside(builder.BuildTcp({kServerPort, l4_port, kTcpSyn, sequence}));
  }
  TakePackets(PortId{vm.port}, 100ms);
  ExternalFlow flow = MakeFlow(1);
  EXPECT_TRUE(ConnectInbound(flow));
}

TEST_P(FloatingIpTcpTest, HandshakesFromBeforeARestartMakeRoomToo) {
  AddFloatingIp();
  uint16_t l4_port = 10;
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    for (int count = 0; count < 300; ++count)
      SendFromOutside(BuildPacket(MakeFlow().peer, MakeFlow(l4_port++).translation, kTcpSyn));
    fleet.Run(100ms);
    fleet.Kill(vm.host_index);
    fleet.Start(vm.host_index);
    fleet.Run(2s);
  }
  fleet.TakeDeliveries();
  ExternalFlow flow = MakeFlow(1);
  EXPECT_TRUE(ConnectInbound(flow));
}

// A SYN cookie changes with time, so a repeated SYN can get another number. The client keeps the first.
TEST_P(FloatingIpTcpTest, ClientMayAcknowledgeAnEarlierSynAck) {
  AddFloatingIp();
  for (const uint32_t cookie : {100'000'000, 200'000'000}) {
    EXPECT_THAT(SendSegment(kTcpSyn, 5000, 0), ElementsAre(vm.port));
    SendVmSegment(kTcpSynAck, cookie, 5001);
  }
  EXPECT_THAT(SendSegment(kTcpAck, 7777, 100'000'001), IsEmpty());
  EXPECT_THAT(SendSegment(kTcpAck, 5001, 100'000'001), ElementsAre(vm.port));
  SendVmSegment(kTcpAck, 100'000'001, 5101);
  fleet.Run(200s);
  EXPECT_THAT(SendSegment(kTcpAck, 5101, 100'000'001), ElementsAre(vm.port));
}

TEST_P(FloatingIpTest, GatewayThatCannotReachAHostSendsThroughAnother) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectInbound(flow));
  for (const bool is_one_way : {true, false}) {
    fleet.filter = [&](const TunnelSend& send) {
      return !(send.source == kGateway && send.destination == vm.host_index) &&
             (is_one_way || !(send.source == vm.host_index && send.destination == kGateway));
    };
    fleet.Run(1s);
    ExpectUnchanged(flow);
  }
  fleet.filter = nullptr;
  fleet.Run(220ms);  // Two pings.
  fleet.Kill(kOtherGateway);
  EXPECT_TRUE(PassesInbound(flow));
}

TEST_P(FloatingIpUdpTest, DatagramThatWaitedOnADetourIsNoReply) {
  AddFloatingIp();
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  fleet.filter = [&](const TunnelSend& send) { return send.source != kGateway || send.destination != vm.host_index; };
  fleet.Run(2s);
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(PassesOutbound(flow, 0, 300ms));
  Fleet::Host& gateway = fleet.GetHost(kOtherGateway);
  gateway.last_pause = {fleet.now() - 1s, fleet.now()};
  gateway.has_unread_packets = true;
  EXPECT_FALSE(PassesInbound(flow));
  gateway.has_unread_packets = false;
  EXPECT_TRUE(PassesInbound(flow));
}

TEST_P(FloatingIpTest, PacketFromAPreviousHostDoesNotLeaveAfterALaterOne) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  std::vector<TunnelSend> delayed;
  fleet.filter = [&](const TunnelSend& send) {
    if (packet::HasInnerPacket(send.bytes)) delayed.push_back(send);
    return !packet::HasInnerPacket(send.bytes);
  };
  ASSERT_FALSE(PassesOutbound(flow));
  fleet.filter = nullptr;
  vm.host_index = 3;
  fleet.Commit(1, {vm.PutPort()});
  ASSERT_TRUE(PassesOutbound(flow, kTcpAck, 300ms));
  fleet.SendTunnel(delayed.at(0).destination, delayed.at(0).bytes);
  EXPECT_THAT(TakePackets(kExternalPort), IsEmpty());
}

TEST_P(FloatingIpUdpTest, FloodTakesOnlyAPartOfTheTable) {
  AddFloatingIp();
  for (uint16_t l4_port = 10; l4_port < 3000; ++l4_port)
    SendFromOutside(BuildPacket(MakeFlow().peer, MakeFlow(l4_port).translation, 0));
  EXPECT_EQ(TakePackets(PortId{vm.port}, 500ms).size(), 501);
  EXPECT_EQ(CountDrops(DropReason::kOutsideOpenLimit), 2990 - 501);
  ExternalFlow flow = MakeFlow(1);
  EXPECT_TRUE(ConnectOutbound(flow));
}

TEST_P(FloatingIpUdpTest, FlowDoesNotExpireWhileNoGatewayAnswers) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  for (const size_t index : {kGateway, kOtherGateway}) fleet.Kill(index);
  fleet.Run(250s);
  for (const size_t index : {kGateway, kOtherGateway}) fleet.Start(index);
  fleet.Run(1s);
  ExpectUnchanged(flow);
  fleet.Run(250s);
  EXPECT_FALSE(PassesInbound(flow));
}

TEST_P(FloatingIpUdpTest, FragmentsPassInAnyOrderAndOnlyWithTheirFirst) {
  AddFloatingIp();
  const ExternalFlow flow = MakeFlow();
  const auto build_fragments = [&](const SocketAddress& local, uint16_t id) {
    return packet::SplitIntoFragments(
        PacketBuilder(flow.peer.address, local.address).BuildUdp(flow.peer.l4_port, local.l4_port, Bytes(3000, 7)),
        1400, id);
  };
  const std::vector<Bytes> fragments = build_fragments(flow.translation, 1);
  for (const size_t index : {2, 0, 1}) SendFromOutside(fragments[index]);
  const std::vector<Bytes> delivered = TakePackets(PortId{vm.port});
  EXPECT_TRUE(std::ranges::is_permutation(delivered, build_fragments(flow.vm, 1)));
  SendFromOutside(build_fragments(flow.translation, 2)[1]);
  EXPECT_TRUE(TakePackets(PortId{vm.port}, 2500ms).empty());
  EXPECT_EQ(CountDrops(DropReason::kFragmentTimeout), 1);
}

TEST_P(FloatingIpUdpTest, PacketAboveThePortsMtuIsAnsweredToTheOutside) {
  proto::Change port = vm.PutPort();
  port.mutable_put_port()->set_mtu(1280);
  fleet.Commit(1, {port});
  AddFloatingIp();
  const PacketBuilder builder(MakeFlow().peer.address, floating_address);
  const Bytes datagram = builder.BuildUdp(1, 2, Bytes(1300));
  SendFromOutside(datagram);
  EXPECT_EQ(TakePackets(kExternalPort), std::vector<Bytes>{builder.Reverse().BuildTooBig(1280, datagram)});
}

TEST_P(FloatingIpUdpTest, HairpinNeedsALeaseForTheSendersEpoch) {
  AddFloatingIp();
  const Vm sender{.port = 21, .host_index = 1, .address = "10.0.0.1", .tenant = 3, .network = 4};
  fleet.Commit(3, {sender.PutPort(), sender.PutRule(kEgress),
                   PutAssignment(kFloatingIp + 2, 4, sender.address, "203.0.113.11")});
  fleet.Run(10ms);
  const Bytes frame =
      packet::BuildVmFrame(PortId{sender.port}, PacketBuilder(sender.GetAddress(), floating_address).BuildUdp(1, 2));
  fleet.SendFrame(1, frame);
  EXPECT_EQ(TakePackets(PortId{vm.port}),
            std::vector<Bytes>{
                DecrementHopLimit(PacketBuilder(ParseAddress("203.0.113.11"), vm.GetAddress()).BuildUdp(1, 2))});
  std::optional<TunnelSend> delayed;
  fleet.filter = [&](const TunnelSend& send) {
    if (send.destination != vm.host_index || !packet::HasInnerPacket(send.bytes)) return true;
    delayed = send;
    return false;
  };
  fleet.SendFrame(1, frame);
  fleet.Run(10ms);
  fleet.Commit(3, {sender.DeleteRule(kEgress)});
  fleet.Run(2s);
  fleet.SendTunnel(vm.host_index, delayed.value().bytes);
  EXPECT_TRUE(TakePackets(PortId{vm.port}, 500ms).empty());
  EXPECT_EQ(CountDrops(DropReason::kConnectionBlocked), 1);
}

}  // namespace
}  // namespace epochwall::datapath::testing
