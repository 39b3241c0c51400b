// epochwall-etcd: prepares one etcd member, then replaces itself with etcd, so that its process ID is etcd's.
#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <thread>

#include "common/files.h"
#include "common/logging.h"
#include "etcd/maintenance.h"
#include "etcd/startup.h"

namespace epochwall::etcd {
namespace {

// Forks before gRPC starts any thread. The child begins when this process calls exec, which closes the returned
// descriptor, and is killed when this process ends.
FileDescriptor ForkMaintenance(const Member& member) {
  int descriptors[2];
  if (pipe2(descriptors, O_CLOEXEC) != 0) ThrowSystemError("pipe2");
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) ThrowSystemError("fork");
  if (child > 0) return write_end;

  write_end = FileDescriptor();
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  char unused = 0;
  if (read(read_end.get(), &unused, 1) != 0 || getppid() != parent) _exit(0);
  RunMaintenance(member);
}

// Most of etcd's CPU time at 200 writes/s goes to waking Go's threads and to its 20 us monitor sleeps. These settings
// survive exec and save a good part of it: journal/etcd-commit-path.md.
void ReduceSchedulerOverhead() {
  constexpr unsigned long kTimerSlackNanoseconds = 500'000;
  constexpr unsigned kMaxThreadCount = 6;
  const unsigned thread_count = std::clamp(std::thread::hardware_concurrency(), 2U, kMaxThreadCount);
  setenv("GOMAXPROCS", std::to_string(thread_count).c_str(), /*overwrite=*/0);
  prctl(PR_SET_TIMERSLACK, kTimerSlackNanoseconds);
}

[[noreturn]] void RunMember(const std::string& config_path) {
  proto::NodeConfig config;
  ReadJsonFile(config_path, config);
  InitializeLogging(config.name(), config.log_level());
  const Member member(config);
  std::filesystem::create_directories(config.state_dir());
  std::signal(SIGPIPE, SIG_IGN);
  // etcd rereads its certificates for every connection, and would exit on the SIGHUP that reloads the other daemons.
  std::signal(SIGHUP, SIG_IGN);

  const FileDescriptor exec_notifier = ForkMaintenance(member);
  std::vector<std::string> arguments = member.BuildCommandLine(PrepareStartup(member));
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);
  ReduceSchedulerOverhead();
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  const auto bundled_program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("etcd");
  execv(bundled_program.c_str(), argument_pointers.data());
  execvp(argument_pointers[0], argument_pointers.data());
  ThrowSystemError("exec etcd (Debian package etcd-server)");
}

}  // namespace
}  // namespace epochwall::etcd

int main(int argc, char** argv) {
  CLI::App app("Runs one member of Epochwall's etcd cluster.");
  std::string config_path;
  app.add_option("--config", config_path, "The node's configuration file")->required();
  app.set_version_flag("--version", EPOCHWALL_VERSION);
  CLI11_PARSE(app, argc, argv);
  try {
    epochwall::etcd::RunMember(config_path);
  } catch (const std::exception& error) {
    spdlog::critical("{}", error.what());
    return 1;
  }
}
