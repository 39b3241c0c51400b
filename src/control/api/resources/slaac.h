// The addresses that guests derive from their MAC addresses, on subnets whose IPv6 mode is slaac or dhcpv6-stateless.
#pragma once

#include "control/api/request/field_reader.h"
#include "control/api/resources/rendering.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

// ipv6_address_mode, or else ipv6_ra_mode. No other router can advertise, so both have the same effect.
proto::SubnetResource::Ipv6Mode GetIpv6Mode(const proto::SubnetResource& subnet);
bool UsesSlaac(const proto::SubnetResource& subnet);
IpAddress GetSlaacAddress(const Resource& subnet, const proto::PortResource& port);

// For a new subnet that has its `cidr`.
void ReadIpv6Modes(const View& view, FieldReader& fields, Resource& subnet);
void RenderIpv6Modes(const proto::SubnetResource& subnet, FieldWriter& fields);

// Returns false if `port` has an address in `subnet` already. Throws a 409 if another port has this one.
bool AddSlaacAddress(const View& view, const Resource& subnet, Resource& port);
// Must follow a change of the port's MAC address.
void RenewSlaacAddresses(const View& view, Resource& port);
// As in Neutron, a network's ports gain and lose these addresses with the subnet.
void AddSlaacAddressesToPorts(Edit& edit, const Resource& subnet);
void RemoveSlaacAddressesFromPorts(Edit& edit, const Resource& subnet);

}  // namespace epochwall::api
