// usage.
#include <fmt/format.h>

#include "cli/client/command.h"
#include "cli/client/commands.h"
#include "cli/client/execution.h"
#include "cli/client/json_fields.h"
#include "cli/client/output.h"

namespace epochwall::client {
namespace {

struct UsageOptions : CommandOptions {
  Parameters parameters;
};

// Joins all pages. Each page of a project's ports repeats the project, and the last one has its newest counts.
json::value FetchUsage(ApiClient& client, const Parameters& parameters) {
  json::value usage = client.Get(MakeTarget("/v1/usage", parameters));
  while (!usage.at("next_marker").is_null()) {
    Parameters page_parameters = parameters;
    page_parameters.emplace_back("marker", GetText(usage, "next_marker"));
    const json::value page = client.Get(MakeTarget("/v1/usage", page_parameters));
    if (!usage.at("ports").as_array().empty()) usage.at("projects").emplace_array();
    for (const char* const field : {"projects", "ports"})
      std::ranges::copy(page.at(field).as_array(), std::back_inserter(usage.at(field).as_array()));
    json::array& unanswered_hosts = usage.at("unanswered_hosts").as_array();
    for (const json::value& host : page.at("unanswered_hosts").as_array()) {
      if (std::ranges::count(unanswered_hosts, host) == 0) unanswered_hosts.push_back(host);
    }
    usage.at("next_marker") = page.at("next_marker");
  }
  return usage;
}

void PrintUsageTable(const char* kind, const json::array& items) {
  Table table({kind, "EGRESS PACKETS", "BYTES", "LIMITED PACKETS", "INGRESS PACKETS", "BYTES", "LIMITED PACKETS"});
  for (const json::value& item : items) {
    std::vector<std::string> cells{GetText(item, GetText(item, "name").empty() ? "id" : "name")};
    for (const char* const direction : {"egress", "ingress"}) {
      for (const char* const field : {"packets", "bytes", "limited_packets"})
        cells.push_back(GetText(item.at(direction), field));
    }
    table.AddRow(std::move(cells));
  }
  table.Print();
}

void ShowUsage(ApiClient& client, const UsageOptions& options) {
  const json::value usage = FetchUsage(client, client.AddProject(options.parameters));
  if (options.prints_json) {
    PrintJson(usage);
  } else {
    PrintUsageTable("PROJECT", usage.at("projects").as_array());
    if (const json::array& ports = usage.at("ports").as_array(); !ports.empty()) {
      fmt::print("\n");
      PrintUsageTable("PORT", ports);
    }
  }
  WarnOfUnansweredHosts(usage);
}

}  // namespace

void RegisterUsageCommand(CLI::App& app) {
  Command usage(app, "usage", "Show the packets and bytes of a project and its ports, or of all projects", ShowUsage);
  usage.AddParameter("--port", &UsageOptions::parameters, "port", "Only this port")->type_name("NAME|ID");
  usage.AddParameter("--host", &UsageOptions::parameters, "host_id", "Only this host's counts")->type_name("HOST");
}

}  // namespace epochwall::client
