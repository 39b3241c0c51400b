// What switches are sent, and what the controller learns of them.
#include <gmock/gmock.h>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

using replication::Enforcement;
using replication::QueryResult;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr uint64_t kTenant = 1000;
constexpr uint64_t kOtherTenant = 1001;
constexpr uint64_t kSharedGroup = 1002;
constexpr uint64_t kPort = 2000;
constexpr uint64_t kRule = 3000;

// kTenant is on hosts 1 and 2, and kOtherTenant on host 3.
class StreamingTest : public VirtualCluster {
 protected:
  void SetUp() override {
    log_limits.record_count = 200;
    StartCluster(3, 4);
    Append({PutPort(kTenant, kPort, 1), PutPort(kTenant, kPort + 1, 2), PutPort(kOtherTenant, kPort + 2, 3)});
    ASSERT_TRUE(WaitForConvergence(1s));
    for (const auto& [number, node] : switches) node->update_count = node->snapshot_count = 0;
  }

  bool HasApplied(size_t number) { return switches[number]->position == replicator().head(); }
  std::string GetRelayOf(size_t number) { return switches[number]->subscriber.GetRelayName(); }
};

TEST_F(StreamingTest, EditTakesTwoHopsAndReachesOnlyItsHosts) {
  Append({PutRule(kTenant, kRule, 1)});
  EXPECT_TRUE(RunUntil(2 * VirtualNetwork::kDelay, [&] { return HasApplied(1) && HasApplied(2); }));
  EXPECT_EQ(replicator().committed_epoch(), replicator().head().epoch);
  EXPECT_TRUE(WaitForConvergence(lease::kRenewalInterval + 5ms));  // The others follow by watermark.
  EXPECT_EQ(switches[3]->update_count + switches[4]->update_count, 0);
}

TEST_F(StreamingTest, ScopesFollowPortsAndSharedGroupReferences) {
  Append({AddAddresses(kSharedGroup, 0, 10)});
  Append({PutRule(kTenant, kRule, 1, kSharedGroup), PutPort(kTenant, kPort + 3, 4)});
  ASSERT_TRUE(WaitForConvergence(1s));
  EXPECT_NE(switches[4]->store.FindScope(ScopeId{kSharedGroup}), nullptr);
  Append({AddAddresses(kSharedGroup, 10, 1)});
  Append({DeletePort(kTenant, kPort)});
  ASSERT_TRUE(WaitForConvergence(1s));
  EXPECT_THAT(switches[1]->store.ListScopes(), ElementsAre(ScopeId::kCluster));
}

TEST_F(StreamingTest, BurstIsCoalescedAndDoesNotDelayANeighbour) {
  for (uint32_t step = 0; step < 300; ++step) {
    for (uint32_t index = 0; index < 3; ++index) Append({PutRule(kTenant, kRule + index, step)});
    RunFor(1ms);
  }
  Append({PutRule(kOtherTenant, kRule + 10, 1)});
  EXPECT_TRUE(RunUntil(2 * VirtualNetwork::kDelay, [&] { return HasApplied(3); }));
  EXPECT_TRUE(RunUntil(12ms, [&] { return HasExpectedPolicy(1); }));
  EXPECT_LT(switches[1]->update_count, 45);
}

TEST_F(StreamingTest, RestartedSwitchResumesByDeltaOrElseBySnapshot) {
  network.GetNode("switch-1").SetEndpoint(nullptr);
  Append({PutRule(kTenant, kRule, 1)});
  EXPECT_EQ(StartSwitch(1, true).snapshot_count, 0);
  ASSERT_TRUE(WaitForConvergence(1s));
  EXPECT_EQ(switches[1]->snapshot_count, 0);

  network.GetNode("switch-1").SetEndpoint(nullptr);
  for (uint32_t step = 0; step < 300; ++step) Append({PutRule(kTenant, kRule, step)});
  RunFor(10ms);
  StartSwitch(1, true);
  ASSERT_TRUE(WaitForConvergence(1s));
  EXPECT_EQ(switches[1]->snapshot_count, 1);  // The cluster scope has not changed.
}

TEST_F(StreamingTest, SlowSwitchIsSentABoundedAmountAndCatchesUp) {
  switches[1]->is_slow = switches[2]->is_slow = true;
  const auto count_bytes = [&] { return network.GetNode(GetRelayOf(1)).sent_byte_count; };
  const size_t initial_byte_count = count_bytes();
  for (uint64_t step = 0; step < 100; ++step) {
    Append({AddAddresses(kTenant, 0, 10000)});  // 7 MB in all.
    RunFor(10ms);
  }
  EXPECT_LT(count_bytes() - initial_byte_count, size_t{3} << 20);
  for (const size_t number : {1, 2}) {
    switches[number]->is_slow = false;
    switches[number]->FinishUpdate(now());
  }
  EXPECT_TRUE(WaitForConvergence(1s));
}

TEST_F(StreamingTest, LargeSnapshotStaysInOrderWithEditsAndDelaysNoOtherSwitch) {
  Append({AddAddresses(kTenant, 0, 300000)});
  ASSERT_TRUE(WaitForConvergence(1s));
  StartSwitch(1);
  StartSwitch(2);
  for (uint32_t step = 0; step < 5; ++step) {
    RunFor(8ms);
    Append({PutRule(kTenant, kRule, step), PutRule(kOtherTenant, kRule + 1, step)});
    EXPECT_TRUE(RunUntil(2 * VirtualNetwork::kDelay, [&] { return HasApplied(3); }));
  }
  EXPECT_TRUE(WaitForConvergence(1s));
}

TEST_F(StreamingTest, SnapshotsShareOneWindowThatStalledSwitchesCannotHold) {
  Append({AddAddresses(kTenant, 0, 100000), PutPort(kTenant, kPort + 3, 3), PutPort(kTenant, kPort + 4, 4)});
  ASSERT_TRUE(WaitForConvergence(1s));
  StopRelay("relay-1");
  StopRelay("relay-2");
  RunFor(1s);
  const size_t initial_byte_count = network.GetNode("relay-0").sent_byte_count;
  configured_relays.resize(1);
  for (const size_t number : {1, 2, 3, 4}) StartSwitch(number);
  RunFor(VirtualNetwork::kDelay);
  for (const char* name : {"switch-1", "switch-2", "switch-3"}) network.GetNode(name).is_paused = true;
  RunFor(10ms);
  EXPECT_NEAR(network.GetNode("relay-0").sent_byte_count - initial_byte_count, 6 * replication::kFragmentBytes, 10000);
  EXPECT_TRUE(RunUntil(100ms, [&] { return HasApplied(4); }));
}

TEST_F(StreamingTest, FailedUpdateIsRepairedBySnapshots) {
  switches[1]->is_slow = true;
  Append({PutRule(kTenant, kRule, 1)});
  RunFor(5ms);
  switches[1]->is_slow = false;
  switches[1]->subscriber.FailUpdate(now());
  EXPECT_TRUE(WaitForConvergence(1s));
  EXPECT_EQ(switches[1]->snapshot_count, 2);
}

TEST_F(StreamingTest, RepairAfterAFailedUpdateRemovesTheTenantsThatLeft) {
  switches[1]->is_slow = true;
  Append({DeletePort(kTenant, kPort)});
  RunFor(5ms);
  switches[1]->is_slow = false;
  switches[1]->subscriber.FailUpdate(now());
  EXPECT_TRUE(WaitForConvergence(1s));
  EXPECT_THAT(switches[1]->store.ListScopes(), ElementsAre(ScopeId::kCluster));
}

TEST_F(StreamingTest, SwitchOfAnotherClusterGetsNothing) {
  const FakeSwitch& foreign = StartSwitch(1, false, "other");
  RunFor(1s);
  EXPECT_EQ(foreign.update_count, 0);
  EXPECT_FALSE(foreign.CanAdmit(now()));
  EXPECT_THAT(foreign.subscriber.DescribeProblem(now()), HasSubstr("cluster_id 'other'"));
}

TEST_F(StreamingTest, SwitchWithAnotherHistoryGetsNothing) {
  switches[1]->position.hash = "another";
  switches[2]->position.epoch += 1;  // Found out once the relay has that epoch.
  StartSwitch(1, true);
  StartSwitch(2, true);
  RunFor(1s);
  Append({PutRule(kTenant, kRule, 1)});
  RunFor(lease::kEnforcementDeadline);
  EXPECT_EQ(switches[1]->update_count + switches[2]->update_count, 0);
  EXPECT_FALSE(switches[1]->CanAdmit(now()));
  EXPECT_FALSE(switches[2]->CanAdmit(now()));
  EXPECT_THAT(switches[1]->subscriber.DescribeProblem(now()), HasSubstr("diverged"));
}

TEST_F(StreamingTest, OnlyTheHostsOwnSwitchCertificateMaySubscribe) {
  for (const auto& [name, role] : {std::pair{"switch-9", "switch"}, std::pair{"host-1", "host"}}) {
    VirtualNetwork::Node& node = network.GetNode(name, role);
    FakeSwitch other({"cluster", "host-1", configured_relays, 1}, node);
    node.SetEndpoint(&other.subscriber);
    EXPECT_TRUE(RunWithoutLapse(500ms));
    EXPECT_EQ(other.update_count, 0);
    EXPECT_THAT(other.subscriber.DescribeProblem(now()), HasSubstr(std::string(role) == "host" ? "role" : "host_id"));
    node.SetEndpoint(nullptr);
  }
}

TEST_F(StreamingTest, EnforcementWaitEndsWhenAffectedHostsReport) {
  const Epoch epoch = Append({DeletePort(kTenant, kPort)});  // Host 1 is affected although it loses the tenant.
  ASSERT_TRUE(WaitForCommit(1s));
  std::optional<Enforcement> result;
  replicator().hosts().CheckEnforcement(now(), epoch, true, [&](auto enforcement) { result = std::move(enforcement); });
  ASSERT_TRUE(RunUntil(4 * VirtualNetwork::kDelay, [&] { return result.has_value(); }));
  EXPECT_EQ(result->host_count, 2);
  EXPECT_THAT(result->pending_hosts, IsEmpty());
}

TEST_F(StreamingTest, CutOffHostIsFencedAtTheDeadline) {
  network.Isolate("switch-2");
  const Epoch epoch = Append({PutRule(kTenant, kRule, 1)});
  ASSERT_TRUE(WaitForCommit(1s));
  std::optional<Enforcement> result;
  replicator().hosts().CheckEnforcement(now(), epoch, true, [&](auto enforcement) { result = std::move(enforcement); });
  EXPECT_FALSE(RunUntil(lease::kEnforcementDeadline - 1ms, [&] { return result.has_value(); }));
  ASSERT_TRUE(RunUntil(1ms, [&] { return result.has_value(); }));
  EXPECT_THAT(result->pending_hosts, ElementsAre("host-2"));
  EXPECT_THAT(result->fenced_hosts, ElementsAre("host-2"));
  EXPECT_FALSE(switches[2]->CanAdmit(now()));
  EXPECT_FALSE(replicator().hosts().GetStatus(now(), "host-2").is_reachable);
  const replication::HostStatus status = replicator().hosts().GetStatus(now(), "host-1");
  EXPECT_TRUE(status.is_reachable);
  EXPECT_EQ(status.applied_epoch, epoch);
  EXPECT_EQ(status.connection_count, 42);
}

TEST_F(StreamingTest, QueriesReachTheirTargetsAndNameThoseThatDoNotAnswer) {
  const auto run_query = [&](replication::QueryTargets targets, const std::string& payload) {
    std::optional<QueryResult> result;
    replicator().hosts().SendQuery(now(), std::move(targets), payload, 300ms,
                                   [&](auto done) { result = std::move(done); });
    RunUntil(500ms, [&] { return result.has_value(); });
    return result.value();
  };
  EXPECT_THAT(run_query({.tenant = TenantId{kOtherTenant}}, "q").answers, ElementsAre(Pair("host-3", "answer to q")));
  EXPECT_EQ(run_query({}, std::string(500000, 'q')).answers.size(), 4);
  network.GetNode("switch-2").is_paused = true;
  const QueryResult result = run_query({.host_ids = {"host-1", "host-2", "unknown"}}, "q");
  EXPECT_THAT(result.answers, ElementsAre(Pair("host-1", "answer to q")));
  EXPECT_THAT(result.unanswered_hosts, ElementsAre("host-2", "unknown"));
}

TEST_F(StreamingTest, QueryIsRepeatedWhenItsSwitchChangesRelay) {
  network.GetNode(switches[1]->subscriber.GetRelayName()).is_paused = true;
  std::optional<QueryResult> result;
  replicator().hosts().SendQuery(now(), {.host_ids = {"host-1"}}, "q", 5s,
                                 [&](auto done) { result = std::move(done); });
  ASSERT_TRUE(RunUntil(6s, [&] { return result.has_value(); }));
  EXPECT_THAT(result->answers, ElementsAre(Pair("host-1", "answer to q")));
}

}  // namespace
}  // namespace epochwall::relay::testing
