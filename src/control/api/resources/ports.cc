#include "control/api/resources/ports.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/mac_address.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/address_claims.h"
#include "control/api/resources/dhcp_options.h"
#include "control/api/resources/fixed_ips.h"
#include "control/api/resources/floating_ips.h"
#include "control/api/resources/link_settings.h"
#include "control/api/resources/logs.h"
#include "control/api/resources/port_bindings.h"
#include "control/api/resources/qos_bindings.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/router_interfaces.h"
#include "control/api/resources/security_groups.h"
#include "control/api/resources/slaac.h"
#include "control/api/resources/snat.h"
#include "control/api/store/instance_ports.h"

namespace epochwall::api {
namespace {

constexpr size_t kMaxAddressPairCount = 64;
constexpr size_t kMaxSecurityGroupCount = 256;

std::string ReadMacAddress(std::string_view field, const json::value& value) {
  std::optional<std::string> address = CanonicalizeMacAddress(std::string(ReadText(field, value)));
  if (!address) ThrowInvalidValue(field, value, "is not a valid MAC address");
  return std::move(*address);
}

void GenerateMacAddress(const View& view, Resource& port) {
  for (uint64_t suffix = port.number();; ++suffix) {
    const std::string mac_address =
        fmt::format("fa:16:3e:{:02x}:{:02x}:{:02x}", suffix >> 16 & 0xFF, suffix >> 8 & 0xFF, suffix & 0xFF);
    if (IsMacAddressTaken(view, port, mac_address)) continue;
    port.mutable_port()->set_mac_address(mac_address);
    return;
  }
}

void SetMacAddress(const View& view, const json::value& value, Resource& port) {
  if (value.is_null()) return GenerateMacAddress(view, port);
  const std::string mac_address = ReadMacAddress("mac_address", value);
  if (mac_address == "00:00:00:00:00:00" || mac_address == "ff:ff:ff:ff:ff:ff" ||
      ParseMacAddress(mac_address) == kSwitchMacAddress) {
    ThrowInvalidValue("mac_address", value, "is reserved");
  }
  if (IsMacAddressTaken(view, port, mac_address)) {
    throw ApiError(409, "MacAddressInUse", fmt::format("mac_address {} is in use on the network.", mac_address));
  }
  port.mutable_port()->set_mac_address(mac_address);
}

void SetSecurityGroups(const View& view, const json::array& ids, Resource& resource) {
  auto& groups = *resource.mutable_port()->mutable_security_groups();
  groups.Clear();
  for (const json::value& value : ids) {
    const std::string_view id = ReadText("security_groups", value);
    if (std::ranges::find(groups, id, &proto::Reference::id) != groups.end()) {
      ThrowInvalidValue("security_groups", value, "is repeated");
    }
    *groups.Add() =
        MakeReference(view.GetReferenced(resource.project().number(), Resource::kSecurityGroup, id, "security_groups"));
  }
}

void SetAddressPairs(const json::array& pairs, proto::PortResource& port) {
  port.clear_allowed_address_pairs();
  port.clear_address_pair_macs();
  std::set<std::pair<IpPrefix, std::string>> distinct_pairs;
  for (const json::value& pair : pairs) {
    FieldReader fields("allowed_address_pairs", pair);
    const json::value& address = fields.TakeRequired("ip_address");
    const json::value* mac_value = fields.TakeUnlessNull("mac_address");
    const std::string mac_address =
        mac_value ? ReadMacAddress("allowed_address_pairs.mac_address", *mac_value) : port.mac_address();
    if (!distinct_pairs.emplace(ReadPrefix("allowed_address_pairs.ip_address", address), mac_address).second) {
      ThrowInvalidValue("allowed_address_pairs.ip_address", address, "is repeated");
    }
    fields.Finish();
    port.add_address_pair_macs(mac_address == port.mac_address() ? "" : mac_address);
    port.add_allowed_address_pairs(std::string(address.get_string()));
  }
}

void CheckPortSecurity(const proto::PortResource& port, bool request_names_groups) {
  if (!port.port_security_disabled()) return;
  if (!port.security_groups().empty()) {
    throw ApiError(
        request_names_groups ? 400 : 409,
        request_names_groups ? "PortSecurityAndIPRequiredForSecurityGroups" : "PortSecurityPortHasSecurityGroup",
        "security_groups must be empty while port_security_enabled is false.");
  }
  if (!port.allowed_address_pairs().empty()) {
    throw ApiError(409, "AddressPairAndPortSecurityRequired",
                   "allowed_address_pairs must be empty while port_security_enabled is false.");
  }
}

void ReadPortFields(Edit& edit, FieldReader& fields, Resource& resource) {
  proto::PortResource& port = *resource.mutable_port();
  ReadBindingFields(edit, fields, port);
  if (const auto is_up = fields.TakeBoolean("admin_state_up")) port.set_admin_state_down(!*is_up);
  if (const auto enabled = fields.TakeBoolean("port_security_enabled")) port.set_port_security_disabled(!*enabled);
  if (const auto device_id = fields.TakeText("device_id")) port.set_device_id(*device_id);
  if (const auto device_owner = fields.TakeText("device_owner")) port.set_device_owner(*device_owner);
  if (const json::value* mac_address = fields.Take("mac_address")) SetMacAddress(edit, *mac_address, resource);
  if (const json::array* requests = fields.TakeArray("fixed_ips", kMaxFixedIpCount)) {
    AssignFixedIps(edit, *requests, resource);
  }
  if (const json::array* ids = fields.TakeNullableArray("security_groups", kMaxSecurityGroupCount)) {
    SetSecurityGroups(edit, *ids, resource);
  }
  if (const json::array* pairs = fields.TakeNullableArray("allowed_address_pairs", kMaxAddressPairCount)) {
    SetAddressPairs(*pairs, port);
  }
  if (fields.Peek("mac_address") != nullptr) RenewSlaacAddresses(edit, resource);
  ReadDhcpOptions(edit, fields, port);
  ReadSnatPortCount(fields, port);
  ReadQosPolicyId(edit, fields, resource);
  PublishPortLink(edit, port);
  RemoveOrphanedClaims(port);
  CheckPortSecurity(port, fields.Peek("security_groups") != nullptr);
}

void UpdatePort(Edit& edit, FieldReader& fields, Resource& resource) {
  ReadPortFields(edit, fields, resource);
  RecordPortUnbinding(edit, resource);
  UpdateRouterOfPort(edit, resource);
  CheckFloatingIpsOfPort(edit, resource);
  const bool requests_blocks = fields.Peek("fixed_ips") != nullptr || fields.Peek("snat_port_count") != nullptr;
  UpdateSnatBlocks(edit, resource, requests_blocks ? OnExhaustion::kRefuse : OnExhaustion::kRetryLater);
  EnsureDefaultSecurityGroup(edit, resource.project());  // As in Neutron, if the operator has deleted it.
}

void CreatePort(Edit& edit, FieldReader& fields, Resource& resource) {
  const Resource network = edit.GetReferenced(resource.project().number(), Resource::kNetwork,
                                              ReadText("network_id", fields.TakeRequired("network_id")), "network_id");
  proto::PortResource& port = *resource.mutable_port();
  if (network.network().is_external()) ThrowInvalidInput("network_id", network.id(), "is external, so it has no ports");
  *port.mutable_network() = MakeReference(network);
  port.set_network_mtu(network.network().mtu());
  port.set_network_admin_state_down(network.network().admin_state_down());
  port.set_port_security_disabled(network.network().port_security_disabled());
  GenerateMacAddress(edit, resource);
  ReadPortFields(edit, fields, resource);
  const bool has_fixed_ips = fields.Peek("fixed_ips") != nullptr;
  if (!has_fixed_ips) AssignDefaultFixedIps(edit, resource);
  if (!has_fixed_ips || port.device_owner() != kInterfaceOwner) AddSlaacAddresses(edit, resource);
  if (fields.Peek("security_groups") == nullptr && !port.port_security_disabled()) {
    const Resource group = EnsureDefaultSecurityGroup(edit, resource.project());
    RefuseIfPartlyDeleted(group);
    *port.add_security_groups() = MakeReference(group);
  }
  UpdateSnatBlocks(edit, resource, OnExhaustion::kRefuse);
}

void PreparePortDelete(Edit& edit, const Resource& port) {
  RefuseInterfaceDelete(port);
  DisassociateFloatingIps(edit, port);
  DeleteLogs(edit, port);
  ReleaseSnatBlocks(edit, port);
  RecordPortDeletion(edit, port);
}

void RenderPortLists(const proto::PortResource& port, FieldWriter& fields) {
  if (fields.IsSelected("fixed_ips")) {
    json::array fixed_ips(fields.GetStorage());
    for (const auto& fixed_ip : port.fixed_ips()) {
      fixed_ips.push_back(
          {{"subnet_id", fixed_ip.subnet().id()}, {"ip_address", IpAddress::Decode(fixed_ip.address())->ToString()}});
    }
    fields.Set("fixed_ips", std::move(fixed_ips));
  }
  json::array groups(fields.GetStorage());
  for (const auto& group : port.security_groups()) groups.emplace_back(group.id());
  fields.Set("security_groups", std::move(groups));
  json::array pairs;
  for (int index = 0; index < port.allowed_address_pairs_size(); ++index) {
    const bool has_own_mac = index < port.address_pair_macs_size() && !port.address_pair_macs(index).empty();
    pairs.push_back(json::object{{"ip_address", port.allowed_address_pairs(index)},
                                 {"mac_address", has_own_mac ? port.address_pair_macs(index) : port.mac_address()}});
  }
  fields.Set("allowed_address_pairs", std::move(pairs));
  fields.Set("address_claims", RenderClaims(port));
  fields.Set("extra_dhcp_opts", RenderDhcpOptions(port));
}

// A port in the history has no status.
void RenderStatus(const Resource& resource, FieldWriter& fields) {
  auto status = resource.port().status();
  if (status == proto::PortResource::NOT_STORED) {
    const RowStore* const store = fields.GetStoreFor("status");
    if (store == nullptr) return;
    const PortStatuses& statuses = store->GetPortStatuses();
    status = statuses.GetStatus(resource);
    if (status == proto::PortResource::BUILD && statuses.GetPhase() == PortStatuses::Phase::kCollecting &&
        !store->IsWrite())
      throw ApiError(kRepeatRequestStatus, "PortStatusUnknown", "The port's host has not reported yet.");
  }
  fields.Set("status", proto::PortResource::Status_Name(status));
}

void RenderPort(const Resource& resource, FieldWriter& fields) {
  const proto::PortResource& port = resource.port();
  fields.Set("network_id", port.network().id());
  fields.Set("mac_address", port.mac_address());
  fields.Set("admin_state_up", !port.admin_state_down());
  RenderStatus(resource, fields);
  fields.Set("device_id", port.device_id());
  fields.Set("device_owner", port.device_owner());
  fields.Set("port_security_enabled", !port.port_security_disabled());
  RenderPortLists(port, fields);
  RenderSnatBlocks(port, fields);
  RenderQosPolicyId(resource, fields);
  RenderBindingFields(resource, fields);
}

}  // namespace

bool IsMacAddressTaken(const View& view, const Resource& port, const std::string& mac_address) {
  const auto is_other_owner = [&](const Resource& other) {
    return other.number() != port.number() && other.port().mac_address() == mac_address;
  };
  return view.GetStore().FindByUniqueKey(port.port().network().number(), mac_address, is_other_owner).has_value();
}

constinit const ResourceType kPortType = {
    .names = GetNames(Resource::kPort),
    .parent_field = "network_id",
    .parent_kind = Resource::kNetwork,
    .create = CreatePort,
    .update = UpdatePort,
    .prepare_delete = PreparePortDelete,
    .render = RenderPort,
};

}  // namespace epochwall::api
