#include "cli/cluster/rotation.h"

#include <fmt/format.h>

#include <thread>

#include "cli/cluster/lifecycle.h"
#include "cli/cluster/node_monitor.h"
#include "cli/cluster/node_process.h"
#include "cli/cluster/provisioning.h"
#include "cli/cluster/tunnel_keys.h"
#include "common/atomic_file.h"
#include "common/command_error.h"
#include "common/tls_context.h"
#include "common/token_files.h"

namespace epochwall::cluster {
namespace {

namespace fs = std::filesystem;

// Lets packets that were signed under the previous step arrive.
constexpr Duration kPacketLifetime = 500ms;
constexpr Duration kMemberExitTimeout = 5s;

fs::path GetNextCaKeyFile(const ClusterDirectory& directory) { return directory.GetSecretsDirectory() / "ca.next.key"; }

// Exists from before the second step until the last has been applied. The keys alone do not show that end.
fs::path GetProgressFile(const ClusterDirectory& directory, Secret secret) {
  return directory.GetSecretsDirectory() / fmt::format("rotation-{}.pending", static_cast<int>(secret));
}

// Its etcd members can then not restart one at a time, and no node can be cut off any further.
bool HasEtcdCertificateExpired(const ClusterDirectory& directory) {
  return std::ranges::any_of(directory.GetNodes(kEtcdRole), [&](const Node* member) {
    return TlsContext(GetTlsFiles(directory, *member)).GetCertificateExpiry() <= WallClock::now();
  });
}

void RequireLastingAuthority(const ClusterDirectory& directory) {
  if (LoadCertificateAuthority(directory).GetExpiry() - WallClock::now() >= kCertificateWarningPeriod) return;
  throw CommandError(ExitCode::kFailure,
                     fmt::format("the certificate authority has less than {} days left, and new certificates "
                                 "would expire with it; run `epochwall rotate ca`",
                                 kCertificateWarningPeriod.count()));
}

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

// An interrupted call may have told a member to stop, and nothing shows that before it has exited.
void WaitForStoppingMembers(const ClusterDirectory& directory) {
  const Instant deadline = BootClock::now() + kMemberExitTimeout;
  for (const Node* member : directory.GetNodes(kEtcdRole)) WaitForExit(*member, deadline - BootClock::now());
}

void ApplyToLocalNodes(const ClusterDirectory& directory, const RotationOptions& options, bool has_expired = false) {
  NodeList nodes = directory.GetNodes();
  std::erase_if(
      nodes, [&](const Node* node) { return !UsesSecret(*node, options.secret) || IsSkipped(options, node->name()); });
  ReloadNodes(nodes, options.timeout);
  if (options.secret == Secret::kTunnelKey) std::this_thread::sleep_for(kPacketLifetime);
  if (options.secret != Secret::kAuthority) return;
  std::erase_if(nodes, [](const Node* node) { return node->role() != kEtcdRole; });
  if (has_expired) StopNodes(nodes);
  // An interrupted restart leaves a member stopped, and then each further restart would take the quorum down.
  StartNodes(nodes, options.timeout);
  WaitForStartedNodes(nodes, NodeCondition::kHealthy, BootClock::now() + options.timeout);
  if (!has_expired) RestartRunningNodes(directory, kEtcdRole, options.timeout);
}

}  // namespace

bool RotateSecret(const ClusterDirectory& operator_directory, const RotationOptions& options) {
  RequireOperatorDirectory(operator_directory);
  for (const std::string& name : options.skipped_nodes) operator_directory.GetNode(name);
  if (options.secret == Secret::kAuthority) RequireNodeOwner(operator_directory.GetLocalNodes());
  if (options.secret == Secret::kCertificates) RequireLastingAuthority(operator_directory);
  const bool is_local = !operator_directory.GetLocalNodes().empty();
  const fs::path progress_file = GetProgressFile(operator_directory, options.secret);
  bool is_complete = fs::exists(progress_file) && !IsInProgress(operator_directory, options.secret);
  if (is_complete || IsInProgress(operator_directory, options.secret)) {  // The last call may have been interrupted.
    ProvisionMachines(operator_directory);
    if (is_local && options.secret == Secret::kAuthority) WaitForStoppingMembers(operator_directory);
    if (is_local) ApplyToLocalNodes(operator_directory, options);
  }
  while (!is_complete) {
    // After the expiry, the first step's state has no working certificate, so the second step follows at once.
    const bool has_expired = options.secret == Secret::kAuthority && HasEtcdCertificateExpired(operator_directory);
    if (!has_expired) {
      RequireCurrentKeys(operator_directory, options);
    } else if (!IsInProgress(operator_directory, options.secret)) {
      WriteNextStep(operator_directory, options.secret);
    }
    if (IsInProgress(operator_directory, options.secret)) WriteFileAtomically(progress_file, "");
    WriteNextStep(operator_directory, options.secret);
    if (is_local) ApplyToLocalNodes(operator_directory, options, has_expired);
    is_complete = !IsInProgress(operator_directory, options.secret);
    if (!is_local) break;
  }
  if (is_complete) fs::remove(progress_file);
  return is_complete;
}

}  // namespace epochwall::cluster
