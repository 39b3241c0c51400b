#include "cli/cluster/rotation.h"

#include <thread>

#include "cli/cluster/lifecycle.h"
#include "cli/cluster/provisioning.h"
#include "cli/cluster/tunnel_keys.h"
#include "common/atomic_file.h"

namespace epochwall::cluster {
namespace {

namespace fs = std::filesystem;

// Lets packets that were signed under the previous step arrive.
constexpr Duration kPacketLifetime = 500ms;

fs::path GetNextCaKeyFile(const ClusterDirectory& directory) { return directory.GetSecretsDirectory() / "ca.next.key"; }

std::vector<packet::TunnelKey> ReadTunnelKeys(const ClusterDirectory& directory) {
  return packet::ParseTunnelKeys(ReadTextFile(directory.GetTunnelKeyFile()), directory.GetTunnelKeyFile());
}

bool IsInProgress(const ClusterDirectory& directory, RotatedSecret secret) {
  switch (secret) {
    case RotatedSecret::kCertificates:
      return false;
    case RotatedSecret::kAuthority:
      return ReadFile(directory.GetCaFile()) != LoadCertificateAuthority(directory).FormatCertificate();
    case RotatedSecret::kTunnelKey:
      return ReadTunnelKeys(directory).size() > 1;
  }
  return false;
}

void AdvanceAuthority(const ClusterDirectory& directory, const CertificateAuthority& authority) {
  const fs::path next_key_file = GetNextCaKeyFile(directory);
  if (!IsInProgress(directory, RotatedSecret::kAuthority)) {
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

void WriteNextStep(const ClusterDirectory& directory, RotatedSecret secret) {
  const CertificateAuthority authority = LoadCertificateAuthority(directory);
  switch (secret) {
    case RotatedSecret::kCertificates:
      ReissueIdentities(directory, authority);
      break;
    case RotatedSecret::kAuthority:
      AdvanceAuthority(directory, authority);
      break;
    case RotatedSecret::kTunnelKey:
      WriteFileAtomically(directory.GetTunnelKeyFile(),
                          packet::FormatTunnelKeys(AdvanceTunnelKeys(ReadTunnelKeys(directory))));
      break;
  }
  ProvisionMachines(directory);
}

void ApplyToLocalNodes(const ClusterDirectory& directory, RotatedSecret secret, Duration timeout) {
  if (secret == RotatedSecret::kTunnelKey) {
    ReloadNodes(directory.GetNodes(kSwitchRole), timeout);
    std::this_thread::sleep_for(kPacketLifetime);
    return;
  }
  ReloadNodes(directory.GetNodes(), timeout);
  if (secret == RotatedSecret::kAuthority) RestartRunningEtcdMembers(directory, timeout);
}

}  // namespace

bool RotateSecret(const ClusterDirectory& operator_directory, RotatedSecret secret, Duration timeout) {
  if (operator_directory.GetLocalNodes().empty()) {
    WriteNextStep(operator_directory, secret);
    return !IsInProgress(operator_directory, secret);
  }
  RequireOperatorDirectory(operator_directory);
  if (IsInProgress(operator_directory, secret)) ApplyToLocalNodes(operator_directory, secret, timeout);
  do {
    WriteNextStep(operator_directory, secret);
    ApplyToLocalNodes(operator_directory, secret, timeout);
  } while (IsInProgress(operator_directory, secret));
  return true;
}

}  // namespace epochwall::cluster
