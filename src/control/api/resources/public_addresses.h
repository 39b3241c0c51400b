// What floating IPs, SNAT and routed IPv6 share: the allocation of a public address, and the assignments that switches
// get. Each assignment is in the row of the resource that it serves, with a number only while switches have it.
#pragma once

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

// Those of a floating IP, a port or a subnet.
std::vector<proto::Assignment*> ListAssignments(Resource& resource);
// Whether every node knows suspended and draining assignments. Before that, an inactive one loses its number.
bool CanSuspendAssignments(const View& view);
// Suspends or resumes `assignment`, which gets its number when it first becomes active, unless a restore's quarantine
// lasts. Switches end the connections of a withdrawn number, so none returns. Returns whether it has changed.
bool SetAssignmentActive(Edit& edit, uint64_t project, bool is_active, proto::Assignment& assignment);

struct AddressRequest {
  std::optional<std::string> subnet_id;
  std::optional<IpAddress> address;
};

// Takes the fields `subnet_id` and `address_field`.
AddressRequest ReadAddressRequest(const View& view, FieldReader& fields, std::string_view address_field);
// Returns a free IPv4 address of the external `network`, or nothing if no subnet matches `request`. The caller stores
// it.
std::optional<proto::PortResource::FixedIp> FindFreePublicAddress(const View& view, uint64_t project, uint64_t network,
                                                                  const AddressRequest& request);
// For an address of the external `network`.
void ReleasePublicAddress(Edit& edit, uint64_t project, uint64_t network, const std::string& address);

// The project's routers that have a gateway or a released SNAT address, oldest first.
std::vector<Resource> ListGatewayRouters(const View& view, uint64_t project);
// Null unless `router` has a gateway, and an interface on the subnet. The second also needs `enable_snat`.
const proto::RouterResource::Interface* FindSubnetInterface(const Resource& router, std::string_view subnet_id);
const proto::RouterResource::Interface* FindSnatInterface(const Resource& router, std::string_view subnet_id);
bool IsInterfaceUp(const Resource& router, const proto::RouterResource::Interface& interface);

struct ServingRouter {
  Resource* router = nullptr;
  bool is_up = false;
};

// Of the `routers` for which `find_interface` returns one: an enabled one, then the one at the subnet's gateway_ip, to
// which the VMs send, and then the oldest.
ServingRouter SelectServingRouter(
    const View& view, std::vector<Resource>& routers,
    absl::FunctionRef<const proto::RouterResource::Interface*(const Resource&)> find_interface);

}  // namespace epochwall::api
