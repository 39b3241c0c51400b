#include "control/relay/gap_filler.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "protocol/lease/timings.h"
#include "protocol/replication/messages.h"

namespace epochwall::relay {
namespace {

using replication::LinkId;

// Another relay is often ahead only because the controller's push is still on its way here.
constexpr Duration kPushGrace = 10ms;
constexpr size_t kMaxEarlyBytes = size_t{32} << 20;
// Each may cost its source a snapshot of the whole policy. The controller is asked beyond this limit.
constexpr ptrdiff_t kMaxOpenRequestCount = 2;
// Sources that last answered within this time rank equally.
constexpr Duration kFastAnswerDuration = 50ms;

}  // namespace

void GapFiller::HandleHead(Instant now, LinkId link, Epoch epoch, bool is_controller) {
  Source& source = sources_[link];
  source.is_controller = is_controller;
  source.head_epoch = std::max(source.head_epoch, epoch);
  source.heard_at = now;
  if (expected_epoch_ > replica_.head().epoch || epoch <= replica_.head().epoch) return;
  expected_epoch_ = epoch;
  next_request_ = now + kPushGrace;
}

bool GapFiller::IsRequestCurrent(LinkId link) const {
  const auto source = sources_.find(link);
  return source == sources_.end() || !source->second.is_request_obsolete;
}

void GapFiller::HandleAnswer(Instant now, LinkId link, const proto::LogAnswer& answer) {
  const auto found = sources_.find(link);
  if (found == sources_.end()) return;
  Source& source = found->second;
  source.is_diverged = answer.is_diverged();
  if (!source.requested_at) return;
  source.last_answer_duration = now - *std::exchange(source.requested_at, std::nullopt);
  if (std::exchange(source.is_request_obsolete, false)) return;
  const bool has_progressed = replica_.head().epoch > source.requested_epoch;
  next_request_ = has_progressed ? now : now + lease::kQuorumLeaseInterval;
  expected_epoch_ = source.head_epoch;
  if (!has_progressed) return;
  for (Source& other : std::views::values(sources_)) other.is_request_obsolete = other.requested_at.has_value();
}

void GapFiller::RemoveLink(LinkId link) { sources_.erase(link); }

Instant GapFiller::Poll(Instant now) {
  if (replica_.head().epoch >= expected_epoch_) return Instant::max();
  bool has_open_request = false;
  for (const Source& source : std::views::values(sources_)) {
    if (!source.requested_at) continue;
    has_open_request = true;
    const Instant hedge_time = *source.requested_at + lease::kFailoverTimeout;
    if (now < hedge_time && !source.is_request_obsolete) return hedge_time;
  }
  if (now < next_request_) return next_request_;

  const LinkId link = ChooseSource(now, has_open_request);
  if (link == LinkId::kNone) {
    expected_epoch_ = 0;  // Until a source next reports its head.
    return Instant::max();
  }
  Source& source = sources_.at(link);
  source.requested_at = now;
  source.requested_epoch = replica_.head().epoch;
  proto::ControlMessage message;
  *message.mutable_log_request()->mutable_position() = replication::EncodePosition(replica_.head());
  message.mutable_log_request()->set_allows_snapshot(true);
  replication::SendMessage(transport_, link, message);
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

LinkId GapFiller::ChooseSource(Instant now, bool is_hedge) const {
  const auto is_usable = [&](const Source& source) {
    return source.head_epoch > replica_.head().epoch && now < source.heard_at + lease::kFailoverTimeout;
  };
  const auto is_answering = [&](const Source& source) { return source.requested_at && is_usable(source); };
  const bool may_ask_relay = std::ranges::count_if(std::views::values(sources_), is_answering) < kMaxOpenRequestCount;
  LinkId best_link = LinkId::kNone;
  std::optional<std::tuple<bool, Duration, bool, Epoch>> best_rank;
  for (const auto& [link, source] : sources_) {
    if (source.requested_at || !is_usable(source) || !(source.is_controller || may_ask_relay)) continue;
    // A diverged source comes last but is still asked: after a restore, it has a snapshot of a later generation.
    const std::tuple rank{!source.is_diverged, -std::max(source.last_answer_duration, kFastAnswerDuration),
                          is_hedge && source.is_controller, source.head_epoch};
    if (rank > best_rank) {
      best_link = link;
      best_rank = rank;
    }
  }
  return best_link;
}

}  // namespace epochwall::relay
