#include "control/api/resources/discovery.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/store/resource_names.h"

namespace epochwall::api {
namespace {

struct Extension {
  std::string_view alias;
  std::string_view description;
};

constexpr Extension kExtensions[] = {
    {"address-group", "Named sets of prefixes."},
    {"allowed-address-pairs", "Further prefixes that a port may use."},
    {"binding", "The host of a port."},
    {"binding-extended", "An inactive binding, for a live migration."},
    {"default-subnetpools", "use_default_subnetpool."},
    {"empty-string-filtering", "Filters on empty values."},
    {"epochwall-epochs", "Epochs, transactions and idempotency keys."},
    {"epochwall-rule-action", "The action and priority of a rule."},
    {"ext-gw-mode", "enable_snat on a router's gateway."},
    {"external-net", "Networks of public addresses."},
    {"extra_dhcp_opt", "DHCP options for each port."},
    {"extraroute", "The routes of a router."},
    {"extraroute-atomic", "add_extraroutes and remove_extraroutes."},
    {"filter-validation", "Unknown filters are refused."},
    {"ip-substring-filtering", "The filter fixed_ips=ip_address_substr."},
    {"logging", "Flow logs for a project, a security group or a port."},
    {"net-mtu", "The MTU of a network."},
    {"pagination", "limit, marker and page_reverse."},
    {"port-security", "Security groups can be disabled on a port."},
    {"port-security-groups-filtering", "The filter security_groups on ports."},
    {"project-id", "project_id beside tenant_id."},
    {"qos", "Limits on the bandwidth of a port."},
    {"qos-bw-limit-direction", "Bandwidth limits in both directions."},
    {"qos-default", "A project's default QoS policy."},
    {"qos-port-network-policy", "qos_network_policy_id on ports."},
    {"qos-pps", "Limits on the packet rate of a port."},
    {"qos-rule-type-details", "The parameters of each type of QoS rule."},
    {"qos-rule-type-filter", "all_rules and all_supported."},
    {"quota_details", "Usage beside each quota."},
    {"quotas", "Limits for each project."},
    {"revision-if-match", "If-Match on revision_number."},
    {"router", "Routers between the networks of a project."},
    {"security-group", "Stateful security groups."},
    {"security-groups-normalized-cidr", "The enforced prefix of a rule."},
    {"security-groups-remote-address-group", "Rules that match an address group."},
    {"security-groups-rules-belongs-to-default-sg", "Whether a rule is in the default group."},
    {"sort-key-validation", "Unknown sort keys are refused."},
    {"sorting", "sort_key and sort_dir."},
    {"standard-attr-description", "Descriptions."},
    {"standard-attr-revisions", "Revision numbers."},
    {"standard-attr-tag", "Tags."},
    {"standard-attr-timestamp", "created_at, updated_at and changed_since."},
    {"subnet_allocation", "Public IPv6 subnets from the operator's pools."},
    {"tag-ports-during-bulk-creation", "Tags in a bulk create of ports."},
};

json::object RenderExtension(const Extension& extension) {
  return {{"alias", extension.alias},
          {"name", extension.alias},
          {"description", extension.description},
          {"updated", "2027-01-07T00:00:00-00:00"},
          {"links", json::array()}};
}

json::array MakeSelfLinks(const Call& call, std::string_view path) {
  json::array links;
  links.push_back(json::object{{"rel", "self"}, {"href", fmt::format("{}/v2.0/{}", call.base_url, path)}});
  return links;
}

}  // namespace

std::string ListVersions(const Call& call) {
  json::array versions;
  versions.push_back(json::object{{"id", "v2.0"}, {"status", "CURRENT"}, {"links", MakeSelfLinks(call, "")}});
  return serialize(json::object{{"versions", std::move(versions)}});
}

std::string ListCollections(const Call& call) {
  json::array resources;
  for (const ResourceNames& names : kNeutronNames) {
    resources.push_back(json::object{
        {"name", names.singular}, {"collection", names.plural}, {"links", MakeSelfLinks(call, names.path)}});
  }
  return serialize(json::object{{"resources", std::move(resources)}});
}

std::string ReadExtensions(const Call& call) {
  if (call.segments.size() > 3) call.ThrowUnknownPath();
  json::array extensions;
  for (const Extension& extension : kExtensions) {
    if (call.segments.size() == 2) {
      extensions.push_back(RenderExtension(extension));
    } else if (call.segments[2] == extension.alias) {
      return serialize(json::object{{"extension", RenderExtension(extension)}});
    }
  }
  if (call.segments.size() == 2) return serialize(json::object{{"extensions", std::move(extensions)}});
  throw ApiError(404, "ExtensionNotFound", fmt::format("Extension {} could not be found.", Quote(call.segments[2])));
}

}  // namespace epochwall::api
