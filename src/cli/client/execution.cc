#include "cli/client/execution.h"

#include <fmt/format.h>

#include "cli/client/change.h"
#include "cli/client/flow_text.h"
#include "cli/client/output.h"
#include "cli/client/plan_steps.h"

namespace epochwall::client {
namespace {

constexpr size_t kMaxNamedHostCount = 10;
constexpr int kTooLargeStatus = 413;

std::string JoinHosts(std::vector<std::string> hosts) {
  if (hosts.size() > kMaxNamedHostCount) {
    const size_t other_count = hosts.size() - kMaxNamedHostCount;
    hosts.resize(kMaxNamedHostCount);
    hosts.push_back(fmt::format("{} more", other_count));
  }
  return fmt::format("{}", fmt::join(hosts, ", "));
}

// Replaces the API's "operations[INDEX]" by the location that caused that operation.
WriteResult SendTransaction(ApiClient& client, const std::string& target, const Plan& plan) {
  try {
    return client.Send("POST", target, {{"operations", plan.operations}});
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

// Commits a plan that the API has refused as too large for one transaction.
class StepExecutor {
 public:
  StepExecutor(ApiClient& client, const Plan& plan, bool allows_partial_states)
      : client_(client), units_(DividePlan(plan)), allows_partial_states_(allows_partial_states) {
    const auto mixed = SelectUnits(Effect::kMixed, Effect::kMixed);
    if (CountFittingUnits(mixed) < mixed.size()) {
      throw CommandError(ExitCode::kFailure, fmt::format("the file changes {} addresses of existing groups, more than "
                                                         "one transaction holds; declare the new lists under new names",
                                                         mixed.front().address_count));
    }
    const auto effective = SelectUnits(Effect::kRestriction, Effect::kRelaxation);
    if (!allows_partial_states && CountFittingUnits(effective) < effective.size()) ThrowNeedsSteps();
  }

  // Returns the last epoch.
  Epoch Run() {
    try {
      SendUnits(SelectUnits(Effect::kPreparation, Effect::kPreparation), /*is_divisible=*/true);
      SendUnits(SelectUnits(Effect::kRestriction, Effect::kRelaxation), allows_partial_states_);
      SendUnits(SelectUnits(Effect::kCleanup, Effect::kCleanup), /*is_divisible=*/true);
    } catch (const CommandError& error) {
      if (step_count_ == 0) throw;
      throw CommandError(error.exit_code(),
                         fmt::format("{} ({} committed, up to epoch {}; `apply --in-steps` continues from there)",
                                     error.what(), FormatCount(step_count_, "step"), epoch_));
    }
    fmt::print(stderr, "The changes exceeded one transaction and took {}.\n", FormatCount(step_count_, "epoch"));
    return epoch_;
  }

 private:
  [[noreturn]] static void ThrowNeedsSteps() {
    throw CommandError(ExitCode::kFailure,
                       "the changes to existing groups exceed one transaction; --in-steps commits them in several "
                       "epochs, between which allowed connections may pause");
  }

  std::span<const PlanUnit> SelectUnits(Effect first, Effect last) const {
    return {std::ranges::lower_bound(units_, first, {}, &PlanUnit::effect),
            std::ranges::upper_bound(units_, last, {}, &PlanUnit::effect)};
  }

  void SendUnits(std::span<const PlanUnit> units, bool is_divisible) {
    // Only the API knows the size of a transaction's log record.
    for (size_t max_count = units.size(); !units.empty();) {
      const size_t count = std::clamp<size_t>(CountFittingUnits(units), 1, max_count);
      try {
        epoch_ = SendTransaction(client_, "/v1/transactions", JoinUnits(units.first(count))).epoch;
      } catch (const RefusedRequest& refusal) {
        if (refusal.status() != kTooLargeStatus) throw;
        if (count > 1) {
          if (!is_divisible) ThrowNeedsSteps();
          max_count = count / 2;
          continue;
        }
        if (units.front().effect != Effect::kCleanup) throw;
        // Outside a transaction, the API deletes a large group in several epochs.
        epoch_ = client_.Send("DELETE", GetText(units.front().operations.front(), "path")).epoch;
      }
      ++step_count_;
      units = units.subspan(count);
    }
  }

  ApiClient& client_;
  std::vector<PlanUnit> units_;
  bool allows_partial_states_;
  size_t step_count_ = 0;
  Epoch epoch_ = 0;
};

Epoch CommitPlan(ApiClient& client, const CommandOptions& options, const Plan& plan) {
  try {
    return SendTransaction(client, "/v1/transactions", plan).epoch;
  } catch (const RefusedRequest& refusal) {
    if (refusal.status() != kTooLargeStatus) throw;
  }
  return StepExecutor(client, plan, options.allows_partial_states).Run();
}

// The switches can preview only one transaction.
void ReportOversizedDryRun(ApiClient& client, const CommandOptions& options, const Plan& plan) {
  const StepExecutor checked_executor(client, plan, options.allows_partial_states);
  if (options.prints_json)
    return PrintJson(json::object{{"changes", plan.changes}, {"denied_connection_count", nullptr}});
  PrintChanges(plan.changes, plan.names);
  fmt::print(
      "Dry run: nothing changed. The edit exceeds one transaction, so neither quotas nor live connections were "
      "checked.\n");
}

void ReportDryRun(ApiClient& client, const CommandOptions& options, const Plan& plan) {
  json::value result;
  try {
    result = SendTransaction(client, "/v1/transactions?dry_run=true", plan).body;
  } catch (const RefusedRequest& refusal) {
    if (refusal.status() != kTooLargeStatus) throw;
    return ReportOversizedDryRun(client, options, plan);
  }
  if (options.prints_json) {
    result.as_object()["changes"] = plan.changes;
    PrintJson(result);
  } else {
    PrintChanges(plan.changes, plan.names);
    fmt::print("Dry run: nothing changed. The edit would cut {}{}.\n",
               result.at("unanswered_hosts").as_array().empty() ? "" : "at least ",
               FormatCount(result.at("denied_connection_count").to_number<uint64_t>(), "live connection"));
    if (!result.at("sample").as_array().empty()) PrintConnections(result.at("sample").as_array());
  }
  WarnOfUnansweredHosts(result);
}

}  // namespace

json::value WaitForEnforcement(ApiClient& client, Epoch epoch) {
  try {
    return client.Get(fmt::format("/v1/epochs/{}?wait=enforced", epoch));
  } catch (const CommandError& error) {
    if (error.exit_code() != ExitCode::kUnavailable) throw;
    throw CommandError(ExitCode::kWaitFailed, fmt::format("waiting for epoch {} failed: {}", epoch, error.what()));
  }
}

void PrintEnforcement(const json::value& enforcement) {
  fmt::print("Epoch {} is enforced on {} of {}.\n", GetText(enforcement, "epoch"),
             GetText(enforcement, "enforced_host_count"),
             FormatCount(enforcement.at("host_count").to_number<uint64_t>(), "affected host"));
  const auto fenced_hosts = json::value_to<std::vector<std::string>>(enforcement.at("fenced_hosts"));
  if (fenced_hosts.empty()) return;
  fmt::print("Fenced, and passing nothing that it denies: {}.\n", EscapeText(JoinHosts(fenced_hosts)));
}

void FinishWrite(ApiClient& client, const CommandOptions& options, Epoch epoch, json::object result) {
  result["epoch"] = epoch;
  if (!options.prints_json) fmt::print("Committed as epoch {}.\n", epoch);
  fflush(stdout);
  try {
    if (options.waits) result["enforcement"] = WaitForEnforcement(client, epoch);
  } catch (const CommandError& error) {
    if (options.prints_json) PrintJson(result);
    throw CommandError(ExitCode::kWaitFailed, error.what());
  }
  if (options.prints_json) return PrintJson(result);
  if (options.waits) PrintEnforcement(result["enforcement"]);
}

void ExecutePlan(ApiClient& client, const CommandOptions& options, const Plan& plan) {
  if (plan.operations.empty()) {
    if (!options.prints_json) return fmt::print("No changes.\n");
    json::object result{{"changes", json::array()}};
    if (options.is_dry_run) result["denied_connection_count"] = 0;
    if (!options.is_dry_run) result["epoch"] = nullptr;
    return PrintJson(result);
  }
  if (options.is_dry_run) return ReportDryRun(client, options, plan);
  const Epoch epoch = CommitPlan(client, options, plan);
  if (!options.prints_json) PrintChanges(plan.changes, plan.names);
  FinishWrite(client, options, epoch, {{"changes", plan.changes}});
}

void WarnOfUnansweredHosts(const json::value& result) {
  std::vector<std::string> hosts;
  for (const json::value& host : result.at("unanswered_hosts").as_array()) {
    hosts.push_back(fmt::format("{} ({})", GetText(host, "host_id"), GetText(host, "reason")));
  }
  if (!hosts.empty()) PrintWarning("the result is incomplete; it lacks " + JoinHosts(hosts));
}

}  // namespace epochwall::client
