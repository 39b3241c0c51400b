// Sealed log records. A record is serialized once, and its hash covers those bytes, which name the previous hash.
// So two logs that agree on the hash of an epoch agree on everything up to it.
#pragma once

#include <optional>
#include <string>

#include "common/ids.h"
#include "proto/log.pb.h"
#include "protocol/replication/record_prefix.h"

namespace epochwall::replication {

// A record without epoch_placeholder is written as version 1.
inline constexpr uint32_t kRecordFormatVersion = 2;

// The default is the start of every log.
struct Position {
  Epoch epoch = 0;
  std::string hash;

  bool operator==(const Position&) const = default;
};

struct SealedRecord {
  proto::LogRecord record;
  std::string bytes;
  Position position;
  std::shared_ptr<const RecordPrefix> prefix;  // Usually null. `record` and `bytes` hold only what follows it.

  bool Follows(const Position& previous) const {
    return position.epoch == previous.epoch + 1 && record.previous_hash() == previous.hash;
  }
};

// Sets the format version, epoch and previous hash of `record` so that it follows `previous`.
SealedRecord SealRecord(const Position& previous, proto::LogRecord record,
                        std::shared_ptr<const RecordPrefix> prefix = nullptr);
// Returns nothing if `bytes` is malformed or of another format version.
std::optional<SealedRecord> ParseRecord(std::string bytes, std::shared_ptr<const RecordPrefix> prefix = nullptr);
// The same, but `record` has no rows. They are most of a record, and a relay only stores and forwards them.
std::optional<SealedRecord> ParseRecordWithoutRows(std::string bytes,
                                                   std::shared_ptr<const RecordPrefix> prefix = nullptr);
// Merges a record or one of its parts into `record`, with deferred deltas. Returns false if `bytes` is malformed.
bool MergeWithoutRows(std::string_view bytes, proto::LogRecord& record);

// The inverse of JoinParts: moves the leading fields of the record `bytes` into parts. Returns null, and leaves `bytes`
// unchanged, if they fit into one part.
std::shared_ptr<RecordPrefix> ExtractPrefix(std::string& bytes);
std::string JoinParts(const RecordPrefix::Parts& parts, std::string_view remaining_bytes);

// `Message` is LogEntry or ControlMessage.
template <typename Message>
void AddRecordToMessage(const SealedRecord& sealed, Message& message) {
  if (sealed.prefix != nullptr && !sealed.prefix->is_uploaded) {
    return message.add_records(JoinParts(sealed.prefix->parts, sealed.bytes));
  }
  if (sealed.prefix != nullptr) {
    proto::RecordParts::Use& use = *message.mutable_record_parts()->add_uses();
    use.set_record_index(message.records_size());
    use.set_prefix_id(sealed.prefix->id);
    use.set_part_count(sealed.prefix->parts.size());
  }
  message.add_records(sealed.bytes);
}

}  // namespace epochwall::replication
