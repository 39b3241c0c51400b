// The requests that an Ethernet guest may send, and its arrival after a migration.
#include "switch/ethernet/arp.h"
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::EthernetHeader;
using packet::EtherType;

constexpr MacAddress kGuestMacAddress{0xfa16'3e00'0011};
constexpr MacAddress kBroadcast{0xffff'ffff'ffff};
constexpr size_t kNextHost = 2;

// `client` is the guest.
class EthernetPortTest : public FleetTest {
 protected:
  EthernetPortTest() {
    fleet.config.min_deferring_port_count = 1;
    fleet.takes_update_requests = true;
    Restart(client.host_index);
    proto::Change change = client.PutPort();
    proto::Port& port = *change.mutable_put_port();
    port.clear_udp_address();
    port.set_mac_address(EncodeMacAddress(kGuestMacAddress));
    port.set_next_host(GetHostNumber(kNextHost));
    proto::Change neighbor = server.PutPort();
    neighbor.mutable_put_port()->set_mac_address(EncodeMacAddress(MacAddress{0xfa16'3e00'0012}));
    fleet.Commit(1, {change, neighbor});
    fleet.Run(2s);
  }

  void SendFrame(size_t host_index, EtherType type, const Bytes& payload) {
    const EthernetHeader header(kBroadcast, kGuestMacAddress, type);
    Bytes frame(header.bytes().begin(), header.bytes().end());
    frame.insert(frame.end(), payload.begin(), payload.end());
    fleet.SendFrame(host_index, packet::BuildVmFrame(PortId{client.port}, frame), kEthernetSource);
  }
  Bytes BuildArp(uint16_t operation, MacAddress target_mac_address, const IpAddress& target) const {
    ethernet::MessageWriter writer;
    writer.Write<uint64_t>(0x0001'0800'0604'0000 | operation);
    writer.WriteMacAddress(kGuestMacAddress).WriteAddress(client.GetAddress());
    writer.WriteMacAddress(target_mac_address).WriteAddress(target);
    return writer.bytes();
  }
  void SendArpRequest(const IpAddress& target, size_t host_index = 0) {
    SendFrame(host_index, EtherType::kArp, BuildArp(1, {}, target));
  }
  // To the first probe that the guest has got.
  Bytes BuildProbeAnswer() {
    const Bytes probe = fleet.TakeDeliveries().at(0).frame;
    return BuildArp(2, EthernetHeader(packet::ByteSpan(probe).subspan(packet::kVmLinkHeaderSize)).GetSource(),
                    IpAddress::FromV4(0));
  }
  bool IsBindingRequested() { return !fleet.GetDatapath(kNextHost).TakeClaimRequests(fleet.now()).empty(); }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(EthernetPortTest, !scenario.is_tcp && !scenario.is_ipv6 && !scenario.is_same_host);

TEST_P(EthernetPortTest, HeldRequestsTakeOneTokenEach) {
  for (int count = 0; count < 900; ++count) SendArpRequest(policy::testing::ParseAddress("10.0.0.99"));
  fleet.Run(300ms);
  EXPECT_EQ(CountDrops(DropReason::kLinkRateLimit), 0);
}

TEST_P(EthernetPortTest, MulticastDatagramsTakeNoToken) {
  const Bytes datagram =
      packet::PacketBuilder(client.GetAddress(), policy::testing::ParseAddress("239.1.1.1")).BuildUdp(1, 2);
  for (int count = 0; count < 2000; ++count) SendFrame(0, EtherType::kIpv4, datagram);
  EXPECT_EQ(CountDrops(DropReason::kUnsupportedFrame), 2000);
  SendArpRequest(server.GetAddress());
  EXPECT_EQ(CountDrops(DropReason::kLinkRateLimit), 0);
}

TEST_P(EthernetPortTest, OnlyARarpFrameThatHasNotWaitedRequestsTheBinding) {
  Fleet::Host& host = fleet.GetHost(kNextHost);
  host.last_pause = {fleet.now() - 6s, fleet.now()};
  host.has_unread_frames = true;
  SendFrame(kNextHost, EtherType::kRarp, Bytes(28));
  host.has_unread_frames = false;
  fleet.Run(3s);
  EXPECT_FALSE(IsBindingRequested());
  SendFrame(kNextHost, EtherType::kRarp, Bytes(28));
  EXPECT_TRUE(IsBindingRequested());
}

TEST_P(EthernetPortTest, OnlyARecentAnswerToAProbeRequestsTheBinding) {
  for (const Duration delay : {3000ms, 10ms}) {
    fleet.TakeDeliveries();
    SendArpRequest(server.GetAddress(), kNextHost);
    const Bytes answer = BuildProbeAnswer();
    fleet.Run(delay);
    EXPECT_FALSE(IsBindingRequested());
    SendFrame(kNextHost, EtherType::kArp, answer);
    EXPECT_EQ(IsBindingRequested(), delay < 1s);
    if (delay > 1s) fleet.Run(3s);
  }
}

TEST_P(EthernetPortTest, GuestThatStaysOnThePreviousHostIsNotProbed) {
  proto::Change change = client.PutPort();
  proto::Port& port = *change.mutable_put_port();
  port.clear_udp_address();
  port.set_mac_address(EncodeMacAddress(kGuestMacAddress));
  port.set_next_host(GetHostNumber(kNextHost));
  port.add_previous_hosts(GetHostNumber(kNextHost));
  fleet.Commit(1, {change});
  fleet.TakeDeliveries();
  SendArpRequest(server.GetAddress(), kNextHost);
  fleet.Run(3s);
  EXPECT_TRUE(fleet.TakeDeliveries().empty());
  SendFrame(kNextHost, EtherType::kRarp, Bytes(28));
  EXPECT_TRUE(IsBindingRequested());
}

}  // namespace
}  // namespace epochwall::datapath::testing
