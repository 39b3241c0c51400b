#include "cli/client/execution.h"

#include <fmt/format.h>

#include "cli/client/change.h"
#include "cli/client/flow_text.h"
#include "cli/client/output.h"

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

void ReportDryRun(ApiClient& client, const CommandOptions& options, const Plan& plan) {
  json::value result = SendTransaction(client, "/v1/transactions?dry_run=true", plan).body;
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
  const Epoch epoch = SendTransaction(client, "/v1/transactions", plan).epoch;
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
