#include "cli/cluster/local_cluster.h"

#include "cli/cluster/address_block.h"
#include "cli/cluster/manifest_builder.h"
#include "cli/cluster/provisioning.h"

namespace epochwall::cluster {
namespace {

constexpr uint32_t kReplicaCount = 3;
constexpr uint32_t kLargeClusterHostCount = 500;
constexpr uint32_t kLargeClusterRelayCount = 5;

uint32_t SelectRelayCount(const LocalClusterOptions& options) {
  if (options.relay_count != 0) return options.relay_count;
  return options.host_count >= kLargeClusterHostCount ? kLargeClusterRelayCount : kReplicaCount;
}

}  // namespace

ClusterDirectory CreateLocalCluster(const std::filesystem::path& path, const LocalClusterOptions& options) {
  RequireUnusedDirectory(path);
  const Machine machine{.name = "local"};
  proto::ClusterManifest manifest;
  manifest.set_local_machine(machine.name);
  manifest.set_address_block(ClaimAddressBlock(std::filesystem::canonical(path)));
  manifest.set_zone_count(options.zone_count);
  *manifest.mutable_settings() = options.settings;
  manifest.mutable_settings()->set_simulated_hosts(true);

  ManifestBuilder builder(std::move(manifest));
  const auto add_nodes = [&](const char* role, uint32_t count) {
    for (uint32_t i = 0; i < count; ++i) builder.AddNode(role, machine);
  };
  add_nodes(kEtcdRole, kReplicaCount);
  add_nodes(kControllerRole, kReplicaCount);
  add_nodes(kRelayRole, SelectRelayCount(options));
  add_nodes(kLeafRole, options.leaf_count);
  add_nodes(kSwitchRole, options.host_count);
  add_nodes(kGatewayRole, options.gateway_count);
  return CreateDeployment(path, builder.manifest());
}

}  // namespace epochwall::cluster
