#include "protocol/policy/address_index.h"

#include <utility>

namespace epochwall::policy {
namespace {

std::pair<bool, PortId> GetRank(const Port* port) {
  return {port->disabled || port->host_number == HostNumber{}, port->id};
}

bool IsSingleAddress(const IpPrefix& prefix) { return prefix.length == GetBitCount(prefix.address.family); }

}  // namespace

void AddressIndex::Insert(const Port& port) {
  for (const IpPrefix& prefix : port.addresses) {
    auto& owners = owners_[Key(port.network, prefix)];
    owners.insert(std::ranges::lower_bound(owners, GetRank(&port), {}, GetRank), &port);
    if (!IsSingleAddress(prefix)) ++prefix_counts_[prefix.length];
  }
}

void AddressIndex::Erase(const Port& port) {
  for (const IpPrefix& prefix : port.addresses) {
    const auto found = owners_.find(Key(port.network, prefix));
    auto& owners = found->second;
    owners.erase(std::ranges::lower_bound(owners, GetRank(&port), {}, GetRank));
    if (owners.empty()) owners_.erase(found);
    if (!IsSingleAddress(prefix) && --prefix_counts_[prefix.length] == 0) prefix_counts_.erase(prefix.length);
  }
}

const Port* AddressIndex::FindByPrefix(NetworkId network, const IpAddress& address) const {
  for (const auto& [length, count] : prefix_counts_) {
    if (length >= GetBitCount(address.family)) continue;
    const auto found = owners_.find(Key(network, IpPrefix::FromAddress(address, length)));
    if (found != owners_.end()) return found->second.front();
  }
  return nullptr;
}

}  // namespace epochwall::policy
