// The Dispatcher's work on the control thread, which never waits for a stalled shard.
#include <immintrin.h>

#include "switch/pipeline/dispatcher.h"

namespace epochwall::datapath {
namespace {

// Path counts are compared with the peer's, so a report that is being extended is worth a few microseconds.
constexpr int kMaxReportSpinCount = 1000;

std::deque<Worker> MakeWorkers(const Config& config, Output& output) {
  std::deque<Worker> workers;
  const auto tunnel_state = std::make_shared<packet::TunnelState>();
  for (size_t index = 0; index < config.GetThreadCount(); ++index)
    workers.emplace_back(config, index, output.GetWorkerOutput(index), tunnel_state);
  return workers;
}

}  // namespace

Dispatcher::Dispatcher(const Config& config, const policy::Store& store, lease::LeaseSet& leases,
                       conntrack::Storage& storage, Output& output, Time time)
    : workers(MakeWorkers(config, output)),
      shared(config, {store, leases, storage, workers.front(), *this}, time),
      host(shared, config.host_id),
      clock_(time.now) {
  workers.front().codec.state().StoreVersionIn(shared.pages.progress().cluster_version);
  for (size_t index = 0; index < config.GetShardCount(); ++index)
    shards.emplace_back(shared, index, config.max_entries).lock.SetStallTimeout(config.stall_timeout);
}

void Dispatcher::HandleBinding(PortId id, replica::ReplicatedPort& port) {
  LocalPort& added = shared.ports.Add(id, port);
  shared.port_states.AttachState(added);
  GetShard(id).core.flow_logger.AddPort(added);
  shared.locations.StartAnnouncement(added);
  shared.announcement_recovery.HandleBinding(*added.policy);
}

void Dispatcher::HandleUnbinding(PortId id) {
  shared.locations.StopAnnouncement(id);
  shared.port_states.DetachState(*shared.ports.Find(id));
  GetShard(id).core.drops.AddFormerPort(*shared.ports.Find(id));
  GetShard(id).core.flow_logger.RemovePort(*shared.ports.Find(id));
  shared.ports.Erase(id);
}

void Dispatcher::BeginCall(Time time) {
  Relaxed<Epoch>& max_applied_epoch = shared.pages.progress().max_applied_epoch;
  if (max_applied_epoch < host.context.GetAppliedEpoch()) max_applied_epoch = host.context.GetAppliedEpoch();
  host.context.BeginCall(workers.front(), time);
  clock_.UpdateIfDue(host.context);
  if (exclusive_depth_ == 0) return;
  for (Shard& shard : shards) {
    if (HasExclusiveAccess(shard)) shard.core.context.BeginCall(workers.front(), time);
  }
}

void Dispatcher::FinishCall(Time time) {
  Worker& worker = workers.front();
  if (exclusive_depth_ > 0) {
    for (const Shard& shard : shards) worker.pending_shards |= shard.GetBit();
  }
  ProcessInboxes(worker, time);
  host.context.outbox.Flush();
}

void Dispatcher::CollectReports() {
  for (size_t index = 1; index < workers.size(); ++index) {
    Worker& worker = workers[index];
    worker.report_deadline = Instant::max();
    std::unique_ptr<HostInbox> report;
    for (int spin_count = 0; !report && spin_count < kMaxReportSpinCount; ++spin_count, _mm_pause()) {
      report = worker.report.TakeValue();
      if (!worker.is_reporting && !worker.report.HasValue()) break;
    }
    if (!report) continue;
    if (report->time.now > host.context.now) host.context.BeginCall(workers.front(), report->time);
    host.ProcessInbox(*report);
  }
}

void Dispatcher::PublishLeases() {
  if (workers.size() == 1) return shards.front().RequestReplay();  // The shard reads the original.
  for (size_t index = 1; index < workers.size(); ++index)
    workers[index].new_leases.PutValue(std::make_unique<lease::LeaseSet>(host.context.leases));
  for (Shard& shard : shards) shard.new_leases.PutValue(std::make_unique<lease::LeaseSet>(host.context.leases));
  UpdateIdleShards();
}

void Dispatcher::PublishPolicy(const policy::CommitResult& result) {
  if (shared.edge) shared.edge->policy_time = host.context.now;
  if (workers.size() == 1) return;
  const auto snapshot = std::make_shared<const policy::PolicyView>(shared.store.TakeSnapshot());
  for (Shard& shard : shards) {
    if (shard.core.context.is_outdated) continue;
    if (HasExclusiveAccess()) {
      shared.shard_policies[shard.index()] = *snapshot;
      shard.adopted_epoch = snapshot->applied_epoch();
      continue;
    }
    std::unique_ptr<PolicyUpdate> update = shard.new_policy.TakeValue();
    if (!update) update = std::make_unique<PolicyUpdate>();
    update->snapshot = snapshot;
    update->changes.AddCommit(result);
    shard.new_policy.PutValue(std::move(update));
  }
  UpdateIdleShards();
}

// A locked shard adopts them when it is next locked, which the retry of a held packet ensures.
void Dispatcher::UpdateIdleShards() {
  for (Shard& shard : shards) {
    if (!shard.new_leases.HasValue() && !shard.new_policy.HasValue()) continue;
    if (!HasExclusiveAccess(shard) && !shard.lock.TryLock()) continue;
    shard.AdoptSnapshots();
    if (!HasExclusiveAccess(shard)) shard.lock.Unlock();
  }
}

// A store that lacks this host may lack the cluster scope, and its default version would select cleartext.
void Dispatcher::SelectTunnelFormat() {
  if (host.context.host != HostNumber{})
    workers.front().codec.state().RaiseClusterVersion(shared.store.GetClusterVersion());
}

void Dispatcher::ApplyCommit(const policy::CommitResult& result) {
  if (shared.edge) {
    for (const ScopeId id : result.changed_scopes) host.gateway->RecordAssignments(id);
  }
  if (!HasExclusiveAccess()) return shared.ports.RefreshTenants(result);
  if (result.hosts_changed) host.RefreshHost();
  SelectTunnelFormat();
  shared.replicator.HandlePolicyChange(result);
  shared.ports.RefreshPorts(result);
  shared.ports.RefreshTenants(result);
  TenantChanges changes;
  changes.AddCommit(result);
  if (shared.edge) host.gateway->RefreshTenants(changes);
  shared.port_states.FreeDetachedState();
  if (outdated_shards_ == 0) shared.locations.EraseAppliedLocations();
  for (Shard& shard : shards) {
    if (!HasExclusiveAccess(shard)) continue;
    shard.RefreshTenants(changes);
    shard.RequestReplay();
  }
}

void Dispatcher::ReadShard(Shard& shard, absl::FunctionRef<void()> read) {
  if (HasExclusiveAccess(shard)) return read();
  if (!TryReadShard(shard, read)) throw ShardStalled();
}

void Dispatcher::RunOnShard(PortId port, Time time, absl::FunctionRef<void(Shard&)> work) {
  Shard& shard = GetShard(port);
  if (!HasExclusiveAccess(shard) && !shard.lock.LockUnlessStalled()) throw ShardStalled();
  BeginCall(time);
  EnterShard(workers.front(), shard, time);
  work(shard);
  LeaveShard(workers.front(), shard);
  ProcessInboxes(workers.front(), time);
}

bool Dispatcher::TryLockExclusive() {
  if (outdated_shards_ != 0) return false;
  if (exclusive_depth_ == 0) {
    if (std::ranges::any_of(shards, [](const Shard& shard) { return shard.lock.IsStalled(); })) return false;
    for (size_t index = 0; index < shards.size(); ++index) {
      if (shards[index].lock.LockUnlessStalled()) continue;
      while (index > 0) shards[--index].lock.Unlock();
      return false;
    }
    for (Shard& shard : shards) BeginExclusiveAccess(shard);
  }
  ++exclusive_depth_;
  return true;
}

void Dispatcher::BeginExclusiveAccess(Shard& shard) {
  shard.lock.SetExclusive(true);
  shard.core.context.worker = &workers.front();
  shard.AdoptSnapshots();
}

void Dispatcher::LockAvailableShards(Time time) {
  if (exclusive_depth_++ > 0) return;
  const uint64_t previously_outdated = std::exchange(outdated_shards_, 0);
  for (Shard& shard : shards) {
    bool& is_outdated = shard.core.context.is_outdated;
    is_outdated = !(is_outdated ? shard.lock.TryLockIgnoringReservation() : shard.lock.LockUnlessStalled());
    shard.lock.SetBlocked(is_outdated);
    if (is_outdated) outdated_shards_ |= shard.GetBit();
  }
  for (Shard& shard : shards) {
    if (HasExclusiveAccess(shard)) BeginExclusiveAccess(shard);
  }
  const uint64_t resumed = previously_outdated & ~outdated_shards_;
  if (resumed == 0) return;
  BeginCall(time);
  // Keeps the policy of the ports that have been deleted, until they are unbound.
  const std::deque<policy::PolicyView> previous_policies = shared.shard_policies;
  PublishPolicy({});
  for (Shard& shard : shards) {
    if ((resumed & shard.GetBit()) == 0) continue;
    shard.core.context.host = host.context.host;
    shard.core.context.address = host.context.address;
    shared.replicator.ApplyPostponedPlacements(shard.index());
    shared.ports.RefreshOutdatedShard(shard.index());
    for (const auto& [id, tenant] : shared.ports.tenants()) shard.core.flow_logger.RefreshTenant(id);
  }
  ApplyCommit({});
}

void Dispatcher::UpdateResumedShards(Time time) {
  const auto has_resumed = [](const Shard& shard) { return shard.core.context.is_outdated && !shard.lock.IsLocked(); };
  if (outdated_shards_ == 0 || std::ranges::none_of(shards, has_resumed)) return;
  LockAvailableShards(time);
  UnlockExclusive();
}

void Dispatcher::UnlockExclusive() {
  if (--exclusive_depth_ > 0) return;
  Worker& worker = workers.front();
  if (worker.needs_flush_under_lock) FlushOutput(worker);
  for (Shard& shard : shards) {
    if (!shard.core.context.is_outdated) PublishShard(worker, shard);
  }
  if (std::exchange(worker.host_inbox.needs_plan, false)) shared.replicator.planner().RequestPlan();
  for (Shard& shard : shards) {
    if (shard.core.context.is_outdated) continue;
    shard.lock.SetExclusive(false);
    shard.lock.Unlock();
  }
}

void Dispatcher::RunHostWork(Time time, bool ticks) {
  CollectReports();
  if (host.HandleQueuedMessages()) PublishLeases();
  if (ticks) host.Tick();
  const Instant now = host.context.now;
  if (now >= exclusive_retry_time_ && (ticks ? now >= host.GetExclusiveDeadline() : host.HasExclusiveMessages())) {
    if (TryLockExclusive()) {
      BeginCall(time);
      host.HandleExclusiveMessages();
      if (ticks) workers.front().output.RunBackgroundWork([&] { host.TickExclusively(); });
      FinishCall(time);
      UnlockExclusive();
    } else {
      exclusive_retry_time_ = now + kStallRetryInterval;
    }
  }
  host.context.outbox.Flush();
}

void Dispatcher::Tick(Time time) {
  BeginCall(time);
  UpdateResumedShards(time);
  RunHostWork(time, /*ticks=*/true);
  Worker& worker = workers.front();
  for (Shard& shard : shards) {
    if (shard.GetPublishedDeadline() > time.now || !shard.lock.LockUnlessStalled()) continue;
    EnterShard(worker, shard, time);
    shard.Tick();
    LeaveShard(worker, shard);
  }
  ProcessInboxes(worker, time);
}

Instant Dispatcher::GetNextDeadline() const {
  Instant deadline = std::min(host.GetNextDeadline(), std::max(host.GetExclusiveDeadline(), exclusive_retry_time_));
  if (outdated_shards_ != 0) deadline = std::min(deadline, host.context.now + kStallRetryInterval);
  for (const Shard& shard : shards) {
    const Instant earliest_time = shard.lock.IsStalled() ? host.context.now + kStallRetryInterval : Instant::min();
    deadline = std::min(deadline, std::max(shard.GetPublishedDeadline(), earliest_time));
  }
  for (size_t index = 1; index < workers.size(); ++index)
    deadline = std::min(deadline, workers[index].report_deadline.load());
  return deadline;
}

// Only for a switch with one worker.
void Dispatcher::ListHotMemory(PrefetchList& list) const {
  list.AddObjects(workers, shared.pages, shared.contexts, shared.pages.progress());
  list.AddMembers(shards, exclusive_retry_time_);
  workers.front().ListHotMemory(list);
  for (const Context& context : shared.contexts) {
    list.AddMembers(static_cast<const replica::Resources&>(context), context.now);
    list.AddMembers(context.shard_index, context.counters);
  }
  shards.front().ListHotMemory(list);
  shared.table.ListHotMemory(list);
  shared.replicator.ListHotMemory(list);
  host.ListHotMemory(list);
  list.AddObjects(shared.locations);
}

}  // namespace epochwall::datapath
