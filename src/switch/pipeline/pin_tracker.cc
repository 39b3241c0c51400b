#include "switch/pipeline/pin_tracker.h"

#include <ranges>

#include "switch/conntrack/pins.h"
#include "switch/conntrack/tcp_handshake.h"
#include "switch/pipeline/address_owners.h"

namespace epochwall::datapath {

using conntrack::Handshake;
using conntrack::SlotList;

bool PinTracker::IsSoleOwner(const LocalPort& port, const HashedKey& key, const Entry& entry) const {
  // An allow of this switch's own shows that the port owns the address.
  if (!HasSharedAddresses(port) && entry.IsConnection() && entry.IsAllowed() && !entry.HasAny(Entry::kAdopted))
    return true;
  return datapath::IsSoleOwner(context_, port, key.key.ToTuple(), entry.remote_port);
}

bool PinTracker::OpensWithAddressPair(const HashedKey& key, const Entry& entry) const {
  // Of TCP segments, only a SYN-ACK waits for its pin.
  if (!entry.IsTcp() && !entry.HasAny(Entry::kUndelivered)) return false;
  const policy::Port* const remote = context_.store.FindPort(entry.remote_port);
  // A port without link settings has no pair.
  if (remote == nullptr || remote->link == nullptr || remote->link->fixed_ip_count >= remote->addresses.size())
    return false;
  const IpAddress address = key.key.ToTuple().destination;
  return std::ranges::none_of(remote->addresses | std::views::take(remote->link->fixed_ip_count),
                              [&](const IpPrefix& prefix) { return prefix.Contains(address); });
}

void PinTracker::SetPin(LocalPort& port, Slot slot, const std::optional<Handshake>& handshake) {
  const SlotList slots = table_.ListKeyEntries(*port.partition, slot);
  if (handshake) ChangeHandshake(table_, *port.partition, slot, *handshake);
  MovePin(table_, *port.partition, slots, slot);
  if (!handshake) return;
  // Another owner's late SYN-ACK must not take the connection.
  for (const Slot other : slots) {
    if (const Entry& syn_entry = table_.GetEntry(other);
        syn_entry.IsSynEntry() && syn_entry.remote_port != table_.GetEntry(slot).remote_port)
      tracker_.DeleteEntry(port, other, CloseReason::kReplaced);
  }
}

PacketDisposition PinTracker::CompleteHandshake(LocalPort& port, const HashedKey& key, FlowSlots& flow,
                                                conntrack::Sender sender, const IpPacket& syn_ack) {
  const Slot syn_entry = flow[sender == conntrack::Sender::kRemote ? EntryType::kSentSyn : EntryType::kReceivedSyn];
  const uint32_t syn_sequence = table_.GetEntry(syn_entry).syn.sequence;
  const auto data_size = static_cast<uint16_t>(syn_ack.tcp_acknowledgement - syn_sequence - 1);
  const PacketDisposition result = tracker_.CompleteHandshake(port, key, flow, sender, syn_ack);
  if (result.is_forward)
    SetPin(port, flow[EntryType::kConnection], Handshake{syn_sequence, data_size, /*was_syn_observed=*/true});
  return result;
}

PacketDisposition PinTracker::PinRemotePort(LocalPort& port, const HashedKey& key, FlowSlots& flow, PortId remote_port,
                                            Epoch epoch, const IpPacket& ip) {
  Slot slot = flow.FindConnectionOrTombstone();
  const bool is_pinned = slot != kNoSlot && table_.GetEntry(slot).HasAny(Entry::kPinned);
  if (!is_pinned && !port.replicas->PollRestore(key.key)) return kRestoreWait;
  if (slot == kNoSlot) {
    if (const PacketDisposition result = tracker_.CheckCapacity(port); !result.is_forward) return result;
    Entry tombstone{
        .last_seen = context_.pages.progress().clock, .flags = Entry::kEstablished, .remote_port = remote_port};
    tombstone.SetType(EntryType::kTombstone);
    slot = flow[EntryType::kTombstone] = table_.Insert(*port.partition, key, tombstone, {epoch});
    if (slot == kNoSlot) return {DropReason::kTableFull};
  }
  // The tombstone may be that of an expired connection, and its pin must outlast the packet's wait for the holders.
  if (Entry& entry = table_.GetEntry(slot); !entry.IsConnection()) entry.last_seen = context_.pages.progress().clock;
  const std::optional<Handshake> handshake = ip.IsSynAck() ? FindHandshake(table_, slot) : std::nullopt;
  // A stray SYN-ACK must not keep the entry from carrying the retransmissions of a handshake in progress.
  const bool is_in_progress =
      handshake && handshake->was_syn_observed && !table_.GetEntry(slot).HasAny(Entry::kEstablished);
  const bool is_new_handshake = ip.IsSynAck() && !is_in_progress && !BelongsToHandshake(handshake, ip);
  SetPin(port, slot, is_new_handshake ? std::optional(Handshake{ip.tcp_acknowledgement - 1}) : std::nullopt);
  return kForward;
}

PacketDisposition PinTracker::UnpinOtherPort(LocalPort& port, const HashedKey& key, const SlotList& slots,
                                             PortId remote_port) {
  if (slots.empty()) return kForward;
  if (const Slot pin = FindPin(table_, slots); pin != kNoSlot) {
    if (table_.GetEntry(pin).remote_port == remote_port) return kForward;
    if (!port.replicas->PollRestore(key.key)) return kRestoreWait;
    MovePin(table_, *port.partition, slots, kNoSlot);
  }
  return PollReplication(port, key, remote_port);
}

PacketDisposition PinTracker::PollReplication(LocalPort& port, const HashedKey& key, PortId remote_port) {
  bool is_replicated = true;
  for (const Slot slot : table_.FindAll(*port.partition, key)) {
    Entry& entry = table_.GetEntry(slot);
    if (!entry.HasAny(Entry::kPinned | Entry::kReplacedPin)) continue;
    if (entry.remote_port == remote_port && IsSoleOwner(port, key, entry)) {
      if (entry.HasAny(Entry::kPinned) && OpensWithAddressPair(key, entry))
        is_replicated &= port.replicas->PollWorkingQuorum(slot);
      continue;
    }
    if (entry.HasAny(Entry::kPinned) && !entry.HasAny(Entry::kPinReplicated)) {
      // An unread holder may store another pin.
      if (!port.replicas->PollRestore(key.key)) return kRestoreWait;
      entry.SetFlags(Entry::kPinReplicated, port.replicas->PollRestoreQuorum(slot));
      is_replicated &= entry.HasAny(Entry::kPinReplicated);
    }
    if (entry.HasAny(Entry::kReplacedPin) && port.replicas->PollDeletion(slot)) entry.flags &= ~Entry::kReplacedPin;
    is_replicated &= !entry.HasAny(Entry::kReplacedPin);
  }
  return is_replicated ? kForward : kHolderWait;
}

void PinTracker::UpdateResolvedFlag(const LocalPort& port, const HashedKey& key, Slot slot) {
  if (slot == kNoSlot || table_.GetEntry(slot).HasAny(Entry::kResolved)) return;
  Entry& entry = table_.GetEntry(slot);
  const SlotList slots = table_.ListKeyEntries(*port.partition, slot);
  const Slot pin = FindPin(table_, slots);
  // The fast path sees no SYN-ACK, and no other segment waits.
  if (entry.IsTcp()) return entry.SetFlags(Entry::kResolved, pin == slot);
  if (std::ranges::any_of(slots, [&](Slot each) { return table_.GetEntry(each).HasAny(Entry::kReplacedPin); })) return;
  if (pin != kNoSlot) {
    return entry.SetFlags(Entry::kResolved,
                          pin == slot && (entry.HasAny(Entry::kPinReplicated) || IsSoleOwner(port, key, entry)));
  }
  // The next datagram of the flow's opener must pin it, which the fast path would not do.
  if (!entry.IsInitiator()) return;
  // No revalidation would notice a change of the active owner up to an adopted verdict's epoch.
  if (!entry.IsAllowed() || entry.GetVerdictEpoch() > port.GetAppliedEpoch(context_)) return;
  if (HasSharedAddresses(port)) {
    const packet::Tuple tuple = key.key.ToTuple();
    const policy::Port* const owner = FindActiveOwner(port, tuple);
    if (owner == nullptr || owner->id != entry.remote_port) return;
    if (!port.replicas->IsRestored() && HasOtherOwner(port, tuple, entry.remote_port)) return;
  }
  entry.flags |= Entry::kResolved;
}

}  // namespace epochwall::datapath
