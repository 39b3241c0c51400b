// host, gateway, relay and port. They edit what the API knows; `epochwall node` also provisions and starts processes.
#include <fmt/format.h>

#include "cli/client/command.h"
#include "cli/client/commands.h"
#include "cli/client/execution.h"
#include "cli/client/output.h"
#include "common/api_headers.h"

namespace epochwall::client {
namespace {

constexpr char kHostsPath[] = "/v1/hosts";
constexpr char kRelaysPath[] = "/v1/relays";

struct FleetOptions : CommandOptions {
  std::string name;
  std::string address;
  std::string machine;
  std::string zone;
  std::string rack;
  std::string host_id;
  bool undoes = false;
  bool has_rebooted = false;
};

std::string DescribeState(const json::value& host) {
  const std::string state = host.at("reachable").as_bool() ? "up" : "unreachable";
  return host.at("draining").as_bool() ? state + ",draining" : state;
}

void ListHosts(ApiClient& client, const CommandOptions& options) {
  const json::value body = client.Get(kHostsPath);
  if (options.prints_json) return PrintJson(body);
  Table table({"HOST", "STATE", "EPOCH", "ENTRIES", "TUNNEL", "RELAY", "MACHINE", "ZONE", "RACK", "HOLDERS"});
  for (const json::value& host : body.at("hosts").as_array()) {
    table.AddRow({GetText(host, "host_id"), DescribeState(host), GetText(host, "applied_epoch"),
                  GetText(host, "connection_count"), GetText(host, "tunnel_address"), GetText(host, "relay"),
                  GetText(host, "machine"), GetText(host, "zone"), GetText(host, "rack"),
                  fmt::format("{}", fmt::join(json::value_to<std::vector<std::string>>(host.at("holders")), ","))});
  }
  table.Print();
}

void ListGateways(ApiClient& client, const CommandOptions& options) {
  const json::value body = client.Get("/v1/gateways");
  if (options.prints_json) return PrintJson(body);
  Table table({"GATEWAY", "STATE", "EPOCH", "TUNNEL", "RELAY", "MACHINE", "ZONE"});
  for (const json::value& gateway : body.at("gateways").as_array()) {
    table.AddRow({GetText(gateway, "host_id"), DescribeState(gateway), GetText(gateway, "applied_epoch"),
                  GetText(gateway, "tunnel_address"), GetText(gateway, "relay"), GetText(gateway, "machine"),
                  GetText(gateway, "zone")});
  }
  table.Print();
}

void SendEdit(ApiClient& client, const CommandOptions& options, const std::string& method, const std::string& target,
              const json::value& body = nullptr, const HttpHeaders& headers = {}) {
  WriteResult result = client.Send(method, target, body, headers);
  FinishWrite(client, options, result.epoch,
              result.body.is_object() ? std::move(result.body.as_object()) : json::object());
}

json::object GetFailureDomains(const FleetOptions& options) {
  json::object host;
  if (!options.machine.empty()) host["machine"] = options.machine;
  if (!options.zone.empty()) host["zone"] = options.zone == "none" ? "" : options.zone;
  if (!options.rack.empty()) host["rack"] = options.rack == "none" ? "" : options.rack;
  return host;
}

void AddHost(ApiClient& client, const FleetOptions& options) {
  json::object host = GetFailureDomains(options);
  host.insert({{"host_id", options.name}, {"tunnel_address", options.address}});
  SendEdit(client, options, "POST", kHostsPath, {{"host", host}});
}

void LabelHost(ApiClient& client, const FleetOptions& options) {
  const json::object host = GetFailureDomains(options);
  if (host.empty()) throw CommandError(ExitCode::kUsage, "one of --zone, --rack and --machine is required");
  SendEdit(client, options, "PUT", JoinPath(kHostsPath, options.name), {{"host", host}});
}

void SetDraining(ApiClient& client, const FleetOptions& options) {
  SendEdit(client, options, "PUT", JoinPath(kHostsPath, options.name), {{"host", {{"draining", !options.undoes}}}});
}

void DrainGateway(ApiClient& client, const FleetOptions& options) {
  if (client.Get(JoinPath(kHostsPath, options.name)).at("host").at("gateway") != true)
    throw CommandError(ExitCode::kUsage, fmt::format("{} is not a gateway", EscapeText(options.name)));
  SetDraining(client, options);
}

void DrainHost(ApiClient& client, const FleetOptions& options) {
  SetDraining(client, options);
  if (options.undoes || options.prints_json) return;
  const size_t port_count = client.ListUnfiltered(kPorts, {{"binding:host_id", options.name}, {"fields", "id"}}).size();
  if (port_count == 0) return fmt::print("The host has no ports and can be removed.\n");
  fmt::print("The host still has {}; see `port list --host` and `port migrate`.\n", FormatCount(port_count, "port"));
}

void DelistHost(ApiClient& client, const FleetOptions& options) {
  SendEdit(client, options, "POST", JoinPath(kHostsPath, options.name) + "/delist");
}

void RemoveHost(ApiClient& client, const FleetOptions& options) {
  SendEdit(client, options, "DELETE", JoinPath(kHostsPath, options.name));
}

void ListRelays(ApiClient& client, const CommandOptions& options) {
  const json::value body = client.Get(kRelaysPath);
  if (options.prints_json) return PrintJson(body);
  Table table({"RELAY", "ADDRESS"});
  for (const json::value& relay : body.at("relays").as_array())
    table.AddRow({GetText(relay, "name"), GetText(relay, "address")});
  table.Print();
}

void UpdateRelays(ApiClient& client, const FleetOptions& options, const std::function<void(json::array&)>& update) {
  json::array relays = client.Get(kRelaysPath).at("relays").as_array();
  const HttpHeaders headers{{kExpectedRelaysHeader, json::serialize(relays)}};
  update(relays);
  SendEdit(client, options, "PUT", kRelaysPath, {{"relays", relays}}, headers);
}

void AddRelay(ApiClient& client, const FleetOptions& options) {
  UpdateRelays(client, options, [&](json::array& relays) {
    relays.push_back(json::object{{"name", options.name}, {"address", options.address}});
  });
}

void RemoveRelay(ApiClient& client, const FleetOptions& options) {
  UpdateRelays(client, options, [&](json::array& relays) {
    const auto* const found =
        std::ranges::find(relays, options.name, [](const json::value& relay) { return GetText(relay, "name"); });
    if (found == relays.end())
      throw CommandError(ExitCode::kFailure, fmt::format("no relay is named '{}'", EscapeText(options.name)));
    relays.erase(found);
  });
}

void ListPorts(ApiClient& client, const FleetOptions& options) {
  Parameters parameters;
  if (!options.host_id.empty()) parameters.emplace_back("binding:host_id", options.host_id);
  if (options.prints_json) return PrintJson({{kPorts.plural, client.List(kPorts, parameters)}});
  for (const char* const field : {"id", "name", "fixed_ips", "binding:host_id"})
    parameters.emplace_back("fields", field);
  Table table({"ID", "NAME", "HOST", "ADDRESSES"});
  for (const json::value& port : client.List(kPorts, parameters)) {
    std::vector<std::string> addresses;
    for (const json::value& fixed_ip : port.at("fixed_ips").as_array())
      addresses.push_back(GetText(fixed_ip, "ip_address"));
    table.AddRow({GetText(port, "id"), GetText(port, "name"), GetText(port, "binding:host_id"),
                  fmt::format("{}", fmt::join(addresses, ","))});
  }
  table.Print();
}

void MigratePort(ApiClient& client, const FleetOptions& options) {
  json::object fields{{"binding:host_id", options.host_id}};
  if (options.host_id.empty()) throw CommandError(ExitCode::kUsage, "HOST is empty");
  if (!options.address.empty()) fields["binding:profile"] = json::object{{"udp_address", options.address}};
  const json::object port = client.Resolve(kPorts, options.name, {"id", "project_id", "binding:host_id"});
  const std::string path = JoinPath(kPorts.path, GetText(port, "id"));
  if (options.has_rebooted) fields["binding:rebooted"] = true;
  if (GetText(port, "binding:host_id") != options.host_id)
    return SendEdit(client, options, "PUT", path, {{kPorts.singular, fields}});
  // An earlier epoch of the port's project has made the move, and this one does not concern the previous host.
  client.UseProject(GetText(port, "project_id"));
  WriteResult result = client.Send("PUT", path, {{kPorts.singular, fields}});
  FinishWrite(client, options, result.epoch, std::move(result.body.as_object()), WaitForRequestedPolicy);
}

Command<FleetOptions> AddEdit(CLI::App& group, const char* name, const char* description,
                              void (*run)(ApiClient&, const FleetOptions&), const char* subject,
                              const char* subject_description) {
  Command command(group, name, description, run);
  command.AddOption(subject, &FleetOptions::name, subject_description)->required();
  command.AddWaitFlag();
  return command;
}

void RegisterHostCommands(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("host", "List, register, drain and unregister hosts (operator)")->require_subcommand(1);
  const Command list(group, "list", "List hosts, with their applied epochs", ListHosts);
  Command add = AddEdit(group, "add", "Register a host whose switch is provisioned separately (see `node add`)",
                        AddHost, "HOST", "Its host_id");
  add.AddOption("--tunnel-address", &FleetOptions::address, "Its switch's tunnel endpoint")
      ->type_name("IP:PORT")
      ->required();
  Command set = AddEdit(group, "set", "Change a host's failure domains (see also `node label`)", LabelHost, "HOST",
                        "Its host_id");
  for (auto* command : {&add, &set}) {
    command->AddOption("--zone", &FleetOptions::zone, "Its zone, or none");
    command->AddOption("--rack", &FleetOptions::rack, "Its rack within the zone, or none");
    command->AddOption("--machine", &FleetOptions::machine, "Its machine. Replicas are spread over all three.");
  }
  AddEdit(group, "drain", "Stop placing new ports and replicas on a host", DrainHost, "HOST", "Its host_id")
      .AddFlag("--undo", &FleetOptions::undoes, "Return the host to service");
  Command(group, "delist", "Abandon the replicas that a failed host holds, so that no switch waits for it", DelistHost)
      .AddOption("HOST", &FleetOptions::name, "Its host_id")
      ->required();
  AddEdit(group, "remove", "Unregister a host that has no ports", RemoveHost, "HOST", "Its host_id");
}

void RegisterGatewayCommands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("gateway", "List, drain and attach gateways (operator)")->require_subcommand(1);
  const Command list(group, "list", "List gateways, with their applied epochs", ListGateways);
  AddEdit(group, "drain", "Move a gateway's traffic to the others", DrainGateway, "NAME", "As `gateway list` shows it")
      .AddFlag("--undo", &FleetOptions::undoes, "Return the gateway to service");
}

void RegisterRelayCommands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("relay", "List and change the relay set (operator)")->require_subcommand(1);
  const Command list(group, "list", "List the relay set", ListRelays);
  AddEdit(group, "add", "Add a relay that is provisioned separately (see `node add`)", AddRelay, "NAME",
          "As in its certificate")
      .AddOption("--address", &FleetOptions::address, "Where it listens")
      ->type_name("IP:PORT")
      ->required();
  AddEdit(group, "remove", "Remove a relay from the set", RemoveRelay, "NAME", "As `relay list` shows it");
}

void RegisterPortCommands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("port", "List, migrate and attach ports")->require_subcommand(1);
  Command(group, "list", "List ports", ListPorts)
      .AddOption("--host", &FleetOptions::host_id, "Only those on this host");
  Command migrate = AddEdit(group, "migrate", "Move a port and its connections to another host (operator)", MigratePort,
                            "PORT", "Its name or ID");
  migrate.AddOption("HOST", &FleetOptions::host_id, "The new host")->required();
  migrate.AddFlag("--rebooted", &FleetOptions::has_rebooted,
                  "The VM boots anew there, so discard its connections instead of restoring them");
  migrate.AddOption("--udp-address", &FleetOptions::address, "The VM's link address there (default: unchanged)")
      ->type_name("IP:PORT");
}

}  // namespace

void RegisterFleetCommands(CLI::App& app) {
  RegisterHostCommands(app);
  RegisterGatewayCommands(app);
  RegisterRelayCommands(app);
  RegisterPortCommands(app);
}

}  // namespace epochwall::client
