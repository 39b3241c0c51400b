#include "cli/attach/announced_addresses.h"

#include <gtest/gtest.h>
#include <net/ethernet.h>

#include "switch/io/tun_offload.h"
#include "tests/fixtures/pipeline/announcements.h"

namespace epochwall::attach {
namespace {

// Without `ethertype`, the message is from a TUN device.
std::optional<std::string> FindAddress(const packet::Bytes& payload, std::optional<uint16_t> ethertype) {
  MessagePrefix message{};
  const size_t offset = sizeof(vswitch::OffloadHeader) + (ethertype ? ETHER_HDR_LEN : 0);
  if (ethertype) {
    message[offset - 2] = *ethertype >> 8;
    message[offset - 1] = *ethertype & 0xff;
  }
  std::copy_n(payload.begin(), std::min(payload.size(), message.size() - offset), message.begin() + offset);
  return FindAnnouncedAddress(message, ethertype.has_value());
}

packet::Bytes BuildArpRequest(uint8_t sender, uint8_t target) {
  return {0, 1, 8, 0, 6, 4, 0, 1, 2, 0, 0, 0, 0, 1, 10, 0, 0, sender, 0, 0, 0, 0, 0, 0, 10, 0, 0, target};
}

TEST(AnnouncedAddressTest, OnlyAGratuitousArpAnnounces) {
  EXPECT_EQ(FindAddress(BuildArpRequest(7, 7), ETHERTYPE_ARP), IpAddress::Parse("10.0.0.7")->Encode());
  EXPECT_EQ(FindAddress(BuildArpRequest(7, 1), ETHERTYPE_ARP), std::nullopt);
  EXPECT_EQ(FindAddress(BuildArpRequest(7, 7), ETHERTYPE_IP), std::nullopt);
  EXPECT_EQ(FindAddress(BuildArpRequest(7, 7), std::nullopt), std::nullopt);
}

TEST(AnnouncedAddressTest, OnlyAnUnsolicitedOverridingAdvertisementAnnounces) {
  const IpAddress address = IpAddress::Parse("fd00::7").value();
  for (const auto ethertype : {std::optional<uint16_t>(), std::optional<uint16_t>(ETHERTYPE_IPV6)}) {
    EXPECT_EQ(FindAddress(packet::BuildNeighborAdvertisement(address), ethertype), address.Encode());
    for (const uint8_t flags : {0x00, 0x60})
      EXPECT_EQ(FindAddress(packet::BuildNeighborAdvertisement(address, flags), ethertype), std::nullopt);
  }
}

}  // namespace
}  // namespace epochwall::attach
