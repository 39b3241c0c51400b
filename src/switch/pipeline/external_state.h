// What a port keeps about its connections with the outside, beside their entries. A restart may lose any of it.
#pragma once

#include <deque>
#include <memory>

#include "absl/container/flat_hash_map.h"
#include "protocol/replication/rate_limiter.h"
#include "switch/conntrack/key.h"
#include "switch/pipeline/fragments.h"

namespace epochwall::datapath {

// See snat_ports.h.
struct SnatIndex {
  struct PublicTuple {
    bool operator==(const PublicTuple&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash state, const PublicTuple& tuple) {
      return Hash::combine(std::move(state), tuple.assignment, tuple.addresses,
                           uint64_t{tuple.l4_ports} << 16 | tuple.kind);
    }

    PortId assignment{};
    // As in the entry's Key, but with the SNAT port in place of the local one.
    uint64_t addresses = 0;
    uint32_t l4_ports = 0;
    uint16_t kind = 0;
  };

  absl::flat_hash_map<PublicTuple, uint16_t> private_ports;  // Only hints: the entry may be gone.
  size_t prune_size = 0;
  bool is_complete = false;  // The table has been scanned since the end of its restore.
  Instant next_scan = Instant::min();
  // The last destination for which no port was free, with a SNAT port of 0.
  PublicTuple exhausted_destination;
  Instant exhausted_until = Instant::min();
};

// See outside_opens.h.
struct OutsideOpens {
  static constexpr int kMaxRate = 10'000;  // Each second, and at once.

  struct Handshake {
    conntrack::Key key;
    PortId assignment{};
    Instant start_time;
  };

  replication::RateLimiter limiter{Duration(1s) / kMaxRate, kMaxRate};
  std::deque<Handshake> handshakes;  // Oldest first. Some have completed or ended.
};

struct ExternalState {
  SnatIndex snat;
  OutsideOpens opens;
  std::unique_ptr<FragmentTracker> fragments;  // Of datagrams from the outside.
};

}  // namespace epochwall::datapath
