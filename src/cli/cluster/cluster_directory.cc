#include "cli/cluster/cluster_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "common/atomic_file.h"
#include "common/command_error.h"
#include "common/token_files.h"

namespace epochwall::cluster {
namespace {

namespace fs = std::filesystem;

constexpr char kManifestFileName[] = "cluster.json";
constexpr char kMachineSettingsFileName[] = "machine-settings.json";

void RequireCluster(const fs::path& path) {
  if (!ClusterDirectory::ContainsCluster(path)) {
    throw CommandError(ExitCode::kUsage, fmt::format("{} holds no cluster ({} is missing); `epochwall up --state-dir "
                                                     "DIR --hosts N` creates one",
                                                     path.string(), kManifestFileName));
  }
}

proto::ClusterSettings ReadMachineSettings(const fs::path& path) {
  proto::ClusterSettings settings;
  if (fs::exists(path / kMachineSettingsFileName)) ReadJsonFile(path / kMachineSettingsFileName, settings);
  return settings;
}

}  // namespace

void RequireNodeOwner(const NodeList& nodes) {
  for (const Node* node : nodes) {
    struct stat status{};
    if (stat(node->state_dir().c_str(), &status) != 0 || status.st_uid == geteuid()) continue;
    throw CommandError(ExitCode::kFailure,
                       fmt::format("{} belongs to user {}, who owns {}; run this command as that user", node->name(),
                                   status.st_uid, node->state_dir()));
  }
}

bool IsControlPlaneNode(const Node& node) { return !RunsSwitch(node) && node.role() != kHostRole; }

bool ClusterDirectory::ContainsCluster(const fs::path& path) { return fs::exists(path / kManifestFileName); }

ClusterDirectory ClusterDirectory::Open(const fs::path& path) {
  RequireCluster(path);
  proto::ClusterManifest manifest;
  ReadJsonFile(path / kManifestFileName, manifest);
  if (manifest.format_version() != kManifestFormatVersion) {
    throw CommandError(ExitCode::kUsage,
                       fmt::format("{}: format_version is {}, expected {}", (path / kManifestFileName).string(),
                                   manifest.format_version(), kManifestFormatVersion));
  }
  manifest.mutable_settings()->MergeFrom(ReadMachineSettings(path));
  return {path, std::move(manifest)};
}

FileDescriptor ClusterDirectory::Lock(const fs::path& path) {
  if (!fs::is_directory(path)) RequireCluster(path);
  FileDescriptor lock = OpenFile(path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (flock(lock.get(), LOCK_EX) != 0) ThrowSystemError("lock " + path.string());
  return lock;
}

ClusterDirectory::ClusterDirectory(const fs::path& path, proto::ClusterManifest manifest)
    : path_(fs::weakly_canonical(fs::absolute(path))), manifest_(std::move(manifest)) {
  manifest_.set_format_version(kManifestFormatVersion);
  manifest_.set_ca_file(GetCaFile());
  manifest_.set_admin_token_file(GetAdminTokenFile());
  manifest_.set_operator_identity_file(GetOperatorIdentityFile());
  manifest_.clear_api_urls();
  for (Node& node : *manifest_.mutable_nodes()) {
    if (node.role() == kControllerRole) manifest_.add_api_urls("https://" + node.service_address());
    const auto select_if_local = [&](const fs::path& file) { return IsLocalNode(node) ? file.string() : ""; };
    node.set_pid_file(select_if_local(GetRunDirectory() / (node.name() + ".pid")));
    node.set_log_file(select_if_local(path_ / "logs" / (node.name() + ".log")));
    node.set_config_file(select_if_local(GetNodeDirectory(node) / "config.json"));
    node.set_state_dir(select_if_local(GetStateDirectory() / node.name()));
  }
}

void ClusterDirectory::WriteManifest() const {
  WriteFileAtomically(path_ / kManifestFileName, FormatJson(manifest_), 0644);
}

void ClusterDirectory::SaveMachineSettings(const proto::ClusterSettings& changes) const {
  if (changes.ByteSizeLong() == 0) return;
  proto::ClusterSettings settings = ReadMachineSettings(path_);
  settings.MergeFrom(changes);
  WriteFileAtomically(path_ / kMachineSettingsFileName, FormatJson(settings), 0644);
}

const Node& ClusterDirectory::GetNode(std::string_view name) const {
  const auto node = std::ranges::find(manifest_.nodes(), name, &Node::name);
  if (node == manifest_.nodes().end()) {
    throw CommandError(ExitCode::kUsage,
                       fmt::format("{} lists no node named '{}'", (path_ / kManifestFileName).string(), name));
  }
  return *node;
}

NodeList ClusterDirectory::GetNodes() const {
  return {manifest_.nodes().pointer_begin(), manifest_.nodes().pointer_end()};
}

NodeList ClusterDirectory::GetNodes(std::string_view role) const {
  NodeList nodes = GetNodes();
  std::erase_if(nodes, [&](const Node* node) { return node->role() != role; });
  return nodes;
}

NodeList ClusterDirectory::GetSwitchesAndGateways() const {
  NodeList nodes = GetNodes();
  std::erase_if(nodes, [](const Node* node) { return !RunsSwitch(*node); });
  return nodes;
}

NodeList ClusterDirectory::GetLocalNodes() const {
  NodeList nodes = GetNodes();
  std::erase_if(nodes, [&](const Node* node) { return !IsLocalNode(*node); });
  return nodes;
}

bool ClusterDirectory::IsOperatorDirectory() const { return fs::exists(GetOperatorIdentityFile()); }

std::vector<Endpoint> ClusterDirectory::GetApiEndpoints() const {
  std::vector<Endpoint> endpoints;
  for (const Node* controller : GetNodes(kControllerRole)) {
    endpoints.push_back(Endpoint::ParseField("service_address", controller->service_address()));
  }
  return endpoints;
}

std::string ClusterDirectory::ReadAdminToken() const { return ReadOperatorToken(GetAdminTokenFile()); }

proto::TlsFiles ClusterDirectory::GetOperatorTlsFiles() const {
  proto::TlsFiles files;
  files.set_ca_file(GetCaFile());
  files.set_certificate_file(GetOperatorIdentityFile());
  files.set_key_file(GetOperatorIdentityFile());
  return files;
}

}  // namespace epochwall::cluster
