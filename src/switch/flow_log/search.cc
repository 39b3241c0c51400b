#include "switch/flow_log/search.h"

#include "absl/strings/str_split.h"
#include "switch/flow_log/line_format.h"

namespace epochwall::flow_log {
namespace {

constexpr uint32_t kMaxLimit = 1000;

// Both directions visit *ranks* in ascending order. A rank is a sequence, or its complement.
class Search {
 public:
  Search(const proto::FlowQuery& query, uint64_t cursor)
      : query_(query),
        filter_(query),
        cursor_(cursor),
        limit_(std::clamp<uint32_t>(query.limit(), 1, kMaxLimit)),
        // No line has a lower sequence than its time.
        min_sequence_(std::max<uint64_t>(query.reads_forward() ? cursor + 1 : 0,
                                         std::max<int64_t>(query.since_unix_microseconds(), 0))) {}

  proto::FlowAnswer Run(const LogDirectory& directory, Instant deadline) {
    const std::vector<const Segment*> segments = ListSegments(directory);
    // Not the directory's, which would show when another project had traffic.
    uint64_t last_sequence = cursor_;
    for (const Segment* const segment : segments) last_sequence = std::max(last_sequence, segment->last_sequence);
    for (const Segment* const segment : segments) {
      const uint64_t first_rank = GetFirstRank(*segment);
      if (first_rank > max_rank_) break;
      if (segment != segments.front() && segment->first_sequence > min_sequence_ && BootClock::now() > deadline) {
        max_rank_ = first_rank - 1;
        break;
      }
      ReadSegment(*segment);
    }
    proto::FlowAnswer answer;
    for (auto& [rank, line] : matches_) {
      if (rank <= max_rank_) answer.add_lines(std::move(line));
    }
    if (!query_.reads_forward()) std::reverse(answer.mutable_lines()->begin(), answer.mutable_lines()->end());
    for (const auto& [rank, count] : omissions_) {
      if (rank <= max_rank_) answer.set_omitted_count(answer.omitted_count() + count);
    }
    answer.set_has_more(max_rank_ != UINT64_MAX);
    answer.set_next_cursor(query_.reads_forward() && answer.has_more() ? max_rank_ : last_sequence);
    return answer;
  }

 private:
  uint64_t GetRank(uint64_t sequence) const { return query_.reads_forward() ? sequence : ~sequence; }
  uint64_t GetFirstRank(const Segment& segment) const {
    return std::min(GetRank(segment.first_sequence), GetRank(segment.last_sequence));
  }

  std::vector<const Segment*> ListSegments(const LogDirectory& directory) const {
    std::vector<const Segment*> segments;
    for (const auto& [project_id, project] : directory.projects()) {
      if (!query_.project_id().empty() && project_id != query_.project_id()) continue;
      for (const Segment& segment : project.segments) {
        if (segment.last_sequence >= min_sequence_) segments.push_back(&segment);
      }
    }
    std::ranges::sort(segments, {}, [&](const Segment* segment) { return GetFirstRank(*segment); });
    return segments;
  }

  void ReadSegment(const Segment& segment) {
    if (!std::filesystem::exists(segment.path)) return;  // The operator has removed it.
    const std::string contents = ReadFile(segment.path);
    std::vector<absl::string_view> lines = absl::StrSplit(contents, '\n');
    lines.pop_back();  // Empty, or the part of a line that a killed process has written.
    if (!query_.reads_forward()) std::ranges::reverse(lines);
    for (const absl::string_view each : lines) {
      const std::string_view line(each.data(), each.size());
      const std::optional<uint64_t> sequence = ReadSequence(line);
      if (!sequence || *sequence < min_sequence_) continue;
      const uint64_t rank = GetRank(*sequence);
      if (rank > max_rank_) return;
      if (const uint64_t count = ReadOmittedCount(line)) omissions_.emplace_back(rank, count);
      if (filter_.Matches(line)) AddMatch(rank, line);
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
  const size_t limit_;
  const uint64_t min_sequence_;
  uint64_t max_rank_ = UINT64_MAX;  // The answer covers the ranks up to this.
  std::map<uint64_t, std::string> matches_;
  std::vector<std::pair<uint64_t, uint64_t>> omissions_;
};

}  // namespace

proto::FlowAnswer SearchFiles(const LogDirectory& directory, const proto::FlowQuery& query, uint64_t cursor,
                              Instant deadline) {
  return Search(query, cursor).Run(directory, deadline);
}

}  // namespace epochwall::flow_log
