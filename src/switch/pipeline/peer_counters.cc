#include "switch/pipeline/peer_counters.h"

namespace epochwall::datapath {

using conntrack::PageStore;

std::span<PeerCounters> PeerCounterStore::GetRecords(conntrack::PageNumber page) const {
  return {reinterpret_cast<PeerCounters*>(pages_.GetPage(page)), PageStore::kPageSize / sizeof(PeerCounters)};
}

// Records are used in order, so only one page has unused ones.
std::vector<PeerCounters*> PeerCounterStore::LoadRecords() {
  std::vector<PeerCounters*> loaded;
  for (conntrack::PageNumber page = 0; page < pages_.page_count(); ++page) {
    if (pages_.GetTag(page) != PageStore::kPeerCounterTag) continue;
    std::span records = GetRecords(page);
    for (; !records.empty() && records.front().peer != Endpoint{}; records = records.subspan(1)) {
      loaded.push_back(&records.front());
    }
    if (!records.empty()) unused_records_ = records;
  }
  return loaded;
}

PeerCounters& PeerCounterStore::AddRecord(Endpoint peer) {
  if (unused_records_.empty()) {
    const conntrack::PageNumber page = pages_.AllocatePage(PageStore::kPeerCounterTag);
    if (page == 0) return private_records_.emplace_back(PeerCounters{peer});
    unused_records_ = GetRecords(page);
  }
  PeerCounters& record = unused_records_.front();
  unused_records_ = unused_records_.subspan(1);
  record.peer = peer;
  return record;
}

}  // namespace epochwall::datapath
