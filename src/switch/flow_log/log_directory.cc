#include "switch/flow_log/log_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "switch/flow_log/line_format.h"

namespace epochwall::flow_log {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExtension = ".jsonl";
// The group is for a log shipper.
constexpr mode_t kFileMode = 0640;
constexpr mode_t kDirectoryMode = 0750;
constexpr uint64_t kMinSegmentSize = 64 << 10;
constexpr uint64_t kMaxSegmentSize = 4 << 20;
constexpr uint64_t kSegmentsPerDirectory = 64;
// Charged for each file, so that their number is bounded too.
constexpr int64_t kFileOverhead = 16 << 10;
// The policy cache may be on the same disk, so logs leave it a twentieth, or this much.
constexpr uint64_t kMaxReservedByteCount = 256 << 20;
constexpr uint64_t kReserveDivisor = 20;
// Older segments are evicted first, or else a deleted project's would stay for good.
constexpr std::chrono::microseconds kFairRetentionTime = std::chrono::days(7);

void CreateDirectory(const fs::path& path) {
  fs::create_directories(path.parent_path());
  if (mkdir(path.c_str(), kDirectoryMode) != 0 && errno != EEXIST) ThrowSystemError("cannot create " + path.string());
}

uint64_t ReadLastSequence(const Segment& segment) {
  constexpr uint64_t kTailSize = 8 << 10;
  std::string tail(std::min(segment.byte_count, kTailSize), '\0');
  if (pread(OpenFile(segment.path, O_RDONLY).get(), tail.data(), tail.size(),
            static_cast<off_t>(segment.byte_count - tail.size())) < 0)
    ThrowSystemError("cannot read " + segment.path.string());
  std::optional<uint64_t> sequence;
  for (const absl::string_view line : absl::StrSplit(tail, '\n'))
    sequence = std::max(sequence, ReadSequence({line.data(), line.size()}));
  // A power loss may leave a longer run of zeros. Every line has a later sequence than its time.
  return std::max<uint64_t>(segment.first_sequence, sequence.value_or(ToUnixMicroseconds(WallClock::now())));
}

}  // namespace

LogDirectory::LogDirectory(fs::path path, uint64_t max_byte_count)
    : path_(std::move(path)),
      max_byte_count_(max_byte_count),
      segment_size_(std::clamp(max_byte_count / kSegmentsPerDirectory, kMinSegmentSize, kMaxSegmentSize)) {
  CreateDirectory(path_);
  lock_ = OpenFile(path_, O_RDONLY | O_DIRECTORY);
  if (TEMP_FAILURE_RETRY(flock(lock_.get(), LOCK_EX)) != 0) ThrowSystemError("cannot lock " + path_.string());
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    // A file system of its own has a lost+found, which only root may read.
    if (entry.is_directory() && access(entry.path().c_str(), R_OK) == 0) LoadProject(entry.path());
  }
}

void LogDirectory::LoadProject(const fs::path& path) {
  std::deque<Segment> segments;
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
    uint64_t first_sequence = 0;
    if (entry.path().extension() == kExtension && entry.is_regular_file() &&
        absl::SimpleAtoi(entry.path().stem().string(), &first_sequence))
      segments.push_back({entry.path(), first_sequence, 0, entry.file_size()});
  }
  if (segments.empty()) return;
  std::ranges::sort(segments, {}, &Segment::first_sequence);
  for (size_t index = 1; index < segments.size(); ++index)
    segments[index - 1].last_sequence = segments[index].first_sequence - 1;
  segments.back().last_sequence = ReadLastSequence(segments.back());
  last_sequence_ = std::max(last_sequence_, segments.back().last_sequence);
  Project& project = projects_[path.filename()] = {std::move(segments)};
  for (const Segment& segment : project.segments)
    Charge(project, kFileOverhead + static_cast<int64_t>(segment.byte_count));
}

void LogDirectory::Charge(Project& project, int64_t byte_count) {
  project.charged_byte_count += byte_count;
  charged_byte_count_ += byte_count;
}

void LogDirectory::CheckFreeSpace(size_t byte_count) const {
  const fs::space_info space = fs::space(path_);
  if (space.available >= byte_count + std::min(space.capacity / kReserveDivisor, kMaxReservedByteCount)) return;
  throw std::system_error(ENOSPC, std::generic_category(), "cannot write to " + path_.string());
}

void LogDirectory::AppendLines(const std::string& project_id, uint64_t first_sequence, uint64_t last_sequence,
                               std::string_view lines) {
  last_sequence_ = last_sequence;
  while (!projects_.empty() && charged_byte_count_ + kFileOverhead + lines.size() > max_byte_count_) EvictSegment();
  const auto found = projects_.find(project_id);
  // The operator may have removed or truncated the file.
  const auto is_intact = [](const Segment& segment) {
    std::error_code error;
    return fs::file_size(segment.path, error) == segment.byte_count;
  };
  const bool appends = found != projects_.end() && found->second.is_appendable &&
                       found->second.segments.back().byte_count < segment_size_ &&
                       is_intact(found->second.segments.back());
  Segment segment =
      appends ? found->second.segments.back()
              : Segment{path_ / project_id / fmt::format("{:016}{}", first_sequence, kExtension), first_sequence};
  if (!appends) CreateDirectory(path_);
  CheckFreeSpace(lines.size());
  if (!appends) CreateDirectory(segment.path.parent_path());
  const FileDescriptor file = OpenFile(segment.path, O_WRONLY | O_APPEND | O_CREAT, kFileMode);
  try {
    WriteAll(file, lines, segment.path);
  } catch (const std::system_error&) {
    // These lines count as omitted, so none may stay.
    std::error_code ignored;
    appends ? fs::resize_file(segment.path, segment.byte_count, ignored) : void(fs::remove(segment.path, ignored));
    throw;
  }
  segment.byte_count += lines.size();
  segment.last_sequence = last_sequence;
  Project& project = projects_[project_id];
  (appends ? project.segments.back() : project.segments.emplace_back()) = std::move(segment);
  project.is_appendable = true;
  Charge(project, static_cast<int64_t>(lines.size()) + (appends ? 0 : kFileOverhead));
}

void LogDirectory::EvictSegment() {
  const auto victim = std::ranges::max_element(projects_, {}, [&](const auto& each) {
    const Project& project = each.second;
    return std::pair(project.segments.front().last_sequence + kFairRetentionTime.count() < last_sequence_,
                     project.charged_byte_count);
  });
  Project& project = victim->second;
  const Segment& segment = project.segments.front();
  fs::remove(segment.path);
  evicted_sequences_[victim->first] = segment.last_sequence;
  Charge(project, -kFileOverhead - static_cast<int64_t>(segment.byte_count));
  project.segments.pop_front();
  if (!project.segments.empty()) return;
  std::error_code ignored;  // The operator may keep other files there.
  fs::remove(path_ / victim->first, ignored);
  projects_.erase(victim);
}

}  // namespace epochwall::flow_log
