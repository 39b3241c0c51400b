// What a switch is sent after it has missed edits, also by relays that have restarted.
#include <gmock/gmock.h>

#include <random>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kLargeTenant = 1000;
constexpr uint64_t kSmallTenant = 1001;
constexpr uint64_t kOtherTenant = 1002;
constexpr uint64_t kPort = 2000;
constexpr uint64_t kRule = 3000;
constexpr size_t kLogRecordCount = 50;
constexpr size_t kLargeAddressCount = 300'000;
constexpr size_t kLargeSnapshotBytes = 7 * kLargeAddressCount;

// The large and the small tenant are on host 1, and the other one is on host 2.
class CatchUpTest : public VirtualCluster, public ::testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    log_limits.record_count = kLogRecordCount;
    StartCluster(3, 3, GetParam());
    Append({AddAddresses(kLargeTenant, 0, kLargeAddressCount), PutPort(kLargeTenant, kPort, 1),
            PutPort(kSmallTenant, kPort + 1, 1), PutPort(kOtherTenant, kPort + 2, 2)});
    ASSERT_TRUE(WaitUntilHeld(1, kLargeTenant, 2s));
    RunFor(lease::kRenewalInterval);
    network.GetNode("switch-1").SetEndpoint(nullptr);
  }

  bool WaitUntilHeld(size_t host, uint64_t tenant, Duration timeout) {
    return RunUntil(timeout, [&] { return switches[host]->store.FindScope(TenantId{tenant}) != nullptr; });
  }
  void AppendRules(uint64_t tenant, size_t count) {
    for (size_t index = 0; index < count; ++index) Append({PutRule(tenant, kRule + tenant, ++priority_)});
    RunFor(10ms);
  }
  // Each copies the policy from another, whose log no longer begins at the first epoch.
  void RestartRelaysInTurn() {
    StopController();
    for (const proto::Relay& relay : configured_relays) {
      StartRelay(relay.name());
      ASSERT_TRUE(RunUntil(2s, [&] { return relays[relay.name()]->head() == replicator().head(); }));
    }
    StartController();
    RunFor(500ms);
  }
  size_t CountSnapshotsAfterReturn() {
    const FakeSwitch& returned = StartSwitch(1, true);
    EXPECT_TRUE(WaitForConvergence(3s));
    return returned.snapshot_count;
  }

 private:
  uint32_t priority_ = 0;
};

TEST_P(CatchUpTest, SwitchThatLacksManyEpochsGetsNoSnapshotOfItsUnchangedTenants) {
  AppendRules(kSmallTenant, 1);
  for (int round = 0; round < 200; ++round) AppendRules(kOtherTenant, kLogRecordCount - 1);
  EXPECT_EQ(CountSnapshotsAfterReturn(), 0);
}

TEST_P(CatchUpTest, SwitchOlderThanTheLogGetsTheSmallerOfDeltasAndSnapshot) {
  AppendRules(kLargeTenant, 4 * kLogRecordCount);
  AppendRules(kSmallTenant, 4 * kLogRecordCount);
  AppendRules(kOtherTenant, 2 * kLogRecordCount);
  EXPECT_EQ(CountSnapshotsAfterReturn(), 1);
}

TEST_P(CatchUpTest, RestartedRelaysSendNoSnapshot) {
  AppendRules(kLargeTenant, 3);
  AppendRules(kOtherTenant, 2 * kLogRecordCount);
  RestartRelaysInTurn();
  EXPECT_EQ(CountSnapshotsAfterReturn(), 0);
}

TEST_P(CatchUpTest, SwitchFromAnotherHistoryGetsEverySnapshot) {
  AppendRules(kOtherTenant, 2 * kLogRecordCount);
  switches[1]->position.hash = "another history";
  EXPECT_EQ(CountSnapshotsAfterReturn(), 3);
  network.GetNode("switch-1").SetEndpoint(nullptr);
  AppendRules(kOtherTenant, 2 * kLogRecordCount);
  RestartRelaysInTurn();
  switches[1]->position.hash = "another history";
  EXPECT_EQ(CountSnapshotsAfterReturn(), 3);
}

TEST_P(CatchUpTest, ScopeThatWasDeletedAndCreatedAgainLosesItsOldContent) {
  proto::ScopeDelta removal;
  removal.set_scope(kSmallTenant);
  removal.set_kind(proto::ScopeDelta::REMOVAL);
  Append({removal});
  AppendRules(kOtherTenant, 2 * kLogRecordCount);
  Append({PutPort(kSmallTenant, kPort + 3, 1)});
  EXPECT_EQ(CountSnapshotsAfterReturn(), 1);
}

// The relays export their snapshots at different epochs, and edits change items on both sides of the resume point.
TEST_P(CatchUpTest, PreloadResumesOnAnotherRelay) {
  StartSwitch(1, true);
  network.GetNode("switch-3").is_behind_bottleneck = true;
  network.bottleneck_time_per_byte = 1us;
  Append({PutPort(kLargeTenant, kPort + 3, 3)});
  std::mt19937_64 random(1);
  const auto edit_until = [&](const std::function<bool()>& is_done) {
    for (const Instant deadline = now() + 20s; !is_done() && now() < deadline; RunFor(20ms)) {
      proto::ScopeDelta delta = AddAddresses(kLargeTenant, random() % kLargeAddressCount, 1);
      delta.mutable_changes(0)->mutable_update_address_group()->add_removed(
          EncodeAddress(2 * (random() % kLargeAddressCount)));
      Append({delta});
    }
  };
  for (const double share : {0.4, 0.8}) {
    edit_until([&] { return static_cast<double>(network.bottleneck_byte_count) > share * kLargeSnapshotBytes; });
    const std::string name =
        leaves.empty() ? switches[3]->subscriber.GetRelayName() : leaves["leaf-0"]->GetUpstreamName();
    StartRelay(name);
  }
  edit_until([&] { return switches[3]->store.FindScope(TenantId{kLargeTenant}) != nullptr; });
  EXPECT_TRUE(WaitForConvergence(1s));
  EXPECT_LT(network.bottleneck_byte_count, 1.45 * kLargeSnapshotBytes);  // Three starts would take 2.2 times.
}

INSTANTIATE_TEST_SUITE_P(LeafCounts, CatchUpTest, ::testing::Values(0, 1));

}  // namespace
}  // namespace epochwall::relay::testing
