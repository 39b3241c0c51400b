// The placement under which each partition was last used, kept with the table.
//
// The policy has only the newest placement. While that is uncommitted, a restarted switch needs the one before it: as a
// port's host, to know all of its holders, and as a departing holder, to go on serving that host.
#pragma once

#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "protocol/policy/placement.h"
#include "switch/conntrack/page_store.h"

namespace epochwall::replica {

class SavedPlacements {
 public:
  explicit SavedPlacements(conntrack::PageStore& pages);

  std::optional<policy::Placement> FindPlacement(PortId port) const;
  // Call before acting on `placement`. If there is no room for it, or it has a deferred listing, the port has none.
  void PutPlacement(PortId port, const policy::Placement& placement);
  void ErasePlacement(PortId port);

 private:
  struct Row;

  void AttachPage(conntrack::PageNumber page);
  // Returns null if the storage is full.
  Row* AllocateRow();

  conntrack::PageStore& pages_;
  absl::flat_hash_map<PortId, absl::InlinedVector<Row*, 1>> rows_;
  std::vector<Row*> free_rows_;
};

}  // namespace epochwall::replica
