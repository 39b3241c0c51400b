// What a switch is sent when a restore raises the generation.
#include <gtest/gtest.h>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kLargeTenant = 1000;
constexpr uint64_t kSmallTenant = 1001;
constexpr uint64_t kPort = 2000;
constexpr uint64_t kRule = 3000;
constexpr size_t kAddressCount = 60'000;
constexpr size_t kSnapshotBytes = 7 * kAddressCount;

// Both tenants are on host 1. The parameter is the number of leaves.
class RestoreTest : public VirtualCluster, public ::testing::WithParamInterface<size_t> {
 protected:
  void StartTenants(uint32_t cluster_version = policy::kClusterVersion) {
    StartCluster(3, 1, GetParam());
    Append({PutClusterVersion(cluster_version), AddAddresses(kLargeTenant, 0, kAddressCount),
            PutPort(kLargeTenant, kPort, 1), PutPort(kSmallTenant, kPort + 1, 1)});
    ASSERT_TRUE(WaitForConvergence(1s));
    network.GetNode("switch-1").is_behind_bottleneck = true;
  }
  policy::Deltas TakeBackup() {
    policy::Deltas snapshots;
    for (const ScopeId scope : replicator().store().ListScopes())
      *snapshots.Add() = replicator().store().ExportScope(scope);
    return snapshots;
  }
  void Restore(const policy::Deltas& backup) {
    network.bottleneck_byte_count = 0;
    const Epoch epoch = (GetGeneration(replicator().head().epoch) + 1) << kGenerationShift;
    replicator().Reset(now(), {epoch, "restored at " + std::to_string(epoch)}, backup);
  }
  // It changes the last slice of the large tenant's snapshot, and not its size.
  static proto::ScopeDelta ReplaceLastAddress() {
    proto::ScopeDelta delta = AddAddresses(kLargeTenant, kAddressCount, 1);
    delta.mutable_changes(0)->mutable_update_address_group()->add_removed(EncodeAddress(2 * (kAddressCount - 1)));
    return delta;
  }
};

INSTANTIATE_TEST_SUITE_P(LeafCounts, RestoreTest, ::testing::Values(0, 1));

TEST_P(RestoreTest, UnchangedTenantIsNotSentAgain) {
  StartTenants();
  const policy::Deltas backup = TakeBackup();
  network.bottleneck_time_per_byte = 8us;
  for (int round = 0; round < 2; ++round) {
    Append({PutRule(kSmallTenant, kRule, 1)});
    ASSERT_TRUE(WaitForConvergence(1s));
    Restore(backup);
    ASSERT_TRUE(RunWithoutLapse(3s));
    EXPECT_TRUE(HasConverged());
  }
  Append({ReplaceLastAddress()});
  EXPECT_TRUE(WaitForConvergence(500ms));
}

TEST_P(RestoreTest, ChangedTenantIsReplaced) {
  StartTenants();
  const policy::Deltas backup = TakeBackup();
  Append({ReplaceLastAddress()});
  ASSERT_TRUE(WaitForConvergence(1s));
  Restore(backup);
  EXPECT_TRUE(WaitForConvergence(1s));
}

TEST_P(RestoreTest, ReturningSwitchKeepsOnlyWhatItHasAsTheRelaysHadIt) {
  StartTenants();
  enum class Absence { kMissesNothing, kMissesAnEdit, kHasAnotherHistory };
  for (const Absence absence : {Absence::kMissesNothing, Absence::kMissesAnEdit, Absence::kHasAnotherHistory}) {
    Append({PutRule(kSmallTenant, kRule, etcd_log.size())});
    ASSERT_TRUE(WaitForConvergence(1s));
    network.GetNode("switch-1").SetEndpoint(nullptr);
    if (absence == Absence::kMissesAnEdit) Append({ReplaceLastAddress()});
    if (absence == Absence::kHasAnotherHistory) switches[1]->position.hash = "another history";
    RunFor(100ms);
    Restore(TakeBackup());
    RunFor(500ms);
    StartSwitch(1, true);
    ASSERT_TRUE(WaitForConvergence(2s));
    EXPECT_EQ(network.bottleneck_byte_count > kSnapshotBytes, absence != Absence::kMissesNothing);
  }
}

TEST_P(RestoreTest, SwitchOfThePreviousReleaseGetsEverySnapshot) {
  StartTenants(policy::kClusterVersion4);
  Restore(TakeBackup());
  ASSERT_TRUE(WaitForConvergence(1s));
  EXPECT_GT(network.bottleneck_byte_count, kSnapshotBytes);
}

}  // namespace
}  // namespace epochwall::relay::testing
