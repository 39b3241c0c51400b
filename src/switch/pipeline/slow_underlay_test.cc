// Replication over an underlay that reorders, delays or loses datagrams.
#include <random>

#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class SlowUnderlayTest : public FleetTest {
 protected:
  static constexpr size_t kFlowCount = 30'000;

  void AddJitter() {
    fleet.get_extra_delay = [this] { return Duration(random_() % (10ms / 1ns)); };
  }
  // A step is 10 ms.
  void OpenFlows(int flows_per_step = 150) {
    for (uint16_t port = 1; port <= kFlowCount; ++port) {
      Send(client, Build(client, server, {port, kServerPort}));
      if (port % flows_per_step == 0) fleet.Run(10ms);
    }
  }
  size_t CountClientEntries(size_t host_index) {
    return fleet.GetDatapath(host_index).GetTable().FindPartition(PortId{client.port})->usage.entry_count;
  }

  std::mt19937_64 random_{1};
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(SlowUnderlayTest, !scenario.is_tcp && !scenario.is_same_host && !scenario.is_ipv6 &&
                                                        scenario.worker_count == 1);

TEST_P(SlowUnderlayTest, ReplicasKeepUpDespiteReordering) {
  AddJitter();
  OpenFlows();
  fleet.Run(130ms);
  for (const size_t holder : ListHolders(0)) EXPECT_EQ(CountClientEntries(holder), kFlowCount);
}

TEST_P(SlowUnderlayTest, ReplicasKeepUpDespiteRandomLoss) {
  fleet.Run(100ms);
  fleet.latency = 6ms;
  fleet.filter = [this](const TunnelSend&) { return random_() % 50 != 0; };
  OpenFlows();
  fleet.Run(200ms);
  for (const size_t holder : ListHolders(0)) EXPECT_EQ(CountClientEntries(holder), kFlowCount);
}

TEST_P(SlowUnderlayTest, ChangesIgnoreTheWindowDespiteHeavyRandomLoss) {
  fleet.Run(100ms);
  fleet.latency = 6ms;
  fleet.filter = [this](const TunnelSend&) { return random_() % 5 != 0; };
  fleet.has_controller = false;
  OpenFlows(/*flows_per_step=*/40);
  fleet.Run(1s);
  for (const size_t holder : ListHolders(0)) EXPECT_EQ(CountClientEntries(holder), kFlowCount);
}

TEST_P(SlowUnderlayTest, RestoreEndsDespiteReordering) {
  OpenFlows();
  fleet.Run(200ms);
  AddJitter();
  WipeAndStart({0});
  fleet.Run(1500ms);
  EXPECT_FALSE(fleet.GetDatapath(0).GetStatus().is_restoring);
  EXPECT_EQ(CountClientEntries(0), kFlowCount);
}

TEST_P(SlowUnderlayTest, RestoreAndRefillEndDespiteHeavyLoss) {
  OpenFlows();
  fleet.Run(200ms);
  fleet.has_controller = false;
  fleet.filter = [this](const TunnelSend&) { return random_() % 10 >= 3; };
  WipeAndStart({0});
  fleet.Run(10s);
  EXPECT_FALSE(fleet.GetDatapath(0).GetStatus().is_restoring);
  EXPECT_EQ(CountClientEntries(0), kFlowCount);
  const size_t holder = ListHolders(0)[0];
  WipeAndStart({holder});
  fleet.Run(30s);
  EXPECT_EQ(CountClientEntries(holder), kFlowCount);
}

TEST_P(SlowUnderlayTest, WipeMigrationAndReversalEndAtLongRoundTrips) {
  for (const Duration latency : {130ms, 400ms}) {
    ASSERT_TRUE(Connect());
    fleet.Run(200ms);
    fleet.latency = latency;
    WipeAndStart({client.host_index});
    Migrate(server, server.host_index + 1);
    fleet.Run(20 * latency);
    for (const Vm* vm : {&client, &server}) EXPECT_FALSE(fleet.GetDatapath(vm->host_index).GetStatus().is_restoring);
    const Bytes reply = Build(server, client, {kServerPort, kClientPort});
    EXPECT_TRUE(Passes(server, client, reply, 2 * latency));

    fleet.Run(20s);
    const std::vector<size_t> holders = ListHolders(server.host_index);
    AllowReverse();
    DeleteConnections({client.host_index, server.host_index});
    EXPECT_TRUE(Passes(server, client, reply, 6 * latency));
    EXPECT_EQ(ListHolders(server.host_index), holders);
    fleet.latency = 1ms;
    DeleteConnections({client.host_index, server.host_index});
    fleet.Run(3s);
  }
}

TEST_P(SlowUnderlayTest, LaggingReplicasCountAsMissing) {
  fleet.Run(100ms);
  fleet.latency = 100ms;
  OpenFlows();
  EXPECT_EQ(fleet.GetDatapath(0).GetStatus().missing_replica_count, 3);
  fleet.Run(20s);
  EXPECT_EQ(fleet.GetDatapath(0).GetStatus().missing_replica_count, 0);
}

}  // namespace
}  // namespace epochwall::datapath::testing
