// Which switches get an edit at once, and which with their next grant.
#include <gmock/gmock.h>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr uint64_t kTenant = 1000;
constexpr uint64_t kFirstPort = 2000;
constexpr uint64_t kRule = 3000;
constexpr uint64_t kFirstGroup = 4000;
constexpr uint64_t kForeignAddress = 0xc0000200;
constexpr size_t kHostCount = 6;

// The port of host N is in the tenant's security group and in group kFirstGroup + N.
class UrgencyTest : public VirtualCluster {
 protected:
  void SetUp() override {
    StartCluster(relay_count, kHostCount);
    for (size_t host = 1; host <= kHostCount; ++host) {
      proto::ScopeDelta port = PutPort(kTenant, kFirstPort + host, host);
      port.mutable_changes(0)->mutable_put_port()->add_security_groups(kFirstGroup + host);
      Append({port});
    }
    ASSERT_TRUE(WaitForConvergence(1s));
  }

  // All switches renew together, and an empty record reaches them only then.
  void WaitForRenewal() {
    Append({});
    ASSERT_TRUE(WaitForConvergence(1s));
  }

  std::vector<size_t> ListWokenHosts(const std::vector<proto::ScopeDelta>& deltas) {
    WaitForRenewal();
    const Epoch epoch = Append(deltas);
    RunFor(10ms);
    std::vector<size_t> hosts;
    for (const auto& [number, node] : switches) {
      if (node->store.applied_epoch() == epoch) hosts.push_back(number);
    }
    EXPECT_TRUE(WaitForConvergence(lease::kRenewalInterval));
    return hosts;
  }

  size_t relay_count = 3;
  proto::ScopeDelta edit = PutRule(kTenant, kRule, 1);
  proto::Rule& rule = *edit.mutable_changes(0)->mutable_put_rule();
};

TEST_F(UrgencyTest, RuleWakesTheHostsOfBothEnds) {
  rule.set_security_group(kFirstGroup + 1);
  rule.set_remote_security_group(kFirstGroup + 2);
  EXPECT_THAT(ListWokenHosts({edit}), ElementsAre(1, 2));
  rule.set_remote_prefix(EncodeAddress(kFirstPort + 4));
  EXPECT_THAT(ListWokenHosts({edit}), ElementsAre(1, 2, 4));
  rule.clear_remote();
  EXPECT_THAT(ListWokenHosts({edit}), SizeIs(kHostCount));
}

class OneRelayUrgencyTest : public UrgencyTest {
 protected:
  OneRelayUrgencyTest() { relay_count = 1; }
};

TEST_F(OneRelayUrgencyTest, RuleThatReachesMostPortsOfALargeTenantWakesAllHosts) {
  std::vector<proto::ScopeDelta> ports;
  ports.reserve(300);
  for (uint64_t index = 0; index < 300; ++index) {
    ports.push_back(PutPort(kTenant, 10'000 + index, 1));
    ports.back().mutable_changes(0)->mutable_put_port()->add_security_groups(kFirstGroup + 1);
  }
  Append(ports);
  rule.set_security_group(kFirstGroup + 2);
  rule.set_remote_security_group(kFirstGroup + 3);
  EXPECT_THAT(ListWokenHosts({edit}), ElementsAre(2, 3));
  rule.set_remote_security_group(kFirstGroup + 1);
  EXPECT_THAT(ListWokenHosts({edit}), SizeIs(kHostCount));
}

TEST_F(UrgencyTest, EditsThatChangeNoVerdictWakeNoHost) {
  rule.set_remote_prefix(EncodeAddress(kForeignAddress));
  EXPECT_THAT(ListWokenHosts({edit}), IsEmpty());
  rule.set_remote_address_group(kRule + 10);
  proto::ScopeDelta addresses = AddAddresses(kTenant, 0, 1);
  proto::AddressGroupUpdate& group = *addresses.mutable_changes(0)->mutable_update_address_group();
  group.set_number(kRule + 10);
  EXPECT_THAT(ListWokenHosts({edit, addresses}), SizeIs(kHostCount));
  group.set_added(0, EncodeAddress(kForeignAddress));
  EXPECT_THAT(ListWokenHosts({addresses}), IsEmpty());
  group.set_added(0, EncodeAddress(kFirstPort + 1));
  EXPECT_THAT(ListWokenHosts({addresses}), SizeIs(kHostCount));
  rule.set_number(kRule + 1);
  edit.add_changes()->set_delete_rule(kRule);
  EXPECT_THAT(ListWokenHosts({edit}), IsEmpty());
}

TEST_F(UrgencyTest, PortsAndTunnelAddressesWakeAllHostsButOtherHostEditsDoNot) {
  EXPECT_THAT(ListWokenHosts({PutPort(kTenant, kFirstPort, 1)}), SizeIs(kHostCount));
  proto::ScopeDelta hosts = PutHosts(kHostCount + 1);
  hosts.mutable_changes()->DeleteSubrange(1, kHostCount - 1);
  hosts.mutable_changes(0)->mutable_put_host()->set_draining(true);
  EXPECT_THAT(ListWokenHosts({hosts}), ElementsAre(1));
  hosts.mutable_changes(0)->mutable_put_host()->set_tunnel_address("127.0.0.2:6081");
  EXPECT_THAT(ListWokenHosts({hosts}), SizeIs(kHostCount));
}

TEST_F(UrgencyTest, WaitForEnforcementAndQueriesSendTheEditAtOnce) {
  rule.set_remote_prefix(EncodeAddress(kForeignAddress));
  WaitForRenewal();
  const Epoch epoch = Append({edit});
  ASSERT_TRUE(WaitForCommit(2ms));
  bool is_enforced = false;
  replicator().hosts().CheckEnforcement(now(), epoch, true, [&](const auto& result) {
    is_enforced = result->host_count == kHostCount && result->pending_hosts.empty() && HasConverged();
  });
  EXPECT_TRUE(RunUntil(4 * VirtualNetwork::kDelay, [&] { return is_enforced; }));

  rule.set_priority(2);
  Append({edit});
  replicator().hosts().SendQuery(now(), {}, "query", 1s, [](const auto& /*result*/) {});
  EXPECT_TRUE(WaitForConvergence(2 * VirtualNetwork::kDelay));
}

TEST(PolicyHistoryTest, ListsTheHostsThatAnEarlierEpochAffected) {
  replication::PolicyHistory history(0, {});
  proto::ScopeDelta host_deletion;
  host_deletion.add_changes()->set_delete_host(1);
  const std::vector<std::pair<proto::ScopeDelta, std::vector<uint64_t>>> steps = {
      {PutHosts(2), {1, 2}},
      {PutPort(kTenant, kFirstPort + 1, 1), {1}},
      {PutPort(kTenant, kFirstPort + 2, 2), {1, 2}},
      {DeletePort(kTenant, kFirstPort + 1), {1, 2}},
      {PutRule(kTenant, kRule, 1), {2}},
      {PutPort(kTenant, kFirstPort + 3, 1), {1, 2}},
      {PutHosts(3), {1, 2, 3}},
      {host_deletion, {1, 2, 3}},
      {PutRelaySet(MakeRelays(0, 1)), {2, 3}}};
  for (Epoch epoch = 0; const auto& [delta, hosts] : steps) {
    policy::Deltas deltas;
    *deltas.Add() = delta;
    history.Append(++epoch, deltas);
  }
  for (Epoch epoch = 0; const auto& [delta, expected] : steps) {
    std::vector<uint64_t> hosts;
    for (const HostNumber host : history.ListAffectedHosts(++epoch)) hosts.push_back(ToNumber(host));
    EXPECT_EQ(hosts, expected) << "epoch " << epoch;
  }
}

}  // namespace
}  // namespace epochwall::relay::testing
