// What a tenant's last updates have edited, so that an external connection's verdict can be dated back.
//
// An update may have many epochs, and does not say which change belongs to which. So every change counts, also one that
// a later change of the same update undoes, and has the update's epoch. A copy costs O(1).
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/policy/rule.h"

namespace epochwall::policy {

class Scope;
struct ScopeEdit;

class RecentEdits {
 public:
  static constexpr size_t kMaxItemCount = 128;

  struct Item {
    enum class Kind : uint8_t { kRule, kAddressGroupMember, kPortAddress, kPortOrAssignment };

    // IPv4 and IPv6 share the range, which only makes an item concern more connections.
    absl::uint128 first_address = 0;
    absl::uint128 last_address = absl::Uint128Max();
    uint64_t number = 0;  // Of the port or assignment, or of the rule's security group.
    Epoch epoch = 0;
    ServiceRange services;
    Direction direction{};
    Kind kind{};
  };
  // No value stands for an edit that may concern any connection.
  using Items = std::optional<std::vector<Item>>;

  // `edit` has not been applied to `scope` yet.
  static Items ListItems(const Scope& scope, const ScopeEdit& edit);
  void AddUpdate(Epoch epoch, const Items& items);
  // ComputeExternalVerdict has had its current result for these arguments at every epoch from the returned one on.
  Epoch GetFirstEpoch(const Port& port, uint64_t assignment_number, Direction direction, const Flow& flow) const;

 private:
  std::shared_ptr<const std::vector<Item>> items_;  // The oldest first. May be null.
  Epoch complete_after_ = 0;                        // `items_` has the changes of all later epochs.
};

}  // namespace epochwall::policy
