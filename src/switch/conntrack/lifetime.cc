#include "switch/conntrack/lifetime.h"

namespace epochwall::conntrack {
namespace {

constexpr unsigned kBothFins = Entry::kLocalFin | Entry::kRemoteFin;
constexpr unsigned kBothFinsAcked = Entry::kLocalFinAcked | Entry::kRemoteFinAcked;

// By Sender.
constexpr std::array<uint16_t, 2> kFin = {Entry::kLocalFin, Entry::kRemoteFin};
constexpr std::array<uint16_t, 2> kFinAcked = {Entry::kLocalFinAcked, Entry::kRemoteFinAcked};
constexpr std::array<uint16_t, 2> kReset = {Entry::kLocalReset, Entry::kRemoteReset};

}  // namespace

bool IsClosed(const Entry& entry) { return entry.HasAny(Entry::kResetInSequence) || entry.HasAll(kBothFinsAcked); }

bool IsLongLived(const Entry& entry) { return entry.IsTcp() && entry.HasAny(Entry::kEstablished) && !IsClosed(entry); }

uint32_t GetTimeoutSeconds(const Entry& entry) {
  if (entry.HasAny(Entry::kBlocked)) return IsLongLived(entry) ? kBlockedTcpTimeoutSeconds : kBlockedTimeoutSeconds;
  const bool is_established = entry.HasAny(Entry::kEstablished);
  const uint8_t protocol = entry.GetProtocol();
  if (protocol == IPPROTO_ICMP || protocol == IPPROTO_ICMPV6) return kIcmpTimeoutSeconds;
  if (protocol != IPPROTO_TCP) return is_established ? kRepliedTimeoutSeconds : kUnrepliedTimeoutSeconds;
  if (IsClosed(entry)) return kTcpClosedTimeoutSeconds;
  if (!is_established) return kTcpHandshakeTimeoutSeconds;
  const bool may_be_closed = entry.HasAny(kResetFlags) || entry.HasAll(kBothFins);
  return may_be_closed ? kTcpUnconfirmedCloseTimeoutSeconds : kTcpEstablishedTimeoutSeconds;
}

std::string_view GetStateName(const Entry& entry) {
  if (IsClosed(entry)) return "closed";
  if (entry.HasAny(kBothFins | kResetFlags)) return "closing";
  return entry.HasAny(Entry::kEstablished) ? "established" : "opening";
}

void TrackHandshake(Entry& entry, Sender sender, const packet::IpPacket& syn_ack) {
  entry.flags &= ~(IsClosed(entry) ? kCloseFlags | Entry::kEstablished : kCloseFlags);
  SetNextSequence(entry, sender, syn_ack.tcp_sequence + 1);
  SetNextSequence(entry, sender == Sender::kLocal ? Sender::kRemote : Sender::kLocal, syn_ack.tcp_acknowledgement);
}

void TrackTcpTransition(Entry& entry, Sender sender, const packet::IpPacket& segment) {
  const auto own = static_cast<size_t>(sender);
  const size_t other = 1 - own;
  if ((segment.tcp_flags & packet::kTcpRst) != 0) {
    // A restored entry has 0 for each number that it has not seen since.
    const bool is_in_sequence =
        FoldSequence(sender, segment.tcp_sequence) != 0 && IsNextSequence(entry, sender, segment.tcp_sequence);
    entry.flags |= kReset[own] | (is_in_sequence ? Entry::kResetInSequence : 0);
    return;
  }
  // Its SYN's note may have been overwritten, so the close becomes one that later segments undo.
  if (segment.IsSynAck() && (IsClosed(entry) || entry.HasAll(kBothFins))) {
    entry.flags = (entry.flags & ~kCloseFlags) | Entry::kLocalReset | Entry::kRemoteReset;
  }
  if ((segment.tcp_flags & packet::kTcpSyn) != 0) return;
  // Only its own sender can show that a RST was stray: the other VM's segment may have crossed it.
  if (entry.HasAny(kReset[own])) entry.flags &= ~(kReset[own] | Entry::kResetInSequence);
  const bool is_fin = (segment.tcp_flags & packet::kTcpFin) != 0;
  entry.flags |= Entry::kEstablished | (is_fin ? kFin[own] : 0);
  // After a FIN the number stays at that FIN's end, which its acknowledgement must match.
  if (is_fin) SetNextSequence(entry, sender, segment.tcp_sequence + segment.GetPayloadSize() + 1);
  if (!entry.HasAny(kFin[own])) AdvanceSequences(entry, sender, segment);
  if (entry.HasAny(kFin[other]) && (segment.tcp_flags & packet::kTcpAck) != 0 &&
      IsNextSequence(entry, static_cast<Sender>(other), segment.tcp_acknowledgement)) {
    entry.flags |= kFinAcked[other];
  }
}

}  // namespace epochwall::conntrack
