#include "switch/io/tun_ports.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include "switch/packet/builder.h"

namespace epochwall::vswitch {
namespace {

TEST(TunPortsTest, BurstOfTinySegmentsArrivesInOrderOverSeveralTurns) {
  constexpr size_t kSegmentCount = 8000;
  constexpr size_t kSequenceOffset = packet::kVmLinkHeaderSize + packet::kIpv4HeaderSize + 4;
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, descriptors.data()), 0);
  const FileDescriptor vm(descriptors[0]);
  EventLoop loop;
  TunPorts ports(loop, {.on_attach = [](PortId) {}});
  ports.Attach(PortId{1}, FileDescriptor(descriptors[1]));

  OffloadHeader header{OffloadHeader::kNeedsChecksum, OffloadHeader::kGsoTcpV4, 40, 8, 20, 16};
  packet::Bytes burst =
      packet::PacketBuilder(*IpAddress::Parse("10.0.0.1"), *IpAddress::Parse("10.0.0.2"))
          .BuildTcp({.src_port = 1, .dst_port = 2, .sequence = 0}, packet::Bytes(kSegmentCount * header.gso_size));
  const std::array buffers{iovec{&header, sizeof header}, iovec{burst.data(), burst.size()}};
  ASSERT_GT(writev(vm.get(), buffers.data(), buffers.size()), 0);

  size_t segment_count = 0;
  for (bool has_more = true; has_more;) {
    std::vector<datapath::Datagram> frames;
    has_more = ports.Receive(PortId{1}, frames);
    EXPECT_LE(frames.size(), 256);
    for (const datapath::Datagram& frame : frames) {
      ASSERT_EQ(packet::Load<uint32_t>(&frame.bytes[kSequenceOffset]), segment_count++ * header.gso_size);
    }
  }
  EXPECT_EQ(segment_count, kSegmentCount);
}

}  // namespace
}  // namespace epochwall::vswitch
