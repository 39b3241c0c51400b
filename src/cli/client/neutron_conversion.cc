#include "cli/client/neutron_conversion.h"

#include <fmt/format.h>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_replace.h"

namespace epochwall::client {
namespace {

using Fields = std::vector<std::string_view>;

struct Kind {
  std::string singular;
  Fields copied_fields;
  Fields references;
  Fields dropped_fields;  // The resource is imported without these.
};

struct QosBinding {
  std::string kind;  // "network" or "port".
  std::string id;
  std::string policy_id;
  bool is_interface = false;
};

std::vector<Kind> ListKinds() {
  return {
      {"address_group", {"name", "addresses"}},
      {"security_group", {"name"}},
      {"security_group_rule",
       {"direction", "ethertype", "protocol", "port_range_min", "port_range_max", "remote_ip_prefix", "action",
        "priority"},
       {"security_group_id", "remote_group_id", "remote_address_group_id"}},
      {"network",
       {"name", "admin_state_up", "port_security_enabled"},
       {},
       {"shared", "dns_domain", "vlan_transparent"}},
      {"subnet",
       {"name", "cidr", "ip_version", "gateway_ip", "allocation_pools", "enable_dhcp", "dns_nameservers", "host_routes",
        "ipv6_address_mode", "ipv6_ra_mode"},
       {"network_id"},
       {"subnetpool_id", "segment_id", "service_types"}},
      {"router", {"name", "admin_state_up"}},
      {"port",
       {"name", "admin_state_up", "port_security_enabled", "mac_address", "fixed_ips", "allowed_address_pairs",
        "device_id", "device_owner", "extra_dhcp_opts"},
       {"network_id", "security_groups"},
       {"dns_name", "trunk_details"}},
      {"floatingip",
       {"floating_network_id", "floating_ip_address"},
       {},
       {"qos_policy_id", "dns_name", "port_forwardings"}},
  };
}

bool IsSet(const json::value& resource, std::string_view field) {
  const json::value* const value = resource.as_object().if_contains(field);
  return value != nullptr && !value->is_null() && *value != false && *value != "" && *value != json::array();
}

// Of a centralized, a distributed or a highly available router.
bool IsRouterInterface(const json::value& resource) {
  const std::string owner = GetText(resource, "device_owner");
  return owner.starts_with("network:router_interface") || owner == "network:ha_router_replicated_interface";
}

// Returns why a copy of `resource` would not behave like it, or an empty string.
std::string FindObstacle(const json::value& resource) {
  if (GetText(resource, "project_id").empty()) return "it has no project";
  if (GetText(resource, "stateful") == "false") return "it is stateless";
  if (IsSet(resource, "router:external")) return "it is external, so create it with this ID and its subnets first";
  if (IsSet(resource, "provider:physical_network")) return "it is a provider network";
  if (const std::string type = GetText(resource, "binding:vnic_type"); !type.empty() && type != "normal")
    return "its binding:vnic_type is " + type;
  return "";
}

class Converter {
 public:
  Converter(const CollectionReader& read_source, const CollectionReader& read_destination,
            const std::set<std::string>& host_ids)
      : read_source_(read_source), read_destination_(read_destination), host_ids_(host_ids) {}

  NeutronConversion Convert() && {
    for (const Kind& kind : ListKinds()) ConvertCollection(kind);
    ConvertRoutes();
    ConvertQosPolicies();
    ConvertQosBindings();
    ConvertQuotas();
    for (const auto& [path, plural] :
         std::map<std::string, std::string>{{"trunks", "trunks"}, {"rbac-policies", "rbac_policies"}}) {
      for (const json::value& resource : read_source_(path, plural))
        result_.omissions.push_back(
            fmt::format("{}/{} is skipped: no {} are imported", path, GetText(resource, "id"), path));
    }
    return std::move(result_);
  }

 private:
  void ConvertCollection(const Kind& kind) {
    const std::string plural = kind.singular + "s";
    const std::string path = absl::StrReplaceAll(plural, {{"_", "-"}});
    const auto is_default_group = [&](const json::value& resource) {
      return kind.singular == "security_group" && GetText(resource, "name") == "default";
    };
    std::map<std::string, std::string> default_groups;  // By project.
    for (const json::value& resource : read_destination_(path, plural)) {
      projects_[GetText(resource, "id")] = GetText(resource, "project_id");
      if (IsSet(resource, "router:external")) external_networks_.insert(GetText(resource, "id"));
      if (IsSet(resource, "external_gateway_info"))
        gateways_[GetText(resource, "id")] = resource.at("external_gateway_info");
      if (IsSet(resource, "qos_policy_id")) limited_ids_.insert(GetText(resource, "id"));
      if (is_default_group(resource)) default_groups[GetText(resource, "project_id")] = GetText(resource, "id");
    }
    for (const json::value& resource : read_source_(path, plural)) {
      const std::string id = GetText(resource, "id");
      // The ports of Neutron's gateways and DHCP servers have no counterpart.
      const bool is_interface = IsRouterInterface(resource);
      if (IsSet(resource, "external_gateway_info")) source_gateways_[id] = resource.at("external_gateway_info");
      if (IsSet(resource, "qos_policy_id") && (kind.singular == "network" || kind.singular == "port")) {
        qos_bindings_.push_back({kind.singular, id, GetText(resource, "qos_policy_id"), is_interface});
      }
      if (projects_.contains(id) || external_networks_.contains(GetText(resource, "network_id")) ||
          (!is_interface && GetText(resource, "device_owner").starts_with("network:")))
        continue;
      const std::string subject = fmt::format("{} {}", kind.singular, id);
      std::string obstacle = FindObstacle(resource);
      if (obstacle.empty()) obstacle = FindBrokenReference(kind, resource);
      if (obstacle.empty() && is_interface) obstacle = FindBrokenReference({.references = {"device_id"}}, resource);
      if (!obstacle.empty()) {
        result_.omissions.push_back(fmt::format("{} is skipped: {}", subject, obstacle));
        continue;
      }
      const std::string project = projects_[id] = GetText(resource, "project_id");
      std::vector<NeutronOperation>& operations = result_.operations[project];
      if (const auto replaced = default_groups.find(project);
          replaced != default_groups.end() && is_default_group(resource)) {
        operations.push_back({"the removal of the default group " + replaced->second,
                              {{"method", "DELETE"}, {"path", "/v2.0/security-groups/" + replaced->second}}});
      }
      operations.push_back({subject,
                            {{"method", "POST"},
                             {"path", fmt::format("/v2.0/{}?fields=id", path)},
                             {"body", json::object{{kind.singular, ConvertFields(kind, resource, subject)}}}}});
      if (is_interface)
        AddRouterAction(GetText(resource, "device_id"), "add_router_interface", {{"port_id", id}},
                        subject + " as an interface");
      if (kind.singular == "router" && IsSet(resource, "routes")) routes_[id] = resource.at("routes").as_array();
      if (kind.singular == "floatingip" && IsSet(resource, "port_id")) AddAssociation(resource);
    }
    if (kind.singular == "router") ConvertGateways();
  }

  // An operation of its own, so that the project keeps the address if the port is skipped.
  void AddAssociation(const json::value& floating_ip) {
    const std::string id = GetText(floating_ip, "id");
    const json::object fields{{"port_id", floating_ip.at("port_id")},
                              {"fixed_ip_address", floating_ip.at("fixed_ip_address")}};
    result_.operations[projects_.at(id)].push_back({"the association of floatingip " + id,
                                                    {{"method", "PUT"},
                                                     {"path", fmt::format("/v2.0/floatingips/{}?fields=id", id)},
                                                     {"body", json::object{{"floatingip", fields}}}}});
  }

  void ConvertGateways() {
    for (const auto& [router_id, gateway] : source_gateways_) {
      if (!projects_.contains(router_id)) continue;
      json::object fields{{"network_id", gateway.at("network_id")}, {"enable_snat", false}};
      const auto add_operation = [&, &id = router_id](std::string_view name, bool is_deferred) {
        result_.operations[projects_.at(id)].push_back(
            {fmt::format("the {} of router {}", name, id),
             {{"method", "PUT"},
              {"path", fmt::format("/v2.0/routers/{}?fields=id", id)},
              {"body", json::object{{"router", json::object{{"external_gateway_info", fields}}}}}},
             is_deferred});
      };
      const auto existing = gateways_.find(router_id);
      if (existing == gateways_.end()) {
        add_operation("gateway", /*is_deferred=*/false);
      } else if (IsSet(existing->second, "enable_snat") || existing->second.at("network_id") != fields["network_id"]) {
        continue;
      }
      if (GetText(gateway, "enable_snat") == "false") continue;
      json::array addresses;
      for (const json::value& fixed_ip : gateway.at("external_fixed_ips").as_array()) {
        if (const std::string address = GetText(fixed_ip, "ip_address"); address.find(':') == std::string::npos)
          addresses.push_back(json::object{{"ip_address", address}});
      }
      fields["enable_snat"] = true;
      fields["external_fixed_ips"] = std::move(addresses);
      add_operation("SNAT", /*is_deferred=*/true);
    }
  }

  void AddRouterAction(const std::string& router_id, std::string_view action, json::object body, std::string subject) {
    result_.operations[projects_.at(router_id)].push_back(
        {std::move(subject),
         {{"method", "PUT"},
          {"path", fmt::format("/v2.0/routers/{}/{}?fields=id", router_id, action)},
          {"body", std::move(body)}}});
  }

  // One at a time, because a next hop may be in an external network.
  void ConvertRoutes() {
    for (const auto& [router_id, routes] : routes_) {
      for (const json::value& route : routes) {
        AddRouterAction(router_id, "add_extraroutes", {{"router", json::object{{"routes", json::array(1, route)}}}},
                        fmt::format("the route of router {} to {}", router_id, GetText(route, "destination")));
      }
    }
  }

  // After the networks, which would otherwise all get their project's default policy.
  void ConvertQosPolicies() {
    const std::string path = "qos/policies";
    for (const json::value& policy : read_destination_(path, "policies"))
      projects_[GetText(policy, "id")] = GetText(policy, "project_id");
    for (const json::value& policy : read_source_(path, "policies")) {
      const std::string id = GetText(policy, "id");
      if (!projects_.try_emplace(id, GetText(policy, "project_id")).second) continue;
      const std::string subject = "QoS policy " + id;
      std::vector<NeutronOperation>& operations = result_.operations[projects_.at(id)];
      const auto add_create = [&](std::string name, const std::string& target, const Kind& kind,
                                  const json::value& resource) {
        operations.push_back({std::move(name),
                              {{"method", "POST"},
                               {"path", fmt::format("/v2.0/{}?fields=id", target)},
                               {"body", json::object{{kind.singular, ConvertFields(kind, resource, subject)}}}}});
      };
      add_create(subject, path, {"policy", {"name", "shared", "is_default"}}, policy);
      // The API refuses the types that it does not support, which makes them omissions.
      for (const json::value& rule : policy.at("rules").as_array()) {
        const std::string singular = GetText(rule, "type") + "_rule";
        add_create(fmt::format("{} {} of {}", singular, GetText(rule, "id"), subject),
                   fmt::format("{}/{}/{}s", path, id, singular),
                   {singular, {"direction", "max_kbps", "max_burst_kbps", "max_kpps", "max_burst_kpps"}}, rule);
      }
    }
  }

  void ConvertQosBindings() {
    for (const auto& [kind, id, policy_id, is_interface] : qos_bindings_) {
      if (!projects_.contains(id) || limited_ids_.contains(id)) continue;
      const auto policy = projects_.find(policy_id);
      if (policy == projects_.end() || is_interface || external_networks_.contains(id)) {
        result_.omissions.push_back(
            fmt::format("{} {} loses qos_policy_id ({}): {}", kind, id, policy_id,
                        policy == projects_.end() ? "that policy is not imported" : "it has no VM to limit"));
        continue;
      }
      result_.operations[projects_.at(id)].push_back(
          {.subject = fmt::format("the QoS policy of {} {}", kind, id),
           .request = {{"method", "PUT"},
                       {"path", fmt::format("/v2.0/{}s/{}?fields=id", kind, id)},
                       {"body", json::object{{kind, json::object{{"qos_policy_id", policy_id}}}}}},
           .is_deferred = true,
           .needs_other_project = policy->second != projects_.at(id)});
    }
  }

  std::string FindBrokenReference(const Kind& kind, const json::value& resource) const {
    for (const std::string_view field : kind.references) {
      if (!IsSet(resource, field)) continue;
      const json::value& value = resource.at(field);
      for (const json::value& item : value.is_array() ? value.get_array() : json::array(1, value)) {
        const std::string id(item.as_string());
        const auto project = projects_.find(id);
        if (project == projects_.end()) return fmt::format("{} {} is not imported", field, id);
        if (project->second != GetText(resource, "project_id"))
          return fmt::format("{} {} belongs to another project", field, id);
      }
    }
    return "";
  }

  json::object ConvertFields(const Kind& kind, const json::value& resource, const std::string& subject) {
    json::object fields;
    for (const Fields& names :
         {Fields{"id", "project_id", "description", "tags"}, kind.copied_fields, kind.references}) {
      for (const std::string_view name : names) {
        const json::value* const value = resource.as_object().if_contains(name);
        if (value != nullptr && (!value->is_null() || name == "gateway_ip")) fields[name] = *value;
      }
    }
    const auto note_dropped_field = [&](std::string_view name, std::string_view reason) {
      result_.omissions.push_back(fmt::format("{} loses {} ({}): {}", subject, name, GetText(resource, name), reason));
    };
    for (const std::string_view name : kind.dropped_fields) {
      if (IsSet(resource, name)) note_dropped_field(name, "it is not supported");
    }
    if (kind.singular == "security_group") fields["default_rules"] = false;
    if (IsSet(resource, "mtu")) fields["mtu"] = resource.at("mtu");
    if (IsRouterInterface(resource)) {
      fields.erase("device_id");
      fields["device_owner"] = "network:router_interface";
    } else if (const std::string host_id = GetText(resource, "binding:host_id"); host_ids_.contains(host_id)) {
      fields["binding:host_id"] = host_id;
    } else if (!host_id.empty()) {
      note_dropped_field("binding:host_id", "that host is not registered");
    }
    return fields;
  }

  // These come last, because a project may exceed a quota that was lowered.
  void ConvertQuotas() {
    for (const json::value& quota : read_source_("quotas", "quotas")) {
      json::object limits;
      for (const char* name :
           {"network", "subnet", "router", "floatingip", "port", "security_group", "security_group_rule"}) {
        if (const json::value* limit = quota.as_object().if_contains(name)) limits[name] = *limit;
      }
      const std::string project = GetText(quota, "project_id");
      result_.operations[project].push_back({"the quota of project " + project,
                                             {{"method", "PUT"},
                                              {"path", "/v2.0/quotas/" + project},
                                              {"body", json::object{{"quota", std::move(limits)}}}}});
    }
  }

  const CollectionReader& read_source_;
  const CollectionReader& read_destination_;
  const std::set<std::string>& host_ids_;
  absl::flat_hash_map<std::string, std::string> projects_;  // Of each resource that the destination has or gets, by ID.
  std::map<std::string, json::array> routes_;               // Of the new routers, by ID.
  std::set<std::string> external_networks_;                 // The destination's.
  std::map<std::string, json::value> source_gateways_;      // These two by router ID.
  std::map<std::string, json::value> gateways_;
  std::vector<QosBinding> qos_bindings_;  // The source's.
  std::set<std::string> limited_ids_;     // The destination's networks and ports that have a QoS policy.
  NeutronConversion result_;
};

}  // namespace

NeutronConversion ConvertNeutronResources(const CollectionReader& read_source, const CollectionReader& read_destination,
                                          const std::set<std::string>& host_ids) {
  return Converter(read_source, read_destination, host_ids).Convert();
}

}  // namespace epochwall::client
