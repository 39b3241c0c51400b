#include "control/etcd/socket_binding.h"

#include <grpcpp/grpcpp.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include "common/files.h"
#include "common/ip_address.h"

namespace epochwall::etcd {
namespace {

TEST(SocketBindingTest, ChannelConnectsFromTheLocalAddress) {
  constexpr uint32_t kLocalAddress = INADDR_LOOPBACK + 8;
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address = Endpoint{INADDR_LOOPBACK, 0}.ToSocketAddress();
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof address;
  ASSERT_EQ(bind(listener.get(), generic_address, length), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  ASSERT_EQ(getsockname(listener.get(), generic_address, &length), 0);

  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  BindOutgoingSockets(arguments, kLocalAddress);
  const auto channel = grpc::CreateCustomChannel("ipv4:" + Endpoint::FromSocketAddress(address).ToString(),
                                                 grpc::InsecureChannelCredentials(), arguments);
  channel->GetState(/*try_to_connect=*/true);

  pollfd request{listener.get(), POLLIN, 0};
  ASSERT_EQ(poll(&request, 1, /*timeout=*/30'000), 1);
  const FileDescriptor connection(accept(listener.get(), generic_address, &length));
  EXPECT_EQ(Endpoint::FromSocketAddress(address).address, kLocalAddress);
}

}  // namespace
}  // namespace epochwall::etcd
