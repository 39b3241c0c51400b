// Selects the cluster and the token, from the options, the environment and the cluster directory.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/cluster/cluster_directory.h"
#include "common/ip_address.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace epochwall::openstack {
class Session;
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
  std::string identity_file;                    // A client certificate and its key, in place of `token`.
  std::shared_ptr<openstack::Session> session;  // Renews `token`, if that is from a login at Keystone.
};

// These throw CommandError with ExitCode::kUsage.
std::optional<cluster::ClusterDirectory> FindClusterDirectory(const ConnectionOptions& options);
Credentials LoadCredentials(const ConnectionOptions& options);
// The identities of the switches that run from the selected directory. Empty if a token is available.
std::vector<Credentials> LoadSwitchCredentials(const ConnectionOptions& options);

}  // namespace epochwall::client
