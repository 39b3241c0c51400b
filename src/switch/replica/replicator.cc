#include "switch/replica/replicator.h"

namespace epochwall::replica {
namespace {

constexpr size_t kMaxPortsPerSlice = 64;
constexpr Duration kAllocationRetryInterval = 1s;

// 0 if `host` is not a holder.
Epoch FindListing(const policy::Placement& placement, HostNumber host) {
  const auto found = std::ranges::find(placement.holders, host, &policy::Listing::host);
  return found == placement.holders.end() ? 0 : found->since;
}

enum class KeptEntries : uint8_t { kNone, kNonTcp, kAll };

// What the listing of `host` keeps of an earlier listing or binding, which began in `epoch`.
KeptEntries GetKeptEntries(const policy::Placement& placement, HostNumber host, Epoch epoch) {
  const auto found = std::ranges::find(placement.holders, host, &policy::Listing::host);
  if (found == placement.holders.end()) return KeptEntries::kNone;
  if (found->kept_since != 0 && found->kept_since <= epoch) return KeptEntries::kAll;
  return found->non_tcp_kept_since != 0 && found->non_tcp_kept_since <= epoch ? KeptEntries::kNonTcp
                                                                              : KeptEntries::kNone;
}

// Makes `partition` an incomplete replica under `listing`, without TCP entries. Appends those to `records`, if it is
// set.
void DiscardTcpEntries(Table& table, Partition& partition, Epoch listing, std::vector<Record>* records = nullptr) {
  partition.header->is_complete = false;
  partition.header->listing = listing;
  conntrack::OrderStores();
  partition.header->binding = 0;  // A table would keep tombstones, which would delete the other holders' entries.
  table.AttachPartition(partition);
  table.Scan(partition, 0, SIZE_MAX, [&](Slot slot) {
    if (!table.GetEntry(slot).IsTcp()) return true;
    if (records != nullptr && table.GetEntry(slot).IsConnectionOrPin())
      records->push_back(Record::FromTable(table, slot));
    table.Delete(partition, slot);
    return true;
  });
}

// Erases ports from `candidates` until one satisfies `predicate`, so the amortized cost is constant.
bool HasMatchingPort(absl::btree_set<PortId>& candidates, absl::FunctionRef<bool(PortId)> predicate) {
  candidates.erase(candidates.begin(), std::ranges::find_if(candidates, predicate));
  return !candidates.empty();
}

}  // namespace

Replicator::Replicator(Context& context, absl::FunctionRef<Context&(size_t)> get_shard_context, Listener& listener,
                       std::span<const conntrack::ImportedEntry> imported_entries)
    : context_(context), listener_(listener), has_imported_entries_(!imported_entries.empty()) {
  for (size_t index = 0; index < context.table.shard_count(); ++index) shards_.emplace_back(get_shard_context(index));
  for (const conntrack::ImportedEntry& entry : imported_entries) {
    import_epoch_ = std::max(import_epoch_, entry.file_epoch);
    GetShard(entry.port)
        .imported_records[entry.port]
        .push_back({conntrack::Key::FromTuple(entry.tuple), entry.remote_port, entry.admission_epoch,
                    static_cast<uint32_t>(context.GenerateNonzero()),
                    Record::MakeFlags(entry.is_initiator, entry.is_confirmed, entry.is_closed)});
  }
}

void Replicator::SetStartEpoch(Epoch epoch) {
  if (NeedsStartEpoch()) context_.pages.progress().start_epoch = std::max<Epoch>(epoch, 1);
  ActivateIfReady();
}

void Replicator::SetCommittedEpoch(Epoch epoch) {
  if (context_.IsCommitted(epoch)) return;
  if (!context_.IsCommitted(context_.store.GetHostPlacement(context_.host).epoch)) planner_.RequestPlan();
  context_.pages.progress().committed_epoch = epoch;
  for (const PortId id : std::exchange(uncommitted_ports_, {})) ApplyPlacement(id);
}

void Replicator::AdoptCommittedEpoch(Epoch epoch) {
  // A restore may have discarded the end of this switch's generation.
  if (GetGeneration(epoch) == GetGeneration(context_.GetAppliedEpoch()))
    SetCommittedEpoch(std::min(epoch, context_.GetAppliedEpoch()));
}

ReplicatedPort* Replicator::FindPort(PortId id) const {
  const auto& ports = shards_[context_.table.GetShardIndex(id)].ports;
  const auto found = ports.find(id);
  return found != ports.end() ? found->second : nullptr;
}

bool Replicator::CanActivate() const {
  const conntrack::PageStore::Progress& progress = context_.pages.progress();
  return !NeedsStartEpoch() && context_.host != HostNumber{} &&
         context_.GetAppliedEpoch() >= std::max(progress.start_epoch, progress.placement_epoch);
}

void Replicator::ActivateIfReady() {
  if (is_active_) return;
  if (!CanActivate()) return ServeUnchangedTables();
  is_active_ = true;
  if (HasHadEarlierTable()) {
    for (Shard& shard : shards_) shard.imported_records.clear();
  }
  planner_.RequestPlan();
  std::vector<PortId> ids = context_.store.ListPlacedPorts();
  for (const auto& [id, partition] : context_.table.partitions()) {
    if (!context_.store.FindPlacement(id)) ids.push_back(id);
  }
  for (const PortId id : ids) ApplyPlacement(id);
  // The rest belong to ports for which the controller has yet to write a placement.
  for (Shard& shard : shards_) {
    std::erase_if(shard.imported_records, [&](const auto& item) {
      const policy::Port* port = context_.store.FindPort(item.first);
      return port == nullptr || port->host_number != context_.host;
    });
  }
}

// The policy cache may be older than the table, and no relay may be reachable. A table with the binding that the policy
// names can still carry its connections. It gets no holders, because the policy's list may be outdated.
void Replicator::ServeUnchangedTables() {
  for (const auto& [id, partition] : context_.table.partitions()) {
    const std::optional<policy::Placement> placement = context_.store.FindPlacement(id);
    if (placement && placement->binding == partition.header->binding && context_.store.FindPort(id) != nullptr) {
      AddPort(*context_.table.FindPartition(id));
    } else {
      ErasePort(id);
    }
  }
}

void Replicator::HandlePolicyChange(const policy::CommitResult& result) {
  if (!is_active_) return ActivateIfReady();
  if (result.holders_changed) planner_.RequestPlan();
  for (const PortId id : result.placement_changes) ApplyPlacement(id);
  // A port's tenant may arrive or leave apart from its placement.
  for (const policy::PortChange& change : result.port_changes) {
    if ((change.new_host == context_.host) != IsServed(change.port)) ApplyPlacement(change.port);
  }
}

void Replicator::ApplyPostponedPlacements(size_t shard_index) {
  for (const auto& [id, epoch] : std::exchange(shards_[shard_index].postponed_placements, {}))
    ApplyPlacement(id, epoch);
}

void Replicator::ApplyPlacement(PortId id, Epoch applied_epoch) {
  Shard& shard = GetShard(id);
  if (shard.context.is_outdated) {
    shard.postponed_placements[id] = applied_epoch;
    return;
  }
  const policy::Placement placement =
      context_.store.FindPlacement(id).value_or(policy::Placement{.epoch = applied_epoch});
  const Epoch binding = placement.host != HostNumber{} && placement.host == context_.host ? placement.binding : 0;
  const Epoch listing = FindListing(placement, context_.host);
  Partition* partition = context_.table.FindPartition(id);
  if (partition == nullptr && binding == 0 && listing == 0) return;
  Epoch& placement_epoch = context_.pages.progress().placement_epoch;
  // A deferred delisting has raised it already. The applied epoch may now be a watermark that the cache lacks.
  if (placement.binding != 0 || !shard.deferred_delistings.contains(id))
    placement_epoch = std::max(placement_epoch, placement.epoch);
  conntrack::OrderStores();

  if (partition != nullptr && (binding == 0 || binding != partition->header->binding)) {
    ErasePort(id);
    const Epoch old_listing = std::max(partition->header->binding, partition->header->listing);
    if (listing == 0 || listing > old_listing) {
      if (binding == 0 && DeferDelisting(*partition, placement)) return;
      shard.holder.EraseReplica(id);
      shard.imported_records.erase(id);
      if (const KeptEntries kept = GetKeptEntries(placement, context_.host, old_listing); kept != KeptEntries::kNone) {
        partition->header->is_complete = false;
        partition->header->source_writer = 0;
        // The listing is raised afterwards, so that the successor of a killed process repeats this.
        if (kept == KeptEntries::kNonTcp) DiscardTcpEntries(context_.table, *partition, old_listing);
        conntrack::OrderStores();
      } else {
        saved_placements_.ErasePlacement(id);
        context_.table.DiscardPartition(id);
        partition = nullptr;
      }
    }
  }
  shard.deferred_delistings.erase(id);
  if (binding == 0 && listing == 0) return;
  if (partition == nullptr) partition = context_.table.CreatePartition(id, binding != 0);
  if (partition == nullptr) {
    unallocated_ports_.insert(id);
    next_allocation_ = context_.now + kAllocationRetryInterval;
  } else if (binding != 0) {
    shard.holder.EraseReplica(id);
    BindPort(*partition, placement);
  } else {
    ImportAsReplica(*partition, listing, placement.binding);
    partition->header->listing = listing;
    conntrack::OrderStores();
    partition->header->binding = 0;
    PutReplica(*partition, placement);
    if (placement.host == HostNumber{} && !context_.IsCommitted(placement.epoch)) uncommitted_ports_.insert(id);
  }
}

// Only a switch that keeps a table asks for holders, and release 0.1 kept none. So a state file is then outdated.
bool Replicator::HasHadEarlierTable() const {
  const policy::HostPlacement placement = context_.store.GetHostPlacement(context_.host);
  Epoch first_epoch = placement.epoch;
  for (const policy::Listing& listing : placement.holders) first_epoch = std::min(first_epoch, listing.since);
  return first_epoch != 0 && first_epoch <= context_.pages.progress().start_epoch;
}

// The port has left, and its new host may not have fetched the file's entries. They become a replica, as a table would.
void Replicator::ImportAsReplica(Partition& partition, Epoch listing, Epoch binding) {
  const auto imported = GetShard(partition.header->port).imported_records.extract(partition.header->port);
  // The port's host reads only a listing from before its binding, and only once.
  const bool is_new_replica = partition.IsTable() ? !partition.header->is_restored : partition.header->listing == 0;
  if (!imported || !is_new_replica || listing >= binding || listing > import_epoch_) return;
  for (const Record& record : imported.mapped()) MergeRecord(context_.table, partition, record, 0);
}

void Replicator::PutReplica(Partition& partition, const policy::Placement& placement) {
  const std::optional<policy::Placement> saved = saved_placements_.FindPlacement(partition.header->port);
  if (!saved || saved->binding < GetFirstBinding(placement)) partition.header->is_copyable = false;
  conntrack::OrderStores();
  saved_placements_.PutPlacement(partition.header->port, {.host = placement.host, .binding = placement.binding});
  GetShard(partition.header->port).holder.PutReplica(partition, placement);
}

// Returns true if `partition` is a replica whose listing ends in an epoch that is not known to be committed.
bool Replicator::DeferDelisting(Partition& partition, const policy::Placement& placement) {
  const PortId id = partition.header->port;
  Shard& shard = GetShard(id);
  if (!shard.holder.HasReplica(id)) {
    const std::optional<policy::Placement> saved = saved_placements_.FindPlacement(id);
    if (!saved || partition.IsTable() || saved->host == context_.host) return false;
    shard.holder.PutReplica(partition, *saved);
  }
  if (context_.IsCommitted(shard.deferred_delistings.try_emplace(id, placement.epoch).first->second)) return false;
  uncommitted_ports_.insert(id);
  if (placement.binding != 0) {
    PutReplica(partition, placement);
  } else {
    shard.holder.ErasePlacement(id);
  }
  return true;
}

// The port's host may learn of a commit first. Once it opens a holder's new listing, it has given up the previous one.
void Replicator::AcceptNewListing(packet::Reader open_body) {
  const auto [port_number, nonce, binding, listing] = ReadFields<4>(open_body);
  const PortId id{port_number};
  std::map<PortId, Epoch>& deferred_delistings = GetShard(id).deferred_delistings;
  const auto deferred = deferred_delistings.find(id);
  if (!open_body.is_valid() || deferred == deferred_delistings.end()) return;
  const std::optional<policy::Placement> placement = context_.store.FindPlacement(id);
  if (!placement || FindListing(*placement, context_.host) != listing) return;
  deferred->second = 0;
  ApplyPlacement(id);
}

void Replicator::StopServing(PortId id) {
  if (GetShard(id).served_ports.erase(id) != 0) listener_.HandleUnbinding(id);
}

void Replicator::ErasePort(PortId id) {
  if (!ports_.contains(id)) return;
  StopServing(id);
  if (ports_.at(id).HasPendingImport()) GetShard(id).imported_records[id] = ports_.at(id).TakeImportedRecords();
  GetShard(id).ports.erase(id);
  ports_.erase(id);
  restoring_ports_.erase(id);
  planner_.RequestPlan();
}

// What `partition` holds as a replica is the start of the new table.
void Replicator::BindPort(Partition& partition, const policy::Placement& placement) {
  conntrack::PartitionHeader& header = *partition.header;
  std::vector<Record> deferred_records;
  if (header.binding != placement.binding) {
    for (const policy::Listing& listing : placement.holders) {
      if (listing.host == context_.host && listing.deferred_by != 0)
        DiscardTcpEntries(context_.table, partition, listing.since, &deferred_records);
    }
    // The table continues, and needs no second restore, if no other host has had the port since.
    if (placement.first_binding == 0 || header.binding < placement.first_binding) {
      header.is_restored = false;
      header.writer = context_.GenerateNonzero();
      header.replicated_version = header.version;
    }
    header.is_announced = false;
    header.source_writer = 0;
    header.binding_clock = context_.pages.progress().clock;
    conntrack::OrderStores();
    header.binding = placement.binding;
  }
  auto imported = GetShard(header.port).imported_records.extract(header.port);
  // A port that has left and returned lists this host since its earlier binding.
  const Epoch own_listing = FindListing(placement, context_.host);
  const bool imports =
      imported && !header.is_restored && (own_listing != 0 ? own_listing : header.binding) <= import_epoch_;
  ReplicatedPort& port = AddPort(partition);
  if (!deferred_records.empty()) port.SetOwnDeferredRecords(std::move(deferred_records));
  if (imports) port.SetImportedRecords(std::move(imported.mapped()));
  if (context_.IsCommitted(placement.epoch)) {
    saved_placements_.PutPlacement(header.port, placement);
  } else {
    uncommitted_ports_.insert(header.port);
    const std::optional<policy::Placement> saved = saved_placements_.FindPlacement(header.port);
    if (!port.has_placement() && saved && saved->binding == placement.binding) port.SetPlacement(*saved);
  }
  port.SetPlacement(placement);
  if (IsServed(header.port)) listener_.HandleProgress(header.port);
}

// Keeps an existing port. Its replication needs no policy, so it is restored and refilled while its tenant loads.
ReplicatedPort& Replicator::AddPort(Partition& partition) {
  conntrack::PartitionHeader& header = *partition.header;
  Shard& shard = GetShard(header.port);
  const auto [position, is_new] = ports_.try_emplace(header.port, shard.context, shard.scheduler, partition);
  if (is_new) context_.table.AttachPartition(partition);
  shard.ports[header.port] = &position->second;
  restoring_ports_.insert(header.port);
  if (context_.store.FindPort(header.port) == nullptr) {
    StopServing(header.port);
  } else if (shard.served_ports.insert(header.port).second) {
    // Until now the switch lacked the port's policy, so its VM's packets could not extend any timeout.
    if (context_.now > start_time_) header.binding_clock = context_.pages.progress().clock;
    listener_.HandleBinding(header.port, position->second);
  }
  return position->second;
}

bool Replicator::HandleMessage(Endpoint peer, MessageType type, packet::Reader body) {
  if (type == MessageType::kOpen) AcceptNewListing(body);
  if (type >= MessageType::kOpen && type <= MessageType::kLookup) {
    const PortId id{packet::Reader(body).Read<uint64_t>()};
    Holder& holder = GetShard(id).holder;
    if (holder.HasReplica(id) || context_.table.FindPartition(id) != nullptr ||
        GetShard(id).imported_records.contains(id))
      return holder.HandleMessage(peer, type, body);
    return holder.ReportAbsence(peer, body);
  }
  const PortId id{body.Read<uint64_t>()};
  ReplicatedPort* const port = FindPort(id);
  if (type < MessageType::kOpened || type > MessageType::kFillRequest || !body.is_valid()) return false;
  if (port == nullptr) return GetShard(id).holder.HandleAnswer(peer, type, id, body);
  // A replay costs as much as the port's held packets, so one for each message would starve a restore.
  const uint64_t old_progress_count = port->GetProgressCount();
  const bool is_valid = port->HandleMessage(peer, type, body);
  if (port->GetProgressCount() != old_progress_count && IsServed(id)) listener_.HandleProgress(id);
  return is_valid;
}

void Replicator::RunStreams(size_t shard_index) {
  Scheduler& scheduler = shards_[shard_index].scheduler;
  const Instant now = shards_[shard_index].context.now;
  context_.table.TakeChangedPorts(shard_index, [&](PortId id) {
    if (ReplicatedPort* const port = FindPort(id)) port->HandleChange();
  });
  // These go first, so that ports take turns.
  while (!scheduler.window_waiters.empty() && scheduler.window.HasRoomForLargeRound()) {
    ReplicatedPort* const port = FindPort(scheduler.window_waiters.front());
    scheduler.window_waiters.pop_front();
    if (port != nullptr) port->RunAfterWindowWait();
  }
  for (size_t count = 0; count < kMaxPortsPerSlice; ++count) {
    const std::optional<PortId> id = scheduler.window.FindAdmissiblePort(now);
    if (!id) break;
    FindPort(*id)->Run();
  }
  const auto& due_ports = scheduler.due_ports;
  for (size_t count = 0; count < kMaxPortsPerSlice && !due_ports.empty() && due_ports.begin()->first <= now; ++count) {
    FindPort(due_ports.begin()->second)->Run();
  }
}

void Replicator::HandlePong(HostNumber host, std::optional<Instant> ping_time) {
  const bool is_from_other_zone = context_.FindZone(host) != context_.FindZone(context_.host);
  for (Shard& shard : shards_) {
    if (shard.context.is_outdated) continue;
    if (is_from_other_zone) {
      shard.scheduler.other_zone_ping_time =
          std::max(shard.scheduler.other_zone_ping_time, std::min(ping_time.value_or(context_.now), context_.now));
    }
    if (ping_time.value_or(context_.now) > context_.now - lease::kSlowRoundTrip)
      shard.scheduler.timely_pong_time = context_.now;
    if (shard.scheduler.window.links.contains(host)) shard.scheduler.holder_pong_times[host] = context_.now;
  }
  planner_.HandlePong(host, ping_time);
}

void Replicator::Tick() {
  if (CanActivate()) ActivateIfReady();
  if (!is_active_) return;
  if (next_allocation_ <= context_.now) {
    next_allocation_ = Instant::max();
    for (const PortId id : std::exchange(unallocated_ports_, {})) ApplyPlacement(id);
  }
  planner_.Tick(
      std::ranges::any_of(shards_, [](const Shard& shard) { return shard.scheduler.window.HasSilentStream(); }),
      std::ranges::any_of(shards_, [](const Shard& shard) { return shard.scheduler.window.AreMostLinksSlow(); }));
}

Instant Replicator::GetNextDeadline() const {
  if (!is_active_) return CanActivate() ? context_.now : Instant::max();
  return std::min(next_allocation_, planner_.GetNextDeadline());
}

Instant Replicator::GetShardDeadline(size_t shard_index) const {
  const Context& context = shards_[shard_index].context;
  const Scheduler& scheduler = shards_[shard_index].scheduler;
  if (!scheduler.window_waiters.empty() && scheduler.window.HasRoomForLargeRound()) return context.now;
  if (scheduler.window.FindAdmissiblePort(context.now)) return context.now;
  return std::min(scheduler.due_ports.empty() ? Instant::max() : scheduler.due_ports.begin()->first,
                  shards_[shard_index].holder.GetNextDeadline());
}

size_t Replicator::CountIncompleteReplicas() {
  size_t count = 0;
  for (Shard& shard : shards_) count += shard.holder.CountIncompleteReplicas();
  return count;
}

bool Replicator::HasRestoringPort() {
  return HasMatchingPort(restoring_ports_, [&](PortId id) { return !ports_.at(id).IsRestored() || !IsServed(id); });
}

bool Replicator::IsRefilling() const {
  return std::ranges::any_of(shards_, [](const Shard& shard) { return shard.holder.IsRefilling(); });
}

bool Replicator::HasBlockingHolder() {
  return std::ranges::any_of(shards_, [&](Shard& shard) {
    return HasMatchingPort(shard.scheduler.blocked_ports, [&](PortId id) { return ports_.at(id).HasBlockingHolder(); });
  });
}

bool Replicator::HasPendingImport() const {
  if (!has_imported_entries_) return false;
  return std::ranges::any_of(shards_, [](const Shard& shard) { return !shard.imported_records.empty(); }) ||
         std::ranges::any_of(ports_, [](const auto& item) { return item.second.HasPendingImport(); });
}

}  // namespace epochwall::replica
