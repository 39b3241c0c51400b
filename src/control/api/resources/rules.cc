#include "control/api/resources/rules.h"

#include <fmt/format.h>

#include <array>

#include "absl/strings/ascii.h"
#include "common/ip_protocol.h"
#include "control/api/protocols.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/quotas.h"
#include "control/api/resources/rendering.h"
#include "control/api/rule_priority.h"

namespace epochwall::api {
namespace {

constexpr uint32_t kMaxPort = 65535;

// Calls `read`, and gives its errors the type that Neutron has for the field.
template <typename Function>
auto ReadWithErrorType(const char* type, const Function& read) {
  try {
    return read();
  } catch (const ApiError& error) {
    throw ApiError(error.status, type, error.what());
  }
}

// Returns the index of the field's value in `choices`, ignoring letter case.
size_t ReadChoice(std::string_view field, const json::value& value, std::array<const char*, 2> choices) {
  const std::string text = absl::AsciiStrToLower(std::string(ReadText(field, value)));
  for (size_t index = 0; index < choices.size(); ++index) {
    if (text == absl::AsciiStrToLower(choices[index])) return index;
  }
  ThrowInvalidValue(field, value, fmt::format("is neither '{}' nor '{}'", choices[0], choices[1]));
}

void ReadProtocol(const json::value& value, proto::RuleResource& entry) {
  proto::Rule& rule = *entry.mutable_rule();
  std::string text = absl::AsciiStrToLower(value.is_string() ? std::string(value.get_string()) : serialize(value));
  if (IsAnyProtocol(text)) {
    if (text != "any") entry.set_protocol("0");  // Neutron shows 0 as entered, and "any" as null.
    return;
  }
  const std::optional<uint8_t> number = ParseProtocol(text);
  if (!number) {
    throw ApiError(400, "SecurityGroupRuleInvalidProtocol",
                   fmt::format("protocol {} is neither a known name nor a number from 0 to 255.", Quote(text)));
  }
  uint8_t protocol = *number;
  const bool has_name = !absl::ascii_isdigit(text.front());
  if (rule.ipv6() && IsIcmp(protocol)) {
    protocol = IPPROTO_ICMPV6;
    text = FormatProtocol(protocol);
  }
  if (!rule.ipv6() && IsIpv6OnlyProtocol(protocol, rule.action() == proto::Rule::DENY)) {
    throw ApiError(400, "SecurityGroupEthertypeConflictWithProtocol",
                   fmt::format("Invalid ethertype IPv4 for protocol {}.", Quote(text)));
  }
  // The switch classifies by the upper-layer protocol, so such a rule, a deny in particular, would never match.
  if (rule.ipv6() && IsExtensionHeader(protocol)) {
    ThrowInvalidValue("protocol", value, "is an IPv6 extension header; rules match the protocol that follows them");
  }
  rule.set_protocol(protocol);
  entry.set_protocol(has_name ? text : std::to_string(protocol));
}

// The messages contain Neutron's phrases, which clients match.
void ReadPortRange(FieldReader& fields, proto::Rule& rule) {
  const auto take_bound = [&](std::string_view field) {
    try {
      return fields.TakeNullableInteger(field, 0, kMaxPort);
    } catch (const ApiError& error) {
      const json::value& value = *fields.Peek(field);
      throw ApiError(
          400, "SecurityGroupInvalidPortValue",
          fmt::format("Invalid value for port{}. {}", value.is_number() ? " " + serialize(value) : "", error.what()));
    }
  };
  const auto minimum = take_bound("port_range_min");
  const auto maximum = take_bound("port_range_max");
  if (!minimum && !maximum) return;
  const auto refuse = [&](const char* type, std::string_view problem) {
    const auto format = [](std::optional<int64_t> bound) { return bound ? std::to_string(*bound) : "null"; };
    throw ApiError(
        400, type,
        fmt::format("port_range_min {} and port_range_max {}: {}.", format(minimum), format(maximum), problem));
  };
  if (!rule.has_protocol()) {
    refuse("SecurityGroupProtocolRequiredWithPorts", "a port range needs a protocol");
  } else if (HasPorts(rule.protocol())) {
    if (minimum == 1 && maximum == kMaxPort) return;  // Neutron stores the full range as no range.
    if (minimum == 0 || maximum == 0) refuse("SecurityGroupInvalidPortValue", "Invalid value for port 0");
    if (!minimum || !maximum || *minimum > *maximum) {
      refuse("SecurityGroupInvalidPortRange", "both are required, and port_range_min must be <= port_range_max");
    }
  } else if (IsIcmp(rule.protocol())) {
    if (minimum > 255 || maximum > 255) {
      refuse("SecurityGroupInvalidIcmpValue",
             fmt::format("Invalid value for ICMP {}, which is from 0 to 255", minimum > 255 ? "type" : "code"));
    }
    if (!minimum)
      refuse("SecurityGroupMissingIcmpType", "a code is given, but the ICMP type (port-range-min) is missing");
  } else {
    refuse("SecurityGroupInvalidProtocolForPort", fmt::format("protocol {} has no ports", rule.protocol()));
  }
  if (minimum) rule.set_port_range_min(*minimum);
  if (maximum) rule.set_port_range_max(*maximum);
}

void SetRemotePrefix(const std::string& text, proto::RuleResource& entry) {
  const IpPrefix prefix =
      ReadWithErrorType("InvalidCIDR", [&] { return ReadPrefix("remote_ip_prefix", json::value(text)); });
  if ((prefix.address.family == IpFamily::kV6) != entry.rule().ipv6()) {
    throw ApiError(400, "SecurityGroupRuleParameterConflict",
                   fmt::format("Conflicting value ethertype {} for remote_ip_prefix {}.",
                               entry.rule().ipv6() ? "IPv6" : "IPv4", Quote(text)));
  }
  entry.mutable_rule()->set_remote_prefix(prefix.Encode());
  entry.set_remote_ip_prefix(CanonicalizePrefix(text).value());  // normalized_cidr shows what is enforced.
}

void ReadRemote(const View& view, FieldReader& fields, Resource& resource) {
  proto::RuleResource& entry = *resource.mutable_rule();
  const uint64_t project = resource.project().number();
  const auto prefix = fields.TakeNonEmptyText("remote_ip_prefix");
  const auto group_id = fields.TakeNonEmptyText("remote_group_id");
  const auto address_group_id = fields.TakeNonEmptyText("remote_address_group_id");
  if (prefix.has_value() + group_id.has_value() + address_group_id.has_value() > 1) {
    throw ApiError(
        400, "SecurityGroupMultipleRemoteEntites",  // Neutron's spelling.
        fmt::format("Only one of remote_ip_prefix ({}), remote_group_id ({}) and remote_address_group_id ({}) "
                    "may be provided.",
                    Quote(prefix.value_or("")), Quote(group_id.value_or("")), Quote(address_group_id.value_or(""))));
  }
  if (prefix) {
    SetRemotePrefix(*prefix, entry);
  } else if (group_id) {
    entry.set_remote_id(*group_id);
    entry.mutable_rule()->set_remote_security_group(
        view.GetReferenced(project, Resource::kSecurityGroup, *group_id, "remote_group_id").number());
  } else if (address_group_id) {
    entry.set_remote_id(*address_group_id);
    const Resource group =
        view.GetReferenced(project, Resource::kAddressGroup, *address_group_id, "remote_address_group_id");
    if (group.address_group().shared()) {
      entry.mutable_rule()->set_remote_shared_address_group(group.number());
    } else {
      entry.mutable_rule()->set_remote_address_group(group.number());
    }
  }
}

// Call this after the fields are read. Terraform would replace a rule in Neutron's spelling in every run.
// Ansible must get Neutron's spelling: it finds the rule to revoke by text, and reports success if none matches.
void KeepSpelling(proto::ClientLibrary client, const FieldReader& fields, proto::RuleResource& entry) {
  if (client != proto::GOPHERCLOUD) return;
  const auto get_text = [&](std::string_view field) {
    const json::value* value = fields.Peek(field);
    return value != nullptr && value->is_string() ? std::string(value->get_string()) : "";
  };
  const std::string protocol = get_text("protocol");
  const std::string prefix = absl::AsciiStrToLower(get_text("remote_ip_prefix"));  // As Terraform compares it.

  proto::RuleResource::Spelling spelling;
  if (protocol != entry.protocol()) spelling.set_protocol(protocol);
  if (prefix != entry.remote_ip_prefix()) spelling.set_remote_ip_prefix(prefix);
  const json::value* minimum = fields.Peek("port_range_min");
  spelling.set_has_full_port_range(minimum != nullptr && !minimum->is_null() && !entry.rule().has_port_range_min());
  if (spelling.ByteSizeLong() == 0) return;
  spelling.set_client(client);
  *entry.mutable_spelling() = std::move(spelling);
}

void RefuseDuplicate(const Edit& edit, const proto::Rule& rule) {
  const std::string match = EncodeRuleMatch(rule);
  const auto duplicate = edit.GetStore().FindByUniqueKey(rule.security_group(), match, [&](const Resource& other) {
    return EncodeRuleMatch(other.rule().rule()) == match;
  });
  if (!duplicate) return;
  if (edit.IsNew(*duplicate)) {
    throw ApiError(409, "DuplicateSecurityGroupRuleInPost", "The request creates the same security group rule twice.");
  }
  // Clients take the existing rule's ID from the end of this message.
  throw ApiError(409, "SecurityGroupRuleExists",
                 fmt::format("Security group rule already exists. Rule id is {}.", duplicate->id()));
}

void CreateRule(Edit& edit, FieldReader& fields, Resource& resource) {
  const uint64_t project = resource.project().number();
  Resource group =
      edit.GetReferenced(project, Resource::kSecurityGroup,
                         ReadText("security_group_id", fields.TakeRequired("security_group_id")), "security_group_id");
  InitializeRule(group, resource);
  proto::RuleResource& entry = *resource.mutable_rule();
  proto::Rule& rule = *entry.mutable_rule();
  if (ReadChoice("direction", fields.TakeRequired("direction"), {"ingress", "egress"}) == 1) {
    rule.set_direction(proto::Rule::EGRESS);
  }
  if (const json::value* value = fields.Take("ethertype")) {
    rule.set_ipv6(ReadWithErrorType("SecurityGroupRuleInvalidEtherType",
                                    [&] { return ReadChoice("ethertype", *value, {"IPv4", "IPv6"}) == 1; }));
  }
  if (const json::value* value = fields.TakeUnlessNull("action")) {
    rule.set_action(ReadChoice("action", *value, {"allow", "deny"}) == 1 ? proto::Rule::DENY : proto::Rule::ALLOW);
  }
  if (const auto priority = fields.TakeNullableInteger("priority", 0, UINT16_MAX)) rule.set_priority(*priority);
  if (const json::value* value = fields.TakeUnlessNull("protocol")) ReadProtocol(*value, entry);
  ReadPortRange(fields, rule);
  ReadRemote(edit, fields, resource);
  fields.Finish();  // A misspelled field is the cause to report, not the duplicate that it produces.
  KeepSpelling(edit.GetCaller().client, fields, entry);

  RefuseDuplicate(edit, rule);
  CheckQuota(edit, project, kRulesPerGroupQuota, edit.GetIndex().CountResources(group.number(), Resource::kRule) + 1);
  if (group.epoch() != edit.GetEpoch()) edit.Put(group);
}

void PrepareRuleDelete(Edit& edit, const Resource& resource) {
  edit.MarkModified(resource.rule().rule().security_group());
}

void RenderRule(const Resource& resource, FieldWriter& fields) {
  const proto::RuleResource& entry = resource.rule();
  const proto::Rule& rule = entry.rule();
  const auto prefix = IpPrefix::Decode(rule.remote_prefix());
  const std::string_view remote_id = entry.remote_id();
  fields.Set("security_group_id", entry.security_group_id());
  fields.Set("direction", rule.direction() == proto::Rule::EGRESS ? "egress" : "ingress");
  fields.Set("ethertype", rule.ipv6() ? "IPv6" : "IPv4");
  const auto& spelling = entry.spelling().client() == fields.GetClient()
                             ? entry.spelling()
                             : proto::RuleResource::Spelling::default_instance();
  fields.SetTextOrNull("protocol", spelling.protocol().empty() ? entry.protocol() : spelling.protocol());
  if (spelling.has_full_port_range()) {
    fields.Set("port_range_min", 1);
    fields.Set("port_range_max", kMaxPort);
  } else {
    fields.Set("port_range_min", rule.has_port_range_min() ? json::value(rule.port_range_min()) : json::value());
    fields.Set("port_range_max", rule.has_port_range_max() ? json::value(rule.port_range_max()) : json::value());
  }
  fields.SetTextOrNull("remote_ip_prefix",
                       spelling.remote_ip_prefix().empty() ? entry.remote_ip_prefix() : spelling.remote_ip_prefix());
  fields.SetTextOrNull("normalized_cidr", prefix ? prefix->ToString() : "");
  fields.SetTextOrNull("remote_group_id", rule.has_remote_security_group() ? remote_id : "");
  fields.SetTextOrNull("remote_address_group_id", rule.has_remote_security_group() ? "" : remote_id);
  fields.Set("belongs_to_default_sg", entry.in_default_group());
  fields.Set("action", rule.action() == proto::Rule::DENY ? "deny" : "allow");
  fields.Set("priority", rule.priority());
}

}  // namespace

void InitializeRule(const Resource& group, Resource& resource) {
  proto::RuleResource& entry = *resource.mutable_rule();
  entry.set_security_group_id(group.id());
  entry.set_in_default_group(group.security_group().is_default());
  proto::Rule& rule = *entry.mutable_rule();
  rule.set_number(resource.number());
  rule.set_security_group(group.number());
  rule.set_priority(kDefaultRulePriority);
}

constinit const ResourceType kRuleType = {
    .names = GetNames(Resource::kRule),
    .parent_field = "security_group_id",
    .parent_kind = Resource::kSecurityGroup,
    .create = CreateRule,
    .prepare_delete = PrepareRuleDelete,
    .render = RenderRule,
};

}  // namespace epochwall::api
