#include "cli/backup/commands.h"

#include <fmt/format.h>
#include <unistd.h>

#include "cli/cluster/command_options.h"
#include "cli/cluster/node_monitor.h"
#include "cli/cluster/node_process.h"
#include "common/command_error.h"
#include "common/ids.h"
#include "common/metrics.h"

namespace epochwall::backup {
namespace {

struct Options : cluster::CommonOptions {
  std::string backup_file;
  uint64_t min_generation = 0;
  bool allows_other_cluster = false;
};

// Only a controller's certificate gives access to etcd.
std::string FindControllerConfig(const cluster::ClusterDirectory& directory) {
  for (const cluster::Node* node : directory.GetNodes(kControllerRole)) {
    if (directory.IsLocalNode(*node)) return node->config_file();
  }
  throw CommandError(ExitCode::kUsage, fmt::format("{} holds no controller: run this command on a controller's machine",
                                                   directory.path().string()));
}

// If etcd was lost or rolled back, only the relays know which generations have been used. Returns 0 if none answers.
uint64_t FetchUnusedGeneration(const cluster::ClusterDirectory& directory) {
  uint64_t generation = 0;
  for (const HttpResponse& response : cluster::FetchMetrics(directory.GetNodes(kRelayRole))) {
    if (const std::optional<double> epoch = FindMetricValue(response.body, "relay_head_epoch")) {
      generation = std::max(generation, GetGeneration(static_cast<Epoch>(*epoch)) + 1);
    }
  }
  return generation;
}

[[noreturn]] void ExecuteBackupProgram(const char* action, const Options& options) {
  const std::string program = cluster::GetProgramDirectory() / "epochwall-backup";
  const std::string config_option =
      "--config=" + FindControllerConfig(cluster::ClusterDirectory::Open(options.state_directory));
  const std::string generation_option = fmt::format("--min-generation={}", options.min_generation);
  const std::string cluster_option = fmt::format("--other-cluster={}", options.allows_other_cluster);
  const std::string backup_file = std::filesystem::absolute(options.backup_file);
  execl(program.c_str(), program.c_str(), config_option.c_str(), generation_option.c_str(), cluster_option.c_str(),
        action, backup_file.c_str(), nullptr);
  ThrowSystemError("exec " + program);
}

}  // namespace

void RegisterCommands(CLI::App& app) {
  const auto options = std::make_shared<Options>();

  CLI::App& backup = *app.add_subcommand("backup", "Save the policy, projects and tokens to a file");
  backup.add_option("file", options->backup_file, "The file to write")->required();
  options->AddStateDirectoryOption(backup);
  backup.callback([options] { ExecuteBackupProgram("backup", *options); });

  CLI::App& restore = *app.add_subcommand("restore", "Replace the policy with a backup, under a new generation");
  restore.add_option("file", options->backup_file, "The file to read")->required()->check(CLI::ExistingFile);
  restore.add_option("--min-generation", options->min_generation,
                     "If etcd and the relays were lost: one above the generation that the cluster had reached");
  restore.add_flag("--other-cluster", options->allows_other_cluster, "Accept a backup of another cluster");
  options->AddStateDirectoryOption(restore);
  restore.callback([options] {
    const auto directory = cluster::ClusterDirectory::Open(options->state_directory);
    options->min_generation = std::max(options->min_generation, FetchUnusedGeneration(directory));
    ExecuteBackupProgram("restore", *options);
  });
}

}  // namespace epochwall::backup
