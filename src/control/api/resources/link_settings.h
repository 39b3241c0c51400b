// The part of the policy that only Ethernet ports need: subnets, MAC addresses and DHCP options.
//
// Release 0.3.0 cannot carry it, and a resource must compile from its own row. So a row has a flag, which its first
// write at cluster version 4 sets. A port's first such write also sets those of its network's subnets, and a restore
// sets all.
#pragma once

#include "control/api/store/edit.h"

namespace epochwall::api {

void PublishSubnet(const View& view, proto::SubnetResource& subnet);
void PublishPortLink(Edit& edit, proto::PortResource& port);

// Empty unless the subnet is published.
proto::Subnet CompileSubnet(const Resource& resource);
void CompilePortLink(const Resource& resource, proto::Port& port);

}  // namespace epochwall::api
