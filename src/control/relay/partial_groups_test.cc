// A held tenant's new rule names a large shared group, or an edit changes much of one.
#include "control/relay/partial_groups.h"

#include <gmock/gmock.h>

#include <random>

#include "tests/fixtures/policy/router_changes.h"
#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kTenant = 1000;
constexpr uint64_t kGroup = 1200;
constexpr uint64_t kPort = 2000;  // Also its address, which is the member with index kPort / 2.
constexpr uint64_t kRule = 3000;

proto::ScopeDelta PutPortWithPrefixes(std::initializer_list<const char*> prefixes) {
  proto::ScopeDelta delta = PutPort(kTenant, kPort + 1, 1);
  for (const char* prefix : prefixes)
    delta.mutable_changes(0)->mutable_put_port()->add_addresses(IpPrefix::Parse(prefix).value_or(IpPrefix()).Encode());
  return delta;
}

proto::ScopeDelta ChangeAssignment(uint64_t tenant, bool exists) {
  proto::ScopeDelta delta;
  delta.set_scope(tenant);
  *delta.add_changes() = exists ? policy::testing::PutAssignment(tenant + 4000, tenant, "10.0.0.1", "192.0.2.1")
                                : policy::testing::DeleteAssignment(tenant + 4000);
  return delta;
}

proto::ScopeDelta RemoveAddresses(uint64_t group, uint32_t first_index, uint32_t count) {
  proto::ScopeDelta delta = AddAddresses(group, first_index, count);
  proto::AddressGroupUpdate& update = *delta.mutable_changes(0)->mutable_update_address_group();
  update.mutable_removed()->Swap(update.mutable_added());
  return delta;
}

// The parameter is the number of leaves.
class PartialGroupTest : public VirtualCluster, public ::testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    StartCluster(3, 2, GetParam());
    Append({PutPort(kTenant, kPort, 1), AddAddresses(kGroup, 0, 60'000)});
    ASSERT_TRUE(WaitForConvergence(1s));
  }

  std::vector<std::string> ListHeldMembers() {
    std::vector<std::string> members;
    switches[1]
        ->store.FindScope(ScopeId{kGroup})
        ->GetSharedAddresses()
        ->VisitMembersFrom({}, [&](const IpPrefix& member) {
          members.push_back(member.ToString());
          return true;
        });
    return members;
  }

  // Whether a group on switch 1 differs, for a referring tenant's address, from the log at the switch's epoch.
  bool HasWrongMembership() {
    const policy::Store& held = switches[1]->store;
    while (expected_.applied_epoch() < held.applied_epoch())
      expected_.Apply(expected_.applied_epoch() + 1, etcd_log[expected_.applied_epoch()].record.deltas());
    bool is_wrong = false;
    for (const ScopeId tenant : held.ListScopes()) {
      for (const ScopeId group : expected_.ListSharedGroups(tenant)) {
        if (!held.HasScope(group)) return true;
        if (expected_.FindScope(tenant)->HasAssignments() && held.FindScope(group)->IsPartial()) return true;
        held.FindScope(tenant)->ports().VisitAll([&](const auto& entry) {
          const IpAddress address = entry.second->addresses[0].address;
          const bool is_member = expected_.FindScope(group)->GetSharedAddresses()->Contains(address);
          if (held.FindScope(group)->GetSharedAddresses()->Contains(address) == is_member) return;
          is_wrong = true;
          ADD_FAILURE() << "group " << ToNumber(group) << ", address " << address.ToString() << ", is_member "
                        << is_member << ", IsPartial " << held.FindScope(group)->IsPartial();
        });
      }
    }
    return is_wrong;
  }

  policy::Store expected_{policy::Store::Role::kDistribute};
};
INSTANTIATE_TEST_SUITE_P(Leaves, PartialGroupTest, ::testing::Values(0, 1));

TEST_P(PartialGroupTest, SlowLinkLetsNoLeaseLapse) {
  network.bottleneck_time_per_byte = 8us;
  network.GetNode("switch-1").is_behind_bottleneck = true;
  const Epoch epoch = Append({PutRule(kTenant, kRule, 1, kGroup)});
  EXPECT_TRUE(RunUntil(300ms, [&] { return switches[1]->position.epoch == epoch; }));
  EXPECT_TRUE(RunWithoutLapse(10s));
  EXPECT_TRUE(HasConverged());
}

TEST_P(PartialGroupTest, LargeEditsOfAHeldGroupLetNoLeaseLapseOnASlowLink) {
  Append({PutRule(kTenant, kRule, 1, kGroup)});
  ASSERT_TRUE(WaitForConvergence(1s));
  network.bottleneck_time_per_byte = 8us;
  network.GetNode("switch-1").is_behind_bottleneck = true;
  for (const proto::ScopeDelta& edit : {AddAddresses(kGroup, 60'000, 60'000), RemoveAddresses(kGroup, 0, 50'000),
                                        RemoveAddresses(kGroup, 50'000, 69'990)}) {
    const Epoch epoch = Append({edit});
    EXPECT_TRUE(RunUntil(300ms, [&] { return switches[1]->position.epoch == epoch; }));
    EXPECT_FALSE(HasWrongMembership());
    EXPECT_TRUE(RunWithoutLapse(15s));
    EXPECT_TRUE(HasConverged());
  }
}

TEST_P(PartialGroupTest, EditOfASmallShareOfAGroupReloadsNothing) {
  Append({AddAddresses(kGroup, 60'000, 140'000), PutRule(kTenant, kRule, 1, kGroup)});
  ASSERT_TRUE(WaitForConvergence(2s));
  switches[1]->is_preload_slow = true;
  Append({AddAddresses(kGroup, 200'000, 11'000)});
  EXPECT_TRUE(WaitForConvergence(1s));
}

TEST_P(PartialGroupTest, MembershipIsExactDuringLargeEditsDespiteRestarts) {
  Append({AddAddresses(kGroup + 1, 20'000, 5000), PutPort(kTenant + 1, kPort + 2, 1),
          PutRule(kTenant, kRule, 1, kGroup + 1), PutRule(kTenant + 1, kRule + 1, 1, kGroup + 1)});
  ASSERT_TRUE(WaitForConvergence(1s));
  std::mt19937_64 random(3);
  size_t partial_step_count = 0;
  for (uint32_t step = 0; step < 150; ++step) {
    const uint64_t index = random() % 4;
    const uint32_t count = random() % 4 == 0 ? 11'000 : 1;
    const std::array edits = {PutPort(kTenant + index % 2, kPort + 2 * index, 1),
                              AddAddresses(kGroup + 1, kPort / 2 + index, count),
                              RemoveAddresses(kGroup + 1, kPort / 2 + index, count)};
    switches[1]->is_preload_slow = true;
    Append({edits[random() % edits.size()]});
    if (random() % 3 == 0 && switches[1]->finish_preload) std::exchange(switches[1]->finish_preload, {})(now());
    if (random() % 40 == 0) StartRelay(MakeRelay(random() % 3).name());
    if (random() % 20 == 0) StartSwitch(1, /*keeps_cache=*/true);
    ASSERT_FALSE(RunUntil(random() % 30 * 1ms, [&] { return HasWrongMembership(); })) << "step " << step;
    partial_step_count += switches[1]->store.ListPartialGroups().empty() ? 0 : 1;
  }
  EXPECT_GT(partial_step_count, 10);
  StartSwitch(1, /*keeps_cache=*/true);
  EXPECT_TRUE(WaitForConvergence(3s));
}

TEST_P(PartialGroupTest, RepeatedFailoversDuringABuildLetNoLeaseLapse) {
  switches[1]->is_preload_slow = true;
  Append({PutRule(kTenant, kRule, 1, kGroup)});
  RunFor(300ms);
  for (int failover_index = 0; failover_index < 6; ++failover_index) {
    ASSERT_TRUE(RunUntil(1s, [&] { return std::exchange(switches[1]->finish_preload, nullptr) != nullptr; }));
    network.Cut("switch-1", switches[1]->subscriber.GetRelayName());
    ASSERT_TRUE(RunWithoutLapse(3s)) << failover_index;
    network.Heal();
  }
}

TEST_P(PartialGroupTest, TenantWithAThousandPortsGetsTenGroupsInPart) {
  std::vector<proto::ScopeDelta> resources, rules;
  for (uint64_t index = 0; index < 1000; ++index) resources.push_back(PutPort(kTenant, 100'000 + index, 2));
  for (uint64_t index = 1; index <= 10; ++index) {
    resources.push_back(AddAddresses(kGroup + index, 0, 5000));
    rules.push_back(PutRule(kTenant, kRule + index, 1, kGroup + index));
  }
  Append(resources);
  ASSERT_TRUE(WaitForConvergence(1s));
  switches[1]->is_preload_slow = true;
  Append(rules);
  RunFor(300ms);
  EXPECT_EQ(switches[1]->store.ListPartialGroups().size(), 10);
}

TEST_P(PartialGroupTest, HasTheMembersThatOverlapOwnedPrefixes) {
  switches[1]->is_preload_slow = true;
  proto::ScopeDelta members = AddAddresses(kGroup, 0, 0);
  for (const char* prefix :
       {"10.0.0.0/8", "10.1.0.255", "10.1.1.0/24", "10.1.1.0", "10.1.1.255", "10.1.2.0", "fd00::/16", "fd00::2"}) {
    members.mutable_changes(0)->mutable_update_address_group()->add_added(
        IpPrefix::Parse(prefix).value_or(IpPrefix()).Encode());
  }
  Append({members, PutPortWithPrefixes({"10.1.1.0", "10.1.1.0/24", "fd00::1"}), PutRule(kTenant, kRule, 1, kGroup)});
  RunFor(300ms);
  EXPECT_THAT(ListHeldMembers(), ::testing::ElementsAre("0.0.7.208/32", "10.0.0.0/8", "10.1.1.0/24", "10.1.1.0/32",
                                                        "10.1.1.255/32", "fd00::/16"));
  Append({PutPortWithPrefixes({"0.0.0.0/0"})});
  EXPECT_TRUE(WaitForConvergence(1s));
}

TEST_P(PartialGroupTest, TenantWithAnAssignmentGetsTheWholeGroupWithItsRule) {
  switches[1]->is_preload_slow = true;
  Append({ChangeAssignment(kTenant, true)});
  const Epoch epoch = Append({PutRule(kTenant, kRule, 1, kGroup)});
  ASSERT_TRUE(RunUntil(1s, [&] { return switches[1]->store.applied_epoch() == epoch; }));
  EXPECT_EQ(ListHeldMembers().size(), 60'000);
}

TEST_P(PartialGroupTest, FirstAssignmentCompletesAPartialGroup) {
  switches[1]->is_preload_slow = true;
  Append({PutRule(kTenant, kRule, 1, kGroup)});
  RunFor(300ms);
  ASSERT_EQ(ListHeldMembers().size(), 1);
  const Epoch epoch = Append({ChangeAssignment(kTenant, true)});
  ASSERT_TRUE(RunUntil(1s, [&] { return switches[1]->store.applied_epoch() == epoch; }));
  EXPECT_EQ(ListHeldMembers().size(), 60'000);
}

TEST_P(PartialGroupTest, AssignmentNeverMeetsAPartialGroupDespiteRestarts) {
  Append({AddAddresses(kGroup + 1, 0, 5000), AddAddresses(kGroup + 2, 0, 5000), PutPort(kTenant + 1, kPort + 2, 1)});
  std::mt19937_64 random(2);
  size_t partial_step_count = 0;
  for (uint32_t step = 0; step < 300; ++step) {
    const uint64_t tenant = kTenant + random() % 2;
    switches[1]->is_preload_slow = true;
    Append({random() % 2 == 0 ? ChangeAssignment(tenant, random() % 4 == 0)
                              : PutRule(tenant, kRule + tenant, step, kGroup + 1 + random() % 2)});
    if (random() % 10 == 0 && switches[1]->finish_preload) std::exchange(switches[1]->finish_preload, {})(now());
    if (random() % 40 == 0) StartRelay(MakeRelay(random() % 3).name());
    if (random() % 20 == 0) StartSwitch(1, /*keeps_cache=*/true);
    ASSERT_FALSE(RunUntil(random() % 30 * 1ms, [&] { return HasWrongMembership(); })) << "step " << step;
    partial_step_count += switches[1]->store.ListPartialGroups().empty() ? 0 : 1;
  }
  EXPECT_GT(partial_step_count, 10);
}

TEST_P(PartialGroupTest, MembershipIsExactAtEveryEpochDespiteRestarts) {
  Append({AddAddresses(kGroup + 1, 0, 5000), AddAddresses(kGroup + 2, 0, 5000)});
  std::mt19937_64 random(1);
  size_t partial_step_count = 0;
  for (uint32_t step = 0; step < 600; ++step) {
    const uint64_t index = random() % 8;
    const uint64_t tenant = kTenant + index % 2;
    const uint64_t group = kGroup + 1 + random() % 2;
    const proto::ScopeDelta addition = AddAddresses(group, kPort / 2 + index, 1);
    proto::ScopeDelta removal = AddAddresses(group, 0, 0);
    removal.mutable_changes(0)->mutable_update_address_group()->add_removed(EncodeAddress(kPort + 2 * index));
    const std::array edits = {PutPort(tenant, kPort + 2 * index, 1 + random() % 2),
                              DeletePort(tenant, kPort + 2 * index), PutRule(tenant, kRule + index % 2, step, group),
                              addition, removal};
    switches[1]->is_preload_slow = true;
    Append({edits[random() % edits.size()]});
    if (random() % 10 == 0 && switches[1]->finish_preload) std::exchange(switches[1]->finish_preload, {})(now());
    if (random() % 40 == 0) StartRelay(MakeRelay(random() % 3).name());
    if (random() % 20 == 0) StartSwitch(1, /*keeps_cache=*/true);
    ASSERT_FALSE(RunUntil(random() % 30 * 1ms, [&] { return HasWrongMembership(); })) << "step " << step;
    partial_step_count += switches[1]->store.ListPartialGroups().empty() ? 0 : 1;
  }
  EXPECT_GT(partial_step_count, 50);
  StartSwitch(1, /*keeps_cache=*/true);
  EXPECT_TRUE(WaitForConvergence(3s));
}

}  // namespace
}  // namespace epochwall::relay::testing
