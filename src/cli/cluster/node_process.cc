#include "cli/cluster/node_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/str_split.h"
#include "common/atomic_file.h"
#include "common/command_error.h"

namespace epochwall::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kKillTimeout = 60s;

// Returns an empty string if the file is missing.
std::string ReadOptionalFile(const fs::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  return contents.str();
}

// Returns text that no other process, before or after a reboot, shares. Empty if there is no process `process_id`.
std::string DescribeProcess(pid_t process_id) {
  static const std::string boot_id = ReadFile("/proc/sys/kernel/random/boot_id");
  constexpr size_t kStartTimeIndex = 20;  // Field 22 of proc(5), counting from field 2, the command name.
  const std::string status = ReadOptionalFile(fmt::format("/proc/{}/stat", process_id));
  if (status.empty()) return "";
  const std::vector<std::string> fields = absl::StrSplit(status.substr(status.rfind(')')), ' ');
  return fmt::format("{} {} {}", process_id, fields.at(kStartTimeIndex), boot_id);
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
  return fs::path(node.pid_file()).replace_extension(".process");
}

// Refers to one process for as long as it is open, whatever becomes of the process ID.
class ProcessHandle {
 public:
  // Empty unless the node's recorded process is running.
  static std::optional<ProcessHandle> Open(const Node& node) {
    const std::string record = ReadOptionalFile(GetRecordFile(node));
    ProcessHandle handle;
    if (!(std::istringstream(record) >> handle.process_id_)) return std::nullopt;
    handle.descriptor_ = FileDescriptor(syscall(SYS_pidfd_open, handle.process_id_, 0));
    if (!handle.descriptor_.is_open()) {
      if (errno == ESRCH || errno == EINVAL || errno == ENOENT) return std::nullopt;
      ThrowSystemError("open the process of " + node.name());
    }
    if (DescribeProcess(handle.process_id_) != record || handle.WaitForExit(0s)) return std::nullopt;
    return handle;
  }

  bool WaitForExit(Duration timeout) const {
    const Instant deadline = BootClock::now() + timeout;
    pollfd request{descriptor_.get(), POLLIN, 0};
    int ready_count = 0;
    do {
      ready_count = poll(&request, 1, std::max(0.0, ToMilliseconds(deadline - BootClock::now())));
    } while (ready_count < 0 && errno == EINTR);
    if (ready_count <= 0) return false;
    siginfo_t status{};
    waitid(P_PIDFD, descriptor_.get(), &status, WEXITED | WNOHANG);  // Reaps the process if it is a child.
    return true;
  }

  bool SendSignal(int signal_number) const {
    if (syscall(SYS_pidfd_send_signal, descriptor_.get(), signal_number, nullptr, 0) == 0) return true;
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
FileDescriptor PrepareStart(const Node& node) {
  fs::create_directories(GetRecordFile(node).parent_path());
  fs::create_directories(fs::path(node.log_file()).parent_path());
  CreateOwnerOnlyDirectory(node.state_dir());
  return ClusterDirectory::Lock(fs::path(node.config_file()).parent_path());
}

void RecordProcess(const Node& node, pid_t process_id) {
  WriteFileAtomically(GetRecordFile(node), DescribeProcess(process_id), 0644, /*sync=*/false);
  WriteFileAtomically(node.pid_file(), fmt::format("{}\n", process_id), 0644, /*sync=*/false);
}

struct DaemonCommand {
  explicit DaemonCommand(const Node& node)
      : program(GetProgramDirectory() / ("epochwall-" + (node.role() == kLeafRole ? kRelayRole : node.role()))),
        config_file(node.config_file()) {}

  std::array<char*, 4> GetArguments() { return {program.data(), option.data(), config_file.data(), nullptr}; }

  std::string program;
  std::string option = "--config";
  std::string config_file;
};

pid_t SpawnDaemon(const Node& node) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, node.log_file().c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0640);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  DaemonCommand command(node);
  pid_t process_id = 0;
  if (const int error = posix_spawn(&process_id, command.program.c_str(), &actions, &attributes,
                                    command.GetArguments().data(), environ)) {
    throw CommandError(ExitCode::kFailure,
                       fmt::format("cannot start {} for {}: {}", command.program, node.name(), strerror(error)));
  }
  return process_id;
}

}  // namespace

fs::path GetProgramDirectory() { return fs::read_symlink("/proc/self/exe").parent_path(); }

void RequireLocalNode(const Node& node) {
  if (node.pid_file().empty()) {
    throw CommandError(ExitCode::kUsage, fmt::format("{} runs on machine {}; use the cluster directory there",
                                                     node.name(), node.machine()));
  }
}

bool SpawnNode(const Node& node) {
  const FileDescriptor lock = PrepareStart(node);
  if (IsRunning(node)) return false;
  RecordProcess(node, SpawnDaemon(node));
  return true;
}

void ExecuteNode(const Node& node) {
  const FileDescriptor lock = PrepareStart(node);
  if (IsRunning(node)) throw CommandError(ExitCode::kFailure, node.name() + " is already running");
  RecordProcess(node, getpid());
  DaemonCommand command(node);
  execv(command.program.c_str(), command.GetArguments().data());
  ThrowSystemError("execute " + command.program);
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
