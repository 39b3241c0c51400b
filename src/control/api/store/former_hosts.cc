#include "control/api/store/former_hosts.h"

#include <algorithm>
#include <map>
#include <set>

#include "control/api/store/cluster_version_row.h"
#include "control/api/store/removed_hosts.h"

namespace epochwall::api {
namespace {

// A row is rewritten for each new host, so that of a project on 10,000 hosts must not hold them all.
constexpr uint64_t kRowCount = 127;

void VisitRowsOfProject(const RowStore& store, uint64_t project,
                        absl::FunctionRef<void(std::string_view key, std::string_view value)> visit) {
  const std::string prefix = MakeKey(RowType::kFormerHosts, project);
  store.VisitRowsFrom(prefix, [&](std::string_view key, std::string_view value) {
    if (key.starts_with(prefix)) visit(key, value);
    return key.starts_with(prefix);
  });
}

// A controller of the previous release reads only the row without an index.
std::string MakeKeyOfHost(const RowStore& store, uint64_t project, uint64_t host) {
  return ReadClusterVersion(store) > policy::kPreviousClusterVersion
             ? MakeKey(RowType::kFormerHosts, project, host % kRowCount)
             : MakeKey(RowType::kFormerHosts, project);
}

}  // namespace

std::vector<uint64_t> ReadFormerHosts(const RowStore& store, uint64_t project) {
  std::set<uint64_t> hosts;
  VisitRowsOfProject(store, project, [&](std::string_view, std::string_view value) {
    for (const uint64_t host : ReadNumbers(value)) hosts.insert(host);
  });
  if (hosts.erase(kEveryHost) != 0) {
    for (const uint64_t host : store.GetIndex().List(Index::kProject, Resource::kHost, std::nullopt))
      hosts.insert(host);
  }
  return {hosts.begin(), hosts.end()};
}

std::vector<uint64_t> ListFormerProjects(const RowStore& store, uint64_t host) {
  const auto find_project_from = [&](uint64_t first_project) {
    std::optional<uint64_t> project;
    store.VisitRowsFrom(MakeKey(RowType::kFormerHosts, first_project), [&](std::string_view key, std::string_view) {
      if (GetRowType(key) == RowType::kFormerHosts) project = ReadNumber(key, 1);
      return false;
    });
    return project;
  };
  const auto has_host = [&](const std::string& key) {
    const std::vector<uint64_t> hosts = ReadNumbers(store.Find(key).value_or(""));
    return std::ranges::binary_search(hosts, host) || std::ranges::binary_search(hosts, kEveryHost);
  };
  std::vector<uint64_t> projects;
  for (auto project = find_project_from(0); project; project = find_project_from(*project + 1)) {
    if (has_host(MakeKey(RowType::kFormerHosts, *project, host % kRowCount)) ||
        has_host(MakeKey(RowType::kFormerHosts, *project)))
      projects.push_back(*project);
  }
  return projects;
}

void UpdateFormerHosts(Edit& edit, std::span<const proto::ResourceChange> changes,
                       std::span<const uint64_t> changed_projects) {
  const RowStore& store = edit.GetStore();
  const auto exists = [&](uint64_t number) { return store.Contains(MakeKey(RowType::kResource, number)); };
  std::map<std::string, std::set<uint64_t>> hosts_by_key;
  for (const proto::ResourceChange& change : changes) {
    const uint64_t host = change.before().port().host().number();
    const uint64_t project = change.before().project().number();
    if (host == 0 || host == change.after().port().host().number() || !exists(project)) continue;
    hosts_by_key[MakeKeyOfHost(store, project, host)].insert(host);
  }
  for (auto& [key, hosts] : hosts_by_key) {
    const std::vector<uint64_t> stored_hosts = ReadNumbers(store.Find(key).value_or(""));
    if (std::ranges::includes(stored_hosts, hosts)) continue;
    hosts.insert(stored_hosts.begin(), stored_hosts.end());
    std::string value;
    for (const uint64_t host : hosts) {
      if (host == kEveryHost || exists(host)) AppendNumber(value, host);
    }
    edit.SetRow(key, std::move(value));
  }
  for (const uint64_t project : changed_projects) {
    if (exists(project)) continue;
    std::vector<std::string> keys;
    VisitRowsOfProject(store, project, [&](std::string_view key, std::string_view) { keys.emplace_back(key); });
    for (std::string& key : keys) edit.SetRow(std::move(key), std::nullopt);
    DeleteHostShares(edit, project);
  }
}

}  // namespace epochwall::api
