// Tells apart, by sequence numbers, the TCP connections that several owners of an address have had on one tuple.
#pragma once

#include "switch/pipeline/packet_kinds.h"

namespace epochwall::datapath {

// Numbers that are further apart belong to different connections.
inline constexpr uint32_t kMaxSequenceDistance = 16 << 20;

// As PacketHeader::entry_id of a segment without an entry: its sender knows the owner, and sends it to no other.
inline constexpr uint32_t kKnownOwnerId = 1;
// Likewise: the copy for another owner, or the sender, counts the segment if it is dropped.
inline constexpr uint32_t kUncountedCopyId = 2;

inline uint32_t GetSequenceDistance(uint32_t first, uint32_t second) {
  return std::min(first - second, second - first);
}

// Whether `ip` is a segment after the handshake, whose numbers are those of its connection.
inline bool HasConnectionNumbers(const IpPacket& ip) {
  return (ip.tcp_flags & packet::kTcpAck) != 0 && !MayConcernNote(ip);
}

inline bool IsBareReset(const IpPacket& ip) {
  return (ip.tcp_flags & (packet::kTcpRst | packet::kTcpAck)) == packet::kTcpRst;
}

// Whether the VM has sent the segment or fragment `ip` on an open connection, whose end it may be. A RST without an ACK
// or an ICMP error can instead answer a segment of any other.
inline bool IsSentOnConnection(const IpPacket& ip) {
  return ip.fragment == packet::FragmentKind::kLater ||
         (ip.tcp_flags & (packet::kTcpAck | packet::kTcpSyn)) == packet::kTcpAck;
}

// For a packet from the local VM. UINT32_MAX if it acknowledges nothing, or `entry` has no number.
inline uint32_t GetAcknowledgementDistance(const Entry& entry, const IpPacket& sent) {
  if (!HasConnectionNumbers(sent) || entry.IsAbandoned()) return UINT32_MAX;
  return GetSequenceDistance(sent.tcp_acknowledgement, entry.sequence_or_id);
}

// The local VM has not used the entry since it was restored, and its replica may have missed a change of owner. A
// received segment cannot show that for an abandoned entry, because it may be from the abandoned connection.
inline bool HasUnverifiedOwner(const Entry& entry) {
  return entry.IsTcp() && (entry.HasAny(Entry::kSharesKey) || entry.HasMark(Entry::kPreviousOwner)) &&
         entry.local_sequence == 0 && !entry.IsAbandoned();
}

// Whether neither number of a segment for the local VM fits the entry's connection.
inline bool IsFromOtherConnection(const Entry& entry, const IpPacket& received) {
  return HasConnectionNumbers(received) && entry.local_sequence != 0 &&
         GetSequenceDistance(received.tcp_acknowledgement, entry.local_sequence) > kMaxSequenceDistance &&
         GetSequenceDistance(received.tcp_sequence, entry.sequence_or_id) > kMaxSequenceDistance;
}

}  // namespace epochwall::datapath
