#include "switch/flow_log/search.h"

#include "absl/strings/str_split.h"
#include "switch/flow_log/line_format.h"

namespace epochwall::flow_log {
namespace {

constexpr uint32_t kMaxLimit = 1000;

// An intact line, or all that is damaged between two of them.
struct Line {
  std::string_view text;
  uint64_t sequence = 0;  // If it is damaged, the lowest that it can have had.
  bool is_damaged = false;
  uint64_t max_sequence = 0;
};

std::vector<Line> SplitLines(const std::string& contents, uint64_t first_sequence) {
  std::vector<std::string_view> texts;
  for (const absl::string_view text : absl::StrSplit(contents, '\n')) texts.emplace_back(text.data(), text.size());
  // A killed process may have written a part of a line. Zeros, or more after a line's end, are damage.
  if (const std::string_view tail = texts.back();
      tail.find('\0') == std::string_view::npos && (tail.empty() || !HasChecksum(tail.substr(0, tail.size() - 1))))
    texts.pop_back();
  // One process writes a whole file, so all its lines have a checksum, or none.
  const bool requires_checksum = std::ranges::any_of(texts, HasChecksum);
  std::vector<Line> lines;
  for (const std::string_view text : texts) {
    Line* const damaged = !lines.empty() && lines.back().is_damaged ? &lines.back() : nullptr;
    if (const std::optional<uint64_t> sequence = ReadSequence(text, requires_checksum)) {
      if (damaged != nullptr) damaged->max_sequence = *sequence - 1;
      lines.push_back({text, *sequence, /*is_damaged=*/false, *sequence});
    } else if (damaged != nullptr) {
      damaged->text = std::string_view(damaged->text.data(), damaged->text.size() + 1 + text.size());
    } else {
      lines.push_back(
          {text, lines.empty() ? first_sequence : lines.back().sequence + 1, /*is_damaged=*/true, UINT64_MAX});
    }
  }
  return lines;
}

// Both directions visit *ranks* in ascending order. A rank is a sequence, or its complement.
class Search {
 public:
  Search(const proto::FlowQuery& query, uint64_t cursor, uint64_t end_sequence)
      : query_(query),
        filter_(query),
        cursor_(cursor),
        end_sequence_(query.reads_forward() || end_sequence == 0 ? UINT64_MAX : end_sequence),
        limit_(std::clamp<uint32_t>(query.limit(), 1, kMaxLimit)),
        // No line has a lower sequence than its time.
        min_sequence_(std::max<uint64_t>(query.reads_forward() ? cursor + 1 : 0,
                                         std::max<int64_t>(query.since_unix_microseconds(), 0))) {}

  proto::FlowAnswer Run(const LogDirectory& directory, Instant deadline) {
    const std::vector<const Segment*> segments = ListSegments(directory);
    // Not the directory's, which would show when another project had traffic.
    uint64_t last_sequence = cursor_;
    for (const Segment* const segment : segments) last_sequence = std::max(last_sequence, segment->last_sequence);
    proto::FlowAnswer answer;
    answer.set_first_kept_sequence(UINT64_MAX);
    for (const auto& [project_id, project] : directory.projects())
      answer.set_first_kept_sequence(std::min(answer.first_kept_sequence(), project.segments.front().first_sequence));
    for (const auto& [project_id, sequence] : directory.evicted_sequences()) {
      if (!query_.reads_forward() || cursor_ == 0 || sequence < min_sequence_ || !IsSelected(project_id)) continue;
      answer.set_has_evicted_records(true);
      last_sequence = std::max(last_sequence, sequence);
    }
    for (const Segment* const segment : segments) {
      const uint64_t first_rank = GetFirstRank(*segment);
      if (first_rank > max_rank_) break;
      // The next search must get further than this one.
      const bool has_progress =
          query_.reads_forward() ? segment->first_sequence > min_sequence_ : segment->last_sequence + 1 < end_sequence_;
      if (segment != segments.front() && has_progress && BootClock::now() > deadline) {
        max_rank_ = first_rank - 1;
        break;
      }
      ReadSegment(*segment);
    }
    for (auto& [rank, line] : matches_) {
      if (rank <= max_rank_) answer.add_lines(std::move(line));
    }
    if (!query_.reads_forward()) std::reverse(answer.mutable_lines()->begin(), answer.mutable_lines()->end());
    for (const auto& [rank, count] : omissions_) {
      if (rank <= max_rank_) answer.set_omitted_count(answer.omitted_count() + count);
    }
    answer.set_has_more(max_rank_ != UINT64_MAX);
    if (!query_.reads_forward() && answer.has_more()) answer.set_first_covered_sequence(~max_rank_);
    answer.set_next_cursor(query_.reads_forward() && answer.has_more() ? max_rank_ : last_sequence);
    return answer;
  }

 private:
  uint64_t GetRank(uint64_t sequence) const { return query_.reads_forward() ? sequence : ~sequence; }
  uint64_t GetFirstRank(const Segment& segment) const {
    return std::min(GetRank(segment.first_sequence), GetRank(segment.last_sequence));
  }

  bool IsSelected(const std::string& project_id) const {
    return query_.project_id().empty() || project_id == query_.project_id();
  }

  std::vector<const Segment*> ListSegments(const LogDirectory& directory) const {
    std::vector<const Segment*> segments;
    for (const auto& [project_id, project] : directory.projects()) {
      if (!IsSelected(project_id)) continue;
      for (const Segment& segment : project.segments) {
        if (segment.last_sequence >= min_sequence_ && segment.first_sequence < end_sequence_)
          segments.push_back(&segment);
      }
    }
    std::ranges::sort(segments, {}, [&](const Segment* segment) { return GetFirstRank(*segment); });
    return segments;
  }

  void ReadSegment(const Segment& segment) {
    if (!std::filesystem::exists(segment.path)) return;  // The operator has removed it.
    const std::string contents = ReadFile(segment.path);
    std::vector<Line> lines = SplitLines(contents, segment.first_sequence);
    if (!query_.reads_forward()) std::ranges::reverse(lines);
    for (const auto& [line, sequence, is_damaged, max_sequence] : lines) {
      if (max_sequence < min_sequence_ || sequence >= end_sequence_ || (query_.reads_forward() && sequence <= cursor_))
        continue;
      const uint64_t rank = GetRank(sequence);
      if (rank > max_rank_) return;
      // Nothing tells whether a damaged line would have matched.
      if (const uint64_t count = is_damaged ? CountDamagedRecords(line) : ReadOmittedCount(line))
        omissions_.emplace_back(rank, count);
      if (!is_damaged && filter_.Matches(line)) AddMatch(rank, line);
    }
  }

  void AddMatch(uint64_t rank, std::string_view line) {
    matches_.emplace(rank, line);
    if (matches_.size() <= limit_) return;
    max_rank_ = matches_.rbegin()->first - 1;
    matches_.erase(std::prev(matches_.end()));
  }

  const proto::FlowQuery& query_;
  const LineFilter filter_;
  const uint64_t cursor_;
  const uint64_t end_sequence_;
  const size_t limit_;
  const uint64_t min_sequence_;
  uint64_t max_rank_ = UINT64_MAX;  // The answer covers the ranks up to this.
  std::map<uint64_t, std::string> matches_;
  std::vector<std::pair<uint64_t, uint64_t>> omissions_;
};

}  // namespace

proto::FlowAnswer SearchFiles(const LogDirectory& directory, const proto::FlowQuery& query, uint64_t cursor,
                              Instant deadline, uint64_t end_sequence) {
  return Search(query, cursor, end_sequence).Run(directory, deadline);
}

}  // namespace epochwall::flow_log
