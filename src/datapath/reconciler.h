// Merges what other switches say about a connection into the local entry.
//
// Two ends can disagree about who opened a connection: a UDP reply after a wipe looks like an open, and so do a
// simultaneous open, a stale file and a late duplicate. Both ends apply the same rule, so they converge:
//
//   one entry is guessed   the other wins: it saw the real open
//   both are guessed       the earlier wins: the later one is its reply
//   neither is guessed     the later wins: the tuple was reused, and the earlier one is left over
//
// Where a TCP handshake shows the order, births are raised to agree with it. See journal/orientation.md.
#pragma once

#include "conntrack/record.h"
#include "datapath/tracker.h"

namespace epochwall::datapath {

struct MergeResult {
  Slot slot = kNoSlot;  // An entry for the claim's two ports, in either orientation.
  Refusal refusal;      // If there is none.
};

class Reconciler {
 public:
  Reconciler(Context& context, PortTable& ports, Tracker& tracker)
      : context_(context), ports_(ports), tracker_(tracker) {}

  static bool IsSameConnection(const Entry& entry, const Claim& claim) {
    return entry.remote_port == claim.remote_port && ((entry.flags ^ claim.flags) & Entry::kInitiator) == 0;
  }

  // The other end has the same connection. `slot` is current.
  void Confirm(Slot slot, Entry& entry, const Claim& claim) {
    if (entry.HasAny(kUnconfirmed) || claim.birth > entry.birth) [[unlikely]]
      SetConfirmed(slot, entry, claim.birth);
    if (IsStampAdopted(claim.stamp, tracker_.GetEffectiveEpoch(entry))) AdoptStamp(slot, entry, claim);
  }
  // `slot` is current or kNoSlot. Creating an entry from an opening claim is admission, and may be refused.
  MergeResult Merge(LocalPort& port, const HashedKey& key, Slot slot, const Claim& claim);
  // A SYN-ACK shows its connection's orientation. Returns `slot` if that agrees, the entry that replaces it if the SYN
  // is pending, and otherwise kNoSlot: completing that handshake would hide a new connection in the old entry.
  Slot ResolveSynAck(LocalPort& port, const HashedKey& key, Slot slot, bool is_local_initiator);
  // The newer of the own verdict on the claimed connection and the claim's stamp.
  Judgement JudgeClaim(const LocalPort& port, const HashedKey& key, const Claim& claim) const;
  // Installs an entry from a backup or from its port's previous host, unless a better one is here.
  // `age_seconds` is how far that copy is behind the latest one.
  void Restore(const conntrack::Record& record, uint32_t age_seconds);

 private:
  static constexpr unsigned kUnconfirmed = Entry::kOpening | Entry::kGuessed | Entry::kRestored;

  void SetConfirmed(Slot slot, Entry& entry, uint64_t birth);
  void AdoptStamp(Slot slot, Entry& entry, const Claim& claim);
  bool IsBetterCopy(Slot slot, const Claim& claim, uint32_t age_seconds) const;
  bool RestoreBesideNewSyn(LocalPort& port, const HashedKey& key, Slot slot, const Claim& claim);
  MergeResult Create(LocalPort& port, const HashedKey& key, Slot old_slot, const Claim& claim);

  Context& context_;
  PortTable& ports_;
  Tracker& tracker_;
};

}  // namespace epochwall::datapath
