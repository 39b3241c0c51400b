// Finds the hosts that wait for a commit: a switch acts on a placement only once it knows that its epoch is committed.
// Other epochs need no message, because the committed epoch also rides on every grant.
#pragma once

#include <deque>
#include <vector>

#include "protocol/replication/replica.h"

namespace epochwall::relay {

class CommitNotifier {
 public:
  explicit CommitNotifier(const replication::Replica& replica) : replica_(replica) {}

  // Call after the replica has appended `record`.
  void HandleRecord(const proto::LogRecord& record, const policy::CommitResult& result);
  // Sorted. The hosts whose placements changed up to `committed_epoch`, since the last call.
  std::vector<HostNumber> TakeWaitingHosts(Epoch committed_epoch);

 private:
  const replication::Replica& replica_;
  std::deque<std::pair<Epoch, HostNumber>> waiting_hosts_;
};

}  // namespace epochwall::relay
