// Which switches a burst of port edits wakes, and what it costs the relay.
#include <gmock/gmock.h>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::SizeIs;

constexpr uint64_t kTenant = 1000;
constexpr uint64_t kFirstPort = 2000;
constexpr uint64_t kRule = 3000;
constexpr size_t kHostCount = 12;

// The tenant has two ports on each host, and all hosts are behind one leaf.
class PortEditDeferrerTest : public VirtualCluster {
 protected:
  void SetUp() override {
    min_deferring_port_count = kHostCount;
    StartCluster(3, kHostCount, 1);
    RunFor(2 * lease::kRebalanceInterval);
    for (size_t host = 1; host <= kHostCount; ++host) StartSwitch(host, true);  // So that they renew together.
    RunFor(1s);
    ASSERT_EQ(CountSwitchesOn("leaf-0"), kHostCount);
    for (size_t index = 0; index < 2 * kHostCount; ++index) Append({MakePort(1 + index % kHostCount)});
    ASSERT_TRUE(WaitForConvergence(1s));
  }

  proto::ScopeDelta MakePort(size_t host) {
    proto::ScopeDelta delta = PutPort(kTenant, ++last_port, host);
    if (host != 0) GetPort(delta).set_binding(replicator().head().epoch + 1);
    return delta;
  }
  static proto::Port& GetPort(proto::ScopeDelta& delta) { return *delta.mutable_changes(0)->mutable_put_port(); }

  // Starts a burst right after a renewal, unless `is_in_burst` is false.
  std::vector<size_t> ListWokenHosts(const std::vector<proto::ScopeDelta>& deltas, bool is_in_burst = true) {
    for (int count = 0; count < 6 && is_in_burst; ++count) Append({MakePort(1)});
    RunFor(20ms);
    Append({});
    EXPECT_TRUE(WaitForConvergence(1s));
    if (is_in_burst) {
      for (int count = 0; count < 6; ++count) Append({MakePort(0)});
      RunFor(20ms);
    }
    const Epoch epoch = Append(deltas);
    RunFor(20ms);
    std::vector<size_t> hosts;
    for (const auto& [number, node] : switches) {
      if (node->store.applied_epoch() == epoch) hosts.push_back(number);
    }
    EXPECT_TRUE(WaitForConvergence(lease::kRenewalInterval + 30ms));
    return hosts;
  }

  uint64_t last_port = kFirstPort;
};

TEST_F(PortEditDeferrerTest, CreationAndDeletionInABurstWakeOnlyThePortsHost) {
  EXPECT_THAT(ListWokenHosts({MakePort(2)}), ElementsAre(2));
  EXPECT_THAT(ListWokenHosts({DeletePort(kTenant, kFirstPort + 3)}), ElementsAre(3));
  proto::ScopeDelta unbound = MakePort(0);
  Append({unbound});
  GetPort(unbound).set_host(4);
  EXPECT_THAT(ListWokenHosts({unbound}), ElementsAre(4));
  RunFor(1s);
  EXPECT_THAT(ListWokenHosts({MakePort(2)}, /*is_in_burst=*/false), SizeIs(kHostCount));
}

TEST_F(PortEditDeferrerTest, OtherEditsInABurstWakeAllHosts) {
  EXPECT_THAT(ListWokenHosts({PutPort(kTenant, kFirstPort + 1, 2)}), SizeIs(kHostCount));
  EXPECT_THAT(ListWokenHosts({MakePort(2), PutRule(kTenant, kRule, 1)}), SizeIs(kHostCount));
}

TEST_F(PortEditDeferrerTest, AddressThatHasOrJustHadAnotherOwnerWakesAllHosts) {
  proto::ScopeDelta port = MakePort(2);
  GetPort(port).set_addresses(0, EncodeAddress(kFirstPort + 5));
  EXPECT_THAT(ListWokenHosts({port}), SizeIs(kHostCount));
  EXPECT_THAT(ListWokenHosts({DeletePort(kTenant, kFirstPort + 5)}), SizeIs(kHostCount));

  port = MakePort(2);
  GetPort(port).set_addresses(0, EncodeAddress(kFirstPort + 6));
  Append({DeletePort(kTenant, kFirstPort + 6)});
  EXPECT_THAT(ListWokenHosts({port}), SizeIs(kHostCount));

  port = MakePort(2);
  GetPort(port).add_addresses(IpPrefix::Parse("0.0.0.0/0")->Encode());
  EXPECT_THAT(ListWokenHosts({port}), SizeIs(kHostCount));
  EXPECT_THAT(ListWokenHosts({MakePort(3)}), SizeIs(kHostCount));
}

TEST_F(PortEditDeferrerTest, NothingIsDeferredBesideASwitchThatDoesNotHoldPackets) {
  min_deferring_port_count = 0;
  StartSwitch(1, true);
  RunFor(1s);
  EXPECT_THAT(ListWokenHosts({MakePort(2)}), SizeIs(kHostCount));
}

TEST_F(PortEditDeferrerTest, SwitchThatAsksGetsTheDeferredEditsAtOnce) {
  ASSERT_THAT(ListWokenHosts({MakePort(2)}), ElementsAre(2));
  for (int count = 0; count < 6; ++count) Append({MakePort(2)});
  RunFor(20ms);
  Append({MakePort(2)});
  RunFor(5ms);
  ASSERT_FALSE(HasExpectedPolicy(3));
  switches[3]->subscriber.RequestUpdate();
  EXPECT_TRUE(RunUntil(5 * VirtualNetwork::kDelay, [&] { return HasExpectedPolicy(3); }));
}

TEST_F(PortEditDeferrerTest, BurstCrossesToTheLeafOnceAlthoughItsSwitchesRenewAtDifferentTimes) {
  for (size_t host = 1; host <= kHostCount; ++host) {
    StartSwitch(host, true);
    RunFor(lease::kRenewalInterval / kHostCount);
  }
  RunFor(1s);
  const VirtualNetwork::Node& relay = network.GetNode(leaves["leaf-0"]->GetUpstreamName());
  const size_t initial_byte_count = relay.sent_byte_count;
  size_t delta_byte_count = 0;
  for (int step = 0; step < 300; ++step, RunFor(10ms)) {
    std::vector<proto::ScopeDelta> deltas(40);
    for (proto::ScopeDelta& delta : deltas) delta_byte_count += (delta = MakePort(1)).ByteSizeLong();
    Append(deltas);
  }
  EXPECT_TRUE(WaitForConvergence(1s));
  EXPECT_GT(delta_byte_count, size_t{512} << 10);  // So the runs have been cleared in between.
  EXPECT_LT(relay.sent_byte_count - initial_byte_count, 2 * delta_byte_count);
}

TEST_F(PortEditDeferrerTest, WriteThatAsksToWaitGetsItsReportsWithoutAWatch) {
  Append({PutClusterVersion(policy::kClusterVersion)});
  ASSERT_TRUE(WaitForConvergence(1s));
  for (const bool asks_to_wait : {true, false}) {
    if (!asks_to_wait) replicator().hosts().ExpectWait(now(), TenantId{kTenant});
    replicator().hosts().HandleWrite(now(), TenantId{kTenant}, replicator().head().epoch + 1, asks_to_wait);
    const Epoch epoch = Append({PutRule(kTenant, kRule, asks_to_wait)});
    RunFor(7 * VirtualNetwork::kDelay);  // Three hops each way, and the leaf's batching.
    std::optional<replication::Enforcement> result;
    replicator().hosts().CheckEnforcement(now(), epoch, true, [&](const auto& enforcement) { result = enforcement; });
    ASSERT_TRUE(result.has_value());
    EXPECT_EQ(result->host_count - result->pending_hosts.size(), kHostCount);
  }
}

}  // namespace
}  // namespace epochwall::relay::testing
