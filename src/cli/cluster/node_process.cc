#include "cli/cluster/node_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "common/command_error.h"
#include "common/file_lock.h"
#include "common/local_socket.h"

namespace epochwall::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kKillTimeout = 60s;
constexpr Duration kHandoverPollInterval = 10ms;
constexpr Duration kPredecessorExitTimeout = 1s;
// For a successor whose predecessor has exited. Less than keeper::kMaxOutage, so that the next start gets the packets.
constexpr Duration kSoleSuccessorTimeout = 1s;

// Returns an empty string if the file is missing.
std::string ReadOptionalFile(const fs::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  return contents.str();
}

bool HasPendingKill(pid_t process_id) {
  constexpr std::string_view kField = "ShdPnd:";
  const std::string status = ReadOptionalFile(fmt::format("/proc/{}/status", process_id));
  const size_t offset = status.find(kField);
  return offset != std::string::npos &&
         ((std::stoull(status.substr(offset + kField.size()), nullptr, 16) >> (SIGKILL - 1)) & 1) != 0;
}

fs::path GetRecordFile(const Node& node) {
  RequireLocalNode(node);
  return GetProcessRecordPath(node.pid_file());
}

// Refers to one process for as long as it is open, whatever becomes of the process ID.
class ProcessHandle {
 public:
  // Empty unless the node's recorded process is running.
  static std::optional<ProcessHandle> Open(const Node& node) {
    const std::string record = ReadOptionalFile(GetRecordFile(node));
    ProcessHandle handle;
    if (!(std::istringstream(record) >> handle.process_id_)) return std::nullopt;
    handle.descriptor_ = OpenProcess(handle.process_id_);
    if (!handle.descriptor_.is_open()) {
      if (errno == ESRCH || errno == EINVAL || errno == ENOENT) return std::nullopt;
      ThrowSystemError("open the process of " + node.name());
    }
    const std::string description = DescribeProcess(handle.process_id_);
    if (description.empty() || !record.starts_with(description) || handle.WaitForExit(0s)) return std::nullopt;
    return handle;
  }

  bool WaitForExit(Duration timeout) const {
    if (!WaitUntilReadable(descriptor_, BootClock::now() + timeout)) return false;
    siginfo_t status{};
    waitid(P_PIDFD, descriptor_.get(), &status, WEXITED | WNOHANG);  // Reaps the process if it is a child.
    return true;
  }

  bool SendSignal(int signal_number) const {
    if (SignalProcess(descriptor_, signal_number)) return true;
    if (errno != ESRCH) ThrowSystemError(fmt::format("signal process {}", process_id_));
    return false;
  }

  pid_t process_id() const { return process_id_; }

 private:
  pid_t process_id_ = 0;
  FileDescriptor descriptor_;
};

// A process that was killed a moment ago still holds its sockets, but does not count as running.
bool IsRunning(const Node& node) {
  const auto handle = ProcessHandle::Open(node);
  return handle && !(HasPendingKill(handle->process_id()) && handle->WaitForExit(kKillTimeout));
}

// Excludes a concurrent start of the same node, and creates the directories that the node writes to.
FileDescriptor PrepareStart(const Node& node, Duration timeout) {
  fs::create_directories(GetRecordFile(node).parent_path());
  fs::create_directories(fs::path(node.log_file()).parent_path());
  CreateOwnerOnlyDirectory(node.state_dir());
  FileDescriptor lock = OpenFile(fs::path(node.config_file()).parent_path(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (!WaitForFileLock(lock, timeout)) {
    throw CommandError(ExitCode::kUnavailable, fmt::format("another command is still starting {} after {:.0f} s",
                                                           node.name(), ToSeconds(timeout)));
  }
  return lock;
}

fs::path GetProgramPath(const Node& node) {
  if (RunsSwitch(node)) return GetProgramDirectory() / "epochwall-switch";
  return GetProgramDirectory() / ("epochwall-" + (node.role() == kLeafRole ? kRelayRole : node.role()));
}

pid_t SpawnDaemon(const Node& node, std::vector<std::string> options = {}, bool is_supervised = false) try {
  options.insert(options.begin(), {GetProgramPath(node), "--config", node.config_file()});
  // systemd sends SIGKILL right after the stop signal to a main process that it has adopted from another parent.
  return is_supervised ? SpawnOrphanProcess(options) : SpawnProcess(options, nullptr, node.log_file());
} catch (const std::system_error& error) {
  throw CommandError(ExitCode::kFailure, fmt::format("cannot start {} for {}: {}", GetProgramPath(node).string(),
                                                     node.name(), error.code().message()));
}

}  // namespace

void RequireLocalNode(const Node& node) {
  if (node.pid_file().empty()) {
    throw CommandError(ExitCode::kUsage, fmt::format("{} runs on machine {}; use the cluster directory there",
                                                     node.name(), node.machine()));
  }
}

bool SpawnNode(const Node& node, Duration timeout) {
  const FileDescriptor lock = PrepareStart(node, timeout);
  if (IsRunning(node)) return false;
  const pid_t process_id =
      node.role() == kEtcdRole ? SpawnDaemon(node, {"--pid-file", node.pid_file()}) : SpawnDaemon(node);
  try {
    WritePidFile(node.pid_file(), process_id);
  } catch (const std::system_error&) {
    kill(process_id, SIGKILL);  // No command could find it.
    throw;
  }
  return true;
}

void ExecuteNode(const Node& node) {
  const FileDescriptor lock = PrepareStart(node, kDefaultStartTimeout);
  if (IsRunning(node)) throw CommandError(ExitCode::kFailure, node.name() + " is already running");
  try {
    WritePidFile(node.pid_file(), getpid());
  } catch (const std::system_error& error) {  // The service manager knows the process ID.
    fmt::print(stderr, "{} starts without a pid file: {}\n", node.name(), error.what());
  }
  const std::string program = GetProgramPath(node);
  execl(program.c_str(), program.c_str(), "--config", node.config_file().c_str(), nullptr);
  ThrowSystemError("execute " + program);
}

// The successor writes the pid file itself, so that the file is right even if this command is interrupted.
HandoverResult HandOverSwitch(const Node& node, Duration timeout, bool is_supervised) {
  Instant deadline = BootClock::now() + timeout;
  const FileDescriptor lock = PrepareStart(node, timeout);
  const auto predecessor = ProcessHandle::Open(node);
  if (!predecessor || !predecessor->SendSignal(SIGCONT)) return HandoverResult::kUnavailable;
  RequireWritablePidFile(node);
  const pid_t successor_id = SpawnDaemon(node, {"--take-over", "--pid-file", node.pid_file()}, is_supervised);
  const FileDescriptor successor = OpenProcess(successor_id);
  while (successor.is_open() && !WaitUntilReadable(successor, BootClock::now() + kHandoverPollInterval)) {
    const bool is_late = BootClock::now() >= deadline;
    const bool has_predecessor_exited = predecessor->WaitForExit(0s);
    if (FindProcessId(node) == successor_id && (is_late || has_predecessor_exited)) return HandoverResult::kDone;
    if (has_predecessor_exited) deadline = std::min(deadline, BootClock::now() + kSoleSuccessorTimeout);
    if (is_late) SignalProcess(successor, SIGKILL);
  }
  int status = 0;
  waitpid(successor_id, &status, 0);
  const bool is_unavailable = WIFEXITED(status) && WEXITSTATUS(status) == kHandoverUnavailableExitCode;
  // A predecessor of 0.2.0 exits if its successor died after claiming the table.
  return is_unavailable || predecessor->WaitForExit(kPredecessorExitTimeout) ? HandoverResult::kUnavailable
                                                                             : HandoverResult::kFailed;
}

bool RunsInstalledProgram(const Node& node) {
  const std::optional<pid_t> process_id = FindProcessId(node);
  return !process_id || fs::equivalent(fmt::format("/proc/{}/exe", *process_id), GetProgramPath(node));
}

std::optional<pid_t> FindProcessId(const Node& node) {
  const auto handle = ProcessHandle::Open(node);
  if (!handle) return std::nullopt;
  return handle->process_id();
}

bool SignalNode(const Node& node, int signal_number) {
  const auto handle = ProcessHandle::Open(node);
  return handle && handle->SendSignal(signal_number);
}

bool WaitForExit(const Node& node, Duration timeout) {
  const auto handle = ProcessHandle::Open(node);
  return !handle || handle->WaitForExit(timeout);
}

void KillNode(const Node& node) {
  if (SignalNode(node, SIGKILL) && !WaitForExit(node, kKillTimeout)) {
    throw CommandError(ExitCode::kFailure,
                       fmt::format("{} is still running {} s after SIGKILL", node.name(), ToSeconds(kKillTimeout)));
  }
}

void RequireWritablePidFile(const Node& node) try {
  if (const std::optional<pid_t> process_id = FindProcessId(node)) WritePidFile(node.pid_file(), *process_id);
} catch (const std::system_error& error) {
  throw CommandError(ExitCode::kFailure, fmt::format("{} was left running: {}", node.name(), error.what()));
}

void RemovePidFile(const Node& node) {
  fs::remove(GetRecordFile(node));
  fs::remove(node.pid_file());
}

void WipeNode(const Node& node) {
  if (IsRunning(node)) throw CommandError(ExitCode::kFailure, node.name() + " is running and cannot be wiped");
  if (!fs::exists(node.state_dir())) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(node.state_dir())) fs::remove_all(entry);
}

}  // namespace epochwall::cluster
