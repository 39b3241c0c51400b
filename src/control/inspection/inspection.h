// One request in progress: its parameters, its queries to switches, and its response.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "control/api/rate_limiter.h"
#include "control/api/request/api_error.h"
#include "control/api/request/call.h"
#include "control/inspection/endpoints.h"
#include "proto/query.pb.h"
#include "protocol/replication/query_timings.h"

namespace epochwall::inspection {

namespace json = boost::json;

using HostIds = std::vector<std::string>;

struct Answers {
  size_t CountHosts() const;

  std::map<std::string, proto::SwitchAnswer> by_host;  // All of the query's kind.
  std::map<std::string, std::string> failures;         // Why a host's answer is missing or incomplete.
};

// The tenants whose counters a switch kept at `epoch`.
struct CountedTenants {
  Epoch epoch = 0;
  std::vector<uint64_t> tenants;  // Sorted.
};

// What all inspections share.
struct Environment {
  sequencer::Sequencer& sequencer;
  Scheduler schedule;
  api::RateLimiter cpu_limiter;  // In microseconds.
  std::map<HostNumber, CountedTenants> counted_tenants;
};

// Lives until the last of its queries and tasks has finished.
class Inspection : public std::enable_shared_from_this<Inspection> {
 public:
  Inspection(std::shared_ptr<Environment> environment, api::Caller caller, api::Call call,
             sequencer::Sequencer::Responder respond)
      : environment_(std::move(environment)),
        caller_(std::move(caller)),
        call_(std::move(call)),
        respond_(std::move(respond)) {}

  const api::Call& call() const { return call_; }
  const api::Caller& caller() const { return caller_; }
  api::Catalog& catalog() const { return environment_->sequencer.log().replica().catalog(); }
  replication::Replicator& replicator() const { return environment_->sequencer.log().replicator(); }

  std::map<HostNumber, CountedTenants>& counted_tenants() const { return environment_->counted_tenants; }
  Instant ReadTime() const { return environment_->sequencer.executor().ReadTime(); }

  // These return nothing if the query parameter is absent, and throw api::ApiError if it is invalid.
  std::optional<uint8_t> FindProtocol() const;
  // By ID or, failing that, by a name that is unique in the selected project.
  std::optional<proto::Resource> FindResource(std::string_view parameter, api::ResourceKind kind) const;
  // The same, but returns nothing instead of throwing a 404.
  std::optional<proto::Resource> FindExistingResource(std::string_view parameter, api::ResourceKind kind) const;
  // The caller's tenant. For the operator, that of `project_id`, or 0 for all.
  TenantId SelectTenant() const;
  // The hosts that hold `tenant` (0: all).
  HostIds ListHosts(TenantId tenant) const;
  // The same, narrowed by the `host_id` parameter.
  HostIds SelectHosts(TenantId tenant) const;
  // For a query about connections, of which gateways keep none.
  HostIds RemoveGateways(HostIds hosts) const;

  // Calls `handle` once, unless this controller stops being active, which is answered here.
  void SendQuery(const HostIds& hosts, proto::SwitchQuery query, std::function<void(Answers)> handle,
                 Duration timeout = replication::kQueryTimeout, replication::QueryOptions options = {});
  // Executes `write`, and answers with its response. `time` is that of the request, here and below.
  void SubmitWrite(std::shared_ptr<api::ParsedRequest> write, const api::RequestTime& time);
  // Executes and undoes `write`. Calls `handle` with its deltas and the epoch that they follow, or answers with its
  // error.
  void ExecuteDryRun(HttpRequest write, const api::RequestTime& time, std::function<void(api::Deltas, Epoch)> handle);
  // Calls `handle` with the result of `resolve`. For a keyed `request` that result is stored, and every later attempt
  // gets the same one, also if `resolve` would now throw because a resource that the request names is gone.
  void ResolveOnce(const HttpRequest& request, const api::RequestTime& time, absl::FunctionRef<std::string()> resolve,
                   std::function<void(const std::string&)> handle);
  // Runs `task` now, and charges its CPU time to the caller's project. What it throws fails the request.
  void RunCharged(absl::FunctionRef<void()> task);
  // The same in a later turn of the event loop.
  void Schedule(std::function<void()> task);
  // Runs `task`, which may use only what it captures, off the sequencer's thread if `is_large`. Then runs `next` on it.
  void RunDetached(bool is_large, std::function<void()> task, std::function<void()> next);

  // Adds `unanswered_hosts` to `body`, and then `more_fields`: serialized JSON that starts with a comma.
  void Respond(json::object body, const Answers& answers, std::string_view more_fields = "") const;
  void Respond(HttpResponse response) const { respond_(ReadTime(), std::move(response)); }

 private:
  api::RequestTime AdvanceTime(const api::RequestTime& time) const;
  void HandleResult(replication::QueryResult result, proto::SwitchQuery::KindCase kind,
                    const std::function<void(Answers)>& handle);

  std::shared_ptr<Environment> environment_;
  api::Caller caller_;
  api::Call call_;
  sequencer::Sequencer::Responder respond_;
  Epoch start_epoch_ = replicator().store().applied_epoch();
  bool is_charging_ = false;
};

// For proto::SwitchQuery.
uint64_t GenerateNonce();

}  // namespace epochwall::inspection
