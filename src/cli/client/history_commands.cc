// history, diff, rollback and wait.
#include <fmt/format.h>

#include "cli/client/change.h"
#include "cli/client/command.h"
#include "cli/client/commands.h"
#include "cli/client/execution.h"
#include "cli/client/output.h"
#include "control/api/store/resource_ids.h"

namespace epochwall::client {
namespace {

struct QueryOptions : CommandOptions {
  Parameters parameters;
};

struct EpochOptions : CommandOptions {
  Epoch epoch = 0;
};

void PrintNamedChanges(ApiClient& client, const json::array& changes) {
  if (changes.empty()) return fmt::print("No changes.\n");
  GroupNames names = ProjectPolicy::FetchNames(client);
  CollectGroupNames(changes, names);
  PrintChanges(changes, names);
}

// A host's or a project's ID is no UUID, and that of a deleted one is only in the history.
std::string ResolveResource(ApiClient& client, const std::string& name_or_id) {
  const auto is_in_history = [&] {
    const Parameters parameters = client.AddProject({{"resource_id", name_or_id}, {"limit", "1"}});
    return !client.Get(MakeTarget("/v1/history", parameters)).at("history").as_array().empty();
  };
  if (api::IsUuid(name_or_id) || is_in_history()) return name_or_id;
  std::vector<std::string> ids;
  for (const Collection& collection :
       {kPorts, kSecurityGroups, kAddressGroups, kRouters, Collection{"/v2.0/networks", "network", "networks"},
        Collection{"/v2.0/subnets", "subnet", "subnets"}}) {
    const Parameters filters = {{"name", name_or_id}, {"project_id", client.GetProjectId()}, {"fields", "id"}};
    for (const json::value& match : client.ListUnfiltered(collection, filters)) ids.push_back(GetText(match, "id"));
  }
  if (ids.size() == 1) return ids.front();
  throw CommandError(ExitCode::kFailure,
                     ids.empty()
                         ? fmt::format("no resource of the project is named '{}', and its history has no such ID",
                                       EscapeText(name_or_id))
                         : fmt::format("{} resources are named '{}'; use an ID", ids.size(), EscapeText(name_or_id)));
}

void ShowHistory(ApiClient& client, const QueryOptions& options) {
  Parameters parameters = options.parameters;
  for (auto& [name, value] : parameters) {
    if (name == "resource_id") value = ResolveResource(client, value);
  }
  const json::value body = client.Get(MakeTarget("/v1/history", client.AddProject(parameters)));
  if (options.prints_json) return PrintJson(body);
  const json::array& entries = body.at("history").as_array();
  GroupNames names = ProjectPolicy::FetchNames(client);
  for (const json::value& entry : entries) CollectGroupNames(entry.at("changes").as_array(), names);
  for (const json::value& entry : entries) {
    fmt::print("epoch {}  {}  by {}  {}\n", GetText(entry, "epoch"), GetText(entry, "time"),
               EscapeText(GetText(entry, "actor")), EscapeText(GetText(entry, "request")));
    PrintChanges(entry.at("changes").as_array(), names, "  ");
  }
  if (body.at("has_more").as_bool() && !entries.empty())
    fmt::print("There is more: pass --before {}.\n", GetText(entries.back(), "epoch"));
  fmt::print("`diff` and `rollback` reach back to epoch {}.\n", GetText(body, "oldest_epoch"));
}

void ShowDiff(ApiClient& client, const QueryOptions& options) {
  const json::value body = client.Get(MakeTarget("/v1/diff", client.AddProject(options.parameters)));
  if (options.prints_json) return PrintJson(body);
  PrintNamedChanges(client, body.at("changes").as_array());
}

void RollBack(ApiClient& client, const EpochOptions& options) {
  json::object request{{"epoch", options.epoch}};
  for (const auto& [name, value] : client.AddProject({})) request[name] = value;
  WriteResult result = client.Send("POST", "/v1/rollback", request);
  try {
    // The response only names the resources.
    const Parameters range = {{"from", std::to_string(result.epoch - 1)}, {"to", std::to_string(result.epoch)}};
    if (!options.prints_json) {
      PrintNamedChanges(client, client.Get(MakeTarget("/v1/diff", client.AddProject(range))).at("changes").as_array());
    }
  } catch (const CommandError& error) {
    PrintWarning(fmt::format("the rollback's changes cannot be shown: {}", error.what()));
  }
  FinishWrite(client, options, result.epoch, std::move(result.body.as_object()), WaitForRequestedPolicy);
}

void WaitForEpoch(ApiClient& client, const EpochOptions& options) {
  const json::value enforcement = WaitForEnforcement(client, options.epoch);
  options.prints_json ? PrintJson(enforcement) : PrintEnforcement(enforcement);
}

}  // namespace

void RegisterHistoryCommands(CLI::App& app) {
  constexpr auto kParameters = &QueryOptions::parameters;
  Command history(app, "history", "Show who changed what at which epoch, newest first", ShowHistory);
  history.AddParameter("--since", kParameters, "since", "Only epochs after this one")->type_name("EPOCH");
  history.AddParameter("--before", kParameters, "before", "Only epochs before this one")->type_name("EPOCH");
  history.AddParameter("--resource", kParameters, "resource_id", "Only changes of this resource")->type_name("NAME|ID");
  history.AddParameter("--limit", kParameters, "limit", "Epochs to show")
      ->type_name("COUNT")
      ->default_val("20")
      ->force_callback();

  Command diff(app, "diff", "Show the net change between two epochs", ShowDiff);
  diff.AddParameter("FROM", kParameters, "from", "The older epoch")->type_name("EPOCH")->required();
  diff.AddParameter("TO", kParameters, "to", "The newer epoch (default: the newest)")->type_name("EPOCH");

  Command rollback(app, "rollback", "Restore groups, rules and memberships as of an epoch, under a new epoch",
                   RollBack);
  rollback.AddOption("EPOCH", &EpochOptions::epoch, "`diff EPOCH` shows what has changed since")
      ->required()
      ->check(CLI::NonNegativeNumber.description(""));
  rollback.AddWaitFlag();

  Command wait(app, "wait", "Wait until every affected host enforces an epoch or is fenced", WaitForEpoch);
  wait.AddOption("EPOCH", &EpochOptions::epoch, "As printed by the edit")
      ->required()
      ->check(CLI::NonNegativeNumber.description(""));
}

}  // namespace epochwall::client
