// Keeps several reads outstanding while a controller loads the store, so that etcd's work overlaps its own.
#pragma once

#include <deque>
#include <memory>

#include "control/sequencer/catalog_replica.h"

namespace epochwall::sequencer {

class ReadAhead {
 public:
  ReadAhead(LogStore& store, const CatalogReplica& replica) : store_(store), replica_(replica) {}

  // Starts the missing reads of the replica's next ranges, and drops those that it no longer needs.
  void StartReads(Instant now);
  // These two follow StartReads, and concern the replica's next range.
  std::optional<StoreReadResult> TakeResult();
  Instant GetStartTime() const { return reads_.front()->start_time; }

  bool empty() const { return reads_.empty(); }
  void Clear() { reads_.clear(); }

 private:
  struct Read {
    KeyRange range;
    Instant start_time;
    uint64_t known_sequence = 0;  // Of the replica's head at `start_time`.
    std::optional<StoreReadResult> result;
  };

  LogStore& store_;
  const CatalogReplica& replica_;
  std::deque<std::shared_ptr<Read>> reads_;
};

}  // namespace epochwall::sequencer
