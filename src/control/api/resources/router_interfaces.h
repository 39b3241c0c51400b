// The ports that attach a router to subnets. Such a port only reserves addresses: it is never bound, and the router has
// a copy of what switches need of it.
#pragma once

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

inline constexpr char kInterfaceOwner[] = "network:router_interface";

using RouterInterface = proto::RouterResource::Interface;

// The one whose subnet contains `address`, or null.
const RouterInterface* FindInterface(const proto::RouterResource& router, const IpAddress& address);
// Past, present or prepared. Such a port cannot be an interface.
bool HasBinding(const proto::PortResource& port);
// Whether `address` is in an attached subnet, and is not the router's own.
bool IsValidNextHop(const proto::RouterResource& router, const IpAddress& address);
// Gives `router` the interfaces of the ports that name it. Does not store it.
void RebuildInterfaces(const View& view, Resource& router);

proto::OperationResult AddRouterInterface(Edit& edit, const json::value& body, Resource& router);
proto::OperationResult RemoveRouterInterface(Edit& edit, const json::value& body, Resource& router);

// These two do nothing unless `port` is an interface.
void UpdateRouterOfPort(Edit& edit, const Resource& port);
void RefuseInterfaceDelete(const Resource& port);
// Throws a 409 if a router has the gateway_ip of `subnet`.
void RefuseIfGatewayUsed(const View& view, const Resource& subnet);

}  // namespace epochwall::api
