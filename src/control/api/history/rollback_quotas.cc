#include "control/api/history/rollback_quotas.h"

#include <map>

#include "control/api/history/changes.h"
#include "control/api/resources/quotas.h"
#include "control/api/store/resource_names.h"

namespace epochwall::api {

void CheckRollbackQuotas(const View& view, uint64_t project, std::span<const proto::ResourceChange* const> reverted) {
  std::map<ResourceKind, int64_t> growth_by_kind;
  std::map<uint64_t, int64_t> rule_growth_by_group;
  int64_t member_growth = 0;
  for (const proto::ResourceChange* change : reverted) {
    const Resource& subject = GetSubject(*change);
    const int growth = int{change->has_before()} - int{change->has_after()};
    growth_by_kind[subject.kind_case()] += growth;
    if (subject.has_rule()) rule_growth_by_group[subject.rule().rule().security_group()] += growth;
    const auto member_count = static_cast<int64_t>(change->before().address_group().member_count());
    const auto replaced_count = static_cast<int64_t>(change->after().address_group().member_count());
    if (member_count > replaced_count) CheckQuota(view, project, kAddressesPerGroupQuota, member_count);
    member_growth += member_count - replaced_count;
  }
  const IndexReader index = view.GetIndex();
  for (const auto& [kind, growth] : growth_by_kind) {
    if (growth > 0) CheckQuota(view, project, GetNames(kind).singular, index.CountResources(project, kind));
  }
  for (const auto& [group, growth] : rule_growth_by_group) {
    if (growth > 0) CheckQuota(view, project, kRulesPerGroupQuota, index.CountResources(group, Resource::kRule));
  }
  if (member_growth > 0) CheckQuota(view, project, kAddressesQuota, index.CountMembers(project));
}

}  // namespace epochwall::api
