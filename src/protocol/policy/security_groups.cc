#include "protocol/policy/security_groups.h"

namespace epochwall::policy {

const GroupList* SecurityGroups::AcquireList(const SecurityGroupIds& ids) {
  auto& [key, list] = *lists_.try_emplace(ids).first;
  if (list.port_count++ == 0) {
    list.ids = key;
    for (const SecurityGroupId id : ids) list.groups.push_back(&AcquireGroup(id));
  }
  return &list;
}

void SecurityGroups::ReleaseList(const GroupList& list) {
  const auto found = lists_.find(SecurityGroupIds(list.ids.begin(), list.ids.end()));
  if (--found->second.port_count > 0) return;
  for (const SecurityGroupId id : list.ids) ReleaseGroup(id);
  lists_.erase(found);
}

void SecurityGroups::InsertRule(const Rule& rule) {
  AcquireGroup(rule.security_group).tables[SecurityGroup::GetTableIndex(rule.direction, rule.family)].Insert(rule);
  edited_groups_.insert(rule.security_group);
}

void SecurityGroups::EraseRule(const Rule& rule) {
  groups_.at(rule.security_group).tables[SecurityGroup::GetTableIndex(rule.direction, rule.family)].Erase(rule);
  edited_groups_.insert(rule.security_group);
  ReleaseGroup(rule.security_group);
}

void SecurityGroups::Compile() {
  for (const SecurityGroupId id : edited_groups_) {
    for (RuleTable& table : groups_.at(id).tables) table.Compile();
  }
  edited_groups_.clear();
}

SecurityGroup& SecurityGroups::AcquireGroup(SecurityGroupId id) {
  SecurityGroup& group = groups_[id];
  ++group.reference_count;
  return group;
}

void SecurityGroups::ReleaseGroup(SecurityGroupId id) {
  const auto found = groups_.find(id);
  if (--found->second.reference_count > 0) return;
  groups_.erase(found);
  edited_groups_.erase(id);
}

}  // namespace epochwall::policy
