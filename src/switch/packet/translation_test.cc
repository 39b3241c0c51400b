#include "switch/packet/translation.h"

#include <gtest/gtest.h>

#include <random>

#include "switch/packet/builder.h"
#include "switch/packet/checksum.h"
#include "switch/packet/tcp_burst.h"

namespace epochwall::packet {
namespace {

using End = Translation::End;

struct TestEnd {
  IpAddress address;
  uint16_t l4_port = 0;
};

Bytes Translate(Bytes bytes, End end, const TestEnd& value, bool is_burst = false) {
  TranslatePacket({end, value.address, value.l4_port}, ParseIpPacket(bytes).value(), bytes, is_burst);
  return bytes;
}

// The builder computes every checksum from scratch.
TEST(TranslationTest, ResultEqualsAPacketBuiltWithTheNewEnd) {
  std::mt19937_64 random(1);
  const auto draw_end = [&] { return TestEnd{IpAddress::FromV4(random()), static_cast<uint16_t>(random())}; };
  for (int round = 0; round < 20'000; ++round) {
    const TestEnd before = draw_end(), after = draw_end(), remote = draw_end();
    const Bytes payload(random() % 40, static_cast<uint8_t>(random()));
    const auto build = [&](const TestEnd& local, bool is_outbound) {
      const TestEnd& source = is_outbound ? local : remote;
      const TestEnd& destination = is_outbound ? remote : local;
      const PacketBuilder builder(source.address, destination.address);
      if (round % 3 == 0) return builder.BuildTcp({source.l4_port, destination.l4_port}, payload);
      if (round % 3 == 1) return builder.BuildUdp(source.l4_port, destination.l4_port, payload);
      return is_outbound ? builder.BuildEchoRequest(local.l4_port, 1, payload)
                         : builder.BuildEchoReply(local.l4_port, 1, payload);
    };
    ASSERT_EQ(Translate(build(before, true), End::kSource, after), build(after, true));
    ASSERT_EQ(Translate(build(before, false), End::kDestination, after), build(after, false));
    const auto build_error = [&](const TestEnd& local, bool is_outbound) {
      const PacketBuilder builder(local.address, remote.address);
      return (is_outbound ? builder : builder.Reverse()).BuildTooBig(1280, build(local, !is_outbound));
    };
    ASSERT_EQ(Translate(build_error(before, true), End::kSource, after), build_error(after, true));
    ASSERT_EQ(Translate(build_error(before, false), End::kDestination, after), build_error(after, false));
  }
}

class TranslationCaseTest : public ::testing::Test {
 protected:
  const TestEnd private_end{IpAddress::FromV4(0x0a000001), 40000};
  const TestEnd public_end{IpAddress::FromV4(0xcb007102), 1024};
  const IpAddress remote = IpAddress::FromV4(0xc6336401);
  const PacketBuilder private_builder{private_end.address, remote};
  const PacketBuilder public_builder{public_end.address, remote};
  const Bytes payload = Bytes(3000, 7);
};

TEST_F(TranslationCaseTest, FragmentsStillFormOneDatagram) {
  std::vector<Bytes> fragments =
      SplitIntoFragments(private_builder.BuildUdp(private_end.l4_port, 53, payload), 1400, 9);
  for (Bytes& fragment : fragments) fragment = Translate(fragment, End::kSource, public_end);
  EXPECT_EQ(fragments, SplitIntoFragments(public_builder.BuildUdp(public_end.l4_port, 53, payload), 1400, 9));
}

TEST_F(TranslationCaseTest, MissingUdpChecksumStaysMissing) {
  const auto clear_checksum = [](Bytes bytes) {
    Store<uint16_t>(&bytes[kIpv4HeaderSize + 6], 0);
    return bytes;
  };
  EXPECT_EQ(Translate(clear_checksum(private_builder.BuildUdp(private_end.l4_port, 53)), End::kSource, public_end),
            clear_checksum(public_builder.BuildUdp(public_end.l4_port, 53)));
}

TEST_F(TranslationCaseTest, ShortestQuoteHasNoTcpChecksumToAdjust) {
  const auto build_error = [&](const PacketBuilder& builder, uint16_t l4_port) {
    Bytes quote = builder.BuildTcp({l4_port, 80});
    quote.resize(kIpv4HeaderSize + 8);
    return builder.Reverse().BuildTimeExceeded(quote);
  };
  EXPECT_EQ(Translate(build_error(public_builder, public_end.l4_port), End::kDestination, private_end),
            build_error(private_builder, private_end.l4_port));
}

TEST_F(TranslationCaseTest, BurstKeepsItsPseudoHeaderSum) {
  const auto build_burst = [&](const PacketBuilder& builder, uint16_t l4_port) {
    Bytes burst = builder.BuildTcp({l4_port, 80}, payload);
    const uint64_t sum = SumWords(ByteSpan(burst).subspan(12, 8)) + IPPROTO_TCP + burst.size() - kIpv4HeaderSize;
    Store<uint16_t>(&burst[kIpv4HeaderSize + kTcpChecksumOffset], FoldChecksum(sum));
    return burst;
  };
  EXPECT_EQ(Translate(build_burst(private_builder, private_end.l4_port), End::kSource, public_end, /*is_burst=*/true),
            build_burst(public_builder, public_end.l4_port));
}

}  // namespace
}  // namespace epochwall::packet
