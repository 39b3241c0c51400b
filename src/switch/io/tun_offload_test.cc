#include "switch/io/tun_offload.h"

#include <gtest/gtest.h>

#include "switch/packet/builder.h"
#include "switch/packet/checksum.h"

namespace epochwall::vswitch {
namespace {

using packet::Bytes;
using packet::ByteSpan;

class OffloadTest : public testing::TestWithParam<std::pair<const char*, const char*>> {
 protected:
  // Consecutive segments, whose sequence numbers wrap around. The last is pushed.
  std::vector<Bytes> BuildStream(const std::vector<size_t>& payload_sizes) const {
    const packet::PacketBuilder builder(*IpAddress::Parse(GetParam().first), *IpAddress::Parse(GetParam().second));
    std::vector<Bytes> segments;
    packet::TcpFields fields{.src_port = 40000, .dst_port = 80, .sequence = 0xfffff800, .acknowledgement = 5};
    for (const size_t size : payload_sizes) {
      if (segments.size() + 1 == payload_sizes.size()) fields.flags |= packet::kTcpPsh;
      Bytes& segment = segments.emplace_back(builder.BuildTcp(fields, Bytes(size, 0xf0 + segments.size())));
      fields.sequence += size;
      if (segment[0] >> 4 != 4) continue;
      packet::Store<uint16_t>(&segment[4], segments.size());
      packet::Store<uint16_t>(&segment[10], 0);
      packet::Store<uint16_t>(&segment[10], packet::ComputeChecksum(ByteSpan(segment).first(20)));
    }
    return segments;
  }

  // Returns the number of joined packets.
  size_t Join(const std::vector<Bytes>& packets) {
    const size_t count = builder_.Build(std::vector<ByteSpan>(packets.begin(), packets.end()));
    message_.clear();
    for (const iovec& buffer : builder_.GetBuffers()) {
      std::copy_n(static_cast<uint8_t*>(buffer.iov_base), buffer.iov_len, std::back_inserter(message_));
    }
    return count;
  }

  static std::vector<Bytes> Split(ByteSpan message) {
    std::vector<Bytes> packets;
    SplitTunMessage(message, [&](size_t size) { return packets.emplace_back(size).data(); });
    return packets;
  }

  TunMessageBuilder builder_;
  Bytes message_;
};

TEST_P(OffloadTest, SplittingAJoinedRunGivesTheOriginalPackets) {
  for (const std::vector<size_t>& sizes : {std::vector<size_t>{1000, 1000, 1000, 333}, {77, 77}, {5}, {1, 1, 1}}) {
    const std::vector<Bytes> stream = BuildStream(sizes);
    EXPECT_EQ(Join(stream), stream.size());
    EXPECT_EQ(Split(message_), stream);
  }
}

TEST_P(OffloadTest, RunEndsAtAGapOrASizeChangeOrTheSizeLimit) {
  std::vector<Bytes> stream = BuildStream({100, 100, 100, 100});
  stream.erase(stream.begin() + 2);
  EXPECT_EQ(Join(stream), 2);
  EXPECT_EQ(Join(BuildStream({100, 50, 50})), 2);
  EXPECT_EQ(Join(BuildStream({100, 101})), 1);
  EXPECT_EQ(Join(BuildStream(std::vector<size_t>(100, 1300))), 50);
}

// Joining marks the checksums as verified, so it must not hide damage from the VM.
TEST_P(OffloadTest, NoDamagedSegmentIsJoined) {
  const std::vector<Bytes> stream = BuildStream({20, 20});
  const bool is_ipv6 = stream[0][0] >> 4 == 6;
  for (const size_t index : {0, 1}) {
    for (size_t offset = 0; offset < stream[index].size(); ++offset) {
      if (is_ipv6 && (offset == 4 || offset == 5)) continue;  // The datapath has checked the length.
      std::vector<Bytes> damaged = stream;
      damaged[index][offset] ^= 4;
      EXPECT_EQ(Join(damaged), 1) << "packet " << index << ", offset " << offset;
    }
  }
}

TEST_P(OffloadTest, BurstWithTooManySegmentsIsRefused) {
  Join(BuildStream(std::vector<size_t>(9, 1000)));
  message_[offsetof(OffloadHeader, gso_size)] = 1;
  message_[offsetof(OffloadHeader, gso_size) + 1] = 0;
  EXPECT_TRUE(Split(message_).empty());
}

TEST_P(OffloadTest, TruncatedBurstIsRefused) {
  Join(BuildStream({100, 100}));
  for (size_t size = 0; size < message_.size(); ++size) EXPECT_TRUE(Split(ByteSpan(message_).first(size)).empty());
}

INSTANTIATE_TEST_SUITE_P(Families, OffloadTest,
                         testing::Values(std::pair("10.0.0.1", "10.0.0.2"), std::pair("fd00::1", "fd00::2")));

}  // namespace
}  // namespace epochwall::vswitch
