#include "switch/pipeline/tracker.h"

namespace epochwall::datapath {
namespace {

// A running datapath is called every second, so a longer gap is a pause.
constexpr Duration kMaxClockStep = 2s;

conntrack::RulePair GetRules(const Judgement& judgement) {
  return {judgement.verdict.egress_rule, judgement.verdict.ingress_rule};
}

void CountEntry(LocalPort& port) {
  ++port.entry_count;
  ++port.install_count;
  ++port.tenant->entry_count;
}

// Adding a port does not raise last_change, so the lack of one must not be cached.
Epoch GetCacheableEpoch(const Judgement& judgement) {
  return judgement.verdict.reason == policy::VerdictReason::kPortMissing ? 0 : judgement.epoch;
}

}  // namespace

Tracker::Tracker(Context& context, PortTable& ports, conntrack::StateFile& file, uint32_t max_entries)
    : context_(context),
      file_(file),
      clock_(file.GetClock()),
      table_(file, max_entries, context.random(), [&](Entry& entry) {
        CountEntry(ports.FindOrCreate(entry.port, clock_));
        // Other entries are marked at their next packet, but the timeout of a handshake depends on it.
        if (entry.IsTcp() && !entry.HasAny(Entry::kEstablished)) entry.flags |= Entry::kUnproven;
      }) {}

void Tracker::AdvanceClock(Instant previous) {
  const Instant now = context_.time.now;
  if (context_.leases.GetDeliveryExpiry(context_.GetAppliedEpoch()) <= now) return;
  clock_fraction_ += std::clamp(now - previous, Duration::zero(), kMaxClockStep);
  if (clock_fraction_ < 1s) return;
  clock_ += clock_fraction_ / 1s;
  clock_fraction_ %= 1s;
  file_.SetClock(clock_);
}

uint32_t Tracker::GetIdleSeconds(Slot slot) const {
  return std::max(static_cast<int32_t>(clock_ - table_.GetEntry(slot).last_seen), 0);
}

bool Tracker::IsStaleCopy(Slot slot) const {
  if (table_.IsUnchecked(slot)) return is_state_file_stale_;
  return are_restored_entries_stale_ && table_.GetEntry(slot).GetVerdictEpoch() == 0;
}

void Tracker::AgeStaleCopies(PortTable& ports, uint32_t seconds, bool includes_restored) {
  is_state_file_stale_ = true;
  are_restored_entries_stale_ = includes_restored;
  for (Slot slot = 0; slot < table_.GetSlotLimit(); ++slot) {
    if (!table_.IsLive(slot) || !IsStaleCopy(slot)) continue;
    Entry& entry = table_.GetEntry(slot);
    // Its sequence position keeps it harmless, so it need not depend on the dates being right.
    if (conntrack::IsLongLived(entry)) continue;
    LocalPort& port = *ports.Find(entry.port);
    if (port.has_migrated_entries && !table_.IsUnchecked(slot)) continue;
    entry.last_seen -= seconds;
    if (IsExpired(slot)) Erase(port, slot);
  }
}

bool Tracker::IsExpired(Slot slot) const {
  const uint32_t idle_seconds = GetIdleSeconds(slot);
  return idle_seconds > conntrack::kMinTimeoutSeconds &&
         idle_seconds > conntrack::GetTimeoutSeconds(table_.GetEntry(slot));
}

bool Tracker::MayResume(const LocalPort& port, Slot slot) const {
  const Entry& entry = table_.GetEntry(slot);
  return entry.HasAny(Entry::kBlocked) && conntrack::IsLongLived(entry) && port.IsBound();
}

bool Tracker::IsRemotePortDeleted(Slot slot) const {
  return context_.store.FindPort(table_.GetEntry(slot).remote_port) == nullptr &&
         context_.GetAppliedEpoch() >= table_.GetProvenance(slot).admission_epoch;
}

std::optional<Judgement> Tracker::Reclassify(const LocalPort& port, Slot slot) const {
  const Entry& entry = table_.GetEntry(slot);
  const policy::Port* remote = context_.store.FindPort(entry.remote_port);
  if (remote == nullptr && IsRemotePortDeleted(slot)) return std::nullopt;
  const packet::Tuple tuple = table_.GetKey(slot).ToTuple();
  const Judgement judgement = Judge(context_, port, tuple, remote, entry.HasAny(Entry::kInitiator));
  if (judgement.IsAllowed() || remote == nullptr) return judgement;
  // A blocked entry must not stand in the way of the address's new owner.
  const bool has_new_owner = !remote->OwnsAddress(tuple.destination) &&
                             context_.GetAppliedEpoch() >= table_.GetProvenance(slot).admission_epoch &&
                             port.policy->tenant->FindPortByAddress(port.policy->network, tuple.destination) != nullptr;
  return has_new_owner ? std::nullopt : std::optional(judgement);
}

std::optional<Judgement> Tracker::Evaluate(const LocalPort& port, Slot slot) const {
  const bool is_expired = IsExpired(slot);
  if (is_expired && !MayResume(port, slot)) return std::nullopt;
  const Entry& entry = table_.GetEntry(slot);
  const std::optional<Judgement> judgement = Reclassify(port, slot);
  if (IsStale(port, slot) || !entry.IsAllowed()) {
    return is_expired && judgement && !judgement->IsAllowed() ? std::nullopt : judgement;
  }
  // The entry may have adopted a stamp from an epoch whose rules this switch does not have yet.
  const bool has_rules = judgement && judgement->IsAllowed();
  return Judgement{has_rules ? judgement->verdict : policy::Verdict{policy::VerdictReason::kAllowed},
                   GetEffectiveEpoch(entry), entry.GetPeer()};
}

void Tracker::MarkRestored(Slot slot) {
  if (table_.IsUnchecked(slot)) table_.SetChecked(slot);
  Entry& entry = table_.GetEntry(slot);
  entry.flags |= entry.IsTcp() ? Entry::kRestored | Entry::kUnproven : unsigned{Entry::kRestored};
  entry.SetVerdict(false, 0);
}

[[gnu::flatten]] Slot Tracker::Revalidate(LocalPort& port, Slot slot) {
  const bool is_expired = IsExpired(slot);
  const auto end_entry = [&] {
    if (is_expired) ++context_.counters.expired_connections;
    Erase(port, slot);
    return kNoSlot;
  };
  if (is_expired && !MayResume(port, slot)) return end_entry();
  Entry& entry = table_.GetEntry(slot);
  // An entry from the port's earlier stay on this host has missed packets, like one from a file.
  if (table_.IsUnchecked(slot) || (entry.GetVerdictEpoch() < port.bound_epoch && IsStale(port, slot)))
    MarkRestored(slot);
  const bool had_verdict = entry.GetVerdictEpoch() != 0;
  if (!IsStale(port, slot) || (EPOCHWALL_IS_MUTANT("mutant_no_revalidation") && had_verdict)) {
    return is_expired ? end_entry() : slot;
  }

  ++context_.counters.revalidations;
  const std::optional<Judgement> judgement = Reclassify(port, slot);
  if (!judgement || (is_expired && !judgement->IsAllowed())) return end_entry();
  const bool is_allowed = judgement->IsAllowed() && !(EPOCHWALL_IS_MUTANT("mutant_drop_on_change") && had_verdict);
  const Epoch epoch = GetCacheableEpoch(*judgement);
  SetVerdict(entry, is_allowed, epoch);
  if (epoch != 0) entry.SetPeer(judgement->peer);
  return slot;
}

void Tracker::SetVerdict(Entry& entry, bool is_allowed, Epoch epoch) const {
  entry.SetVerdict(is_allowed, epoch);
  if (is_allowed != entry.HasAny(Entry::kBlocked)) return;
  entry.last_seen = clock_;
  entry.flags ^= Entry::kBlocked;
}

std::optional<Refusal> Tracker::CheckCapacity(const LocalPort& port, bool is_new_connection) const {
  const Tenant& tenant = *port.tenant;
  if (tenant.entry_count >= tenant.quota * (is_new_connection ? 1 : 2)) return Refusal{DropReason::kQuotaExceeded};
  // Quotas may add up to more than the table. Its last eighth is for tenants that hold little of it.
  const size_t max_entries = table_.max_entries();
  if (is_new_connection && table_.size() >= max_entries - max_entries / 8 && tenant.entry_count >= max_entries / 32) {
    return Refusal{DropReason::kTableFull};
  }
  return std::nullopt;
}

Slot Tracker::Install(LocalPort& port, const HashedKey& key, Slot old_slot, const Claim& claim,
                      const Judgement& judgement) {
  if (old_slot != kNoSlot) {
    if (table_.GetEntry(old_slot).HasAny(Entry::kInitiator) != claim.Has(Entry::kInitiator)) {
      ++context_.counters.orientation_changes;
    }
    Erase(port, old_slot);
  }
  Entry entry{.flags = claim.flags, .remote_port = claim.remote_port, .origin = claim.origin, .last_seen = clock_};
  if (judgement.epoch != 0) SetVerdict(entry, judgement.IsAllowed(), GetCacheableEpoch(judgement));
  entry.SetPeer(judgement.peer);
  const conntrack::RulePair rules = GetRules(judgement);
  const Slot slot =
      table_.Insert(key, entry, {claim.admission_epoch, judgement.IsAllowed() ? rules : conntrack::RulePair{}});
  if (slot != kNoSlot) CountEntry(port);
  return slot;
}

void Tracker::Erase(LocalPort& port, Slot slot) {
  table_.Erase(slot);
  --port.entry_count;
  --port.tenant->entry_count;
}

}  // namespace epochwall::datapath
