// One tenant's large updates and preloads on a slow link, and what they cost its neighbours.
#include <gmock/gmock.h>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kNeighbour = 1000;
constexpr uint64_t kLargeTenant = 1100;
constexpr uint64_t kSharedGroup = 1200;
constexpr uint64_t kPort = 2000;
constexpr uint64_t kRule = 3000;
constexpr size_t kAddressCount = 150'000;
constexpr size_t kGroupBytes = 7 * kAddressCount;

class LargeTransferTest : public VirtualCluster {
 protected:
  // The switches and the leaf share 100 Mbit/s, and kNeighbour is on every host.
  void StartRack(size_t host_count, size_t leaf_count) {
    StartCluster(3, host_count, leaf_count);
    BindToAllHosts(kNeighbour);
    RunFor(3 * lease::kRebalanceInterval);
    network.bottleneck_time_per_byte = 80ns;
    for (const auto& [name, leaf] : leaves) network.GetNode(name).is_behind_bottleneck = true;
    for (const auto& [host, node] : switches)
      network.GetNode("switch-" + std::to_string(host)).is_behind_bottleneck = true;
  }

  void BindToAllHosts(uint64_t tenant) {
    std::vector<proto::ScopeDelta> deltas;
    deltas.reserve(switches.size());
    for (const auto& [host, node] : switches) deltas.push_back(PutPort(tenant, 100 * tenant + host, host));
    Append(deltas);
  }

  bool WaitForEpoch(Epoch epoch, Duration timeout) {
    return RunUntil(timeout, [&] {
      return std::ranges::all_of(switches, [&](const auto& entry) { return entry.second->position.epoch >= epoch; });
    });
  }

  bool HasScope(uint64_t scope) { return switches[1]->store.FindScope(ScopeId{scope}) != nullptr; }
};

TEST_F(LargeTransferTest, LargeEditCrossesToTheLeafOnceAtAnyOffset) {
  StartRack(12, 1);
  BindToAllHosts(kLargeTenant);
  std::vector deltas = {AddAddresses(kLargeTenant, 0, kAddressCount)};
  for (const auto& [host, node] : switches) {
    Append({PutPort(kNeighbour + host, kPort + host, host)});
    deltas.push_back(AddAddresses(kNeighbour + host, 0, 100 * host));
  }
  ASSERT_TRUE(WaitForConvergence(1s));
  EXPECT_TRUE(WaitForEpoch(Append(deltas), 600ms));
  EXPECT_TRUE(WaitForConvergence(2s));
  EXPECT_LT(network.bottleneck_byte_count, 2 * kGroupBytes);
}

TEST_F(LargeTransferTest, PreloadAtOneMegabitLetsNoLeaseLapse) {
  StartRack(1, 0);
  network.bottleneck_time_per_byte = 8us;
  Append({AddAddresses(kLargeTenant, 0, kAddressCount), PutPort(kLargeTenant, kPort, 1)});
  for (uint32_t step = 0; step < 15; ++step) {
    const Epoch epoch = Append({PutRule(kNeighbour, kRule, step)});
    ASSERT_TRUE(RunWithoutLapse(1500ms)) << step;
    ASSERT_GE(switches[1]->position.epoch, epoch) << step;
  }
  EXPECT_TRUE(HasScope(kLargeTenant));
}

TEST_F(LargeTransferTest, PreloadFinishesAlthoughEachFragmentOutlastsTheFailoverTimeout) {
  StartRack(1, 0);
  network.bottleneck_time_per_byte = 8us;
  network.has_queue_per_sender = true;  // Another relay's grant passes the fragment.
  Append({AddAddresses(kLargeTenant, 0, kAddressCount), PutPort(kLargeTenant, kPort, 1)});
  EXPECT_TRUE(RunWithoutLapse(15s));
  EXPECT_TRUE(HasScope(kLargeTenant));
}

TEST_F(LargeTransferTest, InitialBurstOfASlowLinkLetsNoLeaseLapse) {
  StartRack(1, 0);
  Append({AddAddresses(kLargeTenant, 0, kAddressCount), PutPort(kLargeTenant, kPort, 1)});
  ASSERT_TRUE(RunUntil(1s, [&] { return network.bottleneck_byte_count > replication::kFragmentBytes; }));
  network.bottleneck_time_per_byte = 8us;  // The token bucket is empty.
  EXPECT_TRUE(RunWithoutLapse(15s));
  EXPECT_TRUE(HasScope(kLargeTenant));
}

TEST_F(LargeTransferTest, PreloadAt200KilobitsLetsNoLeaseLapse) {
  StartRack(1, 0);
  network.bottleneck_time_per_byte = 40us;
  // The second piece is just below kFragmentBytes.
  Append({AddAddresses(kLargeTenant, 0, 44'000), PutPort(kLargeTenant, kPort, 1)});
  EXPECT_TRUE(RunWithoutLapse(16s));
  EXPECT_TRUE(HasScope(kLargeTenant));
}

TEST_F(LargeTransferTest, SlowPreloadStaysOnItsRelay) {
  StartRack(1, 0);
  network.bottleneck_time_per_byte = 40us;
  network.has_queue_per_sender = true;
  const std::string relay_name = switches[1]->subscriber.GetRelayName();
  Append({AddAddresses(kLargeTenant, 0, 44'000), PutPort(kLargeTenant, kPort, 1)});
  RunFor(1500ms);
  network.bottleneck_time_per_byte = 70us;  // The smallest fragment then outlasts kFailoverTimeout.
  RunUntil(30s, [&] { return HasScope(kLargeTenant) || switches[1]->subscriber.GetRelayName() != relay_name; });
  EXPECT_TRUE(HasScope(kLargeTenant));
}

TEST_F(LargeTransferTest, LinkThatSlowsWithAFullWindowLetsNoLeaseLapse) {
  StartRack(1, 0);
  Append({AddAddresses(kLargeTenant, 0, 2 * kAddressCount), PutPort(kLargeTenant, kPort, 1)});
  ASSERT_TRUE(RunUntil(1s, [&] { return network.bottleneck_byte_count > kGroupBytes; }));
  network.bottleneck_time_per_byte = 8us;
  EXPECT_TRUE(RunWithoutLapse(10s));
  EXPECT_TRUE(HasScope(kLargeTenant));
}

TEST_F(LargeTransferTest, SmallEditsThatAccumulateCrossToTheLeafOnce) {
  has_hedging = false;
  StartRack(12, 1);
  for (uint64_t step = 0; step < 500; ++step) {
    proto::ScopeDelta delta = AddAddresses(kSharedGroup, step * kAddressCount / 500, kAddressCount / 500);
    delta.set_scope(kNeighbour);  // No rule names this group, so the edits wait for the next grant.
    Append({delta});
    RunFor(2ms);
  }
  EXPECT_TRUE(WaitForConvergence(2s));
  EXPECT_LT(network.bottleneck_byte_count, 3 * kGroupBytes);
}

TEST_F(LargeTransferTest, SharedGroupOfANewRuleCrossesToTheLeafOnce) {
  StartRack(12, 1);
  BindToAllHosts(kLargeTenant);
  Append({AddAddresses(kSharedGroup, 0, kAddressCount)});
  ASSERT_TRUE(WaitForConvergence(1s));
  Append({PutRule(kLargeTenant, kRule, 1, kSharedGroup)});
  EXPECT_TRUE(WaitForEpoch(Append({PutRule(kNeighbour, kRule + 1, 1)}), 400ms));
  EXPECT_TRUE(WaitForConvergence(2s));
  EXPECT_LT(network.bottleneck_byte_count, 2 * kGroupBytes);
}

TEST_F(LargeTransferTest, NewTenantWaitsForItsSharedGroupAndAHeldTenantGetsItAtOnce) {
  StartRack(1, 1);
  Append({AddAddresses(kSharedGroup, 0, kAddressCount), PutRule(kLargeTenant, kRule, 1, kSharedGroup)});
  switches[1]->is_preload_slow = true;
  BindToAllHosts(kLargeTenant);
  EXPECT_TRUE(WaitForEpoch(Append({PutRule(kNeighbour, kRule + 1, 1)}), 30ms));
  RunFor(1s);
  EXPECT_FALSE(HasScope(kLargeTenant));
  EXPECT_TRUE(WaitForEpoch(Append({PutRule(kNeighbour, kRule + 1, 1, kSharedGroup)}), 1s));
  ASSERT_TRUE(HasScope(kSharedGroup));
  EXPECT_FALSE(HasScope(kLargeTenant));  // The group is partial.
  switches[1]->finish_preload(now());
  EXPECT_TRUE(WaitForConvergence(30ms));
}

TEST_F(LargeTransferTest, PreloadsOfManySwitchesKeepTheLinksQueueShort) {
  StartRack(32, 0);
  Append({AddAddresses(kLargeTenant, 0, kAddressCount / 2)});
  BindToAllHosts(kLargeTenant);
  for (uint32_t step = 0; step < 4; ++step) {
    RunFor(200ms);
    EXPECT_TRUE(WaitForEpoch(Append({PutRule(kNeighbour, kRule, step)}), 200ms));
  }
  EXPECT_TRUE(RunWithoutLapse(1s));
  EXPECT_TRUE(HasConverged());
  EXPECT_LT(network.bottleneck_byte_count, 33 * kGroupBytes / 2);
}

TEST_F(LargeTransferTest, SmallerTenantSuspendsAPreload) {
  StartRack(1, 0);
  Append({AddAddresses(kLargeTenant, 0, 4 * kAddressCount), AddAddresses(kNeighbour + 1, 0, 50'000)});
  BindToAllHosts(kLargeTenant);
  ASSERT_TRUE(RunUntil(1s, [&] { return network.bottleneck_byte_count > kGroupBytes; }));
  BindToAllHosts(kNeighbour + 1);
  EXPECT_TRUE(RunUntil(120ms, [&] { return HasScope(kNeighbour + 1); }));
  EXPECT_FALSE(HasScope(kLargeTenant));
  RunFor(1s);
  EXPECT_TRUE(HasConverged());
  EXPECT_LT(network.bottleneck_byte_count, 5 * kGroupBytes);
}

TEST_F(LargeTransferTest, NoTenantIsHeldWithoutItsSharedGroups) {
  StartRack(2, 1);
  std::mt19937_64 random(1);
  for (uint64_t index = 0; index < 3; ++index) {
    Append({AddAddresses(kSharedGroup + index, 0, 3000 + 40'000 * index),
            AddAddresses(kLargeTenant + index, 0, 1 + 45'000 * index)});
  }
  const auto lacks_group = [&] {
    std::map<uint64_t, uint64_t> groups_by_tenant;
    for (const replication::SealedRecord& sealed : std::span(etcd_log).first(switches[1]->position.epoch)) {
      const proto::ScopeDelta& delta = sealed.record.deltas(0);
      const uint64_t group = delta.changes(0).put_rule().remote_shared_address_group();
      if (group != 0) groups_by_tenant[delta.scope()] = group;
    }
    return std::ranges::any_of(groups_by_tenant,
                               [&](const auto& entry) { return HasScope(entry.first) && !HasScope(entry.second); });
  };
  for (uint32_t step = 1; step <= 300; ++step) {
    const uint64_t index = random() % 3;
    const std::array edits = {PutPort(kLargeTenant + index, kPort + index, 1),
                              DeletePort(kLargeTenant + index, kPort + index),
                              PutRule(kLargeTenant + index, kRule + index, step, kSharedGroup + random() % 3)};
    Append({edits[random() % edits.size()]});
    if (random() % 50 == 0) StartRelay(MakeRelay(random() % 3).name());
    if (random() % 50 == 0) StartSwitch(1, /*keeps_cache=*/true);
    ASSERT_FALSE(RunUntil(random() % 30 * 1ms, lacks_group)) << "step " << step;
    if (step % 30 != 0) continue;
    ASSERT_FALSE(RunUntil(2s, lacks_group));
    ASSERT_TRUE(HasConverged()) << "step " << step;
  }
}

}  // namespace
}  // namespace epochwall::relay::testing
