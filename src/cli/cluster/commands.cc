#include "cli/cluster/commands.h"

#include <fmt/format.h>

#include <set>

#include "cli/cluster/address_block.h"
#include "cli/cluster/command_options.h"
#include "cli/cluster/keystone_credentials.h"
#include "cli/cluster/load_balancer.h"
#include "cli/cluster/local_cluster.h"
#include "cli/cluster/node_commands.h"
#include "cli/cluster/provisioning.h"
#include "cli/cluster/rotation.h"
#include "cli/cluster/topology.h"
#include "common/atomic_file.h"
#include "common/command_error.h"
#include "common/core_count.h"
#include "common/mtu.h"
#include "control/openstack/session.h"

namespace epochwall::cluster {
namespace {

namespace fs = std::filesystem;

struct UpOptions : CommonOptions {
  std::optional<uint32_t> host_count;
  uint32_t relay_count = 0;
  // Leaves save the relays a send for each switch, but on one machine they only add a hop, so there are none by
  // default. Use them to rehearse a deployment that has them: see journal/relay-tree.md.
  uint32_t leaf_count = 0;
  uint32_t gateway_count = 0;
  uint32_t zone_count = 0;
  uint32_t max_connections = 0;
  std::optional<uint32_t> worker_count;
  uint64_t etcd_quota_bytes = 0;
  std::string log_level;
  std::string tunnel_protection;
  uint32_t underlay_mtu = 0;
  std::string data_directory;
  std::string keystone_file;
};

// Has only the settings that `options` gives.
proto::ClusterSettings GetRequestedSettings(const UpOptions& options) {
  proto::ClusterSettings settings;
  settings.set_max_connections(options.max_connections);
  if (options.worker_count) settings.set_workers(*options.worker_count);
  settings.set_etcd_quota_bytes(options.etcd_quota_bytes);
  settings.set_log_level(options.log_level);
  settings.set_underlay_mtu(options.underlay_mtu);
  settings.set_tunnel_protection(options.tunnel_protection);
  return settings;
}

ClusterDirectory OpenOrCreateCluster(const UpOptions& options) {
  if (options.host_count && !ClusterDirectory::ContainsCluster(options.state_directory)) {
    LocalClusterOptions cluster{.host_count = *options.host_count,
                                .relay_count = options.relay_count,
                                .leaf_count = options.leaf_count,
                                .gateway_count = options.gateway_count,
                                .zone_count = options.zone_count};
    cluster.settings = GetRequestedSettings(options);
    return CreateLocalCluster(options.state_directory, cluster);
  }
  const ClusterDirectory directory = ClusterDirectory::Open(options.state_directory);
  const auto check_count = [&](const char* option, const char* role, size_t requested_count) {
    if (const size_t count = directory.GetNodes(role).size(); count != requested_count) {
      throw CommandError(
          ExitCode::kUsage,
          fmt::format("{} is {}, but the cluster in {} has {}; omit it to resume, or see `epochwall node`", option,
                      requested_count, options.state_directory, count));
    }
  };
  if (options.host_count) check_count("--hosts", kSwitchRole, *options.host_count);
  if (options.relay_count != 0) check_count("--relays", kRelayRole, options.relay_count);
  if (options.leaf_count != 0) check_count("--leaves", kLeafRole, options.leaf_count);
  if (options.gateway_count != 0) check_count("--gateways", kGatewayRole, options.gateway_count);
  if (options.zone_count != 0 && options.zone_count != directory.manifest().zone_count()) {
    throw CommandError(ExitCode::kUsage,
                       fmt::format("--zones is {}, but the cluster in {} was created with {}; omit it to resume, or "
                                   "see `epochwall node label`",
                                   options.zone_count, options.state_directory, directory.manifest().zone_count()));
  }
  proto::ClusterManifest manifest = directory.manifest();
  manifest.mutable_settings()->MergeFrom(GetRequestedSettings(options));
  return {directory.path(), std::move(manifest)};
}

// A symbolic link, and not a field of cluster.json, so that it survives a new copy of the machine's directory.
void LinkDataDirectory(const ClusterDirectory& directory, const fs::path& data_directory) {
  fs::create_directories(data_directory);
  const fs::path link = directory.GetStateDirectory();
  if (!fs::exists(fs::symlink_status(link))) fs::create_directory_symlink(fs::canonical(data_directory), link);
  if (fs::weakly_canonical(link) != fs::canonical(data_directory)) {
    throw CommandError(ExitCode::kUsage, fmt::format("--data-dir is {}, but this cluster already keeps its state in {}",
                                                     data_directory.string(), fs::weakly_canonical(link).string()));
  }
}

bool HasNewQuota(const ClusterDirectory& directory) {
  return directory.manifest().settings().etcd_quota_bytes() !=
         ClusterDirectory::Open(directory.path()).manifest().settings().etcd_quota_bytes();
}

proto::KeystoneCredentials ReadVerifiedCredentials(const fs::path& path) {
  proto::KeystoneCredentials credentials = ReadCloudsFile(path);
  try {
    openstack::Session(credentials).GetLogin();
  } catch (const openstack::ServiceError& error) {
    throw CommandError(ExitCode::kUsage, fmt::format("--keystone {}: {}", path.string(), error.what()));
  }
  return credentials;
}

// Controllers read the file only when they start.
void ReplaceKeystoneFile(const ClusterDirectory& directory, const std::string& content, Duration timeout) {
  if (fs::exists(directory.GetKeystoneFile()) && ReadFile(directory.GetKeystoneFile()) == content) return;
  WriteFileAtomically(directory.GetKeystoneFile(), content);
  RestartRunningNodes(directory, kControllerRole, timeout);
}

void RunUp(const UpOptions& options) {
  const Instant start_time = BootClock::now();
  const std::string keystone_json =
      options.keystone_file.empty() ? "" : FormatJson(ReadVerifiedCredentials(options.keystone_file));
  if (options.host_count) fs::create_directories(options.state_directory);
  const FileDescriptor lock = ClusterDirectory::Lock(options.state_directory);
  const ClusterDirectory directory = OpenOrCreateCluster(options);
  RequireNodeOwner(directory.GetLocalNodes());
  if (!directory.IsOperatorDirectory()) directory.SaveMachineSettings(GetRequestedSettings(options));
  if (!options.data_directory.empty()) LinkDataDirectory(directory, options.data_directory);
  // Otherwise a cluster that has reached its old quota would never become ready.
  if (directory.IsOperatorDirectory() && HasNewQuota(directory))
    RestartRunningNodes(directory, kEtcdRole, options.GetTimeout());
  if (!keystone_json.empty()) ReplaceKeystoneFile(directory, keystone_json, options.GetTimeout());
  StartCluster(directory, options.GetTimeout());
  const double seconds = ToSeconds(BootClock::now() - start_time);
  if (!directory.IsOperatorDirectory()) {
    fmt::print("{} nodes of machine {} are up after {:.1f} s.\n", directory.GetLocalNodes().size(),
               directory.manifest().local_machine(), seconds);
    return;
  }
  fmt::print("The cluster is ready after {:.1f} s, with {} hosts and its API at {}.\nFor clients: source {}\n", seconds,
             directory.GetNodes(kSwitchRole).size(), directory.manifest().api_urls(0),
             (directory.path() / "openrc").string());
}

void RegisterUp(CLI::App& app) {
  auto options = std::make_shared<UpOptions>();
  CLI::App& command = *app.add_subcommand("up", "Create or resume a local cluster, or start a machine's nodes");
  options->AddStateDirectoryOption(command);
  command.add_option("--hosts", options->host_count, "Hosts of a new local cluster")
      ->check(CLI::Range(0U, kMaxLocalHostCount));
  command
      .add_option("--relays", options->relay_count, "Relays of a new local cluster (default 3, or 5 from 500 hosts)")
      ->check(CLI::Range(1, 15));
  command.add_option("--leaves", options->leaf_count, "Leaf relays of a new local cluster (default 0)")
      ->check(CLI::Range(0, 250));
  command.add_option("--gateways", options->gateway_count, "Gateways of a new local cluster (default 0)")
      ->check(CLI::Range(0U, kMaxLocalGatewayCount));
  command.add_option("--zones", options->zone_count, "Zones of a new local cluster: ROLE-i is in zone-(i mod N)")
      ->check(CLI::Range(1, 250));
  command.add_option("--max-connections", options->max_connections, "Conntrack entries on each switch");
  command
      .add_option("--workers", options->worker_count,
                  "Forwarding threads of each switch (default 0: its share of the cores, up to 8)")
      ->check(CLI::Range(0U, kMaxSwitchWorkerCount));
  command
      .add_option("--tunnel-protection", options->tunnel_protection,
                  "header leaves inner packets unencrypted and unauthenticated (default encrypt)")
      ->transform(CLI::IsMember({"encrypt", "header"}, CLI::ignore_case));
  command
      .add_option("--underlay-mtu", options->underlay_mtu,
                  "Between all hosts; new networks get 100 less, up to 8900 (default 1500)")
      ->check(CLI::Range(kMinUnderlayMtu, kMaxUnderlayMtu));
  command.add_option("--etcd-quota-bytes", options->etcd_quota_bytes, "Size limit of each etcd member's database");
  command.add_option("--log-level", options->log_level, "For every daemon (default info)")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}));
  command
      .add_option("--keystone", options->keystone_file,
                  "Accept Keystone's tokens; a clouds.yaml with the service's login")
      ->check(CLI::ExistingFile);
  command.add_option("--data-dir", options->data_directory, "Keep the nodes' state here (default STATE_DIR/state)")
      ->type_name("DIR");
  options->AddTimeoutOption(command);
  command.callback([options] { RunUp(*options); });
}

struct DownOptions : CommonOptions {
  bool drops_connections = false;
};

void RegisterDown(CLI::App& app) {
  auto options = std::make_shared<DownOptions>();
  CLI::App& command =
      *app.add_subcommand("down", "Stop the nodes that run from a cluster directory, keeping their state");
  options->AddStateDirectoryOption(command);
  command.add_flag("--drop-connections", options->drops_connections,
                   "Also free the switches' connection tables in /dev/shm, as before deleting the directory");
  command.callback([options] {
    const FileDescriptor lock = ClusterDirectory::Lock(options->state_directory);
    const ClusterDirectory directory = ClusterDirectory::Open(options->state_directory);
    StopCluster(directory);
    if (options->drops_connections) RemoveConnectionTables(directory, directory.GetLocalNodes());
  });
}

struct DeployOptions : CommonOptions {
  std::string topology_file;
};

proto::ClusterManifest ReadTopologyFile(const std::string& path, std::string& keystone_file) {
  try {
    return ParseTopology(ReadTextFile(path), &keystone_file);
  } catch (const std::invalid_argument& error) {
    throw CommandError(ExitCode::kUsage, fmt::format("{}: {}", path, error.what()));
  }
}

void RunDeploy(const DeployOptions& options) {
  std::string keystone_file;
  const proto::ClusterManifest manifest = ReadTopologyFile(options.topology_file, keystone_file);
  const std::string keystone_json =
      keystone_file.empty() ? ""
                            : FormatJson(ReadCloudsFile(fs::path(options.topology_file).parent_path() / keystone_file));
  fs::create_directories(options.state_directory);
  const FileDescriptor lock = ClusterDirectory::Lock(options.state_directory);
  RequireUnusedDirectory(options.state_directory);
  const ClusterDirectory directory = CreateDeployment(options.state_directory, manifest);
  if (!keystone_json.empty()) {
    WriteFileAtomically(directory.GetKeystoneFile(), keystone_json);
    ProvisionMachines(directory);
  }
  std::set<std::string> machines;
  for (const Node* node : directory.GetNodes()) machines.insert(node->machine());
  fmt::print(
      "Wrote {} nodes for {} machines.\n"
      "1. Copy each directory in {} to its machine, and there run: epochwall up --state-dir COPY\n"
      "2. Register the hosts and wait for the cluster: epochwall up --state-dir {}\n",
      manifest.nodes_size(), machines.size(), directory.GetMachinesDirectory().string(), directory.path().string());
}

void RegisterDeploy(CLI::App& app) {
  auto options = std::make_shared<DeployOptions>();
  CLI::App& command = *app.add_subcommand("deploy", "Turn a topology file into a directory for each machine");
  command.add_option("topology", options->topology_file, "A YAML file: see docs/deployment.md")
      ->required()
      ->check(CLI::ExistingFile);
  options->AddStateDirectoryOption(command);
  command.callback([options] { RunDeploy(*options); });
}

struct RotateOptions : CommonOptions {
  std::vector<std::string> skipped_nodes;
  std::string load_balancer;
};

ClusterDirectory OpenWithLoadBalancer(const RotateOptions& options) {
  const ClusterDirectory directory = ClusterDirectory::Open(options.state_directory);
  proto::ClusterManifest manifest = directory.manifest();
  if (options.load_balancer == "none") {
    manifest.mutable_settings()->clear_load_balancer();
  } else if (!options.load_balancer.empty()) {
    try {
      ParseLoadBalancerName(options.load_balancer);
    } catch (const std::invalid_argument& error) {
      throw CommandError(ExitCode::kUsage, error.what());
    }
    manifest.mutable_settings()->set_load_balancer(options.load_balancer);
  }
  return {directory.path(), std::move(manifest)};
}

void RunRotate(const RotateOptions& options, Secret secret) {
  const FileDescriptor lock = ClusterDirectory::Lock(options.state_directory);
  const ClusterDirectory directory = OpenWithLoadBalancer(options);
  const bool is_complete = RotateSecret(directory, {secret, options.GetTimeout(), options.skipped_nodes});
  if (directory.GetLocalNodes().empty()) {
    fmt::print("Copy each directory in {} to its machine, and there run: epochwall node reload\n",
               directory.GetMachinesDirectory().string());
    if (secret == Secret::kAuthority) {
      fmt::print("Then, on one etcd machine at a time: epochwall node restart --role etcd\n");
    }
    fmt::print("{}\n", is_complete ? "That completes the rotation, once `epochwall status` names no node here."
                                   : "Then run this command again for the next step.");
  } else {
    fmt::print("The rotation is complete.\n");
  }
  if (secret == Secret::kOperatorToken)
    fmt::print("For the current token: source {}\n", (directory.path() / "openrc").string());
}

void RegisterRotate(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("rotate", "Replace keys on a running cluster")->require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description, Secret secret) {
    auto options = std::make_shared<RotateOptions>();
    CLI::App& command = *group.add_subcommand(name, description);
    command.add_option("--skip-node", options->skipped_nodes, "Continue without these nodes, which may cut them off")
        ->type_name("NAME");
    if (secret == Secret::kCertificates) {
      command.add_option("--load-balancer", options->load_balancer, "The API's load balancer from now on, or none")
          ->type_name("HOST:PORT");
    }
    options->AddStateDirectoryOption(command);
    options->AddTimeoutOption(command);
    command.callback([options, secret] { RunRotate(*options, secret); });
  };
  add_command("certificates", "Give every node a new key and certificate", Secret::kCertificates);
  add_command("ca", "Replace the certificate authority and every certificate", Secret::kAuthority);
  add_command("tunnel-key", "Replace the key that authenticates tunnel packets", Secret::kTunnelKey);
  add_command("operator-token", "Replace the operator's API token", Secret::kOperatorToken);
}

}  // namespace

void RegisterCommands(CLI::App& app) {
  RegisterUp(app);
  RegisterDown(app);
  RegisterDeploy(app);
  RegisterNodeCommands(app);
  RegisterRotate(app);
}

}  // namespace epochwall::cluster
