#include "bench/host/vm_packet.h"

#include <gtest/gtest.h>

#include <vector>

namespace epochwall::host {
namespace {

std::vector<uint8_t> Encode(const VmPacket& packet) {
  std::vector<uint8_t> bytes(GetPacketSize(packet));
  WritePacket(packet, bytes.data());
  return bytes;
}

std::vector<VmPacket> ListPackets() {
  std::vector<VmPacket> packets;
  for (const auto& [source, destination] : {std::pair("10.0.0.10", "10.0.0.11"), std::pair("fd00::a", "fd00::b")}) {
    for (const uint8_t protocol : {IPPROTO_TCP, IPPROTO_UDP, IPPROTO_ICMP}) {
      packets.push_back({.source = *IpAddress::Parse(source),
                         .destination = *IpAddress::Parse(destination),
                         .protocol = protocol,
                         .source_port = 10001,
                         .destination_port = static_cast<uint16_t>(protocol == IPPROTO_ICMP ? 0 : 443),
                         .tcp_flags = kTcpAck,
                         .tcp_sequence = 7,
                         .payload_size = 101,
                         .label = PacketLabel{.tenant = 3, .stream = 9, .sequence = 12}});
    }
  }
  return packets;
}

TEST(VmPacketTest, MatchesAnIndependentlyComputedDatagram) {
  const VmPacket packet{.source = *IpAddress::Parse("10.0.0.10"),
                        .destination = *IpAddress::Parse("10.0.0.11"),
                        .protocol = IPPROTO_UDP,
                        .source_port = 10000,
                        .destination_port = 53,
                        .payload_size = 0};
  const std::vector<uint8_t> expected = {0x45, 0,  0,  28, 0, 0,  0,    0,    64, 17, 0x66, 0xbd, 10,   0,
                                         0,    10, 10, 0,  0, 11, 0x27, 0x10, 0,  53, 0,    8,    0xc4, 0x84};
  EXPECT_EQ(Encode(packet), expected);
}

TEST(VmPacketTest, ParsesWhatItWroteDespitePadding) {
  for (const VmPacket& packet : ListPackets()) {
    std::vector<uint8_t> padded = Encode(packet);
    padded.resize(200, 0xff);
    const std::optional<VmPacket> parsed = ParsePacket(padded);
    ASSERT_TRUE(parsed);
    EXPECT_EQ(Encode(*parsed), Encode(packet));
  }
}

TEST(VmPacketTest, RefusesTruncationAndEveryBitErrorAfterTheHopLimit) {
  for (const VmPacket& packet : ListPackets()) {
    std::vector<uint8_t> bytes = Encode(packet);
    for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(ParsePacket(std::span(bytes).first(size)));
    for (size_t bit = 64; bit < 8 * bytes.size(); ++bit) {
      bytes[bit / 8] ^= 1 << bit % 8;
      EXPECT_FALSE(ParsePacket(bytes)) << "bit " << bit;
      bytes[bit / 8] ^= 1 << bit % 8;
    }
  }
}

}  // namespace
}  // namespace epochwall::host
