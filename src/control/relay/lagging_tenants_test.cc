// A held tenant's large edits travel beside the updates, and delay only that tenant.
#include <gmock/gmock.h>

#include <random>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint64_t kTenant = 1000;
constexpr uint64_t kNeighbour = 1001;
constexpr uint64_t kSharedGroup = 1002;
constexpr uint64_t kPort = 2000;
constexpr uint64_t kRule = 3000;
constexpr size_t kLargeAddressCount = 60'000;  // 420 kB.
constexpr Duration kSlowTimePerByte = 8us;     // 1 Mbit/s.

// Both tenants are on hosts 1 and 2. The parameter is the number of leaves.
class LaggingTenantTest : public VirtualCluster, public ::testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    StartCluster(3, 2, GetParam());
    Append({PutClusterVersion(cluster_version), AddAddresses(kSharedGroup, 0, 10)});
    Append({PutPort(kTenant, kPort, 1), PutPort(kTenant, kPort + 1, 2), PutPort(kNeighbour, kPort + 2, 1),
            PutPort(kNeighbour, kPort + 3, 2), PutRule(kTenant, kRule, 1, kSharedGroup)});
    ASSERT_TRUE(WaitForConvergence(1s));
  }

  void LimitLink(Duration time_per_byte) {
    network.bottleneck_time_per_byte = time_per_byte;
    network.GetNode("switch-1").is_behind_bottleneck = true;
  }
  // Returns the epoch of the edit.
  Epoch StartLag(std::vector<proto::ScopeDelta> deltas = {}) {
    LimitLink(kSlowTimePerByte);
    deltas.push_back(AddAddresses(kTenant, 0, kLargeAddressCount));
    const Epoch epoch = Append(deltas);
    EXPECT_TRUE(RunUntil(100ms, [&] { return GetMaxEpoch(1) == epoch - 1; }));
    return epoch;
  }
  Epoch GetMaxEpoch(size_t host) { return switches[host]->store.FindScope(TenantId{kTenant})->max_epoch(); }

  // The switch's tenant and its shared groups must all be as the log has them at the tenant's epoch.
  void ExpectExactTenant(size_t host, uint64_t tenant) {
    const policy::Store& held = switches[host]->store;
    const policy::Scope* const scope = held.FindScope(TenantId{tenant});
    if (scope == nullptr) return;
    policy::Store expected(policy::Store::Role::kDistribute);
    for (const replication::SealedRecord& sealed : etcd_log) {
      if (sealed.position.epoch <= std::min(scope->max_epoch(), held.applied_epoch()))
        expected.Apply(sealed.position.epoch, sealed.record.deltas());
    }
    std::vector<ScopeId> scopes = expected.ListSharedGroups(scope->id());
    scopes.push_back(scope->id());
    for (const ScopeId id : scopes) {
      proto::ScopeDelta exported = held.ExportScope(id);
      exported.clear_max_epoch();
      EXPECT_TRUE(exported.SerializeAsString() == expected.ExportScope(id).SerializeAsString())
          << "scope " << ToNumber(id) << " of tenant " << tenant << " on host " << host;
    }
  }

  uint32_t cluster_version = policy::kClusterVersion;
};

TEST_P(LaggingTenantTest, LargeEditOnASlowLinkFencesOnlyItsTenant) {
  const Epoch large_epoch = StartLag();
  const Epoch neighbour_epoch = Append({PutRule(kNeighbour, kRule + 1, 1)});
  ASSERT_TRUE(WaitForCommit(10ms));
  std::map<Epoch, replication::Enforcement> results;
  for (const Epoch epoch : {large_epoch, neighbour_epoch}) {
    replicator().hosts().CheckEnforcement(now(), epoch, true, [&, epoch](auto result) { results[epoch] = *result; });
  }
  ASSERT_TRUE(RunUntil(500ms, [&] { return results.contains(neighbour_epoch); }));
  EXPECT_THAT(results[neighbour_epoch].pending_hosts, IsEmpty());
  EXPECT_TRUE(RunWithoutLapse(lease::kEnforcementDeadline));
  EXPECT_THAT(results[large_epoch].fenced_hosts, ElementsAre("host-1"));
  EXPECT_LE(switches[1]->leases.GetDeliveryExpiry(GetMaxEpoch(1)), now());
  ExpectExactTenant(1, kTenant);
  EXPECT_TRUE(WaitForConvergence(4s));
  EXPECT_EQ(switches[1]->prebuilt_edit_count, 1);
}

TEST_P(LaggingTenantTest, WaitEndsOnceTheTenantHasCaughtUp) {
  const Epoch epoch = Append({AddAddresses(kTenant, 0, kLargeAddressCount)});
  ASSERT_TRUE(WaitForCommit(10ms));
  bool is_enforced = false;
  replicator().hosts().CheckEnforcement(now(), epoch, true, [&](const auto& result) {
    is_enforced = result->pending_hosts.empty() && HasExpectedPolicy(1) && HasExpectedPolicy(2);
  });
  EXPECT_TRUE(RunUntil(100ms, [&] { return is_enforced; }));
}

TEST_P(LaggingTenantTest, ChangeOfWhatTheTenantDependsOnEndsTheLag) {
  for (const proto::ScopeDelta& delta :
       {PutPort(kTenant, kPort + 4, 1), AddAddresses(kSharedGroup, 10, 1), PutRule(kTenant, kRule, 1)}) {
    StartLag({PutRule(kNeighbour, kRule + 1, etcd_log.size())});  // Repeated addresses would wait for a grant.
    const Epoch epoch = Append({delta});
    LimitLink({});
    ASSERT_TRUE(RunUntil(20s, [&] { return switches[1]->store.applied_epoch() == epoch; }));
    EXPECT_TRUE(HasExpectedPolicy(1));
    RunFor(8s);
  }
}

TEST_P(LaggingTenantTest, PortOnAnotherHostDoesNotEndTheLag) {
  const Epoch large_epoch = StartLag();
  const Epoch epoch = Append({PutPort(kTenant, kPort + 4, 2)});
  ASSERT_TRUE(RunUntil(500ms, [&] { return switches[1]->store.applied_epoch() == epoch; }));
  EXPECT_EQ(GetMaxEpoch(1), large_epoch - 1);
  EXPECT_TRUE(WaitForConvergence(5s));
}

TEST_P(LaggingTenantTest, RestartedSwitchKeepsTheLagUntilItHasTheEdit) {
  const Epoch epoch = StartLag();
  StartSwitch(1, true);
  RunFor(1s);
  EXPECT_TRUE(switches[1]->CanAdmit(now()));
  EXPECT_EQ(GetMaxEpoch(1), epoch - 1);
  EXPECT_TRUE(WaitForConvergence(5s));
}

class LaggingTenantRestartTest : public LaggingTenantTest {
 protected:
  LaggingTenantRestartTest() { log_limits.record_count = 2; }
};

INSTANTIATE_TEST_SUITE_P(LeafCounts, LaggingTenantRestartTest, ::testing::Values(0, 1));

TEST_P(LaggingTenantRestartTest, LagContinuesOnRelaysThatHaveLoadedASnapshot) {
  Append({AddAddresses(kTenant, 1'000'000, kLargeAddressCount)});
  ASSERT_TRUE(WaitForConvergence(1s));
  RunFor(2s);
  StartLag();
  StopController();
  for (const proto::Relay& relay : configured_relays) {
    StartRelay(relay.name());
    ASSERT_TRUE(RunUntil(1s, [&] { return relays[relay.name()]->head() == replicator().head(); }));
  }
  StartController();
  const Epoch epoch = Append({PutRule(kNeighbour, kRule + 1, 1)});
  ASSERT_TRUE(RunUntil(1500ms, [&] { return switches[1]->store.applied_epoch() == epoch; }));
  EXPECT_NE(GetMaxEpoch(1), policy::kNoMaxEpoch);
  ExpectExactTenant(1, kTenant);
  EXPECT_TRUE(WaitForConvergence(10s));
}

TEST_P(LaggingTenantRestartTest, SnapshotKeepsTheChangesThatEndALag) {
  for (const proto::ScopeDelta& delta : {PutPort(kTenant, kPort + 4, 1), PutRule(kTenant, kRule, 1)}) {
    Append({AddAddresses(kTenant, 1'000'000 * etcd_log.size(), kLargeAddressCount)});
    ASSERT_TRUE(WaitForConvergence(1s));
    network.GetNode("switch-1").SetEndpoint(nullptr);
    Append({delta, AddAddresses(kTenant, 1'000'000 * etcd_log.size(), kLargeAddressCount / 2)});
    RunFor(100ms);
    for (const proto::Relay& relay : configured_relays) {
      network.Cut(relay.name(), "controller");
      StartRelay(relay.name());
      ASSERT_TRUE(RunUntil(1s, [&] { return relays[relay.name()]->head() == replicator().head(); }));
    }
    network.Heal();
    StartSwitch(1, true);
    ASSERT_TRUE(RunUntil(3s, [&] { return switches[1]->position == replicator().head(); }));
    EXPECT_TRUE(HasExpectedPolicy(1));
  }
}

class LaggingTenantUpgradeTest : public LaggingTenantTest {
 protected:
  LaggingTenantUpgradeTest() { cluster_version = policy::kPreviousClusterVersion; }
};

INSTANTIATE_TEST_SUITE_P(NoLeaf, LaggingTenantUpgradeTest, ::testing::Values(0));

TEST_P(LaggingTenantUpgradeTest, NoTenantLagsBesideThePreviousRelease) {
  Append({AddAddresses(kTenant, 0, kLargeAddressCount)});
  EXPECT_FALSE(RunUntil(200ms, [&] { return GetMaxEpoch(1) != policy::kNoMaxEpoch; }));
  EXPECT_TRUE(HasConverged());
}

TEST_P(LaggingTenantTest, TenantsAreExactAtTheirEpochsUnderRandomEditsAndRestarts) {
  std::mt19937_64 random(GetParam());
  // Otherwise their snapshots would be smaller than each large edit, and no tenant would lag.
  Append({AddAddresses(kTenant, 1000, 4000), AddAddresses(kNeighbour, 1000, 4000)});
  LimitLink(500ns);
  size_t lagging_step_count = 0;
  for (uint32_t step = 0; step < 150 && !HasFailure(); ++step) {
    const uint64_t tenant = kTenant + random() % 2;
    const uint64_t choice = random() % 32;
    if (choice < 12) {
      proto::ScopeDelta delta = AddAddresses(tenant, step, 1);
      auto& group = *delta.mutable_changes(0)->mutable_update_address_group();
      for (int count = 0; count < 10'000; ++count) group.add_removed(EncodeAddress(1));
      Append({delta});
    } else if (choice < 24) {
      Append({PutRule(tenant, kRule + 10 + step, step)});
    } else if (choice < 27) {
      Append({PutPort(tenant, kPort + 10 + step, 1 + random() % 2)});
    } else if (choice < 29) {
      Append({AddAddresses(kSharedGroup, 10 + step, 1)});
    } else if (choice < 30) {
      Append({PutRule(tenant, kRule + tenant - kTenant, step, random() % 2 * kSharedGroup)});
    } else if (choice < 31) {
      StartSwitch(1, true);
    } else {
      StartRelay("relay-" + std::to_string(random() % 3));
    }
    RunFor(1ms * (random() % 60));
    for (const size_t host : {1, 2}) {
      for (const uint64_t checked : {kTenant, kNeighbour}) ExpectExactTenant(host, checked);
    }
    lagging_step_count += switches[1]->store.ListLaggingTenants().empty() ? 0 : 1;
  }
  EXPECT_GT(lagging_step_count, 20);
  EXPECT_TRUE(WaitForConvergence(3s));
}

INSTANTIATE_TEST_SUITE_P(LeafCounts, LaggingTenantTest, ::testing::Values(0, 1));

class LaggingTenantWithoutLeafTest : public LaggingTenantTest {};

TEST_P(LaggingTenantWithoutLeafTest, RelayThatLacksTheSwitchsEpochTakesTheTenantToItsHead) {
  const Epoch committed_epoch = StartLag();
  const std::string relay_name = switches[1]->subscriber.GetRelayName();
  for (const auto& [name, relay] : relays) {
    if (name == relay_name) continue;
    network.Cut(name, relay_name);
    network.Cut(name, "controller");
  }
  const Epoch epoch = Append({PutRule(kNeighbour, kRule + 1, 1)});
  ASSERT_TRUE(RunUntil(500ms, [&] { return switches[1]->store.applied_epoch() == epoch; }));
  network.Isolate(relay_name);
  LimitLink({});
  EXPECT_TRUE(RunUntil(
      3s, [&] { return switches[1]->leases.CanAdmit(now(), committed_epoch) && GetMaxEpoch(1) == committed_epoch; }));
  ExpectExactTenant(1, kTenant);
  network.Heal();
  EXPECT_TRUE(WaitForConvergence(3s));
}

INSTANTIATE_TEST_SUITE_P(NoLeaf, LaggingTenantWithoutLeafTest, ::testing::Values(0));

}  // namespace
}  // namespace epochwall::relay::testing
