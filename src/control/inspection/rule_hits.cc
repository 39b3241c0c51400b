// GET /v1/rule-hits.
#include "control/inspection/handlers.h"

namespace epochwall::inspection {

void CountRuleHits(Inspection& inspection) {
  inspection.call().RefuseParametersExcept({"project_id", "host_id"});
  proto::SwitchQuery query;
  query.set_tenant(ToNumber(inspection.SelectTenant()));
  if (query.tenant() == 0) api::ThrowBadRequest("The operator must select a project with project_id.");
  query.mutable_rule_hits();
  inspection.SendQuery(inspection.SelectHosts(TenantId{query.tenant()}), query, [&inspection](const Answers& answers) {
    std::map<uint64_t, uint64_t> totals;
    for (const auto& [host_id, answer] : answers.by_host) {
      for (const auto& [rule, hit_count] : answer.rule_hits().hit_counts()) totals[rule] += hit_count;
    }
    json::object hit_counts;
    for (const auto& [number, hit_count] : totals) {
      if (const auto rule = inspection.catalog().FindResource(inspection.caller(), number)) {
        hit_counts[rule->id()] = hit_count;
      }
    }
    inspection.Respond({{"hit_counts", std::move(hit_counts)}}, answers);
  });
}

}  // namespace epochwall::inspection
