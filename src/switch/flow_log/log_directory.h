// The flow log files of one switch: PROJECT_ID/FIRST_SEQUENCE.jsonl. A file only grows, and is never renamed.
//
// Together they have a bounded size. The project that has the most gives up its oldest file, so that one's flood does
// not erase another's records.
#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <string>

#include "common/files.h"

namespace epochwall::flow_log {

struct Segment {
  std::filesystem::path path;
  uint64_t first_sequence = 0;
  uint64_t last_sequence = 0;  // An upper bound, below the next segment's first.
  uint64_t byte_count = 0;
};

class LogDirectory {
 public:
  struct Project {
    std::deque<Segment> segments;  // Oldest first. Never empty.
    uint64_t charged_byte_count = 0;
    bool is_appendable = false;  // This process has written all of the last segment, which so ends with a whole line.
  };

  // Creates the directory, and waits until a predecessor has closed it. Throws std::system_error.
  LogDirectory(std::filesystem::path path, uint64_t max_byte_count);

  // Writes all of `lines`, or else throws std::system_error.
  void AppendLines(const std::string& project_id, uint64_t first_sequence, uint64_t last_sequence,
                   std::string_view lines);

  const std::map<std::string, Project>& projects() const { return projects_; }
  // By project: the last sequence that this process has evicted.
  const std::map<std::string, uint64_t>& evicted_sequences() const { return evicted_sequences_; }
  // A segment takes no more lines once it has this size.
  uint64_t segment_size() const { return segment_size_; }
  uint64_t last_sequence() const { return last_sequence_; }

 private:
  void LoadProject(const std::filesystem::path& path);
  void Charge(Project& project, int64_t byte_count);
  void CheckFreeSpace(size_t byte_count) const;
  void EvictSegment();

  const std::filesystem::path path_;
  const uint64_t max_byte_count_;
  const uint64_t segment_size_;
  FileDescriptor lock_;
  std::map<std::string, Project> projects_;
  std::map<std::string, uint64_t> evicted_sequences_;
  uint64_t charged_byte_count_ = 0;
  uint64_t last_sequence_ = 0;
};

}  // namespace epochwall::flow_log
