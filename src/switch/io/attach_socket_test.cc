#include "switch/io/attach_socket.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>

#include "absl/cleanup/cleanup.h"

namespace epochwall::vswitch {
namespace {

std::vector<FileDescriptor> OpenDescriptors(size_t count) {
  std::vector<FileDescriptor> descriptors;
  while (descriptors.size() < count) descriptors.emplace_back(open("/dev/null", O_RDONLY | O_CLOEXEC));
  return descriptors;
}

TEST(AttachSocketTest, OfferIsReceivedOnlyWithAllOfItsDescriptors) {
  constexpr size_t kQueueCount = 2;
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original), 0);
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()), 0);
  const FileDescriptor sender(sockets[0]);
  const FileDescriptor receiver(sockets[1]);
  for (size_t free_count = 0; free_count <= kQueueCount; ++free_count) {
    proto::TunOffer offer;
    offer.set_port(1);
    ASSERT_TRUE(SendAttachMessage(sender, offer, OpenDescriptors(kQueueCount)));
    const rlimit lowered{static_cast<rlim_t>(OpenDescriptors(free_count + 1).back().get()), original.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &lowered), 0);
    const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &original); };
    EXPECT_EQ(ReceiveAttachMessage(receiver, offer),
              free_count == kQueueCount ? ReceiveResult::kReceived : ReceiveResult::kClosed)
        << "free_count " << free_count;
  }
}

}  // namespace
}  // namespace epochwall::vswitch
