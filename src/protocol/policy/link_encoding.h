// The wire encoding of subnets, and of a port's Ethernet settings.
#pragma once

#include "proto/policy.pb.h"
#include "protocol/policy/link_table.h"

namespace epochwall::policy {

// Both throw InvalidDelta. `port` has its addresses already.
std::shared_ptr<const Subnet> DecodeSubnet(const proto::Subnet& message);
void DecodePortLink(const proto::Port& message, Port& port);

void EncodeSubnet(const Subnet& subnet, proto::Subnet& message);
void EncodePortLink(const Port& port, proto::Port& message);

}  // namespace epochwall::policy
