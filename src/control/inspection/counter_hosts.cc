#include "control/inspection/counter_hosts.h"

#include <set>

namespace epochwall::inspection {
namespace {

// Most of these switches have nothing to do with the tenant, so an overloaded one must not delay it for long.
constexpr Duration kSurveyTimeout = 2s;
constexpr size_t kMaxForegroundShareCount = 4;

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

void QueryCounters(Inspection& inspection, const proto::SwitchQuery& query, HostShares shares,
                   std::function<void(Answers)> handle) {
  const std::optional<std::string> host_id = inspection.call().FindParameter("host_id");
  const auto parsed_shares = std::make_shared<std::vector<proto::SwitchAnswer>>();
  const bool is_large = shares.size() > kMaxForegroundShareCount;
  const auto add_shares = [=, &inspection, handle = std::move(handle)](Answers answers) {
    const auto sum = std::make_shared<Answers>(std::move(answers));
    inspection.RunDetached(
        is_large, [parsed_shares, sum] { AddCounterShares(std::exchange(*parsed_shares, {}), *sum); },
        [sum, handle] { handle(std::move(*sum)); });
  };
  const auto query_hosts = [=, &inspection] {
    if (host_id && !parsed_shares->empty() && inspection.replicator().store().FindHostById(*host_id) == nullptr)
      return add_shares({});
    FindCounterHosts(inspection, TenantId{query.tenant()}, [=, &inspection](const HostIds& hosts) {
      inspection.SendQuery(inspection.RemoveGateways(hosts), query, add_shares);
    });
  };
  inspection.RunDetached(
      is_large, [=, shares = std::move(shares)] { *parsed_shares = ParseHostShares(shares, host_id); }, query_hosts);
}

}  // namespace epochwall::inspection
