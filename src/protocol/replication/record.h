// Sealed log records. A record is serialized once, and its hash covers those bytes, which name the previous hash.
// So two logs that agree on the hash of an epoch agree on everything up to it.
#pragma once

#include <optional>
#include <string>

#include "common/ids.h"
#include "proto/log.pb.h"

namespace epochwall::replication {

inline constexpr uint32_t kRecordFormatVersion = 1;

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

  bool Follows(const Position& previous) const {
    return position.epoch == previous.epoch + 1 && record.previous_hash() == previous.hash;
  }
};

// Sets the format version, epoch and previous hash of `record` so that it follows `previous`. `serialized_fields` go
// into the bytes only, ahead of the fields of `record`.
SealedRecord SealRecord(const Position& previous, proto::LogRecord record, std::string serialized_fields = {});
// Returns nothing if `bytes` is malformed or of another format version.
std::optional<SealedRecord> ParseRecord(std::string bytes);
// The same, but `record` has deferred deltas and no rows, which a relay only stores and forwards.
std::optional<SealedRecord> ParseRecordWithoutRows(std::string bytes);

}  // namespace epochwall::replication
