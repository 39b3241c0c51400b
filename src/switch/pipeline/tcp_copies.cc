#include "switch/pipeline/tcp_copies.h"

namespace epochwall::datapath {
namespace {

// Both ends decide alike.
bool WinsConflict(const Claim& claim, const Entry& entry, Epoch admission_epoch) {
  const bool are_ordered = GetOrderingEpoch(claim.origin, claim.admission_epoch) != 0 &&
                           GetOrderingEpoch(entry.origin, admission_epoch) != 0;
  const auto get_rank = [&](uint64_t position, Epoch epoch) {
    const bool is_inferred = conntrack::IsInferred(position);
    return std::tuple(are_ordered ? epoch : 0, !is_inferred, GetTieBreakEpoch(position, epoch, is_inferred));
  };
  const std::tuple claim_rank = get_rank(claim.origin, claim.admission_epoch);
  const std::tuple entry_rank = get_rank(entry.origin, admission_epoch);
  return claim_rank != entry_rank ? claim_rank > entry_rank : WinsTie(claim, entry);
}

}  // namespace

Slot TcpCopies::FindCopy(const HashedKey& key, const Claim& claim) const {
  const conntrack::Table& table = tracker_.table();
  for (const Slot slot : table.FindAll(key)) {
    const Entry& entry = tracker_.table().GetEntry(slot);
    if (!IsSameConnection(entry, claim)) continue;
    const bool is_established = entry.HasAny(Entry::kEstablished) && claim.Has(Entry::kEstablished);
    if (!entry.HasAll(Entry::kHasPosition) || !claim.Has(Entry::kHasPosition)) return slot;
    if (is_established && conntrack::IsEarlierPosition(claim.origin, entry.origin)) return slot;
    if (conntrack::IsSamePosition(entry.origin, claim.origin, entry.HasAny(Entry::kInitiator))) return slot;
  }
  return kNoSlot;
}

void TcpCopies::MergeCopy(Slot slot, const Claim& claim) {
  conntrack::Table& table = tracker_.table();
  Entry& entry = tracker_.table().GetEntry(slot);
  const bool is_established = entry.HasAny(Entry::kEstablished);
  const Entry before = entry;
  if (claim.Has(Entry::kHasPosition)) {
    const bool has_position = entry.HasAll(Entry::kHasPosition);
    // Even a copy from the handshake may have the direction that an entry made by a repeated SYN lacks.
    if (has_position && (claim.Has(Entry::kEstablished) || !conntrack::HasBothDirections(entry.origin))) {
      const bool is_superseded = !is_established && conntrack::HasBothDirections(claim.origin);
      entry.origin = is_superseded ? claim.origin : conntrack::MergePositions(entry.origin, claim.origin);
    } else if (claim.Has(Entry::kEstablished)) {
      entry.origin = claim.origin;
      entry.flags |= Entry::kHasPosition;
    }
  }
  // An entry that outlives its connection costs memory, but one that expires too early ends it.
  const bool may_be_stale = !IsProven(entry) || table.IsUnchecked(slot);
  const bool is_reopened = may_be_stale && conntrack::IsClosed(entry) && !conntrack::IsClosed({.flags = claim.flags});
  if (claim.Has(Entry::kEstablished) && (!is_established || is_reopened)) {
    // A record from an earlier epoch may be of the tuple's previous connection, and must not close this one.
    const bool is_earlier = claim.admission_epoch < table.GetProvenance(slot).admission_epoch;
    entry.flags =
        (entry.flags & ~Entry::kTcpState) | (claim.flags & (is_earlier ? Entry::kEstablished : Entry::kTcpState));
  }
  if (entry.HasAll(Entry::kHasPosition) && before.HasAll(Entry::kHasPosition)) {
    // The later epoch stands, since the entry may be an older connection's that the record has taken over.
    const Epoch known_epoch = GetOrderingEpoch(before.origin, table.GetProvenance(slot).admission_epoch);
    if (GetOrderingEpoch(claim.origin, claim.admission_epoch) > known_epoch) {
      table.GetProvenance(slot).admission_epoch = claim.admission_epoch;
      table.MarkChanged(slot);
    }
    entry.origin = (entry.origin & ~conntrack::kLacksEpoch) | (before.origin & claim.origin & conntrack::kLacksEpoch);
  }
  if (entry.flags != before.flags || entry.origin != before.origin) table.MarkChanged(slot);
}

bool TcpCopies::ChallengeRivals(LocalPort& port, const HashedKey& key, const Claim& claim) {
  if (!claim.Has(Entry::kHasPosition)) return true;
  const Epoch claim_epoch = GetOrderingEpoch(claim.origin, claim.admission_epoch);
  for (const Slot slot : tracker_.table().FindAll(key)) {
    Entry& entry = tracker_.table().GetEntry(slot);
    if (!entry.HasAll(Entry::kHasPosition) || entry.remote_port != claim.remote_port || IsSameConnection(entry, claim))
      continue;
    const bool is_conflict = conntrack::HasBothDirections(entry.origin) && conntrack::HasBothDirections(claim.origin) &&
                             conntrack::IsSamePosition(entry.origin, claim.origin, claim.Has(Entry::kInitiator));
    if (!is_conflict) {
      if (conntrack::IsInferred(entry.origin) || claim_epoch > GetOrderingEpoch(tracker_.table(), slot))
        entry.flags |= Entry::kUnproven;
    } else if (WinsConflict(claim, entry, tracker_.table().GetProvenance(slot).admission_epoch)) {
      tracker_.Erase(port, slot);
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace epochwall::datapath
