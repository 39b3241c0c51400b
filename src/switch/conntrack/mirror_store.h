// The backups that a switch holds for other switches.
//
// A mirror is an array of records indexed by the owner's slot numbers, so storing one needs no hash table, and
// attaching reads only segment headers. Each cell keeps the sequence number of the message that wrote it, so messages
// may arrive in any order. Mirrors live in the state file and survive a restart of their holder.
#pragma once

#include <compare>
#include <random>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/functional/function_ref.h"
#include "switch/conntrack/record.h"
#include "switch/conntrack/state_file.h"

namespace epochwall::conntrack {

struct MirrorId {
  auto operator<=>(const MirrorId&) const = default;

  HostNumber owner{};
  uint64_t stream = 0;
};

struct Mirror {
  // Random, and new whenever content may have been lost. It tells the owner to send everything again.
  uint64_t instance = 0;
  std::vector<uint8_t*> segments;  // Null where nothing was written.
};

class MirrorStore {
 public:
  static constexpr size_t kCellSize = 80;
  static constexpr Slot kCellsPerSegment = (kSegmentSize - kSegmentHeaderSize) / kCellSize;
  static constexpr Slot kMaxSlot = 1 << 26;
  static constexpr size_t kMaxMirrorsPerOwner = 8;

  MirrorStore(StateFile& file, size_t max_segment_count, uint64_t seed);

  const Mirror* Find(MirrorId id) const;
  // Past kMaxMirrorsPerOwner, replaces the owner's oldest mirror. Invalidates other references to mirrors.
  Mirror& FindOrCreate(MirrorId id);
  void Erase(MirrorId id);
  void EraseOwnersIf(absl::FunctionRef<bool(HostNumber)> predicate);
  std::vector<MirrorId> ListMirrors(HostNumber owner) const;

  // An empty `record` clears the slot. Returns false if there is no room or `slot` is not below kMaxSlot.
  bool Write(MirrorId id, Mirror& mirror, Slot slot, uint64_t sequence, packet::ByteSpan record);
  // The encoded record; empty if there is none or it is corrupt.
  packet::ByteSpan Read(const Mirror& mirror, Slot slot) const;
  bool WriteDate(MirrorId id, Mirror& mirror, uint64_t sequence, const CopyDate& date);
  // Zeros if there is none.
  CopyDate ReadDate(const Mirror& mirror) const;
  static Slot GetSlotLimit(const Mirror& mirror) { return mirror.segments.size() * kCellsPerSegment; }

 private:
  struct Cell;

  packet::ByteSpan ReadCell(const Mirror& mirror, Slot slot) const;
  bool WriteCell(MirrorId id, Mirror& mirror, Slot slot, uint64_t sequence, packet::ByteSpan content);
  static Cell& GetCell(uint8_t* segment, Slot slot);
  uint32_t ComputeChecksum(const Cell& cell) const;

  StateFile& file_;
  size_t max_segment_count_;
  size_t segment_count_ = 0;
  std::mt19937_64 random_;
  absl::btree_map<MirrorId, Mirror> mirrors_;
};

}  // namespace epochwall::conntrack
