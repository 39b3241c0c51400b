// A tenant's public addresses. An assignment names an address and not a port, so it follows a virtual IP.
#pragma once

#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "protocol/policy/model.h"
#include "protocol/policy/persistent_tree.h"
#include "protocol/policy/work_budget.h"

namespace epochwall::policy {

// What an assignment that covers `address` has in its place.
constexpr IpAddress GetAssignedAddress(const IpAddress& address) {
  return {address.family, address.high, address.family == IpFamily::kV4 ? address.low : 0};
}

struct Assignment {
  bool operator==(const Assignment&) const = default;
  bool IsBlock() const { return l4_port_count != 0; }
  // Otherwise it is a routed IPv6 /64, and both addresses are that prefix's.
  bool IsTranslated() const { return private_address.family == IpFamily::kV4; }
  bool HasPrivateAddress(const IpAddress& address) const { return GetAssignedAddress(address) == private_address; }
  bool HasPublicAddress(const IpAddress& address) const { return GetAssignedAddress(address) == public_address; }

  uint64_t number = 0;  // Never reused, and no port has it.
  NetworkId network{};
  IpAddress private_address;
  IpAddress public_address;
  // A block of SNAT ports. With a count of 0, the assignment has the whole public address.
  uint16_t first_l4_port = 0;
  uint16_t l4_port_count = 0;
  bool is_suspended = false;  // See IsCarried in receivers.h.
  bool is_draining = false;   // It keeps its connections, and gets no new ones.
};

class AssignmentTable {
 public:
  using Changes = std::vector<std::pair<uint64_t, std::optional<Assignment>>>;  // No value deletes.

  // These two return null if there is none.
  const Assignment* Find(uint64_t number) const;
  // Prefers a floating IP to a block. This and the next omit the assignments that are suspended or draining.
  const Assignment* FindByPrivateAddress(NetworkId network, const IpAddress& address) const;
  void VisitByPrivateAddress(NetworkId network, const IpAddress& address,
                             absl::FunctionRef<void(const Assignment&)> visit) const;
  // Returns whether any assignment has changed. `changes` has each number once, in ascending order.
  bool ApplyChanges(const Changes& changes, WorkBudget& budget);

  const PersistentMap<uint64_t, Assignment>& assignments() const { return assignments_; }

 private:
  using AddressKey = std::tuple<NetworkId, IpAddress, uint64_t>;

  static AddressKey GetAddressKey(const Assignment& assignment) {
    return {assignment.network, assignment.private_address, assignment.number};
  }

  PersistentMap<uint64_t, Assignment> assignments_;
  PersistentSet<AddressKey, NoSummary, 16> address_keys_;
};

}  // namespace epochwall::policy
