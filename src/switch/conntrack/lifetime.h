// Protocol state, which decides nothing but an entry's idle timeout.
//
// Tracking is liberal. Only the two VMs can send on a tuple, and two switches see different losses, so there is no
// window check. Sequence numbers tell a real close from a stray FIN or RST: a FIN counts once the other VM acknowledges
// it, and a RST when it is exactly in sequence.
#pragma once

#include <string_view>

#include "switch/conntrack/entry.h"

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

enum class Sender : uint8_t { kLocal, kRemote };

inline constexpr unsigned kResetFlags = Entry::kLocalReset | Entry::kRemoteReset | Entry::kResetInSequence;
inline constexpr unsigned kCloseFlags =
    kResetFlags | Entry::kLocalFin | Entry::kRemoteFin | Entry::kLocalFinAcked | Entry::kRemoteFinAcked;

bool IsClosed(const Entry& entry);
// An established TCP connection, which may be idle for days.
bool IsLongLived(const Entry& entry);
uint32_t GetTimeoutSeconds(const Entry& entry);
// "opening", "established", "closing" or "closed".
std::string_view GetStateName(const Entry& entry);
// For a SYN-ACK that answers a noted SYN.
void TrackHandshake(Entry& entry, Sender sender, const packet::IpPacket& syn_ack);
// For a segment that starts or ends something, or follows one that did.
void TrackTcpTransition(Entry& entry, Sender sender, const packet::IpPacket& segment);

// An entry has 16 bits for each direction. A segment's two switches compare different ones, which together determine
// all 32, so only a RST that is exactly in sequence can close both ends.
inline uint16_t FoldSequence(Sender sender, uint32_t sequence) {
  return sender == Sender::kLocal ? sequence : sequence ^ sequence >> 16;
}

inline void SetNextSequence(Entry& entry, Sender sender, uint32_t sequence) {
  const int shift = 16 * static_cast<int>(sender);
  entry.sequence_or_id = (entry.sequence_or_id & ~(0xffffU << shift)) | uint32_t{FoldSequence(sender, sequence)}
                                                                            << shift;
}

inline bool IsNextSequence(const Entry& entry, Sender sender, uint32_t sequence) {
  return static_cast<uint16_t>(entry.sequence_or_id >> 16 * static_cast<int>(sender)) == FoldSequence(sender, sequence);
}

// A received segment may be a late duplicate, so it counts only if it is the one that the local VM expects.
inline void AdvanceSequences(Entry& entry, Sender sender, const packet::IpPacket& segment) {
  const bool is_local = sender == Sender::kLocal;
  if (is_local || IsNextSequence(entry, sender, segment.tcp_sequence)) {
    SetNextSequence(entry, sender, segment.tcp_sequence + segment.GetPayloadSize());
  }
  if (is_local && !entry.HasAny(Entry::kRemoteFin))
    SetNextSequence(entry, Sender::kRemote, segment.tcp_acknowledgement);
}

// Returns true if IsClosed has changed.
inline bool TrackPacket(Entry& entry, Sender sender, const packet::IpPacket& packet) {
  if (!entry.IsTcp()) {
    if (entry.IsInitiator() != (sender == Sender::kLocal)) entry.flags |= Entry::kEstablished;
    return false;
  }
  if (packet.fragment == packet::FragmentKind::kLater) return false;
  if ((entry.flags & (Entry::kEstablished | kCloseFlags)) == Entry::kEstablished &&
      (packet.tcp_flags & (packet::kTcpSyn | packet::kTcpFin | packet::kTcpRst)) == 0) [[likely]] {
    AdvanceSequences(entry, sender, packet);
    return false;
  }
  const bool was_closed = IsClosed(entry);
  TrackTcpTransition(entry, sender, packet);
  return IsClosed(entry) != was_closed;
}

}  // namespace epochwall::conntrack
