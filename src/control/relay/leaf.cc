#include "control/relay/leaf.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/epoch_trace.h"
#include "common/logging.h"
#include "common/message_link.h"
#include "protocol/lease/timings.h"

namespace epochwall::relay {
namespace {

using replication::LinkId;

// Merges the reports with which the switches answer one update.
constexpr Duration kUrgentFlushInterval = 500us;
// Leaves room for the rest of a batch, so that one switch cannot make the upstream close the link of all.
constexpr size_t kMaxSwitchMessageBytes = kMaxLinkMessageBytes - 16 * replication::kFragmentBytes;
// Over two intervals between pings. A link's longest recent round trip is added.
constexpr Duration kMaxPongAge = 500ms;
// After this long without a fresh lease, the last one has time for one failover.
constexpr Duration kSteadyDuration = lease::kFreshGrantRemaining - lease::kFailoverTimeout - lease::kRenewalInterval;

bool MayAnswerLeaf(const proto::ChannelFrame& frame) {
  return frame.has_chunked_message() || !frame.shared_update().grant().empty();
}

}  // namespace

Leaf::Leaf(const Options& options, replication::LinkTransport& transport)
    : name_(options.name),
      has_hedging_(options.has_hedging),
      near_relays_(options.near_relays),
      transport_(transport),
      relays_(
          options.cluster_id, transport,
          [this](LinkId link) {
            candidates_.erase(link);
            chunk_decoders_.erase(link);
            pings_.erase(link);
            runs_.erase(link);
          },
          lease::kSwitchLinkTimeout) {
  if (options.relays.empty()) throw std::invalid_argument("relays must not be empty");
  SetRelays(options.relays);
  proto::ControlMessage hello = replication::MakeHello(options.cluster_id);
  hello.mutable_hello()->set_is_hedge(true);
  hedge_hello_ = hello.SerializeAsString();
}

void Leaf::HandleAccept(Instant now, LinkId link, const PeerIdentity& peer) {
  if (peer.role != kSwitchRole) return transport_.Close(link);
  switches_[link] = {peer, now};
}

void Leaf::HandleMessage(Instant now, LinkId link, std::string_view bytes) {
  if (const auto found = switches_.find(link); found != switches_.end()) {
    HandleSwitchMessage(now, link, found->second, bytes);
  } else if (const std::optional<proto::ControlMessage> message = relays_.DecodeMessage(now, link, bytes)) {
    HandleRelayMessage(now, link, *message);
  }
}

void Leaf::HandleClose(Instant now, LinkId link) {
  relays_.HandleClose(now, link);
  CloseSwitchLink(link);
}

Instant Leaf::Poll(Instant now) {
  const Instant next_link_deadline = relays_.Poll(now);
  if (now >= next_ping_) {
    next_ping_ = now + lease::kRenewalInterval;
    SendPings(now, LinkId::kNone);
    for (auto& [link, candidate] : candidates_) ++candidate.unanswered_ping_count;
    CloseSilentSwitchLinks(now);
  }
  if (const auto silent = candidates_.find(probe_.TakeSilentLink(now)); silent != candidates_.end())
    silent->second = {};
  SelectUpstream(now);
  if (has_hedging_) SelectHedgeLink(now);
  if (AreGrantsLate(now) && ReachesRelays(now)) TellSwitchesToStay(now);
  for (const auto& [link, message] : deliveries_) transport_.Send(link, message);
  delivery_count_ += deliveries_.size();
  deliveries_.clear();
  is_batch_urgent_ |= answers_.SendMessages(now, batch_, transport_, upstream_);
  if (now >= next_heartbeat_ || (is_batch_urgent_ && now >= next_urgent_flush_)) {
    if (std::exchange(is_batch_urgent_, false)) next_urgent_flush_ = now + kUrgentFlushInterval;
    next_heartbeat_ = now + lease::kRelayHeartbeatInterval;
    AddRenewalsToBatch(now);
    batch_.AddHeartbeat();
    batch_.Flush(transport_, upstream_);
    hedge_batch_.Flush(transport_, hedge_link_);
  }
  return std::min({next_link_deadline, next_ping_, next_heartbeat_, probe_.deadline(),
                   is_batch_urgent_ ? next_urgent_flush_ : Instant::max()});
}

std::string Leaf::GetUpstreamName() const {
  return candidates_.contains(upstream_) ? relays_.FindPeer(upstream_)->relay.name() : "";
}

std::string Leaf::DescribeProblem(Instant now) const {
  const auto upstream = candidates_.find(upstream_);
  if (const auto history = pings_.find(upstream_); history != pings_.end() && history->second.has_fresh_lease &&
                                                   now < history->second.answered_time + lease::kLeaseDuration) {
    if (const Duration round_trip = history->second.round_trips.GetMedian(); round_trip >= lease::kSlowRoundTrip)
      return fmt::format("is slow: a round trip to {} takes {:.0f} ms", GetUpstreamName(), ToMilliseconds(round_trip));
  }
  if (upstream != candidates_.end() && upstream->second.IsGranting(now)) return "";
  for (const replication::RelayLinks::Peer& peer : relays_.peers()) {
    if (!peer.refusal.empty()) return fmt::format("no relay is usable ({}: {})", peer.relay.name(), peer.refusal);
  }
  return "no relay is granting leases";
}

void Leaf::WriteMetrics(Instant /*now*/, MetricsWriter& writer) const {
  writer.AddGauge("leaf_switches", "Switches with a session through this leaf.",
                  static_cast<double>(links_by_channel_.size()));
  writer.AddCounter("leaf_upstreams_total", "Selections of an upstream relay: the first, failovers and rebalancing.",
                    static_cast<double>(upstream_count_));
  writer.AddCounter("leaf_received_batches_total", "Batches of messages received from relays.",
                    static_cast<double>(received_batch_count_));
  writer.AddCounter("leaf_delivered_messages_total", "Messages passed on to switches.",
                    static_cast<double>(delivery_count_));
  writer.AddCounter("leaf_hedged_updates_total", "Updates that the second relay delivered before the upstream.",
                    static_cast<double>(hedged_update_count_));
}

Leaf::Health Leaf::Candidate::GetHealth(Instant now) const {
  const bool is_overloaded = now < overloaded_until;
  const Duration timeout = (is_overloaded ? 2 : 1) * lease::kFailoverTimeout;
  if (unanswered_ping_count >= timeout / lease::kRenewalInterval) return Health::kSilent;
  if (is_overloaded) return Health::kOverloaded;
  if (stable_at == Instant::max()) return Health::kWithoutLease;
  return now < stable_at ? Health::kFresh : Health::kStable;
}

bool Leaf::Candidate::IsGranting(Instant now) const {
  return GetHealth(now) != Health::kSilent && stable_at != Instant::max();
}

bool Leaf::Candidate::IsSteady(Instant now, bool has_fresh_lease) const {
  return (stable_at != Instant::max()) == has_fresh_lease && now >= freshness_change_time + kSteadyDuration;
}

void Leaf::SetRelays(std::vector<proto::Relay> relays) {
  replication::SortByPreference(name_, relays, near_relays_);
  relays_.SetRelays(relays);
}

void Leaf::HandleSwitchMessage(Instant now, LinkId link, SwitchLink& state, std::string_view bytes) {
  state.heard_at = now;
  proto::ControlMessage message;
  if (bytes.size() > kMaxSwitchMessageBytes || !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      upstream_ == LinkId::kNone) {
    return CloseSwitchLink(link);
  }
  if (message.ping()) {
    proto::ControlMessage answer;
    answer.mutable_pong();
    return replication::SendMessage(transport_, link, answer);
  }
  if (message.has_report()) state.is_preloading = !message.report().pending_scopes().empty();
  const bool opens_channel = state.channel == 0;
  if (opens_channel) {
    if (!message.has_hello()) return;  // It belongs to the session that has ended.
    state.channel = ++last_channel_;
    links_by_channel_[state.channel] = link;
  }
  if (!opens_channel && message.has_lease_request() && !message.has_subscription()) {
    state.renewal = bytes;  // It waits for the next heartbeat.
    return;
  }
  if (!opens_channel && (message.has_fragment() || message.has_query_answer()))
    return answers_.AddMessage(state.channel, bytes, message.has_fragment());
  AddRenewalToBatch(state);  // Its report must not follow a later one.
  proto::ChannelFrame& frame = batch_.AddMessage(state.channel, bytes);
  if (opens_channel) NameSwitch(state, frame);
  is_batch_urgent_ = true;
  if (batch_.IsFull()) batch_.Flush(transport_, upstream_);
}

void Leaf::NameSwitch(const SwitchLink& state, proto::ChannelFrame& frame) {
  frame.set_switch_name(state.peer.name);
  frame.set_switch_instance_id(state.peer.instance_id);
}

void Leaf::AddRenewalToBatch(SwitchLink& state) {
  if (state.renewal.empty()) return;
  batch_.AddMessage(state.channel, std::exchange(state.renewal, {}));
  if (batch_.IsFull()) batch_.Flush(transport_, upstream_);
}

void Leaf::AddRenewalsToBatch(Instant now) {
  if (ack_requested_at_ && now >= *ack_requested_at_ + lease::kOverloadQueueDelay &&
      !transport_.IsNetworkSlow(upstream_)) {
    return;
  }
  for (auto& [link, state] : switches_) {
    if (state.renewal.empty()) continue;
    if (!ack_requested_at_) {
      ack_requested_at_ = now;
      batch_.AddBatchAck();
    }
    AddRenewalToBatch(state);
  }
}

void Leaf::HandleRelayMessage(Instant now, LinkId link, const proto::ControlMessage& message) {
  probe_.HandleMessage(link);
  // A busy relay answers pings late, and moving its leaves would only overload the next one. But a relay that does not
  // hear the leaf also goes on sending edits, while its bulk transfers stop for lack of acknowledgements.
  if (const auto sender = candidates_.find(link);
      sender != candidates_.end() && !message.frames().empty() &&
      (now < pings_[link].pong_time + kMaxPongAge || std::ranges::any_of(message.frames(), MayAnswerLeaf))) {
    sender->second.unanswered_ping_count = 0;
  }
  if (!message.frames().empty() && !QueueFrames(link, message) && link == upstream_) RestartSessions();
  if (message.batch_ack() && link == upstream_) ack_requested_at_.reset();
  if (message.fragment_ack() && link == upstream_) answers_.HandleAck(now);
  if (message.is_overloaded()) HandleOverload(now, link);
  if (const auto upstream = candidates_.find(upstream_);
      upstream != candidates_.end() && now >= upstream->second.overloaded_until &&
      std::ranges::count(message.silent_relays(), GetUpstreamName()) > 0 && probe_.Start(now, transport_, upstream_)) {
    pings_[upstream_].unanswered_times.push_back(now);
    SendPings(now, upstream_);  // For CanFailoverHelp.
  }
  if (message.has_pong()) HandlePong(now, link, message.pong());
}

void Leaf::SendPings(Instant now, LinkId skipped_link) {
  proto::ControlMessage ping;
  ping.set_ping(true);
  ping.set_reads_chunked_messages(true);
  ping.set_reads_runs(true);
  for (const replication::RelayLinks::Peer& peer : relays_.peers()) {
    if (peer.link == LinkId::kNone || peer.link == skipped_link) continue;
    replication::SendMessage(transport_, peer.link, ping);
    pings_[peer.link].unanswered_times.push_back(now);
  }
}

void Leaf::HandlePong(Instant now, LinkId link, const proto::Pong& pong) {
  PingHistory& history = pings_[link];
  history.has_fresh_lease = pong.has_fresh_lease();
  history.pong_time = now;
  if (candidates_.contains(link) && !history.unanswered_times.empty()) {  // The first pong answers the Hello.
    history.answered_time = history.unanswered_times.front();
    history.unanswered_times.pop_front();
    history.round_trips.AddSample(now - history.answered_time);
  }
  Candidate& candidate = candidates_[link];
  if (pong.has_fresh_lease() != (candidate.stable_at != Instant::max())) candidate.freshness_change_time = now;
  if (!pong.has_fresh_lease()) {
    candidate.stable_at = Instant::max();
  } else if (candidate.GetHealth(now) < Health::kFresh || history.round_trips.IsSlow()) {
    candidate.stable_at = GetStableTime(now);
  }
  candidate.unanswered_ping_count = 0;
  if (pong.relay_set_epoch() <= relay_set_epoch_ || pong.relay_set().relays().empty()) return;
  std::vector<proto::Relay> relays(pong.relay_set().relays().begin(), pong.relay_set().relays().end());
  if (pong.has_fresh_lease()) {
    relay_set_epoch_ = pong.relay_set_epoch();
  } else {  // The relay may be replaying the log, and name only relays that have since been removed.
    for (const replication::RelayLinks::Peer& peer : relays_.peers()) {
      if (!replication::ContainsRelay(relays, peer.relay)) relays.push_back(peer.relay);
    }
  }
  SetRelays(std::move(relays));
}

void Leaf::HandleOverload(Instant now, LinkId link) {
  if (const auto candidate = candidates_.find(link); candidate != candidates_.end()) {
    candidate->second.unanswered_ping_count = 0;
    candidate->second.overloaded_until = now + lease::kLeaseDuration;
    candidate->second.stable_at = std::max(candidate->second.stable_at, GetStableTime(now));
  }
  if (link == upstream_) TellSwitchesToStay(now);
}

bool Leaf::AreGrantsLate(Instant now) const {
  const auto upstream = candidates_.find(upstream_);
  return upstream == candidates_.end() || !upstream->second.IsGranting(now) ||
         (ack_requested_at_ && now >= *ack_requested_at_ + lease::kOverloadNoticeInterval);
}

// Whether a switch could find no better relay than this leaf does. Only a pong shows that both directions work.
bool Leaf::ReachesRelays(Instant now) const {
  size_t answering_count = 0;
  for (const auto& [link, history] : pings_) {
    if (now >= history.pong_time + kMaxPongAge + std::min(history.round_trips.GetPeak(), lease::kLeaseDuration))
      continue;
    if (history.has_fresh_lease) return true;
    ++answering_count;
  }
  return answering_count == relays_.peers().size();
}

void Leaf::TellSwitchesToStay(Instant now) {
  if (now < next_notice_) return;
  next_notice_ = now + lease::kOverloadNoticeInterval - lease::kRelayHeartbeatInterval;
  proto::ControlMessage notice;
  notice.set_is_overloaded(true);
  for (const auto& [switch_link, state] : switches_) {
    if (state.channel != 0) deliveries_.emplace_back(switch_link, notice.SerializeAsString());
  }
}

// Leaves return to a relay at different times, or their switches' subscriptions would stall it again.
Instant Leaf::GetStableTime(Instant now) const {
  return now + lease::kRebalanceInterval / 2 +
         Duration(std::hash<std::string>()(name_) % lease::kRebalanceInterval.count());
}

bool Leaf::QueueFrames(LinkId relay_link, const proto::ControlMessage& batch) {
  ++received_batch_count_;
  std::string message;
  for (const proto::ChannelFrame& frame : batch.frames()) {
    if (!ExpandFrame(frame, message) || !IsWellFormed(frame.shared_update())) return false;
    if (frame.has_shared_update()) QueueSharedUpdate(relay_link, frame.shared_update());
    std::optional<std::string> decoded;
    if (frame.has_chunked_message()) {  // Also for a closed channel, because later messages may name its chunks.
      decoded = chunk_decoders_[relay_link].DecodeMessage(frame.chunked_message());
      if (!decoded) return false;
    }
    const auto found = links_by_channel_.find(frame.channel());
    if (relay_link != upstream_ || found == links_by_channel_.end()) continue;
    const LinkId link = found->second;
    if (frame.is_close()) {
      CloseSwitchLink(link);
    } else if (!frame.announces_update()) {
      deliveries_.emplace_back(link, std::move(decoded).value_or(message));
    } else if (!switches_.at(link).assembler.HandleAnnouncedUpdate()) {
      RestartSession(link);
    }
  }
  return true;
}

void Leaf::QueueSharedUpdate(LinkId relay_link, const proto::SharedUpdate& shared) {
  LogFingerprints& fingerprints = candidates_[relay_link].fingerprints;
  fingerprints.Add(shared);
  DeltaRuns& runs = runs_[relay_link];
  runs.Add(shared);
  TraceEpoch(EpochStage::kLeafRead, shared.position().epoch());
  for (const proto::SharedUpdate::Target& target : shared.targets()) {
    const auto found = links_by_channel_.find(target.channel());
    if (found == links_by_channel_.end()) continue;
    const LinkId link = found->second;
    SwitchLink& state = switches_.at(link);
    std::optional<std::string> message;
    if (relay_link == upstream_) {
      OpenHedge(state);  // Only now has the upstream accepted the switch's subscription.
      message = state.assembler.AssembleFromUpstream(shared, target, fingerprints, runs);
    } else {
      message = state.assembler.AssembleFromHedge(shared, target, fingerprints, runs);
      hedged_update_count_ += message->empty() ? 0 : 1;
    }
    if (!message) {
      RestartSession(link);
    } else if (!message->empty()) {
      deliveries_.emplace_back(link, *std::move(message));
    }
  }
}

void Leaf::OpenHedge(SwitchLink& state) {
  if (hedge_link_ == LinkId::kNone || std::exchange(state.is_hedged, true)) return;
  NameSwitch(state, hedge_batch_.AddMessage(state.channel, hedge_hello_));
}

void Leaf::CloseHedge(SwitchLink& state) {
  if (std::exchange(state.is_hedged, false)) hedge_batch_.AddClose(state.channel);
}

void Leaf::CloseChannel(SwitchLink& state) {
  CloseHedge(state);
  state.assembler = {};
  state.renewal.clear();
  answers_.RemoveChannel(state.channel);
  if (links_by_channel_.erase(state.channel) > 0) batch_.AddClose(std::exchange(state.channel, 0));
}

void Leaf::CloseSwitchLink(LinkId link) {
  const auto entry = switches_.extract(link);
  if (entry.empty()) return;
  CloseChannel(entry.mapped());
  transport_.Close(link);
}

void Leaf::CloseSilentSwitchLinks(Instant now) {
  for (auto next = switches_.begin(); next != switches_.end();) {
    const auto& [link, state] = *next++;
    if (now >= state.heard_at + lease::kAcceptedLinkTimeout) CloseSwitchLink(link);
  }
}

// If this machine is slow, every relay seems silent at times, and a new session would lose a round trip of updates.
bool Leaf::CanFailoverHelp(LinkId link) const {
  const auto upstream = pings_.find(upstream_);
  const auto other = pings_.find(link);
  return upstream == pings_.end() || other == pings_.end() || !upstream->second.has_fresh_lease ||
         other->second.answered_time > upstream->second.answered_time + other->second.round_trips.GetFailoverMargin();
}

// The healthiest relay, and among equals the preferred one. A fresh upstream is left only for a stable relay that is
// preferred to it, and any other only for a healthier one.
void Leaf::SelectUpstream(Instant now) {
  LinkId best_link = LinkId::kNone;
  Health best_health = Health::kSilent;
  // An overloaded relay that cannot keep up with the log has no lease to grant, however long the leaf stays.
  const auto upstream = candidates_.find(upstream_);
  const bool lacks_lease = upstream != candidates_.end() && upstream->second.IsSteady(now, /*has_fresh_lease=*/false);
  for (const replication::RelayLinks::Peer& peer : relays_.peers()) {
    const auto candidate = candidates_.find(peer.link);
    if (candidate == candidates_.end()) continue;
    Health health = candidate->second.GetHealth(now);
    if (peer.link == upstream_ && candidate->second.IsGranting(now)) health = Health::kStable;
    if (lacks_lease && health == Health::kOverloaded && candidate->second.IsSteady(now, /*has_fresh_lease=*/true))
      health = Health::kFresh;
    const bool wins_tie = peer.link == upstream_ && health != Health::kStable;
    if (best_link == LinkId::kNone || health > best_health || (health == best_health && wins_tie)) {
      best_link = peer.link;
      best_health = health;
    }
  }
  if (best_link == upstream_) return;
  const bool is_rebalancing = upstream != candidates_.end() && upstream->second.IsGranting(now);
  const auto is_preloading = [](const auto& entry) { return entry.second.is_preloading; };
  // Rebalancing would restart a preload.
  if (is_rebalancing ? std::ranges::any_of(switches_, is_preloading) : !CanFailoverHelp(best_link)) return;
  // The subscriptions will stall the next relay, and moving on from that would stall each in turn.
  if (!is_rebalancing && upstream_ != LinkId::kNone && best_link != LinkId::kNone)
    candidates_.at(best_link).overloaded_until = now + lease::kLeaseDuration;
  RestartSessions();
  upstream_ = best_link;
  answers_ = {};
  ack_requested_at_.reset();
  if (upstream_ == LinkId::kNone) return;
  transport_.SetPrimaryLink(upstream_);
  ++upstream_count_;
  spdlog::info("the upstream relay is {}", GetUpstreamName());
}

// The most preferred of the other healthy relays. It is also the next upstream, unless it is not stable by then.
// A hedge that is ahead can restart a session, which a slow link cannot afford.
void Leaf::SelectHedgeLink(Instant now) {
  const auto best = std::ranges::find_if(relays_.peers(), [&](const replication::RelayLinks::Peer& peer) {
    const auto candidate = candidates_.find(peer.link);
    return peer.link != upstream_ && candidate != candidates_.end() &&
           candidate->second.GetHealth(now) >= Health::kFresh && !pings_[peer.link].round_trips.IsSlow();
  });
  const LinkId link = best == relays_.peers().end() ? LinkId::kNone : best->link;
  if (link == hedge_link_) return;
  for (auto& [switch_link, state] : switches_) CloseHedge(state);
  hedge_batch_.Flush(transport_, std::exchange(hedge_link_, link));
}

void Leaf::RestartSession(LinkId link) {
  SwitchLink& state = switches_.at(link);
  if (state.channel == 0) return;
  proto::ControlMessage restart;
  restart.set_restarts_session(true);
  deliveries_.emplace_back(link, restart.SerializeAsString());
  CloseChannel(state);
}

void Leaf::RestartSessions() {
  for (const auto& [link, state] : switches_) RestartSession(link);
  batch_.Flush(transport_, upstream_);
}

}  // namespace epochwall::relay
