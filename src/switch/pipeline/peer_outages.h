// When this switch last could not reach a peer, for the peers with which it has a blocked datagram flow.
//
// During an outage neither end learns that the other VM still sends, so the flow's idle time must start again after it.
#pragma once

#include <map>

#include "absl/container/flat_hash_set.h"
#include "switch/pipeline/context.h"

namespace epochwall::datapath {

class PathMonitor;

class PeerOutages {
 public:
  explicit PeerOutages(const Context& context) : context_(context) {}

  // For shards. On the table's clock, or 0.
  uint32_t GetLastOutage(Endpoint peer) const;

  // These two are for the control thread.
  // The peer is probed until the calls for it stop.
  void WatchPeer(Endpoint peer);
  Instant GetNextDeadline() const { return tick_time_; }

  // Needs exclusive access.
  void Tick(PathMonitor& paths);

 private:
  struct Watch {
    Instant start_time;
    Instant expiry;
    uint32_t last_outage = 0;
  };

  const Context& context_;
  absl::flat_hash_set<Endpoint> requested_peers_;  // Since the last tick.
  std::map<Endpoint, Watch> watches_;
  Instant tick_time_ = Instant::max();
};

}  // namespace epochwall::datapath
