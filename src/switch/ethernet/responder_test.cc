// The end-to-end tests have stock clients. These are the cases that they cannot easily produce.
#include "switch/ethernet/responder.h"

#include <gmock/gmock.h>

#include <map>

#include "absl/strings/escaping.h"
#include "switch/packet/builder.h"
#include "tests/fixtures/ethernet/test_network.h"

namespace epochwall::ethernet::testing {
namespace {

using Status = Response::Status;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr MacAddress kGuestMacAddress = GetTestMacAddress(kGuest);
constexpr uint8_t kDiscover = 1, kRequest = 3, kInform = 8;

std::string FormatHex(ByteSpan bytes) { return absl::BytesToHexString(std::string(bytes.begin(), bytes.end())); }

class ResponderTest : public ::testing::Test, protected TestNetwork {
 protected:
  Response Respond(EtherType type, const Bytes& payload, uint64_t port = kGuest) const {
    return RespondToFrame(GetLink(port), {kBroadcastMacAddress, GetTestMacAddress(port), type}, payload);
  }
  static Bytes BuildArpRequest(std::string_view sender, std::string_view target, uint64_t port = kGuest) {
    MessageWriter writer;
    writer.Write<uint64_t>(0x0001'0800'0604'0001)
        .WriteMacAddress(GetTestMacAddress(port))
        .WriteAddress(ParseAddress(sender));
    return writer.WriteMacAddress({}).WriteAddress(ParseAddress(target)).bytes();
  }
  static Bytes BuildSolicitation(std::string_view source, std::string_view target) {
    return packet::PacketBuilder(ParseAddress(source), ParseAddress("ff02::1:ff00:200"))
        .BuildIcmp(135, 0, 0, MessageWriter().WriteAddress(ParseAddress(target)).bytes());
  }
  static Bytes BuildDhcp4(uint8_t type, std::string_view client_address = "0.0.0.0",
                          MacAddress mac_address = kGuestMacAddress) {
    MessageWriter writer;
    writer.Write<uint32_t>(0x01010600).PadTo(12).WriteAddress(ParseAddress(client_address)).PadTo(28);
    writer.WriteMacAddress(mac_address).PadTo(236).Write<uint32_t>(0x63825363).Write<uint32_t>(0x350100ff | type << 8);
    return packet::PacketBuilder(ParseAddress(client_address), ParseAddress("255.255.255.255"))
        .BuildUdp(68, 67, writer.bytes());
  }
  // With a client ID, and an association that has `address`.
  static Bytes BuildDhcp6(uint8_t type, std::string_view address) {
    MessageWriter writer;
    writer.Write<uint32_t>(type << 24).Write<uint64_t>(0x0001'0004'0003'0001).Write<uint32_t>(0x0003'0028).PadTo(28);
    writer.Write<uint32_t>(0x0005'0018).WriteAddress(ParseAddress(address)).Write<uint64_t>(0);
    return packet::PacketBuilder(ParseAddress("fe80::99"), ParseAddress("ff02::1:2"))
        .BuildUdp(546, 547, writer.bytes());
  }
  // In hexadecimal, by code. The parts of a long option are joined.
  std::map<int, std::string> RequestOptions(const Bytes& request) const {
    const Bytes reply = Respond(EtherType::kIpv4, request).reply.value().payload;
    EXPECT_LE(reply.size(), GetLink().port.mtu);
    packet::Reader reader(ByteSpan(reply).subspan(28 + 240));
    std::map<int, std::string> options;
    for (int code = 0; (code = reader.Read<uint8_t>()) != UINT8_MAX && reader.is_valid();)
      options[code] += FormatHex(reader.ReadBytes(reader.Read<uint8_t>()));
    return options;
  }
  std::string RequestDhcp6(uint8_t type, std::string_view address) const {
    return FormatHex(Respond(EtherType::kIpv6, BuildDhcp6(type, address)).reply.value().payload);
  }
};

TEST_F(ResponderTest, ProbesFindConflictsOnlyForOtherPortsAddresses) {
  EXPECT_FALSE(Respond(EtherType::kArp, BuildArpRequest("0.0.0.0", "10.0.0.200", kSecondRouter), kSecondRouter).reply);
  EXPECT_FALSE(Respond(EtherType::kIpv6, BuildSolicitation("::", "fd00::200"), kSecondRouter).reply);
  EXPECT_TRUE(Respond(EtherType::kArp, BuildArpRequest("0.0.0.0", "10.0.0.200")).reply);
  EXPECT_TRUE(Respond(EtherType::kIpv6, BuildSolicitation("::", "fd00::200")).reply);
}

TEST_F(ResponderTest, OnlyAnOwnerAnnouncesAnAddress) {
  EXPECT_EQ(Respond(EtherType::kArp, BuildArpRequest("10.0.0.200", "10.0.0.200", kSecondRouter), kSecondRouter)
                .announcement.addresses,
            std::vector{ParseAddress("10.0.0.200")});
  EXPECT_EQ(Respond(EtherType::kArp, BuildArpRequest("10.0.0.200", "10.0.0.200")).status, Status::kForged);
  EXPECT_EQ(Respond(EtherType::kArp, BuildArpRequest("10.0.0.11", "10.0.0.12", kNeighbor)).status, Status::kForged);
}

TEST_F(ResponderTest, Dhcp4RenewsOnlyAFixedIpOfThePortItself) {
  EXPECT_EQ(RequestOptions(BuildDhcp4(kRequest, "10.0.0.11"))[53], "05");
  EXPECT_EQ(RequestOptions(BuildDhcp4(kRequest, "10.0.0.12"))[53], "06");
  EXPECT_FALSE(RequestOptions(BuildDhcp4(kInform, "10.0.0.11")).contains(51));
  EXPECT_EQ(Respond(EtherType::kIpv4, BuildDhcp4(kDiscover, "0.0.0.0", GetTestMacAddress(kNeighbor))).status,
            Status::kForged);
}

TEST_F(ResponderTest, Dhcp4RoutesCoverAMissingOrOffLinkGateway) {
  EXPECT_FALSE(RequestOptions(BuildDhcp4(kDiscover)).contains(121));
  ApplyChanges({PutSubnet(21, "10.0.0.0/24", "192.0.2.1")});
  EXPECT_EQ(RequestOptions(BuildDhcp4(kDiscover))[121],
            "20c000020100000000"
            "00c0000201");
  ApplyChanges({PutSubnet(21, "10.0.0.0/24", ""), PutSubnet(23, "10.1.0.0/16", "")});
  auto options = RequestOptions(BuildDhcp4(kDiscover));
  EXPECT_EQ(options[121], "100a0100000000");
  EXPECT_FALSE(options.contains(3));
  // A renewal is sent to this address.
  EXPECT_EQ(options[54], "0a000000");
  EXPECT_TRUE(Respond(EtherType::kArp, BuildArpRequest("10.0.0.11", "10.0.0.0")).reply);
}

TEST_F(ResponderTest, TheLargestDhcp4ReplyFitsTheSmallestMtu) {
  proto::Change subnet = PutSubnet(21, "10.0.0.0/24", "192.0.2.1");
  for (int index = 0; index < 64; ++index) {
    if (index < 16) subnet.mutable_put_subnet()->add_name_servers(IpAddress::FromV4(index).Encode());
    proto::Router::Route& route = *subnet.mutable_put_subnet()->add_routes();
    route.set_destination(IpPrefix{IpAddress::FromV4(index), 32}.Encode());
    route.set_next_hop(ParseAddress("10.0.0.9").Encode());
  }
  proto::Change port = PutPort(kGuest);
  port.mutable_put_port()->set_mtu(kMinNetworkMtu);
  proto::DhcpOption& option = *port.mutable_put_port()->mutable_link()->add_dhcp_options();
  option.set_code(252);
  option.set_value(std::string(298, 'x'));
  ApplyChanges({subnet, port});
  auto options = RequestOptions(BuildDhcp4(kDiscover));
  EXPECT_EQ(options[121].size(), 2 * (65 * 9 + 5));
  EXPECT_EQ(options[252].size(), 2 * 298);
}

TEST_F(ResponderTest, Dhcp6WithdrawsAnAddressThatThePortHasLost) {
  constexpr uint8_t kConfirm = 4, kRenew = 5;
  const std::string prefix = "fd00000000000000000000000000";
  const std::string reply = RequestDhcp6(kRenew, "fd00::99");
  EXPECT_THAT(reply, HasSubstr(prefix + "0011"
                                        "0001518000015180"));
  EXPECT_THAT(reply, HasSubstr(prefix + "0099"
                                        "0000000000000000"));
  EXPECT_THAT(RequestDhcp6(kConfirm, "fd00::99"), HasSubstr("000d00020004"));
  EXPECT_THAT(RequestDhcp6(kConfirm, "fd00::11"), Not(HasSubstr("000d00020004")));
}

TEST_F(ResponderTest, TruncatedRequestsGetNoReply) {
  const Bytes arp = BuildArpRequest("10.0.0.11", "10.0.0.12");
  for (size_t size = 0; size < arp.size(); ++size)
    EXPECT_EQ(Respond(EtherType::kArp, Bytes(arp.data(), arp.data() + size)).status, Status::kMalformed);
  const Bytes request = BuildDhcp4(kDiscover);
  const packet::PacketBuilder builder(IpAddress(), ParseAddress("255.255.255.255"));
  for (size_t size = 0; size < 243; ++size)
    EXPECT_FALSE(Respond(EtherType::kIpv4, builder.BuildUdp(68, 67, ByteSpan(request).subspan(28, size))).reply);
}

}  // namespace
}  // namespace epochwall::ethernet::testing
