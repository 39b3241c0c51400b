// Nodes whose certificates the policy lists as removed.
#include <gmock/gmock.h>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kTenant = 1000;
constexpr uint64_t kPort = 2000;

// The parameter is the number of leaves.
class RemovedNodeTest : public VirtualCluster, public ::testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override { StartCluster(3, 2, GetParam()); }

  void RemoveNode(const std::string& name) {
    proto::ScopeDelta delta = PutRelaySet(configured_relays);
    delta.mutable_changes(0)->mutable_put_relay_set()->add_removed_nodes(name);
    Append({delta});
  }
};

TEST_P(RemovedNodeTest, RemovedSwitchIsRefusedAndItsReplacementIsServed) {
  RemoveNode("switch-1");
  Append({PutPort(kTenant, kPort, 1)});
  for (int start_count = 0; start_count < 2; ++start_count) {
    RunFor(lease::kEnforcementDeadline);
    EXPECT_FALSE(switches[1]->store.HasScope(ScopeId{kTenant}));
    EXPECT_FALSE(switches[1]->CanAdmit(now()));
    EXPECT_THAT(switches[1]->subscriber.DescribeProblem(now()), ::testing::HasSubstr("removed node"));
    EXPECT_TRUE(switches[2]->CanAdmit(now()));
    StartSwitch(1, /*keeps_cache=*/true);
  }
  network.GetNode("switch-1").SetInstanceId("1");
  StartSwitch(1);
  EXPECT_TRUE(WaitForConvergence(100ms));
  EXPECT_EQ(CountSwitchesOn("leaf-0"), 2 * GetParam());
}

TEST_P(RemovedNodeTest, RemovedRelayGetsNoLaterEpoch) {
  StartRelay("relay-3");
  ASSERT_TRUE(RunUntil(1s, [&] { return relays["relay-3"]->head() == replicator().head(); }));
  RemoveNode("relay-3");
  const Epoch epoch = Append({PutPort(kTenant, kPort, 1)});
  EXPECT_TRUE(RunWithoutLapse(3s));
  EXPECT_LT(relays["relay-3"]->head().epoch, epoch);
}

TEST_P(RemovedNodeTest, SwitchesOfARemovedLeafMoveToTheRelays) {
  RemoveNode("leaf-0");
  EXPECT_TRUE(RunWithoutLapse(3s));
  EXPECT_EQ(CountSwitchesOn("leaf-0"), 0);
}

TEST_P(RemovedNodeTest, RemovedControllerCannotAppend) {
  RemoveNode("controller");
  RunFor(100ms);
  const Epoch epoch = Append({PutPort(kTenant, kPort, 1)});
  RunFor(2s);
  for (const auto& [name, relay] : relays) EXPECT_LT(relay->head().epoch, epoch);
}

INSTANTIATE_TEST_SUITE_P(LeafCounts, RemovedNodeTest, ::testing::Values(0, 1));

}  // namespace
}  // namespace epochwall::relay::testing
