// Lease transfer between switches, which keeps established connections flowing on a host that has lost its relays.
#pragma once

#include <array>
#include <vector>

#include "protocol/lease/nonce_table.h"
#include "protocol/lease/timings.h"
#include "protocol/replication/rate_limiter.h"
#include "switch/pipeline/context.h"

namespace epochwall::datapath {

class PeerLeases {
 public:
  explicit PeerLeases(Context& context) : context_(context), nonces_(context.random()) {}

  // Switches to ask besides those that were heard from recently.
  void SetFallbackPeers(std::vector<Endpoint> peers);
  void RecordActivePeer(Endpoint peer) { GetCell(peer).peer = peer; }
  // For a packet from `peer` that failed the delivery gate.
  void RequestFromSender(Endpoint peer);

  // Returns false if `body` is malformed.
  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);
  void Tick();
  Instant GetNextDeadline() const;

 private:
  struct Cell {
    Endpoint peer;
    Instant next_request = Instant::min();
  };

  Cell& GetCell(Endpoint peer) { return cells_[(peer.address + peer.port) % cells_.size()]; }
  void SendRequest(Endpoint peer);

  Context& context_;
  lease::NonceTable nonces_;
  std::array<Cell, 7> cells_;  // Recent peers, direct-mapped.
  std::vector<Endpoint> fallback_peers_;
  size_t round_count_ = 0;
  Endpoint last_grantor_;
  Instant grant_time_ = Instant::min();  // Of its grant since the last round.
  // For rounds without such a grant. It allows full rounds until a lease has expired, but a congested machine cannot
  // keep them up.
  replication::RateLimiter request_limiter_{lease::kRenewalInterval, 48};
  Instant next_round_ = Instant::min();
};

}  // namespace epochwall::datapath
