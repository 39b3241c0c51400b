#include "protocol/replication/record.h"

#include "common/crypto.h"
#include "protocol/policy/partial_parse.h"

namespace epochwall::replication {
namespace {

SealedRecord HashRecord(proto::LogRecord record, std::string bytes, std::shared_ptr<const RecordPrefix> prefix) {
  Position position{record.epoch(), prefix == nullptr ? ComputeSha256(bytes) : prefix->hash.ComputeDigest(bytes)};
  return {std::move(record), std::move(bytes), std::move(position), std::move(prefix)};
}

bool HasKnownVersion(const proto::LogRecord& record) {
  return record.format_version() >= 1 && record.format_version() <= kRecordFormatVersion;
}

}  // namespace

SealedRecord SealRecord(const Position& previous, proto::LogRecord record, std::shared_ptr<const RecordPrefix> prefix) {
  record.set_format_version(record.epoch_placeholder() == 0 ? 1 : kRecordFormatVersion);
  record.set_epoch(previous.epoch + 1);
  record.set_previous_hash(previous.hash);
  std::string bytes = record.SerializeAsString();
  return HashRecord(std::move(record), std::move(bytes), std::move(prefix));
}

std::optional<SealedRecord> ParseRecord(std::string bytes, std::shared_ptr<const RecordPrefix> prefix) {
  proto::LogRecord record;
  if (!record.ParseFromString(bytes) || !HasKnownVersion(record)) return std::nullopt;
  return HashRecord(std::move(record), std::move(bytes), std::move(prefix));
}

std::optional<SealedRecord> ParseRecordWithoutRows(std::string bytes, std::shared_ptr<const RecordPrefix> prefix) {
  proto::LogRecord record;
  if (!MergeWithoutRows(bytes, record) || !HasKnownVersion(record)) return std::nullopt;
  return HashRecord(std::move(record), std::move(bytes), std::move(prefix));
}

bool MergeWithoutRows(std::string_view bytes, proto::LogRecord& record) {
  std::string other_fields;
  bool are_deltas_valid = true;
  const auto add_field = [&](const policy::EncodedField& field) {
    if (field.IsLengthDelimited(proto::LogRecord::kDeltasFieldNumber)) {
      are_deltas_valid &= policy::ParseDeferredDelta(field.value, *record.add_deltas());
    } else if (!field.IsLengthDelimited(proto::LogRecord::kRowsFieldNumber) &&
               !field.IsLengthDelimited(proto::LogRecord::kValuePartsFieldNumber)) {
      other_fields += field.bytes;
    }
  };
  return policy::VisitFields(bytes, add_field) && are_deltas_valid && record.MergeFromString(other_fields);
}

std::shared_ptr<RecordPrefix> ExtractPrefix(std::string& bytes) {
  constexpr size_t kPartBytes = size_t{32} << 10;
  std::vector<size_t> part_sizes;
  bool has_reached_remainder = false;
  policy::VisitFields(bytes, [&](const policy::EncodedField& field) {
    has_reached_remainder |= field.tag >> policy::kWireTypeBits == proto::LogRecord::kFormatVersionFieldNumber;
    if (has_reached_remainder) return;
    if (part_sizes.empty() || part_sizes.back() >= kPartBytes) part_sizes.push_back(0);
    part_sizes.back() += field.bytes.size();
  });
  if (part_sizes.size() < 2) return nullptr;
  auto prefix = std::make_shared<RecordPrefix>();
  size_t offset = 0;
  for (const size_t size : part_sizes) prefix->AddPart(bytes.substr(std::exchange(offset, offset + size), size));
  bytes = bytes.substr(offset);  // Unlike erase(), this frees the memory.
  return prefix;
}

std::string JoinParts(const RecordPrefix::Parts& parts, std::string_view remaining_bytes) {
  std::string bytes;
  for (const auto& part : parts) bytes += *part;
  bytes += remaining_bytes;
  return bytes;
}

}  // namespace epochwall::replication
