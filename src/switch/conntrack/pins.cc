#include "switch/conntrack/pins.h"

namespace epochwall::conntrack {
namespace {

// A new connection is pinned before any stream has run, so one version covers both changes.
void MarkChangedOnce(Table& table, Partition& partition, Slot slot) {
  if (!partition.is_in_change_list || table.GetEntry(slot).version != partition.header->version)
    table.MarkChanged(partition, slot);
}

}  // namespace

void MovePin(Table& table, Partition& partition, const SlotList& slots, Slot new_pin) {
  // The new pin comes first, so that a kill cannot leave the key unpinned.
  if (new_pin != kNoSlot && !table.GetEntry(new_pin).HasAny(Entry::kPinned)) {
    Entry& entry = table.GetEntry(new_pin);
    MarkChangedOnce(table, partition, new_pin);
    // Without a handshake, an earlier pin of the same port is the same pin.
    const unsigned cleared_flags = Entry::kResolved | (entry.IsTcp() ? 0 : Entry::kReplacedPin);
    entry.flags = (entry.flags & ~cleared_flags) | Entry::kPinned;
    OrderStores();
  }
  for (const Slot slot : slots) {
    if (slot == new_pin) continue;
    Entry& entry = table.GetEntry(slot);
    entry.flags &= ~Entry::kResolved;
    if (!entry.HasAny(Entry::kPinned)) continue;
    // The highest stamp is the tuple's, and must outlive this entry.
    if (new_pin != kNoSlot && !entry.IsTcp() &&
        entry.datagram.highest_stamp > table.GetEntry(new_pin).datagram.highest_stamp)
      table.GetEntry(new_pin).datagram.highest_stamp = entry.datagram.highest_stamp;
    MarkChangedOnce(table, partition, slot);
    entry.flags = (entry.flags & ~(Entry::kPinned | Entry::kPinReplicated)) | Entry::kReplacedPin;
    if (!partition.IsTable() && !entry.IsConnection()) table.Delete(partition, slot);
  }
}

void StoreHandshake(Table& table, Slot slot, const Handshake& handshake) {
  TcpState& tcp = table.GetEntry(slot).tcp;
  tcp.flags &= ~(TcpState::kHasHandshake | TcpState::kSynObserved);
  OrderStores();
  table.GetProvenance(slot).syn_sequence = handshake.syn_sequence;
  tcp.syn_data_size = handshake.data_size;
  OrderStores();
  tcp.flags |= TcpState::kHasHandshake | (handshake.was_syn_observed ? TcpState::kSynObserved : 0);
}

void ChangeHandshake(Table& table, Partition& partition, Slot slot, const Handshake& handshake) {
  if (FindHandshake(table, slot) == handshake) return;
  MarkChangedOnce(table, partition, slot);
  if (Entry& entry = table.GetEntry(slot); entry.HasAny(Entry::kPinned))
    entry.flags = (entry.flags & ~Entry::kPinReplicated) | Entry::kReplacedPin;
  StoreHandshake(table, slot, handshake);
}

}  // namespace epochwall::conntrack
