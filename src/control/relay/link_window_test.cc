// A tenant that edits nothing is never fenced, whatever its neighbours send over their common link.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "protocol/replication/query_timings.h"
#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kIdleTenant = 1000;
constexpr uint64_t kTenant = 1100;
constexpr uint64_t kRule = 3000;
constexpr size_t kBytesPerAddress = 7;
constexpr Duration kMegabitTimePerByte = 8us;

class LinkWindowTest : public VirtualCluster {
 protected:
  // kIdleTenant and `tenant_count` tenants from kTenant on have a port on every host.
  void StartHosts(size_t host_count, size_t leaf_count, size_t tenant_count) {
    StartCluster(3, host_count, leaf_count);
    Append({PutClusterVersion(policy::kClusterVersion)});
    BindToAllHosts(kIdleTenant);
    for (size_t index = 0; index < tenant_count; ++index) BindToAllHosts(kTenant + index);
    RunFor(3 * lease::kRebalanceInterval);
    ASSERT_TRUE(HasConverged());
  }
  void BindToAllHosts(uint64_t tenant) {
    for (const auto& [host, node] : switches) Append({PutPort(tenant, 100 * tenant + host, host)});
  }
  // The switches and their leaf share the link to the relays.
  void LimitLink(Duration time_per_byte, Duration round_trip) {
    network.bottleneck_time_per_byte = time_per_byte;
    const auto limit_node = [&](const std::string& name) {
      network.GetNode(name).is_behind_bottleneck = true;
      network.GetNode(name).added_delay = round_trip / 2;
    };
    for (const auto& [name, leaf] : leaves) limit_node(name);
    for (const auto& [host, node] : switches) limit_node("switch-" + std::to_string(host));
    RunFor(6s);
  }
  Epoch AddBytes(uint64_t tenant, size_t byte_count) {
    const size_t count = 1 + byte_count / kBytesPerAddress;
    return Append({AddAddresses(tenant, std::exchange(next_address_, next_address_ + count), count),
                   PutRule(tenant, kRule + tenant, etcd_log.size())});
  }
  bool IsFenced(uint64_t tenant) {
    return std::ranges::any_of(switches, [&](const auto& entry) {
      const policy::Store& store = entry.second->store;
      const Epoch epoch = std::min(store.applied_epoch(), store.FindScope(TenantId{tenant})->max_epoch());
      return !entry.second->leases.CanAdmit(now(), epoch);
    });
  }
  bool RunWithoutFence(Duration duration) {
    return !RunUntil(duration, [&] { return IsFenced(kIdleTenant); });
  }

 private:
  uint64_t next_address_ = 0;
};

class RandomLinkTest : public LinkWindowTest, public ::testing::WithParamInterface<uint64_t> {};

TEST_P(RandomLinkTest, TenantThatEditsNothingIsNeverFenced) {
  std::mt19937_64 random(GetParam());
  const size_t leaf_count = GetParam() % 2;
  const size_t tenant_count = 1 + random() % 4;
  StartHosts(leaf_count == 0 ? 1 : 1 + random() % 4, leaf_count, tenant_count + 1);
  const Duration time_per_byte = kMegabitTimePerByte / std::array{1, 1, 3, 20}[random() % 4];
  const Duration round_trip = std::array{0ms, 20ms, 60ms, 300ms, 600ms, 1000ms}[random() % 6];
  SCOPED_TRACE(fmt::format("{} ns a byte, round trip {} ms", time_per_byte.count(), round_trip / 1ms));
  LimitLink(time_per_byte, round_trip);
  const size_t max_edit_size = size_t{2000} << random() % 8;
  const uint64_t new_tenant = kTenant + 50;
  for (int step = 0; step < 40; ++step) {
    if (step == 10 && random() % 2 == 0) {
      AddBytes(new_tenant, 200'000);
      BindToAllHosts(new_tenant);
    }
    const uint64_t index = random() % (tenant_count + 1);
    AddBytes(index == tenant_count ? new_tenant : kTenant + index, random() % max_edit_size);
    ASSERT_TRUE(RunWithoutFence(1ms * (random() % 200))) << "step " << step;
  }
  ASSERT_TRUE(RunWithoutFence(10s));
  network.bottleneck_time_per_byte = {};
  EXPECT_TRUE(WaitForConvergence(120s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLinkTest, ::testing::Range<uint64_t>(0, 24));

TEST_F(LinkWindowTest, ManyLargeEditsOnALongLinkFenceNoTenant) {
  constexpr size_t kTenantCount = 40;
  StartHosts(1, 0, kTenantCount);
  LimitLink({}, 60ms);
  for (size_t index = 0; index < kTenantCount; ++index) AddBytes(kTenant + index, 70'000);
  EXPECT_TRUE(WaitForConvergence(1300ms));
}

TEST_F(LinkWindowTest, EditsBelowTheLagSizeCrossALinkThatHasBecomeLongOnce) {
  constexpr size_t kTenantCount = 20;
  constexpr size_t kEditSize = 63'000;
  StartHosts(1, 0, kTenantCount);
  AddBytes(kTenant, 5000);  // Measures the short round trip.
  ASSERT_TRUE(WaitForConvergence(1s));
  LimitLink({}, 60ms);
  network.bottleneck_byte_count = 0;
  for (size_t index = 0; index < kTenantCount; ++index) AddBytes(kTenant + index, kEditSize);
  const Instant start_time = now();
  ASSERT_TRUE(WaitForConvergence(2s));
  EXPECT_LT((now() - start_time) / 1ms, 650);
  EXPECT_LT(network.bottleneck_byte_count, (kTenantCount + 1) * kEditSize);
}

TEST_F(LinkWindowTest, BurstOnALongLinkIsNearTcpsInitialWindow) {
  StartHosts(1, 0, 1);
  AddBytes(kTenant, 1'000'000);  // Opens the window while the link is short.
  ASSERT_TRUE(WaitForConvergence(1s));
  LimitLink({}, 600ms);
  network.bottleneck_byte_count = 0;
  AddBytes(kTenant, 56'000);
  RunFor(550ms);
  EXPECT_LT(network.bottleneck_byte_count, 28'000);  // Two windows of ten segments.
  EXPECT_TRUE(WaitForConvergence(5s));
}

// Expected to fail, as is the next: journal/control-link-windows.md and journal/slow-machines.md.
TEST_F(LinkWindowTest, KnownIssueLargeEditDoesNotFenceItsTenantAtARoundTripOfOneSecond) {
  StartHosts(1, 0, 1);
  LimitLink({}, 1s);
  const auto is_fenced_by_edit = [&](size_t byte_count) {
    AddBytes(kTenant, byte_count);
    return RunUntil(10s, [&] { return IsFenced(kTenant); });
  };
  ASSERT_FALSE(is_fenced_by_edit(1000));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_fenced_by_edit(100'000)), "is_fenced_by_edit");
}

TEST_F(LinkWindowTest, KnownIssueRelayFailureLetsNoLeaseLapseAtARoundTripOfOneSecond) {
  StartHosts(1, 0, 0);
  LimitLink({}, 1s);
  ASSERT_TRUE(RunWithoutFence(3s));
  network.GetNode(switches[1]->subscriber.GetRelayName()).is_paused = true;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(RunWithoutFence(8s)), "RunWithoutFence");
}

TEST_F(LinkWindowTest, EditsOfATenantThatIsBeingPreloadedFenceNoNeighbour) {
  StartHosts(1, 0, 0);
  LimitLink(kMegabitTimePerByte, {});
  AddBytes(kTenant, 700'000);
  BindToAllHosts(kTenant);
  for (int step = 0; step < 3; ++step) {
    ASSERT_TRUE(RunWithoutFence(3s));
    Append({AddAddresses(kTenant, 0, 100'000), PutRule(kIdleTenant, kRule, step)});
  }
  EXPECT_TRUE(RunWithoutFence(5s));
}

TEST_F(LinkWindowTest, ReturningSwitchGetsASnapshotThatIsSmallerThanTheDeltas) {
  StartHosts(1, 0, 1);
  for (const bool changes_port : {false, true}) {
    network.GetNode("switch-1").is_paused = true;
    RunFor(2 * lease::kAcceptedLinkTimeout);
    for (int step = 0; step < 10; ++step) {
      proto::ScopeDelta delta = AddAddresses(kTenant, 0, 20'000);
      Append({delta});
      auto& group = *delta.mutable_changes(0)->mutable_update_address_group();
      group.mutable_removed()->Swap(group.mutable_added());
      Append({delta});
    }
    if (changes_port) Append({PutPort(kTenant, 1, 1)});
    RunFor(100ms);
    network.GetNode("switch-1").is_paused = false;
    network.GetNode("switch-1").is_behind_bottleneck = true;
    network.bottleneck_byte_count = 0;
    StartSwitch(1, /*keeps_cache=*/true);
    EXPECT_TRUE(WaitForConvergence(1s));
    EXPECT_LT(network.bottleneck_byte_count, 10'000);
  }
}

TEST_F(LinkWindowTest, LargeAnswersOfALeafsSwitchesDelayNoRenewal) {
  constexpr size_t kHostCount = 16;
  StartHosts(kHostCount, 1, 0);
  network.bottleneck_time_per_byte = kMegabitTimePerByte;
  for (const char* name : {"controller", "relay-0", "relay-1", "relay-2"})
    network.GetNode(name).is_behind_bottleneck = true;
  std::vector<std::string> host_ids;
  std::mt19937_64 random;
  for (auto& [host, node] : switches) {
    host_ids.push_back("host-" + std::to_string(host));
    node->answer_prefix.resize(60'000);
    std::ranges::generate(node->answer_prefix, std::ref(random));
  }
  size_t answer_count = 0;
  replicator().hosts().SendQuery(now(), {.host_ids = host_ids}, "", 30s,
                                 [&](const auto& result) { answer_count = result->answers.size(); });
  EXPECT_TRUE(RunWithoutFence(31s));
  EXPECT_EQ(answer_count, kHostCount);
}

TEST_F(LinkWindowTest, LargeListingBehindADistantLeafIsCompleteAndDelaysNoSmallQuery) {
  constexpr size_t kHostCount = 24;
  StartHosts(kHostCount, 1, 0);
  LimitLink({}, 400ms);
  std::vector<std::string> host_ids;
  std::mt19937_64 random;
  for (auto& [host, node] : switches) {
    if (host == 1) continue;
    host_ids.push_back("host-" + std::to_string(host));
    // Records differ in little but their L4 ports and addresses.
    for (int index = 0; index < 1000; ++index) node->answer_prefix += fmt::format("{:>120x}", random() % (1 << 24));
  }
  std::optional<replication::QueryResult> listing;
  replicator().hosts().SendQuery(now(), {.host_ids = host_ids}, "", replication::kQueryTimeout,
                                 [&](auto result) { listing = std::move(result); });
  RunFor(100ms);
  std::optional<replication::QueryResult> small_result;
  replicator().hosts().SendQuery(now(), {.host_ids = {"host-1"}}, "", replication::kQueryTimeout,
                                 [&](auto result) { small_result = std::move(result); });
  ASSERT_TRUE(RunUntil(10s, [&] { return small_result.has_value(); }));
  EXPECT_EQ(small_result->answers.size(), 1);
  EXPECT_FALSE(listing.has_value());
  ASSERT_TRUE(RunUntil(10s, [&] { return listing.has_value(); }));
  ASSERT_THAT(listing->unanswered_hosts, ::testing::IsEmpty());
  EXPECT_EQ(listing->answers.at("host-2"), switches.at(2)->answer_prefix);
}

}  // namespace
}  // namespace epochwall::relay::testing
