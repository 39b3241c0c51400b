#include "switch/pipeline/host_services.h"

#include "switch/pipeline/claim_messages.h"
#include "switch/pipeline/io_drops.h"
#include "switch/replica/holder_ranking.h"

namespace epochwall::datapath {
namespace {

// Ranking costs O(hosts), so a burst of host edits is handled together.
constexpr Duration kMinRankingInterval = 200ms;
// The senders of any others repeat them.
constexpr size_t kMaxExclusiveMessageCount = 65536;

}  // namespace

void HostServices::ProcessInbox(HostInbox& inbox) {
  for (const ReceivedPackets& packets : inbox.received_counts) paths.RecordReceived(packets);
  if (!inbox.received_counts.empty()) peer_leases_.RecordActivePeer(inbox.received_counts.back().peer);
  for (const auto& [tenant, peer, packet_count] : inbox.sent_counts) paths.RecordSent(tenant, peer, packet_count);
  for (const IoDropSample& sample : inbox.drops) RecordIoDrop(*this, sample);
  for (const Endpoint peer : inbox.watched_peers) shared_.outages.WatchPeer(peer);
  std::ranges::copy(inbox.lease_senders, std::back_inserter(lease_senders_));
  std::ranges::move(inbox.messages, std::back_inserter(queued_messages_));
  if (inbox.needs_update) update_request_time_ = earliest_update_request_time_;
  if (inbox.needs_plan) shared_.replicator.planner().RequestPlan();
  inbox.Clear();
}

bool HostServices::HandleQueuedMessages() {
  for (const Endpoint peer : std::exchange(lease_senders_, {})) peer_leases_.RequestFromSender(peer);
  bool has_grant = false;
  for (OwnedMessage& message : std::exchange(queued_messages_, {})) {
    has_grant |= message.type == MessageType::kLeaseGrant;
    if (!HandleMessage(message)) drops.Record({DropReason::kMalformedTunnel});
  }
  return has_grant;
}

bool HostServices::HandleMessage(OwnedMessage& message) {
  const Endpoint peer = message.peer;
  const MessageType type = message.type;
  const packet::Reader body(message.body);
  switch (type) {
    case MessageType::kAnnouncement:
    case MessageType::kAnnouncementAck:
    case MessageType::kPong:
    case MessageType::kOpen:
      if (exclusive_messages_.size() < kMaxExclusiveMessageCount) exclusive_messages_.push_back(std::move(message));
      return true;
    case MessageType::kLeaseGrant:
    case MessageType::kLeaseRequest:
      return peer_leases_.HandleMessage(peer, type, body);
    case MessageType::kCountRequest:
    case MessageType::kCountAnswer:
      return paths.HandleMessage(peer, type, body);
    case MessageType::kDenialQuery:
    case MessageType::kDenialReport:
      return HandleDenialMessage(shared_, peer, type, body);
    case MessageType::kGatewayPing:
      return gateway && gateway->HandlePing(peer, body);
    case MessageType::kGatewayPong:
      return shared_.gateways.HandlePong(body);
    case MessageType::kPing:
      // A switch without its relays would not learn that it has been listed.
      if (shared_.replicator.is_active() && context.CanAdmit(context.now)) {
        MessageWriter pong(MessageType::kPong, {ToNumber(context.host), context.pages.progress().committed_epoch});
        if (body.rest().size() >= sizeof(uint64_t)) pong.Write<uint64_t>(packet::Reader(body).Read<uint64_t>());
        context.outbox.Add(peer, pong);
      }
      return true;
    default:
      return false;
  }
}

bool HostServices::HandleExclusiveMessage(Endpoint peer, MessageType type, packet::Reader body) {
  switch (type) {
    case MessageType::kPong: {
      const auto [host, committed_epoch] = replica::ReadFields<2>(body);
      std::optional<Instant> ping_time;
      if (!body.rest().empty()) ping_time = Instant(Duration(body.Read<uint64_t>()));
      if (!body.is_valid()) return false;
      shared_.replicator.HandlePong(HostNumber{host}, ping_time);
      shared_.replicator.AdoptCommittedEpoch(committed_epoch);
      return true;
    }
    case MessageType::kOpen:
      return shared_.replicator.HandleMessage(peer, type, body);
    default:
      return shared_.locations.HandleMessage(peer, type, body);
  }
}

void HostServices::HandleExclusiveMessages() {
  for (const auto& [peer, type, body] : std::exchange(exclusive_messages_, {})) {
    if (!HandleExclusiveMessage(peer, type, packet::Reader(body))) drops.Record({DropReason::kMalformedTunnel});
  }
}

void HostServices::SetCommittedEpoch(Epoch epoch) {
  if (!shared_.replicator.HasUncommittedPlacements()) return shared_.replicator.SetCommittedEpoch(epoch);
  pending_committed_epoch_ = std::max(epoch, pending_committed_epoch_.value_or(0));
}

void HostServices::ApplyPendingEpochs() {
  if (const auto epoch = std::exchange(pending_committed_epoch_, {})) shared_.replicator.SetCommittedEpoch(*epoch);
  if (const auto epoch = std::exchange(pending_start_epoch_, {})) shared_.replicator.SetStartEpoch(*epoch);
}

void HostServices::RefreshHost() {
  const policy::Host* host = context.store.FindHostById(host_id_);
  for (Context& each : shared_.contexts) {
    if (each.is_outdated) continue;
    each.host = host != nullptr ? host->number : HostNumber{};
    if (host != nullptr) each.address = host->tunnel;
  }
  shared_.replicator.planner().MarkCandidatesOutdated();
  shared_.gateways.RefreshGateways();
  if (host != nullptr) ranking_time_ = std::max(context.now, earliest_ranking_time_);
}

void HostServices::RankHoldersIfDue() {
  if (context.now < ranking_time_) return;
  ranking_time_ = Instant::max();
  earliest_ranking_time_ = context.now + kMinRankingInterval;
  const policy::Host* host = context.store.FindHost(context.host);
  if (host == nullptr) return;
  std::vector<HostNumber> candidates = replica::RankHolders(*host, context.store.ListHosts());
  std::vector<Endpoint> peers(candidates.size());
  std::ranges::transform(candidates, peers.begin(), [&](HostNumber number) { return context.FindTunnel(number); });
  peer_leases_.SetFallbackPeers(std::move(peers));
  if (!gateway) shared_.replicator.planner().SetCandidates(std::move(candidates));
}

void HostServices::Tick() {
  RankHoldersIfDue();
  peer_leases_.Tick();
  paths.Tick();
  shared_.gateways.Tick();
}

void HostServices::TickExclusively() {
  ApplyPendingEpochs();
  shared_.replicator.Tick();
  shared_.locations.Tick();
  shared_.outages.Tick(paths);
}

bool HostServices::TakeUpdateRequest(Instant now) {
  // Bounds what a VM that scans unused addresses costs the relay.
  constexpr Duration kMinInterval = 20ms;
  if (now < update_request_time_) return false;
  update_request_time_ = Instant::max();
  earliest_update_request_time_ = now + kMinInterval;
  return true;
}

Instant HostServices::GetNextDeadline() const {
  if (HasUrgentWork()) return context.now;
  return std::min({std::max(update_request_time_, context.now), ranking_time_, peer_leases_.GetNextDeadline(),
                   paths.GetNextDeadline(), std::max(shared_.gateways.GetNextDeadline(), context.now)});
}

Instant HostServices::GetExclusiveDeadline() const {
  if (HasExclusiveMessages() || HasPendingEpochs()) return context.now;
  return std::min(
      {shared_.replicator.GetNextDeadline(), shared_.locations.GetNextDeadline(), shared_.outages.GetNextDeadline()});
}

}  // namespace epochwall::datapath
