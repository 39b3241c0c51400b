// Replicas of ports that have no host, no policy yet, or a silent holder.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class ReplicaRetentionTest : public FleetTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Connect());
    fleet.Run(200ms);
  }

  void UnbindPorts() {
    for (const Vm* vm : {&client, &server}) {
      proto::Change change = vm->PutPort();
      change.mutable_put_port()->clear_host();
      fleet.Commit(1, {change});
    }
  }
  void BindPorts(size_t host_index) {
    for (Vm* vm : {&client, &server}) Migrate(*vm, host_index);
    fleet.Run(200ms);
  }
  // Starts switch 0 with every scope but the tenant's, as during a preload.
  void StartWithoutTenant() {
    policy::Store& store = fleet.GetHost(0).store;
    const Epoch epoch = fleet.Commit(0, {});
    ASSERT_EQ(store.applied_epoch() + 1, epoch);
    store.Apply(epoch, policy::testing::MakeDeltas(1, {}, proto::ScopeDelta::REMOVAL));
    fleet.Start(0);
  }
  Status GetStatus(size_t host_index) { return fleet.GetDatapath(host_index).GetStatus(); }
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(ReplicaRetentionTest, scenario.is_same_host && !scenario.is_ipv6 && !scenario.is_tcp);

TEST_P(ReplicaRetentionTest, UnboundPortSurvivesAWipeOfEachSwitchInTurn) {
  ConnectMany(2000);
  fleet.Run(200ms);
  const size_t entry_count = CountEntries();
  UnbindPorts();
  for (size_t index = 0; index < kHostCount; ++index) {
    WipeAndStart({index, (index + 1) % kHostCount});
    fleet.Run(200ms);
    EXPECT_EQ(GetStatus(index).missing_replica_count, 0);
  }
  BindPorts(2);
  EXPECT_EQ(CountEntries(), entry_count);
  ExpectOpener(client);
}

TEST_P(ReplicaRetentionTest, UnboundPortsReplicaIsMissingUntilItsSourcesAnswer) {
  const std::vector<size_t> holders = ListHolders(0);
  UnbindPorts();
  CutTunnels({holders[0], holders[1]});
  WipeAndStart({0});
  fleet.Run(3s);
  EXPECT_EQ(GetStatus(0).missing_replica_count, 2);
  CutTunnels({holders[0]});
  fleet.Run(1s);
  EXPECT_EQ(GetStatus(0).missing_replica_count, 0);
}

TEST_P(ReplicaRetentionTest, UncommittedUnbindingStartsNoRefill) {
  const size_t holder = ListHolders(0)[0];
  fleet.max_committed_epoch = fleet.GetHost(0).store.applied_epoch();
  UnbindPorts();
  WipeAndStart({holder});
  fleet.Run(1s);
  EXPECT_EQ(GetStatus(holder).missing_replica_count, 2);
  fleet.max_committed_epoch = lease::kInfiniteEpoch;
  fleet.Run(1s);
  EXPECT_EQ(GetStatus(holder).missing_replica_count, 0);
}

TEST_P(ReplicaRetentionTest, WipedHolderReportsItsRefillUnlessThePortsHostIsDown) {
  ConnectMany(5000);
  const size_t holder = ListHolders(0)[0];
  WipeAndStart({holder});
  fleet.Run(10ms);
  EXPECT_TRUE(GetStatus(holder).is_refilling);
  EXPECT_GT(GetStatus(holder).missing_replica_count, 0);
  fleet.Run(100ms);
  EXPECT_FALSE(GetStatus(holder).is_refilling);
  fleet.Kill(0);
  WipeAndStart({holder});
  fleet.Run(1500ms);
  EXPECT_FALSE(GetStatus(holder).is_refilling);
  EXPECT_GT(GetStatus(holder).missing_replica_count, 0);
}

TEST_P(ReplicaRetentionTest, HoldersThatChangeWhileTheTenantLoadsGetItsEntries) {
  fleet.Wipe(0);
  StartWithoutTenant();
  for (const size_t holder : ListHolders(0)) {
    for (const bool is_draining : {true, false}) {
      fleet.Commit(0, {PutHost(holder, is_draining)});
      fleet.Run(2s);
      ASSERT_EQ(std::ranges::count(ListHolders(0), holder), is_draining ? 0 : 1);
    }
  }
  EXPECT_TRUE(GetStatus(0).is_restoring);
  fleet.RollBackPolicy(0, 0);
  WipeAndStart({0});
  ExpectOpener(client);
}

TEST_P(ReplicaRetentionTest, PacketsFromAPortWaitWhileItsTenantLoads) {
  fleet.Wipe(0);
  StartWithoutTenant();
  fleet.Run(3s);
  EXPECT_FALSE(PassesToServer());
  fleet.Commit(1, {client.PutPort(), server.PutPort(), client.PutRule(kEgress), server.PutRule(kIngress)});
  fleet.Run(30ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
}

TEST_P(ReplicaRetentionTest, DeadHoldersTombstonesDoNotExhaustTheQuota) {
  proto::Change quota;
  quota.mutable_put_quota()->set_connections_per_host(100);
  fleet.Commit(1, {quota});
  DeleteConnections({0});
  fleet.Kill(ListHolders(0)[0]);
  uint16_t client_port = 0;
  for (const int flow_count : {10, 50, 50, 50}) {
    for (int count = 0; count < flow_count; ++count) ASSERT_TRUE(PassesToServer(0, ++client_port));
    while (GetStatus(0).entry_count > 0) fleet.Run(100ms);
  }
}

}  // namespace
}  // namespace epochwall::datapath::testing
