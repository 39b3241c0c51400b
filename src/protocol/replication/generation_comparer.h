// Finds the scopes that a restore has left as they were, so that the switches that hold them need no snapshot.
#pragma once

#include <vector>

#include "protocol/replication/policy_history.h"

namespace epochwall::replication {

class GenerationComparer {
 public:
  // `previous` is the policy that the snapshot at `loaded_epoch` has replaced.
  GenerationComparer(PolicyHistory previous, Epoch loaded_epoch);

  // Does a bounded slice of work, and marks the equal scopes in `current`. Returns false once all are compared.
  bool CompareNextSlice(PolicyHistory& current);

 private:
  PolicyHistory previous_;
  Epoch loaded_epoch_;
  std::vector<ScopeId> scopes_;  // Yet to be compared, from the back.
  policy::ExportCursor cursor_;  // In the last of them.
};

}  // namespace epochwall::replication
