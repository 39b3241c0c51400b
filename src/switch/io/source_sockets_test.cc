#include "switch/io/source_sockets.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "absl/cleanup/cleanup.h"
#include "switch/io/udp_socket.h"

namespace epochwall::vswitch {
namespace {

TEST(SourceSocketsTest, TenantsLeaveDescriptorsForTheSwitch) {
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original), 0);
  const rlimit lowered{128, original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &lowered), 0);
  const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &original); };

  SourceSockets source_sockets(INADDR_LOOPBACK);
  std::vector<std::shared_ptr<const FileDescriptor>> sockets;
  for (uint64_t tenant = 1; tenant <= lowered.rlim_cur; ++tenant)
    sockets.push_back(source_sockets.ShareSocket(TenantId{tenant}, 0));
  EXPECT_TRUE(sockets.front()->is_open());
  EXPECT_NO_THROW(OpenUdpSocket({INADDR_LOOPBACK, 0}));
}

}  // namespace
}  // namespace epochwall::vswitch
