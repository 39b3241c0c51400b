// Fixed-size records in the table's storage, which outlives the process.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "switch/conntrack/entry.h"
#include "switch/conntrack/page_store.h"

namespace epochwall::datapath {

// A Record's `tenant` is 0 while it is free. Beyond `max_page_count`, or if the storage is full, records are in private
// memory, and a restart loses them. A record never moves.
template <typename Record>
class RecordPool {
 public:
  RecordPool(conntrack::PageStore& pages, uint32_t tag, size_t max_page_count)
      : pages_(pages), tag_(tag), max_page_count_(max_page_count) {}

  // Takes a page with this pool's tag. `visit` gets its used records, and may free them.
  void AdoptPage(conntrack::PageNumber page, absl::FunctionRef<void(Record&)> visit) {
    ++page_count_;
    for (Record& record : std::span(reinterpret_cast<Record*>(pages_.GetPage(page)), kRecordsPerPage)) {
      if (record.tenant == TenantId{}) {
        free_records_.push_back(&record);
      } else {
        visit(record);
      }
    }
  }

  Record& AddRecord(Record value) {
    if (free_records_.empty() && page_count_ < max_page_count_) {
      if (const conntrack::PageNumber page = pages_.AllocatePage(tag_); page != 0) AdoptPage(page, [](Record&) {});
    }
    if (free_records_.empty()) {
      auto record = std::make_unique<Record>(value);
      return *private_records_.try_emplace(record.get(), std::move(record)).first->second;
    }
    Record& record = *free_records_.back();
    free_records_.pop_back();
    const TenantId tenant = std::exchange(value.tenant, {});
    record = value;
    conntrack::OrderStores();
    record.tenant = tenant;
    return record;
  }

  void FreeRecord(Record& record) {
    record.tenant = {};
    conntrack::OrderStores();
    if (private_records_.erase(&record) == 0) free_records_.push_back(&record);
  }

 private:
  static constexpr size_t kRecordsPerPage = conntrack::PageStore::kPageSize / sizeof(Record);

  conntrack::PageStore& pages_;
  const uint32_t tag_;
  const size_t max_page_count_;
  size_t page_count_ = 0;
  std::vector<Record*> free_records_;
  absl::flat_hash_map<const Record*, std::unique_ptr<Record>> private_records_;
};

}  // namespace epochwall::datapath
