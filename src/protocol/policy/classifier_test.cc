// Large rule sets and many groups, checked against ReferencePolicy. store_random_test.cc has the small ones.
#include <gtest/gtest.h>

#include "protocol/policy/partial_parse.h"
#include "protocol/policy/preview.h"
#include "tests/fixtures/policy/reference_policy.h"
#include "tests/fixtures/policy/rule_shapes.h"

namespace epochwall::policy {
namespace {

Deltas DeferDeltas(const Deltas& deltas) {
  Deltas deferred;
  for (const proto::ScopeDelta& delta : deltas) {
    EXPECT_TRUE(ParseDeferredDelta(delta.SerializeAsString(), *deferred.Add()));
  }
  return deferred;
}

Verdict ComputeVerdict(const Store& store, const Flow& flow) {
  return ComputeVerdict(store.FindPort(PortId{1}), store.FindPort(PortId{2}), flow);
}

TEST(ClassifierTest, EveryShapeMatchesTheReferenceWhileDecidingRulesAreDeleted) {
  for (int index = 0; index < testing::RuleShape::kCount; ++index) {
    const testing::RuleShape shape(index);
    Store store;
    testing::ReferencePolicy reference;
    std::mt19937 random(index);
    Deltas deltas = shape.MakeTenant(2'000, 200, 5);
    for (Epoch epoch = 1; epoch <= 30; ++epoch) {
      store.Apply(epoch, DeferDeltas(deltas));
      reference.Apply(deltas);
      const Flow flow = shape.DrawFlow(random);
      const Verdict verdict = ComputeVerdict(store, flow);
      ASSERT_EQ(verdict, reference.ComputeVerdict(1, 2, flow)) << shape.GetName();
      proto::Change deletion;
      deletion.set_delete_rule(ToNumber(verdict.ingress_rule));
      deltas = testing::MakeDeltas(testing::RuleShape::kTenant, {deletion});
    }
  }
}

// There are enough groups for most to be indexed, and some grow too large for that and shrink again.
TEST(ClassifierTest, EditsOfManyAddressGroupsMatchTheReferenceInStoreAndPreview) {
  constexpr uint64_t kGroupCount = 100;
  std::mt19937 random(1);
  const auto draw_address = [&](bool is_v6) {
    return IpAddress::FromInteger(is_v6 ? IpFamily::kV6 : IpFamily::kV4, random() % 256);
  };
  const auto draw_prefix = [&] {
    const IpAddress address = draw_address(random() % 2 == 0);
    return IpPrefix::FromAddress(address, GetBitCount(address.family) - static_cast<int>(random() % 4)).ToString();
  };
  std::vector<std::string> padding(9'000);
  for (size_t index = 0; index < padding.size(); ++index) padding[index] = IpAddress::FromV4(250 + index).ToString();
  const auto draw_change = [&] {
    const uint64_t group = 100 + random() % kGroupCount;
    proto::Change change = testing::PutRule(10 + random() % 600, 1, proto::Rule::INGRESS);
    change.mutable_put_rule()->set_ipv6(random() % 2 == 0);
    change.mutable_put_rule()->set_priority(random() % 100);
    change.mutable_put_rule()->set_action(random() % 50 == 0 ? proto::Rule::DENY : proto::Rule::ALLOW);
    change.mutable_put_rule()->set_remote_address_group(group);
    std::vector<std::string> removed(100);
    std::ranges::generate(removed, draw_prefix);
    if (random() % 2 == 0) change = testing::UpdateGroup(group, {draw_prefix(), draw_prefix(), draw_prefix()}, removed);
    if (random() % 40 == 0) change.set_delete_address_group(group);
    return change;
  };

  Store store;
  testing::ReferencePolicy reference;
  std::vector changes = {testing::PutPort(1, 1, 1, {"0.0.0.0/0", "::/0"}, {}),
                         testing::PutPort(2, 1, 1, {"0.0.0.0/0", "::/0"}, {1})};
  changes.front().mutable_put_port()->set_port_security_disabled(true);
  std::set<RuleId> deciding_rules;
  for (Epoch epoch = 1; epoch <= 150; ++epoch) {
    std::generate_n(std::back_inserter(changes), 20, draw_change);
    if (epoch % 10 == 5) changes.push_back(testing::UpdateGroup(100 + epoch / 10, padding));
    if (epoch % 10 == 6) changes.push_back(testing::UpdateGroup(100 + epoch / 10, {}, padding));
    const Deltas deltas = testing::MakeDeltas(1, std::exchange(changes, {}));
    Preview preview(store);
    preview.Apply(deltas);
    store.Apply(epoch, DeferDeltas(deltas));
    reference.Apply(deltas);
    for (int count = 0; count < 20; ++count) {
      const Flow flow{draw_address(count % 2 == 0), draw_address(count % 2 == 0), 6, 80};
      const Verdict expected = reference.ComputeVerdict(1, 2, flow);
      ASSERT_EQ(ComputeVerdict(store, flow), expected) << "epoch " << epoch;
      ASSERT_EQ(preview.ComputeVerdict(TenantId{1}, PortId{1}, PortId{2}, flow), expected) << "epoch " << epoch;
      deciding_rules.insert(expected.ingress_rule);
    }
  }
  EXPECT_GT(deciding_rules.size(), 100);
}

}  // namespace
}  // namespace epochwall::policy
