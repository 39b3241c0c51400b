#include "cli/cluster/provisioning.h"

#include <fmt/format.h>

#include <map>

#include "absl/strings/escaping.h"
#include "cli/cluster/issued_serials.h"
#include "cli/cluster/load_balancer.h"
#include "cli/cluster/node_config.h"
#include "cli/cluster/parallel_for.h"
#include "cli/cluster/removed_nodes.h"
#include "cli/cluster/tunnel_keys.h"
#include "common/atomic_file.h"
#include "common/command_error.h"
#include "common/config_file.h"
#include "common/crypto.h"
#include "common/token_files.h"
#include "control/etcd/certificate_names.h"

namespace epochwall::cluster {
namespace {

namespace fs = std::filesystem;

std::string GenerateHexString(size_t byte_count) { return absl::BytesToHexString(GenerateRandomBytes(byte_count)); }

CertificateSubject GetSubject(const Node& node, const proto::ClusterSettings& settings,
                              const RemovedNodes& removed_nodes) {
  CertificateSubject subject{node.name(),
                             RunsSwitch(node) ? kSwitchRole : node.role(),
                             {"IP:" + node.address()},
                             removed_nodes.GetInstanceId(node)};
  if (node.role() == kEtcdRole) subject.alternative_names.push_back(fmt::format("DNS:{}", etcd::kPeerCertificateName));
  if (node.role() == kEtcdRole || node.role() == kControllerRole) {
    subject.alternative_names.push_back(fmt::format("DNS:{}", etcd::kClientCertificateName));
  }
  if (node.role() == kControllerRole && settings.has_load_balancer()) {
    subject.alternative_names.push_back(ParseLoadBalancerName(settings.load_balancer()));
  }
  return subject;
}

// Each machine knows the control plane and its own nodes.
std::vector<ClusterDirectory> ListMachineDirectories(const ClusterDirectory& operator_directory) {
  proto::ClusterManifest common;
  common.set_cluster_id(operator_directory.manifest().cluster_id());
  *common.mutable_settings() = operator_directory.manifest().settings();
  for (const Node* node : operator_directory.GetNodes()) {
    if (IsControlPlaneNode(*node)) *common.add_nodes() = *node;
  }
  std::map<std::string, proto::ClusterManifest> manifests;
  for (const Node* node : operator_directory.GetNodes()) {
    if (operator_directory.IsLocalNode(*node)) continue;
    proto::ClusterManifest& manifest = manifests.try_emplace(node->machine(), common).first->second;
    manifest.set_local_machine(node->machine());
    if (!IsControlPlaneNode(*node)) *manifest.add_nodes() = *node;
  }
  std::vector<ClusterDirectory> directories = {operator_directory};
  for (auto& [machine, manifest] : manifests) {
    directories.emplace_back(GetMachinePath(operator_directory, machine), std::move(manifest));
  }
  return directories;
}

void IssueIdentities(const std::vector<ClusterDirectory>& machines, const CertificateAuthority& authority,
                     bool replace_existing) {
  std::vector<std::pair<const Node*, fs::path>> requests;
  for (const ClusterDirectory& machine : machines) {
    for (const Node* node : machine.GetLocalNodes()) {
      const fs::path file = machine.GetIdentityFile(*node);
      if (replace_existing || !fs::exists(file) || fs::is_empty(file)) requests.emplace_back(node, file);
    }
  }
  const proto::ClusterSettings& settings = machines.front().manifest().settings();
  const RemovedNodes removed_nodes(machines.front());
  ParallelFor(requests, [&](const auto& request) {
    const auto& [node, file] = request;
    CreateOwnerOnlyDirectory(file.parent_path());
    // A new identity that a power loss empties is issued again. A replaced one must not revert after its CA is gone.
    WriteFileAtomically(file, authority.IssueIdentity(GetSubject(*node, settings, removed_nodes)), 0600,
                        /*sync=*/replace_existing);
  });
}

void IssueOperatorIdentity(const ClusterDirectory& directory, const CertificateAuthority& authority) {
  WriteFileAtomically(directory.GetOperatorIdentityFile(), authority.IssueIdentity({kOperatorRole, kOperatorRole, {}}));
}

bool HasLocalRole(const ClusterDirectory& machine, std::string_view role) {
  return std::ranges::any_of(machine.GetLocalNodes(), [&](const Node* node) { return node->role() == role; });
}

bool HasLocalSwitch(const ClusterDirectory& machine) {
  return HasLocalRole(machine, kSwitchRole) || HasLocalRole(machine, kGatewayRole);
}

void WriteMachineDirectory(const ClusterDirectory& source, const ClusterDirectory& machine) {
  CreateOwnerOnlyDirectory(machine.GetSecretsDirectory());
  WriteFileAtomically(machine.GetCaFile(), ReadFile(source.GetCaFile()), 0644);
  if (HasLocalRole(machine, kControllerRole)) {
    if (const fs::path file = GetAcceptedTokensFile(source.GetAdminTokenFile()); fs::exists(file)) {
      WriteFileAtomically(GetAcceptedTokensFile(machine.GetAdminTokenFile()), ReadFile(file));
    }
    WriteFileAtomically(machine.GetAdminTokenFile(), ReadFile(source.GetAdminTokenFile()));
    if (fs::exists(source.GetKeystoneFile()))
      WriteFileAtomically(machine.GetKeystoneFile(), ReadFile(source.GetKeystoneFile()));
    proto::ClusterManifest switches;
    for (const Node* node : source.GetSwitchesAndGateways()) *switches.add_nodes() = *node;
    WriteFileAtomically(machine.GetSwitchListFile(), FormatJson(switches), 0644);
  }
  if (HasLocalSwitch(machine)) WriteFileAtomically(machine.GetTunnelKeyFile(), ReadFile(source.GetTunnelKeyFile()));
  RemoveUnusedSecrets(machine);
  machine.WriteManifest();
}

}  // namespace

std::string GenerateOperatorToken() { return GenerateHexString(32); }

void RequireUnusedDirectory(const fs::path& path) {
  fs::create_directories(path);
  for (const char* name :
       {"cluster.json", "ca.pem", "openrc", "clouds.yaml", "secrets", "nodes", "machines", "run", "state"}) {
    if (!fs::exists(fs::symlink_status(path / name))) continue;
    throw CommandError(ExitCode::kUsage, fmt::format("{} already exists; use another directory for a new cluster",
                                                     (path / name).string()));
  }
}

ClusterDirectory CreateDeployment(const fs::path& path, proto::ClusterManifest manifest) {
  manifest.set_cluster_id(GenerateHexString(16));
  ClusterDirectory directory(path, std::move(manifest));
  CreateOwnerOnlyDirectory(directory.GetSecretsDirectory());
  WriteFileAtomically(directory.GetCaKeyFile(),
                      CertificateAuthority::GenerateIdentity(directory.manifest().cluster_id()));
  const CertificateAuthority authority = LoadCertificateAuthority(directory);
  WriteFileAtomically(directory.GetCaFile(), authority.FormatCertificate(), 0644);
  IssueOperatorIdentity(directory, authority);
  WriteFileAtomically(directory.GetAdminTokenFile(), GenerateOperatorToken() + "\n");
  WriteFileAtomically(directory.GetTunnelKeyFile(), packet::FormatTunnelKeys({GenerateTunnelKey(0)}));
  for (const ClusterDirectory& machine : ListMachineDirectories(directory)) {
    for (const Node* member : machine.GetNodes(kEtcdRole)) {
      if (!machine.IsLocalNode(*member)) continue;
      CreateOwnerOnlyDirectory(machine.GetNodeDirectory(*member));
      WriteFileAtomically(machine.GetBootstrapMarkerFile(*member), "");
    }
  }
  ProvisionMachines(directory);
  return directory;
}

void ProvisionMachines(const ClusterDirectory& operator_directory) {
  const std::vector<ClusterDirectory> machines = ListMachineDirectories(operator_directory);
  IssueIdentities(machines, LoadCertificateAuthority(operator_directory), /*replace_existing=*/false);
  const std::string revoked_serials = FormatRevokedSerials(operator_directory);
  ParallelFor(machines, [&](const ClusterDirectory& machine) {
    if (machine.path() != operator_directory.path()) WriteMachineDirectory(operator_directory, machine);
    if (!revoked_serials.empty() && HasLocalRole(machine, kEtcdRole))
      WriteFileAtomically(machine.path() / etcd::kRevokedSerialsFileName, revoked_serials, 0644);
  });
  WriteOperatorFiles(operator_directory);
  operator_directory.WriteManifest();
}

void ReissueIdentities(const ClusterDirectory& operator_directory, const CertificateAuthority& authority) {
  RecordIssuedSerials(operator_directory);
  IssueIdentities(ListMachineDirectories(operator_directory), authority, /*replace_existing=*/true);
  IssueOperatorIdentity(operator_directory, authority);
}

void RemoveUnusedSecrets(const ClusterDirectory& machine) {
  if (fs::exists(machine.GetCaKeyFile())) return;  // An operator directory that has lost its identity.
  if (!HasLocalRole(machine, kControllerRole)) {
    for (const fs::path& file : {machine.GetAdminTokenFile(), GetAcceptedTokensFile(machine.GetAdminTokenFile()),
                                 machine.GetKeystoneFile(), machine.GetSwitchListFile()}) {
      fs::remove(file);
    }
  }
  if (!HasLocalSwitch(machine)) fs::remove(machine.GetTunnelKeyFile());
}

void RemoveRemoteBootstrapMarkers(const ClusterDirectory& operator_directory) {
  for (const ClusterDirectory& machine : ListMachineDirectories(operator_directory)) {
    if (machine.path() == operator_directory.path()) continue;
    for (const Node* member : machine.GetNodes(kEtcdRole)) fs::remove(machine.GetBootstrapMarkerFile(*member));
  }
}

fs::path GetMachinePath(const ClusterDirectory& operator_directory, const std::string& machine) {
  if (machine == operator_directory.manifest().local_machine()) return operator_directory.path();
  return operator_directory.GetMachinesDirectory() / machine;
}

void RequireOperatorDirectory(const ClusterDirectory& directory) {
  if (!fs::exists(directory.GetCaKeyFile())) {
    throw CommandError(ExitCode::kUsage, fmt::format("{} is missing; run this command on the operator directory",
                                                     directory.GetCaKeyFile().string()));
  }
}

CertificateAuthority LoadCertificateAuthority(const ClusterDirectory& directory) {
  RequireOperatorDirectory(directory);
  return CertificateAuthority(ReadFile(directory.GetCaKeyFile()));
}

}  // namespace epochwall::cluster
