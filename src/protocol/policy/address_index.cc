#include "protocol/policy/address_index.h"

#include "absl/hash/hash.h"
#include "protocol/policy/set_edit.h"

namespace epochwall::policy {
namespace {

std::pair<bool, PortId> GetRank(const Port& port) { return {!IsActive(port), port.id}; }

uint64_t HashPrefix(NetworkId network, const IpPrefix& prefix) {
  return absl::HashOf(ToNumber(network) ^ uint64_t{prefix.length} << 56, prefix.address.high, prefix.address.low);
}

}  // namespace

int GetMatchLength(const Port& port, const IpAddress& address) {
  int length = -1;
  for (const IpPrefix& prefix : port.addresses) {
    if (prefix.Contains(address)) length = std::max<int>(length, prefix.length);
  }
  return length;
}

bool AddressIndex::Owner::RanksBelow(const Owner& other) const {
  return other.port && (!port || GetRank(*port) > GetRank(*other.port));
}

const Port* AddressIndex::Find(NetworkId network, const IpAddress& address) const {
  const auto bit_count = static_cast<uint8_t>(GetBitCount(address.family));
  if (const Port* const port = FindOwner(network, {address, bit_count})) return port;
  for (const auto& [length, count] : prefix_counts_) {
    if (length >= bit_count) continue;
    if (const Port* const port = FindOwner(network, IpPrefix::FromAddress(address, length))) return port;
  }
  return nullptr;
}

std::vector<PortId> AddressIndex::ListOtherOwners(NetworkId network, const IpAddress& address, PortId excluded,
                                                  size_t max_count) const {
  std::vector<PortId> ids;
  const auto add_owners = [&](uint8_t length) {
    const uint64_t hash = HashPrefix(network, IpPrefix::FromAddress(address, length));
    owners_.VisitFrom({hash, nullptr}, [&](const Owner& owner) {
      if (owner.hash != hash || ids.size() == max_count) return false;
      const Port& port = *owner.port;
      if (port.id != excluded && IsActive(port) && port.network == network && GetMatchLength(port, address) == length) {
        ids.push_back(port.id);
      }
      return true;
    });
  };
  const auto bit_count = static_cast<uint8_t>(GetBitCount(address.family));
  add_owners(bit_count);
  for (const auto& [length, count] : prefix_counts_) {
    if (length < bit_count) add_owners(length);
  }
  return ids;
}

void AddressIndex::Update(std::span<const Port* const> removed, std::span<const Port* const> added) {
  const auto list_owners = [&](std::span<const Port* const> ports, int difference) {
    std::vector<Owner> owners;
    owners.reserve(ports.size());
    for (const Port* const port : ports) {
      for (const IpPrefix& prefix : port->addresses) {
        owners.push_back({HashPrefix(port->network, prefix), port});
        if (prefix.length == GetBitCount(prefix.address.family)) continue;
        const uint32_t count = prefix_counts_[prefix.length] += difference;
        if (count == 0) prefix_counts_.erase(prefix.length);
      }
    }
    return owners;
  };
  SetEdit<Owner>{list_owners(removed, -1), list_owners(added, 1)}.ApplyTo(owners_);
}

const Port* AddressIndex::FindOwner(NetworkId network, const IpPrefix& prefix) const {
  const uint64_t hash = HashPrefix(network, prefix);
  const auto is_owner = [&](const Port& port) {
    return port.network == network && std::ranges::find(port.addresses, prefix) != port.addresses.end();
  };
  const Owner* const last = owners_.FindNearest(hash);
  if (last == nullptr || last->hash != hash) return nullptr;
  if (is_owner(*last->port)) return last->port;
  const Port* receiver = nullptr;  // Two prefixes have this hash.
  owners_.VisitFrom({hash, nullptr}, [&](const Owner& owner) {
    if (owner.hash == hash && is_owner(*owner.port)) receiver = owner.port;
    return owner.hash == hash;
  });
  return receiver;
}

}  // namespace epochwall::policy
