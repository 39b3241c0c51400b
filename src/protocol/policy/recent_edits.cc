#include "protocol/policy/recent_edits.h"

#include <ranges>

#include "protocol/policy/edit.h"
#include "protocol/policy/scope.h"

namespace epochwall::policy {
namespace {

using Item = RecentEdits::Item;

Item MakePrefixItem(Item::Kind kind, const IpPrefix& prefix) {
  return {
      .first_address = prefix.address.ToInteger(), .last_address = prefix.GetLastAddress().ToInteger(), .kind = kind};
}

// Each method returns false if the edit has more than kMaxItemCount items, or may concern any connection.
class ItemCollector {
 public:
  explicit ItemCollector(const Scope& scope) : scope_(scope) {}

  bool AddEdit(const ScopeEdit& edit) {
    const auto add_rule_change = [&](const auto& change) {
      return AddRule(scope_.FindRule(change.first)) && AddRule(change.second ? &*change.second : nullptr);
    };
    const auto add_port_change = [&](const auto& change) {
      return AddNumber(ToNumber(change.first)) && AddAddresses(scope_.FindPort(change.first)) &&
             AddAddresses(change.second.get());
    };
    return edit.routers.empty() && std::ranges::all_of(edit.rules, add_rule_change) &&
           std::ranges::all_of(edit.ports, add_port_change) &&
           std::ranges::all_of(edit.assignments, [&](const auto& change) { return AddNumber(change.first); }) &&
           std::ranges::all_of(edit.address_groups,
                               [&](const auto& change) { return AddGroupEdit(change.first, change.second); });
  }

  std::vector<Item> items;

 private:
  bool AddItem(const Item& item) {
    items.push_back(item);
    return items.size() <= RecentEdits::kMaxItemCount;
  }

  bool AddNumber(uint64_t number) { return AddItem({.number = number, .kind = Item::Kind::kPortOrAssignment}); }

  bool AddRule(const Rule* rule) {
    if (rule == nullptr) return true;
    Item item = rule->remote == Rule::Remote::kPrefix ? MakePrefixItem(Item::Kind::kRule, rule->remote_prefix)
                                                      : Item{.kind = Item::Kind::kRule};
    item.number = ToNumber(rule->security_group);
    item.services = GetServiceRange(*rule);
    item.direction = rule->direction;
    return AddItem(item);
  }

  bool AddAddresses(const Port* port) {
    return port == nullptr || std::ranges::all_of(port->addresses, [&](const IpPrefix& prefix) {
             return AddItem(MakePrefixItem(Item::Kind::kPortAddress, prefix));
           });
  }

  bool AddMembers(const auto& members) {
    const auto add_member = [&](const auto& range) {
      return AddItem(
          {.first_address = range.first, .last_address = range.last, .kind = Item::Kind::kAddressGroupMember});
    };
    return std::ranges::all_of(members.removed, add_member) && std::ranges::all_of(members.added, add_member);
  }

  // A deny rule that names a missing group matches every address.
  bool AddGroupEdit(uint64_t number, const AddressGroupEdit& edit) {
    return !edit.deletes_first && scope_.HasAddressGroup(number) &&
           std::ranges::all_of(edit.steps,
                               [&](const AddressSetEdit& step) { return AddMembers(step.v4) && AddMembers(step.v6); });
  }

  const Scope& scope_;
};

}  // namespace

RecentEdits::Items RecentEdits::ListItems(const Scope& scope, const ScopeEdit& edit) {
  ItemCollector collector(scope);
  return collector.AddEdit(edit) ? Items(std::move(collector.items)) : std::nullopt;
}

void RecentEdits::AddUpdate(Epoch epoch, const Items& items) {
  if (!items) {
    items_.reset();
    complete_after_ = epoch;
    return;
  }
  if (items->empty()) return;
  std::span<const Item> kept_items = items_ ? std::span(*items_) : std::span<const Item>();
  if (const size_t count = kept_items.size() + items->size(); count > kMaxItemCount) {
    complete_after_ = kept_items[count - kMaxItemCount - 1].epoch;
    kept_items = kept_items.subspan(count - kMaxItemCount);
  }
  std::vector<Item> all_items;
  all_items.reserve(kept_items.size() + items->size());
  all_items.assign(kept_items.begin(), kept_items.end());
  for (const Item& item : *items) all_items.emplace_back(item).epoch = epoch;
  items_ = std::make_shared<const std::vector<Item>>(std::move(all_items));
}

Epoch RecentEdits::GetFirstEpoch(const Port& port, uint64_t assignment_number, Direction direction,
                                 const Flow& flow) const {
  if (!items_) return complete_after_;
  const absl::uint128 outside_address =
      (direction == Direction::kEgress ? flow.responder_address : flow.initiator_address).ToInteger();
  // It stops at the port's last change, so the port's current groups and addresses are those of every visited item.
  for (const Item& item : std::views::reverse(*items_)) {
    const bool has_outside_address = item.first_address <= outside_address && outside_address <= item.last_address;
    const auto overlaps_item = [&](const IpPrefix& prefix) {
      return prefix.address.ToInteger() <= item.last_address &&
             item.first_address <= prefix.GetLastAddress().ToInteger();
    };
    bool is_relevant = false;
    switch (item.kind) {
      case Item::Kind::kRule:
        is_relevant = has_outside_address && item.direction == direction &&
                      item.services.Contains(MakeServiceKey(flow.protocol, flow.service)) &&
                      std::ranges::binary_search(port.security_groups, SecurityGroupId{item.number});
        break;
      case Item::Kind::kAddressGroupMember:
        is_relevant = has_outside_address;
        break;
      case Item::Kind::kPortAddress:
        // Another port may have had the outside address, or the next hop of a default route to this port.
        is_relevant = has_outside_address || std::ranges::any_of(port.addresses, overlaps_item);
        break;
      case Item::Kind::kPortOrAssignment:
        is_relevant = item.number == ToNumber(port.id) || item.number == assignment_number;
        break;
    }
    if (is_relevant) return item.epoch;
  }
  return complete_after_;
}

}  // namespace epochwall::policy
