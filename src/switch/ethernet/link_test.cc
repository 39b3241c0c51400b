#include <fmt/format.h>
#include <gmock/gmock.h>

#include "switch/ethernet/announcer.h"
#include "switch/ethernet/arp.h"
#include "switch/ethernet/neighbor_discovery.h"
#include "switch/ethernet/vrrp.h"
#include "switch/packet/announcement.h"
#include "switch/packet/builder.h"
#include "tests/fixtures/ethernet/test_network.h"

namespace epochwall::ethernet::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class LinkTest : public ::testing::Test, protected TestNetwork {
 protected:
  MacAddress Resolve(std::string_view address, uint64_t port = kGuest) const {
    return GetLink(port).FindNeighbor(ParseAddress(address)).value_or(Neighbor()).mac_address;
  }
  uint64_t SelectPort(MacAddress mac_address, std::string_view destination, uint64_t port = kGuest) const {
    return ToNumber(GetLink(port).SelectPort(mac_address, ParseAddress(destination)));
  }
  static Bytes BuildAdvertisement(std::string_view source, const std::vector<std::string_view>& addresses) {
    MessageWriter message;
    message.Write<uint32_t>(0x31'05'64'00 | addresses.size()).Write<uint32_t>(0);
    for (const std::string_view address : addresses) message.WriteAddress(ParseAddress(address));
    const bool is_ipv4 = ParseAddress(source).family == IpFamily::kV4;
    Bytes bytes = packet::PacketBuilder(ParseAddress(source), ParseAddress(is_ipv4 ? "224.0.0.18" : "ff02::12"))
                      .BuildIp(packet::kVrrpProtocol, message.bytes());
    bytes[is_ipv4 ? 8 : 7] = UINT8_MAX;
    return bytes;
  }
};

TEST_F(LinkTest, NeighborsAreTheActiveOwnersTheGatewayAndRouterInterfaces) {
  EXPECT_EQ(Resolve("10.0.0.12"), GetTestMacAddress(kNeighbor));
  EXPECT_EQ(Resolve("10.0.0.200"), GetTestMacAddress(kFirstRouter));
  EXPECT_EQ(Resolve("10.0.0.200", kSecondRouter), GetTestMacAddress(kFirstRouter));
  for (const char* address : {"10.0.0.1", "fd00::"}) EXPECT_EQ(Resolve(address), kSwitchMacAddress);
  for (const char* address : {"10.0.0.11", "10.0.0.99", "fe80::1"}) EXPECT_EQ(Resolve(address), MacAddress{});

  proto::Change change;
  change.mutable_put_router()->set_number(30);
  proto::Router::Interface& interface = *change.mutable_put_router()->add_interfaces();
  interface.set_network(2);
  interface.set_subnet(ParsePrefix("10.0.0.0/24").Encode());
  interface.set_address(ParseAddress("10.0.0.1").Encode());
  interface.set_mac_address(EncodeMacAddress(GetTestMacAddress(30)));
  ApplyChanges({change});
  EXPECT_EQ(Resolve("10.0.0.1"), GetTestMacAddress(30));
  EXPECT_EQ(GetLink().MakeDeliveryHeader(nullptr, ParseAddress("10.9.0.5"), ParseAddress("10.0.0.11")),
            EthernetHeader(GetTestMacAddress(kGuest), GetTestMacAddress(30), EtherType::kIpv4));
}

TEST_F(LinkTest, AnApplianceThatOwnsEverythingStillHasAGateway) {
  ApplyChanges({PutPort(kGuest, {"0.0.0.0/0"})});
  EXPECT_EQ(Resolve("10.0.0.1"), kSwitchMacAddress);
  EXPECT_EQ(Resolve("10.0.0.1", kNeighbor), GetTestMacAddress(kGuest));
}

TEST_F(LinkTest, TheMacAddressSelectsOnlyAnOwnerThatCanReceive) {
  EXPECT_EQ(SelectPort(GetTestMacAddress(kSecondRouter), "10.244.1.1"), kSecondRouter);
  EXPECT_EQ(SelectPort(GetTestMacAddress(kSecondRouter), "10.0.0.12"), 0);
  EXPECT_EQ(SelectPort(kSwitchMacAddress, "10.244.1.1"), 0);
  proto::Change change = PutRouterPort(kSecondRouter);
  change.mutable_put_port()->set_disabled(true);
  ApplyChanges({change});
  EXPECT_EQ(SelectPort(GetTestMacAddress(kSecondRouter), "10.244.1.1"), 0);
}

TEST_F(LinkTest, AClaimOverridesAStaleCacheExceptOfItsOwnPort) {
  EXPECT_EQ(SelectPort(GetTestMacAddress(kFirstRouter), "10.0.0.200"), kFirstRouter);
  ApplyChanges({PutRouterPort(kSecondRouter, {"10.0.0.200"}, 2)});
  EXPECT_EQ(SelectPort(GetTestMacAddress(kFirstRouter), "10.0.0.200"), 0);
  EXPECT_EQ(SelectPort(GetTestMacAddress(kFirstRouter), "10.0.0.200", kSecondRouter), kFirstRouter);
}

TEST_F(LinkTest, AVirtualMacAddressBelongsToTheMasterAndHidesNoFixedIp) {
  constexpr MacAddress kVirtualMacAddress{0x0000'5e00'0133};
  for (const uint64_t port : {kFirstRouter, kSecondRouter}) {
    proto::Change change = port == kSecondRouter ? PutRouterPort(port, {"10.0.0.200"}, 2) : PutRouterPort(port);
    for (const std::string& address : {"10.0.0." + std::to_string(port), std::string("10.0.0.200")}) {
      proto::PortLink::AddressPair& pair = *change.mutable_put_port()->mutable_link()->add_address_pairs();
      pair.set_prefix(ParsePrefix(address).Encode());
      pair.set_mac_address(EncodeMacAddress(kVirtualMacAddress));
    }
    ApplyChanges({change});
  }
  EXPECT_EQ(Resolve("10.0.0.13"), GetTestMacAddress(kFirstRouter));
  EXPECT_EQ(Resolve("10.0.0.200"), kVirtualMacAddress);
  EXPECT_EQ(SelectPort(kVirtualMacAddress, "10.244.1.1"), kSecondRouter);
}

TEST_F(LinkTest, ListingClaimsReadsABoundedNumber) {
  std::vector<proto::Change> changes;
  for (uint64_t port = 100; port < 150; ++port) {
    std::vector<std::string> addresses;
    addresses.reserve(256);
    for (int index = 0; index < 256; ++index) addresses.push_back(fmt::format("10.244.{}.{}", port, index));
    changes.push_back(PutRouterPort(port, addresses, 2));
  }
  ApplyChanges(changes);
  EXPECT_THAT(GetLink().tenant.link_table().ListClaimedAddresses(GetLink().port.network, 2048), SizeIs(4096));
}

TEST_F(LinkTest, AnnouncesEachChangeOfAClaimedAddressOnce) {
  Announcer announcer;
  const Instant now{1000s};
  const Frame advertisement = BuildRouterAdvertisements(ListRouterSettings(GetLink())).at(0);
  const auto build_arp = [](uint64_t port) {
    return BuildGratuitousArp(ParseAddress("10.0.0.200"), GetTestMacAddress(port));
  };
  EXPECT_THAT(announcer.Poll(now, GetLink()), ElementsAre(advertisement));
  ApplyChanges({PutRouterPort(kSecondRouter, {"10.0.0.200"}, 2)});
  EXPECT_THAT(announcer.Poll(now, GetLink()), ElementsAre(build_arp(kSecondRouter)));
  ApplyChanges({PutPort(kNeighbor, {"10.0.0.77"})});
  EXPECT_THAT(announcer.Poll(now, GetLink()), IsEmpty());
  proto::Change deletion;
  deletion.set_delete_port(kSecondRouter);
  ApplyChanges({deletion});
  EXPECT_THAT(announcer.Poll(now + kRouterAdvertisementInterval, GetLink()),
              ElementsAre(advertisement, build_arp(kFirstRouter)));
}

TEST_F(LinkTest, ManyClaimsAreAnnouncedInBoundedSteps) {
  constexpr size_t kAddressCount = 100;
  std::vector<std::string> addresses;
  while (addresses.size() < kAddressCount) addresses.push_back("10.244.0." + std::to_string(addresses.size()));
  Announcer announcer;
  announcer.Poll({}, GetLink());
  ApplyChanges({PutRouterPort(kSecondRouter, addresses, 2)});
  size_t frame_count = 0;
  do {
    const size_t count = announcer.Poll({}, GetLink()).size();
    EXPECT_LE(count, Announcer::kMaxAddressesPerPoll);
    frame_count += count;
  } while (announcer.HasBacklog());
  EXPECT_EQ(frame_count, kAddressCount);
}

TEST_F(LinkTest, VrrpReachesOnlyTheOtherOwnersAndArrivesUnchanged) {
  for (const auto& [source, address, receiver] :
       {std::array{"10.0.0.13", "10.0.0.200", "10.0.0.14"}, std::array{"fe80::13", "fd00::200", "fd00::14"}}) {
    const Bytes advertisement = BuildAdvertisement(source, {address});
    const std::vector<Bytes> packets =
        EncapsulateVrrp(GetLink(kFirstRouter), packet::ParseIpPacket(advertisement).value());
    ASSERT_THAT(packets, SizeIs(1));
    const IpPacket outer = packet::ParseIpPacket(packets[0]).value();
    EXPECT_EQ(outer.tuple.destination, ParseAddress(receiver));
    EXPECT_TRUE(std::ranges::equal(DecapsulateVrrp(outer).value().bytes, advertisement));
    EXPECT_THAT(EncapsulateVrrp(GetLink(kGuest), packet::ParseIpPacket(advertisement).value()), IsEmpty());
  }
}

TEST_F(LinkTest, VrrpReachesTheOwnersOfAnyAdvertisedAddress) {
  ApplyChanges({PutPort(kFirstRouter, {"10.0.0.200", "192.0.2.0/24", "fe80::200"}),
                PutPort(kSecondRouter, {"10.0.0.200", "fe80::200"})});
  for (const Bytes& advertisement :
       {BuildAdvertisement("10.0.0.13", {"192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4", "10.0.0.200"}),
        BuildAdvertisement("fe80::13", {"fe80::200"})}) {
    EXPECT_THAT(EncapsulateVrrp(GetLink(kFirstRouter), packet::ParseIpPacket(advertisement).value()), SizeIs(1));
  }
}

TEST_F(LinkTest, AnEncapsulatedAdvertisementCannotHaveAnotherSource) {
  const Bytes outer = packet::PacketBuilder(ParseAddress("10.0.0.11"), ParseAddress("10.0.0.14"))
                          .BuildIp(packet::kVrrpProtocol, BuildAdvertisement("10.0.0.13", {"10.0.0.200"}));
  EXPECT_FALSE(DecapsulateVrrp(packet::ParseIpPacket(outer).value()));
}

}  // namespace
}  // namespace epochwall::ethernet::testing
