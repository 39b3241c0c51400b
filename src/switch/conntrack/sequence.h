// Tells a TCP connection from the others that have used its tuple, by its position in both sequence spaces.
//
// An old copy of an entry looks exactly like a current one, and only the segments show which connection is on the
// tuple now. An entry therefore keeps each direction's position in blocks of 64 KiB, and its backups follow it. A
// segment matches if one direction is at its position and the other is no further than a backup can lag. A segment of
// another connection can do so by chance, at the rates in docs/guarantees.md. So a copy
// that has followed such a loose match is marked as inferred, and yields to better evidence.
// See journal/orientation.md.
#pragma once

#include "switch/conntrack/entry.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::conntrack {

enum class Sender : uint8_t { kLocal, kRemote };

inline constexpr int kSequenceBlockBits = 16;
inline constexpr int kHasBothBit = 34;
inline constexpr int kInferredBit = 35;
// The entry was rebuilt from a header, so its admission epoch is only an upper bound.
inline constexpr uint64_t kLacksEpoch = uint64_t{1} << 36;
// That header was not inferred, so the connection was very probably alive at that epoch.
inline constexpr uint64_t kHasCredibleStamp = uint64_t{1} << 37;

inline bool HasSequenceNumbers(const packet::IpPacket& packet) {
  return !packet.is_icmp_error && packet.fragment != packet::FragmentKind::kLater;
}

// Whether the packet shows both directions, so that an entry can be rebuilt from it.
inline bool HasAcknowledgement(const packet::IpPacket& packet) {
  return HasSequenceNumbers(packet) && (packet.tcp_flags & packet::kTcpAck) != 0;
}

// Established, and confirmed by the local VM since it came to this process.
inline bool IsInUse(const Entry& entry) { return entry.HasAny(Entry::kEstablished) && !entry.HasAny(Entry::kUnproven); }

// A stack sends a RST or repeats a FIN for connections that are over, but these only for the current one.
inline bool IsDataOrAck(const packet::IpPacket& segment) {
  constexpr unsigned kMask = packet::kTcpSyn | packet::kTcpFin | packet::kTcpRst | packet::kTcpAck;
  return HasSequenceNumbers(segment) && (segment.tcp_flags & kMask) == packet::kTcpAck;
}

inline bool IsInCurrentBlock(const Entry& entry, Sender sender, const packet::IpPacket& segment) {
  return static_cast<uint16_t>(entry.origin >> 16 * static_cast<int>(sender)) ==
         segment.tcp_sequence >> kSequenceBlockBits;
}

// Entry::origin for a connection that `segment` belongs to.
uint64_t MakePosition(Sender sender, const packet::IpPacket& segment);
// The same for a segment from the tunnel, with the history that the sender's own position records.
uint64_t RebuildPosition(uint64_t sender_position, const packet::IpPacket& segment);
// The same position as the connection's other end records it.
uint64_t ReversePosition(uint64_t position);

// False for an entry without a position, and for a packet without sequence numbers.
bool MatchesPosition(const Entry& entry, Sender sender, const packet::IpPacket& segment);
// For a segment that matches: whether both directions are near the position.
bool IsExactMatch(const Entry& entry, Sender sender, const packet::IpPacket& segment);
// Ignores a segment that does not match.
void AdvancePosition(Entry& entry, Sender sender, const packet::IpPacket& segment);

// Whether two copies describe one connection at about the same time. A copy from before the SYN-ACK has only the
// initiator's direction.
bool IsSamePosition(uint64_t left, uint64_t right, bool is_local_initiator);
inline bool HasBothDirections(uint64_t position) { return (position >> kHasBothBit & 1) != 0; }
inline bool IsInferred(uint64_t position) { return (position >> kInferredBit & 1) != 0; }
// Whether `position` is where a copy that was made at `earlier` expects its connection, after data has moved.
bool IsEarlierPosition(uint64_t earlier, uint64_t position);
// The later of two such positions, in each direction.
uint64_t MergePositions(uint64_t left, uint64_t right);

}  // namespace epochwall::conntrack
