#include "cli/cluster/rotation.h"

#include <fmt/format.h>

#include <thread>

#include "cli/cluster/lifecycle.h"
#include "cli/cluster/node_monitor.h"
#include "cli/cluster/provisioning.h"
#include "cli/cluster/tunnel_keys.h"
#include "common/atomic_file.h"
#include "common/command_error.h"
#include "common/token_files.h"

namespace epochwall::cluster {
namespace {

namespace fs = std::filesystem;

// Lets packets that were signed under the previous step arrive.
constexpr Duration kPacketLifetime = 500ms;

fs::path GetNextCaKeyFile(const ClusterDirectory& directory) { return directory.GetSecretsDirectory() / "ca.next.key"; }

bool IsInProgress(const ClusterDirectory& directory, Secret secret) {
  switch (secret) {
    case Secret::kCertificates:
      return false;
    case Secret::kAuthority:
      return ReadFile(directory.GetCaFile()) != LoadCertificateAuthority(directory).FormatCertificate();
    case Secret::kTunnelKey:
      return ReadTunnelKeys(directory.GetTunnelKeyFile()).size() > 1;
    case Secret::kOperatorToken:
      return !ReadAcceptedTokens(directory.GetAdminTokenFile()).empty();
  }
  return false;
}

void AdvanceAuthority(const ClusterDirectory& directory, const CertificateAuthority& authority) {
  const fs::path next_key_file = GetNextCaKeyFile(directory);
  if (!IsInProgress(directory, Secret::kAuthority)) {
    const std::string identity = CertificateAuthority::GenerateIdentity(directory.manifest().cluster_id());
    WriteFileAtomically(next_key_file, identity);
    WriteFileAtomically(directory.GetCaFile(),
                        authority.FormatCertificate() + CertificateAuthority(identity).FormatCertificate(), 0644);
  } else if (fs::exists(next_key_file)) {
    ReissueIdentities(directory, CertificateAuthority(ReadFile(next_key_file)));
    fs::rename(next_key_file, directory.GetCaKeyFile());
  } else {
    WriteFileAtomically(directory.GetCaFile(), authority.FormatCertificate(), 0644);
  }
}

void AdvanceOperatorToken(const ClusterDirectory& directory) {
  const fs::path next_file = directory.GetSecretsDirectory() / "admin.next.token";
  const fs::path accepted_file = GetAcceptedTokensFile(directory.GetAdminTokenFile());
  if (!IsInProgress(directory, Secret::kOperatorToken)) {
    const std::string next_token = GenerateOperatorToken();
    WriteFileAtomically(next_file, next_token + "\n");
    WriteFileAtomically(accepted_file, fmt::format("{}\n{}\n", directory.ReadAdminToken(), next_token));
  } else if (fs::exists(next_file)) {
    fs::rename(next_file, directory.GetAdminTokenFile());
  } else {
    WriteFileAtomically(accepted_file, "");  // Not removed, since copying a directory removes nothing.
  }
}

void WriteNextStep(const ClusterDirectory& directory, Secret secret) {
  const CertificateAuthority authority = LoadCertificateAuthority(directory);
  switch (secret) {
    case Secret::kCertificates:
      ReissueIdentities(directory, authority);
      break;
    case Secret::kAuthority:
      AdvanceAuthority(directory, authority);
      break;
    case Secret::kTunnelKey:
      WriteFileAtomically(directory.GetTunnelKeyFile(),
                          packet::FormatTunnelKeys(AdvanceTunnelKeys(ReadTunnelKeys(directory.GetTunnelKeyFile()))));
      break;
    case Secret::kOperatorToken:
      AdvanceOperatorToken(directory);
      break;
  }
  ProvisionMachines(directory);
}

bool IsSkipped(const RotationOptions& options, const std::string& node_name) {
  return std::ranges::count(options.skipped_nodes, node_name) > 0;
}

void RequireCurrentKeys(const ClusterDirectory& directory, const RotationOptions& options) {
  if (options.secret == Secret::kCertificates) return;  // Its one step cuts no node off, and repairs an expired fleet.
  std::vector<Secret> secrets = {options.secret};
  // The last step withdraws the authority of the old certificates.
  if (options.secret == Secret::kAuthority) secrets.push_back(Secret::kCertificates);
  std::string lines;
  for (const KeyProblem& problem : SurveyKeys(directory, secrets, kMonitoringTimeout)) {
    if (!IsSkipped(options, problem.node_name)) lines += fmt::format("  {}: {}\n", problem.node_name, problem.message);
  }
  if (lines.empty()) return;
  throw CommandError(
      ExitCode::kUnavailable,
      fmt::format("the rotation cannot {} until every node has the current keys:\n{}Repair these nodes and "
                  "run the command again, or pass --skip-node NAME for one that may be cut off.",
                  IsInProgress(directory, options.secret) ? "continue" : "start", lines));
}

void ApplyToLocalNodes(const ClusterDirectory& directory, const RotationOptions& options) {
  NodeList nodes = directory.GetNodes();
  std::erase_if(
      nodes, [&](const Node* node) { return !UsesSecret(*node, options.secret) || IsSkipped(options, node->name()); });
  ReloadNodes(nodes, options.timeout);
  if (options.secret == Secret::kTunnelKey) std::this_thread::sleep_for(kPacketLifetime);
  if (options.secret == Secret::kAuthority) RestartRunningEtcdMembers(directory, options.timeout);
}

}  // namespace

bool RotateSecret(const ClusterDirectory& operator_directory, const RotationOptions& options) {
  RequireOperatorDirectory(operator_directory);
  for (const std::string& name : options.skipped_nodes) operator_directory.GetNode(name);
  const bool is_local = !operator_directory.GetLocalNodes().empty();
  if (IsInProgress(operator_directory, options.secret)) {  // The last call may have been interrupted.
    ProvisionMachines(operator_directory);
    if (is_local) ApplyToLocalNodes(operator_directory, options);
  }
  do {
    RequireCurrentKeys(operator_directory, options);
    WriteNextStep(operator_directory, options.secret);
    if (is_local) ApplyToLocalNodes(operator_directory, options);
  } while (is_local && IsInProgress(operator_directory, options.secret));
  return !IsInProgress(operator_directory, options.secret);
}

}  // namespace epochwall::cluster
