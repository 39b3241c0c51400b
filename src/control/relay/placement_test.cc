// Placement scopes, the committed epoch and the start epoch, as switches see them.
#include <gmock/gmock.h>

#include "tests/fixtures/policy/changes.h"
#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kTenant = 1000;
constexpr uint64_t kPort = 2000;
constexpr uint64_t kRule = 3000;
constexpr Duration kHop = VirtualNetwork::kDelay;

// The port is on host 1, whose holder is host 4.
class PlacementTest : public VirtualCluster {
 protected:
  void SetUp() override {
    StartCluster(5, 5);
    placements_.SetHolders(replicator().head().epoch + 1, HostNumber{1}, {HostNumber{4}});
    MovePort(1);
    ASSERT_TRUE(WaitForConvergence(1s));
  }

  Epoch MovePort(uint64_t host) {
    placements_.SetHost(replicator().head().epoch + 1, TenantId{kTenant}, PortId{kPort}, HostNumber{host});
    std::vector<proto::ScopeDelta> deltas = {PutPort(kTenant, kPort, host)};
    std::ranges::copy(placements_.TakeDeltas(), std::back_inserter(deltas));
    return Append(deltas);
  }
  bool WaitForCommittedEpoch(size_t host, Epoch epoch, Duration timeout) {
    return RunUntil(timeout, [&] { return switches[host]->committed_epoch >= epoch; });
  }

 private:
  policy::testing::PlacementLog placements_;
};

TEST_F(PlacementTest, HolderFollowsMigrationsWithoutAGapOrTheTenant) {
  const policy::Store& store = switches[4]->store;
  for (uint64_t step = 1; step <= 60; ++step) {
    MovePort(1 + step % 3);
    ASSERT_FALSE(RunUntil(step % 4 * kHop, [&] { return !store.FindPlacement(PortId{kPort}); }));
  }
  EXPECT_TRUE(WaitForConvergence(1s));
  EXPECT_FALSE(store.HasScope(TenantId{kTenant}));
}

TEST_F(PlacementTest, EnforcementDoesNotWaitForAHolder) {
  const Epoch epoch = MovePort(2);
  ASSERT_TRUE(WaitForCommit(1s));
  size_t host_count = 0;
  replicator().hosts().CheckEnforcement(now(), epoch, false,
                                        [&](const auto& result) { host_count = result->host_count; });
  EXPECT_EQ(host_count, 2);
}

TEST_F(PlacementTest, CommitReachesHostsAndHoldersTwoHopsAfterTheController) {
  const Epoch epoch = MovePort(2);
  ASSERT_TRUE(WaitForCommit(1s));
  RunFor(2 * kHop);
  for (const size_t host : {1, 2, 4}) EXPECT_EQ(switches[host]->committed_epoch, epoch);
}

TEST_F(PlacementTest, CommitOfARuleEditCostsNoMessage) {
  const auto count_messages = [&](bool edits) {
    const size_t initial_count = network.GetNode("controller").sent_message_count;
    if (edits) Append({PutRule(kTenant, kRule, 1)});
    RunFor(1s);
    return network.GetNode("controller").sent_message_count - initial_count;
  };
  const size_t idle_count = count_messages(false);
  EXPECT_EQ(count_messages(true), idle_count + relays.size());
  EXPECT_EQ(switches[5]->committed_epoch, replicator().head().epoch);
}

TEST_F(PlacementTest, CommittedEpochNeedsAMajorityButNoController) {
  const std::string own_relay = switches[1]->subscriber.GetRelayName();
  std::vector<std::string> paused_relays;
  for (const auto& [name, relay] : relays) {
    if (name != own_relay && paused_relays.size() < 3) paused_relays.push_back(name);
  }
  for (const std::string& name : paused_relays) network.GetNode(name).is_paused = true;
  const Epoch epoch = MovePort(2);
  EXPECT_FALSE(WaitForCommittedEpoch(1, epoch, 3s));
  EXPECT_EQ(switches[1]->store.applied_epoch(), epoch);
  StopController();
  network.GetNode(paused_relays[0]).is_paused = false;
  EXPECT_TRUE(WaitForCommittedEpoch(1, epoch, 2s));
}

TEST_F(PlacementTest, StartEpochCoversAnEditThatTheLeaseDoesNot) {
  for (uint32_t step = 0; step < 20; ++step) {
    RunFor(7ms);
    const Epoch epoch = Append({PutRule(kTenant, kRule, step)});
    ASSERT_TRUE(WaitForCommit(1s));
    const FakeSwitch& started = StartSwitch(5);
    RunFor(5 * kHop);
    EXPECT_EQ(started.start_epoch, epoch);
    EXPECT_EQ(started.store.applied_epoch(), epoch);
  }
}

TEST_F(PlacementTest, IsolatedRelayGrantsALeaseButNoStartEpoch) {
  const std::string own_relay = switches[5]->subscriber.GetRelayName();
  network.Cut(own_relay, "controller");
  for (const auto& [name, relay] : relays) {
    network.Cut(own_relay, name);
    if (name != own_relay) network.Cut("switch-5", name);
  }
  const Epoch epoch = MovePort(2);
  ASSERT_TRUE(WaitForCommit(1s));
  const FakeSwitch& started = StartSwitch(5);
  RunFor(1s);
  EXPECT_TRUE(started.CanAdmit(now()));
  EXPECT_EQ(started.start_epoch, std::nullopt);
  network.Heal();
  RunFor(1s);
  EXPECT_EQ(started.start_epoch, epoch);
}

}  // namespace
}  // namespace epochwall::relay::testing
