#include "control/sequencer/request_scheduler.h"

namespace epochwall::sequencer {
namespace {

using Outcome = api::Execution::Outcome;

// A request occupies its size plus this, so a project may queue about 8,000 small requests or three of the largest.
constexpr size_t kRequestOverheadBytes = 4 << 10;
constexpr size_t kMaxProjectQueueBytes = size_t{32} << 20;
constexpr size_t kMaxQueueBytes = size_t{256} << 20;
constexpr Duration kQueueTimeout = 5s;
constexpr Duration kExpiryInterval = 100ms;
// Between turns, the loop delivers etcd's and the relays' answers and other projects' requests.
constexpr int kRequestsPerTurn = 8;
constexpr Duration kMaxTurnTime = 500us;
// What routing, logging and answering a request take, beyond its execution.
constexpr Duration kRequestOverheadTime = 30us;
// Each may hold tens of megabytes.
constexpr size_t kMaxUnfinishedJobCount = 32;
// An operator's write that has waited this long keeps every project from starting a large write.
constexpr Duration kFullReservationDelay = 1s;

enum BlockingCause { kReadSlot, kWriteSlot, kLock, kReservation, kEarlierWrites, kHistory, kFence };

void RefuseRequest(Instant now, const ScheduledRequest& request, HttpResponse response) {
  request.finish(now, {.outcome = Outcome::kCancelled, .response = std::move(response)}, nullptr);
}

}  // namespace

RequestScheduler::RequestScheduler(ReplicatedLog& log, Executor& executor, uint64_t max_foreground_work)
    : log_(log),
      executor_(executor),
      max_foreground_work_(max_foreground_work),
      queue_(kMaxProjectQueueBytes, kMaxQueueBytes) {}

void RequestScheduler::Submit(ScheduledRequest request) {
  const Instant now = request.arrival.monotonic;
  if (!log_.IsActive()) return RefuseRequest(now, request, MakeNotActiveResponse());
  // Requests without a valid token share one queue.
  const auto caller = log_.replica().catalog().Authenticate(*request.request, request.arrival.wall);
  const TenantId tenant = caller ? caller->tenant : TenantId{};
  request.request->sender = tenant;
  const size_t byte_count = kRequestOverheadBytes + request.request->target.size() + request.request->body.size();
  if (!queue_.HasRoom(tenant, byte_count)) {
    return RefuseRequest(now, request,
                         api::MakeErrorResponse(429, "TooManyRequests", "The project has too many requests waiting."));
  }
  queue_.Push(tenant, byte_count, {std::move(request)});
}

void RequestScheduler::RunTurn(Instant now) {
  const auto finishable_job = FindFinishableJob(now);
  if (!queue_.CanPop() && finishable_job == completed_jobs_.end()) return;
  const Instant turn_start = executor_.ReadTime();
  if (finishable_job != completed_jobs_.end()) FinishJob(now, finishable_job);
  Instant start = executor_.ReadTime();
  for (int count = 0; count < kRequestsPerTurn && start < turn_start + kMaxTurnTime; ++count) {
    if (!queue_.CanPop() || !log_.CanExecute(now)) break;
    Entry entry = queue_.Pop();
    const TenantId tenant = entry.tenant;
    Execute(now, std::move(entry));
    const Instant end = executor_.ReadTime();
    queue_.Charge(tenant, kRequestOverheadTime + (end - std::exchange(start, end)));
  }
  turn_time_.Observe(start - turn_start);
}

std::optional<Epoch> RequestScheduler::FindCommittedEpoch(const QueuedRequest& queued) const {
  return queued.allows_preparation ? std::optional(log_.replicator().committed_epoch()) : std::nullopt;
}

void RequestScheduler::Execute(Instant now, Entry entry) {
  QueuedRequest& queued = entry.item;
  const Duration wait = now - queued.arrival.monotonic;
  if (wait >= kQueueTimeout) return FinishWithTimeout(now, queued);
  if (queued.needs_history && !log_.replica().catalog().IsHistoryLoaded()) {
    return HandleExecution(now, std::move(entry), {.outcome = Outcome::kNeedsHistory});
  }
  if (queued.reboot_epoch > fenced_epoch_) return AwaitFence(std::move(entry));
  if (MustAwaitEarlierWrites(entry)) return queue_.Block(std::move(entry), {kEarlierWrites, 0});
  const api::RequestTime time{now, queued.arrival.wall + wait};
  if (queued.is_large) return StartJob(time, std::move(entry));
  if (queued.intercept && std::exchange(queued.intercept, nullptr)(time)) return;

  api::Execution execution = log_.replica().catalog().Execute(*queued.request, time,
                                                              {.is_dry_run = queued.is_dry_run,
                                                               .work_limit = max_foreground_work_,
                                                               .committed_epoch = FindCommittedEpoch(queued),
                                                               .fenced_epoch = fenced_epoch_});
  queued.is_large = execution.outcome == Outcome::kTooLarge;
  if (queued.is_large) return StartJob(time, std::move(entry));
  queue_wait_.Observe(wait);
  HandleExecution(now, std::move(entry), std::move(execution));
}

void RequestScheduler::HandleExecution(Instant now, Entry entry, api::Execution execution, SharedPrefix prefix) {
  if (execution.outcome == Outcome::kCancelled) execution.response = MakeNotActiveResponse();
  if (execution.outcome == Outcome::kNeedsHistory) {
    ReleaseReservation(entry.item);
    awaits_history_ = entry.item.needs_history = true;
    return queue_.Block(std::move(entry), {kHistory, 0});
  }
  if (execution.outcome == Outcome::kNeedsFence) {
    ReleaseReservation(entry.item);
    entry.item.reboot_epoch = execution.reboot_epoch;
    return AwaitFence(std::move(entry));
  }
  if (execution.outcome != Outcome::kLocked) {
    ReleaseReservation(entry.item);
    if (execution.record && !entry.item.is_dry_run) {
      log_.replicator().hosts().HandleWrite(now, entry.tenant, execution.epoch,
                                            entry.item.request->headers.contains(kWaitHeader));
    }
    return entry.item.finish(now, std::move(execution), std::move(prefix));
  }
  std::vector<api::LockId>& locks = entry.item.locks;
  if (std::ranges::find(locks, execution.lock) == locks.end()) locks.push_back(execution.lock);
  if (entry.tenant == api::kOperatorTenant) ReserveLocks(now, entry);
  queue_.Block(std::move(entry), {kLock, execution.lock});
}

void RequestScheduler::AwaitFence(Entry entry) {
  const Epoch epoch = entry.item.reboot_epoch;
  if (min_awaited_reboot_epoch_ == 0 || epoch < min_awaited_reboot_epoch_) min_awaited_reboot_epoch_ = epoch;
  queue_.Block(std::move(entry), {kFence, epoch});
}

void RequestScheduler::SetFencedEpoch(Epoch epoch) {
  fenced_epoch_ = epoch;
  if (min_awaited_reboot_epoch_ == 0 || epoch < min_awaited_reboot_epoch_) return;
  min_awaited_reboot_epoch_ = 0;
  queue_.Unblock();
}

void RequestScheduler::ReserveLocks(Instant now, Entry& entry) {
  const std::multiset<TenantId>& writers = GetSlots(entry).owners;
  const bool has_project_writers = writers.size() > writers.count(api::kOperatorTenant);
  const bool is_overdue = now >= entry.item.arrival.monotonic + kFullReservationDelay;
  entry.item.reservation = entry.sequence;
  reservations_.Reserve(entry.sequence, {entry.item.locks, is_overdue && has_project_writers});
}

void RequestScheduler::ReleaseReservation(const QueuedRequest& queued) {
  if (reservations_.Release(queued.reservation)) queue_.Unblock();
}

// A background write's `updated_at` is its start. If a poll with `changed_since` overtook it, no later poll would show
// it.
bool RequestScheduler::MustAwaitEarlierWrites(const Entry& entry) const {
  const api::ParsedRequest& request = *entry.item.request;
  if (request.method != "GET" || request.target.find("changed_since=") == std::string::npos) return false;
  return std::ranges::any_of(slots_.front().start_times, [&](const auto& write) {
    const auto& [start_time, writer] = write;
    return start_time <= entry.item.arrival.monotonic &&
           (writer == entry.tenant || writer == api::kOperatorTenant || entry.tenant == api::kOperatorTenant);
  });
}

bool RequestScheduler::CanStartJob(const JobSlots& slots, TenantId tenant) const {
  const size_t concurrency = executor_.GetConcurrency();
  // The operator acts for many projects.
  const size_t tenant_limit = tenant == api::kOperatorTenant ? (concurrency + 1) / 2 : 1;
  return slots.running_count < concurrency && slots.owners.size() < kMaxUnfinishedJobCount &&
         slots.owners.count(tenant) < tenant_limit;
}

void RequestScheduler::StartJob(const api::RequestTime& time, Entry entry) {
  const QueuedRequest& queued = entry.item;
  if (!api::IsReadRequest(*queued.request) && reservations_.IsBlocked(entry.tenant, entry.sequence, queued.locks)) {
    return queue_.Block(std::move(entry), {kReservation, 0});
  }
  JobSlots& slots = GetSlots(entry);
  if (!CanStartJob(slots, entry.tenant)) {
    const BlockingCause cause = api::IsReadRequest(*queued.request) ? kReadSlot : kWriteSlot;
    return queue_.Block(std::move(entry), {cause, 0});
  }
  queue_wait_.Observe(time.monotonic - queued.arrival.monotonic);
  auto job = std::make_shared<api::Job>(log_.replica().catalog(), *queued.request, time,
                                        api::ExecutionOptions{.is_dry_run = queued.is_dry_run,
                                                              .is_background = true,
                                                              .locks = queued.locks,
                                                              .committed_epoch = FindCommittedEpoch(queued),
                                                              .fenced_epoch = fenced_epoch_});
  if (job->HasResult()) return HandleExecution(time.monotonic, std::move(entry), job->Finish(time.monotonic));
  slots.owners.insert(entry.tenant);
  slots.start_times.emplace(time.monotonic, entry.tenant);
  ++slots.running_count;
  auto prefix = std::make_shared<replication::RecordPrefix>();
  prefix->id = job->GetId();
  const auto run = [job = job.get(), prefix] {
    job->Run();
    for (std::string& part : job->TakeRecordParts()) prefix->AddPart(std::move(part));
  };
  executor_.Run(run,
                [this, background = BackgroundJob{std::move(entry), time.monotonic, log_.undo_count(), std::move(job),
                                                  prefix}](Instant now, Duration cpu_time) mutable {
                  queue_.Charge(background.entry.tenant, cpu_time);
                  job_time_.Observe(cpu_time);
                  --GetSlots(background.entry).running_count;
                  queue_.Unblock();
                  if (completed_jobs_.empty()) writable_time_ = now;
                  if (log_.IsActive()) log_.uploader().AddPrefix(background.prefix);
                  completed_jobs_.push_back(std::move(background));
                });
}

// Appending a record must wait for the log. A job that will be discarded need not.
RequestScheduler::Jobs::iterator RequestScheduler::FindFinishableJob(Instant now) {
  return std::ranges::find_if(completed_jobs_, [&](const BackgroundJob& job) {
    return !log_.IsActive() || (log_.CanExecute(now) && !log_.uploader().IsUploading(*job.prefix));
  });
}

void RequestScheduler::FinishJob(Instant now, Jobs::iterator position) {
  auto [entry, start_time, undo_count, job, prefix] = std::move(*position);
  completed_jobs_.erase(position);
  log_.uploader().RemovePrefix(*prefix);
  GetSlots(entry).owners.extract(entry.tenant);
  GetSlots(entry).start_times.extract({start_time, entry.tenant});
  // Undoing the catalog cancels the writes in progress, and what the other jobs have read may never commit.
  api::Execution execution = job->Finish(now);
  if (log_.undo_count() != undo_count) execution = {.outcome = Outcome::kCancelled};
  // A full store has interrupted the upload. Even if space has returned, one write cannot hold all the parts.
  if (execution.record && prefix->parts.size() > 1 && !prefix->is_uploaded) {
    log_.replica().catalog().RollBack(execution.epoch - 1);
    execution = {.response = MakeOutOfSpaceResponse()};
  }
  HandleExecution(now, std::move(entry), std::move(execution), std::move(prefix));
  queue_.Unblock();
  executor_.Run([job = std::move(job)] {}, nullptr);  // Freeing its memory takes time too.
}

void RequestScheduler::FinishWithTimeout(Instant now, const QueuedRequest& queued) {
  ReleaseReservation(queued);
  std::string problem = log_.DescribeProblem(now);
  if (problem.empty() && queued.needs_history) problem = "loading the history from etcd";
  RefuseRequest(now, queued,
                MakeUnavailableResponse(problem, !queued.is_dry_run && api::MayBeClientRetry(*queued.request)));
}

Instant RequestScheduler::Poll(Instant now) {
  if (!log_.IsActive()) {
    for (const QueuedRequest& queued : queue_.ExtractIf([](const QueuedRequest&) { return true; })) {
      ReleaseReservation(queued);
      RefuseRequest(now, queued, MakeNotActiveResponse());
    }
  }
  if (awaits_history_ && log_.replica().catalog().IsHistoryLoaded()) {
    awaits_history_ = false;
    queue_.Unblock();
  }
  if (!completed_jobs_.empty() && log_.CanExecute(now)) writable_time_ = now;
  if (FindFinishableJob(now) != completed_jobs_.end() || (queue_.CanPop() && log_.CanExecute(now))) return now;
  if (queue_.empty() && completed_jobs_.empty()) return Instant::max();
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kExpiryInterval;
    const auto has_expired = [&](const QueuedRequest& queued) {
      return now >= queued.arrival.monotonic + kQueueTimeout;
    };
    for (const QueuedRequest& queued : queue_.ExtractIf(has_expired)) FinishWithTimeout(now, queued);
    // The log takes no records, so no write in progress can commit in time.
    while (!completed_jobs_.empty() && now >= writable_time_ + kQueueTimeout) {
      log_.replica().catalog().CancelWrites();
      FinishJob(now, completed_jobs_.begin());
    }
  }
  return next_expiry_time_;
}

void RequestScheduler::WriteMetrics(MetricsWriter& writer) const {
  writer.AddGauge("controller_queued_requests", "Requests waiting to be executed", queue_.size());
  writer.AddHistogram("controller_queue_wait_seconds", "From a request's arrival to its execution", queue_wait_);
  writer.AddHistogram("controller_turn_seconds", "How long requests occupy the sequencer at a time", turn_time_);
  writer.AddHistogram("controller_large_request_seconds", "CPU time of each request that ran in the background",
                      job_time_);
}

}  // namespace epochwall::sequencer
