// Stands in for the switches of all peers: it sends and receives their tunnel datagrams, so that only host 0 runs one.
#pragma once

#include "transport.h"

namespace epochwall::load {

// `host` carries the packets of host 0's VMs. `plan.peers` must have one of the two formats that use UDP sockets.
std::unique_ptr<Transport> CreateTunnelPeers(const Plan& plan, size_t shard, std::unique_ptr<Transport> host);

}  // namespace epochwall::load
