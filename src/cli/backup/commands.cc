#include "cli/backup/commands.h"

#include <fmt/format.h>
#include <unistd.h>

#include "cli/cluster/command_options.h"
#include "cli/cluster/node_config.h"
#include "cli/cluster/node_process.h"
#include "common/command_error.h"

namespace epochwall::backup {
namespace {

struct Options : cluster::CommonOptions {
  std::string backup_file;
  uint64_t min_generation = 0;
  bool allows_other_cluster = false;
  std::optional<bool> keeps_connections;
  bool keeps_tokens = false;
  bool is_dry_run = false;
  bool accepts_loss = false;
};

// Only a controller's certificate gives access to etcd.
std::string FindControllerConfig(const cluster::ClusterDirectory& directory, bool needs_relays) {
  for (const cluster::Node* node : directory.GetNodes(kControllerRole)) {
    if (!directory.IsLocalNode(*node)) continue;
    if (needs_relays) cluster::WriteNodeConfigs(directory, {node});  // They may have been replaced since.
    return node->config_file();
  }
  throw CommandError(ExitCode::kUsage, fmt::format("{} holds no controller: run this command on a controller's machine",
                                                   directory.path().string()));
}

[[noreturn]] void ExecuteBackupProgram(const char* action, const Options& options) {
  const std::string program = GetProgramDirectory() / "epochwall-backup";
  const cluster::ClusterDirectory directory = cluster::ClusterDirectory::Open(options.state_directory);
  const std::string config_option =
      "--config=" + FindControllerConfig(directory, std::string_view(action) == "restore");
  const std::string directory_option = "--state-dir=" + directory.path().string();
  const std::string generation_option = fmt::format("--min-generation={}", options.min_generation);
  const std::string cluster_option = fmt::format("--other-cluster={}", options.allows_other_cluster);
  const std::string connections_option =
      options.keeps_connections ? fmt::format("--keep-connections={}", *options.keeps_connections) : "--";
  const std::string tokens_option = fmt::format("--keep-tokens={}", options.keeps_tokens);
  const std::string dry_run_option = fmt::format("--dry-run={}", options.is_dry_run);
  const std::string loss_option = fmt::format("--accept-loss={}", options.accepts_loss);
  const std::string backup_file = std::filesystem::absolute(options.backup_file);
  execl(program.c_str(), program.c_str(), config_option.c_str(), directory_option.c_str(), generation_option.c_str(),
        cluster_option.c_str(), tokens_option.c_str(), dry_run_option.c_str(), loss_option.c_str(),
        connections_option.c_str(), action, backup_file.c_str(), nullptr);
  ThrowSystemError("exec " + program);
}

}  // namespace

void RegisterCommands(CLI::App& app) {
  const auto options = std::make_shared<Options>();

  CLI::App& backup = *app.add_subcommand("backup", "Save the policy, projects and tokens to a file");
  backup.add_option("file", options->backup_file, "The file to write")->required();
  backup.add_flag("--accept-loss", options->accepts_loss, "Save the policy even if etcd has lost acknowledged edits");
  options->AddStateDirectoryOption(backup);
  backup.callback([options] { ExecuteBackupProgram("backup", *options); });

  CLI::App& restore = *app.add_subcommand("restore", "Replace the policy with a backup, under a new generation");
  restore.add_option("file", options->backup_file, "The file to read")->required()->check(CLI::ExistingFile);
  restore.add_option("--min-generation", options->min_generation,
                     "If etcd and the relays were lost: one above the generation that the cluster had reached");
  restore.add_flag("--other-cluster", options->allows_other_cluster, "Accept a backup of another cluster");
  restore.add_flag_callback(
      "--keep-connections", [options] { options->keeps_connections = true; },
      "If a migration may have been lost: keep established connections. First wipe every switch that "
      "was down or cut off while one of its ports migrated");
  restore
      .add_flag_callback(
          "--end-connections", [options] { options->keeps_connections = false; },
          "End every established connection. The default if an acknowledged migration may have been lost")
      ->excludes("--keep-connections");
  restore.add_flag(
      "--keep-tokens", options->keeps_tokens,
      "If a revocation may have been lost: keep the projects' tokens valid, although that revives the revoked ones");
  restore.add_flag("--dry-run", options->is_dry_run, "Change nothing; show what would become of the hosts and ports");
  options->AddStateDirectoryOption(restore);
  restore.callback([options] { ExecuteBackupProgram("restore", *options); });
}

}  // namespace epochwall::backup
