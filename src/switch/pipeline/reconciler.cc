#include "switch/pipeline/reconciler.h"

namespace epochwall::datapath {
namespace {

using conntrack::Sender;

// In a simultaneous open each end's SYN-ACK meets the entry of the other's own SYN.
bool IsSimultaneousOpen(const Entry& primary, const Claim& claim, const packet::IpPacket& segment) {
  return segment.IsSynAck() && primary.remote_port == claim.remote_port && !IsSameConnection(primary, claim) &&
         !primary.HasAny(Entry::kUnproven | Entry::kEstablished) &&
         conntrack::MatchesPosition(primary, Sender::kRemote, segment);
}

}  // namespace

bool WinsOrientation(const Claim& claim, const Entry& entry, Epoch admission_epoch) {
  const bool is_entry_guessed = entry.HasAny(Entry::kGuessed);
  const bool is_older_better = EPOCHWALL_IS_MUTANT("draft_older_wins");
  if (claim.Has(Entry::kGuessed) != is_entry_guessed && !is_older_better) return is_entry_guessed;
  const bool is_earlier_better = is_entry_guessed || is_older_better;
  // The end that has seen one guess makes the other only after it has lost that entry, perhaps while it lags in epochs.
  if (is_entry_guessed && claim.Has(Entry::kOpening) != entry.HasAny(Entry::kOpening))
    return entry.HasAny(Entry::kOpening);
  if (AreOrderedByEpoch(claim, entry, admission_epoch))
    return (claim.admission_epoch < admission_epoch) == is_earlier_better;
  if (claim.origin != entry.origin) return (claim.origin < entry.origin) == is_earlier_better;
  return WinsTie(claim, entry);
}

unsigned Reconciler::GetConfirmedFlags(const LocalPort& port, const Claim& claim) const {
  const bool keeps_guess = claim.Has(Entry::kGuessed) && MayLackEntries(context_, port);
  return keeps_guess ? kUnconfirmed & ~Entry::kGuessed : kUnconfirmed;
}

void Reconciler::SetConfirmed(const LocalPort& port, Slot slot, Entry& entry, const Claim& claim) {
  const unsigned cleared = entry.flags & GetConfirmedFlags(port, claim);
  const bool is_later = claim.origin > entry.origin && !entry.IsTcp();
  if ((cleared & ~Entry::kRestored) != 0 || is_later) tracker_.table().MarkChanged(slot);
  entry.flags &= ~cleared;
  if (is_later) entry.origin = claim.origin;
}

void Reconciler::AdoptStamp(Entry& entry, const Claim& claim) {
  ++context_.counters.adopted_stamps;
  tracker_.SetVerdict(entry, true, claim.stamp);
  entry.SetPeer(claim.sender);
}

Judgement Reconciler::JudgeClaim(const LocalPort& port, const HashedKey& key, const Claim& claim) const {
  const policy::Port* remote = context_.store.FindPort(claim.remote_port);
  return ApplyStamp(Judge(context_, port, key.key.ToTuple(), remote, claim.Has(Entry::kInitiator)), claim.stamp,
                    claim.sender);
}

MergeResult Reconciler::Merge(LocalPort& port, const Location& location, const Claim& claim) {
  const Slot slot = location.slot;
  if (slot == kNoSlot) return Create(port, location, claim);
  Entry& entry = tracker_.table().GetEntry(slot);
  if (IsSameConnection(entry, claim)) {
    Confirm(port, slot, entry, claim);
    if (entry.HasAny(Entry::kRebuilt) && !claim.Has(Entry::kRebuilt)) {
      entry.flags &= ~Entry::kRebuilt;
      tracker_.table().GetProvenance(slot).admission_epoch = claim.admission_epoch;
      tracker_.table().MarkChanged(slot);
    }
    return {slot};
  }
  if (entry.remote_port == claim.remote_port) {
    const Epoch admission_epoch = tracker_.table().GetProvenance(slot).admission_epoch;
    return WinsOrientation(claim, entry, admission_epoch) ? Create(port, location, claim) : MergeResult{slot};
  }
  // Another port has the remote address. It takes over the tuple only with an allowed and more recent connection.
  const bool is_more_recent =
      !entry.IsAllowed() || claim.stamp > tracker_.GetEffectiveEpoch(entry) || claim.origin > entry.origin;
  if (!is_more_recent || !JudgeClaim(port, location.key, claim).IsAllowed())
    return {kNoSlot, {DropReason::kNoConnection}};
  return Create(port, location, claim);
}

MergeResult Reconciler::MergeSegment(LocalPort& port, const HashedKey& key, Claim claim,
                                     const packet::IpPacket& segment) {
  conntrack::Table& table = tracker_.table();
  MergeResult result{tcp_.SelectForClaim(port, key, segment, claim), {DropReason::kNoConnection}};
  if (result.slot != kNoSlot) Confirm(port, result.slot, table.GetEntry(result.slot), claim);
  if (!conntrack::HasSequenceNumbers(segment)) return result;

  const Slot primary = tracker_.FindCurrent(port, key);
  const bool is_disputed = primary != kNoSlot && IsSimultaneousOpen(table.GetEntry(primary), claim, segment);
  if (is_disputed && !WinsTie(claim, table.GetEntry(primary))) return {kNoSlot, result.refusal};
  if (result.slot == kNoSlot && conntrack::HasAcknowledgement(segment)) {
    SetPosition(claim, conntrack::RebuildPosition(claim.origin, segment));
    result = Create(port, tcp_.Locate(key), claim);
    if (result.slot != kNoSlot && segment.IsSynAck() && table.GetEntry(result.slot).IsAllowed())
      tcp_.EraseRepeatedSyns(port, key, segment);
  }
  if (is_disputed && result.slot != kNoSlot) tcp_.EraseOthers(port, key, result.slot);
  return result;
}

MergeResult Reconciler::MergeTcpRecord(LocalPort& port, const HashedKey& key, const Claim& claim) {
  if (!copies_.ChallengeRivals(port, key, claim)) return {kNoSlot, {DropReason::kNoConnection}};
  Slot slot = copies_.FindCopy(key, claim);
  if (slot != kNoSlot) slot = tracker_.Revalidate(port, slot);
  if (slot == kNoSlot) return Create(port, tcp_.LocateCopy(key), claim);
  copies_.MergeCopy(slot, claim);
  Confirm(port, slot, tracker_.table().GetEntry(slot), claim);
  return {slot};
}

MergeResult Reconciler::Create(LocalPort& port, const Location& location, const Claim& claim) {
  const Judgement judgement = JudgeClaim(port, location.key, claim);
  const bool is_admission = claim.Has(Entry::kOpening);
  // A denied connection is rebuilt as blocked, so that its replies cannot pose as a new connection.
  const bool replaces_rival = location.slot != kNoSlot && !location.key.key.IsTcp();
  if (!judgement.IsAllowed() &&
      ((is_admission && !replaces_rival) || judgement.GetRefusal().reason != DropReason::kPolicyDenied)) {
    return {kNoSlot, judgement.GetRefusal()};
  }
  if (is_admission && !context_.CanAdmit(context_.time.now)) return {kNoSlot, {DropReason::kAdmissionClosed}};
  if (location.slot == kNoSlot) {
    if (const auto refusal = tracker_.CheckCapacity(port, is_admission)) return {kNoSlot, *refusal};
  }
  Claim confirmed = claim;
  confirmed.flags &= ~GetConfirmedFlags(port, claim);
  if (location.key.key.IsTcp()) {
    // The opener's epoch stays: the claim may be a late duplicate or an old copy, and must not outrank a later one.
    confirmed.flags |= Entry::kUnproven;
  } else if (is_admission && judgement.IsAllowed() && !claim.Has(Entry::kGuessed)) {
    confirmed.admission_epoch = judgement.epoch;
  }
  const Slot slot = tracker_.Install(port, location.key, location.slot, confirmed, judgement);
  if (slot != kNoSlot)
    ++(is_admission ? context_.counters.admitted_connections : context_.counters.rebuilt_connections);
  return {slot, {DropReason::kTableFull}};
}

}  // namespace epochwall::datapath
