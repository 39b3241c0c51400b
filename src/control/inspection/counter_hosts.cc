#include "control/inspection/counter_hosts.h"

#include <set>

namespace epochwall::inspection {
namespace {

// Most of these switches have nothing to do with the tenant, so an overloaded one must not delay it for long.
constexpr Duration kSurveyTimeout = 2s;

bool IsOutdated(const Inspection& inspection, HostNumber host) {
  return inspection.counted_tenants()[host].epoch < inspection.replicator().hosts().GetLastRemovalEpoch(host);
}

HostIds ListOutdatedHosts(const Inspection& inspection) {
  replication::Replicator& replicator = inspection.replicator();
  const Instant now = inspection.ReadTime();
  HostIds hosts;
  for (const policy::Host* const host : replicator.store().ListHosts()) {
    if (IsOutdated(inspection, host->number) && replicator.hosts().GetStatus(now, host->host_id).is_reachable) {
      hosts.push_back(host->host_id);
    }
  }
  return hosts;
}

HostIds SelectCounterHosts(const Inspection& inspection, TenantId tenant) {
  const HostIds current_hosts = inspection.ListHosts(tenant);
  std::set<std::string> hosts(current_hosts.begin(), current_hosts.end());
  const std::vector<uint64_t> former_hosts = inspection.catalog().ListFormerHosts(tenant);
  for (const policy::Host* const host : inspection.replicator().store().ListHosts()) {
    if (std::ranges::binary_search(inspection.counted_tenants()[host->number].tenants, ToNumber(tenant)) ||
        (IsOutdated(inspection, host->number) && std::ranges::binary_search(former_hosts, ToNumber(host->number)))) {
      hosts.insert(host->host_id);
    }
  }
  const std::optional<std::string> selected = inspection.call().FindParameter("host_id");
  if (!selected) return {hosts.begin(), hosts.end()};
  return hosts.contains(*selected) ? HostIds{*selected} : inspection.SelectHosts(tenant);
}

}  // namespace

void FindCounterHosts(Inspection& inspection, TenantId tenant, std::function<void(const HostIds&)> handle) {
  if (tenant == TenantId{}) return handle(inspection.SelectHosts(tenant));
  proto::SwitchQuery survey;
  survey.set_tenant(ToNumber(tenant));
  survey.set_lists_counted_tenants(true);
  survey.mutable_drops();
  auto select = [&inspection, tenant, handle = std::move(handle)](const Answers& answers) {
    for (const auto& [host_id, answer] : answers.by_host) {
      if (const policy::Host* const host = inspection.replicator().store().FindHostById(host_id)) {
        inspection.counted_tenants()[host->number] = {
            answer.applied_epoch(), {answer.counted_tenants().begin(), answer.counted_tenants().end()}};
      }
    }
    handle(SelectCounterHosts(inspection, tenant));
  };
  inspection.SendQuery(ListOutdatedHosts(inspection), survey, std::move(select), kSurveyTimeout);
}

}  // namespace epochwall::inspection
