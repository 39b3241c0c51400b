#include "cli/cluster/node_commands.h"

#include <fmt/format.h>

#include "cli/cluster/command_options.h"
#include "cli/cluster/membership.h"
#include "cli/cluster/node_config.h"
#include "cli/cluster/node_monitor.h"
#include "cli/cluster/node_process.h"
#include "common/command_error.h"

namespace epochwall::cluster {
namespace {

// How long `node start` waits for a node that is still running, in case it was signalled a moment ago.
constexpr Duration kExitTimeout = 1s;

struct NodeOptions : CommonOptions {
  std::vector<std::string> names;
  std::vector<std::string> roles;
  size_t batch_size = 1;
  bool skips_vote = false;
  bool upgrades_switches = false;
  std::string added_role;
  uint32_t added_count = 1;
  std::optional<std::string> host_id;
  Machine machine;
};

using NodeAction = void (*)(const ClusterDirectory&, const NodeOptions&);

// The named nodes, then the local nodes of each of `roles`.
NodeList SelectNodes(const ClusterDirectory& directory, const std::vector<std::string>& names,
                     const std::vector<std::string>& roles = {}) {
  if (names.empty() && directory.GetLocalNodes().empty()) {
    throw CommandError(ExitCode::kUsage, fmt::format("no node runs from {}; use a machine's directory, on that machine",
                                                     directory.path().string()));
  }
  NodeList nodes;
  for (const std::string& name : names) {
    nodes.push_back(&directory.GetNode(name));
    RequireLocalNode(*nodes.back());
  }
  for (const std::string& role : roles) {
    std::ranges::copy_if(directory.GetLocalNodes(), std::back_inserter(nodes),
                         [&](const Node* node) { return node->role() == role; });
  }
  return nodes;
}

void RunList(const ClusterDirectory& directory, const NodeOptions&) {
  const NodeList nodes = directory.IsOperatorDirectory() ? directory.GetNodes() : directory.GetLocalNodes();
  const std::vector<std::string> problems = FetchProblems(nodes, NodeCondition::kHealthy);
  constexpr char kRowFormat[] = "{:<14} {:<16} {:<16} {:<8} {}\n";
  fmt::print(fmt::runtime(kRowFormat), "NAME", "MACHINE", "ADDRESS", "PID", "HEALTH");
  for (size_t i = 0; i < nodes.size(); ++i) {
    const Node& node = *nodes[i];
    const auto process_id = directory.IsLocalNode(node) ? FindProcessId(node) : std::nullopt;
    std::string health = problems[i].empty() ? "ok" : problems[i];
    if (directory.IsLocalNode(node) && !process_id) health = "stopped";
    fmt::print(fmt::runtime(kRowFormat), node.name(), node.machine(), node.address(),
               process_id ? std::to_string(*process_id) : "-", health);
  }
}

void RunStart(const ClusterDirectory& directory, const NodeOptions& options) {
  const NodeList nodes = SelectNodes(directory, options.names);
  RequireNodeOwner(nodes);
  const Instant exit_deadline = BootClock::now() + kExitTimeout;
  for (const Node* node : nodes) {
    // Only `up` and `node restart` apply changes of cluster.json.
    if (!std::filesystem::exists(node->config_file()) || std::filesystem::is_empty(node->config_file())) {
      WriteNodeConfigs(directory, {node});
    }
    WaitForExit(*node, exit_deadline - BootClock::now());
  }
  const Instant deadline = BootClock::now() + options.GetTimeout();
  StartNodes(nodes, options.GetTimeout());
  if (!options.skips_vote) WaitForStartedNodes(nodes, NodeCondition::kJoined, deadline);
}

void RunStop(const ClusterDirectory& directory, const NodeOptions& options) {
  StopNodes(SelectNodes(directory, options.names));
}

void RunRestart(const ClusterDirectory& directory, const NodeOptions& options) {
  std::vector<std::string> roles = options.roles;
  // Simulated hosts are left out: their VMs would lose their connections.
  if (roles.empty() && options.names.empty())
    roles = {kEtcdRole, kRelayRole, kControllerRole, kLeafRole, kSwitchRole, kGatewayRole};
  const NodeList nodes = SelectNodes(directory, options.names, roles);
  RequireNodeOwner(nodes);
  WriteNodeConfigs(directory, nodes);
  // Otherwise stopping the first of a role could leave it without a majority.
  NodeList stopped_nodes = nodes;
  std::erase_if(stopped_nodes, [](const Node* node) { return !IsControlPlaneNode(*node) || FindProcessId(*node); });
  StartNodes(stopped_nodes, options.GetTimeout());
  WaitForStartedNodes(stopped_nodes, NodeCondition::kJoined, BootClock::now() + options.GetTimeout());
  RestartNodes(nodes, options.batch_size, options.GetTimeout());
  fmt::print("Nodes restarted: {}\n", nodes.size());
}

void RunReload(const ClusterDirectory& directory, const NodeOptions& options) {
  std::vector<std::string> roles;
  if (options.names.empty()) roles = {kControllerRole, kRelayRole, kLeafRole, kSwitchRole, kGatewayRole, kHostRole};
  for (const std::string& name : options.names) {
    if (!FindProcessId(directory.GetNode(name))) throw CommandError(ExitCode::kFailure, name + " is not running");
  }
  const NodeList nodes = SelectNodes(directory, options.names, roles);
  for (const Node* node : nodes) {
    if (!options.upgrades_switches || !RunsSwitch(*node) || RunsInstalledProgram(*node)) continue;
    if (!HandOverSwitches({node}, options.GetTimeout(), /*is_supervised=*/true).empty()) {
      throw CommandError(ExitCode::kFailure, node->name() + " exited during its handover");
    }
  }
  ReloadNodes(nodes, options.GetTimeout());
}

void RunInForeground(const ClusterDirectory& directory, const NodeOptions& options) {
  const NodeList nodes = SelectNodes(directory, options.names);
  RequireNodeOwner(nodes);
  try {
    WriteNodeConfigs(directory, nodes);
  } catch (const std::system_error& error) {  // A full file system must not keep a node down.
    if (!std::filesystem::exists(nodes.front()->config_file())) throw;
    fmt::print(stderr, "{} starts with its previous settings: {}\n", nodes.front()->name(), error.what());
  }
  ExecuteNode(*nodes.front());
}

void PrintSwitchListAdvice() {
  fmt::print("Also copy the directories of the controllers' machines: `restore` reads the switches from them.\n");
}

void PrintControllerListAdvice(std::string_view adverb) {
  fmt::print(
      "{} copy the directory of each machine with an etcd member or a controller. On one after another, run "
      "`epochwall up` and `epochwall node restart --role controller`.\n",
      adverb);
}

void RunAdd(const ClusterDirectory& directory, const NodeOptions& options) {
  const std::vector<std::string> names = AddNodes(directory, options.added_role, options.added_count, options.machine,
                                                  options.host_id, options.GetTimeout());
  fmt::print("Added {}.\n", fmt::join(names, ", "));
  if (options.machine.name.empty()) return;
  if (options.added_role == kControllerRole) PrintControllerListAdvice("First");
  fmt::print("Copy {} to that machine and run `epochwall up` there{}.\n",
             (directory.GetMachinesDirectory() / options.machine.name).string(),
             IsListedByControllers(options.added_role) ? "" : ", then here");
  if (options.added_role == kEtcdRole) PrintControllerListAdvice("Then");
  if (options.added_role == kSwitchRole || options.added_role == kGatewayRole) PrintSwitchListAdvice();
}

void RunLabel(const ClusterDirectory& directory, const NodeOptions& options) {
  const size_t count =
      LabelNodes(directory, options.names, options.machine.zone, options.machine.rack, options.GetTimeout());
  fmt::print(
      "Nodes labelled: {}. Replicas move now. Switches and leaves prefer their zone's relays once they restart{}.\n",
      count, directory.GetLocalNodes().empty() ? " from a new copy of their machine's directory" : "");
}

void RunRemove(const ClusterDirectory& directory, const NodeOptions& options) {
  const Node& node = directory.GetNode(options.names.front());
  RemoveNode(directory, node, options.GetTimeout());
  fmt::print("Removed {}.\n", node.name());
  if (directory.IsLocalNode(node)) return;
  const std::filesystem::path machine_path = directory.GetMachinesDirectory() / node.machine();
  if (std::filesystem::exists(machine_path)) {
    fmt::print("Copy {} to that machine and run `epochwall up` there.\n", machine_path.string());
  } else {
    fmt::print("Machine {} has no nodes left: run `epochwall down` there.\n", node.machine());
  }
  if (RunsSwitch(node)) PrintSwitchListAdvice();
  if (IsListedByControllers(node.role())) PrintControllerListAdvice("Then");
}

enum class Locking { kNone, kExclusive };

}  // namespace

void RegisterNodeCommands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("node", "Start, stop, add and remove nodes")->require_subcommand(1);
  auto options = std::make_shared<NodeOptions>();
  const auto add_command = [&](const char* name, const char* description, NodeAction action,
                               Locking locking = Locking::kNone) {
    CLI::App* command = group.add_subcommand(name, description);
    options->AddStateDirectoryOption(*command);
    options->AddTimeoutOption(*command);
    return command->callback([options, action, locking] {
      const FileDescriptor lock =
          locking == Locking::kExclusive ? ClusterDirectory::Lock(options->state_directory) : FileDescriptor();
      action(ClusterDirectory::Open(options->state_directory), *options);
    });
  };
  const auto add_names = [&](CLI::App* command) {
    return command->add_option("name", options->names, "A node's name, such as switch-0");
  };

  add_command("list", "Show each node's process and health", RunList);
  CLI::App* start = add_command("start", "Start stopped or killed nodes", RunStart);
  add_names(start)->required();
  start->add_flag("--no-wait", options->skips_vote, "Do not wait until an etcd member with an empty or old disk votes");
  add_names(add_command("stop", "Stop nodes", RunStop))->required();
  CLI::App* reload = add_command("reload", "Make nodes (default: all) reread their certificates and keys", RunReload);
  add_names(reload);
  reload->add_flag("--upgrade", options->upgrades_switches,
                   "For systemd: first hand each switch over to the installed program, if that has changed");
  add_names(add_command("run", "Run a node in the foreground, for systemd", RunInForeground))->required()->expected(1);
  add_names(add_command("remove", "Remove a node; a switch goes with its host", RunRemove, Locking::kExclusive))
      ->required()
      ->expected(1);

  CLI::App* restart = add_command("restart", "Restart nodes (default: all but simulated hosts) one after another",
                                  RunRestart, Locking::kExclusive);
  add_names(restart);
  restart->add_option("--role", options->roles, "Restart the nodes of this role")
      ->check(CLI::IsMember({kEtcdRole, kControllerRole, kRelayRole, kLeafRole, kSwitchRole, kGatewayRole, kHostRole}));
  restart->add_option("--batch-size", options->batch_size, "Switches to restart at a time")
      ->check(CLI::Range(1, 10000))
      ->capture_default_str();

  CLI::App* label = add_command("label", "Set the zone or the rack of machines", RunLabel, Locking::kExclusive);
  label->add_option("name", options->names, "A machine, or one of its nodes. In a local cluster, a node.")->required();
  label->add_option("--zone", options->machine.zone, "A name, or none");
  label->add_option("--rack", options->machine.rack, "A name, or none");

  CLI::App* add = add_command("add", "Add a node; a switch comes with its host", RunAdd, Locking::kExclusive);
  add->add_option("role", options->added_role)
      ->required()
      ->check(CLI::IsMember({kSwitchRole, kGatewayRole, kRelayRole, kLeafRole, kControllerRole, kEtcdRole}));
  add->add_option("--count", options->added_count, "Nodes to add")->check(CLI::Range(1, 900))->capture_default_str();
  add->add_option("--host-id", options->host_id, "The name of a new switch and of its host")->excludes("--count");
  add->add_option("--machine", options->machine.name, "The machine's host name or address (not for a local cluster)");
  add->add_option("--zone", options->machine.zone, "The zone of a new machine");
  add->add_option("--rack", options->machine.rack, "The rack of a new machine, whose leaves serve its switches");
  add->add_option("--address", options->machine.address, "The machine's address, if its name does not resolve")
      ->check(CLI::ValidIPV4);
}

}  // namespace epochwall::cluster
