#include "common/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/str_split.h"
#include "common/atomic_file.h"

namespace epochwall {

namespace fs = std::filesystem;

namespace {

std::vector<char*> ListArgumentPointers(std::vector<std::string>& arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  return pointers;
}

// On a full file system, reuses the old file's block. Line ends cover the rest of its text, so that one write suffices.
void ReplaceLine(const fs::path& path, std::string line) try {
  WriteFileAtomically(path, line, 0644, /*sync=*/false);
} catch (const std::system_error&) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file.is_open()) throw;
  line.resize(std::max<size_t>(line.size(), fs::file_size(path)), '\n');
  WriteAll(file, line, path.string());
}

}  // namespace

fs::path GetProgramDirectory() { return fs::read_symlink("/proc/self/exe").parent_path(); }

FileDescriptor OpenProcess(pid_t process_id) {
  return FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
}

bool SignalProcess(const FileDescriptor& process, int signal_number) {
  return syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0) == 0;
}

pid_t SpawnProcess(std::vector<std::string> arguments, const FileDescriptor* input, const std::string& output_path) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  if (input != nullptr) {
    posix_spawn_file_actions_adddup2(&actions, input->get(), STDIN_FILENO);
  } else {
    posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  }
  if (!output_path.empty()) {
    posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, output_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0640);
    posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  const std::vector<char*> pointers = ListArgumentPointers(arguments);
  pid_t process_id = 0;
  if (const int error =
          posix_spawn(&process_id, arguments.at(0).c_str(), &actions, &attributes, pointers.data(), environ)) {
    throw std::system_error(error, std::generic_category(), "cannot start " + arguments[0]);
  }
  return process_id;
}

pid_t SpawnOrphanProcess(const std::vector<std::string>& arguments) {
  const FileDescriptor result(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  const pid_t parent_id = result.is_open() ? fork() : -1;
  if (parent_id < 0) ThrowSystemError("cannot start " + arguments.at(0));
  if (parent_id == 0) {
    try {
      _exit(eventfd_write(result.get(), SpawnProcess(arguments, nullptr, "")));
    } catch (const std::system_error& error) {
      _exit(error.code().value());
    }
  }
  int status = 0;
  waitpid(parent_id, &status, 0);
  eventfd_t process_id = 0;
  if (eventfd_read(result.get(), &process_id) != 0) {
    throw std::system_error(WEXITSTATUS(status), std::generic_category(), "cannot start " + arguments[0]);
  }
  return static_cast<pid_t>(process_id);
}

void ExecuteOwnProgram(std::vector<std::string> options) {
  options.insert(options.begin(), program_invocation_name);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  execv("/proc/self/exe", ListArgumentPointers(options).data());
  ThrowSystemError("execute /proc/self/exe");
}

std::string DescribeProcess(pid_t process_id) {
  static const std::string boot_id = ReadFile("/proc/sys/kernel/random/boot_id");
  constexpr size_t kStartTimeIndex = 20;  // Field 22 of proc(5), counting from field 2, the command name.
  try {
    const std::string status = ReadFile(fmt::format("/proc/{}/stat", process_id));
    const std::vector<std::string> fields = absl::StrSplit(status.substr(status.rfind(')')), ' ');
    return fmt::format("{} {} {}", process_id, fields.at(kStartTimeIndex), boot_id);
  } catch (const std::system_error&) {
    return "";
  }
}

fs::path GetProcessRecordPath(const fs::path& pid_file) { return fs::path(pid_file).replace_extension(".process"); }

void WritePidFile(const fs::path& pid_file, pid_t process_id) {
  ReplaceLine(GetProcessRecordPath(pid_file), DescribeProcess(process_id));
  ReplaceLine(pid_file, fmt::format("{}\n", process_id));
}

}  // namespace epochwall
