// A pin records which remote port has a key's connection, so that no packet's receiver is ever inferred.
//
// Several ports may own one address, and each may have an entry for the same key. The pin is a flag of one of those
// entries, so an ordinary connection needs no second row or record. Without its connection, a pin stays in a tombstone.
// A pin only routes: it has no part in a verdict. pipeline/pin_tracker.h has the rules, and journal/pins.md the
// reasons.
#pragma once

#include "switch/conntrack/table.h"

namespace epochwall::conntrack {

// The pinned one of `slots`, a key's entries, or kNoSlot. A kill during MovePin may leave two, of which the later
// change counts.
inline Slot FindPin(const Table& table, const SlotList& slots) {
  Slot pin = kNoSlot;
  for (const Slot slot : slots) {
    const Entry& entry = table.GetEntry(slot);
    if (entry.HasAny(Entry::kPinned) && (pin == kNoSlot || entry.version > table.GetEntry(pin).version)) pin = slot;
  }
  return pin;
}

// Makes `new_pin` the only pinned one of `slots`. kNoSlot unpins the key. In a replica, this frees a tombstone that
// loses the pin.
void MovePin(Table& table, Partition& partition, const SlotList& slots, Slot new_pin);

// These three are for a connection or a tombstone.
inline std::optional<Handshake> FindHandshake(const Table& table, Slot slot) {
  const Entry& entry = table.GetEntry(slot);
  if (!entry.IsTcp() || !entry.tcp.HasAny(TcpState::kHasHandshake)) return std::nullopt;
  return Handshake{table.GetProvenance(slot).syn_sequence, entry.tcp.syn_data_size,
                   entry.tcp.HasAny(TcpState::kSynObserved)};
}
// Without a new version.
void StoreHandshake(Table& table, Slot slot, const Handshake& handshake);
// A pin with another handshake counts as another pin.
void ChangeHandshake(Table& table, Partition& partition, Slot slot, const Handshake& handshake);

}  // namespace epochwall::conntrack
