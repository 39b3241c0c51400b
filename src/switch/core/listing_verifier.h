// Finds, for one scan, the connections that their responders' ends must stand for.
//
// An initiator's host reports a connection, unless it has lost the entry. The responder learns of that from the next
// packet, which an idle connection may never send. So a scan asks the initiators' switches, while it goes on.
#pragma once

#include <deque>

#include "absl/container/flat_hash_set.h"
#include "switch/core/connection_scan.h"
#include "switch/pipeline/datapath.h"

namespace epochwall::vswitch {

class ListingVerifier {
 public:
  // Gives `connection` to `scan` if this end stands for it, now or in a later Poll.
  void AddConnection(const datapath::ConnectionView& connection, ConnectionScan& scan);
  // Sends queries and uses their answers. Returns false if the scan must wait for answers, and poll again.
  bool Poll(datapath::Time time, datapath::Datapath& datapath, ConnectionScan& scan, bool is_scan_finished);
  // Their switches gave no answer about a matching connection, so it may be missing from the result.
  const absl::flat_hash_set<PortId>& unverified_initiators() const { return unverified_initiators_; }

 private:
  struct Batch {
    std::shared_ptr<datapath::ListingQueries> queries;
    Instant deadline = Instant::max();
    Instant next_send_time = Instant::min();
  };

  bool IsAwaited(const datapath::ListingQueries& queries, size_t index) const;
  void AddUnverifiedConnection(const datapath::ConnectionView& connection, ConnectionScan& scan);
  // Returns false, and does nothing, while an answer is awaited.
  bool TryFinishBatch(Instant now, const Batch& batch, ConnectionScan& scan);

  std::vector<datapath::ConnectionView> unsent_;
  std::deque<Batch> batches_;
  absl::flat_hash_set<Endpoint> silent_peers_{Endpoint{}};
  absl::flat_hash_set<PortId> unverified_initiators_;
  std::optional<Instant> wait_start_time_;
  Duration total_wait_{};
};

}  // namespace epochwall::vswitch
