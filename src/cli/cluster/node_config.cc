#include "cli/cluster/node_config.h"

#include <fmt/format.h>
#include <yaml-cpp/yaml.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "absl/strings/str_replace.h"
#include "cli/cluster/config_merge.h"
#include "cli/cluster/load_balancer.h"
#include "cli/cluster/parallel_for.h"
#include "common/atomic_file.h"
#include "common/config_file.h"
#include "common/core_count.h"

namespace epochwall::cluster {
namespace {

// Where switches outnumber the cores, their wake-ups cost more than this delay does. See journal/switch-cost.md.
constexpr uint32_t kSharedCoreCoalescingMicroseconds = 4000;

void AddEtcdMembers(const ClusterDirectory& directory, google::protobuf::RepeatedPtrField<proto::EtcdMember>& members) {
  for (const Node* node : directory.GetNodes(kEtcdRole)) {
    proto::EtcdMember& member = *members.Add();
    member.set_name(node->name());
    member.set_client_address(node->service_address());
    member.set_peer_address(node->peer_address());
  }
}

void AddWitnesses(const NodeList& nodes, google::protobuf::RepeatedPtrField<proto::EtcdConfig::Witness>& witnesses) {
  for (const Node* node : nodes) {
    proto::EtcdConfig::Witness& witness = *witnesses.Add();
    witness.set_name(node->name());
    witness.set_monitoring_address(node->monitoring_address());
  }
}

void FillEtcdConfig(const ClusterDirectory& directory, const Node& node, proto::EtcdConfig& config) {
  AddEtcdMembers(directory, *config.mutable_members());
  AddWitnesses(directory.GetNodes(kRelayRole), *config.mutable_relays());
  AddWitnesses(directory.GetNodes(kControllerRole), *config.mutable_controllers());
  config.set_bootstrap_marker_file(directory.GetBootstrapMarkerFile(node));
  config.set_quota_bytes(directory.manifest().settings().etcd_quota_bytes());
}

void FillControllerConfig(const ClusterDirectory& directory, proto::ControllerConfig& config) {
  for (const Node* node : directory.GetNodes(kControllerRole)) {
    proto::ControllerConfig::Peer& peer = *config.add_controllers();
    peer.set_name(node->name());
    peer.set_api_address(node->service_address());
    peer.set_link_address(node->peer_address());
  }
  AddEtcdMembers(directory, *config.mutable_etcd_members());
  config.set_underlay_mtu(directory.manifest().settings().underlay_mtu());
  config.set_admin_token_file(directory.GetAdminTokenFile());
  if (std::filesystem::exists(directory.GetKeystoneFile())) config.set_keystone_file(directory.GetKeystoneFile());
}

proto::Relay DescribeRelay(const Node& node) {
  proto::Relay relay;
  relay.set_name(node.name());
  relay.set_address(node.service_address());
  return relay;
}

void FillSwitchConfig(const ClusterDirectory& directory, const Node& node, proto::SwitchConfig& config) {
  config.set_host_id(node.host_id());
  config.set_tunnel_address(node.tunnel_address());
  config.set_vm_link_address(node.vm_link());
  config.set_tunnel_key_file(directory.GetTunnelKeyFile());
  config.set_max_connections(directory.manifest().settings().max_connections());
  config.set_tunnel_protection(directory.manifest().settings().tunnel_protection());
  config.set_is_gateway(node.role() == kGatewayRole);
  config.set_workers(directory.manifest().settings().workers());
  for (const Node* leaf : directory.GetNodes(kLeafRole)) {
    if (leaf->machine() == node.machine() || (!node.rack().empty() && leaf->rack() == node.rack() &&
                                              (leaf->zone().empty() || leaf->zone() == node.zone()))) {
      *config.add_leaves() = DescribeRelay(*leaf);
    }
  }
}

void FillHostConfig(const Node& node, proto::HostConfig& config) {
  config.set_host_id(node.host_id());
  config.set_control_address(node.control_address());
  config.set_udp_address(node.udp_address());
  config.set_vm_link_address(node.vm_link());
}

proto::NodeConfig BuildCommonConfig(const ClusterDirectory& directory) {
  proto::NodeConfig config;
  config.set_format_version(kConfigFormatVersion);
  config.set_cluster_id(directory.manifest().cluster_id());
  config.set_log_level(directory.manifest().settings().log_level());
  config.mutable_tls()->set_ca_file(directory.GetCaFile());
  for (const Node* node : directory.GetNodes(kRelayRole)) *config.add_relays() = DescribeRelay(*node);
  return config;
}

void FillNodeConfig(const ClusterDirectory& directory, const Node& node, proto::NodeConfig& config) {
  config.set_name(node.name());
  config.set_address(node.address());
  config.set_state_dir(node.state_dir());
  config.set_monitoring_address(node.monitoring_address());
  config.mutable_tls()->set_certificate_file(directory.GetIdentityFile(node));
  config.mutable_tls()->set_key_file(directory.GetIdentityFile(node));
  if (node.role() == kEtcdRole) FillEtcdConfig(directory, node, *config.mutable_etcd());
  if (node.role() == kControllerRole) FillControllerConfig(directory, *config.mutable_controller());
  if (node.role() == kRelayRole || node.role() == kLeafRole) {
    config.mutable_relay()->set_listen_address(node.service_address());
    config.mutable_relay()->set_is_leaf(node.role() == kLeafRole);
  }
  if (RunsSwitch(node)) FillSwitchConfig(directory, node, *config.mutable_switch_());
  if (node.role() == kHostRole) FillHostConfig(node, *config.mutable_host());
  if (node.zone().empty() || (!RunsSwitch(node) && node.role() != kLeafRole)) return;
  for (const Node* relay : directory.GetNodes(kRelayRole)) {
    if (relay->zone() == node.zone()) config.add_near_relays(relay->name());
  }
}

std::string QuoteForShell(const std::string& text) { return "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'"; }

std::string FormatOpenrc(const ClusterDirectory& directory) {
  const proto::ClusterManifest& manifest = directory.manifest();
  return fmt::format(
      "# Source this file for the `openstack` and `epochwall` clients. Then set OS_TOKEN to act as a project.\n"
      "export EPOCHWALL_STATE_DIR={0}\n"
      "export OS_AUTH_TYPE=v3token\n"
      "export OS_AUTH_URL={1}/v3\n"
      "export OS_ALLOW_REAUTH=false  # Terraform requires this of a token that is given without its project.\n"
      "export OS_ENDPOINT={1}\n"
      "export OS_CACERT={2}\n"
      "export OS_TOKEN=\"$(cat {3})\"\n",
      QuoteForShell(directory.path()), GetClientUrl(manifest), QuoteForShell(manifest.ca_file()),
      QuoteForShell(manifest.admin_token_file()));
}

// The format has no way to name a file that holds the token.
std::string FormatClouds(const ClusterDirectory& directory) {
  YAML::Node root;
  YAML::Node cloud = root["clouds"]["epochwall"];
  cloud["auth_type"] = "v3token";
  cloud["auth"]["auth_url"] = GetClientUrl(directory.manifest()) + "/v3";
  cloud["auth"]["token"] = directory.ReadAdminToken();
  cloud["auth"]["project_id"] = "operator";
  cloud["cacert"] = directory.manifest().ca_file();
  return YAML::Dump(root) + "\n";
}

// Prometheus's file_sd format.
std::string FormatScrapeTargets(const ClusterDirectory& directory) {
  boost::json::array groups;
  for (const Node* node : directory.GetNodes()) {
    boost::json::object labels{{"node", node->name()}, {"role", node->role()}, {"machine", node->machine()}};
    if (!node->zone().empty()) labels["zone"] = node->zone();
    groups.push_back({{"targets", boost::json::array{boost::json::value(node->monitoring_address())}},
                      {"labels", std::move(labels)}});
  }
  return boost::json::serialize(groups) + "\n";
}

}  // namespace

void WriteNodeConfigs(const ClusterDirectory& directory, const NodeList& nodes) {
  const proto::NodeConfig common_config = BuildCommonConfig(directory);
  const size_t switch_count =
      std::ranges::count_if(directory.GetLocalNodes(), [](const Node* node) { return RunsSwitch(*node); });
  const bool shares_cores = switch_count > GetAvailableCoreCount();
  ParallelFor(nodes, [&](const Node* node) {
    proto::NodeConfig config = common_config;
    FillNodeConfig(directory, *node, config);
    if (switch_count > 1 && config.has_switch_()) config.mutable_switch_()->set_switches_on_machine(switch_count);
    if (shares_cores && config.has_switch_()) {
      config.mutable_switch_()->set_coalescing_microseconds(kSharedCoreCoalescingMicroseconds);
    }
    UpdateConfigFile(node->config_file(), config);
  });
}

void WriteOperatorFiles(const ClusterDirectory& directory) {
  WriteFileAtomically(directory.path() / "openrc", FormatOpenrc(directory), 0644, /*sync=*/false);
  WriteFileAtomically(directory.path() / "clouds.yaml", FormatClouds(directory), 0600, /*sync=*/false);
  WriteFileAtomically(directory.path() / "prometheus-targets.json", FormatScrapeTargets(directory), 0644,
                      /*sync=*/false);
}

}  // namespace epochwall::cluster
