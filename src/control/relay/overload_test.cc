// Relays whose event loops have long turns, as when they are short of CPU time.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kTenant = 1000;
constexpr uint64_t kNeighbour = 1001;
constexpr uint64_t kPort = 2000;

class SlowRelayTest : public VirtualCluster {
 protected:
  // Each of `names` handles its input once at the end, and the other nodes run throughout.
  void RunSlowTurn(Duration duration, const std::vector<std::string>& names) {
    for (const std::string& name : names) network.GetNode(name).is_paused = true;
    RunFor(duration);
    for (const std::string& name : names) network.GetNode(name).is_paused = false;
    RunFor(VirtualNetwork::kDelay);
  }

  void AddTenants(size_t host_count, size_t address_count) {
    std::vector<proto::ScopeDelta> deltas = {PutClusterVersion(policy::kClusterVersion),
                                             AddAddresses(kTenant, 0, address_count)};
    for (uint64_t host = 1; host <= host_count; ++host) {
      deltas.push_back(PutPort(kTenant, kPort + 2 * host, host));
      deltas.push_back(PutPort(kNeighbour, kPort + 2 * host + 1, host));
    }
    Append(deltas);
    ASSERT_TRUE(WaitForConvergence(5s));
  }

  // Of about `byte_count` bytes, but cheap to apply.
  void AppendEdit(size_t byte_count) {
    proto::ScopeDelta delta = AddAddresses(kTenant, 1'000'000 + etcd_log.size(), 1);
    delta.GetReflection()->MutableUnknownFields(&delta)->AddLengthDelimited(1000, std::string(byte_count, 'x'));
    Append({delta});
  }

  size_t CountFencedHosts(uint64_t tenant) const {
    return std::ranges::count_if(switches, [&](const auto& entry) {
      const policy::Store& store = entry.second->store;
      const Epoch epoch = std::min(store.applied_epoch(), store.FindScope(TenantId{tenant})->max_epoch());
      return !entry.second->leases.CanAdmit(now(), epoch);
    });
  }
};

TEST_F(SlowRelayTest, BurstOnEveryHostFencesNoTenant) {
  constexpr size_t kHostCount = 48;
  StartCluster(1, kHostCount, 2);
  AddTenants(kHostCount, 20'000);
  for (int turn = 0; turn < 80; ++turn) {
    AppendEdit(20'000);
    RunSlowTurn(100ms, {"relay-0"});
    ASSERT_EQ(CountFencedHosts(kTenant), 0) << "turn " << turn;
    ASSERT_EQ(CountFencedHosts(kNeighbour), 0) << "turn " << turn;
  }
  EXPECT_TRUE(RunUntil(1s, [&] {
    return std::ranges::all_of(switches, [&](const auto& entry) {
      return entry.second->position == replicator().head() && !entry.second->subscriber.HasLaggingTenant();
    });
  }));
}

TEST_F(SlowRelayTest, SlowLinkBehindTheLeafKeepsItsLag) {
  StartCluster(1, 2, 1);
  AddTenants(2, 60'000);
  network.GetNode("switch-1").is_behind_bottleneck = true;
  network.bottleneck_time_per_byte = 8us;
  RunFor(300ms);
  network.GetNode("relay-0").is_paused = true;
  AppendEdit(600'000);
  RunSlowTurn(300ms, {"relay-0"});
  for (int step = 0; step < 60; ++step) {
    Append({PutRule(kNeighbour, 3000, step)});
    RunFor(100ms);
    ASSERT_EQ(CountFencedHosts(kNeighbour), 0) << "step " << step;
  }
}

// Expected to fail: journal/bugs/overloaded-relay-lags-every-switch.md.
TEST_F(SlowRelayTest, KnownIssueLeafStaysWithItsUpstreamWhileAllRelaysHaveLongTurns) {
  StartCluster(3, 4, 1);
  RunFor(2 * lease::kRebalanceInterval);
  const std::string upstream = leaves["leaf-0"]->GetUpstreamName();
  for (int turn = 0; turn < 2; ++turn) RunSlowTurn(75ms, {"relay-0", "relay-1", "relay-2"});
  bool has_moved = false;
  for (int turn = 0; turn < 10; ++turn) {
    for (const proto::Relay& relay : configured_relays) {
      RunSlowTurn(250ms, {relay.name()});
      has_moved |= leaves["leaf-0"]->GetUpstreamName() != upstream;
    }
  }
  EXPECT_TRUE(CanAllAdmit());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_moved), "has_moved");
}

TEST_F(SlowRelayTest, SwitchesLeaveALeafThatReachesOnlyASlowRelayWithoutALease) {
  StartCluster(3, 4, 1);
  RunFor(2 * lease::kRebalanceInterval);
  const std::string upstream = leaves["leaf-0"]->GetUpstreamName();
  for (const std::string name : {"relay-0", "relay-1", "relay-2", "controller"}) {
    if (name == upstream) continue;
    network.Cut(upstream, name);
    network.Cut("leaf-0", name);
  }
  for (int turn = 0; turn < 60; ++turn) RunSlowTurn(80ms, {upstream});
  EXPECT_TRUE(CanAllAdmit());
}

TEST_F(SlowRelayTest, LeafLeavesASlowRelayThatDoesNotHearIt) {
  StartCluster(3, 4, 1);
  RunFor(2 * lease::kRebalanceInterval);
  const std::string upstream = leaves["leaf-0"]->GetUpstreamName();
  for (int turn = 0; turn < 4; ++turn) RunSlowTurn(80ms, {upstream});
  network.CutOneWay("leaf-0", upstream);
  for (int turn = 0; turn < 4; ++turn) {
    RunSlowTurn(80ms, {upstream});
    RunFor(300ms);
  }
  EXPECT_NE(leaves["leaf-0"]->GetUpstreamName(), upstream);
  EXPECT_TRUE(CanAllAdmit());
}

TEST_F(SlowRelayTest, LeafLeavesAnOverloadedRelayThatHasNoLease) {
  StartCluster(3, 4, 1);
  RunFor(2 * lease::kRebalanceInterval);
  const std::string upstream = leaves["leaf-0"]->GetUpstreamName();
  const std::vector<std::string> names = {"relay-0", "relay-1", "relay-2"};
  for (int turn = 0; turn < 4; ++turn) RunSlowTurn(55ms, names);
  network.Cut(upstream, "controller");
  for (const std::string& name : names) network.Cut(upstream, name);
  for (int turn = 0; turn < 60; ++turn) {
    RunSlowTurn(55ms, names);
    ASSERT_TRUE(CanAllAdmit()) << "turn " << turn;
  }
}

// The parameter is the log's record count. With the shorter log a restarted relay needs a snapshot.
class RelayRestartTest : public SlowRelayTest, public ::testing::WithParamInterface<size_t> {};

TEST_P(RelayRestartTest, CopyFromSlowRelaysIsHedgedAtTheController) {
  log_limits.record_count = GetParam();
  StartCluster(3, 1);
  for (uint64_t index = 0; index < 16; ++index) Append({AddAddresses(kTenant, index * 20'000, 20'000)});
  ASSERT_TRUE(WaitForCommit(1s));
  StartRelay("relay-0");
  const std::vector<std::string> slow_relays = {"relay-1", "relay-2"};
  for (int turn = 0; turn < 3; ++turn) RunSlowTurn(100ms, {"relay-1", "relay-2", "controller"});
  ASSERT_LT(relays["relay-0"]->head().epoch, replicator().head().epoch);
  for (int turn = 0; turn < 8; ++turn) RunSlowTurn(100ms, slow_relays);
  EXPECT_EQ(relays["relay-0"]->head(), replicator().head());
}

INSTANTIATE_TEST_SUITE_P(RecordCounts, RelayRestartTest, ::testing::Values(4, 1000));

}  // namespace
}  // namespace epochwall::relay::testing
