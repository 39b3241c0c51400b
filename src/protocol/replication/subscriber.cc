#include "protocol/replication/subscriber.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "common/crypto.h"
#include "common/logging.h"
#include "protocol/lease/timings.h"
#include "protocol/policy/edit.h"
#include "protocol/policy/placement_encoding.h"

namespace epochwall::replication {
namespace {

constexpr size_t kRoundsPerLinkTimeout = lease::kFirstAnswerTimeout / lease::kFailoverTimeout;
// A failover may try all relays at once, so a switch uses only this many of its rack's leaves.
constexpr size_t kMaxLeafCount = 2;
// Enough for kFragmentBytes at 280 kbit/s.
constexpr Duration kMaxFailoverTimeout = 2s;
// A slow link that is only kept for comparison gets one in this many renewals.
constexpr int kComparisonRenewalDivisor = 4;

const proto::RelaySet* FindLastRelaySet(const proto::PolicyUpdate& update) {
  const proto::RelaySet* relay_set = nullptr;
  for (const proto::ScopeDelta& delta : update.deltas()) {
    if (ScopeId{delta.scope()} != ScopeId::kCluster) continue;
    for (const proto::Change& change : delta.changes()) {
      if (change.has_put_relay_set()) relay_set = &change.put_relay_set();
    }
  }
  return relay_set;
}

void EncodeLaggingTenants(const std::map<TenantId, Epoch>& tenants,
                          google::protobuf::RepeatedPtrField<proto::LaggingTenant>& encoded_tenants) {
  for (const auto& [tenant, epoch] : tenants) {
    proto::LaggingTenant& encoded = *encoded_tenants.Add();
    encoded.set_scope(ToNumber(tenant));
    encoded.set_max_epoch(epoch);
  }
}

}  // namespace

Subscriber::Subscriber(Options options, LinkTransport& transport, Owner& owner)
    : options_(std::move(options)),
      transport_(transport),
      owner_(owner),
      random_(options_.seed),
      nonces_(random_()),
      standby_(options_.cluster_id, transport),
      updates_({options_.position, options_.scopes, options_.partial_groups, options_.lagging_tenants}) {
  if (options_.relays.empty()) throw std::invalid_argument("relays must not be empty");
  SortByPreference(options_.host_id, options_.leaves);
  options_.leaves.resize(std::min(options_.leaves.size(), kMaxLeafCount));
  SetRelays(std::move(options_.relays));
  for (const proto::Relay& relay : options_.fallback_relays) {
    if (ContainsRelay(options_.relays, relay)) continue;
    options_.relays.push_back(relay);
    ++fallback_count_;
  }
}

void Subscriber::FinishUpdate(Instant now) {
  if (updates_.FinishUpdate(now)) {
    requested_report_epoch_ = updates_.applied_epoch();
    if (requested_report_epoch_ <= max_report_epoch_) SendReport();
  }
  ApplyQueuedUpdate(now);
}

void Subscriber::LimitReports(Epoch max_epoch) {
  const Epoch old_epoch = std::exchange(max_report_epoch_, max_epoch);
  if (old_epoch < std::min(max_epoch, requested_report_epoch_)) SendReport();
}

void Subscriber::FailUpdate(Instant now) {
  const bool follows_restore =
      GetGeneration(updates_.received().position.epoch) > GetGeneration(updates_.applied_epoch());
  updates_.DiscardUpdates();
  options_.pending_deltas.Clear();
  last_refusal_ = fmt::format("an update after epoch {} could not be applied", updates_.applied_epoch());
  if (subscribed_link_ != LinkId::kNone) CloseLink(now, subscribed_link_);
  next_attempt_ = now + lease::kRenewalInterval;  // The snapshots may fail too.
  if (!follows_restore) return;
  // If this switch's history had diverged, the restored policy may give one of its port numbers to another tenant.
  updates_.AddRemovalOfTenants(now);
  ApplyQueuedUpdate(now);
}

void Subscriber::SendAnswer(uint64_t query_id, std::string payload) {
  const std::optional<QueryRoutes::Route> route = query_routes_.Find(query_id);
  if (!route) return;
  query_routes_.Remove(query_id);
  proto::ControlMessage message;
  message.mutable_query_answer()->set_request_id(route->request_id);
  message.mutable_query_answer()->set_payload(std::move(payload));
  SendMessage(transport_, route->link, message);
}

void Subscriber::RequestUpdate() {
  if (subscribed_link_ == LinkId::kNone) return;
  proto::ControlMessage message;
  message.set_needs_update(true);
  SendMessage(transport_, subscribed_link_, message);
}

void Subscriber::RequestPlacement(const policy::PlacementRequest& request) {
  if (subscribed_link_ == LinkId::kNone || placement_nonce_ == 0) return;
  proto::ControlMessage message;
  proto::RoutedPlacementRequest& routed = *message.add_placement_requests();
  routed.set_nonce(placement_nonce_);
  *routed.mutable_request() = policy::EncodePlacementRequest(request);
  SendMessage(transport_, subscribed_link_, message);
}

void Subscriber::RequestClaims(std::span<const policy::ClaimRequest> requests) {
  if (requests.empty() || subscribed_link_ == LinkId::kNone) return;
  proto::ControlMessage message;
  proto::RoutedPlacementRequest& routed = *message.add_placement_requests();
  routed.set_nonce(placement_nonce_);
  for (const policy::ClaimRequest& request : requests) {
    proto::ClaimRequest& encoded = *routed.add_claim_requests();
    encoded.set_port(ToNumber(request.port));
    encoded.set_binding(request.binding);
    for (const policy::AddressClaim& claim : request.replaced_claims) {
      policy::EncodeClaim(claim, *encoded.add_replaced_claims());
    }
  }
  SendMessage(transport_, subscribed_link_, message);
}

void Subscriber::HandleMessage(Instant now, LinkId link, std::string_view bytes) {
  if (link == standby_.link()) {
    if (standby_.HandleMessage(now, bytes) && IsFresh(now) && probe_.Start(now, transport_, subscribed_link_))
      standby_.SendPing(now);
    return;
  }
  probe_.HandleMessage(link);
  if (link == silent_link_) silent_link_ = LinkId::kNone;
  const auto found = links_.find(link);
  if (found == links_.end()) return;
  found->second.deadline = now + lease::kSwitchLinkTimeout;
  found->second.has_answered = true;
  std::optional<proto::ControlMessage> message =
      found->second.decoder.Decode(transport_, link, bytes, options_.max_decoded_size);
  if (!message || !message->refusal().empty()) {
    const std::string reason = message ? message->refusal() : "malformed control message";
    if (!last_refusal_.ends_with(reason)) spdlog::warn("{} refuses the link: {}", found->second.relay.name(), reason);
    last_refusal_ = found->second.relay.name() + ": " + reason;
    return CloseLink(now, link);
  }
  if (message->restarts_session()) return RestartSession(now, link);
  if (message->has_lease_grant()) {
    found->second.has_fresh_lease =
        Duration(message->lease_grant().remaining_nanoseconds()) >= lease::kFreshGrantRemaining;
  }
  if (link == subscribed_link_) {
    // Moving would start a large message again, or add to the load. So if the relay's grants are merely late, the
    // switch stays until its lease has time for just one failover. If it has moved once for that reason, its own
    // link is the slow part, and it stays until the message has arrived.
    const bool is_receiving =
        (found->second.decoder.is_between_fragments() || message->has_preload_piece()) && found->second.has_fresh_lease;
    if (is_receiving || (message->is_overloaded() && lease_expiry_)) {
      const bool stays = !lease_expiry_ || (is_receiving && abandoned_transfer_count_ > 0);
      const Instant last_failover_time = stays ? Instant::max() : *lease_expiry_ - lease::kFailoverTimeout;
      fresh_until_ = std::max(fresh_until_, std::min(now + GetFailoverTimeout(), last_failover_time));
    }
    // A slow link does not explain a relay that has no fresh lease to grant.
    if (!found->second.has_fresh_lease) fresh_until_ = std::min(fresh_until_, now + lease::kFailoverTimeout);
    if (message->has_preload_piece() && !HandlePreloadPiece(now, *message->mutable_preload_piece()))
      return CloseLink(now, link);
    if (message->has_update() && !HandleUpdate(now, std::move(*message->mutable_update()))) return CloseLink(now, link);
  }
  if (message->placement_nonce() != 0) placement_nonce_ = message->placement_nonce();
  committed_epoch_ = std::max(committed_epoch_, message->committed_epoch());
  ReportCommittedEpoch(now);
  if (message->has_start_epoch() && std::exchange(options_.needs_start_epoch, false)) {
    owner_.SetStartEpoch(now, message->start_epoch());
  }
  if (message->has_query() && link == subscribed_link_) {
    owner_.HandleQuery(now, query_routes_.Add({link, message->query().request_id()}), message->query().payload());
  }
  if (message->has_lease_grant()) HandleGrant(now, link, message->lease_grant());
}

void Subscriber::HandleClose(Instant now, LinkId link) {
  if (link == standby_.link()) standby_.Close();
  CloseLink(now, link);
}

Instant Subscriber::Poll(Instant now) {
  if (lease_expiry_ && now >= *lease_expiry_ && !std::exchange(has_lapsed_, true)) {
    ++lapse_count_;
    spdlog::warn("the last lease from a relay has expired, so new connections are refused{}{}",
                 last_refusal_.empty() ? "" : "; ", last_refusal_);
  }
  if (now >= next_renewal_) {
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
    if (IsFresh(now) && now >= next_rebalance_) Rebalance(now);
    if (IsPreloadStalled()) next_rebalance_ = std::min(next_rebalance_, now + lease::kFailoverTimeout);
    if (IsFresh(now))
      standby_.Maintain(now, std::span(options_.relays).subspan(options_.leaves.size()), GetRelayName());
  }
  LeaveSilentRelay(now);
  if (!IsFresh(now) && now >= next_attempt_) TryNextRelay(now);
  return std::min({next_renewal_, probe_.deadline(), IsFresh(now) ? fresh_until_ : next_attempt_});
}

std::string Subscriber::GetRelayName() const {
  return subscribed_link_ == LinkId::kNone ? "" : links_.at(subscribed_link_).relay.name();
}

std::string Subscriber::DescribeProblem(Instant now) const {
  if (const auto link = links_.find(subscribed_link_); link != links_.end() && now < link->second.lease_expiry) {
    if (const Duration round_trip = link->second.round_trips.GetMedian(); round_trip >= lease::kSlowRoundTrip) {
      return fmt::format("is slow: renewing its lease through {} takes {:.0f} ms", GetRelayName(),
                         ToMilliseconds(round_trip));
    }
  }
  if (IsFresh(now)) return "";
  return last_refusal_.empty() ? "no relay is granting leases" : fmt::format("no relay is usable ({})", last_refusal_);
}

void Subscriber::WriteMetrics(MetricsWriter& writer) const {
  writer.AddCounter("switch_subscriptions_total",
                    "Subscriptions that a relay served: the first, failovers and rebalancing.",
                    static_cast<double>(subscription_count_));
  writer.AddCounter("switch_silent_relays_total", "Failovers from a relay that the standby relay reported silent.",
                    static_cast<double>(silent_relay_count_));
  writer.AddCounter("switch_lease_lapses_total", "Times that the last lease from a relay expired.",
                    static_cast<double>(lapse_count_));
  writer.AddHistogram("switch_update_apply_seconds",
                      "From receiving a policy update to having applied it; 0 if applied in the same call.",
                      updates_.apply_latency());
}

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

bool Subscriber::IsFresh(Instant now) const { return subscribed_link_ != LinkId::kNone && now < fresh_until_; }

bool Subscriber::IsSlow() const {
  return subscribed_link_ != LinkId::kNone && links_.at(subscribed_link_).round_trips.IsSlow();
}

// Grants wait behind a fragment, which on a slow link outlasts kFailoverTimeout. Every relay would then seem silent,
// and every move would restart the transfer.
Duration Subscriber::GetFailoverTimeout() const {
  return std::min<Duration>((1 + abandoned_transfer_count_) * lease::kFailoverTimeout, kMaxFailoverTimeout);
}

bool Subscriber::IsPreloadStalled() const {
  return MayLackTenant() && subscribed_link_ != LinkId::kNone && links_.at(subscribed_link_).is_behind;
}

// Opens a link to the next relay in turn that has none, or whose link has timed out. A lease does not last for a turn
// of five silent relays, so after each failover timeout all of them are tried together.
//
// Links that time out together are replaced over several rounds. The kernel repeats a SYN once a second, so they would
// otherwise notice the end of a partition together: up to a second late, and with a handshake on every relay.
void Subscriber::TryNextRelay(Instant now) {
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
  if (IsSlow() && links_.size() > 1 && !IsPreloadStalled()) return;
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

void Subscriber::AddSubscription(LinkId link, proto::ControlMessage& message) {
  subscribed_link_ = link;
  proto::Subscription& subscription = *message.mutable_subscription();
  subscription.set_host_id(options_.host_id);
  subscription.set_min_preload_item_count(options_.min_preload_item_count);
  subscription.set_can_suspend_preloads(true);
  subscription.set_reads_partial_groups(true);
  subscription.set_min_deferring_port_count(options_.min_deferring_port_count);
  SaveResumablePreload();
  if (resumable_preload_) {
    proto::ResumePoint& point = *subscription.mutable_resume_point() = resumable_preload_->resume_points.front();
    point.set_scope(ToNumber(resumable_preload_->scope_id));
    point.set_base_epoch(resumable_preload_->base_epoch);
  }
  subscription.set_min_lag_bytes(options_.min_lag_bytes);
  EncodeLaggingTenants(updates_.received().lagging_tenants, *subscription.mutable_lagging_tenants());
  if (options_.pending_deltas.scopes_size() > 0)
    *subscription.mutable_pending_deltas() = CopyWithoutDeltas(options_.pending_deltas);
  *subscription.mutable_position() = EncodePosition(updates_.received().position);
  for (const ScopeId scope : updates_.received().scopes) {
    if (!std::ranges::binary_search(updates_.received().pending_scopes, scope))
      subscription.add_scopes(ToNumber(scope));
  }
}

void Subscriber::AddRenewal(Instant now, LinkId link, proto::ControlMessage& message) {
  message.mutable_lease_request()->set_nonce(nonces_.Issue(now));
  message.set_needs_start_epoch(options_.needs_start_epoch);
  if (link == subscribed_link_) AddReport(message);
}

void Subscriber::AddReport(proto::ControlMessage& message) {
  message.mutable_report()->set_applied_epoch(std::min(updates_.applied_epoch(), max_report_epoch_));
  message.mutable_report()->set_connection_count(owner_.GetConnectionCount());
  owner_.AddPortReport(*message.mutable_report());
  for (const ScopeId scope : updates_.applied().pending_scopes) {
    if (!std::ranges::binary_search(updates_.applied().scopes, scope))
      message.mutable_report()->add_pending_scopes(ToNumber(scope));
  }
  for (const auto& [tenant, epoch] : updates_.applied().lagging_tenants)
    message.mutable_report()->add_pending_scopes(ToNumber(tenant));
  EncodeLaggingTenants(updates_.applied().lagging_tenants, *message.mutable_report()->mutable_lagging_tenants());
  message.mutable_report()->set_preload_id(GetBuiltPreloadId());
  message.mutable_report()->set_max_cluster_version(policy::kClusterVersion);
  message.mutable_report()->set_process_nonce(static_cast<uint32_t>(options_.seed ^ options_.seed >> 32));
  message.mutable_report()->set_sequence_number(++report_count_);
}

void Subscriber::SendReport() {
  if (subscribed_link_ == LinkId::kNone) return;
  proto::ControlMessage message;
  AddReport(message);
  SendMessage(transport_, subscribed_link_, message);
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
    const bool is_better = !was_fresh || (is_preferred && !links_.at(subscribed_link_).decoder.is_between_fragments());
    if (!is_better && !IsSlow()) return CloseLink(now, link);
    if (!is_better || (!was_fresh && round_trips.IsSlow() && !is_ahead_by(round_trips.GetFailoverMargin()))) return;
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
    transport_.Close(subscribed_link_);
  }
  proto::ControlMessage message;
  AddSubscription(link, message);
  AddReport(message);
  SendMessage(transport_, link, message);
}

bool Subscriber::HandleUpdate(Instant now, proto::PolicyUpdate update) {
  if (!updates_.CanAdd(update)) {
    last_refusal_ = fmt::format("{}: its update from epoch {} to {} does not follow epoch {}", GetRelayName(),
                                update.base_epoch(), update.position().epoch(), updates_.received().position.epoch);
    return false;
  }
  if (update.preload_id() != 0 && update.preload_id() != GetBuiltPreloadId()) {
    last_refusal_ =
        fmt::format("{}: its update names preload_id {}, which is not built", GetRelayName(), update.preload_id());
    return false;
  }
  // A lagging relay does not know which groups are partial, and must not remove one that a held tenant names.
  const auto is_kept = [&](ScopeId scope) {
    return std::ranges::binary_search(update.scope_list().scopes(), ToNumber(scope));
  };
  if (update.has_snapshot_epoch() && update.has_scope_list() &&
      (!std::ranges::all_of(updates_.received().scopes, is_kept) ||
       !AppendPendingDeltas(options_.pending_deltas, update))) {
    last_refusal_ = fmt::format("{}: its update from snapshot_epoch {} cannot be completed", GetRelayName(),
                                update.snapshot_epoch());
    options_.pending_deltas.Clear();
    return false;
  }
  Link& link = links_.at(subscribed_link_);
  has_received_update_ = true;
  link.is_behind = update.has_snapshot_epoch();
  link.has_sent_update = !link.is_behind;
  MergePendingDeltas(update.pending_deltas(), options_.pending_deltas);
  options_.relays.resize(options_.relays.size() - std::exchange(fallback_count_, 0));
  const proto::RelaySet* relay_set = FindLastRelaySet(update);
  if (relay_set != nullptr && relay_set->relays_size() > 0) {
    SetRelays({relay_set->relays().begin(), relay_set->relays().end()});
  }
  QueuedUpdate queued{std::move(update)};
  if (queued.update.preload_id() != 0) {
    const bool is_built = preload_->scope != nullptr || preload_->edit != nullptr;
    queued.preloads.push_back(std::exchange(preload_, nullptr));
    if (!is_built) queued = {queued.TakeWholeUpdate()};
  }
  updates_.Add(now, std::move(queued));
  if (!IsLoading()) {
    abandoned_transfer_count_ = 0;
    resumable_preload_.reset();
    DiscardPreload(now);
    DiscardSuspendedPreloads(now);
  }
  ApplyQueuedUpdate(now);
  return true;
}

// A restore abandons the uncommitted end of the previous generation, about which a later epoch says nothing.
void Subscriber::ReportCommittedEpoch(Instant now) {
  if (committed_epoch_ == reported_committed_epoch_) return;
  if (GetGeneration(committed_epoch_) > GetGeneration(updates_.applied_epoch())) return;
  reported_committed_epoch_ = committed_epoch_;
  owner_.SetCommittedEpoch(now, committed_epoch_);
}

void Subscriber::ApplyQueuedUpdate(Instant now) {
  if (std::optional<QueuedUpdate> update = updates_.StartUpdate()) owner_.ApplyUpdate(now, *std::move(update));
}

bool Subscriber::HandlePreloadPiece(Instant now, proto::PreloadPiece& piece) {
  if (!preload_ || preload_->link != subscribed_link_ || preload_->id != piece.preload_id()) {
    if (preload_ && preload_state_ == PreloadState::kReceiving)
      suspended_preloads_.push_back(std::exchange(preload_, nullptr));
    DiscardPreload(now);
    const auto resumed = std::ranges::find_if(suspended_preloads_, [&](const auto& preload) {
      return preload->link == subscribed_link_ && preload->id == piece.preload_id();
    });
    if (resumed != suspended_preloads_.end()) {
      preload_ = std::move(*resumed);
      suspended_preloads_.erase(resumed);
    } else if (piece.is_first() && !StartPreload(piece)) {
      return false;
    }
    DiscardSuspendedPreloads(now, {piece.suspended_ids().data(), static_cast<size_t>(piece.suspended_ids_size())});
    if (!preload_) return true;  // The update that abandons a preload can pass its last piece.
    preload_state_ = PreloadState::kReceiving;
  }
  if (preload_state_ != PreloadState::kReceiving) {
    last_refusal_ = fmt::format("{}: preload_id {} has a piece after its last", GetRelayName(), piece.preload_id());
    return false;
  }
  if (piece.has_resume_point()) preload_->resume_points.push_back(piece.resume_point());
  preload_->pieces.push_back(std::move(*piece.mutable_data()));
  if (!piece.is_last()) return true;
  // The transfer has arrived, so failovers during long builds must not add up to a timeout that outlasts the lease.
  // A count of 1 still prevents rebalancing, which would restart the preload.
  abandoned_transfer_count_ = std::min(abandoned_transfer_count_, 1);
  preload_state_ = PreloadState::kBuilding;
  if (const auto lag = updates_.applied().lagging_tenants.find(preload_->scope_id);
      lag != updates_.applied().lagging_tenants.end() && lag->second == preload_->base_epoch) {
    preload_->base = owner_.CopyScope(preload_->scope_id);
  }
  owner_.RunPreloadWork(
      now, [preload = preload_] { preload->BuildScope(); },
      [this, built = std::weak_ptr(preload_)](Instant finish_time) {
        if (preload_ && preload_ == built.lock()) FinishPreload(finish_time);
      });
  return true;
}

void Subscriber::FinishPreload(Instant now) {
  if (preload_->error.empty()) {
    preload_state_ = PreloadState::kBuilt;
    return SendReport();
  }
  last_refusal_ = fmt::format("a preloaded tenant is invalid: {}", preload_->error);
  spdlog::error("{}", last_refusal_);
  CloseLink(now, preload_->link);
  DiscardPreload(now);
  next_attempt_ = now + lease::kRenewalInterval;  // The next relay's snapshot may fail too.
}

// Only the history up to the switch's own position is known to be the next relay's too.
void Subscriber::SaveResumablePreload() {
  if (!preload_ || preload_state_ != PreloadState::kReceiving) return;
  if (preload_->TruncateToResumePoint(updates_.received().position.epoch)) resumable_preload_ = preload_;
  preload_.reset();
}

bool Subscriber::StartPreload(const proto::PreloadPiece& piece) {
  preload_ = std::make_shared<Preload>(
      Preload{subscribed_link_, piece.preload_id(), ScopeId{piece.scope()}, piece.base_epoch()});
  if (piece.kept_byte_count() == 0) return true;
  const std::shared_ptr<Preload> saved = std::exchange(resumable_preload_, nullptr);
  if (!saved || saved->scope_id != preload_->scope_id ||
      saved->resume_points.front().byte_count() != piece.kept_byte_count()) {
    last_refusal_ =
        fmt::format("{}: preload_id {} continues bytes that the switch lacks", GetRelayName(), piece.preload_id());
    preload_.reset();
    return false;
  }
  preload_->pieces = std::move(saved->pieces);
  preload_->resume_points = std::move(saved->resume_points);
  return true;
}

// Freeing a large tenant takes as long as many packet batches.
void Subscriber::DiscardPreload(Instant now) {
  if (preload_) owner_.RunPreloadWork(now, [preload = std::exchange(preload_, nullptr)] {}, {});
}

void Subscriber::DiscardSuspendedPreloads(Instant now, std::span<const uint64_t> kept_ids) {
  for (std::shared_ptr<Preload>& suspended : suspended_preloads_) {
    if (suspended->link == subscribed_link_ && std::ranges::count(kept_ids, suspended->id) > 0) continue;
    owner_.RunPreloadWork(now, [preload = std::exchange(suspended, nullptr)] {}, {});
  }
  std::erase(suspended_preloads_, nullptr);
}

uint64_t Subscriber::GetBuiltPreloadId() const {
  return preload_ && preload_->link == subscribed_link_ && preload_state_ == PreloadState::kBuilt ? preload_->id : 0;
}

}  // namespace epochwall::replication
