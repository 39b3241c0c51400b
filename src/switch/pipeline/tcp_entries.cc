#include "switch/pipeline/tcp_entries.h"

#include <algorithm>

namespace epochwall::datapath {
namespace {

using conntrack::Sender;
using conntrack::SlotList;
using packet::IpPacket;

bool EndsHandshake(const Entry& entry, const IpPacket& segment) {
  return segment.IsSynAck() && !entry.HasAny(Entry::kEstablished);
}

bool AwaitsSynAck(const Entry& entry) {
  return entry.HasAll(Entry::kInitiator | Entry::kHasPosition) && !conntrack::HasBothDirections(entry.origin);
}

}  // namespace

SlotList TcpEntries::ListCurrent(LocalPort& port, const HashedKey& key, const Claim* claim) {
  SlotList slots;
  for (const Slot slot : tracker_.table().FindAll(key)) {
    if (claim != nullptr && !IsSameConnection(GetEntry(slot), *claim)) continue;
    if (tracker_.Revalidate(port, slot) != kNoSlot) slots.push_back(slot);
  }
  return slots;
}

bool TcpEntries::IsBetterMatch(Slot slot, Slot other, Sender sender, const IpPacket& segment) const {
  if (segment.IsSynAck()) {
    return std::pair(EndsHandshake(GetEntry(slot), segment), GetOrderingEpoch(tracker_.table(), slot)) >
           std::pair(EndsHandshake(GetEntry(other), segment), GetOrderingEpoch(tracker_.table(), other));
  }
  // A chance match is with an earlier connection, and more often loose than exact.
  const bool are_ordered = !IsSameConnection(GetEntry(slot), {GetEntry(other).remote_port, GetEntry(other).flags}) &&
                           GetOrderingEpoch(tracker_.table(), slot) != 0 &&
                           GetOrderingEpoch(tracker_.table(), other) != 0;
  const auto get_rank = [&](Slot each) {
    const Entry& entry = GetEntry(each);
    const bool is_inferred = conntrack::IsInferred(entry.origin);
    const bool is_near = conntrack::IsExactMatch(entry, sender, segment);
    const bool is_exact = is_near && !is_inferred;
    const Epoch epoch = tracker_.table().GetProvenance(each).admission_epoch;
    return std::tuple(conntrack::IsInUse(entry) && !is_inferred, are_ordered ? epoch : 0, is_exact,
                      conntrack::HasBothDirections(entry.origin), GetTieBreakEpoch(entry.origin, epoch, !is_exact),
                      is_near);
  };
  return get_rank(slot) > get_rank(other);
}

Slot TcpEntries::Select(const SlotList& slots, Sender sender, const IpPacket& segment, bool passes_strays) const {
  Slot match = kNoSlot;
  Slot fallback = kNoSlot;
  for (const Slot slot : slots) {
    const Entry& entry = GetEntry(slot);
    // A SYN-ACK shows its orientation. Passing it against that would hide a new connection in the old entry.
    if (segment.IsSynAck() && entry.HasAny(Entry::kInitiator) != (sender == Sender::kRemote)) continue;
    // The VM acknowledges a SYN-ACK that this entry has not seen. Only a copy can have missed its own.
    if (sender == Sender::kLocal && conntrack::IsDataOrAck(segment) && AwaitsSynAck(entry) &&
        !entry.HasAny(Entry::kUnproven))
      continue;
    if (conntrack::MatchesPosition(entry, sender, segment)) {
      if (match == kNoSlot || IsBetterMatch(slot, match, sender, segment)) match = slot;
    } else if (fallback == kNoSlot) {
      const bool is_exempt =
          !conntrack::HasSequenceNumbers(segment) || (passes_strays && entry.HasAny(Entry::kEstablished));
      if (!entry.HasAll(Entry::kHasPosition) || (is_exempt && IsProven(entry))) fallback = slot;
    }
  }
  return match != kNoSlot ? match : fallback;
}

Slot TcpEntries::RejectLooseMatch(const LocalPort& port, Slot slot, Sender sender, const IpPacket& segment) const {
  if (slot == kNoSlot || !IsRecovering(context_, port)) return slot;
  const Entry& entry = GetEntry(slot);
  const bool is_loose = entry.HasAll(Entry::kUnproven | Entry::kHasPosition) &&
                        conntrack::HasAcknowledgement(segment) && !segment.IsSynAck() &&
                        !conntrack::IsExactMatch(entry, sender, segment);
  return is_loose ? kNoSlot : slot;
}

Slot TcpEntries::SelectForLocal(LocalPort& port, const HashedKey& key, const IpPacket& segment, bool is_late) {
  const Slot slot =
      RejectLooseMatch(port, Select(ListCurrent(port, key), Sender::kLocal, segment, false), Sender::kLocal, segment);
  if (slot == kNoSlot || !conntrack::HasSequenceNumbers(segment)) return slot;
  Entry& entry = GetEntry(slot);
  if (!entry.HasAll(Entry::kHasPosition)) {
    if (!conntrack::IsDataOrAck(segment)) return slot;
    entry.origin = conntrack::MakePosition(Sender::kLocal, segment);
    entry.flags |= Entry::kHasPosition;
    tracker_.table().MarkChanged(slot);
  }
  // A newer connection may have begun while a late segment waited.
  if (is_late) return slot;
  if (EndsHandshake(entry, segment)) EraseOthers(port, key, slot);
  if (!IsProven(entry)) Prove(port, key, slot, segment);
  return slot;
}

Slot TcpEntries::SelectForUnverified(LocalPort& port, const HashedKey& key, const IpPacket& segment) {
  return RejectLooseMatch(port, SelectForRemote(port, key, segment, nullptr), Sender::kRemote, segment);
}

Slot TcpEntries::SelectForClaim(LocalPort& port, const HashedKey& key, const IpPacket& segment, const Claim& claim) {
  return SelectForRemote(port, key, segment, &claim);
}

Slot TcpEntries::SelectMatch(LocalPort& port, const HashedKey& key, const IpPacket& segment, const Claim& claim) {
  SlotList slots = ListCurrent(port, key);
  const auto is_unrelated = [&](Slot slot) {
    return GetEntry(slot).remote_port != claim.remote_port ||
           !conntrack::MatchesPosition(GetEntry(slot), Sender::kRemote, segment);
  };
  slots.erase(std::remove_if(slots.begin(), slots.end(), is_unrelated), slots.end());
  return RejectLooseMatch(port, Select(slots, Sender::kRemote, segment, false), Sender::kRemote, segment);
}

// A segment from the tunnel may be a late duplicate, so it does not show which connection is current.
Slot TcpEntries::SelectForRemote(LocalPort& port, const HashedKey& key, const IpPacket& segment, const Claim* claim) {
  // A switch that is cut off may have missed that the port left, saw another handshake and came back.
  const bool passes_strays = claim == nullptr && context_.CanAdmit(context_.time.now);
  const Slot slot = Select(ListCurrent(port, key, claim), Sender::kRemote, segment, passes_strays);
  // Unless it answers a SYN of the local VM.
  if (slot == kNoSlot || !EndsHandshake(GetEntry(slot), segment)) return slot;
  if (GetEntry(slot).HasAny(Entry::kUnproven)) {
    if (GetEntry(slot).HasAny(Entry::kOpening)) MakePrimary(key, slot);
  } else {
    EraseOthers(port, key, slot);
  }
  return slot;
}

void TcpEntries::Prove(LocalPort& port, const HashedKey& key, Slot slot, const IpPacket& segment) {
  Entry& entry = GetEntry(slot);
  for (const Slot other : tracker_.table().FindAll(key)) {
    const bool is_duplicate = IsSameConnection(GetEntry(other), {entry.remote_port, entry.flags}) &&
                              conntrack::MatchesPosition(GetEntry(other), Sender::kLocal, segment);
    if (other != slot && is_duplicate) tracker_.Erase(port, other);
  }
  MakePrimary(key, slot);
  // While it is still a copy, so that a loose match is recorded.
  const uint64_t position = entry.origin;
  conntrack::AdvancePosition(entry, Sender::kLocal, segment);
  if (entry.origin != position) tracker_.table().MarkChanged(slot);
  entry.flags &= ~Entry::kUnproven;
  // It may be a late duplicate's. A blocked entry sends nothing that the other end could dispute, so it must ask.
  if (!entry.IsAllowed()) entry.flags |= Entry::kRestored;
}

void TcpEntries::MakePrimary(const HashedKey& key, Slot slot) {
  conntrack::Table& table = tracker_.table();
  const Slot primary = table.Find(key);
  if (primary == slot) return;
  if (primary != kNoSlot) {
    GetEntry(primary).flags |= Entry::kUnproven;
    table.SetAlternate(primary, true);
  }
  table.SetAlternate(slot, false);
}

void TcpEntries::EraseOthers(LocalPort& port, const HashedKey& key, Slot slot) {
  Entry& entry = GetEntry(slot);
  for (const Slot other : tracker_.table().FindAll(key)) {
    if (other == slot) continue;
    if (GetEntry(other).HasAny(Entry::kInitiator) != entry.HasAny(Entry::kInitiator)) {
      ++context_.counters.orientation_changes;
    }
    tracker_.Erase(port, other);
  }
  MakePrimary(key, slot);
}

void TcpEntries::EraseRepeatedSyns(LocalPort& port, const HashedKey& key, const IpPacket& syn_ack) {
  for (const Slot slot : tracker_.table().FindAll(key)) {
    const Entry& entry = GetEntry(slot);
    if (AwaitsSynAck(entry) && conntrack::MatchesPosition(entry, Sender::kRemote, syn_ack)) tracker_.Erase(port, slot);
  }
}

Slot TcpEntries::FindHandshake(LocalPort& port, const HashedKey& key, const Claim& claim) {
  for (const Slot slot : ListCurrent(port, key, &claim)) {
    const Entry& entry = GetEntry(slot);
    if (!entry.HasAny(Entry::kEstablished) && !conntrack::IsClosed(entry) && entry.HasAll(Entry::kHasPosition) &&
        conntrack::IsSamePosition(entry.origin, claim.origin, claim.Has(Entry::kInitiator))) {
      // The copy may be of an earlier attempt, and other connections may have used the tuple since.
      Epoch& epoch = tracker_.table().GetProvenance(slot).admission_epoch;
      if (entry.HasAny(Entry::kRestored)) epoch = std::max(epoch, claim.admission_epoch);
      return slot;
    }
  }
  return kNoSlot;
}

Location TcpEntries::Locate(const HashedKey& key) const {
  const Slot primary = tracker_.table().Find(key);
  return primary != kNoSlot && conntrack::IsClosed(GetEntry(primary)) ? Location{key, primary} : LocateCopy(key);
}

Location TcpEntries::LocateCopy(const HashedKey& key) const {
  const conntrack::Table& table = tracker_.table();
  const SlotList slots = table.FindAll(key);
  const bool has_primary = !slots.empty() && !GetEntry(slots.front()).IsAlternate();
  Location location{key};
  if (has_primary) location.key.key.kind |= conntrack::Key::kAlternate;
  if (slots.size() < kMaxEntriesPerTuple) return location;
  location.slot = std::ranges::min(std::span(slots).subspan(1), {}, [&](Slot slot) {
    return std::pair(conntrack::IsLongLived(GetEntry(slot)), table.GetProvenance(slot).admission_epoch);
  });
  return location;
}

}  // namespace epochwall::datapath
