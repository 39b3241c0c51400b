// What a switch remembers of `DELETE /v1/connections`. It is kept with the table, so a restart changes neither whether
// a deletion runs nor its counts.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "common/clock.h"
#include "switch/conntrack/page_store.h"

namespace epochwall::vswitch {

// Of connections' ends.
struct DeletionCounts {
  uint32_t initiator_count = 0;
  uint32_t responder_count = 0;
};

class DeletionRecords {
 public:
  enum class Kind : uint64_t {
    kFree = 0,
    kAnnouncement = 1,  // By nonce: the deletion may run until `expiry`.
    kRequest = 2,       // By request_id: what all attempts have deleted.
  };
  struct Record {
    Kind kind = Kind::kFree;
    uint64_t id = 0;
    Instant expiry;  // Shared memory does not outlive the boot clock.
    DeletionCounts counts;
  };

  explicit DeletionRecords(conntrack::PageStore& pages);

  // A result is valid until the next GetOrAddRecord. That of FindRecord may have expired.
  Record* FindRecord(Kind kind, uint64_t id) const;
  Record& GetOrAddRecord(Instant now, Kind kind, uint64_t id, Duration lifetime);

 private:
  struct Index {
    std::map<uint64_t, Record*> by_id;
    std::multimap<Instant, Record*> by_expiry;
  };

  void AttachPage(conntrack::PageNumber page);
  void IndexRecord(Record& record);
  Record& AllocateRecord();

  conntrack::PageStore& pages_;
  std::map<Kind, Index> indexes_{{Kind::kAnnouncement, {}}, {Kind::kRequest, {}}};
  std::vector<Record*> free_records_;
  std::deque<Record> private_records_;  // For which the storage had no page.
};

}  // namespace epochwall::vswitch
