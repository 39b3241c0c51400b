// The connection table: one partition of entries for each port, in memory that outlives the process, and indexes over
// them in private memory.
//
// A page belongs to one partition and one address family. So a migration turns a table into a replica without touching
// an entry, and work on one port never reads another's. A page has three columns: Entry, the upper parts of IPv6
// addresses, and Provenance.
//
// The memory is never stale, but a process may be killed at any instruction. Each change therefore ends with the one
// store that makes it visible, and a replicated change takes its new version first.
//
// Calls for partitions of different shards may run in parallel, but only one at a time may create, discard or
// charge a partition.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "common/prefetch_list.h"
#include "switch/conntrack/flow_counters.h"
#include "switch/conntrack/partition.h"

namespace epochwall::conntrack {

using SlotList = absl::InlinedVector<Slot, 4>;

struct HashedKey {
  Key key;
  uint64_t hash = 0;
  // Where Table::PrefetchEntry found the hash. Only a hint: the table may have changed since.
  Slot candidate = kNoSlot;
};

// The entries of one key and one remote port.
struct FlowSlots {
  Slot& operator[](EntryType type) { return slots[static_cast<size_t>(type)]; }
  Slot operator[](EntryType type) const { return slots[static_cast<size_t>(type)]; }
  // The entry that can carry a pin.
  Slot FindConnectionOrTombstone() const {
    return std::max((*this)[EntryType::kConnection], (*this)[EntryType::kTombstone]);
  }

  std::array<Slot, 4> slots{};
};

class PreparedIndex;

class Table {
 public:
  static constexpr int kSlotBits = 7;  // A slot is a page's number and an index in the page.
  static constexpr uint32_t kScanEnd = UINT32_MAX;

  // Attaches to the tables in `pages`. Replicas follow in RunMaintenance, so that they do not delay forwarding. If
  // `prepared` is set, it is up to date, and its indexes and seed are taken instead.
  Table(PageStore& pages, uint64_t seed, PreparedIndex* prepared = nullptr, size_t shard_count = 1);

  static size_t GetStorageSize(size_t entry_count);

  const PageStore& pages() const { return pages_; }
  size_t shard_count() const { return shards_.size(); }
  size_t GetShardIndex(PortId port) const { return conntrack::GetShardIndex(port, shard_count()); }

  Partition* FindPartition(PortId port);
  const Partition* FindPartition(PortId port) const { return const_cast<Table*>(this)->FindPartition(port); }
  // Returns null if the storage is full.
  Partition* CreatePartition(PortId port, bool is_table);
  // Takes effect at once. RunMaintenance frees the pages.
  void DiscardPartition(PortId port);
  void AttachPartition(Partition& partition) { AttachPages(partition, SIZE_MAX); }
  // Attaches the whole partition, and charges its entries to `tenant_usage` and usage(). Null ends that.
  void SetTenantUsage(Partition& partition, SharedUsage* tenant_usage);
  // Adds the shard's changes to those two. Doing so for each entry would make threads contend for the counters.
  void PublishUsage(size_t shard_index);
  // For the thread that creates and discards them.
  const std::map<PortId, Partition>& partitions() const { return partitions_; }
  const absl::btree_map<PortId, Partition*>& GetShardPartitions(size_t shard_index) const {
    return shards_[shard_index].partitions;
  }

  HashedKey Hash(const Partition& partition, const Key& key) const { return {key, hasher_.HashKey(partition.id, key)}; }
  // A batch calls these three in order, some packets apart, so that the cache misses overlap.
  [[gnu::always_inline]] void PrefetchIndex(const Partition& partition, const packet::Tuple& tuple,
                                            HashedKey& key) const {
    key.key.Assign(tuple);
    key.hash = hasher_.HashKey(partition.id, key.key);
    partition.index->Prefetch(key.hash);
  }
  void PrefetchEntry(const Partition& partition, HashedKey& key) const {
    key.candidate = partition.index->FindCandidate(key.hash);
    if (key.candidate == kNoSlot) return;
    PrefetchLineForWrite(&GetEntry(key.candidate));
    PrefetchLine(pages_.LocateTag(key.candidate >> kSlotBits));
  }
  // `slot` may be free.
  void PrefetchRow(Slot slot) const {
    PrefetchLine(&GetEntry(slot));
    PrefetchLine(&GetProvenance(slot));
  }
  // One of the key's entries of type kConnection, or kNoSlot.
  [[gnu::always_inline]] Slot FindConnection(const Partition& partition, const HashedKey& key) const {
    if (key.candidate != kNoSlot && HasKey(key.candidate, partition, key.key, Entry::kKeyAndTypeMask) &&
        GetEntry(key.candidate).HasAny(Entry::kLive)) [[likely]] {
      return key.candidate;
    }
    return FindConnectionInIndex(partition, key);
  }
  // The slot after `previous` if it holds the connection of `key` and `remote_port`, or else kNoSlot.
  Slot MatchNextSlot(const Partition& partition, Slot previous, const Key& key, PortId remote_port) const {
    const Slot slot = previous + 1;
    const bool matches = HasEntry(partition, slot) && HasKey(slot, partition, key, Entry::kKeyAndTypeMask) &&
                         GetEntry(slot).remote_port == remote_port;
    return matches ? slot : kNoSlot;
  }
  // The key's entries of every type and remote port.
  SlotList FindAll(const Partition& partition, const HashedKey& key) const;
  // `slot`, a connection or a tombstone, and every other one with its key. The list may also have the key's SYN
  // entries.
  SlotList ListKeyEntries(const Partition& partition, Slot slot) const {
    return GetEntry(slot).HasAny(Entry::kSharesKey) ? FindAll(partition, Hash(partition, GetKey(slot)))
                                                    : SlotList{slot};
  }
  FlowSlots SelectFlow(const SlotList& slots, PortId remote_port) const;
  FlowSlots FindFlow(const Partition& partition, const HashedKey& key, PortId remote_port) const {
    return SelectFlow(FindAll(partition, key), remote_port);
  }

  // `key` replaces the key fields of `entry`. An entry of type kConnection takes the slot and the pin of the flow's
  // tombstone, and counts as a change unless it has kInitialVersion. Returns kNoSlot if the storage is full.
  Slot Insert(Partition& partition, const HashedKey& key, Entry entry, const Provenance& provenance);
  // Lets the flow's next connection take the SYN entry's slot, which saves two changes of the index.
  void ReplaceSynEntryWithTombstone(Partition& partition, Slot slot);
  // Takes effect after all earlier stores, and before all later ones.
  void ChangeType(Partition& partition, Slot slot, EntryType type);
  // Gives a table's entry the next version, and logs it. Call it before the change.
  void MarkChanged(Partition& partition, Slot slot);
  // Leaves a tombstone, which keeps the pin, for a table's connection, and nothing for any other entry.
  void Delete(Partition& partition, Slot slot);
  // The ports that MarkChanged has seen since the last call.
  void TakeChangedPorts(size_t shard_index, absl::FunctionRef<void(PortId)> visit);

  // Visits the partition's entries from `cursor`, which starts at 0, in at most `max_page_count` pages. Stops at the
  // first for which `visit` returns false. Returns the cursor from which to continue, or kScanEnd.
  uint32_t Scan(const Partition& partition, uint32_t cursor, size_t max_page_count,
                absl::FunctionRef<bool(Slot)> visit) const;
  // `slot` may be any number.
  bool HasEntry(const Partition& partition, Slot slot) const {
    return slot < GetSlotLimit() && FindPageOwner(slot) == &partition &&
           (slot & kIndexMask) < kCapacities[page_states_[slot >> kSlotBits].is_ipv6] &&
           GetEntry(slot).HasAny(Entry::kLive);
  }
  // Null for a page without entries. `slot` is below GetSlotLimit().
  Partition* FindPageOwner(Slot slot) const { return page_states_[slot >> kSlotBits].owner; }
  // Also null for another shard's page, whose owner may be freed at any time.
  Partition* FindPageOwner(Slot slot, size_t shard_index) const {
    return page_states_[slot >> kSlotBits].owner_shard == shard_index ? FindPageOwner(slot) : nullptr;
  }
  Slot GetSlotLimit() const { return slot_limit_; }

  Entry& GetEntry(Slot slot) const {
    return reinterpret_cast<Entry*>(pages_.GetPage(slot >> kSlotBits))[slot & kIndexMask];
  }
  Provenance& GetProvenance(Slot slot) const;
  Key GetKey(Slot slot) const { return MakeKey(GetEntry(slot), pages_.GetPage(slot >> kSlotBits), slot & kIndexMask); }

  // Null unless StartCounters has followed the slot's last Insert. A connection's tombstone keeps them.
  FlowCounters* FindCounters(Slot slot) const {
    FlowCounters* const counters = LocateCounters(slot);
    return counters != nullptr && counters->start_unix_ns != 0 ? counters : nullptr;
  }
  // Starts at zero. Returns null if the storage has no spare room, which takes a system call to find out.
  FlowCounters* StartCounters(Slot slot, int64_t start_unix_ns);
  bool HasCounterPage(Slot slot) const { return LocateCounters(slot) != nullptr; }
  void PrefetchCounters(Slot slot) const {
    if (const FlowCounters* const counters = LocateCounters(slot)) PrefetchLineForWrite(counters);
  }
  // Frees those of all entries in the slot's page.
  void FreeCounters(Slot slot) { FreeCounterPage(slot >> kSlotBits); }

  // If a third of the partition's slots are free, moves entries together and frees a few pages. Returns whether it did.
  bool CompactPartition(Partition& partition);
  bool NeedsMaintenance(size_t shard_index) const {
    return !shards_[shard_index].unattached_ports.empty() || !shards_[shard_index].discarded.empty();
  }
  // Attaches or frees a few pages.
  void RunMaintenance(size_t shard_index);

  // For another process's PreparedIndex. The list has a byte for each page, which is 1 if no entry was added, removed
  // or given another type there since TrackPageChanges.
  void TrackPageChanges();
  std::string ListUnchangedPages() const;

  // Of the ports that are bound here.
  Usage GetUsage() const { return usage_.Load(); }
  size_t GetIndexMemoryUsage() const;
  void ListHotMemory(PrefetchList& list) const {
    list.AddMembers(hasher_, slot_limit_);
    list.AddMembers(shards_.front().unattached_ports, shards_.front().unpublished_partitions);
  }

 private:
  friend class PreparedIndex;

  // A page of partition headers. A page of entries has its partition's ID above a bit for IPv6.
  static constexpr uint32_t kDirectoryTag = 1;
  static constexpr uint32_t kIndexMask = (1 << kSlotBits) - 1;
  // These two are indexed by Key::IsIpv6.
  static constexpr std::array<size_t, 2> kRowSizes = {sizeof(Entry) + sizeof(Provenance),
                                                      sizeof(Entry) + sizeof(Ipv6Words) + sizeof(Provenance)};
  static constexpr std::array<uint32_t, 2> kCapacities = {PageStore::kPageSize / kRowSizes[0],
                                                          PageStore::kPageSize / kRowSizes[1]};

  struct alignas(64) Shard {
    ShardIndexes indexes;
    std::vector<PortId> unattached_ports;
    std::vector<std::map<PortId, Partition>::node_type> discarded;
    std::vector<PortId> changed_ports;
    std::vector<Partition*> unpublished_partitions;
    absl::btree_map<PortId, Partition*> partitions;
  };
  struct alignas(64) PageState {
    Relaxed<Partition*> owner;             // Other shards read it.
    std::array<uint64_t, 2> free_slots{};  // A bit for each.
    bool is_ipv6 = false;
    bool is_unchanged = false;
    PageNumber counter_page = 0;
    Relaxed<size_t> owner_shard = SIZE_MAX;  // Other shards read it too.
  };

  static std::span<PartitionHeader> GetHeaders(const PageStore& pages, PageNumber page) {
    return {reinterpret_cast<PartitionHeader*>(pages.GetPage(page)), PageStore::kPageSize / sizeof(PartitionHeader)};
  }
  static bool IsUsed(const Entry& entry, bool is_ipv6_page) {
    return entry.HasAny(Entry::kLive) && ((entry.kind & Key::kIpv6) != 0) == is_ipv6_page;
  }
  static Key MakeKey(const Entry& entry, const uint8_t* page, uint32_t row) {
    Key key{entry.addresses, entry.l4_ports, static_cast<uint16_t>(entry.kind & Key::kKindMask)};
    if (key.IsIpv6()) key.upper = reinterpret_cast<const Ipv6Words*>(page + kCapacities[1] * sizeof(Entry))[row];
    return key;
  }
  static std::array<uint64_t, 2> GetSlotMask(bool is_ipv6) {
    return {UINT64_MAX, UINT64_MAX >> (128 - kCapacities[is_ipv6])};
  }
  void MarkPageChanged(Slot slot) { page_states_[slot >> kSlotBits].is_unchanged = false; }
  Ipv6Words& GetUpperAddresses(Slot slot) const {
    uint8_t* column = pages_.GetPage(slot >> kSlotBits) + kCapacities[1] * sizeof(Entry);
    return reinterpret_cast<Ipv6Words*>(column)[slot & kIndexMask];
  }
  CounterPage& GetCounterPage(PageNumber page) const { return *reinterpret_cast<CounterPage*>(pages_.GetPage(page)); }
  FlowCounters* LocateCounters(Slot slot) const {
    const PageNumber page = page_states_[slot >> kSlotBits].counter_page;
    return page != 0 ? &GetCounterPage(page).rows[slot & kIndexMask] : nullptr;
  }
  void ClearCounters(Slot slot) const {
    if (FlowCounters* const counters = LocateCounters(slot)) counters->start_unix_ns = 0;
  }
  bool HasKey(Slot slot, const Partition& partition, const Key& key, uint16_t kind_mask) const {
    const Entry& entry = GetEntry(slot);
    return entry.addresses == key.addresses && entry.l4_ports == key.l4_ports &&
           *pages_.LocateTag(slot >> kSlotBits) >> 1 == partition.id && (entry.kind & kind_mask) == key.kind &&
           (!key.IsIpv6() || GetUpperAddresses(slot) == key.upper);
  }
  uint64_t HashSlot(const Partition& partition, Slot slot) const { return hasher_.HashKey(partition.id, GetKey(slot)); }
  Slot FindConnectionInIndex(const Partition& partition, const HashedKey& key) const;
  void CountEntry(Partition& partition, EntryType type, int difference);
  void SetPublishedUsage(Partition& partition, Usage usage);
  void WriteRow(Slot slot, Entry entry, const Key& key, const Provenance& provenance);

  Partition& AddPartition(PartitionHeader& header, bool is_table);
  void ConvertPreviousFormat();
  void ExtendPageStates(size_t page_count);
  void AttachDirectory(PageNumber page);
  void AttachPages(Partition& partition, size_t max_page_count);
  void AttachCounterPages();
  void FreeCounterPage(PageNumber entry_page);
  void AdoptIndexes(PreparedIndex& prepared);
  Slot AllocateSlot(Partition& partition, bool is_ipv6);
  void AddFreeSlot(Partition& partition, Slot slot);
  void FreeSlot(Partition& partition, Slot slot);
  void MoveEntry(Partition& partition, Slot source);

  PageStore& pages_;
  Hasher hasher_;
  std::vector<Shard> shards_;
  PageState* page_states_ = nullptr;  // In `page_state_storage_`, which never moves.
  std::atomic<Slot> slot_limit_ = 0;
  std::map<PortId, Partition> partitions_;
  std::vector<PartitionHeader*> free_headers_;
  uint32_t last_partition_id_ = 0;
  AdaptiveMutex page_mutex_;  // For `page_state_storage_` and Progress::moving_slots.
  std::vector<PageState> page_state_storage_;
  SharedUsage usage_;
};

}  // namespace epochwall::conntrack
