// The connections that were recently deleted from one shard's ports. The table cannot show whether a queued frame's
// connection is among them, because its 5-tuple may have opened again. Each takes about 20 bytes, until no frame that
// precedes its deletion may be written any more.
#pragma once

#include "absl/container/btree_map.h"
#include "switch/pipeline/delivery_record.h"

namespace epochwall::datapath {

class DeletionLog {
 public:
  void RecordDeletion(PortId port, PortId remote_port, const conntrack::Key& key);
  // A deletion has scanned `port`, and may have removed connections of which only the other end had an entry.
  void RecordScan(PortId port);
  // Whether the frame's connection may have been deleted since `record`.
  bool MayBeDeleted(const DeliveryRecord& record) const;
  void EraseExpired(Instant now);

  uint64_t sequence() const { return sequence_; }

 private:
  // By the hash of a connection, or of a scanned port. A hash map would stall the shard while it grows.
  using Sequences = absl::btree_map<uint64_t, uint64_t>;

  uint64_t FindSequence(uint64_t hash) const;

  uint64_t sequence_ = 0;
  Sequences current_;
  Sequences previous_;
  std::optional<Instant> previous_expiry_;  // Set by the first EraseExpired after the rotation.
};

}  // namespace epochwall::datapath
