#include "common/command_error.h"

#include <fmt/format.h>

namespace epochwall {

ExitCode ReportCommandError(const std::exception& error) {
  fmt::print(stderr, "epochwall: {}\n", error.what());
  if (const auto* command_error = dynamic_cast<const CommandError*>(&error)) return command_error->exit_code();
  return dynamic_cast<const std::invalid_argument*>(&error) ? ExitCode::kUsage : ExitCode::kFailure;
}

}  // namespace epochwall
