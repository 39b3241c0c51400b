// A tenant's security groups. A group has no definition of its own: it exists while a rule or a port names it.
#pragma once

#include <array>
#include <map>

#include "absl/container/btree_set.h"
#include "absl/container/inlined_vector.h"
#include "protocol/policy/rule_table.h"

namespace epochwall::policy {

using SecurityGroupIds = absl::InlinedVector<SecurityGroupId, 4>;  // Sorted, without duplicates.

struct SecurityGroup {
  static size_t GetTableIndex(Direction direction, IpFamily family) {
    return static_cast<size_t>(family) * 2 + static_cast<size_t>(direction);
  }

  std::array<RuleTable, 4> tables;
  uint32_t reference_count = 0;  // Rules and group lists.
};

struct GroupList {
  // The matching rule of highest precedence across the groups, or null.
  const CompiledRule* FindMatch(Direction direction, RuleQuery& query) const {
    const size_t table_index = SecurityGroup::GetTableIndex(direction, query.remote_address().family);
    const CompiledRule* best = nullptr;
    for (const SecurityGroup* const group : groups) {
      const CompiledRule* const rule = group->tables[table_index].FindMatch(query);
      if (rule && (!best || rule->Precedes(*best))) best = rule;
    }
    return best;
  }

  std::span<const SecurityGroupId> ids;
  absl::InlinedVector<const SecurityGroup*, 4> groups;
  uint32_t port_count = 0;
};

class SecurityGroups {
 public:
  const GroupList* AcquireList(const SecurityGroupIds& ids);
  void ReleaseList(const GroupList& list);

  // As in RuleTable. Compile rebuilds only the tables that changed.
  void InsertRule(const Rule& rule);
  void EraseRule(const Rule& rule);
  void Compile();

 private:
  SecurityGroup& AcquireGroup(SecurityGroupId id);
  void ReleaseGroup(SecurityGroupId id);

  // std::map, because ports and lists point into the nodes.
  std::map<SecurityGroupId, SecurityGroup> groups_;
  std::map<SecurityGroupIds, GroupList> lists_;
  absl::btree_set<SecurityGroupId> edited_groups_;
};

}  // namespace epochwall::policy
