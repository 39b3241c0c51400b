// Holds other switches' backups, and serves records: from a mirror to its owner, and from the table to the new host of
// a migrated port. It keeps no state per request, so every request may be repeated.
#pragma once

#include "switch/conntrack/mirror_store.h"
#include "switch/pipeline/core.h"

namespace epochwall::datapath {

class RecordServer {
 public:
  // On average a switch holds two or three tables. The rest is for an uneven placement and for streams being replaced.
  static size_t GetMaxSegmentCount(uint32_t max_entries) {
    return 5 * (max_entries / conntrack::MirrorStore::kCellsPerSegment) + 64;
  }

  RecordServer(Core& core, uint32_t max_entries)
      : core_(core), mirrors_(core.file, GetMaxSegmentCount(max_entries), core.context.random()) {}

  // Each returns false if `body` is malformed.
  bool HandlePush(Endpoint peer, packet::Reader body);
  bool HandleRelease(packet::Reader body);
  bool HandleInventoryRequest(Endpoint peer, packet::Reader body);
  bool HandleFetchRequest(Endpoint peer, packet::Reader body);

  void EraseMirrorsOfRemovedHosts();

 private:
  void DescribeMirrors(HostNumber owner, bool has_push_times, MessageWriter& answer) const;
  void DescribePort(Endpoint peer, PortId id, MessageWriter& answer);

  Core& core_;
  conntrack::MirrorStore mirrors_;
};

}  // namespace epochwall::datapath
