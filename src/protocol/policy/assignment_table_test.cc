#include "protocol/policy/assignment_table.h"

#include <gtest/gtest.h>

#include "protocol/policy/verdict.h"
#include "tests/fixtures/policy/router_changes.h"

namespace epochwall::policy::testing {
namespace {

constexpr uint64_t kTenant = 1;
constexpr uint64_t kNetwork = 4;
constexpr uint64_t kSecurityGroup = 5;
constexpr uint64_t kPort = 11;
constexpr uint64_t kAddressGroup = 30;
constexpr uint64_t kAssignment = 40;

// The port accepts connections from the address group, whose members no port owns.
class AssignmentTest : public ::testing::TestWithParam<Store::Role> {
 protected:
  AssignmentTest() {
    proto::Change ingress = PutRule(21, kSecurityGroup, proto::Rule::INGRESS);
    ingress.mutable_put_rule()->set_remote_address_group(kAddressGroup);
    Apply({PutPort(kPort, kNetwork, 7, {"10.0.0.1"}, {kSecurityGroup}), ingress,
           UpdateGroup(kAddressGroup, {"198.51.100.0/24", "203.0.113.0/24", "2001:db8::/64"})});
    Apply({PutAssignment(kAssignment, kNetwork, "10.0.0.1", "192.0.2.9")});
  }

  const Scope& GetTenant() const { return *store_.FindScope(ScopeId{kTenant}); }
  // Returns whether the edit makes the port's entries stale.
  bool Apply(const std::vector<proto::Change>& changes) {
    store_.Apply(store_.applied_epoch() + 1, MakeDeltas(kTenant, changes));
    return GetTenant().GetLastChange(*store_.FindPort(PortId{kPort})) == store_.applied_epoch();
  }
  static proto::Change PutDenyRule(uint64_t number, std::string_view prefix) {
    proto::Change change = PutRule(number, kSecurityGroup, proto::Rule::INGRESS);
    change.mutable_put_rule()->set_action(proto::Rule::DENY);
    change.mutable_put_rule()->set_remote_prefix(ParsePrefix(prefix).Encode());
    return change;
  }
  VerdictReason GetVerdict(Direction direction, std::string_view initiator, std::string_view responder) const {
    return ComputeExternalVerdict(GetTenant(), store_.FindPort(PortId{kPort}),
                                  GetTenant().assignment_table().Find(kAssignment), direction,
                                  {ParseAddress(initiator), ParseAddress(responder), IPPROTO_TCP, 22})
        .reason;
  }

  Store store_{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Roles, AssignmentTest, ::testing::Values(Store::Role::kEnforce, Store::Role::kDistribute));

TEST_P(AssignmentTest, EditOfOutsideAddressesRaisesLastChange) {
  EXPECT_TRUE(Apply({PutDenyRule(22, "203.0.113.0/25")}));
  EXPECT_TRUE(Apply({UpdateGroup(kAddressGroup, {}, {"198.51.100.0/24"})}));
  EXPECT_TRUE(Apply({UpdateGroup(kAddressGroup, {}, {"2001:db8::/64"})}));
}

TEST_P(AssignmentTest, EditOfOutsideAddressesIsIgnoredAfterTheLastAssignment) {
  EXPECT_TRUE(Apply({DeleteAssignment(kAssignment)}));
  EXPECT_FALSE(Apply({PutDenyRule(22, "203.0.113.0/25")}));
  EXPECT_FALSE(Apply({UpdateGroup(kAddressGroup, {}, {"198.51.100.0/24"})}));
  EXPECT_TRUE(Apply({PutAssignment(kAssignment + 1, kNetwork, "10.0.0.1", "192.0.2.9")}));
}

TEST_P(AssignmentTest, SnapshotKeepsAssignments) {
  Deltas deltas;
  *deltas.Add() = store_.ExportScope(ScopeId{kTenant});
  store_.Apply(store_.applied_epoch() + 1, deltas);
  const AssignmentTable& table = GetTenant().assignment_table();
  const Assignment* const assignment = table.FindByPrivateAddress(NetworkId{kNetwork}, ParseAddress("10.0.0.1"));
  ASSERT_NE(assignment, nullptr);
  EXPECT_EQ(assignment->public_address, ParseAddress("192.0.2.9"));
  EXPECT_EQ(table.FindByPrivateAddress(NetworkId{kNetwork - 1}, ParseAddress("10.0.0.1")), nullptr);
  EXPECT_EQ(table.FindByPrivateAddress(NetworkId{kNetwork}, ParseAddress("10.0.0.0")), nullptr);
  EXPECT_TRUE(Apply({PutDenyRule(22, "203.0.113.0/25")}));
}

using ExternalVerdictTest = AssignmentTest;
INSTANTIATE_TEST_SUITE_P(Roles, ExternalVerdictTest, ::testing::Values(Store::Role::kEnforce));

TEST_P(ExternalVerdictTest, NeedsTheAssignmentAndThePortsRules) {
  EXPECT_EQ(GetVerdict(Direction::kIngress, "203.0.113.7", "10.0.0.1"), VerdictReason::kAllowed);
  EXPECT_EQ(GetVerdict(Direction::kIngress, "192.0.2.7", "10.0.0.1"), VerdictReason::kNoIngressRule);
  EXPECT_EQ(GetVerdict(Direction::kIngress, "203.0.113.7", "10.0.0.2"), VerdictReason::kNoRouter);
  EXPECT_EQ(GetVerdict(Direction::kEgress, "10.0.0.1", "203.0.113.7"), VerdictReason::kNoEgressRule);
  Apply({PutRule(23, kSecurityGroup, proto::Rule::EGRESS), PutDenyRule(22, "203.0.113.0/25")});
  EXPECT_EQ(GetVerdict(Direction::kEgress, "10.0.0.1", "203.0.113.7"), VerdictReason::kAllowed);
  EXPECT_EQ(GetVerdict(Direction::kIngress, "203.0.113.7", "10.0.0.1"), VerdictReason::kIngressDenyRule);
  Apply({DeleteAssignment(kAssignment), PutAssignment(kAssignment + 1, kNetwork, "10.0.0.1", "192.0.2.9")});
  EXPECT_EQ(GetVerdict(Direction::kEgress, "10.0.0.1", "203.0.113.7"), VerdictReason::kPortMissing);
}

TEST_P(ExternalVerdictTest, RemoteSecurityGroupMatchesNoOutsideAddress) {
  proto::Change rule = PutRule(23, kSecurityGroup, proto::Rule::INGRESS);
  rule.mutable_put_rule()->set_remote_security_group(kSecurityGroup);
  Apply({rule, PutPort(kPort + 1, kNetwork, 7, {"0.0.0.0/0"}, {kSecurityGroup})});
  EXPECT_EQ(GetVerdict(Direction::kIngress, "192.0.2.7", "10.0.0.1"), VerdictReason::kNoIngressRule);
}

}  // namespace
}  // namespace epochwall::policy::testing
