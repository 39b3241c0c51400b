#include "switch/packet/announcement.h"

#include <gmock/gmock.h>

#include "tests/fixtures/pipeline/announcements.h"

namespace epochwall::packet {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

IpAddress ParseAddress(std::string_view text) { return IpAddress::Parse(text).value(); }

AddressAnnouncement ParseAnnouncement(const Bytes& bytes) {
  return ParseAddressAnnouncement(ParseIpPacket(bytes).value());
}

TEST(AnnouncementTest, VrrpAdvertisementListsItsAddresses) {
  const std::vector v4_addresses{ParseAddress("10.0.0.10"), ParseAddress("10.0.0.11")};
  const std::vector v6_addresses{ParseAddress("fe80::10"), ParseAddress("fd00::10")};
  for (const auto& [version, addresses] :
       {std::pair<uint8_t, std::vector<IpAddress>>(2, v4_addresses), {3, v4_addresses}, {3, v6_addresses}}) {
    for (const uint8_t priority : {0, 1, 255}) {
      const AddressAnnouncement announcement = ParseAnnouncement(BuildVrrpAdvertisement(addresses, priority, version));
      EXPECT_EQ(announcement.addresses, addresses);
      EXPECT_EQ(announcement.is_withdrawal, priority == 0);
      EXPECT_EQ(announcement.vrrp_interval, version == 2 ? 1000ms : 10ms);
    }
  }
}

TEST(AnnouncementTest, MalformedOrRoutedVrrpAnnouncesNothing) {
  // The TTL, "more fragments", the version, the type and the address count.
  for (const auto& [offset, value] : {std::pair(8, 254), {6, 0x20}, {20, 0x11}, {20, 0x32}, {23, 2}}) {
    Bytes bytes = BuildVrrpAdvertisement({ParseAddress("10.0.0.10")});
    bytes[offset] = value;
    EXPECT_THAT(ParseAnnouncement(bytes).addresses, IsEmpty()) << "offset " << offset;
  }
}

TEST(AnnouncementTest, Ipv6VrrpMayHaveTheDefaultHopLimit) {
  Bytes bytes = BuildVrrpAdvertisement({ParseAddress("fd00::10")});
  for (const uint8_t hop_limit : {63, 64, 254}) {
    bytes[7] = hop_limit;
    EXPECT_EQ(ParseAnnouncement(bytes).addresses.size(), hop_limit == 64 ? 1 : 0);
  }
}

TEST(AnnouncementTest, OnlyAnUnsolicitedOverridingNeighborAdvertisementCounts) {
  const IpAddress target = ParseAddress("fd00::10");
  for (const uint8_t flags : {0x20, 0xa0}) {
    EXPECT_THAT(ParseAnnouncement(BuildNeighborAdvertisement(target, flags)).addresses, ElementsAre(target));
  }
  for (const uint8_t flags : {0x00, 0x40, 0x60}) {
    EXPECT_THAT(ParseAnnouncement(BuildNeighborAdvertisement(target, flags)).addresses, IsEmpty());
  }
}

}  // namespace
}  // namespace epochwall::packet
