// The JSON lines of the flow log files, which docs/flow-logs.md describes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "proto/query.pb.h"
#include "switch/pipeline/flow_log_queue.h"

namespace epochwall::flow_log {

inline int64_t ToUnixMicroseconds(WallTime time) {
  return std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch()).count();
}

class LineFormatter {
 public:
  explicit LineFormatter(const std::string& host_id);

  void AppendRecord(uint64_t sequence, const datapath::FlowLogRecord& record, std::string& lines) const;
  void AppendOmission(uint64_t sequence, WallTime time, const std::string& project_id, datapath::OmissionCause cause,
                      uint64_t count, std::string& lines) const;

 private:
  const std::string quoted_host_id_;
};

// Whether the line ends with the field `checksum`, which release 0.4.0 did not write.
bool HasChecksum(std::string_view line);
// Without verifying the line.
std::optional<uint64_t> ParseSequence(std::string_view line);
// Nothing for a damaged line.
std::optional<uint64_t> ReadSequence(std::string_view line, bool requires_checksum = false);
// A damaged line feed joins two lines, and another damaged byte may become one.
size_t CountDamagedRecords(std::string_view damaged_text);
// 0 unless the line counts omitted records.
uint64_t ReadOmittedCount(std::string_view line);

class LineFilter {
 public:
  // Throws std::invalid_argument.
  explicit LineFilter(const proto::FlowQuery& query);

  // False for a damaged line, and for one that counts omitted records.
  bool Matches(std::string_view line) const;

 private:
  const proto::FlowQuery& query_;
  std::optional<IpPrefix> prefix_;
  std::string since_;
  std::string until_;
  // A line that matches has a text of each list. Looking for them spares the parsing of most others.
  std::vector<std::vector<std::string>> required_texts_;
};

}  // namespace epochwall::flow_log
