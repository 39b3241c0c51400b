// One end of a connection, as it is laid out in the state file.
#pragma once

#include <cstdint>

#include "common/ids.h"
#include "switch/conntrack/key.h"

namespace epochwall::conntrack {

// An entry's number in its table.
using Slot = uint32_t;
inline constexpr Slot kNoSlot = 0;

// Everything that forwarding reads and writes: one cache line.
struct Entry {
  enum Flag : uint16_t {
    kLive = 1 << 0,
    kInitiator = 1 << 1,  // The local port opened the connection.
    kOpening = 1 << 2,    // The other end has not confirmed the entry.
    kGuessed = 1 << 3,    // Opened by a packet that may have been a reply, and not confirmed since.
    kRestored = 1 << 4,   // From a file or a backup, and not confirmed since.
    kBlocked = 1 << 5,    // Denied since `last_seen`.
    kEstablished = 1 << 6,
    kLocalFin = 1 << 7,
    kRemoteFin = 1 << 8,
    kLocalFinAcked = 1 << 9,
    kRemoteFinAcked = 1 << 10,
    kReset = 1 << 11,            // The last segment was a RST.
    kResetInSequence = 1 << 12,  // And the other VM will have accepted it.
    kTcpState = kEstablished | kLocalFin | kRemoteFin | kLocalFinAcked | kRemoteFinAcked | kReset | kResetInSequence,
    // TCP: `origin` is a position. Both bits, because release 0.1 keeps no position and uses the first by itself.
    kHasPosition = 1 << 13 | 1 << 14,
    kUnproven = 1 << 15,  // TCP: the local VM has sent no matching segment since the entry was copied here.
    kRebuilt =
        1 << 15,  // Other protocols: made from a header, so the connection may be older than its admission epoch.
  };

  bool HasAny(unsigned mask) const { return (flags & mask) != 0; }
  bool HasAll(unsigned mask) const { return (flags & mask) == mask; }
  uint8_t GetProtocol() const { return static_cast<uint8_t>(kind); }
  bool IsTcp() const { return GetProtocol() == IPPROTO_TCP; }
  bool IsAlternate() const { return (kind & Key::kAlternate) != 0; }

  bool IsAllowed() const { return (verdict & 1) != 0; }
  // 0 if the entry has no verdict yet.
  Epoch GetVerdictEpoch() const { return verdict >> 1; }
  void SetVerdict(bool is_allowed, Epoch epoch) { verdict = epoch << 1 | (is_allowed ? 1 : 0); }

  Endpoint GetPeer() const { return {peer_address, static_cast<uint16_t>(peer_l4_port)}; }
  void SetPeer(Endpoint peer) {
    peer_address = peer.address;
    peer_l4_port = peer.port;
  }

  // The fields of Key.
  PortId port{};
  uint64_t addresses = 0;
  uint32_t l4_ports = 0;
  uint16_t kind = 0;

  uint16_t flags = 0;
  PortId remote_port{};
  uint64_t verdict = 0;  // One word, so that a verdict never pairs with another's epoch.
  // What tells this connection from others on its tuple. For TCP, its position (sequence.h); otherwise its birth, the
  // opener's wall clock in milliseconds since 1970.
  uint64_t origin : 48 = 0;
  uint64_t peer_l4_port : 16 = 0;
  uint32_t peer_address = 0;
  uint32_t last_seen = 0;  // On the table's clock.
  uint32_t checksum = 0;   // Of the key, `remote_port` and the orientation, none of which ever changes.
  // The low bits of the TCP sequence number that follows the last segment from the local and the remote VM.
  std::array<uint16_t, 2> next_sequence{};
};
static_assert(sizeof(Entry) == 64);

struct RulePair {
  RuleId egress{};
  RuleId ingress{};
};

// What forwarding and revalidation do not need.
struct Provenance {
  Epoch admission_epoch = 0;  // Both ports existed at this epoch.
  RulePair admitting_rules;
  RulePair reserved;  // Release 0.1 keeps the rules of the latest verdict here, and rewrites them after a restart.
};

}  // namespace epochwall::conntrack
