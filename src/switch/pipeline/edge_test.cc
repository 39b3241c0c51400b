#include "switch/pipeline/edge.h"

#include <gmock/gmock.h>

#include "protocol/policy/assignment_number.h"
#include "tests/fixtures/pipeline/test_fleet.h"
#include "tests/fixtures/policy/router_changes.h"

namespace epochwall::datapath::testing {
namespace {

using packet::PacketBuilder;
using policy::testing::DeleteAssignment;
using policy::testing::ParseAddress;
using policy::testing::PutAssignment;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr size_t kGateway = 2, kOtherGateway = 3;
constexpr uint64_t kFloatingIp = policy::MakeAssignmentNumber(50), kOtherFloatingIp = policy::MakeAssignmentNumber(51);
constexpr char kPublicAddress[] = "203.0.113.10", kOtherPublicAddress[] = "203.0.113.11", kOutside[] = "198.51.100.1";

Bytes BuildSegment(const char* source, const char* destination, uint8_t flags = packet::kTcpAck) {
  return PacketBuilder(ParseAddress(source), ParseAddress(destination)).BuildTcp({1000, 2000, flags});
}

// The test plays the hosts, the relay and the outside of one gateway.
class EdgeTest : public ::testing::TestWithParam<size_t>, private Output {
 protected:
  struct HostPacket {
    Endpoint peer;
    PacketHeader header;
    Bytes bytes;
  };

  EdgeTest() {
    std::vector<proto::Change> cluster{PutClusterVersion(), PutHost(0), PutHost(1), PutHost(kGateway),
                                       PutHost(kOtherGateway)};
    for (const size_t index : {kGateway, kOtherGateway}) cluster[index + 1].mutable_put_host()->set_is_gateway(true);
    Commit(0, cluster);
    Commit(vm.tenant, {vm.PutPort(), vm.PutRule(proto::Rule::EGRESS),
                       PutAssignment(kFloatingIp, vm.network, vm.address, kPublicAddress)});
    Commit(other.tenant,
           {other.PutPort(), PutAssignment(kOtherFloatingIp, other.network, other.address, kOtherPublicAddress)});
    gateway.SetStartEpoch(GetTime(), store.applied_epoch());
    RenewLease();
  }

  Time GetTime() const { return {now, WallTime()}; }
  Epoch Commit(uint64_t scope, const std::vector<proto::Change>& changes) {
    const policy::PreparedUpdate update = store.Prepare(policy::testing::MakeDeltas(scope, changes));
    std::optional<Datapath::ExclusiveAccess> access;
    if (gateway.NeedsExclusiveAccess(*update)) access.emplace(gateway);
    gateway.HandlePolicyChange(GetTime(), store.Commit(store.applied_epoch() + 1, update));
    return store.applied_epoch();
  }
  void RenewLease() {
    leases.Add(now, {store.applied_epoch(), now + lease::kLeaseDuration}, lease::Grantor::kRelay);
    gateway.HandleLease(GetTime());
  }
  void Run(Duration duration) {
    for (const Instant end = now + duration; now < end; now += 1ms) gateway.Tick(GetTime());
  }

  void SendFromOutside(const Bytes& ip_packet, CoarseInstant min_arrival_time = CoarseInstant::max()) {
    Bytes frame = packet::BuildVmFrame(kExternalPort, ip_packet);
    gateway.ProcessVmFrames(GetTime(), std::array{Datagram{.bytes = frame, .min_arrival_time = min_arrival_time}},
                            GetParam() - 1);
  }
  void SendFromVm(const Bytes& ip_packet, Epoch stamp, uint16_t orientation = PacketHeader::kSourceMayOpen,
                  Duration queue_time = {}) {
    const PacketHeader header{.stamp = stamp,
                              .source_port = PortId{vm.port},
                              .destination_port = PortId{kFloatingIp},
                              .tenant = TenantId{vm.tenant},
                              .flags = static_cast<uint16_t>(PacketHeader::kExternal | orientation)};
    Bytes datagram(packet::kPacketHeaderSize + ip_packet.size());
    codec_.SealPacket(header, GetTunnelAddress(kGateway), ip_packet, datagram.data());
    const auto arrival_time = std::chrono::floor<CoarseInstant::duration>(now - queue_time);
    gateway.ProcessTunnelDatagrams(
        GetTime(),
        std::array{Datagram{.source = GetTunnelAddress(0), .bytes = datagram, .min_arrival_time = arrival_time}},
        GetParam() - 1);
  }
  void SendMessage(const MessageWriter& message) {
    replica::Outbox outbox([&](Endpoint peer, packet::ByteSpan payload) {
      Bytes datagram(packet::kMessageHeaderSize + payload.size());
      codec_.SealMessages(peer, payload, datagram.data());
      gateway.ProcessTunnelDatagrams(GetTime(), std::array{Datagram{GetTunnelAddress(0), datagram}});
    });
    outbox.Add(GetTunnelAddress(kGateway), message);
    outbox.Flush();
  }

  std::vector<HostPacket> TakeHostPackets() {
    OpenDatagrams();
    return std::exchange(packets_, {});
  }
  // The bodies of those for `peer_index`. It discards the others.
  std::vector<Bytes> TakeMessages(MessageType type, size_t peer_index = 0) {
    OpenDatagrams();
    std::vector<Bytes> bodies = messages_[{GetTunnelAddress(peer_index), type}];
    messages_.clear();
    return bodies;
  }
  std::vector<Delivery> TakeOutsidePackets() { return std::exchange(deliveries_, {}); }
  uint64_t CountDrops(DropReason reason, uint64_t tenant = 0) const {
    return gateway.GetDropCounts(TenantId{tenant})[static_cast<size_t>(reason)];
  }
  void PutBlock(uint64_t number, uint16_t first_l4_port, const Vm& owner) {
    proto::Change block = PutAssignment(number, owner.network, owner.address, "203.0.113.20");
    block.mutable_put_assignment()->set_first_l4_port(first_l4_port);
    block.mutable_put_assignment()->set_l4_port_count(1024);
    Commit(owner.tenant, {owner.PutPort(), block});
  }

 private:
  uint8_t* ReserveTunnel(TenantId, Endpoint peer, size_t size, uint32_t) override {
    return datagrams_.emplace_back(peer, Bytes(size)).second.data();
  }
  uint8_t* ReserveVm(TenantId, Endpoint, size_t size, uint32_t, lease::Lease lease) override {
    return deliveries_.emplace_back(Delivery{kGateway, lease.expiry, Bytes(size)}).frame.data();
  }
  DeviceState GetDeviceState(PortId, Endpoint) override { return device_state; }
  void OpenDatagrams() {
    for (const auto& [peer, bytes] : std::exchange(datagrams_, {})) {
      Bytes plaintext;
      const packet::TunnelDatagram datagram =
          codec_.InspectDatagram(GetTunnelAddress(kGateway), peer, bytes, plaintext);
      if (datagram.kind == packet::TunnelDatagram::Kind::kPacket) {
        packets_.push_back({peer, datagram.header, {datagram.payload.begin(), datagram.payload.end()}});
        continue;
      }
      replica::ForEachMessage(datagram.payload, [&, peer = peer](MessageType type, packet::Reader body) {
        messages_[{peer, type}].emplace_back(body.rest().begin(), body.rest().end());
        return true;
      });
    }
  }

  const Config config_{.cluster_id = "test",
                       .host_id = "host-2",
                       .tunnel_address = GetTunnelAddress(kGateway),
                       .keys = {{1, {42}}},
                       .max_entries = 100,
                       .worker_count = GetParam(),
                       .is_gateway = true};
  packet::TunnelCodec codec_{{config_.cluster_id, GetTunnelAddress(0)}, config_.keys};
  conntrack::MemoryStorage storage_{Datapath::GetMaxStorageSize(config_.max_entries, /*partition_count=*/0)};
  std::vector<std::pair<Endpoint, Bytes>> datagrams_;
  std::vector<HostPacket> packets_;
  std::map<std::pair<Endpoint, MessageType>, std::vector<Bytes>> messages_;
  std::vector<Delivery> deliveries_;

 protected:
  Vm vm{.port = 10, .host_index = 0, .address = "10.0.0.1", .tenant = 1, .network = 2};
  const Vm other{.port = 11, .host_index = 1, .address = "10.0.0.1", .tenant = 3, .network = 4};
  const Bytes inbound = BuildSegment(kOutside, kPublicAddress);
  const Bytes outbound = BuildSegment(kPublicAddress, kOutside);
  Instant now{1000s};
  DeviceState device_state = DeviceState::kPresent;
  policy::Store store;
  lease::LeaseSet leases;
  Datapath gateway{config_, store, leases, storage_, *this, GetTime()};
};

INSTANTIATE_TEST_SUITE_P(Workers, EdgeTest, ::testing::Values(1, 3));

TEST_P(EdgeTest, PassesAnInboundPacketUnchangedAndWithoutAStamp) {
  SendFromOutside(inbound);
  const std::vector<HostPacket> packets = TakeHostPackets();
  ASSERT_THAT(packets, SizeIs(1));
  EXPECT_EQ(packets[0].peer, GetTunnelAddress(0));
  EXPECT_EQ(packets[0].bytes, inbound);
  EXPECT_EQ(packets[0].header.source_port, PortId{kFloatingIp});
  EXPECT_EQ(packets[0].header.destination_port, PortId{vm.port});
  EXPECT_EQ(packets[0].header.tenant, TenantId{vm.tenant});
  EXPECT_EQ(packets[0].header.flags, PacketHeader::kExternal);
}

TEST_P(EdgeTest, DropsUnassignedAndSpoofedInboundPackets) {
  SendFromOutside(BuildSegment(kOutside, "203.0.113.99"));
  SendFromOutside(BuildSegment(kOtherPublicAddress, kPublicAddress));
  const PacketBuilder router(ParseAddress(kOutside), ParseAddress(kPublicAddress));
  SendFromOutside(router.BuildTooBig(1300, BuildSegment(kPublicAddress, kOtherPublicAddress)));
  EXPECT_THAT(TakeHostPackets(), IsEmpty());
  EXPECT_EQ(CountDrops(DropReason::kNoAssignment), 1);
  EXPECT_EQ(CountDrops(DropReason::kSpoofedSource, vm.tenant), 2);
  SendFromOutside(router.BuildTooBig(1300, outbound));
  EXPECT_THAT(TakeHostPackets(), SizeIs(1));
}

TEST_P(EdgeTest, MapsAnIpv6PrefixToThePortThatHasTheAddress) {
  const Vm server{.port = 12, .host_index = 1, .address = "2001:db8:1::7"};
  Commit(server.tenant,
         {server.PutPort(), PutAssignment(kFloatingIp + 2, server.network, "2001:db8:1::", "2001:db8:1::")});
  SendFromOutside(BuildSegment("2001:db8:ffff::1", "2001:db8:1::7"));
  SendFromOutside(BuildSegment("2001:db8:ffff::1", "2001:db8:1::8"));
  const std::vector<HostPacket> packets = TakeHostPackets();
  ASSERT_THAT(packets, SizeIs(1));
  EXPECT_EQ(packets[0].header.destination_port, PortId{server.port});
  EXPECT_EQ(CountDrops(DropReason::kNoRoute, server.tenant), 1);
}

// The worker has read the clock before the pause, and the control thread has applied the new owner after it.
TEST_P(EdgeTest, DiscardsAPacketThatWaitedWhileItsAddressChangedTenant) {
  const Instant arrival_time = now;
  now += 200s;
  Commit(vm.tenant, {DeleteAssignment(kFloatingIp)});
  Commit(other.tenant, {PutAssignment(kFloatingIp + 2, other.network, other.address, kPublicAddress)});
  now = arrival_time;
  SendFromOutside(inbound, std::chrono::floor<CoarseInstant::duration>(arrival_time));
  EXPECT_THAT(TakeHostPackets(), IsEmpty());
  EXPECT_EQ(CountDrops(DropReason::kStalePacket), 1);
  now += 200s;
  SendFromOutside(inbound, std::chrono::floor<CoarseInstant::duration>(now - 900ms));
  EXPECT_THAT(TakeHostPackets(), SizeIs(1));
}

TEST_P(EdgeTest, DiscardsAHairpinThatWaitedThroughTheQuarantineUnderALiveLease) {
  Commit(other.tenant, {DeleteAssignment(kOtherFloatingIp)});
  const Epoch stamp = store.applied_epoch();
  Run(1ms);
  now += 181s;
  RenewLease();
  const Vm next{.port = 30, .host_index = 1, .address = "10.0.0.3", .tenant = 9, .network = 10};
  Commit(next.tenant,
         {next.PutPort(), PutAssignment(kFloatingIp + 2, next.network, next.address, kOtherPublicAddress)});
  RenewLease();
  SendFromVm(BuildSegment(kPublicAddress, kOtherPublicAddress), stamp, PacketHeader::kSourceMayOpen,
             /*queue_time=*/181s);
  EXPECT_THAT(TakeHostPackets(), IsEmpty());
  // A new packet may have the same stamp.
  SendFromVm(BuildSegment(kPublicAddress, kOtherPublicAddress), stamp);
  EXPECT_THAT(TakeHostPackets(), SizeIs(1));
}

TEST_P(EdgeTest, DiscardsAHairpinThatWaitedForALeaseThroughTheQuarantine) {
  now += 3s;
  Commit(other.tenant, {DeleteAssignment(kOtherFloatingIp)});
  SendFromVm(BuildSegment(kPublicAddress, kOtherPublicAddress), store.applied_epoch());
  now += 181s;
  const Vm next{.port = 30, .host_index = 1, .address = "10.0.0.3", .tenant = 9, .network = 10};
  Commit(next.tenant,
         {next.PutPort(), PutAssignment(kFloatingIp + 2, next.network, next.address, kOtherPublicAddress)});
  RenewLease();
  Run(10ms);
  EXPECT_THAT(TakeHostPackets(), IsEmpty());
  EXPECT_EQ(CountDrops(DropReason::kStalePacket, vm.tenant), 1);
}

TEST_P(EdgeTest, KeepsASynFloodOffItsHost) {
  const Bytes syn = BuildSegment(kOutside, kPublicAddress, packet::kTcpSyn);
  for (int count = 0; count < 21'000; ++count) SendFromOutside(syn);
  EXPECT_EQ(TakeHostPackets().size(), 20'000);
  EXPECT_EQ(CountDrops(DropReason::kOutsideOpenLimit, vm.tenant), 1000);
  SendFromOutside(inbound);
  SendFromOutside(BuildSegment(kOutside, kOtherPublicAddress, packet::kTcpSyn));
  now += 1s;
  SendFromOutside(syn);
  EXPECT_THAT(TakeHostPackets(), SizeIs(3));
}

TEST_P(EdgeTest, FollowsAnAnnouncedMigration) {
  vm.host_index = 1;
  Commit(vm.tenant, {vm.PutPort()});
  SendMessage(MessageWriter(MessageType::kAnnouncement, {vm.port, store.applied_epoch() + 1, GetHostNumber(kGateway)}));
  SendFromOutside(inbound);
  EXPECT_EQ(TakeHostPackets().at(0).peer, GetTunnelAddress(0));
}

TEST_P(EdgeTest, SendsOutboundPacketsOnlyUnderALease) {
  SendFromVm(outbound, store.applied_epoch());
  const std::vector<Delivery> packets = TakeOutsidePackets();
  ASSERT_THAT(packets, SizeIs(1));
  EXPECT_EQ(packets[0].frame, packet::BuildVmFrame(kExternalPort, outbound));
  EXPECT_EQ(packets[0].deadline, now + lease::kLeaseDuration);

  now += lease::kLeaseDuration;
  SendFromVm(outbound, store.applied_epoch());
  Run(1s);
  EXPECT_THAT(TakeOutsidePackets(), IsEmpty());
  EXPECT_EQ(CountDrops(DropReason::kLeaseExpired, vm.tenant), 1);
}

TEST_P(EdgeTest, ACutOffGatewayGetsItsLeaseFromTheSender) {
  now += 10s;
  const Epoch stamp = store.applied_epoch() + 5;
  SendFromVm(outbound, stamp);
  Run(2ms);
  EXPECT_THAT(TakeOutsidePackets(), IsEmpty());
  const uint64_t nonce = packet::Reader(TakeMessages(MessageType::kLeaseRequest).at(0)).Read<uint64_t>();
  SendMessage(MessageWriter(MessageType::kLeaseGrant, {nonce, stamp, Duration(1s).count()}));
  Run(2ms);
  EXPECT_THAT(TakeOutsidePackets(), SizeIs(1));
}

TEST_P(EdgeTest, AnAppliedDenyStopsPacketsWithOlderStampsAtOnce) {
  const Epoch stamp = store.applied_epoch();
  const Epoch deny_epoch = Commit(vm.tenant, {vm.DeleteRule(proto::Rule::EGRESS)});
  SendFromVm(outbound, stamp);
  EXPECT_THAT(TakeOutsidePackets(), IsEmpty());
  EXPECT_EQ(CountDrops(DropReason::kConnectionBlocked, vm.tenant), 1);
  SendFromVm(outbound, deny_epoch + 1);
  EXPECT_THAT(TakeOutsidePackets(), SizeIs(1));
}

TEST_P(EdgeTest, TheEndOfAnAssignmentStopsItsPackets) {
  const Epoch stamp = store.applied_epoch();
  Commit(vm.tenant, {DeleteAssignment(kFloatingIp)});
  SendFromVm(outbound, stamp);
  EXPECT_THAT(TakeOutsidePackets(), IsEmpty());
  EXPECT_EQ(CountDrops(DropReason::kNoAssignment), 1);
}

TEST_P(EdgeTest, JudgesBothDirectionsForACutOffHost) {
  const Epoch stamp = store.applied_epoch();
  now += 10s;
  const Epoch epoch = Commit(vm.tenant, {Vm{.port = 12, .address = vm.address + "0"}.PutPort(),
                                         PutAssignment(kFloatingIp + 2, vm.network, "10.0.0.10", "203.0.113.12")});
  RenewLease();
  SendFromVm(outbound, stamp, PacketHeader::kSourceMayOpen);
  EXPECT_THAT(TakeOutsidePackets(), SizeIs(1));
  SendFromVm(outbound, stamp, PacketHeader::kDestinationMayOpen);
  SendFromVm(outbound, stamp, /*orientation=*/0);
  EXPECT_THAT(TakeOutsidePackets(), IsEmpty());

  SendFromOutside(inbound);
  const PacketHeader header = TakeHostPackets().at(0).header;
  EXPECT_EQ(header.stamp, epoch);
  EXPECT_EQ(header.flags, PacketHeader::kExternal | PacketHeader::kDestinationMayOpen);
  now += 11s;
  SendFromOutside(inbound);
  EXPECT_EQ(TakeHostPackets().at(0).header.flags, PacketHeader::kExternal);
}

TEST_P(EdgeTest, AFormerHostsPacketsLastOnlyAsLongAsTheLeaseForTheirStamp) {
  const Epoch stamp = store.applied_epoch();
  vm.host_index = 1;
  proto::Change migration = vm.PutPort();
  migration.mutable_put_port()->set_binding(stamp + 1);
  Commit(vm.tenant, {migration});
  SendFromVm(outbound, stamp);
  EXPECT_THAT(TakeOutsidePackets(), SizeIs(1));
  now += lease::kLeaseDuration;
  RenewLease();
  SendFromVm(outbound, stamp);
  EXPECT_THAT(TakeOutsidePackets(), IsEmpty());
  EXPECT_EQ(CountDrops(DropReason::kFormerHost), 1);
}

TEST_P(EdgeTest, AnswersOnlyTheVerdictRequestsThatItAllows) {
  const auto key = conntrack::Key::FromTuple({ParseAddress(kOutside), vm.GetAddress(), IPPROTO_TCP, {80, 40000}});
  for (const bool is_outside_initiator : {true, false}) {
    WriteFlowMessage({PortId{kFloatingIp}, PortId{vm.port}, key, FlowMessage::VerdictRequest{is_outside_initiator}},
                     /*is_previous_format=*/false, [&](const MessageWriter& message) { SendMessage(message); });
  }
  const std::vector<Bytes> bodies = TakeMessages(MessageType::kVerdictAnswer);
  ASSERT_THAT(bodies, SizeIs(1));
  packet::Reader reader(bodies[0]);
  const FlowMessage answer = ReadFlowMessage(MessageType::kVerdictAnswer, reader).value();
  EXPECT_EQ(answer.receiving_port, PortId{vm.port});
  EXPECT_TRUE(std::get<FlowMessage::VerdictAnswer>(answer.body).is_receiver_initiator);
  EXPECT_EQ(std::get<FlowMessage::VerdictAnswer>(answer.body).stamp, store.applied_epoch());
}

TEST_P(EdgeTest, AHairpinPassesTheGateAndCarriesTheSendersEpoch) {
  const Bytes segment = BuildSegment(kPublicAddress, kOtherPublicAddress);
  const Epoch stamp = store.applied_epoch() + 1;
  SendFromVm(segment, stamp);
  const std::vector<HostPacket> packets = TakeHostPackets();
  ASSERT_THAT(packets, SizeIs(1));
  EXPECT_EQ(packets[0].bytes, segment);
  EXPECT_EQ(packets[0].header.tenant, TenantId{other.tenant});
  EXPECT_EQ(packets[0].header.hairpin_epoch, stamp);
  now += lease::kLeaseDuration;
  SendFromVm(segment, stamp);
  EXPECT_THAT(TakeHostPackets(), IsEmpty());
  EXPECT_THAT(TakeOutsidePackets(), IsEmpty());
}

TEST_P(EdgeTest, DiscardsAHairpinThatWaitedWhileItsAddressChangedTenant) {
  const Bytes segment = BuildSegment(kPublicAddress, kOtherPublicAddress);
  const Epoch stamp = store.applied_epoch();
  SendFromVm(segment, stamp);
  EXPECT_THAT(TakeHostPackets(), SizeIs(1));
  now += 200s;
  const Vm next{.port = 30, .host_index = 1, .address = "10.0.0.3", .tenant = 9, .network = 10};
  Commit(other.tenant, {DeleteAssignment(kOtherFloatingIp)});
  Commit(next.tenant,
         {next.PutPort(), PutAssignment(kFloatingIp + 2, next.network, next.address, kOtherPublicAddress)});
  RenewLease();
  SendFromVm(segment, stamp, PacketHeader::kSourceMayOpen, /*queue_time=*/200s);
  EXPECT_THAT(TakeHostPackets(), IsEmpty());
  EXPECT_EQ(CountDrops(DropReason::kStalePacket, vm.tenant), 1);
  SendFromVm(segment, store.applied_epoch());
  EXPECT_THAT(TakeHostPackets(), SizeIs(1));
  // A host that is cut off keeps its old stamp.
  now += 6s;
  RenewLease();
  SendFromVm(segment, stamp);
  EXPECT_THAT(TakeHostPackets(), SizeIs(1));
}

TEST_P(EdgeTest, LaterFragmentsToASnatAddressFollowTheFirst) {
  const Vm second{.port = 12, .host_index = 1, .address = "10.0.0.2"};
  PutBlock(kFloatingIp + 2, 1024, vm);
  PutBlock(kFloatingIp + 3, 2048, second);
  const PacketBuilder server(ParseAddress(kOutside), ParseAddress("203.0.113.20"));
  const auto split = [&](uint16_t l4_port, uint32_t id) {
    return packet::SplitIntoFragments(server.BuildUdp(53, l4_port, Bytes(1500)), 1400, id);
  };
  const auto take_ports = [&] {
    Run(5ms);
    std::vector<uint64_t> ports;
    for (const HostPacket& sent : TakeHostPackets()) ports.push_back(ToNumber(sent.header.destination_port));
    return ports;
  };
  SendFromOutside(split(2048, 1)[1]);
  EXPECT_THAT(take_ports(), IsEmpty());
  SendFromOutside(split(2048, 1)[0]);
  EXPECT_THAT(take_ports(), ElementsAre(second.port, second.port));

  // Another gateway gets the same record.
  const Bytes record = TakeMessages(MessageType::kFirstFragment, kOtherGateway).at(0);
  now += 3s;
  SendFromOutside(split(2048, 1)[1]);
  EXPECT_THAT(take_ports(), IsEmpty());
  MessageWriter message(MessageType::kFirstFragment);
  message.WriteBytes(record);
  SendMessage(message);
  EXPECT_THAT(take_ports(), ElementsAre(second.port));

  SendFromOutside(split(1024, 2)[1]);
  Run(1s);
  EXPECT_THAT(take_ports(), IsEmpty());
  EXPECT_EQ(CountDrops(DropReason::kFragmentTimeout), 1);
}

TEST_P(EdgeTest, OrphanFragmentsToOneAddressLeaveRoomForAnother) {
  PutBlock(kFloatingIp + 2, 1024, vm);
  proto::Change block = PutAssignment(kFloatingIp + 3, other.network, other.address, "203.0.113.21");
  block.mutable_put_assignment()->set_first_l4_port(1024);
  block.mutable_put_assignment()->set_l4_port_count(1024);
  Commit(other.tenant, {block});
  const auto split = [&](const char* destination) {
    const PacketBuilder server(ParseAddress(kOutside), ParseAddress(destination));
    return packet::SplitIntoFragments(server.BuildUdp(53, 1024, Bytes(2700)), 1400, 1);
  };
  const Bytes orphan = split("203.0.113.20")[1];
  for (int count = 0; count < 6000; ++count) SendFromOutside(orphan);
  for (const int index : {1, 0}) SendFromOutside(split("203.0.113.21")[index]);
  Run(30ms);
  EXPECT_THAT(TakeHostPackets(), SizeIs(2));
}

TEST_P(EdgeTest, FragmentsHaveTheFlowHashOfWholeDatagrams) {
  const PacketBuilder server(ParseAddress(kOutside), ParseAddress(kPublicAddress));
  for (uint16_t l4_port = 1; l4_port <= 8; ++l4_port) {
    SendFromOutside(server.BuildUdp(53, l4_port));
    for (const Bytes& fragment : packet::SplitIntoFragments(server.BuildUdp(53, l4_port, Bytes(1500)), 1400, l4_port))
      SendFromOutside(fragment);
    const std::vector<HostPacket> packets = TakeHostPackets();
    ASSERT_THAT(packets, SizeIs(3));
    for (const HostPacket& sent : packets) EXPECT_EQ(sent.header.flow_hash, packets[0].header.flow_hash);
  }
}

TEST_P(EdgeTest, DetourNeedsOffersThatContinue) {
  const Endpoint host = GetTunnelAddress(1);
  vm.host_index = 1;
  Commit(vm.tenant, {vm.PutPort()});
  // SendMessage sends from host 0, which plays the other gateway.
  const auto get_next_hop_after_offer = [&] {
    SendMessage(MessageWriter(MessageType::kDetourOffer, {host.address, host.port}));
    SendFromOutside(BuildSegment(kOutside, kPublicAddress));
    return TakeHostPackets().at(0).peer;
  };
  for (int count = 0; count < 7; ++count) EXPECT_EQ(get_next_hop_after_offer(), host) << "they waited through a pause";
  now += 300ms;
  EXPECT_EQ(get_next_hop_after_offer(), GetTunnelAddress(0));
  now += 1s;
  EXPECT_EQ(get_next_hop_after_offer(), host);
}

TEST_P(EdgeTest, APongShowsWhetherTheGatewayShouldBePreferred) {
  const auto ping = [&]() -> std::optional<uint8_t> {
    SendMessage(MessageWriter(MessageType::kGatewayPing, {7}));
    const std::vector<Bytes> pongs = TakeMessages(MessageType::kGatewayPong);
    return pongs.empty() ? std::nullopt : std::optional(pongs[0].at(16));
  };
  EXPECT_EQ(ping(), replica::kGatewayHasRelay | replica::kGatewayAdmits | replica::kGatewayHasUplink);
  gateway.SetHasUplink(std::nullopt);
  EXPECT_EQ(ping(), std::nullopt);
  gateway.SetHasUplink(false);
  EXPECT_EQ(ping(), replica::kGatewayAdmits);
  gateway.SetHasUplink(true);
  gateway.RecordStalledWorker(now);
  EXPECT_EQ(ping(), 0);
  now += lease::kLeaseDuration;
  EXPECT_EQ(ping(), replica::kGatewayHasUplink);
  device_state = DeviceState::kLost;
  EXPECT_EQ(ping(), std::nullopt);
}

TEST_P(EdgeTest, ACutOffGatewayLowersItsPreferenceButNeverWithdraws) {
  const auto run = [&](Duration duration, bool has_relay, bool has_hosts) {
    for (const Instant end = now + duration; now < end; now += 50ms) {
      if (has_relay) RenewLease();
      if (has_hosts) SendMessage(MessageWriter(MessageType::kGatewayPing, {7}));
      gateway.UpdateRoutePreference(now);
    }
    return gateway.UpdateRoutePreference(now);
  };
  gateway.SetHasPendingTenants(true);
  EXPECT_EQ(run(2s, true, true), RoutePreference::kWithdrawn);
  EXPECT_THAT(TakeMessages(MessageType::kGatewayPong), IsEmpty());
  gateway.SetHasPendingTenants(false);
  EXPECT_EQ(run(100ms, true, true), RoutePreference::kNormal);
  gateway.SetHasPendingTenants(true);
  EXPECT_EQ(run(100ms, true, true), RoutePreference::kNormal);
  EXPECT_EQ(run(250ms, true, false), RoutePreference::kLow);
  EXPECT_EQ(run(500ms, true, true), RoutePreference::kLow);
  EXPECT_EQ(run(600ms, true, true), RoutePreference::kNormal);
  EXPECT_EQ(run(2s, false, true), RoutePreference::kLow);
  EXPECT_EQ(run(60s, false, false), RoutePreference::kLow);
  EXPECT_EQ(run(2s, true, true), RoutePreference::kLow) << "it still lacks tenants that the others have";
  EXPECT_EQ(TakeMessages(MessageType::kGatewayPong).back().at(16), replica::kGatewayHasUplink);
  gateway.SetHasPendingTenants(false);
  EXPECT_EQ(run(2s, true, true), RoutePreference::kNormal);
}

TEST(FragmentPortsTest, AFloodAtOneAddressLeavesRoomForAnother) {
  FragmentPorts ports;
  const Instant now(1000s);
  uint64_t count = 0;
  while (ports.AddPort(now, {.addresses = count << 32 | 1}, 1024)) ++count;
  EXPECT_GT(count, 10'000);
  EXPECT_TRUE(ports.AddPort(now, {.addresses = 2}, 2048));
  EXPECT_EQ(ports.FindPort(now + 1s, {.addresses = 2}), 2048);
  EXPECT_EQ(ports.FindPort(now + 2s, {.addresses = 2}), std::nullopt);
}

}  // namespace
}  // namespace epochwall::datapath::testing
