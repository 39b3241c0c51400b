#include "control/sequencer/checkpoint_loader.h"

#include <fmt/format.h>

#include "control/sequencer/record_applier.h"

namespace epochwall::sequencer {

CheckpointLoader::CheckpointLoader(proto::Checkpoint checkpoint, CheckpointKind kind, RowSink sink, RowFilter filter)
    : checkpoint_(std::move(checkpoint)),
      chunk_keys_(GetChunkKeys(kind)),
      sink_(std::move(sink)),
      filter_(filter),
      next_entry_index_(checkpoint_.first_entry_index()),
      next_chunk_index_(checkpoint_.first_chunk_index()) {}

std::optional<KeyRange> CheckpointLoader::FindRange(size_t read_count, uint64_t keys_per_read) const {
  const uint64_t first_index = (IsReadingLog() ? next_entry_index_ : next_chunk_index_) + read_count * keys_per_read;
  const uint64_t end_index = IsReadingLog() ? checkpoint_.end_entry_index() : checkpoint_.end_chunk_index();
  if (first_index >= end_index) return std::nullopt;
  return (IsReadingLog() ? kLogEntries : chunk_keys_)
      .GetRange(first_index, std::min(first_index + keys_per_read, end_index));
}

void CheckpointLoader::ConsumeValues(const std::vector<KeyValue>& values) {
  if (values.empty()) throw StoreError(fmt::format("etcd key {} is missing", GetNextRange().begin));
  for (const KeyValue& value : values) IsReadingLog() ? ConsumeEntry(value) : ConsumeChunk(value);
}

void CheckpointLoader::ConsumeEntry(const KeyValue& entry) {
  CheckKey(kLogEntries, entry, next_entry_index_++);
  RecordApplier applier;
  for (replication::SealedRecord& sealed : ParseLogEntry(entry, position_, prefixes_).records) {
    position_ = sealed.position;
    applier.AddRecord(sealed);
  }
  while (!applier.empty()) {
    proto::LogRecord fields = applier.TakeRows();
    for (proto::RowChange& row : *fields.mutable_rows()) {
      if (!IsSelected(row.key())) continue;
      changed_rows_[row.key()] = row.has_value() ? std::optional(std::move(*row.mutable_value())) : std::nullopt;
    }
  }
}

void CheckpointLoader::ConsumeChunk(const KeyValue& chunk) {
  CheckKey(chunk_keys_, chunk, next_chunk_index_++);
  chunk_digest_ = ExtendChunkDigest(chunk_digest_, chunk.value);
  proto::CheckpointChunk fields;
  if (!fields.ParseFromString(chunk.value)) throw StoreError(fmt::format("etcd key {} is malformed", chunk.key));
  for (proto::RowChange& row : *fields.mutable_rows()) {
    if (row.key() == unfinished_row_.key()) row.set_value(std::move(*unfinished_row_.mutable_value()) + row.value());
    if (fields.ends_inside_value() && &row == &*fields.rows().rbegin()) {
      unfinished_row_ = std::move(row);
    } else if (IsSelected(row.key()) && !changed_rows_.contains(row.key())) {
      sink_(row.key(), std::move(*row.mutable_value()));
    }
  }
}

void CheckpointLoader::Finish() {
  if (chunk_digest_ != checkpoint_.chunk_digest() || (position_ && position_->hash != checkpoint_.hash())) {
    throw StoreError(fmt::format("the checkpoint of epoch {} does not match its checksum", checkpoint_.epoch()));
  }
  for (auto& [key, value] : std::exchange(changed_rows_, {})) {
    if (value) sink_(key, std::move(*value));
  }
}

}  // namespace epochwall::sequencer
