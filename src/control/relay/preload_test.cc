// Large tenants that switches load beside their updates.
#include <gmock/gmock.h>

#include <random>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kLargeTenant = 1000;
constexpr uint64_t kNeighbour = 1010;
constexpr uint64_t kPort = 2000;
constexpr uint64_t kRule = 3000;

// kNeighbour is on host 1, and kLargeTenant on no host yet.
class PreloadTest : public VirtualCluster {
 protected:
  void SetUp() override {
    log_limits.record_count = 50;
    StartCluster(3, 3);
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

TEST_F(PreloadTest, NoLeaseLapsesDuringAPreloadThatOutlastsTheLog) {
  BindAndPausePreload();
  for (uint32_t step = 0; step < 100; ++step) {
    Append({PutRule(kLargeTenant, kRule, step)});
    ASSERT_TRUE(RunWithoutLapse(50ms));
  }
  switches[1]->finish_preload(now());
  EXPECT_TRUE(WaitForConvergence(1s));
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
  EXPECT_EQ(switches[1]->preloaded_scopes.size(), 1);
  EXPECT_TRUE(HasExpectedPolicy(1));
}

// The parameter says whether the switch restarts during the stall.
class StalledPreloadTest : public PreloadTest, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Restart, StalledPreloadTest, ::testing::Bool());

TEST_P(StalledPreloadTest, ReturnsToTheOnlyRelayThatHasItsEpoch) {
  std::vector<proto::Relay> ranking = configured_relays;
  replication::SortByPreference("host-1", ranking);
  const std::string minority_relay = ranking.back().name();
  const auto cut_from_majority = [&](const std::string& node) {
    for (const auto& [name, relay] : relays) {
      if (name != minority_relay) network.Cut(node, name);
    }
  };
  BindAndPausePreload();
  for (const std::string& node : {minority_relay, std::string("controller"), std::string("switch-1")})
    cut_from_majority(node);
  const Epoch uncommitted_epoch = Append({PutRule(kNeighbour, kRule, 1)});
  ASSERT_TRUE(RunUntil(3s, [&] { return switches[1]->position.epoch == uncommitted_epoch; }));

  const auto reconnect_switch = [&] {
    network.Heal();
    cut_from_majority(minority_relay);
    cut_from_majority("controller");
  };
  reconnect_switch();
  network.Cut("switch-1", minority_relay);
  if (GetParam()) StartSwitch(1, /*keeps_cache=*/true);
  RunFor(3s);
  ASSERT_NE(switches[1]->subscriber.GetRelayName(), minority_relay);
  switches[1]->is_preload_slow = false;
  reconnect_switch();
  EXPECT_TRUE(RunUntil(1s, [&] { return switches[1]->store.FindScope(ScopeId{kLargeTenant}) != nullptr; }));
  EXPECT_LT(replicator().committed_epoch(), uncommitted_epoch);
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
