// What a TCP segment means for the handshake of one key and remote port: a transition table without side effects.
//
// A SYN changes no connection, because a stray one must not reverse a live connection. Each end only records it in a
// SYN entry, and the SYN-ACK that acknowledges it creates the connection. A SYN entry also admits the few segments that
// refuse its SYN.
#pragma once

#include "switch/conntrack/table.h"

namespace epochwall::conntrack {

// Fast Open data fills at most one packet of the largest MTU.
inline constexpr uint16_t kMaxUnobservedSynDataSize = 9000;

enum class HandshakeStep : uint8_t {
  kNone,  // No part of a handshake: the entries decide.
  kDrop,  // A SYN-ACK that belongs to no handshake.
  kRecordSyn,
  // Only a SYN entry admits the next five.
  kComplete,        // The SYN-ACK that answers it.
  kRefuse,          // The RST that answers it.
  kReportError,     // An ICMP error that quotes the sent SYN.
  kChallenge,       // A challenge ACK for the sent SYN.
  kResetChallenge,  // The RST that answers the local VM's challenge ACK.
  kRepeatSynAck,    // A SYN-ACK without a SYN entry, in the direction that an entry has recorded.
};

inline bool IsAdmittedBySynEntry(HandshakeStep step) {
  return step >= HandshakeStep::kComplete && step <= HandshakeStep::kResetChallenge;
}

// What a received segment's tunnel header states about its sender's entry.
struct PeerEntry {
  bool exists = false;
  bool is_initiator = false;
  bool has_sent_syn_ack = false;  // The entry had recorded this SYN-ACK before.
};

// The entries of `flow` have current verdicts.
HandshakeStep ClassifySentSegment(const Table& table, const FlowSlots& flow, const packet::IpPacket& segment);
HandshakeStep ClassifyReceivedSegment(const Table& table, const FlowSlots& flow, const packet::IpPacket& segment,
                                      PeerEntry peer);

inline bool IsEmptySegment(const packet::IpPacket& ip) {
  return ip.GetPayloadSize() == 0 && ip.fragment == packet::FragmentKind::kNone &&
         (ip.tcp_flags & (packet::kTcpSyn | packet::kTcpFin)) == 0;
}
inline bool IsEmptyReset(const packet::IpPacket& ip) {
  return (ip.tcp_flags & packet::kTcpRst) != 0 && IsEmptySegment(ip);
}
inline bool IsEmptyAck(const packet::IpPacket& ip) {
  return (ip.tcp_flags & (packet::kTcpRst | packet::kTcpAck)) == packet::kTcpAck && IsEmptySegment(ip);
}

// Whether `ip` is a SYN-ACK or an empty RST that acknowledges the recorded SYN, or an ICMP error that quotes it.
bool AnswersSyn(const SynState& syn_entry, const packet::IpPacket& ip);

// Whether `syn_ack` is the one that `handshake` records or, in a simultaneous open, the one in the other direction.
inline bool BelongsToHandshake(const std::optional<Handshake>& handshake, const packet::IpPacket& syn_ack) {
  return handshake && (syn_ack.tcp_acknowledgement == handshake->GetAcknowledgement() ||
                       syn_ack.tcp_sequence == handshake->syn_sequence);
}

}  // namespace epochwall::conntrack
