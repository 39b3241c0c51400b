#include "cli/backup/restored_records.h"

#include "cli/backup/catalog_rows.h"
#include "control/api/store/former_hosts.h"
#include "control/api/store/instance_ports.h"

namespace epochwall::backup {
namespace {

using api::MakeKey;
using api::RowType;
using proto::Resource;

api::Caller MakeOperator() { return {api::kOperatorTenant}; }

}  // namespace

void RestoredRecords::LoadRows(bool has_complete_catalog, api::Catalog& catalog) const {
  const Rows event_digests =
      live_.HasCatalogAsNewAs(backup_) ? ListLiveRows(RowType::kEventDigest) : ListSavedRows(RowType::kEventDigest);
  for (const Rows& rows :
       {MergeFormerHosts(has_complete_catalog, catalog), MergeHostShares(catalog),
        MergeDeletedPorts(has_complete_catalog, catalog), MergeConfiguredLabels(catalog), event_digests}) {
    for (const auto& [key, value] : rows) catalog.LoadRow(key, value);
  }
}

RestoredRecords::Rows RestoredRecords::ListSavedRows(RowType type) const {
  Rows rows = saved_rows_;
  std::erase_if(rows, [&](const auto& row) { return api::GetRowType(row.first) != type; });
  return rows;
}

RestoredRecords::Rows RestoredRecords::ListLiveRows(RowType type) const {
  Rows rows;
  if (live_.catalog != nullptr)
    VisitRows(*live_.catalog, type, [&](std::string_view key, std::string_view value) { rows.emplace(key, value); });
  return rows;
}

// Switches know a project by its number, which another cluster or history may have given to another.
bool RestoredRecords::IsLiveProject(uint64_t number, const api::Catalog& catalog) const {
  if (live_.catalog == nullptr) return false;
  const std::optional<Resource> live = live_.catalog->FindResource(MakeOperator(), number);
  const std::optional<Resource> restored = catalog.FindResource(MakeOperator(), number);
  return live && restored && live->has_project_settings() && live->id() == restored->id();
}

RestoredRecords::Rows RestoredRecords::MergeFormerHosts(bool has_complete_catalog, const api::Catalog& catalog) const {
  const bool is_foreign = backup_.cluster_id() != live_.cluster_id;
  std::map<uint64_t, std::set<uint64_t>> hosts_by_project;
  std::map<uint64_t, uint64_t> restored_numbers = {{api::kEveryHost, api::kEveryHost}};  // By the live host's.
  for (const auto& [number, host] : live_.fleet.hosts) {
    if (const auto restored = catalog.FindResource(MakeOperator(), Resource::kHost, host.host_id()))
      restored_numbers[number] = restored->number();
  }
  const auto add_live_host = [&](uint64_t project, uint64_t host) {
    if (restored_numbers.contains(host)) hosts_by_project[project].insert(restored_numbers.at(host));
  };
  for (const auto& [key, value] : ListLiveRows(RowType::kFormerHosts)) {
    for (const uint64_t host : api::ReadNumbers(value)) add_live_host(api::ReadNumber(key, 1), host);
  }
  // A port that the restore keeps stays on its host.
  for (const auto& [number, port] : live_.fleet.ports) {
    const std::optional<Resource> restored = catalog.FindResource(MakeOperator(), number);
    if (port.host != 0 && (!restored || restored->port().host().number() != port.host))
      add_live_host(port.tenant, port.host);
  }
  Rows rows = ListSavedRows(RowType::kFormerHosts);
  VisitRows(catalog, RowType::kResource, [&](std::string_view key, std::string_view value) {
    if (!api::ParseRow<Resource>(value).has_project_settings()) return;
    const uint64_t project = api::ReadNumber(key, 1);
    const bool is_live = IsLiveProject(project, catalog);
    if (is_foreign && !is_live) return;
    // The deletion of a project deletes its rows.
    std::set<uint64_t> hosts = is_live && has_complete_catalog ? hosts_by_project[project] : std::set{api::kEveryHost};
    if (hosts.empty()) return;
    std::string& row = rows[MakeKey(RowType::kFormerHosts, project)];  // Every release reads this one.
    for (const uint64_t host : api::ReadNumbers(std::exchange(row, {}))) hosts.insert(host);
    for (const uint64_t host : hosts) api::AppendNumber(row, host);
  });
  return rows;
}

// A live share replaces the backup's, which it includes. The last number of a key is the index within the share.
RestoredRecords::Rows RestoredRecords::MergeHostShares(const api::Catalog& catalog) const {
  const auto get_share = [](const std::string& key) { return key.substr(0, key.size() - sizeof(uint64_t)); };
  Rows rows;
  std::set<std::string> live_shares;
  for (const auto& [key, value] : ListLiveRows(RowType::kRemovedHostShare)) {
    const uint64_t project = api::ReadNumber(key, 1);
    if (project != 0 && !IsLiveProject(project, catalog)) continue;
    rows.emplace(key, value);
    live_shares.insert(get_share(key));
  }
  if (backup_.cluster_id() != live_.cluster_id) return rows;  // Those count another cluster's traffic.
  for (const auto& [key, value] : ListSavedRows(RowType::kRemovedHostShare)) {
    if (!live_shares.contains(get_share(key))) rows.emplace(key, value);
  }
  return rows;
}

// Nova must not detach a port that returns. A port that was unbound stays so.
RestoredRecords::Rows RestoredRecords::MergeDeletedPorts(bool has_complete_catalog, const api::Catalog& catalog) const {
  Rows rows = ListLiveRows(RowType::kDeletedInstancePort);
  if (!has_complete_catalog || backup_.cluster_id() != live_.cluster_id)
    rows.merge(ListSavedRows(RowType::kDeletedInstancePort));
  std::erase_if(rows, [&](const auto& row) {
    const auto record = api::ParseRow<Resource>(row.second);
    return !api::IsUnbindingRecord(record) && catalog.FindResource(MakeOperator(), Resource::kPort, record.id());
  });
  return rows;
}

// They belong with the host's labels: see ReadConfiguredLabels in control/api/resources/cluster.cc.
RestoredRecords::Rows RestoredRecords::MergeConfiguredLabels(const api::Catalog& catalog) const {
  Rows rows;
  if (!live_.HasCatalogAsNewAs(backup_)) return rows;
  for (const proto::Host& host : catalog.ListHosts()) {
    const std::optional<Resource> live = live_.catalog->FindResource(MakeOperator(), Resource::kHost, host.host_id());
    if (!live || live->host().zone() != host.zone() || live->host().rack() != host.rack()) continue;
    Resource restored = catalog.FindResource(MakeOperator(), host.number()).value();
    restored.set_description(live->description());
    rows[MakeKey(RowType::kResource, host.number())] = restored.SerializeAsString();
  }
  return rows;
}

}  // namespace epochwall::backup
