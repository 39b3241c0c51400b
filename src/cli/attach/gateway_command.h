#pragma once

#include <CLI/CLI.hpp>

namespace epochwall::attach {

// Adds `attach` to the `gateway` command.
void RegisterGatewayCommand(CLI::App& gateway);

}  // namespace epochwall::attach
