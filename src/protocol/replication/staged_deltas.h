// What PolicyHistory has prepared from the parts of a large record, so that appending the record takes little time.
#pragma once

#include <map>
#include <memory>

#include "absl/strings/cord.h"
#include "protocol/policy/store.h"

namespace epochwall::replication {

struct StagedDeltas {
  size_t part_count = 0;
  std::map<ScopeId, absl::Cord> messages;  // The deltas of each scope, encoded for switches.
  policy::PreparedUpdate update;           // Null if some delta could not be prepared ahead.
  // What `update` is based on.
  std::weak_ptr<const void> history_identity;
  Epoch base_epoch = 0;
};

}  // namespace epochwall::replication
