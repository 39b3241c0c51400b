#include "bench/workload/scenario.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <numeric>
#include <set>

#include "bench/workload/latency_bins.h"
#include "bench/workload/spec.h"
#include "bench/workload/verdict_timeline.h"

namespace epochwall::workload {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr char kWorkload[] = R"({
  "duration_s": 12, "host_count": 16, "vm_count": 300, "tenant_count": 30, "ipv6_share": 0.3,
  "featured_tenants": [{"name": "large", "vm_count": 64, "host_count": 16, "connection_share": 0.5}],
  "hot_hosts": {"count": 1, "connection_count": 5000},
  "revocable_groups": [{"name": "partners", "tenants": ["large"], "other_tenant_count": 4}],
  "traffic": [{"connection_count": 20001, "packets_per_second": 1000},
              {"protocol": "udp", "connection_count": 500},
              {"protocol": "icmp", "new_connections_per_second": 10},
              {"new_connections_per_second": 10, "denied": true}],
  "edits": {"edits_per_second": 100, "measured": [{"max_hosts": 9, "edits_per_second": 4},
                                                  {"min_hosts": 10, "edits_per_second": 2}]},
  "events": [{"type": "rewrite_group", "group": "partners", "at_s": 1},
             {"type": "revoke_group", "group": "partners", "at_s": 2},
             {"type": "replace_vms", "at_s": 3, "count": 2}]
})";

std::vector<uint32_t> SortEditsByTime(const Scenario& scenario) {
  std::vector<uint32_t> order(scenario.edits.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](uint32_t index) { return scenario.edits[index].time; });
  return order;
}

class ScenarioTest : public testing::Test {
 protected:
  const proto::Workload workload_ = ParseWorkload(kWorkload);
  const Scenario scenario_ = BuildScenario(workload_);
};

TEST_F(ScenarioTest, HasTheRequestedSize) {
  size_t vm_count = 0;
  for (const Tenant& tenant : scenario_.tenants) vm_count += tenant.vms.size();
  uint64_t connection_count = 0;
  uint64_t hot_count = 0;
  for (const Bundle& bundle : scenario_.bundles) {
    const bool is_traffic_class = bundle.pattern.kind() == proto::TrafficPattern::LONG_LIVED &&
                                  !bundle.pattern.has_probe_set() && bundle.server_vm < vm_count;
    if (!is_traffic_class) continue;
    connection_count += bundle.pattern.connection_count();
    if (scenario_.vms[bundle.server_vm].host == 0) hot_count += bundle.pattern.connection_count();
  }
  EXPECT_EQ(vm_count, 300);
  EXPECT_EQ(scenario_.tenants.size(), 30);
  EXPECT_EQ(scenario_.tenants[0].sites.size(), 16);
  EXPECT_EQ(connection_count, 20501);
  EXPECT_GE(hot_count, 5000);
  EXPECT_NEAR(static_cast<double>(scenario_.edits.size()), 12 * 106, 120);
}

TEST_F(ScenarioTest, SpreadsHotHostsAndBatchesEdits) {
  proto::Workload workload = workload_;
  workload.mutable_hot_hosts()->set_count(2);
  workload.mutable_hot_hosts()->set_stride(8);
  workload.mutable_edits()->set_batch_interval_ms(250);
  const Scenario scenario = BuildScenario(workload);
  std::vector<uint64_t> connection_counts(workload.host_count());
  for (const Bundle& bundle : scenario.bundles) {
    if (bundle.pattern.kind() != proto::TrafficPattern::LONG_LIVED) continue;
    connection_counts[scenario.vms[bundle.server_vm].host] += bundle.pattern.connection_count();
  }
  for (uint32_t host = 0; host < workload.host_count(); ++host)
    EXPECT_EQ(connection_counts[host] >= 5000, host % 8 == 0);
  EXPECT_GT(scenario.edits.size(), 1000);
  for (const Edit& edit : scenario.edits) EXPECT_TRUE(edit.origin == Edit::Origin::kEvent || edit.time % 250'000 == 0);

  std::map<RunTime, std::vector<Edit::Origin>> batches;
  for (const uint32_t index : SortEditsBySubmission(scenario.edits))
    batches[scenario.edits[index].time].push_back(scenario.edits[index].origin);
  double rank_sum = 0;
  int measured_count = 0;
  for (const auto& [time, origins] : batches) {
    for (size_t rank = 0; rank < origins.size(); ++rank) {
      if (origins[rank] != Edit::Origin::kMeasured) continue;
      rank_sum += static_cast<double>(rank) / static_cast<double>(origins.size());
      ++measured_count;
    }
  }
  EXPECT_NEAR(rank_sum / measured_count, 0.5, 0.15);
}

TEST_F(ScenarioTest, DependsOnlyOnTheSeed) {
  const auto list_endpoints = [](const Scenario& scenario) {
    std::vector<int64_t> values;
    for (const Bundle& bundle : scenario.bundles) values.insert(values.end(), {bundle.client_vm, bundle.server_vm});
    for (const Edit& edit : scenario.edits) values.push_back(edit.time);
    return values;
  };
  proto::Workload reseeded = workload_;
  reseeded.set_seed(2);
  EXPECT_EQ(list_endpoints(BuildScenario(workload_)), list_endpoints(scenario_));
  EXPECT_NE(list_endpoints(BuildScenario(reseeded)), list_endpoints(scenario_));
}

TEST_F(ScenarioTest, PairRateLimitKeepsThePairsAndTheTotalRate) {
  proto::Workload limited = workload_;
  limited.set_max_pair_packets_per_second(10);
  const Scenario scenario = BuildScenario(limited);
  std::vector<double> rates;
  for (size_t index = 0; scenario.bundles[index].pattern.protocol() == IPPROTO_TCP; ++index) {
    rates.push_back(scenario.bundles[index].pattern.client_rate() + scenario.bundles[index].pattern.server_rate());
    EXPECT_EQ(scenario.bundles[index].server_vm, scenario_.bundles[index].server_vm);
  }
  EXPECT_NEAR(std::accumulate(rates.begin(), rates.end(), 0.0), 1000, 1e-6);
  EXPECT_NEAR(std::ranges::max(rates), 10, 1e-9);
  EXPECT_LT(std::ranges::min(rates), 2);
  limited.set_max_pair_packets_per_second(3);
  EXPECT_THAT([&] { BuildScenario(limited); }, ThrowsMessage<std::invalid_argument>(HasSubstr("for 313 pairs")));
}

TEST_F(ScenarioTest, TimelinesMatchEvaluatingEveryBundleAfterEveryEdit) {
  const std::vector<uint32_t> order = SortEditsByTime(scenario_);
  ReferencePolicy indexed_policy(scenario_);
  const std::vector<VerdictTimeline> timelines = ComputeTimelines(scenario_, order, indexed_policy);

  ReferencePolicy policy(scenario_);
  std::vector<bool> verdicts;
  verdicts.reserve(scenario_.bundles.size());
  for (const Bundle& bundle : scenario_.bundles) verdicts.push_back(policy.IsAllowed(bundle));
  std::vector<std::vector<uint32_t>> expected(verdicts.size());
  for (const uint32_t edit : order) {
    for (const Change& change : scenario_.edits[edit].changes) policy.Apply(change);
    for (size_t index = 0; index < verdicts.size(); ++index) {
      if (policy.IsAllowed(scenario_.bundles[index]) == verdicts[index]) continue;
      verdicts[index].flip();
      expected[index].push_back(edit);
    }
  }
  for (size_t index = 0; index < verdicts.size(); ++index) EXPECT_EQ(timelines[index].edits, expected[index]) << index;
}

TEST_F(ScenarioTest, EachMeasuredEditInvertsASameHostProbeOnEveryHostOfItsTenant) {
  ReferencePolicy policy(scenario_);
  const std::vector<VerdictTimeline> timelines = ComputeTimelines(scenario_, SortEditsByTime(scenario_), policy);
  std::vector<std::set<uint32_t>> probed_hosts(scenario_.edits.size());
  for (size_t index = 0; index < timelines.size(); ++index) {
    const Bundle& bundle = scenario_.bundles[index];
    const uint32_t host = scenario_.vms[bundle.client_vm].host;
    for (const uint32_t edit : timelines[index].edits) {
      EXPECT_NE(scenario_.edits[edit].origin, Edit::Origin::kBackground);
      if (host == scenario_.vms[bundle.server_vm].host) probed_hosts[edit].insert(host);
    }
  }
  for (size_t index = 0; index < scenario_.edits.size(); ++index) {
    const Edit& edit = scenario_.edits[index];
    if (edit.origin != Edit::Origin::kMeasured) continue;
    EXPECT_EQ(probed_hosts[index].size(), scenario_.tenants[edit.tenant].sites.size());
  }
}

TEST_F(ScenarioTest, DenyWinsAtEqualPriorityAndLowerPriorityNumberWinsOtherwise) {
  const Bundle& bundle = scenario_.bundles[0];
  const ObjectId group = scenario_.tenants[scenario_.vms[bundle.client_vm].tenant].base_group;
  const auto is_allowed_with = [&](Rule rule) {
    ReferencePolicy policy(scenario_);
    rule.security_group = group;
    policy.Apply({.kind = Change::Kind::kCreateRule, .rule = rule});
    return policy.IsAllowed(bundle);
  };
  EXPECT_TRUE(is_allowed_with({.is_deny = true, .priority = 1001}));
  EXPECT_FALSE(is_allowed_with({.is_deny = true, .priority = 1000}));
  EXPECT_FALSE(is_allowed_with({.is_egress = true, .is_deny = true, .priority = 999}));
  EXPECT_TRUE(is_allowed_with({.is_deny = true, .priority = 0, .protocol = IPPROTO_UDP}));
}

TEST(WorkloadTest, ErrorsNameTheFieldAndTheValue) {
  const auto expect_error = [](const std::string& fields, const std::string& message) {
    const auto build = [&] {
      BuildScenario(ParseWorkload(R"({"host_count": 4, "vm_count": 20, "tenant_count": 3, )" + fields + "}"));
    };
    EXPECT_THAT(build, ThrowsMessage<std::invalid_argument>(HasSubstr(message)));
  };
  expect_error(R"("same_host_share": 1.5)", "same_host_share is 1.5");
  expect_error(R"("vm_cuont": 1)", "vm_cuont");
  expect_error(R"("traffic": [{"name": "web"}])", "\"web\" needs exactly one of");
  expect_error(R"("events": [{"type": "revoke_group", "group": "absent"}])", "events.group is \"absent\"");
  expect_error(R"("edits": {"measured": [{"min_hosts": 100, "edits_per_second": 1}]})", "no tenant is on 100");
  expect_error(R"("faults": [{"type": "kill", "role": "relay", "at_s": 99}])", "faults.at_s is 99");
}

TEST(WorkloadTest, TenantGrowsPastTheAddressesOfA16BitSubnet) {
  const proto::Workload workload = ParseWorkload(R"({
    "duration_s": 4, "host_count": 4, "vm_count": 64000, "tenant_count": 1,
    "featured_tenants": [{"name": "large", "vm_count": 64000, "host_count": 4}],
    "events": [{"type": "create_ports", "tenant": "large", "duration_s": 4, "per_second": 1000}]})");
  const Scenario scenario = BuildScenario(workload);
  std::set<IpAddress> addresses;
  for (const Vm& vm : scenario.vms) {
    if (scenario.tenants[0].subnet.Contains(vm.address)) addresses.insert(vm.address);
  }
  EXPECT_NEAR(scenario.edits.size(), 4000, 400);
  EXPECT_EQ(addresses.size(), 64000 + scenario.edits.size());
}

TEST(WorkloadTest, CommittedWorkloadsAreValid) {
  for (const auto& entry : std::filesystem::directory_iterator("bench/workloads")) {
    const proto::Workload workload = ReadWorkload(entry.path());
    if (workload.host_count() <= 256) {
      EXPECT_FALSE(BuildScenario(workload).bundles.empty()) << entry.path();
    }
  }
}

TEST(LatencyBinsTest, UpperBoundIsWithinAnEighthOfTheValue) {
  for (uint32_t value = 0; value < 5'000'000; value += 1 + value / 100) {
    const uint64_t bound = GetBinUpperBound(GetLatencyBin(value));
    EXPECT_GE(bound, value);
    EXPECT_LE(bound, value + value / 8);
  }
}

}  // namespace
}  // namespace epochwall::workload
