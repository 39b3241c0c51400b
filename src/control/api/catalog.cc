#include "control/api/catalog.h"

#include "control/api/catalog_state.h"
#include "control/api/delta_builder.h"
#include "control/api/history/record_projects.h"
#include "control/api/history/restore_record.h"
#include "control/api/history/retention.h"
#include "control/api/job.h"
#include "control/api/placement/placement_restore.h"
#include "control/api/placement/placement_upgrade.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/networks.h"
#include "control/api/resources/quarantine.h"
#include "control/api/store/cluster_version_row.h"
#include "control/api/store/former_hosts.h"
#include "control/api/store/instance_ports.h"

namespace epochwall::api {
namespace {

// Whether the encoded LogRecord `record` adds the history row of `project` for `epoch`.
bool HasHistoryRow(std::string_view record, uint64_t project, Epoch epoch) {
  return std::ranges::count(ListProjectsOfRecord(record, epoch), TenantId{project}) > 0;
}

}  // namespace

Catalog::Catalog(CatalogOptions options) : state_(std::make_shared<CatalogState>(std::move(options))) {}
Catalog::Catalog(Catalog&&) noexcept = default;
Catalog& Catalog::operator=(Catalog&&) noexcept = default;
Catalog::~Catalog() = default;

Execution Catalog::Execute(HttpRequest request, const RequestTime& time, const ExecutionOptions& options) {
  ParsedRequest parsed(std::move(request));
  return Execute(parsed, time, options);
}

Execution Catalog::Execute(ParsedRequest& request, const RequestTime& time, const ExecutionOptions& options) {
  Job job(*this, request, time, options);
  job.Run();
  return job.Finish(time.monotonic);
}

std::optional<proto::LogRecord> Catalog::ExecutePlacementBatch(const PlacementBatch& batch, Instant now) {
  const PriorityMutex::Guard guard(state_->database.mutex(), false);
  const Caller caller{kOperatorTenant};
  Edit edit(state_->store, caller, state_->random,
            {.epoch = state_->head_epoch + 1, .log_clock = state_->log_clock.Read(state_->store, now)});
  if (NeedsPlacementUpgrade(state_->store)) ContinuePlacementUpgrade(edit);
  ApplyPlacementBatch(edit, batch);
  if (edit.FinalizeChanges().empty()) return std::nullopt;
  edit.SetRow(MakeKey(RowType::kLogClock), edit.GetLogClock().SerializeAsString());
  proto::LogRecord record;
  CompleteRecord(edit, 0, record);
  state_->AddUnconfirmedEdit(edit);
  return record;
}

proto::LogRecord Catalog::RaiseClusterVersion(uint32_t version) {
  const PriorityMutex::Guard guard(state_->database.mutex(), false);
  const Caller caller{kOperatorTenant};
  Edit edit(state_->store, caller, state_->random, {.epoch = state_->head_epoch + 1});
  DeltaBuilder builder;
  RouterUpgrade& routers = state_->router_upgrade;
  if (version <= policy::kClusterVersion4 || routers.ReadNextRouters(state_->store, builder)) {
    if (routers.HasOutdatedProjects()) CancelWrites();  // They may hold those projects' locks.
    std::exchange(routers, {}).ScheduleAssignments(edit);
    WriteClusterVersion(edit, version);
    builder.AddClusterVersion(version);
  }
  proto::LogRecord record;
  for (proto::ScopeDelta& delta : builder.Finish()) *record.add_deltas() = std::move(delta);
  CompleteRecord(edit, 0, record);
  state_->AddUnconfirmedEdit(edit);
  return record;
}

proto::LogRecord Catalog::RecordDeliveredEvents(const DeliveredEvents& events) {
  const PriorityMutex::Guard guard(state_->database.mutex(), false);
  const Caller caller{kOperatorTenant};
  Edit edit(state_->store, caller, state_->random, {.epoch = state_->head_epoch + 1});
  WriteDeliveredEvents(edit, events);
  proto::LogRecord record;
  CompleteRecord(edit, 0, record);
  state_->AddUnconfirmedEdit(edit);
  return record;
}

std::optional<proto::LogRecord> Catalog::EndQuarantines(const std::vector<Quarantine>& quarantines) {
  const PriorityMutex::Guard guard(state_->database.mutex(), false);
  const Caller caller{kOperatorTenant};
  Edit edit(state_->store, caller, state_->random, {.epoch = state_->head_epoch + 1});
  const RowVersion version = state_->database.GetVersion(nullptr);
  for (const Quarantine& quarantine : quarantines)
    EndQuarantine(edit, quarantine, [&](std::string_view key) { return !version.IsCurrent(key); });
  if (edit.FinalizeChanges().empty()) return std::nullopt;
  proto::LogRecord record;
  CompleteRecord(edit, 0, record);
  state_->AddUnconfirmedEdit(edit);
  return record;
}

void Catalog::CancelWrites() {
  const PriorityMutex::Guard guard(state_->database.mutex(), false);
  state_->database.CancelWrites();
}

Epoch Catalog::GetHeadEpoch() const { return state_->head_epoch; }

void Catalog::Apply(const proto::LogRecord& record) {
  const PriorityMutex::Guard guard(state_->database.mutex(), false);
  CancelWrites();
  state_->unconfirmed.clear();
  state_->router_upgrade = {};
  state_->log_clock.Reset();
  auto& deferred = state_->database.tables().deferred_history();
  for (const proto::RowChange& row : record.rows()) {
    if (deferred && !row.has_value() && IsImmutableRow(row.key())) deferred->NoteExpiry(RetainedKey::Decode(row.key()));
    state_->store.Set(row.key(), row.has_value() ? RowValue(row.value()) : std::nullopt);
    if (GetRowType(row.key()) == RowType::kCounter) ReadCounter(state_->store);  // Checks the format version.
  }
  state_->head_epoch = record.epoch();
}

void Catalog::Confirm(Epoch epoch) {
  while (!state_->unconfirmed.empty() && state_->unconfirmed.front().epoch <= epoch) state_->unconfirmed.pop_front();
}

void Catalog::RollBack(Epoch epoch) {
  const PriorityMutex::Guard guard(state_->database.mutex(), false);
  CancelWrites();
  for (auto& unconfirmed = state_->unconfirmed; !unconfirmed.empty() && unconfirmed.back().epoch > epoch;
       unconfirmed.pop_back()) {
    state_->store.Undo(std::move(unconfirmed.back().undo_log));
    state_->head_epoch = unconfirmed.back().previous_epoch;
    state_->router_upgrade = {};
  }
}

proto::LogRecord Catalog::RaiseGeneration(uint64_t generation) {
  const Caller caller{kOperatorTenant};
  Edit edit(state_->store, caller, state_->random, {generation << kGenerationShift});
  edit.SkipNumbersBelow((generation << kGenerationShift) + 1);
  edit.WriteCounter();
  proto::LogRecord record;
  CompleteRecord(edit, 0, record);
  state_->AddUnconfirmedEdit(edit);
  return record;
}

void Catalog::RestorePlacements(const Catalog* live, bool keeps_saved_bindings) {
  const Caller caller{kOperatorTenant};
  Edit edit(state_->store, caller, state_->random, {state_->head_epoch});
  edit.FinalizeChanges();  // Lifts the limits of a request.
  api::RestorePlacements(edit, live ? &live->state_->store : nullptr, keeps_saved_bindings);
  state_->AddUnconfirmedEdit(edit);
}

void Catalog::LoadRow(std::string_view key, std::string_view value) {
  auto& deferred = state_->database.tables().deferred_history();
  if (deferred && GetRowType(key) == RowType::kIdempotencyTags) return deferred->AddTags(key, value);
  state_->store.Set(key, std::string(value));
}

void Catalog::LoadRowWithoutIndexes(std::string_view key, std::string value) {
  if (GetRowType(key) != RowType::kResource) return LoadRow(key, value);
  state_->database.tables().LoadResource(ReadNumber(key, 1), std::move(value));
}

void Catalog::BuildIndexes(replication::Worker* worker, absl::FunctionRef<void()> meanwhile) {
  RowTables& tables = state_->database.tables();
  if (!tables.LacksIndexes()) return meanwhile();
  if (worker != nullptr) worker->Post([state = state_] { state->database.tables().BuildIndexes(); });
  meanwhile();
  worker != nullptr ? worker->WaitUntilIdle() : tables.BuildIndexes();
  tables.FinishIndexes();
}

void Catalog::FinishLoading(Epoch head_epoch) {
  ReadCounter(state_->store);  // Checks the format version.
  state_->head_epoch = head_epoch;
}

void Catalog::VisitRowsFrom(std::string_view first_key,
                            absl::FunctionRef<bool(std::string_view key, std::string_view value)> visit) const {
  state_->store.VisitRowsFrom(first_key, visit);
}

size_t Catalog::GetRowCount() const { return state_->store.GetRowCount(); }

void Catalog::VisitPolicyRowsFrom(std::string_view first_key, RowVisitor visit) const {
  bool continues = true;
  bool has_reached_history = false;
  const auto visit_until_history = [&](std::string_view key, std::string_view value) {
    has_reached_history = IsImmutableRow(key);
    return !has_reached_history && (continues = visit(key, value));
  };
  VisitRowsFrom(first_key, visit_until_history);
  if (has_reached_history) VisitRowsFrom(MakeKey(RowType::kIdempotency, UINT64_MAX, UINT64_MAX), visit_until_history);
  if (!continues) return;
  const RetainedRows& generated_keys =
      state_->store.GetRetainedRows(RowType::kIdempotency, /*are_generated_keys=*/true);
  state_->store.GetRetainedRows(RowType::kIdempotency).VisitTagsFrom(first_key, visit, generated_keys);
}

void Catalog::DeferHistory(Epoch last_epoch) { state_->database.tables().deferred_history().emplace(last_epoch); }

void Catalog::LoadHistoryRow(std::string_view key, std::string value) {
  const PriorityMutex::Guard guard(state_->database.mutex(), false);
  RowTables& tables = state_->database.tables();
  if (!tables.deferred_history().value().MayHaveRow(RetainedKey::Decode(key)) || tables.Find(key) != nullptr) return;
  RowUpdate update(key, std::move(value));
  tables.Apply(update);  // With no before-image: the row is older than every snapshot.
}

void Catalog::FinishLoadingHistory() {
  const PriorityMutex::Guard guard(state_->database.mutex(), false);
  state_->database.tables().deferred_history().reset();
}

bool Catalog::IsHistoryLoaded() const { return state_->store.IsHistoryLoaded(); }

std::vector<proto::ScopeDelta> Catalog::ExportSnapshots() const { return BuildSnapshots(state_->store); }

proto::RelaySet Catalog::GetRelays() const { return state_->router.GetRelays(state_->store); }

uint32_t Catalog::GetClusterVersion() const { return ReadClusterVersion(state_->store); }

std::vector<proto::Host> Catalog::ListHosts() const {
  std::vector<proto::Host> hosts;
  for (const uint64_t number : state_->store.GetIndex().List(Index::kProject, Resource::kHost, std::nullopt)) {
    hosts.push_back(state_->store.GetResource(number).host());
  }
  return hosts;
}

const PlacementRows& Catalog::GetPlacements() const { return state_->store.GetPlacements(); }

std::vector<NetworkTransition> Catalog::ListNetworkTransitions() const {
  return ListUnfinishedTransitions(state_->store);
}

const RowStore& Catalog::GetRows() const { return state_->store; }

const PortStatuses& Catalog::GetPortStatuses() const { return *state_->database.port_statuses(); }

void Catalog::SetPortStatuses(const PortStatuses& statuses) {
  state_->database.port_statuses() = std::make_shared<PortStatuses>(statuses);
}

std::set<std::string> Catalog::TakeHostsWithChangedPorts() {
  const PriorityMutex::Guard guard(state_->database.mutex(), false);
  return state_->database.TakeHostsWithChangedPorts();
}

std::optional<Caller> Catalog::Authenticate(const ParsedRequest& request, WallTime now) const {
  return state_->Authenticate(request, now);
}

bool Catalog::IsEpochVisible(const Caller& caller, Epoch epoch, std::optional<std::string_view> record) const {
  const RowStore& store = state_->store;
  const uint64_t project = ToNumber(caller.tenant);
  RefuseDiscardedEpoch(store, "Epoch", epoch);
  try {
    if (caller.IsOperator()) {
      RefuseUnrecordedEpoch(store, project, "Epoch", epoch, state_->head_epoch);
      return true;
    }
    // Without its record, an epoch counts as affecting every host, so the answer reveals nothing about it.
    if (epoch <= GetHistoryFloor(store, project)) return !record || HasHistoryRow(*record, project, epoch);
    return store.GetRetainedRows(RowType::kHistory).Find(project, epoch) != nullptr ||
           store.FindHistoryRow(project, epoch, epoch + 1, /*is_newest=*/true);  // Throws if the row may be unloaded.
  } catch (const HistoryNotLoaded&) {
    throw ApiError(503, "ServiceUnavailable", "The controller is loading the history from etcd.");
  }
}

std::vector<ScopeId> Catalog::ListOperatorAddressGroups() const {
  std::vector<ScopeId> scopes;
  for (const uint64_t number :
       state_->store.GetIndex().List(Index::kProject, Resource::kAddressGroup, ToNumber(kOperatorTenant))) {
    scopes.push_back(ScopeId{number});
  }
  return scopes;
}

std::vector<uint64_t> Catalog::ListFormerHosts(TenantId tenant) const {
  return ReadFormerHosts(state_->store, ToNumber(tenant));
}

std::optional<proto::Resource> Catalog::FindResource(const Caller& caller, uint64_t number) const {
  std::optional<Resource> resource = state_->store.FindResource(number);
  if (resource && !View(state_->store, caller).IsVisible(*resource)) resource.reset();
  return resource;
}

std::optional<proto::Resource> Catalog::FindResource(const Caller& caller, ResourceKind kind,
                                                     std::string_view id) const {
  return View(state_->store, caller).Find(kind, id);
}

std::vector<proto::Resource> Catalog::FindResourcesByName(const Caller& caller, ResourceKind kind,
                                                          std::string_view name, TenantId tenant,
                                                          size_t max_count) const {
  std::vector<Resource> resources;
  const auto project = tenant != TenantId{} ? std::optional<uint64_t>(ToNumber(tenant)) : std::nullopt;
  for (const uint64_t number : View(state_->store, caller).ListByName(kind, name, project, max_count)) {
    resources.push_back(state_->store.GetResource(number));
  }
  return resources;
}

}  // namespace epochwall::api
