#include "switch/conntrack/state_file.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <iterator>
#include <stdexcept>
#include <string>

#include "common/crypto.h"

namespace epochwall::conntrack {
namespace {

constexpr std::array<char, 8> kMagic = {'E', 'W', 'S', 'T', 'A', 'T', 'E', '\n'};
constexpr uint32_t kFormatVersion = 1;

struct SegmentHeader {
  uint64_t checksum;
  SegmentLabel label;
};
static_assert(sizeof(SegmentHeader) <= kSegmentHeaderSize);

SegmentHeader& GetHeader(uint8_t* segment) { return *reinterpret_cast<SegmentHeader*>(segment); }

std::array<char, 32> ComputeDigest(uint64_t salt, std::string_view identity) {
  std::array<char, 32> digest;
  std::ranges::copy(ComputeSha256(std::to_string(salt).append(" ").append(identity)), digest.begin());
  return digest;
}

}  // namespace

StateFile::StateFile(Storage& storage, std::string_view identity, uint64_t seed)
    : storage_(storage), header_(AttachHeader(identity, seed)), checksummer_(header_->salt) {
  const std::span<uint8_t> segments = storage_.GetBytes().subspan(kFileHeaderSize);
  segment_count_ = segments.size() / kSegmentSize;
  for (size_t index = 0; index < segment_count_; ++index) {
    uint8_t* segment = &segments[index * kSegmentSize];
    if (!was_discarded_ && GetHeader(segment).checksum == ComputeChecksum(GetHeader(segment).label)) {
      attached_segments_.push_back({GetHeader(segment).label, segment});
    } else {
      free_segments_.push_back(segment);
    }
  }
}

StateFile::Header* StateFile::AttachHeader(std::string_view identity, uint64_t seed) {
  const size_t size = storage_.GetBytes().size();
  // A truncated last segment is completed, so that whatever Grow adds later is zero.
  const size_t segment_count = (std::max(size, kFileHeaderSize) - kFileHeaderSize + kSegmentSize - 1) / kSegmentSize;
  const size_t whole_size = kFileHeaderSize + segment_count * kSegmentSize;
  if (size < whole_size && !storage_.Allocate(size, whole_size - size)) {
    throw std::runtime_error("the state file cannot grow to " + std::to_string(whole_size) + " bytes");
  }
  auto* header = reinterpret_cast<Header*>(storage_.GetBytes().data());
  if (header->magic != kMagic || header->version != kFormatVersion ||
      header->digest != ComputeDigest(header->salt, identity)) {
    was_discarded_ = size != 0;
    *header = {kMagic, kFormatVersion, 0, 0, seed, ComputeDigest(seed, identity)};
    std::memcpy(&header->history_offset, header->digest.data(), sizeof(header->history_offset));
  }
  return header;
}

uint64_t StateFile::ComputeChecksum(const SegmentLabel& label) const {
  const uint64_t position = uint64_t{static_cast<uint32_t>(label.kind)} << 32 | label.index;
  return checksummer_.HashPair(checksummer_.HashPair(ToNumber(label.owner), label.stream), position);
}

std::vector<Segment> StateFile::ListAttachedSegments(SegmentLabel::Kind kind) const {
  std::vector<Segment> result;
  std::ranges::copy_if(attached_segments_, std::back_inserter(result),
                       [&](const Segment& segment) { return segment.label.kind == kind; });
  return result;
}

uint8_t* StateFile::AllocateSegment(const SegmentLabel& label) {
  uint8_t* segment = nullptr;
  if (free_segments_.empty()) {
    const size_t offset = kFileHeaderSize + segment_count_ * kSegmentSize;
    if (!storage_.Allocate(offset, kSegmentSize)) return nullptr;
    segment = storage_.GetBytes().data() + offset;
    ++segment_count_;
  } else {
    segment = free_segments_.back();
    free_segments_.pop_back();
    std::memset(segment, 0, kSegmentSize);
  }
  std::atomic_signal_fence(std::memory_order_release);
  GetHeader(segment) = {ComputeChecksum(label), label};
  return segment;
}

void StateFile::FreeSegment(uint8_t* segment) {
  GetHeader(segment).checksum = 0;
  free_segments_.push_back(segment);
}

}  // namespace epochwall::conntrack
