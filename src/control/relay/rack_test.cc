// Many switches behind one leaf, on a link that could not carry their own sessions.
#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr size_t kHostCount = 100;
constexpr uint64_t kLargeTenant = 5000;
constexpr uint64_t kFirstPort = 6000;

class RackTest : public VirtualCluster {
 protected:
  void SetUp() override {
    StartCluster(3, kHostCount, 1);
    ASSERT_TRUE(RunUntil(3 * lease::kRebalanceInterval, [&] { return IsRackOnLeaf(); }));
    RunFor(2 * lease::kStandbyKeepaliveInterval);
    VisitRackNodes([](VirtualNetwork::Node& node) { node.is_behind_bottleneck = true; });
  }

  bool IsRackOnLeaf() const { return CountSwitchesOn("leaf-0") == kHostCount; }
  void VisitRackNodes(const std::function<void(VirtualNetwork::Node&)>& visit) {
    visit(network.GetNode("leaf-0"));
    for (const auto& [number, node] : switches) visit(network.GetNode("switch-" + std::to_string(number)));
  }
  size_t CountOpenedLinks() {
    size_t count = 0;
    VisitRackNodes([&](const VirtualNetwork::Node& node) { count += node.opened_link_count; });
    return count;
  }
  void AppendLargeTenant() {
    std::vector<proto::ScopeDelta> deltas = {AddAddresses(kLargeTenant, 0, 10'000)};
    for (size_t host = 1; host <= kHostCount; ++host) deltas.push_back(PutPort(kLargeTenant, kFirstPort + host, host));
    Append(deltas);
  }
};

TEST_F(RackTest, SwitchesStayWithALeafWhoseLinkIsCongested) {
  const size_t link_count = CountOpenedLinks();
  network.bottleneck_time_per_byte = 150us;  // Less than the grants need.
  EXPECT_FALSE(RunUntil(5s, [&] { return !IsRackOnLeaf(); }));
  EXPECT_LT(CountOpenedLinks() - link_count, kHostCount / 4);
  network.bottleneck_time_per_byte = 0us;
  EXPECT_TRUE(RunUntil(5s, [&] { return CanAllAdmit(); }));
}

TEST_F(RackTest, SwitchesStayWithALeafWhoseRelaysAreAllOverloaded) {
  const size_t link_count = CountOpenedLinks();
  for (const auto& [name, relay] : relays) network.GetNode(name).cost_per_received_byte = 100us;
  EXPECT_FALSE(RunUntil(5s, [&] { return !IsRackOnLeaf(); }));
  EXPECT_LT(CountOpenedLinks() - link_count, kHostCount / 4);
}

TEST_F(RackTest, LargeTenantOnASlowLinkMovesNoSwitchAndLetsNoLeaseLapse) {
  network.bottleneck_time_per_byte = 8us;
  AppendLargeTenant();
  EXPECT_FALSE(RunUntil(5s, [&] { return !IsRackOnLeaf() || !CanAllAdmit(); }));
  EXPECT_TRUE(HasConverged());
}

TEST_F(RackTest, PreloadsFromDifferentEpochsCrossTheLinkFarLessThanOnceForEachSwitch) {
  constexpr size_t kAddressCount = 60'000;
  constexpr size_t kSnapshotBytes = 7 * kAddressCount;
  for (const auto& [number, node] : switches) node->is_preload_slow = true;
  network.bottleneck_time_per_byte = 1us;
  const size_t byte_count = network.bottleneck_byte_count;
  Append({AddAddresses(kLargeTenant, 0, kAddressCount)});
  for (size_t host = 1; host <= kHostCount; ++host) {
    Append({PutPort(kLargeTenant, kFirstPort + host, host)});
    RunFor(2ms);
  }
  const auto is_building = [](const auto& entry) { return entry.second->finish_preload != nullptr; };
  EXPECT_TRUE(RunUntil(20s, [&] { return !CanAllAdmit() || std::ranges::all_of(switches, is_building); }));
  EXPECT_TRUE(CanAllAdmit());
  EXPECT_LT(network.bottleneck_byte_count - byte_count, 3 * kSnapshotBytes);
}

TEST_F(RackTest, SnapshotCrossesTheLinkAboutOnce) {
  constexpr size_t kAddressCount = 150'000;
  constexpr size_t kSnapshotBytes = 7 * kAddressCount;
  for (const auto& [number, node] : switches) node->is_preload_slow = true;
  Append({AddAddresses(kLargeTenant, 0, kAddressCount)});
  RunFor(1s);
  const size_t byte_count = network.bottleneck_byte_count;
  std::vector<proto::ScopeDelta> deltas;
  deltas.reserve(kHostCount);
  for (size_t host = 1; host <= kHostCount; ++host) deltas.push_back(PutPort(kLargeTenant, kFirstPort + host, host));
  Append(deltas);
  const auto is_building = [](const auto& entry) { return entry.second->finish_preload != nullptr; };
  ASSERT_TRUE(RunUntil(20s, [&] { return std::ranges::all_of(switches, is_building); }));
  EXPECT_LT(network.bottleneck_byte_count - byte_count, 2 * kSnapshotBytes);

  // The preloading switches also get the uncommitted edit, with the update for the hosts.
  const size_t loaded_byte_count = network.bottleneck_byte_count;
  Append({AddAddresses(kLargeTenant, kAddressCount, kAddressCount), PutHosts(1)});
  RunFor(500ms);
  EXPECT_LT(network.bottleneck_byte_count - loaded_byte_count, 2 * kSnapshotBytes);
}

TEST_F(RackTest, SwitchesReturnToTheirLeafDuringAPreload) {
  for (const auto& [number, node] : switches) node->is_preload_slow = true;
  AppendLargeTenant();
  RunFor(500ms);
  network.GetNode("leaf-0").is_paused = true;
  ASSERT_TRUE(RunWithoutLapse(2s));
  ASSERT_EQ(CountSwitchesOn("leaf-0"), 0);
  network.GetNode("leaf-0").is_paused = false;
  EXPECT_TRUE(RunUntil(2 * lease::kRebalanceInterval, [&] { return IsRackOnLeaf(); }));
}

}  // namespace
}  // namespace epochwall::relay::testing
