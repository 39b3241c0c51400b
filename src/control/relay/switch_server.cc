#include "control/relay/switch_server.h"

#include <fmt/format.h>

#include "common/roles.h"
#include "protocol/lease/timings.h"
#include "protocol/policy/claim_request.h"
#include "protocol/policy/placement_encoding.h"
#include "protocol/replication/compression.h"

namespace epochwall::relay {
namespace {

using replication::LinkId;
using Comparison = replication::Replica::Comparison;

// A switch with this many large queries still to be sent to it gets no more, and so counts as not answering.
constexpr size_t kMaxQueuedQueryCount = 16;
// Of one placement request. The switch repeats the rest.
constexpr size_t kMaxDelistingCount = 1'000;
constexpr uint64_t kMaxUpdatesBesideHedges = 16;
// A claim takes at most 58 bytes, if it is alone in its request.
constexpr size_t kMaxClaimMessageBytes = 64 * policy::kMaxClaimsPerMessage;

}  // namespace

SwitchServer::SwitchServer(replication::Replica& replica, const QuorumLeaseFinder& quorum_leases,
                           const ControllerMonitor& controller_monitor, LeafTransport& transport,
                           replication::FragmentSender& sender)
    : replica_(replica),
      quorum_leases_(quorum_leases),
      controller_monitor_(controller_monitor),
      transport_(transport),
      sender_(sender),
      fan_out_(FanOut::Kind::kSubscriptions, replica, transport, sender),
      hedges_(FanOut::Kind::kHedges, replica, transport, sender) {}

void SwitchServer::AddSwitch(LinkId link, std::string certificate_name, const proto::Hello& hello) {
  sessions_[link] = {.certificate_name = std::move(certificate_name),
                     .position = replication::DecodePosition(hello.position())};
}

void SwitchServer::AddHedge(Instant now, LinkId link, const std::string& certificate_name) {
  proto::Subscription subscription;
  subscription.set_host_id(GetHostIdOfSwitch(certificate_name));
  hedges_.RemoveStream(hedges_.FindLink(subscription.host_id()));
  hedges_.AddStream(now, link, subscription);
}

void SwitchServer::RemoveSwitch(LinkId link) {
  if (sessions_.erase(link) == 0) query_routes_.RemoveLink(link);
  start_requests_.erase(link);
  fan_out_.RemoveStream(link);
  hedges_.RemoveStream(link);
}

std::string SwitchServer::HandleMessage(Instant now, LinkId link, proto::ControlMessage& message) {
  const auto found = sessions_.find(link);
  if (found == sessions_.end()) return "a newer link has subscribed as the same host";
  Session& session = found->second;
  std::string refusal;
  if (message.has_subscription()) refusal = HandleSubscription(session, *message.mutable_subscription());
  if (refusal.empty()) refusal = StartStream(now, link, session);
  if (!refusal.empty()) return refusal;

  if (message.has_report()) HandleReport(now, link, session, message.report());
  if (message.has_lease_request()) GrantLease(now, link, message.lease_request());
  if (message.has_query_answer()) ForwardAnswer(session, *message.mutable_query_answer());
  if (message.needs_update()) fan_out_.RequestUpdate(now, link);
  if (message.fragment_ack()) fan_out_.ResumeStream(now, link);
  for (const auto& routed : message.placement_requests()) ForwardPlacementRequest(now, session, routed);
  if (message.needs_start_epoch() &&
      start_requests_.emplace(link, StartRequest{quorum_leases_.round_count() + 1}).second) {
    needed_round_number_ = quorum_leases_.round_count() + 1;
  }
  return "";
}

void SwitchServer::HandleRecord(Instant now, const proto::LogRecord& record, const policy::CommitResult& result) {
  const std::vector<TenantId> deferred_tenants =
      deferrer_.SelectDeferredTenants(now, replica_.store(), record, result, fan_out_.GetMinDeferringPortCount());
  fan_out_.HandleRecord(now, record, result, deferred_tenants);
  hedges_.HandleRecord(now, record, result, deferred_tenants);
  commit_notifier_.HandleRecord(record, result);
}

void SwitchServer::ReindexHosts(Instant now) {
  fan_out_.ReindexHosts(now);
  hedges_.ReindexHosts(now);
  deferrer_ = {};
}

Instant SwitchServer::SendUpdates(Instant now) {
  if (fan_out_.GetQueueDelay(now) >= lease::kOverloadQueueDelay && now >= next_overload_notice_) {
    next_overload_notice_ = now + lease::kOverloadNoticeInterval;
    ++overload_notice_count_;
    proto::ControlMessage notice;
    notice.set_is_overloaded(true);
    transport_.SendToLeaves(notice);
  }
  fan_out_.SetCommittedEpoch(quorum_leases_.committed_epoch());
  const uint64_t update_count = fan_out_.update_count();
  // No grant is fresh until the relay has read the records that its quorum leases name.
  const std::optional<lease::Grant> grant = quorum_leases_.FindGrant(now);
  const bool lacks_records = quorum_leases_.newest_quorum_lease().epoch > replica_.head().epoch &&
                             (!grant || grant->remaining < lease::kFreshGrantRemaining);
  const Instant next = fan_out_.Poll(now, SerializeGrant(now), lacks_records);
  // Hedges wait for a turn with few other updates, so they delay none much, and an overloaded relay sends no hedges.
  return fan_out_.update_count() - update_count > kMaxUpdatesBesideHedges ? now : std::min(next, hedges_.Poll(now));
}

void SwitchServer::SendAwaitedEpochs(Instant now) {
  for (const HostNumber number : commit_notifier_.TakeWaitingHosts(quorum_leases_.committed_epoch())) {
    const policy::Host* host = replica_.store().FindHost(number);
    const LinkId link = host == nullptr ? LinkId::kNone : fan_out_.FindLink(host->host_id);
    if (link == LinkId::kNone) continue;
    proto::ControlMessage message;
    message.set_committed_epoch(quorum_leases_.committed_epoch());
    replication::SendMessage(transport_, link, message);
  }
  for (auto& [link, request] : start_requests_) {
    const QuorumLeaseFinder::QuorumLease& quorum_lease = quorum_leases_.newest_quorum_lease();
    if (!request.epoch && quorum_lease.round_number >= request.round_number) request.epoch = quorum_lease.epoch;
  }
  std::erase_if(start_requests_, [&](const auto& entry) {
    const auto& [link, request] = entry;
    if (!request.epoch || replica_.head().epoch < *request.epoch) return false;
    proto::ControlMessage message;
    message.set_start_epoch(*request.epoch);
    message.set_committed_epoch(quorum_leases_.committed_epoch());
    replication::SendMessage(transport_, link, message);
    fan_out_.WatchEpoch(now, link, *request.epoch);  // Otherwise the watermark would wait for the next grant.
    return true;
  });
}

void SwitchServer::HandleEpochWatch(Instant now, const proto::EpochWatch& watch) {
  for (const std::string& host_id : watch.host_ids()) {
    const LinkId link = fan_out_.FindLink(host_id);
    if (link == LinkId::kNone) continue;
    const proto::HostReport& report = sessions_.at(link).report;
    if (report.report().applied_epoch() >= watch.epoch()) {
      *controller_message_.add_host_reports() = report;
      if (report.report().pending_scopes().empty()) continue;
    }
    fan_out_.WatchEpoch(now, link, watch.epoch());
  }
}

void SwitchServer::HandleQuery(Instant now, LinkId controller_link, proto::RoutedQuery& query) {
  proto::ControlMessage message;
  message.mutable_query()->set_request_id(query_routes_.Add({controller_link, query.request_id()}));
  message.mutable_query()->set_payload(std::move(*query.mutable_payload()));
  message.mutable_query()->set_accepts_fragments(true);
  message.mutable_query()->set_accepts_compression(true);
  const absl::Cord bytes = replication::SerializeToCord(message);
  std::vector<LinkId> links;
  for (const std::string& host_id : query.host_ids()) {
    const LinkId link = fan_out_.FindLink(host_id);
    if (link == LinkId::kNone || sender_.GetQueuedMessageCount(link) >= kMaxQueuedQueryCount) continue;
    fan_out_.FlushStream(now, link);  // An answer names rules, also those of edits that changed no verdict.
    links.push_back(link);
  }
  for (const LinkId link : links) sender_.Send(link, bytes);
}

void SwitchServer::AddReportsSince(Instant since, proto::ControlMessage& message) const {
  std::map<LinkId, const proto::HostReport*> reports;  // For a reproducible order.
  for (const auto& [link, session] : sessions_) {
    if (session.reported_at >= since) reports[link] = &session.report;
  }
  for (const auto& [link, report] : reports) *message.add_host_reports() = *report;
}

void SwitchServer::AddNewReports(proto::ControlMessage& message) {
  for (const LinkId link : links_with_new_reports_) {
    const auto found = sessions_.find(link);
    if (found == sessions_.end()) continue;
    found->second.has_new_report = false;
    *message.add_host_reports() = found->second.report;
  }
  links_with_new_reports_.clear();
}

void SwitchServer::WriteMetrics(MetricsWriter& writer) const {
  fan_out_.WriteMetrics(writer);
  writer.AddGauge("relay_hedged_switches", "Switches whose leaves take a second copy of urgent edits from this relay.",
                  static_cast<double>(hedges_.GetStreamCount()));
  writer.AddCounter("relay_overload_notices_total", "Times that the relay told its leaves that grants are late.",
                    static_cast<double>(overload_notice_count_));
  for (const auto& [result, count] : {std::pair{"granted", granted_count_}, std::pair{"no_lease", ungranted_count_}}) {
    writer.AddCounter("relay_lease_requests_total", "Lease requests from switches.", static_cast<double>(count),
                      {{"result", result}});
  }
}

std::string SwitchServer::HandleSubscription(Session& session, proto::Subscription& subscription) {
  if (subscription.host_id().empty() || subscription.host_id() != GetHostIdOfSwitch(session.certificate_name)) {
    return fmt::format("the certificate of '{}' is not valid for host_id '{}'", session.certificate_name,
                       subscription.host_id());
  }
  if (!session.report.host_id().empty()) return "the link has already subscribed";
  session.report.set_host_id(subscription.host_id());
  session.position = replication::DecodePosition(subscription.position());
  session.is_verified = false;
  session.waiting_subscription = std::make_unique<proto::Subscription>(std::move(subscription));
  return "";
}

// A switch that is ahead is served: it has an uncommitted epoch from another relay, and older leases are valid for it.
// A subscription waits until the relay holds a lease, so that one that is replaying the log does not stream the past.
std::string SwitchServer::StartStream(Instant now, LinkId link, Session& session) {
  if (!session.is_verified) {
    const Comparison comparison = replica_.Compare(session.position);
    if (replica_.LacksPosition(session.position)) NoteUnmatchedSwitch(session);
    if (comparison == Comparison::kDiverged) {
      return fmt::format("the switch's history has diverged from the relay's at or before epoch {}",
                         session.position.epoch);
    }
    session.is_verified = comparison != Comparison::kAhead;
  }
  if (!session.waiting_subscription || !quorum_leases_.FindGrant(now)) return "";
  const LinkId previous_link = fan_out_.FindLink(session.report.host_id());
  if (previous_link != LinkId::kNone) RemoveSwitch(previous_link);
  fan_out_.AddStream(now, link, *std::exchange(session.waiting_subscription, nullptr));
  return "";
}

void SwitchServer::NoteUnmatchedSwitch(const Session& session) {
  ForgetMatchedSwitch();
  if (unmatched_switch_ && unmatched_switch_->position().epoch() >= session.position.epoch) return;
  proto::SwitchPosition& unmatched = unmatched_switch_.emplace();
  unmatched.set_switch_name(session.certificate_name);
  *unmatched.mutable_position() = replication::EncodePosition(session.position);
}

void SwitchServer::ForgetMatchedSwitch() {
  if (unmatched_switch_ && !replica_.LacksPosition(replication::DecodePosition(unmatched_switch_->position()))) {
    unmatched_switch_.reset();
  }
}

void SwitchServer::AddUnmatchedSwitch(proto::ControlMessage& message) {
  ForgetMatchedSwitch();
  if (unmatched_switch_) *message.mutable_unmatched_switch() = *unmatched_switch_;
}

void SwitchServer::HandleReport(Instant now, LinkId link, Session& session, const proto::SwitchReport& report) {
  if (session.report.host_id().empty()) return;
  *session.report.mutable_report() = report;
  session.reported_at = now;
  if (!std::exchange(session.has_new_report, true)) links_with_new_reports_.push_back(link);
  if (fan_out_.HandleReport(now, link, report)) *controller_message_.add_host_reports() = session.report;
}

// A grant that is not fresh makes switches and leaves move to another relay, and still serves those that reach none.
std::optional<lease::Grant> SwitchServer::FindGrant(Instant now) const {
  std::optional<lease::Grant> grant = quorum_leases_.FindGrant(now);
  if (grant && controller_monitor_.HasLostController()) {
    grant->remaining = std::min<Duration>(grant->remaining, lease::kFreshGrantRemaining - 1ms);
  }
  return grant;
}

std::string SwitchServer::SerializeGrant(Instant now) const {
  const std::optional<lease::Grant> grant = FindGrant(now);
  proto::ControlMessage message;
  message.set_committed_epoch(quorum_leases_.committed_epoch());
  message.set_placement_nonce(placement_nonce_);
  if (grant) {
    message.mutable_lease_grant()->set_epoch(grant->epoch);
    message.mutable_lease_grant()->set_remaining_nanoseconds(grant->remaining.count());
  }
  return message.SerializeAsString();
}

// A request that gets no lease is answered too, so that the switch keeps the link.
void SwitchServer::GrantLease(Instant now, LinkId link, const proto::LeaseRequest& request) {
  ++(quorum_leases_.FindGrant(now) ? granted_count_ : ungranted_count_);
  if (fan_out_.QueueGrant(now, link, request.nonce())) return;
  transport_.Send(link, GrantMessage{SerializeGrant(now), request.nonce()}.Serialize());
}

// The request is encoded again, which bounds what one switch can add to the controller's link.
void SwitchServer::ForwardPlacementRequest(Instant now, Session& session, const proto::RoutedPlacementRequest& routed) {
  if (session.report.host_id().empty() || session.placement_limiter.GetReadyTime(now) > now) return;
  session.placement_limiter.TakeToken(now);
  policy::PlacementRequest request = policy::DecodePlacementRequest(routed.request());
  if (request.holders && request.holders->size() > policy::kMaxHolderCount) request.holders.reset();
  request.delistings.resize(std::min(request.delistings.size(), kMaxDelistingCount));
  proto::RoutedPlacementRequest& forwarded = *controller_message_.add_placement_requests();
  forwarded.set_host_id(session.report.host_id());
  forwarded.set_nonce(routed.nonce());
  *forwarded.mutable_request() = policy::EncodePlacementRequest(request);
  if (routed.ByteSizeLong() <= kMaxClaimMessageBytes) *forwarded.mutable_claim_requests() = routed.claim_requests();
}

void SwitchServer::ForwardAnswer(const Session& session, proto::RoutedQuery& answer) {
  const auto route = query_routes_.Find(answer.request_id());
  if (!route || session.report.host_id().empty()) return;
  if (answer.is_compressed()) replication::DecompressValue(*answer.mutable_payload());
  proto::ControlMessage message;
  message.mutable_query_answer()->set_request_id(route->request_id);
  message.mutable_query_answer()->add_host_ids(session.report.host_id());
  message.mutable_query_answer()->set_payload(std::move(*answer.mutable_payload()));
  sender_.Send(route->link, replication::SerializeToCord(message));  // Acknowledgements pass a large answer.
}

}  // namespace epochwall::relay
