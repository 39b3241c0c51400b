// Which TCP entries of a deferred holder are still valid.
//
// A handshake that does not wait for that holder may replace one of them. So it first leaves an *override* with every
// undeferred holder: the key's pin, with an admission epoch that is not below Listing::deferred_since. No TCP pin
// expires while a listing is deferred.
//
// A holder that was listed by that epoch, and has not been wiped since, is therefore a *witness*: it has every override
// up to its own deferral. A later table that has read one knows as much as the table that asked for the deferral.
//
// A busy port cannot keep a pin for each connection that has closed. One *listener override* then replaces those of all
// connections to one address and L4 port. It overrides each entry that was opened from there, and so any that they have
// reversed. An entry with their own orientation may return, which changes no verdict.
#pragma once

#include "protocol/policy/placement.h"
#include "switch/conntrack/record.h"

namespace epochwall::replica {

// Of a replica's TCP entries, for one reader.
enum class Validity : uint8_t {
  kValid,    // Unless they are overridden.
  kUnknown,  // Until a witness has been read.
  kVoid,
};

// The first epoch whose deferrals a holder has witnessed. A wipe sets `start_epoch`.
inline Epoch GetWitnessedSince(const policy::Listing& listing, Epoch start_epoch) {
  return std::max(listing.since, start_epoch + 1);
}

// Whether the holder of `listing` is a witness for `deferred`, unless it has been wiped.
inline bool MayBeWitness(const policy::Listing& listing, const policy::Listing& deferred) {
  return listing.since <= deferred.deferred_since &&
         (listing.deferred_by == 0 || listing.deferred_since > deferred.deferred_since);
}

// The key of the listener override for the local or the remote end of `key`. The other end is zero.
conntrack::Key MakeListenerKey(const conntrack::Key& key, bool is_local);
// The pin of that key if its admission epoch is at least `epoch`, and otherwise kNoSlot.
conntrack::Slot FindListenerOverride(const conntrack::Table& table, const conntrack::Partition& partition,
                                     const conntrack::Key& key, bool is_local, Epoch epoch);

// As MergeRecord, for a valid record from the holder of `deferred`. Skips it if it is overridden.
bool MergeDeferredRecord(conntrack::Table& table, conntrack::Partition& partition, const policy::Listing& deferred,
                         conntrack::Record record, uint32_t clock);

}  // namespace epochwall::replica
