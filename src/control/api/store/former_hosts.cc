#include "control/api/store/former_hosts.h"

#include <algorithm>
#include <map>
#include <set>

namespace epochwall::api {

std::vector<uint64_t> ReadFormerHosts(const RowStore& store, uint64_t project) {
  return ReadNumbers(store.Find(MakeKey(RowType::kFormerHosts, project)).value_or(""));
}

void UpdateFormerHosts(Edit& edit, std::span<const proto::ResourceChange> changes,
                       std::span<const uint64_t> changed_projects) {
  const RowStore& store = edit.GetStore();
  const auto exists = [&](uint64_t number) { return store.Contains(MakeKey(RowType::kResource, number)); };
  std::map<uint64_t, std::set<uint64_t>> hosts_by_project;
  for (const proto::ResourceChange& change : changes) {
    const uint64_t host = change.before().port().host().number();
    if (host == 0 || host == change.after().port().host().number()) continue;
    hosts_by_project[change.before().project().number()].insert(host);
  }
  for (auto& [project, hosts] : hosts_by_project) {
    const std::vector<uint64_t> stored_hosts = ReadFormerHosts(store, project);
    if (!exists(project) || std::ranges::includes(stored_hosts, hosts)) continue;
    hosts.insert(stored_hosts.begin(), stored_hosts.end());
    std::string value;
    for (const uint64_t host : hosts) {
      if (exists(host)) AppendNumber(value, host);
    }
    edit.SetRow(MakeKey(RowType::kFormerHosts, project), std::move(value));
  }
  for (const uint64_t project : changed_projects) {
    if (!exists(project)) edit.SetRow(MakeKey(RowType::kFormerHosts, project), std::nullopt);
  }
}

}  // namespace epochwall::api
