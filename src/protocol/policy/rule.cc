#include "protocol/policy/rule.h"

namespace epochwall::policy {

ServiceRange GetServiceRange(const RuleDefinition& rule) {
  if (!rule.protocol) return {0, MakeServiceKey(UINT8_MAX, UINT16_MAX)};
  uint16_t first = rule.port_range_min.value_or(0);
  uint16_t last = rule.port_range_max.value_or(UINT16_MAX);
  if (IsIcmp(*rule.protocol) && rule.port_range_min) {
    first = MakeIcmpService(*rule.port_range_min, rule.port_range_max.value_or(0));
    last = MakeIcmpService(*rule.port_range_min, rule.port_range_max.value_or(UINT8_MAX));
  }
  return {MakeServiceKey(*rule.protocol, first), MakeServiceKey(*rule.protocol, last)};
}

CompiledRule::CompiledRule(const Rule& rule)
    : services(GetServiceRange(rule)),
      id(rule.id),
      priority(rule.priority),
      deny(rule.deny),
      remote(rule.remote),
      family(rule.family),
      address_group(rule.address_group) {
  if (remote == Rule::Remote::kPrefix) remote_prefix = &rule.remote_prefix;
  if (remote == Rule::Remote::kSecurityGroup) remote_group = SecurityGroupId{rule.remote_group};
}

}  // namespace epochwall::policy
