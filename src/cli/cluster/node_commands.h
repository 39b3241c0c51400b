// `epochwall node` and its subcommands.
#pragma once

#include <CLI/CLI.hpp>

namespace epochwall::cluster {

void RegisterNodeCommands(CLI::App& app);

}  // namespace epochwall::cluster
