#include "bench/workload/verdict_timeline.h"

#include <thread>

#include "absl/container/btree_map.h"

namespace epochwall::workload {
namespace {

constexpr uint32_t kShardCount = 8;  // A region takes 100 s of CPU time.

// Finds the bundles whose verdict a change could alter. Evaluating all of a tenant's bundles after each of its edits
// would take hours at full scale.
class BundleIndex {
 public:
  explicit BundleIndex(const Scenario& scenario) : scenario_(scenario), by_vm_(scenario.vms.size()) {
    for (uint32_t index = 0; index < scenario.bundles.size(); ++index) {
      const Bundle& bundle = scenario.bundles[index];
      const Tenant& tenant = scenario.tenants[scenario.vms[bundle.server_vm].tenant];
      for (const ObjectId group : {tenant.base_group, tenant.spare_group}) {
        by_service_[{group, bundle.pattern.server_port()}].push_back(index);
      }
      by_vm_[bundle.client_vm].push_back(index);
      by_vm_[bundle.server_vm].push_back(index);
    }
    for (uint32_t vm = 0; vm < scenario.vms.size(); ++vm) {
      vms_by_address_.insert({{scenario.vms[vm].tenant, scenario.vms[vm].address}, vm});
    }
  }

  void AppendCandidates(const Change& change, std::vector<uint32_t>& candidates) const {
    const auto append = [&](const std::vector<uint32_t>& bundles) {
      candidates.insert(candidates.end(), bundles.begin(), bundles.end());
    };
    if (change.kind == Change::Kind::kCreateRule || change.kind == Change::Kind::kDeleteRule) {
      const Rule& rule = change.rule;
      const auto end = by_service_.upper_bound({rule.security_group, rule.min_port == 0 ? UINT16_MAX : rule.max_port});
      for (auto entry = by_service_.lower_bound({rule.security_group, rule.min_port}); entry != end; ++entry) {
        append(entry->second);
      }
    } else if (change.kind == Change::Kind::kAddAddress || change.kind == Change::Kind::kRemoveAddress) {
      for (const uint32_t tenant : scenario_.address_groups[change.index].tenants) {
        const auto end = vms_by_address_.upper_bound({tenant, change.prefix.GetLastAddress()});
        for (auto entry = vms_by_address_.lower_bound({tenant, change.prefix.address}); entry != end; ++entry) {
          append(by_vm_[entry->second]);
        }
      }
    } else {
      append(by_vm_[change.index]);
      if (change.kind == Change::Kind::kMigratePort) append(by_vm_[scenario_.vms[change.index].previous_vm]);
    }
  }

 private:
  const Scenario& scenario_;
  absl::btree_map<std::pair<ObjectId, uint32_t>, std::vector<uint32_t>> by_service_;
  absl::btree_multimap<std::pair<uint32_t, IpAddress>, uint32_t> vms_by_address_;
  std::vector<std::vector<uint32_t>> by_vm_;
};

// Fills the timelines of every kShardCount-th bundle, from `shard_index`.
void ComputeShard(const Scenario& scenario, const std::vector<uint32_t>& edits_by_epoch, const BundleIndex& index,
                  uint32_t shard_index, ReferencePolicy& policy, std::vector<VerdictTimeline>& timelines) {
  for (uint32_t bundle = shard_index; bundle < timelines.size(); bundle += kShardCount)
    timelines[bundle].is_initially_allowed = policy.IsAllowed(scenario.bundles[bundle]);
  std::vector<uint32_t> last_evaluated_edit(scenario.bundles.size(), kNoIndex);
  std::vector<uint32_t> candidates;
  for (const uint32_t edit : edits_by_epoch) {
    candidates.clear();
    for (const Change& change : scenario.edits[edit].changes) {
      policy.Apply(change);
      index.AppendCandidates(change, candidates);
    }
    for (const uint32_t bundle : candidates) {
      if (bundle % kShardCount != shard_index || std::exchange(last_evaluated_edit[bundle], edit) == edit) continue;
      VerdictTimeline& timeline = timelines[bundle];
      const bool was_allowed = timeline.is_initially_allowed == (timeline.edits.size() % 2 == 0);
      if (policy.IsAllowed(scenario.bundles[bundle]) != was_allowed) timeline.edits.push_back(edit);
    }
  }
}

}  // namespace

std::vector<VerdictTimeline> ComputeTimelines(const Scenario& scenario, const std::vector<uint32_t>& edits_by_epoch,
                                              ReferencePolicy& policy) {
  std::vector<VerdictTimeline> timelines(scenario.bundles.size());
  const BundleIndex index(scenario);
  {
    std::vector<std::jthread> threads;
    for (uint32_t shard_index = 1; shard_index < kShardCount; ++shard_index) {
      threads.emplace_back([&, shard_index, copy = policy]() mutable {
        ComputeShard(scenario, edits_by_epoch, index, shard_index, copy, timelines);
      });
    }
    ComputeShard(scenario, edits_by_epoch, index, 0, policy, timelines);
  }
  return timelines;
}

}  // namespace epochwall::workload
