// A cluster directory (--state-dir): cluster.json, keys, and the configuration, logs and state of the nodes that run
// from it.
//
// A deployment has one operator directory, which holds the certificate authority and lists every node, and one
// directory for each machine, which holds only that machine's secrets. A local cluster is a deployment of one
// machine, whose two directories are the same.
//
//   cluster.json  openrc  clouds.yaml  ca.pem
//   secrets/      ca.key, operator.pem, admin.token, tunnel.keys, keystone.json
//   nodes/NAME/   config.json, identity.pem
//   run/  logs/  state/NAME/
//   machines/NAME/   in an operator directory: the directory to copy to each other machine
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "common/files.h"
#include "common/ip_address.h"
#include "common/roles.h"
#include "proto/cluster.pb.h"
#include "proto/config.pb.h"

namespace epochwall::cluster {

using Node = proto::ClusterNode;
using NodeList = std::vector<const Node*>;

inline constexpr uint32_t kManifestFormatVersion = 1;

bool IsControlPlaneNode(const Node& node);
// A gateway runs the same program, with the same keys.
inline bool RunsSwitch(const Node& node) { return node.role() == kSwitchRole || node.role() == kGatewayRole; }
// Throws CommandError if another user owns a node's state. A switch that this user starts would not find its table.
void RequireNodeOwner(const NodeList& nodes);

class ClusterDirectory {
 public:
  static bool ContainsCluster(const std::filesystem::path& path);
  // Reads cluster.json. Throws CommandError if `path` holds no cluster.
  static ClusterDirectory Open(const std::filesystem::path& path);
  // Excludes other commands that change the directory, until the result is destroyed.
  static FileDescriptor Lock(const std::filesystem::path& path);

  // Fills in the paths and API URLs of `manifest`. Writes nothing.
  ClusterDirectory(const std::filesystem::path& path, proto::ClusterManifest manifest);

  void WriteManifest() const;
  // Makes `changes` override the settings of cluster.json, which each copy of a machine's directory replaces.
  void SaveMachineSettings(const proto::ClusterSettings& changes) const;

  // Throws CommandError if there is no such node.
  const Node& GetNode(std::string_view name) const;
  NodeList GetNodes() const;
  NodeList GetNodes(std::string_view role) const;
  NodeList GetLocalNodes() const;
  NodeList GetSwitchesAndGateways() const;
  bool IsLocalNode(const Node& node) const { return node.machine() == manifest_.local_machine(); }
  bool IsOperatorDirectory() const;

  std::vector<Endpoint> GetApiEndpoints() const;
  std::string ReadAdminToken() const;
  // For the API and for control links to hosts. Only an operator directory has this identity.
  proto::TlsFiles GetOperatorTlsFiles() const;

  std::filesystem::path GetRunDirectory() const { return path_ / "run"; }
  std::filesystem::path GetStateDirectory() const { return path_ / "state"; }
  std::filesystem::path GetMachinesDirectory() const { return path_ / "machines"; }
  // On a controller's machine, for a restore: a manifest of only the deployment's switches.
  std::filesystem::path GetSwitchListFile() const { return path_ / "switches.json"; }
  std::filesystem::path GetCaFile() const { return path_ / "ca.pem"; }
  std::filesystem::path GetSecretsDirectory() const { return path_ / "secrets"; }
  std::filesystem::path GetCaKeyFile() const { return GetSecretsDirectory() / "ca.key"; }
  std::filesystem::path GetOperatorIdentityFile() const { return GetSecretsDirectory() / "operator.pem"; }
  std::filesystem::path GetAdminTokenFile() const { return GetSecretsDirectory() / "admin.token"; }
  std::filesystem::path GetTunnelKeyFile() const { return GetSecretsDirectory() / "tunnel.keys"; }
  // Exists only if the cluster uses Keystone.
  std::filesystem::path GetKeystoneFile() const { return GetSecretsDirectory() / "keystone.json"; }
  std::filesystem::path GetNodeDirectory(const Node& node) const { return path_ / "nodes" / node.name(); }
  // The certificate and its key share a file, so that one rename replaces both.
  std::filesystem::path GetIdentityFile(const Node& node) const { return GetNodeDirectory(node) / "identity.pem"; }
  std::filesystem::path GetBootstrapMarkerFile(const Node& node) const { return GetNodeDirectory(node) / "bootstrap"; }

  const std::filesystem::path& path() const { return path_; }
  const proto::ClusterManifest& manifest() const { return manifest_; }

 private:
  std::filesystem::path path_;
  proto::ClusterManifest manifest_;
};

}  // namespace epochwall::cluster
