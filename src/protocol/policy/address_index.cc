#include "protocol/policy/address_index.h"

#include "absl/hash/hash.h"
#include "protocol/policy/set_edit.h"

namespace epochwall::policy {
namespace {

std::pair<bool, PortId> GetRank(const Port& port) { return {!IsActive(port), port.id}; }

bool HasPrefix(const Port& port, NetworkId network, const IpPrefix& prefix) {
  return port.network == network && std::ranges::find(port.addresses, prefix) != port.addresses.end();
}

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
  Match match = FindLongestMatch(network, address);
  claims_.VisitFrom({network, address, UINT64_MAX}, [&](const Claim& claim) {
    if (claim.network != network || claim.address != address) return false;
    if (!IsActive(*claim.port) || GetMatchLength(*claim.port, address) != match.prefix.length) return true;
    match.port = claim.port;
    return false;
  });
  return match.port;
}

bool AddressIndex::HasLongestPrefix(const Port& port, const IpAddress& address) const {
  return GetMatchLength(port, address) >= FindLongestMatch(port.network, address).prefix.length;
}

AddressIndex::LatestClaim AddressIndex::FindLatestClaim(NetworkId network, const IpAddress& address) const {
  LatestClaim latest;
  claims_.VisitFrom({network, address, UINT64_MAX}, [&](const Claim& claim) {
    if (claim.network == network && claim.address == address) latest = {claim.port_id, claim.epoch};
    return false;
  });
  return latest;
}

bool AddressIndex::IsSoleOwner(const Port& port, const IpAddress& address) const {
  const Match match = FindLongestMatch(port.network, address);
  if (match.port == nullptr || match.port->id != port.id) return false;
  const uint64_t hash = HashPrefix(port.network, match.prefix);
  bool is_sole_owner = true;
  owners_.VisitFrom({hash, nullptr}, [&](const Owner& owner) {
    if (owner.hash != hash) return false;
    is_sole_owner = owner.port == match.port || !HasPrefix(*owner.port, port.network, match.prefix);
    return is_sole_owner;
  });
  return is_sole_owner;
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
      if (!WasEverBound(*port)) continue;
      for (const IpPrefix& prefix : port->addresses) {
        owners.push_back({HashPrefix(port->network, prefix), port});
        if (prefix.length == GetBitCount(prefix.address.family)) continue;
        const uint32_t count = prefix_counts_[prefix.length] += difference;
        if (count == 0) prefix_counts_.erase(prefix.length);
      }
    }
    SortAndDeduplicate(owners);
    return owners;
  };
  const std::vector<Owner> removed_owners = list_owners(removed, -1);
  const std::vector<Owner> added_owners = list_owners(added, 1);
  distinct_hash_count_ += CountAbsentHashes(added_owners);
  owners_.Update(removed_owners, added_owners);
  distinct_hash_count_ -= CountAbsentHashes(removed_owners);

  const auto list_claims = [](std::span<const Port* const> ports) {
    std::vector<Claim> claims;
    for (const Port* const port : ports) {
      for (const AddressClaim& claim : port->claims) {
        claims.push_back({port->network, claim.address, claim.epoch, port->id, port});
      }
    }
    return claims;
  };
  SetEdit<Claim>{list_claims(removed), list_claims(added)}.ApplyTo(claims_);
}

size_t AddressIndex::CountAbsentHashes(std::span<const Owner> owners) const {
  size_t count = 0;
  for (size_t index = 0; index < owners.size(); ++index) {
    const uint64_t hash = owners[index].hash;
    if (index > 0 && owners[index - 1].hash == hash) continue;
    const Owner* const nearest = owners_.FindNearest(hash);
    if (nearest == nullptr || nearest->hash != hash) ++count;
  }
  return count;
}

AddressIndex::Match AddressIndex::FindLongestMatch(NetworkId network, const IpAddress& address) const {
  const IpPrefix single_address{address, static_cast<uint8_t>(GetBitCount(address.family))};
  if (const Port* const port = FindOwner(network, single_address)) return {port, single_address};
  for (const auto& [length, count] : prefix_counts_) {
    if (length >= single_address.length) continue;
    const IpPrefix prefix = IpPrefix::FromAddress(address, length);
    if (const Port* const port = FindOwner(network, prefix)) return {port, prefix};
  }
  return {};
}

const Port* AddressIndex::FindOwner(NetworkId network, const IpPrefix& prefix) const {
  const uint64_t hash = HashPrefix(network, prefix);
  const Owner* const last = owners_.FindNearest(hash);
  if (last == nullptr || last->hash != hash) return nullptr;
  if (HasPrefix(*last->port, network, prefix)) return last->port;
  const Port* receiver = nullptr;  // Two prefixes have this hash.
  owners_.VisitFrom({hash, nullptr}, [&](const Owner& owner) {
    if (owner.hash == hash && HasPrefix(*owner.port, network, prefix)) receiver = owner.port;
    return owner.hash == hash;
  });
  return receiver;
}

}  // namespace epochwall::policy
