#include "control/sequencer/read_ahead.h"

namespace epochwall::sequencer {
namespace {

// Each may return tens of megabytes.
constexpr size_t kMaxReadCount = 4;

}  // namespace

void ReadAhead::StartReads(Instant now) {
  if (!reads_.empty() && reads_.front()->range != replica_.GetNextRange()) Clear();
  while (reads_.size() < kMaxReadCount) {
    const std::optional<KeyRange> range =
        reads_.empty() ? replica_.GetNextRange() : replica_.FindLaterRange(reads_.size());
    if (!range) return;
    reads_.push_back(std::make_shared<Read>(Read{*range, now, replica_.head().fields.sequence()}));
    store_.Read(*range, [read = reads_.back()](Instant, StoreReadResult result) { read->result = std::move(result); });
  }
}

std::optional<StoreReadResult> ReadAhead::TakeResult() {
  const std::shared_ptr<Read> read = reads_.front();
  if (!read->result) return std::nullopt;
  reads_.pop_front();
  // Concurrent reads run in any order, so an earlier one may have returned a newer head. The values are valid all the
  // same: their keys existed at `known_sequence`, and are never overwritten.
  proto::StoreHead head;
  if (head.ParseFromString(read->result->head) && head.sequence() >= read->known_sequence &&
      head.sequence() < replica_.head().fields.sequence()) {
    read->result->head = replica_.head().bytes;
  }
  return std::move(read->result);
}

}  // namespace epochwall::sequencer
