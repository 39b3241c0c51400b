// A tenant whose policy is behind the switch's: it lags, or lacks a port that the relay has deferred.
#include "switch/pipeline/packet_disposition.h"
#include "tests/fixtures/pipeline/costly_rules.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpSyn;

class TenantEpochTest : public FleetTest {
 protected:
  // The hosts apply the epoch of `changes` with tenant 1 left at the previous one, and get its leases.
  void CommitWithLag(const std::set<size_t>& hosts, const std::vector<proto::Change>& changes) {
    for (const size_t index : hosts) fleet.SetRelay(index, false);
    const Epoch epoch = fleet.Commit(1, changes);
    for (const size_t index : hosts) {
      ApplyDelta(index, epoch, {}, epoch - 1);
      fleet.SetRelay(index, true);
    }
  }
  void ApplyDelta(size_t index, Epoch epoch, const std::vector<proto::Change>& changes, Epoch max_epoch) {
    policy::Deltas deltas = policy::testing::MakeDeltas(1, changes);
    deltas[0].set_max_epoch(max_epoch);
    Fleet::Host& host = fleet.GetHost(index);
    const Datapath::ExclusiveAccess access(*host.datapath);
    host.datapath->HandlePolicyChange(fleet.GetTime(), host.store.Apply(epoch, deltas));
  }
  void EndLag(const std::set<size_t>& hosts, const std::vector<proto::Change>& changes) {
    for (const size_t index : hosts) ApplyDelta(index, fleet.GetHost(index).store.applied_epoch(), changes, 0);
  }
  uint64_t CountRevalidations() {
    uint64_t count = 0;
    for (size_t index = 0; index < kHostCount; ++index) count += fleet.GetDatapath(index).GetCounters().revalidations;
    return count;
  }
};

INSTANTIATE_TEST_SUITE_P(Scenarios, TenantEpochTest, ::testing::ValuesIn(ListScenarios()), GetScenarioName);

TEST_P(TenantEpochTest, LaggingTenantIsFencedAtTheDeadlineAndItsNeighbourIsNot) {
  const Vm other_client{21, client.host_index, client.address, 20, 22};
  const Vm other_server{23, server.host_index, server.address, 20, 22};
  fleet.Commit(20, {other_client.PutPort(), other_server.PutPort(), other_client.PutRule(kEgress),
                    other_server.PutRule(kIngress)});
  ASSERT_TRUE(Connect());
  fleet.Run(1s);
  CommitWithLag({client.host_index, server.host_index}, {server.DeleteRule(kIngress)});
  EXPECT_TRUE(Connect(kClientPort + 1));
  fleet.Run(lease::kEnforcementDeadline);
  EXPECT_FALSE(PassesToServer());
  EXPECT_FALSE(PassesToClient());
  EXPECT_FALSE(PassesToServer(kTcpSyn, kClientPort + 2));
  EXPECT_TRUE(
      Passes(other_client, other_server, Build(other_client, other_server, {kClientPort, kServerPort, kTcpSyn})));
}

// The leases are older than the switch's epoch, as while that is uncommitted.
TEST_P(TenantEpochTest, RestartKeepsALaggingTenantsLeasesUnlessItsCacheIsOutdated) {
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  Fleet::Host& host = fleet.GetHost(server.host_index);
  fleet.SetRelay(server.host_index, false);
  const Epoch epoch = host.store.applied_epoch();
  const auto restart_and_check_lease = [&] {
    Restart(server.host_index);
    host.leases.Add(fleet.now(), {epoch, fleet.now() + 1s}, lease::Grantor::kRelay);
    return host.leases.CanAdmit(fleet.now(), epoch);
  };
  ApplyDelta(server.host_index, epoch + 2, {}, epoch);
  EXPECT_TRUE(restart_and_check_lease());

  ApplyDelta(server.host_index, epoch + 2, {}, epoch + 1);
  fleet.RollBackPolicy(server.host_index, epoch);
  policy::Deltas deltas = policy::testing::MakeDeltas(1, {});
  deltas[0].set_max_epoch(epoch);
  host.store.Apply(epoch + 2, deltas);
  EXPECT_FALSE(restart_and_check_lease());
  ApplyDelta(server.host_index, epoch + 2, {}, epoch);
  EXPECT_FALSE(restart_and_check_lease());
}

TEST_P(TenantEpochTest, CachedCostlyVerdictEndsWithALagAtTheSameEpoch) {
  if (GetParam().is_ipv6) return;
  const std::set<size_t> hosts{client.host_index, server.host_index};
  const std::vector<proto::Change> costly_rules = MakeCostlyRules(client, server, GetParam().is_tcp);
  for (const size_t index : hosts) fleet.SetRelay(index, false);
  const Epoch lagging_epoch = fleet.Commit(1, costly_rules);
  const Epoch epoch = fleet.Commit(1, {server.DeleteRule(kIngress)});
  for (const size_t index : hosts) ApplyDelta(index, epoch, costly_rules, lagging_epoch);
  ASSERT_TRUE(Connect());
  EndLag(hosts, {server.DeleteRule(kIngress)});
  for (const size_t index : hosts) fleet.SetRelay(index, true);
  fleet.Run(lease::kEnforcementDeadline);
  EXPECT_FALSE(PassesToServer(kTcpSyn, kClientPort + 1));
}

TEST_P(TenantEpochTest, ConnectionResumesOnceTheTenantHasCaughtUp) {
  ASSERT_TRUE(Connect());
  fleet.Run(1s);
  const std::set<size_t> hosts{client.host_index, server.host_index};
  CommitWithLag(hosts, {client.PutRule(kIngress)});
  fleet.Run(lease::kEnforcementDeadline);
  EXPECT_FALSE(PassesToServer());
  fleet.Run(1s);
  EndLag(hosts, {client.PutRule(kIngress)});
  EXPECT_TRUE(PassesToServer());
  EXPECT_TRUE(PassesToClient());
  EXPECT_TRUE(Connect(kClientPort + 1));
}

TEST_P(TenantEpochTest, LaggingHostCarriesConnectionsOnItsPeersStampsAndOpensNone) {
  if (GetParam().is_same_host) return;
  ASSERT_TRUE(Connect());
  fleet.Run(1s);
  CommitWithLag({server.host_index}, {client.PutRule(kIngress)});
  fleet.Run(lease::kEnforcementDeadline);
  EXPECT_TRUE(PassesToServer());
  EXPECT_TRUE(PassesToClient());
  EXPECT_FALSE(PassesToServer(kTcpSyn, kClientPort + 1));
}

TEST_P(TenantEpochTest, StampOfALaggingSenderOverridesNoNewerDenial) {
  if (GetParam().is_same_host) return;
  ASSERT_TRUE(Connect());
  fleet.Run(1s);
  CommitWithLag({client.host_index}, {server.DeleteRule(kIngress)});
  fleet.SetRelay(server.host_index, false);
  fleet.Commit(0, {});
  EXPECT_FALSE(PassesToServer());
  EXPECT_FALSE(PassesToServer(kTcpSyn, kClientPort + 1));
}

TEST_P(TenantEpochTest, FirstPacketWaitsForAPortThatTheRelayHasDeferred) {
  if (GetParam().is_same_host) return;
  fleet.config.min_deferring_port_count = 2;
  Restart(client.host_index);
  ASSERT_TRUE(Connect());
  fleet.Run(kMaxWait);
  const Vm added{server.port + 10, server.host_index, MakeAddress(77)};
  fleet.SetRelay(client.host_index, false);
  fleet.Commit(1, {added.PutPort(), added.PutRule(kIngress)});
  Datapath& datapath = fleet.GetDatapath(client.host_index);
  EXPECT_FALSE(datapath.TakeUpdateRequest(fleet.now()));
  Send(client, Build(client, added, {kClientPort, kServerPort, kTcpSyn}));
  datapath.Tick(fleet.GetTime());
  EXPECT_TRUE(datapath.TakeUpdateRequest(fleet.now()));
  fleet.SetRelay(client.host_index, true);
  fleet.Run(30ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
  EXPECT_EQ(CountDrops(DropReason::kNoRoute), 0);
}

TEST_P(TenantEpochTest, StreamToAnUnusedAddressLeavesRoomForAPacketToADeferredPort) {
  if (GetParam().is_same_host) return;
  fleet.config.min_deferring_port_count = 2;
  fleet.takes_update_requests = true;
  Restart(client.host_index);
  ASSERT_TRUE(Connect());
  fleet.Run(kMaxWait);
  const Vm added{server.port + 10, server.host_index, MakeAddress(77)};
  const Vm missing{server.port + 11, server.host_index, MakeAddress(78)};
  fleet.SetRelay(client.host_index, false);
  fleet.Commit(1, {added.PutPort(), added.PutRule(kIngress)});
  const Bytes payload(1300);
  const Bytes datagram = client.BuildTo(missing).BuildUdp(1, 2, payload);
  for (int count = 0; count < 6000; ++count) Send(client, datagram);
  Send(client, client.BuildTo(added).BuildUdp(1, 2, payload));
  fleet.SetRelay(client.host_index, true);
  fleet.Run(100ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
}

TEST_P(TenantEpochTest, DeletingAPortRevalidatesOnlyItsOwnConnections) {
  const Vm other{server.port + 10, 3, MakeAddress(77)};
  fleet.Commit(1, {other.PutPort()});
  ASSERT_TRUE(Connect());
  const uint64_t initial_count = CountRevalidations();
  proto::Change deletion;
  deletion.set_delete_port(other.port);
  fleet.Commit(1, {deletion});
  EXPECT_TRUE(PassesToServer());
  EXPECT_TRUE(PassesToClient());
  EXPECT_EQ(CountRevalidations(), initial_count);

  fleet.SetRelay(client.host_index, GetParam().is_same_host);
  deletion.set_delete_port(client.port);
  fleet.Commit(1, {deletion});
  EXPECT_FALSE(PassesToServer());
}

}  // namespace
}  // namespace epochwall::datapath::testing
