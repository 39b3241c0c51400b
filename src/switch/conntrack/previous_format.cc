#include "switch/conntrack/previous_format.h"

#include <bit>
#include <cstddef>

#include "switch/conntrack/admitting_rules.h"

namespace epochwall::conntrack {
namespace {

struct PreviousEntry {
  // Bits 0 to 6 are Entry's, and bits 7 to 14 of a TCP connection are TcpState's lowest.
  static constexpr unsigned kEntryFlagMask = 0x7f;
  static constexpr int kTcpFlagShift = 7;
  static constexpr unsigned kTcpFlagMask = 0xff;
  static constexpr unsigned kSynEntryFlag = 1 << 14;  // A sent SYN is challenged, or a received one simultaneous.
  static constexpr unsigned kAdopted = 1 << 15;
  // Bits of `kind`.
  static constexpr unsigned kPreviousOwner = 1 << 10;
  static constexpr unsigned kFragmentedLocalFin = 1 << 11;
  static constexpr unsigned kFragmentedRemoteFin = 1 << 12;
  static constexpr unsigned kInvertsListing = 1 << 13;

  bool HasMark(unsigned mark) const { return (kind & mark) != 0; }

  uint64_t addresses;
  uint32_t l4_ports;
  uint32_t partition_id;
  uint16_t kind;
  uint16_t flags;
  uint32_t last_seen;
  PortId remote_port;
  uint64_t verdict;
  uint32_t remote_binding_distance;
  uint32_t peer_address;
  uint64_t peer_l4_port : 16;
  uint64_t
      version : 48;  // In a SYN entry: the last challenge ACK's acknowledgement number, above the SYN's payload size.
  uint32_t sequence_or_id;
  uint32_t local_sequence;
};
static_assert(offsetof(PreviousEntry, l4_ports) == offsetof(Entry, l4_ports) &&
              offsetof(PreviousEntry, kind) == offsetof(Entry, kind) &&
              offsetof(PreviousEntry, flags) == offsetof(Entry, flags));

struct [[gnu::packed]] PreviousProvenance {
  Epoch admission_epoch : 56;
  uint64_t egress_rule : 56;
  uint64_t ingress_rule : 55;
  uint64_t is_superseded : 1;
};

SynState ConvertSynEntry(const PreviousEntry& syn_entry, EntryType type) {
  const uint16_t flag = type == EntryType::kSentSyn ? SynState::kChallenged : SynState::kSimultaneousOpen;
  return {.sequence = syn_entry.sequence_or_id,
          .challenge_acknowledgement = static_cast<uint32_t>(syn_entry.version >> 16),
          .flags = (syn_entry.flags & PreviousEntry::kSynEntryFlag) != 0 ? flag : uint16_t{0},
          .max_data_size = static_cast<uint16_t>(syn_entry.version)};
}

TcpState ConvertTcpState(const PreviousEntry& entry) {
  TcpState tcp{
      .remote_sequence = entry.sequence_or_id,
      .local_sequence = entry.local_sequence,
      .flags = static_cast<uint16_t>(entry.flags >> PreviousEntry::kTcpFlagShift & PreviousEntry::kTcpFlagMask),
      .syn_data_size = 0};
  tcp.SetFlags(TcpState::kFragmentedLocalFin, entry.HasMark(PreviousEntry::kFragmentedLocalFin));
  tcp.SetFlags(TcpState::kFragmentedRemoteFin, entry.HasMark(PreviousEntry::kFragmentedRemoteFin));
  return tcp;
}

}  // namespace

void ConvertPreviousRow(Entry& entry, Provenance& provenance) {
  const auto previous = std::bit_cast<PreviousEntry>(entry);
  const auto previous_provenance = std::bit_cast<PreviousProvenance>(provenance);
  provenance = MakeProvenance(previous_provenance.admission_epoch, RuleId{previous_provenance.egress_rule},
                              RuleId{previous_provenance.ingress_rule});
  entry = {.addresses = previous.addresses,
           .l4_ports = previous.l4_ports,
           .last_seen = previous.last_seen,
           .kind = static_cast<uint16_t>(previous.kind & Entry::kKeyAndTypeMask),
           .flags = static_cast<uint16_t>(previous.flags & PreviousEntry::kEntryFlagMask),
           .remote_binding_distance = previous.remote_binding_distance,
           .remote_port = previous.remote_port,
           .verdict = previous.verdict,
           .peer_l4_port = previous.peer_l4_port,
           .peer_address = previous.peer_address};
  entry.SetFlags(Entry::kAdopted, (previous.flags & PreviousEntry::kAdopted) != 0);
  entry.SetFlags(Entry::kInvertsListing, previous.HasMark(PreviousEntry::kInvertsListing));
  if (entry.IsSynEntry()) {
    entry.syn = ConvertSynEntry(previous, entry.GetType());
    return;
  }
  entry.version = previous.version;
  if (!entry.IsConnection()) {
    entry.flags |= Entry::kWasConnection;
    return;
  }
  entry.SetFlags(Entry::kPinned,
                 ImpliesPin(entry.IsTcp(), entry.IsInitiator(), previous.HasMark(PreviousEntry::kPreviousOwner)));
  if (!entry.IsTcp()) {
    entry.datagram = {previous.sequence_or_id, 0};
    return;
  }
  entry.tcp = ConvertTcpState(previous);
  // Until the handshake's last ACK, the opener's number is the one that the SYN-ACK acknowledged.
  if (entry.HasAny(Entry::kEstablished)) return;
  provenance.syn_sequence = (entry.IsInitiator() ? entry.tcp.local_sequence : entry.tcp.remote_sequence) - 1;
  entry.tcp.flags |= TcpState::kHasHandshake | TcpState::kSynObserved;
}

}  // namespace epochwall::conntrack
