// One request in progress: its parameters, its queries to switches, and its response.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "api/api_error.h"
#include "api/call.h"
#include "proto/query.pb.h"
#include "sequencer/sequencer.h"

namespace epochwall::inspection {

namespace json = boost::json;

using HostIds = std::vector<std::string>;

struct Answers {
  std::map<std::string, proto::SwitchAnswer> by_host;  // All of the query's kind.
  std::map<std::string, std::string> failures;         // Why each other host is missing.
};

// Lives until the last of its queries has been answered.
class Inspection : public std::enable_shared_from_this<Inspection> {
 public:
  Inspection(sequencer::ReplicatedLog& log, api::Caller caller, api::Call call, sequencer::Sequencer::Responder respond)
      : log_(log), caller_(std::move(caller)), call_(std::move(call)), respond_(std::move(respond)) {}

  const api::Call& call() const { return call_; }
  const api::Caller& caller() const { return caller_; }
  api::Catalog& catalog() const { return log_.replica().catalog(); }
  replication::Replicator& replicator() const { return log_.replicator(); }

  // These return nothing if the query parameter is absent, and throw api::ApiError if it is invalid.
  std::optional<uint32_t> FindInteger(std::string_view parameter, uint32_t maximum) const;
  std::optional<uint8_t> FindProtocol() const;
  // By ID or, failing that, by a name that is unique in the selected project.
  std::optional<proto::Resource> FindResource(std::string_view parameter, api::ResourceKind kind) const;
  // The caller's tenant. For the operator, that of `project_id`, or 0 for all.
  TenantId SelectTenant() const;
  // The hosts that hold `tenant` (0: all), narrowed by the `host_id` parameter.
  HostIds SelectHosts(TenantId tenant) const;

  // Calls `handle` once, unless this controller stops being active, which is answered here.
  void SendQuery(const HostIds& hosts, proto::SwitchQuery query, std::function<void(Answers)> handle);
  // Adds `unanswered_hosts` to `body`.
  void Respond(json::object body, const Answers& answers) const;
  void Respond(HttpResponse response) const { respond_(BootClock::now(), std::move(response)); }

 private:
  sequencer::ReplicatedLog& log_;
  api::Caller caller_;
  api::Call call_;
  sequencer::Sequencer::Responder respond_;
};

// How many records to ask of each host for a response of `limit`, so that a large fleet sends few that go unused.
uint32_t GetLimitPerHost(uint32_t limit, size_t host_count);

}  // namespace epochwall::inspection
