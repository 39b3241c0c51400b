#include "switch/pipeline/restorer.h"

#include "switch/pipeline/reconciler.h"

namespace epochwall::datapath {

bool Restorer::IsBetterCopy(Slot slot, const Claim& claim, uint32_t age_seconds) const {
  const Entry& entry = tracker_.table().GetEntry(slot);
  const Epoch admission_epoch = tracker_.table().GetProvenance(slot).admission_epoch;
  const bool is_rival = entry.remote_port == claim.remote_port && !IsSameConnection(entry, claim);
  const bool has_guess = entry.HasAny(Entry::kGuessed) || claim.Has(Entry::kGuessed);
  // The copies' dates are better evidence than wall clocks, but worse than epochs.
  if (!is_rival || !(has_guess || AreOrderedByEpoch(claim, entry, admission_epoch))) {
    if (age_seconds > 0) return false;
    if (tracker_.IsStaleCopy(slot)) return true;
  }
  if (is_rival) return WinsOrientation(claim, entry, admission_epoch);
  // Either may have been opened by a later packet of the other's connection. The confirmed one knows more.
  const bool is_entry_confirmed = !entry.HasAny(Entry::kOpening | Entry::kGuessed);
  const bool is_claim_confirmed = !claim.Has(Entry::kOpening) && !claim.Has(Entry::kGuessed);
  if (IsSameConnection(entry, claim) && is_entry_confirmed != is_claim_confirmed) return is_claim_confirmed;
  if (claim.origin != entry.origin) return claim.origin > entry.origin;
  return claim.Has(Entry::kEstablished) && !entry.HasAny(Entry::kEstablished);
}

std::optional<Location> Restorer::LocateTcp(const conntrack::Record& record, const HashedKey& key, const Claim& claim) {
  const Slot slot = copies_.FindCopy(key, claim);
  if (slot == kNoSlot) {
    // An alternate that arrives first must leave the primary's key free.
    Location location = tcp_.LocateCopy(key);
    if (location.slot == kNoSlot) location.key.key.kind |= record.key.kind;
    return location;
  }
  if (tracker_.IsExpired(slot)) return Location{{tracker_.table().GetKey(slot), key.hash}, slot};
  copies_.MergeCopy(slot, claim);
  return std::nullopt;
}

void Restorer::Restore(const conntrack::Record& record, uint32_t age_seconds) {
  const auto flags =
      static_cast<uint16_t>(record.flags | Entry::kRestored | (record.key.IsTcp() ? Entry::kUnproven : 0));
  const Entry state{.kind = record.key.kind, .flags = flags, .origin = record.origin};
  if (!conntrack::IsLongLived(state) && age_seconds > conntrack::GetTimeoutSeconds(state)) return;
  LocalPort& port = ports_.FindOrCreate(record.key.port, tracker_.clock());
  ++port.install_count;
  const Claim claim{record.remote_port, flags, record.origin, record.admission_epoch};
  const conntrack::Table& table = tracker_.table();
  const HashedKey key = table.Hash(record.key.GetPrimary());
  if (state.IsTcp() && !copies_.ChallengeRivals(port, key, claim)) return;
  const std::optional<Location> location =
      state.IsTcp() ? LocateTcp(record, key, claim) : Location{key, table.Find(key)};
  if (!location) return;
  if (location->slot == kNoSlot) {
    if (tracker_.CheckCapacity(port, false)) return;
    if (age_seconds > 0) tracker_.NoteStaleRestore();
  } else if (!state.IsTcp() && !tracker_.IsExpired(location->slot) &&
             !IsBetterCopy(location->slot, claim, age_seconds)) {
    return;
  }
  if (tracker_.Install(port, location->key, location->slot, claim, {}) != kNoSlot) {
    ++context_.counters.restored_connections;
  }
}

}  // namespace epochwall::datapath
