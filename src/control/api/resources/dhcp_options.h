// A port's `extra_dhcp_opts`. Names and values are spelled as for dnsmasq, which Neutron passes them to.
#pragma once

#include "control/api/request/field_reader.h"
#include "control/api/store/view.h"

namespace epochwall::api {

// As in Neutron, the listed options replace those of the same name, a null value deletes one, and the others stay.
void ReadDhcpOptions(const View& view, FieldReader& fields, proto::PortResource& port);
json::array RenderDhcpOptions(const proto::PortResource& port);

}  // namespace epochwall::api
