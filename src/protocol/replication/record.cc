#include "protocol/replication/record.h"

#include "common/crypto.h"
#include "protocol/policy/partial_parse.h"

namespace epochwall::replication {
namespace {

std::optional<SealedRecord> SealParsedRecord(proto::LogRecord record, std::string bytes) {
  if (record.format_version() != kRecordFormatVersion) return std::nullopt;
  Position position{record.epoch(), ComputeSha256(bytes)};
  return SealedRecord{std::move(record), std::move(bytes), std::move(position)};
}

}  // namespace

SealedRecord SealRecord(const Position& previous, proto::LogRecord record, std::string serialized_fields) {
  record.set_format_version(kRecordFormatVersion);
  record.set_epoch(previous.epoch + 1);
  record.set_previous_hash(previous.hash);
  std::string bytes = std::move(serialized_fields);
  record.AppendToString(&bytes);
  Position position{record.epoch(), ComputeSha256(bytes)};
  return {std::move(record), std::move(bytes), std::move(position)};
}

std::optional<SealedRecord> ParseRecord(std::string bytes) {
  proto::LogRecord record;
  if (!record.ParseFromString(bytes)) return std::nullopt;
  return SealParsedRecord(std::move(record), std::move(bytes));
}

std::optional<SealedRecord> ParseRecordWithoutRows(std::string bytes) {
  proto::LogRecord record;
  std::string other_fields;
  bool are_deltas_valid = true;
  const auto add_field = [&](const policy::EncodedField& field) {
    if (field.IsLengthDelimited(proto::LogRecord::kDeltasFieldNumber)) {
      are_deltas_valid &= policy::ParseDeferredDelta(field.value, *record.add_deltas());
    } else if (!field.IsLengthDelimited(proto::LogRecord::kRowsFieldNumber)) {
      other_fields += field.bytes;
    }
  };
  if (!policy::VisitFields(bytes, add_field) || !are_deltas_valid || !record.MergeFromString(other_fields)) {
    return std::nullopt;
  }
  return SealParsedRecord(std::move(record), std::move(bytes));
}

}  // namespace epochwall::replication
