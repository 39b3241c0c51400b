#include "switch/pipeline/tracker.h"

namespace epochwall::datapath {
namespace {

using conntrack::Sender;
using policy::VerdictReason;

// A packet may reach its VM as long after it was recorded as a lease lasts.
constexpr uint32_t kMaxDeliveryDelaySeconds = 2;
// More entries than a shard creates between two calls of Table::PublishUsage.
constexpr size_t kMaxUnpublishedEntryCount = 1024;
// A tenant below this fraction of the table may use the reserve.
constexpr size_t kSmallTenantDivisor = 32;

// Besides one for each entry that has just ended.
size_t GetTombstoneAllowance(size_t entry_limit) { return entry_limit / 4; }

// The rules that admitted the connection have counted it already.
[[gnu::noinline]] void CountChangedVerdict(TenantShard& shard, policy::Verdict verdict,
                                           conntrack::Provenance provenance) {
  if (verdict.egress_rule == RuleId{provenance.egress_rule}) verdict.egress_rule = {};
  if (verdict.ingress_rule == RuleId{provenance.ingress_rule}) verdict.ingress_rule = {};
  shard.CountRuleHits(verdict);
}

}  // namespace

bool HasLongerPrefixOwner(const Context& context, const LocalPort& port, const Entry& entry, const IpAddress& address) {
  if (entry.IsTcp() || !entry.IsInitiator() || entry.GetVerdictEpoch() > context.GetAppliedEpoch()) return false;
  const policy::Port* remote = context.store.FindPort(entry.remote_port);
  if (remote == nullptr) return false;
  const int length = policy::GetMatchLength(*remote, address);
  if (length == GetBitCount(address.family)) [[likely]]
    return false;
  const policy::Port* owner = port.policy->tenant->FindPortByAddress(port.network, address);
  return owner != nullptr && !owner->disabled && owner->host_number != HostNumber{} &&
         policy::GetMatchLength(*owner, address) > length;
}

bool Tracker::IsExpired(const LocalPort& port, Slot slot) const {
  return GetIdleSeconds(slot) > conntrack::kMinTimeoutSeconds &&
         GetIdleSeconds(port, slot) > conntrack::GetTimeoutSeconds(table_.GetEntry(slot)) + kMaxDeliveryDelaySeconds;
}

Instant Tracker::GetEarliestExpiry(Slot slot) const {
  return context_.now + std::chrono::seconds(conntrack::GetTimeoutSeconds(table_.GetEntry(slot))) -
         std::chrono::seconds(GetIdleSeconds(slot));
}

bool Tracker::MayResume(Slot slot) const {
  const Entry& entry = table_.GetEntry(slot);
  return entry.HasAny(Entry::kBlocked) && conntrack::IsLongLived(entry);
}

// The remote port is deleted, and not merely too new for this switch; or the entry is a note of an earlier binding.
bool Tracker::IsObsolete(const LocalPort& port, Slot slot, const policy::Port* remote) const {
  if (remote == nullptr && context_.GetAppliedEpoch() >= table_.GetProvenance(slot).admission_epoch) return true;
  return table_.GetEntry(slot).GetType() != EntryType::kConnection &&
         table_.GetProvenance(slot).admission_epoch < port.binding;
}

bool Tracker::NeedsSweep(const LocalPort& port, Slot slot) const {
  const TenantClassifier& classifier = port.tenant_shard->classifier;
  if (MayResume(slot) && (classifier.IsThrottled(context_.now) || classifier.IsRevalidationThrottled(context_.now)))
    return false;  // It needs a verdict.
  if (IsExpired(port, slot)) return true;
  return IsStale(port, slot) &&
         (MayResume(slot) || IsObsolete(port, slot, context_.store.FindPort(table_.GetEntry(slot).remote_port)));
}

std::optional<VersionedVerdict> Tracker::Reclassify(const LocalPort& port, Slot slot, VerdictUse use) const {
  const Entry& entry = table_.GetEntry(slot);
  const bool is_expired = IsExpired(port, slot);
  const policy::Port* remote = context_.store.FindPort(entry.remote_port);
  if ((is_expired && !MayResume(slot)) || IsObsolete(port, slot, remote)) return std::nullopt;
  const VersionedVerdict verdict =
      Classify(context_, port, table_.GetKey(slot).ToTuple(), remote, entry.IsInitiator(), use);
  return is_expired && !verdict.IsAllowed() ? std::nullopt : std::optional(verdict);
}

std::optional<VersionedVerdict> Tracker::Evaluate(const LocalPort& port, Slot slot) const {
  std::optional<VersionedVerdict> verdict = Reclassify(port, slot, VerdictUse::kQuery);
  if (!verdict || IsStale(port, slot)) return verdict;
  // The entry may have adopted a stamp from an epoch whose rules this switch does not have yet.
  VersionedVerdict cached = GetVerdict(slot);
  if (cached.IsAllowed() == verdict->IsAllowed()) cached.verdict = verdict->verdict;
  return cached;
}

[[gnu::flatten]] bool Tracker::Revalidate(LocalPort& port, Slot slot) {
  if (Entry& entry = table_.GetEntry(slot); entry.GetVerdictEpoch() < port.binding)
    conntrack::ResetProtocolState(entry);
  const bool is_expired = IsExpired(port, slot);
  if (!is_expired && !IsStale(port, slot)) return true;
  if (const std::optional<VersionedVerdict> verdict = Reclassify(port, slot, VerdictUse::kRevalidation)) {
    ++context_.counters.revalidations;
    if (Entry& entry = table_.GetEntry(slot);
        !entry.IsTcp() && HasLongerPrefixOwner(context_, port, entry, table_.GetKey(slot).ToTuple().destination)) {
      entry.flags |= Entry::kSharesKey;
    }
    if (const Entry& entry = table_.GetEntry(slot);
        verdict->IsAllowed() == entry.HasAny(Entry::kBlocked) && entry.IsInitiator()) [[unlikely]] {
      CountChangedVerdict(*port.tenant_shard, verdict->verdict, table_.GetProvenance(slot));
    }
    SetVerdict(table_.GetEntry(slot), *verdict);
    return true;
  }
  if (is_expired) ++context_.counters.expired_connections;
  table_.Delete(*port.partition, slot);
  return false;
}

std::optional<Refusal> Tracker::FindAll(LocalPort& port, const HashedKey& key, conntrack::SlotList& slots) {
  for (const Slot slot : table_.FindAll(*port.partition, key)) {
    const EntryType type = table_.GetEntry(slot).GetType();
    if (type != EntryType::kTombstone && IsRevalidationThrottled(port, slot)) {
      Refusal refusal = kClassifierWait;
      refusal.may_be_denied = table_.GetEntry(slot).HasAny(Entry::kBlocked);
      return refusal;
    }
    // A connection that ends stays as its tombstone.
    if (type == EntryType::kTombstone || IsCurrent(port, slot) || Revalidate(port, slot) ||
        type == EntryType::kConnection) {
      slots.push_back(slot);
    }
  }
  return std::nullopt;
}

VersionedVerdict Tracker::GetVerdict(Slot slot) const {
  const Entry& entry = table_.GetEntry(slot);
  return {{entry.IsAllowed() ? VerdictReason::kAllowed : VerdictReason::kNoIngressRule},
          GetEffectiveEpoch(entry),
          entry.GetVerdictEpoch() != 0 ? entry.GetRemoteBinding() : 0,
          entry.GetPeer()};
}

VersionedVerdict Tracker::FindVerdict(const LocalPort& port, const HashedKey& key, const FlowSlots& flow,
                                      PortId remote_port, bool is_initiator, bool needs_rules, VerdictUse use) const {
  VersionedVerdict newest;
  for (const Slot slot :
       {flow[EntryType::kConnection], flow[is_initiator ? EntryType::kSentSyn : EntryType::kReceivedSyn]}) {
    if (slot == kNoSlot || table_.GetEntry(slot).IsInitiator() != is_initiator) continue;
    if (const VersionedVerdict verdict = GetVerdict(slot); verdict.epoch > newest.epoch) newest = verdict;
  }
  if (newest.epoch > context_.GetAppliedEpoch() || (!needs_rules && newest.epoch != 0 && newest.IsAllowed()))
    return newest;
  return Classify(context_, port, key.key.ToTuple(), context_.store.FindPort(remote_port), is_initiator, use);
}

void Tracker::AdoptVerdict(const FlowSlots& flow, bool is_initiator, const VersionedVerdict& verdict) {
  for (const Slot slot : flow.slots) {
    if (slot == kNoSlot) continue;
    Entry& entry = table_.GetEntry(slot);
    if (entry.IsInitiator() != is_initiator || verdict.epoch <= GetEffectiveEpoch(entry)) continue;
    SetVerdict(entry, verdict);
  }
}

void Tracker::SetVerdict(Entry& entry, const VersionedVerdict& verdict) const {
  entry.verdict = 0;
  conntrack::OrderStores();
  entry.flags = (entry.flags & ~Entry::kAdopted) | (verdict.epoch > context_.GetAppliedEpoch() ? Entry::kAdopted : 0);
  entry.SetRemoteBinding(verdict.remote_binding, verdict.epoch);
  entry.peer_address = verdict.peer.address;
  entry.peer_l4_port = verdict.peer.port;
  if (verdict.IsAllowed() == entry.HasAny(Entry::kBlocked)) {
    entry.last_seen = clock_;
    entry.flags ^= Entry::kBlocked;
  }
  conntrack::OrderStores();
  // Adding a port does not raise last_change, so the lack of one must not be cached.
  if (verdict.verdict.reason != VerdictReason::kPortMissing) entry.SetVerdict(verdict.IsAllowed(), verdict.epoch);
}

void Tracker::RecordRefusedPacket(Slot slot, const IpPacket& packet) {
  if (slot == kNoSlot || packet.is_icmp_error) return;
  Entry& entry = table_.GetEntry(slot);
  if (!entry.IsTcp() && entry.HasAny(Entry::kBlocked)) entry.last_seen = clock_;
}

void Tracker::RecordBlockedDatagram(LocalPort& port, Slot slot, bool is_initiator) {
  if (slot == kNoSlot || table_.GetEntry(slot).IsInitiator() != is_initiator) return;
  table_.GetEntry(slot).last_seen = clock_;
  // Only a revalidation gives the entry the timeout of a blocked one.
  if (!IsRevalidationThrottled(port, slot)) Revalidate(port, slot);
}

void Tracker::ExtendTimeouts(const conntrack::Partition& partition, const IpPacket& packet) {
  if (packet.is_icmp_error || packet.fragment == packet::FragmentKind::kLater) return;
  for (const Slot slot : table_.FindAll(partition, table_.Hash(partition, conntrack::Key::FromTuple(packet.tuple)))) {
    Entry& entry = table_.GetEntry(slot);
    if (entry.GetType() != EntryType::kConnection) continue;
    entry.last_seen = clock_;
    if (!entry.IsTcp()) conntrack::TrackDatagram(entry, Sender::kLocal);
  }
}

std::optional<Refusal> Tracker::CheckAdmission() const {
  if (context_.CanAdmit(context_.now)) return std::nullopt;
  // Leases do not survive a restart, and the first may take a relay failover.
  return Refusal{.reason = DropReason::kAdmissionClosed, .timeout = AwaitsFirstLease() ? kMaxWait : Duration()};
}

std::optional<Refusal> Tracker::CheckCapacity(const LocalPort& port) const {
  const auto check = [&](size_t margin) -> std::optional<Refusal> {
    const auto is_exhausted = [&](conntrack::Usage usage, size_t limit) {
      return usage.entry_count + margin >= limit ||
             usage.entry_count + usage.tombstone_count + margin >= 2 * limit + GetTombstoneAllowance(limit);
    };
    const conntrack::Usage usage = port.tenant->usage.Load();
    if (is_exhausted(usage, port.tenant->quota)) return Refusal{DropReason::kQuotaExceeded};
    // Quotas may add up to more than the table.
    const bool may_use_reserve = !is_exhausted(usage, max_entries_ / kSmallTenantDivisor);
    if (is_exhausted(table_.GetUsage(), max_entries_ + (may_use_reserve ? GetReserveSize(max_entries_) : 0))) {
      return Refusal{DropReason::kTableFull};
    }
    return std::nullopt;
  };
  if (!check(kMaxUnpublishedEntryCount * table_.shard_count())) return std::nullopt;
  table_.PublishUsage(port.partition->shard_index);
  return check(0);
}

bool Tracker::IsCausedByTombstones(const LocalPort& port, const Refusal& refusal) const {
  return refusal.reason == DropReason::kQuotaExceeded ? port.tenant->usage.Load().entry_count < port.tenant->quota
                                                      : table_.GetUsage().entry_count < max_entries_;
}

std::optional<Refusal> Tracker::AwaitCapacity(const LocalPort& port) {
  std::optional<Refusal> refusal = CheckCapacity(port);
  if (refusal && (port.tenant->unswept_port_count > 0 || IsCausedByTombstones(port, *refusal))) {
    awaits_sweep_ = true;
    refusal->timeout = kMaxWait;
    refusal->may_be_denied = true;
  }
  return refusal;
}

bool Tracker::HasExcessTombstones(const LocalPort& port) const {
  if (port.partition->usage.tombstone_count == 0) return false;
  const size_t tenant_limit = std::min<size_t>(port.tenant->quota, max_entries_ / kSmallTenantDivisor);
  return port.tenant->usage.Load().tombstone_count > GetTombstoneAllowance(tenant_limit) ||
         table_.GetUsage().tombstone_count > GetTombstoneAllowance(max_entries_);
}

std::optional<Refusal> Tracker::Insert(LocalPort& port, const HashedKey& key, FlowSlots& flow, EntryType type,
                                       const NewEntry& entry) {
  Entry row{.flags = static_cast<uint16_t>(entry.flags),
            .last_seen = clock_,
            .remote_port = entry.remote_port,
            .sequence_or_id = entry.sequence_or_id};
  row.SetType(type);
  SetVerdict(row, entry.verdict);
  const policy::Verdict& rules = entry.verdict.verdict;
  flow[type] = table_.Insert(*port.partition, key, row,
                             {entry.verdict.epoch, ToNumber(rules.egress_rule), ToNumber(rules.ingress_rule)});
  return flow[type] == kNoSlot ? std::optional(Refusal{DropReason::kTableFull}) : std::nullopt;
}

std::optional<Refusal> Tracker::CreateConnection(LocalPort& port, const HashedKey& key, FlowSlots& flow,
                                                 const NewEntry& entry, Slot* answered_note) {
  if (auto refusal = CheckAdmission()) return refusal;
  if (!port.replicas->AwaitRestore(key.key)) return kRestoreWait;
  // A TCP connection replaces its note, which was counted.
  if (auto refusal = key.key.IsTcp() ? std::nullopt : AwaitCapacity(port)) return refusal;
  Slot& tombstone = flow[EntryType::kTombstone];
  if (flow[EntryType::kConnection] != kNoSlot) {
    tombstone = std::exchange(flow[EntryType::kConnection], kNoSlot);
    table_.Delete(*port.partition, tombstone);
  }
  if (tombstone != kNoSlot && ((table_.GetEntry(tombstone).flags ^ entry.flags) & Entry::kInitiator) != 0) {
    if (!port.replicas->AwaitDeletion(tombstone)) return kHolderWait;
    ++context_.counters.orientation_changes;
  }
  if (tombstone == kNoSlot && answered_note != nullptr) {
    table_.ReplaceNoteWithTombstone(*port.partition, std::exchange(*answered_note, kNoSlot));
  }
  tombstone = kNoSlot;
  if (auto refusal = Insert(port, key, flow, EntryType::kConnection, entry)) return refusal;
  ++context_.counters.admitted_connections;
  SelectOwner(port, key, flow[EntryType::kConnection]);
  // The first packet for this end will wait for the push, which can overlap with the other end's.
  if (entry.verdict.peer == context_.address) port.replicas->Flush();
  return std::nullopt;
}

std::optional<Refusal> Tracker::NoteSyn(LocalPort& port, const HashedKey& key, FlowSlots& flow, NewEntry note,
                                        const IpPacket& syn) {
  const EntryType type = (note.flags & Entry::kInitiator) != 0 ? EntryType::kSentSyn : EntryType::kReceivedSyn;
  if (auto refusal = CheckAdmission()) return refusal;
  if (flow[EntryType::kConnection] == kNoSlot && !port.replicas->AwaitRestore(key.key)) return kRestoreWait;
  if (auto refusal = flow[type] == kNoSlot ? AwaitCapacity(port) : std::nullopt) return refusal;
  if (syn.fragment == packet::FragmentKind::kLater) return std::nullopt;
  // The local VM's SYN may be in flight still, and cross a SYN with another number too.
  if (flow[type] != kNoSlot) note.flags |= table_.GetEntry(flow[type]).flags & Entry::kSimultaneousOpen;
  DeleteNote(port, flow, type);
  if (auto refusal = Insert(port, key, flow, type, note)) return refusal;
  table_.GetEntry(flow[type]).version = syn.has_more_fragments ? UINT16_MAX : syn.GetPayloadSize();
  // After SYNs have crossed, plain ACKs can establish a new connection.
  if (flow[EntryType::kConnection] != kNoSlot && flow[EntryType::kSentSyn] != kNoSlot &&
      flow[EntryType::kReceivedSyn] != kNoSlot) {
    conntrack::ResetProtocolState(table_.GetEntry(flow[EntryType::kConnection]));
  }
  return std::nullopt;
}

void Tracker::MarkSimultaneousOpen(const FlowSlots& flow) {
  if (flow[EntryType::kReceivedSyn] != kNoSlot && flow[EntryType::kSentSyn] != kNoSlot) {
    table_.GetEntry(flow[EntryType::kReceivedSyn]).flags |= Entry::kSimultaneousOpen;
  }
}

std::optional<Refusal> Tracker::CompleteHandshake(LocalPort& port, const HashedKey& key, FlowSlots& flow, Sender sender,
                                                  const IpPacket& syn_ack) {
  const bool is_initiator = sender == Sender::kRemote;
  Slot& note = flow[is_initiator ? EntryType::kSentSyn : EntryType::kReceivedSyn];
  const conntrack::Provenance provenance = table_.GetProvenance(note);
  const Slot& slot = flow[EntryType::kConnection];
  const Slot& received_syn = flow[EntryType::kReceivedSyn];
  MarkSimultaneousOpen(flow);
  // A SYN-ACK that overtook the other VM's SYN has replaced the note of the local one with an entry.
  if (!is_initiator && slot != kNoSlot && conntrack::RepeatsOpeningSyn(table_.GetEntry(slot), syn_ack))
    table_.GetEntry(note).flags |= Entry::kSimultaneousOpen;
  // Before any wait, so that an answer to the VM's earlier SYN cannot undo a reversal.
  if (!is_initiator) DeleteNote(port, flow, EntryType::kSentSyn);
  if (slot == kNoSlot || table_.GetEntry(slot).IsInitiator() != is_initiator) {
    const bool keeps_note = !is_initiator && table_.GetEntry(note).HasAny(Entry::kSimultaneousOpen);
    const unsigned flags = Entry::kConfirmed | (is_initiator ? Entry::kInitiator : 0);
    if (auto refusal =
            CreateConnection(port, key, flow, {table_.GetEntry(note).remote_port, flags, 0, GetVerdict(note)},
                             keeps_note ? nullptr : &note)) {
      return refusal;
    }
  } else if (table_.GetEntry(slot).HasAny(conntrack::kCloseFlags)) {
    table_.MarkChanged(*port.partition, slot);
    ++context_.counters.admitted_connections;
  } else if (!is_initiator && table_.GetEntry(slot).sequence_or_id != syn_ack.tcp_acknowledgement) {
    table_.MarkChanged(*port.partition, slot);  // A restored entry matches a repeated SYN-ACK by this number.
  }
  SelectOwner(port, key, slot);
  table_.GetProvenance(slot) = provenance;
  conntrack::TrackHandshake(table_.GetEntry(slot), sender, syn_ack);
  if (received_syn != kNoSlot && table_.GetEntry(received_syn).HasAny(Entry::kSimultaneousOpen)) {
    table_.GetEntry(slot).flags |= Entry::kEstablished;  // The VMs need no further segment.
  } else {
    DeleteNote(port, flow, EntryType::kReceivedSyn);
  }
  DeleteNote(port, flow, EntryType::kSentSyn);
  return std::nullopt;
}

void Tracker::DeleteNote(LocalPort& port, FlowSlots& flow, EntryType type) {
  if (flow[type] != kNoSlot) table_.Delete(*port.partition, std::exchange(flow[type], kNoSlot));
}

void Tracker::SelectOwner(LocalPort& port, const HashedKey& key, Slot slot) {
  const Entry& selected = table_.GetEntry(slot);
  if (!selected.HasAny(Entry::kSharesKey) && !selected.HasMark(Entry::kPreviousOwner)) [[likely]]
    return;
  for (const Slot each : table_.FindAll(*port.partition, key)) {
    Entry& entry = table_.GetEntry(each);
    const bool is_other_owner = entry.remote_port != selected.remote_port;
    const bool is_newly_abandoned = is_other_owner && entry.IsTcp() && !entry.IsAbandoned();
    if (entry.GetType() == EntryType::kConnection &&
        (entry.HasMark(Entry::kPreviousOwner) != is_other_owner || is_newly_abandoned)) {
      table_.MarkChanged(*port.partition, each);
      entry.SetMark(Entry::kPreviousOwner, is_other_owner);
      if (is_newly_abandoned) {
        entry.flags &= ~Entry::kRemoteSequenceVerified;
        entry.sequence_or_id = 0;
      }
      if (is_other_owner) owner_changes_.push_back({port.id, entry.remote_port, key.key});
    } else if (entry.GetType() == EntryType::kSentSyn && is_other_owner) {
      table_.Delete(*port.partition, each);  // That owner's late SYN-ACK must not take the VM's packets.
    }
  }
}

void Tracker::ConfirmEntry(LocalPort& port, Slot slot, uint32_t id) {
  if (slot == kNoSlot) return;
  Entry& entry = table_.GetEntry(slot);
  if (entry.HasAny(Entry::kConfirmed) || entry.sequence_or_id != id) return;
  table_.MarkChanged(*port.partition, slot);
  entry.flags = (entry.flags | Entry::kConfirmed) & ~Entry::kReplicated;
}

}  // namespace epochwall::datapath
