// Partitions, placements and replication.
#include <algorithm>
#include <utility>

#include "world.h"

namespace epochwall::model {

using enum Variant;

bool World::IsRestored(const Table& table) {
  return table.placement_epoch && !table.own_deferred_since &&
         std::ranges::all_of(table.streams, [](const Stream& stream) { return !stream.listing || stream.is_read; });
}

bool World::CanCreateEntry(const Table& table) {
  return table.placement_epoch && std::ranges::all_of(table.streams, [](const Stream& stream) {
           return !stream.listing || stream.is_read || stream.deferred_by;
         });
}

bool World::HasTombstone(const Table& table, Value openers) {
  return std::ranges::any_of(
      table.streams, [&](const Stream& stream) { return !stream.deferred_by && (stream.stored_openers & openers); });
}

// A witness of a deferral has stored every override since. Until one is read, the deferred entry cannot be judged.
bool World::HasUnreadWitness(const Table& table, Value deferred_since) {
  return table.overrides_since > deferred_since && std::ranges::any_of(table.streams, [&](const Stream& stream) {
           return stream.listing && stream.listing <= deferred_since && !stream.is_read &&
                  (!stream.deferred_by || stream.deferred_since > deferred_since);
         });
}

bool World::IsOverridden(const Partition& partition, Value deferred_since) const {
  return partition.override_epoch >= deferred_since && variant_ != kNoDeferredTombstone;
}

void World::MergeOwnDeferredEntry(Partition& partition) const {
  Table& table = partition.table;
  if (!table.own_deferred_since || !table.placement_epoch || HasUnreadWitness(table, table.own_deferred_since)) return;
  const Value since = std::exchange(table.own_deferred_since, 0);
  const Entry entry = std::exchange(table.own_deferred_entry, {});
  if (table.overrides_since <= since && !IsOverridden(partition, since) && entry.status > partition.entry.status)
    partition.entry = entry;
}

// Whether `host` has been the port's host or holder ever since it last updated `partition`.
bool World::IsListed(const Partition& partition, const Placement& placement, int host) const {
  const bool is_kept = placement.udp_kept_since[host] &&
                       (is_tcp_ ? variant_ == kMissedBindingKeepsTcp : variant_ != kMissedBindingDiscardsUdp);
  const Value since = is_kept ? placement.udp_kept_since[host] : placement.listed_since[host];
  return partition.table.binding == placement.binding ||
         (since && since <= std::max(partition.table.binding, partition.listing));
}

// A restored entry counts as replicated.
bool World::IsReplicated(Partition& partition) {
  Table& table = partition.table;
  const auto is_counted = [](const Stream& stream) { return stream.listing && !stream.deferred_by; };
  const auto acknowledged_count = std::ranges::count_if(table.streams, [&](const Stream& stream) {
    return is_counted(stream) && stream.is_acknowledged && stream.pushed == partition.entry;
  });
  if (acknowledged_count >= std::min<ptrdiff_t>(2, std::ranges::count_if(table.streams, is_counted))) {
    table.is_entry_unreplicated = false;
  }
  return !table.is_entry_unreplicated;
}

// A holder follows every applied epoch. The port's host waits for the commit, since its successor, or the previous
// host's, may start earlier. A prepared binding needs no commit: a restore under the previous one must read its host.
bool World::IsInEffect(int port, const Placement& placement) const {
  if (placement.epoch <= committed_epoch_ || variant_ == kUncommittedPlacement) return true;
  const Value prepared_epoch = variant_ == kUncommittedBinding && placement.binding != boot_epochs_[port]
                                   ? log_[placement.binding - 1].placements[port].epoch
                                   : placement.prepared_epoch;
  return placement.epoch == placement.binding && prepared_epoch && prepared_epoch <= committed_epoch_;
}

void World::ApplyEpoch(int host, Value epoch) {
  if (epoch < std::max<int>({1, hosts_[host].applied_epoch, hosts_[host].start_epoch}) || hosts_[host].is_cut_off)
    return;
  for (const int port : {0, 1}) ApplyPlacement(host, port, log_[epoch].placements[port]);
  hosts_[host].applied_epoch = epoch;
}

void World::ApplyPlacement(int host, int port, const Placement& placement) {
  Partition& partition = hosts_[host].partitions[port];
  Table& table = partition.table;
  const Value binding = placement.host == host ? placement.binding : 0;
  if (!IsListed(partition, placement, host)) {
    partition = {variant_ == (table.binding ? kKeepTable : kKeepReplica) ? partition.entry : Entry{}};
  }
  if (table.binding != binding) {
    partition = {variant_ == kSkipHandover && table.binding ? Entry{} : partition.entry,
                 partition.listing,
                 partition.override_epoch,
                 {binding}};
    if (variant_ == kImportFile && !hosts_[host].applied_epoch) partition.entry = hosts_[host].files[port];
    if (binding) table.writer = ++last_id_;
    if (binding && is_tcp_ && placement.deferred_by[host] && variant_ != kKeepDeferredReplica) {
      if (variant_ != kDiscardOwnDeferredReplica) table.own_deferred_entry = partition.entry;
      table.own_deferred_since = placement.deferred_since[host];
      partition.entry = {};
      partition.override_epoch = 0;
    }
  }
  if (!binding) partition.listing = placement.listed_since[host];
  if (!binding || !IsInEffect(port, placement)) return;
  const bool uses_all_listings =
      placement.epoch <= committed_epoch_ || variant_ == kUncommittedPlacement || variant_ == kUncommittedListing;
  table.placement_epoch = uses_all_listings ? placement.epoch : placement.binding - 1;
  for (int holder = 0; holder < host_count_; ++holder) {
    const bool is_used = holder != host && (uses_all_listings || placement.listed_since[holder] < binding);
    const Value since = is_used ? placement.listed_since[holder] : 0;
    const bool had_other_writer = since < binding || since <= hosts_[host].start_epoch || variant_ == kStaleStartEpoch;
    if (table.streams[holder].listing != since) table.streams[holder] = {since, !had_other_writer};
    if (is_tcp_ || variant_ == kDeferUdp) table.streams[holder].deferred_by = placement.deferred_by[holder];
    if (is_tcp_) table.streams[holder].deferred_since = placement.deferred_since[holder];
  }
  table.deferral_epoch = is_tcp_ ? std::ranges::max(placement.deferred_since) : 0;
  if (!placement.deferred_by[host]) {
    table.own_deferred_since = 0;
    table.own_deferred_entry = {};
  }
  if (placement.listed_since[host] && !placement.deferred_by[host]) {
    table.overrides_since = std::min<Value>(table.overrides_since,
                                            std::max<int>(placement.listed_since[host], hosts_[host].start_epoch + 1));
  }
  MergeOwnDeferredEntry(partition);
}

void World::SyncHolder(Value owner, Value port, Value holder) {
  Partition& partition = hosts_[owner].partitions[port];
  Stream& stream = partition.table.streams[holder];
  if (!stream.listing) return;
  if (!stream.nonce) stream.nonce = ++last_id_;
  if (stream.token && (stream.pushed != partition.entry || stream.pushed_override_epoch < partition.override_epoch)) {
    stream.pushed = partition.entry;
    stream.pushed_override_epoch = partition.override_epoch;
    stream.stored_openers |= partition.entry.opener;
    stream.is_acknowledged = false;
    ++stream.sequence;
  }
  const bool has_no_effect =
      stream.token && stream.is_acknowledged && hosts_[holder].partitions[port].token == stream.token;
  if (has_no_effect) return;
  SendMessage({.kind = stream.token ? kPush : kOpen,
               .port = port,
               .owner = owner,
               .holder = holder,
               .binding = partition.table.binding,
               .listing = stream.listing,
               .nonce = stream.nonce,
               .token = stream.token,
               .sequence = stream.sequence,
               .entry = stream.pushed,
               .override_epoch = stream.pushed_override_epoch});
}

void World::ReceiveAtHolder(Message message) {
  Host& host = hosts_[message.holder];
  Partition& replica = host.partitions[message.port];
  if (replica.table.binding || message.listing != replica.listing) return;
  if (message.binding != log_[host.applied_epoch].placements[message.port].binding && variant_ != kNoBindingFence)
    return;
  if (message.kind == kOpen) {
    message.kind = kSnapshot;
    message.entry = replica.entry;
    message.override_epoch = replica.override_epoch;
    message.start_epoch = variant_ == kWipedWitness ? 0 : host.start_epoch;
    message.token = replica.token = ++last_id_;
    replica.sequence = 0;
  } else if (message.token != replica.token && (variant_ != kNoToken || !replica.token)) {
    message.kind = kRejection;
  } else {
    if (message.sequence < replica.sequence && variant_ != kNoSequence) return;
    message.kind = kPushAck;
    replica.entry = message.entry;
    replica.override_epoch = message.override_epoch;
    replica.sequence = message.sequence;
  }
  SendMessage(message);
}

void World::ReceiveAtOwner(const Message& message) {
  Partition& partition = hosts_[message.owner].partitions[message.port];
  Stream& stream = partition.table.streams[message.holder];
  if (message.kind == kSnapshot) {
    if (!stream.nonce || stream.token || (message.nonce != stream.nonce && variant_ != kNoNonce)) return;
    Table& table = partition.table;
    const Value since = stream.deferred_since;
    const bool is_inherited = since && stream.deferred_by != table.writer && variant_ != kSharedDeferral;
    if (!stream.is_read && is_inherited && HasUnreadWitness(table, since)) return;
    const bool is_usable = is_inherited ? table.overrides_since <= since && variant_ != kNoInheritedDeferral
                                        : !since || variant_ != kDeferralAbandons;
    if (!stream.is_read && is_usable) {
      if (!(since && IsOverridden(partition, since)) && message.entry.status > partition.entry.status)
        partition.entry = message.entry;
      partition.override_epoch = std::max(partition.override_epoch, message.override_epoch);
      table.overrides_since =
          std::min<Value>(table.overrides_since, std::max<int>(stream.listing, message.start_epoch + 1));
    }
    stream = {.listing = stream.listing,
              .is_read = true,
              .nonce = stream.nonce,
              .token = message.token,
              .is_acknowledged = true,
              .stored_openers = message.entry.opener,
              .pushed = message.entry,
              .pushed_override_epoch = message.override_epoch,
              .stored_override_epoch = message.override_epoch,
              .deferred_by = stream.deferred_by,
              .deferred_since = since};
    MergeOwnDeferredEntry(partition);
  } else if (message.token == stream.token && message.kind == kRejection) {
    stream.token = stream.nonce = 0;
  } else if (message.token == stream.token && message.sequence == stream.sequence) {
    stream.is_acknowledged = true;
    stream.stored_openers = stream.pushed.opener;
    stream.stored_override_epoch = stream.pushed_override_epoch;
  }
}

bool World::CanAdmit(int host, Value opener) const {
  const Value epoch = hosts_[host].applied_epoch;
  return epoch >= epoch_floor_ && (log_[epoch].allowed_openers & opener);
}

World::Outcome World::CreateEntry(int host, int port, Entry entry) {
  Partition& partition = hosts_[host].partitions[port];
  const Partition& peer = GetVmPartition(1 - port);
  const Value opposite = kBothOpeners ^ entry.opener;
  const bool peer_agrees = variant_ == kAdmitOnPeer && is_tcp_ &&
                           peer.table.binding == GetPlacement(1 - port).binding && IsRestored(peer.table) &&
                           peer.entry.opener != opposite && !HasTombstone(peer.table, opposite);
  if (!CanAdmit(host, entry.opener)) return Outcome::kDrop;
  if (!CanCreateEntry(partition.table) && variant_ != kSkipRestore && !peer_agrees) return Outcome::kWait;
  // Only a TCP handshake gets here with an entry.
  partition.entry = {};
  partition.override_epoch = std::max(partition.override_epoch, partition.table.deferral_epoch);
  oracle_.override_epochs[port] = std::max(oracle_.override_epochs[port], partition.override_epoch);
  partition.table.adopted_stamp = 0;
  Retention& retention = oracle_.retentions[port];
  // Of connected VMs, only the second SYN-ACK of a simultaneous open may replace an entry.
  if (is_tcp_ && (!AreVmsConnected() || vms_[port].opener == kBothOpeners)) retention = {};
  if (HasTombstone(partition.table, opposite) && variant_ != kNoErase) return Outcome::kWait;
  const auto lacks_override = [&](const Stream& stream) {
    return stream.listing && !stream.deferred_by && stream.stored_override_epoch < partition.table.deferral_epoch;
  };
  if (std::ranges::any_of(partition.table.streams, lacks_override) && variant_ != kUnreplicatedOverride)
    return Outcome::kWait;
  entry.id = ++last_id_;
  partition.entry = entry;
  partition.table.is_entry_unreplicated = true;
  oracle_.last_recorded_openers[port] = entry.opener;
  if (is_tcp_ || !retention.status) retention = {entry.id, entry.status};
  retention.has_seen_fault |= partition.table.placement_epoch != GetPlacement(port).epoch;
  return Outcome::kPass;
}

}  // namespace epochwall::model
