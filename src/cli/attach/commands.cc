#include "cli/attach/commands.h"

#include <fmt/format.h>
#include <net/if.h>

#include <CLI/CLI.hpp>

#include "cli/attach/adoption.h"
#include "cli/attach/background_process.h"
#include "cli/attach/device_holder.h"
#include "cli/attach/gateway_command.h"
#include "cli/attach/host_filter.h"
#include "cli/attach/shared_namespace.h"
#include "cli/attach/tun_device.h"
#include "cli/client/api_client.h"
#include "cli/client/output.h"
#include "common/mtu.h"
#include "control/api/store/resource_ids.h"
#include "switch/io/attach_socket.h"

namespace epochwall::attach {
namespace {

namespace json = boost::json;
using client::GetText;

constexpr Duration kReleaseTimeout = 2s;

struct AttachOptions {
  client::ConnectionOptions connection;
  std::string port;
  std::string namespace_name;
  std::string device_name;
  std::string host_id;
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
  if (!options.host_id.empty()) parameters.emplace_back("host_id", options.host_id);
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
          ? fmt::format("no port with a binding{} on this machine has the name or ID '{}'",
                        options.host_id.empty() ? ":host_id" : " to " + options.host_id, options.port)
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

cluster::ClusterDirectory RequireClusterDirectory(const AttachOptions& options) {
  std::optional<cluster::ClusterDirectory> directory = client::FindClusterDirectory(options.connection);
  if (!directory) throw CommandError(ExitCode::kUsage, "--state-dir is required");
  return std::move(*directory);
}

PortLocation LocatePort(const AttachOptions& options) {
  if (!options.host_id.empty() && !api::IsUuid(options.port))
    throw CommandError(ExitCode::kUsage, fmt::format("port is '{}'; with --host, expected an ID", options.port));
  const PortDescription description = DescribePort(options);
  PortLocation location{.tunnel_address = description.tunnel_address};
  location.port.set_port(ToNumber(description.number));
  location.port.set_port_fingerprint(api::ComputePortFingerprint(description.project_id, description.id));
  location.port.set_epoch(description.epoch);
  location.port.set_is_arriving(!options.host_id.empty());
  return location;
}

void AttachEthernetDevice(const AttachOptions& options) {
  ReserveStandardStreams();
  const PortLocation location = LocatePort(options);
  EthernetDevice::RequestRelease(if_nametoindex(options.device_name.c_str()),
                                 location.MakeReleaseRequest(/*is_from_operator=*/true), kReleaseTimeout);
  EthernetDevice device(options.device_name);
  FilterAttachedDevices();
  const std::optional<cluster::ClusterDirectory> directory = client::FindClusterDirectory(options.connection);
  ServeEthernetDevice(device, location, directory ? directory->path() : "", vswitch::ReadAttachTime());
  fmt::print("Attached port {} to device {}.\n", options.port, client::EscapeText(options.device_name));
}

void RegisterAdoptCommand(CLI::App& port) {
  CLI::App* adopt = port.add_subcommand("adopt", "Keep attaching the TAP devices that Nova creates on this machine");
  adopt->footer(
      "Needs root, and runs until it is stopped. Attaches each device that is named 'tap' and the first 11 characters\n"
      "of the ID of a port that is bound or migrating to this machine. Attached devices stay so when it ends.");
  const auto options = std::make_shared<AttachOptions>();
  adopt->add_option("--state-dir", options->connection.state_directory, "This machine's cluster directory")
      ->type_name("DIR");
  adopt->add_option("--host", options->host_id, "Only for this one of the machine's hosts")->type_name("HOST");
  adopt->callback([options] {
    ReserveStandardStreams();
    AdoptDevices(RequireClusterDirectory(*options), options->host_id);
  });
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
  CLI::App* attach = port->add_subcommand("attach", "Connect a network namespace or an Ethernet device to the port");
  attach->footer(
      "Needs root, and this machine's cluster directory or the operator's token. --netns creates a TUN device with "
      "the\n"
      "port's addresses, routes and MTU. With --device, the guest gets them by DHCP and router advertisements.\n"
      "A small process hands the device to the switch after each restart. Delete the namespace or the device to "
      "detach.");
  const auto options = std::make_shared<AttachOptions>();
  attach->add_option("port", options->port, "The port's name or ID")->required();
  CLI::Option_group* target = attach->add_option_group("Guest");
  target->add_option("--netns", options->namespace_name, "A namespace made with 'ip netns add'");
  CLI::Option* device =
      target->add_option("--device", options->device_name, "A hypervisor's TAP device, or a veth end");
  target->require_option(1);
  attach->add_option("--host", options->host_id, "The host to which the port is migrating")
      ->type_name("HOST")
      ->needs(device);
  options->connection.AddTo(*attach);
  attach->callback([options, device] { device->empty() ? AttachPort(*options) : AttachEthernetDevice(*options); });
  RegisterAdoptCommand(*port);
  RegisterGatewayCommand(*app.get_subcommand("gateway"));
}

}  // namespace epochwall::attach
