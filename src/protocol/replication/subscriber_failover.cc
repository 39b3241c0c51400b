// The Subscriber's links: ranking relays, opening and closing links, and moving the subscription.
#include <algorithm>

#include "common/logging.h"
#include "protocol/lease/timings.h"
#include "protocol/replication/subscriber.h"

namespace epochwall::replication {
namespace {

constexpr size_t kRoundsPerLinkTimeout = lease::kFirstAnswerTimeout / lease::kFailoverTimeout;
// Enough for kFragmentBytes at 280 kbit/s.
constexpr Duration kMaxFailoverTimeout = 2s;
// Three of a leaf's notices. If they stop because it is cut off, the lease still has time for a failover.
constexpr Duration kLeafNoticeLifetime = 3 * lease::kOverloadNoticeInterval;

}  // namespace

void Subscriber::SetRelays(std::vector<proto::Relay> relays) {
  SortByPreference(options_.host_id, relays, options_.near_relays);
  relays.insert(relays.begin(), options_.leaves.begin(), options_.leaves.end());
  options_.relays = std::move(relays);
  next_relay_index_ = 0;
  next_rebalance_ = Instant::min();
}

// A relay that has left the set ranks last.
size_t Subscriber::GetRank(const std::string& relay_name) const {
  return std::ranges::find_if(options_.relays, [&](const proto::Relay& relay) { return relay.name() == relay_name; }) -
         options_.relays.begin();
}

bool Subscriber::IsLeafLink(LinkId link) const {
  return link != LinkId::kNone && GetRank(links_.at(link).relay.name()) < options_.leaves.size();
}

bool Subscriber::IsFresh(Instant now) const { return subscribed_link_ != LinkId::kNone && now < fresh_until_; }

bool Subscriber::IsSlow() const {
  return subscribed_link_ != LinkId::kNone && links_.at(subscribed_link_).round_trips.IsSlow();
}

bool Subscriber::IsReceivingSlowly() const {
  return IsSlow() && preload_ && preload_->link == subscribed_link_ && preload_state_ == PreloadState::kReceiving &&
         links_.at(subscribed_link_).has_fresh_lease;
}

// Grants wait behind a fragment, which on a slow link outlasts kFailoverTimeout. Every relay would then seem silent,
// and every move would restart the transfer. Slow renewals during a transfer show such a link before the first move.
Duration Subscriber::GetFailoverTimeout() const {
  const int extension_count = std::max(abandoned_transfer_count_, IsReceivingSlowly() ? 1 : 0);
  return std::min<Duration>((1 + extension_count) * lease::kFailoverTimeout, kMaxFailoverTimeout);
}

// Moving would start a large message again, or add to the load. So if the relay's grants are merely late, the switch
// stays until its lease has time for just one failover. If it has moved once for that reason, its own link is the slow
// part, and it stays until the message has arrived.
void Subscriber::DeferFailover(Instant time, bool is_receiving) {
  const bool stays = !lease_expiry_ || (is_receiving && abandoned_transfer_count_ > 0);
  const Instant last_failover_time = stays ? Instant::max() : *lease_expiry_ - lease::kFailoverTimeout;
  fresh_until_ = std::max(fresh_until_, std::min(time, last_failover_time));
}

bool Subscriber::IsPreloadStalled() const {
  return MayLackTenant() && subscribed_link_ != LinkId::kNone && links_.at(subscribed_link_).is_behind;
}

// The leaf reaches the relays, so a link of the switch's own could only add to the load that delays its grants.
void Subscriber::HandleLeafNotice(Instant now, LinkId link) {
  if (link != subscribed_link_) {
    if (IsFresh(now) || IsLeafLink(subscribed_link_)) return;
    MoveSubscription(now, link);
  }
  leaf_notice_time_ = now;
  if (IsFresh(now)) return;  // The other links are for rebalancing.
  CloseOtherLinks();
  search_deadline_.reset();
}

// Opens a link to the next relay in turn that has none, or whose link has timed out. A lease does not last for a turn
// of five silent relays, so after each failover timeout all of them are tried together.
//
// Links that time out together are replaced over several rounds. The kernel repeats a SYN once a second, so they would
// otherwise notice the end of a partition together: up to a second late, and with a handshake on every relay.
void Subscriber::TryNextRelay(Instant now) {
  if (IsLeafLink(subscribed_link_) && now < leaf_notice_time_ + kLeafNoticeLifetime) {
    next_attempt_ = leaf_notice_time_ + kLeafNoticeLifetime;
    return;
  }
  if (const proto::Relay* const standby = standby_.FindReadyRelay()) next_relay_index_ = GetRank(standby->name());
  const bool tries_all = search_deadline_ && now >= *search_deadline_;
  if (tries_all || !search_deadline_) search_deadline_ = now + lease::kFailoverTimeout;
  const size_t relay_count = options_.relays.size();
  size_t replaced_count = 0;
  std::optional<size_t> first_deferred_index;
  for (size_t step = 0; step < relay_count; ++step) {
    const size_t index = next_relay_index_++ % relay_count;
    const proto::Relay& relay = options_.relays[index];
    const auto existing =
        std::ranges::find_if(links_, [&](const auto& entry) { return IsSameRelay(entry.second.relay, relay); });
    if (existing != links_.end()) {
      const Duration round_trip = existing->second.has_answered ? 0s : transport_.GetRoundTripTime(existing->first);
      if (now < existing->second.deadline + lease::kHandshakeRoundTripCount * round_trip) continue;
      if (kRoundsPerLinkTimeout * replaced_count++ >= relay_count) {
        first_deferred_index = first_deferred_index.value_or(index);
        continue;
      }
      CloseLink(now, existing->first);
    }
    OpenLink(now, relay);
    if (!tries_all) break;
  }
  next_relay_index_ = first_deferred_index.value_or(next_relay_index_);
  next_attempt_ = *search_deadline_;
}

void Subscriber::ScheduleRebalance(Instant now) {
  next_rebalance_ = now + lease::kRebalanceInterval / 2 + Duration(random_() % lease::kRebalanceInterval.count());
}

// Probes every relay that may be better than the current one; HandleGrant moves to the first that is fresh.
void Subscriber::Rebalance(Instant now) {
  ScheduleRebalance(now);
  // HandleGrant compares the links that a slow one keeps open.
  const bool lacks_leaf_link = !options_.leaves.empty() &&
                               std::ranges::none_of(links_, [&](const auto& entry) { return IsLeafLink(entry.first); });
  if (IsSlow() && links_.size() > 1 && !IsPreloadStalled() && !lacks_leaf_link) return;
  CloseOtherLinks();
  const size_t rank = GetRank(GetRelayName());
  const size_t end_rank = IsPreloadStalled() ? options_.relays.size() : rank;
  for (size_t index = 0; index < end_rank; ++index) {
    if (index != rank) OpenLink(now, options_.relays[index]);
  }
}

void Subscriber::OpenLink(Instant now, const proto::Relay& relay) {
  const proto::Relay* const standby = standby_.FindReadyRelay();
  StartSession(now, standby && IsSameRelay(*standby, relay) ? standby_.Release() : transport_.Connect(relay), relay);
}

void Subscriber::StartSession(Instant now, LinkId link, const proto::Relay& relay) {
  links_[link] = {relay, now + lease::kFirstAnswerTimeout};
  proto::ControlMessage message = MakeHello(options_.cluster_id);
  *message.mutable_hello()->mutable_position() = EncodePosition(updates_.received().position);
  if (subscribed_link_ == LinkId::kNone) AddSubscription(link, message);  // Nothing to lose: save a round trip.
  AddRenewal(now, link, message);
  SendMessage(transport_, link, message);
}

// The leaf has moved to another relay, to which the IDs of the previous one's queries and preloads mean something else.
void Subscriber::RestartSession(Instant now, LinkId link) {
  query_routes_.RemoveLink(link);
  answer_sender_.RemoveLink(link);
  if (link == subscribed_link_) {
    subscribed_link_ = LinkId::kNone;
    SaveResumablePreload();
    DiscardPreload(now);
    DiscardSuspendedPreloads(now);
  }
  const proto::Relay leaf = links_.at(link).relay;
  StartSession(now, link, leaf);
}

void Subscriber::LeaveSilentRelay(Instant now) {
  if (const LinkId link = probe_.TakeSilentLink(now); link != LinkId::kNone) silent_link_ = link;
  if (silent_link_ == LinkId::kNone || !standby_.HasAnsweredQuickly()) return;
  const LinkId link = std::exchange(silent_link_, LinkId::kNone);
  if (link != subscribed_link_) return;
  ++silent_relay_count_;
  CloseOtherLinks();
  CloseLink(now, link);
}

void Subscriber::CloseLink(Instant now, LinkId link) {
  if (links_.erase(link) == 0) return;
  answer_sender_.RemoveLink(link);
  transport_.Close(link);
  if (link == subscribed_link_) {
    subscribed_link_ = LinkId::kNone;
    fresh_until_ = Instant::min();
    has_fresh_grant_ = may_extend_freshness_ = false;
  }
  if (IsFresh(now)) return;
  // The next relay is tried at once, until all have refused.
  const bool has_tried_all = ++closed_link_count_ % options_.relays.size() == 0;
  next_attempt_ = has_tried_all ? now + lease::kRenewalInterval : now;
}

void Subscriber::CloseOtherLinks() {
  for (const auto& [link, state] : links_) {
    if (link != subscribed_link_) transport_.Close(link);
  }
  std::erase_if(links_, [&](const auto& entry) { return entry.first != subscribed_link_; });
}

void Subscriber::ConfirmSubscription(Instant now, bool is_rebalancing) {
  if (std::exchange(confirmed_link_, subscribed_link_) == subscribed_link_) return;
  ++subscription_count_;
  standby_.DeferOpening(now + Duration(random_() % lease::kStandbyKeepaliveInterval.count()));
  spdlog::info("subscribed to {} at epoch {} ({})", GetRelayName(), updates_.received().position.epoch,
               subscription_count_ == 1 ? "start"
               : is_rebalancing         ? "rebalancing"
                                        : "failover");
}

void Subscriber::MoveSubscription(Instant now, LinkId link) {
  // The first fragment of a preload may not have arrived yet.
  const bool abandons_preload = !IsFresh(now) && IsLoading();
  if (const auto previous = links_.extract(subscribed_link_)) {
    if (abandons_preload || previous.mapped().decoder.is_between_fragments()) ++abandoned_transfer_count_;
    answer_sender_.RemoveLink(subscribed_link_);
    transport_.Close(subscribed_link_);
  }
  proto::ControlMessage message;
  AddSubscription(link, message);
  AddReport(message);
  SendMessage(transport_, link, message);
}

}  // namespace epochwall::replication
