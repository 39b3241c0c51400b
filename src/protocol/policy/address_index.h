// Which of a tenant's ports receives the packets for an address.
//
// Allowed address pairs let several ports own one address. All of them may send from it. Packets to it go to the owner
// with the longest prefix, then to a bound and enabled port, then to the lowest port number: the choice depends only on
// the policy, so all switches at one epoch agree.
#pragma once

#include <functional>

#include "absl/container/btree_map.h"
#include "protocol/policy/model.h"
#include "protocol/policy/persistent_tree.h"

namespace epochwall::policy {

inline bool IsActive(const Port& port) { return !port.disabled && port.host_number != HostNumber{}; }

// Of the longest of the port's prefixes that contains `address`, or -1.
int GetMatchLength(const Port& port, const IpAddress& address);

class AddressIndex {
 public:
  static constexpr size_t kMaxListedOwnerCount = 16;

  const Port* Find(NetworkId network, const IpAddress& address) const;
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

  const Port* FindOwner(NetworkId network, const IpPrefix& prefix) const;

  PersistentSet<Owner, NoSummary, 32> owners_;
  // How many owned prefixes, other than single addresses, have each length. Longest first.
  absl::btree_map<uint8_t, uint32_t, std::greater<>> prefix_counts_;
};

}  // namespace epochwall::policy
