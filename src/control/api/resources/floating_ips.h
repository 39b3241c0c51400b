// /v2.0/floatingips. An associated one compiles to an assignment from its own row, so the writes of its port and its
// router must call the functions below.
#pragma once

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

extern const ResourceType kFloatingIpType;

// Changes `resource`, a floating IP, without storing it.
void AssociatePort(Edit& edit, const std::string& port_id, const std::optional<IpAddress>& fixed_address,
                   Resource& resource);
// Throws a 409 if `port` has lost a fixed IP that has a floating IP.
void CheckFloatingIpsOfPort(const View& view, const Resource& port);
void DisassociateFloatingIps(Edit& edit, const Resource& port);
// Throws a 409 if `router` has lost an interface or a gateway that a floating IP uses.
void CheckFloatingIpsOfRouter(const View& view, const Resource& router);
// Selects the router of `resource`, a floating IP, and suspends or resumes it. `routers` are those of
// ListGatewayRouters, and the result is whether `resource` has changed.
bool UpdateFloatingIpRouter(Edit& edit, std::vector<Resource>& routers, Resource& resource);

}  // namespace epochwall::api
