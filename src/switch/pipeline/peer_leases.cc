#include "switch/pipeline/peer_leases.h"

#include <algorithm>

#include "protocol/lease/timings.h"

namespace epochwall::datapath {
namespace {

constexpr Duration kSenderRequestInterval = 20ms;
// Of each of the two kinds, so that a round is a few datagrams however many peers a switch has.
constexpr size_t kPeersPerRound = 3;

}  // namespace

void PeerLeases::SetFallbackPeers(std::vector<Endpoint> peers) {
  if (fallback_peers_.empty()) next_round_ = Instant::min();
  fallback_peers_ = std::move(peers);
}

void PeerLeases::SendRequest(Endpoint peer) {
  if (peer == context_.address) return;
  context_.outbox.Add(peer, MessageWriter(MessageType::kLeaseRequest, {nonces_.Issue(context_.now)}));
}

void PeerLeases::RequestFromSender(Endpoint peer) {
  Cell& cell = GetCell(peer);
  if (context_.now < cell.next_request) return;
  cell = {peer, context_.now + kSenderRequestInterval};
  SendRequest(peer);
}

bool PeerLeases::HandleMessage(Endpoint peer, MessageType type, packet::Reader body) {
  const Instant now = context_.now;
  const auto nonce = body.Read<uint64_t>();
  if (type == MessageType::kLeaseRequest) {
    if (!body.is_valid()) return false;
    if (const auto grant = context_.leases.FindGrant(now, context_.GetAppliedEpoch())) {
      const auto remaining = static_cast<uint64_t>(grant->remaining.count());
      context_.outbox.Add(peer, MessageWriter(MessageType::kLeaseGrant, {nonce, grant->epoch, remaining}));
    }
    return true;
  }
  const auto epoch = body.Read<uint64_t>();
  const Duration remaining(std::min<uint64_t>(body.Read<uint64_t>(), lease::kLeaseDuration.count()));
  if (!body.is_valid()) return false;
  if (const auto lease = nonces_.Redeem(now, nonce, {epoch, remaining})) {
    context_.leases.Add(now, *lease, lease::Grantor::kPeer);
    ++context_.counters.peer_leases;
    if (remaining >= lease::kFreshGrantRemaining) {
      last_grantor_ = peer;
      grant_time_ = now;
    }
  }
  return true;
}

void PeerLeases::Tick() {
  const Instant now = context_.now;
  if (now < GetNextDeadline()) return;
  const bool is_needed = context_.leases.NeedsPeerLease(now, context_.GetAppliedEpoch());
  next_round_ = now + (is_needed ? lease::kRenewalInterval : kSenderRequestInterval);
  if (!is_needed) return;
  if (std::exchange(grant_time_, Instant::min()) > now - lease::kLeaseDuration / 2) return SendRequest(last_grantor_);

  std::vector<Endpoint> active_peers;
  for (const Cell& cell : cells_) {
    if (cell.peer != Endpoint{}) active_peers.push_back(cell.peer);
  }
  std::vector<Endpoint> chosen{last_grantor_};
  for (const std::vector<Endpoint>* peers : {&active_peers, &fallback_peers_}) {
    for (size_t index = 0; index < std::min(kPeersPerRound, peers->size()); ++index) {
      const Endpoint peer = (*peers)[(round_count_ * kPeersPerRound + index) % peers->size()];
      if (std::ranges::find(chosen, peer) == chosen.end()) chosen.push_back(peer);
    }
  }
  ++round_count_;
  std::erase(chosen, Endpoint{});
  std::ranges::shuffle(chosen, context_.random);
  for (const Endpoint peer : chosen) {
    if (request_limiter_.GetReadyTime(now) > now) break;
    request_limiter_.TakeToken(now);
    SendRequest(peer);
  }
}

Instant PeerLeases::GetNextDeadline() const {
  const Instant expiry = context_.leases.GetDeliveryExpiry(context_.GetAppliedEpoch());
  if (expiry <= context_.now) return std::max(next_round_, context_.now);
  return std::max(next_round_, expiry - lease::kPeerRequestRemaining + 1ms);
}

}  // namespace epochwall::datapath
