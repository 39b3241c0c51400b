// Answers the queries of proto/query.proto without stalling forwarding or edits.
//
// A table scan advances one short slice per call, and concurrent scans take turns. A dry run needs a second copy of
// the tenant's policy: it is built on the storage queue from the policy cache, so edits need not wait for an export.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>

#include "switch/core/connection_scan.h"
#include "switch/core/environment.h"
#include "switch/core/path_queries.h"
#include "switch/core/policy_cache.h"
#include "switch/pipeline/datapath.h"

namespace epochwall::vswitch {

class QueryService {
 public:
  struct Dependencies {
    const policy::Store& store;
    datapath::Datapath& datapath;
    PathQueries& paths;
    PolicyCache& cache;  // Used only on the storage queue.
    Environment& environment;
    std::function<proto::StatusAnswer(Instant now)> get_status;
    std::function<void(uint64_t query_id, std::string payload)> send_answer;
  };

  QueryService(std::string host_id, Dependencies dependencies);

  // Exactly one answer follows, inside this call or later.
  void StartQuery(Instant now, uint64_t query_id, std::string_view payload);
  bool HasWork() const;
  void RunSlice(Instant now);

 private:
  struct RunningScan {
    uint64_t query_id = 0;
    TenantId tenant{};
    std::unique_ptr<ConnectionScan> scan;  // Null while a dry run's policy is being built.
    uint32_t cursor = 0;
  };
  using ScanList = std::list<RunningScan>;

  // Returns nothing if the answer follows later. Throws std::invalid_argument.
  std::optional<proto::SwitchAnswer> Dispatch(Instant now, uint64_t query_id, proto::SwitchQuery query);
  proto::TraceAnswer AnswerTrace(Instant now, TenantId tenant, const proto::TraceQuery& query) const;
  proto::DropAnswer AnswerDrops(TenantId tenant, const proto::DropQuery& query) const;
  proto::RuleHitAnswer AnswerRuleHits(TenantId tenant) const;
  ScanList::iterator AddScan(uint64_t query_id, TenantId tenant, std::unique_ptr<ConnectionScan> scan);
  void StartDryRun(uint64_t query_id, TenantId tenant, proto::DryRunQuery query);
  void SendAnswer(uint64_t query_id, proto::SwitchAnswer& answer) const;
  void SendError(uint64_t query_id, const std::string& message) const;

  const std::string host_id_;
  const Dependencies dependencies_;
  ScanList scans_;
};

}  // namespace epochwall::vswitch
