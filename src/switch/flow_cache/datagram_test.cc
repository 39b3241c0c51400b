#include "switch/flow_cache/datagram.h"

#include <gtest/gtest.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include "switch/packet/checksum.h"

namespace epochwall::flow_cache {
namespace {

using packet::Bytes;

// UDP from 10.0.0.2:4000 to 10.0.0.3:53, with `payload` and a correct IPv4 checksum, but no UDP checksum.
Bytes BuildDatagram(uint16_t payload) {
  Bytes bytes{0x45, 0,  0, 30, 0, 0,    0x40, 0, 64, 17, 0,  0, 10, 0, 0,
              2,    10, 0, 0,  3, 0x0f, 0xa0, 0, 53, 0,  10, 0, 0,  0, 0};
  packet::Store<uint16_t>(&bytes[10], packet::ComputeChecksum({bytes.data(), 20}));
  packet::Store<uint16_t>(&bytes[28], payload);
  return bytes;
}

TEST(FlowCacheDatagramTest, SipHashEqualsOpenSsls) {
  const std::array<uint64_t, 2> key{0x0706050403020100, 0x0f0e0d0c0b0a0908};
  std::array<uint64_t, kTaggedWordCount> words{};
  SipState state = StartSipHash(key[0], key[1]);
  for (size_t index = 0; index < words.size(); ++index) AbsorbWord(&state, words[index] = index * 0x9e3779b97f4a7c15);
  uint64_t expected = 0;
  size_t size = sizeof expected;
  const std::array parameters{OSSL_PARAM_construct_size_t(OSSL_MAC_PARAM_SIZE, &size), OSSL_PARAM_construct_end()};
  ASSERT_NE(EVP_Q_mac(nullptr, "SIPHASH", nullptr, nullptr, parameters.data(), key.data(), sizeof key,
                      reinterpret_cast<const uint8_t*>(words.data()), sizeof words,
                      reinterpret_cast<uint8_t*>(&expected), sizeof expected, nullptr),
            nullptr);
  EXPECT_EQ(FinishSipHash(&state, words.size()), expected);
}

TEST(FlowCacheDatagramTest, EveryTokenSurvivesTheHeaderChecksum) {
  const Bytes original = BuildDatagram(0);
  for (uint32_t token = 0; token <= kMaxToken; ++token) {
    Bytes bytes = original;
    packet::Store<uint16_t>(&bytes[10], packet::FoldChecksum(packet::Load<uint16_t>(&bytes[10]) + token));
    ASSERT_EQ(TakeToken(bytes), token);
    ASSERT_EQ(bytes, original);
  }
}

TEST(FlowCacheDatagramTest, OnlyAnUnfinishedChecksumChanges) {
  for (uint32_t payload = 0; payload <= UINT16_MAX; ++payload) {
    Bytes bytes = BuildDatagram(payload);
    const uint16_t pseudo_sum = packet::FoldChecksum(packet::SumWords({&bytes[12], 8}) + IPPROTO_UDP + 10);
    packet::Store<uint16_t>(&bytes[26], pseudo_sum);
    CompleteChecksum(bytes);
    ASSERT_EQ(packet::ComputeChecksum({&bytes[20], 10}, pseudo_sum), 0);
    const Bytes finished = bytes;
    CompleteChecksum(bytes);
    ASSERT_EQ(bytes, finished);
  }
}

TEST(FlowCacheDatagramTest, HeaderOfALaterGenerationOpensWithAnyListedKey) {
  constexpr uint64_t kBase = uint64_t{3} << kGenerationShift;
  const packet::PacketHeader header{.stamp = kBase + 90,
                                    .source_port = PortId{kBase + 1},
                                    .destination_port = PortId{2},
                                    .source_binding = kBase + 80,
                                    .destination_binding = 70,
                                    .tenant = TenantId{kBase + (uint64_t{1} << 30) + 5},
                                    .sender = {0x7f000001, 6081},
                                    .entry_id = 77,
                                    .flow_hash = 0x40,
                                    .flags = packet::PacketHeader::kHasEntry};
  const std::array keys{DeriveTagKey({0, {1}}, "cluster"), DeriveTagKey({1, {2}}, "cluster")};
  const Bytes ip_packet = BuildDatagram(0);
  TunnelHeader wire = EncodeHeader(header);
  wire.stamp = htobe64(header.stamp);
  const FlowKey flow = ReadFlowKey(header.source_port, /*is_inbound=*/false, ip_packet).value();
  wire.tag = ComputeTag(AbsorbConstantWords(keys[1], wire, flow, header.sender.address, 0x7f000002), &wire);
  Bytes datagram(sizeof wire);
  std::memcpy(datagram.data(), &wire, sizeof wire);
  datagram.insert(datagram.end(), ip_packet.begin(), ip_packet.end());

  EXPECT_EQ(OpenDatagram(keys, header.sender.address, 0x7f000002, datagram).value().header, header);
  EXPECT_FALSE(OpenDatagram(std::span(keys).first(1), header.sender.address, 0x7f000002, datagram));
  EXPECT_FALSE(OpenDatagram(keys, header.sender.address, 0x7f000003, datagram));
}

}  // namespace
}  // namespace epochwall::flow_cache
