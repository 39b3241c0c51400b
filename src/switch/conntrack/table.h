// The connection table: entries in the state file, and an index over them in private memory.
//
// A process may be killed at any instruction, and after a power loss each page may be of a different age. Three rules
// make whatever is left usable:
//   - An entry's identity (key, remote port, orientation) never changes and has a checksum. kLive is written last.
//   - Its verdict and peer address are not trusted after a restart: the first lookup clears them.
//   - Any mix of old and new values in the other fields only changes a timeout or an orientation conflict's outcome.
//
// A segment holds 511 entries in three columns: the 64-byte Entry, the 40-byte Provenance, and 24 bytes that only
// IPv6 touches. Attaching reads the first column and writes nothing, so it dirties no page.
#pragma once

#include <cstdint>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "switch/conntrack/entry.h"
#include "switch/conntrack/index.h"
#include "switch/conntrack/state_file.h"

namespace epochwall::conntrack {

using SlotList = absl::InlinedVector<Slot, 4>;

struct HashedKey {
  Key key;
  uint64_t hash = 0;
  Slot candidate =
      kNoSlot;  // Where Table::PrefetchEntry found the hash. Only a hint: the table may have changed since.
};

class Table {
 public:
  static constexpr uint32_t kSlotsPerSegment = 512;  // The first is the segment's header.

  // Calls `visit_attached` for each entry that `file` holds.
  Table(StateFile& file, uint32_t max_entries, uint64_t seed, absl::FunctionRef<void(Entry&)> visit_attached);

  static size_t GetMaxSegmentCount(uint32_t max_entries) { return max_entries / (kSlotsPerSegment - 1) + 1; }

  HashedKey Hash(const Key& key) const { return {key, hasher_.HashKey(key)}; }
  // The same for Key::FromTuple(port, tuple), in place.
  [[gnu::always_inline]] void AssignKey(PortId port, const packet::Tuple& tuple, HashedKey& key) const {
    key.key.Assign(port, tuple);
    key.hash = hasher_.HashKey(key.key);
  }
  // A batch calls these three in order, some packets apart, so that the cache misses overlap.
  void PrefetchIndex(const HashedKey& key) const { index_.Prefetch(key.hash); }
  void PrefetchEntry(HashedKey& key) const {
    key.candidate = index_.FindCandidate(key.hash);
    if (key.candidate != kNoSlot) PrefetchLine(&GetEntry(key.candidate));
  }
  Slot Find(const HashedKey& key) const {
    if (key.candidate != kNoSlot && HasKey(key.candidate, key.key) && GetEntry(key.candidate).HasAny(Entry::kLive))
        [[likely]]
      return key.candidate;
    return FindInIndex(key);
  }
  // The entry for `key`, if there is one, and then its alternates.
  SlotList FindAll(const HashedKey& key) const;
  void SetAlternate(Slot slot, bool is_alternate);

  // `key` must be absent or an alternate, and replaces the key fields of `entry`. Returns kNoSlot if the table or
  // storage is full.
  Slot Insert(const HashedKey& key, const Entry& entry, const Provenance& provenance);
  void Erase(Slot slot);

  // References stay valid for the table's lifetime.
  Entry& GetEntry(Slot slot) const { return GetColumns(slot).entries[slot % kSlotsPerSegment]; }
  Provenance& GetProvenance(Slot slot) const { return GetColumns(slot).provenances[slot % kSlotsPerSegment]; }
  Key GetKey(Slot slot) const {
    const Entry& entry = GetEntry(slot);
    Key key{entry.port, entry.addresses, entry.l4_ports, entry.kind};
    if (key.IsIpv6()) key.upper = GetUpperAddresses(slot);
    return key;
  }
  // For any slot below GetSlotLimit().
  bool IsLive(Slot slot) const { return slot % kSlotsPerSegment != 0 && GetEntry(slot).HasAny(Entry::kLive); }
  Slot GetSlotLimit() const { return segments_.size() * kSlotsPerSegment; }

  // True for an entry from the file whose verdict and peer address are still those of an earlier process.
  bool IsUnchecked(Slot slot) const { return slot < unchecked_limit_ && unchecked_[slot]; }
  void SetChecked(Slot slot) { unchecked_[slot] = false; }

  // Slots that were inserted, erased or passed to MarkChanged, with repeats. The reader clears the list.
  std::vector<Slot>& changed_slots() { return changed_slots_; }
  void MarkChanged(Slot slot) { changed_slots_.push_back(slot); }

  StateFile& file() const { return file_; }
  size_t size() const { return size_; }
  uint32_t max_entries() const { return max_entries_; }
  size_t GetIndexMemoryUsage() const { return index_.GetMemoryUsage(); }

 private:
  struct Columns {
    std::array<Entry, kSlotsPerSegment> entries;
    std::array<Provenance, kSlotsPerSegment> provenances;
    std::array<Ipv6Words, kSlotsPerSegment> upper_addresses;
  };
  static_assert(sizeof(Columns) == kSegmentSize && sizeof(Entry) == kSegmentHeaderSize);

  Columns& GetColumns(Slot slot) const { return *segments_[slot / kSlotsPerSegment]; }
  Ipv6Words& GetUpperAddresses(Slot slot) const { return GetColumns(slot).upper_addresses[slot % kSlotsPerSegment]; }
  bool HasKey(Slot slot, const Key& key, uint16_t ignored_kind_bits = 0) const {
    const Entry& entry = GetEntry(slot);
    return entry.port == key.port && entry.addresses == key.addresses && entry.l4_ports == key.l4_ports &&
           (entry.kind & ~ignored_kind_bits) == key.kind && (!key.IsIpv6() || GetUpperAddresses(slot) == key.upper);
  }
  Slot FindInIndex(const HashedKey& key) const;
  uint32_t ComputeChecksum(const Key& key, const Entry& entry) const;
  bool AttachEntry(Slot slot);
  bool AddSegment();

  StateFile& file_;
  uint32_t max_entries_;
  Hasher hasher_;
  std::vector<Columns*> segments_;
  Index index_;
  size_t size_ = 0;

  std::vector<Slot> free_slots_;
  std::vector<bool> unchecked_;
  Slot unchecked_limit_ = 0;
  std::vector<Slot> changed_slots_;
};

}  // namespace epochwall::conntrack
