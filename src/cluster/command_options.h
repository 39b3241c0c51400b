// The options that the cluster commands share.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "cluster/cluster_directory.h"
#include "cluster/lifecycle.h"

namespace epochwall::cluster {

struct CommonOptions {
  void AddStateDirectoryOption(CLI::App& command) {
    command.add_option("--state-dir", state_directory, "The cluster directory")
        ->envname("EPOCHWALL_STATE_DIR")
        ->type_name("DIR")
        ->required();
  }
  void AddTimeoutOption(CLI::App& command) {
    command.add_option("--timeout", timeout_seconds, "Seconds to wait for nodes")
        ->check(CLI::Range(0.0, 86400.0))
        ->capture_default_str();
  }
  Duration GetTimeout() const { return FromSeconds(timeout_seconds); }

  std::string state_directory;
  double timeout_seconds = ToSeconds(kDefaultStartTimeout);
};

// Adds `epochwall node` and its subcommands.
void RegisterNodeCommands(CLI::App& app);

}  // namespace epochwall::cluster
