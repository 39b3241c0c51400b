// What a tenant's Ethernet ports need and no verdict reads: its subnets, and its ports by MAC address.
#pragma once

#include <memory>
#include <tuple>
#include <vector>

#include "absl/functional/function_ref.h"
#include "protocol/policy/model.h"
#include "protocol/policy/persistent_tree.h"
#include "protocol/policy/route_table.h"
#include "protocol/policy/work_budget.h"

namespace epochwall::policy {

struct Subnet {
  // The values of proto::Subnet::AddressMode.
  enum class AddressMode : uint8_t { kStatic, kDhcp, kSlaac, kSlaacWithDhcp };

  uint64_t number = 0;
  NetworkId network{};
  IpPrefix prefix;
  std::optional<IpAddress> gateway;
  AddressMode address_mode = AddressMode::kStatic;
  std::vector<IpAddress> name_servers;
  std::vector<Router::ExtraRoute> routes;
};

class LinkTable {
 public:
  using SubnetChanges = std::vector<std::pair<uint64_t, std::shared_ptr<const Subnet>>>;  // Null deletes.

  const Subnet* FindSubnet(NetworkId network, const IpAddress& address) const;
  // Ascending by prefix.
  void VisitSubnets(NetworkId network, absl::FunctionRef<void(const Subnet&)> visit) const;
  // Only ports with address pairs are indexed, because any other is the active owner of what it receives. Of several
  // with this address, returns the oldest that is bound and enabled.
  const Port* FindPortByMacAddress(NetworkId network, MacAddress address) const;
  bool HasIndexedPorts() const { return !ports_.empty(); }
  // The addresses that the network's first `max_port_count` indexed ports have claimed, ascending.
  std::vector<IpAddress> ListClaimedAddresses(NetworkId network, size_t max_port_count) const;
  // The ports that have a `link` and a `next_host`.
  const PersistentSet<PortId, NoSummary, 16>& migrating_ports() const { return migrating_ports_; }

  void ApplySubnetChanges(const SubnetChanges& changes, WorkBudget& budget);
  // A port must outlive every copy of the table that has it.
  void UpdatePorts(std::span<const Port* const> removed, std::span<const Port* const> added);

  const PersistentMap<uint64_t, std::shared_ptr<const Subnet>>& subnets() const { return subnets_; }

 private:
  // An edit may create a subnet before it deletes another with the same prefix.
  using SubnetKey = std::tuple<NetworkId, IpAddress, uint64_t>;

  struct IndexedPort {
    bool operator<(const IndexedPort& other) const {
      return std::tie(network, address, is_inactive, id) <
             std::tie(other.network, other.address, other.is_inactive, other.id);
    }

    NetworkId network{};
    MacAddress address{};
    bool is_inactive = false;
    PortId id{};
    const Port* port = nullptr;
  };

  PersistentMap<uint64_t, std::shared_ptr<const Subnet>> subnets_;
  PersistentMap<SubnetKey, const Subnet*> subnets_by_prefix_;
  PersistentSet<IndexedPort, NoSummary, 16> ports_;
  PersistentSet<PortId, NoSummary, 16> migrating_ports_;
};

}  // namespace epochwall::policy
