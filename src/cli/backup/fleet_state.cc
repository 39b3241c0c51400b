#include "cli/backup/fleet_state.h"

namespace epochwall::backup {
namespace {

void ApplyChange(FleetState& state, uint64_t scope, const proto::Change& change) {
  switch (change.kind_case()) {
    case proto::Change::kPutPort: {
      const proto::Port& port = change.put_port();
      state.ports[port.number()] = {port.fingerprint(),
                                    port.network(),
                                    port.host(),
                                    port.binding(),
                                    port.udp_address(),
                                    port.previous_hosts().empty() ? 0 : port.previous_hosts(0),
                                    scope,
                                    port.claims()};
      return;
    }
    case proto::Change::kDeletePort:
      state.ports.erase(change.delete_port());
      return;
    case proto::Change::kPutHost:
      state.hosts[change.put_host().number()] = change.put_host();
      return;
    case proto::Change::kDeleteHost:
      state.hosts.erase(change.delete_host());
      return;
    case proto::Change::kPutAssignment:
      state.assignments[change.put_assignment().number()] = {scope, change.put_assignment().SerializeAsString()};
      return;
    case proto::Change::kDeleteAssignment:
      state.assignments.erase(change.delete_assignment());
      return;
    case proto::Change::kPutPublicPrefix:
      state.public_prefixes.insert(change.put_public_prefix().number());
      return;
    case proto::Change::kDeletePublicPrefix:
      state.public_prefixes.erase(change.delete_public_prefix());
      return;
    case proto::Change::kPutRelaySet:
      state.relays = change.put_relay_set();
      return;
    case proto::Change::kPutClusterVersion:
      state.cluster_version = change.put_cluster_version();
      return;
    case proto::Change::kPutHolders:
      state.host_placements[scope] = change.put_holders();
      return;
    case proto::Change::kDeleteHolders:
      state.host_placements.erase(scope);
      return;
    case proto::Change::kPutPlacement:
      state.port_placements[change.put_placement().port()] = change.put_placement();
      return;
    case proto::Change::kDeletePlacement: {
      // A migration may have put the record into its new scope already.
      const auto found = state.port_placements.find(change.delete_placement());
      if (found != state.port_placements.end() && found->second.host() == scope) state.port_placements.erase(found);
      return;
    }
    default:
      return;
  }
}

}  // namespace

FleetState FleetState::FromCatalog(const api::Catalog& catalog) {
  FleetState state{.epoch = catalog.GetHeadEpoch(), .source = "etcd"};
  for (const proto::ScopeDelta& snapshot : catalog.ExportSnapshots()) state.ApplyDelta(snapshot);
  state.pending_delistings = catalog.GetPlacements().ListNumbers(api::RowType::kPendingDelisting);
  return state;
}

void FleetState::ApplyDelta(const proto::ScopeDelta& delta) {
  for (const proto::Change& change : delta.changes()) ApplyChange(*this, delta.scope(), change);
}

}  // namespace epochwall::backup
