#include "switch/conntrack/lifetime.h"

namespace epochwall::conntrack {
namespace {

constexpr unsigned kBothFins = Entry::kLocalFin | Entry::kRemoteFin;
constexpr unsigned kBothFinsAcked = Entry::kLocalFinAcked | Entry::kRemoteFinAcked;

unsigned GetResetFlag(Sender sender) { return sender == Sender::kLocal ? Entry::kLocalReset : Entry::kRemoteReset; }

void TrackReset(Entry& entry, Sender sender, uint32_t sequence) {
  const bool is_in_sequence = sender == Sender::kLocal
                                  ? entry.local_sequence != 0 && sequence == entry.local_sequence
                                  : entry.HasAny(Entry::kRemoteSequenceVerified) && sequence == entry.sequence_or_id;
  entry.flags |= GetResetFlag(sender) | (is_in_sequence ? Entry::kResetInSequence : 0);
}

// It may be a duplicate or stray, or open a connection whose note was overwritten. So a close becomes one that later
// segments undo.
void TrackSynAck(Entry& entry, Sender sender, const packet::IpPacket& syn_ack) {
  if (IsClosed(entry) || entry.HasAll(kBothFins) || (sender == Sender::kLocal && entry.HasAny(kBothFins))) {
    entry.flags = (entry.flags & ~kCloseFlags) | Entry::kLocalReset | Entry::kRemoteReset;
  }
  if (sender == Sender::kRemote || syn_ack.tcp_acknowledgement != entry.sequence_or_id) {
    entry.flags &= ~Entry::kRemoteSequenceVerified;
  }
  if (sender == Sender::kLocal) entry.local_sequence = syn_ack.tcp_sequence + 1;
  // The opener's SYN-ACK completes a simultaneous open.
  if (entry.IsInitiator() == (sender == Sender::kLocal)) entry.flags |= Entry::kEstablished;
}

// No later fragment shows its TCP header, so the local VM's next number within a datagram's length is the FIN's end.
void ExtendFragmentedFin(Entry& entry, Entry::Mark mark, uint32_t& fin_end, uint32_t sequence) {
  if (!entry.HasMark(mark) || sequence - fin_end - 1 >= UINT16_MAX) return;
  entry.SetMark(mark, false);
  fin_end = sequence;
}

// After a FIN, a direction's number stays at that FIN's end, which its acknowledgement must match. If the local VM
// goes beyond it, the FIN was stray.
void TrackSentSegment(Entry& entry, const packet::IpPacket& segment) {
  const bool is_fin = (segment.tcp_flags & packet::kTcpFin) != 0;
  const uint32_t end = GetDataEnd(segment) + (is_fin ? 1 : 0);
  ExtendFragmentedFin(entry, Entry::kFragmentedLocalFin, entry.local_sequence, end);
  if (!entry.HasAny(Entry::kLocalFin) || (is_fin ? end != entry.local_sequence : IsAfter(end, entry.local_sequence))) {
    entry.flags = (entry.flags & ~(Entry::kLocalFin | Entry::kLocalFinAcked)) | (is_fin ? Entry::kLocalFin : 0);
    entry.SetMark(Entry::kFragmentedLocalFin, is_fin && segment.fragment == packet::FragmentKind::kFirst);
    if (is_fin || !IsProbe(entry, segment)) entry.local_sequence = end;
  }
  if ((segment.tcp_flags & packet::kTcpAck) == 0) return;
  ExtendFragmentedFin(entry, Entry::kFragmentedRemoteFin, entry.sequence_or_id, segment.tcp_acknowledgement);
  if (!entry.HasAny(Entry::kRemoteFin) || IsAfter(segment.tcp_acknowledgement, entry.sequence_or_id)) {
    entry.flags &= ~(Entry::kRemoteFin | Entry::kRemoteFinAcked);
    entry.SetMark(Entry::kFragmentedRemoteFin, false);
    TrackAcknowledgement(entry, segment.tcp_acknowledgement);
  } else if (segment.tcp_acknowledgement == entry.sequence_or_id) {
    entry.flags |= Entry::kRemoteFinAcked | Entry::kRemoteSequenceVerified;
  }
}

// A FIN may overtake the local VM's acknowledgements, so one that is out of sequence is kept, unverified.
void TrackReceivedSegment(Entry& entry, const packet::IpPacket& segment) {
  const uint32_t fin_end = GetDataEnd(segment) + 1;
  if ((segment.tcp_flags & packet::kTcpFin) == 0) {
    TrackReceivedData(entry, segment);
  } else if (!entry.HasAny(Entry::kRemoteFin) || fin_end != entry.sequence_or_id) {
    if (segment.tcp_sequence != entry.sequence_or_id) entry.flags &= ~Entry::kRemoteSequenceVerified;
    entry.flags = (entry.flags & ~Entry::kRemoteFinAcked) | Entry::kRemoteFin;
    OrderStores();
    entry.sequence_or_id = fin_end;
    entry.SetMark(Entry::kFragmentedRemoteFin, segment.fragment == packet::FragmentKind::kFirst);
  }
  if (entry.HasAny(Entry::kLocalFin) && (segment.tcp_flags & packet::kTcpAck) != 0 &&
      segment.tcp_acknowledgement == entry.local_sequence) {
    entry.flags |= Entry::kLocalFinAcked;
  }
}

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
  if (sender == Sender::kLocal) {
    entry.local_sequence = syn_ack.tcp_sequence + 1;
    SetExpectedSequence(entry, syn_ack.tcp_acknowledgement);
  } else {
    entry.local_sequence = syn_ack.tcp_acknowledgement;
    entry.sequence_or_id = syn_ack.tcp_sequence + 1;
    entry.flags &= ~Entry::kRemoteSequenceVerified;
  }
}

bool RepeatsOpeningSyn(const Entry& entry, const packet::IpPacket& syn_ack) {
  return entry.IsInitiator() && !entry.HasAny(Entry::kEstablished) && entry.local_sequence == syn_ack.tcp_sequence + 1;
}

void TrackTcpTransition(Entry& entry, Sender sender, const packet::IpPacket& segment) {
  if ((segment.tcp_flags & packet::kTcpRst) != 0) return TrackReset(entry, sender, segment.tcp_sequence);
  if (segment.IsSynAck()) return TrackSynAck(entry, sender, segment);
  if ((segment.tcp_flags & packet::kTcpSyn) != 0) return;
  // Only its own sender can show that a RST was stray: the other VM's segment may have crossed it.
  if (entry.HasAny(GetResetFlag(sender))) entry.flags &= ~(GetResetFlag(sender) | Entry::kResetInSequence);
  entry.flags |= Entry::kEstablished;
  sender == Sender::kLocal ? TrackSentSegment(entry, segment) : TrackReceivedSegment(entry, segment);
}

}  // namespace epochwall::conntrack
