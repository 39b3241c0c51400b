// Switches behind leaves, and failover from silent relays and leaves.
#include <gmock/gmock.h>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kTenant = 1000;
constexpr uint64_t kRule = 3000;
constexpr size_t kHostCount = 24;

// The parameter is the number of leaves.
class TreeTest : public VirtualCluster, public ::testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    has_hedging = false;  // It would hide a slow failover.
    StartCluster(3, kHostCount, GetParam());
    for (size_t host = 1; host <= kHostCount; ++host) Append({PutPort(kTenant, 2000 + host, host)});
    WaitUntilBalanced();
  }

  // Every switch is then on its preferred relay or leaf, and has a standby link.
  void WaitUntilBalanced() {
    ASSERT_TRUE(RunWithoutLapse(3 * lease::kRebalanceInterval));
    ASSERT_EQ(CountSwitchesOn("leaf-0") + CountSwitchesOn("leaf-1"), leaves.empty() ? 0 : kHostCount);
  }

  Epoch AppendEdit() { return Append({PutRule(kTenant, kRule, ++priority_)}); }

  std::string GetServingRelay() { return leaves.empty() ? "relay-0" : leaves["leaf-0"]->GetUpstreamName(); }

  size_t CountHandshakes() {
    size_t count = 0;
    for (const auto& [number, node] : switches)
      count += network.GetNode("switch-" + std::to_string(number)).opened_link_count;
    return count;
  }

 private:
  uint32_t priority_ = 0;
};
using OneLeafTest = TreeTest;
using TwoLeavesTest = TreeTest;

INSTANTIATE_TEST_SUITE_P(Leaves, TreeTest, ::testing::Values(0, 2));
INSTANTIATE_TEST_SUITE_P(Leaves, OneLeafTest, ::testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Leaves, TwoLeavesTest, ::testing::Values(2));

TEST_P(TreeTest, HostsOfPausedRelayEnforceWithin100MsWithoutHandshakes) {
  for (int round = 0; round < 3; ++round) {
    VirtualNetwork::Node& relay = network.GetNode(GetServingRelay());
    const size_t handshake_count = CountHandshakes();
    relay.is_paused = true;
    AppendEdit();
    EXPECT_TRUE(WaitForConvergence(100ms));
    EXPECT_EQ(CountHandshakes(), handshake_count);
    EXPECT_TRUE(RunWithoutLapse(3s + 7ms * round));
    relay.is_paused = false;
    WaitUntilBalanced();
  }
}

TEST_P(TreeTest, HostsOfVanishedRelayEnforceWithin100Ms) {
  network.Isolate(GetServingRelay());
  AppendEdit();
  EXPECT_TRUE(WaitForConvergence(100ms));
}

TEST_P(TreeTest, CutBetweenTwoRelaysMovesNothing) {
  const std::string relay = GetServingRelay();
  const size_t switch_count = CountSwitchesOn(relay);
  network.Cut(relay, relay == "relay-1" ? "relay-2" : "relay-1");
  EXPECT_FALSE(RunUntil(3s, [&] { return CountSwitchesOn(relay) != switch_count || GetServingRelay() != relay; }));
}

TEST_P(TreeTest, RelaysThatKeepStallingCauseFewHandshakes) {
  const size_t handshake_count = CountHandshakes();
  for (int round = 0; round < 300; ++round) {
    VirtualNetwork::Node& relay = network.GetNode("relay-" + std::to_string(round % 3));
    relay.is_paused = true;
    AppendEdit();
    ASSERT_TRUE(RunWithoutLapse(120ms));
    relay.is_paused = false;
    ASSERT_TRUE(RunWithoutLapse(80ms));
  }
  // In these 60 s a switch may move 6 times, and each move costs two.
  EXPECT_LE(CountHandshakes() - handshake_count, leaves.empty() ? 12 * kHostCount : 0);
  EXPECT_TRUE(WaitForConvergence(100ms));
}

TEST_P(OneLeafTest, EditCrossesToTheLeafOnce) {
  const VirtualNetwork::Node& relay = network.GetNode(GetServingRelay());
  const size_t byte_count = relay.sent_byte_count;
  const size_t message_count = relay.sent_message_count;
  Append({PutRule(kTenant, kRule, 1), AddAddresses(kTenant, 0, 1000)});
  ASSERT_TRUE(WaitForConvergence(3ms));
  EXPECT_LT(relay.sent_byte_count - byte_count, 2 * 7000);
  EXPECT_LT(relay.sent_message_count - message_count, kHostCount / 2);
}

TEST_P(OneLeafTest, PassesStartEpochsReportsAndLargeQueries) {
  const Epoch epoch = AppendEdit();
  ASSERT_TRUE(WaitForCommit(10ms));
  const FakeSwitch& restarted = StartSwitch(1);
  ASSERT_TRUE(RunUntil(10ms, [&] { return restarted.start_epoch == epoch; }));

  std::optional<replication::Enforcement> enforcement;
  replicator().hosts().CheckEnforcement(now(), epoch, true, [&](auto result) { enforcement = std::move(result); });
  ASSERT_TRUE(RunUntil(10ms, [&] { return enforcement.has_value(); }));
  EXPECT_EQ(enforcement->host_count, kHostCount);
  EXPECT_THAT(enforcement->pending_hosts, ::testing::IsEmpty());

  std::optional<replication::QueryResult> query;
  const std::string payload(200'000, 'q');
  replicator().hosts().SendQuery(now(), {}, payload, 1s, [&](auto result) { query = std::move(result); });
  ASSERT_TRUE(RunUntil(1s, [&] { return query.has_value(); }));
  EXPECT_EQ(query->answers.size(), kHostCount);
  EXPECT_EQ(query->answers["host-7"], "answer to " + payload);
}

TEST_P(OneLeafTest, WaitForEnforcementEndsThreeHopsAfterTheLastHost) {
  switches[1]->is_slow = true;
  const Epoch epoch = AppendEdit();
  ASSERT_TRUE(WaitForCommit(10ms));
  bool is_enforced = false;
  replicator().hosts().CheckEnforcement(now(), epoch, true,
                                        [&](const auto& result) { is_enforced = result.has_value(); });
  ASSERT_FALSE(RunUntil(10ms, [&] { return is_enforced; }));
  switches[1]->is_slow = false;
  switches[1]->FinishUpdate(now());
  EXPECT_TRUE(RunUntil(3 * VirtualNetwork::kDelay, [&] { return is_enforced; }));
}

TEST_P(OneLeafTest, UpstreamFailsDuringLargeUpdate) {
  Append({PutRule(kTenant, kRule, 1), AddAddresses(kTenant, 0, 60'000)});
  ASSERT_FALSE(WaitForConvergence(12ms));
  StopRelay(GetServingRelay());
  EXPECT_TRUE(WaitForConvergence(300ms));
  EXPECT_EQ(CountSwitchesOn("leaf-0"), kHostCount);
}

TEST_P(OneLeafTest, UpstreamFailsDuringPreload) {
  FakeSwitch& node = *switches[1];
  node.is_preload_slow = true;
  Append({PutPort(kTenant + 1, 5000, 1), AddAddresses(kTenant + 1, 0, 5000)});
  ASSERT_TRUE(RunUntil(1s, [&] { return node.finish_preload != nullptr; }));
  const auto finish_abandoned_preload = std::exchange(node.finish_preload, nullptr);
  StopRelay(GetServingRelay());
  Append({AddAddresses(kTenant + 1, 5000, 10)});
  ASSERT_TRUE(RunUntil(1s, [&] { return node.finish_preload != nullptr; }));
  finish_abandoned_preload(now());
  EXPECT_FALSE(WaitForConvergence(300ms));
  node.finish_preload(now());
  EXPECT_TRUE(WaitForConvergence(300ms));
}

TEST_P(OneLeafTest, SwitchesBypassLeafThatIsCutOffFromRelays) {
  for (const auto& [name, relay] : relays) network.Cut("leaf-0", name);
  AppendEdit();
  EXPECT_TRUE(RunWithoutLapse(3s));
  EXPECT_TRUE(HasConverged());
  EXPECT_NE(leaves["leaf-0"]->DescribeProblem(now()), "");
  network.Heal();
  WaitUntilBalanced();
}

TEST_P(OneLeafTest, LeavesAnUpstreamThatSendsEditsButDoesNotHearIt) {
  network.CutOneWay("leaf-0", GetServingRelay());
  for (int step = 0; step < 60; ++step) {
    AppendEdit();
    ASSERT_TRUE(RunWithoutLapse(50ms)) << "step " << step;
  }
}

TEST_P(OneLeafTest, StalledLeafKeepsItsUpstream) {
  const std::string relay = GetServingRelay();
  network.GetNode("leaf-0").is_paused = true;
  RunFor(500ms);
  network.GetNode("leaf-0").is_paused = false;
  network.Cut("leaf-0", relay);  // The other relays answer first.
  EXPECT_FALSE(RunUntil(10ms, [&] { return GetServingRelay() != relay; }));
}

TEST_P(OneLeafTest, FollowsTheRelaySet) {
  for (size_t step = 1; step <= 6; ++step) {
    const std::vector<proto::Relay> relay_set = MakeRelays(step / 2, 3 + step % 2);
    if (step % 2 == 1) StartRelay(relay_set.back().name());
    Append({PutRelaySet(relay_set)});
    ASSERT_TRUE(RunWithoutLapse(2s));
    if (step % 2 == 0) StopRelay(MakeRelay(step / 2 - 1).name());
  }
  WaitUntilBalanced();
  EXPECT_GE(GetServingRelay(), "relay-3");
}

TEST_P(OneLeafTest, SwitchCannotSubscribeAsAnotherHost) {
  VirtualNetwork::Node& node = network.GetNode("switch-99", kSwitchRole);
  FakeSwitch impostor({"cluster", "host-1", configured_leaves, ++seed}, node);
  node.SetEndpoint(&impostor.subscriber);
  RunFor(100ms);
  EXPECT_THAT(impostor.subscriber.DescribeProblem(now()), ::testing::HasSubstr("is not valid for host_id 'host-1'"));
  EXPECT_EQ(impostor.store.applied_epoch(), 0);
  node.SetEndpoint(nullptr);
}

TEST_P(TwoLeavesTest, SwitchesOfKilledLeafAreServedAtOnceAndMoveToTheOther) {
  ASSERT_GT(CountSwitchesOn("leaf-0"), 0);
  const size_t handshake_count = CountHandshakes();
  network.GetNode("leaf-0").SetEndpoint(nullptr);
  AppendEdit();
  EXPECT_TRUE(WaitForConvergence(5ms));
  EXPECT_EQ(CountHandshakes(), handshake_count);
  WaitUntilBalanced();
  EXPECT_EQ(CountSwitchesOn("leaf-1"), kHostCount);
}

TEST_P(TwoLeavesTest, HostsOfPausedLeafEnforceWithin100Ms) {
  ASSERT_GT(CountSwitchesOn("leaf-0"), 0);
  network.GetNode("leaf-0").is_paused = true;
  AppendEdit();
  EXPECT_TRUE(WaitForConvergence(100ms));
  EXPECT_TRUE(RunWithoutLapse(6s));
  network.GetNode("leaf-0").is_paused = false;
  WaitUntilBalanced();
  EXPECT_GT(CountSwitchesOn("leaf-0"), 0);
}

using OverloadTest = VirtualCluster;

TEST_F(OverloadTest, RelayThatCannotReadEveryRenewalKeepsAllLeases) {
  StartCluster(1, kHostCount, 1);
  ASSERT_TRUE(RunWithoutLapse(3 * lease::kRebalanceInterval));
  ASSERT_EQ(CountSwitchesOn("leaf-0"), kHostCount);
  for (size_t host = 1; host <= kHostCount; ++host) network.Cut("switch-" + std::to_string(host), "relay-0");
  // One renewal of each switch then takes longer than kRenewalInterval.
  network.GetNode("relay-0").cost_per_received_byte = 450us;
  EXPECT_TRUE(RunWithoutLapse(30s));
}

TEST(ChannelBatchTest, RejectsPrefixLongerThanThePreviousMessage) {
  proto::ChannelFrame frame;
  frame.set_shared_prefix_size(3);
  frame.set_suffix("x");
  std::string message = "abcd";
  EXPECT_TRUE(ExpandFrame(frame, message));
  EXPECT_EQ(message, "abcx");
  frame.set_shared_prefix_size(5);
  EXPECT_FALSE(ExpandFrame(frame, message));
}

class NearRelayTest : public VirtualCluster {
 protected:
  NearRelayTest() { near_relays = {"relay-1"}; }
};

TEST_F(NearRelayTest, SwitchesLeaveTheirNearRelayOnlyWhileItIsDown) {
  constexpr size_t kSwitchCount = 12;
  StartCluster(3, kSwitchCount);
  StopRelay("relay-1");
  EXPECT_TRUE(RunWithoutLapse(3s));
  StartRelay("relay-1");
  EXPECT_TRUE(RunWithoutLapse(3 * lease::kRebalanceInterval));
  EXPECT_EQ(CountSwitchesOn("relay-1"), kSwitchCount);
}

TEST_F(NearRelayTest, LeavesPreferTheirNearRelay) {
  StartCluster(3, 1, 6);
  RunFor(3 * lease::kRebalanceInterval);
  for (const auto& [name, leaf] : leaves) EXPECT_EQ(leaf->GetUpstreamName(), "relay-1") << name;
}

}  // namespace
}  // namespace epochwall::relay::testing
