#include "control/etcd/process.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <stdexcept>

#include "common/files.h"

namespace epochwall::etcd {
namespace {

constexpr char kExecFailure[] = "cannot execute etcd (Debian package etcd-server)";
constexpr int kExecFailureExitCode = 127;

class Command {
 public:
  explicit Command(std::vector<std::string> arguments) : arguments_(std::move(arguments)) {
    for (std::string& argument : arguments_) pointers_.push_back(argument.data());
    pointers_.push_back(nullptr);
  }

  // Returns only on failure. It allocates nothing, so it may follow a fork of a threaded process.
  void Execute() const {
    close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
    execv(bundled_program_.c_str(), pointers_.data());
    execvp(pointers_[0], pointers_.data());
  }

 private:
  std::filesystem::path bundled_program_ = std::filesystem::read_symlink("/proc/self/exe").replace_filename("etcd");
  std::vector<std::string> arguments_;
  std::vector<char*> pointers_;
};

}  // namespace

std::string ReadEtcdVersion() {
  const Command command({"etcd", "--version"});
  const FileDescriptor output(memfd_create("etcd-version", MFD_CLOEXEC));
  if (!output.is_open()) ThrowSystemError("memfd_create");
  const pid_t child = fork();
  if (child < 0) ThrowSystemError("fork");
  if (child == 0) {
    dup2(output.get(), STDOUT_FILENO);
    command.Execute();
    _exit(kExecFailureExitCode);
  }
  int status = 0;
  if (waitpid(child, &status, 0) != child || status != 0) throw std::runtime_error(kExecFailure);
  return ReadFile("/proc/self/fd/" + std::to_string(output.get()));
}

void ExecuteEtcd(std::vector<std::string> arguments) {
  const Command command(std::move(arguments));
  command.Execute();
  ThrowSystemError(kExecFailure);
}

EtcdChild::EtcdChild(std::vector<std::string> arguments) {
  const Command command(std::move(arguments));
  const pid_t parent = getpid();
  process_id_ = fork();
  if (process_id_ < 0) ThrowSystemError("fork");
  if (process_id_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent) command.Execute();
  _exit(kExecFailureExitCode);
}

EtcdChild::~EtcdChild() {
  if (process_id_ == 0) return;
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

bool EtcdChild::HasExited() {
  int status = 0;
  if (process_id_ != 0 && waitpid(process_id_, &status, WNOHANG) == process_id_) process_id_ = 0;
  if (WIFEXITED(status) && WEXITSTATUS(status) == kExecFailureExitCode) throw std::runtime_error(kExecFailure);
  return process_id_ == 0;
}

}  // namespace epochwall::etcd
