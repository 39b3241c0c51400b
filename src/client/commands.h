// The subcommands of `epochwall` that call the API. docs/cli.md describes them.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace epochwall::client {

// Creates the `port` command too, to which others may add subcommands.
void RegisterCommands(CLI::App& app);

}  // namespace epochwall::client
