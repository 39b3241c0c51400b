#include "control/api/resources/public_addresses.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/resources/quarantine.h"
#include "control/api/resources/quotas.h"
#include "control/api/resources/router_interfaces.h"
#include "control/api/resources/subnets.h"
#include "control/api/store/cluster_version_row.h"
#include "protocol/policy/assignment_number.h"

namespace epochwall::api {
namespace {

std::optional<IpAddress> FindAddressInPools(const View& view, const Resource& subnet, uint64_t project) {
  for (const proto::SubnetResource::Pool& pool : subnet.subnet().allocation_pools()) {
    const std::optional<IpAddress> address =
        FindUnquarantinedAddress(view, subnet.subnet().network().number(), IpAddress::Decode(pool.start()).value(),
                                 IpAddress::Decode(pool.end()).value(), project);
    if (address) return address;
  }
  return std::nullopt;
}

void CheckRequestedAddress(const View& view, const Resource& subnet, const IpAddress& address, uint64_t project) {
  LockAddress(view.GetStore(), address);
  if (view.GetIndex().FindAddressOwner(subnet.subnet().network().number(), address) != 0 ||
      subnet.subnet().gateway_ip() == address.Encode()) {
    throw ApiError(409, "IpAddressAlreadyAllocated",
                   fmt::format("Address {} is already allocated.", address.ToString()));
  }
  RefuseIfQuarantined(view.GetStore(), address, project, address.ToString());
}

// A project could otherwise put one subnet after another into quarantine.
void CheckChoiceOfSubnet(const View& view, const IpAddress& address, uint64_t project) {
  if (view.GetCaller().IsOperator()) return;
  const std::shared_ptr<const Resource> settings = view.GetStore().GetProject(project);
  const int64_t floating_ip_quota = GetQuota(*settings, GetNames(Resource::kFloatingIp).singular);
  const int64_t address_quota = GetQuota(*settings, kPublicAddressQuota);
  if (floating_ip_quota != kUnlimited && address_quota != kUnlimited)
    RefuseIfTooManyQuarantined(view.GetStore(), address, project, floating_ip_quota + address_quota);
}

bool MatchesSubnet(const AddressRequest& request, const Resource& subnet) {
  return GetCidr(subnet).address.family == IpFamily::kV4 && subnet.id() == request.subnet_id.value_or(subnet.id()) &&
         (!request.address || IsHostAddress(subnet, *request.address));
}

std::optional<proto::PortResource::FixedIp> FindAddressInSubnet(const View& view, uint64_t project,
                                                                const Resource& subnet, const AddressRequest& request) {
  RefuseAllocationAfterRestore(view.GetStore());
  if (request.address) CheckRequestedAddress(view, subnet, *request.address, project);
  const auto address = request.address ? request.address : FindAddressInPools(view, subnet, project);
  if (!address) return std::nullopt;
  if (request.subnet_id) CheckChoiceOfSubnet(view, *address, project);
  LockPool(view.GetStore(), subnet.number(), /*is_exclusive=*/false);
  proto::PortResource::FixedIp result;
  *result.mutable_subnet() = MakeReference(subnet);
  result.set_address(address->Encode());
  return result;
}

bool IsAtGatewayIp(const View& view, const RouterInterface& interface) {
  return view.Get(Resource::kSubnet, interface.subnet_id()).subnet().gateway_ip() == interface.policy().address();
}

}  // namespace

std::vector<proto::Assignment*> ListAssignments(Resource& resource) {
  std::vector<proto::Assignment*> assignments;
  if (resource.floating_ip().has_association())
    assignments.push_back(resource.mutable_floating_ip()->mutable_association()->mutable_assignment());
  if (resource.subnet().has_assignment()) assignments.push_back(resource.mutable_subnet()->mutable_assignment());
  for (int index = 0; index < resource.port().snat_blocks_size(); ++index)
    assignments.push_back(resource.mutable_port()->mutable_snat_blocks(index)->mutable_assignment());
  return assignments;
}

bool CanSuspendAssignments(const View& view) { return ReadClusterVersion(view.GetStore()) >= policy::kClusterVersion; }

bool SetAssignmentActive(Edit& edit, uint64_t project, bool is_active, proto::Assignment& assignment) {
  if (assignment.number() == 0) {
    if (!is_active || IsInRestoreQuarantine(edit.GetStore(), project)) return false;
    assignment.set_number(policy::MakeAssignmentNumber(edit.AllocateNumber()));
  } else if (is_active != assignment.is_suspended()) {
    return false;
  }
  if (is_active || CanSuspendAssignments(edit)) {
    assignment.set_is_suspended(!is_active);
  } else {
    assignment.clear_number();
  }
  return true;
}

AddressRequest ReadAddressRequest(const View& view, FieldReader& fields, std::string_view address_field) {
  AddressRequest request{.subnet_id = fields.TakeNonEmptyText("subnet_id")};
  if (const std::optional<std::string> text = fields.TakeNonEmptyText(address_field)) {
    // A project could otherwise put the whole pool into quarantine.
    view.RequireOperator(fmt::format("choose {}", address_field));
    request.address = ReadAddress(address_field, json::string(*text));
  }
  return request;
}

std::optional<proto::PortResource::FixedIp> FindFreePublicAddress(const View& view, uint64_t project, uint64_t network,
                                                                  const AddressRequest& request) {
  const std::string network_id = view.GetStore().GetResource(network).id();  // Locks its subnets.
  for (const bool awaits_other_writes : {false, true}) {
    bool has_subnet = false;
    for (const uint64_t number : view.GetIndex().List(Index::kReference, network, Resource::kSubnet)) {
      const Resource subnet = view.GetStore().GetResource(number);
      if (!MatchesSubnet(request, subnet)) continue;
      has_subnet = true;
      if (awaits_other_writes) LockPool(view.GetStore(), number, /*is_exclusive=*/true);
      if (auto fixed_ip = FindAddressInSubnet(view, project, subnet, request)) return fixed_ip;
    }
    if (!has_subnet) return std::nullopt;
  }
  throw ApiError(409, "IpAddressGenerationFailure",
                 fmt::format("No more IP addresses available on network {}.", network_id));
}

void ReleasePublicAddress(Edit& edit, uint64_t project, uint64_t network, const std::string& address) {
  edit.GetStore().GetResource(network);  // Shares kAddressPoolLock.
  StartQuarantine(edit, IpAddress::Decode(address).value(), project);
}

std::vector<Resource> ListGatewayRouters(const View& view, uint64_t project) {
  std::vector<Resource> routers;
  for (const uint64_t number : view.GetIndex().List(Index::kReference, project, Resource::kRouter))
    routers.push_back(view.GetStore().GetResource(number));
  return routers;
}

const RouterInterface* FindSubnetInterface(const Resource& router, std::string_view subnet_id) {
  const auto& interfaces = router.router().interfaces();
  const auto found = std::ranges::find(interfaces, subnet_id, &RouterInterface::subnet_id);
  return found != interfaces.end() && router.router().has_external_network() ? &*found : nullptr;
}

const RouterInterface* FindSnatInterface(const Resource& router, std::string_view subnet_id) {
  return router.router().enable_snat() ? FindSubnetInterface(router, subnet_id) : nullptr;
}

bool IsInterfaceUp(const Resource& router, const RouterInterface& interface) {
  return !router.router().admin_state_down() && !interface.admin_state_down();
}

ServingRouter SelectServingRouter(const View& view, std::vector<Resource>& routers,
                                  absl::FunctionRef<const RouterInterface*(const Resource&)> find_interface) {
  ServingRouter selected;
  for (Resource& router : routers) {
    const RouterInterface* const interface = find_interface(router);
    if (interface == nullptr) continue;
    const bool is_up = IsInterfaceUp(router, *interface);
    // Only one port has the gateway_ip.
    if (selected.router == nullptr || (is_up == selected.is_up ? IsAtGatewayIp(view, *interface) : is_up))
      selected = {&router, is_up};
  }
  return selected;
}

}  // namespace epochwall::api
