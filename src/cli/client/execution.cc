#include "cli/client/execution.h"

#include <fmt/format.h>

#include "cli/client/change.h"
#include "cli/client/flow_text.h"
#include "cli/client/output.h"
#include "cli/client/step_executor.h"

namespace epochwall::client {
namespace {

constexpr size_t kMaxNamedHostCount = 10;

std::string JoinHosts(std::vector<std::string> hosts) {
  if (hosts.size() > kMaxNamedHostCount) {
    const size_t other_count = hosts.size() - kMaxNamedHostCount;
    hosts.resize(kMaxNamedHostCount);
    hosts.push_back(fmt::format("{} more", other_count));
  }
  return fmt::format("{}", fmt::join(hosts, ", "));
}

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

void PrintFencedHosts(const json::value& enforcement) {
  const auto fenced_hosts = json::value_to<std::vector<std::string>>(enforcement.at("fenced_hosts"));
  if (fenced_hosts.empty()) return;
  fmt::print("Fenced, and passing nothing that it denies: {}.\n", EscapeText(JoinHosts(fenced_hosts)));
}

void ReportNoChanges(ApiClient& client, const CommandOptions& options) {
  json::object result{{"changes", json::array()}};
  if (options.is_dry_run) result["denied_connection_count"] = 0;
  if (!options.is_dry_run) result["epoch"] = nullptr;
  if (!options.is_dry_run && options.waits) result["enforcement"] = WaitForRequestedPolicy(client, 0);
  if (options.prints_json) return PrintJson(result);
  fmt::print("No changes.\n");
  if (result.contains("enforcement")) PrintFencedHosts(result["enforcement"]);
}

}  // namespace

json::value WaitForRequestedPolicy(ApiClient& client, Epoch epoch) {
  try {
    std::set<std::string> fenced_hosts = WaitForEarlierEpochs(client, epoch);
    json::object enforcement;
    if (epoch != 0) {
      enforcement = WaitForEnforcement(client, epoch).as_object();
      fenced_hosts.merge(json::value_to<std::set<std::string>>(enforcement.at("fenced_hosts")));
    }
    enforcement["fenced_hosts"] = json::value_from(fenced_hosts);
    return enforcement;
  } catch (const CommandError& error) {
    throw CommandError(ExitCode::kWaitFailed, error.what());
  }
}

void PrintEnforcement(const json::value& enforcement) {
  fmt::print("Epoch {} is enforced on {} of {}.\n", GetText(enforcement, "epoch"),
             GetText(enforcement, "enforced_host_count"),
             FormatCount(enforcement.at("host_count").to_number<uint64_t>(), "affected host"));
  PrintFencedHosts(enforcement);
}

void FinishWrite(ApiClient& client, const CommandOptions& options, Epoch epoch, json::object result,
                 json::value (*wait)(ApiClient&, Epoch)) {
  result["epoch"] = epoch;
  if (!options.prints_json) fmt::print("Committed as epoch {}.\n", epoch);
  fflush(stdout);
  try {
    if (options.waits) result["enforcement"] = wait(client, epoch);
  } catch (const CommandError& error) {
    if (options.prints_json) PrintJson(result);
    throw CommandError(ExitCode::kWaitFailed, error.what());
  }
  if (options.prints_json) return PrintJson(result);
  if (options.waits) PrintEnforcement(result["enforcement"]);
}

void ExecutePlan(ApiClient& client, const CommandOptions& options, const Plan& plan) {
  if (plan.operations.empty()) return ReportNoChanges(client, options);
  if (options.is_dry_run) return ReportDryRun(client, options, plan);
  const Epoch epoch = CommitPlan(client, options, plan);
  if (!options.prints_json) PrintChanges(plan.changes, plan.names);
  FinishWrite(client, options, epoch, {{"changes", plan.changes}},
              plan.omits_completed_changes ? WaitForRequestedPolicy : WaitForEnforcement);
}

void WarnOfUnansweredHosts(const json::value& result) {
  std::vector<std::string> hosts;
  for (const json::value& host : result.at("unanswered_hosts").as_array()) {
    hosts.push_back(fmt::format("{} ({})", GetText(host, "host_id"), GetText(host, "reason")));
  }
  if (!hosts.empty()) PrintWarning("the result is incomplete; it lacks " + JoinHosts(hosts));
}

}  // namespace epochwall::client
