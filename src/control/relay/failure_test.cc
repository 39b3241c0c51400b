// Commits and leases while relays and controllers fail, and while the relay set changes.
#include <gmock/gmock.h>

#include <random>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

using ::testing::HasSubstr;

constexpr uint64_t kTenant = 1000;
constexpr uint64_t kRule = 3000;
constexpr size_t kHostCount = 12;

class FailureTest : public VirtualCluster {
 protected:
  void SetUp() override {
    log_limits.record_count = 50;
    StartCluster(3, kHostCount);
    for (size_t host = 1; host <= kHostCount; ++host) Append({PutPort(kTenant, 2000 + host, host)});
    ASSERT_TRUE(WaitForConvergence(1s));
  }

  Epoch AppendEdit() { return Append({PutRule(kTenant, kRule, ++priority_)}); }

  // Returns whether no lease lapsed and every edit committed within 100 ms.
  bool RunEdits(Duration duration) {
    for (const Instant end = now() + duration; now() < end;) {
      const Epoch epoch = AppendEdit();
      if (!RunWithoutLapse(100ms) || replicator().committed_epoch() < epoch) return false;
    }
    return true;
  }

  void ChangeRelaySet(const std::vector<proto::Relay>& relay_set) {
    ASSERT_EQ(replicator().CheckRelaySetChange(now(), relay_set), "");
    Append({PutRelaySet(relay_set)});
  }

 private:
  uint32_t priority_ = 0;
};

TEST_F(FailureTest, KilledRelayIsReplacedAtOnceAndRegainsItsSwitches) {
  const size_t switch_count = CountSwitchesOn("relay-0");
  ASSERT_GT(switch_count, 0);
  StopRelay("relay-0");
  AppendEdit();
  EXPECT_TRUE(WaitForConvergence(5ms));
  EXPECT_TRUE(RunEdits(6s));  // Longer than the log, so the relay needs a snapshot.
  StartRelay("relay-0");
  EXPECT_TRUE(RunEdits(2 * lease::kRebalanceInterval));
  EXPECT_EQ(CountSwitchesOn("relay-0"), switch_count);
  EXPECT_TRUE(WaitForConvergence(1s));
}

TEST_F(FailureTest, PausedRelayCausesNoLapse) {
  network.GetNode("relay-0").is_paused = true;
  AppendEdit();
  EXPECT_TRUE(WaitForConvergence(lease::kFailoverTimeout + 10ms));
  EXPECT_TRUE(RunEdits(3s));
  network.GetNode("relay-0").is_paused = false;
  EXPECT_TRUE(RunEdits(8s));
  EXPECT_GT(CountSwitchesOn("relay-0"), 0);
}

// The delayed renewals make every link seem slow for some time afterwards.
TEST_F(FailureTest, RelayThatFailsJustAfterADelayOfItsSwitchCausesNoLapse) {
  VirtualNetwork::Node& node = network.GetNode("switch-1");
  for (Duration interval = 100ms; interval < 1s; interval += 100ms) {
    node.added_delay = 600ms;
    RunFor(10s);
    node.added_delay = 0s;
    RunFor(1200ms + interval);
    network.Cut("switch-1", switches.at(1)->subscriber.GetRelayName());
    EXPECT_TRUE(RunEdits(3s)) << ToMilliseconds(interval);
    network.Heal();
    RunFor(3s);
  }
}

TEST_F(FailureTest, PausedSwitchKeepsItsRelay) {
  VirtualNetwork::Node& node = network.GetNode("switch-1");
  // Once the standby link has opened, its next message is not due during this test.
  ASSERT_TRUE(RunUntil(3s, [&, count = node.opened_link_count] { return node.opened_link_count > count; }));
  RunFor(lease::kRenewalInterval / 2);
  node.is_paused = true;
  RunFor(1s);
  node.is_paused = false;
  const size_t message_count = node.sent_message_count;
  RunFor(100ms);
  EXPECT_EQ(node.sent_message_count, message_count + 1);
}

// The parameter says whether the resumed switch runs its timers before it reads the grant.
class PausedRenewalTest : public FailureTest, public ::testing::WithParamInterface<bool> {};

TEST_P(PausedRenewalTest, SwitchKeepsItsRelay) {
  VirtualNetwork::Node& node = network.GetNode("switch-1");
  ASSERT_TRUE(RunUntil(3s, [&, count = node.opened_link_count] { return node.opened_link_count > count; }));
  node.is_paused = true;  // The standby link opens in the step that sends a renewal.
  RunFor(1s);
  const size_t message_count = node.sent_message_count;
  if (GetParam()) network.Isolate("switch-1");
  node.is_paused = false;
  network.Step();
  network.Heal();
  RunFor(100ms);
  EXPECT_EQ(node.sent_message_count, message_count + 1);
}

INSTANTIATE_TEST_SUITE_P(EventOrders, PausedRenewalTest, ::testing::Bool());

TEST_F(FailureTest, SwitchThatIsAlwaysLateLeavesASilentRelay) {
  ASSERT_GT(CountSwitchesOn("relay-0"), 0);
  network.GetNode("relay-0").is_paused = true;
  for (int step = 0; step < 8; ++step) {
    const bool is_paused = step % 2 == 0;
    for (size_t host = 1; host <= kHostCount; ++host)
      network.GetNode(fmt::format("switch-{}", host)).is_paused = is_paused;
    RunFor(is_paused ? 500ms : 10ms);
  }
  EXPECT_EQ(CountSwitchesOn("relay-0"), 0);
}

TEST_F(FailureTest, RefusedAttemptsDoNotSlowTheSearchForARelay) {
  for (const char* name : {"relay-0", "relay-1", "relay-2"}) StopRelay(name);
  RunFor(3s);
  for (const char* name : {"relay-0", "relay-1", "relay-2"}) StartRelay(name);
  network.GetNode("relay-1").is_paused = network.GetNode("relay-2").is_paused = true;
  EXPECT_TRUE(RunUntil(2 * lease::kFailoverTimeout + 2 * lease::kRenewalInterval, [&] { return CanAllAdmit(); }));
}

TEST_F(FailureTest, SwitchesLeaveARelayThatHasLostItsQuorumLeases) {
  for (const char* other : {"controller", "relay-1", "relay-2"}) network.Cut("relay-0", other);
  EXPECT_TRUE(RunEdits(8s));
  EXPECT_EQ(CountSwitchesOn("relay-0"), 0);
  EXPECT_THAT(relays["relay-0"]->DescribeProblem(now()), HasSubstr("no lease"));
}

TEST_F(FailureTest, RelayCutOffFromTheControllerFollowsTheOthers) {
  network.Cut("relay-0", "controller");
  EXPECT_TRUE(RunEdits(3s));
  AppendEdit();
  EXPECT_TRUE(RunUntil(lease::kQuorumLeaseInterval + 20ms,
                       [&] { return relays["relay-0"]->head() == replicator().head() && HasConverged(); }));
  EXPECT_EQ(CountSwitchesOn("relay-0"), 0);
}

TEST_F(FailureTest, RelaysServeRestartedSwitchesWithoutAController) {
  StopController();
  EXPECT_TRUE(RunWithoutLapse(60s));
  StartRelay("relay-0");
  EXPECT_TRUE(RunWithoutLapse(1s));
  EXPECT_FALSE(relays["relay-0"]->IsRecovered());
  EXPECT_EQ(relays["relay-0"]->DescribeProblem(now()), "");
  for (size_t number = 1; number <= kHostCount; ++number) StartSwitch(number);
  EXPECT_TRUE(RunUntil(20ms, [&] { return HasConverged() && CanAllAdmit(); }));
}

TEST_F(FailureTest, OneRelayGrantsFromWriteBasedLeasesWhileEditsWait) {
  const size_t lease_write_count = controller->lease_write_count;
  RunFor(1s);
  EXPECT_EQ(controller->lease_write_count, lease_write_count);
  StopRelay("relay-1");
  StopRelay("relay-2");
  const Epoch epoch = AppendEdit();
  EXPECT_TRUE(RunWithoutLapse(5s));
  EXPECT_LT(replicator().committed_epoch(), epoch);
  EXPECT_THAT(replicator().DescribeProblem(now()), HasSubstr("only 1 of 3"));
  StartRelay("relay-1");
  EXPECT_TRUE(WaitForCommit(300ms));
}

TEST_F(FailureTest, RestartedRelayDoesNotVoteForAnEpochThatItForgot) {
  network.Cut("relay-2", "controller");
  network.Cut("relay-2", "relay-1");
  network.Cut("relay-2", "relay-0");
  AppendEdit();
  ASSERT_TRUE(WaitForCommit(10ms));
  network.Heal();
  network.Isolate("controller");
  network.Isolate("relay-1");
  StartRelay("relay-0");
  RunFor(4s);  // The fixture checks that relays 0 and 2 grant no lease for the older epoch.
  for (const auto& [number, node] : switches) EXPECT_FALSE(node->CanAdmit(now()));
  network.Heal();
  EXPECT_TRUE(RunUntil(1s, [&] { return HasConverged() && CanAllAdmit(); }));
}

TEST_F(FailureTest, SwitchWithAnUncommittedEpochGetsLeasesFromRelaysBehindIt) {
  for (const char* relay : {"relay-1", "relay-2"}) network.Cut("controller", relay);
  AppendEdit();
  RunFor(2 * VirtualNetwork::kDelay);
  StopRelay("relay-0");
  EXPECT_TRUE(RunWithoutLapse(5s));
  EXPECT_LT(relays["relay-1"]->head().epoch, replicator().head().epoch);
  network.Heal();
  EXPECT_TRUE(RunEdits(1s));
  EXPECT_TRUE(WaitForConvergence(1s));
}

TEST_F(FailureTest, ControllerRecoversRecordsThatEtcdLost) {
  AppendEdit();
  const Epoch epoch = AppendEdit();
  ASSERT_TRUE(WaitForCommit(1s));
  etcd_log.resize(etcd_log.size() - 2);
  StartController();
  RunFor(20ms);
  EXPECT_FALSE(replicator().CanWrite());
  EXPECT_EQ(controller->commit_count, 0);
  ASSERT_EQ(controller->missing_records.size(), 2);
  replicator().Append(now(), controller->missing_records);
  EXPECT_TRUE(RunUntil(lease::kQuorumLeaseInterval, [&] { return replicator().CanWrite(); }));
  EXPECT_EQ(replicator().committed_epoch(), epoch);
}

TEST_F(FailureTest, ControllerDoesNotWriteIfEtcdLostMoreThanTheRelaysKeep) {
  for (size_t count = 0; count <= log_limits.record_count; ++count) AppendEdit();
  ASSERT_TRUE(WaitForCommit(1s));
  etcd_log.resize(etcd_log.size() - log_limits.record_count - 1);
  StartController();
  EXPECT_TRUE(RunWithoutLapse(3s));
  EXPECT_FALSE(replicator().CanWrite());
  EXPECT_THAT(replicator().DescribeProblem(now()), HasSubstr("until etcd is restored"));
}

TEST_F(FailureTest, ControllerWithADivergedLogDoesNotWrite) {
  AppendEdit();
  AppendEdit();
  ASSERT_TRUE(WaitForCommit(1s));
  etcd_log.resize(etcd_log.size() - 2);
  for (int extra_count = 1; extra_count <= 3; ++extra_count) {  // Behind the relays, level with them, and ahead.
    etcd_log.push_back(replication::SealRecord(etcd_log.back().position, {}));
    StartController();
    RunFor(500ms);
    EXPECT_FALSE(replicator().CanWrite());
    EXPECT_THAT(replicator().DescribeProblem(now()), HasSubstr("diverged"));
  }
}

TEST_F(FailureTest, RaisedGenerationReplacesThePolicyEverywhere) {
  policy::Deltas snapshots;
  for (const ScopeId scope : replicator().store().ListScopes())
    *snapshots.Add() = replicator().store().ExportScope(scope);
  AppendEdit();  // Lost by the restore.
  ASSERT_TRUE(WaitForConvergence(1s));
  replicator().Reset(now(), {Epoch{1} << kGenerationShift, "restored"}, snapshots);
  EXPECT_TRUE(WaitForConvergence(500ms));
  EXPECT_TRUE(RunEdits(3s));
}

TEST_F(FailureTest, WholeRelaySetIsReplacedOneAtATime) {
  for (size_t first = 0; first < 3; ++first) {
    configured_relays = MakeRelays(first, 4);
    StartRelay(configured_relays.back().name());
    ChangeRelaySet(configured_relays);
    EXPECT_THAT(replicator().CheckRelaySetChange(now(), MakeRelays(first + 1, 3)), HasSubstr("not committed"));
    ASSERT_TRUE(RunEdits(500ms));
    ChangeRelaySet(MakeRelays(first + 1, 3));
    ASSERT_TRUE(RunEdits(500ms));
    EXPECT_EQ(CountSwitchesOn(MakeRelay(first).name()), 0);
    StopRelay(MakeRelay(first).name());
  }
  StopController();
  EXPECT_TRUE(RunWithoutLapse(5s));
  EXPECT_THAT(replicator().CheckRelaySetChange(now(), MakeRelays(4, 3)), HasSubstr("one relay at a time"));
}

TEST_F(FailureTest, MajorityOfAnOldRelaySetMakesNoQuorumLease) {
  // Relay 0 misses every change, and relay 1, once removed, misses the later ones. Together they are two of three.
  for (const char* other : {"controller", "relay-1", "relay-2", "relay-3", "relay-4"}) network.Cut("relay-0", other);
  configured_relays = MakeRelays(0, 4);
  StartRelay("relay-3");
  for (const auto& relay_set : {MakeRelays(0, 4), MakeRelays(1, 3), MakeRelays(2, 2)}) {
    ChangeRelaySet(relay_set);
    ASSERT_TRUE(WaitForCommit(1s));
  }
  network.Heal();
  for (const char* old : {"relay-0", "relay-1"}) {
    for (const char* other : {"controller", "relay-2", "relay-3"}) network.Cut(old, other);
  }
  AppendEdit();
  ASSERT_TRUE(WaitForCommit(1s));
  RunFor(3s);
  EXPECT_THAT(relays["relay-0"]->DescribeProblem(now()), HasSubstr("no lease"));
  EXPECT_THAT(relays["relay-1"]->DescribeProblem(now()), HasSubstr("no lease"));
}

TEST_F(FailureTest, AddressOfARelayCannotChangeInOneStep) {
  std::vector<proto::Relay> relay_set = configured_relays;
  relay_set[0].set_address("127.0.0.2:7000");
  EXPECT_THAT(replicator().CheckRelaySetChange(now(), relay_set), HasSubstr("remove the relay and then add it"));
}

TEST_F(FailureTest, RelaySetWithoutAReachableMajorityIsRefused) {
  EXPECT_FALSE(replicator().ProbeAddedRelay(now(), MakeRelays(0, 4)));
  network.Isolate("relay-1");
  RunFor(2s);
  EXPECT_THAT(replicator().CheckRelaySetChange(now(), MakeRelays(1, 2)), HasSubstr("reach relay-1"));
  EXPECT_EQ(replicator().CheckRelaySetChange(now(), {MakeRelay(0), MakeRelay(2)}), "");

  configured_relays = MakeRelays(0, 4);
  const auto has_probed = [&] { return !replicator().ProbeAddedRelay(now(), configured_relays); };
  ASSERT_TRUE(RunUntil(3s, has_probed));
  EXPECT_THAT(replicator().CheckRelaySetChange(now(), configured_relays), HasSubstr("reach relay-1, relay-3"));
  StartRelay("relay-3");
  RunFor(3s);
  ASSERT_TRUE(RunUntil(100ms, has_probed));
  ChangeRelaySet(configured_relays);
  EXPECT_TRUE(WaitForCommit(1s));
}

TEST_F(FailureTest, RemovedRelayDoesNotVoteForItsSuccessorOfTheSameName) {
  for (const char* other : {"controller", "relay-1", "relay-2"}) network.Cut("relay-0", other);
  ChangeRelaySet(MakeRelays(1, 2));
  ASSERT_TRUE(WaitForCommit(1s));
  configured_relays[0].set_address("127.0.0.2:7000");
  network.nodes_by_address[configured_relays[0].address()] = "successor";
  VirtualNetwork::Node& node = network.GetNode("successor", "relay");
  Relay successor({"cluster", "relay-0", configured_relays, ++seed}, node);
  node.SetEndpoint(&successor);
  ChangeRelaySet(configured_relays);
  RunFor(1s);
  // The removed process and relay 1 have two of the three names, while the successor and relay 2 commit.
  network.Heal();
  for (const char* old : {"relay-0", "relay-1"}) {
    for (const char* other : {"controller", "relay-2", "successor"}) network.Cut(old, other);
  }
  AppendEdit();
  ASSERT_TRUE(WaitForCommit(1s));
  RunFor(3s);
  EXPECT_THAT(relays["relay-0"]->DescribeProblem(now()), HasSubstr("no lease"));
  node.SetEndpoint(nullptr);
}

TEST_F(FailureTest, SwitchThatWasDownWhileEveryRelayWasReplacedUsesItsConfiguration) {
  ChangeRelaySet(configured_relays);
  ASSERT_TRUE(WaitForConvergence(1s));
  network.GetNode("switch-1").SetEndpoint(nullptr);
  for (size_t first = 0; first < 3; ++first) {
    configured_relays = MakeRelays(first, 4);
    StartRelay(configured_relays.back().name());
    for (const auto& relay_set : {MakeRelays(first, 4), MakeRelays(first + 1, 3)}) {
      ChangeRelaySet(relay_set);
      RunFor(500ms);
    }
    StopRelay(MakeRelay(first).name());
  }
  configured_relays = MakeRelays(3, 3);
  StartSwitch(1, true);
  EXPECT_TRUE(RunUntil(1s, [&] { return HasConverged() && CanAllAdmit(); }));
}

TEST_F(FailureTest, SwitchesFollowTheLastRelayAlthoughItsQuorumLeasesAreSlow) {
  controller->write_latency = 550ms;
  network.GetNode("relay-1").is_paused = network.GetNode("relay-2").is_paused = true;
  RunFor(3s);
  AppendEdit();
  RunFor(3s);
  EXPECT_TRUE(HasConverged());
  EXPECT_TRUE(RunWithoutLapse(5s));
}

TEST_F(FailureTest, RandomFaultsAndEditsEndInTheControllersPolicy) {
  std::mt19937_64 random(7);
  const auto choose_relay = [&] { return MakeRelay(random() % 3).name(); };
  const auto choose_host = [&] { return 1 + random() % kHostCount; };
  for (int round = 0; round < 30; ++round) {
    network.Cut(choose_relay(), random() % 2 == 0 ? "controller" : choose_relay());
    network.Cut(choose_relay(), "switch-" + std::to_string(choose_host()));
    for (int step = 0; step < 100; ++step) {
      const uint64_t index = random() % 4;
      const uint64_t tenant = kTenant + 1 + index;
      const uint64_t port = 5000 + index * 10 + random() % 3;
      const std::array edits = {PutPort(tenant, port, choose_host()), DeletePort(tenant, port),
                                PutRule(tenant, kRule + 1 + index, step, random() % 2 * 900),
                                AddAddresses(900, random() % 1000, 3)};
      Append({round + step == 0 ? edits.back() : edits[random() % edits.size()]});
      if (random() % 100 == 0) StartRelay(choose_relay());
      if (random() % 30 == 0) StartSwitch(choose_host(), random() % 2 == 0);
      if (random() % 200 == 0) StartController();
      RunFor(random() % 30 * 1ms);
    }
    network.Heal();
    ASSERT_TRUE(RunUntil(1500ms, [&] { return HasConverged() && CanAllAdmit(); })) << "round " << round;
  }
}

// A network on which no connection attempt is ever answered.
struct PartitionedTransport final : replication::LinkTransport {
  replication::LinkId Connect(const proto::Relay& relay) override {
    relay_names.push_back(relay.name());
    return replication::LinkId{relay_names.size()};
  }
  void Send(replication::LinkId /*link*/, std::string_view /*message*/) override {}
  void Close(replication::LinkId /*link*/) override {}

  std::vector<std::string> relay_names;  // One for each attempt.
};

TEST(ReconnectTest, AttemptsDuringAPartitionAreSpreadOverTimeAndRelays) {
  constexpr size_t kRelayCount = 9;
  // The longer interval is that of a switch that is short of CPU time.
  for (const Duration interval : {lease::kFailoverTimeout, 2 * lease::kFailoverTimeout}) {
    PartitionedTransport transport;
    FakeSwitch node({"cluster", "host-1", MakeRelays(0, kRelayCount), 1}, transport);
    Instant now(100s);
    for (int round = 0; round < 2; ++round, now += interval) node.subscriber.Poll(now);
    ASSERT_EQ(transport.relay_names.size(), kRelayCount);

    for (int round = 0; round < 60; ++round, now += interval) {
      const size_t previous_count = transport.relay_names.size();
      node.subscriber.Poll(now);
      EXPECT_THAT(transport.relay_names.size() - previous_count,
                  ::testing::AllOf(::testing::Ge(round < 5 ? 0 : 1), ::testing::Le(2)));
    }
    for (const proto::Relay& relay : MakeRelays(0, kRelayCount)) {
      EXPECT_GE(std::ranges::count(transport.relay_names, relay.name()), 10) << relay.name();
    }
  }
}

class BalanceTest : public VirtualCluster {};

TEST_F(BalanceTest, SwitchesFindTheOnlyWorkingRelayOfFiveWithinALease) {
  StartCluster(5, 40);
  for (const char* name : {"relay-0", "relay-1", "relay-2", "relay-3"}) network.GetNode(name).is_paused = true;
  Append({PutPort(kTenant, 2000, 1)});
  EXPECT_TRUE(RunWithoutLapse(3s));
  EXPECT_EQ(CountSwitchesOn("relay-4"), 40);
}

TEST_F(BalanceTest, SwitchesSpreadEvenlyAlsoWhileARelayIsDown) {
  StartCluster(5, 300);
  for (const auto& [name, relay] : relays) EXPECT_NEAR(CountSwitchesOn(name), 60, 20);
  StopRelay("relay-0");
  RunFor(100ms);
  for (const auto& [name, relay] : relays) EXPECT_NEAR(CountSwitchesOn(name), 75, 20);
}

}  // namespace
}  // namespace epochwall::relay::testing
