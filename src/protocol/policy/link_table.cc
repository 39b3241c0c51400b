#include "protocol/policy/link_table.h"

#include "absl/container/flat_hash_set.h"
#include "protocol/policy/address_index.h"
#include "protocol/policy/set_edit.h"

namespace epochwall::policy {

const Subnet* LinkTable::FindSubnet(NetworkId network, const IpAddress& address) const {
  const auto* const nearest = subnets_by_prefix_.FindNearest(SubnetKey(network, address, UINT64_MAX));
  const Subnet* const subnet = nearest != nullptr ? nearest->second : nullptr;
  return subnet != nullptr && subnet->network == network && subnet->prefix.Contains(address) ? subnet : nullptr;
}

void LinkTable::VisitSubnets(NetworkId network, absl::FunctionRef<void(const Subnet&)> visit) const {
  subnets_by_prefix_.VisitFrom({network, {}, 0}, [&](const auto& entry) {
    if (entry.second->network != network) return false;
    visit(*entry.second);
    return true;
  });
}

const Port* LinkTable::FindPortByMacAddress(NetworkId network, MacAddress address) const {
  const Port* found = nullptr;
  ports_.VisitFrom({network, address}, [&](const IndexedPort& entry) {
    if (entry.network == network && entry.address == address && !entry.is_inactive) found = entry.port;
    return false;
  });
  return found;
}

std::vector<IpAddress> LinkTable::ListClaimedAddresses(NetworkId network, size_t max_port_count) const {
  // Each guest's announcer repeats this after every edit. A port is indexed once for each of its MAC addresses.
  constexpr size_t kMaxReadClaimCount = 4096;
  std::vector<IpAddress> addresses;
  absl::flat_hash_set<PortId> claiming_ports;
  ports_.VisitFrom({network}, [&](const IndexedPort& entry) {
    if (entry.network != network || max_port_count-- == 0 || addresses.size() >= kMaxReadClaimCount) return false;
    if (entry.port->claims.empty() || !claiming_ports.insert(entry.id).second) return true;
    for (const AddressClaim& claim : entry.port->claims) addresses.push_back(claim.address);
    return true;
  });
  SortAndDeduplicate(addresses);
  return addresses;
}

void LinkTable::ApplySubnetChanges(const SubnetChanges& changes, WorkBudget& budget) {
  budget.ChargeChanges(changes.size());
  const auto get_key = [](const Subnet& each) { return SubnetKey(each.network, each.prefix.address, each.number); };
  for (const auto& change : changes) {
    const auto& [number, subnet] = change;
    if (const auto* const old = subnets_.Find(number)) subnets_by_prefix_.Update(std::array{get_key(*old->second)}, {});
    subnets_.Update({&number, 1}, {&change, subnet ? size_t{1} : 0});
    if (subnet) subnets_by_prefix_.Update({}, std::array{std::pair(get_key(*subnet), subnet.get())});
  }
}

void LinkTable::UpdatePorts(std::span<const Port* const> removed, std::span<const Port* const> added) {
  const auto list_entries = [](std::span<const Port* const> ports) {
    std::vector<IndexedPort> entries;
    for (const Port* const port : ports) {
      if (!port->link) continue;
      const auto add_entry = [&](MacAddress address) {
        entries.push_back({port->network, address, !IsActive(*port), port->id, port});
      };
      if (port->addresses.size() > port->link->fixed_ip_count) add_entry(port->mac_address);
      for (const PortLink::AddressPair& pair : port->link->address_pairs) add_entry(pair.mac_address);
    }
    return entries;
  };
  SetEdit<IndexedPort>{list_entries(removed), list_entries(added)}.ApplyTo(ports_);
  const auto list_migrating = [](std::span<const Port* const> ports) {
    std::vector<PortId> ids;
    for (const Port* const port : ports) {
      if (port->link && port->next_host != HostNumber{}) ids.push_back(port->id);
    }
    return ids;
  };
  SetEdit<PortId>{list_migrating(removed), list_migrating(added)}.ApplyTo(migrating_ports_);
}

}  // namespace epochwall::policy
