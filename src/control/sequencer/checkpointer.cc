#include "control/sequencer/checkpointer.h"

#include <algorithm>

namespace epochwall::sequencer {
namespace {

// Above the parts and records of one write, so that the scan advances as fast as the log grows.
constexpr size_t kMaxChunkBytes = size_t{1} << 20;
// In units of min_log_bytes. By default a controller replays that much log in about 0.3 s.
constexpr size_t kMinPolicyLogFactor = 4;

// `series` is the StoreHead for kFull, and its PolicyCheckpoints for kPolicy.
// Returns whether the checkpoint is complete.
bool AddChunk(auto& series, CheckpointKind kind, const api::Catalog& catalog, size_t chunk_bytes,
              const proto::StoreHead& head, StoreWrite& write) {
  const bool is_first_chunk = !series.has_unfinished_checkpoint();
  proto::Checkpoint& checkpoint = *series.mutable_unfinished_checkpoint();
  if (is_first_chunk) {
    checkpoint.set_first_chunk_index(series.end_chunk_index());
    checkpoint.set_end_chunk_index(series.end_chunk_index());
    checkpoint.set_first_entry_index(head.end_entry_index());
    checkpoint.set_log_byte_offset(head.log_byte_count());
    checkpoint.set_first_logged_epoch(head.epoch() + 1);
  }
  size_t value_offset = checkpoint.next_value_offset();
  const proto::CheckpointChunk chunk = ScanChunk(catalog, *checkpoint.mutable_next_key(), chunk_bytes, &value_offset,
                                                 kind, checkpoint.first_logged_epoch());
  write.puts.push_back(AppendChunk(checkpoint, chunk, kind));
  checkpoint.set_next_value_offset(value_offset);
  series.set_end_chunk_index(checkpoint.end_chunk_index());
  if (!checkpoint.next_key().empty()) return false;

  checkpoint.set_end_entry_index(head.end_entry_index());
  checkpoint.set_epoch(head.epoch());
  checkpoint.set_hash(head.hash());
  *series.mutable_checkpoint() = std::move(checkpoint);
  series.clear_unfinished_checkpoint();
  return true;
}

}  // namespace

bool Checkpointer::IsReadyToBegin(const api::Catalog& catalog, const proto::StoreHead& head,
                                  CheckpointKind kind) const {
  const auto is_due = [&](const auto& series, size_t min_log_bytes) {
    const proto::Checkpoint& checkpoint = series.checkpoint();
    return !series.has_unfinished_checkpoint() &&
           head.log_byte_count() - checkpoint.log_byte_offset() >= std::max(min_log_bytes, checkpoint.byte_count());
  };
  const size_t min_policy_log_bytes =
      kMinPolicyLogFactor * options_.min_log_bytes + head.policy().checkpoint().byte_count();
  return catalog.IsHistoryLoaded() && !NeedsTrim(head) &&
         (kind == CheckpointKind::kFull ? is_due(head, options_.min_log_bytes)
                                        : is_due(head.policy(), min_policy_log_bytes));
}

bool Checkpointer::IsReadyToBegin(const api::Catalog& catalog, const proto::StoreHead& head) const {
  return IsReadyToBegin(catalog, head, CheckpointKind::kFull) || IsReadyToBegin(catalog, head, CheckpointKind::kPolicy);
}

void Checkpointer::AddStep(Instant now, const api::Catalog& catalog, size_t log_byte_count, bool may_begin,
                           proto::StoreHead& head, StoreWrite& write) {
  const bool has_full_chunk =
      head.has_unfinished_checkpoint() || (may_begin && IsReadyToBegin(catalog, head, CheckpointKind::kFull));
  const bool has_policy_chunk = head.policy().has_unfinished_checkpoint() ||
                                (may_begin && IsReadyToBegin(catalog, head, CheckpointKind::kPolicy));
  if (NeedsTrim(head) && now >= trim_start_) AddTrim(head, write.deletions);
  // A chunk may hold only rows of epochs that are in the store once this write is.
  if (catalog.GetHeadEpoch() != head.epoch() || !catalog.IsHistoryLoaded()) return;
  const auto add_chunk = [&](auto& series, CheckpointKind kind) {
    const size_t chunk_bytes = std::clamp(log_byte_count, options_.min_chunk_bytes, kMaxChunkBytes);
    if (AddChunk(series, kind, catalog, chunk_bytes, head, write)) trim_start_ = now + options_.trim_delay;
  };
  if (has_full_chunk) add_chunk(head, CheckpointKind::kFull);
  if (has_policy_chunk) add_chunk(*head.mutable_policy(), CheckpointKind::kPolicy);
}

}  // namespace epochwall::sequencer
