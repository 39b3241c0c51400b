// Merges what the other end says about a connection into the local entry.
//
// Two ends can disagree about who opened a connection: a UDP reply after a wipe looks like an open, and so do a
// simultaneous open, a stale file and a late duplicate. Both ends apply the same rule, so they converge:
//
//   one entry is guessed   the other wins: it saw the real open
//   both are guessed       the earlier wins: the later one is its reply
//   neither is guessed     the later wins: the tuple was reused, and the earlier one is left over
//
// Admission epochs give the order, and the openers' wall clocks only where those are equal or unknown.
// TCP needs no clock, since sequence numbers tell its connections apart (tcp_entries.h). See journal/orientation.md.
#pragma once

#include "switch/pipeline/tcp_copies.h"

namespace epochwall::datapath {

struct MergeResult {
  Slot slot = kNoSlot;  // An entry for the claim's two ports, in either orientation.
  Refusal refusal;      // If there is none.
};

// A rebuilt connection may be older than its epoch, but not younger.
inline bool AreOrderedByEpoch(const Claim& claim, const Entry& entry, Epoch admission_epoch) {
  if (claim.admission_epoch == admission_epoch) return false;
  return claim.admission_epoch > admission_epoch ? !claim.Has(Entry::kRebuilt) : !entry.HasAny(Entry::kRebuilt);
}

// For a claim about the same two ports in the opposite orientation. `admission_epoch` is the entry's.
bool WinsOrientation(const Claim& claim, const Entry& entry, Epoch admission_epoch);

class Reconciler {
 public:
  Reconciler(Context& context, Tracker& tracker, TcpEntries& tcp) : context_(context), tracker_(tracker), tcp_(tcp) {}

  // The other end has the same connection. `slot` is current.
  void Confirm(const LocalPort& port, Slot slot, Entry& entry, const Claim& claim) {
    if (entry.HasAny(kUnconfirmed) || (claim.origin > entry.origin && !entry.IsTcp())) [[unlikely]]
      SetConfirmed(port, slot, entry, claim);
    if (IsStampAdopted(claim.stamp, tracker_.GetEffectiveEpoch(entry))) AdoptStamp(entry, claim);
  }
  // Not for TCP. `location.slot` is current or kNoSlot.
  MergeResult Merge(LocalPort& port, const Location& location, const Claim& claim);
  // For a TCP segment from the tunnel that is not a SYN.
  MergeResult MergeSegment(LocalPort& port, const HashedKey& key, Claim claim, const packet::IpPacket& segment);
  // For the other end's record of a TCP connection.
  MergeResult MergeTcpRecord(LocalPort& port, const HashedKey& key, const Claim& claim);
  // Creating an entry from an opening claim is admission, and may be refused.
  MergeResult Create(LocalPort& port, const Location& location, const Claim& claim);
  // The newer of the own verdict on the claimed connection and the claim's stamp.
  Judgement JudgeClaim(const LocalPort& port, const HashedKey& key, const Claim& claim) const;

 private:
  static constexpr unsigned kUnconfirmed = Entry::kOpening | Entry::kGuessed | Entry::kRestored;

  // The flags that the claim's agreement settles.
  unsigned GetConfirmedFlags(const LocalPort& port, const Claim& claim) const;
  void SetConfirmed(const LocalPort& port, Slot slot, Entry& entry, const Claim& claim);
  void AdoptStamp(Entry& entry, const Claim& claim);

  Context& context_;
  Tracker& tracker_;
  TcpEntries& tcp_;
  TcpCopies copies_{tracker_};
};

}  // namespace epochwall::datapath
