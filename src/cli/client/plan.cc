#include "cli/client/plan.h"

#include <fmt/format.h>

#include <numeric>
#include <set>

#include "absl/strings/match.h"
#include "cli/client/output.h"
#include "control/api/resources/quotas.h"

namespace epochwall::client {
namespace {

using Remote = RuleSpec::Remote;

constexpr std::string_view kDefaultGroupName = "default";
constexpr char kRemoveAddresses[] = "/remove_addresses";

json::object RenderRule(const RuleSpec& rule, const std::string& security_group_id) {
  json::object object = FormatNeutronRule(rule, security_group_id);
  for (const char* const field : {"port_range_min", "port_range_max"}) object.emplace(field, nullptr);
  return object;
}

json::array SubtractAddresses(const std::vector<IpPrefix>& left, const std::vector<IpPrefix>& right) {
  std::vector<IpPrefix> difference;
  std::ranges::set_difference(left, right, std::back_inserter(difference));
  json::array texts;
  texts.reserve(difference.size());
  for (const IpPrefix& prefix : difference) texts.emplace_back(prefix.ToString());
  return texts;
}

bool IsRemoval(const json::value& operation) {
  return GetText(operation, "method") == "DELETE" || absl::StrContains(GetText(operation, "path"), kRemoveAddresses);
}

class Planner {
 public:
  Planner(const PolicyDocument& declared, const ProjectPolicy& current)
      : declared_(declared), current_(current), index_(current) {
    plan_.names = current.ListNames();
    plan_.omits_completed_changes = true;
    for (const auto& group : current.document.address_groups) {
      other_address_groups_[group.origin] = &group;
      plan_.group_sizes[{std::string(api::kAddressesPerGroupQuota), group.origin}] = std::ssize(group.addresses);
    }
    for (const auto& group : current.document.security_groups) {
      other_security_groups_[group.origin] = &group;
      plan_.group_sizes[{std::string(api::kRulesPerGroupQuota), group.origin}] = std::ssize(group.rules);
    }
  }

  // Groups are created before the rules that name them, and deleted after those are.
  Plan Make(bool prunes) && {
    plan_.precondition = {{"epoch", current_.epoch}, {"project_id", current_.project_id}};
    AddPrecondition(kAddressGroups, Remote::kAddressGroup, declared_.address_groups, current_.document.address_groups,
                    prunes);
    AddPrecondition(kSecurityGroups, Remote::kSecurityGroup, declared_.security_groups,
                    current_.document.security_groups, prunes);
    for (const AddressGroupSpec& group : declared_.address_groups) PlanAddressGroup(group);
    std::vector<SecurityGroupSpec> old_groups;
    old_groups.reserve(declared_.security_groups.size());
    for (const SecurityGroupSpec& group : declared_.security_groups) old_groups.push_back(PlanSecurityGroup(group));
    for (size_t index = 0; index < old_groups.size(); ++index)
      PlanRules(declared_.security_groups[index], old_groups[index]);
    if (prunes) Prune();
    MoveRemovalsFirst();
    return std::move(plan_);
  }

 private:
  // The plan depends on the declared groups, and on the absence of those that it creates. With `prunes`, on all groups.
  template <typename Group>
  void AddPrecondition(const Collection& collection, Remote kind, const std::vector<Group>& declared_groups,
                       const std::vector<Group>& current_groups, bool prunes) {
    json::array ids;
    json::object selection;
    if (prunes) {
      for (const Group& group : current_groups) ids.emplace_back(group.origin);
    } else {
      json::array& names = selection["names"].emplace_array();
      for (const Group& group : declared_groups) {
        const std::string id = index_.FindOwnGroup(kind, group.name, group.origin);
        id.empty() ? names.emplace_back(group.name) : ids.emplace_back(id);
      }
    }
    selection["ids"] = std::move(ids);
    plan_.precondition[collection.plural] = std::move(selection);
  }

  // Returns the group that the API has under this name, and removes it from `others`.
  template <typename Group>
  const Group* TakeExisting(Remote kind, const Group& group, std::map<std::string, const Group*>& others) {
    const std::string id = index_.FindOwnGroup(kind, group.name, group.origin);
    if (id.empty()) return nullptr;
    const auto node = others.extract(id);
    if (node.empty()) FailAt(group.origin, "is declared twice, by its name and by its ID");
    return node.mapped();
  }

  template <typename Group>
  std::string CreateGroup(const Collection& collection, Remote kind, const Group& group, json::object fields) {
    std::string id = GenerateUuid();
    index_.Add(kind, group.name, id);
    plan_.names[{kind, id}] = group.name;
    json::object summary{{"id", id}, {"name", group.name}, {"description", group.description}};
    plan_.changes.push_back(MakeChange("create", collection, id, group.name, nullptr, summary));
    fields.insert(summary.begin(), summary.end());
    fields["project_id"] = current_.project_id;
    plan_.AddOperation("POST", std::string(collection.path), {{collection.singular, std::move(fields)}}, group.origin);
    return id;
  }

  template <typename Group>
  void UpdateGroup(const Collection& collection, const Group& group, const Group& old_group) {
    const json::object after{{"description", group.description}};
    plan_.changes.push_back(MakeChange("update", collection, old_group.origin, old_group.name,
                                       json::object{{"description", old_group.description}}, after));
    if (group.description == old_group.description) return;
    plan_.AddOperation("PUT", JoinPath(collection.path, old_group.origin), {{collection.singular, after}},
                       group.origin);
  }

  void PlanAddressGroup(const AddressGroupSpec& group) {
    const AddressGroupSpec* const old_group = TakeExisting(Remote::kAddressGroup, group, other_address_groups_);
    json::array added = SubtractAddresses(group.addresses, old_group ? old_group->addresses : std::vector<IpPrefix>());
    json::array removed = old_group ? SubtractAddresses(old_group->addresses, group.addresses) : json::array();
    if (!old_group) {
      CreateGroup(kAddressGroups, Remote::kAddressGroup, group, {{"shared", group.is_shared}, {"addresses", added}});
    } else {
      if (group.is_shared != old_group->is_shared) FailAt(group.origin, "`shared` cannot change; use another name");
      if (added.empty() && removed.empty() && group.description == old_group->description) return;
      UpdateGroup(kAddressGroups, group, *old_group);
      const std::string path = JoinPath(kAddressGroups.path, old_group->origin);
      if (!removed.empty()) plan_.AddOperation("PUT", path + kRemoveAddresses, {{"addresses", removed}}, group.origin);
      if (!added.empty()) plan_.AddOperation("PUT", path + "/add_addresses", {{"addresses", added}}, group.origin);
    }
    json::object& change = plan_.changes.back().as_object();
    change["added_addresses"] = std::move(added);
    change["removed_addresses"] = std::move(removed);
  }

  // Returns the group as it is before its rules are planned.
  SecurityGroupSpec PlanSecurityGroup(const SecurityGroupSpec& group) {
    const SecurityGroupSpec* const old_group = TakeExisting(Remote::kSecurityGroup, group, other_security_groups_);
    if (!old_group)
      return {.origin = CreateGroup(kSecurityGroups, Remote::kSecurityGroup, group, {{"default_rules", false}})};
    if (group.description != old_group->description) UpdateGroup(kSecurityGroups, group, *old_group);
    return *old_group;
  }

  void PlanRules(const SecurityGroupSpec& group, const SecurityGroupSpec& old_group) {
    // The API refuses two rules that differ only in their descriptions.
    std::set<RuleSpec> undescribed_rules;
    std::map<RuleSpec, std::string> missing_rules;
    for (const auto& [declared_rule, origin] : group.rules) {
      const RuleSpec rule = index_.ResolveRemote(declared_rule, origin);
      referenced_groups_.try_emplace({rule.remote_kind, rule.remote}, origin);
      RuleSpec undescribed = rule;
      undescribed.description.clear();
      if (undescribed_rules.insert(undescribed).second) missing_rules.emplace(rule, origin);
    }
    for (const auto& [rule, id] : old_group.rules) {
      if (missing_rules.erase(rule) == 0) plan_.DeleteRule(rule, old_group.origin, id);
    }
    for (const auto& [rule, origin] : missing_rules) plan_.CreateRule(rule, old_group.origin, origin);
  }

  void Prune() {
    // The default group cannot be deleted, so it stays as it is, and so do the groups that its rules name.
    std::erase_if(other_security_groups_, [&](const auto& entry) {
      if (entry.second->name != kDefaultGroupName) return false;
      for (const auto& [rule, id] : entry.second->rules)
        referenced_groups_.try_emplace({rule.remote_kind, rule.remote}, "group 'default'");
      return true;
    });
    for (const auto& [id, group] : other_security_groups_)
      DeleteGroup(kSecurityGroups, Remote::kSecurityGroup, id, group->name);
    for (const auto& [id, group] : other_address_groups_)
      DeleteGroup(kAddressGroups, Remote::kAddressGroup, id, group->name);
  }

  void DeleteGroup(const Collection& collection, Remote kind, const std::string& id, const std::string& name) {
    if (const auto reference = referenced_groups_.find({kind, id}); reference != referenced_groups_.end()) {
      FailAt(reference->second, fmt::format("names group '{}', which --prune would delete; declare it", name));
    }
    plan_.changes.push_back(MakeChange("delete", collection, id, name, {{"id", id}, {"name", name}}, nullptr));
    plan_.AddOperation("DELETE", JoinPath(collection.path, id), nullptr, "--prune");
  }

  // The API checks quotas at each operation. In this order, no usage exceeds both its old and its new value.
  void MoveRemovalsFirst() {
    json::array operations = std::exchange(plan_.operations, {});
    std::vector<std::string> origins = std::exchange(plan_.origins, {});
    std::vector<size_t> indexes(operations.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::stable_partition(indexes, [&](size_t index) { return IsRemoval(operations[index]); });
    for (const size_t index : indexes) {
      plan_.operations.push_back(std::move(operations[index]));
      plan_.origins.push_back(std::move(origins[index]));
    }
  }

  const PolicyDocument& declared_;
  const ProjectPolicy& current_;
  GroupIndex index_;
  Plan plan_;
  // By ID, the existing groups that the file has not declared so far.
  std::map<std::string, const AddressGroupSpec*> other_address_groups_;
  std::map<std::string, const SecurityGroupSpec*> other_security_groups_;
  std::map<std::pair<Remote, std::string>, std::string> referenced_groups_;  // Kind and ID to origin.
};

}  // namespace

void FailAt(const std::string& origin, std::string_view problem) {
  throw CommandError(ExitCode::kUsage, EscapeText(fmt::format("{}: {}", origin, problem)));
}

json::object MakeChange(std::string_view action, const Collection& collection, const std::string& id,
                        const std::string& name, json::value before, json::value after) {
  return {{"action", action}, {"type", collection.singular}, {"id", id},
          {"name", name},     {"before", std::move(before)}, {"after", std::move(after)}};
}

void Plan::AddOperation(std::string_view method, const std::string& path, json::value body, const std::string& origin) {
  json::object operation{{"method", method}, {"path", body.is_null() ? path : path + "?fields=id"}};
  if (!body.is_null()) operation["body"] = std::move(body);
  operations.push_back(std::move(operation));
  origins.push_back(origin);
}

void Plan::CreateRule(const RuleSpec& rule, const std::string& security_group_id, const std::string& origin) {
  const std::string id = GenerateUuid();
  json::object fields = FormatNeutronRule(rule, security_group_id);
  fields["id"] = id;
  AddOperation("POST", std::string(kRules.path), {{kRules.singular, std::move(fields)}}, origin);
  changes.push_back(MakeChange("create", kRules, id, "", nullptr, RenderRule(rule, security_group_id)));
}

void Plan::DeleteRule(const RuleSpec& rule, const std::string& security_group_id, const std::string& id) {
  AddOperation("DELETE", JoinPath(kRules.path, id), nullptr, "");
  changes.push_back(MakeChange("delete", kRules, id, "", RenderRule(rule, security_group_id), nullptr));
}

GroupIndex::GroupIndex(const ProjectPolicy& policy) {
  for (const auto& group : policy.document.security_groups) Add(Remote::kSecurityGroup, group.name, group.origin);
  for (const auto& group : policy.document.address_groups) Add(Remote::kAddressGroup, group.name, group.origin);
  for (const auto& group : policy.shared_groups) {
    for (const std::string& key : {group.name, group.origin})
      shared_ids_.insert({{Remote::kAddressGroup, key}, group.origin});
  }
}

void GroupIndex::Add(Remote kind, const std::string& name, const std::string& id) {
  for (const std::string& key : {name, id}) own_ids_.insert({{kind, key}, id});
}

bool GroupIndex::HasId(const Ids& ids, Remote kind, const std::string& id) {
  const auto [first, last] = ids.equal_range({kind, id});
  return std::any_of(first, last, [&](const auto& entry) { return entry.second == id; });
}

std::string GroupIndex::Find(const Ids& ids, Remote kind, const std::string& name, const std::string& origin) {
  // A group that is named like an ID does not hide the group that has it.
  if (HasId(ids, kind, name)) return name;
  const size_t count = ids.count({kind, name});
  if (count > 1) FailAt(origin, fmt::format("{} groups are named '{}'; use an ID", count, name));
  return count == 0 ? "" : ids.find({kind, name})->second;
}

std::string GroupIndex::FindOwnGroup(Remote kind, const std::string& name, const std::string& origin) const {
  return Find(own_ids_, kind, name, origin);
}

RuleSpec GroupIndex::ResolveRemote(RuleSpec rule, const std::string& origin) const {
  if (rule.remote_kind == Remote::kAny || rule.remote_kind == Remote::kPrefix) return rule;
  if (HasId(shared_ids_, rule.remote_kind, rule.remote)) return rule;
  std::string id = FindOwnGroup(rule.remote_kind, rule.remote, origin);
  if (id.empty()) id = Find(shared_ids_, rule.remote_kind, rule.remote, origin);
  if (id.empty()) {
    FailAt(origin, fmt::format("{} '{}' does not exist",
                               rule.remote_kind == Remote::kSecurityGroup ? "remote_group" : "remote_address_group",
                               rule.remote));
  }
  rule.remote = std::move(id);
  return rule;
}

Plan MakePlan(const PolicyDocument& declared, const ProjectPolicy& current, bool prunes) {
  return Planner(declared, current).Make(prunes);
}

}  // namespace epochwall::client
