// Starts and stops the nodes of a cluster directory. Failures throw CommandError. These calls block, and may run on
// several threads at once for different nodes.
#pragma once

#include "cli/cluster/cluster_directory.h"
#include "cli/cluster/node_monitor.h"
#include "cli/cluster/node_process.h"
#include "common/clock.h"

namespace epochwall::cluster {

// Writes the configuration and starts each local node that is not running. From an operator directory it also
// registers the hosts and waits until the whole cluster is ready.
void StartCluster(const ClusterDirectory& directory, Duration timeout = kDefaultStartTimeout);
void StopCluster(const ClusterDirectory& directory);
// Frees the shared memory of the switches among `nodes`, which must have stopped.
void RemoveConnectionTables(const ClusterDirectory& directory, const NodeList& nodes);

// Starts those of `nodes` that are not running, and waits until all answer on their monitoring addresses.
void StartNodes(const NodeList& nodes, Duration timeout = kDefaultStartTimeout);
// As WaitForNodes, for local `nodes`, but starts an etcd member once more if it exits.
void WaitForStartedNodes(const NodeList& nodes, NodeCondition condition, Instant deadline);
// Sends SIGTERM, then SIGKILL to the nodes that outlast a grace period, and waits until all have exited.
void StopNodes(const NodeList& nodes);
// Calls HandOverSwitch for each switch. Returns the nodes that must be stopped to be restarted, and throws CommandError
// if a successor fails.
NodeList HandOverSwitches(const NodeList& nodes, Duration timeout, bool is_supervised);
// Restarts `nodes` in order, each once the one before is healthy; switches and hosts `batch_size` at a time.
// A switch that will lose its table restarts alone, and only while its replicas are complete.
void RestartNodes(const NodeList& nodes, size_t batch_size = 1, Duration timeout = kDefaultStartTimeout);
// Restarts the local nodes of `role` one at a time, for a setting that they read only when they start.
void RestartRunningNodes(const ClusterDirectory& directory, std::string_view role, Duration timeout);
// Makes those of `nodes` that are running reread their certificates and keys, and waits until each confirms.
void ReloadNodes(NodeList nodes, Duration timeout = kDefaultStartTimeout);

}  // namespace epochwall::cluster
