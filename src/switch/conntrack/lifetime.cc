#include "switch/conntrack/lifetime.h"

namespace epochwall::conntrack {
namespace {

constexpr unsigned kBothFins = Entry::kLocalFin | Entry::kRemoteFin;
constexpr unsigned kBothFinsAcked = Entry::kLocalFinAcked | Entry::kRemoteFinAcked;
constexpr unsigned kResetFlags = Entry::kReset | Entry::kResetInSequence;

// By Sender.
constexpr std::array<uint16_t, 2> kFin = {Entry::kLocalFin, Entry::kRemoteFin};
constexpr std::array<uint16_t, 2> kFinAcked = {Entry::kLocalFinAcked, Entry::kRemoteFinAcked};

// A copy that has seen the SYN-ACK may have missed the ACK.
bool MayBeEstablished(const Entry& entry) {
  return entry.HasAny(Entry::kEstablished) ||
         (entry.HasAll(Entry::kHasPosition | Entry::kUnproven) && HasBothDirections(entry.origin));
}

}  // namespace

bool IsClosed(const Entry& entry) { return entry.HasAny(Entry::kResetInSequence) || entry.HasAll(kBothFinsAcked); }

bool IsLongLived(const Entry& entry) { return entry.IsTcp() && MayBeEstablished(entry) && !IsClosed(entry); }

uint32_t GetTimeoutSeconds(const Entry& entry) {
  if (entry.HasAny(Entry::kBlocked)) return IsLongLived(entry) ? kBlockedTcpTimeoutSeconds : kBlockedTimeoutSeconds;
  const bool is_established = entry.HasAny(Entry::kEstablished);
  const uint8_t protocol = entry.GetProtocol();
  if (protocol == IPPROTO_ICMP || protocol == IPPROTO_ICMPV6) return kIcmpTimeoutSeconds;
  if (protocol != IPPROTO_TCP) return is_established ? kRepliedTimeoutSeconds : kUnrepliedTimeoutSeconds;
  if (IsClosed(entry)) return kTcpClosedTimeoutSeconds;
  if (!MayBeEstablished(entry)) return kTcpHandshakeTimeoutSeconds;
  const bool may_be_closed = entry.HasAny(Entry::kReset) || entry.HasAll(kBothFins);
  return may_be_closed ? kTcpUnconfirmedCloseTimeoutSeconds : kTcpEstablishedTimeoutSeconds;
}

std::string_view GetStateName(const Entry& entry) {
  if (IsClosed(entry)) return "closed";
  if (entry.HasAny(kBothFins | Entry::kReset)) return "closing";
  return entry.HasAny(Entry::kEstablished) ? "established" : "opening";
}

void TrackTcpTransition(Entry& entry, Sender sender, const packet::IpPacket& segment) {
  const auto own = static_cast<size_t>(sender);
  const size_t other = 1 - own;
  if ((segment.tcp_flags & packet::kTcpRst) != 0) {
    const bool is_in_sequence = static_cast<uint16_t>(segment.tcp_sequence) == entry.next_sequence[own];
    entry.flags |= is_in_sequence || !entry.HasAny(Entry::kEstablished) ? kResetFlags : unsigned{Entry::kReset};
    return;
  }
  // On an established entry a SYN proves nothing until the other VM accepts it.
  if (segment.IsSyn() && entry.HasAny(Entry::kEstablished)) return;

  AdvancePosition(entry, sender, segment);
  entry.flags &= ~kResetFlags;
  const bool is_fin = (segment.tcp_flags & packet::kTcpFin) != 0;
  if ((segment.tcp_flags & packet::kTcpSyn) != 0) {
    entry.flags &= ~(kBothFins | kBothFinsAcked);
  } else {
    entry.flags |= Entry::kEstablished | (is_fin ? kFin[own] : 0);
  }
  // After a FIN the number stays at that FIN's end, which its acknowledgement must match.
  if (is_fin || !entry.HasAny(kFin[own])) entry.next_sequence[own] = GetNextSequence(segment);
  if (entry.HasAny(kFin[other]) && (segment.tcp_flags & packet::kTcpAck) != 0 &&
      static_cast<uint16_t>(segment.tcp_acknowledgement) == entry.next_sequence[other]) {
    entry.flags |= kFinAcked[other];
  }
}

}  // namespace epochwall::conntrack
