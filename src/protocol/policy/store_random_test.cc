// Seeded random histories, checked against ReferencePolicy after every epoch.
#include <gtest/gtest.h>

#include <random>

#include "tests/fixtures/policy/changes.h"
#include "tests/fixtures/policy/reference_policy.h"

namespace epochwall::policy {
namespace {

using testing::ReferencePolicy;

constexpr uint64_t kTenantCount = 2;
constexpr uint64_t kFirstSharedGroup = 10;
constexpr uint64_t kPortsPerTenant = 6;
constexpr uint64_t kHostCount = 4;

struct Probe {
  uint64_t tenant;
  uint64_t initiator;
  uint64_t responder;
  Flow flow;
};

// Draws everything from small ranges, so that rules overlap and references both resolve and dangle.
class Generator {
 public:
  explicit Generator(uint64_t seed)
      : random_(seed),
        max_rule_count_(seed % 45 == 0  ? 20000
                        : seed % 3 == 0 ? 3000
                        : seed % 3 == 1 ? 200
                                        : 25) {}

  Deltas MakeInitialDeltas() {
    Deltas deltas;
    for (uint64_t tenant = 1; tenant <= kTenantCount; ++tenant) {
      std::vector<proto::Change> changes;
      changes.reserve(max_rule_count_ + 2 * kPortsPerTenant);
      for (uint64_t index = 0; index < max_rule_count_; ++index) changes.push_back(MakeRule());
      for (uint64_t index = 0; index < 2 * kPortsPerTenant; ++index) changes.push_back(MakePort(tenant));
      deltas.MergeFrom(testing::MakeDeltas(tenant, changes));
    }
    return deltas;
  }

  Deltas MakeDeltas() {
    Deltas deltas;
    for (uint64_t count = 1 + Draw(2); count > 0; --count) {
      const uint64_t scope = Draw(4) == 0 ? kFirstSharedGroup + Draw(2) : 1 + Draw(kTenantCount);
      const auto kind =
          static_cast<proto::ScopeDelta::Kind>(Draw(scope >= kFirstSharedGroup ? 6 : 60) == 0 ? 1 + Draw(2) : 0);
      std::vector<proto::Change> changes(kind == proto::ScopeDelta::REMOVAL ? 0 : 1 + Draw(2));
      for (proto::Change& change : changes)
        change = scope >= kFirstSharedGroup ? MakeGroupUpdate(scope) : MakeChange(scope);
      deltas.MergeFrom(testing::MakeDeltas(scope, changes, kind));
    }
    return deltas;
  }

  Probe MakeProbe() {
    const uint64_t tenant = 1 + Draw(kTenantCount);
    const IpFamily family = DrawFamily();
    const uint64_t initiator = DrawPort(tenant);
    const uint64_t responder = DrawPort(Draw(20) == 0 ? 1 + Draw(kTenantCount) : tenant);
    const uint8_t protocol = DrawProtocol();
    const uint16_t service = IsIcmp(protocol) ? MakeIcmpService(Draw(3), Draw(3)) : DrawService();
    return {tenant, initiator, responder, {DrawAddress(family), DrawAddress(family), protocol, service}};
  }

  // Each port has a group of its own and few addresses, so that a rule reaches the other ports only by its prefix.
  // Appends a probe for each pair of addresses, which are the first and last of each prefix.
  Deltas MakePortsWithFewAddresses(std::vector<Probe>& probes) {
    std::vector<proto::Change> changes;
    std::vector<std::pair<uint64_t, IpAddress>> ends;
    for (uint64_t index = 0; index < kPortsPerTenant; ++index) {
      proto::Port& port =
          *changes.emplace_back(testing::PutPort(100 + index, 1, 1, {}, {1 + index})).mutable_put_port();
      for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
        const int host_bit_count = static_cast<int>(Draw(3));
        const IpPrefix prefix = IpPrefix::FromAddress(DrawAddress(family), GetBitCount(family) - host_bit_count);
        port.add_addresses(prefix.Encode());
        for (const int offset : {0, (1 << host_bit_count) - 1}) {
          ends.emplace_back(port.number(), IpAddress::FromInteger(family, prefix.address.ToInteger() + offset));
        }
      }
    }
    for (const auto& [initiator, source] : ends) {
      for (const auto& [responder, destination] : ends) {
        if (source.family == destination.family)
          probes.push_back({1, initiator, responder, {source, destination, 6, 80}});
      }
    }
    return testing::MakeDeltas(1, changes);
  }

  // Deletes, adds or replaces one rule. Its prefix covers an address of `probes`, and may be longer than the port's.
  Deltas MakePrefixRuleEdit(const std::vector<Probe>& probes) {
    const uint64_t number = 1 + Draw(80);
    proto::Change change =
        testing::PutRule(number, 1 + Draw(kPortsPerTenant), Draw(2) == 0 ? proto::Rule::INGRESS : proto::Rule::EGRESS);
    const IpAddress address = probes[Draw(probes.size())].flow.responder_address;
    const int length = static_cast<int>(Draw(2) == 0 ? Draw(3) : GetBitCount(address.family) - Draw(3));
    proto::Rule& rule = *change.mutable_put_rule();
    rule.set_ipv6(address.family == IpFamily::kV6);
    rule.set_remote_prefix(IpPrefix::FromAddress(address, length).Encode());
    rule.set_action(Draw(4) == 0 ? proto::Rule::DENY : proto::Rule::ALLOW);
    rule.set_priority(Draw(20));
    if (Draw(4) == 0) change.set_delete_rule(number);
    return testing::MakeDeltas(1, {change});
  }

 private:
  uint64_t Draw(uint64_t bound) { return random_() % bound; }
  IpFamily DrawFamily() { return Draw(3) == 0 ? IpFamily::kV6 : IpFamily::kV4; }
  uint64_t DrawPort(uint64_t tenant) { return tenant * 100 + Draw(kPortsPerTenant); }
  uint8_t DrawProtocol() { return std::array<uint8_t, 6>{6, 6, 17, 1, 58, 255}[Draw(6)]; }
  uint16_t DrawService() { return Draw(2) == 0 ? 250 + Draw(40) : Draw(16) * 0x1111; }

  // Varies in the first, middle and last bits.
  IpAddress DrawAddress(IpFamily family) {
    const int bit_count = GetBitCount(family);
    return IpAddress::FromInteger(
        family, absl::uint128(Draw(4)) << (bit_count - 2) | absl::uint128(Draw(4)) << (bit_count / 2 - 1) | Draw(4));
  }

  IpPrefix DrawPrefix(IpFamily family) {
    const int length = static_cast<int>(Draw(3) * (GetBitCount(family) / 2 - 1) + Draw(3));
    return IpPrefix::FromAddress(DrawAddress(family), length);
  }

  proto::Change MakePort(uint64_t tenant) {
    proto::Change change = testing::PutPort(DrawPort(tenant), Draw(12) == 0 ? 2 : 1, Draw(kHostCount + 1), {}, {});
    proto::Port& port = *change.mutable_put_port();
    for (uint64_t count = Draw(3); count > 0; --count) port.add_addresses(DrawPrefix(DrawFamily()).Encode());
    for (const char* const everything : {"0.0.0.0/0", "::/0"}) {
      if (Draw(5) != 0) port.add_addresses(testing::ParsePrefix(everything).Encode());
    }
    for (uint64_t count = Draw(5); count > 0; --count) port.add_security_groups(1 + Draw(3));
    for (uint64_t count = Draw(3); count > 0; --count) port.add_previous_hosts(1 + Draw(2 * kHostCount));
    for (uint64_t count = Draw(2) * Draw(60); count > 0; --count) {
      proto::AddressClaim& claim = *port.add_claims();
      claim.set_address(DrawAddress(DrawFamily()).Encode());
      claim.set_epoch(1 + Draw(5));
    }
    port.set_disabled(Draw(20) == 0);
    port.set_port_security_disabled(Draw(10) == 0);
    return change;
  }

  proto::Change MakeRule() {
    proto::Change change = testing::PutRule(1 + Draw(max_rule_count_), Draw(2) == 0 ? 1 : 1 + Draw(3),
                                            Draw(2) == 0 ? proto::Rule::INGRESS : proto::Rule::EGRESS);
    proto::Rule& rule = *change.mutable_put_rule();
    const IpFamily family = DrawFamily();
    rule.set_ipv6(family == IpFamily::kV6);
    rule.set_action(Draw(4) == 0 ? proto::Rule::DENY : proto::Rule::ALLOW);
    // Broad rules come last; otherwise the first few would hide all the others.
    const bool is_broad = Draw(max_rule_count_) < 12;
    rule.set_priority(is_broad ? 65535 : Draw(20));
    if (!is_broad) DrawServices(rule);
    const uint64_t remote = Draw(is_broad ? 10 : 6);
    if (remote <= 2) rule.set_remote_prefix(DrawPrefix(family).Encode());
    if (remote == 3) rule.set_remote_security_group(1 + Draw(30));
    if (remote == 4) rule.set_remote_address_group(20 + Draw(2));
    if (remote == 5) rule.set_remote_shared_address_group(kFirstSharedGroup + Draw(2));
    return change;
  }

  void DrawServices(proto::Rule& rule) {
    rule.set_protocol(DrawProtocol());
    if (IsIcmp(rule.protocol())) {
      rule.set_port_range_min(Draw(3));
      if (Draw(2) == 0) rule.set_port_range_max(Draw(3));
      return;
    }
    const uint32_t first = DrawService();
    const uint32_t width = Draw(2) == 0 ? 0 : Draw(Draw(8) == 0 ? 9000 : 20);
    if (Draw(50) != 0) rule.set_port_range_min(first);
    if (Draw(50) != 0) rule.set_port_range_max(std::min(first + width, 65535U));
  }

  proto::Change MakeGroupUpdate(uint64_t group) {
    proto::Change change = testing::UpdateGroup(group, {});
    proto::AddressGroupUpdate& update = *change.mutable_update_address_group();
    for (uint64_t count = Draw(3); count > 0; --count) update.add_added(DrawPrefix(DrawFamily()).Encode());
    // A long list takes the path that edits a copy.
    for (uint64_t count = Draw(8) == 0 ? 1200 : Draw(20); count > 0; --count) {
      update.add_removed(DrawPrefix(DrawFamily()).Encode());
    }
    return change;
  }

  proto::Change MakeChange(uint64_t tenant) {
    const uint64_t choice = Draw(12);
    if (choice < 3) return MakePort(tenant);
    if (choice < 6) return MakeRule();
    if (choice < 9) return MakeGroupUpdate(20 + Draw(2));
    proto::Change change;
    if (choice == 9) change.set_delete_port(DrawPort(1 + Draw(kTenantCount)));
    if (choice == 10) change.set_delete_rule(1 + Draw(max_rule_count_));
    if (choice == 11) change.set_delete_address_group(20 + Draw(2));
    return change;
  }

  std::mt19937_64 random_;
  uint64_t max_rule_count_;
};

Verdict ComputeVerdict(const Store& store, const Probe& probe) {
  return ComputeVerdict(store.FindPort(PortId{probe.initiator}), store.FindPort(PortId{probe.responder}), probe.flow);
}

uint64_t FindReceiver(const Store& store, const Probe& probe) {
  const Scope* const tenant = store.FindScope(ScopeId{probe.tenant});
  const Port* const port = tenant ? tenant->FindPortByAddress(NetworkId{1}, probe.flow.responder_address) : nullptr;
  return port ? ToNumber(port->id) : 0;
}

uint64_t FindSoleOwner(const Store& store, const Probe& probe) {
  uint64_t sum = 0;  // Two sole owners give a sum that is no port's number.
  if (const Scope* const tenant = store.FindScope(ScopeId{probe.tenant})) {
    tenant->ports().VisitAll([&](const auto& entry) {
      const Port& port = *entry.second;
      if (port.network != NetworkId{1} || !tenant->IsSoleOwner(port, probe.flow.responder_address)) return;
      sum += ToNumber(port.id);
    });
  }
  return sum;
}

Deltas ExportAll(const Store& store) {
  Deltas deltas;
  for (const ScopeId id : store.ListScopes()) *deltas.Add() = store.ExportScope(id);
  return deltas;
}

std::string SerializeAll(const Store& store) {
  std::string bytes;
  for (const proto::ScopeDelta& delta : ExportAll(store)) bytes += delta.SerializeAsString();
  return bytes;
}

class RandomHistoryTest : public ::testing::TestWithParam<int> {
 protected:
  static constexpr Epoch kEpochCount = 60;

  Deltas MakeDeltas(Epoch epoch) { return epoch == 1 ? generator_.MakeInitialDeltas() : generator_.MakeDeltas(); }

  Generator generator_{static_cast<uint64_t>(GetParam())};
  ReferencePolicy reference_;
};

TEST_P(RandomHistoryTest, VerdictsMatchAndChangeOnlyWithLastChange) {
  Store store;
  std::vector<Probe> probes(100);
  for (Probe& probe : probes) probe = generator_.MakeProbe();
  std::vector<std::tuple<Verdict, uint64_t, uint64_t>> previous(probes.size());
  for (Epoch epoch = 1; epoch <= kEpochCount; ++epoch) {
    const Deltas deltas = MakeDeltas(epoch);
    store.Apply(epoch, deltas);
    reference_.Apply(deltas);
    for (size_t index = 0; index < probes.size(); ++index) {
      const Probe& probe = probes[index];
      const Verdict verdict = ComputeVerdict(store, probe);
      const uint64_t receiver = FindReceiver(store, probe);
      ASSERT_EQ(verdict, reference_.ComputeVerdict(probe.initiator, probe.responder, probe.flow)) << "epoch " << epoch;
      ASSERT_EQ(receiver, reference_.FindReceiver(probe.tenant, 1, probe.flow.responder_address)) << "epoch " << epoch;
      const uint64_t sole_owner = FindSoleOwner(store, probe);
      ASSERT_EQ(sole_owner, reference_.FindSoleOwner(probe.tenant, 1, probe.flow.responder_address))
          << "epoch " << epoch;

      const auto [old_verdict, old_receiver, old_sole_owner] =
          std::exchange(previous[index], {verdict, receiver, sole_owner});
      const Scope* const tenant = store.FindScope(ScopeId{probe.tenant});
      if (!tenant || probe.responder / 100 != probe.tenant) continue;
      const auto is_invalidated = [&](uint64_t number) {
        const Port* const port = tenant->FindPort(PortId{number});
        return (port ? tenant->GetLastChange(*port) : tenant->last_change()) == epoch;
      };
      if (is_invalidated(probe.initiator) && is_invalidated(probe.responder)) continue;
      ASSERT_TRUE(verdict == old_verdict || old_verdict.reason == VerdictReason::kPortMissing) << "epoch " << epoch;
      ASSERT_TRUE((receiver == old_receiver && sole_owner == old_sole_owner) || old_receiver == 0) << "epoch " << epoch;
    }
  }
}

TEST_P(RandomHistoryTest, PrefixRuleInvalidatesOnlyItsGroupAndTheOwnersOfItsAddresses) {
  Store store;
  std::vector<Probe> probes;
  store.Apply(1, generator_.MakePortsWithFewAddresses(probes));
  std::vector<Verdict> verdicts(probes.size());
  std::ranges::transform(probes, verdicts.begin(), [&](const Probe& probe) { return ComputeVerdict(store, probe); });
  size_t changed_count = 0;
  size_t retained_count = 0;
  for (Epoch epoch = 2; epoch <= 4 * kEpochCount; ++epoch) {
    store.Apply(epoch, generator_.MakePrefixRuleEdit(probes));
    const Scope& tenant = *store.FindScope(ScopeId{1});
    const auto is_invalidated = [&](uint64_t port) {
      return tenant.GetLastChange(*tenant.FindPort(PortId{port})) == epoch;
    };
    for (size_t index = 0; index < probes.size(); ++index) {
      const Verdict verdict = ComputeVerdict(store, probes[index]);
      const bool has_changed = std::exchange(verdicts[index], verdict) != verdict;
      const bool is_retained = !is_invalidated(probes[index].initiator) || !is_invalidated(probes[index].responder);
      ASSERT_FALSE(has_changed && is_retained) << "epoch " << epoch << ", probe " << index;
      changed_count += has_changed ? 1 : 0;
      retained_count += is_retained ? 1 : 0;
    }
  }
  EXPECT_GT(changed_count, probes.size());
  EXPECT_GT(retained_count, kEpochCount * probes.size() / 2);  // An eighth of all checks.
}

TEST_P(RandomHistoryTest, ReportedChangesTrackPortsAndSubscriptions) {
  Store store(Store::Role::kDistribute);
  std::set<Subscription> subscriptions;
  std::map<PortId, HostNumber> port_hosts;
  for (Epoch epoch = 1; epoch <= kEpochCount; ++epoch) {
    const Deltas deltas = MakeDeltas(epoch);
    const CommitResult result = store.Apply(epoch, deltas);
    reference_.Apply(deltas);
    for (const Subscription& added : result.added_subscriptions) ASSERT_TRUE(subscriptions.insert(added).second);
    for (const Subscription& removed : result.removed_subscriptions) ASSERT_EQ(subscriptions.erase(removed), 1);
    ASSERT_EQ(subscriptions, reference_.ListSubscriptions());
    for (const PortChange& change : result.port_changes) {
      ASSERT_EQ(port_hosts.contains(change.port), change.kind != PortChange::Kind::kAdded);
      ASSERT_EQ(std::exchange(port_hosts[change.port], change.new_host), change.old_host);
      if (change.kind == PortChange::Kind::kRemoved) port_hosts.erase(change.port);
    }
    ASSERT_EQ(port_hosts, reference_.ListPortHosts());
  }
  std::set<Subscription> by_host, by_scope;
  for (uint64_t number = 0; number < kFirstSharedGroup + 2; ++number) {
    for (const ScopeId scope : store.ListScopesOfHost(HostNumber{number})) by_host.insert({HostNumber{number}, scope});
    for (const HostNumber host : store.ListHostsOfScope(ScopeId{number})) by_scope.insert({host, ScopeId{number}});
  }
  EXPECT_EQ(by_host, subscriptions);
  EXPECT_EQ(by_scope, subscriptions);
}

TEST_P(RandomHistoryTest, EveryRouteGivesTheSamePolicy) {
  Store stepwise, coalesced, from_snapshot, relay(Store::Role::kDistribute);
  Deltas all_deltas;
  for (Epoch epoch = 1; epoch <= kEpochCount; ++epoch) {
    const Deltas deltas = MakeDeltas(epoch);
    stepwise.Apply(epoch, deltas);
    relay.Apply(epoch, deltas);
    all_deltas.MergeFrom(deltas);
    if (epoch % 7 == 0 || epoch == kEpochCount) coalesced.Apply(epoch, std::exchange(all_deltas, {}));
  }
  Deltas snapshots = ExportAll(relay);
  std::reverse(snapshots.begin(), snapshots.end());
  from_snapshot.Apply(kEpochCount, snapshots);
  for (const Store* const store : {&coalesced, &from_snapshot}) {
    EXPECT_TRUE(SerializeAll(*store) == SerializeAll(stepwise));
    for (int count = 0; count < 500; ++count) {
      const Probe probe = generator_.MakeProbe();
      ASSERT_EQ(ComputeVerdict(*store, probe), ComputeVerdict(stepwise, probe));
      ASSERT_EQ(FindReceiver(*store, probe), FindReceiver(stepwise, probe));
    }
  }
}

TEST_P(RandomHistoryTest, SlicesInterleavedWithDeltasGiveTheCurrentScope) {
  Store relay(Store::Role::kDistribute);
  Epoch epoch = 1;
  for (; epoch <= kEpochCount; ++epoch) relay.Apply(epoch, MakeDeltas(epoch));
  for (const ScopeId scope : relay.ListScopes()) {
    const size_t byte_limit = 1 + relay.ExportScope(scope).ByteSizeLong() / (1 + GetParam() * 10);
    Deltas pieces;
    for (ExportCursor cursor; cursor.section != ExportCursor::Section::kEnd; ++epoch) {
      *pieces.Add() = relay.ExportSlice(scope, cursor, byte_limit);
      const Deltas deltas = MakeDeltas(epoch);
      relay.Apply(epoch, deltas);
      for (const proto::ScopeDelta& delta : deltas) {
        if (ScopeId{delta.scope()} == scope) *pieces.Add() = delta;
      }
    }
    Store receiver;
    receiver.Apply(epoch, pieces);
    EXPECT_TRUE(receiver.ExportScope(scope).SerializeAsString() == relay.ExportScope(scope).SerializeAsString())
        << "scope " << ToNumber(scope);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHistoryTest, ::testing::Range(0, 45));

class ClassBenchTest : public ::testing::TestWithParam<std::string> {};

TEST_P(ClassBenchTest, MatchesReferenceAtEveryRuleBoundary) {
  const std::vector<proto::Change> rules = testing::ReadClassBenchRules(GetParam(), 1, 100);
  if (rules.empty()) GTEST_SKIP() << "../shared/data is absent";
  Deltas deltas = testing::MakeDeltas(1, rules);
  deltas.MergeFrom(testing::MakeDeltas(
      1, {testing::PutPort(1, 1, 1, {"0.0.0.0/0"}, {2}), testing::PutPort(2, 1, 1, {"10.0.0.2"}, {1}),
          testing::PutRule(1, 2, proto::Rule::EGRESS)}));
  Store store;
  store.Apply(1, deltas);
  ReferencePolicy reference;
  reference.Apply(deltas);
  std::set<RuleId> deciding_rules;
  for (const proto::Change& change : rules) {
    const proto::Rule& rule = change.put_rule();
    const IpPrefix prefix = *IpPrefix::Decode(rule.remote_prefix());
    for (const uint64_t address : {prefix.address.low, prefix.GetLastAddress().low + 1}) {
      for (const uint32_t service : {rule.port_range_min() - 1, rule.port_range_max(), rule.port_range_max() + 1}) {
        const Flow flow{IpAddress::FromV4(address), testing::ParseAddress("10.0.0.2"),
                        static_cast<uint8_t>(rule.protocol()), static_cast<uint16_t>(service)};
        const Verdict verdict = ComputeVerdict(store, {1, 1, 2, flow});
        ASSERT_EQ(verdict, reference.ComputeVerdict(1, 2, flow)) << rule.DebugString();
        deciding_rules.insert(verdict.ingress_rule);
      }
    }
  }
  EXPECT_GT(deciding_rules.size(), 100);
}

INSTANTIATE_TEST_SUITE_P(RuleSets, ClassBenchTest, ::testing::Values("acl1_1k", "fw1_1k"));

}  // namespace
}  // namespace epochwall::policy
