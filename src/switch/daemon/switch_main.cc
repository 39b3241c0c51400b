#include "switch/daemon/switch_main.h"

#include <sys/prctl.h>

#include <CLI/CLI.hpp>

#include "common/daemon.h"
#include "common/logging.h"
#include "common/process.h"
#include "switch/daemon/huge_pages.h"
#include "switch/daemon/switch_daemon.h"

namespace epochwall::vswitch {

int RunSwitchMain(int argc, char** argv, Extension::Factory make_extension) {
  prctl(PR_SET_NAME, program_invocation_short_name);  // After ExecuteOwnProgram it is "exe".
  AlignHeap();
  SwitchDaemon::Arguments arguments{.make_extension = std::move(make_extension)};
  const auto add_options = [&](CLI::App& application) {
    application.get_option("--config")->each([&](const std::string& path) { arguments.config_file = path; });
    CLI::Option* take_over =
        application.add_flag("--take-over", arguments.takes_over, "Replace the running switch without losing a packet");
    application.add_option("--pid-file", arguments.pid_file, "Write this file after taking over")->needs(take_over);
  };
  int exit_code = 0;
  const auto run = [&](Daemon& daemon) {
    try {
      std::make_unique<SwitchDaemon>(daemon, arguments)->Run();  // The stack has no huge page.
    } catch (const HandoverUnavailable& error) {
      spdlog::warn("cannot take over: {}", error.what());
      exit_code = kHandoverUnavailableExitCode;
    }
  };
  const int daemon_exit_code =
      RunDaemonMain(argc, argv, "Epochwall's switch: the overlay and the firewall of one host.", run, add_options);
  return daemon_exit_code != 0 ? daemon_exit_code : exit_code;
}

}  // namespace epochwall::vswitch
