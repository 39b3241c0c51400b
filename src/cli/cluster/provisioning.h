// Creates a deployment's secrets, and gives each machine's directory its share of them.
#pragma once

#include <filesystem>
#include <vector>

#include "cli/cluster/certificate_authority.h"
#include "cli/cluster/cluster_directory.h"

namespace epochwall::cluster {

std::string GenerateOperatorToken();

// Creates `path` if it is missing. Throws if it holds a file that a new cluster would overwrite.
void RequireUnusedDirectory(const std::filesystem::path& path);
// Makes the unused directory `path` the operator directory of a new cluster with the nodes of `manifest`.
ClusterDirectory CreateDeployment(const std::filesystem::path& path, proto::ClusterManifest manifest);

// Brings the files of every machine up to date with the operator directory, and issues missing identities.
void ProvisionMachines(const ClusterDirectory& operator_directory);
// Replaces the identity of every node and of the operator.
void ReissueIdentities(const ClusterDirectory& operator_directory, const CertificateAuthority& authority);
// Deletes those of the roles that `machine` does not have. Its `up` must do so too, because a copy deletes nothing.
void RemoveUnusedSecrets(const ClusterDirectory& machine);
// Once etcd has formed, a later copy of a machine's directory must not let a member bootstrap again.
void RemoveRemoteBootstrapMarkers(const ClusterDirectory& operator_directory);

// The machine's directory within the operator directory, which is that directory itself for its own machine.
std::filesystem::path GetMachinePath(const ClusterDirectory& operator_directory, const std::string& machine);
// Both throw unless `directory` holds the certificate authority's key.
void RequireOperatorDirectory(const ClusterDirectory& directory);
CertificateAuthority LoadCertificateAuthority(const ClusterDirectory& directory);

}  // namespace epochwall::cluster
