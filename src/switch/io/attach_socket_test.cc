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
  // UBSan opens a pipe when it first checks the message's type, so the first round leaves it two descriptors.
  for (const size_t free_count : {kQueueCount + 2, kQueueCount, kQueueCount - 1, size_t{0}}) {
    proto::TunOffer offer;
    offer.set_port(1);
    ASSERT_TRUE(SendAttachMessage(sender, offer, OpenDescriptors(kQueueCount)));
    const rlimit lowered{static_cast<rlim_t>(OpenDescriptors(free_count + 1).back().get()), original.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &lowered), 0);
    const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &original); };
    EXPECT_EQ(ReceiveAttachMessage(receiver, offer),
              free_count >= kQueueCount ? ReceiveResult::kReceived : ReceiveResult::kClosed)
        << "free_count " << free_count;
  }
}

}  // namespace
}  // namespace epochwall::vswitch
