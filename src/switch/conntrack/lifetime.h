// Protocol state, which decides nothing but an entry's idle timeout.
//
// Tracking is liberal. Only the two VMs can send on a tuple, and two switches see different losses, so there is no
// window check. Sequence numbers tell a real close from a stray or late FIN or RST: a FIN counts once the other VM
// acknowledges it, and a RST when it is exactly in sequence.
//
// A received segment may belong to any earlier connection on the tuple, and a copy may have missed one. Only the local
// VM's segments are current, so they alone supply the numbers: a received segment closes nothing unless it matches
// them in all 32 bits. Whatever is unknown selects the longer timeout. See journal/entry-expiry.md.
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

inline constexpr unsigned kResetFlags = TcpState::kLocalReset | TcpState::kRemoteReset | TcpState::kResetInSequence;
inline constexpr unsigned kCloseFlags =
    kResetFlags | TcpState::kLocalFin | TcpState::kRemoteFin | TcpState::kLocalFinAcked | TcpState::kRemoteFinAcked;
// A close that a later segment of either VM undoes, such as a copy's.
inline constexpr unsigned kCopiedClose = TcpState::kLocalReset | TcpState::kRemoteReset;
// With any of these, even a plain ACK may change the state.
inline constexpr unsigned kTransientFlags = kCloseFlags | TcpState::kUnusedCopy;
// How far a retransmission or an acknowledgement may be behind the highest sequence number.
inline constexpr uint32_t kMaxLagBytes = 16 << 20;

bool IsClosed(const Entry& entry);
// IsClosed, or kCopiedClose. No such connection counts as live, but the latter may keep a longer timeout.
bool MayBeClosed(const Entry& entry);
// An established TCP connection, which may be idle for days.
bool IsLongLived(const Entry& entry);
uint32_t GetTimeoutSeconds(const Entry& entry);
// "opening", "established", "closing" or "closed".
std::string_view GetStateName(const Entry& entry);
// For a SYN-ACK that answers a recorded SYN.
void TrackHandshake(Entry& entry, Sender sender, const packet::IpPacket& syn_ack);
// Whether the local VM's `syn_ack` has the number of its own SYN, whose answer was the last segment of `entry`.
bool RepeatsOpeningSyn(const Entry& entry, const packet::IpPacket& syn_ack);
// For a segment that starts or ends something, or follows one that did.
void TrackTcpTransition(Entry& entry, Sender sender, const packet::IpPacket& segment);

inline bool IsAfter(uint32_t sequence, uint32_t other) { return static_cast<int32_t>(sequence - other) > 0; }

inline uint32_t GetDataEnd(const packet::IpPacket& segment) { return segment.tcp_sequence + segment.GetPayloadSize(); }

inline void SetExpectedSequence(Entry& entry, uint32_t sequence) {
  entry.tcp.remote_sequence = sequence;
  entry.tcp.flags |= TcpState::kRemoteSequenceVerified;
}

// A retransmission, a keepalive and a window probe end before the local VM's next number.
inline void TrackSentData(Entry& entry, uint32_t data_end) {
  if (entry.tcp.local_sequence - data_end > kMaxLagBytes || entry.tcp.local_sequence == 0)
    entry.tcp.local_sequence = data_end;
}

// The local VM's acknowledgement may lag behind data that was delivered in sequence.
inline void TrackAcknowledgement(Entry& entry, uint32_t acknowledgement) {
  if (!entry.tcp.HasAny(TcpState::kRemoteSequenceVerified) ||
      entry.tcp.remote_sequence - acknowledgement > kMaxLagBytes) {
    SetExpectedSequence(entry, acknowledgement);
  }
}

// After data beyond a gap, only the local VM's next acknowledgement shows what it expects.
inline void TrackReceivedData(Entry& entry, const packet::IpPacket& segment) {
  if (segment.tcp_sequence == entry.tcp.remote_sequence && !entry.tcp.HasAny(TcpState::kRemoteFin)) {
    entry.tcp.remote_sequence = GetDataEnd(segment);
  } else if (segment.GetPayloadSize() > 0 && IsAfter(GetDataEnd(segment), entry.tcp.remote_sequence)) {
    entry.tcp.flags &= ~TcpState::kRemoteSequenceVerified;
  }
}

// For protocols other than TCP.
inline void TrackDatagram(Entry& entry, Sender sender) {
  if (entry.IsInitiator() == (sender == Sender::kLocal)) return;
  entry.flags |= Entry::kEstablished;
  entry.kind |= Entry::kAnswered;
}

// Returns true if IsClosed has changed.
inline bool TrackPacket(Entry& entry, Sender sender, const packet::IpPacket& packet) {
  if (!entry.IsTcp()) {
    TrackDatagram(entry, sender);
    return false;
  }
  if (packet.fragment == packet::FragmentKind::kLater) return false;
  constexpr unsigned kControlFlags = packet::kTcpSyn | packet::kTcpFin | packet::kTcpRst | packet::kTcpAck;
  if (entry.HasAny(Entry::kEstablished) && !entry.tcp.HasAny(kTransientFlags) &&
      (packet.tcp_flags & kControlFlags) == packet::kTcpAck) [[likely]] {
    if (sender == Sender::kLocal) {
      TrackSentData(entry, GetDataEnd(packet));
      TrackAcknowledgement(entry, packet.tcp_acknowledgement);
    } else {
      TrackReceivedData(entry, packet);
    }
    return false;
  }
  const bool was_closed = IsClosed(entry);
  TrackTcpTransition(entry, sender, packet);
  return IsClosed(entry) != was_closed;
}

}  // namespace epochwall::conntrack
