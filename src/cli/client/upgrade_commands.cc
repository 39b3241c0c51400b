// `upgrade status` and `upgrade finish`.
#include <fmt/format.h>

#include "cli/client/command.h"
#include "cli/client/commands.h"
#include "cli/client/output.h"
#include "common/command_error.h"
#include "protocol/policy/cluster_version.h"

namespace epochwall::client {
namespace {

void PrintUpgrade(const json::value& body, const CommandOptions& options) {
  if (options.prints_json) return PrintJson(body);
  if (body.at("cluster_version") == body.at("max_cluster_version")) {
    return fmt::print("The cluster version is {}; no upgrade is in progress.\n", GetText(body, "cluster_version"));
  }
  fmt::print("The cluster version is {}. It becomes {} once every node is upgraded.\n",
             GetText(body, "cluster_version"), GetText(body, "max_cluster_version"));
  Table table({"WAITING FOR", "STATE"});
  if (body.at("has_outdated_controller").as_bool()) table.AddRow({"a controller", "outdated or unreachable"});
  for (const auto& [field, state] :
       {std::pair{"outdated_relays", "outdated or unreachable"}, std::pair{"outdated_hosts", "outdated"},
        std::pair{"silent_hosts", "unreachable"}}) {
    for (const json::value& name : body.at(field).as_array()) table.AddRow({EscapeText(name.as_string()), state});
  }
  table.Print();
}

// An active controller of an earlier release takes its own version for the newest.
void AddOutdatedActiveController(json::value& body) {
  if (body.at("max_cluster_version").to_number<uint32_t>() >= policy::kClusterVersion) return;
  body.at("max_cluster_version") = policy::kClusterVersion;
  body.at("has_outdated_controller") = true;
}

void ShowUpgrade(ApiClient& client, const CommandOptions& options) {
  json::value body = client.Get("/v1/upgrade");
  AddOutdatedActiveController(body);
  PrintUpgrade(body, options);
}

void FinishUpgrade(ApiClient& client, const CommandOptions& options) {
  if (client.Get("/v1/upgrade").at("max_cluster_version").to_number<uint32_t>() < policy::kClusterVersion)
    throw CommandError(ExitCode::kFailure, "the active controller runs an earlier release; upgrade it first");
  PrintUpgrade(client.Send("POST", "/v1/upgrade/finish", nullptr).body, options);
}

}  // namespace

void RegisterUpgradeCommands(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("upgrade", "Follow and finish a rolling upgrade (operator)")->require_subcommand(1);
  const Command status(group, "status", "Show the cluster version, and the nodes that delay its raise", ShowUpgrade);
  const Command finish(group, "finish", "Raise the cluster version without waiting for unreachable hosts",
                       FinishUpgrade);
}

}  // namespace epochwall::client
