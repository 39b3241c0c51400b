// Which of a tenant's ports receives the packets for an address.
//
// Allowed address pairs let several ports own one address. All of them may send from it. Its *active owner* is one of
// those with the longest prefix: the bound and enabled one with the latest claim, else with the lowest port number. The
// choice depends only on the policy, so all switches at one epoch agree.
//
// A port that was never bound owns nothing: it only reserves its addresses. One that was bound keeps them, so that
// unbinding a VM does not divert its packets to the owner of a shorter prefix.
#pragma once

#include <functional>
#include <tuple>

#include "absl/container/btree_map.h"
#include "protocol/policy/model.h"
#include "protocol/policy/persistent_tree.h"

namespace epochwall::policy {

inline bool IsActive(const Port& port) { return !port.disabled && port.host_number != HostNumber{}; }

inline bool WasEverBound(const Port& port) {
  return port.host_number != HostNumber{} || port.previous_host != HostNumber{} || port.binding != kInitialBinding;
}

// Whether `port`, which may be null, can be sent packets for `address`.
inline bool CanReceive(const Port* port, const IpAddress& address) {
  return port != nullptr && IsActive(*port) && port->OwnsAddress(address);
}

// Of the longest of the port's prefixes that contains `address`, or -1.
int GetMatchLength(const Port& port, const IpAddress& address);

class AddressIndex {
 public:
  static constexpr size_t kMaxListedOwnerCount = 16;

  struct LatestClaim {
    PortId port{};
    Epoch epoch = 0;
  };

  // The active owner. If no owner of the longest prefix is bound and enabled, one that is not.
  const Port* Find(NetworkId network, const IpAddress& address) const;
  // Whether `port` has the longest prefix for `address`, and no other port has that prefix.
  bool IsSoleOwner(const Port& port, const IpAddress& address) const;
  // Whether `port` owns `address`, and no other port has a longer prefix for it.
  bool HasLongestPrefix(const Port& port, const IpAddress& address) const;
  // By any port, even one that cannot receive. Zero if there is none.
  LatestClaim FindLatestClaim(NetworkId network, const IpAddress& address) const;
  // False only if every address has at most one owner.
  bool HasSharedAddresses() const { return !prefix_counts_.empty() || distinct_hash_count_ != owners_.size(); }
  // Up to `max_count` bound and enabled owners other than `excluded`, by descending prefix length.
  std::vector<PortId> ListOtherOwners(NetworkId network, const IpAddress& address, PortId excluded,
                                      size_t max_count = kMaxListedOwnerCount) const;
  // A port must outlive every copy of the index that has it.
  void Update(std::span<const Port* const> removed, std::span<const Port* const> added);

 private:
  // A tenant can own millions of addresses, so an entry has only a hash of the network and the prefix.
  struct Owner {
    bool operator<(const Owner& other) const { return hash != other.hash ? hash < other.hash : RanksBelow(other); }
    friend bool operator<(uint64_t key, const Owner& owner) { return key < owner.hash; }
    bool RanksBelow(const Owner& other) const;

    uint64_t hash;
    const Port* port;  // Null, below all others, in a key to search from.
  };

  // An address's latest claim comes first.
  struct Claim {
    bool operator<(const Claim& other) const {
      return std::tie(network, address, other.epoch, port_id) <
             std::tie(other.network, other.address, epoch, other.port_id);
    }

    NetworkId network{};
    IpAddress address;
    Epoch epoch = 0;
    PortId port_id{};
    const Port* port = nullptr;
  };

  // The longest owned prefix that contains an address, and its first owner if claims are disregarded.
  struct Match {
    const Port* port = nullptr;
    IpPrefix prefix;
  };

  // How many distinct hashes of the sorted `owners` are not in `owners_`.
  size_t CountAbsentHashes(std::span<const Owner> owners) const;
  Match FindLongestMatch(NetworkId network, const IpAddress& address) const;
  const Port* FindOwner(NetworkId network, const IpPrefix& prefix) const;

  PersistentSet<Owner, NoSummary, 32> owners_;
  size_t distinct_hash_count_ = 0;  // In `owners_`.
  PersistentSet<Claim, NoSummary, 16> claims_;
  // How many owned prefixes, other than single addresses, have each length. Longest first.
  absl::btree_map<uint8_t, uint32_t, std::greater<>> prefix_counts_;
};

}  // namespace epochwall::policy
