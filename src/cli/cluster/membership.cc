#include "cli/cluster/membership.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "cli/cluster/issued_serials.h"
#include "cli/cluster/lifecycle.h"
#include "cli/cluster/node_config.h"
#include "cli/cluster/node_monitor.h"
#include "cli/cluster/provisioning.h"
#include "cli/cluster/registration.h"
#include "cli/cluster/removed_nodes.h"
#include "common/command_error.h"
#include "protocol/lease/timings.h"

namespace epochwall::cluster {
namespace {

namespace fs = std::filesystem;

// A leaf can be removed while no controller answers.
constexpr Duration kRemovalNoticeTimeout = 5s;

// All nodes of a machine have the same labels.
void InheritLabel(const std::string& field, const Node& node, const std::string& node_label, std::string& label) {
  if (label.empty()) label = node_label;
  if (node_label.empty() || label == node_label) return;
  throw CommandError(ExitCode::kUsage,
                     fmt::format("--{0} is '{1}', but machine {2} is in {0} '{3}'; see `epochwall node label`", field,
                                 label, node.machine(), node_label));
}

void CompleteMachine(const ClusterDirectory& directory, Machine& machine) {
  if (!machine.zone.empty()) CheckFailureDomainName("--zone", machine.zone);
  if (!machine.rack.empty()) CheckFailureDomainName("--rack", machine.rack);
  if (!directory.manifest().address_block().empty()) {
    if (!machine.name.empty() || !machine.address.empty()) {
      throw CommandError(ExitCode::kUsage, "--machine and --address do not apply to a local cluster");
    }
    machine.name = directory.manifest().local_machine();
    return;
  }
  if (!IsValidMachineName(machine.name)) {
    throw CommandError(ExitCode::kUsage,
                       fmt::format("--machine is '{}', expected a host name or an IPv4 address", machine.name));
  }
  for (const Node* node : directory.GetNodes()) {
    if (node->machine() != machine.name) continue;
    if (machine.address.empty()) machine.address = node->address();
    InheritLabel("zone", *node, node->zone(), machine.zone);
    InheritLabel("rack", *node, node->rack(), machine.rack);
  }
  if (machine.address.empty()) machine.address = ResolveAddress(machine.name);
  for (const Node* node : directory.GetNodes()) {
    if ((node->machine() == machine.name) != (node->address() == machine.address)) {
      throw CommandError(ExitCode::kUsage, fmt::format("machine {} at {} conflicts with machine {} at {}", machine.name,
                                                       machine.address, node->machine(), node->address()));
    }
  }
}

void StartAddedNodes(const ClusterDirectory& directory, const NodeList& nodes, Duration timeout) {
  const Instant deadline = BootClock::now() + timeout;
  WriteNodeConfigs(directory, directory.GetLocalNodes());
  const std::string& role = nodes.front()->role();
  // The others could not forward to a new controller that took over. A new member joins by itself, as a learner.
  if (role == kControllerRole) RestartRunningNodes(directory, kControllerRole, timeout);
  StartNodes(nodes, timeout);
  if (role == kEtcdRole) {
    WaitForStartedNodes(nodes, NodeCondition::kHealthy, deadline);
    return RestartRunningNodes(directory, kControllerRole, timeout);
  }
  RegistrationClient registration(directory, deadline);
  if (role == kRelayRole) registration.RegisterRelays(nodes);
  NodeList switches = nodes;
  std::erase_if(switches, [](const Node* node) { return !RunsSwitch(*node); });
  registration.RegisterHosts(switches);
  WaitForNodes(nodes, NodeCondition::kHealthy, deadline);
}

std::set<std::string> SelectColocatedNodes(const ClusterDirectory& directory, const std::vector<std::string>& names) {
  const NodeList nodes = directory.GetNodes();
  const auto get_location = [&](const Node& node) {
    if (directory.manifest().address_block().empty()) return node.machine();
    return node.host_id().empty() ? node.name() : node.host_id();
  };
  std::set<std::string> locations;
  for (const Node* node : nodes) locations.insert(get_location(*node));
  std::set<std::string> selected_locations;
  for (const std::string& name : names)
    selected_locations.insert(locations.contains(name) ? name : get_location(directory.GetNode(name)));
  std::set<std::string> selected_names;
  for (const Node* node : nodes) {
    if (selected_locations.contains(get_location(*node))) selected_names.insert(node->name());
  }
  return selected_names;
}

}  // namespace

std::vector<std::string> AddNodes(const ClusterDirectory& operator_directory, const std::string& role, uint32_t count,
                                  Machine machine, const std::optional<std::string>& host_id, Duration timeout) {
  if (host_id && role != kSwitchRole) throw CommandError(ExitCode::kUsage, "--host-id applies only to a switch");
  RequireOperatorDirectory(operator_directory);
  CompleteMachine(operator_directory, machine);
  if (IsListedByControllers(role)) {
    if (count != 1)
      throw CommandError(ExitCode::kUsage, fmt::format("--count is {}; add one {} at a time", count, role));
    RegistrationClient(operator_directory, BootClock::now() + timeout).RequireCurrentControllers();
  }
  // A node that the API then refused to register would stay in cluster.json, and never become healthy.
  const bool is_local = machine.name == operator_directory.manifest().local_machine();
  if (role == kGatewayRole || (role == kSwitchRole && is_local && !(machine.zone.empty() && machine.rack.empty()))) {
    RegistrationClient(operator_directory, BootClock::now() + timeout)
        .RequireFinishedUpgrade(role == kGatewayRole ? "a gateway" : "a host's zone or rack");
  }
  ManifestBuilder builder(operator_directory.manifest());
  std::vector<std::string> names(count);
  for (std::string& name : names) name = builder.AddNode(role, machine, host_id);
  if (host_id) {
    // An interrupted removal may have left the previous holder's certificate.
    fs::remove(ClusterDirectory(GetMachinePath(operator_directory, machine.name), {})
                   .GetIdentityFile(builder.manifest().nodes(operator_directory.manifest().nodes_size())));
    RemovedNodes removed_nodes(operator_directory);
    if (!removed_nodes.HasRemoval(*host_id)) {
      removed_nodes.AddNode(*host_id);  // Release 0.4.0 kept no record of the names that it removed.
    } else if (!RegistrationClient(operator_directory, BootClock::now() + timeout).RegisterRemovedNodes()) {
      throw CommandError(ExitCode::kFailure,
                         fmt::format("--host-id is '{}', the name of a removed host; finish the upgrade first, see "
                                     "`epochwall upgrade status`",
                                     *host_id));
    }
  }
  const ClusterDirectory directory(operator_directory.path(), builder.manifest());
  ProvisionMachines(directory);

  NodeList added_nodes = directory.GetNodes();
  added_nodes.erase(added_nodes.begin(), added_nodes.begin() + operator_directory.manifest().nodes_size());
  if (directory.IsLocalNode(*added_nodes.front())) StartAddedNodes(directory, added_nodes, timeout);
  return names;
}

size_t LabelNodes(const ClusterDirectory& operator_directory, const std::vector<std::string>& names,
                  const std::string& zone, const std::string& rack, Duration timeout) {
  RequireOperatorDirectory(operator_directory);
  boost::json::object labels;
  for (const auto& [field, label] : {std::pair("zone", zone), {"rack", rack}}) {
    if (label.empty()) continue;
    CheckFailureDomainName(fmt::format("--{}", field), label);
    labels[field] = label == "none" ? "" : label;
  }
  if (labels.empty()) throw CommandError(ExitCode::kUsage, "--zone or --rack is required");
  const std::set<std::string> selected_names = SelectColocatedNodes(operator_directory, names);
  RegistrationClient registration(operator_directory, BootClock::now() + timeout);
  proto::ClusterManifest manifest = operator_directory.manifest();
  NodeList switches;
  for (Node& node : *manifest.mutable_nodes()) {
    if (!selected_names.contains(node.name())) continue;
    if (!zone.empty()) node.set_zone(labels.at("zone").as_string().c_str());
    // A leaf without a rack serves only its machine, and goes on doing so.
    if (!rack.empty() && (node.role() != kLeafRole || !node.rack().empty()))
      node.set_rack(labels.at("rack").as_string().c_str());
    if (RunsSwitch(node)) switches.push_back(&node);
  }
  registration.LabelHosts(switches, labels);
  const ClusterDirectory directory(operator_directory.path(), std::move(manifest));
  ProvisionMachines(directory);
  WriteNodeConfigs(directory, directory.GetLocalNodes());
  return selected_names.size();
}

void RemoveNode(const ClusterDirectory& operator_directory, const Node& node, Duration timeout) {
  RequireOperatorDirectory(operator_directory);
  if (node.role() == kHostRole)
    throw CommandError(ExitCode::kUsage, fmt::format("{} is a simulated host; remove its switch", node.name()));
  if (node.role() != kLeafRole) RegistrationClient(operator_directory, BootClock::now() + timeout).UnregisterNode(node);
  if (RunsSwitch(node) || node.role() == kRelayRole) {
    // A relay counts in the old majority, and a switch forwards for its migrated ports, until all know of the change.
    std::this_thread::sleep_for(lease::kEnforcementDeadline);
  }

  RecordIssuedSerials(operator_directory);
  RemovedNodes(operator_directory).AddNode(node.name());
  proto::ClusterManifest manifest = operator_directory.manifest();
  manifest.clear_nodes();
  const ClusterDirectory machine(GetMachinePath(operator_directory, node.machine()), {});
  bool is_machine_used = false;
  for (const Node* other : operator_directory.GetNodes()) {
    if (other != &node && (node.host_id().empty() || other->host_id() != node.host_id())) {
      *manifest.add_nodes() = *other;
      is_machine_used |= other->machine() == node.machine();
      continue;
    }
    if (operator_directory.IsLocalNode(*other)) {
      StopNodes({other});
      RemoveConnectionTables(operator_directory, {other});
      fs::remove_all(other->state_dir());
    }
    fs::remove_all(machine.GetNodeDirectory(*other));
  }
  if (!is_machine_used) fs::remove_all(operator_directory.GetMachinesDirectory() / node.machine());
  const ClusterDirectory directory(operator_directory.path(), std::move(manifest));
  ProvisionMachines(directory);
  WriteNodeConfigs(directory, directory.GetLocalNodes());
  if (IsListedByControllers(node.role())) RestartRunningNodes(directory, kControllerRole, timeout);
  try {
    if (!RegistrationClient(directory, BootClock::now() + std::min(timeout, kRemovalNoticeTimeout))
             .RegisterRemovedNodes())
      throw CommandError(ExitCode::kFailure, "an upgrade is in progress");
  } catch (const CommandError& error) {
    fmt::print(stderr, "{} is removed, but its certificate works until the next `epochwall up`: {}\n", node.name(),
               error.what());
  }
}

}  // namespace epochwall::cluster
