#include "protocol/policy/assignment_table.h"

#include "protocol/policy/set_edit.h"

namespace epochwall::policy {

const Assignment* AssignmentTable::Find(uint64_t number) const {
  const auto* const found = assignments_.Find(number);
  return found != nullptr ? &found->second : nullptr;
}

const Assignment* AssignmentTable::FindByPrivateAddress(NetworkId network, const IpAddress& address) const {
  const Assignment* found = nullptr;
  VisitByPrivateAddress(network, address, [&](const Assignment& assignment) {
    if (found == nullptr || !assignment.IsBlock()) found = &assignment;
  });
  return found;
}

void AssignmentTable::VisitByPrivateAddress(NetworkId network, const IpAddress& address,
                                            absl::FunctionRef<void(const Assignment&)> visit) const {
  const IpAddress assigned_address = GetAssignedAddress(address);
  address_keys_.VisitFrom({network, assigned_address, 0}, [&](const AddressKey& key) {
    const auto& [key_network, key_address, number] = key;
    if (key_network != network || key_address != assigned_address) return false;
    if (const Assignment& assignment = *Find(number); !assignment.is_suspended && !assignment.is_draining)
      visit(assignment);
    return true;
  });
}

bool AssignmentTable::ApplyChanges(const Changes& changes, WorkBudget& budget) {
  budget.ChargeChanges(changes.size());
  std::vector<uint64_t> erasures;
  std::vector<std::pair<uint64_t, Assignment>> puts;
  SetEdit<AddressKey> key_edit;
  for (const auto& [number, assignment] : changes) {
    if (const Assignment* const old_assignment = Find(number)) {
      if (assignment == *old_assignment) continue;
      erasures.push_back(number);
      key_edit.removed.push_back(GetAddressKey(*old_assignment));
    }
    if (!assignment) continue;
    puts.emplace_back(number, *assignment);
    key_edit.added.push_back(GetAddressKey(*assignment));
  }
  if (erasures.empty() && puts.empty()) return false;
  assignments_.Update(erasures, puts);
  key_edit.ApplyTo(address_keys_);
  return true;
}

}  // namespace epochwall::policy
