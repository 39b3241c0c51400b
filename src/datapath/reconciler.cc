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

bool Reconciler::IsBetterCopy(Slot slot, const Claim& claim, uint32_t age_seconds) const {
  // Where the two copies are dated, the later one is right whatever the births say.
  if (age_seconds > 0) return false;
  const Entry& entry = tracker_.table().GetEntry(slot);
  // A file that was started after a wipe, with no backup in reach, has a low date although its entries are the latest.
  if (tracker_.IsStaleCopy(slot) && (!tracker_.table().IsUnchecked(slot) || claim.birth >= entry.birth)) return true;
  if (entry.remote_port == claim.remote_port && !IsSameConnection(entry, claim)) return WinsOrientation(claim, entry);
  if (claim.birth != entry.birth) return claim.birth > entry.birth;
  return claim.Has(Entry::kEstablished) && !entry.HasAny(Entry::kEstablished);
}

// A record is from before its port was bound in this process, so a SYN seen since is later, whatever the births say.
// The outcome is the same as if the record had arrived first. Returns false if the entry is not such a SYN's.
bool Reconciler::RestoreBesideNewSyn(LocalPort& port, const HashedKey& key, Slot slot, const Claim& claim) {
  conntrack::Table& table = tracker_.table();
  Entry& entry = table.GetEntry(slot);
  const Epoch admission_epoch = table.GetProvenance(slot).admission_epoch;
  const bool is_new =
      !table.IsUnchecked(slot) && !entry.HasAny(Entry::kRestored) && admission_epoch >= port.bound_epoch;
  if (!is_new || entry.GetProtocol() != IPPROTO_TCP || entry.remote_port != claim.remote_port ||
      IsSameConnection(entry, claim)) {
    return false;
  }
  const uint64_t birth = std::max<uint64_t>(entry.birth, claim.birth + 1);
  if (entry.HasAny(Entry::kSawSynAck)) {
    SetConfirmed(slot, entry, birth);
    return true;
  }
  if (entry.HasAny(Entry::kEstablished)) return false;
  const Claim reversal{entry.remote_port, static_cast<uint16_t>(entry.flags & Entry::kInitiator),    birth,
                       admission_epoch,   entry.IsAllowed() ? tracker_.GetEffectiveEpoch(entry) : 0, entry.GetPeer()};
  tracker_.SetPendingReversal(tracker_.Install(port, key, slot, claim, {}), reversal);
  return true;
}

void Reconciler::Restore(const conntrack::Record& record, uint32_t age_seconds) {
  if (age_seconds > conntrack::GetTimeoutSeconds({.kind = record.key.kind, .flags = record.flags})) return;
  LocalPort& port = ports_.FindOrCreate(record.key.port, tracker_.clock());
  const HashedKey key = tracker_.table().Hash(record.key);
  const auto flags = static_cast<uint16_t>((record.flags | Entry::kRestored) & ~Entry::kSawSynAck);
  const Claim claim{record.remote_port, flags, record.birth, record.admission_epoch};
  const Slot slot = tracker_.table().Find(key);
  if (slot == kNoSlot) {
    if (tracker_.CheckCapacity(port, false)) return;
    if (age_seconds > 0) tracker_.NoteStaleRestore();
  } else if (!tracker_.IsExpired(slot)) {
    if (RestoreBesideNewSyn(port, key, slot, claim) || !IsBetterCopy(slot, claim, age_seconds)) return;
  }
  if (tracker_.Install(port, key, slot, claim, {}) != kNoSlot) ++context_.counters.restored_connections;
}

}  // namespace epochwall::datapath
