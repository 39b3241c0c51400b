#include "switch/core/deletion_records.h"

#include "switch/conntrack/entry.h"

namespace epochwall::vswitch {
namespace {

using conntrack::PageNumber;
using conntrack::PageStore;

constexpr size_t kMaxRecordCountPerKind = 65536;
static_assert(sizeof(DeletionRecords::Record) == 32);

}  // namespace

DeletionRecords::DeletionRecords(PageStore& pages) : pages_(pages) {
  for (PageNumber page = 0; page < pages.page_count(); ++page) {
    if (pages.GetTag(page) == PageStore::kDeletionTag) AttachPage(page);
  }
}

DeletionRecords::Record* DeletionRecords::FindRecord(Kind kind, uint64_t id) const {
  const auto& records = indexes_.at(kind).by_id;
  const auto found = records.find(id);
  return found != records.end() ? found->second : nullptr;
}

DeletionRecords::Record& DeletionRecords::GetOrAddRecord(Instant now, Kind kind, uint64_t id, Duration lifetime) {
  auto& [by_id, by_expiry] = indexes_.at(kind);
  while (by_expiry.size() > kMaxRecordCountPerKind || (!by_expiry.empty() && by_expiry.begin()->first <= now)) {
    Record* const oldest = by_expiry.extract(by_expiry.begin()).mapped();
    by_id.erase(oldest->id);
    oldest->kind = Kind::kFree;
    free_records_.push_back(oldest);
  }
  if (Record* const record = FindRecord(kind, id)) return *record;
  conntrack::OrderStores();
  Record& record = AllocateRecord() = {.id = id, .expiry = now + lifetime};
  conntrack::OrderStores();
  record.kind = kind;
  IndexRecord(record);
  return record;
}

void DeletionRecords::AttachPage(PageNumber page) {
  for (Record& record :
       std::span(reinterpret_cast<Record*>(pages_.GetPage(page)), PageStore::kPageSize / sizeof(Record)))
    record.kind == Kind::kFree ? free_records_.push_back(&record) : IndexRecord(record);
}

void DeletionRecords::IndexRecord(Record& record) {
  Index& index = indexes_[record.kind];
  index.by_id[record.id] = &record;
  index.by_expiry.emplace(record.expiry, &record);
}

DeletionRecords::Record& DeletionRecords::AllocateRecord() {
  if (free_records_.empty()) {
    const PageNumber page = pages_.AllocatePage(PageStore::kDeletionTag);
    if (page == 0) return private_records_.emplace_back();
    AttachPage(page);
  }
  Record& record = *free_records_.back();
  free_records_.pop_back();
  return record;
}

}  // namespace epochwall::vswitch
