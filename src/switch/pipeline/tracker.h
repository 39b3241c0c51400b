// Keeps the table's entries current: lazy revalidation, timeouts and quotas.
//
// An edit never touches the table. A lookup compares the entry's verdict epoch with the tenant's last change, and
// reclassifies the entry if it is older, for packets in both directions. Otherwise the verdict holds at the applied
// epoch too, so an entry's effective epoch is the greater of the two.
#pragma once

#include <optional>

#include "switch/conntrack/lifetime.h"
#include "switch/conntrack/table.h"
#include "switch/pipeline/judgement.h"

namespace epochwall::datapath {

using conntrack::Entry;
using conntrack::HashedKey;
using conntrack::kNoSlot;
using conntrack::Slot;

// A connection as its opener, its other end or a backup describes it, from the local port's point of view.
struct Claim {
  bool Has(Entry::Flag flag) const { return (flags & flag) == flag; }

  PortId remote_port{};
  uint16_t flags = 0;
  uint64_t origin = 0;
  Epoch admission_epoch = 0;
  Epoch stamp = 0;  // 0, or an epoch at which the connection is allowed.
  Endpoint sender;  // Who says so.
};

inline bool IsSameConnection(const Entry& entry, const Claim& claim) {
  return entry.remote_port == claim.remote_port && ((entry.flags ^ claim.flags) & Entry::kInitiator) == 0;
}

class Tracker {
 public:
  Tracker(Context& context, PortTable& ports, conntrack::StateFile& file, uint32_t max_entries);

  // Returns the bound port's entry for `key` with a verdict that holds at its effective epoch, or kNoSlot.
  [[gnu::always_inline]] Slot FindCurrent(LocalPort& port, const HashedKey& key) {
    const Slot slot = table_.Find(key);
    if (slot == kNoSlot || !(IsStale(port, slot) || MayHaveExpired(table_.GetEntry(slot)))) [[likely]]
      return slot;
    return Revalidate(port, slot);
  }
  // Starts loading what reclassifying the entry reads.
  void PrefetchRemotePort(Slot slot) const { context_.store.PrefetchPort(table_.GetEntry(slot).remote_port); }
  Epoch GetEffectiveEpoch(const Entry& entry) const {
    return std::max(entry.GetVerdictEpoch(), context_.GetAppliedEpoch());
  }
  // Counts a packet that the entry allows.
  void RecordPacket(Slot slot, Entry& entry, conntrack::Sender sender, const packet::IpPacket& packet) {
    if (packet.is_icmp_error) return;
    if (conntrack::TrackPacket(entry, sender, packet)) table_.MarkChanged(slot);
    entry.last_seen = clock_;
  }

  // An entry that restates an existing connection may go up to twice the quota.
  std::optional<Refusal> CheckCapacity(const LocalPort& port, bool is_new_connection) const;
  // Replaces the entry in `old_slot`, if there is one. Returns kNoSlot if the table is full.
  Slot Install(LocalPort& port, const HashedKey& key, Slot old_slot, const Claim& claim, const Judgement& judgement);
  void Erase(LocalPort& port, Slot slot);
  void SetVerdict(Entry& entry, bool is_allowed, Epoch epoch) const;

  // What FindCurrent would decide, without changing anything. Nothing if the entry has ended.
  std::optional<Judgement> Evaluate(const LocalPort& port, Slot slot) const;
  bool IsExpired(Slot slot) const;
  // A blocked entry that starts afresh if the policy allows it again, even once it has expired.
  bool MayResume(const LocalPort& port, Slot slot) const;
  // Erases the entry and returns kNoSlot if it has ended, and otherwise brings its verdict up to date.
  Slot Revalidate(LocalPort& port, Slot slot);
  // A port that is missing from an older policy than the entry's may simply not have been created yet.
  bool IsRemotePortDeleted(Slot slot) const;
  bool PredatesLastChange(const LocalPort& port, Slot slot) const {
    return table_.GetEntry(slot).GetVerdictEpoch() < port.last_change;
  }
  bool IsStale(const LocalPort& port, Slot slot) const {
    return PredatesLastChange(port, slot) || table_.IsUnchecked(slot);
  }
  uint32_t GetIdleSeconds(Slot slot) const;
  // A mirror has shown that the host went on for `seconds` more than the state file says, and than the mirrors that
  // were fetched, if `includes_restored`. Those seconds were not downtime, so they count toward the timeouts of the
  // entries that no packet has touched since. Walks the table, so that it is durable at once.
  void AgeStaleCopies(PortTable& ports, uint32_t seconds, bool includes_restored);
  void NoteStaleRestore() { are_restored_entries_stale_ = true; }
  // The latest copy has been fetched in full, and has replaced every stale entry that it can.
  void ForgetStaleCopies() { is_state_file_stale_ = are_restored_entries_stale_ = false; }
  bool IsStaleCopy(Slot slot) const;

  // Entries age only while this switch runs and can deliver, so an outage expires nothing.
  void AdvanceClock(Instant previous);
  uint32_t clock() const { return clock_; }
  conntrack::Table& table() { return table_; }
  const conntrack::Table& table() const { return table_; }

 private:
  bool MayHaveExpired(const Entry& entry) const { return clock_ - entry.last_seen >= conntrack::kMinTimeoutSeconds; }
  // Makes the entry doubtful, and forgets its verdict.
  void MarkRestored(Slot slot);
  std::optional<Judgement> Reclassify(const LocalPort& port, Slot slot) const;

  Context& context_;
  conntrack::StateFile& file_;
  uint32_t clock_;
  Duration clock_fraction_{};
  bool is_state_file_stale_ = false;
  bool are_restored_entries_stale_ = false;
  conntrack::Table table_;
};

}  // namespace epochwall::datapath
