#include "control/sequencer/upgrade_monitor.h"

#include "common/logging.h"
#include "protocol/lease/timings.h"

namespace epochwall::sequencer {
namespace {

constexpr Duration kCheckInterval = 500ms;

}  // namespace

PendingUpgrade FindPendingUpgrade(Instant now, ReplicatedLog& log) {
  if (log.replica().catalog().GetClusterVersion() == policy::kClusterVersion) return {};
  PendingUpgrade pending{.has_outdated_controller = log.replica().head().fields.format_version() < kStoreFormatVersion};
  replication::Replicator& replicator = log.replicator();
  for (const replication::RelayStatus& relay : replicator.ListRelayStatuses(now)) {
    if (!relay.is_reachable || relay.max_cluster_version < policy::kClusterVersion) {
      pending.outdated_relays.insert(relay.name);
    }
    pending.outdated_relays.insert(relay.outdated_leaves.begin(), relay.outdated_leaves.end());
  }
  for (const policy::Host* host : replicator.store().ListHosts()) {
    const replication::HostStatus status = replicator.hosts().GetStatus(now, host->host_id);
    pending.applied_cluster_version = std::max(pending.applied_cluster_version, status.applied_cluster_version);
    if (status.max_cluster_version >= policy::kClusterVersion) continue;
    (status.is_reachable ? pending.outdated_hosts : pending.silent_hosts).insert(host->host_id);
  }
  return pending;
}

bool TryRaiseClusterVersion(Instant now, ReplicatedLog& log, uint32_t version) {
  if (!log.CanExecute(now) || log.IsOutOfSpace() || !log.replicator().CanCommit(now)) return false;
  spdlog::info("raising the cluster version to {}", version);
  log.Append(now, log.replica().catalog().RaiseClusterVersion(version));
  return log.replica().catalog().GetClusterVersion() == version;
}

Instant UpgradeMonitor::Poll(Instant now) {
  if (!log_.IsActive()) {
    silence_ = {};
    return Instant::max();
  }
  if (now < next_check_time_) return next_check_time_;
  next_check_time_ = now + kCheckInterval;
  // A new cluster's first write sets the version.
  const api::Catalog& catalog = log_.replica().catalog();
  if (catalog.GetHeadEpoch() == 0 || catalog.GetClusterVersion() == policy::kClusterVersion) return next_check_time_;
  const PendingUpgrade pending = FindPendingUpgrade(now, log_);
  silence_ = pending.HasOutdatedNode() ? Duration{} : silence_ + kCheckInterval;
  if (pending.HasOutdatedNode()) return next_check_time_;
  if (pending.silent_hosts.empty() || silence_ >= lease::kSilentHostTimeout) {
    TryRaiseClusterVersion(now, log_);
  } else if (pending.applied_cluster_version > catalog.GetClusterVersion()) {
    // The first raise has waited for the silent hosts already.
    TryRaiseClusterVersion(now, log_, std::min(pending.applied_cluster_version, policy::kClusterVersion));
  }
  return next_check_time_;
}

}  // namespace epochwall::sequencer
