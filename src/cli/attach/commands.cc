#include "cli/attach/commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cli/attach/background_process.h"
#include "cli/attach/device_holder.h"
#include "cli/attach/shared_namespace.h"
#include "cli/client/api_client.h"
#include "cli/client/output.h"
#include "common/mtu.h"
#include "control/api/store/resource_ids.h"
#include "switch/io/attach_socket.h"

namespace epochwall::attach {
namespace {

namespace json = boost::json;
using client::GetText;

struct AttachOptions {
  client::ConnectionOptions connection;
  std::string port;
  std::string namespace_name;
};

struct PortDescription {
  std::string id;
  std::string project_id;
  std::string host_id;
  PortId number{};
  Epoch epoch = 0;
  Endpoint tunnel_address;
  DeviceSettings settings{.mtu = kDefaultNetworkMtu};
};

json::value FetchAttachment(const AttachOptions& options) {
  constexpr std::string_view kPath = "/v1/attachment";
  client::Parameters parameters = {{"port", options.port}};
  const std::vector<client::Credentials> identities = client::LoadSwitchCredentials(options.connection);
  if (identities.empty()) {
    client::ApiClient api(options.connection);
    return api.Get(client::MakeTarget(kPath, api.AddProject(parameters)));
  }
  if (!options.connection.project.empty()) parameters.emplace_back("project_id", options.connection.project);
  std::vector<json::value> matches;
  for (const client::Credentials& identity : identities) {
    try {
      matches.push_back(client::ApiClient(options.connection, identity).Get(client::MakeTarget(kPath, parameters)));
    } catch (const client::RefusedRequest& refusal) {
      if (refusal.status() != 404) throw;
    }
  }
  if (matches.size() == 1) return matches.front();
  throw CommandError(
      ExitCode::kFailure,
      matches.empty()
          ? fmt::format("no port with a binding:host_id on this machine has the name or ID '{}'", options.port)
          : fmt::format("{} ports on this machine are named '{}'; use an ID", matches.size(), options.port));
}

PortDescription DescribePort(const AttachOptions& options) {
  const json::value attachment = FetchAttachment(options).at("attachment");
  PortDescription description{
      .id = GetText(attachment, "port_id"),
      .project_id = GetText(attachment, "project_id"),
      .host_id = GetText(attachment, "host_id"),
      .number = PortId{attachment.at("port_number").to_number<uint64_t>()},
      .epoch = attachment.at("epoch").to_number<Epoch>(),
      .tunnel_address = Endpoint::ParseField("tunnel_address", GetText(attachment, "tunnel_address"))};
  // A controller of release 0.3.0 omits it.
  if (const json::value* mtu = attachment.as_object().if_contains("mtu"))
    description.settings.mtu = mtu->to_number<size_t>();
  for (const json::value& address : attachment.at("addresses").as_array()) {
    description.settings.addresses.push_back(IpAddress::Parse(address.as_string()).value());
  }
  for (const json::value& subnet : attachment.at("subnets").as_array()) {
    description.settings.subnets.push_back(IpPrefix::Parse(subnet.as_string()).value());
  }
  return description;
}

// True if the port can be attached to a running switch of this machine.
bool IsPortServed(AttachOptions options, const std::string& port_id) try {
  options.port = port_id;
  options.connection.project.clear();
  return api::IsUuid(port_id) && vswitch::ConnectForAttachment(DescribePort(options).tunnel_address).is_open();
} catch (const CommandError& error) {
  if (error.exit_code() == ExitCode::kUnavailable) throw;
  return false;
}

void AttachPort(const AttachOptions& options) {
  ReserveStandardStreams();
  const PortDescription port = DescribePort(options);
  const std::optional<cluster::ClusterDirectory> directory = client::FindClusterDirectory(options.connection);
  TunDevice device(options.namespace_name, port.number, port.id);
  device.Configure(port.settings);
  const SharedNamespace shared_namespace(device, port.settings, std::bind_front(IsPortServed, options));
  const uint64_t fingerprint = api::ComputePortFingerprint(port.project_id, port.id);
  DeviceHolder holder(device, TrustedUsers(directory ? directory->path() : ""), port.number, fingerprint,
                      port.tunnel_address, port.epoch);
  holder.LendToSwitch();
  shared_namespace.SeparateRoutes();
  RunInBackground([&] { holder.KeepLending(); });
  device.MakePersistent();
  fmt::print("Attached port {} on {} as device {} in namespace {}. It belongs to project {}.\n", options.port,
             port.host_id, client::EscapeText(device.name()), options.namespace_name, port.project_id);
}

}  // namespace

void RegisterCommands(CLI::App& app) {
  CLI::App* port = app.get_subcommand("port");
  CLI::App* attach = port->add_subcommand("attach", "Make a network namespace on this machine the port's VM");
  attach->footer(
      "Needs root, and this machine's cluster directory or the operator's token. Creates a TUN device with the\n"
      "port's addresses, routes and MTU, and leaves a small process that hands it to the switch after each restart.\n"
      "Delete the namespace or the device to detach.");
  const auto options = std::make_shared<AttachOptions>();
  attach->add_option("port", options->port, "The port's name or ID")->required();
  attach->add_option("--netns", options->namespace_name, "A namespace made with 'ip netns add'")->required();
  options->connection.AddTo(*attach);
  attach->callback([options] { AttachPort(*options); });
}

}  // namespace epochwall::attach
