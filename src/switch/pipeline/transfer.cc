#include "switch/pipeline/transfer.h"

#include <algorithm>

#include "switch/conntrack/mirror_store.h"

namespace epochwall::datapath {
namespace {

using conntrack::Slot;

constexpr size_t kWindow = 32;
constexpr Slot kMaxRangeCount = 128;
constexpr Slot kMinRangeSize = 256;
constexpr int kMaxAttempts = 18;

}  // namespace

Transfer::Transfer(Context& context, const TransferSource& source, bool is_descending)
    : context_(context), source_(source), id_(context.random()) {
  const Slot limit = std::min(source.slot_limit, conntrack::MirrorStore::kMaxSlot);
  const Slot range_size = std::max(limit / kMaxRangeCount + 1, kMinRangeSize);
  for (Slot begin = 0; begin < limit; begin += range_size)
    pending_.push_back({begin, std::min(begin + range_size, limit)});
  if (is_descending) std::ranges::reverse(pending_);
  StartRanges();
}

void Transfer::StartRanges() {
  for (; active_.size() < kWindow && !pending_.empty(); pending_.pop_front())
    Request(active_.emplace_back(pending_.front()));
}

void Transfer::Request(Range& range) {
  range.retry_time = context_.time.now + GetRetryDelay(++range.attempt_count);
  MessageWriter body;
  for (const uint64_t field : {id_, ToNumber(context_.host), source_.stream, ToNumber(source_.port)}) {
    body.Write<uint64_t>(field);
  }
  body.Write<uint32_t>(range.begin);
  body.Write<uint32_t>(range.end);
  context_.SendMessage(source_.peer, MessageType::kFetchRequest, body);
}

void Transfer::Advance(Slot begin, Slot next) {
  const auto range = std::ranges::find(active_, begin, &Range::begin);
  if (range == active_.end() || next <= begin) return;
  if (next < range->end) {
    *range = {next, range->end};
    Request(*range);
  } else {
    active_.erase(range);
    StartRanges();
  }
}

void Transfer::Tick() {
  for (Range& range : active_) {
    if (range.retry_time <= context_.time.now) Request(range);
  }
}

Instant Transfer::GetNextDeadline() const {
  Instant deadline = Instant::max();
  for (const Range& range : active_) deadline = std::min(deadline, range.retry_time);
  return deadline;
}

bool Transfer::HasFailed() const {
  return std::ranges::any_of(active_, [](const Range& range) { return range.attempt_count > kMaxAttempts; });
}

}  // namespace epochwall::datapath
