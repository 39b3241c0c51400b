// Raises the cluster version once every node runs this release.
//
// A host that is down cannot say what it runs, so it delays the raise, but not for ever. If it returns with the
// previous release, the relays refuse it, and it stays fenced until it is upgraded.
#pragma once

#include <set>

#include "control/sequencer/replicated_log.h"
#include "protocol/policy/cluster_version.h"

namespace epochwall::sequencer {

// What delays the raise. Each list is of node names or host IDs.
struct PendingUpgrade {
  bool HasOutdatedNode() const {
    return has_outdated_controller || !outdated_relays.empty() || !outdated_hosts.empty();
  }

  bool has_outdated_controller = false;   // Or an unreachable one.
  std::set<std::string> outdated_relays;  // With leaves, and with the relays that do not answer.
  std::set<std::string> outdated_hosts;
  std::set<std::string> silent_hosts;  // Unreachable, and not known to be upgraded.
  // The highest among the switches. It exceeds the catalog's after a restore without etcd and the relays.
  uint32_t applied_cluster_version = 0;
};

// Only for the active controller.
PendingUpgrade FindPendingUpgrade(Instant now, ReplicatedLog& log);
// Appends the raise. Returns false if the log cannot take a record now, or the raise needs another.
bool TryRaiseClusterVersion(Instant now, ReplicatedLog& log, uint32_t version = policy::kClusterVersion);

class UpgradeMonitor {
 public:
  explicit UpgradeMonitor(ReplicatedLog& log) : log_(log) {}

  // Call before ReplicatedLog::Poll, which starts the write.
  Instant Poll(Instant now);

 private:
  ReplicatedLog& log_;
  Instant next_check_time_ = Instant::min();
  // Since only silent hosts delay the raise. It counts checks, so a pause of this process adds nothing.
  Duration silence_{};
};

}  // namespace epochwall::sequencer
