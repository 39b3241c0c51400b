#include "cli/cluster/manifest_builder.h"

#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/ascii.h"
#include "cli/cluster/address_block.h"
#include "common/command_error.h"

namespace epochwall::cluster {
namespace {

constexpr size_t kMaxMachineNameLength = 63;

// All are far below the ephemeral range, even with a thousand switches on one machine.
proto::ClusterPorts GetDefaultPorts() {
  proto::ClusterPorts ports;
  ports.set_etcd_client(2379);
  ports.set_etcd_peer(2380);
  ports.set_relay(5700);
  ports.set_tunnel(6081);
  ports.set_vm_link(7000);
  ports.set_host_control(8100);
  ports.set_api(9696);
  ports.set_controller_peer(9697);
  ports.set_host_udp(10000);
  ports.set_monitoring(11000);
  return ports;
}

// VM links never leave the machine.
std::string GetLoopbackAddress(const Node& node) {
  return node.address().starts_with("127.") ? node.address() : "127.0.0.1";
}

}  // namespace

bool IsValidMachineName(const std::string& name) {
  return !name.empty() && name.size() <= kMaxMachineNameLength && absl::ascii_isalnum(name.front()) &&
         std::ranges::all_of(name, [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '.' || c == '_'; });
}

void CheckFailureDomainName(const std::string& field, const std::string& name) {
  if (IsValidMachineName(name)) return;
  throw std::invalid_argument(
      fmt::format("{} is '{}', expected a letter or digit followed by at most {} letters, digits, '-', '_' or '.'",
                  field, name, kMaxMachineNameLength - 1));
}

std::string ResolveAddress(const std::string& name) {
  // getaddrinfo would read "10.0.0.010" as octal and "10.1" as 10.0.0.1.
  if (name.find_first_not_of("0123456789.") == std::string::npos && !IpAddress::Parse(name)) {
    throw std::invalid_argument(fmt::format("'{}' is not an IPv4 address", name));
  }
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(name.c_str(), nullptr, &hints, &results); error != 0) {
    throw std::invalid_argument(fmt::format("cannot resolve '{}' to an IPv4 address: {}", name, gai_strerror(error)));
  }
  const absl::Cleanup free_results = [&] { freeaddrinfo(results); };
  const Endpoint endpoint = Endpoint::FromSocketAddress(*reinterpret_cast<const sockaddr_in*>(results->ai_addr));
  return IpAddress::FromV4(endpoint.address).ToString();
}

ManifestBuilder::ManifestBuilder(proto::ClusterManifest manifest)
    : manifest_(std::move(manifest)), ports_(GetDefaultPorts()) {
  ports_.MergeFrom(manifest_.settings().ports());
  for (const Node& node : manifest_.nodes()) {
    host_ids_.insert(node.host_id());
    for (const std::string& endpoint :
         {node.monitoring_address(), node.service_address(), node.peer_address(), node.vm_link(), node.tunnel_address(),
          node.control_address(), node.udp_address()}) {
      used_endpoints_.emplace(node.machine(), endpoint);
    }
  }
}

std::string ManifestBuilder::AddNode(const std::string& role, const Machine& machine,
                                     const std::optional<std::string>& host_id) {
  if (host_id) ReserveHostId(*host_id);
  if (role == kRelayRole &&
      std::cmp_greater_equal(std::ranges::count(manifest_.nodes(), role, &Node::role), kMaxRelayCount))
    throw std::invalid_argument(fmt::format("a cluster has at most {} relays", kMaxRelayCount));
  const uint32_t number = (*manifest_.mutable_next_node_numbers())[role]++;
  Node& node = AppendNode(role, number, machine);
  if (RunsSwitch(node)) {
    if (host_id) node.set_name(*host_id);
    ConfigureSwitch(node, number, machine);
  } else if (role == kEtcdRole) {
    node.set_service_address(AllocateEndpoint(machine, node.address(), ports_.etcd_client()));
    node.set_peer_address(AllocateEndpoint(machine, node.address(), ports_.etcd_peer()));
  } else if (role == kControllerRole) {
    node.set_service_address(AllocateEndpoint(machine, node.address(), ports_.api()));
    node.set_peer_address(AllocateEndpoint(machine, node.address(), ports_.controller_peer()));
  } else {
    node.set_service_address(AllocateEndpoint(machine, node.address(), ports_.relay()));
  }
  return node.name();
}

Node& ManifestBuilder::AppendNode(const std::string& role, uint32_t number, const Machine& machine) {
  Node& node = *manifest_.add_nodes();
  node.set_name(fmt::format("{}-{}", role, number));
  node.set_role(role);
  node.set_machine(machine.name);
  node.set_rack(machine.rack);
  const bool has_default_zone = machine.zone.empty() && manifest_.zone_count() != 0;
  node.set_zone(has_default_zone ? fmt::format("zone-{}", number % manifest_.zone_count()) : machine.zone);
  node.set_address(machine.address.empty() ? GetLocalNodeAddress(manifest_.address_block(), role, number)
                                           : machine.address);
  node.set_monitoring_address(AllocateEndpoint(machine, node.address(), ports_.monitoring()));
  return node;
}

void ManifestBuilder::ReserveHostId(const std::string& host_id) {
  CheckFailureDomainName("host_id", host_id);
  const std::string prefix = host_id.substr(0, host_id.find_last_not_of("0123456789") + 1);
  const auto is_generated_for = [&](const std::string& role) { return prefix == role + "-"; };
  if (GetHostIdOfSwitch(host_id) != host_id ||
      std::ranges::any_of(std::array{kEtcdRole, kControllerRole, kRelayRole, kLeafRole, kGatewayRole, kHostRole},
                          is_generated_for)) {
    throw std::invalid_argument(
        fmt::format("host_id is '{}', but names such as host-N, relay-N and switch-* are reserved", host_id));
  }
  if (!host_ids_.insert(host_id).second)
    throw std::invalid_argument(fmt::format("host_id '{}' is already in use", host_id));
}

void ManifestBuilder::ConfigureSwitch(Node& node, uint32_t number, const Machine& machine) {
  // Relays rely on this: a certificate may claim only the host that follows from its name.
  node.set_host_id(GetHostIdOfSwitch(node.name()));
  node.set_tunnel_address(AllocateEndpoint(machine, node.address(), ports_.tunnel()));
  node.set_vm_link(AllocateEndpoint(machine, GetLoopbackAddress(node), ports_.vm_link()));
  if (!manifest_.settings().simulated_hosts() || node.role() == kGatewayRole) return;

  Node& host = AppendNode(kHostRole, number, machine);
  host.set_host_id(node.host_id());
  host.set_vm_link(node.vm_link());
  host.set_control_address(AllocateEndpoint(machine, host.address(), ports_.host_control()));
  host.set_udp_address(AllocateEndpoint(machine, GetLoopbackAddress(host), ports_.host_udp()));
}

std::string ManifestBuilder::AllocateEndpoint(const Machine& machine, const std::string& address, uint32_t first_port) {
  for (uint32_t port = first_port; port <= UINT16_MAX; ++port) {
    std::string endpoint = fmt::format("{}:{}", address, port);
    if (used_endpoints_.emplace(machine.name, endpoint).second) return endpoint;
  }
  throw CommandError(ExitCode::kUsage,
                     fmt::format("machine {} has no free port from {} to 65535", machine.name, first_port));
}

}  // namespace epochwall::cluster
