#include "control/api/resources/floating_ips.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/resources/external_networks.h"
#include "control/api/resources/public_addresses.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/router_interfaces.h"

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

void AllocateAddress(const View& view, FieldReader& fields, Resource& resource) {
  const Resource network = GetExternalNetwork(
      view, ReadText("floating_network_id", fields.TakeRequired("floating_network_id")), "floating_network_id");
  const auto address = FindFreePublicAddress(view, resource.project().number(), network.number(),
                                             ReadAddressRequest(view, fields, "floating_ip_address"));
  if (!address)
    ThrowInvalidInput("floating_network_id", network.id(),
                      "has no IPv4 subnet that matches subnet_id and floating_ip_address");
  proto::FloatingIpResource& floating_ip = *resource.mutable_floating_ip();
  *floating_ip.mutable_network() = MakeReference(network);
  *floating_ip.mutable_subnet() = address->subnet();
  floating_ip.set_address(address->address());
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

// The number that the association had when the edit began, or 0. Switches have seen nothing in between.
uint64_t FindInitialNumber(const Edit& edit, const Resource& resource) {
  if (resource.epoch() != edit.GetEpoch()) return 0;
  const auto found =
      std::ranges::find(edit.GetUndoLog(), MakeKey(RowType::kResource, resource.number()), &UndoEntry::key);
  if (found == edit.GetUndoLog().end() || !found->value) return 0;
  const Association initial = ParseRow<Resource>(*found->value).floating_ip().association();
  const Association& current = resource.floating_ip().association();
  const bool is_same = initial.port_id() == current.port_id() &&
                       initial.assignment().private_address() == current.assignment().private_address();
  return is_same ? initial.assignment().number() : 0;
}

}  // namespace

bool UpdateFloatingIpRouter(Edit& edit, std::vector<Resource>& routers, Resource& resource) {
  if (!resource.floating_ip().has_association()) return false;
  const proto::Reference& network = resource.floating_ip().network();
  Association& association = *resource.mutable_floating_ip()->mutable_association();
  const auto [router, is_up] = SelectServingRouter(edit, routers, [&](const Resource& each) {
    return each.router().external_network().number() == network.number()
               ? FindAssignedInterface(each, association.assignment())
               : nullptr;
  });
  if (router == nullptr) {
    throw ApiError(404, "ExternalGatewayForFloatingIPNotFound",
                   fmt::format("No router joins external network {} to the subnet of port {}.", network.id(),
                               association.port_id()));
  }
  const bool has_moved = association.router().number() != router->number();
  *association.mutable_router() = MakeReference(*router);
  return SetAssignmentActive(edit, resource.project().number(), is_up, *association.mutable_assignment()) || has_moved;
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
  Association& association = *resource.mutable_floating_ip()->mutable_association() = {};
  association.set_port_id(port_id);
  proto::Assignment& assignment = *association.mutable_assignment();
  assignment.set_network(port.port().network().number());
  assignment.set_private_address(address);
  assignment.set_public_address(resource.floating_ip().address());
  assignment.set_number(FindInitialNumber(edit, resource));
  std::vector<Resource> routers = ListGatewayRouters(edit, resource.project().number());
  UpdateFloatingIpRouter(edit, routers, resource);
}

namespace {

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
  ReleasePublicAddress(edit, resource.project().number(), resource.floating_ip().network().number(),
                       resource.floating_ip().address());
}

void RenderFloatingIp(const Resource& resource, FieldWriter& fields) {
  const proto::FloatingIpResource& floating_ip = resource.floating_ip();
  const Association& association = floating_ip.association();
  fields.Set("floating_network_id", floating_ip.network().id());
  fields.Set("floating_ip_address", FormatAddress(floating_ip.address()));
  fields.SetTextOrNull("port_id", association.port_id());
  fields.SetTextOrNull("fixed_ip_address", FormatAddress(association.assignment().private_address()));
  fields.SetTextOrNull("router_id", association.router().id());
  const proto::Assignment& assignment = association.assignment();
  fields.Set("status", assignment.number() != 0 && !assignment.is_suspended() ? "ACTIVE" : "DOWN");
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

void CheckFloatingIpsOfRouter(const View& view, const Resource& router) {
  for (const uint64_t number : view.GetIndex().List(Index::kReference, router.number(), Resource::kFloatingIp)) {
    const Resource resource = view.GetStore().GetResource(number);
    const bool has_gateway = router.router().external_network().number() == resource.floating_ip().network().number();
    if (has_gateway && FindAssignedInterface(router, resource.floating_ip().association().assignment()) != nullptr)
      continue;
    throw ApiError(409, has_gateway ? "RouterInterfaceInUseByFloatingIP" : "RouterExternalGatewayInUseByFloatingIp",
                   fmt::format("Floating IP {} uses the {} of router {}; disassociate it first.", resource.id(),
                               has_gateway ? "interface" : "gateway", router.id()));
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
