#include "protocol/policy/edit_reach.h"

namespace epochwall::policy {
namespace {

// With more groups and prefixes than this, a reach becomes unbounded, so that Includes stays cheap.
constexpr size_t kMaxItemCount = 8;

template <typename Item>
void AddMissingItems(const std::vector<Item>& source, std::vector<Item>& target) {
  for (const Item& item : source) {
    if (std::ranges::find(target, item) == target.end()) target.push_back(item);
  }
}

}  // namespace

EditReach EditReach::MakeUnbounded() {
  EditReach reach;
  reach.is_unbounded_ = true;
  return reach;
}

void EditReach::AddRule(const Rule& rule) {
  if (is_unbounded_) return;
  EditReach reach;
  reach.security_groups_.push_back(rule.security_group);
  if (rule.remote == Rule::Remote::kSecurityGroup) {
    reach.security_groups_.push_back(SecurityGroupId{rule.remote_group});
  } else if (rule.remote == Rule::Remote::kPrefix) {
    reach.prefixes_.push_back(rule.remote_prefix);
  } else {
    reach.is_unbounded_ = true;
  }
  Add(reach);
}

void EditReach::Add(const EditReach& other) {
  if (is_unbounded_) return;
  has_port_removal_ |= other.has_port_removal_;
  AddMissingItems(other.security_groups_, security_groups_);
  AddMissingItems(other.prefixes_, prefixes_);
  if (other.is_unbounded_ || security_groups_.size() + prefixes_.size() > kMaxItemCount) *this = MakeUnbounded();
}

bool EditReach::Includes(const Port& port) const {
  const auto is_member = [&](SecurityGroupId group) { return std::ranges::binary_search(port.security_groups, group); };
  const auto is_owner = [&](const IpPrefix& prefix) {
    return std::ranges::any_of(port.addresses, [&](const IpPrefix& owned) {
      return prefix.Contains(owned.address) || owned.Contains(prefix.address);
    });
  };
  return is_unbounded_ || std::ranges::any_of(security_groups_, is_member) || std::ranges::any_of(prefixes_, is_owner);
}

}  // namespace epochwall::policy
