// The hold queue's limits for ports whose tenant the switch does not know yet.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class HoldQueueIsolationTest : public FleetTest {
 protected:
  // The flood goes from the client's host to the server's, as the neighbour's packets do.
  void FloodDuringWipe(size_t wiped_index) {
    constexpr size_t kPacketsPerPort = 6000;
    constexpr size_t kNeighbourPacketCount = 100;
    const Bytes payload(1300);
    std::vector<std::pair<Vm, Bytes>> floods;
    for (uint8_t index = 0; index < 4; ++index) {
      const Vm source{20U + index, client.host_index, MakeAddress(20 + index), 5, 6};
      const Vm target{30U + index, server.host_index, MakeAddress(30 + index), 5, 6};
      fleet.Commit(5, {source.PutPort(), target.PutPort(), source.PutRule(kEgress), target.PutRule(kIngress)});
      floods.emplace_back(source, source.BuildTo(target).BuildUdp(1, 2, payload));
      ASSERT_TRUE(Passes(source, target, floods.back().second));
    }
    ASSERT_TRUE(Connect());
    fleet.Run(500ms);
    fleet.SetRelay(wiped_index, false);
    WipeAndStart({wiped_index});

    for (const auto& [source, packet] : floods) {
      for (size_t count = 0; count < kPacketsPerPort; ++count) Send(source, packet);
    }
    const Bytes packet = client.BuildTo(server).BuildUdp(kClientPort, kServerPort, payload);
    for (size_t count = 0; count < kNeighbourPacketCount; ++count) Send(client, packet);
    fleet.Run(5ms);
    fleet.SetRelay(wiped_index, true);
    fleet.Run(1s);

    const std::vector<Delivery> deliveries = fleet.TakeDeliveries();
    EXPECT_EQ(std::ranges::count(deliveries, packet::BuildVmFrame(PortId{server.port}, packet), &Delivery::frame),
              kNeighbourPacketCount);
    const uint64_t drop_count = CountDrops(DropReason::kQueueFull, TenantId{5});
    EXPECT_GT(drop_count, 0);
    EXPECT_EQ(drop_count, CountDrops(DropReason::kQueueFull));
    EXPECT_EQ(deliveries.size() + drop_count, floods.size() * kPacketsPerPort + kNeighbourPacketCount);
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(HoldQueueIsolationTest,
                                  !scenario.is_tcp && !scenario.is_ipv6 && !scenario.is_same_host);

TEST_P(HoldQueueIsolationTest, FloodFromAWipedHostLeavesRoomForNeighbours) { FloodDuringWipe(client.host_index); }

TEST_P(HoldQueueIsolationTest, FloodToAWipedHostLeavesRoomForNeighbours) { FloodDuringWipe(server.host_index); }

}  // namespace
}  // namespace epochwall::datapath::testing
