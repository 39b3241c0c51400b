// A security group rule as people write it, as Neutron's JSON, and as one line of text.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "cli/client/json_fields.h"
#include "control/api/rule_priority.h"

namespace epochwall::client {

// Always in one canonical form, so that equal rules compare equal however they were spelled.
struct RuleSpec {
  enum class Remote { kAny, kPrefix, kSecurityGroup, kAddressGroup };

  auto operator<=>(const RuleSpec&) const = default;

  bool is_egress = false;
  uint32_t priority = api::kDefaultRulePriority;
  bool allows = true;
  std::optional<uint8_t> protocol;
  std::optional<uint32_t> port_range_min;  // For ICMP, the type.
  std::optional<uint32_t> port_range_max;  // For ICMP, the code.
  Remote remote_kind = Remote::kAny;
  std::string remote;  // A prefix, or a group's name or ID.
  bool is_ipv6 = false;
  std::string description;
};

// The keys of a rule in a policy file, which are also the flags of `rule add`.
using RuleFields = std::map<std::string, std::string, std::less<>>;
inline constexpr std::string_view kRuleFieldNames[] = {
    "direction", "action",     "priority",  "protocol",     "dst_port",
    "icmp_type", "icmp_code",  "remote_ip", "remote_group", "remote_address_group",
    "ethertype", "description"};

class RuleFieldError : public std::invalid_argument {
 public:
  RuleFieldError(std::string field, const std::string& problem)
      : std::invalid_argument(problem), field_(std::move(field)) {}

  const std::string& field() const { return field_; }

 private:
  std::string field_;
};

// One rule for each IP version that the fields do not exclude. Throws RuleFieldError.
std::vector<RuleSpec> ParseRuleFields(const RuleFields& fields);
// The inverse, without default values. It has `ethertype` only if the other fields leave that open.
RuleFields FormatRuleFields(const RuleSpec& rule);

RuleSpec ParseNeutronRule(const json::value& rule);
// `rule.remote` must be an ID if it is a group.
json::object FormatNeutronRule(const RuleSpec& rule, const std::string& security_group_id);

// By kind and ID: IDs are unique only within a kind.
using GroupNames = std::map<std::pair<RuleSpec::Remote, std::string>, std::string>;
// Such as "allow ingress IPv4 tcp 443 from group web".
std::string DescribeRule(const RuleSpec& rule, const GroupNames& names);
std::string GetGroupName(const GroupNames& names, const std::string& id,
                         RuleSpec::Remote kind = RuleSpec::Remote::kSecurityGroup);

}  // namespace epochwall::client
