#include "cli/cluster/topology.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "absl/strings/numbers.h"
#include "cli/cluster/load_balancer.h"
#include "cli/cluster/manifest_builder.h"
#include "cli/cluster/yaml_document.h"
#include "common/core_count.h"
#include "common/logging.h"
#include "common/mtu.h"
#include "switch/packet/tunnel_key.h"

namespace epochwall::cluster {
namespace {

constexpr size_t kMaxMachineCount = 20000;
constexpr uint64_t kMaxHostsPerMachine = 900;
constexpr int kMaxNodeCount = 200000;
// With fewer hosts in all, or on the machine, a leaf saves the relays too few sends to be worth its hop.
constexpr size_t kMinFleetHostsForLeaves = 100;
constexpr size_t kMinMachineHostsForLeaf = 4;

[[noreturn]] void Reject(const YAML::Node& node, const std::string& problem) {
  throw std::invalid_argument(fmt::format("line {}: {}", std::max(node.Mark().line, 0) + 1, problem));
}

void CheckFields(const YAML::Node& node, const std::string& description, const std::set<std::string>& known_fields) {
  if (!node.IsMap()) Reject(node, description + " must be a mapping");
  std::set<std::string> seen_fields;
  for (const auto& entry : node) {
    const std::string& field = entry.first.Scalar();
    if (!known_fields.contains(field)) {
      Reject(entry.first, fmt::format("unknown field '{}'; expected one of {}", field, fmt::join(known_fields, ", ")));
    }
    if (!seen_fields.insert(field).second) Reject(entry.first, fmt::format("field '{}' appears twice", field));
  }
}

// Returns 0 if `field` is absent.
uint64_t ReadInteger(const YAML::Node& parent, const std::string& field, uint64_t max_value, uint64_t min_value = 0) {
  const YAML::Node node = parent[field];
  uint64_t value = 0;
  if (node && (!absl::SimpleAtoi(node.Scalar(), &value) || value < min_value || value > max_value)) {
    Reject(node,
           fmt::format("{} is '{}', expected an integer from {} to {}", field, node.Scalar(), min_value, max_value));
  }
  return value;
}

bool ReadFlag(const YAML::Node& parent, const std::string& field, bool default_value) {
  bool value = default_value;
  if (const YAML::Node node = parent[field]; node && !YAML::convert<bool>::decode(node, value)) {
    Reject(node, fmt::format("{} is '{}', expected true or false", field, node.Scalar()));
  }
  return value;
}

// A list, or a single value that stands for a list of one.
std::vector<YAML::Node> ReadList(const YAML::Node& node) {
  if (!node) return {};
  if (node.IsSequence()) return {node.begin(), node.end()};
  return {node};
}

proto::ClusterPorts ReadPorts(const YAML::Node& node) {
  proto::ClusterPorts ports;
  std::set<std::string> names;
  for (int i = 0; i < proto::ClusterPorts::descriptor()->field_count(); ++i) {
    names.insert(proto::ClusterPorts::descriptor()->field(i)->name());
  }
  CheckFields(node, "ports", names);
  for (const std::string& name : names) {
    proto::ClusterPorts::GetReflection()->SetUInt32(&ports, proto::ClusterPorts::descriptor()->FindFieldByName(name),
                                                    ReadInteger(node, name, UINT16_MAX));
  }
  return ports;
}

proto::ClusterSettings ReadSettings(const YAML::Node& root) {
  proto::ClusterSettings settings;
  settings.set_max_connections(ReadInteger(root, "max_connections", UINT32_MAX));
  if (root["workers"]) settings.set_workers(ReadInteger(root, "workers", kMaxSwitchWorkerCount));
  settings.set_etcd_quota_bytes(ReadInteger(root, "etcd_quota_bytes", INT64_MAX));
  if (root["ports"]) *settings.mutable_ports() = ReadPorts(root["ports"]);
  if (const YAML::Node level = root["log_level"]) {
    if (spdlog::level::from_str(level.Scalar()) == spdlog::level::off) {
      Reject(level, fmt::format("log_level is '{}', expected debug, info, warning or error", level.Scalar()));
    }
    settings.set_log_level(level.Scalar());
  }
  settings.set_underlay_mtu(ReadInteger(root, "underlay_mtu", kMaxUnderlayMtu, kMinUnderlayMtu));
  if (const YAML::Node protection = root["tunnel_protection"]) {
    try {
      packet::ParseTunnelProtection("tunnel_protection", protection.Scalar());
    } catch (const std::invalid_argument& error) {
      Reject(protection, error.what());
    }
    settings.set_tunnel_protection(protection.Scalar());
  }
  if (const YAML::Node address = root["load_balancer"]) {
    try {
      ParseLoadBalancerName(address.Scalar());
    } catch (const std::invalid_argument& error) {
      Reject(address, error.what());
    }
    settings.set_load_balancer(address.Scalar());
  }
  settings.set_simulated_hosts(ReadFlag(root, "simulated_hosts", true));
  return settings;
}

// Expands each "{FIRST..LAST}" in `pattern` as a shell does, including zero padding.
void ExpandRanges(const YAML::Node& source, const std::string& pattern, std::vector<std::string>& names) {
  const size_t open = pattern.find('{');
  if (open == std::string::npos) {
    if (names.size() == kMaxMachineCount) Reject(source, fmt::format("more than {} machines", kMaxMachineCount));
    names.push_back(pattern);
    return;
  }
  const size_t separator = pattern.find("..", open);
  const size_t close = pattern.find('}', separator);
  uint32_t first = 0;
  uint32_t last = 0;
  if (close == std::string::npos || !absl::SimpleAtoi(pattern.substr(open + 1, separator - open - 1), &first) ||
      !absl::SimpleAtoi(pattern.substr(separator + 2, close - separator - 2), &last) || first > last) {
    Reject(source, fmt::format("'{}' has a bad range; expected {{FIRST..LAST}} in ascending order", source.Scalar()));
  }
  const size_t width = pattern[open + 1] == '0' ? separator - open - 1 : 1;
  for (uint64_t number = first; number <= last; ++number) {
    ExpandRanges(source, fmt::format("{}{:0{}}{}", pattern.substr(0, open), number, width, pattern.substr(close + 1)),
                 names);
  }
}

// Several entries may name one machine. `name` is what the earlier ones have set.
void ReadFailureDomain(const YAML::Node& group, const std::string& field, const std::string& machine_name,
                       std::string& name) {
  const YAML::Node node = group[field];
  if (!node) return;
  try {
    CheckFailureDomainName(field, node.Scalar());
  } catch (const std::invalid_argument& error) {
    Reject(group, error.what());
  }
  if (!name.empty() && name != node.Scalar()) {
    Reject(node,
           fmt::format("machine '{0}' is in {1} '{2}' and in {1} '{3}'", machine_name, field, name, node.Scalar()));
  }
  name = node.Scalar();
}

Machine ResolveMachine(const YAML::Node& source, const std::string& name) {
  if (!IsValidMachineName(name)) Reject(source, fmt::format("'{}' is not an IPv4 address or a host name", name));
  try {
    return {name, ResolveAddress(name)};
  } catch (const std::invalid_argument& error) {
    Reject(source, error.what());
  }
}

class TopologyParser {
 public:
  explicit TopologyParser(const proto::ClusterManifest& manifest) : builder_(manifest) {}

  void ReadGroup(const YAML::Node& group) {
    CheckFields(group, "each entry of machines", {"addresses", "roles", "hosts", "host_ids", "rack", "zone"});
    std::vector<std::string> roles;
    for (const YAML::Node& role : ReadList(group["roles"])) {
      if (role.Scalar() != kEtcdRole && role.Scalar() != kControllerRole && role.Scalar() != kRelayRole &&
          role.Scalar() != kLeafRole && role.Scalar() != kGatewayRole) {
        Reject(role, fmt::format("role is '{}', expected etcd, controller, relay, leaf or gateway", role.Scalar()));
      }
      roles.push_back(role.Scalar());
    }
    const YAML::Node host_ids = group["host_ids"];
    host_ids_.clear();
    host_count_ = 0;
    for (const YAML::Node& pattern : ReadList(host_ids)) ExpandRanges(pattern, pattern.Scalar(), host_ids_);
    roles.insert(roles.end(), host_ids && !group["hosts"] ? 1 : ReadInteger(group, "hosts", kMaxHostsPerMachine),
                 kSwitchRole);
    if (roles.empty()) Reject(group, "these machines run nothing; set roles or hosts");
    const std::vector<YAML::Node> patterns = ReadList(group["addresses"]);
    if (patterns.empty()) Reject(group, "addresses is missing or empty");
    for (const YAML::Node& pattern : patterns) AddMachines(pattern, roles, group);
    if (host_ids && host_ids_.size() != host_count_)
      Reject(host_ids,
             fmt::format("host_ids has {} names, but these machines have {} hosts", host_ids_.size(), host_count_));
  }

  // In a large fleet, gives a leaf to each machine that has several hosts and no leaf on it or in its rack.
  void AddAutomaticLeaves() {
    const proto::ClusterManifest manifest = BuildManifest();
    std::set<std::string> served_machines;
    std::set<std::pair<std::string, std::string>> served_racks;  // (zone, rack)
    size_t host_count = 0;
    for (const Node& node : manifest.nodes()) {
      host_count += node.role() == kSwitchRole ? 1 : 0;
      if (node.role() != kLeafRole) continue;
      served_machines.insert(node.machine());
      if (!node.rack().empty()) served_racks.emplace(node.zone(), node.rack());
    }
    if (host_count < kMinFleetHostsForLeaves) return;
    std::map<std::string, size_t> host_counts;
    std::vector<Machine> machines;
    for (const Node& node : manifest.nodes()) {
      if (node.role() != kSwitchRole || served_machines.contains(node.machine()) ||
          served_racks.contains({node.zone(), node.rack()}))
        continue;
      if (++host_counts[node.machine()] == kMinMachineHostsForLeaf)
        machines.push_back({node.machine(), node.address()});
    }
    for (const Machine& machine : machines) builder_.AddNode(kLeafRole, machine);
  }

  // A machine's labels apply to all of its nodes, whichever entry has set them. But a leaf serves the rack that it
  // has, so it gets one only from its own entry.
  proto::ClusterManifest BuildManifest() const {
    proto::ClusterManifest manifest = builder_.manifest();
    for (Node& node : *manifest.mutable_nodes()) {
      const Machine& machine = machines_.at(node.address());
      node.set_zone(machine.zone);
      if (node.role() != kLeafRole) node.set_rack(machine.rack);
    }
    return manifest;
  }

  const proto::ClusterManifest& manifest() const { return builder_.manifest(); }

 private:
  void AddMachines(const YAML::Node& pattern, const std::vector<std::string>& roles, const YAML::Node& group) {
    std::vector<std::string> names;
    ExpandRanges(pattern, pattern.Scalar(), names);
    for (const std::string& name : names) {
      Machine resolved = ResolveMachine(pattern, name);
      Machine& machine = machines_.try_emplace(resolved.address, resolved).first->second;
      if (machine.name != name) {
        Reject(pattern, fmt::format("'{}' and '{}' have the same address, {}", machine.name, name, machine.address));
      }
      ReadFailureDomain(group, "zone", name, machine.zone);
      ReadFailureDomain(group, "rack", name, machine.rack);
      if (group["rack"]) resolved.rack = machine.rack;
      for (const std::string& role : roles) AddNode(role, resolved, group);
      if (manifest().nodes_size() > kMaxNodeCount) Reject(pattern, fmt::format("more than {} nodes", kMaxNodeCount));
    }
  }

  void AddNode(const std::string& role, const Machine& machine, const YAML::Node& group) {
    std::optional<std::string> host_id;
    if (role == kSwitchRole && ++host_count_ <= host_ids_.size()) host_id = host_ids_[host_count_ - 1];
    try {
      builder_.AddNode(role, machine, host_id);
    } catch (const std::invalid_argument& error) {
      Reject(group, error.what());
    }
  }

  ManifestBuilder builder_;
  std::map<std::string, Machine> machines_;  // By address.
  // Of the current entry of `machines`.
  std::vector<std::string> host_ids_;
  size_t host_count_ = 0;
};

YAML::Node LoadYaml(const std::string& yaml_text) {
  try {
    return ParseYamlDocument(yaml_text);
  } catch (const YAML::Exception& error) {
    throw std::invalid_argument(fmt::format("line {}: {}", error.mark.line + 1, error.msg));
  }
}

}  // namespace

proto::ClusterManifest ParseTopology(const std::string& yaml_text, std::string* keystone_file) {
  const YAML::Node root = LoadYaml(yaml_text);
  CheckFields(root, "the topology",
              {"machines", "keystone", "ports", "automatic_leaves", "simulated_hosts", "log_level", "load_balancer",
               "max_connections", "workers", "tunnel_protection", "underlay_mtu", "etcd_quota_bytes"});
  if (const YAML::Node path = root["keystone"]) {
    if (path.Scalar().empty()) Reject(path, "keystone must be the path of a clouds.yaml");
    if (keystone_file != nullptr) *keystone_file = path.Scalar();
  }
  proto::ClusterManifest manifest;
  *manifest.mutable_settings() = ReadSettings(root);
  TopologyParser parser(manifest);
  for (const YAML::Node& group : ReadList(root["machines"])) parser.ReadGroup(group);
  for (const char* role : {kEtcdRole, kControllerRole, kRelayRole}) {
    if (!parser.manifest().next_node_numbers().contains(role)) {
      Reject(root, fmt::format("no machine has the role {}", role));
    }
  }
  // A leaf's key can act as any switch, so a compute machine gets one only on request.
  if (ReadFlag(root, "automatic_leaves", false)) parser.AddAutomaticLeaves();
  return parser.BuildManifest();
}

}  // namespace epochwall::cluster
