#include "cli/cluster/lifecycle.h"

#include <fmt/format.h>

#include <csignal>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "absl/strings/match.h"
#include "cli/cluster/address_block.h"
#include "cli/cluster/node_config.h"
#include "cli/cluster/node_monitor.h"
#include "cli/cluster/node_process.h"
#include "cli/cluster/parallel_for.h"
#include "cli/cluster/provisioning.h"
#include "cli/cluster/registration.h"
#include "common/command_error.h"
#include "common/config_file.h"
#include "common/metrics.h"
#include "common/segment_path.h"
#include "switch/keeper/keeper_process.h"

namespace epochwall::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStopGracePeriod = 5s;
constexpr Duration kMetricsPollInterval = 20ms;
constexpr Duration kFirstHeartbeatTimeout = 1s;

NodeList SelectNodes(NodeList nodes, bool (*predicate)(const Node&), bool expected = true) {
  std::erase_if(nodes, [&](const Node* node) { return predicate(*node) != expected; });
  return nodes;
}

bool IsEtcdNode(const Node& node) { return node.role() == kEtcdRole; }

bool IsRunningNode(const Node& node) { return FindProcessId(node).has_value(); }

void SpawnNodes(const NodeList& nodes, NodeList& spawned_nodes, Duration timeout = kDefaultStartTimeout) {
  std::mutex mutex;
  ParallelFor(nodes, [&](const Node* node) {
    if (!SpawnNode(*node, timeout)) return;
    const std::scoped_lock lock(mutex);
    spawned_nodes.push_back(node);
  });
}

// Stops the nodes that were removed from cluster.json while they ran here.
void StopUnlistedNodes(const ClusterDirectory& directory) {
  if (!fs::exists(directory.GetRunDirectory())) return;
  std::set<fs::path> pid_files(fs::directory_iterator(directory.GetRunDirectory()), {});
  for (const Node* node : directory.GetLocalNodes()) pid_files.erase(node->pid_file());
  for (const fs::path& pid_file : pid_files) {
    if (pid_file.extension() != ".pid") continue;
    Node node;
    node.set_name(pid_file.stem());
    node.set_pid_file(pid_file);
    StopNodes({&node});
    if (std::string_view suffix = node.name(); suffix.starts_with(kSwitchRole)) {
      suffix.remove_prefix(std::string_view(kSwitchRole).size());  // switch-N serves host-N.
      fs::remove(GetSegmentPath(directory.manifest().cluster_id(), fmt::format("{}{}", kHostRole, suffix)));
    } else if (node.name().starts_with(kGatewayRole)) {
      fs::remove(GetSegmentPath(directory.manifest().cluster_id(), node.name()));
    }
  }
}

// The switches start last, so that thousands of them do not retry against a control plane that is still forming.
void StartWholeCluster(const ClusterDirectory& directory, Instant deadline, NodeList& spawned_nodes) {
  const NodeList local_nodes = directory.GetLocalNodes();
  SpawnNodes(SelectNodes(local_nodes, IsControlPlaneNode), spawned_nodes);
  WaitForNodes(SelectNodes(local_nodes, IsControlPlaneNode), NodeCondition::kListening, deadline);
  RegistrationClient registration(directory, deadline);
  const auto register_nodes = [&] {
    registration.RegisterRelays(directory.GetNodes(kRelayRole));
    return registration.RegisterHosts(directory.GetSwitchesAndGateways());
  };
  // A deployment's new nodes must join even if the wait for a stopped one fails below.
  if (const NodeList controllers = directory.GetNodes(kControllerRole); local_nodes.empty()) {
    WaitForNodes(controllers, NodeCondition::kHealthy, deadline, controllers.size() - 1);
    register_nodes();
  }
  NodeList storage_nodes = directory.GetNodes(kEtcdRole);
  std::ranges::copy(directory.GetNodes(kControllerRole), std::back_inserter(storage_nodes));
  WaitForNodes(storage_nodes, NodeCondition::kHealthy, deadline);
  RemoveRemoteBootstrapMarkers(directory);
  WaitForNodes(SelectNodes(directory.GetNodes(), IsControlPlaneNode), NodeCondition::kListening, deadline);
  const bool has_registered_all = register_nodes();
  SpawnNodes(SelectNodes(local_nodes, IsControlPlaneNode, false), spawned_nodes);
  if (!has_registered_all) {
    WaitForNodes(directory.GetNodes(kSwitchRole), NodeCondition::kHealthy, deadline);
    registration.RegisterHostsAfterUpgrade(directory.GetSwitchesAndGateways());
  }
  WaitForNodes(directory.GetNodes(), NodeCondition::kHealthy, deadline);
  registration.WaitForHostReports(directory.GetSwitchesAndGateways());
  registration.WaitForEtcdVotes();
}

// False after a change of the tunnel address, because the next process would not find the keeper either.
bool IsSwitchWithKeeper(const Node& node) {
  return RunsSwitch(node) && IsRunningNode(node) && keeper::ConnectToKeeper(node.tunnel_address()).is_open() &&
         ReadConfigFile(node.config_file()).switch_().tunnel_address() == node.tunnel_address();
}

// Those in `restarting_switches` leave their sockets and waiting packets with their keepers.
void StopProcesses(const NodeList& nodes, const NodeList& restarting_switches = {}) {
  const auto keeps_packets = [&](const Node* node) { return std::ranges::count(restarting_switches, node) > 0; };
  for (const Node* node : nodes) {
    if (SignalNode(*node, keeps_packets(node) ? SIGINT : SIGTERM)) SignalNode(*node, SIGCONT);
  }
  const Instant deadline = BootClock::now() + kStopGracePeriod;
  for (const Node* node : nodes) {
    const auto wait_for_exit = [&] { return WaitForExit(*node, deadline - BootClock::now()); };
    bool has_exited = wait_for_exit();
    // A switch that was handing over has passed the signal to its successor, which the record now names.
    // An etcd member may have restarted itself.
    if (has_exited) has_exited = wait_for_exit();
    if (!has_exited) KillNode(*node);
    if (RunsSwitch(*node) && !keeps_packets(node)) keeper::StopKeeper(node->tunnel_address(), node->state_dir());
  }
}

// Keeps the pid files, because a full file system has no room for new ones.
void StopAndStartNodes(const NodeList& nodes, Duration timeout, const NodeList& restarting_switches = {}) {
  for (const Node* node : nodes) RequireWritablePidFile(*node);
  StopProcesses(nodes, restarting_switches);
  StartNodes(nodes, timeout);
}

// Whether a running switch's next process would start without its table.
bool IsWipedByRestart(const Node& node) {
  const auto has_file = [&](const char* name) { return fs::exists(fs::path(node.state_dir()) / name); };
  return RunsSwitch(node) && IsRunningNode(node) &&
         (!has_file(kTokenFileName) ||
          FetchProblems({&node}, NodeCondition::kHealthy).front().find(kPrivateTableProblem) != std::string::npos);
}

void RestartWithWipe(const Node& node, Duration timeout) {
  WaitForNodes({&node}, NodeCondition::kReplicated, BootClock::now() + timeout);
  StopAndStartNodes({&node}, timeout);
  WaitForNodes({&node}, NodeCondition::kReplicated, BootClock::now() + timeout);
  WaitForNodes({&node}, NodeCondition::kHealthy, BootClock::now() + timeout);
}

struct ReloadCounts {
  std::optional<double> completed;
  std::optional<double> failed;
};

enum class ReloadState : uint8_t { kPending, kDone, kFailed };

// Starts each of `nodes` once more if it exits during `run_step`.
void RetryIfNodeExits(NodeList nodes, NodeList& spawned_nodes, const std::function<void()>& run_step) {
  while (true) {
    try {
      return run_step();
    } catch (const CommandError&) {
      const NodeList exited_nodes = SelectNodes(nodes, IsRunningNode, false);
      if (exited_nodes.empty()) throw;
      std::erase_if(nodes, [&](const Node* node) { return std::ranges::count(exited_nodes, node) > 0; });
      SpawnNodes(exited_nodes, spawned_nodes);
    }
  }
}

// A node that runs before its start may be stopping. etcd exits on a damaged disk, and rejoins at its next start.
bool MayExitDuringStart(const Node& node) { return IsEtcdNode(node) || IsRunningNode(node); }

// etcd exits only at its leader's first heartbeat if its log was rolled back. There may be no leader.
void WaitForFirstHeartbeat(const NodeList& members) {
  const auto lacks_leader = [](const HttpResponse& metrics) {
    return metrics.status == 0 || absl::StrContains(metrics.body, "\netcd_server_has_leader 0");
  };
  const Instant deadline = BootClock::now() + kFirstHeartbeatTimeout;
  while (std::ranges::any_of(FetchMetrics(members), lacks_leader) && BootClock::now() < deadline)
    std::this_thread::sleep_for(kMetricsPollInterval);
  WaitForNodes(members, NodeCondition::kListening, deadline + kMonitoringTimeout);
}

bool IsFirstStart(const ClusterDirectory& directory) {
  const NodeList nodes = directory.GetLocalNodes();
  return SelectNodes(nodes, IsRunningNode).empty() &&
         std::ranges::any_of(SelectNodes(nodes, IsEtcdNode),
                             [&](const Node* member) { return fs::exists(directory.GetBootstrapMarkerFile(*member)); });
}

// Takes the next step of reloading `node`, whose metrics are `page`.
ReloadState AdvanceReload(const Node& node, const std::string& page, ReloadCounts& initial_counts) {
  const ReloadCounts counts{FindMetricValue(page, "reloads_total"), FindMetricValue(page, "reload_failures_total")};
  if (!initial_counts.completed) {
    // A node that answers has installed its signal handler.
    if (counts.completed && SignalNode(node, SIGHUP)) initial_counts = counts;
  } else if (counts.completed > initial_counts.completed) {
    return ReloadState::kDone;
  } else if (counts.failed > initial_counts.failed) {
    return ReloadState::kFailed;
  }
  // systemd restarts no node while its reload runs.
  return IsRunningNode(node) ? ReloadState::kPending : ReloadState::kFailed;
}

}  // namespace

void StartCluster(const ClusterDirectory& directory, Duration timeout) {
  const Instant deadline = BootClock::now() + timeout;
  const proto::ClusterManifest& manifest = directory.manifest();
  if (!manifest.address_block().empty()) RenewAddressBlock(manifest.address_block(), directory.path());
  if (directory.IsOperatorDirectory()) {
    ProvisionMachines(directory);
  } else {
    directory.WriteManifest();
  }
  StopUnlistedNodes(directory);
  if (!directory.IsOperatorDirectory()) RemoveUnusedSecrets(directory);
  WriteNodeConfigs(directory, directory.GetLocalNodes());
  NodeList spawned_nodes;
  const bool is_first_start = IsFirstStart(directory);
  try {
    RetryIfNodeExits(SelectNodes(directory.GetLocalNodes(), MayExitDuringStart), spawned_nodes, [&] {
      if (directory.IsOperatorDirectory()) return StartWholeCluster(directory, deadline, spawned_nodes);
      SpawnNodes(directory.GetLocalNodes(), spawned_nodes);
      WaitForNodes(directory.GetLocalNodes(), NodeCondition::kListening, deadline);
    });
  } catch (const std::exception&) {
    // A first start that fails leaves nothing behind. After any other, the healthy nodes keep running.
    if (is_first_start) StopNodes(spawned_nodes);
    throw;
  }
  // After these failures the nodes keep running, because the repair needs them.
  if (directory.IsOperatorDirectory()) {
    RegistrationClient registration(directory, deadline);
    // An interrupted `node add` or `node remove` has left that to do.
    RestartNodes(registration.ListOutdatedLocalControllers(), 1, timeout);
    registration.CheckForStrandedPorts();
  } else {
    WaitForStartedNodes(directory.GetLocalNodes(), NodeCondition::kJoined, deadline);
  }
}

void StopCluster(const ClusterDirectory& directory) {
  StopUnlistedNodes(directory);
  const NodeList nodes = directory.GetLocalNodes();
  StopNodes(SelectNodes(nodes, IsEtcdNode, false));
  // On SIGTERM an etcd leader waits to hand over to a peer, which fails slowly if that peer is stopping too.
  for (const Node* member : SelectNodes(nodes, IsEtcdNode)) StopNodes({member});
}

void RemoveConnectionTables(const ClusterDirectory& directory, const NodeList& nodes) {
  for (const Node* node : nodes) {
    if (RunsSwitch(*node)) fs::remove(GetSegmentPath(directory.manifest().cluster_id(), node->host_id()));
  }
}

void StartNodes(const NodeList& nodes, Duration timeout) {
  NodeList spawned_nodes;
  const NodeList retried_nodes = SelectNodes(nodes, MayExitDuringStart);
  SpawnNodes(nodes, spawned_nodes, timeout);
  const Instant deadline = BootClock::now() + timeout;
  RetryIfNodeExits(retried_nodes, spawned_nodes, [&] { WaitForNodes(nodes, NodeCondition::kListening, deadline); });
}

void WaitForStartedNodes(const NodeList& nodes, NodeCondition condition, Instant deadline) {
  NodeList spawned_nodes;
  RetryIfNodeExits(SelectNodes(nodes, IsEtcdNode), spawned_nodes, [&] {
    WaitForNodes(nodes, condition, deadline);
    if (condition == NodeCondition::kJoined) WaitForFirstHeartbeat(SelectNodes(nodes, IsEtcdNode));
  });
}

void StopNodes(const NodeList& nodes) {
  StopProcesses(nodes);
  for (const Node* node : nodes) RemovePidFile(*node);
}

NodeList HandOverSwitches(const NodeList& nodes, Duration timeout, bool is_supervised) {
  NodeList remaining_nodes;
  std::mutex mutex;
  ParallelFor(nodes, [&](const Node* node) {
    const HandoverResult result =
        RunsSwitch(*node) ? HandOverSwitch(*node, timeout, is_supervised) : HandoverResult::kUnavailable;
    if (result == HandoverResult::kFailed) {
      throw CommandError(
          ExitCode::kFailure,
          fmt::format(
              "the successor of {} failed, and the previous process {}. See {}", node->name(),
              FindProcessId(*node) ? "is still running" : "has exited",
              is_supervised ? "its log above. If that says \"cannot take over\", restart the unit" : node->log_file()));
    }
    const std::scoped_lock lock(mutex);
    if (result == HandoverResult::kUnavailable) remaining_nodes.push_back(node);
  });
  return remaining_nodes;
}

void RestartNodes(const NodeList& nodes, size_t batch_size, Duration timeout) {
  NodeList wiped_nodes;
  for (auto next = nodes.begin(); next != nodes.end();) {
    NodeList batch = {*next++};
    while (next != nodes.end() && batch.size() < batch_size && !IsControlPlaneNode(*batch.front()) &&
           !IsControlPlaneNode(**next)) {
      batch.push_back(*next++);
    }
    NodeList remaining_nodes = HandOverSwitches(batch, timeout, /*is_supervised=*/false);
    for (const Node* node : SelectNodes(remaining_nodes, IsWipedByRestart)) {
      wiped_nodes.push_back(node);
      std::erase(batch, node);
      std::erase(remaining_nodes, node);
    }
    StopAndStartNodes(remaining_nodes, timeout, SelectNodes(remaining_nodes, IsSwitchWithKeeper));
    WaitForStartedNodes(batch, NodeCondition::kHealthy, BootClock::now() + timeout);
  }
  // Last, because switches of version 0.2.0 cannot refill the replicas of unbound ports.
  for (const Node* node : wiped_nodes) RestartWithWipe(*node, timeout);
}

void RestartRunningNodes(const ClusterDirectory& directory, std::string_view role, Duration timeout) {
  NodeList nodes = directory.GetLocalNodes();
  std::erase_if(nodes, [&](const Node* node) { return node->role() != role; });
  nodes = SelectNodes(std::move(nodes), IsRunningNode);
  WriteNodeConfigs(directory, nodes);
  RestartNodes(nodes, 1, timeout);
}

void ReloadNodes(NodeList nodes, Duration timeout) {
  const Instant deadline = BootClock::now() + timeout;
  // etcd rereads its identity at each handshake.
  nodes = SelectNodes(SelectNodes(std::move(nodes), IsEtcdNode, false), IsRunningNode);
  std::map<const Node*, ReloadCounts> initial_counts;
  NodeList failed_nodes;
  while (!nodes.empty()) {
    const std::vector<HttpResponse> responses = FetchMetrics(nodes);
    for (size_t index = 0; const Node* node : std::exchange(nodes, {})) {
      const ReloadState state = AdvanceReload(*node, responses[index++].body, initial_counts[node]);
      if (state == ReloadState::kPending) nodes.push_back(node);
      if (state == ReloadState::kFailed) failed_nodes.push_back(node);
    }
    if (!nodes.empty() && BootClock::now() >= deadline) {
      throw CommandError(ExitCode::kUnavailable, fmt::format("{} nodes did not confirm the reload; see {}",
                                                             nodes.size(), nodes.front()->log_file()));
    }
    std::this_thread::sleep_for(kMetricsPollInterval);
  }
  if (failed_nodes.empty()) return;
  const Node& node = *failed_nodes.front();
  throw CommandError(
      ExitCode::kUnavailable,
      fmt::format("{} nodes failed to reload: {} {}; see {}, or the journal under systemd", failed_nodes.size(),
                  node.name(), IsRunningNode(node) ? "cannot use a key or certificate file" : "has exited",
                  node.log_file()));
}

}  // namespace epochwall::cluster
