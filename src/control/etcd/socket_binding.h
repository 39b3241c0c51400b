// Binds gRPC's outgoing sockets to the node's address, so that packet filters can tell nodes apart.
#pragma once

#include <cstdint>

namespace grpc {
class ChannelArguments;
}

namespace epochwall::etcd {

void BindOutgoingSockets(grpc::ChannelArguments& arguments, uint32_t local_address);

}  // namespace epochwall::etcd
