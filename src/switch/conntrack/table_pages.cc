// Table's operations on pages and partitions: attaching, allocating and returning memory.
#include <algorithm>
#include <bit>

#include "absl/container/flat_hash_map.h"
#include "switch/conntrack/prepared_index.h"
#include "switch/conntrack/previous_format.h"
#include "switch/conntrack/upgrade_window.h"

namespace epochwall::conntrack {
namespace {

constexpr uint32_t kMaxPartitionId = 1 << 30;
constexpr size_t kPagesPerSlice = 32;

}  // namespace

Table::Table(PageStore& pages, uint64_t seed, PreparedIndex* prepared, size_t shard_count)
    : pages_(pages), hasher_(prepared != nullptr ? prepared->hasher_ : Hasher(seed)), shards_(shard_count) {
  page_state_storage_.reserve(std::max<size_t>(pages.GetMaxPageCount(), pages.page_count()));
  page_states_ = page_state_storage_.data();
  ExtendPageStates(pages.page_count());
  for (PageNumber page = 0; page < pages.page_count(); ++page) {
    if (pages.GetTag(page) == kDirectoryTag) AttachDirectory(page);
  }
  absl::flat_hash_map<uint32_t, Partition*> partitions_by_id;
  for (auto& [port, partition] : partitions_) partitions_by_id[partition.id] = &partition;
  std::vector<size_t> table_slot_counts(shard_count);
  for (PageNumber page = 0; page < pages.page_count(); ++page) {
    const uint32_t tag = pages.GetTag(page);
    if (tag <= kDirectoryTag || tag >= PageStore::kRuleHitTag) continue;
    Partition* owner = partitions_by_id[tag >> 1];
    if (owner == nullptr) {
      pages.FreePage(page);
      continue;
    }
    page_states_[page] = {.owner = owner, .is_ipv6 = (tag & 1) != 0, .owner_shard = owner->shard_index};
    owner->pages.push_back(page);
    if (owner->IsTable()) table_slot_counts[owner->shard_index] += kCapacities[tag & 1];
  }
  AttachCounterPages();
  pages.UpgradeFormat([&] {
    ConvertPreviousFormat();
    RenewUpgradeWindow(pages.progress());
  });
  // A predecessor that was killed in MoveEntry may have left the entry in both slots.
  const auto [source, destination] = pages.progress().moving_slots;
  const Partition* owner = source < GetSlotLimit() ? FindPageOwner(source) : nullptr;
  if (owner != nullptr && HasEntry(*owner, source) && HasEntry(*owner, destination)) GetEntry(source).flags = 0;
  OrderStores();
  pages.progress().moving_slots = {};

  if (prepared != nullptr) {
    AdoptIndexes(*prepared);
    return;
  }
  for (size_t index = 0; index < shard_count; ++index) shards_[index].indexes.tables.Reserve(table_slot_counts[index]);
  for (auto& [port, partition] : partitions_) {
    if (partition.IsTable()) AttachPages(partition, SIZE_MAX);
    if (!partition.IsAttached()) shards_[partition.shard_index].unattached_ports.push_back(port);
  }
}

void Table::ConvertPreviousFormat() {
  for (const auto& [port, partition] : partitions_) {
    for (const PageNumber page : partition.pages) {
      const bool is_ipv6 = page_states_[page].is_ipv6;
      for (Slot slot = page << kSlotBits; (slot & kIndexMask) < kCapacities[is_ipv6]; ++slot) {
        if (IsUsed(GetEntry(slot), is_ipv6)) ConvertPreviousRow(GetEntry(slot), GetProvenance(slot));
      }
    }
  }
}

size_t Table::GetStorageSize(size_t entry_count) { return (entry_count / kCapacities[1] + 1) * PageStore::kPageSize; }

size_t Table::GetIndexMemoryUsage() const {
  size_t byte_count = 0;
  for (const Shard& shard : shards_)
    byte_count += shard.indexes.tables.GetMemoryUsage() + shard.indexes.replicas.GetMemoryUsage();
  return byte_count;
}

Partition& Table::AddPartition(PartitionHeader& header, bool is_table) {
  const size_t shard_index = GetShardIndex(header.port);
  Partition& partition = partitions_[header.port];
  shards_[shard_index].partitions[header.port] = &partition;
  return partition = {header.id, shards_[shard_index].indexes.Select(is_table), &header, shard_index};
}

void Table::ExtendPageStates(size_t page_count) {
  const std::lock_guard lock(page_mutex_);
  if (page_count <= page_state_storage_.size()) return;
  page_state_storage_.resize(page_count);
  slot_limit_ = page_count << kSlotBits;
}

void Table::AttachDirectory(PageNumber page) {
  for (PartitionHeader& header : GetHeaders(pages_, page)) {
    if (header.id == 0 || header.id > kMaxPartitionId || partitions_.contains(header.port)) {
      header.id = 0;
      free_headers_.push_back(&header);
      continue;
    }
    AddPartition(header, header.binding != 0);
    last_partition_id_ = std::max(last_partition_id_, header.id);
  }
}

void Table::AttachPages(Partition& partition, size_t max_page_count) {
  for (; !partition.IsAttached() && max_page_count > 0; --max_page_count) {
    const PageNumber page = partition.pages[partition.attached_page_count++];
    const bool is_ipv6 = page_states_[page].is_ipv6;
    std::array<std::pair<uint64_t, Slot>, kCapacities[0]> cells;
    size_t cell_count = 0;
    for (Slot slot = page << kSlotBits; (slot & kIndexMask) < kCapacities[is_ipv6]; ++slot) {
      Entry& entry = GetEntry(slot);
      if (IsUsed(entry, is_ipv6)) {
        cells[cell_count] = {HashSlot(partition, slot), slot};
        partition.index->Prefetch(cells[cell_count++].first);
        CountEntry(partition, entry.GetType(), 1);
      } else {
        entry.flags = 0;
        AddFreeSlot(partition, slot);
      }
    }
    for (const auto& [hash, slot] : std::span(cells).first(cell_count)) partition.index->Insert(hash, slot);
  }
}

void Table::AdoptIndexes(PreparedIndex& prepared) {
  for (size_t index = 0; index < shard_count(); ++index) std::swap(shards_[index].indexes, prepared.indexes_.at(index));
  for (PageNumber number = 0; number < page_state_storage_.size(); ++number) {
    PageState& page = page_states_[number];
    if (page.owner == nullptr) continue;
    Partition& partition = *page.owner;
    const PreparedIndex::Page& indexed = prepared.pages_.at(number);
    page.free_slots = {indexed.free_slots[0], indexed.free_slots[1] & GetSlotMask(page.is_ipv6)[1]};
    const int free_slot_count = std::popcount(page.free_slots[0]) + std::popcount(page.free_slots[1]);
    absl::btree_set<PageNumber>& pages_with_room = partition.pages_with_room[page.is_ipv6];
    if (free_slot_count > 0) pages_with_room.insert(pages_with_room.end(), number);
    partition.free_slot_counts[page.is_ipv6] += free_slot_count;
    partition.usage.entry_count += indexed.usage.entry_count;
    partition.usage.tombstone_count += indexed.usage.tombstone_count;
    ++partition.attached_page_count;
  }
}

void Table::TrackPageChanges() {
  for (PageState& page : page_state_storage_) page.is_unchanged = true;
}

std::string Table::ListUnchangedPages() const {
  std::string flags(page_state_storage_.size(), 0);
  std::ranges::transform(page_state_storage_, flags.begin(), &PageState::is_unchanged);
  return flags;
}

Partition* Table::FindPartition(PortId port) {
  const auto& partitions = shards_[GetShardIndex(port)].partitions;
  const auto found = partitions.find(port);
  return found == partitions.end() ? nullptr : found->second;
}

Partition* Table::CreatePartition(PortId port, bool is_table) {
  if (free_headers_.empty()) {
    const PageNumber page = pages_.AllocatePage(kDirectoryTag);
    if (page == 0) return nullptr;
    AttachDirectory(page);
  }
  PartitionHeader* header = free_headers_.back();
  free_headers_.pop_back();
  *header = {.port = port};
  OrderStores();
  header->id = ++last_partition_id_;
  return &AddPartition(*header, is_table);
}

void Table::DiscardPartition(PortId port) {
  Partition& partition = partitions_.at(port);
  SetTenantUsage(partition, nullptr);
  for (const PageNumber page : partition.pages) {
    page_states_[page].owner = nullptr;
    page_states_[page].owner_shard = SIZE_MAX;
  }
  partition.header->id = 0;
  free_headers_.push_back(std::exchange(partition.header, nullptr));
  shards_[partition.shard_index].partitions.erase(port);
  shards_[partition.shard_index].discarded.push_back(partitions_.extract(port));
}

void Table::RunMaintenance(size_t shard_index) {
  Shard& shard = shards_[shard_index];
  if (!shard.unattached_ports.empty()) {
    Partition* partition = FindPartition(shard.unattached_ports.back());
    if (partition != nullptr) AttachPages(*partition, kPagesPerSlice);
    if (partition == nullptr || partition->IsAttached()) shard.unattached_ports.pop_back();
    return;
  }
  for (size_t count = 0; count < kPagesPerSlice && !shard.discarded.empty(); ++count) {
    Partition& partition = shard.discarded.back().mapped();
    if (partition.pages.empty()) {
      shard.discarded.pop_back();
      continue;
    }
    Scan(partition, (partition.pages.size() - 1) << kSlotBits, 1, [&](Slot slot) {
      partition.index->Erase(HashSlot(partition, slot), slot);
      return true;
    });
    FreeCounterPage(partition.pages.back());
    pages_.FreePage(partition.pages.back());
    partition.pages.pop_back();
    partition.attached_page_count = std::min(partition.attached_page_count, partition.pages.size());
  }
}

Slot Table::AllocateSlot(Partition& partition, bool is_ipv6) {
  absl::btree_set<PageNumber>& pages_with_room = partition.pages_with_room[is_ipv6];
  if (pages_with_room.empty()) {
    const PageNumber page = pages_.AllocatePage(partition.id << 1 | (is_ipv6 ? 1 : 0));
    if (page == 0) return kNoSlot;
    ExtendPageStates(page + 1);
    page_states_[page] = {.owner = &partition,
                          .free_slots = GetSlotMask(is_ipv6),
                          .is_ipv6 = is_ipv6,
                          .owner_shard = partition.shard_index};
    partition.pages.push_back(page);
    ++partition.attached_page_count;
    partition.free_slot_counts[is_ipv6] += kCapacities[is_ipv6];
    pages_with_room.insert(page);
  }
  const PageNumber page = *pages_with_room.begin();
  std::array<uint64_t, 2>& free_slots = page_states_[page].free_slots;
  const size_t word = free_slots[0] == 0 ? 1 : 0;
  const Slot slot = page << kSlotBits | (64 * word + std::countr_zero(free_slots[word]));
  free_slots[word] &= free_slots[word] - 1;
  if ((free_slots[0] | free_slots[1]) == 0) pages_with_room.erase(pages_with_room.begin());
  --partition.free_slot_counts[is_ipv6];
  MarkPageChanged(slot);
  ClearCounters(slot);
  // Partitions take turns, so the processor sees no sequence.
  if ((slot & kIndexMask) + 1 < kCapacities[is_ipv6]) {
    PrefetchLineForWrite(&GetEntry(slot + 1));
    PrefetchLineForWrite(&GetProvenance(slot + 1));
  }
  return slot;
}

void Table::AddFreeSlot(Partition& partition, Slot slot) {
  PageState& page = page_states_[slot >> kSlotBits];
  if ((page.free_slots[0] | page.free_slots[1]) == 0) partition.pages_with_room[page.is_ipv6].insert(slot >> kSlotBits);
  page.free_slots[(slot & kIndexMask) / 64] |= uint64_t{1} << slot % 64;
  ++partition.free_slot_counts[page.is_ipv6];
}

void Table::FreeSlot(Partition& partition, Slot slot) {
  MarkPageChanged(slot);
  partition.index->Erase(HashSlot(partition, slot), slot);
  GetEntry(slot).flags = 0;
  OrderStores();
  AddFreeSlot(partition, slot);
}

// Another page has room.
void Table::MoveEntry(Partition& partition, Slot source) {
  const HashedKey key = Hash(partition, GetKey(source));
  const Slot destination = AllocateSlot(partition, key.key.IsIpv6());
  const uint64_t log_index = GetEntry(source).version - partition.GetLogStart() - 1;
  if (log_index < partition.log.size() && partition.log[log_index] == source) partition.log[log_index] = destination;
  if (const FlowCounters* const counters = FindCounters(source)) {
    if (FlowCounters* const copy = StartCounters(destination, counters->start_unix_ns)) *copy = *counters;
  }
  const std::lock_guard lock(page_mutex_);
  pages_.progress().moving_slots = {source, destination};
  WriteRow(destination, GetEntry(source), key.key, GetProvenance(source));
  partition.index->Insert(key.hash, destination);
  OrderStores();
  FreeSlot(partition, source);
  pages_.progress().moving_slots = {};
  OrderStores();
}

bool Table::CompactPartition(Partition& partition) {
  constexpr size_t kMaxFreedPageCount = 8;
  size_t freed_page_count = 0;
  for (const bool is_ipv6 : {false, true}) {
    size_t& free_slot_count = partition.free_slot_counts[is_ipv6];
    const size_t used_slot_count = partition.usage.entry_count + partition.usage.tombstone_count;
    while (partition.IsAttached() && freed_page_count < kMaxFreedPageCount &&
           free_slot_count >= kCapacities[is_ipv6] + used_slot_count / 2) {
      // AllocateSlot takes the last page's slots last, and the other pages have enough.
      const PageNumber page = *partition.pages_with_room[is_ipv6].rbegin();
      for (Slot slot = page << kSlotBits; (slot & kIndexMask) < kCapacities[is_ipv6]; ++slot) {
        if (GetEntry(slot).HasAny(Entry::kLive)) MoveEntry(partition, slot);
      }
      partition.pages_with_room[is_ipv6].erase(page);
      free_slot_count -= kCapacities[is_ipv6];
      std::erase(partition.pages, page);
      --partition.attached_page_count;
      ++partition.layout_version;
      FreeCounterPage(page);
      page_states_[page] = {};
      pages_.FreePage(page);
      ++freed_page_count;
    }
  }
  return freed_page_count > 0;
}

}  // namespace epochwall::conntrack
