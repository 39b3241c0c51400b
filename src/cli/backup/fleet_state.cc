#include "cli/backup/fleet_state.h"

namespace epochwall::backup {
namespace {

bool ApplyChange(FleetState& state, uint64_t scope, const proto::Change& change) {
  switch (change.kind_case()) {
    case proto::Change::kPutPort: {
      const proto::Port& port = change.put_port();
      const FleetState::PortBinding binding{port.network(), port.host(), port.binding(), port.udp_address(),
                                            port.previous_hosts().empty() ? 0 : port.previous_hosts(0)};
      return std::exchange(state.ports[port.number()], binding) != binding;
    }
    case proto::Change::kDeletePort:
      return state.ports.erase(change.delete_port()) > 0;
    case proto::Change::kPutHost:
      state.hosts[change.put_host().number()] = change.put_host();
      return true;
    case proto::Change::kDeleteHost:
      return state.hosts.erase(change.delete_host()) > 0;
    case proto::Change::kPutRelaySet:
      state.relays = change.put_relay_set();
      return true;
    case proto::Change::kPutHolders:
      state.host_placements[scope] = change.put_holders();
      return true;
    case proto::Change::kDeleteHolders:
      return state.host_placements.erase(scope) > 0;
    case proto::Change::kPutPlacement:
      state.port_placements[change.put_placement().port()] = change.put_placement();
      return true;
    case proto::Change::kDeletePlacement: {
      // A migration may have put the record into its new scope already.
      const auto found = state.port_placements.find(change.delete_placement());
      if (found != state.port_placements.end() && found->second.host() == scope) state.port_placements.erase(found);
      return true;
    }
    default:
      return false;
  }
}

}  // namespace

FleetState FleetState::FromCatalog(const api::Catalog& catalog) {
  FleetState state{.epoch = catalog.GetHeadEpoch(), .source = "etcd"};
  for (const proto::ScopeDelta& snapshot : catalog.ExportSnapshots()) state.ApplyDelta(snapshot);
  state.pending_delistings = catalog.GetPlacements().ListNumbers(api::RowType::kPendingDelisting);
  return state;
}

bool FleetState::ApplyDelta(const proto::ScopeDelta& delta) {
  bool has_changed = false;
  for (const proto::Change& change : delta.changes()) has_changed |= ApplyChange(*this, delta.scope(), change);
  return has_changed;
}

}  // namespace epochwall::backup
