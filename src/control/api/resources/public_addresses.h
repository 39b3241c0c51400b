// What floating IPs, SNAT and routed IPv6 share: the allocation of a public address, and the assignments that switches
// get. Each assignment is in the row of the resource that it serves, with a number only while switches have it.
#pragma once

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

// Those of a floating IP, a port or a subnet.
std::vector<proto::Assignment*> ListAssignments(Resource& resource);
// Gives `assignment` a number, or takes it away. Switches end the connections of a withdrawn assignment, so no number
// returns. It stays withdrawn during the quarantine after a restore. Returns whether it has changed.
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

// Call this before storing a changed `router`, which it may change further. It updates the floating IPs, ports and
// subnets that the router serves, or throws a 409 if a floating IP would lose its router.
void UpdateAssignmentsOfRouter(Edit& edit, const Resource& old_router, Resource& router);
// Ends a project's quarantine after a restore.
void ResumeAssignments(Edit& edit, uint64_t project);

// The project's routers that have a gateway, oldest first.
std::vector<Resource> ListGatewayRouters(const View& view, uint64_t project);
// Null unless `router` has an interface on the subnet.
const proto::RouterResource::Interface* FindSubnetInterface(const Resource& router, std::string_view subnet_id);
bool IsInterfaceUp(const Resource& router, const proto::RouterResource::Interface& interface);

}  // namespace epochwall::api
