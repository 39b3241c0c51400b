// The subcommands of `epochwall` that call the API. docs/cli.md describes them.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace epochwall::client {

// Creates the `port` command too, to which others may add subcommands.
void RegisterCommands(CLI::App& app);

// Its parts, one for each source file.
void RegisterPolicyCommands(CLI::App& app);
void RegisterRuleCommands(CLI::App& app);
void RegisterHistoryCommands(CLI::App& app);
void RegisterInspectionCommands(CLI::App& app);
void RegisterFlowCommand(CLI::App& app);
void RegisterUsageCommand(CLI::App& app);
void RegisterStatusCommand(CLI::App& app);
void RegisterUpgradeCommands(CLI::App& app);
void RegisterProjectCommands(CLI::App& app);
void RegisterFleetCommands(CLI::App& app);
void RegisterClaimCommands(CLI::App& app);

}  // namespace epochwall::client
