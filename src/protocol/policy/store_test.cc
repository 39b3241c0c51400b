#include "protocol/policy/store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>

#include "tests/fixtures/policy/changes.h"

namespace epochwall::policy {
namespace {

using ::testing::HasSubstr;
using testing::MakeDeltas;
using testing::ParseAddress;
using testing::PutPort;
using testing::PutRule;
using ::testing::ThrowsMessage;
using testing::UpdateGroup;

constexpr uint64_t kTenant = 1;
constexpr uint64_t kOtherTenant = 2;
constexpr uint64_t kSharedGroup = 3;

proto::Change PutHost(uint64_t number, const std::string& host_id, const std::string& tunnel_address) {
  proto::Change change;
  change.mutable_put_host()->set_number(number);
  change.mutable_put_host()->set_host_id(host_id);
  change.mutable_put_host()->set_tunnel_address(tunnel_address);
  return change;
}

// Port 11 may open connections to port 12 while its address is in the shared group.
class StoreTest : public ::testing::Test {
 protected:
  StoreTest() {
    proto::Change ingress = PutRule(22, 5, proto::Rule::INGRESS);
    ingress.mutable_put_rule()->set_remote_shared_address_group(kSharedGroup);
    Apply(0, {PutHost(7, "host-7", "127.0.0.7:6081")});
    Apply(kSharedGroup, {UpdateGroup(kSharedGroup, {"10.0.0.0/24"})});
    Apply(kOtherTenant, {PutPort(13, 6, 7, {"10.0.0.1"}, {})});
    Apply(kTenant, {PutPort(11, 4, 7, {"10.0.0.1"}, {5}), PutPort(12, 4, 8, {"10.0.0.2"}, {5}),
                    PutRule(21, 5, proto::Rule::EGRESS), ingress});
  }

  CommitResult Apply(uint64_t scope, const std::vector<proto::Change>& changes) {
    return store_.Apply(store_.applied_epoch() + 1, MakeDeltas(scope, changes));
  }

  void ReloadScope(uint64_t scope) {
    Deltas deltas;
    *deltas.Add() = store_.ExportScope(ScopeId{scope});
    store_.Apply(store_.applied_epoch() + 1, deltas);
  }

  bool IsInvalidated(uint64_t tenant = kTenant) const {
    return store_.FindScope(ScopeId{tenant})->last_change() == store_.applied_epoch();
  }

  Verdict GetVerdict(uint64_t initiator = 11) const {
    return ComputeVerdict(store_.FindPort(PortId{initiator}), store_.FindPort(PortId{12}),
                          {ParseAddress("10.0.0.1"), ParseAddress("10.0.0.2"), 6, 80});
  }

  Store store_;
};

TEST_F(StoreTest, VerdictNamesBothRules) {
  EXPECT_EQ(GetVerdict(), (Verdict{VerdictReason::kAllowed, RuleId{21}, RuleId{22}}));
  EXPECT_EQ(GetReasonName(GetVerdict(13).reason), "network_mismatch");
  EXPECT_EQ(GetReasonName(GetVerdict(99).reason), "port_missing");
}

TEST_F(StoreTest, EachSnapshotKeepsTheVerdictOfItsEpoch) {
  std::vector<std::pair<PolicyView, Verdict>> snapshots;
  const auto take_snapshot = [&] { snapshots.emplace_back(store_.TakeSnapshot(), GetVerdict()); };
  take_snapshot();
  Apply(kSharedGroup, {UpdateGroup(kSharedGroup, {}, {"10.0.0.0/24"})});
  take_snapshot();
  Apply(kTenant, {PutRule(23, 5, proto::Rule::INGRESS)});
  take_snapshot();
  ReloadScope(kTenant);
  Apply(kTenant, {PutPort(11, 4, 7, {"10.0.0.9"}, {5})});
  take_snapshot();
  Verdict previous;
  for (const auto& [snapshot, expected] : snapshots) {
    EXPECT_NE(std::exchange(previous, expected), expected);
    EXPECT_EQ(ComputeVerdictInScope(*snapshot.FindScope(ScopeId{kTenant}), snapshot.FindPort(PortId{11}),
                                    snapshot.FindPort(PortId{12}),
                                    {ParseAddress("10.0.0.1"), ParseAddress("10.0.0.2"), 6, 80}),
              expected);
  }
}

TEST_F(StoreTest, NewGenerationInvalidatesTheScopesThatItKeeps) {
  Deltas deltas;
  *deltas.Add() = store_.ExportScope(ScopeId::kCluster);
  store_.Apply(Epoch{1} << kGenerationShift, deltas);
  EXPECT_TRUE(IsInvalidated());
  EXPECT_TRUE(IsInvalidated(kOtherTenant));
}

TEST_F(StoreTest, SharedGroupEditInvalidatesOnlyItsReferrers) {
  Apply(kSharedGroup, {UpdateGroup(kSharedGroup, {}, {"10.0.0.0/24"})});
  EXPECT_TRUE(IsInvalidated());
  EXPECT_FALSE(IsInvalidated(kOtherTenant));
  EXPECT_EQ(GetVerdict().reason, VerdictReason::kNoIngressRule);
}

TEST_F(StoreTest, EditsThatChangeNoVerdictInvalidateNothing) {
  proto::Change quota;
  quota.mutable_put_quota()->set_connections_per_host(9);
  const std::vector<std::pair<uint64_t, proto::Change>> edits = {
      {kSharedGroup, UpdateGroup(kSharedGroup, {"10.0.0.0/25", "10.0.0.128/25"}, {"10.0.0.0/24"})},
      {0, PutHost(9, "host-9", "127.0.0.9:6081")},
      {kTenant, quota},
      {kTenant, PutPort(14, 4, 7, {"10.0.0.4"}, {5})},
      {kTenant, PutPort(11, 4, 7, {"10.0.0.1"}, {5})},
      {kTenant, PutRule(21, 5, proto::Rule::EGRESS)},
      {kTenant, UpdateGroup(30, {"10.0.0.0/8"})},
  };
  for (const auto& [scope, change] : edits) {
    Apply(scope, {change});
    EXPECT_FALSE(IsInvalidated()) << change.DebugString();
  }
  EXPECT_EQ(store_.FindScope(ScopeId{kTenant})->connections_per_host(), 9);
}

TEST_F(StoreTest, RuleInvalidatesOnlyThePortsThatItCanMatch) {
  Apply(kTenant, {PutPort(14, 4, 7, {"10.0.1.4"}, {6}), PutPort(15, 4, 7, {"10.0.2.0/24"}, {})});
  uint64_t rule_number = 40;
  const auto list_invalidated_ports = [&](uint64_t group, const char* remote_prefix) {
    proto::Change change = PutRule(++rule_number, group, proto::Rule::INGRESS);
    change.mutable_put_rule()->set_remote_prefix(IpPrefix::Parse(remote_prefix)->Encode());
    Apply(kTenant, {change});
    std::vector<uint64_t> numbers = {11, 12, 14, 15};
    std::erase_if(numbers, [&](uint64_t number) {
      const Port& port = *store_.FindPort(PortId{number});
      return port.tenant->GetLastChange(port) != store_.applied_epoch();
    });
    return numbers;
  };
  EXPECT_EQ(list_invalidated_ports(6, "192.0.2.0/24"), std::vector<uint64_t>());
  EXPECT_EQ(list_invalidated_ports(9, "10.0.0.0/8"), std::vector<uint64_t>());
  EXPECT_EQ(list_invalidated_ports(6, "10.0.2.7/32"), (std::vector<uint64_t>{14, 15}));
  EXPECT_EQ(list_invalidated_ports(6, "8.0.0.0/6"), (std::vector<uint64_t>{11, 12, 14, 15}));
}

TEST_F(StoreTest, AddressInvalidatesOnlyIfAPortMayOwnIt) {
  proto::Change rule = PutRule(40, 5, proto::Rule::INGRESS);
  rule.mutable_put_rule()->set_remote_address_group(30);
  Apply(kTenant, {rule, UpdateGroup(30, {})});
  Apply(kTenant, {UpdateGroup(30, {"192.0.2.1/32", "2001:db8::1/128"})});
  EXPECT_FALSE(IsInvalidated());
  Apply(kTenant, {UpdateGroup(30, {"10.0.0.1/32"})});
  EXPECT_TRUE(IsInvalidated());
  Apply(kTenant, {PutPort(14, 4, 7, {"2001:db8::1"}, {5})});
  Apply(kTenant, {UpdateGroup(30, {}, {"2001:db8::1/128"})});
  EXPECT_TRUE(IsInvalidated());
  Apply(kTenant, {PutPort(15, 4, 7, {"128.0.0.0/1"}, {5})});
  Apply(kTenant, {UpdateGroup(30, {}, {"192.0.2.1/32"})});
  EXPECT_TRUE(IsInvalidated());
}

TEST_F(StoreTest, SnapshotIsAChange) {
  for (const uint64_t scope : {kTenant, kSharedGroup}) {
    ReloadScope(scope);
    EXPECT_TRUE(IsInvalidated());
    EXPECT_TRUE(GetVerdict().IsAllowed());
  }
  ReloadScope(0);
  EXPECT_FALSE(IsInvalidated());
}

TEST_F(StoreTest, PortsFollowTheirHostsTunnelAddress) {
  const Port& port = *store_.FindPort(PortId{12});
  EXPECT_EQ(port.host->tunnel, Endpoint{});
  EXPECT_EQ(store_.FindHost(HostNumber{8}), nullptr);
  EXPECT_TRUE(Apply(0, {PutHost(8, "host-8", "127.0.0.8:6081")}).hosts_changed);
  EXPECT_TRUE(IsInvalidated());
  EXPECT_EQ(port.host->tunnel.ToString(), "127.0.0.8:6081");
  EXPECT_EQ(store_.FindHostById("host-8"), port.host);
  EXPECT_THAT(store_.ListPortsOnHost(HostNumber{8}), ::testing::ElementsAre(&port));

  proto::Change removal;
  removal.set_delete_host(8);
  Apply(0, {removal});
  EXPECT_EQ(store_.FindHostById("host-8"), nullptr);
  EXPECT_EQ(store_.ListHosts().size(), 1);
}

TEST_F(StoreTest, PreparedUpdateIsInvisibleUntilCommitted) {
  const std::vector<std::string> bulk_removal(2000, "10.0.0.0/24");
  PreparedUpdate update = store_.Prepare(MakeDeltas(kSharedGroup, {UpdateGroup(kSharedGroup, {}, bulk_removal)}));
  EXPECT_TRUE(GetVerdict().IsAllowed());
  store_.Commit(50, std::move(update));
  EXPECT_FALSE(GetVerdict().IsAllowed());
  store_.AdvanceTo(40);
  EXPECT_EQ(store_.applied_epoch(), 50);
}

TEST_F(StoreTest, BulkPortChangesKeepOtherTenantsPorts) {
  std::vector<proto::Change> changes;
  for (uint32_t number = 100; number < 3000; ++number) {
    changes.push_back(PutPort(number, 4, 7, {IpAddress::FromV4(number).ToString()}, {5}));
  }
  changes.emplace_back().set_delete_port(11);
  EXPECT_EQ(Apply(kTenant, changes).port_changes.size(), changes.size());
  ReloadScope(kTenant);
  EXPECT_EQ(store_.GetPortCount(), 2902);
  EXPECT_EQ(store_.FindPort(PortId{11}), nullptr);
  EXPECT_EQ(store_.FindPort(PortId{13})->tenant->id(), ScopeId{kOtherTenant});
  EXPECT_EQ(store_.FindPort(PortId{2999})->host->host_id, "host-7");
}

TEST_F(StoreTest, MalformedDeltaNamesTheFieldAndChangesNothing) {
  const auto make_rule = [](const std::function<void(proto::Rule&)>& corrupt) {
    proto::Change change = PutRule(23, 5, proto::Rule::INGRESS);
    corrupt(*change.mutable_put_rule());
    return change;
  };
  const std::vector<std::pair<proto::Change, std::string>> cases = {
      {make_rule([](auto& rule) { rule.set_priority(65536); }), "rule.priority is 65536"},
      {make_rule([](auto& rule) { rule.set_protocol(256); }), "rule.protocol is 256"},
      {make_rule([](auto& rule) { rule.set_port_range_min(80); }), "80 without rule.protocol"},
      {make_rule([](auto& rule) { rule.set_remote_prefix("abc"); }), "rule.remote_prefix is 0x616263"},
      {make_rule([](auto& rule) { rule.set_remote_prefix(std::string(17, '\0')); }), "rule.ipv6 is false"},
      {make_rule([](auto& rule) { rule.set_action(static_cast<proto::Rule::Action>(7)); }), "rule.action 7"},
      {PutPort(0, 4, 7, {}, {}), "port.number is 0"},
      {PutPort(13, 4, 7, {}, {}), "port 13 belongs to scope 2"},
      {PutHost(9, "host-9", ""), "not valid in this scope"},
      {proto::Change(), "change.kind 0"},
  };
  proto::Change valid;
  valid.set_delete_rule(22);
  const Epoch epoch = store_.applied_epoch();
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { Apply(kTenant, {valid, test_case.first}); },
                ThrowsMessage<InvalidDelta>(HasSubstr(test_case.second)));
  }
  EXPECT_EQ(store_.applied_epoch(), epoch);
  EXPECT_TRUE(GetVerdict().IsAllowed());
}

}  // namespace
}  // namespace epochwall::policy
