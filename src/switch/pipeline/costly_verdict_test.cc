// The limit on the time that one tenant's costly verdicts take.
#include "tests/fixtures/pipeline/costly_rules.h"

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

}  // namespace
}  // namespace epochwall::datapath::testing
