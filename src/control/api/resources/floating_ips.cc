#include "control/api/resources/floating_ips.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/resources/external_networks.h"
#include "control/api/resources/quarantine.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/router_interfaces.h"
#include "control/api/resources/subnets.h"
#include "protocol/policy/assignment_number.h"

namespace epochwall::api {
namespace {

using Association = proto::FloatingIpResource::Association;

IpAddress DecodeAddress(const std::string& bytes) { return IpAddress::Decode(bytes).value(); }
std::string FormatAddress(const std::string& bytes) { return bytes.empty() ? "" : DecodeAddress(bytes).ToString(); }

std::vector<Resource> ListFloatingIpsOfPort(const View& view, const Resource& port) {
  std::vector<Resource> floating_ips;
  for (const uint64_t number : view.GetIndex().List(Index::kUniqueKey, port.project().number(), HashText(port.id()))) {
    Resource floating_ip = view.GetStore().GetResource(number);
    if (floating_ip.floating_ip().association().port_id() == port.id()) floating_ips.push_back(std::move(floating_ip));
  }
  return floating_ips;
}

std::optional<IpAddress> FindUnquarantinedAddress(const View& view, const Resource& subnet, uint64_t project) {
  for (const proto::SubnetResource::Pool& pool : subnet.subnet().allocation_pools()) {
    const IpAddress last = DecodeAddress(pool.end());
    for (IpAddress first = DecodeAddress(pool.start()); first <= last;) {
      const auto address = view.GetIndex().FindFreeAddress(subnet.subnet().network().number(), first, last);
      if (!address) break;
      if (!IsQuarantinedFor(view.GetStore(), *address, project)) return address;
      first = OffsetAddress(*address, 1);
    }
  }
  return std::nullopt;
}

void CheckRequestedAddress(const View& view, const Resource& subnet, const IpAddress& address, uint64_t project) {
  if (view.GetIndex().FindAddressOwner(subnet.subnet().network().number(), address) != 0 ||
      subnet.subnet().gateway_ip() == address.Encode()) {
    throw ApiError(409, "IpAddressAlreadyAllocated",
                   fmt::format("floating_ip_address {} is already allocated.", address.ToString()));
  }
  if (IsQuarantinedFor(view.GetStore(), address, project)) {
    throw ApiError(
        409, "IpAddressQuarantined",
        fmt::format("Another project has just released floating_ip_address {}; it is available within about {} s.",
                    address.ToString(), ToSeconds(kQuarantineDuration)));
  }
}

void AllocateAddress(const View& view, FieldReader& fields, Resource& resource) {
  const Resource network = GetExternalNetwork(
      view, ReadText("floating_network_id", fields.TakeRequired("floating_network_id")), "floating_network_id");
  const std::optional<std::string> subnet_id = fields.TakeNonEmptyText("subnet_id");
  std::optional<IpAddress> requested;
  if (const json::value* text = fields.TakeUnlessNull("floating_ip_address")) {
    // A project could otherwise put the whole pool into quarantine.
    view.RequireOperator("choose floating_ip_address");
    requested = ReadAddress("floating_ip_address", *text);
  }
  bool has_subnet = false;
  for (const uint64_t number : view.GetIndex().List(Index::kReference, network.number(), Resource::kSubnet)) {
    const Resource subnet = view.GetStore().GetResource(number);
    if (GetCidr(subnet).address.family != IpFamily::kV4 || subnet.id() != subnet_id.value_or(subnet.id()) ||
        (requested && !IsHostAddress(subnet, *requested)))
      continue;
    has_subnet = true;
    if (requested) CheckRequestedAddress(view, subnet, *requested, resource.project().number());
    const auto address = requested ? requested : FindUnquarantinedAddress(view, subnet, resource.project().number());
    if (!address) continue;
    proto::FloatingIpResource& floating_ip = *resource.mutable_floating_ip();
    *floating_ip.mutable_network() = MakeReference(network);
    *floating_ip.mutable_subnet() = MakeReference(subnet);
    return floating_ip.set_address(address->Encode());
  }
  if (!has_subnet)
    ThrowInvalidInput("floating_network_id", network.id(),
                      "has no IPv4 subnet that matches subnet_id and floating_ip_address");
  throw ApiError(409, "IpAddressGenerationFailure",
                 fmt::format("No more IP addresses available on network {}.", network.id()));
}

const proto::PortResource::FixedIp& SelectFixedIp(const Resource& port, const std::optional<IpAddress>& requested) {
  const proto::PortResource::FixedIp* selected = nullptr;
  for (const auto& fixed_ip : port.port().fixed_ips()) {
    const IpAddress address = DecodeAddress(fixed_ip.address());
    if (address.family != IpFamily::kV4 || address != requested.value_or(address)) continue;
    if (selected != nullptr)
      ThrowInvalidInput("port_id", port.id(), "has several fixed IPv4 addresses; give fixed_ip_address");
    selected = &fixed_ip;
  }
  if (selected == nullptr)
    ThrowInvalidInput("port_id", port.id(),
                      "has no fixed IPv4 address " + (requested ? requested->ToString() : "at all"));
  return *selected;
}

// Null unless `router` has the subnet of the assignment's private address.
const RouterInterface* FindAssignedInterface(const Resource& router, const proto::Assignment& assignment) {
  const RouterInterface* const interface = FindInterface(router.router(), DecodeAddress(assignment.private_address()));
  return interface != nullptr && interface->policy().network() == assignment.network() ? interface : nullptr;
}

bool IsDown(const Resource& router, const RouterInterface& interface) {
  return router.router().admin_state_down() || interface.admin_state_down();
}

// Takes the oldest router that joins the two networks.
void SelectRouter(const View& view, const Resource& resource, Association& association) {
  for (const uint64_t number : view.GetIndex().List(Index::kProject, Resource::kRouter, resource.project().number())) {
    const Resource router = view.GetStore().GetResource(number);
    const RouterInterface* const interface = FindAssignedInterface(router, association.assignment());
    if (interface == nullptr ||
        router.router().external_network().number() != resource.floating_ip().network().number())
      continue;
    *association.mutable_router() = MakeReference(router);
    return association.set_is_suspended(IsDown(router, *interface));
  }
  throw ApiError(404, "ExternalGatewayForFloatingIPNotFound",
                 fmt::format("No router joins external network {} to the subnet of port {}.",
                             resource.floating_ip().network().id(), association.port_id()));
}

void AssociatePort(Edit& edit, const std::string& port_id, const std::optional<IpAddress>& fixed_address,
                   Resource& resource) {
  const Resource port = edit.GetReferenced(resource.project().number(), Resource::kPort, port_id, "port_id");
  if (port.port().has_router()) ThrowInvalidInput("port_id", port_id, "is a router's interface");
  const std::string& address = SelectFixedIp(port, fixed_address).address();
  for (const Resource& other : ListFloatingIpsOfPort(edit, port)) {
    if (other.floating_ip().association().assignment().private_address() != address) continue;
    if (other.number() == resource.number()) return;  // Its connections continue.
    throw ApiError(
        409, "FloatingIPPortAlreadyAssociated",
        fmt::format("Fixed IP {} of port {} already has floating IP {}.", FormatAddress(address), port_id, other.id()));
  }
  Association association;
  association.set_port_id(port_id);
  proto::Assignment& assignment = *association.mutable_assignment();
  assignment.set_number(policy::MakeAssignmentNumber(edit.AllocateNumber()));
  assignment.set_network(port.port().network().number());
  assignment.set_private_address(address);
  assignment.set_public_address(resource.floating_ip().address());
  SelectRouter(edit, resource, association);
  *resource.mutable_floating_ip()->mutable_association() = std::move(association);
}

void UpdateFloatingIp(Edit& edit, FieldReader& fields, Resource& resource) {
  std::optional<IpAddress> fixed_address;
  if (const json::value* text = fields.TakeUnlessNull("fixed_ip_address"))
    fixed_address = ReadAddress("fixed_ip_address", *text);
  const std::optional<std::string> port_id = fields.TakeNullableText("port_id");
  if (fixed_address && port_id.value_or("").empty()) ThrowBadRequest("fixed_ip_address requires port_id");
  // As in Neutron, an empty update also disassociates.
  if (port_id == "" || fields.GetObject().empty()) return resource.mutable_floating_ip()->clear_association();
  if (port_id) AssociatePort(edit, *port_id, fixed_address, resource);
}

void CreateFloatingIp(Edit& edit, FieldReader& fields, Resource& resource) {
  AllocateAddress(edit, fields, resource);
  UpdateFloatingIp(edit, fields, resource);
}

void PrepareFloatingIpDelete(Edit& edit, const Resource& resource) {
  edit.GetStore().GetResource(resource.floating_ip().network().number());  // Locks its addresses.
  StartQuarantine(edit,
                  {DecodeAddress(resource.floating_ip().address()), resource.project().number(), resource.number()});
}

void RenderFloatingIp(const Resource& resource, FieldWriter& fields) {
  const proto::FloatingIpResource& floating_ip = resource.floating_ip();
  const Association& association = floating_ip.association();
  fields.Set("floating_network_id", floating_ip.network().id());
  fields.Set("floating_ip_address", FormatAddress(floating_ip.address()));
  fields.SetTextOrNull("port_id", association.port_id());
  fields.SetTextOrNull("fixed_ip_address", FormatAddress(association.assignment().private_address()));
  fields.SetTextOrNull("router_id", association.router().id());
  fields.Set("status", floating_ip.has_association() && !association.is_suspended() ? "ACTIVE" : "DOWN");
}

}  // namespace

void CheckFloatingIpsOfPort(const View& view, const Resource& port) {
  for (const Resource& floating_ip : ListFloatingIpsOfPort(view, port)) {
    const std::string& address = floating_ip.floating_ip().association().assignment().private_address();
    if (!port.port().has_router() &&
        std::ranges::count(port.port().fixed_ips(), address, &proto::PortResource::FixedIp::address) != 0)
      continue;
    throw ApiError(409, "PortInUse",
                   fmt::format("Fixed IP {} of port {} has floating IP {}; disassociate it first.",
                               FormatAddress(address), port.id(), floating_ip.id()));
  }
}

void DisassociateFloatingIps(Edit& edit, const Resource& port) {
  for (Resource& floating_ip : ListFloatingIpsOfPort(edit, port)) {
    floating_ip.mutable_floating_ip()->clear_association();
    edit.Put(floating_ip);
  }
}

void UpdateFloatingIpsOfRouter(Edit& edit, const Resource& router) {
  for (const uint64_t number : edit.GetIndex().List(Index::kReference, router.number(), Resource::kFloatingIp)) {
    Resource resource = edit.GetStore().GetResource(number);
    Association& association = *resource.mutable_floating_ip()->mutable_association();
    const RouterInterface* const interface = FindAssignedInterface(router, association.assignment());
    const bool has_gateway = router.router().external_network().number() == resource.floating_ip().network().number();
    if (interface == nullptr || !has_gateway) {
      throw ApiError(409, has_gateway ? "RouterInterfaceInUseByFloatingIP" : "RouterExternalGatewayInUseByFloatingIp",
                     fmt::format("Floating IP {} uses the {} of router {}; disassociate it first.", resource.id(),
                                 has_gateway ? "interface" : "gateway", router.id()));
    }
    if (association.is_suspended() == IsDown(router, *interface)) continue;
    association.set_is_suspended(!association.is_suspended());
    // Switches have ended the connections of the deleted assignment, and must never see its number again.
    if (!association.is_suspended())
      association.mutable_assignment()->set_number(policy::MakeAssignmentNumber(edit.AllocateNumber()));
    edit.Put(resource);
  }
}

constinit const ResourceType kFloatingIpType = {
    .names = GetNames(Resource::kFloatingIp),
    .create = CreateFloatingIp,
    .update = UpdateFloatingIp,
    .prepare_delete = PrepareFloatingIpDelete,
    .render = RenderFloatingIp,
};

}  // namespace epochwall::api
