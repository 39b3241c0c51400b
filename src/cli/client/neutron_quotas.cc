#include "cli/client/neutron_quotas.h"

#include "cli/client/neutron_comparison.h"
#include "control/api/resources/snat_addresses.h"

namespace epochwall::client {
namespace {

int64_t CountItems(const json::value& list) { return list.is_array() ? std::ssize(list.get_array()) : 0; }

}  // namespace

void ImportedUsage::AddResource(const std::string& kind, const json::value& resource) {
  std::map<std::string, int64_t>& usage = usage_[GetText(resource, "project_id")];
  const auto raise_maximum = [&](const char* name, int64_t count) { usage[name] = std::max(usage[name], count); };
  ++usage[kind];
  if (kind == "security_group_rule")
    raise_maximum("rules_per_security_group", ++rule_counts_[GetText(resource, "security_group_id")]);
  if (kind == "address_group") {
    usage["address"] += CountItems(GetField(resource, "addresses"));
    raise_maximum("addresses_per_address_group", CountItems(GetField(resource, "addresses")));
  }
  if (kind == "floatingip") ++usage["public_address"];
  usage["public_address"] += CountItems(GetField(GetField(resource, "external_gateway_info"), "external_fixed_ips"));
}

json::object ImportedUsage::RaiseLimits(const std::string& project, const json::value& limits) const {
  json::object raised_limits;
  if (!usage_.contains(project)) return raised_limits;
  std::map<std::string, int64_t> usage = usage_.at(project);
  // A router adds addresses for its ports, which in Neutron share one.
  if (usage["public_address"] > usage["floatingip"])
    usage["public_address"] += usage["port"] / api::kSnatBlocksPerAddress;
  for (const auto& [name, count] : usage) {
    const json::value& limit = GetField(limits, name);
    if (limit.is_int64() && limit.get_int64() >= 0 && limit.get_int64() < count) raised_limits[name] = count;
  }
  return raised_limits;
}

}  // namespace epochwall::client
