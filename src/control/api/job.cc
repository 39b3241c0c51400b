#include "control/api/job.h"

#include <fmt/format.h>

#include "control/api/catalog_state.h"
#include "control/api/history/retention.h"
#include "control/api/identity/identity.h"
#include "control/api/resources/discovery.h"
#include "control/api/resources/quotas.h"

namespace epochwall::api {
namespace {

constexpr int64_t kReadUnitsPerSecond = 5'000;
// Parsing and checking JSON takes longer than reading as many bytes of rows.
constexpr uint64_t kWorkPerBodyByte = 3;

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

}  // namespace

Job::Job(Catalog& catalog, ParsedRequest& request, const RequestTime& time, const ExecutionOptions& options)
    : state_(catalog.state_),
      request_(request),
      is_background_(options.is_background),
      is_dry_run_(options.is_dry_run),
      head_epoch_(state_->head_epoch) {
  if (!is_background_) guard_.emplace(state_->database.mutex(), false);
  RunStep([&] { Start(time, options); });
}

void Job::RunStep(absl::FunctionRef<void()> step) {
  if (result_) return;
  try {
    step();
  } catch (const ApiError& error) {
    result_ = {.response = error.MakeResponse()};
  } catch (const WorkLimitExceeded&) {
    result_ = {.outcome = Execution::Outcome::kTooLarge};
  } catch (const LockConflict& conflict) {
    result_ = {.outcome = Execution::Outcome::kLocked, .lock = conflict.lock};
  } catch (const HistoryNotLoaded&) {
    result_ = {.outcome = Execution::Outcome::kNeedsHistory};
  } catch (const WriteCancelled&) {
    result_ = {.outcome = Execution::Outcome::kCancelled};
  } catch (const std::exception& error) {
    result_ = {.response = ReportInternalError(error)};
  }
}

void Job::Start(const RequestTime& time, const ExecutionOptions& options) {
  caller_ = state_->Authenticate(request_, time.wall);
  const Call& call = request_.GetCall();
  if (call.segments.empty() && IsRead()) {
    result_ = {.response = MakeJsonResponse(200, ListVersions(call))};
    return;
  }
  if (const auto version = FindServiceVersion(call); version && IsRead()) {
    result_ = {.response = MakeJsonResponse(200, *version)};
    return;
  }
  if (!caller_) {
    result_ = {.response = MakeUnauthorizedResponse()};
    return;
  }
  store_.emplace(state_->database,
                 RowStore::Options{IsRead() ? std::nullopt : std::optional(caller_->tenant), is_background_});
  store_->SetWorkLimit(options.work_limit);
  if (IsRead()) return Admit(time.monotonic);
  if (!is_dry_run_) RefuseDryRun(call);
  committed_epoch_ = options.committed_epoch;
  fenced_epoch_ = options.fenced_epoch;
  store_->CountWork(request_.body.size() * kWorkPerBodyByte);
  StartWrite(time, options.locks);
}

void Job::StartWrite(const RequestTime& time, const std::vector<LockId>& locks) {
  // The operator's writes lock the projects that they read, but the first one creates the operator's own.
  const uint64_t project = ToNumber(caller_->tenant);
  if (!caller_->IsOperator() || !store_->Contains(MakeKey(RowType::kResource, project))) store_->Lock(project);
  for (const LockId lock : locks) store_->Lock(lock);

  if (is_background_) {
    const std::string first_half = state_->random.GenerateBytes();
    placeholder_ = EpochPlaceholder(random_.emplace(first_half + state_->random.GenerateBytes()));
  }
  edit_.emplace(*store_, *caller_, random_ ? *random_ : state_->random,
                Edit::Stamp{is_background_ ? placeholder_.value() : head_epoch_ + 1, head_epoch_,
                            ToUnixSeconds(time.wall), state_->log_clock.Read(*store_, time.monotonic)});
  // A retry is answered before these limits apply: a 429 would claim that the write had no effect.
  try {
    if (request_.deletion_phase == DeletionPhase::kAtomic && !request_.headers.contains(kAdmittedHeader)) {
      Admit(time.monotonic);
    }
    if (request_.headers.contains("idempotency-key")) {
      CheckRetentionCapacity(*edit_, HasGeneratedKey(request_) ? kGeneratedKeyRetention : kIdempotencyRetention);
    }
  } catch (const ApiError& error) {
    refusal_ = error;
  }
}

void Job::Admit(Instant now) {
  if (caller_->IsOperator() || request_.internal_caller) return;
  const TenantId tenant = caller_->tenant;
  const int64_t rate = IsRead() ? kReadUnitsPerSecond : GetQuota(*store_->GetProject(ToNumber(tenant)), kEditRateQuota);
  if (rate == kUnlimited || (IsRead() ? state_->read_limiter : state_->write_limiter).Admit(tenant, rate, now)) return;
  throw ApiError(
      429, "RateLimitExceeded",
      fmt::format("The project exceeds its limit of {} {}.", rate, IsRead() ? "reads per second" : kEditRateQuota));
}

void Job::Run() {
  if (result_) return;
  store_->SetThread(is_background_);
  RunStep([&] {
    if (!IsRead()) return RunWrite();
    result_ = {.response = state_->router.ExecuteRead(View(*store_, *caller_), request_.GetCall(), head_epoch_)};
  });
  if (result_) {  // There is nothing to commit.
    prepared_.reset();
    edit_.reset();
  }
  store_->SetThread(false);
}

void Job::RunWrite() {
  const std::optional<IdempotencyKey>& key = request_.GetIdempotencyKey();
  if (const auto result = key ? key->FindResult(*edit_) : std::nullopt) {
    result_ = {.response = state_->router.RenderReplay(*store_, *result)};
    return;
  }
  if (request_.response_to_store) return RespondWithoutChange(*request_.response_to_store);
  if (refusal_) throw ApiError(*refusal_);
  if (request_.is_key_lookup) {
    result_ = {.response = {.status = kUnusedKeyStatus}};
    return;
  }

  Call& call = request_.GetCall();
  json::value body_storage;
  call.body = &request_.GetJsonBody(body_storage);
  try {
    PrepareWrite(call, key ? &*key : nullptr);
  } catch (const ApiError& error) {
    if (request_.deletion_phase == DeletionPhase::kAfterFirstStep && IsFinalRefusal(error.status)) {
      // A 4xx, whether replayed or from a new execution, would deny the effect of the earlier steps.
      return RespondWithoutChange(MakeErrorResponse(
          503, kNewRequestNeededType,
          fmt::format("The request stopped after a part of the resource; repeat it as a new request. {}",
                      error.what())));
    }
    // No later state lets this token make a request that got a 403, but another token may.
    if (!IsFinalRefusal(error.status) || error.status == 403 || request_.StartsDeletionInSteps(error.status)) throw;
    RespondWithoutChange(error.MakeResponse());
  }
}

// A dry run takes the same path, so that every limit applies, including those of the record and the response.
void Job::PrepareWrite(const Call& call, const IdempotencyKey* key) {
  const Router& router = state_->router;
  if (request_.deletion_phase != DeletionPhase::kAtomic) {
    edit_->StartDeletionStep(request_.deletion_phase == DeletionPhase::kAfterFirstStep);
  }
  if (request_.is_resumed) {
    edit_->MarkResumed();
    resumed_key_ = IdempotencyKey::ParseIfUnused(*edit_, request_.resumed_key);
    key = resumed_key_ ? &*resumed_key_ : nullptr;
  } else if (key != nullptr && request_.method == "PUT") {
    edit_->SetSerializedKey(key->Serialize(edit_->GetCaller()));
    if (key->HasStarted(*edit_)) edit_->MarkRepeated();
  }
  proto::WriteResult result = router.ExecuteWrite(*edit_, call);
  if (edit_->FinalizeChanges().empty() && call.HasPath({"v1", "hosts"})) {  // Registered already.
    result.set_epoch(head_epoch_);
    for (const Resource& host : result.operations(0).resources())
      result.set_epoch(std::max(result.epoch(), host.epoch()));
    return RespondWithoutChange(router.RenderWriteResult(&*store_, result));
  }
  // A retry of an interrupted deletion must continue it, so only the last step stores the key.
  prepared_.emplace(router, *edit_, placeholder_, call, edit_->NeedsAnotherStep() ? nullptr : key, std::move(result));
  if (is_dry_run_) {
    // Switches apply the deltas to their newest policy, where they must not replace a later resource. A background
    // write reserves its numbers anyway.
    if (!is_background_) state_->database.ReserveNumbersBelow(edit_->AllocateNumber());
    result_ = {.response = {.status = 200}, .deltas = prepared_->TakeDeltas()};
  } else if (is_background_) {
    record_parts_ = prepared_->ExtractParts(state_->record_part_bytes);
  }
}

void Job::RespondWithoutChange(HttpResponse response) {
  edit_->Discard();
  if (request_.GetIdempotencyKey() && !is_dry_run_) {
    response_to_store_ = std::move(response);
  } else {
    result_ = {.response = std::move(response)};
  }
}

void Job::CommitWrite(Instant now) {
  store_->SetWorkLimit(kUnlimitedWork);
  if (prepared_ && fenced_epoch_) {
    if (const Epoch epoch = FindLastRebootEpoch(prepared_->placement_changes()); epoch > *fenced_epoch_) {
      result_ = {.outcome = Execution::Outcome::kNeedsFence, .reboot_epoch = epoch};
      return;
    }
  }
  if (prepared_ && committed_epoch_) {
    std::vector<Migration> migrations =
        ListUnpreparedMigrations(*store_, prepared_->placement_changes(), *committed_epoch_);
    if (!migrations.empty()) {
      result_ = {.outcome = Execution::Outcome::kNeedsPreparation, .migrations = std::move(migrations)};
      return;
    }
  }
  if (is_background_) {
    const Epoch head_epoch = state_->head_epoch;
    edit_->AssignEpoch(placeholder_, head_epoch + 1, state_->log_clock.Read(*store_, now));
  }
  if (prepared_ && edit_->NeedsAnotherStep() && request_.method == "PUT" && !edit_->IsRepeated() &&
      request_.GetIdempotencyKey()) {
    request_.GetIdempotencyKey()->MarkStarted(*edit_);
  }
  result_ = response_to_store_ ? CommitResponse(*edit_, *request_.GetIdempotencyKey(), std::move(*response_to_store_))
                               : prepared_->Commit();
  state_->AddUnconfirmedEdit(*edit_);
}

Execution Job::Finish(Instant now) {
  if (is_background_) guard_.emplace(state_->database.mutex(), false);
  RunStep([&] { CommitWrite(now); });
  edit_.reset();
  if (store_) store_->Publish();
  guard_.reset();
  if (caller_ && !request_.internal_caller && result_->outcome == Execution::Outcome::kDone &&
      result_->response.status != 429) {
    const uint64_t cost = ComputeCost(request_, result_->response, store_ ? store_->GetAccessedBytes() : 0);
    (IsRead() ? state_->read_limiter : state_->write_limiter).Charge(caller_->tenant, cost);
  }
  result_->epoch = state_->head_epoch;
  return std::move(*result_);
}

}  // namespace epochwall::api
