#include "cli/backup/restored_fleet.h"

#include <ranges>
#include <set>

#include "cli/backup/catalog_rows.h"
#include "cli/backup/edit_epochs.h"
#include "control/api/resources/address_claims.h"
#include "control/api/resources/port_bindings.h"
#include "control/api/store/edit.h"
#include "control/api/store/resource_ids.h"

namespace epochwall::backup {
namespace {

using api::MakeKey;
using api::RowType;
using proto::Resource;

void LoadResource(api::Catalog& catalog, const Resource& resource) {
  catalog.LoadRow(MakeKey(RowType::kResource, resource.number()), resource.SerializeAsString());
}

uint64_t ComputePortFingerprint(const Resource& port) {
  return api::ComputePortFingerprint(port.project().id(), port.id());
}

// The VMs go on serving the addresses that they have claimed since the backup. Returns whether `port` has changed.
bool KeepClaims(const FleetState::PortBinding& live_port, proto::PortResource& port) {
  if (live_port.is_udp_address_outdated) return false;
  const std::string saved_port = port.SerializeAsString();
  *port.mutable_claims() = live_port.claims;
  api::RemoveOrphanedClaims(port);
  return port.SerializeAsString() != saved_port;
}

}  // namespace

void RestoredFleet::AddSavedResource(const Resource& resource) {
  saved_ids_[resource.number()] = resource.id();
  if (resource.has_host()) hosts_[resource.id()] = resource;
  if (resource.has_port()) ports_.push_back(resource);
}

void RestoredFleet::AddSavedHistory(const proto::HistoryEntry& entry) {
  for (const proto::ResourceChange& change : entry.changes()) {
    if (!change.has_after()) deleted_ids_[change.before().number()] = change.before().id();
  }
}

void RestoredFleet::UseConfiguredHosts(const std::vector<proto::Host>& hosts) {
  std::map<std::string, Resource> saved_hosts = std::exchange(hosts_, {});
  for (const proto::Host& configured : hosts) {
    const auto found = saved_hosts.find(configured.host_id());
    if (found == saved_hosts.end() || found->second.host().is_gateway() != configured.is_gateway()) continue;
    auto saved = saved_hosts.extract(found);
    proto::Host& host = *saved.mapped().mutable_host();
    host.set_tunnel_address(configured.tunnel_address());
    host.set_machine(configured.machine());
    host.set_zone(configured.zone());
    host.set_rack(configured.rack());
    host.clear_draining();
    hosts_.insert(std::move(saved));
  }
  const auto removed_ids = std::views::keys(saved_hosts);
  AddListNote(notes_, "Hosts that are not in this cluster directory, and are removed",
              {removed_ids.begin(), removed_ids.end()});
}

void RestoredFleet::AdvanceRevision(Resource& resource) const {
  resource.set_revision_number(api::GetFirstRevision(GetGeneration(epoch_)));
}

void RestoredFleet::InferMissingFingerprints() {
  std::map<uint64_t, uint64_t> fingerprints;  // By number.
  for (const Resource& port : ports_) {
    const auto live_port = live_.ports.find(port.number());
    if (live_port != live_.ports.end() && live_port->second.tenant == port.project().number() &&
        live_port->second.network == port.port().network().number()) {
      fingerprints[port.number()] = ComputePortFingerprint(port);
    }
  }
  // One history never reuses a number, and never changes a port's project or network.
  for (const auto& [number, port] : live_.ports) {
    if (saved_ids_.contains(number) && !fingerprints.contains(number)) return;
  }
  for (const auto& [number, fingerprint] : fingerprints) {
    if (FleetState::PortBinding& port = live_.ports.at(number); port.fingerprint == 0) port.fingerprint = fingerprint;
  }
}

void RestoredFleet::ReadEditsSinceRecovery(const api::Catalog& catalog, Epoch recovery_epoch) {
  VisitRows(catalog, RowType::kResource, [&](std::string_view, std::string_view value) {
    const auto resource = api::ParseRow<Resource>(value);
    if ((resource.has_host() || resource.has_port()) && GetEditEpoch(resource) > recovery_epoch) {
      const Epoch migration_epoch = GetMigrationEpoch(resource);
      live_edits_[resource.number()] = {GetEditEpoch(resource), migration_epoch > recovery_epoch ? migration_epoch : 0};
    }
  });
}

void RestoredFleet::KeepEditEpochs(uint64_t live_number, Resource& resource) const {
  if (const auto edit = live_edits_.find(live_number); edit != live_edits_.end()) {
    resource.set_kept_edit_epoch(edit->second.edit_epoch);
    resource.set_kept_migration_epoch(edit->second.migration_epoch);
  }
}

void RestoredFleet::DiscardOutdatedBindings() {
  for (auto& [number, port] : live_.ports) {
    port.is_udp_address_outdated = !live_edits_.contains(number);
    port.is_host_outdated = port.is_udp_address_outdated || live_edits_.at(number).migration_epoch == 0;
  }
}

void RestoredFleet::DiscardOutdatedState() {
  DiscardOutdatedBindings();
  const auto was_edited = [&](uint64_t number) { return live_edits_.contains(number); };
  std::set<uint64_t> used_hosts;
  for (const auto& [number, port] : live_.ports) {
    if (!port.is_host_outdated) used_hosts.insert(port.host);
  }
  std::erase_if(live_.hosts,
                [&](const auto& host) { return !was_edited(host.first) && !used_hosts.contains(host.first); });
  std::set<std::string> ids_and_addresses;
  for (const auto& [number, host] : live_.hosts) ids_and_addresses.insert({host.host_id(), host.tunnel_address()});
  for (const auto& [id, saved] : hosts_) {
    if (ids_and_addresses.contains(id) || ids_and_addresses.contains(saved.host().tunnel_address())) continue;
    live_.hosts[live_.hosts.contains(saved.number()) ? next_number_++ : saved.number()] = saved.host();
  }
}

void RestoredFleet::AdvanceEditEpochs() {
  for (auto& [number, edit] : live_edits_) edit = {epoch_ + 1, edit.migration_epoch == 0 ? 0 : epoch_ + 1};
}

void RestoredFleet::MergeResources(uint64_t min_unused_number) {
  if (live_.epoch != 0) ReplaceHosts();
  MatchPorts(min_unused_number);
  ResolvePortHosts();
}

bool RestoredFleet::IsNumberAvailable(uint64_t number, const std::string& id) const {
  if (const auto saved = saved_ids_.find(number); saved != saved_ids_.end()) return saved->second == id;
  // A diff and a rollback identify a deleted resource by its number.
  const auto deleted = deleted_ids_.find(number);
  return deleted == deleted_ids_.end() || deleted->second == id;
}

void RestoredFleet::ReplaceHosts() {
  std::map<std::string, Resource> saved_hosts = std::exchange(hosts_, {});
  std::vector<std::string> added_ids;
  std::vector<std::string> changed_ids;
  for (const auto& [number, live_host] : live_.hosts) {
    Resource& host = hosts_[live_host.host_id()];
    if (auto saved = saved_hosts.extract(live_host.host_id())) {
      host = std::move(saved.mapped());
      host.mutable_host()->set_number(live_host.number());
      if (host.host().SerializeAsString() != live_host.SerializeAsString()) changed_ids.push_back(host.id());
    } else {
      added_ids.push_back(live_host.host_id());
      host.set_id(live_host.host_id());
      host.mutable_project()->set_number(ToNumber(api::kOperatorTenant));
      host.mutable_project()->set_id(std::string(api::kOperatorProjectId));
      host.set_epoch(epoch_);
    }
    host.set_number(IsNumberAvailable(number, host.id()) ? number : next_number_++);
    KeepEditEpochs(number, host);
    has_renumbered_hosts_ |= host.number() != number;
    *host.mutable_host() = live_host;
    host.mutable_host()->set_number(host.number());
  }
  const auto removed_ids = std::views::keys(saved_hosts);
  AddListNote(notes_, "Hosts that are not in the backup, and stay", added_ids);
  AddListNote(notes_, "Hosts that differ from the backup's, and stay as they are", changed_ids);
  AddListNote(notes_, "Hosts that are only in the backup, and do not return", {removed_ids.begin(), removed_ids.end()});
}

void RestoredFleet::MatchPorts(uint64_t min_unused_number) {
  std::multimap<uint64_t, uint64_t> unmatched_numbers;  // Of the live ports, by fingerprint.
  for (const auto& [number, port] : live_.ports) unmatched_numbers.emplace(port.fingerprint, number);
  std::vector<std::string> moved_ids;
  std::vector<std::string> returning_ids;
  std::vector<std::string> renumbered_ids;
  for (Resource& port : ports_) {
    uint64_t number = port.number();
    bool needs_new_number = false;
    if (const auto match = unmatched_numbers.extract(ComputePortFingerprint(port))) {
      number = match.mapped();
      KeepEditEpochs(number, port);
      needs_new_number = !IsNumberAvailable(number, port.id());
      if (KeepBinding(live_.ports.at(number), *port.mutable_port())) {
        moved_ids.push_back(port.id());
        AdvanceRevision(port);
      }
      if (KeepClaims(live_.ports.at(number), *port.mutable_port())) AdvanceRevision(port);
    } else {
      needs_new_number = live_.ports.contains(number) || (number < min_unused_number && !live_.hosts.contains(number));
      if (live_.epoch != 0) {
        returning_ids.push_back(port.id());
        port.mutable_port()->clear_previous_hosts();
      }
    }
    if (needs_new_number) {
      number = next_number_++;
      renumbered_ids.push_back(port.id());
      AdvanceRevision(port);
    }
    if (number != port.number()) new_port_numbers_[port.number()] = number;
    port.set_number(number);
  }
  std::vector<std::string> deleted_numbers;
  for (const auto& [number, port] : live_.ports) {
    if (unmatched_numbers.contains(port.fingerprint)) deleted_numbers.push_back(std::to_string(number));
  }
  AddListNote(notes_, "Ports that have moved since the backup, and stay where they are", moved_ids);
  AddListNote(notes_, "Ports that are not in the backup, and are deleted, by port_number", deleted_numbers);
  AddListNote(notes_, "Ports that are only in the backup, and return", returning_ids);
  AddListNote(notes_, "Ports that get a new port_number, because another port may have had theirs", renumbered_ids);
}

bool RestoredFleet::KeepBinding(const FleetState::PortBinding& live_port, proto::PortResource& port) const {
  const auto live_host = live_.hosts.find(live_port.host);
  const std::string host_id = live_host == live_.hosts.end() ? "" : live_host->second.host_id();
  const bool has_same_host = host_id == port.host().id();
  const uint64_t previous_host =
      live_port.is_host_outdated && !has_same_host ? live_port.host : live_port.previous_host;
  port.clear_previous_hosts();
  if (previous_host != 0 && !has_renumbered_hosts_) port.add_previous_hosts(previous_host);
  if (live_port.is_host_outdated && (!has_same_host || live_port.is_udp_address_outdated)) return false;

  const bool has_moved = !has_same_host || port.udp_address() != live_port.udp_address;
  port.set_udp_address(live_port.udp_address);
  port.clear_host();
  if (!host_id.empty()) port.mutable_host()->set_id(host_id);
  return has_moved;
}

void RestoredFleet::ResolvePortHosts() {
  std::vector<std::string> unbound_ids;
  for (Resource& resource : ports_) {
    proto::PortResource& port = *resource.mutable_port();
    api::ClearMigration(port);  // One that was in progress at the backup has ended.
    if (const auto host = hosts_.find(port.host().id()); host != hosts_.end()) {
      port.mutable_host()->set_number(host->second.number());
    } else if (port.has_host()) {
      port.clear_host();
      unbound_ids.push_back(resource.id());
      AdvanceRevision(resource);
    }
  }
  AddListNote(notes_, "Ports whose host no longer exists, and that are unbound", unbound_ids);
}

void RestoredFleet::LoadResources(api::Catalog& catalog) const {
  for (const auto& [id, host] : hosts_) LoadResource(catalog, host);
  for (const Resource& port : ports_) LoadResource(catalog, port);
}

void RestoredFleet::RenumberPort(Resource& resource) const {
  const auto entry = new_port_numbers_.find(resource.has_log() ? resource.log().port().number() : resource.number());
  if (entry == new_port_numbers_.end()) return;
  resource.has_log() ? resource.mutable_log()->mutable_port()->set_number(entry->second)
                     : resource.set_number(entry->second);
}

void RestoredFleet::LoadLivePlacements(api::Catalog& catalog) const {
  for (Resource port : ports_) {
    const auto live_port = live_.ports.find(port.number());
    if (live_port == live_.ports.end()) continue;
    port.mutable_port()->clear_host();
    if (live_port->second.host != 0) port.mutable_port()->mutable_host()->set_number(live_port->second.host);
    LoadResource(catalog, port);
  }
  for (const auto& [number, placement] : live_.host_placements) {
    catalog.LoadRow(MakeKey(RowType::kHostPlacement, number), placement.SerializeAsString());
  }
  for (const auto& [number, record] : live_.port_placements) {
    catalog.LoadRow(MakeKey(RowType::kPortPlacement, number), record.SerializeAsString());
  }
  for (const uint64_t number : live_.pending_delistings)
    catalog.LoadRow(MakeKey(RowType::kPendingDelisting, number), "");
  catalog.FinishLoading(live_.epoch);
}

}  // namespace epochwall::backup
