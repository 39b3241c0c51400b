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
  const conntrack::Partition& GetReplica(size_t holder) {
    return fleet.GetDatapath(holder).GetTable().partitions().at(PortId{client.port});
  }
  size_t CountReplicaEntries(size_t holder) { return GetReplica(holder).usage.entry_count; }
  // Loses the datagrams between switch 0 and `hosts`.
  void CutFromHost(const std::set<size_t>& hosts) {
    fleet.filter = [hosts](const TunnelSend& send) {
      return !(send.source == 0 && hosts.contains(send.destination)) &&
             !(send.destination == 0 && hosts.contains(send.source));
    };
  }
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

TEST_P(ReplicaRetentionTest, WipedHolderReportsItsRefillUnlessNoSwitchCanFillIt) {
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
  while (GetStatus(holder).is_refilling) fleet.Run(1ms);
  EXPECT_EQ(CountReplicaEntries(holder), 5001);
  CutTunnels({holder});
  WipeAndStart({holder});
  fleet.Run(3500ms);
  EXPECT_FALSE(GetStatus(holder).is_refilling);
  EXPECT_GT(GetStatus(holder).missing_replica_count, 0);
}

TEST_P(ReplicaRetentionTest, PortOfADeadHostSurvivesWipesOfItsHoldersInTurn) {
  ConnectMany(2000);
  fleet.Run(200ms);
  const size_t entry_count = CountEntries();
  const std::vector<size_t> holders = ListHolders(0);
  fleet.Wipe(0);
  fleet.RenewBinding(1, client.PutPort());
  for (size_t index = 0; index < holders.size(); ++index) {
    WipeAndStart({holders[index], holders[(index + 1) % holders.size()]});
    fleet.Run(3s);
    EXPECT_TRUE(GetReplica(holders[index]).header->is_complete);
  }
  fleet.Start(0);
  fleet.Run(200ms);
  EXPECT_EQ(CountEntries(), entry_count);
  ExpectOpener(client);
}

TEST_P(ReplicaRetentionTest, HolderWithoutALeaseCopiesNothing) {
  const size_t holder = ListHolders(0)[0];
  fleet.Kill(0);
  WipeAndStart({holder});
  fleet.SetRelay(holder, false);
  fleet.Run(4s);
  EXPECT_EQ(CountReplicaEntries(holder), 0);
  fleet.SetRelay(holder, true);
  fleet.Run(500ms);
  EXPECT_EQ(CountReplicaEntries(holder), 1);
}

TEST_P(ReplicaRetentionTest, HolderThatTheHostDoesNotKnowCopiesNothing) {
  const std::vector<size_t> holders = ListHolders(0);
  const size_t spare = 1 + 2 + 3 + 4 - holders[0] - holders[1] - holders[2];
  fleet.max_committed_epoch = fleet.Commit(0, {PutHost(holders[0], /*is_draining=*/true)});
  fleet.Run(500ms);
  ASSERT_EQ(std::ranges::count(ListHolders(0), spare), 1);
  fleet.SetRelay(0, false);
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kPong; });
  fleet.max_committed_epoch = lease::kInfiniteEpoch;
  fleet.Run(4s);
  EXPECT_EQ(CountReplicaEntries(spare), 0);
}

TEST_P(ReplicaRetentionTest, ReversalWaitsForAHolderThatHasCopiedTheDeletedEntry) {
  const std::vector<size_t> holders = ListHolders(0);
  fleet.has_controller = false;
  AllowReverse();
  CutFromHost({holders[0]});
  DeleteConnections({0});
  fleet.Run(200ms);
  ASSERT_EQ(CountReplicaEntries(holders[1]), 0);
  CutFromHost({holders[0], holders[1]});
  WipeAndStart({holders[1]});
  fleet.Run(3s);
  ASSERT_EQ(CountReplicaEntries(holders[1]), 1);
  CutFromHost({holders[1]});
  fleet.Run(20s);  // The tombstone must outlast a pass of the sweeper.
  ASSERT_EQ(CountReplicaEntries(holders[0]), 0);
  EXPECT_FALSE(ConnectInReverse());
  CutFromHost({});
  fleet.Run(1s);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
  WipeAndStart({0, holders[0], holders[2]});
  fleet.Run(1s);
  ExpectOpener(server);
}

TEST_P(ReplicaRetentionTest, RestoreReadsAgainAHolderThatHasCopiedAnUnreadReplica) {
  const std::vector<size_t> holders = ListHolders(0);
  fleet.has_controller = false;
  CutFromHost({holders[0]});
  WipeAndStart({0, holders[1], holders[2]});
  fleet.Run(100ms);
  CutFromHost({holders[0], holders[1]});
  fleet.Run(4s);
  ASSERT_EQ(CountReplicaEntries(holders[1]), 1);
  fleet.DelistHost(holders[0]);
  fleet.Run(1s);
  EXPECT_TRUE(GetStatus(0).is_restoring);
  CutFromHost({holders[0]});
  fleet.Run(1s);
  EXPECT_FALSE(GetStatus(0).is_restoring);
  ExpectOpener(client);
}

TEST_P(ReplicaRetentionTest, RestoreDoesNotWaitForANewHolderThatLacksItsListing) {
  const std::vector<size_t> holders = ListHolders(0);
  const size_t spare = 1 + 2 + 3 + 4 - holders[0] - holders[1] - holders[2];
  fleet.SetRelay(spare, false);
  CutFromHost({holders[0], holders[1]});
  WipeAndStart({0});
  fleet.Run(1s);
  ASSERT_EQ(std::ranges::count(ListHolders(0), spare), 1);
  fleet.has_controller = false;
  CutFromHost({});
  fleet.Run(500ms);
  EXPECT_FALSE(GetStatus(0).is_restoring);
}

TEST_P(ReplicaRetentionTest, RestoreAbandonsOneOfTwoHoldersThatFailsAfterItsRead) {
  fleet.Commit(0, {PutHost(4, /*is_draining=*/true)});
  fleet.Run(3s);
  fleet.Commit(0, {PutHost(4)});
  fleet.Kill(4);
  fleet.has_controller = false;
  fleet.Kill(3);
  WipeAndStart({0});
  fleet.Run(100ms);
  fleet.Kill(2);
  fleet.has_controller = true;
  fleet.Run(2s);
  EXPECT_FALSE(GetStatus(0).is_restoring);
  ExpectOpener(client);
}

TEST_P(ReplicaRetentionTest, PortThatMigratesToADeadHostSurvivesWipesOfItsHoldersInTurn) {
  fleet.Wipe(1);
  BindPorts(1);
  for (const size_t index : {0, 2, 3, 4}) {
    WipeAndStart({index});
    fleet.Run(3s);
  }
  fleet.Start(1);
  fleet.Run(200ms);
  ExpectOpener(client);
}

TEST_P(ReplicaRetentionTest, NewHostReadsAgainAHolderThatHasCopiedAnUnreadReplica) {
  const std::vector<size_t> holders = ListHolders(0);
  const size_t new_host = holders[0];
  const auto cut_from_new_host = [&](const std::set<size_t>& hosts) {
    fleet.filter = [=](const TunnelSend& send) { return send.source != new_host || !hosts.contains(send.destination); };
  };
  fleet.has_controller = false;
  for (const size_t index : holders) fleet.Wipe(index);
  cut_from_new_host({0});
  BindPorts(new_host);
  for (const size_t index : holders) fleet.Start(index);
  fleet.Run(100ms);
  cut_from_new_host({0, holders[1]});
  fleet.Run(4s);
  ASSERT_EQ(CountReplicaEntries(holders[1]), 1);
  fleet.DelistHost(0);
  fleet.Run(1s);
  EXPECT_TRUE(GetStatus(new_host).is_restoring);
  cut_from_new_host({});
  fleet.Run(1s);
  ExpectOpener(client);
}

TEST_P(ReplicaRetentionTest, HolderThatTheNewHostWillNotReadCopiesNothing) {
  const std::vector<size_t> holders = ListHolders(0);
  const size_t spare = 1 + 2 + 3 + 4 - holders[0] - holders[1] - holders[2];
  const auto new_host =
      std::ranges::find_if(holders, [&](size_t host) { return std::ranges::count(ListHolders(host), spare) != 0; });
  ASSERT_NE(new_host, holders.end());
  fleet.Kill(*new_host);
  BindPorts(*new_host);
  fleet.Run(4s);
  EXPECT_EQ(CountReplicaEntries(spare), 0);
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

TEST_P(ReplicaRetentionTest, NewBindingOnTheSameHostNeedsNoRestore) {
  CutTunnels({0});
  for (int count = 0; count < 2; ++count) fleet.RenewBinding(1, client.PutPort());
  EXPECT_FALSE(GetStatus(0).is_restoring);
  // The holders still have the old orientation.
  AllowReverse();
  DeleteConnections({0});
  EXPECT_FALSE(ConnectInReverse());
  CutTunnels({});
  fleet.Run(1s);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
  WipeAndStart({0});
  ExpectOpener(server);
}

TEST_P(ReplicaRetentionTest, HostThatMissedAMigrationAndTheReturnRestores) {
  fleet.SetRelay(0, false);
  for (const size_t host_index : {1, 0}) Migrate(client, host_index);
  fleet.RenewBinding(1, client.PutPort());
  CutTunnels({0});
  fleet.SetRelay(0, true);
  EXPECT_TRUE(GetStatus(0).is_restoring);
}

TEST_P(ReplicaRetentionTest, RestoredPortDoesNotListItsOwnHost) {
  fleet.RenewBinding(1, client.PutPort());
  Migrate(server, ListHolders(0)[0]);
  fleet.Run(1s);
  for (const Vm* vm : {&client, &server}) {
    const policy::Placement placement = fleet.GetHost(0).store.FindPlacement(PortId{vm->port}).value();
    EXPECT_EQ(std::ranges::count(placement.holders, placement.host, &policy::Listing::host), 0);
  }
}

TEST_P(ReplicaRetentionTest, OpenSucceedsWithTwoOfFourHostsDown) {
  fleet.Commit(0, {PutHost(4, /*is_draining=*/true)});
  fleet.Run(3s);
  for (const size_t index : {2, 3, 4}) fleet.Kill(index);
  EXPECT_TRUE(Passes(client, server, Build(client, server, {1, kServerPort}), 500ms));
}

TEST_P(ReplicaRetentionTest, ConnectionOpenedWithOneHolderSurvivesAWipeWhileThatHolderIsDown) {
  fleet.Commit(0, {PutHost(4, /*is_draining=*/true)});
  fleet.Run(3s);
  for (const size_t index : {2, 3, 4}) fleet.Kill(index);
  ASSERT_TRUE(Passes(client, server, Build(client, server, {1, kServerPort}), 500ms));
  fleet.Wipe(0);
  fleet.Kill(1);
  for (const size_t index : {0, 2, 3}) fleet.Start(index);
  fleet.Run(1s);
  fleet.Start(1);
  fleet.Run(1s);
  EXPECT_TRUE(PassesToClient(packet::kTcpAck, 1));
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
