// Selects the cluster and the token, from the options, the environment and the cluster directory.
#pragma once

#include <string>
#include <vector>

#include "common/ip_address.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace epochwall::client {

struct ConnectionOptions {
  void AddTo(CLI::App& command);

  std::string state_directory;
  std::string token_file;
  std::string project;
  double timeout_seconds = 30;
};

struct Credentials {
  std::vector<Endpoint> endpoints;
  std::string ca_file;
  std::string token;
};

// Throws CommandError with ExitCode::kUsage.
Credentials LoadCredentials(const ConnectionOptions& options);

}  // namespace epochwall::client
