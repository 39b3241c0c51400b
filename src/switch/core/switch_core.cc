#include "switch/core/switch_core.h"

#include <fmt/format.h>

#include <random>

#include "common/logging.h"

namespace epochwall::vswitch {
namespace {

// A cached watermark lets a switch whose tenants are quiet resume by delta after a restart.
constexpr Duration kWatermarkCacheInterval = 5s;
// About the encoded size of a rule or a port.
constexpr size_t kBytesPerChange = 32;
constexpr Duration kBarrierPollInterval = 100us;

std::vector<TenantId> ListEditedTenants(const policy::CommitResult& result) {
  std::vector<TenantId> tenants = result.changed_scopes;
  // Only `port_changes` names a tenant that the update removes.
  for (const policy::PortChange& change : result.port_changes) {
    if (tenants.empty() || tenants.back() != change.tenant) tenants.push_back(change.tenant);
  }
  std::ranges::sort(tenants);
  return tenants;
}

}  // namespace

std::vector<proto::Relay> SwitchCore::Options::ListRelays(const policy::Store& store) const {
  const auto& relay_set = store.GetRelaySet();
  if (!relay_set || relay_set->relays().empty()) return relays;
  return {relay_set->relays().begin(), relay_set->relays().end()};
}

struct SwitchCore::PendingUpdate {
  // Returns false if `budget` is too small.
  bool Prepare(const SwitchCore& core, policy::WorkBudget budget) {
    try {
      prepared = core.policy_->PrepareDeltas(queued, budget);
    } catch (const policy::InvalidDelta& invalid_delta) {
      error = invalid_delta.what();
    }
    if (prepared) encoded = std::make_shared<UpdateLog::EncodedUpdate>(queued);
    return prepared || error;
  }

  replication::QueuedUpdate queued;
  policy::PreparedUpdate prepared;
  std::shared_ptr<UpdateLog::EncodedUpdate> encoded;
  std::optional<std::string> error;
};

SwitchCore::SwitchCore(Instant now, const Options& options, const Dependencies& dependencies,
                       std::unique_ptr<CachedPolicy> policy)
    : environment_(dependencies.environment),
      output_(dependencies.output),
      host_id_(options.datapath.host_id),
      max_inline_update_size_(options.max_inline_update_size),
      start_time_(now),
      policy_(policy ? std::move(policy)
                     : std::make_unique<CachedPolicy>(dependencies.cache_file, options.datapath.cluster_id, host_id_,
                                                      environment_)),
      last_cache_time_(now),
      datapath_(options.datapath, store_, leases_, dependencies.state_file, dependencies.output, MakeTime(now)),
      update_log_(datapath_.GetPages(), dependencies.state_file, *policy_),
      subscriber_(MakeSubscriberOptions(options, ReplayUpdateLog(now)), dependencies.transport, *this),
      queries_(options.datapath.host_id,
               {.store = store_,
                .datapath = datapath_,
                .paths = paths_,
                .environment = environment_,
                .get_status = [this](Instant query_time) { return GetStatus(query_time); },
                .send_answer = [this](uint64_t query_id,
                                      std::string payload) { subscriber_.SendAnswer(query_id, std::move(payload)); }}) {
}

replication::Position SwitchCore::ReplayUpdateLog(Instant now) {
  // A handover has advanced the position past the cache's.
  if (policy_->position != policy_->loaded_position) return policy_->position;
  const ExclusiveAccess access(datapath_);
  update_log_.ReplayUpdates([&](proto::PolicyUpdate update) {
    const Epoch epoch = update.position().epoch();
    PendingUpdate pending{{std::move(update)}};
    if (pending.queued.update.deltas().empty()) {
      store_.AdvanceTo(epoch);
      datapath_.HandleWatermark(MakeTime(now));
    } else {
      pending.Prepare(*this, policy::WorkBudget());
      if (pending.error) return false;
      datapath_.HandlePolicyChange(MakeTime(now), store_.Commit(epoch, std::move(pending.prepared)));
    }
    policy_->RecordUpdate(pending.queued.update);
    AppendToCache(now, std::move(pending.queued));
    return true;
  });
  return policy_->position;
}

replication::Subscriber::Options SwitchCore::MakeSubscriberOptions(const Options& options,
                                                                   const replication::Position& position) const {
  return {.cluster_id = options.datapath.cluster_id,
          .host_id = options.datapath.host_id,
          .relays = options.ListRelays(store_),
          .seed = std::mt19937_64(~options.datapath.seed)(),
          .position = position,
          .scopes = position.epoch == 0 ? std::vector<ScopeId>() : store_.ListScopes(),
          .fallback_relays = options.relays,
          .max_decoded_size = kBytesPerChange * options.max_inline_update_size,
          .needs_start_epoch = datapath_.NeedsStartEpoch(),
          .min_preload_item_count = options.min_preload_item_count,
          .leaves = options.leaves,
          .pending_deltas = policy_->pending_deltas,
          .partial_groups = store_.ListPartialGroups(),
          .min_lag_bytes = options.min_lag_bytes,
          .lagging_tenants = store_.ListLaggingTenants(),
          .min_deferring_port_count = options.datapath.min_deferring_port_count,
          .near_relays = options.near_relays};
}

void SwitchCore::ProcessVmFrames(Instant now, std::span<const datapath::Datagram> frames, size_t worker_index) {
  datapath_.ProcessVmFrames(MakeTime(now), frames, worker_index);
}

void SwitchCore::ProcessTunnelDatagrams(Instant now, std::span<const datapath::Datagram> datagrams,
                                        size_t worker_index) {
  datapath_.ProcessTunnelDatagrams(MakeTime(now), datagrams, worker_index);
}

void SwitchCore::HandleMessage(Instant now, replication::LinkId link, std::string_view message) {
  subscriber_.HandleMessage(now, link, message);
}

void SwitchCore::HandleClose(Instant now, replication::LinkId link) { subscriber_.HandleClose(now, link); }

Instant SwitchCore::Poll(Instant now) {
  if (partly_logged_update_) LogAndCommitUpdate(now, std::exchange(partly_logged_update_, nullptr));
  if (stalled_update_) CommitUpdate(now, std::exchange(stalled_update_, nullptr));
  if (datapath_.GetNextDeadline() <= now) datapath_.Tick(MakeTime(now));
  if (const auto request = datapath_.TakePlacementRequest()) subscriber_.RequestPlacement(*request);
  subscriber_.RequestClaims(datapath_.TakeClaimRequests(now));
  if (datapath_.TakeUpdateRequest(now)) subscriber_.RequestUpdate();
  queries_.RunSlice(now);
  paths_.Poll(now);
  cache_writer_.Poll(now);
  update_log_.FreeCachedPages(now, !cache_writer_.HasQueuedWrites() && !cache_writer_.is_behind());
  if (!unsent_epochs_.empty()) UpdateReportLimit();
  port_monitor_.SetTime(now);
  subscriber_deadline_ = subscriber_.Poll(now);
  if (!unsent_epochs_.empty()) subscriber_deadline_ = std::min(subscriber_deadline_, now + kBarrierPollInterval);
  if (stalled_update_) subscriber_deadline_ = std::min(subscriber_deadline_, now + datapath::kStallRetryInterval);
  return std::max(now, GetNextDeadline());
}

Instant SwitchCore::GetNextDeadline() const {
  return queries_.HasWork() || partly_logged_update_ ? Instant::min()
                                                     : std::min({subscriber_deadline_, datapath_.GetNextDeadline(),
                                                                 paths_.GetNextDeadline(), queries_.GetNextDeadline()});
}

void SwitchCore::ListHotMemory(PrefetchList& list) const {
  list.AddObjects(host_id_, datapath_, subscriber_deadline_, paths_);
  leases_.ListHotMemory(list);
  store_.ListHotMemory(list);
  datapath_.ListHotMemory(list);
}

void SwitchCore::RunPreloadWork(Instant /*now*/, std::function<void()> work, std::function<void(Instant)> finish) {
  environment_.RunInBackground(BackgroundQueue::kPreload, std::move(work), std::move(finish));
}

void SwitchCore::RunLagWork(Instant /*now*/, std::function<void()> work, std::function<void(Instant)> finish) {
  environment_.RunInBackground(BackgroundQueue::kLag, std::move(work), std::move(finish));
}

void SwitchCore::AddPortReport(proto::SwitchReport& report) {
  *report.mutable_ports() = port_monitor_.UpdateReport();
  report.set_applied_cluster_version(store_.GetClusterVersion());
}

void SwitchCore::ApplyUpdate(Instant now, replication::QueuedUpdate queued) {
  const bool fits_one_slice = UpdateLog::FitsOneSlice(queued);
  if (fits_one_slice && queued.update.deltas().empty() && queued.preloads.empty())
    return ApplyWatermark(now, std::move(queued.update));
  const auto pending = std::make_shared<PendingUpdate>(PendingUpdate{std::move(queued)});
  if (fits_one_slice && GetUpdateSize(pending->queued.update) <= max_inline_update_size_ &&
      pending->Prepare(*this, policy::WorkBudget(max_inline_update_size_))) {
    return LogAndCommitUpdate(now, pending);
  }
  // The subscriber hands over no other update meanwhile, so the store does not change under Prepare.
  environment_.RunInBackground(
      BackgroundQueue::kPolicy, [this, pending] { pending->Prepare(*this, policy::WorkBudget()); },
      [this, pending](Instant finish_time) { LogAndCommitUpdate(finish_time, pending); });
}

void SwitchCore::ApplyWatermark(Instant now, proto::PolicyUpdate update) {
  const bool advances = update.position().epoch() > store_.applied_epoch();
  if (advances) {
    store_.AdvanceTo(update.position().epoch());
    datapath_.HandleWatermark(MakeTime(now));
  }
  policy_->RecordUpdate(update);
  // The next process needs the epoch that activates the table too, and may not reach a relay.
  const bool is_due = !datapath_.IsActive() || now - last_cache_time_ >= kWatermarkCacheInterval;
  if ((advances && is_due) || update.has_pending_deltas()) {
    replication::QueuedUpdate queued{std::move(update)};
    update_log_.Append(queued);
    AppendToCache(now, std::move(queued));
  }
  subscriber_.FinishUpdate(now);
}

void SwitchCore::LogAndCommitUpdate(Instant now, const std::shared_ptr<PendingUpdate>& pending) {
  if (pending->error || update_log_.WriteSlice(*pending->encoded)) return CommitUpdate(now, pending);
  partly_logged_update_ = pending;
}

void SwitchCore::CommitUpdate(Instant now, const std::shared_ptr<PendingUpdate>& update) {
  PendingUpdate& pending = *update;
  const Epoch epoch = pending.queued.update.position().epoch();
  if (pending.error) {
    spdlog::error("cannot apply epoch {}: {}", epoch, *pending.error);
    return subscriber_.FailUpdate(now);
  }
  policy::CommitResult result;
  {
    std::optional<ExclusiveAccess> access;
    if (datapath_.NeedsExclusiveAccess(*pending.prepared) &&
        !access.emplace(datapath_, MakeTime(now), ExclusiveAccess::ForUpdate())) {
      stalled_update_ = update;
      return;
    }
    if (const proto::PolicyUpdate& message = pending.queued.update; message.has_scope_list())
      datapath_.SetHasPendingTenants(!message.scope_list().pending_scopes().empty());
    result = store_.Commit(epoch, std::move(pending.prepared));
    if (!result.port_changes.empty()) environment_.CheckAttachedDevices();
    policy_->RecordUpdate(pending.queued.update);
    update_log_.FinishRecord(*pending.encoded);  // Before any worker uses the update.
    datapath_.HandlePolicyChange(MakeTime(now), result);
    unsent_epochs_.push_back({epoch, ListEditedTenants(result)});
    subscriber_.HoldReports();
  }
  AppendToCache(now, std::move(pending.queued));
  port_monitor_.HandlePolicyChange(result);
  if (!result.port_changes.empty()) {
    const policy::Host* host = store_.FindHostById(host_id_);
    environment_.HandlePortChanges(
        host != nullptr && std::ranges::count(result.port_changes, host->number, &policy::PortChange::new_host) != 0);
  }
  if (pending.encoded->bytes.size() > UpdateLog::kSliceBytes) result.garbage.push_back(std::move(pending.encoded));
  if (!result.garbage.empty()) {
    const BackgroundQueue queue =
        cache_writer_.is_skipping_updates() ? BackgroundQueue::kPolicy : BackgroundQueue::kStorage;
    environment_.RunInBackground(queue, [garbage = std::move(result.garbage)] {}, {});
  }
  UpdateReportLimit();
  subscriber_.FinishUpdate(now);
}

// An update is enforced only once every shard has adopted it, and the frames that were judged before have left. One
// that ends a tenant's lag or preload may keep the epoch.
void SwitchCore::UpdateReportLimit() {
  const Epoch min_shard_epoch = datapath_.GetMinShardEpoch();
  for (UnsentEpoch& unsent : unsent_epochs_) {
    if (unsent.barrier) continue;
    if (min_shard_epoch < unsent.next_epoch) break;
    unsent.barrier = output_.StartTenantBarrier(
        [&](TenantId tenant) { return std::ranges::binary_search(unsent.edited_tenants, tenant); });
  }
  const auto has_passed = [&](const UnsentEpoch& unsent) {
    return unsent.barrier && output_.HasPassedBarrier(*unsent.barrier);
  };
  const auto first_unsent = std::ranges::find_if_not(unsent_epochs_, has_passed);
  subscriber_.ReleaseReports(first_unsent - unsent_epochs_.begin());
  unsent_epochs_.erase(unsent_epochs_.begin(), first_unsent);
}

void SwitchCore::AppendToCache(Instant now, replication::QueuedUpdate queued) {
  last_cache_time_ = now;
  cache_writer_.Append(std::move(queued));
}

void SwitchCore::AddLease(Instant now, lease::Lease lease) {
  leases_.Add(now, lease, lease::Grantor::kRelay);
  datapath_.HandleLease(MakeTime(now));
}

void SwitchCore::HandleQuery(Instant /*now*/, uint64_t query_id, std::string_view payload) {
  queries_.StartQuery(query_id, payload);
}

std::unique_ptr<policy::Scope> SwitchCore::CopyScope(ScopeId id) {
  const policy::Scope* const scope = store_.FindScope(id);
  return scope == nullptr ? nullptr : std::make_unique<policy::Scope>(*scope);
}

uint64_t SwitchCore::GetConnectionCount() { return datapath_.GetTable().GetUsage().entry_count; }

bool SwitchCore::HasDevice(const policy::Port& port) {
  const datapath::DeviceState state = output_.GetDeviceState(port.id, port.udp_address);
  return state == datapath::DeviceState::kPresent ||
         (state == datapath::DeviceState::kUnknown && environment_.HasTranslatedListener(port.udp_address));
}

std::vector<std::string> SwitchCore::ListProblems(Instant now) const {
  std::vector<std::string> problems;
  if (std::string problem = subscriber_.DescribeProblem(now); !problem.empty()) problems.push_back(std::move(problem));
  if (!leases_.CanAdmit(now, store_.applied_epoch())) {
    problems.push_back(
        fmt::format("no relay's lease covers applied epoch {}: new connections are refused", store_.applied_epoch()));
  } else if (!leases_.CanAdmit(now, store_.GetMinAppliedEpoch())) {
    problems.push_back(
        fmt::format("a tenant's large edit after epoch {} has not arrived: its new connections are refused",
                    store_.GetMinAppliedEpoch()));
  }
  const datapath::Status status = datapath_.GetHealthStatus();
  if (status.entry_count >= status.max_entries) {
    problems.push_back(fmt::format("the connection table is full at {} entries", status.entry_count));
  } else if (status.has_table_full_drop) {
    problems.emplace_back("the connection table was full within the last minute");
  }
  if (status.is_restoring) problems.emplace_back("connections are being restored from the holders of their replicas");
  if (status.is_refilling) problems.emplace_back("the replicas that this switch holds are being refilled");
  if (status.has_blocking_holder)
    problems.emplace_back("new connections wait for a holder that does not answer and has not been replaced");
  if (status.awaits_first_holders) problems.emplace_back("the controller has not listed this host's holders yet");
  if (cache_writer_.is_behind()) problems.emplace_back("the policy cache in state_dir cannot be written");
  return problems;
}

proto::StatusAnswer SwitchCore::GetStatus(Instant now) const {
  const datapath::Status status = datapath_.GetStatus();
  proto::StatusAnswer answer;
  answer.set_version(EPOCHWALL_VERSION);
  answer.set_uptime_seconds((now - start_time_) / 1s);
  answer.set_connection_count(status.entry_count);
  answer.set_max_connections(status.max_entries);
  answer.set_admits_connections(leases_.CanAdmit(now, store_.applied_epoch()));
  answer.set_missing_backup_count(status.missing_replica_count);
  answer.set_is_restoring(status.is_restoring);
  for (std::string& problem : ListProblems(now)) answer.add_problems(std::move(problem));
  paths_.AddFailures(now, answer);
  if (status_source_) status_source_(answer);
  return answer;
}

}  // namespace epochwall::vswitch
