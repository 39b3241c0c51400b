#include "control/relay/relay.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/epoch_trace.h"
#include "protocol/lease/timings.h"
#include "protocol/replication/compression.h"
#include "protocol/replication/removed_nodes.h"

namespace epochwall::relay {

using replication::LinkId;

constexpr char kOutdatedNodeRefusal[] = "the cluster has been upgraded; install release " EPOCHWALL_VERSION " here";

Relay::Relay(const Options& options, replication::LinkTransport& transport)
    : cluster_id_(options.cluster_id),
      name_(options.name),
      switch_reconnect_time_(options.switch_reconnect_time),
      fallback_relays_(options.relays),
      transport_(transport),
      replica_(options.relays, options.log_limits),
      sender_(transport_, {.find_leaf = [this](LinkId link) { return transport_.FindLeaf(link); },
                           .handle_drain = [this](LinkId link) { switches_.fan_out().ResumePreload(link); }}),
      log_server_(replica_, sender_),
      peers_(options.cluster_id, transport_, [this](LinkId link) { ReleaseLink(link); }),
      quorum_leases_(options.name, replica_, options.seed),
      gap_filler_(replica_, transport_),
      switches_(replica_, quorum_leases_, controller_monitor_, transport_, sender_) {
  if (options.relays.empty()) throw std::invalid_argument("relays must not be empty");
  UpdatePeers();
}

void Relay::HandleAccept(Instant now, LinkId link, const PeerIdentity& peer) { accepted_links_[link] = {peer, now}; }

void Relay::HandleMessage(Instant now, LinkId link, std::string_view bytes) {
  const auto accepted = accepted_links_.find(link);
  if (accepted == accepted_links_.end()) {
    std::optional<proto::ControlMessage> message = peers_.DecodeMessage(now, link, bytes);
    if (message) HandleRelayAnswer(now, link, *message);
    return RefuseRemovedNodes();
  }
  AcceptedLink& state = accepted->second;
  if (state.is_refused) return;
  state.heard_at = now;
  std::string decompressed_bytes;
  if (state.peer.role == kControllerRole && replication::IsCompressed(bytes)) {
    replication::DecompressValue(decompressed_bytes.assign(bytes));
    bytes = decompressed_bytes;
  }
  std::string refusal = HandleAcceptedMessage(now, link, state, bytes);
  if (!refusal.empty()) RefuseLink(link, std::move(refusal));
  RefuseRemovedNodes();
}

// The link stays open, so that the reason arrives, until the peer closes it or it times out.
void Relay::RefuseLink(LinkId link, std::string reason) {
  accepted_links_.at(link).is_refused = true;
  ++refusal_count_;
  ReleaseLink(link);
  proto::ControlMessage message;
  message.set_refusal(std::move(reason));
  replication::SendMessage(transport_, link, message);
}

void Relay::RefuseOutdatedLinks() {
  const uint32_t version = replica_.store().GetClusterVersion();
  if (std::exchange(checked_cluster_version_, version) == version) return;
  for (const auto& [link, max_version] : std::map(outdated_links_)) {
    if (max_version < version && outdated_links_.contains(link)) RefuseLink(link, kOutdatedNodeRefusal);
  }
}

void Relay::RefuseRemovedNodes() {
  if (!std::exchange(has_new_relay_set_, false)) return;
  std::map<LinkId, std::string> refusals;
  for (const auto& [link, state] : accepted_links_) {
    std::string refusal = replication::DescribeRemoval(replica_.store(), state.peer.name, state.peer.instance_id);
    if (!refusal.empty() && !state.is_refused) refusals[link] = std::move(refusal);
  }
  for (auto& [link, refusal] : refusals) {
    if (accepted_links_.contains(link)) RefuseLink(link, std::move(refusal));  // A channel ends with its leaf.
  }
}

void Relay::HandleClose(Instant now, LinkId link) {
  peers_.HandleClose(now, link);
  if (accepted_links_.erase(link) > 0) ReleaseLink(link);
}

Instant Relay::Poll(Instant now) {
  switches_.AddTurnDelay(std::max(now - next_poll_.value_or(now), Duration::zero()));
  RefuseOutdatedLinks();
  const Instant next_link_deadline = peers_.Poll(now);
  if (now >= next_round_) StartRound(now);
  const Instant next_demanded_round = StartRoundOnDemand(now);
  switches_.SendAwaitedEpochs(now);
  proto::ControlMessage message = switches_.TakeControllerMessage();
  if (acknowledged_epoch_ != head().epoch || message.host_reports_size() > 0 || message.placement_requests_size() > 0) {
    SendHostMessages(std::move(message));
  }
  const Instant next = std::min({next_link_deadline, failure_detector_.Poll(now), next_round_, next_demanded_round,
                                 gap_filler_.Poll(now), switches_.SendUpdates(now)});
  // One slice of each kind, so that none can starve another.
  const std::array has_worked = {switches_.fan_out().ContinueSnapshots(now), switches_.fan_out().ContinuePreloads(now),
                                 log_server_.ContinueSnapshot(), StageNextPart(), ContinueComparison(now)};
  const Instant next_fragment = sender_.Poll(now);
  transport_.Flush();
  next_poll_ = std::min(next_fragment, std::ranges::any_of(has_worked, std::identity()) ? now : next);
  return *next_poll_;
}

std::string Relay::DescribeProblem(Instant now) const {
  if (!invalid_policy_error_.empty()) return invalid_policy_error_;
  if (gap_filler_.IsDiverged()) {
    return fmt::format("the history up to epoch {} has diverged from another node's; restart the relay", head().epoch);
  }
  if (quorum_leases_.FindGrant(now)) {
    // No controller connects to a new relay before it has joined the set.
    const bool is_member = std::ranges::count(replica_.relays(), name_, &proto::Relay::name) > 0;
    return is_member && controller_monitor_.HasLostController()
               ? "the active controller reaches other relays, but not this one"
               : "";
  }
  for (const replication::RelayLinks::Peer& peer : peers_.peers()) {
    if (!peer.refusal.empty()) return fmt::format("no lease; {} refuses: {}", peer.relay.name(), peer.refusal);
  }
  return "no lease: neither a majority of the relays nor a controller has confirmed the head";
}

void Relay::WriteMetrics(Instant now, MetricsWriter& writer) const {
  const std::optional<lease::Grant> grant = quorum_leases_.FindGrant(now);
  writer.AddGauge("relay_head_epoch", "The last epoch held.", static_cast<double>(head().epoch));
  writer.AddGauge("relay_recovered", "1 once the relay votes in head quorums.", IsRecovered() ? 1 : 0);
  writer.AddGauge("relay_lease_remaining_seconds", "Time left on the best lease that the relay can grant.",
                  grant ? ToSeconds(grant->remaining) : 0);
  writer.AddGauge("relay_set_size", "Relays in the current set.", static_cast<double>(replica_.relays().size()));
  writer.AddGauge("relay_controllers", "Connected controllers.", static_cast<double>(controller_links_.size()));
  writer.AddGauge("relay_leaves", "Connected leaves.", static_cast<double>(transport_.GetLeafCount()));
  writer.AddGauge("relay_leaf_switches", "Switches with a session through a leaf.",
                  static_cast<double>(transport_.GetChannelCount()));
  writer.AddGauge("relay_standby_switches", "Switches that keep a standby link here.",
                  static_cast<double>(failure_detector_.GetWatcherCount()));
  writer.AddCounter("relay_silent_peers_total", "Times that the heartbeats of another relay or a leaf stopped.",
                    static_cast<double>(failure_detector_.silence_count()));
  writer.AddGauge("relay_log_bytes", "Size of the recent log.", static_cast<double>(replica_.log_byte_count()));
  for (const auto& [kind, count] : {std::pair{"quorum", quorum_leases_.quorum_lease_count()},
                                    std::pair{"etcd", quorum_leases_.write_based_lease_count()}}) {
    writer.AddCounter("relay_roots_total", "Quorum leases obtained.", static_cast<double>(count), {{"kind", kind}});
  }
  writer.AddCounter("relay_refused_links_total", "Links refused.", static_cast<double>(refusal_count_));
  writer.AddCounter("relay_snapshot_loads_total", "Times the whole policy was copied from another node.",
                    static_cast<double>(snapshot_load_count_));
  switches_.WriteMetrics(writer);
}

// Returns why the link is refused, or an empty string. Each role's handler reads only the fields that it may send.
std::string Relay::HandleAcceptedMessage(Instant now, LinkId link, AcceptedLink& state, std::string_view bytes) {
  const bool is_controller = state.peer.role == kControllerRole;
  std::optional<proto::ControlMessage> message =
      state.decoder.Decode(transport_, link, bytes, is_controller ? replication::kMaxDecodedLogBytes : SIZE_MAX);
  const bool may_send_fragments =
      is_controller || state.peer.role == kRelayRole || (state.peer.role == kSwitchRole && state.is_greeted);
  if (!message || (state.decoder.is_between_fragments() && !may_send_fragments)) return "malformed control message";
  if (!state.is_greeted) {
    std::string refusal = HandleHello(now, link, state.peer, message->hello());
    if (!refusal.empty()) return refusal;
    state.is_greeted = message->hello().watched_relay().empty();
    state.is_hedge = message->hello().is_hedge();
  }
  const bool is_leaf = state.peer.role == kLeafRole;
  if (message->ping() || (is_leaf && message->has_hello())) SendPong(now, link, is_leaf);
  if (!state.is_greeted || state.is_hedge) return "";
  if (is_leaf || state.peer.role == kRelayRole) failure_detector_.HandleMessage(state.peer, *message);
  if (message->fragment_ack()) sender_.HandleAck(now, link);
  if (is_leaf) return transport_.DispatchFrames(now, link, *message, *this) ? "" : "malformed channel frame";
  if (state.peer.role == kSwitchRole) return switches_.HandleMessage(now, link, *message);
  if (message->has_log_request()) log_server_.HandleRequest(link, message->log_request());
  if (is_controller) {
    HandleControllerMessage(now, link, *message);
  } else {
    HandleRelayRequest(now, link, *message);
  }
  return "";
}

std::string Relay::HandleHello(Instant now, LinkId link, const PeerIdentity& peer, const proto::Hello& hello) {
  if (hello.protocol_version() != replication::kProtocolVersion) {
    return fmt::format("protocol_version {} is not the relay's, {}", hello.protocol_version(),
                       replication::kProtocolVersion);
  }
  if (hello.cluster_id() != cluster_id_) {
    return fmt::format("cluster_id '{}' is not the relay's, '{}'", hello.cluster_id(), cluster_id_);
  }
  if (hello.max_cluster_version() < policy::kClusterVersion) {
    const uint32_t max_version = std::max(hello.max_cluster_version(), policy::kPreviousClusterVersion);
    if (max_version < replica_.store().GetClusterVersion()) return kOutdatedNodeRefusal;
    outdated_links_[link] = max_version;
  }
  if (std::string refusal = replication::DescribeRemoval(replica_.store(), peer.name, peer.instance_id);
      !refusal.empty())
    return refusal;
  if (hello.is_hedge()) {
    if (!LeafTransport::IsChannel(link)) return "only a channel of a leaf may set is_hedge";
    switches_.AddHedge(now, link, peer.name);
  } else if (!hello.watched_relay().empty()) {
    if (peer.role != kSwitchRole) return fmt::format("role '{}' may not set watched_relay", peer.role);
    failure_detector_.SetWatcher(link, hello.watched_relay());
  } else if (peer.role == kSwitchRole) {
    failure_detector_.RemoveWatcher(link);
    switches_.AddSwitch(link, peer.name, hello);
  } else if (peer.role == kLeafRole) {
    transport_.AddLeaf(link);
  } else if (peer.role == kControllerRole) {
    controller_links_.insert(link);
    proto::ControlMessage message;
    message.set_reads_compressed_messages(true);
    *message.mutable_head_answer() = quorum_leases_.AnswerRequest({});  // For `backup` and `restore`.
    switches_.AddReportsSince(now - lease::kFailoverTimeout, message);
    SendToControllers(std::move(message));
  } else if (peer.role != kRelayRole) {
    return fmt::format("role '{}' may not use control links", peer.role);
  }
  return "";
}

void Relay::SendPong(Instant now, LinkId link, bool is_leaf) {
  proto::ControlMessage message;
  proto::Pong& pong = *message.mutable_pong();
  if (is_leaf) {
    const std::optional<lease::Grant> grant = switches_.FindGrant(now);
    pong.set_has_fresh_lease(grant && grant->remaining >= lease::kFreshGrantRemaining);
    if (const auto& relay_set = replica_.store().GetRelaySet())
      *pong.mutable_relay_set()->mutable_relays() = relay_set->relays();
    pong.set_relay_set_epoch(replica_.relay_set_epoch());
  }
  replication::SendMessage(transport_, link, message);
}

void Relay::HandleControllerMessage(Instant now, LinkId link, proto::ControlMessage& message) {
  controller_monitor_.HandleControllerMessage(message);
  if (message.records_size() > 0) {
    AppendRecords(now, *message.mutable_records(), message.record_parts());
    SendToControllers({});  // Now, so that the commit does not wait for the fan-out.
    for (const Epoch epoch : message.awaited_epochs()) switches_.fan_out().WatchAffectedHosts(now, epoch);
  }
  if (message.has_record_parts()) {
    std::ranges::move(prefixes_.AddParts(*message.mutable_record_parts()), std::back_inserter(unstaged_parts_));
  }
  if (message.has_log_answer()) HandleLogAnswer(now, link, message);
  if (message.has_head_answer()) quorum_leases_.HandleControllerAnswer(now, message.head_answer());
  proxy_.ForwardToClients(now, link, message);
  HandleMessageForSwitches(now, link, message);
  gap_filler_.HandleHead(now, link, message.head().epoch(), /*is_controller=*/true);
}

void Relay::HandleMessageForSwitches(Instant now, LinkId link, proto::ControlMessage& message) {
  if (message.committed_epoch() != 0) {
    quorum_leases_.HandleCommit(replication::DecodePosition(message.head()), message.committed_epoch());
  }
  if (message.placement_nonce() != 0) switches_.set_placement_nonce(message.placement_nonce());
  if (message.has_epoch_watch()) switches_.HandleEpochWatch(now, message.epoch_watch());
  const Epoch fencing_epoch = message.query().fencing_epoch();
  const bool is_fenced = fencing_epoch != 0 && fencing_epoch < writer_first_epoch_;
  if (message.has_query() && !is_fenced) switches_.HandleQuery(now, link, *message.mutable_query());
}

void Relay::HandleRelayRequest(Instant now, LinkId link, proto::ControlMessage& message) {
  if (message.needs_proxy()) {
    proxy_.AddClient(now, link);
    SendToControllers(ControllerProxy::TakeHostMessages(message));
  }
  if (message.has_query_answer()) proxy_.ForwardAnswer(*message.mutable_query_answer());
  if (!message.has_head_request()) return;
  proto::ControlMessage answer;
  *answer.mutable_head_answer() = quorum_leases_.AnswerRequest(message.head_request());
  answer.set_has_working_controller(controller_monitor_.HasWorkingController());
  replication::SendMessage(transport_, link, answer);
}

void Relay::HandleRelayAnswer(Instant now, LinkId link, proto::ControlMessage& message) {
  if (const proto::Relay& relay = peers_.FindPeer(link)->relay;
      message.has_head_answer() && replication::ContainsRelay(replica_.relays(), relay)) {
    quorum_leases_.HandleRelayAnswer(now, relay.name(), message.head_answer());
    controller_monitor_.HandleRelayAnswer(link, message);
  }
  if (message.fragment_ack()) sender_.HandleAck(now, link);
  if (link == controller_monitor_.GetProxyLink()) HandleMessageForSwitches(now, link, message);
  gap_filler_.HandleHead(now, link, message.head_answer().epoch(), /*is_controller=*/false);
  if (message.has_log_answer()) HandleLogAnswer(now, link, message);
}

void Relay::HandleLogAnswer(Instant now, LinkId link, proto::ControlMessage& message) {
  if (message.update().position().epoch() > head().epoch && gap_filler_.IsRequestCurrent(link)) {
    try {
      replica_.Load(replication::DecodePosition(message.update().position()), message.update().deltas(),
                    message.log_answer().history());
      writer_first_epoch_ = head().epoch;
      ++snapshot_load_count_;
      invalid_policy_error_.clear();
      UpdatePeers();
      switches_.ReindexHosts(now);
    } catch (const policy::InvalidDelta& error) {
      invalid_policy_error_ = fmt::format("a snapshot is invalid: {}", error.what());
    }
  }
  AppendRecords(now, *message.mutable_log_answer()->mutable_records());
  gap_filler_.HandleAnswer(now, link, message.log_answer());
}

bool Relay::StageNextPart() {
  if (unstaged_parts_.empty()) return false;
  replica_.StagePart(unstaged_parts_.front());
  unstaged_parts_.pop_front();
  return true;
}

bool Relay::ContinueComparison(Instant now) {
  if (!replica_.IsComparingGenerations()) return false;
  replica_.ContinueComparison();
  if (!replica_.IsComparingGenerations()) switches_.ReindexHosts(now);
  return true;
}

void Relay::AppendRecords(Instant now, google::protobuf::RepeatedPtrField<std::string>& records,
                          const proto::RecordParts& parts) {
  const auto append_ready_records = [&] {
    while (std::optional<replication::SealedRecord> record = gap_filler_.TakeNextRecord()) {
      try {
        const policy::CommitResult result = replica_.Append(*record);
        writer_first_epoch_ = head().epoch - record->record.same_writer_count();
        invalid_policy_error_.clear();
        if (result.relay_set_changed) UpdatePeers();
        if (record->prefix != nullptr) {  // The fan-out needs only the scopes of the parts' deltas.
          for (const auto& [scope, message] : record->prefix->staged_deltas->messages)
            record->record.add_deltas()->set_scope(ToNumber(scope));
        }
        switches_.HandleRecord(now, record->record, result);
        TraceEpoch(EpochStage::kRelayRead, record->position.epoch, now);
      } catch (const policy::InvalidDelta& error) {
        invalid_policy_error_ = fmt::format("epoch {} is invalid: {}", record->position.epoch, error.what());
      }
    }
  };
  append_ready_records();  // A snapshot may have closed a gap.
  for (int index = 0; index < records.size(); ++index) {
    const auto prefix = prefixes_.TakePrefix(parts, index);
    if (!prefix) continue;  // The gap filler fetches the whole record.
    while (*prefix != nullptr && StageNextPart()) {
    }
    std::optional<replication::SealedRecord> record =
        replication::ParseRecordWithoutRows(std::move(records[index]), *prefix);
    if (!record) {
      invalid_policy_error_ = "a log record is malformed or has an unknown format_version";
      return;
    }
    gap_filler_.AddRecord(*std::move(record));
    append_ready_records();
  }
}

void Relay::UpdatePeers() {
  std::vector<proto::Relay> others = replica_.relays();
  for (const proto::Relay& relay : fallback_relays_) {
    if (!replication::ContainsRelay(others, relay)) others.push_back(relay);
  }
  std::erase_if(others, [&](const proto::Relay& relay) { return relay.name() == name_; });
  peers_.SetRelays(others);
  quorum_leases_.HandleRelaySetChange();
  has_new_relay_set_ = true;
}

void Relay::ReleaseLink(LinkId link) {
  controller_links_.erase(link);
  outdated_links_.erase(link);
  proxy_.RemoveLink(link);
  sender_.RemoveLink(link);
  log_server_.RemoveLink(link);
  gap_filler_.RemoveLink(link);
  switches_.RemoveSwitch(link);
  failure_detector_.RemoveWatcher(link);
  for (const LinkId channel : transport_.RemoveLeaf(link)) {
    accepted_links_.erase(channel);
    ReleaseLink(channel);
  }
}

void Relay::StartRound(Instant now) {
  if (!start_time_) start_time_ = now;
  awaits_switches_ = now < *start_time_ + switch_reconnect_time_;
  if (!fallback_relays_.empty() && quorum_leases_.FindGrant(now)) {
    fallback_relays_.clear();
    UpdatePeers();
  }
  controller_monitor_.StartRound();
  proto::ControlMessage message;
  *message.mutable_head_request() = quorum_leases_.StartRound(now);
  peers_.Broadcast(message);
  if (!quorum_leases_.NeedsWriteBasedLease(now)) message.clear_head_request();
  message.set_max_cluster_version(policy::kClusterVersion);
  for (const auto& [link, max_version] : outdated_links_) {
    if (const PeerIdentity& peer = accepted_links_.at(link).peer; peer.role == kLeafRole)
      message.add_outdated_leaves(peer.name);
  }
  switches_.AddNewReports(message);
  SendHostMessages(std::move(message));
  next_round_ = now + lease::kQuorumLeaseInterval;
  if (now >= next_silence_check_) CloseSilentLinks(now);
}

// Without a majority of the relays a start epoch waits for a periodic round, which alone asks for an etcd write.
Instant Relay::StartRoundOnDemand(Instant now) {
  if (!switches_.NeedsRound()) return Instant::max();
  if (const Instant ready_time = round_limiter_.GetReadyTime(now); ready_time > now) return ready_time;
  round_limiter_.TakeToken(now);
  proto::ControlMessage message;
  *message.mutable_head_request() = quorum_leases_.StartRound(now);
  peers_.Broadcast(message);
  return Instant::max();
}

void Relay::CloseSilentLinks(Instant now) {
  next_silence_check_ = now + lease::kAcceptedLinkTimeout / 5;
  std::vector<LinkId> silent_links;
  for (const auto& [link, state] : accepted_links_) {
    if (!state.is_hedge && now >= state.heard_at + lease::kAcceptedLinkTimeout) silent_links.push_back(link);
  }
  std::ranges::sort(silent_links);
  for (const LinkId link : silent_links) {
    transport_.Close(link);
    HandleClose(now, link);
  }
}

void Relay::SendHostMessages(proto::ControlMessage message) {
  if (const LinkId link = controller_monitor_.GetProxyLink();
      link != LinkId::kNone && peers_.FindPeer(link) != nullptr) {
    proto::ControlMessage copy = message;
    proto::ControlMessage request = ControllerProxy::TakeHostMessages(copy);
    for (proto::HostReport& report : *request.mutable_host_reports()) report.set_relay_name(name_);
    request.set_needs_proxy(true);
    replication::SendMessage(transport_, link, request);
  }
  SendToControllers(std::move(message));
}

// Every such message also acknowledges the head.
void Relay::SendToControllers(proto::ControlMessage message) {
  acknowledged_epoch_ = head().epoch;
  *message.mutable_head() = replication::EncodePosition(head());
  message.set_awaits_switches(awaits_switches_);
  switches_.AddUnmatchedSwitch(message);
  for (const LinkId link : controller_links_) replication::SendMessage(transport_, link, message);
}

}  // namespace epochwall::relay
