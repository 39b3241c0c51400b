// Relays that still answer but cannot do all of their work, and what the controller then reports of the hosts.
#include <gmock/gmock.h>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kTenant = 1000;
constexpr uint64_t kLargeTenant = 1010;
constexpr uint64_t kPort = 2000;
constexpr uint64_t kRule = 3000;

// The parameter is the number of leaves.
class PartialFailureTest : public VirtualCluster, public ::testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    StartCluster(3, 2, GetParam());
    Append({PutPort(kTenant, kPort, 1)});
    ASSERT_TRUE(RunWithoutLapse(3 * lease::kRebalanceInterval));
  }

  std::string GetServingRelay() {
    const std::string name = switches[1]->subscriber.GetRelayName();
    return leaves.contains(name) ? leaves[name]->GetUpstreamName() : name;
  }

  // Leaves relay-3 to relay-5, and a log whose replay takes many answers while it names relay-0 to relay-2.
  void ReplaceAllRelays() {
    Append({PutRelaySet(configured_relays)});
    for (int step = 0; step < 20; ++step) Append({AddAddresses(kLargeTenant, 0, 30'000)});
    for (size_t step = 1; step <= 6; ++step) {
      configured_relays = MakeRelays(step / 2, 3 + step % 2);
      if (step % 2 == 1) StartRelay(configured_relays.back().name());
      Append({PutRelaySet(configured_relays)});
      RunFor(2s);
      if (step % 2 == 0) StopRelay(MakeRelay(step / 2 - 1).name());
    }
  }

  replication::HostStatus GetHostStatus() { return replicator().hosts().GetStatus(now(), "host-1"); }
};
using DirectPartialFailureTest = PartialFailureTest;
using LeafPartialFailureTest = PartialFailureTest;

INSTANTIATE_TEST_SUITE_P(Leaves, PartialFailureTest, ::testing::Values(0, 1));
INSTANTIATE_TEST_SUITE_P(Leaves, DirectPartialFailureTest, ::testing::Values(0));
INSTANTIATE_TEST_SUITE_P(Leaves, LeafPartialFailureTest, ::testing::Values(1));

TEST_P(LeafPartialFailureTest, LeafKeepsItsRelaysWhileTheyReplayAnOldRelaySet) {
  ReplaceAllRelays();
  for (const proto::Relay& relay : configured_relays) {
    StartRelay(relay.name());
    network.GetNode(relay.name()).cost_per_received_byte = 150ns;
  }
  StartLeaf("leaf-0");
  RunFor(5s);
  ASSERT_TRUE(AreRelaysRecovered());
  EXPECT_EQ(leaves["leaf-0"]->DescribeProblem(now()), "");
}

TEST_P(DirectPartialFailureTest, RelayReplaysAnOldRelaySetWithoutAController) {
  ReplaceAllRelays();
  StopController();
  StartRelay("relay-3");
  EXPECT_TRUE(RunUntil(3s, [&] { return relays["relay-3"]->head() == replicator().head(); }));
}

TEST_P(PartialFailureTest, SwitchLeavesARelayWithoutControllerAndReturnsLater) {
  const std::string relay = GetServingRelay();
  network.Cut(relay, "controller");
  const Epoch epoch = Append({PutRule(kTenant, kRule, 1)});
  EXPECT_TRUE(RunWithoutLapse(lease::kEnforcementDeadline));
  EXPECT_EQ(GetHostStatus().applied_epoch, epoch);
  EXPECT_FALSE(RunUntil(15s, [&] { return !GetHostStatus().is_reachable; }));
  EXPECT_THAT(relays[relay]->DescribeProblem(now()), ::testing::HasSubstr("controller"));
  network.Heal();
  EXPECT_TRUE(RunWithoutLapse(3 * lease::kRebalanceInterval));
  EXPECT_EQ(GetServingRelay(), relay);
}

TEST_P(DirectPartialFailureTest, RelayWithoutControllerServesASwitchThatReachesNoOther) {
  const std::string serving_relay = GetServingRelay();
  for (const auto& [name, relay] : relays) network.Cut(name, name == serving_relay ? "controller" : "switch-1");
  RunFor(3s);
  Append({PutRule(kTenant, kRule, 1)});
  EXPECT_TRUE(RunWithoutLapse(5s));
  EXPECT_TRUE(HasConverged());
}

TEST_P(PartialFailureTest, ControllerReachesASwitchThroughAProxyForItsOnlyRelay) {
  const std::string serving_relay = GetServingRelay();
  const std::string client = GetParam() == 0 ? "switch-1" : "leaf-0";
  for (const auto& [name, relay] : relays) {
    network.Cut(name, name == serving_relay ? "controller" : client);
    if (name != serving_relay) network.Cut(name, "switch-1");
  }
  const Epoch epoch = Append({PutRule(kTenant, kRule, 1)});
  ASSERT_TRUE(WaitForCommit(1s));
  std::optional<replication::Enforcement> enforcement;
  replicator().hosts().CheckEnforcement(now(), epoch, true, [&](auto result) { enforcement = std::move(result); });
  EXPECT_FALSE(RunUntil(5s, [&] { return !GetHostStatus().is_reachable; }));
  ASSERT_TRUE(enforcement);
  EXPECT_THAT(enforcement->pending_hosts, ::testing::IsEmpty());
  EXPECT_EQ(GetHostStatus().relay_name, serving_relay);
  EXPECT_EQ(switches[1]->committed_epoch, epoch);

  // Both the query and its answer are larger than a window of fragments.
  const std::string payload(1'000'000, 'q');
  std::optional<replication::QueryResult> result;
  replicator().hosts().SendQuery(now(), {.host_ids = {"host-1"}}, payload, 2s,
                                 [&](auto answers) { result = std::move(answers); });
  ASSERT_TRUE(RunUntil(3s, [&] { return result.has_value(); }));
  EXPECT_TRUE(result->answers["host-1"] == "answer to " + payload);

  switches[1]->subscriber.RequestPlacement({});
  RunFor(20ms);
  EXPECT_EQ(replicator().placement_queue().TakeRequests(now(), 10).size(), 1);
}

TEST_P(PartialFailureTest, ControllerOutageMovesNoSwitch) {
  const std::string relay = GetServingRelay();
  const auto has_moved = [&] { return GetServingRelay() != relay || !relays[relay]->DescribeProblem(now()).empty(); };
  StopController();
  EXPECT_FALSE(RunUntil(3s, has_moved));
  StartController();
  network.Cut(relay, "controller");  // The other relays hear the new controller first.
  EXPECT_FALSE(RunUntil(400ms, has_moved));
  network.Heal();
  EXPECT_FALSE(RunUntil(3s, has_moved));
}

TEST_P(DirectPartialFailureTest, PreloadingSwitchLeavesARelayWithoutLeases) {
  const std::string serving_relay = GetServingRelay();
  for (const auto& [name, relay] : relays) {  // Without a standby link, only the grants show the failure.
    if (name != serving_relay) network.Cut("switch-1", name);
  }
  RunFor(3 * lease::kStandbyKeepaliveInterval);
  network.GetNode("switch-1").is_behind_bottleneck = true;
  network.bottleneck_time_per_byte = 600ns;
  Append({PutPort(kLargeTenant, kPort + 1, 1), AddAddresses(kLargeTenant, 0, 600'000)});
  const auto isolate_relay = [&] {
    for (const char* name : {"controller", "relay-0", "relay-1", "relay-2"}) network.Cut(serving_relay, name);
  };
  RunFor(200ms);
  isolate_relay();
  RunFor(100ms);
  network.Heal();
  isolate_relay();
  EXPECT_TRUE(RunWithoutLapse(6s));
  EXPECT_TRUE(HasConverged());
}

TEST_P(DirectPartialFailureTest, LargeUpdateArrivesAlthoughItDelaysEveryRelaysGrants) {
  network.GetNode("switch-1").is_behind_bottleneck = true;
  network.bottleneck_time_per_byte = 5500ns;  // One fragment takes just under kFailoverTimeout.
  network.has_queue_per_sender = true;
  Append({AddAddresses(kTenant, 0, 150'000)});
  EXPECT_TRUE(WaitForConvergence(20s));
}

TEST_P(DirectPartialFailureTest, DelayedReportsReplaceNoNewerOne) {
  for (uint32_t round = 0; round < 4; ++round) {
    const std::string relay = GetServingRelay();
    network.Cut(relay, "switch-1");
    RunFor(1s);
    if (round >= 2) StartSwitch(1, /*keeps_cache=*/true);
    const Epoch epoch = Append({PutRule(kTenant, kRule, round)});
    RunFor(2s + round * lease::kQuorumLeaseInterval);
    ASSERT_EQ(GetHostStatus().applied_epoch, epoch);
    // The relay starts a round between the old renewals and the end of their link.
    network.delays_closes = true;
    network.Heal();
    EXPECT_FALSE(RunUntil(400ms, [&] { return GetHostStatus().applied_epoch != epoch; })) << round;
    network.delays_closes = false;
    RunFor(3 * lease::kRebalanceInterval);
  }
}

TEST_P(DirectPartialFailureTest, PreloadingHostIsFencedOnlyOnceItIsCutOff) {
  switches[1]->is_preload_slow = true;
  const Epoch epoch = Append({PutPort(kLargeTenant, kPort + 1, 1), AddAddresses(kLargeTenant, 0, 5000)});
  ASSERT_TRUE(WaitForCommit(1s));
  std::optional<replication::Enforcement> result;
  const auto check_enforcement = [&](bool waits) {
    result.reset();
    replicator().hosts().CheckEnforcement(now(), epoch, waits,
                                          [&](auto enforcement) { result = std::move(enforcement); });
  };
  const auto has_result = [&] { return result.has_value(); };
  check_enforcement(true);
  EXPECT_FALSE(RunUntil(5s, has_result));
  ASSERT_TRUE(RunUntil(10s, has_result));
  EXPECT_THAT(result->pending_hosts, ::testing::ElementsAre("host-1"));
  EXPECT_THAT(result->fenced_hosts, ::testing::IsEmpty());

  check_enforcement(true);
  network.Isolate("switch-1");
  ASSERT_TRUE(RunUntil(3s, has_result));
  EXPECT_THAT(result->fenced_hosts, ::testing::ElementsAre("host-1"));
  EXPECT_FALSE(switches[1]->CanAdmit(now()));
}

}  // namespace
}  // namespace epochwall::relay::testing
