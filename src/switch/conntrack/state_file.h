// Divides a Storage into a header and 64 KiB segments, each of which holds entries or another switch's backups.
//
// A segment describes itself under a checksum, so there is no directory that a crash could leave inconsistent. Every
// checksum is salted per file: discarding a file takes one new salt, and touches no other page.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/ids.h"
#include "switch/conntrack/key.h"
#include "switch/conntrack/storage.h"

namespace epochwall::conntrack {

inline constexpr size_t kFileHeaderSize = 4096;
inline constexpr size_t kSegmentSize = 64 << 10;
inline constexpr size_t kSegmentHeaderSize = 64;

struct SegmentLabel {
  enum class Kind : uint32_t { kEntries = 1, kBackups = 2 };

  Kind kind{};
  // Backups only: the segment's position in a stream of the switch `owner`.
  uint32_t index = 0;
  HostNumber owner{};
  uint64_t stream = 0;
};

struct Segment {
  SegmentLabel label;
  uint8_t* bytes = nullptr;  // Starts with kSegmentHeaderSize bytes that belong to StateFile.
};

// How far one process had got: its random incarnation number, and a logical clock that each backup push raises to
// at least the applied epoch times 2^24. So the clock also orders the copies of different processes and files.
struct WritePosition {
  uint64_t incarnation = 0;
  uint64_t push_clock = 0;
};

// When a copy of the table was last written.
struct CopyDate {
  uint32_t history_clock = 0;
  uint64_t push_clock = 0;
  Instant push_time{};  // On the owner's clock. Zero if unknown.
};

class StateFile {
 public:
  // Keeps the content if it was written for `identity`, and discards it otherwise. Throws std::runtime_error if
  // `storage` has no room for the header.
  StateFile(Storage& storage, std::string_view identity, uint64_t seed);

  // The segments that the file held at start, in file order.
  std::vector<Segment> ListAttachedSegments(SegmentLabel::Kind kind) const;
  // Returns a zeroed segment, or null if the storage cannot grow.
  uint8_t* AllocateSegment(const SegmentLabel& label);
  void FreeSegment(uint8_t* segment);

  // Seconds during which entries aged. It stands still while no process runs.
  uint32_t GetClock() const { return header_->clock; }
  void SetClock(uint32_t seconds) { header_->clock = seconds; }
  // The same seconds, counted over the host's whole history, including files that were lost. It dates the table's
  // copies against each other. A new file starts it at random, so that unrelated histories are far apart.
  uint32_t GetHistoryClock() const { return header_->clock + header_->history_offset; }
  void SetHistoryClock(uint32_t seconds) { header_->history_offset = seconds - header_->clock; }

  WritePosition& write_position() { return header_->write_position; }
  CopyDate GetDate() const { return {GetHistoryClock(), header_->write_position.push_clock, header_->push_time}; }
  void RecordPush(uint64_t push_clock, Instant now) {
    header_->write_position.push_clock = push_clock;
    header_->push_time = now;
  }
  // The sum of the live entries' checksums. It shows whether a damaged or partly written file has lost any.
  uint64_t& entry_digest() { return header_->entry_digest; }

  const Hasher& checksummer() const { return checksummer_; }
  // The storage was not empty, but corrupt, foreign or of another format version.
  bool was_discarded() const { return was_discarded_; }

 private:
  struct Header {
    std::array<char, 8> magic;
    uint64_t version;
    uint32_t clock;
    uint32_t history_offset;
    uint64_t salt;
    std::array<char, 32> digest;  // SHA-256 of the salt and the identity.
    WritePosition write_position;
    uint64_t entry_digest;
    Instant push_time;
  };

  Header* AttachHeader(std::string_view identity, uint64_t seed);
  uint64_t ComputeChecksum(const SegmentLabel& label) const;

  Storage& storage_;
  bool was_discarded_ = false;
  Header* header_;
  Hasher checksummer_;
  size_t segment_count_ = 0;
  std::vector<Segment> attached_segments_;
  std::vector<uint8_t*> free_segments_;
};

}  // namespace epochwall::conntrack
