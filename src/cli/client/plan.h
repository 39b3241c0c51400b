// The transaction that turns what the API has into what a policy file declares. It does no I/O.
#pragma once

#include "cli/client/project_policy.h"

namespace epochwall::client {

// By the quota's name and, for a quota of each group, the group's ID.
using QuotaUsage = std::map<std::pair<std::string, std::string>, int64_t>;

// Throws a usage error about the location `origin`.
[[noreturn]] void FailAt(const std::string& origin, std::string_view problem);
// In the form of the API's history.
json::object MakeChange(std::string_view action, const Collection& collection, const std::string& id,
                        const std::string& name, json::value before, json::value after);

// The operations of one transaction, and how to present them.
struct Plan {
  void AddOperation(std::string_view method, const std::string& path, json::value body, const std::string& origin);
  // `rule.remote` must be an ID if it is a group.
  void CreateRule(const RuleSpec& rule, const std::string& security_group_id, const std::string& origin);
  void DeleteRule(const RuleSpec& rule, const std::string& security_group_id, const std::string& id);

  json::array operations;
  std::vector<std::string> origins;  // For each operation, the location that caused it, if any.
  json::array changes;               // In the form of the API's history.
  GroupNames names;
  bool omits_completed_changes = false;  // Earlier epochs may have made a part of the requested change.
  json::object precondition;             // The transaction's `if_unchanged`, or empty.
  QuotaUsage group_sizes;                // Before the operations.
};

// Finds groups by name or ID.
class GroupIndex {
 public:
  explicit GroupIndex(const ProjectPolicy& policy);

  void Add(RuleSpec::Remote kind, const std::string& name, const std::string& id);
  // Empty if there is none. Throws CommandError, starting with `origin`, if the name is ambiguous.
  std::string FindOwnGroup(RuleSpec::Remote kind, const std::string& name, const std::string& origin) const;
  // Replaces the name of the rule's remote group by its ID. The project's own group hides a shared one.
  RuleSpec ResolveRemote(RuleSpec rule, const std::string& origin) const;

 private:
  using Ids = std::multimap<std::pair<RuleSpec::Remote, std::string>, std::string>;

  static bool HasId(const Ids& ids, RuleSpec::Remote kind, const std::string& id);
  static std::string Find(const Ids& ids, RuleSpec::Remote kind, const std::string& name, const std::string& origin);

  Ids own_ids_;
  Ids shared_ids_;
};

// A declared group gets exactly the declared rules or addresses, and the rules that it already has keep their IDs.
// Other groups are left alone or, with `prunes`, deleted. `current` must be a snapshot of the declared groups or, with
// `prunes`, of all.
Plan MakePlan(const PolicyDocument& declared, const ProjectPolicy& current, bool prunes);

}  // namespace epochwall::client
