// What a port keeps about its connections with the outside, beside their entries. A restart may lose any of it.
#pragma once

#include <bit>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "protocol/replication/rate_limiter.h"
#include "switch/conntrack/key.h"
#include "switch/pipeline/fragments.h"
#include "switch/pipeline/ipv4_ids.h"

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

  // The hints are split, so that pruning or growing one part takes at most a few milliseconds.
  struct Part {
    absl::flat_hash_map<PublicTuple, uint16_t> private_ports;  // Only hints: the entry may be gone.
    size_t prune_size = 0;
  };
  // A search through all ports for one destination, which its opens share and continue.
  struct Search {
    uint32_t port_count = 0;
    uint32_t next_index = 0;
    uint32_t used_count = 0;                  // Of the consecutive ports before `next_index`.
    std::optional<uint32_t> tombstone_index;  // One of those whose deletion a holder lacks.
    Instant retry_time = Instant::min();      // Of a search that has found no free port.
    Instant use_time;
  };

  // Adds only the hints that packets wait for, which is much faster than the scan that adds all.
  struct PriorityScan {
    absl::flat_hash_set<uint64_t> tuple_digests;
    uint32_t cursor = 0;
    int remaining_pass_count = 0;
  };

  static constexpr size_t kPartCount = 64;

  // The local L4 port is random, or the destination varies.
  Part& GetPart(const PublicTuple& tuple) {
    if (parts.empty()) parts.resize(kPartCount);
    return parts[(tuple.addresses + tuple.l4_ports) * 0x9e3779b97f4a7c15 >> (65 - std::bit_width(kPartCount))];
  }

  std::vector<Part> parts;
  absl::flat_hash_map<PublicTuple, Search> searches;  // By destination, with a SNAT port of 0.
  bool is_complete = false;                           // The table has been scanned since the end of its restore.
  Instant next_scan = Instant::min();
  uint32_t scan_cursor = 0;
  uint64_t scan_layout_version = 0;
  bool is_scan_after_restore = false;
  PriorityScan priority_scan;
};

// See outside_opens.h.
struct OutsideOpens {
  static constexpr int kMaxRate = 10'000;  // Each second, and at once.

  struct Handshake {
    conntrack::Key key;
    PortId assignment{};
    uint32_t syn_sequence = 0;
    Instant start_time;
  };

  replication::RateLimiter limiter{Duration(1s) / kMaxRate, kMaxRate};
  std::deque<Handshake> handshakes;  // Oldest first. Some have completed or ended.
  size_t added_count = 0;            // Since those were last removed.
  // A scan adds the handshakes of an earlier process or table, which were last seen by `start_clock`.
  std::optional<uint32_t> start_clock;
  uint32_t scan_cursor = 0;
};

struct ExternalState {
  SnatIndex snat;
  OutsideOpens opens;
  std::unique_ptr<FragmentTracker> fragments;  // Of datagrams from the outside.
  std::unique_ptr<Ipv4IdTranslator> outbound_ids;
  std::unique_ptr<Ipv4IdTranslator> inbound_ids;
};

}  // namespace epochwall::datapath
