// What edits of a router mean for connections with the outside.
#include <gtest/gtest-spi.h>

#include "tests/fixtures/pipeline/external_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpSyn;
using policy::testing::InterfaceFields;
using policy::testing::ParseAddress;
using policy::testing::RouteFields;

constexpr uint64_t kOtherNetwork = 77;

EPOCHWALL_EXTERNAL_SUITE(ExternalRoutesTest, true);
EPOCHWALL_EXTERNAL_SUITE(ExternalRoutesUdpTest, !scenario.is_tcp);

// The router of ExternalTest, with the address of its block. The last `disabled_count` interfaces are disabled.
proto::Change PutSnatRouter(const std::vector<InterfaceFields>& interfaces, int disabled_count = 0,
                            const std::vector<RouteFields>& routes = {}) {
  proto::Change change = policy::testing::PutRouter(40, interfaces, routes);
  proto::Router& router = *change.mutable_put_router();
  router.add_snat_addresses(ParseAddress("203.0.113.2").Encode());
  for (int index = 0; index < disabled_count; ++index)
    router.mutable_disabled_interfaces()->AddAllocated(router.mutable_interfaces()->ReleaseLast());
  return change;
}

proto::Change PutBlock(const Vm& vm, uint64_t number, const char* address, bool is_draining) {
  proto::Change change = policy::testing::PutAssignment(number, vm.network, vm.address, address);
  change.mutable_put_assignment()->set_first_l4_port(kFirstSnatPort);
  change.mutable_put_assignment()->set_l4_port_count(1024);
  change.mutable_put_assignment()->set_is_draining(is_draining);
  return change;
}

TEST_P(ExternalRoutesTest, SnatConnectionResumesWithItsInterface) {
  AddBlock();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  const InterfaceFields interface{vm.network, "10.0.0.254/24"};
  for (const proto::Change& change : {PutSnatRouter({interface}, 1), PutSnatRouter({})}) {
    fleet.Commit(1, {change});
    ExpectBlocked(flow);
    ExternalFlow new_flow = MakeFlow(1);
    EXPECT_FALSE(PassesOutbound(new_flow, kTcpSyn));
    fleet.Commit(1, {PutSnatRouter({interface})});
    ExpectUnchanged(flow);
  }
}

TEST_P(ExternalRoutesTest, SuspendedFloatingIpKeepsItsConnections) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectInbound(flow));
  proto::Change change =
      policy::testing::PutAssignment(kFloatingIp, vm.network, vm.address, floating_address.ToString());
  change.mutable_put_assignment()->set_is_suspended(true);
  fleet.Commit(1, {change});
  ExpectBlocked(flow);
  EXPECT_FALSE(PassesInbound(MakeFlow(1), kTcpSyn));
  AddFloatingIp();
  ExpectUnchanged(flow);
}

TEST_P(ExternalRoutesTest, DrainingBlockGetsNoNewConnection) {
  AddBlock();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  fleet.Commit(1, {PutBlock(vm, kBlock, "203.0.113.2", true), PutBlock(vm, kBlock + 1, "203.0.113.3", false)});
  ExpectUnchanged(flow);
  for (uint16_t l4_port = 1; l4_port <= 20; ++l4_port) {
    ExternalFlow new_flow = MakeFlow(l4_port);
    ASSERT_TRUE(PassesOutbound(new_flow, kTcpSyn));
    EXPECT_EQ(new_flow.translation.address, ParseAddress("203.0.113.3"));
  }
}

TEST_P(ExternalRoutesTest, SubnetAndRoutesOfADisabledInterfaceAreNotTheOutside) {
  AddFloatingIp();
  const std::vector<InterfaceFields> interfaces = {{vm.network, "10.0.0.254/24"}, {kOtherNetwork, "10.1.0.254/24"}};
  fleet.Commit(1, {PutSnatRouter(interfaces, 1, {{"172.16.0.0/16", "10.1.0.9"}})});
  for (const char* peer : {"10.1.0.2", "172.16.0.5"}) {
    ExternalFlow flow = MakeFlow(1, peer);
    EXPECT_FALSE(PassesOutbound(flow, kTcpSyn)) << peer;
    EXPECT_FALSE(PassesInbound(flow, kTcpSyn)) << peer;
  }
  EXPECT_EQ(CountDrops(DropReason::kSpoofedSource), 2);
  ExternalFlow flow = MakeFlow(2);
  EXPECT_TRUE(ConnectOutbound(flow));
  // Nothing bypasses an appliance that is behind the interface.
  fleet.Commit(1, {PutSnatRouter(interfaces, 1, {{"0.0.0.0/0", "10.1.0.9"}})});
  flow = MakeFlow(3);
  EXPECT_FALSE(PassesOutbound(flow, kTcpSyn));
}

// Networks are separate address spaces, as in Neutron.
TEST_P(ExternalRoutesTest, PortOfAnUnconnectedNetworkDoesNotAffectTheOutsideAddressThatItHas) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow(1, "10.1.0.2"), later_flow = MakeFlow(2, "10.1.0.2");
  ASSERT_TRUE(ConnectOutbound(flow));
  const Vm unconnected{.port = 12, .host_index = 1, .address = "10.1.0.2", .network = kOtherNetwork};
  fleet.Commit(1, {unconnected.PutPort(), unconnected.PutRule(kIngress)});
  ExpectUnchanged(flow);
  EXPECT_TRUE(ConnectOutbound(later_flow));
}

// Expected to fail: journal/bugs/edge-disabled-interface-leaks-private-traffic.md. It contradicts the preceding test.
TEST_P(ExternalRoutesTest, KnownIssuePacketForAPortOfAnUnconnectedNetworkStaysInTheCluster) {
  AddFloatingIp();
  const Vm unconnected{.port = 12, .host_index = 1, .address = "10.1.0.2", .network = kOtherNetwork};
  fleet.Commit(1, {unconnected.PutPort()});
  ExternalFlow flow = MakeFlow(1, "10.1.0.2");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(PassesOutbound(flow, kTcpSyn)), "PassesOutbound");
}

TEST_P(ExternalRoutesTest, ConnectionToADetachedSubnetNeverContinuesOutside) {
  AddFloatingIp();
  const Vm server{.port = 12, .host_index = 1, .address = "10.1.0.2", .network = kOtherNetwork};
  const InterfaceFields interface{vm.network, "10.0.0.254/24"};
  fleet.Commit(
      1, {server.PutPort(), server.PutRule(kIngress), PutSnatRouter({interface, {kOtherNetwork, "10.1.0.254/24"}})});
  ExternalFlow flow = MakeFlow(1, "10.1.0.2");
  SendFromVm(BuildPacket(flow.vm, flow.peer, kTcpSyn));
  ASSERT_EQ(TakePackets(PortId{server.port}).size(), 1);
  fleet.SendFrame(server.host_index,
                  packet::BuildVmFrame(PortId{server.port}, BuildPacket(flow.peer, flow.vm, kTcpSynAck)));
  ASSERT_EQ(TakePackets(PortId{vm.port}).size(), 1);
  fleet.Commit(1, {PutSnatRouter({interface})});
  // Longer than a blocked UDP flow's timeout.
  for (int index = 0; index < 5; ++index) EXPECT_FALSE(PassesOutbound(flow, packet::kTcpAck, 50s));
}

TEST_P(ExternalRoutesTest, DefaultRouteOfADisabledRouterStopsAllButItsNextHop) {
  AddFloatingIp();
  for (const std::string& next_hop : {std::string("10.0.0.9"), vm.address}) {
    proto::Change change = policy::testing::PutRouter(41, {{vm.network, "10.0.0.253/24"}}, {{"0.0.0.0/0", next_hop}});
    change.mutable_put_router()->mutable_disabled_interfaces()->Swap(change.mutable_put_router()->mutable_interfaces());
    fleet.Commit(1, {change});
    ExternalFlow flow = MakeFlow();
    EXPECT_EQ(PassesOutbound(flow, kTcpSyn), next_hop == vm.address);
  }
}

TEST_P(ExternalRoutesTest, TupleOfASuspendedBlockOpensAgainThroughAnotherRouter) {
  AddBlock();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  fleet.Commit(1, {PutSnatRouter({}), policy::testing::PutRouter(41, {{vm.network, "10.0.0.254/24"}}),
                   PutBlock(vm, kBlock, "203.0.113.2", true), PutBlock(vm, kBlock + 1, "203.0.113.3", false)});
  EXPECT_EQ(PassesOutbound(flow), !GetParam().is_tcp);
  ASSERT_TRUE(ConnectOutbound(flow));
  EXPECT_EQ(flow.translation.address, ParseAddress("203.0.113.3"));
}

TEST_P(ExternalRoutesUdpTest, FlowMovesToASubnetThatIsAttachedLater) {
  AddFloatingIp();
  Vm server{12, 1, "10.1.0.2"};
  server.network = kOtherNetwork;
  fleet.Commit(1, {server.PutPort(), server.PutRule(kIngress)});
  ExternalFlow flow = MakeFlow(1, "10.1.0.2");
  ASSERT_TRUE(ConnectOutbound(flow));
  fleet.Commit(1, {PutSnatRouter({{vm.network, "10.0.0.254/24"}, {kOtherNetwork, "10.1.0.254/24"}})});
  for (int index = 0; index < 3; ++index) {
    SendFromVm(BuildPacket(flow.vm, flow.peer, 0));
    EXPECT_EQ(TakePackets(PortId{server.port}).size(), 1);
    EXPECT_FALSE(PassesInbound(flow));
    fleet.SendFrame(server.host_index, packet::BuildVmFrame(PortId{server.port}, BuildPacket(flow.peer, flow.vm, 0)));
    EXPECT_EQ(TakePackets(PortId{vm.port}).size(), 1);
  }
}

TEST_P(ExternalRoutesUdpTest, FlowToANewSubnetWithoutAReceiverIsBlockedAndKeepsItsOrientation) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow(1, "10.1.0.2");
  ASSERT_TRUE(ConnectOutbound(flow));
  fleet.Commit(1, {PutSnatRouter({{vm.network, "10.0.0.254/24"}, {kOtherNetwork, "10.1.0.254/24"}})});
  ExpectBlocked(flow);
  fleet.Commit(1, {PutSnatRouter({{vm.network, "10.0.0.254/24"}}), vm.DeleteRule(kEgress)});
  ExpectBlocked(flow);
  fleet.Commit(1, {vm.PutRule(kEgress)});
  ExpectUnchanged(flow);
}

}  // namespace
}  // namespace epochwall::datapath::testing
