#include "switch/conntrack/prepared_index.h"

#include "absl/container/flat_hash_map.h"

namespace epochwall::conntrack {
namespace {

// Keeps a PageStore from formatting the bytes.
class ReadOnlyStorage final : public Storage {
 public:
  explicit ReadOnlyStorage(std::span<uint8_t> bytes) : bytes_(bytes) {}

  std::span<uint8_t> GetBytes() override { return bytes_; }
  size_t GetMaxSize() const override { return bytes_.size(); }
  bool Allocate(size_t /*offset*/, size_t /*size*/) override { return false; }
  void Release(size_t /*offset*/, size_t /*size*/) override {}

 private:
  std::span<uint8_t> bytes_;
};

}  // namespace

void PreparedIndex::Update(std::span<uint8_t> bytes, std::string_view identity, std::string_view unchanged_pages) {
  ReadOnlyStorage storage(bytes);
  const PageStore store(storage, identity);
  pages_.resize(store.page_count());
  absl::flat_hash_map<uint32_t, Index*> indexes_by_partition;
  for (PageNumber number = 0; number < pages_.size(); ++number) {
    if (store.GetTag(number) != Table::kDirectoryTag) continue;
    for (const PartitionHeader& header : Table::GetHeaders(store, number)) {
      if (header.id != 0)
        indexes_by_partition[header.id] =
            indexes_[GetShardIndex(header.port, indexes_.size())].Select(header.binding != 0);
    }
  }
  for (PageNumber number = 0; number < pages_.size(); ++number) {
    Page& page = pages_[number];
    const uint32_t tag = store.GetTag(number);
    Index* const index = tag > Table::kDirectoryTag ? indexes_by_partition[tag >> 1] : nullptr;
    if (tag != page.tag || index != page.index) {
      if (page.index != nullptr) UpdatePage(number, nullptr);
      page.tag = tag;
      page.index = index;
    } else if (number < unchanged_pages.size() && unchanged_pages[number] != 0) {
      continue;
    }
    if (index != nullptr) UpdatePage(number, store.GetPage(number));
  }
}

void PreparedIndex::UpdatePage(PageNumber number, const uint8_t* content) {
  Page& page = pages_[number];
  const bool is_ipv6 = (page.tag & 1) != 0;
  const auto old_free_slots = std::exchange(page.free_slots, {UINT64_MAX, UINT64_MAX});
  page.usage = {};
  page.hashes.resize(Table::kCapacities[is_ipv6]);
  absl::InlinedVector<Slot, Table::kCapacities[0]> added_slots;
  for (uint32_t row = 0; row < page.hashes.size(); ++row) {
    const Slot slot = number << Table::kSlotBits | row;
    const uint64_t bit = uint64_t{1} << row % 64;
    const bool was_used = (old_free_slots[row / 64] & bit) == 0;
    const Entry entry = content != nullptr ? reinterpret_cast<const Entry*>(content)[row] : Entry();
    if (!Table::IsUsed(entry, is_ipv6)) {
      if (was_used) page.index->Erase(page.hashes[row], slot);
      continue;
    }
    page.free_slots[row / 64] &= ~bit;
    ++(entry.GetType() == EntryType::kTombstone ? page.usage.tombstone_count : page.usage.entry_count);
    const uint64_t hash = hasher_.HashKey(page.tag >> 1, Table::MakeKey(entry, content, row));
    if (was_used && hash == page.hashes[row]) continue;
    if (was_used) page.index->Erase(page.hashes[row], slot);
    page.hashes[row] = hash;
    page.index->Prefetch(hash);
    added_slots.push_back(slot);
  }
  for (const Slot slot : added_slots) page.index->Insert(page.hashes[slot & Table::kIndexMask], slot);
}

}  // namespace epochwall::conntrack
