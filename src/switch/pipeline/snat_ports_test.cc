#include "tests/fixtures/pipeline/external_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpAck;
using packet::kTcpSyn;
using packet::PacketBuilder;

EPOCHWALL_EXTERNAL_SUITE(SnatTest, true);
EPOCHWALL_EXTERNAL_SUITE(SnatTcpTest, scenario.is_tcp);
EPOCHWALL_EXTERNAL_SUITE(SnatUdpTest, !scenario.is_tcp);

TEST_P(SnatTest, EveryPortIsUsedOnceForEachDestination) {
  AddBlock(8);
  std::vector<ExternalFlow> flows;
  std::set<uint16_t> l4_ports;
  for (uint16_t l4_port = 1; l4_port <= 8; ++l4_port) {
    ASSERT_TRUE(ConnectOutbound(flows.emplace_back(MakeFlow(l4_port))));
    l4_ports.insert(flows.back().translation.l4_port);
  }
  EXPECT_EQ(l4_ports.size(), 8);
  EXPECT_EQ(*l4_ports.begin(), kFirstSnatPort);
  EXPECT_EQ(*l4_ports.rbegin(), kFirstSnatPort + 7);
  ExternalFlow refused = MakeFlow(9), other = MakeFlow(9, "198.51.100.2");
  EXPECT_FALSE(PassesOutbound(refused, kTcpSyn));
  EXPECT_EQ(CountDrops(DropReason::kSnatPortsExhausted), 1);
  EXPECT_TRUE(ConnectOutbound(other));
  for (const ExternalFlow& flow : flows) ExpectUnchanged(flow);
}

TEST_P(SnatTest, BusyDestinationRequestsTwiceThePorts) {
  AddBlock(64);
  const auto open_flows = [&](uint16_t first_l4_port, uint16_t count) {
    for (uint16_t index = 0; index < count; ++index) {
      const ExternalFlow flow = MakeFlow(first_l4_port + index);
      SendFromVm(BuildPacket(flow.vm, flow.peer, kTcpSyn));
    }
    return fleet.GetDatapath(vm.host_index).TakeClaimRequests(fleet.GetTime().now);
  };
  EXPECT_TRUE(open_flows(1, 32).empty());
  const std::vector<policy::ClaimRequest> requests = open_flows(100, 33);
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests[0].snat_port_count, 128);
}

TEST_P(SnatTest, NewBlockIsUsedOnlyOnceEveryGatewayHasIt) {
  AddBlock(4);
  fleet.Run(200ms);
  fleet.SetRelay(inbound_gateway, false);
  proto::Change block = policy::testing::PutAssignment(kBlock + 1, vm.network, vm.address, "203.0.113.2");
  block.mutable_put_assignment()->set_first_l4_port(kFirstSnatPort + 4);
  block.mutable_put_assignment()->set_l4_port_count(1000);
  fleet.Commit(1, {block});
  for (uint16_t l4_port = 1; l4_port <= 4; ++l4_port) {
    ExternalFlow flow = MakeFlow(l4_port);
    EXPECT_TRUE(ConnectOutbound(flow));
  }
  ExternalFlow waiting = MakeFlow(5);
  EXPECT_FALSE(PassesOutbound(waiting, kTcpSyn, 300ms));
  fleet.SetRelay(inbound_gateway, true);
  EXPECT_EQ(TakePackets(kExternalPort, 300ms).size(), 1);
  EXPECT_TRUE(ConnectOutbound(waiting));
}

TEST_P(SnatTest, RestartedSwitchUsesTheBlocksThatACutOffGatewayHas) {
  AddBlock(1);
  proto::Change block = policy::testing::PutAssignment(kBlock + 1, vm.network, vm.address, "203.0.113.2");
  block.mutable_put_assignment()->set_first_l4_port(kFirstSnatPort + 1);
  block.mutable_put_assignment()->set_l4_port_count(1);
  fleet.Commit(1, {block});
  fleet.Run(200ms);
  for (const size_t index : {kGateway, kOtherGateway}) fleet.SetRelay(index, false);
  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  fleet.Kill(vm.host_index);
  fleet.Start(vm.host_index);
  fleet.Run(500ms);
  for (uint16_t l4_port = 1; l4_port <= 2; ++l4_port) {
    ExternalFlow flow = MakeFlow(l4_port);
    EXPECT_TRUE(ConnectOutbound(flow)) << l4_port;
  }
}

TEST_P(SnatTest, OutsideOpensNothingThroughABlock) {
  AddBlock(1);
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  if (GetParam().is_tcp) {
    EXPECT_FALSE(PassesInbound(flow, kTcpSyn));
  }
  ++flow.peer.l4_port;
  EXPECT_FALSE(PassesInbound(flow, kTcpSyn));
}

TEST_P(SnatTest, TranslationSurvivesARestartAWipeAndAMigration) {
  AddBlock(2);
  ExternalFlow first = MakeFlow(1), second = MakeFlow(2), refused = MakeFlow(3);
  ASSERT_TRUE(ConnectOutbound(first) && ConnectOutbound(second));
  const auto expect_translations = [&] {
    EXPECT_FALSE(PassesOutbound(refused, kTcpSyn));
    for (const ExternalFlow& flow : {first, second}) ExpectUnchanged(flow);
  };
  fleet.Kill(vm.host_index);
  fleet.Start(vm.host_index);
  expect_translations();
  WipeAndStart(vm.host_index);
  expect_translations();
  vm.host_index = 3;
  fleet.Commit(1, {vm.PutPort()});
  expect_translations();
}

TEST_P(SnatTest, FloatingIpTakesOnlyNewConnections) {
  AddBlock();
  ExternalFlow before = MakeFlow(1), after = MakeFlow(2);
  ASSERT_TRUE(ConnectOutbound(before));
  AddFloatingIp();
  ASSERT_TRUE(ConnectOutbound(after));
  EXPECT_EQ(after.translation.address, floating_address);
  EXPECT_FALSE(PassesInbound(MakeFlow(1), kTcpSyn));
  EXPECT_EQ(CountDrops(DropReason::kTupleInUse), 1);
  ExpectUnchanged(before);
}

TEST_P(SnatTcpTest, NewConnectionOnAFinishedTupleUsesTheFloatingIp) {
  AddBlock();
  ExternalFlow closed = MakeFlow(1), unanswered = MakeFlow(2), open = MakeFlow(3);
  ASSERT_TRUE(ConnectOutbound(closed) && PassesOutbound(closed, packet::kTcpRst));
  ASSERT_TRUE(PassesOutbound(unanswered, kTcpSyn) && ConnectOutbound(open));
  AddFloatingIp();
  const auto get_syn_source = [&](const ExternalFlow& flow, uint32_t sequence) {
    SendFromVm(PacketBuilder(flow.vm.address, flow.peer.address)
                   .BuildTcp({flow.vm.l4_port, flow.peer.l4_port, kTcpSyn, sequence}));
    return packet::ParseIpPacket(TakePackets(kExternalPort).at(0)).value().tuple.source;
  };
  EXPECT_EQ(get_syn_source(closed, 500), floating_address);
  EXPECT_NE(get_syn_source(unanswered, 0), floating_address) << "a retransmission keeps its translation";
  EXPECT_EQ(get_syn_source(unanswered, 500), floating_address);
  EXPECT_NE(get_syn_source(open, 500), floating_address) << "a stray SYN ends no connection";
  ExpectUnchanged(open);
}

TEST_P(SnatTest, AddressPairDoesNotUseAnotherPortsBlock) {
  AddBlock();
  const std::string block_address = std::exchange(vm.address, "10.0.0.7");
  proto::Change change = vm.PutPort();
  change.mutable_put_port()->add_addresses(policy::testing::ParsePrefix(block_address).Encode());
  change.mutable_put_port()->set_mac_address(std::string(6, '\x02'));
  proto::PortLink& link = *change.mutable_put_port()->mutable_link();
  link.set_device_name("tap1");
  link.set_fixed_ip_count(1);
  fleet.Commit(1, {change});
  vm.address = block_address;
  ExternalFlow flow = MakeFlow();
  EXPECT_FALSE(PassesOutbound(flow, kTcpSyn, 2500ms));
  EXPECT_EQ(CountDrops(DropReason::kNoAssignment), 1);
  link.set_fixed_ip_count(2);
  fleet.Commit(1, {change});
  EXPECT_TRUE(ConnectOutbound(flow));
}

TEST_P(SnatTest, PortIsReusedOnlyOnceEveryHolderHasDeletedItsConnection) {
  AddBlock(1);
  ExternalFlow first = MakeFlow(1), second = MakeFlow(2);
  ASSERT_TRUE(ConnectOutbound(first));
  fleet.Run(200ms);
  const size_t holder =
      ToNumber(fleet.GetHost(0).store.GetHostPlacement(HostNumber{GetHostNumber(0)}).holders.front().host) -
      GetHostNumber(0);
  fleet.has_controller = false;
  fleet.filter = [&](const TunnelSend& send) { return send.source != holder && send.destination != holder; };
  fleet.GetDatapath(0).DeleteConnections(fleet.GetTime(), {}, {}, UINT32_MAX,
                                         [](const ConnectionView&) { return true; });
  EXPECT_FALSE(PassesOutbound(second, kTcpSyn, 500ms));
  fleet.filter = nullptr;
  EXPECT_EQ(TakePackets(kExternalPort, 1s).size(), 1);
}

TEST_P(SnatTcpTest, NoPortIsChosenWhileSilentHoldersMayHaveItsConnection) {
  AddBlock(1);
  ExternalFlow first = MakeFlow(1), second = MakeFlow(2);
  ASSERT_TRUE(ConnectOutbound(first));
  fleet.Run(200ms);
  std::set<size_t> silent_hosts = {0};
  for (const auto& holder : fleet.GetHost(0).store.GetHostPlacement(HostNumber{GetHostNumber(0)}).holders)
    silent_hosts.insert(ToNumber(holder.host) - GetHostNumber(0));
  fleet.filter = [&](const TunnelSend& send) {
    return !silent_hosts.contains(send.source) && !silent_hosts.contains(send.destination);
  };
  while (silent_hosts.contains(vm.host_index)) ++vm.host_index;
  fleet.Commit(1, {vm.PutPort()});
  for (int attempt = 0; attempt < 5; ++attempt) EXPECT_FALSE(PassesOutbound(second, kTcpSyn, 1s));
  fleet.filter = nullptr;
  fleet.Run(3s);
  ExpectUnchanged(first);
}

TEST_P(SnatTcpTest, RestoredCloseFreesItsPortSoon) {
  AddBlock(1);
  ExternalFlow first = MakeFlow(1), second = MakeFlow(2);
  ASSERT_TRUE(ConnectOutbound(first));
  ASSERT_TRUE(PassesOutbound(first, packet::kTcpRst));
  fleet.Run(200ms);
  WipeAndStart(vm.host_index);
  EXPECT_FALSE(PassesOutbound(second, kTcpSyn));
  fleet.Run(35s);
  EXPECT_TRUE(ConnectOutbound(second));
}

TEST_P(SnatTcpTest, BurstIsTranslatedBeforeItIsSegmented) {
  AddBlock();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  Bytes burst = PacketBuilder(flow.vm.address, flow.peer.address)
                    .BuildTcp({flow.vm.l4_port, flow.peer.l4_port, kTcpAck, 1, 1}, Bytes(3000, 7));
  const auto sum_pseudo_header = [](packet::ByteSpan ip) {
    return packet::SumWords(ip.subspan(12, 8)) + IPPROTO_TCP + ip.size() - packet::kIpv4HeaderSize;
  };
  packet::Store<uint16_t>(&burst[packet::kIpv4HeaderSize + 16], packet::FoldChecksum(sum_pseudo_header(burst)));
  fleet.SendFrame(0, packet::BuildVmFrame(PortId{vm.port}, burst), kVmAddress, 1000);
  const std::vector<Bytes> segments = TakePackets(kExternalPort);
  EXPECT_EQ(segments.size(), 3);
  for (const packet::ByteSpan segment : segments) {
    const packet::Tuple tuple = packet::ParseIpPacket(segment).value().tuple;
    EXPECT_EQ((SocketAddress{tuple.source, tuple.ports.src_port}), flow.translation);
    EXPECT_EQ(packet::ComputeChecksum(segment.subspan(packet::kIpv4HeaderSize), sum_pseudo_header(segment)), 0);
  }
}

// More flows than one slice of the index's scan, or one packet's search, covers.
class SnatLargeTest : public ExternalTest {
 protected:
  static constexpr uint16_t kPortCount = 8192;  // The switch requests no more.

  SnatLargeTest() {
    fleet.config.max_entries = 250'000;
    for (size_t index = 0; index < kHostCount; ++index) WipeAndStart(index);
    fleet.Run(2s);
    AddBlock(kPortCount);
  }

  void SendOpens(uint16_t first_l4_port, uint16_t count, const char* peer) {
    for (uint16_t index = 0; index < count; ++index) {
      const ExternalFlow flow = MakeFlow(first_l4_port + index, peer);
      SendFromVm(BuildPacket(flow.vm, flow.peer, kTcpSyn));
    }
  }
  // Returns the translations.
  std::set<uint16_t> OpenFlows(uint16_t first_l4_port, uint16_t count, const char* peer) {
    constexpr uint16_t kBurstSize = 100;
    std::set<uint16_t> l4_ports;
    for (uint16_t index = 0; index < count; index += kBurstSize) {
      SendOpens(first_l4_port + index, std::min<int>(kBurstSize, count - index), peer);
      for (const Bytes& bytes : TakePackets(kExternalPort, index + 2 * kBurstSize < count ? 20ms : 300ms))
        l4_ports.insert(packet::ParseIpPacket(bytes).value().tuple.ports.src_port);
    }
    return l4_ports;
  }
  uint64_t CountRevalidations() { return fleet.GetDatapath(vm.host_index).GetCounters().revalidations; }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(SnatLargeTest, !scenario.is_tcp && !scenario.is_ipv6 && !scenario.is_same_host);

TEST_P(SnatLargeTest, OpensToExhaustedDestinationsDoBoundedWork) {
  const std::array peers{"198.51.100.1", "198.51.100.2"};
  for (const char* peer : peers) ASSERT_EQ(OpenFlows(1, kPortCount, peer).size(), kPortCount);
  // Each probe of a used port revalidates its connection.
  fleet.Commit(1, {vm.DeleteRule(kIngress), vm.DeleteRule(kEgress), vm.PutRule(kEgress)});
  const uint64_t revalidation_count = CountRevalidations();
  for (uint16_t index = 0; index < 64; ++index) SendOpens(10'000 + index, 1, peers[index % 2]);
  EXPECT_LT(CountRevalidations() - revalidation_count, kPortCount / 2);
  EXPECT_TRUE(TakePackets(kExternalPort, 1s).empty());
  EXPECT_EQ(CountDrops(DropReason::kSnatPortsExhausted), 64);
}

TEST_P(SnatLargeTest, RetriesToExhaustedDestinationsLeaveTimeForOtherOpens) {
  std::vector<std::string> peers;
  for (int index = 1; index <= 12; ++index) {
    peers.push_back("198.51.100." + std::to_string(index));
    ASSERT_EQ(OpenFlows(1, kPortCount, peers.back().c_str()).size(), kPortCount);
  }
  int prompt_open_count = 0;
  for (uint16_t round = 0; round < 300; ++round) {
    for (const std::string& peer : peers) SendOpens(10'000 + round, 1, peer.c_str());
    SendOpens(1 + round, 1, "198.51.100.99");
    const bool is_prompt = TakePackets(kExternalPort, 20ms).size() == 1;
    if (round >= 100) prompt_open_count += is_prompt;
  }
  EXPECT_GT(prompt_open_count, 150) << "of 200";
}

TEST_P(SnatLargeTest, IndexIsRebuiltInSlicesAndWholly) {
  std::set<uint16_t> l4_ports = OpenFlows(1, kPortCount - 100, "198.51.100.1");
  ExternalFlow last = MakeFlow(kPortCount);
  ASSERT_TRUE(PassesOutbound(last, kTcpSyn, 300ms));
  l4_ports.insert(last.translation.l4_port);
  fleet.Kill(vm.host_index);
  fleet.Start(vm.host_index);
  fleet.Run(1s);

  fleet.GetHost(vm.host_index).has_timers = false;
  EXPECT_TRUE(PassesInbound(last)) << "a reply has waited for the whole index";
  ExternalFlow opened = MakeFlow(1, "198.51.100.2");
  EXPECT_FALSE(PassesOutbound(opened, kTcpSyn)) << "two calls have scanned the whole table";
  fleet.GetHost(vm.host_index).has_timers = true;
  EXPECT_EQ(TakePackets(kExternalPort).size(), 1);
  l4_ports.merge(OpenFlows(10'000, 99, "198.51.100.1"));
  EXPECT_EQ(l4_ports.size(), kPortCount);
}

TEST_P(SnatUdpTest, EveryIcmpQueryIsTranslated) {
  AddBlock();
  const IpAddress peer = MakeFlow().peer.address;
  const auto set_type = [](Bytes bytes, uint8_t type) {
    bytes[20] = type;
    return bytes;
  };
  for (const uint8_t type : {13, 15, 17, 37, 42}) {
    SendFromVm(set_type(PacketBuilder(vm.GetAddress(), peer).BuildEchoRequest(7, 1), type));
    const std::vector<Bytes> requests = TakePackets(kExternalPort);
    ASSERT_EQ(requests.size(), 1) << int{type};
    const packet::Tuple tuple = packet::ParseIpPacket(requests[0]).value().tuple;
    SendFromOutside(set_type(PacketBuilder(peer, tuple.source).BuildEchoReply(tuple.ports.src_port, 1), type + 1));
    const std::vector<Bytes> replies = TakePackets(PortId{vm.port});
    ASSERT_EQ(replies.size(), 1) << int{type};
    EXPECT_EQ(packet::ParseIpPacket(replies[0]).value().icmp_identifier, 7);
  }
}

TEST_P(SnatUdpTest, EchoIdentifierIsTranslatedAndOtherProtocolsAreRefused) {
  AddBlock(1);
  const PacketBuilder inside(vm.GetAddress(), MakeFlow().peer.address);
  const PacketBuilder outside(policy::testing::ParseAddress("203.0.113.2"), MakeFlow().peer.address);
  SendFromVm(inside.BuildEchoRequest(7, 1));
  EXPECT_EQ(TakePackets(kExternalPort),
            std::vector<Bytes>{DecrementHopLimit(outside.BuildEchoRequest(kFirstSnatPort, 1))});
  SendFromOutside(outside.Reverse().BuildEchoReply(kFirstSnatPort, 1));
  EXPECT_EQ(TakePackets(PortId{vm.port}), std::vector<Bytes>{inside.Reverse().BuildEchoReply(7, 1)});
  SendFromVm(inside.BuildIp(IPPROTO_GRE, Bytes(8)));
  EXPECT_TRUE(TakePackets(kExternalPort, 2500ms).empty());
  EXPECT_EQ(CountDrops(DropReason::kNoAssignment), 1);
}

}  // namespace
}  // namespace epochwall::datapath::testing
