#include "cli/client/neutron_conversion.h"

#include <fmt/format.h>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_replace.h"
#include "cli/client/neutron_comparison.h"
#include "cli/client/neutron_quotas.h"
#include "cli/client/neutron_snat_addresses.h"

namespace epochwall::client {
namespace {

using Fields = std::vector<std::string_view>;

struct Kind {
  std::string singular;
  Fields copied_fields;
  Fields references;
  Fields dropped_fields;  // The resource is imported without these.
  std::string path;       // Unless it follows from `singular`.
};

struct QosBinding {
  std::string kind;  // "network" or "port".
  std::string id;
  std::string policy_id;  // Empty if it has none.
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
      {"log", {"name", "resource_type", "event", "enabled"}, {"resource_id", "target_id"}, {}, "log/logs"},
  };
}

bool IsSet(const json::value& resource, std::string_view field) {
  const json::value* const value = resource.as_object().if_contains(field);
  return value != nullptr && !value->is_null() && *value != false && *value != "" && *value != json::array();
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

// One of those with which a group `default` is created.
bool IsInitialRule(const json::value& rule, const std::string& group_id) {
  const Fields empty_fields{"protocol", "remote_ip_prefix", "remote_address_group_id", "description", "tags"};
  return GetText(rule, "security_group_id") == group_id && GetText(rule, "action") == "allow" &&
         GetText(rule, "remote_group_id") == (GetText(rule, "direction") == "ingress" ? group_id : "") &&
         std::ranges::none_of(empty_fields, [&](std::string_view field) { return IsSet(rule, field); });
}

json::object MakeUpdate(const std::string& path, const std::string& singular, json::object fields) {
  return {{"method", "PUT"},
          {"path", fmt::format("/v2.0/{}?fields=id", path)},
          {"body", json::object{{singular, std::move(fields)}}}};
}

class Converter {
 public:
  Converter(const NeutronSource& source, const NeutronDestination& destination)
      : read_source_(source.read), destination_(destination), snat_address_chooser_(source, destination) {}

  NeutronConversion Convert() && {
    FindEditedDefaultGroups();
    for (const Kind& kind : ListKinds()) ConvertCollection(kind);
    ConvertRoutes();
    ConvertQosPolicies();
    ConvertQosBindings();
    ConvertQuotas();
    for (const auto& [path, plural] :
         std::map<std::string, std::string>{{"fwaas/firewall_groups", "firewall_groups"},
                                            {"metering/metering-labels", "metering_labels"},
                                            {"rbac-policies", "rbac_policies"},
                                            {"subnetpools", "subnetpools"},
                                            {"trunks", "trunks"},
                                            {"vpn/vpnservices", "vpnservices"}}) {
      for (const json::value& resource : read_source_(path, plural))
        result_.omissions.push_back(
            fmt::format("{}/{} is skipped: no {} are imported", path, GetText(resource, "id"), path));
    }
    for (auto& [project, operations] : result_.operations)
      std::ranges::stable_sort(operations, {}, &NeutronOperation::phase);
    return std::move(result_);
  }

 private:
  // Neutron's group `default` replaces the destination's, whose deletion would delete these rules and logs.
  void FindEditedDefaultGroups() {
    for (const json::value& rule : destination_.read("security-group-rules", "security_group_rules")) {
      for (const char* const field : {"security_group_id", "remote_group_id"}) {
        if (const std::string group_id = GetText(rule, field); !group_id.empty() && !IsInitialRule(rule, group_id))
          group_edits_.emplace(group_id, "rule " + GetText(rule, "id"));
      }
    }
    for (const json::value& log : destination_.read("log/logs", "logs"))
      group_edits_.emplace(GetText(log, "resource_id"), "log " + GetText(log, "id"));
  }

  void ConvertCollection(const Kind& kind) {
    const std::string plural = kind.singular + "s";
    const std::string path = kind.path.empty() ? absl::StrReplaceAll(plural, {{"_", "-"}}) : kind.path;
    const auto is_default_group = [&](const json::value& resource) {
      return kind.singular == "security_group" && GetText(resource, "name") == "default";
    };
    std::map<std::string, const json::value*> default_groups;    // By project.
    std::map<std::string, const json::value*> unmatched_copies;  // By ID.
    for (const json::value& resource : destination_.read(path, plural)) {
      const std::string id = GetText(resource, "id");
      projects_[id] = GetText(resource, "project_id");
      copies_[id] = unmatched_copies[id] = &resource;
      if (IsSet(resource, "router:external")) external_networks_.insert(id);
      if (is_default_group(resource)) default_groups[GetText(resource, "project_id")] = &resource;
    }
    for (const json::value& resource : read_source_(path, plural)) {
      const std::string id = GetText(resource, "id");
      const std::string subject = fmt::format("{} {}", kind.singular, id);
      const bool is_interface = IsRouterInterface(resource);
      unmatched_copies.erase(id);
      if (kind.singular == "network" || kind.singular == "port")
        qos_bindings_.push_back({kind.singular, id, GetText(resource, "qos_policy_id"), is_interface});
      // The operator creates external networks. The ports of Neutron's gateways and DHCP servers have no counterpart.
      if (external_networks_.contains(kind.singular == "subnet" ? GetText(resource, "network_id") : id) ||
          (!is_interface && GetText(resource, "device_owner").starts_with("network:")))
        continue;
      if (kind.singular == "security_group") source_groups_.insert(id);
      if (copies_.contains(id)) {
        CompareCopy(kind, resource, subject);
      } else {
        const auto replaced = default_groups.find(GetText(resource, "project_id"));
        const bool replaces_group = is_default_group(resource) && replaced != default_groups.end();
        if (!TryAddCreate(kind, path, resource, replaces_group ? replaced->second : nullptr)) continue;
      }
      usage_.AddResource(kind.singular, resource);
      if (is_interface) AddInterface(resource, subject);
      if (kind.singular == "router") AddGateway(resource);
      if (kind.singular == "router") routes_[id] = ListMissingItems(resource, "routes", subject);
      if (kind.singular == "floatingip") AddAssociation(resource, subject);
      if (kind.singular == "address_group" && copies_.contains(id)) AddMissingAddresses(resource, subject);
    }
    for (const auto& [id, copy] : unmatched_copies) {
      usage_.AddResource(kind.singular, *copy);
      if (const std::string group_id = GetText(*copy, "security_group_id"); source_groups_.contains(group_id))
        result_.omissions.push_back(fmt::format("security_group {} keeps rule {}: Neutron lacks it", group_id, id));
      if (const std::string router_id = GetText(*copy, "device_id");
          IsRouterInterface(*copy) && routes_.contains(router_id))
        result_.omissions.push_back(fmt::format("router {} keeps interface {}: Neutron lacks it", router_id, id));
    }
  }

  bool TryAddCreate(const Kind& kind, const std::string& path, const json::value& resource,
                    const json::value* replaced_group) {
    const std::string id = GetText(resource, "id");
    const std::string subject = fmt::format("{} {}", kind.singular, id);
    std::string obstacle = FindObstacle(resource);
    if (obstacle.empty()) obstacle = FindBrokenReference(kind, resource);
    if (obstacle.empty() && IsRouterInterface(resource))
      obstacle = FindBrokenReference({.references = {"device_id"}}, resource);
    const std::string replaced_id = replaced_group == nullptr ? "" : GetText(*replaced_group, "id");
    if (obstacle.empty() && replaced_group != nullptr && group_edits_.contains(replaced_id)) {
      obstacle = fmt::format("it would replace the project's group `default` here, which {} refers to",
                             group_edits_.at(replaced_id));
    }
    if (!obstacle.empty()) {
      result_.omissions.push_back(fmt::format("{} is skipped: {}", subject, obstacle));
      return false;
    }
    const std::string project = projects_[id] = GetText(resource, "project_id");
    std::vector<NeutronOperation>& operations = result_.operations[project];
    if (replaced_group != nullptr) {
      operations.push_back({"the removal of the default group " + replaced_id,
                            {{"method", "DELETE"},
                             {"path", "/v2.0/security-groups/" + replaced_id},
                             {"if_match", "revision_number=" + GetText(*replaced_group, "revision_number")}}});
    }
    const bool takes_address = kind.singular == "router" || kind.singular == "floatingip";
    operations.push_back({subject,
                          {{"method", "POST"},
                           {"path", fmt::format("/v2.0/{}?fields=id", path)},
                           {"body", json::object{{kind.singular, ConvertFields(kind, resource, subject)}}}},
                          takes_address ? ImportPhase::kPublicAddresses : ImportPhase::kResources});
    // As in Neutron, a create cannot decline the project's default policy.
    if (kind.singular == "network" && !IsSet(resource, "qos_policy_id") && HasDefaultQosPolicy(project)) {
      operations.push_back({"the empty qos_policy_id of " + subject,
                            MakeUpdate("networks/" + id, "network", {{"qos_policy_id", nullptr}})});
    }
    // A create takes an empty list for the default pool.
    if (GetField(resource, "allocation_pools") == json::array()) {
      operations.push_back({"the empty allocation_pools of " + subject,
                            MakeUpdate("subnets/" + id, "subnet", {{"allocation_pools", json::array()}})});
    }
    return true;
  }

  bool HasDefaultQosPolicy(const std::string& project) const {
    return std::ranges::any_of(destination_.read("qos/policies", "policies"), [&](const json::value& policy) {
      return IsSet(policy, "is_default") && GetText(policy, "project_id") == project;
    });
  }

  // Null if the destination lacks the resource.
  const json::value& GetCopiedField(const std::string& id, std::string_view field) const {
    static const json::value kNull;
    const auto copy = copies_.find(id);
    return copy == copies_.end() ? kNull : GetField(*copy->second, field);
  }

  void NoteDifference(const std::string& subject, std::string_view field, const json::value& source,
                      const json::value& copy) {
    result_.omissions.push_back(fmt::format("{} loses {} ({}): its copy has {}", subject, field,
                                            json::serialize(source), json::serialize(copy)));
  }

  void CompareCopy(const Kind& kind, const json::value& resource, const std::string& subject) {
    for (const auto& [field, value] : ConvertFields(kind, resource, subject)) {
      // A rule is immutable, and the API normalizes its match. Missing addresses are added.
      const bool is_compared = kind.singular == "security_group_rule"
                                   ? field == "project_id" || field == "security_group_id"
                                   : field != "default_rules" && field != "addresses";
      const json::value& copy = GetCopiedField(GetText(resource, "id"), field);
      if (is_compared && !IsEquivalent(value, copy)) NoteDifference(subject, field, value, copy);
    }
    if (const json::value& host_id = GetCopiedField(GetText(resource, "id"), "binding:host_id");
        !IsSet(resource, "binding:host_id") && !IsEquivalent(nullptr, host_id))
      NoteDifference(subject, "binding:host_id", json::string(), host_id);
  }

  // The import deletes nothing, so an item that only the copy has is an omission.
  json::array ListMissingItems(const json::value& resource, std::string_view field, const std::string& subject) {
    ListDifference difference = CompareLists(GetField(resource, field), GetCopiedField(GetText(resource, "id"), field));
    if (!difference.extra_items.empty()) {
      result_.omissions.push_back(
          fmt::format("{} keeps {} ({}): Neutron lacks them", subject, field, json::serialize(difference.extra_items)));
    }
    return std::move(difference.missing_items);
  }

  void AddMissingAddresses(const json::value& group, const std::string& subject) {
    json::array addresses = ListMissingItems(group, "addresses", subject);
    if (addresses.empty()) return;
    const std::string id = GetText(group, "id");
    result_.operations[projects_.at(id)].push_back(
        {"the addition of addresses to " + subject,
         {{"method", "PUT"},
          {"path", fmt::format("/v2.0/address-groups/{}/add_addresses?fields=id", id)},
          {"body", json::object{{"addresses", std::move(addresses)}}}}});
  }

  void AddInterface(const json::value& port, const std::string& subject) {
    const std::string id = GetText(port, "id");
    const std::string router_id = GetText(port, "device_id");
    const json::value& copied_router_id = GetCopiedField(id, "device_id");
    if (copied_router_id == port.at("device_id")) return;
    if (!IsEquivalent(nullptr, copied_router_id) || !projects_.contains(router_id))
      return NoteDifference(subject, "device_id", port.at("device_id"), copied_router_id);
    AddRouterAction(router_id, "add_router_interface", {{"port_id", id}}, subject + " as an interface");
  }

  // An operation of its own, so that the project keeps the address if the port is skipped.
  void AddAssociation(const json::value& floating_ip, const std::string& subject) {
    const std::string id = GetText(floating_ip, "id");
    json::object fields;
    for (const char* const field : {"port_id", "fixed_ip_address"}) fields[field] = GetField(floating_ip, field);
    if (!GetCopiedField(id, "port_id").is_null()) {
      for (const auto& [field, value] : fields) {
        if (!IsEquivalent(value, GetCopiedField(id, field)))
          NoteDifference(subject, field, value, GetCopiedField(id, field));
      }
    } else if (IsSet(floating_ip, "port_id")) {
      result_.operations[projects_.at(id)].push_back(
          {"the association of " + subject, MakeUpdate("floatingips/" + id, "floatingip", std::move(fields))});
    }
  }

  void AddGateway(const json::value& router) {
    const std::string id = GetText(router, "id");
    const json::value& gateway = GetField(router, "external_gateway_info");
    const json::value& copy = GetCopiedField(id, "external_gateway_info");
    if (IsSet(router, "external_gateway_info") && IsSet(gateway, "qos_policy_id")) {
      result_.omissions.push_back(fmt::format("the gateway of router {} loses qos_policy_id ({}): it is not supported",
                                              id, GetText(gateway, "qos_policy_id")));
    }
    const bool has_snat = gateway.is_object() && GetText(gateway, "enable_snat") != "false";
    json::array addresses;
    for (const json::value& fixed_ip : has_snat ? gateway.at("external_fixed_ips").as_array() : json::array()) {
      if (const std::string address = GetText(fixed_ip, "ip_address"); address.find(':') == std::string::npos)
        addresses.push_back(json::object{{"ip_address", address}});
    }
    const bool has_copied_snat = GetText(copy, "enable_snat") == "true";
    if (copy.is_object() && (GetText(copy, "network_id") != GetText(gateway, "network_id") || has_copied_snat)) {
      if (GetText(copy, "network_id") != GetText(gateway, "network_id") || !has_snat ||
          !CompareLists(addresses, copy.at("external_fixed_ips")).missing_items.empty())
        return NoteDifference("router " + id, "external_gateway_info", gateway, copy);
      return AddFurtherSnatAddresses(router);
    }
    if (!gateway.is_object()) return;
    json::object fields{{"network_id", gateway.at("network_id")}, {"enable_snat", false}};
    const auto add_operation = [&](std::string_view name, ImportPhase phase) {
      result_.operations[projects_.at(id)].push_back(
          {fmt::format("the {} of router {}", name, id),
           MakeUpdate("routers/" + id, "router", {{"external_gateway_info", fields}}), phase});
    };
    if (!copy.is_object()) add_operation("gateway", ImportPhase::kPublicAddresses);
    if (!has_snat) return;
    // A router that exists may have ports, for which it would take further addresses.
    const bool takes_only_own_addresses = !addresses.empty() && !copies_.contains(id);
    if (!addresses.empty()) CompleteSnatAddresses(router, addresses);
    fields["enable_snat"] = true;
    fields["external_fixed_ips"] = std::move(addresses);
    add_operation("SNAT", takes_only_own_addresses ? ImportPhase::kPublicAddresses : ImportPhase::kResources);
  }

  void CompleteSnatAddresses(const json::value& router, json::array& addresses) {
    if (snat_address_chooser_.TryComplete(router, addresses)) return;
    result_.omissions.push_back(
        fmt::format("router {} may take other projects' addresses: it needs over {}; import it without --project",
                    GetText(router, "id"), addresses.size()));
  }

  // For a router whose copy has SNAT already.
  void AddFurtherSnatAddresses(const json::value& router) {
    const std::string id = GetText(router, "id");
    json::object gateway = GetCopiedField(id, "external_gateway_info").as_object();
    json::array& addresses = gateway.at("external_fixed_ips").as_array();
    if (const json::value& added = GetCopiedField(id, "additional_snat_addresses"); added.is_array())
      addresses.insert(addresses.end(), added.get_array().begin(), added.get_array().end());
    const size_t old_count = addresses.size();
    CompleteSnatAddresses(router, addresses);
    if (addresses.size() == old_count) return;
    result_.operations[projects_.at(id)].push_back(
        {"the further SNAT addresses of router " + id,
         MakeUpdate("routers/" + id, "router", {{"external_gateway_info", gateway}}), ImportPhase::kPublicAddresses});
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
    for (const json::value& policy : destination_.read(path, "policies")) {
      projects_[GetText(policy, "id")] = GetText(policy, "project_id");
      copies_[GetText(policy, "id")] = &policy;
      usage_.AddResource("policy", policy);
      for (const json::value& rule : policy.at("rules").as_array()) copies_[GetText(rule, "id")] = &rule;
    }
    for (const json::value& policy : read_source_(path, "policies")) {
      const std::string id = GetText(policy, "id");
      if (projects_.try_emplace(id, GetText(policy, "project_id")).second) usage_.AddResource("policy", policy);
      const std::string subject = "QoS policy " + id;
      std::vector<NeutronOperation>& operations = result_.operations[projects_.at(id)];
      const auto add_create = [&](std::string name, const std::string& target, const Kind& kind,
                                  const json::value& resource) {
        if (copies_.contains(GetText(resource, "id"))) return CompareCopy(kind, resource, name);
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
      if (!copies_.contains(id)) continue;
      for (const json::value& rule : GetCopiedField(id, "rules").as_array()) {
        const auto is_original = [&](const json::value& each) { return each.at("id") == rule.at("id"); };
        if (std::ranges::none_of(policy.at("rules").as_array(), is_original))
          result_.omissions.push_back(fmt::format("{} keeps rule {}: Neutron lacks it", subject, GetText(rule, "id")));
      }
    }
  }

  void ConvertQosBindings() {
    for (const auto& [kind, id, policy_id, is_interface] : qos_bindings_) {
      if (!projects_.contains(id)) continue;
      if (const json::value& copy = GetCopiedField(id, "qos_policy_id"); !copy.is_null()) {
        if (copy.as_string() != policy_id)
          NoteDifference(fmt::format("{} {}", kind, id), "qos_policy_id", json::string(policy_id), copy);
        continue;
      }
      if (policy_id.empty()) continue;
      const auto policy = projects_.find(policy_id);
      if (policy == projects_.end() || is_interface || external_networks_.contains(id)) {
        result_.omissions.push_back(
            fmt::format("{} {} loses qos_policy_id ({}): {}", kind, id, policy_id,
                        policy == projects_.end() ? "that policy is not imported" : "it has no VM to limit"));
        continue;
      }
      result_.operations[projects_.at(id)].push_back(
          {.subject = fmt::format("the QoS policy of {} {}", kind, id),
           .request = MakeUpdate(fmt::format("{}s/{}", kind, id), kind, {{"qos_policy_id", policy_id}}),
           .phase = ImportPhase::kLinks,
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
    } else if (const std::string host_id = GetText(resource, "binding:host_id");
               destination_.host_ids.contains(host_id)) {
      fields["binding:host_id"] = host_id;
    } else if (!host_id.empty()) {
      note_dropped_field("binding:host_id", "that host is not registered");
    }
    return fields;
  }

  static json::object MakeQuotaUpdate(const std::string& project, json::object limits) {
    return {
        {"method", "PUT"}, {"path", "/v2.0/quotas/" + project}, {"body", json::object{{"quota", std::move(limits)}}}};
  }

  // Neutron's come last, because a project may exceed a quota that was lowered.
  void ConvertQuotas() {
    std::map<std::string, const json::value*> quotas;  // By project.
    for (const json::value& quota : destination_.read("quotas", "quotas"))
      quotas[GetText(quota, "project_id")] = &quota;
    for (auto& [project, operations] : result_.operations) {
      json::object limits =
          usage_.RaiseLimits(project, quotas.contains(project) ? *quotas.at(project) : destination_.default_quota);
      if (limits.empty() || operations.empty()) continue;
      operations.insert(operations.begin(),
                        {"the raise of the quota of project " + project, MakeQuotaUpdate(project, std::move(limits)),
                         ImportPhase::kPublicAddresses});
    }
    for (const json::value& quota : read_source_("quotas", "quotas")) {
      json::object limits;
      for (const char* name :
           {"network", "subnet", "router", "floatingip", "port", "security_group", "security_group_rule"}) {
        if (const json::value* limit = quota.as_object().if_contains(name)) limits[name] = *limit;
      }
      const std::string project = GetText(quota, "project_id");
      result_.operations[project].push_back(
          {"the quota of project " + project, MakeQuotaUpdate(project, std::move(limits)), ImportPhase::kQuotas});
    }
  }

  const CollectionReader& read_source_;
  const NeutronDestination& destination_;
  absl::flat_hash_map<std::string, std::string> projects_;  // Of each resource that the destination has or gets, by ID.
  absl::flat_hash_map<std::string, const json::value*> copies_;  // The destination's resources, by ID.
  std::map<std::string, json::array> routes_;                    // The missing ones, for each imported router's ID.
  std::set<std::string> external_networks_;                      // The destination's.
  std::set<std::string> source_groups_;
  std::map<std::string, std::string> group_edits_;  // The first rule or log that a project has added, by group ID.
  std::vector<QosBinding> qos_bindings_;            // The source's.
  SnatAddressChooser snat_address_chooser_;
  ImportedUsage usage_;
  NeutronConversion result_;
};

}  // namespace

NeutronConversion ConvertNeutronResources(const NeutronSource& source, const NeutronDestination& destination) {
  return Converter(source, destination).Convert();
}

}  // namespace epochwall::client
