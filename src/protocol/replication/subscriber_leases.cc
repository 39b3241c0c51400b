// The Subscriber's renewals, and the decisions that a grant causes.
#include <algorithm>

#include "common/logging.h"
#include "protocol/lease/timings.h"
#include "protocol/replication/subscriber.h"

namespace epochwall::replication {
namespace {

// A slow link that is only kept for comparison gets one in this many renewals.
constexpr int kComparisonRenewalDivisor = 4;

}  // namespace

void Subscriber::CountLapse(Instant now) {
  if (lease_expiry_ && now >= *lease_expiry_ && !std::exchange(has_lapsed_, true)) {
    ++lapse_count_;
    spdlog::warn("the last lease from a relay has expired, so new connections are refused{}{}",
                 last_refusal_.empty() ? "" : "; ", last_refusal_);
  }
}

void Subscriber::SendRenewals(Instant now) {
  // If this process was late to ask or to read the grant, that is not the relay's silence. The latter counts once
  // for each fresh grant, so that a process that is always late still leaves a silent relay.
  const bool was_descheduled =
      now >= next_renewal_ + lease::kRenewalInterval && std::exchange(may_extend_freshness_, false);
  next_renewal_ = now + lease::kRenewalInterval;
  if (std::exchange(has_fresh_grant_, false) || was_descheduled) fresh_until_ = std::max(fresh_until_, next_renewal_);
  for (auto& [link, state] : links_) {
    if (link != subscribed_link_ && state.round_trips.IsSlow() && IsSlow() &&
        ++state.renewal_count % kComparisonRenewalDivisor != 0) {
      continue;
    }
    proto::ControlMessage message;
    AddRenewal(now, link, message);
    SendMessage(transport_, link, message);
  }
}

void Subscriber::AddRenewal(Instant now, LinkId link, proto::ControlMessage& message) {
  message.mutable_lease_request()->set_nonce(nonces_.Issue(now));
  message.set_needs_start_epoch(options_.needs_start_epoch);
  if (link == subscribed_link_) AddReport(message);
}

void Subscriber::HandleGrant(Instant now, LinkId link, const proto::LeaseGrant& grant) {
  const std::optional<lease::Lease> lease =
      nonces_.Redeem(now, grant.nonce(), {grant.epoch(), Duration(grant.remaining_nanoseconds())});
  if (!lease) return;
  owner_.AddLease(now, *lease);
  if (std::exchange(has_lapsed_, false)) {
    spdlog::info("a relay granted a lease again after {:.0f} ms without one", ToMilliseconds(now - *lease_expiry_));
  }
  lease_expiry_ = std::max(lease->expiry, lease_expiry_.value_or(Instant::min()));
  const auto found = links_.find(link);
  if (found == links_.end()) return;
  found->second.lease_expiry = lease->expiry;
  found->second.is_behind = !found->second.has_sent_update && lease->epoch < updates_.received().position.epoch;
  RoundTripMeter& round_trips = found->second.round_trips;
  round_trips.AddSample(now - (lease->expiry - Duration(grant.remaining_nanoseconds())));
  const auto is_ahead_by = [&](Duration margin) {
    return subscribed_link_ == LinkId::kNone || links_.at(subscribed_link_).lease_expiry + margin < lease->expiry;
  };
  // A move would repeat a part of a slow transfer, and any relay's lease that is of use without an update can spare it.
  if (IsReceivingSlowly() && lease->epoch <= updates_.received().position.epoch) {
    const Instant last_message_time = links_.at(subscribed_link_).deadline - lease::kSwitchLinkTimeout;
    DeferFailover(last_message_time + GetFailoverTimeout(), /*is_receiving=*/false);
  }
  const bool was_fresh = IsFresh(now);
  if (lease->expiry < now + lease::kFreshGrantRemaining) {
    // Where quorum leases are slow no grant is fresh, but a lease is of use only with the updates that satisfy it.
    if (!was_fresh && is_ahead_by(std::max(lease::kFailoverTimeout, round_trips.GetFailoverMargin())))
      MoveSubscription(now, link);
    if (link == subscribed_link_ && !was_fresh) ConfirmSubscription(now, /*is_rebalancing=*/false);
    return;
  }

  if (link != subscribed_link_) {
    // Rebalancing would restart a preload.
    const bool is_rebalancing = abandoned_transfer_count_ == 0 && !IsLoading() && !round_trips.IsSlow() &&
                                GetRank(found->second.relay.name()) < GetRank(GetRelayName());
    const bool is_preferred = (is_rebalancing || IsPreloadStalled()) && !(MayLackTenant() && found->second.is_behind);
    const bool returns_to_leaf =
        IsLeafLink(link) && !IsLeafLink(subscribed_link_) && !(MayLackTenant() && found->second.is_behind);
    const bool is_better =
        !was_fresh || returns_to_leaf || (is_preferred && !links_.at(subscribed_link_).decoder.is_between_fragments());
    if (!is_better && !IsSlow()) return CloseLink(now, link);
    const bool is_as_slow = !was_fresh && round_trips.IsSlow() && !is_ahead_by(round_trips.GetFailoverMargin());
    if (!is_better || (is_as_slow && !returns_to_leaf)) return;
    MoveSubscription(now, link);
    CloseOtherLinks();
  }
  if (!was_fresh) {
    if (!IsSlow()) CloseOtherLinks();
    ScheduleRebalance(now);
  }
  ConfirmSubscription(now, was_fresh);
  fresh_until_ = now + GetFailoverTimeout();
  has_fresh_grant_ = may_extend_freshness_ = true;
  search_deadline_.reset();
  next_attempt_ = Instant::min();
  next_relay_index_ = GetRank(GetRelayName()) + 1;
  closed_link_count_ = 0;
  last_refusal_.clear();
}

}  // namespace epochwall::replication
