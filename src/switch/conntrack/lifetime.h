// Protocol state, which decides nothing but an entry's idle timeout.
//
// Tracking is liberal. Only the two VMs can send on a tuple, and two switches see different losses, so there is no
// window check. Sequence numbers tell a real close from a stray FIN or RST: a FIN counts once the other VM acknowledges
// it, and a RST when it is exactly in sequence.
#pragma once

#include <string_view>

#include "switch/conntrack/sequence.h"

namespace epochwall::conntrack {

inline constexpr uint32_t kTcpHandshakeTimeoutSeconds = 120;
inline constexpr uint32_t kTcpEstablishedTimeoutSeconds = 5 * 24 * 3600;
// After a close that may have been stray. Longer than TCP's default keepalive interval.
inline constexpr uint32_t kTcpUnconfirmedCloseTimeoutSeconds = 3 * 3600;
inline constexpr uint32_t kTcpClosedTimeoutSeconds = 30;
inline constexpr uint32_t kIcmpTimeoutSeconds = 30;
// UDP and every other protocol.
inline constexpr uint32_t kUnrepliedTimeoutSeconds = 60;
inline constexpr uint32_t kRepliedTimeoutSeconds = 180;
inline constexpr uint32_t kBlockedTimeoutSeconds = 180;
// An idle entry does not see the edit that allows it again, so this must outlast TCP's default keepalive interval.
// See journal/blocked-entries.md.
inline constexpr uint32_t kBlockedTcpTimeoutSeconds = 3 * 3600;
inline constexpr uint32_t kMinTimeoutSeconds = 30;

bool IsClosed(const Entry& entry);
// A TCP connection that is or may be established, and so may be idle for days.
bool IsLongLived(const Entry& entry);
uint32_t GetTimeoutSeconds(const Entry& entry);
// "opening", "established", "closing" or "closed".
std::string_view GetStateName(const Entry& entry);
// For a segment that starts or ends something, follows one that did, or leaves its block.
void TrackTcpTransition(Entry& entry, Sender sender, const packet::IpPacket& segment);

inline uint16_t GetNextSequence(const packet::IpPacket& segment) {
  const bool takes_number = (segment.tcp_flags & (packet::kTcpSyn | packet::kTcpFin)) != 0;
  return segment.tcp_sequence + segment.bytes.size() - segment.payload_offset + (takes_number ? 1 : 0);
}

// Returns true if the entry's record has changed.
inline bool TrackPacket(Entry& entry, Sender sender, const packet::IpPacket& packet) {
  if (!entry.IsTcp()) {
    if (entry.HasAny(Entry::kEstablished) || entry.HasAny(Entry::kInitiator) == (sender == Sender::kLocal))
      return false;
    entry.flags |= Entry::kEstablished;
    return true;
  }
  if (packet.fragment == packet::FragmentKind::kLater) return false;
  constexpr unsigned kStateMask = Entry::kEstablished | Entry::kLocalFin | Entry::kRemoteFin | Entry::kReset;
  if ((entry.flags & kStateMask) == Entry::kEstablished && IsInCurrentBlock(entry, sender, packet) &&
      (packet.tcp_flags & (packet::kTcpSyn | packet::kTcpFin | packet::kTcpRst)) == 0) [[likely]] {
    entry.next_sequence[static_cast<size_t>(sender)] = GetNextSequence(packet);
    return false;
  }
  const uint16_t flags = entry.flags;
  const uint64_t position = entry.origin;
  TrackTcpTransition(entry, sender, packet);
  return entry.flags != flags || entry.origin != position;
}

}  // namespace epochwall::conntrack
