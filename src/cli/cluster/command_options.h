// The options that the cluster commands share.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <string>

#include "cli/cluster/lifecycle.h"

namespace epochwall::cluster {

struct CommonOptions {
  void AddStateDirectoryOption(CLI::App& command) {
    // Not CLI::Option::envname, which also applies to the commands that were not chosen: one that shares this object
    // would overwrite the value from the command line.
    if (const char* const default_directory = getenv("EPOCHWALL_STATE_DIR")) state_directory = default_directory;
    command.add_option("--state-dir", state_directory, "The cluster directory (default: as set by DIR/openrc)")
        ->type_name("DIR")
        ->required(state_directory.empty());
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

}  // namespace epochwall::cluster
