// Which switches hold a host's backups. Rendezvous hashing: a wiped switch finds its backups again from the host list
// alone, and adding or removing a host moves only the backups that it gains or held.
#pragma once

#include <vector>

#include "protocol/policy/model.h"

namespace epochwall::datapath {

inline constexpr size_t kMinBackupCount = 2;

struct BackupPlacement {
  // Best first: each on another machine if possible. The first `backup_count` are used, and the rest replace a target
  // that stops answering.
  std::vector<Endpoint> candidates;
  // Where backups may be found: the candidates, then hosts that may have been candidates until recently.
  std::vector<Endpoint> sources;
  size_t backup_count = kMinBackupCount;
};

BackupPlacement PlaceBackups(const policy::Host& owner, std::vector<const policy::Host*> hosts,
                             size_t large_fleet_host_count);

}  // namespace epochwall::datapath
