#include "switch/pipeline/host_services.h"

#include "switch/replica/holder_ranking.h"

namespace epochwall::datapath {
namespace {

// Ranking costs O(hosts), so a burst of host edits is handled together.
constexpr Duration kMinRankingInterval = 200ms;
// The senders of any others repeat them.
constexpr size_t kMaxDeferredMessageCount = 65536;

}  // namespace

void HostServices::ProcessInbox(HostInbox& inbox) {
  for (const ReceivedPackets& packets : inbox.received_counts) paths.RecordReceived(packets);
  if (!inbox.received_counts.empty()) peer_leases_.NoteActivePeer(inbox.received_counts.back().peer);
  for (const Endpoint peer : inbox.lease_senders) peer_leases_.RequestFromSender(peer);
  for (const Endpoint peer : inbox.watched_peers) shared_.outages.WatchPeer(peer);
  for (const auto& [peer, type, body] : inbox.messages) {
    if (!HandleMessage(peer, type, packet::Reader(body))) drops.Record({DropReason::kMalformedTunnel});
  }
  if (std::exchange(inbox.needs_plan, false)) shared_.replicator.planner().RequestPlan();
  inbox.received_counts.clear();
  inbox.lease_senders.clear();
  inbox.watched_peers.clear();
  inbox.messages.clear();
  context.outbox.Flush();
}

bool HostServices::HandleMessage(Endpoint peer, MessageType type, packet::Reader body) {
  switch (type) {
    case MessageType::kLeaseGrant:
    case MessageType::kAnnouncement:
    case MessageType::kAnnouncementAck:
    case MessageType::kPong:
    case MessageType::kOpen:
      if (deferred_messages_.size() == kMaxDeferredMessageCount) return true;
      deferred_messages_.push_back({peer, type, {body.rest().begin(), body.rest().end()}});
      has_deferred_messages_ = true;
      return true;
    case MessageType::kLeaseRequest:
      return peer_leases_.HandleMessage(peer, type, body);
    case MessageType::kCountRequest:
    case MessageType::kCountAnswer:
      return paths.HandleMessage(peer, type, body);
    case MessageType::kPing:
      // A switch without its relays would not learn that it has been listed.
      if (shared_.replicator.is_active() && context.CanAdmit(context.now)) {
        context.outbox.Add(peer, MessageWriter(MessageType::kPong,
                                               {ToNumber(context.host), context.pages.progress().committed_epoch}));
      }
      return true;
    default:
      return false;
  }
}

bool HostServices::HandleDeferredMessage(Endpoint peer, MessageType type, packet::Reader body) {
  switch (type) {
    case MessageType::kLeaseGrant:
      return peer_leases_.HandleMessage(peer, type, body);
    case MessageType::kPong:
      shared_.replicator.planner().HandlePong(HostNumber{body.Read<uint64_t>()});
      // Version 0.2.0 omits the epoch.
      if (!body.rest().empty()) shared_.replicator.AdoptCommittedEpoch(body.Read<uint64_t>());
      return body.is_valid();
    case MessageType::kOpen:
      return shared_.replicator.HandleMessage(peer, type, body);
    default:
      return shared_.routes.HandleMessage(peer, type, body);
  }
}

bool HostServices::HandleDeferredMessages() {
  bool has_grant = false;
  for (const auto& [peer, type, bytes] : std::exchange(deferred_messages_, {})) {
    has_grant |= type == MessageType::kLeaseGrant;
    if (!HandleDeferredMessage(peer, type, packet::Reader(bytes))) drops.Record({DropReason::kMalformedTunnel});
  }
  has_deferred_messages_ = false;
  return has_grant;
}

void HostServices::RefreshHost() {
  const policy::Host* host = context.store.FindHostById(host_id_);
  for (Context& each : shared_.contexts) {
    each.host = host != nullptr ? host->number : HostNumber{};
    if (host != nullptr) each.address = host->tunnel;
  }
  shared_.replicator.planner().MarkCandidatesOutdated();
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
  shared_.replicator.planner().SetCandidates(std::move(candidates));
}

void HostServices::Tick() {
  RankHoldersIfDue();
  peer_leases_.Tick();
  shared_.replicator.Tick();
  shared_.routes.Tick();
  shared_.outages.Tick(paths);
  paths.Tick();
}

Instant HostServices::GetNextDeadline() const {
  if (HasDeferredMessages()) return context.now;
  return std::min({ranking_time_, peer_leases_.GetNextDeadline(), shared_.replicator.GetNextDeadline(),
                   shared_.routes.GetNextDeadline(), shared_.outages.GetNextDeadline(), paths.GetNextDeadline()});
}

}  // namespace epochwall::datapath
