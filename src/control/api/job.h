// One attempt to execute a request, in three steps. The constructor authenticates and admits it, Run() executes it, and
// Finish() gives a write its epoch. Only Run() takes time in proportion to the request. For a background job it may
// run on any thread, while the catalog serves other requests; store/database.h explains their isolation.
#pragma once

#include "control/api/prepared_write.h"
#include "control/api/request/api_error.h"

namespace epochwall::api {

class Job {
 public:
  // `request` must live, and must not be used otherwise, until Finish(). The catalog may be destroyed at any time.
  Job(Catalog& catalog, ParsedRequest& request, const RequestTime& time, const ExecutionOptions& options);

  // True if Run() has nothing to do.
  bool HasResult() const { return result_.has_value(); }
  void Run();
  // After Run(): the first bytes of a background write's record, or nothing. They do not depend on its epoch, so they
  // can be stored before Finish().
  std::vector<std::string> TakeRecordParts() { return std::move(record_parts_); }
  // Random for each background write.
  uint64_t GetId() const { return placeholder_.value(); }
  // Afterwards, any thread may destroy the job.
  Execution Finish(Instant now);

 private:
  // Runs `step` unless the result is known, and makes what it throws the result.
  void RunStep(absl::FunctionRef<void()> step);
  void Start(const RequestTime& time, const ExecutionOptions& options);
  void StartWrite(const RequestTime& time, const std::vector<LockId>& locks);
  void Admit(Instant now);
  void RunWrite();
  void PrepareWrite(const Call& call, const IdempotencyKey* key);
  // Undoes the write, and answers it with `response`, which is stored if the request has a key.
  void RespondWithoutChange(HttpResponse response);
  void CommitWrite(Instant now);
  bool IsRead() const { return IsReadRequest(request_); }

  std::shared_ptr<CatalogState> state_;
  std::optional<PriorityMutex::Guard> guard_;  // Makes a foreground job, and each Finish(), atomic.
  ParsedRequest& request_;
  bool is_background_;
  bool is_dry_run_;
  Epoch head_epoch_;  // At the start.
  std::optional<Caller> caller_;
  std::optional<RowStore> store_;

  std::optional<RandomSource> random_;  // A background job's own.
  std::optional<Epoch> committed_epoch_;
  std::optional<Epoch> fenced_epoch_;
  EpochPlaceholder placeholder_;
  std::optional<Edit> edit_;
  std::optional<ApiError> refusal_;  // Applies unless the write turns out to be a retry.
  std::optional<IdempotencyKey> resumed_key_;
  std::optional<PreparedWrite> prepared_;
  std::optional<HttpResponse> response_to_store_;  // In place of `prepared_`.
  std::vector<std::string> record_parts_;

  std::optional<Execution> result_;
};

}  // namespace epochwall::api
