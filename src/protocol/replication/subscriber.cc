#include "protocol/replication/subscriber.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "common/crypto.h"
#include "common/epoch_trace.h"
#include "common/logging.h"
#include "protocol/lease/timings.h"
#include "protocol/policy/edit.h"
#include "protocol/policy/placement_encoding.h"
#include "protocol/replication/compression.h"

namespace epochwall::replication {
namespace {

// A failover may try all relays at once, so a switch uses only this many of its rack's leaves.
constexpr size_t kMaxLeafCount = 2;
// Of large answers on a link. A further one would be too late for its query.
constexpr size_t kMaxQueuedAnswerCount = 64;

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
    if (report_holds_.empty()) {
      SendReport();
    } else {
      report_holds_.back().needs_report = true;
    }
  }
  TraceEpoch(EpochStage::kSwitchApplied, updates_.applied_epoch());
  ApplyQueuedUpdate(now);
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
  const auto link = links_.find(route->link);
  if (link == links_.end()) return;
  // A long link's window opens over many round trips, and records are repetitive.
  if (link->second.accepts_compression && payload.size() > kMinFragmentBytes) {
    CompressValue(payload);
    message.mutable_query_answer()->set_is_compressed(IsCompressed(payload));
  }
  message.mutable_query_answer()->set_payload(std::move(payload));
  if (!link->second.accepts_fragments) return SendMessage(transport_, route->link, message);
  if (message.ByteSizeLong() <= kMinFragmentBytes ||
      answer_sender_.GetQueuedMessageCount(route->link) < kMaxQueuedAnswerCount)
    answer_sender_.SendInBackground(route->link, SerializeToCord(message));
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
    encoded.set_snat_port_count(request.snat_port_count);
    for (const policy::AddressClaim& claim : request.replaced_claims) {
      policy::EncodeClaim(claim, *encoded.add_replaced_claims());
    }
  }
  SendMessage(transport_, subscribed_link_, message);
}

void Subscriber::HandleMessage(Instant now, LinkId link, std::string_view bytes) {
  if (link == standby_.link()) {
    // A leaf that is passing on large transfers or a backlog may miss the probe's timeout.
    const bool is_leaf_busy =
        IsLeafLink(subscribed_link_) && (IsLoading() || now < leaf_notice_time_ + lease::kLeaseDuration);
    if (standby_.HandleMessage(now, bytes) && IsFresh(now) && !is_leaf_busy &&
        probe_.Start(now, transport_, subscribed_link_)) {
      standby_.SendPing(now);
    }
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
  if (message->fragment_ack()) answer_sender_.HandleAck(now, link);
  if (message->has_query()) {
    found->second.accepts_fragments = message->query().accepts_fragments();
    found->second.accepts_compression = message->query().accepts_compression();
  }
  if (message->restarts_session()) return RestartSession(now, link);
  if (message->is_overloaded() && IsLeafLink(link)) HandleLeafNotice(now, link);
  if (message->has_lease_grant()) {
    found->second.has_fresh_lease =
        Duration(message->lease_grant().remaining_nanoseconds()) >= lease::kFreshGrantRemaining;
  }
  if (link == subscribed_link_) {
    const bool is_receiving =
        (found->second.decoder.is_between_fragments() || message->has_preload_piece()) && found->second.has_fresh_lease;
    if (is_receiving || (message->is_overloaded() && lease_expiry_))
      DeferFailover(now + GetFailoverTimeout(), is_receiving);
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
  CountLapse(now);
  if (now >= next_renewal_) {
    SendRenewals(now);
    if (IsFresh(now) && now >= next_rebalance_) Rebalance(now);
    if (IsPreloadStalled()) next_rebalance_ = std::min(next_rebalance_, now + lease::kFailoverTimeout);
    if (IsFresh(now))
      standby_.Maintain(now, std::span(options_.relays).subspan(options_.leaves.size()), GetRelayName());
  }
  LeaveSilentRelay(now);
  if (!IsFresh(now) && now >= next_attempt_) TryNextRelay(now);
  return std::min(
      {answer_sender_.Poll(now), next_renewal_, probe_.deadline(), IsFresh(now) ? fresh_until_ : next_attempt_});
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

void Subscriber::AddSubscription(LinkId link, proto::ControlMessage& message) {
  subscribed_link_ = link;
  transport_.SetPrimaryLink(link);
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
  TraceEpoch(EpochStage::kSwitchRead, update.position().epoch(), now);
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

Subscriber::Progress Subscriber::GetAppliedProgress() const {
  const UpdateQueue::PolicyState& applied = updates_.applied();
  Progress progress{.epoch = applied.position.epoch, .lagging_tenants = applied.lagging_tenants};
  std::ranges::copy_if(applied.pending_scopes, std::back_inserter(progress.missing_scopes),
                       [&](ScopeId scope) { return !std::ranges::binary_search(applied.scopes, scope); });
  return progress;
}

void Subscriber::AddReport(proto::ControlMessage& message) {
  const Progress progress = report_holds_.empty() ? GetAppliedProgress() : report_holds_.front().previous;
  message.mutable_report()->set_applied_epoch(progress.epoch);
  message.mutable_report()->set_connection_count(owner_.GetConnectionCount());
  owner_.AddPortReport(*message.mutable_report());
  for (const ScopeId scope : progress.missing_scopes) message.mutable_report()->add_pending_scopes(ToNumber(scope));
  for (const auto& [tenant, epoch] : progress.lagging_tenants)
    message.mutable_report()->add_pending_scopes(ToNumber(tenant));
  EncodeLaggingTenants(progress.lagging_tenants, *message.mutable_report()->mutable_lagging_tenants());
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

void Subscriber::HoldReports() { report_holds_.push_back({GetAppliedProgress()}); }

void Subscriber::ReleaseReports(size_t hold_count) {
  const auto end = report_holds_.begin() + static_cast<ptrdiff_t>(hold_count);
  const bool needs_report = std::ranges::any_of(report_holds_.begin(), end, &ReportHold::needs_report);
  report_holds_.erase(report_holds_.begin(), end);
  if (needs_report) SendReport();
}

}  // namespace epochwall::replication
