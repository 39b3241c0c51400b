// epochwall-etcd: prepares one etcd member, then replaces itself with etcd, so that its process ID is etcd's.
#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "common/config_file.h"
#include "common/daemon.h"
#include "common/files.h"
#include "common/logging.h"
#include "common/priority.h"
#include "control/etcd/environment.h"
#include "control/etcd/maintenance.h"
#include "control/etcd/process.h"
#include "control/etcd/revocation_list.h"
#include "control/etcd/startup.h"
#include "control/etcd/version.h"

namespace epochwall::etcd {
namespace {

constexpr size_t kEtcdDescriptorCount = 1024;

// Forks before a client starts its thread. The child begins when this process calls exec, which closes the returned
// descriptor, and is killed when this process ends.
FileDescriptor ForkMaintenance(const Member& member, const Arguments& arguments) {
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
  RunMaintenance(member, arguments);
}

[[noreturn]] void RunMember(const Arguments& own_arguments) {
  const proto::NodeConfig config = ReadConfigFile(own_arguments.config_file);
  InitializeLogging(config.name(), config.log_level());
  const bool is_new_cluster_forced = IsNewClusterForced();
  PrepareEnvironment();
  const Member member(config, ParseMinorVersion(ReadEtcdVersion()));
  CreateOwnerOnlyDirectory(config.state_dir());
  WriteRevocationList(config, ReadRevokedSerials(config));
  std::signal(SIGPIPE, SIG_IGN);
  // etcd rereads its certificates for every connection, and would exit on the SIGHUP that reloads the other daemons.
  std::signal(SIGHUP, SIG_IGN);
  ReserveDescriptors(kEtcdDescriptorCount);  // The table survives exec.

  const FileDescriptor exec_notifier = ForkMaintenance(member, own_arguments);
  std::vector<std::string> arguments = member.BuildCommandLine(PrepareStartup(member, is_new_cluster_forced));
  // Not for the etcd that catches up, which would report a member without a vote as healthy.
  if (!config.monitoring_address().empty()) {
    arguments.push_back("--listen-metrics-urls=http://" + config.monitoring_address());
  }
  RaiseProcessPriority();
  ExecuteEtcd(std::move(arguments));
}

}  // namespace
}  // namespace epochwall::etcd

int main(int argc, char** argv) {
  CLI::App app("Runs one member of Epochwall's etcd cluster.");
  epochwall::etcd::Arguments arguments;
  app.add_option("--config", arguments.config_file, "The node's configuration file")->required();
  app.add_option("--pid-file", arguments.pid_file, "Where a member that restarts itself writes its new process ID");
  app.set_version_flag("--version", EPOCHWALL_VERSION);
  CLI11_PARSE(app, argc, argv);
  try {
    epochwall::etcd::RunMember(arguments);
  } catch (const std::exception& error) {
    spdlog::critical("{}", error.what());
    return 1;
  }
}
