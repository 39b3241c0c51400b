// No receiver may reassemble the fragments of different datagrams because a translation gave them one ID.
#include "switch/packet/translation.h"
#include "tests/fixtures/pipeline/external_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::GetIpv4Id;
using packet::PacketBuilder;

constexpr uint16_t kBlockSize = 1024;
constexpr size_t kFragmentIdCount = 768;

class Ipv4IdTest : public ExternalTest {
 protected:
  Ipv4IdTest() { AddBlock(); }

  static std::vector<Bytes> BuildFragments(const SocketAddress& source, const SocketAddress& destination, uint16_t id,
                                           size_t payload_size = 2000) {
    const PacketBuilder builder(source.address, destination.address);
    return packet::SplitIntoFragments(builder.BuildUdp(source.l4_port, destination.l4_port, Bytes(payload_size)), 1400,
                                      id);
  }
  // Returns the ID with which `ip_packet` leaves.
  uint16_t SendOutbound(const Vm& sender, const Bytes& ip_packet, Duration timeout = 100ms) {
    fleet.SendFrame(sender.host_index, packet::BuildVmFrame(PortId{sender.port}, ip_packet));
    return TakeId(kExternalPort, timeout);
  }
  uint16_t SendInbound(const Bytes& ip_packet) {
    SendFromOutside(ip_packet);
    return TakeId(PortId{vm.port}, 30ms);
  }
  uint16_t TakeId(PortId port, Duration timeout) {
    const Bytes bytes = TakePackets(port, timeout).at(0);
    EXPECT_EQ(packet::ComputeChecksum(packet::ByteSpan(bytes).first(packet::kIpv4HeaderSize)), 0);
    return GetIpv4Id(bytes);
  }
  uint16_t SendDatagram(const ExternalFlow& flow, uint16_t id, size_t payload_size = 2000) {
    std::set<uint16_t> ids;
    for (const Bytes& bytes : BuildFragments(flow.vm, flow.peer, id, payload_size))
      ids.insert(SendOutbound(vm, bytes, 5ms));
    EXPECT_EQ(ids.size(), 1);
    return *ids.begin();
  }
  void RestartSwitch() {
    fleet.Kill(vm.host_index);
    fleet.Start(vm.host_index);
    fleet.Run(300ms);
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(Ipv4IdTest, !scenario.is_tcp && !scenario.is_ipv6 && !scenario.is_same_host);

TEST_P(Ipv4IdTest, EachBlockUsesOnlyItsOwnRange) {
  Vm neighbor{21, 1, "10.0.0.2"};
  proto::Change block = policy::testing::PutAssignment(kBlock + 1, neighbor.network, neighbor.address, "203.0.113.2");
  block.mutable_put_assignment()->set_first_l4_port(kFirstSnatPort + kBlockSize);
  block.mutable_put_assignment()->set_l4_port_count(kBlockSize);
  fleet.Commit(1, {neighbor.PutPort(), neighbor.PutRule(kEgress), block});
  fleet.Run(200ms);
  const auto expect_own_ranges = [&] {
    for (const auto& [sender, first_id] : {std::pair(vm, +kFirstSnatPort), {neighbor, kFirstSnatPort + kBlockSize}}) {
      // A router may yet fragment the first two.
      for (const size_t payload_size : {100, 1300, 2000}) {
        for (const uint16_t id : {0, 1500, 2500, UINT16_MAX}) {
          for (const Bytes& bytes : BuildFragments({sender.GetAddress(), 1}, MakeFlow().peer, id, payload_size))
            EXPECT_LT(static_cast<uint16_t>(SendOutbound(sender, bytes) - first_id), kBlockSize);
        }
      }
      // The switch fragments this one.
      const Bytes echo =
          PacketBuilder(sender.GetAddress(), MakeFlow().peer.address).BuildEchoRequest(1, 1, Bytes(2000));
      fleet.SendFrame(sender.host_index,
                      packet::BuildVmFrame(PortId{sender.port}, packet::SplitIntoFragments(echo, 4000, 7).at(0)));
      const std::vector<Bytes> fragments = TakePackets(kExternalPort, 100ms);
      ASSERT_EQ(fragments.size(), 2);
      EXPECT_EQ(GetIpv4Id(fragments[0]), GetIpv4Id(fragments[1]));
      EXPECT_LT(static_cast<uint16_t>(GetIpv4Id(fragments[0]) - first_id), kBlockSize);
    }
  };
  expect_own_ranges();
  WipeAndStart(vm.host_index);
  neighbor.host_index = 3;
  fleet.Commit(1, {neighbor.PutPort()});
  fleet.Run(2s);
  expect_own_ranges();
}

TEST_P(Ipv4IdTest, InterleavedDatagramsKeepDistinctIdsAcrossARestart) {
  const ExternalFlow flow = MakeFlow();
  std::map<uint16_t, uint16_t> original_ids;
  for (const uint16_t id : {1, 1 + 768, 1 + 1024})
    original_ids[SendOutbound(vm, BuildFragments(flow.vm, flow.peer, id)[0])] = id;
  RestartSwitch();
  original_ids[SendOutbound(vm, BuildFragments(flow.vm, flow.peer, 1 + 3072)[0])] = 1 + 3072;
  EXPECT_EQ(original_ids.size(), 4);
  for (const auto& [translated_id, id] : original_ids)
    EXPECT_EQ(SendOutbound(vm, BuildFragments(flow.vm, flow.peer, id)[1]), translated_id);
}

TEST_P(Ipv4IdTest, DestinationGetsEveryIdBeforeAnyIsReused) {
  ExternalFlow flow = MakeFlow(), other = MakeFlow(kClientPort, "198.51.100.2");
  ASSERT_TRUE(PassesOutbound(flow) && PassesOutbound(other));
  const uint16_t incomplete_id = SendOutbound(vm, BuildFragments(flow.vm, flow.peer, 9)[0]);
  std::set<uint16_t> ids;
  for (size_t index = 1; index < kFragmentIdCount; ++index) {
    if (index == 100) RestartSwitch();
    ids.insert(SendDatagram(flow, 5));
    SendDatagram(other, 5);
    for (const size_t payload_size : {100, 1300}) SendDatagram(flow, 6, payload_size);
  }
  EXPECT_EQ(ids.size(), kFragmentIdCount - 1);
  EXPECT_FALSE(ids.contains(incomplete_id));
  EXPECT_NE(SendDatagram(flow, 5), incomplete_id);
}

TEST_P(Ipv4IdTest, SegmentsOfABurstWithoutDfStayInTheRange) {
  const ExternalFlow flow = MakeFlow();
  const PacketBuilder builder(flow.vm.address, flow.peer.address);
  SendFromVm(builder.BuildTcp({1, 2, packet::kTcpSyn}));
  const packet::Tuple tuple = packet::ParseIpPacket(TakePackets(kExternalPort).at(0)).value().tuple;
  SendInbound(PacketBuilder(tuple.destination, tuple.source).BuildTcp({2, tuple.ports.src_port, kTcpSynAck, 0, 1}));
  SendOutbound(vm, builder.BuildTcp({1, 2, packet::kTcpAck, 1, 1}));
  const Bytes burst = builder.BuildTcp({1, 2, packet::kTcpAck, 1, 1}, Bytes(40'000));
  for (int burst_count = 0; burst_count < 30; ++burst_count) {
    fleet.SendFrame(0, packet::BuildVmFrame(PortId{vm.port}, packet::SplitIntoFragments(burst, 50'000, 0).at(0)),
                    kVmAddress, 1000);
    std::set<uint16_t> ids;
    for (const Bytes& segment : TakePackets(kExternalPort)) ids.insert(GetIpv4Id(segment));
    ASSERT_EQ(ids.size(), 40);
    EXPECT_GE(*ids.begin(), kFirstSnatPort);
    EXPECT_LT(*ids.rbegin(), kFirstSnatPort + kBlockSize);
  }
}

TEST_P(Ipv4IdTest, InboundDatagramsToTwoPublicAddressesGetDistinctIds) {
  ExternalFlow through_block = MakeFlow(1), through_floating_ip = MakeFlow(2);
  ASSERT_TRUE(PassesOutbound(through_block));
  AddFloatingIp();
  ASSERT_TRUE(PassesOutbound(through_floating_ip));
  const std::vector<Bytes> first = BuildFragments(through_block.peer, through_block.translation, 7);
  const std::vector<Bytes> second = BuildFragments(through_floating_ip.peer, through_floating_ip.translation, 7);
  EXPECT_EQ(SendInbound(first[0]), 7);
  const uint16_t second_id = SendInbound(second[0]);
  EXPECT_NE(second_id, 7);
  RestartSwitch();
  EXPECT_EQ(SendInbound(second[1]), second_id);
  EXPECT_EQ(SendInbound(BuildFragments(through_floating_ip.peer, through_floating_ip.translation, 8)[0]), 8);
}

}  // namespace
}  // namespace epochwall::datapath::testing
