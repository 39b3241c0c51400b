#include "cli/attach/commands.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "cli/attach/device_holder.h"
#include "cli/client/api_client.h"
#include "switch/packet/ip_packet.h"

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
  std::string host_id;
  PortId number{};
  Epoch epoch = 0;
  Endpoint tunnel_address;
  DeviceSettings settings{.mtu = packet::kOverlayMtu};
};

json::array ListHosts(client::ApiClient& api) {
  try {
    return api.Get("/v1/hosts").at("hosts").as_array();
  } catch (const client::RefusedRequest& error) {
    throw CommandError(ExitCode::kFailure,
                       fmt::format("attaching a port needs the operator's token: {}", error.what()));
  }
}

PortDescription DescribePort(const AttachOptions& options) {
  client::ApiClient api(options.connection);
  const json::array hosts = ListHosts(api);
  const json::value port = api.Resolve(client::kPorts, options.port);
  PortDescription description{.host_id = GetText(port, "binding:host_id")};
  const auto host = std::ranges::find(hosts, description.host_id, [](auto& item) { return GetText(item, "host_id"); });
  if (host == hosts.end()) {
    throw CommandError(
        ExitCode::kFailure,
        fmt::format("port {} has no binding:host_id; bind it to this machine's host first", options.port));
  }
  if (!GetText(port.at("binding:profile"), "udp_address").empty()) {
    throw CommandError(
        ExitCode::kFailure,
        fmt::format("port {} uses the VM link; clear its binding:profile.udp_address first", options.port));
  }
  description.tunnel_address = Endpoint::ParseField("tunnel_address", GetText(*host, "tunnel_address"));
  description.number = PortId{port.at("binding:vif_details").at("port_number").to_number<uint64_t>()};
  description.epoch = port.at("epoch").to_number<Epoch>();
  for (const json::value& fixed_ip : port.at("fixed_ips").as_array()) {
    description.settings.addresses.push_back(IpAddress::Parse(GetText(fixed_ip, "ip_address")).value());
  }
  for (const json::value& subnet :
       api.List({"/v2.0/subnets", "subnet", "subnets"}, {{"network_id", GetText(port, "network_id")}})) {
    description.settings.subnets.push_back(IpPrefix::Parse(GetText(subnet, "cidr")).value());
  }
  return description;
}

// The child keeps none of the caller's standard streams open, so a caller that reads them to their end returns.
void RunInBackground(DeviceHolder& holder) {
  std::fflush(nullptr);
  const pid_t process = fork();
  if (process < 0) ThrowSystemError("start the process that holds the device");
  if (process > 0) return;
  const int null_device = open("/dev/null", O_RDWR);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null_device, stream);
  if (setsid() < 0 || chdir("/") != 0) _exit(1);
  holder.KeepLending();
  _exit(0);
}

void AttachPort(const AttachOptions& options) {
  const PortDescription port = DescribePort(options);
  const TunDevice device(options.namespace_name, port.number);
  device.Configure(port.settings);
  DeviceHolder holder(device, port.number, port.tunnel_address, port.epoch);
  holder.LendToSwitch();
  RunInBackground(holder);
  fmt::print("Attached port {} on {} as device {} in namespace {}.\n", options.port, port.host_id, device.name(),
             options.namespace_name);
}

}  // namespace

void RegisterCommands(CLI::App& app) {
  CLI::App* port = app.get_subcommand("port");
  CLI::App* attach = port->add_subcommand("attach", "Make a network namespace on this machine the port's VM");
  attach->footer(
      "Needs root and the operator's token. Creates a TUN device with the port's addresses, routes and MTU, and "
      "leaves\n"
      "a small process that hands it to the switch after each restart. Delete the namespace or the device to detach.");
  const auto options = std::make_shared<AttachOptions>();
  attach->add_option("port", options->port, "The port's name or ID")->required();
  attach->add_option("--netns", options->namespace_name, "A namespace made with 'ip netns add'")->required();
  options->connection.AddTo(*attach);
  attach->callback([options] { AttachPort(*options); });
}

}  // namespace epochwall::attach
