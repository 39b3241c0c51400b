// The packets that this switch has sent to, and received from, each other switch. They are kept in the table's
// storage, so they survive a restart and start again from 0 after a wipe.
#pragma once

#include <list>
#include <span>
#include <vector>

#include "common/ip_address.h"
#include "switch/conntrack/page_store.h"

namespace epochwall::datapath {

struct PeerCounters {
  Endpoint peer;  // Zero in an unused record.
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
  uint64_t lost_count = 0;
};
static_assert(sizeof(PeerCounters) == 32);

class PeerCounterStore {
 public:
  explicit PeerCounterStore(conntrack::PageStore& pages) : pages_(pages) {}

  // Returns the records of earlier processes. Call it once, before AddRecord.
  std::vector<PeerCounters*> LoadRecords();
  // The record is in private memory if the storage has no room.
  PeerCounters& AddRecord(Endpoint peer);

 private:
  std::span<PeerCounters> GetRecords(conntrack::PageNumber page) const;

  conntrack::PageStore& pages_;
  std::span<PeerCounters> unused_records_;
  std::list<PeerCounters> private_records_;
};

}  // namespace epochwall::datapath
