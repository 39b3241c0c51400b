// POST /v1/transactions?dry_run=true. The catalog executes the transaction and undoes it; each affected switch applies
// the resulting deltas to a copy of its policy and checks its live connections against that.
//
// A switch has only its newest policy, and a delta carries a whole resource. So the dry run is repeated if another edit
// has changed one of its resources meanwhile, which it would otherwise undo.
#include <set>

#include "control/inspection/fan_out.h"
#include "control/inspection/handlers.h"
#include "control/inspection/missed_ports.h"
#include "control/inspection/renderer.h"

namespace epochwall::inspection {
namespace {

constexpr uint32_t kDefaultSampleLimit = 10;
constexpr uint32_t kMaxSampleLimit = 1000;
constexpr int kMaxAttemptCount = 4;

// Shared groups that the edit references for the first time, and that its hosts may therefore lack.
std::set<ScopeId> ListNewSharedGroups(const policy::Store& store, const api::Deltas& deltas) {
  std::set<ScopeId> groups;
  for (const proto::ScopeDelta& delta : deltas) {
    const std::vector<ScopeId> held_groups = store.ListSharedGroups(TenantId{delta.scope()});
    for (const proto::Change& change : delta.changes()) {
      if (!change.put_rule().has_remote_shared_address_group()) continue;
      const ScopeId group{change.put_rule().remote_shared_address_group()};
      if (!std::ranges::binary_search(held_groups, group)) groups.insert(group);
    }
  }
  return groups;
}

// The one tenant whose connections the edit can cut, or 0 if there may be several.
TenantId FindAffectedTenant(const Inspection& inspection, const api::Deltas& deltas) {
  if (!inspection.caller().IsOperator()) return inspection.caller().tenant;
  if (deltas.size() != 1) return {};
  const auto owner = inspection.catalog().FindResource(inspection.caller(), deltas[0].scope());
  return owner && owner->has_project_settings() ? TenantId{owner->number()} : TenantId{};
}

void RespondWithDeniedConnections(const Inspection& inspection, const Answers& answers, uint32_t limit) {
  Renderer renderer(inspection);
  uint64_t denied_count = 0;
  uint64_t moved_count = 0;
  for (const auto& [host_id, answer] : answers.by_host) {
    denied_count += answer.dry_run().denied_count();
    moved_count += answer.dry_run().moved_count();
  }
  // One from each host in turn, so that the sample shows the breadth of the edit.
  json::array sample;
  for (size_t index = 0; index < limit && index <= sample.size() && sample.size() < limit; ++index) {
    for (const auto& [host_id, answer] : answers.by_host) {
      if (sample.size() == limit || index >= static_cast<size_t>(answer.dry_run().samples_size())) continue;
      json::object connection = renderer.RenderConnection(host_id, answer.dry_run().samples(index));
      connection.erase("verdict");  // It may name rules that were never created.
      sample.push_back(std::move(connection));
    }
  }
  json::object body{{"denied_connection_count", denied_count},
                    {"moved_flow_count", moved_count},
                    {"host_count", answers.CountHosts()}};
  body["sample"] = std::move(sample);
  inspection.Respond(std::move(body), answers);
}

// The numbers of the resources that `deltas` replace.
std::vector<uint64_t> ListReplacedResources(const api::Deltas& deltas) {
  std::vector<uint64_t> numbers;
  for (const proto::ScopeDelta& delta : deltas) {
    for (const proto::Change& change : delta.changes()) {
      for (const uint64_t number :
           {change.put_port().number(), change.put_router().number(), change.put_rule().number()}) {
        if (number != 0) numbers.push_back(number);
      }
    }
  }
  return numbers;
}

// The hosts that may have applied the deltas of `epoch` over a later version of one of the resources `numbers`.
HostIds ListOvertakenHosts(const Inspection& inspection, std::span<const uint64_t> numbers, Epoch epoch,
                           const Answers& answers) {
  HostIds hosts;
  for (const auto& [host_id, answer] : answers.by_host) {
    if (answer.applied_epoch() > epoch) hosts.push_back(host_id);
  }
  const auto has_changed = [&](uint64_t number) {
    const std::optional<proto::Resource> resource = inspection.catalog().GetRows().FindResource(number);
    return resource && resource->epoch() > epoch;
  };
  return !hosts.empty() && std::ranges::any_of(numbers, has_changed) ? hosts : HostIds();
}

void QuerySwitches(Inspection& inspection, api::Deltas deltas, Epoch epoch, uint32_t limit,
                   std::function<void(Answers)> handle) {
  const policy::Store& store = inspection.replicator().store();
  std::vector<policy::Scope> shared_groups;  // A copy takes constant time, and an export 20 ms for 100,000 members.
  for (const ScopeId id : ListNewSharedGroups(store, deltas)) {
    if (const policy::Scope* const group = store.FindScope(id)) shared_groups.push_back(*group);
  }
  std::set<std::string> hosts;
  for (const proto::ScopeDelta& delta : deltas) {
    const HostIds scope_hosts = inspection.RemoveGateways(inspection.SelectHosts(ScopeId{delta.scope()}));
    hosts.insert(scope_hosts.begin(), scope_hosts.end());
  }
  if (hosts.empty()) return handle({});
  const auto query = std::make_shared<proto::SwitchQuery>();
  query->set_tenant(ToNumber(FindAffectedTenant(inspection, deltas)));
  query->set_min_epoch(epoch);
  query->mutable_dry_run()->set_sample_limit(GetLimitPerHost(limit, hosts.size()));
  auto add_deltas = [query, shared_groups = std::move(shared_groups), deltas = std::move(deltas)]() mutable {
    for (const policy::Scope& group : shared_groups) {
      proto::ScopeDelta& snapshot = *query->mutable_dry_run()->add_deltas();
      snapshot.set_scope(ToNumber(group.id()));
      snapshot.set_kind(proto::ScopeDelta::SNAPSHOT);
      policy::ExportCursor cursor;
      group.Export(cursor, SIZE_MAX, snapshot);
    }
    for (proto::ScopeDelta& delta : deltas) *query->mutable_dry_run()->add_deltas() = std::move(delta);
  };
  inspection.RunDetached(/*is_large=*/true, std::move(add_deltas),
                         [&inspection, query, hosts, handle = std::move(handle)] {
                           inspection.SendQuery({hosts.begin(), hosts.end()}, std::move(*query), handle);
                         });
}

void RunAttempt(Inspection& inspection, const std::shared_ptr<const HttpRequest>& transaction,
                const api::RequestTime& time, uint32_t limit, int attempt_count) {
  inspection.ExecuteDryRun(*transaction, time, [=, &inspection](api::Deltas deltas, Epoch epoch) {
    std::vector<ScopeId> scopes;
    for (const proto::ScopeDelta& delta : deltas) scopes.push_back(ScopeId{delta.scope()});
    auto finish = [=, &inspection, numbers = ListReplacedResources(deltas)](Answers answers) {
      const HostIds overtaken_hosts = ListOvertakenHosts(inspection, numbers, epoch, answers);
      if (!overtaken_hosts.empty() && attempt_count < kMaxAttemptCount)
        return RunAttempt(inspection, transaction, time, limit, attempt_count + 1);
      for (const std::string& host_id : overtaken_hosts) {
        answers.by_host.erase(host_id);
        answers.failures[host_id] = "other edits keep changing the transaction's ports or routers";
      }
      for (const ScopeId scope : scopes) {
        if (scope != TenantId{}) ReportUnlistedPorts(inspection, scope, {}, answers);
      }
      RespondWithDeniedConnections(inspection, answers, limit);
    };
    QuerySwitches(inspection, std::move(deltas), epoch, limit, std::move(finish));
  });
}

}  // namespace

void RunDryRun(Inspection& inspection, const HttpRequest& request, const api::RequestTime& time) {
  inspection.call().RefuseParametersExcept({"dry_run", "limit"});
  for (const std::string& value : inspection.call().ListParameters("dry_run")) {
    if (value != "true") api::ThrowInvalidInput("dry_run", value, "is not 'true'");
  }
  const uint32_t limit = inspection.call().FindIntegerParameter("limit", kMaxSampleLimit).value_or(kDefaultSampleLimit);
  const auto transaction = std::make_shared<HttpRequest>(request);
  transaction->target = inspection.call().path;
  RunAttempt(inspection, transaction, time, limit, /*attempt_count=*/1);
}

}  // namespace epochwall::inspection
