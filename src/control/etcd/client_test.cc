#include "control/etcd/client.h"

#include <gmock/gmock.h>

#include "cli/cluster/certificate_authority.h"
#include "common/atomic_file.h"
#include "common/stream.h"

namespace epochwall::etcd {
namespace {

TEST(ClientTest, ConnectsFromTheLocalAddressAndReplacesASilentConnection) {
  constexpr uint32_t kLocalAddress = INADDR_LOOPBACK + 8;
  EventLoop loop;
  std::vector<FileDescriptor> sockets;
  const Acceptor acceptor(loop, {INADDR_LOOPBACK, 0},
                          [&](FileDescriptor socket) { sockets.push_back(std::move(socket)); });
  Client::Members members;
  members.Add()->set_client_address(acceptor.GetLocalEndpoint().ToString());
  proto::TlsFiles files;
  files.set_ca_file(::testing::TempDir() + "etcd-client-test-" + std::to_string(getpid()));
  WriteFileAtomically(files.ca_file(), cluster::CertificateAuthority::GenerateIdentity("test"));
  Client client(loop, members, files, kLocalAddress);
  std::filesystem::remove(files.ca_file());

  EXPECT_FALSE(client.CallAndWait(0, kStatus, {}, 1h));  // Ends when the handshake times out.
  EXPECT_FALSE(client.CallAndWait(0, kStatus, {}, 10ms));
  ASSERT_TRUE(loop.RunUntil([&] { return sockets.size() == 2; }, 30s));
  sockaddr_in peer{};
  socklen_t size = sizeof peer;
  ASSERT_EQ(getpeername(sockets.back().get(), reinterpret_cast<sockaddr*>(&peer), &size), 0);
  EXPECT_EQ(Endpoint::FromSocketAddress(peer).address, kLocalAddress);
}

}  // namespace
}  // namespace epochwall::etcd
