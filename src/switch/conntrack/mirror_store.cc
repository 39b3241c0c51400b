#include "switch/conntrack/mirror_store.h"

#include <algorithm>
#include <bit>

namespace epochwall::conntrack {

struct MirrorStore::Cell {
  uint64_t GetSequence() const { return uint64_t{sequence_high} << 32 | sequence_low; }

  uint32_t checksum;
  uint32_t sequence_low;
  uint16_t sequence_high;
  std::array<uint8_t, Record::kMaxSize> record;  // All zero for a free slot.
};

MirrorStore::MirrorStore(StateFile& file, size_t max_segment_count, uint64_t seed)
    : file_(file), max_segment_count_(max_segment_count), random_(seed) {
  for (const auto& [label, bytes] : file.ListAttachedSegments(SegmentLabel::Kind::kBackups)) {
    Mirror& mirror = mirrors_[{label.owner, label.stream}];
    mirror.instance = random_();
    if (label.index >= mirror.segments.size()) mirror.segments.resize(label.index + 1);
    if (mirror.segments[label.index] == nullptr) {
      mirror.segments[label.index] = bytes;
      ++segment_count_;
    } else {
      file.FreeSegment(bytes);
    }
  }
}

const Mirror* MirrorStore::Find(MirrorId id) const {
  const auto found = mirrors_.find(id);
  return found == mirrors_.end() ? nullptr : &found->second;
}

Mirror& MirrorStore::FindOrCreate(MirrorId id) {
  if (const auto found = mirrors_.find(id); found != mirrors_.end()) return found->second;
  if (const std::vector<MirrorId> siblings = ListMirrors(id.owner); siblings.size() >= kMaxMirrorsPerOwner) {
    Erase(std::ranges::min(siblings, {}, [&](MirrorId sibling) {
      const Mirror& mirror = *Find(sibling);
      return std::pair(ReadDate(mirror).push_clock, mirror.segments.size());
    }));
  }
  return mirrors_[id] = {random_(), {}};
}

void MirrorStore::Erase(MirrorId id) {
  const auto found = mirrors_.find(id);
  if (found == mirrors_.end()) return;
  for (uint8_t* segment : found->second.segments) {
    if (segment == nullptr) continue;
    file_.FreeSegment(segment);
    --segment_count_;
  }
  mirrors_.erase(found);
}

void MirrorStore::EraseOwnersIf(absl::FunctionRef<bool(HostNumber)> predicate) {
  std::vector<MirrorId> obsolete;
  for (const auto& [id, mirror] : mirrors_) {
    if (predicate(id.owner)) obsolete.push_back(id);
  }
  for (const MirrorId id : obsolete) Erase(id);
}

std::vector<MirrorId> MirrorStore::ListMirrors(HostNumber owner) const {
  std::vector<MirrorId> result;
  for (auto next = mirrors_.lower_bound(MirrorId{owner, 0}); next != mirrors_.end() && next->first.owner == owner;
       ++next) {
    result.push_back(next->first);
  }
  return result;
}

MirrorStore::Cell& MirrorStore::GetCell(uint8_t* segment, Slot slot) {
  static_assert(sizeof(Cell) == kCellSize);
  return reinterpret_cast<Cell*>(segment + kSegmentHeaderSize)[slot % kCellsPerSegment];
}

uint32_t MirrorStore::ComputeChecksum(const Cell& cell) const {
  const auto words = std::bit_cast<std::array<uint64_t, kCellSize / 8>>(cell);
  uint64_t hash = cell.sequence_low;
  for (size_t index = 1; index < words.size(); ++index) hash = file_.checksummer().HashPair(hash, words[index]);
  return hash;
}

// No entry has the slot kNoSlot, so its cell holds the date.
bool MirrorStore::Write(MirrorId id, Mirror& mirror, Slot slot, uint64_t sequence, packet::ByteSpan record) {
  return slot == kNoSlot || WriteCell(id, mirror, slot, sequence, record);
}

packet::ByteSpan MirrorStore::Read(const Mirror& mirror, Slot slot) const {
  packet::Reader reader(slot == kNoSlot ? packet::ByteSpan{} : ReadCell(mirror, slot));
  return Record::ReadEncoded(reader);
}

bool MirrorStore::WriteDate(MirrorId id, Mirror& mirror, uint64_t sequence, const CopyDate& date) {
  std::array<uint8_t, sizeof(CopyDate)> bytes{};
  packet::Writer writer(bytes.data());
  writer.Write<uint32_t>(date.history_clock);
  writer.Write<uint64_t>(date.push_clock);
  writer.Write<uint64_t>(date.push_time.time_since_epoch().count());
  return WriteCell(id, mirror, kNoSlot, sequence, writer.GetWritten());
}

CopyDate MirrorStore::ReadDate(const Mirror& mirror) const {
  packet::Reader reader(ReadCell(mirror, kNoSlot));
  return {reader.Read<uint32_t>(), reader.Read<uint64_t>(), Instant(Duration(reader.Read<uint64_t>()))};
}

bool MirrorStore::WriteCell(MirrorId id, Mirror& mirror, Slot slot, uint64_t sequence, packet::ByteSpan content) {
  if (slot >= kMaxSlot) return false;
  const uint32_t index = slot / kCellsPerSegment;
  if (index >= mirror.segments.size()) mirror.segments.resize(index + 1);
  uint8_t*& segment = mirror.segments[index];
  if (segment == nullptr) {
    if (segment_count_ >= max_segment_count_) return false;
    segment = file_.AllocateSegment({SegmentLabel::Kind::kBackups, index, id.owner, id.stream});
    if (segment == nullptr) return false;
    ++segment_count_;
  }
  Cell& cell = GetCell(segment, slot);
  if (cell.GetSequence() >= sequence && cell.checksum == ComputeChecksum(cell)) return true;
  Cell staged{0, static_cast<uint32_t>(sequence), static_cast<uint16_t>(sequence >> 32), {}};
  std::ranges::copy(content, staged.record.begin());
  staged.checksum = ComputeChecksum(staged);
  cell = staged;
  return true;
}

packet::ByteSpan MirrorStore::ReadCell(const Mirror& mirror, Slot slot) const {
  uint8_t* segment = slot < GetSlotLimit(mirror) ? mirror.segments[slot / kCellsPerSegment] : nullptr;
  if (segment == nullptr) return {};
  const Cell& cell = GetCell(segment, slot);
  if (cell.record == decltype(cell.record){} || cell.checksum != ComputeChecksum(cell)) return {};
  return cell.record;
}

}  // namespace epochwall::conntrack
