#include "replication/record.h"

#include "common/crypto.h"

namespace epochwall::replication {

SealedRecord SealRecord(const Position& previous, proto::LogRecord record) {
  record.set_format_version(kRecordFormatVersion);
  record.set_epoch(previous.epoch + 1);
  record.set_previous_hash(previous.hash);
  std::string bytes = record.SerializeAsString();
  Position position{record.epoch(), ComputeSha256(bytes)};
  return {std::move(record), std::move(bytes), std::move(position)};
}

std::optional<SealedRecord> ParseRecord(std::string bytes) {
  proto::LogRecord record;
  if (!record.ParseFromString(bytes) || record.format_version() != kRecordFormatVersion) return std::nullopt;
  Position position{record.epoch(), ComputeSha256(bytes)};
  return SealedRecord{std::move(record), std::move(bytes), std::move(position)};
}

}  // namespace epochwall::replication
