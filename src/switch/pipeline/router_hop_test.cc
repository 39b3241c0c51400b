// The left and the right VM are in two networks of one router.
#include "switch/pipeline/router_hop.h"

#include <fmt/format.h>

#include "tests/fixtures/pipeline/test_fixture.h"
#include "tests/fixtures/policy/router_changes.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpAck;
using packet::kTcpSyn;
using policy::testing::ParseAddress;

constexpr uint64_t kRouter = 50;
constexpr uint64_t kLeftNetwork = 2;
constexpr uint64_t kRightNetwork = 3;
constexpr uint64_t kSpareNetwork = 4;
constexpr size_t kSmallMtu = 1300;

class RouterHopTest : public FleetTest {
 protected:
  RouterHopTest() {
    fleet.Commit(1, {left.PutPort(), right.PutPort(), left.PutRule(kEgress), right.PutRule(kEgress),
                     right.PutRule(kIngress), PutRouter({kLeftNetwork, kRightNetwork})});
  }

  // The spare network has the same subnet as the right one.
  static std::string MakeAddressIn(uint64_t network, int suffix) {
    const int subnet = network == kLeftNetwork ? 1 : 2;
    return GetParam().is_ipv6 ? fmt::format("fd00:{}::{}", subnet, suffix) : fmt::format("10.{}.0.{}", subnet, suffix);
  }
  static Vm MakeVm(uint64_t port, size_t host_index, uint64_t network, int suffix) {
    return {port, host_index, MakeAddressIn(network, suffix), 1, network};
  }
  static proto::Change PutRouter(const std::vector<uint64_t>& networks,
                                 const std::vector<policy::testing::RouteFields>& routes = {}) {
    std::vector<policy::testing::InterfaceFields> interfaces;
    interfaces.reserve(networks.size());
    for (const uint64_t network : networks)
      interfaces.push_back({network, MakeAddressIn(network, 1) + (GetParam().is_ipv6 ? "/64" : "/24")});
    return policy::testing::PutRouter(kRouter, interfaces, routes);
  }
  static Bytes WithHopLimit(Bytes ip_packet, uint8_t hop_limit) {
    ip_packet[GetParam().is_ipv6 ? 7 : 8] = hop_limit;
    return WithIpv4Checksum(std::move(ip_packet));
  }
  static Bytes WithIpv4Checksum(Bytes ip_packet) {
    if (GetParam().is_ipv6) return ip_packet;
    packet::Store<uint16_t>(&ip_packet[10], 0);
    packet::Store<uint16_t>(&ip_packet[10],
                            packet::ComputeChecksum(std::span(ip_packet).first(packet::kIpv4HeaderSize)));
    return ip_packet;
  }
  static Bytes BuildData(const Vm& source, const Vm& destination, size_t packet_size) {
    const packet::PacketBuilder builder = source.BuildTo(destination);
    const Bytes payload(packet_size - Build(source, destination, {}).size(), 7);
    return GetParam().is_tcp ? builder.BuildTcp({kClientPort, kServerPort, kTcpAck, 1, 1}, payload)
                             : builder.BuildUdp(kClientPort, kServerPort, payload);
  }

  std::vector<Bytes> Exchange(const Vm& source, const Bytes& ip_packet) {
    Send(source, ip_packet);
    fleet.Run(30ms);
    std::vector<Bytes> frames;
    for (Delivery& delivery : fleet.TakeDeliveries()) frames.push_back(std::move(delivery.frame));
    return frames;
  }
  static std::vector<Bytes> MakeFrames(const Vm& vm, const std::vector<Bytes>& ip_packets) {
    std::vector<Bytes> frames;
    frames.reserve(ip_packets.size());
    for (const Bytes& ip_packet : ip_packets) frames.push_back(packet::BuildVmFrame(PortId{vm.port}, ip_packet));
    return frames;
  }
  // Whether `destination`, and no other VM, receives the packet with its hop limit decremented once.
  bool IsRouted(const Vm& source, const Vm& destination, const Bytes& ip_packet) {
    const std::vector<Bytes> frames = Exchange(source, ip_packet);
    if (frames.empty()) return false;
    EXPECT_EQ(frames, MakeFrames(destination, {WithHopLimit(ip_packet, packet::GetHopLimit(ip_packet.data()) - 1)}));
    return true;
  }
  bool PassesForward(const Vm& responder, uint8_t flags = kTcpAck) {
    return IsRouted(left, responder, Build(left, responder, {kClientPort, kServerPort, flags, sequence, sequence + 1}));
  }
  bool PassesBack(const Vm& responder, uint8_t flags = kTcpAck) {
    return IsRouted(responder, left, Build(responder, left, {kServerPort, kClientPort, flags, sequence, sequence + 1}));
  }
  bool ConnectTo(const Vm& responder) {
    return PassesForward(responder, kTcpSyn) && PassesBack(responder, kTcpSynAck) && PassesForward(responder);
  }
  packet::PacketBuilder BuildFromRouter(uint64_t network = kLeftNetwork) const {
    return {ParseAddress(MakeAddressIn(network, 1)), left.GetAddress()};
  }
  void ReduceRightMtu() {
    proto::Change change = right.PutPort();
    change.mutable_put_port()->set_mtu(kSmallMtu);
    fleet.Commit(1, {change});
  }

  Vm left = MakeVm(21, 0, kLeftNetwork, 5);
  Vm right = MakeVm(22, GetParam().is_same_host ? 0 : 1, kRightNetwork, 5);
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(RouterHopTest, true);

TEST_P(RouterHopTest, RemovedInterfaceBlocksBothDirectionsUntilItReturns) {
  ASSERT_TRUE(ConnectTo(right));
  EXPECT_TRUE(PassesBack(right));
  fleet.Commit(1, {PutRouter({kLeftNetwork})});
  EXPECT_FALSE(PassesBack(right));
  EXPECT_FALSE(PassesForward(right));
  EXPECT_EQ(CountDrops(DropReason::kConnectionBlocked), 2);
  EXPECT_TRUE(Exchange(left, Build(left, right, {kClientPort + 1, kServerPort, kTcpSyn})).empty());
  EXPECT_EQ(CountDrops(DropReason::kNoRoute), 1);
  fleet.Commit(1, {PutRouter({kLeftNetwork, kRightNetwork})});
  EXPECT_TRUE(PassesBack(right));
  EXPECT_TRUE(PassesForward(right));
}

TEST_P(RouterHopTest, RulesOfBothPortsApply) {
  fleet.Commit(1, {right.DeleteRule(kIngress)});
  EXPECT_FALSE(PassesForward(right, kTcpSyn));
  fleet.Commit(1, {right.PutRule(kIngress), left.DeleteRule(kEgress)});
  EXPECT_FALSE(PassesForward(right, kTcpSyn));
}

TEST_P(RouterHopTest, ConnectionStaysRoutedAfterRestartsWipesAndMigrations) {
  ASSERT_TRUE(ConnectTo(right));
  const auto expect_routed = [&] {
    fleet.Run(300ms);
    for (int repetition = 0; repetition < 2; ++repetition) {
      EXPECT_TRUE(PassesBack(right));
      EXPECT_TRUE(PassesForward(right));
    }
  };
  expect_routed();
  Restart(left.host_index);
  expect_routed();
  WipeAndStart({left.host_index, right.host_index});
  expect_routed();
  Migrate(right, 3);
  expect_routed();
}

TEST_P(RouterHopTest, LastHopIsAnsweredWithTimeExceeded) {
  const Bytes syn = WithHopLimit(Build(left, right, {kClientPort, kServerPort, kTcpSyn}), 1);
  EXPECT_EQ(Exchange(left, syn), MakeFrames(left, {BuildFromRouter().BuildTimeExceeded(syn)}));
  EXPECT_EQ(CountEntries(), 0);
  ASSERT_TRUE(ConnectTo(right));
  for (const uint8_t hop_limit : {0, 1}) {
    const Bytes data = WithHopLimit(BuildData(left, right, 100), hop_limit);
    EXPECT_EQ(Exchange(left, data), MakeFrames(left, {BuildFromRouter().BuildTimeExceeded(data)}));
  }
  EXPECT_TRUE(IsRouted(left, right, WithHopLimit(BuildData(left, right, 100), 2)));
  const Bytes to_nobody = WithHopLimit(BuildData(left, MakeVm(0, 0, kRightNetwork, 99), 100), 1);
  EXPECT_EQ(Exchange(left, to_nobody), MakeFrames(left, {BuildFromRouter().BuildTimeExceeded(to_nobody)}));
  EXPECT_EQ(CountDrops(DropReason::kHopLimitExceeded), 4);
}

TEST_P(RouterHopTest, HopLimitIsIgnoredWithinANetwork) {
  const Vm neighbour = MakeVm(23, 1, kLeftNetwork, 6);
  fleet.Commit(1, {neighbour.PutPort(), neighbour.PutRule(kIngress)});
  EXPECT_TRUE(Passes(left, neighbour, WithHopLimit(Build(left, neighbour, {1, 2, kTcpSyn}), 1)));
}

TEST_P(RouterHopTest, NoErrorAnswersAnErrorOrASpoofedPacket) {
  ASSERT_TRUE(ConnectTo(right));
  const Bytes error = right.BuildTo(left).BuildTooBig(kSmallMtu, BuildData(left, right, 100));
  EXPECT_TRUE(IsRouted(right, left, error));
  EXPECT_TRUE(Exchange(right, WithHopLimit(error, 1)).empty());
  EXPECT_TRUE(Exchange(left, WithHopLimit(BuildData(MakeVm(0, 0, kLeftNetwork, 99), right, 100), 1)).empty());
}

TEST_P(RouterHopTest, SmallerMtuIsReportedByTheRouter) {
  ReduceRightMtu();
  ASSERT_TRUE(ConnectTo(right));
  EXPECT_TRUE(IsRouted(left, right, BuildData(left, right, kSmallMtu)));
  const Bytes data = BuildData(left, right, kSmallMtu + 1);
  EXPECT_EQ(Exchange(left, data), MakeFrames(left, {BuildFromRouter().BuildTooBig(kSmallMtu, data)}));
}

TEST_P(RouterHopTest, SmallerMtuOfAPortThatTheRelayHasDeferredIsReported) {
  if (GetParam().is_same_host) return;
  fleet.config.min_deferring_port_count = 2;
  fleet.takes_update_requests = true;
  Restart(left.host_index);
  fleet.Commit(1, {left.PutRule(kIngress)});
  fleet.Run(kMaxWait);
  const Vm added = MakeVm(23, right.host_index, kRightNetwork, 6);
  proto::Change change = added.PutPort();
  change.mutable_put_port()->set_mtu(kSmallMtu);
  fleet.SetRelay(left.host_index, false);
  fleet.Commit(1, {change, added.PutRule(kEgress)});
  ASSERT_TRUE(IsRouted(added, left, Build(added, left, {kServerPort, kClientPort, kTcpSyn, 0, 0})));
  ASSERT_TRUE(IsRouted(left, added, Build(left, added, {kClientPort, kServerPort, kTcpSynAck, 0, 1})));
  const Bytes data = BuildData(left, added, kSmallMtu + 1);
  Send(left, data);
  fleet.Run(1ms);
  fleet.SetRelay(left.host_index, true);
  fleet.Run(30ms);
  const std::vector<Delivery> deliveries = fleet.TakeDeliveries();
  ASSERT_EQ(deliveries.size(), 1);
  EXPECT_EQ(deliveries[0].frame, MakeFrames(left, {BuildFromRouter().BuildTooBig(kSmallMtu, data)})[0]);
}

TEST_P(RouterHopTest, EchoAtEachAddressOfTheRouterIsAnsweredWhileItIsAttached) {
  const Bytes payload(2000, 9);
  for (const uint64_t network : {kLeftNetwork, kRightNetwork}) {
    const packet::PacketBuilder router = BuildFromRouter(network);
    EXPECT_EQ(Exchange(left, WithHopLimit(router.Reverse().BuildEchoRequest(0, 0), 1)),
              MakeFrames(left, {router.BuildEchoReply(0, 0)}));
    const auto requests = packet::SplitIntoFragments(router.Reverse().BuildEchoRequest(3, 4, payload), 1400, network);
    const auto replies = packet::SplitIntoFragments(router.BuildEchoReply(3, 4, payload), 1400, network);
    Send(left, requests[1]);
    EXPECT_EQ(Exchange(left, requests[0]), MakeFrames(left, replies));
  }
  const Bytes request = BuildFromRouter(kRightNetwork).Reverse().BuildEchoRequest(1, 1);
  EXPECT_TRUE(Exchange(right, request).empty()) << "the source address is another port's";
  fleet.SetRelay(left.host_index, false);
  fleet.Commit(1, {PutRouter({kLeftNetwork})});
  fleet.Run(2s);
  EXPECT_TRUE(Exchange(left, request).empty());
  fleet.SetRelay(left.host_index, true);
  EXPECT_TRUE(Exchange(left, request).empty());
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(RouterHopTest, SubnetThatMovesToAnotherNetworkKeepsItsConnectionsApart) {
  const Vm twin = MakeVm(23, 2, kSpareNetwork, 5);
  fleet.Commit(1, {twin.PutPort(), twin.PutRule(kIngress)});
  ASSERT_TRUE(ConnectTo(right));
  fleet.Commit(1, {PutRouter({kLeftNetwork, kSpareNetwork})});
  EXPECT_FALSE(PassesBack(right));
  // A segment belongs to the blocked connection, and a datagram opens a flow to the address's new owner.
  EXPECT_EQ(PassesForward(twin), !GetParam().is_tcp);
  sequence = 1000;
  EXPECT_TRUE(ConnectTo(twin));
  EXPECT_FALSE(PassesBack(right));
}

TEST_P(RouterHopTest, RemovedExtraRouteBlocksItsConnections) {
  const std::string prefix = GetParam().is_ipv6 ? "fd09::/32" : "172.16.0.0/12";
  Vm container = right;
  container.address = GetParam().is_ipv6 ? "fd09::7" : "172.16.0.7";
  proto::Change appliance = right.PutPort();
  appliance.mutable_put_port()->add_addresses(policy::testing::ParsePrefix(prefix).Encode());
  fleet.Commit(1, {appliance});
  EXPECT_FALSE(PassesForward(container, kTcpSyn));
  fleet.Commit(1, {PutRouter({kLeftNetwork, kRightNetwork}, {{prefix, right.address}})});
  ASSERT_TRUE(ConnectTo(container));
  fleet.Commit(1, {PutRouter({kLeftNetwork, kRightNetwork})});
  EXPECT_FALSE(PassesBack(container));
  EXPECT_FALSE(PassesForward(container));
}

TEST_P(RouterHopTest, RouteToAPortThatLacksThePrefixCutsNoConnection) {
  const Vm other = MakeVm(23, 2, kRightNetwork, 6);
  ASSERT_TRUE(ConnectTo(right));
  fleet.Commit(1, {other.PutPort(), other.PutRule(kIngress),
                   PutRouter({kLeftNetwork, kRightNetwork}, {{right.address, other.address}})});
  EXPECT_TRUE(PassesForward(right));
  EXPECT_TRUE(PassesBack(right));
}

class RouterFragmentTest : public RouterHopTest {};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(RouterFragmentTest, !scenario.is_ipv6);

TEST_P(RouterFragmentTest, PacketWithoutDontFragmentIsSplitForTheSmallerMtu) {
  ReduceRightMtu();
  ASSERT_TRUE(ConnectTo(right));
  // The VM's own fragments, of which the first two need splitting again.
  for (const Bytes& fragment : packet::SplitIntoFragments(BuildData(left, right, 3000), 1400, 77)) {
    EXPECT_EQ(Exchange(left, fragment),
              MakeFrames(right, packet::SplitIntoFragments(WithHopLimit(fragment, 63), kSmallMtu, 77)));
  }
}

TEST_P(RouterFragmentTest, OverflowingOffsetYieldsNoWholePacket) {
  ReduceRightMtu();
  ASSERT_TRUE(ConnectTo(right));
  const std::vector<Bytes> fragments = packet::SplitIntoFragments(BuildData(left, right, 3000), 1400, 77);
  ASSERT_FALSE(Exchange(left, fragments[0]).empty());
  // The second piece would get offset 0, and the carry would clear its MF flag.
  Bytes fragment = fragments[1];
  const size_t offset = 65536 - (kSmallMtu - packet::kIpv4HeaderSize);
  packet::Store<uint16_t>(&fragment[6], packet::kIpv4MoreFragments | offset / 8);
  EXPECT_EQ(Exchange(left, WithIpv4Checksum(fragment)).size(), 0);
}

class RouterSkewTest : public RouterHopTest {};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(RouterSkewTest, !scenario.is_same_host);

TEST_P(RouterSkewTest, NewerStampOverridesAMissingRoute) {
  fleet.Commit(1, {PutRouter({kLeftNetwork})});
  fleet.SetRelay(right.host_index, false);
  fleet.Commit(1, {PutRouter({kLeftNetwork, kRightNetwork})});
  ASSERT_TRUE(ConnectTo(right));
  EXPECT_TRUE(PassesBack(right));
}

TEST_P(RouterSkewTest, RepliesToAPortThatIsTooNewAreRouted) {
  fleet.SetRelay(right.host_index, false);
  left = MakeVm(23, 0, kLeftNetwork, 6);
  fleet.Commit(1, {left.PutPort(), left.PutRule(kEgress)});
  ASSERT_TRUE(ConnectTo(right));
  EXPECT_TRUE(PassesBack(right));
}

TEST_P(RouterSkewTest, RemovalReachesACutOffSenderByTheDeadline) {
  ASSERT_TRUE(ConnectTo(right));
  fleet.SetRelay(left.host_index, false);
  fleet.SetRelay(right.host_index, false);
  fleet.Commit(1, {PutRouter({})});
  fleet.Run(2s);
  EXPECT_FALSE(PassesForward(right));
  fleet.SetRelay(right.host_index, true);
  EXPECT_FALSE(PassesForward(right));
  EXPECT_FALSE(PassesBack(right));
}

TEST_P(RouterSkewTest, RoutedStampNeverOverridesAnotherTenant) {
  const Vm stranger{31, 0, left.address, 7, 8};
  const Vm other_stranger{32, 1, right.address, 7, 8};
  fleet.Commit(stranger.tenant, {stranger.PutPort(), other_stranger.PutPort()});
  const Bytes syn = Build(stranger, right, {1, 2, kTcpSyn});
  for (const uint64_t tenant : {stranger.tenant, right.tenant}) {
    const PacketHeader header{.stamp = 1000,
                              .source_port = PortId{stranger.port},
                              .destination_port = PortId{right.port},
                              .tenant = TenantId{tenant},
                              .flags = PacketHeader::kHasEntry | PacketHeader::kFromInitiator |
                                       PacketHeader::kSourceMayOpen | PacketHeader::kRouted};
    fleet.SendTunnel(
        right.host_index,
        fleet.SealDatagram(0, right.host_index, {packet::TunnelDatagram::Kind::kPacket, header, syn}).bytes);
  }
  EXPECT_TRUE(fleet.TakeDeliveries().empty());
  EXPECT_EQ(CountDrops(DropReason::kNetworkMismatch), 2);
}

}  // namespace
}  // namespace epochwall::datapath::testing
