#include "switch/pipeline/pin_routing.h"

#include "switch/conntrack/lifetime.h"
#include "switch/conntrack/pins.h"
#include "switch/pipeline/ethernet_ports.h"

namespace epochwall::datapath {
namespace {

using conntrack::SlotList;

bool CanReceive(const Context& context, const LocalPort& port, const packet::Tuple& tuple, const Entry& entry) {
  if (entry.GetVerdictEpoch() > port.GetAppliedEpoch(context)) return entry.IsAllowed();
  return policy::CanReceiveFrom(MakeReceiverQuery(port, tuple), context.store.FindPort(entry.remote_port));
}

// Another owner's stale socket may then be cleared, by a challenge ACK and the RST that answers it.
bool IsTcpPinInactive(const Context& context, const LocalPort& port, const packet::Tuple& tuple, const Entry& pin) {
  return conntrack::IsClosed(pin) || !CanReceive(context, port, tuple, pin);
}

// The port that the packet's MAC address selects or, without one, the active owner.
const policy::Port* FindSelectedOwner(const Context& context, const OutboundPacket& packet) {
  const PortId selected_port = SelectOwner(*packet.port, packet.ip);
  return selected_port != PortId{} ? context.store.FindPort(selected_port)
                                   : FindActiveOwner(*packet.port, packet.ip.tuple);
}

// Without an active owner, an entry may have adopted a newer stamp. If not, it still records that the VM is sending.
PortId ResolveUnpinned(const Context& context, const OutboundPacket& packet, const SlotList& slots) {
  const policy::Port* const owner = FindSelectedOwner(context, packet);
  const PortId owner_id = owner != nullptr ? owner->id : PortId{};
  if (packet.ip.IsSyn() || policy::CanReceive(owner, packet.ip.tuple.destination)) return owner_id;
  const Entry* newest = nullptr;
  for (const Slot slot : slots) {
    const Entry& entry = context.table.GetEntry(slot);
    if (entry.IsConnection() && (newest == nullptr || entry.GetVerdictEpoch() > newest->GetVerdictEpoch()))
      newest = &entry;
  }
  return newest != nullptr ? newest->remote_port : owner_id;
}

PortId ResolveDatagram(const Context& context, const OutboundPacket& packet, const SlotList& slots, const Entry& pin) {
  const IpAddress& address = packet.ip.tuple.destination;
  // A sender's stamp may show that this switch's policy is too old to judge the pinned port.
  const auto has_newer_stamp = [&](Slot slot) {
    return context.table.GetEntry(slot).datagram.highest_stamp > packet.port->GetAppliedEpoch(context);
  };
  if (packet.ip.is_icmp_error || CanReceive(context, *packet.port, packet.ip.tuple, pin) ||
      std::ranges::any_of(slots, has_newer_stamp))
    return pin.remote_port;
  const policy::Port* const owner = FindSelectedOwner(context, packet);
  return policy::CanReceive(owner, address) ? owner->id : pin.remote_port;
}

// Of the SYN entries that `matches` selects: one whose port can receive, and then the latest.
template <typename Predicate>
const Entry* FindSynEntry(const Context& context, const OutboundPacket& packet, const SlotList& slots,
                          Predicate matches) {
  const auto get_rank = [&](const Entry& syn_entry) {
    return std::pair(CanReceive(context, *packet.port, packet.ip.tuple, syn_entry), syn_entry.last_seen);
  };
  const Entry* found = nullptr;
  for (const Slot slot : slots) {
    const Entry& entry = context.table.GetEntry(slot);
    if (entry.IsSynEntry() && matches(entry) && (found == nullptr || get_rank(entry) > get_rank(*found)))
      found = &entry;
  }
  return found;
}

const Entry* FindAnsweredSynEntry(const Context& context, const OutboundPacket& packet, const SlotList& slots,
                                  Slot pin) {
  const IpPacket& ip = packet.ip;
  const auto answers_syn = [&](const Entry& syn_entry) {
    return syn_entry.GetType() == EntryType::kReceivedSyn && conntrack::AnswersSyn(syn_entry.syn, ip);
  };
  // Another owner's challenge ACK must not divert the RST of a live connection.
  const auto resets_pin = [&] {
    if (pin == kNoSlot) return false;
    const Entry& entry = context.table.GetEntry(pin);
    return entry.tcp.local_sequence == ip.tcp_sequence && !IsTcpPinInactive(context, *packet.port, ip.tuple, entry);
  };
  const auto has_exact_number = [&](const Entry& syn_entry) {
    if (syn_entry.GetType() == EntryType::kSentSyn)
      return ip.tcp_flags == packet::kTcpRst && syn_entry.syn.HasChallenge(ip.tcp_sequence) && !resets_pin();
    return answers_syn(syn_entry) && (ip.is_icmp_error || ip.tcp_acknowledgement == syn_entry.syn.sequence + 1);
  };
  if (const Entry* const syn_entry = FindSynEntry(context, packet, slots, has_exact_number)) return syn_entry;
  // A retransmitted SYN-ACK's number may also lie within the data of another owner's SYN.
  if (pin != kNoSlot && ip.IsSynAck() && conntrack::BelongsToHandshake(FindHandshake(context.table, pin), ip))
    return nullptr;
  return FindSynEntry(context, packet, slots, answers_syn);
}

PortId ResolveSegment(const Context& context, const OutboundPacket& packet, const SlotList& slots, Slot pin_slot) {
  const IpPacket& ip = packet.ip;
  const Entry* const pin = pin_slot != kNoSlot ? &context.table.GetEntry(pin_slot) : nullptr;
  if (ip.IsSyn()) {
    const auto handshake = pin != nullptr ? FindHandshake(context.table, pin_slot) : std::nullopt;
    const bool is_repeated =
        handshake && handshake->syn_sequence == ip.tcp_sequence && context.store.FindPort(pin->remote_port) != nullptr;
    return is_repeated ? pin->remote_port : ResolveUnpinned(context, packet, slots);
  }
  if (const Entry* const syn_entry = FindAnsweredSynEntry(context, packet, slots, pin_slot))
    return syn_entry->remote_port;
  if (conntrack::IsEmptyAck(ip) && (pin == nullptr || IsTcpPinInactive(context, *packet.port, ip.tuple, *pin))) {
    const Entry* const challenged = FindSynEntry(context, packet, slots, [&](const Entry& syn_entry) {
      return syn_entry.GetType() == EntryType::kReceivedSyn &&
             CanReceive(context, *packet.port, packet.ip.tuple, syn_entry);
    });
    if (challenged != nullptr) return challenged->remote_port;
  }
  return pin != nullptr ? pin->remote_port : ResolveUnpinned(context, packet, slots);
}

}  // namespace

PortId ResolveDestination(const Context& context, const OutboundPacket& packet, const SlotList& slots) {
  const Slot pin = FindPin(context.table, slots);
  if (packet.key.key.IsTcp()) return ResolveSegment(context, packet, slots, pin);
  return pin != kNoSlot ? ResolveDatagram(context, packet, slots, context.table.GetEntry(pin))
                        : ResolveUnpinned(context, packet, slots);
}

bool MayRepeatSynAck(const Context& context, const LocalPort& port, const HashedKey& key, const SlotList& slots,
                     PortId remote_port, const IpPacket& syn_ack) {
  if (const Slot pin = FindPin(context.table, slots); pin != kNoSlot) {
    const Entry& entry = context.table.GetEntry(pin);
    if (entry.remote_port != remote_port) return false;
    const std::optional<conntrack::Handshake> handshake = FindHandshake(context.table, pin);
    // RecordFormat::kPrevious has no handshake, but a responder's has the number that its SYN-ACK acknowledged.
    if (handshake
            ? BelongsToHandshake(handshake, syn_ack)
            : entry.IsConnection() && !entry.IsInitiator() && entry.tcp.remote_sequence == syn_ack.tcp_acknowledgement)
      return true;
  }
  return IsSoleOwner(context, port, key.key.ToTuple(), remote_port);
}

bool MayReceiveFromSource(const Context& context, const InboundPacket& packet, const SlotList& slots,
                          const FlowSlots& flow) {
  const conntrack::Table& table = context.table;
  const IpPacket& ip = packet.ip;
  const Slot pin = FindPin(table, slots);
  if (!packet.key.key.IsTcp() || ip.IsSyn() || pin == kNoSlot) return true;
  const Slot sent_syn = flow[EntryType::kSentSyn];
  if (sent_syn != kNoSlot && conntrack::AnswersSyn(table.GetEntry(sent_syn).syn, ip)) return true;
  // In a simultaneous open, the pin may have the number of the other SYN.
  const Slot received_syn = flow[EntryType::kReceivedSyn];
  const bool is_crossed = received_syn != kNoSlot && table.GetEntry(received_syn).syn.sequence == ip.tcp_sequence &&
                          table.GetEntry(received_syn).syn.HasAny(conntrack::SynState::kSimultaneousOpen);
  const bool is_pinned = table.GetEntry(pin).remote_port == packet.header.source_port;
  if (ip.IsSynAck() && !(is_crossed && is_pinned))
    return MayRepeatSynAck(context, *packet.port, packet.key, slots, packet.header.source_port, ip);
  if (is_pinned) return true;
  // The local VM itself has asked for this challenge ACK, which cannot reset the pinned connection.
  if (conntrack::IsEmptyAck(ip) && sent_syn != kNoSlot) return true;
  return conntrack::IsEmptyReset(ip) && received_syn != kNoSlot &&
         IsTcpPinInactive(context, *packet.port, ip.tuple.Reverse(), table.GetEntry(pin));
}

}  // namespace epochwall::datapath
