// One local node's process. A record beside the pid file holds the boot ID and the process's start time, so a
// process ID that has been reused is never signalled.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "cli/cluster/cluster_directory.h"
#include "common/clock.h"
#include "common/process.h"

namespace epochwall::cluster {

inline constexpr Duration kDefaultStartTimeout = 120s;

// Throws CommandError if the node runs on another machine, as do all of the functions below.
void RequireLocalNode(const Node& node);
// Starts the node's daemon in its own session and returns at once. Returns false if it is already running.
// `timeout` limits the wait for another command that is starting the node.
bool SpawnNode(const Node& node, Duration timeout = kDefaultStartTimeout);
// kUnavailable: the switch is not running, or must be stopped first. kFailed: the successor exited or timed out.
enum class HandoverResult : uint8_t { kDone, kUnavailable, kFailed };
// Replaces a running switch by a successor that takes over its sockets, and waits for the old process to exit. With
// `is_supervised` it becomes the service manager's child and logs where this process does, and its exit is kFailed.
HandoverResult HandOverSwitch(const Node& node, Duration timeout, bool is_supervised);
// False if the node runs another file than the installed program, as after an upgrade.
bool RunsInstalledProgram(const Node& node);
// Replaces this process with the node's daemon, for a service manager.
[[noreturn]] void ExecuteNode(const Node& node);
// Empty unless the node is running or paused.
std::optional<pid_t> FindProcessId(const Node& node);
// Returns false if the node is not running.
bool SignalNode(const Node& node, int signal_number);
// Returns false if the node is still running after `timeout`.
bool WaitForExit(const Node& node, Duration timeout);
// Sends SIGKILL and waits for the exit.
void KillNode(const Node& node);
// Throws unless the next process of a running node can be recorded. Call it before stopping that node for a restart.
void RequireWritablePidFile(const Node& node);
// For a node that has exited.
void RemovePidFile(const Node& node);
// Empties the state_dir of a node that is not running.
void WipeNode(const Node& node);

}  // namespace epochwall::cluster
