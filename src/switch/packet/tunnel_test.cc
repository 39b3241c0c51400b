#include "switch/packet/tunnel.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "switch/packet/builder.h"

namespace epochwall::packet {
namespace {

using Kind = TunnelDatagram::Kind;

// The first 8 bytes of the PMAC-AES-128 test vectors that its authors publish.
TEST(PmacTest, MatchesThePublishedVectors) {
  Bytes counting(34);
  std::iota(counting.begin(), counting.end(), 0);
  Pmac::Block key;
  std::iota(key.begin(), key.end(), 0);
  const std::pair<size_t, uint64_t> vectors[] = {{0, 0x4399572cd6ea5341},  {3, 0x256ba5193c1b991b},
                                                 {16, 0xebbd822fa458daf6}, {20, 0x0412ca150bbf7905},
                                                 {32, 0xe97ac04e9e5e3399}, {34, 0x5cba7d5eb24f7c86}};
  for (const Pmac::Implementation implementation : Pmac::ListImplementations()) {
    const Pmac mac(key, implementation);
    for (const auto& [size, tag] : vectors)
      EXPECT_EQ(Load<uint64_t>(mac.ComputeTag(ByteSpan(counting).first(size)).data()), tag);
    EXPECT_EQ(Load<uint64_t>(mac.ComputeTag(Bytes(1000)).data()), 0xc2c9fa1d9985f6f0);
  }
}

TEST(PmacTest, ImplementationsAgreeAtEveryLength) {
  const Pmac reference({9}, Pmac::Implementation::kOpenSsl);
  for (const Pmac::Implementation implementation : Pmac::ListImplementations()) {
    const Pmac mac({9}, implementation);
    std::mt19937 random(1);
    for (size_t size = 0; size <= Pmac::kMaxMessageSize; ++size) {
      Bytes message(size);
      std::ranges::generate(message, std::ref(random));
      ASSERT_EQ(mac.ComputeTag(message), reference.ComputeTag(message)) << size;
    }
  }
}

class TunnelTest : public testing::Test {
 protected:
  Bytes EncodePacket() const {
    Bytes bytes(kPacketHeaderSize + inner.size());
    codec.EncodePacket(header, inner, bytes.data());
    return bytes;
  }
  Bytes EncodeMessage() const {
    Bytes bytes(kMessageHeaderSize + 4);
    codec.EncodeMessage(header.sender, AsBytes("body"), bytes.data());
    return bytes;
  }

  const std::vector<TunnelKey> keys{{3, {1}}};
  const TunnelCodec codec{"cluster", keys};
  PacketHeader header{100,       PortId{2},
                      PortId{3}, 4,
                      100,       NetworkId{uint64_t{5} << kGenerationShift | 7},
                      {5, 6},    8,
                      9,         PacketHeader::kHasEntry};
  const Bytes inner = PacketBuilder(IpAddress::FromV4(1), IpAddress::FromV4(2)).BuildUdp(8, 9);
};

TEST_F(TunnelTest, RoundTripsWithPadding) {
  Bytes bytes = EncodePacket();
  bytes.resize(kMaxTunnelDatagramSize, 0xff);
  TunnelDatagram result = codec.Decode(bytes);
  EXPECT_EQ(result.kind, Kind::kPacket);
  EXPECT_EQ(result.header, header);
  EXPECT_TRUE(std::ranges::equal(result.payload, inner));

  bytes = EncodeMessage();
  bytes.resize(100);
  result = codec.Decode(bytes);
  EXPECT_EQ(result.kind, Kind::kMessage);
  EXPECT_EQ(result.header.sender, header.sender);
  EXPECT_TRUE(std::ranges::equal(result.payload, AsBytes("body")));
}

TEST_F(TunnelTest, BindingOfAnEarlierGenerationBecomesAnUpperBoundInThatGeneration) {
  header.stamp = header.destination_binding = Epoch{1} << kGenerationShift;
  const PacketHeader decoded = codec.Decode(EncodePacket()).header;
  EXPECT_EQ(decoded.destination_binding, header.destination_binding);
  EXPECT_GE(decoded.source_binding, header.source_binding);
  EXPECT_EQ(GetGeneration(decoded.source_binding), 0);
}

TEST_F(TunnelTest, BatchMayMixKeysAndBadDatagrams) {
  const std::vector<TunnelKey> both_keys{{4, {2}}, keys[0]};
  const TunnelCodec rotated("cluster", both_keys);
  std::vector<Bytes> datagrams(7, EncodePacket());
  const std::array<std::span<uint8_t>, 2> signed_again{datagrams[1], datagrams[2]};
  for (const std::span<uint8_t> datagram : signed_again) rotated.EncodeUnsignedPacket(header, inner, datagram.data());
  rotated.SignBatch(signed_again);
  datagrams[3].pop_back();
  datagrams[5].back() ^= 1;
  std::array<TunnelDatagram, 7> results;
  rotated.DecodeBatch(std::vector<ByteSpan>(datagrams.begin(), datagrams.end()), results.data());
  for (size_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(results[index].kind, index == 3 ? Kind::kMalformed : index == 5 ? Kind::kForged : Kind::kPacket) << index;
  }
}

TEST_F(TunnelTest, StartsWithAGeneveHeaderAndOneCriticalOption) {
  const Bytes expected = {16, 0x40, 0x08, 0x00, 0, 0, 7, 0, 0xff, 0x45, 0x83, 15};
  EXPECT_TRUE(std::ranges::equal(ByteSpan(EncodePacket()).first(expected.size()), expected));
}

TEST_F(TunnelTest, RejectsEveryTruncationAndEveryFlippedBitThatIsNotReserved) {
  constexpr std::array<uint8_t, 12> kReservedBits{0, 0x3f, 0, 0, 0, 0, 0, 0xff, 0, 0, 0, 0xe0};
  for (const Bytes& bytes : {EncodePacket(), EncodeMessage()}) {
    for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
      Bytes changed = bytes;
      changed[bit / 8] ^= 1 << bit % 8;
      const bool is_reserved = bit / 8 < kReservedBits.size() && (kReservedBits[bit / 8] >> bit % 8 & 1) != 0;
      EXPECT_EQ(codec.Decode(changed).kind < Kind::kMalformed, is_reserved) << bit;
      EXPECT_EQ(codec.Decode(ByteSpan(bytes).first(bit / 8)).kind, Kind::kMalformed) << bit / 8;
    }
  }
}

TEST_F(TunnelTest, RejectsAnAdditionalOption) {
  for (const uint8_t type : {0x01, 0x81}) {
    for (const size_t offset : {size_t{8}, kPacketHeaderSize}) {
      Bytes bytes = EncodePacket();
      bytes.insert(bytes.begin() + offset, {0xff, 0x00, type, 0});
      ++bytes[0];  // Opt Len.
      EXPECT_EQ(codec.Decode(bytes).kind, Kind::kMalformed) << int{type} << " at " << offset;
    }
  }
}

TEST_F(TunnelTest, VerifiesOnlyWithTheSameKeyAndCluster) {
  const Bytes bytes = EncodePacket();
  EXPECT_EQ(TunnelCodec("cluster", std::vector<TunnelKey>{{4, {2}}, keys[0]}).Decode(bytes).kind, Kind::kPacket);
  EXPECT_EQ(TunnelCodec("cluster", std::vector<TunnelKey>{{3, {2}}}).Decode(bytes).kind, Kind::kForged);
  EXPECT_EQ(TunnelCodec("cluster", std::vector<TunnelKey>{{4, {1}}}).Decode(bytes).kind, Kind::kForged);
  EXPECT_EQ(TunnelCodec("other", keys).Decode(bytes).kind, Kind::kForged);
  EXPECT_THROW(TunnelCodec("cluster", {}), std::invalid_argument);
}

}  // namespace
}  // namespace epochwall::packet
