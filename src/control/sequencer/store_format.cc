#include "control/sequencer/store_format.h"

#include <fmt/format.h>

#include "common/crypto.h"
#include "protocol/replication/head_encoding.h"

namespace epochwall::sequencer {

void CheckKey(const KeySeries& series, const KeyValue& value, uint64_t index) {
  if (value.key != series.GetKey(index)) throw StoreError(fmt::format("etcd key {} is missing", series.GetKey(index)));
}

Head Head::Parse(std::string bytes, const std::string& cluster_id) {
  Head head{{}, std::move(bytes)};
  if (head.bytes.empty()) return head;
  if (!head.fields.ParseFromString(head.bytes)) throw StoreError("the log head in etcd is malformed");
  if (replication::IsHeadDamaged(head.bytes)) throw StoreError("the log head in etcd has a wrong checksum");
  if (head.fields.format_version() == 0 || head.fields.format_version() > kStoreFormatVersion) {
    throw StoreError(fmt::format("etcd holds format_version {}, but this controller reads only 1 to {}",
                                 head.fields.format_version(), kStoreFormatVersion));
  }
  if (head.fields.cluster_id() != cluster_id) {
    throw StoreError(fmt::format("etcd holds cluster_id '{}', not '{}'", head.fields.cluster_id(), cluster_id));
  }
  return head;
}

Head Head::Serialize(proto::StoreHead fields, bool has_outdated_controller) {
  const bool stays_compatible = has_outdated_controller && fields.format_version() != 0;
  fields.set_format_version(stays_compatible ? std::max(fields.format_version(), kCompatibleStoreFormatVersion)
                                             : kStoreFormatVersion);
  std::string bytes = replication::EncodeHead(fields);
  return {std::move(fields), std::move(bytes)};
}

ParsedLogEntry ParseLogEntry(const KeyValue& entry, std::optional<replication::Position> previous,
                             replication::PrefixCollector& prefixes) {
  proto::LogEntry fields;
  if (!fields.ParseFromString(entry.value)) throw StoreError(fmt::format("etcd key {} is malformed", entry.key));
  std::vector<replication::SealedRecord> records;
  for (std::string& bytes : *fields.mutable_records()) {
    const auto prefix = prefixes.TakePrefix(fields.record_parts(), records.size());
    if (!prefix) throw StoreError(fmt::format("etcd key {} holds a record whose parts are missing", entry.key));
    std::optional<replication::SealedRecord> record = replication::ParseRecord(std::move(bytes), *prefix);
    if (!record) throw StoreError(fmt::format("etcd key {} holds a malformed or newer record", entry.key));
    if (previous && !record->Follows(*previous)) {
      throw StoreError(fmt::format("etcd key {} does not follow epoch {}", entry.key, previous->epoch));
    }
    previous = record->position;
    records.push_back(std::move(*record));
  }
  return {std::move(records), prefixes.AddParts(*fields.mutable_record_parts())};
}

proto::CheckpointChunk ScanChunk(const api::Catalog& catalog, std::string& next_key, size_t max_bytes,
                                 size_t* value_offset, CheckpointKind kind, Epoch first_logged_epoch) {
  constexpr size_t kRowOverheadBytes = 8;
  proto::CheckpointChunk chunk;
  size_t byte_count = 0;
  const std::string first_key = std::exchange(next_key, {});
  const size_t first_offset = value_offset == nullptr ? 0 : std::exchange(*value_offset, 0);
  const auto add_row = [&](std::string_view key, std::string_view value) {
    if (byte_count >= max_bytes) {
      next_key = key;
      return false;
    }
    // A busy project appends these just ahead of the scan, which would never pass it.
    if (first_logged_epoch != 0 && api::IsImmutableRow(key) &&
        api::RetainedKey::Decode(key).epoch >= first_logged_epoch) {
      byte_count += kRowOverheadBytes;
      return true;
    }
    const size_t offset = key == first_key ? first_offset : 0;
    value = value.substr(offset);
    if (value_offset != nullptr && value.size() > max_bytes && api::IsImmutableRow(key)) {
      value = value.substr(0, max_bytes - byte_count);
      next_key = key;
      *value_offset = offset + value.size();
      chunk.set_ends_inside_value(true);
    }
    proto::RowChange& row = *chunk.add_rows();
    row.set_key(key.data(), key.size());
    row.set_value(value.data(), value.size());
    byte_count += key.size() + value.size() + kRowOverheadBytes;
    return !chunk.ends_inside_value();
  };
  kind == CheckpointKind::kFull ? catalog.VisitRowsFrom(first_key, add_row)
                                : catalog.VisitPolicyRowsFrom(first_key, add_row);
  return chunk;
}

KeyValue AppendChunk(proto::Checkpoint& checkpoint, const proto::CheckpointChunk& chunk, CheckpointKind kind) {
  KeyValue stored{GetChunkKeys(kind).GetKey(checkpoint.end_chunk_index()), chunk.SerializeAsString()};
  checkpoint.set_end_chunk_index(checkpoint.end_chunk_index() + 1);
  checkpoint.set_byte_count(checkpoint.byte_count() + stored.value.size());
  checkpoint.set_chunk_digest(ExtendChunkDigest(checkpoint.chunk_digest(), stored.value));
  return stored;
}

std::string ExtendChunkDigest(const std::string& digest, const std::string& chunk_bytes) {
  return ComputeSha256(digest + chunk_bytes);
}

}  // namespace epochwall::sequencer
