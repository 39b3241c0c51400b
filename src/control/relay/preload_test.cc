// Large tenants that switches load beside their updates.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "control/relay/pending_deltas.h"
#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kLargeTenant = 1000;
constexpr uint64_t kNeighbour = 1010;
constexpr uint64_t kPort = 2000;
constexpr uint64_t kRule = 3000;

proto::ScopeDelta RemoveScope(uint64_t scope) {
  proto::ScopeDelta delta;
  delta.set_scope(scope);
  delta.set_kind(proto::ScopeDelta::REMOVAL);
  return delta;
}

// kNeighbour is on host 1, and kLargeTenant on no host yet.
class PreloadTest : public VirtualCluster {
 protected:
  void SetUp() override { StartPreloadCluster(/*leaf_count=*/0); }

  void StartPreloadCluster(size_t leaf_count) {
    log_limits.record_count = 50;
    StartCluster(3, 3, leaf_count);
    Append({PutPort(kNeighbour, kPort + 100, 1), AddAddresses(kLargeTenant, 0, 100'000)});
    ASSERT_TRUE(WaitForConvergence(1s));
  }

  Epoch BindAndPausePreload() {
    switches[1]->is_preload_slow = true;
    const Epoch epoch = Append({PutPort(kLargeTenant, kPort, 1)});
    EXPECT_TRUE(RunUntil(1s, [&] { return switches[1]->finish_preload != nullptr; }));
    return epoch;
  }

  void WatchEnforcement(Epoch epoch) {
    replicator().hosts().CheckEnforcement(now(), epoch, true, [this, epoch](const auto& enforcement) {
      if (enforcement && enforcement->pending_hosts.empty()) enforced_epochs_.insert(epoch);
    });
  }

  std::set<Epoch> enforced_epochs_;
};

TEST_F(PreloadTest, OnlyTheLoadingTenantsEditsWait) {
  const Epoch binding = BindAndPausePreload();
  const Epoch own_edit = Append({PutRule(kLargeTenant, kRule, 1)});
  const Epoch neighbour_edit = Append({PutRule(kNeighbour, kRule + 1, 1)});
  EXPECT_TRUE(RunUntil(2 * VirtualNetwork::kDelay, [&] { return switches[1]->position.epoch == neighbour_edit; }));
  for (const Epoch epoch : {binding, own_edit, neighbour_edit}) WatchEnforcement(epoch);
  RunFor(500ms);
  EXPECT_THAT(enforced_epochs_, ::testing::ElementsAre(neighbour_edit));
  EXPECT_EQ(switches[1]->store.FindScope(ScopeId{kLargeTenant}), nullptr);

  const size_t snapshot_count = switches[1]->snapshot_count;
  switches[1]->finish_preload(now());
  EXPECT_TRUE(RunUntil(5 * VirtualNetwork::kDelay, [&] { return enforced_epochs_.size() == 3; }));
  EXPECT_TRUE(HasExpectedPolicy(1));
  EXPECT_EQ(switches[1]->snapshot_count, snapshot_count);
}

TEST_F(PreloadTest, QueuedBuildsOfAbandonedPreloadsAreSkipped) {
  FakeSwitch& node = *switches[1];
  const auto& queue = node.queued_preload_work.emplace();
  for (int count = 0; count < 2; ++count) {
    BindAndPausePreload();
    node.finish_preload = nullptr;
    Append({DeletePort(kLargeTenant, kPort)});
    RunFor(100ms);
  }
  BindAndPausePreload();
  std::vector<bool> build_results;
  for (const std::function<void()>& work : queue) {
    work();
    if (const auto* task = work.target<replication::PreloadBuildTask>())
      build_results.push_back(task->preload->scope != nullptr);
  }
  EXPECT_THAT(build_results, ::testing::ElementsAre(false, false, true));
  node.finish_preload(now());
  EXPECT_TRUE(WaitForConvergence(1s));
}

TEST_F(PreloadTest, ScopeThatWasDeletedAndCreatedAgainIsPreloaded) {
  Append({PutPort(kLargeTenant, kPort, 1)});  // Its relay caches the snapshot.
  ASSERT_TRUE(WaitForConvergence(1s));
  Append({DeletePort(kLargeTenant, kPort)});
  Append({RemoveScope(kLargeTenant)});
  Append({AddAddresses(kLargeTenant, 1, 5'000)});
  ASSERT_TRUE(WaitForConvergence(1s));
  const size_t link_count = network.GetNode("switch-1").opened_link_count;
  Append({PutPort(kLargeTenant, kPort, 1)});
  EXPECT_TRUE(RunUntil(100ms, [&] { return HasExpectedPolicy(1); }));
  EXPECT_EQ(network.GetNode("switch-1").opened_link_count, link_count);
}

// Expected to fail: journal/leads-edit-path.md.
TEST_F(PreloadTest, KnownIssueWipedSwitchGetsASmallTenantBeforeALargeOne) {
  Append({PutPort(kLargeTenant, kPort, 1)});
  ASSERT_TRUE(WaitForConvergence(1s));
  network.GetNode("switch-1").is_behind_bottleneck = true;
  network.bottleneck_time_per_byte = 8us;
  const FakeSwitch& wiped = StartSwitch(1);
  const bool has_neighbour = RunUntil(2s, [&] { return wiped.store.HasScope(ScopeId{kNeighbour}); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_neighbour), "has_neighbour");
}

TEST(PreloadBuildTest, RemovalDiscardsTheEarlierDeltas) {
  proto::ControlMessage message;
  for (const auto& delta :
       {AddAddresses(kLargeTenant, 0, 10), RemoveScope(kLargeTenant), AddAddresses(kLargeTenant, 20, 3)}) {
    *message.mutable_update()->add_deltas() = delta;
  }
  message.mutable_update()->mutable_deltas(0)->set_kind(proto::ScopeDelta::SNAPSHOT);
  replication::Preload preload{.pieces = {message.SerializeAsString()}};
  preload.BuildScope();
  ASSERT_EQ(preload.error, "");
  EXPECT_EQ(preload.scope->GetItemCount(), 3);
}

TEST_F(PreloadTest, NoLeaseLapsesDuringAPreloadThatOutlastsTheLog) {
  BindAndPausePreload();
  for (uint32_t step = 0; step < 100; ++step) {
    Append({PutRule(kLargeTenant, kRule, step)});
    ASSERT_TRUE(RunWithoutLapse(50ms));
  }
  switches[1]->finish_preload(now());
  EXPECT_TRUE(WaitForConvergence(1s));
}

TEST_F(PreloadTest, RebalancingWaitsForThePreload) {
  const std::string preferred_relay = switches[1]->subscriber.GetRelayName();
  const auto uses_preferred_relay = [&] { return switches[1]->subscriber.GetRelayName() == preferred_relay; };
  StopRelay(preferred_relay);
  RunFor(1s);
  BindAndPausePreload();
  StartRelay(preferred_relay);
  ASSERT_FALSE(RunUntil(3 * lease::kRebalanceInterval, uses_preferred_relay));
  switches[1]->finish_preload(now());
  EXPECT_TRUE(WaitForConvergence(1s));
  EXPECT_TRUE(RunUntil(2 * lease::kRebalanceInterval, uses_preferred_relay));
}

TEST_F(PreloadTest, TenantThatLeavesAndReturnsWhileUpdatesAreMergedIsWhole) {
  Append({PutPort(kLargeTenant, kPort, 1)});
  ASSERT_TRUE(WaitForConvergence(1s));
  switches[1]->is_slow = true;
  for (const auto& edit :
       {PutRule(kNeighbour, kRule, 1), DeletePort(kLargeTenant, kPort), PutPort(kLargeTenant, kPort + 1, 1)}) {
    Append({edit});
    RunFor(100ms);
  }
  switches[1]->is_slow = false;
  switches[1]->FinishUpdate(now());
  EXPECT_EQ(switches[1]->prepare_options.preloaded_scopes.size(), 1);
  EXPECT_TRUE(HasExpectedPolicy(1));
}

class LeafPreloadTest : public PreloadTest {
 protected:
  void SetUp() override { StartPreloadCluster(/*leaf_count=*/1); }
};

TEST_F(LeafPreloadTest, RebalancingWaitsForThePreload) {
  const Leaf& leaf = *leaves.at("leaf-0");
  RunFor(2 * lease::kRebalanceInterval);
  const std::string preferred_relay = leaf.GetUpstreamName();
  const auto uses_preferred_relay = [&] { return leaf.GetUpstreamName() == preferred_relay; };
  StopRelay(preferred_relay);
  RunFor(1s);
  BindAndPausePreload();
  StartRelay(preferred_relay);
  ASSERT_FALSE(RunUntil(3 * lease::kRebalanceInterval, uses_preferred_relay));
  switches[1]->finish_preload(now());
  EXPECT_TRUE(WaitForConvergence(1s));
  EXPECT_TRUE(RunUntil(2 * lease::kRebalanceInterval, uses_preferred_relay));
}

// The parameters are whether the switch restarts during the partition, and the number of leaves.
class StalledPreloadTest : public PreloadTest, public ::testing::WithParamInterface<std::tuple<bool, size_t>> {
 protected:
  void SetUp() override {
    StartPreloadCluster(std::get<1>(GetParam()));
    std::vector<proto::Relay> ranking = configured_relays;
    replication::SortByPreference("host-1", ranking);
    minority_relay_ = ranking.back().name();
  }

  // Gives the loading switch one uncommitted epoch for each of `edits`, and then only relays that lack them.
  void StallPreload(const std::vector<std::vector<proto::ScopeDelta>>& edits) {
    BindAndPausePreload();
    for (const std::string& node : {minority_relay_, std::string("controller")}) CutFromMajority(node);
    for (const char* node : {"switch-1", "leaf-0"}) CutFromMajority(node);
    for (const std::vector<proto::ScopeDelta>& deltas : edits) {
      Append(deltas);
      RunFor(edit_interval_);
    }
    ASSERT_TRUE(RunUntil(3s, [&] { return switches[1]->position == replicator().head(); }));
    ReconnectSwitch();
    for (const char* node : {"switch-1", "leaf-0"}) network.Cut(node, minority_relay_);
    if (std::get<0>(GetParam())) StartSwitch(1, /*keeps_cache=*/true);
    RunFor(3s);
    ASSERT_NE(switches[1]->subscriber.GetRelayName(), minority_relay_);
    ASSERT_LT(replicator().committed_epoch(), replicator().head().epoch);
    switches[1]->is_preload_slow = false;
  }

  void CutFromMajority(const std::string& node) {
    for (const auto& [name, relay] : relays) {
      if (name != minority_relay_) network.Cut(node, name);
    }
  }

  void ReconnectSwitch() {
    network.Heal();
    CutFromMajority(minority_relay_);
    CutFromMajority("controller");
  }

  bool HoldsTenant(uint64_t tenant) { return switches[1]->store.HasScope(ScopeId{tenant}); }

  std::string minority_relay_;
  Duration edit_interval_{};
};
INSTANTIATE_TEST_SUITE_P(RestartAndLeaves, StalledPreloadTest,
                         ::testing::Combine(::testing::Bool(), ::testing::Values(0, 1)));

TEST_P(StalledPreloadTest, FinishesWithARelayThatLacksItsEpoch) {
  constexpr uint64_t kOldGroup = 1020;
  constexpr uint64_t kNewGroup = 1021;
  Append({AddAddresses(kOldGroup, 0, 5000)});
  StallPreload({{PutRule(kNeighbour, kRule, 1)},
                {PutRule(kLargeTenant, kRule + 1, 1, kOldGroup), AddAddresses(kOldGroup, 6000, 1)},
                {AddAddresses(kNewGroup, 0, 10), PutRule(kLargeTenant, kRule + 2, 1, kNewGroup)}});
  EXPECT_TRUE(HasExpectedPolicy(1));
  network.Heal();
  Append({PutRule(kLargeTenant, kRule + 1, 2)});
  EXPECT_TRUE(WaitForConvergence(3s));
}

TEST_P(StalledPreloadTest, CompletesAPartialGroupThatTheLoadingTenantNames) {
  constexpr uint64_t kGroup = 1020;
  Append({AddAddresses(kGroup, 0, 5000)});
  StallPreload({{PutRule(kNeighbour, kRule, 1, kGroup)},
                {PutRule(kLargeTenant, kRule + 1, 1, kGroup), AddAddresses(kGroup, 6000, 1)}});
  EXPECT_TRUE(HasExpectedPolicy(1));
}

TEST_P(StalledPreloadTest, GetsNoTenantWhoseBindingTheRelayLacks) {
  constexpr uint64_t kOtherTenant = 1030;
  Append({AddAddresses(kOtherTenant, 0, 200'000), PutPort(kOtherTenant, kPort + 1, 2)});
  StallPreload({{PutPort(kOtherTenant, kPort + 1, 1)}});
  EXPECT_TRUE(HoldsTenant(kLargeTenant));
  EXPECT_FALSE(HoldsTenant(kOtherTenant));
  ReconnectSwitch();
  EXPECT_TRUE(RunUntil(1s, [&] { return HasExpectedPolicy(1); }));
}

TEST_P(StalledPreloadTest, FinishesWithARelayThatLacksLargeEdits) {
  StallPreload({{AddAddresses(kLargeTenant, 100'000, kMaxEarlyDeltaBytes)},
                {PutRule(kNeighbour, kRule, 1)},
                {AddAddresses(kLargeTenant, 200'000, 200'000)}});
  EXPECT_TRUE(HasExpectedPolicy(1));
  EXPECT_LT(replicator().committed_epoch(), replicator().head().epoch);
}

TEST_P(StalledPreloadTest, KeepsTheUncommittedEditsOfEarlierUpdates) {
  edit_interval_ = 2s;
  StallPreload({{AddAddresses(kLargeTenant, 100'000, kMaxEarlyDeltaBytes)}, {PutRule(kLargeTenant, kRule, 1)}});
  EXPECT_TRUE(HasExpectedPolicy(1));
}

TEST_P(StalledPreloadTest, GetsNoTenantWhoseCreationWasOmitted) {
  constexpr uint64_t kNewTenant = 1030;
  edit_interval_ = 2s;
  StallPreload({{AddAddresses(kNewTenant, 0, 200'000), PutPort(kNewTenant, kPort + 1, 1)},
                {PutRule(kNewTenant, kRule, 1), PutRule(kLargeTenant, kRule + 1, 1)}});
  EXPECT_TRUE(HoldsTenant(kLargeTenant));
  EXPECT_FALSE(HoldsTenant(kNewTenant));
  ReconnectSwitch();
  EXPECT_TRUE(RunUntil(1s, [&] { return HasExpectedPolicy(1); }));
}

TEST_F(PreloadTest, SecondNewTenantLetsNoLeaseLapseOnASlowLink) {
  constexpr uint64_t kNewTenant = 1030;
  BindAndPausePreload();
  network.bottleneck_time_per_byte = 8us;
  network.GetNode("switch-1").is_behind_bottleneck = true;
  Append({AddAddresses(kNewTenant, 0, 80'000), PutPort(kNewTenant, kPort + 1, 1)});
  EXPECT_TRUE(RunWithoutLapse(10s));
}

TEST_F(PreloadTest, SmallEditsDuringAPreloadLetNoLeaseLapseOnASlowLink) {
  Append({AddAddresses(kLargeTenant, 100'000, 200'000)});
  ASSERT_TRUE(WaitForConvergence(1s));
  network.bottleneck_time_per_byte = 8us;
  network.GetNode("switch-1").is_behind_bottleneck = true;
  Append({PutPort(kLargeTenant, kPort, 1)});
  for (uint64_t step = 0; step < 40; ++step) {
    Append({AddAddresses(kLargeTenant, 300'000 + step * 2500, 2500)});
    ASSERT_TRUE(RunWithoutLapse(800ms)) << "step " << step;
  }
  EXPECT_TRUE(RunWithoutLapse(10s));
  EXPECT_TRUE(HasConverged());
}

TEST_F(PreloadTest, EditPassesLargeQueries) {
  for (int count = 0; count < 8; ++count) {
    replicator().hosts().SendQuery(now(), {.host_ids = {"host-1"}}, std::string(2'000'000, 'q'), 1s,
                                   [](const auto&) {});
  }
  RunFor(2 * VirtualNetwork::kDelay);
  const Epoch epoch = Append({PutRule(kNeighbour, kRule, 1)});
  EXPECT_TRUE(RunUntil(2 * VirtualNetwork::kDelay, [&] { return switches[1]->position.epoch == epoch; }));
}

TEST_F(PreloadTest, RandomMovesAndRestartsEndInTheControllersPolicy) {
  std::mt19937_64 random(1);
  Append({AddAddresses(kLargeTenant + 1, 0, 40'000), AddAddresses(kLargeTenant + 2, 0, 4'090)});
  for (int round = 0; round < 10; ++round) {
    for (uint32_t step = 0; step < 60; ++step) {
      const uint64_t index = random() % 3;
      const uint64_t tenant = kLargeTenant + index;
      const std::array edits = {PutPort(tenant, kPort + index, 1 + random() % 3), DeletePort(tenant, kPort + index),
                                PutRule(tenant, kRule + index, step), AddAddresses(tenant, random() % 200'000, 1)};
      Append({edits[random() % edits.size()]});
      if (random() % 40 == 0) StartRelay(MakeRelay(random() % 3).name());
      if (random() % 20 == 0) StartSwitch(1 + random() % 3, random() % 4 != 0);
      RunFor(random() % 8 * 1ms);
    }
    RunFor(1500ms);
    ASSERT_TRUE(HasConverged()) << "round " << round;
  }
}

}  // namespace
}  // namespace epochwall::relay::testing
