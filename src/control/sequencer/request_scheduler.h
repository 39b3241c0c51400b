// Decides when and where each request executes, so that no project delays another's (journal/large-requests.md).
//
// Every request is first tried on the sequencer's thread, with a limit on its work. One that exceeds the limit is
// undone and becomes a background job on the Executor, so no list of expensive paths has to be kept. A project runs at
// most one large read and one large write at a time. A request that finds no free slot, or a lock that a large write
// holds, returns to the queue until a job ends. A large write gets its epoch only after its record has been uploaded.
#pragma once

#include <list>
#include <memory>

#include "control/api/job.h"
#include "control/sequencer/executor.h"
#include "control/sequencer/fair_queue.h"
#include "control/sequencer/lock_reservations.h"
#include "control/sequencer/replicated_log.h"
#include "control/sequencer/responses.h"

namespace epochwall::sequencer {

// With the value "enforced", a write's response waits until the hosts enforce it.
inline constexpr char kWaitHeader[] = "x-epochwall-wait";

using SharedPrefix = std::shared_ptr<const replication::RecordPrefix>;

struct ScheduledRequest {
  std::shared_ptr<api::ParsedRequest> request;
  api::RequestTime arrival;
  // Called once, with kDone or kCancelled, and in both cases a response, or with kNeedsPreparation. A record must be
  // appended before the call returns.
  std::function<void(Instant now, api::Execution, SharedPrefix)> finish;
  // Optional. Called before the first attempt; if it returns true, it has taken the request and `finish` is not called.
  std::function<bool(const api::RequestTime&)> intercept;
  bool is_dry_run = false;
  bool allows_preparation = false;
};

class RequestScheduler {
 public:
  RequestScheduler(ReplicatedLog& log, Executor& executor, uint64_t max_foreground_work);

  // May finish the request at once.
  void Submit(ScheduledRequest request);
  // Executes requests for a bounded time.
  void RunTurn(Instant now);
  // Ends the requests that cannot be executed in time, and returns when the next turn is due.
  Instant Poll(Instant now);
  void SetFencedEpoch(Epoch epoch);
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  struct QueuedRequest : ScheduledRequest {
    bool is_large = false;
    bool needs_history = false;
    Epoch reboot_epoch = 0;          // It waits until this is fenced.
    std::vector<api::LockId> locks;  // Those that aborted an earlier job. The next one takes them before it starts.
    uint64_t reservation = 0;        // Its sequence in `reservations_`, or 0.
  };
  using Entry = FairQueue<QueuedRequest>::Entry;
  struct BackgroundJob {
    Entry entry;
    Instant start_time;
    uint64_t undo_count;  // Of the log, at the start.
    std::shared_ptr<api::Job> job;
    std::shared_ptr<replication::RecordPrefix> prefix;  // Has no parts unless the job has a record.
  };
  struct JobSlots {
    std::multiset<TenantId> owners;                           // Of the jobs that have not finished.
    std::multiset<std::pair<Instant, TenantId>> start_times;  // Of the same jobs.
    size_t running_count = 0;                                 // The others wait for the log, and need no thread.
  };
  using Jobs = std::list<BackgroundJob>;

  std::optional<Epoch> FindCommittedEpoch(const QueuedRequest& queued) const;
  void Execute(Instant now, Entry entry);
  void HandleExecution(Instant now, Entry entry, api::Execution execution, SharedPrefix prefix = nullptr);
  void AwaitFence(Entry entry);
  bool MustAwaitEarlierWrites(const Entry& entry) const;
  bool CanStartJob(const JobSlots& slots, TenantId tenant) const;
  void StartJob(const api::RequestTime& time, Entry entry);
  // Returns the end of `completed_jobs_` if none can finish.
  Jobs::iterator FindFinishableJob(Instant now);
  void FinishJob(Instant now, Jobs::iterator position);
  void FinishWithTimeout(Instant now, const QueuedRequest& queued);
  void ReserveLocks(Instant now, Entry& entry);
  void ReleaseReservation(const QueuedRequest& queued);
  JobSlots& GetSlots(const Entry& entry) { return slots_[api::IsReadRequest(*entry.item.request)]; }

  ReplicatedLog& log_;
  Executor& executor_;
  uint64_t max_foreground_work_;
  FairQueue<QueuedRequest> queue_;
  std::array<JobSlots, 2> slots_;  // Of writes, and of reads.
  Jobs completed_jobs_;
  LockReservations reservations_;
  bool awaits_history_ = false;  // Some blocked request does.
  Epoch fenced_epoch_ = 0;
  Epoch min_awaited_reboot_epoch_ = 0;  // Of the blocked requests, or 0.
  Instant writable_time_;               // When the log last took records, or no job was waiting for it.
  Instant next_expiry_time_ = Instant::min();
  LatencyHistogram queue_wait_;
  LatencyHistogram turn_time_;
  LatencyHistogram job_time_;
};

}  // namespace epochwall::sequencer
