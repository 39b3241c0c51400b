#include "switch/conntrack/lifetime.h"

namespace epochwall::conntrack {
namespace {

constexpr unsigned kBothFins = TcpState::kLocalFin | TcpState::kRemoteFin;
constexpr unsigned kBothFinsAcked = TcpState::kLocalFinAcked | TcpState::kRemoteFinAcked;

bool HasTcpState(const Entry& entry) { return entry.IsTcp() && !entry.IsSynEntry(); }

unsigned GetResetFlag(Sender sender) {
  return sender == Sender::kLocal ? TcpState::kLocalReset : TcpState::kRemoteReset;
}

// A closed socket answers data that crosses its FIN with a RST whose number is that segment's acknowledgement, which
// lags. A receiver accepts the FIN's own number, and answers an earlier one with an ACK, which gets an exact RST.
void TrackReset(Entry& entry, Sender sender, uint32_t sequence) {
  const TcpState& tcp = entry.tcp;
  const bool is_in_sequence = sender == Sender::kLocal
                                  ? tcp.local_sequence != 0 && tcp.local_sequence - sequence <=
                                                                   (tcp.HasAny(TcpState::kLocalFin) ? kMaxLagBytes : 0)
                                  : tcp.HasAny(TcpState::kRemoteSequenceVerified) &&
                                        tcp.remote_sequence - sequence <= (tcp.HasAny(TcpState::kRemoteFin) ? 1U : 0U);
  entry.tcp.flags |= GetResetFlag(sender) | (is_in_sequence ? TcpState::kResetInSequence : 0);
}

// It may be a duplicate or stray, or open a connection whose SYN entry was overwritten. So a close becomes one that
// later segments undo.
void TrackSynAck(Entry& entry, Sender sender, const packet::IpPacket& syn_ack) {
  if (IsClosed(entry) || entry.tcp.HasAll(kBothFins) || (sender == Sender::kLocal && entry.tcp.HasAny(kBothFins))) {
    entry.tcp.flags = (entry.tcp.flags & ~kCloseFlags) | kCopiedClose;
  }
  if (sender == Sender::kRemote || syn_ack.tcp_acknowledgement != entry.tcp.remote_sequence) {
    entry.tcp.flags &= ~TcpState::kRemoteSequenceVerified;
  }
  if (sender == Sender::kLocal) entry.tcp.local_sequence = syn_ack.tcp_sequence + 1;
  // The opener's SYN-ACK completes a simultaneous open.
  if (entry.IsInitiator() == (sender == Sender::kLocal)) entry.flags |= Entry::kEstablished;
}

// No later fragment shows its TCP header, so the local VM's next number within a datagram's length is the FIN's end.
void ExtendFragmentedFin(Entry& entry, TcpState::Flag flag, uint32_t& fin_end, uint32_t sequence) {
  if (!entry.tcp.HasAny(flag) || sequence - fin_end - 1 >= UINT16_MAX) return;
  entry.tcp.SetFlags(flag, false);
  fin_end = sequence;
}

// After a FIN, a direction's number stays at that FIN's end, which its acknowledgement must match. If the local VM
// goes beyond it, the FIN was stray.
void TrackSentSegment(Entry& entry, const packet::IpPacket& segment) {
  const bool is_fin = (segment.tcp_flags & packet::kTcpFin) != 0;
  const uint32_t end = GetDataEnd(segment) + (is_fin ? 1 : 0);
  ExtendFragmentedFin(entry, TcpState::kFragmentedLocalFin, entry.tcp.local_sequence, end);
  if (!entry.tcp.HasAny(TcpState::kLocalFin) ||
      (is_fin ? end != entry.tcp.local_sequence : IsAfter(end, entry.tcp.local_sequence))) {
    entry.tcp.flags =
        (entry.tcp.flags & ~(TcpState::kLocalFin | TcpState::kLocalFinAcked)) | (is_fin ? TcpState::kLocalFin : 0);
    entry.tcp.SetFlags(TcpState::kFragmentedLocalFin, is_fin && segment.fragment == packet::FragmentKind::kFirst);
    if (is_fin) {
      entry.tcp.local_sequence = end;
    } else {
      TrackSentData(entry, end);
    }
  }
  if ((segment.tcp_flags & packet::kTcpAck) == 0) return;
  ExtendFragmentedFin(entry, TcpState::kFragmentedRemoteFin, entry.tcp.remote_sequence, segment.tcp_acknowledgement);
  if (!entry.tcp.HasAny(TcpState::kRemoteFin) || IsAfter(segment.tcp_acknowledgement, entry.tcp.remote_sequence)) {
    entry.tcp.flags &= ~(TcpState::kRemoteFin | TcpState::kRemoteFinAcked);
    entry.tcp.SetFlags(TcpState::kFragmentedRemoteFin, false);
    TrackAcknowledgement(entry, segment.tcp_acknowledgement);
  } else if (segment.tcp_acknowledgement == entry.tcp.remote_sequence) {
    entry.tcp.flags |= TcpState::kRemoteFinAcked | TcpState::kRemoteSequenceVerified;
  }
}

// A FIN may overtake the local VM's acknowledgements, so one that is out of sequence is kept, unverified.
void TrackReceivedSegment(Entry& entry, const packet::IpPacket& segment) {
  const uint32_t fin_end = GetDataEnd(segment) + 1;
  if ((segment.tcp_flags & packet::kTcpFin) == 0) {
    TrackReceivedData(entry, segment);
  } else if (!entry.tcp.HasAny(TcpState::kRemoteFin) || fin_end != entry.tcp.remote_sequence) {
    if (segment.tcp_sequence != entry.tcp.remote_sequence) entry.tcp.flags &= ~TcpState::kRemoteSequenceVerified;
    entry.tcp.flags = (entry.tcp.flags & ~TcpState::kRemoteFinAcked) | TcpState::kRemoteFin;
    OrderStores();
    entry.tcp.remote_sequence = fin_end;
    entry.tcp.SetFlags(TcpState::kFragmentedRemoteFin, segment.fragment == packet::FragmentKind::kFirst);
  }
  if (entry.tcp.HasAny(TcpState::kLocalFin) && (segment.tcp_flags & packet::kTcpAck) != 0 &&
      segment.tcp_acknowledgement == entry.tcp.local_sequence) {
    entry.tcp.flags |= TcpState::kLocalFinAcked;
  }
}

}  // namespace

bool IsClosed(const Entry& entry) {
  return HasTcpState(entry) && (entry.tcp.HasAny(TcpState::kResetInSequence) || entry.tcp.HasAll(kBothFinsAcked));
}

bool MayBeClosed(const Entry& entry) {
  return IsClosed(entry) || (HasTcpState(entry) && entry.tcp.HasAll(kCopiedClose));
}

bool IsLongLived(const Entry& entry) { return entry.IsTcp() && entry.HasAny(Entry::kEstablished) && !IsClosed(entry); }

uint32_t GetTimeoutSeconds(const Entry& entry) {
  if (entry.HasAny(Entry::kBlocked)) return IsLongLived(entry) ? kBlockedTcpTimeoutSeconds : kBlockedTimeoutSeconds;
  const bool is_established = entry.HasAny(Entry::kEstablished);
  const uint8_t protocol = entry.GetProtocol();
  if (protocol == IPPROTO_ICMP || protocol == IPPROTO_ICMPV6) return kIcmpTimeoutSeconds;
  if (protocol != IPPROTO_TCP) return is_established ? kRepliedTimeoutSeconds : kUnrepliedTimeoutSeconds;
  if (IsClosed(entry)) return kTcpClosedTimeoutSeconds;
  // A restored close, which would hold a SNAT port for hours. It is current, because every external handshake is
  // replicated before it completes.
  if (entry.IsExternal() && MayBeClosed(entry)) return kTcpClosedTimeoutSeconds;
  if (!is_established) return kTcpHandshakeTimeoutSeconds;
  const bool may_be_closed = entry.tcp.HasAny(kResetFlags) || entry.tcp.HasAll(kBothFins);
  return may_be_closed ? kTcpUnconfirmedCloseTimeoutSeconds : kTcpEstablishedTimeoutSeconds;
}

std::string_view GetStateName(const Entry& entry) {
  if (MayBeClosed(entry)) return "closed";
  if (HasTcpState(entry) && entry.tcp.HasAny(kBothFins | kResetFlags)) return "closing";
  return entry.HasAny(Entry::kEstablished) ? "established" : "opening";
}

void TrackHandshake(Entry& entry, Sender sender, const packet::IpPacket& syn_ack) {
  if (IsClosed(entry)) entry.flags &= ~Entry::kEstablished;
  entry.tcp.flags &= ~kTransientFlags;
  if (sender == Sender::kLocal) {
    entry.tcp.local_sequence = syn_ack.tcp_sequence + 1;
    SetExpectedSequence(entry, syn_ack.tcp_acknowledgement);
  } else {
    entry.tcp.local_sequence = syn_ack.tcp_acknowledgement;
    entry.tcp.remote_sequence = syn_ack.tcp_sequence + 1;
    entry.tcp.flags &= ~TcpState::kRemoteSequenceVerified;
  }
}

bool RepeatsOpeningSyn(const Entry& entry, const packet::IpPacket& syn_ack) {
  return entry.IsInitiator() && !entry.HasAny(Entry::kEstablished) &&
         entry.tcp.local_sequence == syn_ack.tcp_sequence + 1;
}

void TrackTcpTransition(Entry& entry, Sender sender, const packet::IpPacket& segment) {
  entry.tcp.flags &= ~TcpState::kUnusedCopy;
  if ((segment.tcp_flags & packet::kTcpRst) != 0) return TrackReset(entry, sender, segment.tcp_sequence);
  if (segment.IsSynAck()) return TrackSynAck(entry, sender, segment);
  if ((segment.tcp_flags & packet::kTcpSyn) != 0) return;
  // Only its own sender can show that a RST was stray: the other VM's segment may have crossed it.
  if (entry.tcp.HasAny(GetResetFlag(sender))) entry.tcp.flags &= ~(GetResetFlag(sender) | TcpState::kResetInSequence);
  entry.flags |= Entry::kEstablished;
  sender == Sender::kLocal ? TrackSentSegment(entry, segment) : TrackReceivedSegment(entry, segment);
}

}  // namespace epochwall::conntrack
