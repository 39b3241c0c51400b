// A large record travels in parts before it has an epoch, so that the edits of other projects pass between them
// (journal/large-requests.md). The record's bytes are its parts followed by a short remainder, which holds the epoch.
// Until that remainder is in the log, the parts mean nothing.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/crypto.h"
#include "proto/log.pb.h"
#include "protocol/replication/staged_deltas.h"

namespace epochwall::replication {

struct RecordPrefix {
  using Parts = std::vector<std::shared_ptr<const std::string>>;

  void AddPart(std::string bytes);

  uint64_t id = 0;
  Parts parts;               // Each is a serialized LogRecord.
  Sha256 hash;               // Of the parts.
  bool is_uploaded = false;  // The parts have been sent ahead, so the record goes without them.
  std::shared_ptr<StagedDeltas> staged_deltas = std::make_shared<StagedDeltas>();  // Belongs to the Replica.
};

// One part of a prefix.
struct PartReference {
  std::shared_ptr<const RecordPrefix> prefix;
  size_t index = 0;
};

// The parts that go with one write.
struct PartBatch {
  proto::RecordParts message;  // Without `uses`.
  std::vector<PartReference> parts;
};

// Collects the parts in a sequence of log entries or control messages. For each, take the prefixes of its records
// first, and then add its parts.
class PrefixCollector {
 public:
  // Returns null if the record is whole, and nothing if parts of it are missing.
  std::optional<std::shared_ptr<const RecordPrefix>> TakePrefix(const proto::RecordParts& message, size_t record_index);
  // Returns the parts that it added. One that follows a missing part is ignored.
  std::vector<PartReference> AddParts(proto::RecordParts& message);
  // In place of the two above, for an entry that this process has written itself. They copy and hash nothing.
  void RemovePrefix(uint64_t prefix_id);
  void AddWrittenParts(const PartBatch& batch);

 private:
  void RemoveDeadPrefixes(const proto::RecordParts& message);
  void CopyWrittenParts();

  std::map<uint64_t, std::shared_ptr<RecordPrefix>> prefixes_;
  std::map<uint64_t, PartReference> last_written_parts_;  // By prefix ID.
};

}  // namespace epochwall::replication
