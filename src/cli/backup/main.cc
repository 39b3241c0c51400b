// epochwall-backup: what `epochwall backup` and `epochwall restore` run. It links the controller's code.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/backup/backup.h"
#include "cli/backup/publication_wait.h"
#include "cli/cluster/cluster_directory.h"
#include "common/atomic_file.h"
#include "common/command_error.h"
#include "common/config_file.h"
#include "common/files.h"
#include "control/controller/etcd_store.h"

namespace epochwall::backup {
namespace {

struct Arguments {
  std::string config_file;
  std::string state_directory;
  std::string action;
  std::string backup_file;
  RestoreOptions restore;
  bool allows_other_cluster = false;
  bool accepts_loss = false;
};

// A cluster's epoch goes back only if it has lost edits, and then the file may be their last copy.
void RefuseToReplaceNewerBackup(const std::string& path, const proto::Backup& backup) {
  if (!std::filesystem::is_regular_file(path)) return;
  proto::Backup existing;
  try {
    existing = DecodeBackup(ReadFile(path));
  } catch (const std::invalid_argument&) {
    return;
  }
  if (existing.cluster_id() != backup.cluster_id() || existing.epoch() <= backup.epoch()) return;
  throw CommandError(ExitCode::kFailure,
                     fmt::format("{} has epoch {}, but etcd only epoch {}, so it was not replaced. Restore it, or save "
                                 "to another file",
                                 path, existing.epoch(), backup.epoch()));
}

// Returns nothing for a machine's directory that an earlier version wrote.
std::optional<std::vector<proto::Host>> ReadConfiguredHosts(const std::string& state_directory) {
  const cluster::ClusterDirectory directory = cluster::ClusterDirectory::Open(state_directory);
  proto::ClusterManifest manifest;
  if (directory.IsOperatorDirectory()) {
    manifest = directory.manifest();
  } else if (std::filesystem::exists(directory.GetSwitchListFile())) {
    ReadJsonFile(directory.GetSwitchListFile(), manifest);
  } else {
    return std::nullopt;
  }
  std::vector<proto::Host> hosts;
  for (const cluster::Node& node : manifest.nodes()) {
    if (!cluster::RunsSwitch(node)) continue;
    proto::Host& host = hosts.emplace_back();
    host.set_host_id(node.host_id());
    host.set_tunnel_address(node.tunnel_address());
    host.set_machine(node.machine());
    host.set_zone(node.zone());
    host.set_rack(node.rack());
    host.set_is_gateway(node.role() == kGatewayRole);
  }
  return hosts;
}

void RunAction(const Arguments& arguments) {
  const proto::NodeConfig config = ReadConfigFile(arguments.config_file);
  EventLoop loop;
  controller::EtcdStore store(loop, config);
  store.LimitWriteAttemptRate();
  StoreArchiver archiver(loop, store, config);
  if (arguments.action == "backup") {
    const proto::Backup backup = archiver.CreateBackup(arguments.accepts_loss);
    RefuseToReplaceNewerBackup(arguments.backup_file, backup);
    WriteFileAtomically(arguments.backup_file, EncodeBackup(backup));
    fmt::print("Saved epoch {} to {}\n", backup.epoch(), arguments.backup_file);
    return;
  }
  const proto::Backup backup = DecodeBackup(ReadFile(arguments.backup_file));
  if (backup.cluster_id() != config.cluster_id() && !arguments.allows_other_cluster) {
    throw CommandError(ExitCode::kFailure,
                       fmt::format("the backup is of cluster {}, not {}; pass --other-cluster to restore it here",
                                   backup.cluster_id(), config.cluster_id()));
  }
  RestoreOptions options = arguments.restore;
  if (!arguments.state_directory.empty()) options.configured_hosts = ReadConfiguredHosts(arguments.state_directory);
  const RestoredCatalog restored = archiver.Restore(backup, options);
  for (const std::string& note : restored.notes) fmt::print("{}\n", note);
  const Epoch epoch = restored.catalog.GetHeadEpoch();
  fmt::print("{} epoch {} as epoch {} (generation {})\n",
             arguments.restore.is_dry_run ? "Dry run: nothing changed. This would restore" : "Restored", backup.epoch(),
             epoch, GetGeneration(epoch));
  if (arguments.restore.is_dry_run) return;
  fflush(stdout);
  for (const std::string& note : WaitForPublication(config, restored.catalog)) fmt::print("{}\n", note);
}

int RunProgram(int argc, char** argv) {
  CLI::App app("Saves or restores the policy in etcd. See `epochwall backup` and `epochwall restore`.");
  Arguments arguments;
  app.add_option("--config", arguments.config_file, "A controller's configuration file")->required();
  app.add_option("--state-dir", arguments.state_directory, "The cluster directory, for its hosts");
  app.add_option("action", arguments.action)->required()->check(CLI::IsMember({"backup", "restore"}));
  app.add_option("file", arguments.backup_file)->required();
  app.add_option("--min-generation", arguments.restore.min_generation);
  app.add_flag("--other-cluster", arguments.allows_other_cluster);
  app.add_option("--keep-connections", arguments.restore.keeps_connections);
  app.add_flag("--keep-tokens", arguments.restore.keeps_tokens);
  app.add_flag("--accept-loss", arguments.accepts_loss);
  app.add_flag("--dry-run", arguments.restore.is_dry_run);
  app.set_version_flag("--version", EPOCHWALL_VERSION);
  CLI11_PARSE(app, argc, argv);
  std::signal(SIGPIPE, SIG_IGN);
  try {
    RunAction(arguments);
    return 0;
  } catch (const std::exception& error) {
    return static_cast<int>(ReportCommandError(error));
  }
}

}  // namespace
}  // namespace epochwall::backup

int main(int argc, char** argv) { return epochwall::backup::RunProgram(argc, argv); }
