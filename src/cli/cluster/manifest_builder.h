// Adds nodes to a manifest, giving each its name, address and ports.
#pragma once

#include <string>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "cli/cluster/cluster_directory.h"

namespace epochwall::cluster {

struct Machine {
  std::string name;
  std::string address;  // Empty in a local cluster, where each node has its own.
  std::string rack;
  std::string zone;
};

// A machine's name becomes a directory name and a metrics label.
bool IsValidMachineName(const std::string& name);
// Throws std::invalid_argument unless `name` can be a host's `field`, which is "zone" or "rack".
void CheckFailureDomainName(const std::string& field, const std::string& name);
// Returns the IPv4 address of a host name. Throws std::invalid_argument if it has none.
std::string ResolveAddress(const std::string& name);

class ManifestBuilder {
 public:
  explicit ManifestBuilder(proto::ClusterManifest manifest);

  // `role` is etcd, controller, relay, leaf, switch or gateway. A switch comes with a simulated host if the settings
  // say so. Returns the node's name. A switch with a `host_id` has that name. Throws std::invalid_argument.
  std::string AddNode(const std::string& role, const Machine& machine, const std::optional<std::string>& host_id = {});

  const proto::ClusterManifest& manifest() const { return manifest_; }

 private:
  Node& AppendNode(const std::string& role, uint32_t number, const Machine& machine);
  void ReserveHostId(const std::string& host_id);
  void ConfigureSwitch(Node& node, uint32_t number, const Machine& machine);
  std::string AllocateEndpoint(const Machine& machine, const std::string& address, uint32_t first_port);

  proto::ClusterManifest manifest_;
  proto::ClusterPorts ports_;
  absl::flat_hash_set<std::string> host_ids_;
  absl::flat_hash_set<std::pair<std::string, std::string>> used_endpoints_;  // (machine, "IP:PORT")
};

}  // namespace epochwall::cluster
