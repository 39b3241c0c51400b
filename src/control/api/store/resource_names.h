// What each kind of resource is called in paths, bodies and errors.
#pragma once

#include <array>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

#include "proto/catalog.pb.h"

namespace epochwall::api {

struct ResourceNames {
  proto::Resource::KindCase kind;
  std::string_view class_name;  // In error types, such as "SecurityGroup" in "SecurityGroupNotFound".
  std::string_view singular;    // In bodies and quotas.
  std::string_view plural;
  std::string_view path;  // Under /v2.0. Empty for the resources of /v1.
};

inline constexpr std::array<ResourceNames, 13> kResourceNames = {{
    {proto::Resource::kProjectSettings, "Project", "project", "projects"},
    {proto::Resource::kHost, "Host", "host", "hosts"},
    {proto::Resource::kNetwork, "Network", "network", "networks", "networks"},
    {proto::Resource::kSubnet, "Subnet", "subnet", "subnets", "subnets"},
    {proto::Resource::kPort, "Port", "port", "ports", "ports"},
    {proto::Resource::kSecurityGroup, "SecurityGroup", "security_group", "security_groups", "security-groups"},
    {proto::Resource::kRule, "SecurityGroupRule", "security_group_rule", "security_group_rules",
     "security-group-rules"},
    {proto::Resource::kAddressGroup, "AddressGroup", "address_group", "address_groups", "address-groups"},
    {proto::Resource::kRouter, "Router", "router", "routers", "routers"},
    {proto::Resource::kFloatingIp, "FloatingIP", "floatingip", "floatingips", "floatingips"},
    {proto::Resource::kSubnetPool, "SubnetPool", "subnetpool", "subnetpools", "subnetpools"},
    {proto::Resource::kQosPolicy, "QosPolicy", "policy", "policies", "qos/policies"},
    {proto::Resource::kLog, "LogResource", "log", "logs", "log/logs"},
}};
// The collections under /v2.0.
inline constexpr std::span<const ResourceNames> kNeutronNames = std::span(kResourceNames).subspan(2);

constexpr bool HasName(proto::Resource::KindCase kind) {
  return kind != proto::Resource::kRule && kind != proto::Resource::kFloatingIp;
}

constexpr const ResourceNames& GetNames(proto::Resource::KindCase kind) {
  for (const ResourceNames& names : kResourceNames) {
    if (names.kind == kind) return names;
  }
  throw std::invalid_argument("unknown resource kind " + std::to_string(kind));
}

}  // namespace epochwall::api
