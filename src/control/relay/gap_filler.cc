#include "control/relay/gap_filler.h"

#include <algorithm>

#include "protocol/lease/timings.h"
#include "protocol/replication/messages.h"

namespace epochwall::relay {
namespace {

using replication::LinkId;

// Another relay is often ahead only because the controller's push is still on its way here.
constexpr Duration kPushGrace = 10ms;
constexpr size_t kMaxEarlyBytes = size_t{32} << 20;

}  // namespace

void GapFiller::HandleHead(Instant now, LinkId link, Epoch epoch) {
  Source& source = sources_[link];
  source.head_epoch = std::max(source.head_epoch, epoch);
  source.heard_at = now;
  if (expected_epoch_ > replica_.head().epoch || epoch <= replica_.head().epoch) return;
  expected_epoch_ = epoch;
  next_request_ = now + kPushGrace;
}

void GapFiller::HandleAnswer(Instant now, LinkId link, const proto::LogAnswer& answer) {
  const auto source = sources_.find(link);
  if (source != sources_.end()) source->second.is_diverged = answer.is_diverged();
  if (link != requested_link_) return;
  requested_link_ = LinkId::kNone;
  const bool has_progressed = replica_.head().epoch > requested_epoch_;
  next_request_ = has_progressed ? now : now + lease::kQuorumLeaseInterval;
  if (source != sources_.end()) expected_epoch_ = source->second.head_epoch;
}

void GapFiller::RemoveLink(LinkId link) { sources_.erase(link); }

Instant GapFiller::Poll(Instant now) {
  const auto requested = sources_.find(requested_link_);
  if (requested != sources_.end()) {
    const Instant deadline = requested->second.heard_at + lease::kFailoverTimeout;
    if (now < deadline) return deadline;
  }
  requested_link_ = LinkId::kNone;
  if (replica_.head().epoch >= expected_epoch_) return Instant::max();
  if (now < next_request_) return next_request_;

  requested_link_ = ChooseSource(now);
  if (requested_link_ == LinkId::kNone) {
    expected_epoch_ = 0;
    return Instant::max();
  }
  requested_epoch_ = replica_.head().epoch;
  proto::ControlMessage message;
  *message.mutable_log_request()->mutable_position() = replication::EncodePosition(replica_.head());
  message.mutable_log_request()->set_allows_snapshot(true);
  replication::SendMessage(transport_, requested_link_, message);
  return now + lease::kFailoverTimeout;
}

void GapFiller::AddRecord(replication::SealedRecord record) {
  const Epoch epoch = record.position.epoch;
  const size_t byte_count = record.bytes.size();
  if (epoch <= replica_.head().epoch) return;
  if (epoch > replica_.head().epoch + 1 && early_byte_count_ + byte_count > kMaxEarlyBytes) return;
  const auto [position, is_new] = early_records_.try_emplace(epoch);
  early_byte_count_ += byte_count - position->second.bytes.size();
  position->second = std::move(record);
}

std::optional<replication::SealedRecord> GapFiller::TakeNextRecord() {
  while (!early_records_.empty() && early_records_.begin()->first <= replica_.head().epoch + 1) {
    replication::SealedRecord record = std::move(early_records_.extract(early_records_.begin()).mapped());
    early_byte_count_ -= record.bytes.size();
    if (record.Follows(replica_.head())) return record;
  }
  return std::nullopt;
}

bool GapFiller::IsDiverged() const {
  return std::ranges::any_of(sources_, [&](const auto& entry) {
    return entry.second.is_diverged && entry.second.head_epoch > replica_.head().epoch;
  });
}

LinkId GapFiller::ChooseSource(Instant now) const {
  LinkId best_link = LinkId::kNone;
  // A diverged source comes last but is still asked: after a restore, it has a snapshot of a later generation.
  std::pair<bool, Epoch> best_rank{false, 0};
  for (const auto& [link, source] : sources_) {
    if (source.head_epoch <= replica_.head().epoch || now >= source.heard_at + lease::kFailoverTimeout) continue;
    const std::pair rank{!source.is_diverged, source.head_epoch};
    if (rank > best_rank) {
      best_link = link;
      best_rank = rank;
    }
  }
  return best_link;
}

}  // namespace epochwall::relay
