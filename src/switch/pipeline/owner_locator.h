// Finds the owner of a shared address that has the TCP connection of a segment from the outside.
//
// A gateway keeps no state and sends to the active owner, but a connection stays with the owner of its handshake, and
// any number of owners may retain an entry for its 5-tuple. Unless the segment proves to be of its own connection, the
// active owner holds it and asks all other owners at once. The receiver is:
//
//   1. an owner whose connection the segment continues, by an exact sequence or acknowledgement number; or else
//   2. the owner of the latest handshake, once every owner that may have a later one has answered.
//
// No silence selects a receiver: the segment is then dropped, and TCP's retransmissions arrive at an exact number.
// An entry that has lost its numbers in a wipe or migration gets them from its VM, by a keepalive probe.
#pragma once

#include "absl/container/flat_hash_map.h"
#include "switch/conntrack/lifetime.h"
#include "switch/pipeline/packet_disposition.h"
#include "switch/pipeline/ports.h"

namespace epochwall::datapath {

struct Core;
struct InboundPacket;

inline bool HasSequenceNumbers(const IpPacket& ip) {
  return !ip.is_icmp_error && ip.fragment != packet::FragmentKind::kLater;
}

// Until the close, `local_sequence` may be that of a retransmission, if a wipe or migration has lost the highest.
inline bool IsPlausibleAcknowledgement(const Entry& entry, uint32_t acknowledgement) {
  return entry.tcp.local_sequence - acknowledgement <= conntrack::kMaxLagBytes ||
         (acknowledgement - entry.tcp.local_sequence <= conntrack::kMaxLagBytes && !conntrack::IsClosed(entry));
}

// Whether `ip`, which has no SYN flag, belongs to the established connection of `entry`: it has an exact number, or an
// earlier segment had one under the current verdict.
inline bool ContinuesConnection(const Entry& entry, const IpPacket& ip) {
  const conntrack::TcpState& tcp = entry.tcp;
  if (tcp.local_sequence == 0 || !HasSequenceNumbers(ip)) return entry.HasAny(Entry::kOwnerVerified);
  const bool has_acknowledgement = (ip.tcp_flags & packet::kTcpAck) != 0;
  if (has_acknowledgement && !IsPlausibleAcknowledgement(entry, ip.tcp_acknowledgement)) return false;
  return entry.HasAny(Entry::kOwnerVerified) || ip.tcp_sequence == tcp.remote_sequence ||
         (has_acknowledgement && ip.tcp_acknowledgement == tcp.local_sequence);
}

class OwnerLocator {
 public:
  // What one owner's entries show about a segment.
  struct Evidence {
    enum class Kind : uint8_t {
      kNoEntry,
      kOtherNumbers,  // It has an entry, whose numbers the segment does not have.
      kNoNumbers,     // It has a connection, but that or the segment has no numbers.
      kExactMatch,
    };

    Kind kind = Kind::kNoEntry;
    Epoch admission_epoch = 0;  // Of its connection, or 0.
  };

  // For a TCP packet from a gateway that is no SYN. Returns kForward after setting `receiver`, which is the packet's
  // own port unless another owner has the connection. Sets `needs_probe` if the local VM's numbers could end the wait.
  PacketDisposition FindReceiver(Core& core, const InboundPacket& packet, const FlowSlots& flow, PortId& receiver,
                                 bool& needs_probe);
  // For kOwnerQuery and kOwnerAnswer. Returns false if `body` is malformed.
  bool HandleMessage(Core& core, Endpoint peer, MessageType type, packet::Reader body);
  void EraseExpired(Instant now);

 private:
  struct Answer {
    PortId owner{};
    Instant query_time = Instant::min();
    Evidence evidence;
  };
  struct Search {
    absl::flat_hash_map<PortId, Answer> answers;  // Each owner's latest.
    Answer exact_answer;                          // The latest with kExactMatch.
    Instant send_time = Instant::min();
    Epoch last_change = 0;                 // The port's.
    Instant change_time = Instant::min();  // When `last_change` was first seen.
  };
  // The ordinary segments of a 5-tuple share a Search. Any other has its own, for its numbers.
  using SearchKey = std::pair<conntrack::Key, uint64_t>;

  // Returns nothing while an answer is missing, and 0 if no single owner has the latest handshake.
  static std::optional<PortId> SelectLatestOwner(const InboundPacket& packet, std::span<const PortId> owners,
                                                 const Search& search, Evidence local_evidence, Instant arrival_time);

  absl::flat_hash_map<PortId, absl::flat_hash_map<SearchKey, Search>> searches_;
};

}  // namespace epochwall::datapath
