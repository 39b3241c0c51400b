#include "protocol/replication/relay_links.h"

#include <algorithm>

#include "common/logging.h"

namespace epochwall::replication {

void RelayLinks::SetRelays(const std::vector<proto::Relay>& relays) {
  std::vector<Peer> previous = std::exchange(peers_, {});
  for (const proto::Relay& relay : relays) {
    const auto kept = std::ranges::find_if(previous, [&](const Peer& peer) { return IsSameRelay(peer.relay, relay); });
    peers_.push_back(kept == previous.end() ? Peer{relay} : std::exchange(*kept, {}));
  }
  for (Peer& peer : previous) CloseLink(peer, Instant::max());
}

std::optional<proto::ControlMessage> RelayLinks::DecodeMessage(Instant now, LinkId link, std::string_view bytes) {
  const auto peer = std::ranges::find(peers_, link, &Peer::link);
  if (peer == peers_.end()) return std::nullopt;
  std::optional<proto::ControlMessage> message = peer->decoder.Decode(transport_, link, bytes, kMaxDecodedLogBytes);
  std::string refusal = message ? message->refusal() : "malformed control message";
  if (!refusal.empty() && refusal != peer->refusal)
    spdlog::warn("{} refuses the link: {}", peer->relay.name(), refusal);
  peer->refusal = std::move(refusal);
  peer->deadline = now + timeout_;
  peer->has_answered = true;
  if (peer->refusal.empty()) return message;
  CloseLink(*peer, now + lease::kRelayLinkTimeout);
  return std::nullopt;
}

void RelayLinks::HandleClose(Instant now, LinkId link) {
  const auto peer = std::ranges::find(peers_, link, &Peer::link);
  if (peer == peers_.end()) return;
  // In a rolling restart the previous relay is back by now, and the majority may need it.
  for (Peer& other : peers_) {
    if (peer->has_answered && other.link == LinkId::kNone && other.refusal.empty()) other.deadline = now;
  }
  CloseLink(*peer, now + lease::kReconnectDelay);
}

Instant RelayLinks::Poll(Instant now) {
  Instant next = Instant::max();
  for (Peer& peer : peers_) {
    if (now >= peer.deadline && !peer.has_answered && !std::exchange(peer.is_handshake_extended, true))
      peer.deadline += lease::kHandshakeRoundTripCount * transport_.GetRoundTripTime(peer.link);
    if (now >= peer.deadline) {
      CloseLink(peer, now + timeout_);
      peer.link = transport_.Connect(peer.relay);
      SendMessage(transport_, peer.link, MakeHello(cluster_id_));
    }
    next = std::min(next, peer.deadline);
  }
  return next;
}

void RelayLinks::Broadcast(const proto::ControlMessage& message) {
  std::vector<LinkId> links;
  for (const Peer& peer : peers_) {
    if (peer.link != LinkId::kNone) links.push_back(peer.link);
  }
  if (!links.empty()) transport_.SendToAll(links, message.SerializeAsString());
}

const RelayLinks::Peer* RelayLinks::FindPeer(LinkId link) const {
  const auto peer = std::ranges::find(peers_, link, &Peer::link);
  return peer == peers_.end() ? nullptr : &*peer;
}

void RelayLinks::CloseLink(Peer& peer, Instant next_attempt) {
  peer.deadline = next_attempt;
  peer.decoder = {};
  peer.has_answered = peer.is_handshake_extended = false;
  const LinkId link = std::exchange(peer.link, LinkId::kNone);
  if (link == LinkId::kNone) return;
  transport_.Close(link);
  handle_close_(link);
}

}  // namespace epochwall::replication
