// Which of a tenant's ports receives the packets for an address.
//
// Allowed address pairs let several ports own one address. All of them may send from it. Packets to it go to the owner
// with the longest prefix, then to a bound and enabled port, then to the lowest port number: the choice depends only on
// the policy, so all switches at one epoch agree.
#pragma once

#include <functional>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "protocol/policy/model.h"

namespace epochwall::policy {

class AddressIndex {
 public:
  const Port* Find(NetworkId network, const IpAddress& address) const {
    const auto found = owners_.find(Key(network, {address, static_cast<uint8_t>(GetBitCount(address.family))}));
    return found != owners_.end() ? found->second.front() : FindByPrefix(network, address);
  }

  // The port must not change between the two calls.
  void Insert(const Port& port);
  void Erase(const Port& port);

  void Reserve(size_t address_count) { owners_.reserve(address_count); }

 private:
  struct Key {
    Key(NetworkId network, const IpPrefix& prefix)
        : network(network),
          high(prefix.address.high),
          low(prefix.address.low),
          family(prefix.address.family),
          length(prefix.length) {}

    bool operator==(const Key&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash state, const Key& key) {
      return Hash::combine(std::move(state), ToNumber(key.network) ^ uint64_t{key.length} << 56, key.high, key.low);
    }

    NetworkId network;
    uint64_t high;
    uint64_t low;
    IpFamily family;
    uint8_t length;
  };

  const Port* FindByPrefix(NetworkId network, const IpAddress& address) const;

  absl::flat_hash_map<Key, absl::InlinedVector<const Port*, 1>> owners_;  // The receiver is first.
  // How many owned prefixes, other than single addresses, have each length. Longest first.
  absl::btree_map<uint8_t, uint32_t, std::greater<>> prefix_counts_;
};

}  // namespace epochwall::policy
