// What a new process of a switch or a gateway knows about the gateways.
#include "proto/handover.pb.h"
#include "tests/fixtures/pipeline/external_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class GatewayHandoverTest : public ExternalTest {
 protected:
  void HandOver(size_t index) {
    proto::PendingPackets packets;
    fleet.GetDatapath(index).ExportPendingPackets(packets);
    fleet.Kill(index);
    fleet.Start(index);
    fleet.GetDatapath(index).ImportPendingPackets(fleet.GetTime(), packets);
  }
  void OpenFlows() {
    AddFloatingIp();
    for (uint16_t l4_port = 1; l4_port <= 16; ++l4_port)
      ASSERT_TRUE(ConnectOutbound(flows.emplace_back(MakeFlow(l4_port))));
  }
  size_t CountPassingFlows(Duration timeout) {
    for (const ExternalFlow& flow : flows) SendFromVm(BuildPacket(flow.vm, flow.peer, packet::kTcpAck));
    return TakePackets(kExternalPort, timeout).size();
  }

  std::vector<ExternalFlow> flows;
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(GatewayHandoverTest, !scenario.is_tcp && !scenario.is_ipv6 && !scenario.is_same_host);

TEST_P(GatewayHandoverTest, ANewProcessSendsNothingToADeadGateway) {
  OpenFlows();
  fleet.Kill(kGateway);
  fleet.Run(1s);
  HandOver(vm.host_index);
  EXPECT_EQ(CountPassingFlows(fleet.latency), flows.size());
  fleet.Kill(vm.host_index);
  fleet.Start(vm.host_index);
  EXPECT_EQ(CountPassingFlows(30ms), flows.size());
}

TEST_P(GatewayHandoverTest, ASuccessorKeepsItsRoutesAndForwardsTheRestOfADatagram) {
  AddBlock();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  const packet::PacketBuilder builder(flow.peer.address, flow.translation.address);
  const std::vector<Bytes> fragments =
      packet::SplitIntoFragments(builder.BuildUdp(flow.peer.l4_port, flow.translation.l4_port, Bytes(1500)), 1400, 1);
  SendFromOutside(fragments[0]);
  ASSERT_EQ(TakePackets(PortId{vm.port}).size(), 1);
  HandOver(inbound_gateway);
  EXPECT_EQ(fleet.GetDatapath(inbound_gateway).UpdateRoutePreference(fleet.now()), RoutePreference::kNormal);
  SendFromOutside(fragments[1]);
  EXPECT_EQ(TakePackets(PortId{vm.port}).size(), 1);
}

}  // namespace
}  // namespace epochwall::datapath::testing
