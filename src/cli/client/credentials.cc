#include "cli/client/credentials.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/url/parse.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "cli/cluster/keystone_credentials.h"
#include "cli/cluster/load_balancer.h"
#include "common/command_error.h"
#include "common/files.h"
#include "control/openstack/session.h"

namespace epochwall::client {
namespace {

std::string GetEnvironment(const char* name) {
  const char* const value = getenv(name);
  return value ? value : "";
}

Endpoint ParseApiUrl(std::string_view text) {
  const auto url = boost::urls::parse_uri(text);
  const auto endpoint = url && url->scheme() == "https" ? Endpoint::Parse(url->encoded_host_and_port()) : std::nullopt;
  if (endpoint) return *endpoint;
  throw CommandError(ExitCode::kUsage, fmt::format("OS_ENDPOINT has '{}'; expected https://IP:PORT", text));
}

// Sets the endpoints and the authority. Returns that cluster's directory, if one is selected.
std::optional<cluster::ClusterDirectory> SelectCluster(const ConnectionOptions& options, Credentials& credentials) {
  std::optional<cluster::ClusterDirectory> directory;
  std::string path = options.state_directory;
  std::vector<std::string> urls;
  if (path.empty()) {
    urls = absl::StrSplit(GetEnvironment("OS_ENDPOINT"), ',', absl::SkipWhitespace());
    credentials.ca_file = GetEnvironment("OS_CACERT");
    path = GetEnvironment("EPOCHWALL_STATE_DIR");
    if (!urls.empty() && !cluster::ClusterDirectory::ContainsCluster(path)) path.clear();
  }
  if (!path.empty()) directory = cluster::ClusterDirectory::Open(path);
  for (std::string& url : urls) {
    absl::StripAsciiWhitespace(&url);
    // This client fails over by itself, so it bypasses the directory's load balancer.
    if (directory && directory->manifest().settings().has_load_balancer() &&
        url == cluster::GetClientUrl(directory->manifest())) {
      continue;
    }
    credentials.endpoints.push_back(ParseApiUrl(url));
  }
  if (directory) {
    // openrc names one controller, and the directory knows the others. A directory of another cluster is not used.
    const std::vector<Endpoint> all = directory->GetApiEndpoints();
    if (!credentials.endpoints.empty() && std::ranges::find(all, credentials.endpoints.front()) == all.end()) {
      directory.reset();
    } else {
      std::ranges::copy_if(all, std::back_inserter(credentials.endpoints), [&](const Endpoint& endpoint) {
        return std::ranges::find(credentials.endpoints, endpoint) == credentials.endpoints.end();
      });
      credentials.ca_file = directory->GetCaFile();
    }
  }
  if (credentials.endpoints.empty() || credentials.ca_file.empty()) {
    throw CommandError(ExitCode::kUsage,
                       "no cluster is selected: run `source DIR/openrc`, pass --state-dir DIR, or set OS_ENDPOINT, "
                       "OS_CACERT and OS_TOKEN");
  }
  return directory;
}

// Only if neither a token nor a cluster directory is selected.
std::optional<proto::KeystoneCredentials> FindKeystoneCredentials(const ConnectionOptions& options) {
  if (!options.state_directory.empty() || !options.token_file.empty() || getenv("OS_TOKEN") ||
      !GetEnvironment("EPOCHWALL_STATE_DIR").empty()) {
    return std::nullopt;
  }
  return cluster::FindEnvironmentCredentials();
}

Credentials LogInToKeystone(const proto::KeystoneCredentials& keystone) {
  Credentials credentials{.ca_file = keystone.cacert().empty() ? GetEnvironment("OS_CACERT") : keystone.cacert()};
  if (credentials.ca_file.empty())
    throw CommandError(ExitCode::kUsage, "cacert or OS_CACERT must name a file that includes the cluster's ca.pem");
  try {
    credentials.session = std::make_shared<openstack::Session>(keystone);
    const auto login = credentials.session->GetLogin();
    credentials.token = login->token;
    const std::string urls = getenv("OS_ENDPOINT") ? GetEnvironment("OS_ENDPOINT") : login->GetEndpoint("network");
    for (const absl::string_view url : absl::StrSplit(urls, ','))
      credentials.endpoints.push_back(ParseApiUrl(std::string(absl::StripAsciiWhitespace(url))));
  } catch (const openstack::ServiceError& error) {
    throw CommandError(ExitCode::kUsage, error.what());
  }
  return credentials;
}

}  // namespace

std::optional<cluster::ClusterDirectory> FindClusterDirectory(const ConnectionOptions& options) {
  if (FindKeystoneCredentials(options)) return std::nullopt;
  Credentials credentials;
  return SelectCluster(options, credentials);
}

Credentials LoadCredentials(const ConnectionOptions& options) {
  if (const auto keystone = FindKeystoneCredentials(options)) return LogInToKeystone(*keystone);
  Credentials credentials;
  const std::optional<cluster::ClusterDirectory> directory = SelectCluster(options, credentials);
  // An OS_TOKEN that is set but empty must not fall back to the operator's token.
  if (!options.token_file.empty()) {
    credentials.token = ReadTextFile(options.token_file);
  } else if (getenv("OS_TOKEN") || !directory) {
    credentials.token = GetEnvironment("OS_TOKEN");
  } else {
    credentials.token = directory->ReadAdminToken();
  }
  absl::StripAsciiWhitespace(&credentials.token);
  if (credentials.token.empty() || !std::ranges::all_of(credentials.token, absl::ascii_isgraph)) {
    throw CommandError(ExitCode::kUsage, "OS_TOKEN or --token-file must hold one token; it is empty or has other text");
  }
  return credentials;
}

std::vector<Credentials> LoadSwitchCredentials(const ConnectionOptions& options) {
  if (!options.token_file.empty() || getenv("OS_TOKEN") || FindKeystoneCredentials(options)) return {};
  Credentials credentials;
  const std::optional<cluster::ClusterDirectory> directory = SelectCluster(options, credentials);
  if (!directory || std::filesystem::exists(directory->GetAdminTokenFile())) return {};
  std::vector<Credentials> identities;
  for (const cluster::Node* node : directory->GetLocalNodes()) {
    credentials.identity_file = directory->GetIdentityFile(*node);
    if (node->role() == kSwitchRole) identities.push_back(credentials);
  }
  return identities;
}

void ConnectionOptions::AddTo(CLI::App& command) {
  const auto add_option = [&](const std::string& name, auto& variable, const std::string& description) {
    return command.add_option(name, variable, description)->group("Connection");
  };
  const CLI::Validator not_empty([](const std::string& text) { return text.empty() ? "is empty" : ""; }, "");
  add_option("--state-dir", state_directory, "The cluster directory (default: as set by DIR/openrc)")->type_name("DIR");
  add_option("--token-file", token_file, "Read the token here (default: OS_TOKEN, or the directory's operator token)")
      ->type_name("FILE")
      ->check(not_empty);
  add_option("--project", project, "As the operator, act for this project")->type_name("NAME|ID")->check(not_empty);
  add_option("--timeout", timeout_seconds, "Seconds to keep trying the controllers")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 86400.0).description(""))
      ->capture_default_str();
}

}  // namespace epochwall::client
