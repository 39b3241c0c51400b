// Switches and a leaf whose links to every relay are slow. The jitter stands for losses that datagrams repair.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

using ::testing::HasSubstr;

constexpr uint64_t kTenant = 1000;
constexpr size_t kHostCount = 6;

// The parameters are the number of leaves and the longest round trip in milliseconds.
class SlowMachineTest : public VirtualCluster, public ::testing::WithParamInterface<std::tuple<size_t, int>> {
 protected:
  void SetUp() override {
    StartCluster(3, kHostCount, std::get<0>(GetParam()));
    for (size_t host = 1; host <= kHostCount; ++host) Append({PutPort(kTenant, 2000 + host, host)});
    ASSERT_TRUE(RunWithoutLapse(3 * lease::kRebalanceInterval));
  }

  void SlowDown(const std::string& name) {
    network.GetNode(name).added_delay = std::get<1>(GetParam()) * 1ms / 2;
    network.GetNode(name).max_jitter = network.GetNode(name).added_delay / 2;
  }

  void SlowDownMachine() {
    for (const auto& [number, node] : switches) SlowDown("switch-" + std::to_string(number));
    for (const auto& [name, leaf] : leaves) SlowDown(name);
  }

  std::vector<std::string> ListServingRelays() const {
    std::vector<std::string> names;
    names.reserve(switches.size() + leaves.size());
    for (const auto& [number, node] : switches) names.push_back(node->subscriber.GetRelayName());
    for (const auto& [name, leaf] : leaves) names.push_back(leaf->GetUpstreamName());
    return names;
  }

  // Fails unless `check` holds throughout.
  void RunWithEdits(Duration duration, const std::function<bool()>& check) {
    for (const Instant start = now(); now() < start + duration;) {
      Append({PutRule(kTenant, 3000, ++priority_)});
      ASSERT_FALSE(RunUntil(20ms, std::not_fn(check))) << "after " << ToSeconds(now() - start) << " s";
    }
  }

 private:
  uint32_t priority_ = 0;
};

INSTANTIATE_TEST_SUITE_P(LeavesAndRoundTrips, SlowMachineTest,
                         ::testing::Combine(::testing::Values(0, 1), ::testing::Values(300, 550, 1300)));

TEST_P(SlowMachineTest, NoLeaseLapsesAndNothingMoves) {
  const std::vector<std::string> relay_names = ListServingRelays();
  SlowDownMachine();
  RunWithEdits(20s, [&] { return CanAllAdmit() && ListServingRelays() == relay_names; });
  EXPECT_THAT(switches[1]->subscriber.DescribeProblem(now()), HasSubstr("is slow"));
}

TEST_P(SlowMachineTest, DeadRelayIsStillLeft) {
  SlowDownMachine();
  RunFor(5s);
  network.GetNode(leaves.empty() ? ListServingRelays().front() : ListServingRelays().back()).is_paused = true;
  RunWithEdits(8s, [] { return true; });
  RunWithEdits(3s, [&] { return CanAllAdmit(); });
}

// Expected to fail: journal/leads-edit-path.md.
TEST_P(SlowMachineTest, KnownIssueSwitchesLeaveADeafLeafInTime) {
  if (leaves.empty() || std::get<1>(GetParam()) != 550) return;
  SlowDownMachine();
  RunFor(5s);
  for (const proto::Relay& relay : configured_relays) network.CutOneWay(relay.name(), "leaf-0");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(RunWithoutLapse(3s)), "RunWithoutLapse");
}

TEST_P(SlowMachineTest, RestartedSwitchGetsALease) {
  SlowDownMachine();
  RunFor(3s);
  const FakeSwitch& restarted = StartSwitch(1, /*keeps_cache=*/true);
  EXPECT_TRUE(RunUntil(8s, [&] { return restarted.CanAdmit(now()); }));
}

TEST_P(SlowMachineTest, SlowRelayIsNotRebalancedTo) {
  const std::string name = leaves.empty() ? ListServingRelays().front() : ListServingRelays().back();
  network.GetNode(name).is_paused = true;
  RunFor(1s);
  network.GetNode(name).is_paused = false;
  SlowDown(name);
  RunWithEdits(15s, [&] { return CanAllAdmit() && std::ranges::count(ListServingRelays(), name) == 0; });
}

}  // namespace
}  // namespace epochwall::relay::testing
