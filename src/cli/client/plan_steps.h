// Orders a plan that exceeds one transaction, so that no epoch between its steps allows a connection that both the old
// and the new policy deny.
#pragma once

#include <set>
#include <span>

#include "cli/client/plan.h"

namespace epochwall::client {

// In the order of execution.
enum class Effect {
  kPreparation,  // Creates or fills a new group, which no port uses yet.
  kRestriction,  // Can only deny more.
  kMixed,       // Changes routes, or existing address groups, which allow and deny rules may both match. Never divided.
  kRelaxation,  // Can only allow more.
  kCleanup,     // Deletes a group that is not in use.
};

// Operations that must share an epoch.
struct PlanUnit {
  Effect effect = Effect::kPreparation;
  json::array operations;
  std::vector<std::string> origins;
  size_t address_count = 0;
  size_t byte_count = 0;
  std::vector<std::pair<QuotaUsage::key_type, int64_t>> usage_changes;  // In the order of the operations.
};

// The ID of the existing group whose addresses `operation` changes, or an empty string.
std::string FindChangedAddressGroup(const json::value& operation);

// `unused_group_ids` are existing address groups that no rule names, so that their changes have no effect.
std::vector<PlanUnit> DividePlan(const Plan& plan, const std::set<std::string>& unused_group_ids = {});
// How many of the first `units` are within the API's limits for one transaction.
size_t CountFittingUnits(std::span<const PlanUnit> units);
// Returns, by the quota's name, the highest usage to which any of `units` raises `usage`.
std::map<std::string, int64_t> ComputePeakUsage(std::span<const PlanUnit> units, QuotaUsage usage);
// The result has only operations and origins.
Plan JoinUnits(std::span<const PlanUnit> units);

}  // namespace epochwall::client
