// How a CLI command fails: the `epochwall` program prints the message to stderr and exits with the code.
#pragma once

#include <stdexcept>
#include <string>

namespace epochwall {

enum class ExitCode {
  kSuccess = 0,
  kFailure = 1,      // Refused with no effect, or a check found a problem.
  kUsage = 2,        // Bad arguments or input file.
  kUnavailable = 3,  // No answer: whether a write took effect is unknown.
  kWaitFailed = 4,   // The edit committed, but waiting for its enforcement failed.
};

class CommandError : public std::runtime_error {
 public:
  CommandError(ExitCode exit_code, const std::string& message) : std::runtime_error(message), exit_code_(exit_code) {}

  ExitCode exit_code() const { return exit_code_; }

 private:
  ExitCode exit_code_;
};

// Prints `error` to stderr and returns its exit code. std::invalid_argument means kUsage.
ExitCode ReportCommandError(const std::exception& error);

}  // namespace epochwall
