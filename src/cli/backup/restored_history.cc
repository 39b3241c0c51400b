#include "cli/backup/restored_history.h"

#include <map>

#include "cli/backup/catalog_rows.h"

namespace epochwall::backup {
namespace {

using api::RowType;
using proto::Resource;

// A restore stores each row within one etcd request.
constexpr size_t kMaxEntryBytes = 4 << 20;

// Compares what a restore may keep of a host or port, except for internal numbers.
bool IsVisibleChange(const proto::ResourceChange& change) {
  const auto get_fields = [](const Resource& resource) {
    const proto::Host& host = resource.host();
    return std::tuple(host.host_id(), host.tunnel_address(), host.machine(), host.zone(), host.rack(), host.draining(),
                      resource.port().host().id(), resource.port().udp_address());
  };
  return get_fields(change.before()) != get_fields(change.after());
}

using ChangeKey = std::pair<Resource::KindCase, std::string>;

// Not the number, which an import may have changed.
ChangeKey GetChangeKey(const Resource& resource) { return {resource.kind_case(), resource.id()}; }

std::map<ChangeKey, proto::ResourceChange> ListFleetChanges(const std::vector<Resource>& saved_resources,
                                                            const api::Catalog& catalog) {
  std::map<ChangeKey, proto::ResourceChange> changes;
  for (const Resource& resource : saved_resources) *changes[GetChangeKey(resource)].mutable_before() = resource;
  VisitRows(catalog, RowType::kResource, [&](std::string_view, std::string_view value) {
    const auto resource = api::ParseRow<Resource>(value);
    if (!resource.has_host() && !resource.has_port()) return;
    proto::ResourceChange& change = changes[GetChangeKey(resource)];
    *change.mutable_after() = resource;
    if (!IsVisibleChange(change)) changes.erase(GetChangeKey(resource));
  });
  return changes;
}

}  // namespace

void AddRestoreHistory(const std::vector<Resource>& saved_resources, Epoch epoch, api::Catalog& catalog) {
  std::map<uint64_t, std::vector<proto::ResourceChange>> project_changes;
  for (auto& [key, change] : ListFleetChanges(saved_resources, catalog)) {
    const uint64_t project = (change.has_after() ? change.after() : change.before()).project().number();
    project_changes[project].push_back(std::move(change));
  }
  const int64_t time = WallClock::to_time_t(WallClock::now());
  const int64_t log_time_ms = ReadSingleRow<proto::LogClockReading>(catalog, RowType::kLogClock).time_ms();
  for (auto& [project, changes] : project_changes) {
    auto change = changes.begin();
    // Further entries take the preceding epochs. The restore has discarded those, so a diff includes all or none.
    for (Epoch entry_epoch = epoch; change != changes.end(); --entry_epoch) {
      proto::HistoryEntry entry;
      entry.set_actor("operator");
      entry.set_request("restore");
      for (size_t byte_count = 0; change != changes.end() && byte_count < kMaxEntryBytes; ++change) {
        byte_count += change->ByteSizeLong();
        *entry.add_changes() = std::move(*change);
      }
      const api::RetainedKey key{RowType::kHistory, project, entry_epoch, time, 0, log_time_ms};
      catalog.LoadRow(key.Encode(), entry.SerializeAsString());
    }
  }
}

}  // namespace epochwall::backup
