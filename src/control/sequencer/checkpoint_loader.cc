#include "control/sequencer/checkpoint_loader.h"

#include <fmt/format.h>

#include "control/sequencer/compression.h"
#include "control/sequencer/record_applier.h"

namespace epochwall::sequencer {
namespace {

constexpr uint64_t kKeysPerRead = 128;

}  // namespace

CheckpointLoader::CheckpointLoader(proto::Checkpoint checkpoint, api::CatalogOptions options)
    : checkpoint_(std::move(checkpoint)),
      catalog_(std::move(options)),
      next_entry_index_(checkpoint_.first_entry_index()),
      next_chunk_index_(checkpoint_.first_chunk_index()) {}

std::optional<KeyRange> CheckpointLoader::FindRange(size_t read_count) const {
  const uint64_t first_index = (IsReadingLog() ? next_entry_index_ : next_chunk_index_) + read_count * kKeysPerRead;
  const uint64_t end_index = IsReadingLog() ? checkpoint_.end_entry_index() : checkpoint_.end_chunk_index();
  if (first_index >= end_index) return std::nullopt;
  return (IsReadingLog() ? kLogEntries : kCheckpointChunks)
      .GetRange(first_index, std::min(first_index + kKeysPerRead, end_index));
}

void CheckpointLoader::ConsumeValues(const std::vector<KeyValue>& values) {
  if (values.empty()) throw StoreError(fmt::format("etcd key {} is missing", GetNextRange().begin));
  for (const KeyValue& value : values) IsReadingLog() ? ConsumeEntry(value) : ConsumeChunk(value);
}

void CheckpointLoader::ConsumeEntry(const KeyValue& entry) {
  kLogEntries.CheckKey(entry, next_entry_index_++);
  RecordApplier applier;
  for (replication::SealedRecord& sealed : ParseLogEntry(entry, position_, prefixes_).records) {
    position_ = sealed.position;
    applier.AddRecord(sealed);
  }
  while (!applier.empty()) {
    proto::LogRecord fields = applier.TakeRows();
    for (proto::RowChange& row : *fields.mutable_rows()) {
      changed_rows_[row.key()] = row.has_value() ? std::optional(std::move(*row.mutable_value())) : std::nullopt;
    }
  }
}

void CheckpointLoader::ConsumeChunk(const KeyValue& chunk) {
  kCheckpointChunks.CheckKey(chunk, next_chunk_index_++);
  chunk_digest_ = ExtendChunkDigest(chunk_digest_, chunk.value);
  proto::CheckpointChunk fields;
  ParseStoredValue(chunk, fields);
  for (proto::RowChange& row : *fields.mutable_rows()) {
    if (row.key() == unfinished_row_.key()) row.set_value(std::move(*unfinished_row_.mutable_value()) + row.value());
    if (fields.ends_inside_value() && &row == &*fields.rows().rbegin()) {
      unfinished_row_ = std::move(row);
    } else if (!changed_rows_.contains(row.key())) {
      catalog_.LoadRow(row.key(), row.value());
    }
  }
}

api::Catalog CheckpointLoader::Finish() {
  if (chunk_digest_ != checkpoint_.chunk_digest() || (position_ && position_->hash != checkpoint_.hash())) {
    throw StoreError(fmt::format("the checkpoint of epoch {} does not match its checksum", checkpoint_.epoch()));
  }
  for (const auto& [key, value] : changed_rows_) {
    if (value) catalog_.LoadRow(key, *value);
  }
  catalog_.FinishLoading(checkpoint_.epoch());
  return std::move(catalog_);
}

}  // namespace epochwall::sequencer
