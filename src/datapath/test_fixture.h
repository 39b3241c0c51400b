// A fleet with one client and one server. Both may send anything, and only the server accepts connections.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "datapath/backup_placement.h"
#include "datapath/context.h"
#include "datapath/test_fleet.h"

namespace epochwall::datapath::testing {

inline constexpr auto kIngress = proto::Rule::INGRESS;
inline constexpr auto kEgress = proto::Rule::EGRESS;
inline constexpr uint16_t kClientPort = 40000;
inline constexpr uint16_t kServerPort = 80;
inline constexpr uint32_t kReversedSequence = 0x40000000;

struct Scenario {
  bool is_tcp = true;
  bool is_ipv6 = false;
  bool is_same_host = false;
};

inline std::string GetScenarioName(const ::testing::TestParamInfo<Scenario>& info) {
  const Scenario& scenario = info.param;
  return std::string(scenario.is_tcp ? "Tcp" : "Udp") + (scenario.is_ipv6 ? "V6" : "V4") +
         (scenario.is_same_host ? "SameHost" : "TwoHosts");
}

inline std::vector<Scenario> ListScenarios(const std::function<bool(const Scenario&)>& is_included = nullptr) {
  std::vector<Scenario> scenarios;
  for (int bits = 0; bits < 8; ++bits) {
    const Scenario scenario{(bits & 1) != 0, (bits & 2) != 0, (bits & 4) != 0};
    if (!is_included || is_included(scenario)) scenarios.push_back(scenario);
  }
  return scenarios;
}

class FleetTest : public ::testing::TestWithParam<Scenario> {
 protected:
  static constexpr size_t kHostCount = 5;

  FleetTest() {
    fleet.Commit(1, {client.PutPort(), server.PutPort(), client.PutRule(kEgress), server.PutRule(kEgress),
                     server.PutRule(kIngress)});
  }

  static std::string MakeAddress(int suffix) {
    return (GetParam().is_ipv6 ? "fd00::" : "10.0.0.") + std::to_string(suffix);
  }

  void Send(const Vm& vm, const Bytes& ip_packet) {
    fleet.SendFrame(vm.host_index, packet::BuildVmFrame(PortId{vm.port}, ip_packet));
  }
  // Whether `destination`, and no other VM, receives the packet unchanged.
  bool Passes(const Vm& source, const Vm& destination, const Bytes& ip_packet, Duration timeout = 30ms) {
    Send(source, ip_packet);
    fleet.Run(timeout);
    const std::vector<Delivery> deliveries = fleet.TakeDeliveries();
    if (deliveries.empty()) return false;
    EXPECT_EQ(deliveries.size(), 1);
    EXPECT_EQ(deliveries[0].host_index, destination.host_index);
    EXPECT_EQ(deliveries[0].frame, packet::BuildVmFrame(PortId{destination.port}, ip_packet));
    return true;
  }
  static Bytes Build(const Vm& source, const Vm& destination, const packet::TcpFields& fields) {
    const packet::PacketBuilder builder = source.BuildTo(destination);
    return GetParam().is_tcp ? builder.BuildTcp(fields) : builder.BuildUdp(fields.src_port, fields.dst_port);
  }
  // A SYN from the server starts a connection with other sequence numbers, and the client's SYN-ACK makes it current.
  bool PassesToServer(uint8_t flags = packet::kTcpAck, uint16_t client_port = kClientPort) {
    if (flags == (packet::kTcpSyn | packet::kTcpAck)) sequence = kReversedSequence;
    return Passes(client, server, Build(client, server, {client_port, kServerPort, flags, sequence, sequence}));
  }
  bool PassesToClient(uint8_t flags = packet::kTcpAck, uint16_t client_port = kClientPort) {
    const uint32_t own_sequence = flags == packet::kTcpSyn ? kReversedSequence : sequence;
    return Passes(server, client, Build(server, client, {kServerPort, client_port, flags, own_sequence, sequence}));
  }
  bool Connect(uint16_t client_port = kClientPort) {
    return PassesToServer(packet::kTcpSyn, client_port) &&
           PassesToClient(packet::kTcpSyn | packet::kTcpAck, client_port) &&
           PassesToServer(packet::kTcpAck, client_port);
  }
  // Opens connections from client ports 0 up to `count`, all at once.
  void ConnectMany(uint32_t count) {
    for (uint32_t port = 0; port < count; ++port) {
      Send(client, Build(client, server, {static_cast<uint16_t>(port), kServerPort, packet::kTcpSyn}));
    }
    fleet.Run(5ms);
    for (uint32_t port = 0; port < count; ++port)
      Send(server, Build(server, client, {kServerPort, static_cast<uint16_t>(port)}));
    fleet.Run(5ms);
    ASSERT_EQ(fleet.TakeDeliveries().size(), 2 * count);
  }

  void Revoke() { fleet.Commit(1, {server.DeleteRule(kIngress)}); }
  void Allow() { fleet.Commit(1, {server.PutRule(kIngress)}); }
  void AllowReverse() { fleet.Commit(1, {client.PutRule(kIngress)}); }

  void WipeAndStart(const std::set<size_t>& hosts) {
    for (const size_t index : hosts) fleet.Wipe(index);
    for (const size_t index : hosts) fleet.Start(index);
  }
  // `is_lost` sees every tunnel datagram. A packet's type is 0.
  void LoseMessages(std::function<bool(MessageType, const TunnelSend&)> is_lost) {
    fleet.filter = [codec = std::make_shared<packet::TunnelCodec>(fleet.config.cluster_id, fleet.config.keys),
                    is_lost = std::move(is_lost)](const TunnelSend& send) {
      return !is_lost(static_cast<MessageType>(codec->Decode(send.bytes).message_type), send);
    };
  }
  // Leaves the packet-driven exchange as the only way to recover.
  void LoseBackupTraffic() {
    LoseMessages([](MessageType type, const TunnelSend&) { return type >= MessageType::kBackupPush; });
  }
  // Backups are written, but not found.
  void LoseInventories() {
    LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kInventoryRequest; });
  }
  std::vector<size_t> ListBackupHosts(size_t owner) {
    const policy::Store& store = fleet.GetHost(owner).store;
    std::vector<size_t> hosts;
    const BackupPlacement placement = PlaceBackups(*store.FindHost(HostNumber{GetHostNumber(owner)}), store.ListHosts(),
                                                   fleet.config.large_fleet_host_count);
    hosts.reserve(placement.candidates.size());
    for (const Endpoint candidate : placement.candidates)
      hosts.push_back(candidate.address - GetTunnelAddress(0).address);
    hosts.resize(placement.backup_count);
    return hosts;
  }
  void Migrate(Vm& vm, size_t host_index) {
    vm.previous_hosts.insert(vm.previous_hosts.begin(), std::exchange(vm.host_index, host_index));
  }

  uint64_t CountDrops(DropReason reason, TenantId tenant = {}) {
    uint64_t count = 0;
    for (size_t index = 0; index < kHostCount; ++index) {
      if (fleet.GetHost(index).datapath)
        count += fleet.GetDatapath(index).GetDropCounts(tenant)[static_cast<size_t>(reason)];
    }
    return count;
  }
  size_t CountEntries() {
    size_t count = 0;
    for (size_t index = 0; index < kHostCount; ++index) count += fleet.GetDatapath(index).GetStatus().entry_count;
    return count;
  }
  std::vector<ConnectionView> ListConnections(size_t host_index, TenantId tenant = {}) {
    std::vector<ConnectionView> views;
    const auto add_view = [&](const ConnectionView& view) { views.push_back(view); };
    uint32_t cursor = 0;
    do {
      cursor = fleet.GetDatapath(host_index).ScanConnections(tenant, cursor, 100, add_view);
    } while (cursor != 0);
    return views;
  }

  uint32_t sequence = 0;  // Of both directions of the current connection.
  Fleet fleet{kHostCount, 200'000};
  Vm client{11, 0, MakeAddress(1)};
  Vm server{12, GetParam().is_same_host ? 0U : 1U, MakeAddress(2)};
};

// Declares a suite that runs in each scenario for which `condition` holds.
// NOLINTBEGIN(bugprone-macro-parentheses): `Suite` is a class name.
#define EPOCHWALL_FLEET_SUITE(Suite, condition) \
  class Suite : public FleetTest {};            \
  EPOCHWALL_INSTANTIATE_FLEET_SUITE(Suite, condition)
// NOLINTEND(bugprone-macro-parentheses)

#define EPOCHWALL_INSTANTIATE_FLEET_SUITE(Suite, condition)                                                    \
  INSTANTIATE_TEST_SUITE_P(                                                                                    \
      , Suite,                                                                                                 \
      ::testing::ValuesIn(ListScenarios([]([[maybe_unused]] const Scenario& scenario) { return condition; })), \
      GetScenarioName)

}  // namespace epochwall::datapath::testing
