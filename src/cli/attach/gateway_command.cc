#include "cli/attach/gateway_command.h"

#include <fmt/format.h>

#include "cli/attach/background_process.h"
#include "cli/attach/device_holder.h"
#include "cli/attach/external_routes.h"
#include "cli/cluster/command_options.h"
#include "common/command_error.h"
#include "common/mtu.h"
#include "switch/io/arrival_bound.h"
#include "switch/pipeline/io.h"

namespace epochwall::attach {
namespace {

struct GatewayOptions : cluster::CommonOptions {
  std::string name;
  std::string namespace_name;
  bool stays_in_foreground = false;
};

// The outside would otherwise reach the underlay, and a VM could reach it through its public address.
void RequireSeparateNamespace(const std::string& name) {
  std::error_code error;
  if (!std::filesystem::equivalent(GetNamespacePath(name), "/proc/self/ns/net", error)) return;
  throw CommandError(ExitCode::kUsage,
                     fmt::format("--netns is '{}', the gateway's own namespace; the outside needs another one", name));
}

// A directory that cannot be read may be in the middle of a copy.
bool IsGatewayRemoved(const std::filesystem::path& path, const std::string& name) try {
  const auto directory = cluster::ClusterDirectory::Open(path);
  return std::ranges::none_of(directory.GetNodes(kGatewayRole),
                              [&](const cluster::Node* node) { return node->name() == name; });
} catch (const std::exception&) {
  return false;
}

void AttachGateway(const GatewayOptions& options) {
  ReserveStandardStreams();
  const auto directory = cluster::ClusterDirectory::Open(options.state_directory);
  const cluster::Node& node = directory.GetNode(options.name);
  if (node.role() != kGatewayRole)
    throw CommandError(ExitCode::kUsage, fmt::format("the role of {} is {}, not gateway", node.name(), node.role()));
  RequireSeparateNamespace(options.namespace_name);
  TunDevice device(options.namespace_name, node.name());
  // The namespace's kernel then fragments or refuses what would not fit into a tunnel datagram.
  const uint32_t mtu = std::min(kDefaultNetworkMtu, GetMaxNetworkMtu(directory.manifest().settings().underlay_mtu()));
  device.Configure({.mtu = mtu, .queue_length = vswitch::kExternalQueueLength});
  ExternalRoutes routes(device);
  DeviceHolder holder(device, TrustedUsers(directory.path()), datapath::kExternalPort, /*port_fingerprint=*/0,
                      Endpoint::ParseField("tunnel_address", node.tunnel_address()), /*epoch=*/0);
  holder.LendToSwitch();
  fmt::print("Attached {} as device {} in namespace {}.\n", node.name(), device.name(), options.namespace_name);
  const auto keep_lending = [&] {
    const auto is_removed = [&] { return IsGatewayRemoved(directory.path(), node.name()); };
    holder.KeepLending(&routes, is_removed);
    if (is_removed()) routes.DeleteRoutes();
  };
  if (options.stays_in_foreground) {
    std::fflush(stdout);
    return keep_lending();
  }
  RunInBackground(keep_lending);
  device.Release();
}

}  // namespace

void RegisterGatewayCommand(CLI::App& gateway) {
  CLI::App* const attach = gateway.add_subcommand("attach", "Create a gateway's external device in a namespace");
  attach->footer(
      "Needs root, on the gateway's machine. Turns on forwarding in the namespace. A small process hands the device\n"
      "to the gateway after each restart, and routes the public prefixes into it while the gateway runs.");
  const auto options = std::make_shared<GatewayOptions>();
  attach->add_option("name", options->name, "A node's name, such as gateway-0")->required();
  attach->add_option("--netns", options->namespace_name, "A namespace made with 'ip netns add', which has the uplink")
      ->required();
  attach->add_flag("--foreground", options->stays_in_foreground, "Be that process, for systemd");
  options->AddStateDirectoryOption(*attach);
  attach->callback([options] { AttachGateway(*options); });
}

}  // namespace epochwall::attach
