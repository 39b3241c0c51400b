#include "protocol/policy/rule.h"

namespace epochwall::policy {

ServiceRange GetServiceRange(const Rule& rule) {
  if (!rule.protocol) return {0, MakeServiceKey(UINT8_MAX, UINT16_MAX)};
  uint16_t first = rule.port_range_min.value_or(0);
  uint16_t last = rule.port_range_max.value_or(UINT16_MAX);
  if (IsIcmp(*rule.protocol) && rule.port_range_min) {
    first = MakeIcmpService(*rule.port_range_min, rule.port_range_max.value_or(0));
    last = MakeIcmpService(*rule.port_range_min, rule.port_range_max.value_or(UINT8_MAX));
  }
  return {MakeServiceKey(*rule.protocol, first), MakeServiceKey(*rule.protocol, last)};
}

}  // namespace epochwall::policy
