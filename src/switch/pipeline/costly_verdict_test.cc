// The limit on the time that one tenant's costly verdicts take.
#include <fmt/format.h>

#include "tests/fixtures/pipeline/costly_rules.h"
#include "tests/fixtures/policy/router_changes.h"

namespace epochwall::datapath::testing {
namespace {

class CostlyVerdictTest : public FleetTest {
 protected:
  // Each flow has another destination port, and so needs its own verdict.
  void SendOnFlows(uint16_t flow_count, uint16_t src_port = 1) {
    for (uint16_t port = 1; port <= flow_count; ++port) Send(client, Build(client, server, {src_port, port}));
  }
  size_t CountDeliveries(Duration duration) {
    fleet.Run(duration);
    return fleet.TakeDeliveries().size();
  }
  void OpenFlowsAndAddCostlyRules() {
    SendOnFlows(kFlowCount);
    ASSERT_EQ(CountDeliveries(100ms), kFlowCount);
    fleet.Commit(1, MakeCostlyRules(client, server, /*is_tcp=*/false));
  }

  static constexpr uint16_t kFlowCount = 400;
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(CostlyVerdictTest, !scenario.is_tcp && !scenario.is_ipv6);

TEST_P(CostlyVerdictTest, RevalidationsAreSpreadOverTime) {
  OpenFlowsAndAddCostlyRules();
  for (int round = 0; round < 2; ++round) SendOnFlows(kFlowCount);
  EXPECT_LT(fleet.GetDatapath(0).GetCounters().revalidations, kFlowCount / 4);
  EXPECT_EQ(CountDeliveries(1s), 2 * kFlowCount);
}

// Verdicts take no simulated time, so any delay here is time for which a worker would idle.
TEST_P(CostlyVerdictTest, RevalidationsUseIdleTime) {
  OpenFlowsAndAddCostlyRules();
  SendOnFlows(kFlowCount);
  EXPECT_EQ(CountDeliveries(15ms), kFlowCount);
  EXPECT_TRUE(Passes(client, server, client.BuildTo(server).BuildTcp({1, 2, packet::kTcpSyn}), 5ms));
}

TEST_P(CostlyVerdictTest, RevalidationDoesNotWaitForTheTenantsOpens) {
  OpenFlowsAndAddCostlyRules();
  SendOnFlows(kFlowCount - 1, /*src_port=*/2);
  const Bytes packet = Build(client, server, {1, kFlowCount});
  Send(client, packet);
  fleet.Run(5ms);
  const Bytes frame = packet::BuildVmFrame(PortId{server.port}, packet);
  EXPECT_EQ(std::ranges::count(fleet.TakeDeliveries(), frame, &Delivery::frame), 1);
}

TEST_P(CostlyVerdictTest, ListingDoesNotDelayNewConnections) {
  OpenFlowsAndAddCostlyRules();
  ASSERT_GE(ListConnections(0).size(), kFlowCount);
  EXPECT_TRUE(Passes(client, server, client.BuildTo(server).BuildTcp({1, 2, packet::kTcpSyn}), 5ms));
}

TEST_P(CostlyVerdictTest, RouteLookupsOfDroppedPacketsAreCharged) {
  // The client's pair covers every next hop, but they are in another network.
  std::vector changes{client.PutPort()};
  changes[0].mutable_put_port()->add_addresses(policy::testing::ParsePrefix("192.168.0.0/16").Encode());
  std::vector<policy::testing::RouteFields> routes;
  routes.reserve(1000);
  for (int index = 0; index < 1000; ++index)
    routes.push_back({"192.168.255.0/24", fmt::format("192.168.{}.{}", index / 200, 2 + index % 200)});
  for (uint64_t router = 500; router < 510; ++router) {
    changes.push_back(
        policy::testing::PutRouter(router, {{client.network, "10.9.0.1/24"}, {77, "192.168.0.1/17"}}, routes));
  }
  fleet.Commit(1, changes);
  fleet.Run(1s);
  const auto count_drops = [&] {
    return fleet.GetDatapath(client.host_index).GetDropCounts({})[static_cast<size_t>(DropReason::kNoRoute)];
  };
  const packet::PacketBuilder builder(policy::testing::ParseAddress("192.168.255.1"),
                                      policy::testing::ParseAddress("10.9.0.9"));
  for (uint16_t port = 1; port <= 64; ++port) Send(client, builder.BuildUdp(port, 53));
  EXPECT_LT(count_drops(), 8);
  fleet.Run(2s);
  EXPECT_EQ(count_drops(), 64);
}

}  // namespace
}  // namespace epochwall::datapath::testing
