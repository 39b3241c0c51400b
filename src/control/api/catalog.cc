#include "control/api/catalog.h"

#include <fmt/format.h>

#include <deque>

#include "control/api/delta_builder.h"
#include "control/api/history/changes.h"
#include "control/api/history/history.h"
#include "control/api/history/idempotency.h"
#include "control/api/history/log_clock.h"
#include "control/api/history/retention.h"
#include "control/api/placement/placement_restore.h"
#include "control/api/placement/placement_upgrade.h"
#include "control/api/rate_limiter.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/cluster.h"
#include "control/api/resources/discovery.h"
#include "control/api/resources/quotas.h"
#include "control/api/router.h"

namespace epochwall::api {
namespace {

constexpr int64_t kReadUnitsPerSecond = 5'000;

int64_t ToUnixSeconds(WallTime time) {
  return std::chrono::floor<std::chrono::seconds>(time.time_since_epoch()).count();
}

void RefuseDryRun(const Call& call) {
  if (const auto value = call.FindParameter("dry_run"); value && ReadBoolean("dry_run", json::value(*value))) {
    ThrowInvalidInput("dry_run", *value, "is not supported on this path");
  }
}

// One unit is a usual request. Larger ones cost more, by their body, the rows they access and their response.
uint64_t ComputeCost(const HttpRequest& request, const HttpResponse& response, uint64_t accessed_bytes) {
  const uint64_t accessed_bytes_per_unit = request.method == "GET" ? 4096 : 16384;
  return 1 + request.body.size() / 2048 + accessed_bytes / accessed_bytes_per_unit + response.body.size() / 65536;
}

std::vector<proto::ScopeDelta> BuildDeltas(const RowStore& store, const UndoLog& settled,
                                           const std::vector<proto::ResourceChange>& changes) {
  DeltaBuilder builder;
  for (const proto::ResourceChange& change : changes) builder.Add(change);
  if (std::ranges::binary_search(settled, MakeKey(RowType::kRelays), {}, &UndoEntry::key)) {
    builder.AddRelays(FindRelays(store).value());
  }
  return builder.Finish();
}

proto::LogRecord BuildRecord(const Edit& edit, std::vector<proto::ScopeDelta> deltas) {
  proto::LogRecord record;
  record.set_epoch(edit.GetEpoch());
  AppendPlacementDeltas(edit.GetStore(), edit.GetUndoLog(), deltas);
  for (proto::ScopeDelta& delta : deltas) *record.add_deltas() = std::move(delta);
  size_t largest_row = 0;
  for (const UndoEntry& entry : edit.GetUndoLog()) {
    proto::RowChange& row = *record.add_rows();
    row.set_key(entry.key);
    if (const std::string* value = edit.GetStore().Find(entry.key)) row.set_value(*value);
    largest_row = std::max(largest_row, row.key().size() + row.value().size());
  }
  constexpr size_t kSealBytes = 64;  // What the owner adds.
  if (largest_row > kMaxRowBytes || record.ByteSizeLong() + kSealBytes > kMaxRecordBytes) {
    ThrowTooLarge(fmt::format("The change takes {} bytes to log, too many for one epoch; make it in several steps.",
                              record.ByteSizeLong()));
  }
  return record;
}

}  // namespace

struct Catalog::State {
  struct UnconfirmedEpoch {
    Epoch epoch;
    Epoch previous_epoch;
    UndoLog undo_log;
  };

  explicit State(CatalogOptions options)
      : router(options.admin_token, std::move(options.initial_relays)), random(std::move(options.random_seed)) {}

  std::optional<Caller> Authenticate(const ParsedRequest& request, WallTime now) const {
    return router.GetAuthority().Authenticate(store, request.token_digest(), ToUnixSeconds(now));
  }

  // Authenticates, runs `handle` and charges the caller for it. Returns its response, or the error that it threw.
  HttpResponse Serve(ParsedRequest& request, const RequestTime& time,
                     absl::FunctionRef<HttpResponse(const Caller&, Call&)> handle) {
    const std::optional<Caller> caller = Authenticate(request, time.wall);
    const uint64_t initial_accessed_bytes = store.GetAccessedBytes();
    HttpResponse response;
    try {
      Call& call = request.GetCall();
      if (call.segments.empty() && call.method == "GET") return MakeJsonResponse(200, ListVersions(call));
      if (!caller) return MakeUnauthorizedResponse();
      response = handle(*caller, call);
    } catch (const ApiError& error) {
      response = MakeErrorResponse(error.status, error.type, error.what());
    }
    if (caller && response.status != 429) {
      const uint64_t cost = ComputeCost(request, response, store.GetAccessedBytes() - initial_accessed_bytes);
      (request.method == "GET" ? read_limiter : write_limiter).Charge(caller->tenant, cost);
    }
    return response;
  }

  void Admit(const Caller& caller, const Call& call, Instant now) {
    if (caller.IsOperator()) return;
    const bool is_read = call.method == "GET";
    const int64_t rate =
        is_read ? kReadUnitsPerSecond : GetQuota(store.GetProject(ToNumber(caller.tenant)), kEditRateQuota);
    if (rate == kUnlimited || (is_read ? read_limiter : write_limiter).Admit(caller.tenant, rate, now)) return;
    throw ApiError(
        429, "RateLimitExceeded",
        fmt::format("The project exceeds its limit of {} {}.", rate, is_read ? "reads per second" : kEditRateQuota));
  }

  HttpResponse Write(ParsedRequest& request, const RequestTime& time, const Caller& caller, Call& call,
                     std::optional<proto::LogRecord>& record) {
    proto::LogClockReading reading = log_clock.Read(store, head_epoch, time.monotonic);
    // A retry is answered before the rate limit applies: a 429 would claim that the write had no effect.
    const std::optional<IdempotencyKey>& key = request.GetIdempotencyKey();
    if (const auto result = key ? key->FindResult(View(store, caller)) : std::nullopt) return Replay(*result);
    Admit(caller, call, time.monotonic);

    json::value body_storage;
    call.body = &request.GetJsonBody(body_storage);
    Edit edit(store, caller, random, {head_epoch + 1, ToUnixSeconds(time.wall), std::move(reading)});
    if (key) CheckRetentionCapacity(edit, kIdempotencyRetention);
    proto::WriteResult result = router.ExecuteWrite(edit, call);
    const UndoLog& settled = edit.Settle();
    if (settled.empty() && call.HasPath({"v1", "hosts"})) {  // Registered already.
      result.set_epoch(head_epoch);
      return router.RenderWriteResult(store, result);
    }
    HttpResponse response = router.RenderWriteResult(store, result);
    std::vector<proto::ResourceChange> changes = ListResourceChanges(store, settled);
    std::vector<proto::ScopeDelta> deltas = BuildDeltas(store, settled, changes);
    UpdatePlacements(edit, changes);
    RecordHistory(edit, call, std::move(changes));
    if (key) key->RecordResult(edit, std::move(result), response);
    ExpireRows(edit, kIdempotencyRetention, {ToNumber(caller.tenant)});
    edit.SetRow(MakeKey(RowType::kLogClock), edit.GetLogClock().SerializeAsString());
    record = BuildRecord(edit, std::move(deltas));
    Keep(edit);
    return response;
  }

  HttpResponse Replay(const proto::WriteResult& result) const {
    try {
      HttpResponse response = router.RenderWriteResult(store, result);
      response.headers["Idempotent-Replayed"] = "true";
      return response;
    } catch (const ApiError& error) {
      // The groups in the response have grown past its limit. A 4xx would deny that the write took effect.
      throw ApiError(500, "ReplayFailed", fmt::format("The write is epoch {}. {}", result.epoch(), error.what()));
    }
  }

  void Keep(Edit& edit) {
    unconfirmed.push_back({edit.GetEpoch(), head_epoch, edit.Keep()});
    head_epoch = edit.GetEpoch();
  }

  Router router;
  RandomSource random;
  RowStore store;
  LogClock log_clock;
  Epoch head_epoch = 0;
  std::deque<UnconfirmedEpoch> unconfirmed;
  RateLimiter read_limiter;
  RateLimiter write_limiter;
};

Catalog::Catalog(CatalogOptions options) : state_(std::make_unique<State>(std::move(options))) {}
Catalog::Catalog(Catalog&&) noexcept = default;
Catalog& Catalog::operator=(Catalog&&) noexcept = default;
Catalog::~Catalog() = default;

Execution Catalog::Execute(HttpRequest request, const RequestTime& time) {
  ParsedRequest parsed(std::move(request));
  return Execute(parsed, time);
}

Execution Catalog::Execute(ParsedRequest& request, const RequestTime& time) {
  Execution execution;
  execution.response = state_->Serve(request, time, [&](const Caller& caller, Call& call) {
    if (call.method != "GET") {
      RefuseDryRun(call);
      return state_->Write(request, time, caller, call, execution.record);
    }
    state_->Admit(caller, call, time.monotonic);
    return state_->router.ExecuteRead(View(state_->store, caller), call, state_->head_epoch);
  });
  execution.epoch = state_->head_epoch;
  return execution;
}

// The write takes its usual path, so that every limit applies, including those of the record and the response.
DryRunResult Catalog::ExecuteDryRun(HttpRequest request, const RequestTime& time) {
  ParsedRequest parsed(std::move(request));
  const Epoch head_epoch = state_->head_epoch;
  std::optional<proto::LogRecord> record;
  HttpResponse response = state_->Serve(parsed, time, [&](const Caller& caller, Call& call) {
    return state_->Write(parsed, time, caller, call, record);
  });
  RollBack(head_epoch);
  DryRunResult result;
  if (response.status >= 400) result.error = std::move(response);
  if (record) std::ranges::move(*record->mutable_deltas(), std::back_inserter(result.deltas));
  std::erase_if(result.deltas, [](const proto::ScopeDelta& delta) { return delta.is_placement(); });
  return result;
}

std::optional<proto::LogRecord> Catalog::ExecutePlacementBatch(const PlacementBatch& batch, Instant now) {
  const Caller caller{kOperatorTenant};
  Edit edit(
      state_->store, caller, state_->random,
      {.epoch = state_->head_epoch + 1, .log_clock = state_->log_clock.Read(state_->store, state_->head_epoch, now)});
  if (NeedsPlacementUpgrade(state_->store)) ContinuePlacementUpgrade(edit);
  ApplyPlacementBatch(edit, batch);
  if (edit.Settle().empty()) return std::nullopt;
  edit.SetRow(MakeKey(RowType::kLogClock), edit.GetLogClock().SerializeAsString());
  proto::LogRecord record = BuildRecord(edit, {});
  state_->Keep(edit);
  return record;
}

Epoch Catalog::GetHeadEpoch() const { return state_->head_epoch; }

void Catalog::Apply(const proto::LogRecord& record) {
  state_->unconfirmed.clear();
  state_->log_clock.Reset();
  for (const proto::RowChange& row : record.rows()) {
    state_->store.Set(row.key(), row.has_value() ? RowValue(row.value()) : std::nullopt);
    if (GetRowType(row.key()) == RowType::kCounter) ReadCounter(state_->store);  // Checks the format version.
  }
  state_->head_epoch = record.epoch();
}

void Catalog::Confirm(Epoch epoch) {
  while (!state_->unconfirmed.empty() && state_->unconfirmed.front().epoch <= epoch) state_->unconfirmed.pop_front();
}

void Catalog::RollBack(Epoch epoch) {
  for (auto& unconfirmed = state_->unconfirmed; !unconfirmed.empty() && unconfirmed.back().epoch > epoch;
       unconfirmed.pop_back()) {
    state_->store.Undo(std::move(unconfirmed.back().undo_log));
    state_->head_epoch = unconfirmed.back().previous_epoch;
  }
}

proto::LogRecord Catalog::RaiseGeneration(uint64_t generation) {
  const Caller caller{kOperatorTenant};
  Edit edit(state_->store, caller, state_->random, {generation << kGenerationShift});
  edit.SkipNumbersBelow((generation << kGenerationShift) + 1);
  edit.Settle();
  proto::LogRecord record = BuildRecord(edit, {});
  state_->Keep(edit);
  return record;
}

void Catalog::RestorePlacements(const Catalog* live) {
  const Caller caller{kOperatorTenant};
  Edit edit(state_->store, caller, state_->random, {state_->head_epoch});
  edit.Settle();  // Lifts the limits of a request.
  api::RestorePlacements(edit, live ? &live->state_->store : nullptr);
  state_->Keep(edit);
}

void Catalog::LoadRow(std::string_view key, std::string_view value) { state_->store.Set(key, std::string(value)); }

void Catalog::FinishLoading(Epoch head_epoch) {
  ReadCounter(state_->store);  // Checks the format version.
  state_->head_epoch = head_epoch;
}

void Catalog::VisitRowsFrom(std::string_view first_key,
                            absl::FunctionRef<bool(std::string_view key, std::string_view value)> visit) const {
  state_->store.VisitRowsFrom(first_key, visit);
}

size_t Catalog::GetRowCount() const { return state_->store.GetRowCount(); }

std::vector<proto::ScopeDelta> Catalog::ExportSnapshots() const { return BuildSnapshots(state_->store); }

proto::RelaySet Catalog::GetRelays() const { return state_->router.GetRelays(state_->store); }

std::vector<proto::Host> Catalog::ListHosts() const {
  std::vector<proto::Host> hosts;
  for (const uint64_t number : state_->store.GetIndex().List(Index::kProject, Resource::kHost, std::nullopt)) {
    hosts.push_back(state_->store.GetResource(number).host());
  }
  return hosts;
}

const PlacementRows& Catalog::GetPlacements() const { return state_->store.GetPlacements(); }

std::optional<Caller> Catalog::Authenticate(const ParsedRequest& request, WallTime now) const {
  return state_->Authenticate(request, now);
}

bool Catalog::IsEpochVisible(const Caller& caller, Epoch epoch) const {
  const uint64_t project = ToNumber(caller.tenant);
  return caller.IsOperator() || epoch <= GetHistoryFloor(state_->store, project) ||
         state_->store.GetRetainedRows(RowType::kHistory).Find(project, epoch) != nullptr;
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
                                                          std::string_view name) const {
  std::vector<Resource> resources;
  for (const uint64_t number : View(state_->store, caller).ListByName(kind, name)) {
    resources.push_back(state_->store.GetResource(number));
  }
  return resources;
}

}  // namespace epochwall::api
