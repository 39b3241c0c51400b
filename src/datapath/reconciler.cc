#include "datapath/reconciler.h"

namespace epochwall::datapath {
namespace {

bool WinsOrientation(const Claim& claim, const Entry& entry) {
  const bool is_entry_guessed = entry.HasAny(Entry::kGuessed);
  const bool is_older_better = EPOCHWALL_IS_MUTANT("draft_older_wins");
  if (claim.Has(Entry::kGuessed) != is_entry_guessed && !is_older_better) return is_entry_guessed;
  if (claim.birth != entry.birth) return (claim.birth < entry.birth) == (is_entry_guessed || is_older_better);
  // Both ends break the tie alike: the lower port number is the initiator.
  return entry.port != entry.remote_port && claim.Has(Entry::kInitiator) == (entry.port < entry.remote_port);
}

}  // namespace

void Reconciler::SetConfirmed(Slot slot, Entry& entry, uint64_t birth) {
  if (entry.HasAny(Entry::kOpening | Entry::kGuessed) || birth > entry.birth) tracker_.table().MarkChanged(slot);
  entry.flags &= ~kUnconfirmed;
  entry.birth = std::max<uint64_t>(entry.birth, birth);
}

void Reconciler::AdoptStamp(Slot slot, Entry& entry, const Claim& claim) {
  ++context_.counters.adopted_stamps;
  if (!entry.IsAllowed()) tracker_.table().GetProvenance(slot).deciding_rules = {};
  tracker_.SetVerdict(entry, true, claim.stamp);
  entry.SetPeer(claim.sender);
}

Judgement Reconciler::JudgeClaim(const LocalPort& port, const HashedKey& key, const Claim& claim) const {
  const policy::Port* remote = context_.store.FindPort(claim.remote_port);
  return ApplyStamp(Judge(context_, port, key.key.ToTuple(), remote, claim.Has(Entry::kInitiator)), claim.stamp,
                    claim.sender);
}

Slot Reconciler::ResolveSynAck(LocalPort& port, const HashedKey& key, Slot slot, bool is_local_initiator) {
  if (tracker_.table().GetEntry(slot).HasAny(Entry::kInitiator) == is_local_initiator) return slot;
  const Claim* pending = tracker_.FindPendingReversal(slot);
  if (pending == nullptr) return kNoSlot;
  const Claim claim = *pending;
  ++context_.counters.admitted_connections;
  return tracker_.Install(port, key, slot, claim, JudgeClaim(port, key, claim));
}

MergeResult Reconciler::Merge(LocalPort& port, const HashedKey& key, Slot slot, const Claim& claim) {
  if (slot == kNoSlot) return Create(port, key, slot, claim);
  Entry& entry = tracker_.table().GetEntry(slot);
  if (IsSameConnection(entry, claim)) {
    Confirm(slot, entry, claim);
    return {slot};
  }
  if (entry.remote_port == claim.remote_port) {
    return WinsOrientation(claim, entry) ? Create(port, key, slot, claim) : MergeResult{slot};
  }
  // Another port has the remote address. It takes over the tuple only with an allowed and more recent connection.
  const bool is_more_recent =
      !entry.IsAllowed() || claim.stamp > tracker_.GetEffectiveEpoch(entry) || claim.birth > entry.birth;
  if (!is_more_recent || !JudgeClaim(port, key, claim).IsAllowed()) return {kNoSlot, {DropReason::kNoConnection}};
  return Create(port, key, slot, claim);
}

MergeResult Reconciler::Create(LocalPort& port, const HashedKey& key, Slot old_slot, const Claim& claim) {
  const Judgement judgement = JudgeClaim(port, key, claim);
  const bool is_admission = claim.Has(Entry::kOpening);
  // A denied connection is rebuilt as blocked, so that its replies cannot pose as a new connection.
  if (!judgement.IsAllowed() && (is_admission || judgement.GetRefusal().reason != DropReason::kPolicyDenied)) {
    return {kNoSlot, judgement.GetRefusal()};
  }
  if (is_admission && !context_.CanAdmit(context_.time.now)) return {kNoSlot, {DropReason::kAdmissionClosed}};
  if (old_slot == kNoSlot) {
    if (const auto refusal = tracker_.CheckCapacity(port, is_admission)) return {kNoSlot, *refusal};
  }
  Claim confirmed = claim;
  confirmed.flags &= ~kUnconfirmed;
  const Slot slot = tracker_.Install(port, key, old_slot, confirmed, judgement);
  if (slot != kNoSlot)
    ++(is_admission ? context_.counters.admitted_connections : context_.counters.rebuilt_connections);
  return {slot, {DropReason::kTableFull}};
}

void Reconciler::Restore(const conntrack::Record& record, uint32_t age_seconds) {
  if (age_seconds > conntrack::GetTimeoutSeconds({.kind = record.key.kind, .flags = record.flags})) return;
  conntrack::Table& table = tracker_.table();
  LocalPort& port = ports_.FindOrCreate(record.key.port, tracker_.clock());
  const HashedKey key = table.Hash(record.key);
  const Claim claim{record.remote_port, static_cast<uint16_t>(record.flags | Entry::kRestored), record.birth,
                    record.admission_epoch};
  const Slot slot = table.Find(key);
  if (slot == kNoSlot) {
    if (tracker_.CheckCapacity(port, false)) return;
  } else if (!tracker_.IsExpired(slot)) {
    const Entry& entry = table.GetEntry(slot);
    const bool is_reversed = entry.remote_port == claim.remote_port && !IsSameConnection(entry, claim);
    const bool is_further_on =
        claim.birth == entry.birth && !is_reversed && (claim.flags & ~entry.flags & Entry::kEstablished) != 0;
    const bool is_fresher_copy =
        age_seconds == 0 && ((tracker_.IsStaleCopy(slot) && claim.birth == entry.birth) || is_further_on);
    if (!is_fresher_copy && !(is_reversed ? WinsOrientation(claim, entry) : claim.birth > entry.birth)) return;
  }
  if (tracker_.Install(port, key, slot, claim, {}) != kNoSlot) ++context_.counters.restored_connections;
}

}  // namespace epochwall::datapath
