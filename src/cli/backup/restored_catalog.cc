#include "cli/backup/restored_catalog.h"

#include <fmt/format.h>

#include <span>

#include "common/command_error.h"
#include "common/crypto.h"

namespace epochwall::backup {
namespace {

using api::MakeKey;
using api::RowType;
using proto::Resource;

class CatalogBuilder {
 public:
  CatalogBuilder(const proto::Backup& backup, const FleetState& fleet, uint64_t generation)
      : backup_(backup), fleet_(fleet), generation_(generation), next_number_((generation << kGenerationShift) + 1) {
    for (const proto::CheckpointChunk& chunk : backup.chunks()) {
      for (const proto::RowChange& row : chunk.rows()) LoadBackupRow(row);
    }
  }

  RestoredCatalog Build(const std::string& cluster_id, std::optional<bool> keeps_connections) && {
    const bool is_foreign = backup_.cluster_id() != cluster_id;
    const bool is_fleet_known = fleet_.epoch != 0 && (is_foreign || fleet_.epoch >= backup_.epoch());
    const bool shares_numbers = is_fleet_known && !is_foreign && !HasConflictingNumbers();
    if (is_fleet_known) {
      result_.notes.push_back(fmt::format("The hosts{} stay as {} has them at epoch {}.",
                                          shares_numbers ? ", relays and port bindings" : " and relays", fleet_.source,
                                          fleet_.epoch));
      if (fleet_.relays) result_.catalog.LoadRow(MakeKey(RowType::kRelays), fleet_.relays->SerializeAsString());
      RefuseReusedPortNumbers();
      ReplaceHosts(shares_numbers);
      if (shares_numbers) KeepBindings();
      ResolvePortHosts();
    } else {
      result_.notes.emplace_back(
          "Neither etcd nor a relay is as new as the backup, so its hosts, relays and port bindings apply. "
          "Afterwards run `epochwall up`, and `epochwall port migrate` for each VM that has moved since.");
    }
    for (const auto& [id, host] : hosts_) LoadResource(result_.catalog, host);
    for (const auto& [number, port] : ports_) LoadResource(result_.catalog, port);
    if (counter_) {
      counter_->set_next_number(next_number_);
      result_.catalog.LoadRow(MakeKey(RowType::kCounter), counter_->SerializeAsString());
    }
    result_.catalog.FinishLoading(backup_.epoch());
    result_.catalog.RaiseGeneration(generation_);
    const std::optional<api::Catalog> live =
        shares_numbers && keeps_connections != false ? std::optional(BuildLivePlacements()) : std::nullopt;
    result_.catalog.RestorePlacements(live ? &*live : nullptr, keeps_connections == true);
    if (!live && keeps_connections != true) {
      result_.notes.emplace_back(
          "Every established connection ends, because a switch that missed a migration may have stale entries. "
          "--keep-connections keeps them, and is safe once every such switch has been wiped.");
    }
    return std::move(result_);
  }

 private:
  static void LoadResource(api::Catalog& catalog, const Resource& resource) {
    catalog.LoadRow(MakeKey(RowType::kResource, resource.number()), resource.SerializeAsString());
  }

  // Hosts and ports are held back until they have been adjusted.
  void LoadBackupRow(const proto::RowChange& row) {
    if (api::GetRowType(row.key()) == RowType::kCounter) counter_ = api::ParseRow<proto::CatalogCounter>(row.value());
    if (api::GetRowType(row.key()) != RowType::kResource) return result_.catalog.LoadRow(row.key(), row.value());
    const auto resource = api::ParseRow<Resource>(row.value());
    ids_[resource.number()] = resource.id();
    if (resource.has_host()) {
      hosts_[resource.id()] = resource;
    } else if (resource.has_port()) {
      ports_[resource.number()] = resource;
    } else {
      result_.catalog.LoadRow(row.key(), row.value());
    }
  }

  void AddNote(std::string_view subject, const std::vector<std::string>& names) {
    constexpr size_t kMaxNameCount = 20;
    if (names.empty()) return;
    const std::span shown(names.data(), std::min(names.size(), kMaxNameCount));
    result_.notes.push_back(fmt::format("{} ({}): {}{}", subject, names.size(), fmt::join(shown, ", "),
                                        shown.size() < names.size() ? ", ..." : ""));
  }

  // A running VM is attached by its port's number, and would join another network.
  void RefuseReusedPortNumbers() const {
    for (const auto& [number, live_port] : fleet_.ports) {
      const auto saved = ports_.find(number);
      if (saved == ports_.end() || saved->second.port().network().number() == live_port.network) continue;
      throw CommandError(
          ExitCode::kFailure,
          fmt::format("port_number {} belongs to another port in the backup; delete this cluster's ports first",
                      number));
    }
  }

  // As after an earlier restore of another cluster's backup.
  bool HasConflictingNumbers() const {
    const auto is_other_host = [&](const auto& entry) {
      return ids_.contains(entry.first) && ids_.at(entry.first) != entry.second.host_id();
    };
    const auto is_other_port = [&](const auto& entry) {
      return ids_.contains(entry.first) && !ports_.contains(entry.first);
    };
    return std::ranges::any_of(fleet_.hosts, is_other_host) || std::ranges::any_of(fleet_.ports, is_other_port);
  }

  void ReplaceHosts(bool keeps_numbers) {
    std::map<std::string, Resource> saved_hosts = std::exchange(hosts_, {});
    std::vector<std::string> added_ids;
    for (const auto& [number, live_host] : fleet_.hosts) {
      Resource& host = hosts_[live_host.host_id()];
      if (auto saved = saved_hosts.extract(live_host.host_id())) {
        host = std::move(saved.mapped());
      } else {
        added_ids.push_back(live_host.host_id());
        host.set_id(live_host.host_id());
        host.mutable_project()->set_number(ToNumber(api::kOperatorTenant));
        host.mutable_project()->set_id(std::string(api::kOperatorProjectId));
        host.set_epoch(generation_ << kGenerationShift);
      }
      host.set_number(keeps_numbers || !ids_.contains(number) || ids_.at(number) == host.id() ? number
                                                                                              : next_number_++);
      *host.mutable_host() = live_host;
      host.mutable_host()->set_number(host.number());
    }
    std::vector<std::string> removed_ids;
    removed_ids.reserve(saved_hosts.size());
    for (const auto& [id, host] : saved_hosts) removed_ids.push_back(id);
    AddNote("Hosts that are not in the backup, and stay", added_ids);
    AddNote("Hosts that are only in the backup, and do not return", removed_ids);
  }

  void KeepBindings() {
    std::vector<std::string> moved_ids;
    std::vector<std::string> lost_numbers;
    for (const auto& [number, live_port] : fleet_.ports) {
      const auto saved = ports_.find(number);
      if (saved == ports_.end()) {
        lost_numbers.push_back(std::to_string(number));
        continue;
      }
      proto::PortResource& port = *saved->second.mutable_port();
      if (port.host().number() != live_port.host) moved_ids.push_back(saved->second.id());
      port.set_udp_address(live_port.udp_address);
      port.clear_previous_hosts();
      if (live_port.previous_host != 0) port.add_previous_hosts(live_port.previous_host);
      port.clear_host();
      if (live_port.host != 0) port.mutable_host()->set_id(fleet_.hosts.at(live_port.host).host_id());
    }
    AddNote("Ports that have moved since the backup, and stay where they are", moved_ids);
    AddNote("Ports that are newer than the backup, and are deleted, by port_number", lost_numbers);
  }

  void ResolvePortHosts() {
    std::vector<std::string> unbound_ids;
    for (auto& [number, resource] : ports_) {
      proto::PortResource& port = *resource.mutable_port();
      if (const auto host = hosts_.find(port.host().id()); host != hosts_.end()) {
        port.mutable_host()->set_number(host->second.number());
      } else if (port.has_host()) {
        port.clear_host();
        unbound_ids.push_back(resource.id());
      }
    }
    AddNote("Ports whose host no longer exists, and that are unbound", unbound_ids);
  }

  // A relay has no catalog, so this one has only what RestorePlacements reads.
  api::Catalog BuildLivePlacements() const {
    api::Catalog live(MakeCatalogOptions());
    for (const auto& [number, port] : ports_) {
      if (fleet_.ports.contains(number)) LoadResource(live, port);
    }
    for (const auto& [number, placement] : fleet_.host_placements) {
      live.LoadRow(MakeKey(RowType::kHostPlacement, number), placement.SerializeAsString());
    }
    for (const auto& [number, record] : fleet_.port_placements) {
      live.LoadRow(MakeKey(RowType::kPortPlacement, number), record.SerializeAsString());
    }
    for (const uint64_t number : fleet_.pending_delistings)
      live.LoadRow(MakeKey(RowType::kPendingDelisting, number), "");
    live.FinishLoading(fleet_.epoch);
    return live;
  }

  const proto::Backup& backup_;
  const FleetState& fleet_;
  uint64_t generation_;
  uint64_t next_number_;
  RestoredCatalog result_{api::Catalog(MakeCatalogOptions())};
  std::optional<proto::CatalogCounter> counter_;
  std::map<uint64_t, std::string> ids_;    // Of the backup's resources, by number.
  std::map<std::string, Resource> hosts_;  // By host_id.
  std::map<uint64_t, Resource> ports_;
};

}  // namespace

api::CatalogOptions MakeCatalogOptions() { return {.random_seed = GenerateRandomBytes(32)}; }

RestoredCatalog BuildRestoredCatalog(const proto::Backup& backup, const std::string& cluster_id,
                                     const FleetState& fleet, uint64_t generation,
                                     std::optional<bool> keeps_connections) {
  return CatalogBuilder(backup, fleet, generation).Build(cluster_id, keeps_connections);
}

}  // namespace epochwall::backup
