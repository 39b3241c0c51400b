#include "cli/client/step_executor.h"

#include <fmt/format.h>

#include <set>

#include "cli/client/output.h"
#include "cli/client/policy_replay.h"
#include "control/api/resources/quotas.h"

namespace epochwall::client {
namespace {

[[noreturn]] void ThrowNeedsSteps() {
  throw CommandError(ExitCode::kFailure,
                     "the changes to existing groups exceed one transaction; --in-steps commits them in several "
                     "epochs, between which allowed connections may pause");
}

// Such as the groups that an interrupted run has created. The operator's list covers every project's rules.
std::set<std::string> ListUnusedAddressGroups(ApiClient& client, const Plan& plan) {
  std::set<std::string> ids;
  for (const json::value& operation : plan.operations) ids.insert(FindChangedAddressGroup(operation));
  std::erase_if(ids, [&](const std::string& id) {
    const std::string target =
        MakeTarget(kRules.path, {{"remote_address_group_id", id}, {"limit", "1"}, {"fields", "id"}});
    return id.empty() || !client.Get(target).at(kRules.plural).as_array().empty();
  });
  return ids;
}

// Outside a transaction, the API deletes a large group in several epochs. Returns an epoch at which it is gone.
Epoch DeleteLargeGroup(ApiClient& client, const std::string& path) {
  try {
    return client.Send("DELETE", path).epoch;
  } catch (const InterruptedRequest&) {
    // Another client's request may have taken the last step.
    const size_t separator = path.rfind('/');
    const Collection& collection = path.starts_with(kSecurityGroups.path) ? kSecurityGroups : kAddressGroups;
    if (!client.List(collection, {{"id", path.substr(separator + 1)}, {"fields", "id"}}).empty()) throw;
    return FetchNewestEpoch(client);
  }
}

}  // namespace

WriteResult SendTransaction(ApiClient& client, const std::string& target, const Plan& plan) {
  json::object body{{"operations", plan.operations}};
  if (!plan.precondition.empty()) body["if_unchanged"] = plan.precondition;
  try {
    return client.Send("POST", target, json::value(std::move(body)));
  } catch (const RefusedRequest& refusal) {
    const std::string message = refusal.what();
    size_t index = 0;
    int prefix_length = 0;
    if (sscanf(message.c_str(), "operations[%zu]: %n", &index, &prefix_length) != 1 || index >= plan.origins.size())
      throw;
    const std::string& origin = plan.origins[index];
    throw RefusedRequest(refusal.status(),
                         EscapeText(origin) + (origin.empty() ? "" : ": ") + message.substr(prefix_length));
  }
}

StepExecutor::StepExecutor(ApiClient& client, const Plan& plan, bool allows_partial_states)
    : client_(client),
      units_(DividePlan(plan)),
      precondition_(plan.precondition),
      allows_partial_states_(allows_partial_states) {
  CheckQuotas(plan);
  if (!DoAddressChangesFit()) {
    units_ = DividePlan(plan, ListUnusedAddressGroups(client, plan));
    CheckQuotas(plan);
    if (!DoAddressChangesFit()) {
      throw CommandError(ExitCode::kFailure,
                         fmt::format("the file changes {} addresses of existing groups, more than "
                                     "one transaction holds; declare the new lists under new names",
                                     SelectUnits(Effect::kMixed, Effect::kMixed).front().address_count));
    }
  }
  const auto effective = SelectUnits(Effect::kRestriction, Effect::kRelaxation);
  if (!allows_partial_states && CountFittingUnits(effective) < effective.size()) ThrowNeedsSteps();
}

// The order of the steps can raise a usage above both its old and its new value.
void StepExecutor::CheckQuotas(const Plan& plan) const {
  const std::string path = JoinPath("/v2.0/quotas", client_.GetProjectId());
  const json::value limits = client_.Get(path).at("quota");
  const json::value details = client_.Get(path + "/details").at("quota");
  QuotaUsage usage = plan.group_sizes;
  for (const auto& [name, quota] : details.as_object()) usage[{name, ""}] = quota.at("used").to_number<int64_t>();
  for (const auto& [name, peak] : ComputePeakUsage(units_, std::move(usage))) {
    const auto limit = limits.at(name).to_number<int64_t>();
    if (limit == api::kUnlimited || peak <= limit) continue;
    throw CommandError(ExitCode::kFailure,
                       fmt::format("the changes need several epochs, between which the usage of the quota {} reaches "
                                   "{}; its limit is {}. Raise it, or apply a part of the changes first",
                                   name, peak, limit));
  }
}

// They are never divided, and only the API knows the size of their log record.
bool StepExecutor::DoAddressChangesFit() const try {
  const auto mixed = SelectUnits(Effect::kMixed, Effect::kMixed);
  if (CountFittingUnits(mixed) < mixed.size()) return false;
  if (!mixed.empty()) SendTransaction(client_, "/v1/transactions?dry_run=true", JoinUnits(mixed));
  return true;
} catch (const RefusedRequest& refusal) {
  if (refusal.status() != kTooLargeStatus) throw;
  return false;
}

Epoch StepExecutor::Run() {
  try {
    SendUnits(SelectUnits(Effect::kPreparation, Effect::kPreparation), /*is_divisible=*/true);
    SendUnits(SelectUnits(Effect::kRestriction, Effect::kRelaxation), allows_partial_states_);
    SendUnits(SelectUnits(Effect::kCleanup, Effect::kCleanup), /*is_divisible=*/true);
  } catch (const CommandError& error) {
    if (step_count_ == 0) throw;
    throw CommandError(ExitCode::kUnavailable,
                       fmt::format("{} ({} committed, up to epoch {}; `apply --in-steps` continues from there)",
                                   error.what(), FormatCount(step_count_, "step"), epoch_));
  }
  fmt::print(stderr, "The changes exceeded one transaction and took {}.\n", FormatCount(step_count_, "epoch"));
  return epoch_;
}

std::span<const PlanUnit> StepExecutor::SelectUnits(Effect first, Effect last) const {
  return {std::ranges::lower_bound(units_, first, {}, &PlanUnit::effect),
          std::ranges::upper_bound(units_, last, {}, &PlanUnit::effect)};
}

void StepExecutor::SendUnits(std::span<const PlanUnit> units, bool is_divisible) {
  // Only the API knows the size of a transaction's log record.
  for (size_t max_count = units.size(); !units.empty();) {
    const size_t count = std::clamp<size_t>(CountFittingUnits(units), 1, max_count);
    Plan step = JoinUnits(units.first(count));
    step.precondition = precondition_;
    try {
      RecordStep(units.first(count), SendTransaction(client_, "/v1/transactions", step).epoch);
    } catch (const RefusedRequest& refusal) {
      if (refusal.status() != kTooLargeStatus) throw;
      if (count > 1) {
        if (!is_divisible) ThrowNeedsSteps();
        max_count = count / 2;
        continue;
      }
      if (units.front().effect != Effect::kCleanup) throw;
      RecordStep(units.first(1), DeleteLargeGroup(client_, GetText(units.front().operations.front(), "path")));
    }
    units = units.subspan(count);
  }
}

// The next step's precondition must accept this step's own changes.
void StepExecutor::RecordStep(std::span<const PlanUnit> units, Epoch epoch) {
  ++step_count_;
  epoch_ = epoch;
  if (precondition_.empty()) return;
  // A large group's deletion has no precondition.
  if (precondition_.at("generation") != GetGeneration(epoch)) {
    throw CommandError(ExitCode::kUnavailable, "a backup was restored after the changes were planned");
  }
  precondition_["epoch"] = epoch;
  std::set<std::string> deleted_paths;
  for (const PlanUnit& unit : units) {
    if (unit.effect == Effect::kCleanup) deleted_paths.insert(GetText(unit.operations.front(), "path"));
  }
  for (const Collection& collection : {kSecurityGroups, kAddressGroups}) {
    json::array& ids = precondition_.at(collection.plural).at("ids").as_array();
    const auto deleted_ids = std::ranges::remove_if(
        ids, [&](const json::value& id) { return deleted_paths.contains(JoinPath(collection.path, id.as_string())); });
    ids.erase(deleted_ids.begin(), deleted_ids.end());
  }
}

}  // namespace epochwall::client
