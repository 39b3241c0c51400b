#include "protocol/policy/recent_edits.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/policy/assignment_number.h"
#include "protocol/policy/verdict.h"
#include "tests/fixtures/policy/router_changes.h"

namespace epochwall::policy::testing {
namespace {

constexpr uint64_t kTenant = 1;
constexpr uint64_t kSharedGroup = 2;
constexpr uint64_t kNetwork = 3;
constexpr uint64_t kPort = 10;
constexpr uint64_t kAddressGroup = 20;
constexpr uint64_t kAssignment = MakeAssignmentNumber(30);
constexpr std::array kOutsideAddresses{"198.51.100.1", "198.51.100.2", "198.51.100.3"};

// Draws from small ranges, so that many changes alter a verdict of kPort, and many undo each other.
class RecentEditsTest : public ::testing::TestWithParam<int> {
 protected:
  struct Probe {
    Direction direction;
    Flow flow;
  };

  static std::vector<Probe> ListProbes() {
    const IpAddress address = ParseAddress("10.0.0.2");
    std::vector<Probe> probes;
    for (const char* const outside_address : kOutsideAddresses) {
      for (const uint16_t service : {1, 2, 3}) {
        probes.push_back({Direction::kEgress, {address, ParseAddress(outside_address), IPPROTO_UDP, service}});
        probes.push_back({Direction::kIngress, {ParseAddress(outside_address), address, IPPROTO_UDP, service}});
      }
    }
    return probes;
  }

  static bool IsAllowed(const Store& store, const Probe& probe) {
    const Scope& tenant = *store.FindScope(ScopeId{kTenant});
    return ComputeExternalVerdict(tenant, tenant.FindPort(PortId{kPort}), tenant.assignment_table().Find(kAssignment),
                                  probe.direction, probe.flow)
        .IsAllowed();
  }

  Deltas MakeDeltas() {
    if (Draw(50) == 0) return testing::MakeDeltas(kSharedGroup, {MakeGroupUpdate(kSharedGroup)});
    const uint64_t choice = Draw(100);
    proto::Change change;
    if (choice < 50) {
      change = MakeRule();
    } else if (choice < 60) {
      change.set_delete_rule(1 + Draw(12));
    } else if (choice < 72) {
      change = MakeGroupUpdate(kAddressGroup);
    } else if (choice < 74) {
      change.set_delete_address_group(kAddressGroup);
    } else if (choice < 84) {
      const std::array<const char*, 3> addresses{"10.0.0.9", "10.0.0.3", DrawOutsideAddress()};
      change = PutPort(kPort - 1 + 2 * Draw(2), kNetwork, 1, {addresses[Draw(3)]}, {1});
    } else if (choice < 89) {
      change.set_delete_port(kPort - 1 + 2 * Draw(2));
    } else if (choice < 92) {
      change = PutPort(kPort, kNetwork, 1, {"10.0.0.2", "10.0.0.9"}, {1 + Draw(2)});
    } else if (choice < 98) {
      change = PutAssignment(MakeAssignmentNumber(30 + Draw(2)), kNetwork, "10.0.0.2", "203.0.113.1");
      change.mutable_put_assignment()->set_is_suspended(Draw(4) == 0);
    } else {
      change = PutRouter(40, {{kNetwork, "10.0.0.1/24"}}, std::vector<RouteFields>(Draw(2), {"0.0.0.0/0", "10.0.0.9"}));
    }
    return testing::MakeDeltas(kTenant, {change});
  }

  uint64_t Draw(uint64_t bound) { return random_() % bound; }

 private:
  const char* DrawOutsideAddress() { return kOutsideAddresses[Draw(kOutsideAddresses.size())]; }

  proto::Change MakeGroupUpdate(uint64_t number) {
    return UpdateGroup(number, {DrawOutsideAddress()}, {DrawOutsideAddress()});
  }

  proto::Change MakeRule() {
    proto::Change change =
        PutRule(1 + Draw(12), 1 + Draw(2), Draw(2) == 0 ? proto::Rule::INGRESS : proto::Rule::EGRESS);
    proto::Rule& rule = *change.mutable_put_rule();
    rule.set_action(Draw(4) == 0 ? proto::Rule::DENY : proto::Rule::ALLOW);
    rule.set_priority(Draw(20));
    rule.set_protocol(IPPROTO_UDP);
    rule.set_port_range_min(1 + Draw(3));
    rule.set_port_range_max(rule.port_range_min() + Draw(2));
    const uint64_t remote = Draw(6);
    if (remote == 0) rule.set_remote_prefix(ParsePrefix(DrawOutsideAddress()).Encode());
    if (remote == 1) rule.set_remote_address_group(kAddressGroup);
    if (remote == 2) rule.set_remote_shared_address_group(kSharedGroup);
    if (remote == 3) rule.set_remote_security_group(1);
    return change;
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
};
INSTANTIATE_TEST_SUITE_P(Seeds, RecentEditsTest, ::testing::Range(0, 8));

TEST_P(RecentEditsTest, VerdictHasHeldAtEveryEpochSinceTheFirstEpoch) {
  const std::vector<Probe> probes = ListProbes();
  Store reference, store;  // The first applies each epoch by itself.
  std::vector<Epoch> change_epochs(probes.size());
  std::vector<bool> verdicts(probes.size());
  Deltas pending;
  size_t earlier_count = 0;
  for (Epoch epoch = 1; epoch <= 2000; ++epoch) {
    const Deltas deltas =
        epoch > 1 ? MakeDeltas()
                  : testing::MakeDeltas(kTenant, {PutPort(kPort, kNetwork, 1, {"10.0.0.2"}, {1}),
                                                  PutAssignment(kAssignment, kNetwork, "10.0.0.2", "203.0.113.1")});
    reference.Apply(epoch, deltas);
    pending.MergeFrom(deltas);
    for (size_t index = 0; index < probes.size(); ++index) {
      if (IsAllowed(reference, probes[index]) == verdicts[index]) continue;
      verdicts[index].flip();
      change_epochs[index] = epoch;
    }
    if (Draw(3) != 0) continue;
    store.Apply(epoch, std::exchange(pending, {}));
    const Scope& tenant = *store.FindScope(ScopeId{kTenant});
    for (size_t index = 0; index < probes.size(); ++index) {
      const Epoch first_epoch = tenant.recent_edits().GetFirstEpoch(*tenant.FindPort(PortId{kPort}), kAssignment,
                                                                    probes[index].direction, probes[index].flow);
      ASSERT_GE(first_epoch, change_epochs[index]) << "epoch " << epoch << ", probe " << index;
      earlier_count += first_epoch < epoch ? 1 : 0;
    }
  }
  EXPECT_GT(earlier_count, 200 * probes.size());
}

TEST(RecentEditsLimitTest, EvictedItemConcernsEveryConnection) {
  RecentEdits edits;
  const std::vector<RecentEdits::Item> items{{.number = kPort, .kind = RecentEdits::Item::Kind::kPortOrAssignment}};
  for (Epoch epoch = 1; epoch <= RecentEdits::kMaxItemCount + 5; ++epoch) edits.AddUpdate(epoch, items);
  EXPECT_EQ(edits.GetFirstEpoch(Port(), kAssignment, Direction::kEgress, {}), 5);
}

}  // namespace
}  // namespace epochwall::policy::testing
