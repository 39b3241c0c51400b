#include "control/api/resources/security_groups.h"

#include <set>

#include "absl/strings/match.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/logs.h"
#include "control/api/resources/quotas.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/rules.h"

namespace epochwall::api {
namespace {

constexpr const char* kDefaultName = "default";

// Adds a rule for each family: egress to anywhere, or ingress from the group's own members.
void AddInitialRules(Edit& edit, const Resource& group, proto::Rule::Direction direction) {
  for (const bool ipv6 : {false, true}) {
    Resource resource = edit.MakeResource(group.project());
    InitializeRule(group, resource);
    proto::Rule& rule = *resource.mutable_rule()->mutable_rule();
    rule.set_direction(direction);
    rule.set_ipv6(ipv6);
    if (direction == proto::Rule::INGRESS) {
      rule.set_remote_security_group(group.number());
      resource.mutable_rule()->set_remote_id(group.id());
    }
    edit.Put(resource);
  }
}

void UpdateSecurityGroup(Edit&, FieldReader& fields, Resource& resource) {
  if (resource.security_group().is_default()) {
    if (resource.name() != kDefaultName) {
      throw ApiError(409, "SecurityGroupCannotUpdateDefault", "The name of the group 'default' cannot be changed.");
    }
  } else if (absl::EqualsIgnoreCase(resource.name(), kDefaultName)) {
    throw ApiError(409, "SecurityGroupDefaultAlreadyExists", "The name 'default' belongs to the default group.");
  }
  fields.TakeConstant("stateful", true);
  fields.TakeConstant("shared", false);
}

std::optional<Resource> FindDefaultSecurityGroup(const View& view, const proto::Reference& project) {
  const uint64_t name_hash = HashText(kDefaultName, Resource::kSecurityGroup);
  for (const uint64_t number : view.GetIndex().List(Index::kName, name_hash, project.number())) {
    Resource group = view.GetStore().GetResource(number);
    if (group.security_group().is_default()) return group;
  }
  return std::nullopt;
}

void CreateSecurityGroup(Edit& edit, FieldReader& fields, Resource& resource) {
  // An import keeps the ID of the default group.
  resource.mutable_security_group()->set_is_default(resource.name() == kDefaultName && edit.GetCaller().IsOperator() &&
                                                    fields.Peek("id") != nullptr &&
                                                    !FindDefaultSecurityGroup(edit, resource.project()));
  UpdateSecurityGroup(edit, fields, resource);
  if (!fields.TakeBoolean("default_rules").value_or(true)) return;
  edit.CountResources(2);
  AddInitialRules(edit, resource, proto::Rule::EGRESS);
  const uint64_t project = resource.project().number();
  CheckQuota(edit, project, kRuleType.names.singular, edit.GetIndex().CountResources(project, Resource::kRule));
}

// Returns false if `rule` is left for a later step.
bool DeleteDependentRule(Edit& edit, const Resource& rule) {
  Resource owner = edit.GetStore().GetResource(rule.rule().rule().security_group());
  const bool is_owner_written = owner.epoch() == edit.GetEpoch();
  if (!edit.ReserveDeletion(rule.ByteSizeLong() + (is_owner_written ? 0 : owner.ByteSizeLong()))) return false;
  if (!is_owner_written) edit.Put(owner);
  edit.Delete(rule.number());
  return true;
}

void PrepareSecurityGroupDelete(Edit& edit, const Resource& group) {
  const IndexReader index = edit.GetIndex();
  RefuseIfUsed(edit, group, index.FindFirst(Index::kReference, group.number(), Resource::kPort));
  if (group.security_group().is_default() && !edit.GetCaller().IsOperator()) {
    throw ApiError(409, "SecurityGroupCannotRemoveDefault", "Only the operator may delete the group 'default'.");
  }
  if (!DeleteLogs(edit, group)) return;
  // Deny rules are deleted last, so that a copy of a partly deleted group, as in an export, keeps them longest.
  std::set<uint64_t> deny_rules;
  const auto delete_allow_rules = [&](const std::vector<uint64_t>& numbers) {
    for (const uint64_t number : numbers) {
      const Resource rule = edit.GetStore().GetResource(number);
      if (rule.rule().rule().action() == proto::Rule::DENY) {
        deny_rules.insert(number);
      } else if (!DeleteDependentRule(edit, rule)) {
        return false;
      }
    }
    return true;
  };
  if (!delete_allow_rules(index.List(Index::kReference, group.number(), Resource::kRule))) return;
  // The group has no ports, so the rules that name it as their remote match nothing. Neutron deletes them too.
  if (!delete_allow_rules(index.List(Index::kRemote, group.number(), 0))) return;
  for (const uint64_t number : deny_rules) {
    if (!DeleteDependentRule(edit, edit.GetStore().GetResource(number))) return;
  }
}

void RenderSecurityGroup(const Resource& resource, FieldWriter& fields) {
  fields.Set("stateful", true);
  fields.Set("shared", false);
  // Ansible searches security_group_rules without regard to `action`, and would take a deny rule for an allow rule.
  const bool separates_deny_rules = fields.GetClient() == proto::OPENSTACKSDK;
  const RowStore* store = fields.GetStoreFor("security_group_rules");
  if (store == nullptr && separates_deny_rules) store = fields.GetStoreFor("security_group_deny_rules");
  if (store == nullptr) return;
  json::array rules(fields.GetStorage());
  json::array deny_rules(fields.GetStorage());
  for (const uint64_t number : store->GetIndex().List(Index::kReference, resource.number(), Resource::kRule)) {
    const Resource rule = store->GetResource(number);
    (separates_deny_rules && rule.rule().rule().action() == proto::Rule::DENY ? deny_rules : rules)
        .push_back(RenderResource(kRuleType, store, rule, {}, fields.GetStorage(), fields.GetClient()));
  }
  fields.Set("security_group_rules", std::move(rules));
  if (separates_deny_rules) fields.Set("security_group_deny_rules", std::move(deny_rules));
}

}  // namespace

Resource EnsureDefaultSecurityGroup(Edit& edit, const proto::Reference& project) {
  if (std::optional<Resource> group = FindDefaultSecurityGroup(edit, project)) return std::move(*group);
  Resource group = edit.MakeResource(project);
  group.set_name(kDefaultName);
  group.set_description("Default security group");
  group.mutable_security_group()->set_is_default(true);
  edit.Put(group);
  AddInitialRules(edit, group, proto::Rule::EGRESS);
  AddInitialRules(edit, group, proto::Rule::INGRESS);
  return group;
}

constinit const ResourceType kSecurityGroupType = {
    .names = GetNames(Resource::kSecurityGroup),
    .create = CreateSecurityGroup,
    .update = UpdateSecurityGroup,
    .prepare_delete = PrepareSecurityGroupDelete,
    .render = RenderSecurityGroup,
};

}  // namespace epochwall::api
