#include "control/api/resources/qos_rules.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"
#include "control/api/resources/rendering.h"
#include "control/api/store/resource_ids.h"

namespace epochwall::api {
namespace {

using Rule = proto::QosPolicyResource::Rule;

struct RuleType {
  bool is_packet_rate;
  std::string_view name;
  std::string_view singular;
  std::string_view plural;
  std::string_view rate_field;
  std::string_view burst_field;
};

// Indexed by `is_packet_rate`.
constexpr std::array<RuleType, 2> kRuleTypes = {{
    {false, "bandwidth_limit", "bandwidth_limit_rule", "bandwidth_limit_rules", "max_kbps", "max_burst_kbps"},
    {true, "packet_rate_limit", "packet_rate_limit_rule", "packet_rate_limit_rules", "max_kpps", "max_burst_kpps"},
}};
constexpr std::array<std::string_view, 3> kUnsupportedCollections = {"dscp_marking_rules", "minimum_bandwidth_rules",
                                                                     "minimum_packet_rate_rules"};
// Neutron's default, which is large enough for a TCP stream to reach the rate.
constexpr uint64_t kDefaultBurstPerMille = 800;

const RuleType& GetRuleType(const Rule& rule) { return kRuleTypes[rule.is_packet_rate() ? 1 : 0]; }

// Null for a type that Neutron has and this API does not support.
const RuleType* FindRuleType(const Call& call) {
  const auto* const type = std::ranges::find(kRuleTypes, call.segments[3], &RuleType::plural);
  return type != kRuleTypes.end() ? type : nullptr;
}

const char* GetDirectionName(const Rule& rule) { return rule.is_ingress() ? "ingress" : "egress"; }

json::object RenderRule(const Rule& rule, FieldSelection selection = {}) {
  FieldWriter fields(nullptr, selection);
  fields.Set("id", rule.id());
  fields.Set(GetRuleType(rule).rate_field, rule.rate());
  fields.Set(GetRuleType(rule).burst_field, rule.burst());
  fields.Set("direction", GetDirectionName(rule));
  return fields.TakeObject();
}

json::object RenderRuleBody(const Call& call, const Rule& rule) {
  return {{GetRuleType(rule).singular, RenderRule(rule, call.ListParameters("fields"))}};
}

int GetRuleIndex(const Call& call, const Resource& policy) {
  const auto& rules = policy.qos_policy().rules();
  const auto rule = std::ranges::find(rules, call.segments[4], &Rule::id);
  if (rule != rules.end() && &GetRuleType(*rule) == FindRuleType(call)) return static_cast<int>(rule - rules.begin());
  throw ApiError(404, "QosRuleNotFound",
                 fmt::format("QoS rule {} for policy {} could not be found.", Quote(call.segments[4]), policy.id()));
}

bool MatchesFilters(const Call& call, const json::object& object) {
  return std::ranges::all_of(object, [&](const json::key_value_pair& field) {
    const std::vector<std::string> values = call.ListParameters(field.key());
    const json::value& value = field.value();
    return values.empty() || std::ranges::count(values, value.is_string() ? std::string(value.get_string())
                                                                          : json::serialize(value)) != 0;
  });
}

json::array ListRules(const Call& call, const RuleType& type, const Resource& policy) {
  call.RefuseParametersExcept({"fields", "id", "direction", type.rate_field, type.burst_field});
  json::array rules;
  for (const Rule& rule : policy.qos_policy().rules()) {
    if (&GetRuleType(rule) == &type && MatchesFilters(call, RenderRule(rule)))
      rules.push_back(RenderRule(rule, call.ListParameters("fields")));
  }
  return rules;
}

void ReadRuleFields(FieldReader& fields, Rule& rule) {
  const RuleType& type = GetRuleType(rule);
  // Neutron's drivers disagree on whether a rate of 0 passes everything or nothing.
  if (const auto rate = fields.TakeInteger(type.rate_field, 1, INT32_MAX)) rule.set_rate(*rate);
  if (const auto burst = fields.TakeInteger(type.burst_field, 0, INT32_MAX)) rule.set_burst(*burst);
  if (const std::optional<std::string> direction = fields.TakeText("direction")) {
    if (direction != "ingress" && direction != "egress")
      ThrowInvalidInput("direction", *direction, "is neither ingress nor egress");
    rule.set_is_ingress(direction == "ingress");
  }
}

void ReadNewRuleFields(Edit& edit, FieldReader& fields, const Resource& policy, Rule& rule) {
  fields.TakeRequired(GetRuleType(rule).rate_field);
  for (const char* field : {"project_id", "tenant_id"}) {
    if (const auto project_id = fields.TakeNonEmptyText(field); project_id && project_id != policy.project().id())
      ThrowInvalidInput(field, *project_id, "is not the policy's");
  }
  const std::optional<std::string> id = fields.TakeNonEmptyText("id");
  if (id && !IsUuid(*id)) ThrowInvalidInput("id", *id, "is not a valid UUID");
  if (id && std::ranges::count(policy.qos_policy().rules(), *id, &Rule::id) != 0)
    throw ApiError(409, "IdInUse", fmt::format("id {} is not available for a new rule.", Quote(*id)));
  rule.set_id(id ? *id : edit.GetRandomSource().GenerateUuid());
}

void RefuseDuplicate(const Resource& policy, const Rule& rule) {
  for (const Rule& other : policy.qos_policy().rules()) {
    if (&other == &rule || other.is_packet_rate() != rule.is_packet_rate() || other.is_ingress() != rule.is_ingress())
      continue;
    throw ApiError(409, "QoSRulesConflict",
                   fmt::format("QoS policy {} already has the {} rule {} with direction {}.", policy.id(),
                               GetRuleType(rule).name, other.id(), GetDirectionName(rule)));
  }
}

json::object RenderRuleTypeDetails(const RuleType& type) {
  const auto render_parameter = [](std::string_view name, const char* kind, json::value values) {
    return json::object{{"parameter_name", name}, {"parameter_type", kind}, {"parameter_values", std::move(values)}};
  };
  const json::array parameters = {
      render_parameter(type.rate_field, "range", json::object{{"start", 1}, {"end", INT32_MAX}}),
      render_parameter(type.burst_field, "range", json::object{{"start", 0}, {"end", INT32_MAX}}),
      render_parameter("direction", "choices", json::array{"ingress", "egress"})};
  json::array drivers;
  drivers.push_back(json::object{{"name", "epochwall"}, {"supported_parameters", parameters}});
  return {{"type", type.name}, {"drivers", std::move(drivers)}};
}

}  // namespace

bool IsQosRulePath(const Call& call) {
  return (call.HasPath({"v2.0", "qos/policies", "*", "*"}) || call.HasPath({"v2.0", "qos/policies", "*", "*", "*"})) &&
         (FindRuleType(call) != nullptr || std::ranges::count(kUnsupportedCollections, call.segments[3]) != 0);
}

std::string ReadQosRules(const View& view, const Call& call) {
  const Resource policy = view.Get(Resource::kQosPolicy, call.segments[2]);
  if (call.segments.size() == 5)
    return json::serialize(RenderRuleBody(call, policy.qos_policy().rules(GetRuleIndex(call, policy))));
  const RuleType* const type = FindRuleType(call);
  return json::serialize(
      json::object{{call.segments[3], type != nullptr ? ListRules(call, *type, policy) : json::array()}});
}

proto::OperationResult WriteQosRules(Edit& edit, const Call& call, Resource policy) {
  const bool is_create = call.method == "POST";
  if (is_create != (call.segments.size() == 4)) call.ThrowUnsupportedMethod();
  auto& rules = *policy.mutable_qos_policy()->mutable_rules();
  if (call.method == "DELETE") {
    rules.DeleteSubrange(GetRuleIndex(call, policy), 1);
    edit.Put(policy);
    return MakeResult(204);
  }
  const RuleType* const type = FindRuleType(call);
  if (type == nullptr) {
    throw ApiError(409, "QosRuleNotSupported",
                   fmt::format("{} are not supported; a policy can have bandwidth_limit_rules and "
                               "packet_rate_limit_rules.",
                               call.segments[3]));
  }
  Rule& rule = is_create ? *rules.Add() : rules[GetRuleIndex(call, policy)];
  rule.set_is_packet_rate(type->is_packet_rate);
  FieldReader fields(type->singular, call.GetBodyField(type->singular));
  if (is_create) ReadNewRuleFields(edit, fields, policy, rule);
  ReadRuleFields(fields, rule);
  fields.Finish();
  RefuseDuplicate(policy, rule);
  edit.Put(policy);
  return MakeResult(is_create ? 201 : 200, RenderRuleBody(call, rule));
}

std::string ReadQosRuleTypes(const Call& call) {
  if (call.segments.size() > 3) call.ThrowUnknownPath();
  // The first two choose among Neutron's drivers, and there is only one.
  call.RefuseParametersExcept({"all_rules", "all_supported", "fields", "type"});
  json::array types;
  for (const RuleType& type : kRuleTypes) {
    if (call.segments.size() == 3 && call.segments[2] == type.name)
      return json::serialize(json::object{{"rule_type", RenderRuleTypeDetails(type)}});
    if (json::object item{{"type", type.name}}; MatchesFilters(call, item)) types.push_back(std::move(item));
  }
  if (call.segments.size() == 2) return json::serialize(json::object{{"rule_types", std::move(types)}});
  throw ApiError(404, "QosRuleTypeNotFound", fmt::format("Rule type {} could not be found.", Quote(call.segments[2])));
}

json::array RenderQosRules(const Resource& policy) {
  json::array rules;
  for (const Rule& rule : policy.qos_policy().rules()) {
    json::object object = RenderRule(rule);
    object["type"] = GetRuleType(rule).name;
    object["qos_policy_id"] = policy.id();
    rules.push_back(std::move(object));
  }
  return rules;
}

proto::QosPolicy CompileQosPolicy(const Resource& policy) {
  proto::QosPolicy compiled;
  compiled.set_number(policy.number());
  for (const Rule& rule : policy.qos_policy().rules()) {
    proto::RateLimit& limit =
        rule.is_packet_rate()
            ? *(rule.is_ingress() ? compiled.mutable_ingress_packet_rate() : compiled.mutable_egress_packet_rate())
            : *(rule.is_ingress() ? compiled.mutable_ingress_bandwidth() : compiled.mutable_egress_bandwidth());
    limit.set_thousands_per_second(rule.rate());
    limit.set_burst(rule.burst() != 0 ? uint64_t{rule.burst()} * 1000 : rule.rate() * kDefaultBurstPerMille);
  }
  return compiled;
}

}  // namespace epochwall::api
