// port claim and port addresses.
#include <fmt/format.h>

#include "cli/client/command.h"
#include "cli/client/commands.h"
#include "cli/client/execution.h"
#include "cli/client/output.h"

namespace epochwall::client {
namespace {

struct ClaimOptions : CommandOptions {
  std::string port;
  std::vector<std::string> addresses;
};

std::string ResolvePortPath(ApiClient& client, const ClaimOptions& options) {
  return fmt::format("{}/{}", kPorts.path, GetText(client.Resolve(kPorts, options.port, {"id"}), "id"));
}

void ClaimAddresses(ApiClient& client, const ClaimOptions& options) {
  const std::string path = ResolvePortPath(client, options) + "/claim_addresses";
  const json::object body{{"addresses", json::array(options.addresses.begin(), options.addresses.end())}};
  if (options.is_dry_run) {
    const json::array operations{json::object{{"method", "PUT"}, {"path", path}, {"body", body}}};
    const json::value result =
        client.Send("POST", "/v1/transactions?dry_run=true", json::object{{"operations", operations}}).body;
    WarnOfUnansweredHosts(result);
    if (options.prints_json) return PrintJson(result);
    return fmt::print("Dry run: nothing changed. The claim would move {}, and cut {} that the port's rules deny.\n",
                      FormatCount(result.at("moved_flow_count").to_number<uint64_t>(), "live flow"),
                      GetText(result, "denied_connection_count"));
  }
  WriteResult result = client.Send("PUT", path, body);
  FinishWrite(client, options, result.epoch, std::move(result.body.as_object()));
}

void ListSharedAddresses(ApiClient& client, const ClaimOptions& options) {
  const json::value body = client.Get(ResolvePortPath(client, options) + "/shared_addresses");
  if (options.prints_json) return PrintJson(body);
  Table table({"ADDRESS", "ROLE", "ACTIVE PORT"});
  for (const json::value& entry : body.at("shared_addresses").as_array()) {
    table.AddRow({GetText(entry, "ip_address"), entry.at("active").as_bool() ? "active" : "standby",
                  GetText(entry, "active_port_id")});
  }
  table.Print();
}

}  // namespace

void RegisterClaimCommands(CLI::App& app) {
  CLI::App& group = *app.get_subcommand("port");
  Command claim(group, "claim", "Make a port the active owner of addresses that it shares", ClaimAddresses);
  claim.AddOption("PORT", &ClaimOptions::port, "The port's name or ID")->required();
  claim.AddOption("ADDRESS", &ClaimOptions::addresses, "In the port's fixed IPs or allowed address pairs")->required();
  claim.AddWaitFlag();
  claim.AddFlag("--dry-run", &ClaimOptions::is_dry_run, "Change nothing; count the live flows that would move");

  Command list(group, "addresses", "List a port's shared addresses and their active owners", ListSharedAddresses);
  list.AddOption("PORT", &ClaimOptions::port, "The port's name or ID")->required();
}

}  // namespace epochwall::client
