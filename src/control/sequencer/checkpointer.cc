#include "control/sequencer/checkpointer.h"

#include <algorithm>

namespace epochwall::sequencer {
namespace {

constexpr size_t kMaxChunkBytes = size_t{256} << 10;
// etcd applies a deletion key by key, and later writes wait meanwhile.
constexpr uint64_t kDeletedKeysPerWrite = 32;

// Returns the new first index.
uint64_t DeleteSomeKeys(const KeySeries& series, uint64_t first_index, uint64_t end_index, StoreWrite& write) {
  end_index = std::min(end_index, first_index + kDeletedKeysPerWrite);
  if (first_index < end_index) write.deletions.push_back(series.GetRange(first_index, end_index));
  return end_index;
}

void AddTrim(proto::StoreHead& head, StoreWrite& write) {
  head.set_first_entry_index(
      DeleteSomeKeys(kLogEntries, head.first_entry_index(), head.checkpoint().first_entry_index(), write));
  head.set_first_chunk_index(
      DeleteSomeKeys(kCheckpointChunks, head.first_chunk_index(), head.checkpoint().first_chunk_index(), write));
}

void AddChunk(const api::Catalog& catalog, size_t chunk_bytes, proto::StoreHead& head, StoreWrite& write) {
  const bool is_first_chunk = !head.has_unfinished_checkpoint();
  proto::Checkpoint& checkpoint = *head.mutable_unfinished_checkpoint();
  if (is_first_chunk) {
    checkpoint.set_first_chunk_index(head.end_chunk_index());
    checkpoint.set_end_chunk_index(head.end_chunk_index());
    checkpoint.set_first_entry_index(head.end_entry_index());
    checkpoint.set_log_byte_offset(head.log_byte_count());
  }
  size_t value_offset = checkpoint.next_value_offset();
  write.puts.push_back(
      AppendChunk(checkpoint, ScanChunk(catalog, *checkpoint.mutable_next_key(), chunk_bytes, &value_offset)));
  checkpoint.set_next_value_offset(value_offset);
  head.set_end_chunk_index(checkpoint.end_chunk_index());
  if (!checkpoint.next_key().empty()) return;

  checkpoint.set_end_entry_index(head.end_entry_index());
  checkpoint.set_epoch(head.epoch());
  checkpoint.set_hash(head.hash());
  *head.mutable_checkpoint() = std::move(checkpoint);
  head.clear_unfinished_checkpoint();
}

bool NeedsTrim(const proto::StoreHead& head) {
  return head.first_entry_index() < head.checkpoint().first_entry_index() ||
         head.first_chunk_index() < head.checkpoint().first_chunk_index();
}

}  // namespace

bool Checkpointer::IsDue(const proto::StoreHead& head) const {
  const proto::Checkpoint& checkpoint = head.checkpoint();
  return head.log_byte_count() - checkpoint.log_byte_offset() >=
         std::max(options_.min_log_bytes, checkpoint.byte_count());
}

bool Checkpointer::IsReadyToBegin(const proto::StoreHead& head) const {
  return !head.has_unfinished_checkpoint() && !NeedsTrim(head) && IsDue(head);
}

void Checkpointer::AddStep(Instant now, const api::Catalog& catalog, size_t log_byte_count, proto::StoreHead& head,
                           StoreWrite& write) {
  if (NeedsTrim(head)) {
    if (now >= trim_start_) AddTrim(head, write);
    return;
  }
  // A chunk may hold only rows of epochs that are in the store once this write is.
  if (IsDue(head) && catalog.GetHeadEpoch() == head.epoch()) {
    AddChunk(catalog, std::clamp(log_byte_count, options_.min_chunk_bytes, kMaxChunkBytes), head, write);
    trim_start_ = now + options_.trim_delay;
  }
}

}  // namespace epochwall::sequencer
