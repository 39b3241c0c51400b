#include "control/etcd/log_trimmer.h"

#include "control/sequencer/store_layout.h"
#include "protocol/replication/head_encoding.h"

namespace epochwall::etcd {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kMaxStepDuration = 500ms;
constexpr Duration kTrimDelay = 2s;  // Lets the standbys read the last entries.

}  // namespace

void LogTrimmer::DeleteObsoleteKeys(Client& client, int member_index) {
  rpc::RangeRequest read;
  read.set_key(sequencer::kHeadKey);
  const auto stored = client.CallAndWait(member_index, kRange, read, kCallTimeout);
  if (!stored || stored->kvs().empty()) return;
  if (stored->kvs(0).value() != head_bytes_) {
    head_bytes_ = stored->kvs(0).value();
    start_time_ = BootClock::now() + kTrimDelay;
    if (replication::IsHeadDamaged(head_bytes_) || !trimmed_head_.ParseFromString(head_bytes_) ||
        trimmed_head_.format_version() > sequencer::kStoreFormatVersion) {
      trimmed_head_.Clear();
    }
  }
  if (BootClock::now() < start_time_) return;
  for (const Instant end = BootClock::now() + kMaxStepDuration;
       sequencer::NeedsTrim(trimmed_head_) && BootClock::now() < end;) {
    proto::StoreHead head = trimmed_head_;
    std::vector<sequencer::KeyRange> ranges;
    sequencer::AddTrim(head, ranges);
    for (const sequencer::KeyRange& range : ranges) {
      rpc::DeleteRangeRequest deletion;
      deletion.set_key(range.begin);
      deletion.set_range_end(range.end);
      if (!client.CallAndWait(member_index, kDeleteRange, deletion, kCallTimeout)) return;
    }
    trimmed_head_ = std::move(head);
  }
}

}  // namespace epochwall::etcd
