// Answers the queries of proto/query.proto without stalling forwarding or edits.
//
// Whatever reads the datapath runs on the forwarding thread, in the QueryScheduler's slices. The rest runs on the query
// queue: applying a dry run's edit to a policy::Preview, and encoding and freeing large answers.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "switch/core/connection_scan.h"
#include "switch/core/environment.h"
#include "switch/core/listing_verifier.h"
#include "switch/core/path_queries.h"
#include "switch/core/query_registry.h"
#include "switch/core/query_scheduler.h"
#include "switch/pipeline/datapath.h"

namespace epochwall::vswitch {

class QueryService {
 public:
  struct Dependencies {
    const policy::Store& store;
    datapath::Datapath& datapath;
    PathQueries& paths;
    Environment& environment;
    std::function<proto::StatusAnswer(Instant now)> get_status;
    std::function<void(uint64_t query_id, std::string payload)> send_answer;
  };

  QueryService(std::string host_id, Dependencies dependencies);

  // One answer follows, inside this call or later. Copies of a query that is still running share one.
  void StartQuery(uint64_t query_id, std::string_view payload);
  bool HasWork() const { return scheduler_.HasWork(); }
  void RunSlice(Instant now);
  // When RunSlice is due although there is no work.
  Instant GetNextDeadline() const {
    return waiting_queries_.empty() && pending_deletions_.empty() && waiting_scans_.empty() ? Instant::max()
                                                                                            : next_poll_;
  }

 private:
  struct RunningScan {
    uint64_t query_id = 0;
    TenantId tenant{};
    std::unique_ptr<ConnectionScan> scan;
    datapath::ScanCursor cursor;
    bool was_restoring = false;
    Instant deadline = Instant::max();
    uint64_t request_id = 0;  // Of a deletion whose attempts share their counts.
    DeletionCounts deleted_ends;
    ListingVerifier verifier;
    bool is_scanned = false;
  };
  // For its epoch, or for the end of a restore.
  struct WaitingQuery {
    uint64_t query_id = 0;
    std::shared_ptr<proto::SwitchQuery> query;
    std::optional<Instant> deadline;
  };
  // A holder that missed a deletion would return the entry at the next wipe or migration, so the answer waits.
  struct PendingDeletion {
    std::shared_ptr<RunningScan> running;
    std::vector<datapath::TableVersion> versions;
    Instant deadline;
  };

  void ScheduleQuery(WaitingQuery waiting);
  // Returns false if the query has to wait.
  bool TryStartQuery(Instant now, WaitingQuery& waiting);
  // Whether a port of `tenant` (0: any) is bound to this host, but lacks its policy or some of its entries.
  bool IsRestoring(TenantId tenant) const;
  // Returns nothing if the answer follows later. Throws std::invalid_argument, or ShardStalled to be called again.
  std::optional<proto::SwitchAnswer> Dispatch(Instant now, uint64_t query_id, proto::SwitchQuery& query,
                                              bool is_restoring);
  proto::TraceAnswer AnswerTrace(Instant now, TenantId tenant, const proto::TraceQuery& query) const;
  proto::DropAnswer AnswerDrops(TenantId tenant, const proto::DropQuery& query) const;
  void StartFlowSearch(uint64_t query_id, TenantId tenant, const proto::FlowQuery& query);
  // Scans, dry runs and rule hits hold much memory, so a tenant has few at a time. Throws std::invalid_argument.
  void AdmitLargeQuery(TenantId tenant);
  // Runs and destroys `fill_answer` on the query queue.
  void FinishLargeQuery(uint64_t query_id, TenantId tenant, std::function<void(proto::SwitchAnswer&)> fill_answer);
  void StartRuleHits(uint64_t query_id, TenantId tenant);
  void AddScan(RunningScan running);
  void ScheduleScan(const std::shared_ptr<RunningScan>& running);
  // Returns false if it needs another slice at once.
  bool RunScanSlice(Instant now, const std::shared_ptr<RunningScan>& running, absl::FunctionRef<bool()> has_time);
  void FinishScan(Instant now, const std::shared_ptr<RunningScan>& running);
  void AnswerScan(const std::shared_ptr<RunningScan>& running, bool is_unacknowledged);
  void FailScan(const RunningScan& running, std::string message);
  // Returns true once it has answered.
  bool PollDeletion(Instant now, PendingDeletion& deletion);
  bool ScanNextSlot(Instant now, RunningScan& running);
  void StartDryRun(RunningScan scan, proto::DryRunQuery query);
  proto::SwitchAnswer MakeEmptyAnswer() const;
  void SendAnswer(uint64_t query_id, proto::SwitchAnswer& answer);
  void SendError(uint64_t query_id, const std::string& message);

  const std::string host_id_;
  const Dependencies dependencies_;
  QueryRegistry registry_{dependencies_.datapath.GetPages(), dependencies_.send_answer};
  QueryScheduler scheduler_;
  std::map<TenantId, size_t> large_query_counts_;
  std::vector<PendingDeletion> pending_deletions_;
  std::vector<WaitingQuery> waiting_queries_;
  std::vector<std::shared_ptr<RunningScan>> waiting_scans_;  // For other switches' answers, or a stalled worker.
  Instant next_poll_{};
};

}  // namespace epochwall::vswitch
