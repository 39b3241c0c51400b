#include "cli/backup/restored_assignments.h"

#include <set>

#include "cli/backup/catalog_rows.h"
#include "control/api/resources/public_addresses.h"
#include "control/api/resources/quarantine.h"
#include "control/api/store/allocation_keys.h"

namespace epochwall::backup {
namespace {

// Without the flags, which say nothing about whose address it is.
std::string EncodeIdentity(proto::Assignment assignment) {
  assignment.clear_is_suspended();
  assignment.clear_is_draining();
  return assignment.SerializeAsString();
}

bool IsCurrent(const FleetState& fleet, uint64_t project, const proto::Assignment& assignment) {
  const auto found = fleet.assignments.find(assignment.number());
  return found != fleet.assignments.end() && found->second.tenant == project &&
         EncodeIdentity(api::ParseRow<proto::Assignment>(found->second.encoded)) == EncodeIdentity(assignment);
}

// A release leaves a quarantine row, as does an earlier restore, so only the current catalog can rule that out.
bool MayHaveUsedPublicAddress(const LiveCluster& live, bool is_fleet_current) {
  return !is_fleet_current || !live.fleet.public_prefixes.empty() || live.catalog == nullptr ||
         live.catalog->GetHeadEpoch() != live.fleet.epoch || !api::ListQuarantines(live.catalog->GetRows()).empty();
}

}  // namespace

void QuarantineAssignments(const LiveCluster& live, bool is_fleet_current, Epoch epoch, api::Catalog& catalog,
                           Notes& notes) {
  const FleetState& fleet = live.fleet;
  bool needs_quarantine = MayHaveUsedPublicAddress(live, is_fleet_current);
  std::set<uint64_t> projects = {0};
  size_t withdrawn_count = 0;
  std::vector<std::pair<std::string, std::string>> rows;
  VisitRows(catalog, api::RowType::kResource, [&](std::string_view key, std::string_view value) {
    auto resource = api::ParseRow<proto::Resource>(value);
    needs_quarantine |= resource.subnet().is_external() || resource.has_subnet_pool();
    if (resource.has_floating_ip() || resource.subnet().has_pool() || resource.router().enable_snat())
      projects.insert(resource.project().number());
    const size_t previous_count = withdrawn_count;
    for (proto::Assignment* const assignment : api::ListAssignments(resource)) {
      if (assignment->number() == 0 || (is_fleet_current && IsCurrent(fleet, resource.project().number(), *assignment)))
        continue;
      assignment->clear_number();
      assignment->clear_is_suspended();
      ++withdrawn_count;
    }
    if (withdrawn_count != previous_count) rows.emplace_back(key, resource.SerializeAsString());
  });
  if (!needs_quarantine) return;
  for (const uint64_t project : projects)
    rows.push_back(api::MakeQuarantineRow({api::MakeRestoreKey(project), 0, epoch}));
  for (const auto& [key, value] : rows) catalog.LoadRow(key, value);
  notes.push_back(
      fmt::format("For {} s no public address is allocated or starts to carry traffic, because another project may "
                  "have used it since the backup. Floating IPs, SNAT blocks and routed subnets that wait for that: {}.",
                  ToSeconds(api::kQuarantineDuration), withdrawn_count));
}

}  // namespace epochwall::backup
