#include "switch/conntrack/table.h"

#include <algorithm>
#include <atomic>

namespace epochwall::conntrack {

Table::Table(StateFile& file, uint32_t max_entries, uint64_t seed, absl::FunctionRef<void(Entry&)> visit_attached)
    : file_(file), max_entries_(max_entries), hasher_(seed) {
  for (const Segment& segment : file.ListAttachedSegments(SegmentLabel::Kind::kEntries)) {
    segments_.push_back(reinterpret_cast<Columns*>(segment.bytes));
  }
  unchecked_limit_ = GetSlotLimit();
  unchecked_.resize(unchecked_limit_);
  index_.Reserve(unchecked_limit_);
  constexpr Slot kPrefetchDistance = 16;
  uint64_t digest = 0;
  std::vector<Slot> alternates;
  for (Slot slot = 0; slot < unchecked_limit_; ++slot) {
    if (const Slot ahead = slot + kPrefetchDistance; ahead < unchecked_limit_ && IsLive(ahead))
      PrefetchIndex(Hash(GetKey(ahead)));
    if (IsLive(slot) && AttachEntry(slot)) {
      digest += GetEntry(slot).checksum;
      visit_attached(GetEntry(slot));
      if (GetEntry(slot).IsAlternate()) alternates.push_back(slot);
    } else if (slot % kSlotsPerSegment != 0) {
      free_slots_.push_back(slot);
    }
  }
  // The checksum does not cover the bit, so this also repairs a damaged one.
  for (const Slot slot : alternates) {
    if (Find(Hash(GetKey(slot).GetPrimary())) == kNoSlot) SetAlternate(slot, false);
  }
  std::ranges::reverse(free_slots_);
  // A file that has lost entries no longer stands for what its last writer had.
  if (digest != file.entry_digest()) file.write_position().incarnation = 0;
  file.entry_digest() = digest;
}

bool Table::AttachEntry(Slot slot) {
  Entry& entry = GetEntry(slot);
  const HashedKey key = Hash(GetKey(slot));
  if (entry.checksum != ComputeChecksum(key.key, entry) || (!entry.IsAlternate() && Find(key) != kNoSlot)) {
    entry.flags = 0;
    return false;
  }
  index_.Insert(key.hash, slot);
  unchecked_[slot] = true;
  ++size_;
  return true;
}

uint32_t Table::ComputeChecksum(const Key& key, const Entry& entry) const {
  const Hasher& checksummer = file_.checksummer();
  const uint64_t hash = checksummer.HashPair(checksummer.HashKey(key), ToNumber(entry.remote_port));
  return checksummer.HashPair(hash, entry.flags & Entry::kInitiator);
}

Slot Table::FindInIndex(const HashedKey& key) const {
  return index_.Find(key.hash, [&](Slot slot) { return HasKey(slot, key.key); });
}

SlotList Table::FindAll(const HashedKey& key) const {
  SlotList slots;
  index_.Find(key.hash, [&](Slot slot) {
    if (!HasKey(slot, key.key, Key::kAlternate)) return false;
    slots.push_back(slot);
    if (!GetEntry(slot).IsAlternate()) std::ranges::rotate(slots, slots.end() - 1);
    return false;
  });
  return slots;
}

void Table::SetAlternate(Slot slot, bool is_alternate) {
  Entry& entry = GetEntry(slot);
  entry.kind = (entry.kind & ~Key::kAlternate) | (is_alternate ? Key::kAlternate : 0);
  MarkChanged(slot);
}

bool Table::AddSegment() {
  uint8_t* segment = file_.AllocateSegment({SegmentLabel::Kind::kEntries});
  if (segment == nullptr) return false;
  segments_.push_back(reinterpret_cast<Columns*>(segment));
  for (Slot slot = GetSlotLimit() - 1; slot % kSlotsPerSegment != 0; --slot) free_slots_.push_back(slot);
  return true;
}

Slot Table::Insert(const HashedKey& key, const Entry& entry, const Provenance& provenance) {
  if (size_ >= max_entries_ || (free_slots_.empty() && !AddSegment())) return kNoSlot;
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();

  Entry staged = entry;
  staged.port = key.key.port;
  staged.addresses = key.key.addresses;
  staged.l4_ports = key.key.l4_ports;
  staged.kind = key.key.kind;
  staged.checksum = ComputeChecksum(key.key, entry);
  staged.flags &= ~Entry::kLive;
  GetEntry(slot) = staged;
  GetProvenance(slot) = provenance;
  if (key.key.IsIpv6()) GetUpperAddresses(slot) = key.key.upper;
  std::atomic_signal_fence(std::memory_order_release);
  GetEntry(slot).flags = staged.flags | Entry::kLive;

  index_.Insert(key.hash, slot);
  file_.entry_digest() += staged.checksum;
  if (IsUnchecked(slot)) SetChecked(slot);
  ++size_;
  MarkChanged(slot);
  return slot;
}

void Table::Erase(Slot slot) {
  index_.Erase(hasher_.HashKey(GetKey(slot)), slot);
  GetEntry(slot).flags = 0;
  std::atomic_signal_fence(std::memory_order_release);
  file_.entry_digest() -= GetEntry(slot).checksum;
  free_slots_.push_back(slot);
  --size_;
  MarkChanged(slot);
}

}  // namespace epochwall::conntrack
