// Keeps the announcements that await a claim in the table's storage. A VM may announce an address only once, so a
// restart must not forget it.
#pragma once

#include <map>
#include <vector>

#include "common/ip_address.h"
#include "switch/conntrack/page_store.h"

namespace epochwall::datapath {

class SavedAnnouncements {
 public:
  struct Row {
    PortId port{};  // 0 if the row is free.
    Epoch binding = 0;
    Epoch max_pending_epoch = 0;  // A later claim of the port satisfies the announcement.
    IpAddress address;
  };

  explicit SavedAnnouncements(conntrack::PageStore& pages);

  std::vector<Row> ListRows() const;
  // Saves nothing if the storage has no room.
  void PutRow(const Row& row);
  void EraseRowsIf(absl::FunctionRef<bool(const Row&)> predicate);

 private:
  void AttachPage(conntrack::PageNumber page);

  conntrack::PageStore& pages_;
  std::map<std::pair<PortId, IpAddress>, Row*> rows_;
  std::vector<Row*> free_rows_;
};

}  // namespace epochwall::datapath
