// A switch's policy together with its cache. A successor builds one while the running switch still appends to the file.
#pragma once

#include "protocol/policy/store.h"
#include "protocol/replication/update_queue.h"
#include "switch/core/environment.h"
#include "switch/core/policy_cache.h"

namespace epochwall::vswitch {

// Changes and address group members, plus the bytes of deferred deltas.
size_t GetUpdateSize(const proto::PolicyUpdate& update);

struct CachedPolicy {
  // Loads the cache, and does not write to it.
  CachedPolicy(CacheFile& file, std::string_view cluster_id, std::string_view host_id, Environment& environment);

  // Applies what another process has appended to the cache. Returns false if this object must be replaced instead.
  bool LoadAppended();
  policy::PreparedUpdate PrepareDeltas(const replication::QueuedUpdate& queued, policy::WorkBudget budget) const;
  // Takes `position` and `pending_deltas` from an applied update.
  void RecordUpdate(const proto::PolicyUpdate& update);

  Environment& environment;
  policy::Store store;
  PolicyCache cache;
  replication::Position position;         // Of the applied epoch.
  replication::Position loaded_position;  // Of the last update that was read from the cache.
  proto::PendingDeltas pending_deltas;

 private:
  bool ApplyCachedUpdate(proto::PolicyUpdate update);
};

}  // namespace epochwall::vswitch
