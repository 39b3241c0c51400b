// POST /v1/transactions?dry_run=true. The catalog executes the transaction and undoes it; each affected switch applies
// the resulting deltas to a copy of its policy and checks its live connections against that.
#include <set>

#include "control/inspection/handlers.h"
#include "control/inspection/renderer.h"

namespace epochwall::inspection {
namespace {

constexpr uint32_t kDefaultSampleLimit = 10;
constexpr uint32_t kMaxSampleLimit = 1000;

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
  for (const auto& [host_id, answer] : answers.by_host) denied_count += answer.dry_run().denied_count();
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
                    {"host_count", answers.by_host.size() + answers.failures.size()}};
  body["sample"] = std::move(sample);
  inspection.Respond(std::move(body), answers);
}

void QuerySwitches(Inspection& inspection, api::Deltas deltas, uint32_t limit) {
  const policy::Store& store = inspection.replicator().store();
  proto::SwitchQuery query;
  query.set_tenant(ToNumber(FindAffectedTenant(inspection, deltas)));
  proto::DryRunQuery& dry_run = *query.mutable_dry_run();
  for (const ScopeId group : ListNewSharedGroups(store, deltas)) *dry_run.add_deltas() = store.ExportScope(group);
  std::set<std::string> hosts;
  for (proto::ScopeDelta& delta : deltas) {
    const HostIds scope_hosts = inspection.SelectHosts(ScopeId{delta.scope()});
    hosts.insert(scope_hosts.begin(), scope_hosts.end());
    *dry_run.add_deltas() = std::move(delta);
  }
  dry_run.set_sample_limit(GetLimitPerHost(limit, hosts.size()));
  inspection.SendQuery({hosts.begin(), hosts.end()}, std::move(query), [&inspection, limit](const Answers& answers) {
    RespondWithDeniedConnections(inspection, answers, limit);
  });
}

}  // namespace

void RunDryRun(Inspection& inspection, const HttpRequest& request, const api::RequestTime& time) {
  inspection.call().RefuseParametersExcept({"dry_run", "limit"});
  for (const std::string& value : inspection.call().ListParameters("dry_run")) {
    if (value != "true") api::ThrowInvalidInput("dry_run", value, "is not 'true'");
  }
  const uint32_t limit = inspection.call().FindIntegerParameter("limit", kMaxSampleLimit).value_or(kDefaultSampleLimit);
  HttpRequest transaction = request;
  transaction.target = inspection.call().path;
  inspection.ExecuteDryRun(std::move(transaction), time, [&inspection, limit](api::Deltas deltas) {
    QuerySwitches(inspection, std::move(deltas), limit);
  });
}

}  // namespace epochwall::inspection
