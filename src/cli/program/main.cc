// The `epochwall` command. Each component registers its own subcommands.
#include <CLI/CLI.hpp>

#include "bench/runner/commands.h"
#include "cli/attach/commands.h"
#include "cli/backup/commands.h"
#include "cli/client/commands.h"
#include "cli/cluster/commands.h"
#include "cli/program/decimal_options.h"
#include "common/command_error.h"
#include "common/daemon.h"

namespace epochwall {
namespace {

constexpr char kExitCodeHelp[] =
    "Exit codes: 0 success; 1 refused, or a check found a problem; 2 bad arguments or input file;\n"
    "3 unknown or partial effect; 4 committed, but not enforced in time.";

ExitCode RunCommand(int argc, char** argv) {
  ReserveDescriptors(kServerDescriptorCount);
  CLI::App app("Epochwall: an overlay network whose stateful firewall changes rules under live traffic.", "epochwall");
  app.set_version_flag("--version", "epochwall " EPOCHWALL_VERSION);
  app.require_subcommand(1);
  app.footer(kExitCodeHelp);
  cluster::RegisterCommands(app);
  backup::RegisterCommands(app);
  client::RegisterCommands(app);
  attach::RegisterCommands(app);
  bench::RegisterCommands(app);
  RequireDecimalIntegers(app);
  try {
    app.parse(argc, argv);
    return ExitCode::kSuccess;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitCode::kSuccess : ExitCode::kUsage;
  } catch (const std::exception& error) {
    return ReportCommandError(error);
  }
}

// Lost output is no success, and no refusal either: a write may have committed before it.
ExitCode CheckOutput(ExitCode exit_code) {
  if (fflush(stdout) == 0 && ferror(stdout) == 0) return exit_code;
  return ReportCommandError(
      CommandError(ExitCode::kUnavailable, "cannot write to standard output; the command may have taken effect"));
}

}  // namespace
}  // namespace epochwall

int main(int argc, char** argv) { return static_cast<int>(epochwall::CheckOutput(epochwall::RunCommand(argc, argv))); }
