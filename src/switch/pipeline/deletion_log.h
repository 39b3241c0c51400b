// The connections that were recently deleted from one shard's ports. The table cannot show whether a queued frame's
// connection is among them, because its 5-tuple may have opened again.
#pragma once

#include "absl/container/flat_hash_map.h"
#include "switch/pipeline/admission.h"

namespace epochwall::datapath {

class DeletionLog {
 public:
  void RecordDeletion(PortId port, PortId remote_port, const conntrack::Key& key);
  // A deletion has scanned `port`, and may have removed connections of which only the other end had an entry.
  void RecordScan(PortId port);
  // Whether the frame's connection may have been deleted since `admission`.
  bool MayBeDeleted(const Admission& admission) const;
  void EraseExpired(Instant now);

  uint64_t sequence() const { return sequence_; }

 private:
  struct PortDeletions {
    absl::flat_hash_map<uint64_t, uint64_t> sequences;  // By the connection's hash.
    uint64_t overflow_sequence = 0;                     // `sequences` lacks the deletions up to this one.
    uint64_t scan_sequence = 0;
    std::optional<Instant> expiry;  // Set by the first EraseExpired after the last record.
  };

  PortDeletions& StartRecord(PortId port);

  uint64_t sequence_ = 0;
  absl::flat_hash_map<PortId, PortDeletions> ports_;
};

}  // namespace epochwall::datapath
