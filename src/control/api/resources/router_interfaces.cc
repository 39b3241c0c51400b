#include "control/api/resources/router_interfaces.h"

#include <fmt/format.h>

#include "absl/strings/escaping.h"
#include "absl/strings/str_replace.h"
#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"
#include "control/api/resources/assignment_updates.h"
#include "control/api/resources/floating_ips.h"
#include "control/api/resources/logs.h"
#include "control/api/resources/ports.h"
#include "control/api/resources/qos_bindings.h"
#include "control/api/resources/resource_writes.h"
#include "control/api/resources/snat.h"
#include "control/api/resources/subnets.h"
#include "control/api/store/resource_ids.h"

namespace epochwall::api {
namespace {

// Each change of a router sends all of them to the tenant's hosts.
constexpr int kMaxInterfaceCount = 256;

IpPrefix GetSubnet(const RouterInterface& interface) { return IpPrefix::Decode(interface.policy().subnet()).value(); }

template <typename Items, typename Predicate>
void EraseItems(Items& items, Predicate is_erased) {
  items.erase(std::remove_if(items.begin(), items.end(), is_erased), items.end());
}

void AppendInterface(const Resource& port, const Resource& subnet, const std::string& address, Resource& router) {
  const IpPrefix cidr = GetCidr(subnet);
  for (const RouterInterface& other : router.router().interfaces()) {
    if (other.subnet_id() == subnet.id()) ThrowBadRequest("Router already has a port on subnet " + subnet.id());
    if (!DoOverlap(cidr, GetSubnet(other))) continue;
    ThrowBadRequest(fmt::format("cidr {} of subnet {} overlaps with cidr {} of subnet {}", cidr.ToString(), subnet.id(),
                                GetSubnet(other).ToString(), other.subnet_id()));
  }
  if (router.router().interfaces_size() >= kMaxInterfaceCount) {
    throw ApiError(409, "OverQuota", fmt::format("A router has at most {} subnets.", kMaxInterfaceCount));
  }
  RouterInterface& interface = *router.mutable_router()->add_interfaces();
  interface.set_port_id(port.id());
  interface.set_subnet_id(subnet.id());
  interface.set_admin_state_down(port.port().admin_state_down());
  proto::Router::Interface& policy = *interface.mutable_policy();
  policy.set_network(port.port().network().number());
  policy.set_subnet(cidr.Encode());
  policy.set_address(address);
  policy.set_mac_address(absl::HexStringToBytes(absl::StrReplaceAll(port.port().mac_address(), {{":", ""}})));
}

void AppendInterfaces(const View& view, const Resource& port, Resource& router) {
  for (const auto& fixed_ip : port.port().fixed_ips()) {
    AppendInterface(port, view.GetStore().GetResource(fixed_ip.subnet().number()), fixed_ip.address(), router);
  }
  auto& interfaces = *router.mutable_router()->mutable_interfaces();
  std::sort(interfaces.pointer_begin(), interfaces.pointer_end(),
            [](const auto* left, const auto* right) { return GetSubnet(*left) < GetSubnet(*right); });
}

// Replaces the interfaces of `port` by one for each of its fixed IPs, and stores `router` if that changes it.
void ReplaceInterfaces(Edit& edit, const Resource& port, Resource& router) {
  const Resource old_router = router;
  auto& interfaces = *router.mutable_router()->mutable_interfaces();
  EraseItems(interfaces, [&](const RouterInterface& interface) { return interface.port_id() == port.id(); });
  AppendInterfaces(edit, port, router);
  for (const proto::Router::Route& route : router.router().routes()) {
    const IpAddress next_hop = IpAddress::Decode(route.next_hop()).value();
    if (IsValidNextHop(router.router(), next_hop)) continue;
    throw ApiError(
        409, "RouterInterfaceInUseByRoute",
        fmt::format("A route of router {} has nexthop {}; remove it first.", router.id(), next_hop.ToString()));
  }
  UpdateAssignmentsOfRouter(edit, old_router, router);
  if (router.router().SerializeAsString() != old_router.router().SerializeAsString()) edit.Put(router);
}

// Returns nothing unless `port` is an interface.
std::optional<Resource> FindRouterOfPort(const View& view, const Resource& port) {
  if (!port.port().has_router()) return std::nullopt;
  return view.GetStore().GetResource(port.port().router().number());
}

uint64_t FindGatewayOwner(const View& view, const Resource& subnet) {
  const auto gateway = IpAddress::Decode(subnet.subnet().gateway_ip());
  return gateway ? view.GetIndex().FindAddressOwner(subnet.subnet().network().number(), *gateway) : 0;
}

Resource CreateGatewayPort(Edit& edit, const Resource& subnet) {
  const auto gateway = IpAddress::Decode(subnet.subnet().gateway_ip());
  if (!gateway || !GetCidr(subnet).Contains(*gateway)) {
    ThrowInvalidInput("subnet_id", subnet.id(), "has no gateway_ip within its cidr");
  }
  if (FindGatewayOwner(edit, subnet) != 0) {
    throw ApiError(409, "IpAddressAlreadyAllocated",
                   fmt::format("gateway_ip {} is already allocated in subnet {}.", gateway->ToString(), subnet.id()));
  }
  const json::value request = {
      {"network_id", subnet.subnet().network().id()},
      {"device_owner", kInterfaceOwner},
      {"fixed_ips", json::array(1, json::object{{"subnet_id", subnet.id()}, {"ip_address", gateway->ToString()}})},
      {"port_security_enabled", false}};
  FieldReader fields("port", request);
  return CreateResource(edit, kPortType, fields);
}

Resource GetUnusedPort(const View& view, const Resource& router, const std::string& id) {
  Resource port = view.GetReferenced(router.project().number(), Resource::kPort, id, "port_id");
  // A port that has had a host still owns its addresses on the switches.
  if (!port.port().device_id().empty() || HasBinding(port.port())) {
    throw ApiError(409, "PortInUse", fmt::format("Port {} has a device_id, or has been bound to a host.", port.id()));
  }
  if (port.port().fixed_ips().empty()) ThrowInvalidInput("port_id", id, "has no fixed IP");
  return port;
}

struct InterfaceRequest {
  explicit InterfaceRequest(const json::value& body) {
    FieldReader fields("the request body", body);
    subnet_id = fields.TakeNonEmptyText("subnet_id");
    port_id = fields.TakeNonEmptyText("port_id");
    fields.Finish();
    if (!subnet_id && !port_id) ThrowBadRequest("subnet_id or port_id is required");
    for (const auto& [field, id] : {std::pair("subnet_id", subnet_id), {"port_id", port_id}}) {
      if (id && !IsUuid(*id)) ThrowInvalidInput(field, *id, "is not a valid UUID");
    }
  }
  bool MatchesInterface(const RouterInterface& interface) const {
    return (!subnet_id || interface.subnet_id() == subnet_id) && (!port_id || interface.port_id() == port_id);
  }
  const RouterInterface* FindMatch(const Resource& router) const {
    for (const RouterInterface& interface : router.router().interfaces()) {
      if (MatchesInterface(interface)) return &interface;
    }
    return nullptr;
  }

  std::optional<std::string> subnet_id;
  std::optional<std::string> port_id;
};

proto::OperationResult RenderInterfaces(const InterfaceRequest& request, const Resource& router, const Resource& port) {
  json::array subnet_ids;
  for (const RouterInterface& interface : router.router().interfaces()) {
    if (request.MatchesInterface(interface)) subnet_ids.emplace_back(interface.subnet_id());
  }
  return MakeResult(200, json::object{{"id", router.id()},
                                      {"project_id", router.project().id()},
                                      {"tenant_id", router.project().id()},
                                      {"port_id", port.id()},
                                      {"network_id", port.port().network().id()},
                                      {"subnet_id", subnet_ids.at(0)},
                                      {"subnet_ids", subnet_ids}});
}

}  // namespace

const RouterInterface* FindInterface(const proto::RouterResource& router, const IpAddress& address) {
  const auto& interfaces = router.interfaces();
  const auto next = std::partition_point(interfaces.begin(), interfaces.end(),
                                         [&](const auto& each) { return GetSubnet(each).address <= address; });
  return next != interfaces.begin() && GetSubnet(*std::prev(next)).Contains(address) ? &*std::prev(next) : nullptr;
}

bool HasBinding(const proto::PortResource& port) {
  return port.has_host() || !port.previous_hosts().empty() || port.has_inactive_host() || port.has_migrating_to();
}

bool IsValidNextHop(const proto::RouterResource& router, const IpAddress& address) {
  const RouterInterface* const interface = FindInterface(router, address);
  return interface != nullptr && interface->policy().address() != address.Encode();
}

void RebuildInterfaces(const View& view, Resource& router) {
  router.mutable_router()->clear_interfaces();
  for (const uint64_t number : view.GetIndex().List(Index::kReference, router.number(), Resource::kPort))
    AppendInterfaces(view, view.GetStore().GetResource(number), router);
}

proto::OperationResult AddRouterInterface(Edit& edit, const json::value& body, Resource& router) {
  const InterfaceRequest request(body);
  if (request.subnet_id && request.port_id) ThrowBadRequest("subnet_id and port_id exclude each other");
  if (request.subnet_id && request.FindMatch(router) != nullptr) {
    ThrowBadRequest("Router already has a port on subnet " + *request.subnet_id);
  }
  Resource port = request.port_id
                      ? GetUnusedPort(edit, router, *request.port_id)
                      : CreateGatewayPort(edit, edit.GetReferenced(router.project().number(), Resource::kSubnet,
                                                                   request.subnet_id.value(), "subnet_id"));
  *port.mutable_port()->mutable_router() = MakeReference(router);
  port.mutable_port()->set_device_id(router.id());
  port.mutable_port()->set_device_owner(kInterfaceOwner);
  RefuseQosPolicy(port);
  DeleteLogs(edit, port);
  CheckFloatingIpsOfPort(edit, port);
  edit.Put(port);
  UpdateSnatBlocks(edit, port, OnExhaustion::kRefuse);
  router = edit.GetStore().GetResource(router.number());  // It may have lost an address with the port's blocks.
  ReplaceInterfaces(edit, port, router);
  return RenderInterfaces(request, router, port);
}

proto::OperationResult RemoveRouterInterface(Edit& edit, const json::value& body, Resource& router) {
  const InterfaceRequest request(body);
  const RouterInterface* const interface = request.FindMatch(router);
  if (interface == nullptr) {
    throw ApiError(404, request.port_id ? "RouterInterfaceNotFound" : "RouterInterfaceNotFoundForSubnet",
                   fmt::format("Router {} has no interface with {}.", router.id(), Quote(json::serialize(body))));
  }
  Resource port = edit.Get(Resource::kPort, interface->port_id());
  proto::OperationResult result = RenderInterfaces(request, router, port);
  EraseItems(*port.mutable_port()->mutable_fixed_ips(),
             [&](const auto& fixed_ip) { return request.port_id || fixed_ip.subnet().id() == request.subnet_id; });
  port.port().fixed_ips().empty() ? edit.Delete(port.number()) : edit.Put(port);
  ReplaceInterfaces(edit, port, router);
  return result;
}

void UpdateRouterOfPort(Edit& edit, const Resource& port) {
  std::optional<Resource> router = FindRouterOfPort(edit, port);
  if (!router) return;
  const proto::PortResource& fields = port.port();
  if (HasBinding(fields) || fields.device_id() != router->id() || fields.device_owner() != kInterfaceOwner ||
      fields.fixed_ips().empty()) {
    throw ApiError(409, "ServicePortInUse",
                   fmt::format("Port {} is an interface of router {}, so it keeps its device_id, device_owner and a "
                               "fixed IP, and has no binding:host_id.",
                               port.id(), router->id()));
  }
  ReplaceInterfaces(edit, port, *router);
}

void RefuseInterfaceDelete(const Resource& port) {
  if (!port.port().has_router()) return;
  throw ApiError(409, "ServicePortInUse",
                 fmt::format("Port {} is an interface of router {}; use remove_router_interface.", port.id(),
                             port.port().router().id()));
}

void RefuseIfGatewayUsed(const View& view, const Resource& subnet) {
  const uint64_t owner = FindGatewayOwner(view, subnet);
  if (owner == 0) return;
  if (const std::optional<Resource> router = FindRouterOfPort(view, view.GetStore().GetResource(owner))) {
    throw ApiError(409, "GatewayIpInUse",
                   fmt::format("The gateway_ip of subnet {} is in use by router {}.", subnet.id(), router->id()));
  }
}

}  // namespace epochwall::api
