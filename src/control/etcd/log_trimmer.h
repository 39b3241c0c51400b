// Deletes the keys that a checkpoint has replaced while etcd is out of space.
//
// The active controller deletes them in the transactions that replace the head, and a full etcd refuses those. It
// accepts plain deletions, which can have no condition. A controller's could be delayed until etcd has been rolled back
// or replaced, and needs the keys again; a maintenance process ends with the member whose head it has read.
// The head lists the keys until there is space. A reader that needs one starts again from the checkpoint.
#pragma once

#include "control/etcd/client.h"
#include "proto/store.pb.h"

namespace epochwall::etcd {

class LogTrimmer {
 public:
  // Call it about once a second while etcd has an alarm. It takes up to about half a second.
  void DeleteObsoleteKeys(Client& client, int member_index);

 private:
  std::string head_bytes_;
  proto::StoreHead trimmed_head_;  // `head_bytes_`, without the keys that have been deleted.
  Instant start_time_;
};

}  // namespace epochwall::etcd
