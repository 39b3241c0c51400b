#include "cli/client/rule_spec.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "cli/client/output.h"
#include "common/ip_address.h"
#include "common/ip_protocol.h"
#include "control/api/protocols.h"

namespace epochwall::client {
namespace {

using Remote = RuleSpec::Remote;

struct RemoteField {
  Remote kind;
  const char* name;
  const char* neutron_name;
  const char* label;
};

constexpr RemoteField kRemoteFields[] = {
    {Remote::kPrefix, "remote_ip", "remote_ip_prefix", ""},
    {Remote::kSecurityGroup, "remote_group", "remote_group_id", "group "},
    {Remote::kAddressGroup, "remote_address_group", "remote_address_group_id", "address group "},
};

const RemoteField& GetRemoteField(Remote kind) { return *std::ranges::find(kRemoteFields, kind, &RemoteField::kind); }

bool IsIcmpRule(const RuleSpec& rule) { return rule.protocol && IsIcmp(*rule.protocol); }

void CanonicalizeRule(RuleSpec& rule) {
  if (rule.is_ipv6 && rule.protocol == IPPROTO_ICMP) rule.protocol = IPPROTO_ICMPV6;
  if (rule.remote_kind == Remote::kPrefix && rule.remote.ends_with("/0")) {
    rule.remote_kind = Remote::kAny;
    rule.remote.clear();
  }
  if (rule.port_range_min <= 1U && rule.port_range_max == uint32_t{UINT16_MAX}) {
    rule.port_range_min.reset();
    rule.port_range_max.reset();
  }
}

std::string FormatPortRange(const RuleSpec& rule) {
  if (rule.port_range_min == rule.port_range_max) return std::to_string(*rule.port_range_min);
  return fmt::format("{}-{}", rule.port_range_min.value_or(1), rule.port_range_max.value_or(UINT16_MAX));
}

class RuleParser {
 public:
  explicit RuleParser(const RuleFields& fields) : fields_(fields) {}

  std::vector<RuleSpec> Parse() && {
    rule_.is_egress = ReadChoice("direction", "ingress", "egress").value_or(false);
    rule_.allows = !ReadChoice("action", "allow", "deny").value_or(false);
    rule_.priority = ReadNumber("priority", UINT16_MAX).value_or(api::kDefaultRulePriority);
    rule_.description = Find("description").value_or("");
    is_ipv6_ = ReadChoice("ethertype", "IPv4", "IPv6");
    ReadRemote();
    ReadProtocol();
    ReadPortRange();
    ReadIcmpFields();
    std::vector<RuleSpec> rules;
    for (const bool is_ipv6 : {false, true}) {
      if (is_ipv6_.value_or(is_ipv6) != is_ipv6) continue;
      rules.push_back(rule_);
      rules.back().is_ipv6 = is_ipv6;
      CanonicalizeRule(rules.back());
    }
    return rules;
  }

 private:
  std::optional<std::string> Find(std::string_view field) const {
    const auto found = fields_.find(field);
    return found == fields_.end() ? std::nullopt : std::optional(found->second);
  }

  std::string GetTrimmed(std::string_view field) const { return std::string(absl::StripAsciiWhitespace(*Find(field))); }

  [[noreturn]] void Fail(std::string_view field, std::string_view problem) const {
    throw RuleFieldError(std::string(field), fmt::format("'{}' {}", EscapeText(*Find(field)), problem));
  }

  // False for `first`, true for `second`.
  std::optional<bool> ReadChoice(std::string_view field, const char* first, const char* second) const {
    if (!Find(field)) return std::nullopt;
    if (absl::EqualsIgnoreCase(GetTrimmed(field), first)) return false;
    if (absl::EqualsIgnoreCase(GetTrimmed(field), second)) return true;
    Fail(field, fmt::format("is neither {} nor {}", first, second));
  }

  std::optional<uint32_t> ReadNumber(std::string_view field, uint32_t maximum) const {
    if (!Find(field)) return std::nullopt;
    uint32_t number = 0;
    if (absl::SimpleAtoi(*Find(field), &number) && number <= maximum) return number;
    Fail(field, fmt::format("is not a number from 0 to {}", maximum));
  }

  void RequireVersion(std::string_view field, bool is_ipv6) {
    if (is_ipv6_.value_or(is_ipv6) != is_ipv6) Fail(field, "is not of the IP version that the other fields select");
    is_ipv6_ = is_ipv6;
  }

  void ReadRemote() {
    for (const RemoteField& field : kRemoteFields) {
      if (!Find(field.name)) continue;
      if (rule_.remote_kind != Remote::kAny) {
        Fail(field.name, fmt::format("cannot be combined with {}", GetRemoteField(rule_.remote_kind).name));
      }
      rule_.remote_kind = field.kind;
      rule_.remote = *Find(field.name);
      if (rule_.remote.empty()) Fail(field.name, "is empty");
    }
    if (rule_.remote_kind != Remote::kPrefix) return;
    const std::optional<IpPrefix> prefix = IpPrefix::Parse(GetTrimmed("remote_ip"));
    if (!prefix) Fail("remote_ip", "is not an IP address or prefix");
    rule_.remote = prefix->ToString();
    RequireVersion("remote_ip", prefix->address.family == IpFamily::kV6);
  }

  void ReadProtocol() {
    if (!Find("protocol") || absl::EqualsIgnoreCase(GetTrimmed("protocol"), "any")) return;
    rule_.protocol = api::ParseProtocol(GetTrimmed("protocol"));
    if (!rule_.protocol) Fail("protocol", "is not a protocol name, a number from 1 to 255, or 'any'");
    if (api::IsAnyProtocol(GetTrimmed("protocol"))) Fail("protocol", "is ambiguous; write 'any' or 'hopopt'");
    if (api::IsIpv6OnlyProtocol(*rule_.protocol, !rule_.allows)) RequireVersion("protocol", true);
  }

  void ReadPortRange() {
    if (!Find("dst_port")) return;
    if (!rule_.protocol || !HasPorts(*rule_.protocol)) Fail("dst_port", "needs a protocol that has ports");
    const std::string text = GetTrimmed("dst_port");
    const size_t separator = text.find_first_of(":-");
    uint32_t first = 0;
    uint32_t last = 0;
    const bool is_parsed = absl::SimpleAtoi(text.substr(0, separator), &first) &&
                           absl::SimpleAtoi(separator == std::string::npos ? text : text.substr(separator + 1), &last);
    if (!is_parsed || first == 0 || first > last || last > UINT16_MAX) {
      Fail("dst_port", "is not a port from 1 to 65535, or a range such as 8000-8080");
    }
    rule_.port_range_min = first;
    rule_.port_range_max = last;
  }

  void ReadIcmpFields() {
    if (Find("icmp_code") && !Find("icmp_type")) Fail("icmp_code", "needs icmp_type");
    if (!Find("icmp_type")) return;
    if (!IsIcmpRule(rule_)) Fail("icmp_type", "needs the protocol icmp or ipv6-icmp");
    rule_.port_range_min = ReadNumber("icmp_type", UINT8_MAX);
    rule_.port_range_max = ReadNumber("icmp_code", UINT8_MAX);
    is_ipv6_ = is_ipv6_.value_or(false);  // The two versions number their types differently.
  }

  const RuleFields& fields_;
  RuleSpec rule_;
  std::optional<bool> is_ipv6_;
};

}  // namespace

std::vector<RuleSpec> ParseRuleFields(const RuleFields& fields) { return RuleParser(fields).Parse(); }

RuleFields FormatRuleFields(const RuleSpec& rule) {
  RuleFields fields = {{"direction", rule.is_egress ? "egress" : "ingress"}};
  if (!rule.allows) fields["action"] = "deny";
  if (rule.priority != api::kDefaultRulePriority) fields["priority"] = std::to_string(rule.priority);
  if (rule.protocol) fields["protocol"] = api::FormatProtocol(*rule.protocol);
  if (IsIcmpRule(rule)) {
    if (rule.port_range_min) fields["icmp_type"] = std::to_string(*rule.port_range_min);
    if (rule.port_range_max) fields["icmp_code"] = std::to_string(*rule.port_range_max);
  } else if (rule.port_range_min || rule.port_range_max) {
    fields["dst_port"] = FormatPortRange(rule);
  }
  if (rule.remote_kind != Remote::kAny) fields[GetRemoteField(rule.remote_kind).name] = rule.remote;
  if (!rule.description.empty()) fields["description"] = rule.description;
  if (ParseRuleFields(fields).size() > 1) fields["ethertype"] = rule.is_ipv6 ? "IPv6" : "IPv4";
  return fields;
}

RuleSpec ParseNeutronRule(const json::value& rule) {
  const auto read_number = [&](std::string_view field) {
    return rule.at(field).is_null() ? std::nullopt : std::optional(rule.at(field).to_number<uint32_t>());
  };
  const std::string protocol = GetText(rule, "protocol");
  RuleSpec spec{.is_egress = GetText(rule, "direction") == "egress",
                .priority = *read_number("priority"),
                .allows = GetText(rule, "action") != "deny",
                .protocol = api::IsAnyProtocol(protocol) ? std::nullopt : api::ParseProtocol(protocol),
                .port_range_min = read_number("port_range_min"),
                .port_range_max = read_number("port_range_max"),
                .is_ipv6 = GetText(rule, "ethertype") == "IPv6",
                .description = GetText(rule, "description")};
  for (const RemoteField& field : kRemoteFields) {
    const std::string remote = GetText(rule, field.neutron_name);
    if (remote.empty()) continue;
    spec.remote_kind = field.kind;
    spec.remote = field.kind == Remote::kPrefix ? IpPrefix::Parse(remote).value().ToString() : remote;
  }
  CanonicalizeRule(spec);
  return spec;
}

json::object FormatNeutronRule(const RuleSpec& rule, const std::string& security_group_id) {
  json::object object{{"security_group_id", security_group_id},
                      {"direction", rule.is_egress ? "egress" : "ingress"},
                      {"ethertype", rule.is_ipv6 ? "IPv6" : "IPv4"},
                      {"action", rule.allows ? "allow" : "deny"},
                      {"priority", rule.priority},
                      {"description", rule.description}};
  if (rule.protocol) object["protocol"] = api::FormatProtocol(*rule.protocol);
  if (rule.port_range_min) object["port_range_min"] = *rule.port_range_min;
  if (rule.port_range_max) object["port_range_max"] = *rule.port_range_max;
  if (rule.remote_kind != Remote::kAny) object[GetRemoteField(rule.remote_kind).neutron_name] = rule.remote;
  return object;
}

std::string GetGroupName(const GroupNames& names, const std::string& id, Remote kind) {
  const auto found = names.find({kind, id});
  return found == names.end() || found->second.empty() ? id : found->second;
}

std::string DescribeRule(const RuleSpec& rule, const GroupNames& names) {
  std::string text =
      fmt::format("{} {} {} {}", rule.allows ? "allow" : "deny", rule.is_egress ? "egress" : "ingress",
                  rule.is_ipv6 ? "IPv6" : "IPv4", rule.protocol ? api::FormatProtocol(*rule.protocol) : "any");
  if (IsIcmpRule(rule)) {
    if (rule.port_range_min) text += fmt::format(" type {}", *rule.port_range_min);
    if (rule.port_range_max) text += fmt::format(" code {}", *rule.port_range_max);
  } else if (rule.port_range_min || rule.port_range_max) {
    text += " " + FormatPortRange(rule);
  }
  text += rule.is_egress ? " to " : " from ";
  text += rule.remote_kind == Remote::kAny
              ? "anywhere"
              : GetRemoteField(rule.remote_kind).label + GetGroupName(names, rule.remote, rule.remote_kind);
  if (rule.priority != api::kDefaultRulePriority) text += fmt::format(", priority {}", rule.priority);
  if (!rule.description.empty()) text += fmt::format(" ({})", rule.description);
  return text;
}

}  // namespace epochwall::client
