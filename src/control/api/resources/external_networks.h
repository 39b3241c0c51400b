// The networks whose subnets are the public addresses, and the routers' gateways to them.
#pragma once

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

// Takes `router:external`.
void ReadExternalFlag(Edit& edit, FieldReader& fields, Resource& network);
// Throws a 409 if a router or a floating IP uses `network`.
void RefuseIfExternalUsed(const View& view, const Resource& network);
// A public address has one meaning, so `cidr` must overlap no prefix of an external network or subnet pool but `owner`.
void CheckPublicPrefix(const View& view, uint64_t owner, const IpPrefix& cidr);
// `field` is the request's field that holds `id`.
Resource GetExternalNetwork(const View& view, std::string_view id, std::string_view field);

// Takes `external_gateway_info`.
void ReadGatewayInfo(Edit& edit, FieldReader& fields, Resource& router);
json::value RenderGatewayInfo(const proto::RouterResource& router);

}  // namespace epochwall::api
