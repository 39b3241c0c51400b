#include "switch/packet/ip_packet.h"

#include <gtest/gtest.h>

#include "switch/packet/builder.h"
#include "switch/packet/checksum.h"

namespace epochwall::packet {
namespace {

PacketBuilder MakeBuilder(IpFamily family) {
  const bool is_ipv4 = family == IpFamily::kV4;
  return {*IpAddress::Parse(is_ipv4 ? "10.0.0.1" : "fd00:1:2:3:4:5:6:7"),
          *IpAddress::Parse(is_ipv4 ? "10.0.0.2" : "fd00:a:b:c:d:e:f:2")};
}

class IpPacketTest : public testing::TestWithParam<IpFamily> {
 protected:
  const PacketBuilder builder = MakeBuilder(GetParam());
};
INSTANTIATE_TEST_SUITE_P(, IpPacketTest, testing::Values(IpFamily::kV4, IpFamily::kV6));

TEST_P(IpPacketTest, ParsesTcpAndIgnoresPadding) {
  Bytes bytes = builder.BuildTcp({1000, 80, kTcpSyn, 7, 8}, AsBytes("hello"));
  const size_t size = bytes.size();
  bytes.resize(size + 9);
  const IpPacket packet = ParseIpPacket(bytes).value();
  EXPECT_EQ(packet.bytes.size(), size);
  EXPECT_EQ(packet.payload_offset, size - 5);
  EXPECT_EQ(packet.tuple.ports, (FlowPorts{1000, 80}));
  EXPECT_TRUE(packet.IsSyn());
  EXPECT_EQ(packet.tcp_sequence, 7);
  EXPECT_EQ(packet.tcp_acknowledgement, 8);
  EXPECT_EQ(ParseIpPacket(builder.Reverse().BuildTcp({80, 1000}))->tuple, packet.tuple.Reverse());
}

TEST_P(IpPacketTest, RejectsEveryTruncation) {
  const Bytes bytes = builder.BuildTcp({1000, 80});
  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(ParseIpPacket(ByteSpan(bytes).first(size))) << size;
  for (size_t size = 0; size < kUdpHeaderSize; ++size)
    EXPECT_FALSE(ParseIpPacket(builder.BuildIp(IPPROTO_UDP, Bytes(size))));
  EXPECT_FALSE(ParseIpPacket(builder.BuildIp(IPPROTO_TCP, Bytes(kTcpHeaderSize, 0xf0))));
}

TEST_P(IpPacketTest, EchoReplyIsTheReverseOfItsRequest) {
  const Tuple request = ParseIpPacket(builder.BuildEchoRequest(5, 1))->tuple;
  EXPECT_EQ(ParseIpPacket(builder.Reverse().BuildEchoReply(5, 2))->tuple, request.Reverse());
  EXPECT_NE(ParseIpPacket(builder.Reverse().BuildEchoRequest(5, 2))->tuple, request.Reverse());
}

TEST_P(IpPacketTest, IcmpErrorTakesTheTupleOfWhatItQuotes) {
  const Bytes cause = builder.BuildTcp({1000, 80}, Bytes(1400));
  const Bytes error = builder.Reverse().BuildTooBig(1300, cause);
  const IpPacket packet = ParseIpPacket(error).value();
  EXPECT_TRUE(packet.is_icmp_error);
  EXPECT_EQ(packet.tuple, ParseIpPacket(cause)->tuple.Reverse());
  EXPECT_FALSE(ParseIpPacket(builder.BuildTooBig(1300, cause))) << "not addressed to the quoted sender";
  EXPECT_FALSE(ParseIpPacket(builder.Reverse().BuildTooBig(1300, ByteSpan(cause).first(24))));
}

TEST_P(IpPacketTest, ParsesFragments) {
  const std::vector<Bytes> fragments = SplitIntoFragments(builder.BuildUdp(1, 2, Bytes(2000)), 1280, 77);
  ASSERT_EQ(fragments.size(), 2);
  const IpPacket first = ParseIpPacket(fragments[0]).value();
  const IpPacket later = ParseIpPacket(fragments[1]).value();
  EXPECT_EQ(first.fragment, FragmentKind::kFirst);
  EXPECT_EQ(first.tuple.ports, (FlowPorts{1, 2}));
  EXPECT_EQ(first.fragment_offset, kUdpHeaderSize);
  EXPECT_EQ(later.fragment, FragmentKind::kLater);
  EXPECT_EQ(later.fragment_id, 77);
  EXPECT_EQ(later.fragment_offset, GetParam() == IpFamily::kV4 ? 1256 : 1232);
}

TEST_P(IpPacketTest, RejectsAFragmentThatEndsBeyondTheLargestDatagram) {
  const bool is_ipv4 = GetParam() == IpFamily::kV4;
  Bytes fragment = SplitIntoFragments(builder.BuildUdp(1, 2, Bytes(4000)), 1280, 77)[1];
  const size_t size = ParseIpPacket(fragment).value().fragment_size;
  for (size_t offset = 8; offset <= UINT16_MAX; offset += 8) {
    Store<uint16_t>(&fragment[is_ipv4 ? 6 : kIpv6HeaderSize + 2], is_ipv4 ? offset / 8 : offset);
    ASSERT_EQ(ParseIpPacket(fragment).has_value(), offset + size <= UINT16_MAX) << offset;
  }
}

TEST(Ipv6Test, SkipsExtensionHeadersUpToALimit) {
  const auto build_chain = [](int header_count, uint8_t type, uint8_t fourth_byte) {
    Bytes payload;
    for (int index = 1; index <= header_count; ++index) {
      payload.insert(payload.end(),
                     {index == header_count ? uint8_t{IPPROTO_UDP} : type, 0, 0, fourth_byte, 0, 0, 0, 0});
    }
    payload.insert(payload.end(), {0, 1, 0, 2, 0, 8, 0, 0});
    return MakeBuilder(IpFamily::kV6).BuildIp(type, payload);
  };
  EXPECT_EQ(ParseIpPacket(build_chain(8, IPPROTO_DSTOPTS, 0))->tuple.ports, (FlowPorts{1, 2}));
  EXPECT_FALSE(ParseIpPacket(build_chain(9, IPPROTO_DSTOPTS, 0)));
  EXPECT_TRUE(ParseIpPacket(build_chain(1, IPPROTO_ROUTING, 0)));
  EXPECT_FALSE(ParseIpPacket(build_chain(1, IPPROTO_ROUTING, 1))) << "segments left";
  EXPECT_EQ(ParseIpPacket(build_chain(1, IPPROTO_FRAGMENT, 0))->fragment, FragmentKind::kNone) << "atomic fragment";
  EXPECT_FALSE(ParseIpPacket(build_chain(2, IPPROTO_FRAGMENT, 0)));
}

TEST(Ipv4Test, SkipsOptionsButRejectsSourceRoutes) {
  const auto build_with_option = [](uint8_t option) {
    Bytes bytes = MakeBuilder(IpFamily::kV4).BuildIp(IPPROTO_UDP, Bytes{1, option, 3, 4, 0, 1, 0, 2, 0, 8, 0, 0});
    bytes[0] = 0x46;
    return bytes;
  };
  EXPECT_EQ(ParseIpPacket(build_with_option(7))->tuple.ports, (FlowPorts{1, 2}));
  EXPECT_FALSE(ParseIpPacket(build_with_option(131)));
}

TEST(BuilderTest, WritesCorrectChecksums) {
  const Bytes bytes = MakeBuilder(IpFamily::kV4).BuildUdp(1, 2, AsBytes("odd"));
  EXPECT_EQ(ComputeChecksum(ByteSpan(bytes).first(kIpv4HeaderSize)), 0);
  // The addresses are followed by the UDP header, so they serve as the start of the pseudo-header.
  EXPECT_EQ(ComputeChecksum(ByteSpan(bytes).subspan(12), IPPROTO_UDP + kUdpHeaderSize + 3), 0);
}

}  // namespace
}  // namespace epochwall::packet
