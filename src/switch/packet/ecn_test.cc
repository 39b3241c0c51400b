#include "switch/packet/ecn.h"

#include <gtest/gtest.h>

#include "switch/packet/builder.h"

namespace epochwall::packet {
namespace {

Bytes BuildDatagram(const char* source, const char* destination) {
  return PacketBuilder(*IpAddress::Parse(source), *IpAddress::Parse(destination)).BuildUdp(1, 2);
}

TEST(EcnTest, MarkKeepsEveryIpv4ChecksumCorrect) {
  Bytes header = BuildDatagram("10.0.0.1", "10.0.0.2");
  header.resize(kIpv4HeaderSize);
  for (uint32_t identification = 0; identification <= UINT16_MAX; ++identification) {
    Store<uint16_t>(&header[4], identification);
    Store<uint16_t>(&header[10], 0);
    Store<uint16_t>(&header[10], ComputeChecksum(header));
    for (const Ecn ecn : {Ecn::kEct1, Ecn::kCe, Ecn::kEct0}) {
      SetEcn(header.data(), ecn);
      ASSERT_EQ(GetEcn(header.data()), ecn);
      ASSERT_EQ(ComputeChecksum(header), 0) << identification;
    }
  }
}

TEST(EcnTest, MarkLeavesIpv6DscpAndFlowLabelUnchanged) {
  Bytes packet = BuildDatagram("fd00::1", "fd00::2");
  Store<uint32_t>(packet.data(), 0x6ba5'4321);
  EXPECT_EQ(GetEcn(packet.data()), Ecn::kEct0);
  Bytes expected = packet;
  Store<uint32_t>(expected.data(), 0x6bb5'4321);
  SetEcn(packet.data(), Ecn::kCe);
  EXPECT_EQ(packet, expected);
}

}  // namespace
}  // namespace epochwall::packet
