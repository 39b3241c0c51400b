// The fixed IPs in use in each network. Consecutive addresses are merged into runs, so finding a free one takes one
// lookup however full the subnet is.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <utility>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "common/ip_address.h"

namespace epochwall::api {

class AddressAllocations {
 public:
  // An address may have two owners for a moment, while the rows of one epoch are applied in key order.
  void Add(uint64_t network, const IpAddress& address, uint64_t port);
  void Remove(uint64_t network, const IpAddress& address, uint64_t port);

  // Returns the port's number, or 0.
  uint64_t FindOwner(uint64_t network, const IpAddress& address) const;
  // Returns the lowest unused address from `first` to `last`.
  std::optional<IpAddress> FindFreeAddress(uint64_t network, const IpAddress& first, const IpAddress& last) const;

 private:
  using Runs = absl::btree_map<std::pair<uint64_t, IpAddress>, IpAddress>;  // (network, last) to first.

  Runs::const_iterator FindRun(uint64_t network, const IpAddress& address) const;

  absl::btree_set<std::tuple<uint64_t, IpAddress, uint64_t>> owners_;
  Runs runs_;
};

// Wraps around in 128 bits. Subnets exclude the first and last address of each family, so allocations never do.
IpAddress OffsetAddress(const IpAddress& address, int offset);

}  // namespace epochwall::api
