// Switches share machines whose interfaces send a limited number of datagrams. See journal/replication-congestion.md.
#include <deque>
#include <random>

#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

// The parameter is the capacity of a transmit queue.
class CongestionTest : public ::testing::TestWithParam<size_t> {
 protected:
  static constexpr size_t kMachineCount = 6;
  static constexpr size_t kHostsPerMachine = 4;
  static constexpr size_t kHostCount = kMachineCount * kHostsPerMachine;
  static constexpr size_t kPortsPerHost = 40;
  static constexpr Duration kStep = 2ms;

  // A machine's transmit queue, with tail drop.
  struct Interface {
    double datagrams_per_second = 1e6;
    size_t queue_capacity = SIZE_MAX;
    double credit = 0;
    std::deque<TunnelSend> queue;
    size_t offered_count = 0;
    size_t message_count = 0;  // Of those, the ones without a tenant's packet.
  };

  CongestionTest() {
    std::vector<proto::Change> changes;
    for (size_t index = 0; index < kHostCount; ++index)
      changes.emplace_back(PutHost(index)).mutable_put_host()->set_machine(std::to_string(index / kHostsPerMachine));
    fleet.Commit(0, changes);
    changes.clear();
    for (size_t index = 0; index < kHostCount * kPortsPerHost; ++index) {
      const Vm& vm = vms.emplace_back(kFirstPort + index, index % kHostCount,
                                      "10.1." + std::to_string(index / 256) + "." + std::to_string(index % 256));
      changes.insert(changes.end(), {vm.PutPort(), vm.PutRule(kIngress), vm.PutRule(kEgress)});
    }
    fleet.Commit(1, changes);
    fleet.Run(2s);
    fleet.filter = [this](const TunnelSend& send) {
      Interface& interface = interfaces[send.source / kHostsPerMachine];
      ++interface.offered_count;
      interface.message_count += fleet.OpenDatagram(send).kind == packet::TunnelDatagram::Kind::kMessage ? 1 : 0;
      if (interface.queue.size() < interface.queue_capacity) interface.queue.push_back(send);
      return false;
    };
  }

  // Each host opens `opens_per_second` connections, one in 20 of them within the host. No VM retransmits.
  // Returns the datagrams that the first machine offers its interface in a second.
  double Run(Duration duration, double opens_per_second) {
    interfaces.front().offered_count = 0;
    for (const Instant end = fleet.now() + duration; fleet.now() < end; fleet.Run(kStep)) {
      for (open_credit_ += opens_per_second * kHostCount * ToSeconds(kStep); open_credit_ >= 1; --open_credit_) {
        const size_t client = random_() % vms.size();
        const size_t offset = random_() % 20 == 0 ? kHostCount : 1 + random_() % (vms.size() - 1);
        SendSegment(client, (client + offset) % vms.size(), {++client_port_, kServerPort, packet::kTcpSyn});
      }
      for (Interface& interface : interfaces) Transmit(interface);
      for (const Delivery& delivery : fleet.TakeDeliveries()) ContinueHandshake(delivery.frame);
    }
    return static_cast<double>(interfaces.front().offered_count) / ToSeconds(duration);
  }

  // As Run, for the datagrams without a tenant's packet.
  double MeasureOverhead(Duration duration, double opens_per_second) {
    interfaces.front().message_count = 0;
    Run(duration, opens_per_second);
    return static_cast<double>(interfaces.front().message_count) / ToSeconds(duration);
  }

  Fleet fleet{kHostCount};
  std::vector<Vm> vms;
  std::array<Interface, kMachineCount> interfaces;
  size_t established_count = 0;

 private:
  static constexpr uint64_t kFirstPort = 1000;

  static double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

  void Transmit(Interface& interface) {
    interface.credit = std::min(interface.credit, 1.0) + interface.datagrams_per_second * ToSeconds(kStep);
    for (; interface.credit >= 1 && !interface.queue.empty(); --interface.credit, interface.queue.pop_front())
      fleet.SendTunnel(interface.queue.front().destination, interface.queue.front().bytes);
  }
  void SendSegment(size_t source, size_t destination, const packet::TcpFields& fields) {
    const Vm& vm = vms[source];
    fleet.SendFrame(vm.host_index,
                    packet::BuildVmFrame(PortId{vm.port}, vm.BuildTo(vms[destination]).BuildTcp(fields)));
  }
  void ContinueHandshake(const Bytes& frame) {
    const uint8_t* const ip = &frame[packet::kVmLinkHeaderSize];
    const uint8_t* const tcp = ip + packet::kIpv4HeaderSize;
    const uint8_t flags = tcp[13];
    if (flags == packet::kTcpAck) {
      ++established_count;
      return;
    }
    // The low half of an address is its VM's index.
    SendSegment(packet::Load<uint16_t>(ip + 18), packet::Load<uint16_t>(ip + 14),
                {packet::Load<uint16_t>(tcp + 2), packet::Load<uint16_t>(tcp),
                 flags == packet::kTcpSyn ? kTcpSynAck : packet::kTcpAck, flags == packet::kTcpSyn ? 0U : 1U, 1});
  }

  std::mt19937_64 random_{1};
  double open_credit_ = 0;
  uint16_t client_port_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, CongestionTest, ::testing::Values(4, 1000));

TEST_P(CongestionTest, TrafficReturnsToNormalAfterAnOverload) {
  constexpr double kOpenRate = 11;
  Run(8s, 200);
  Run(1s, kOpenRate);
  const double normal_rate = Run(2s, kOpenRate);
  for (Interface& interface : interfaces) interface = {1.7 * normal_rate, GetParam()};

  for (const size_t index : {0, 1, 2}) interfaces[index].datagrams_per_second = 0.4 * normal_rate;
  Run(5s, kOpenRate);
  EXPECT_LT(Run(10s, kOpenRate), 2 * normal_rate);

  for (Interface& interface : interfaces) interface.datagrams_per_second = 1.7 * normal_rate;
  Run(45s, kOpenRate);
  established_count = 0;
  EXPECT_LT(Run(5s, kOpenRate), 1.3 * normal_rate);
  EXPECT_GT(established_count, 0.9 * 5 * kOpenRate * kHostCount);
}

class LongQueueTest : public CongestionTest {};
INSTANTIATE_TEST_SUITE_P(, LongQueueTest, ::testing::Values(150, 1000));

TEST_P(LongQueueTest, OverheadFallsDuringAnOverloadAndIsNormalSoonAfterIt) {
  constexpr double kOpenRate = 11;
  Run(8s, 200);
  Run(1s, kOpenRate);
  const double normal_rate = Run(2s, kOpenRate);
  const double normal_overhead = MeasureOverhead(2s, kOpenRate);
  for (Interface& interface : interfaces) interface = {1.7 * normal_rate, GetParam()};

  for (const size_t index : {0, 1, 2}) interfaces[index].datagrams_per_second = 0.4 * normal_rate;
  EXPECT_LT(MeasureOverhead(5s, kOpenRate), 2 * normal_overhead);
  EXPECT_LT(MeasureOverhead(10s, kOpenRate), normal_overhead);

  for (Interface& interface : interfaces) interface.datagrams_per_second = 1.7 * normal_rate;
  EXPECT_LT(MeasureOverhead(10s, kOpenRate), 1.5 * normal_overhead);
  established_count = 0;
  EXPECT_LT(MeasureOverhead(5s, kOpenRate), 1.3 * normal_overhead);
  EXPECT_GT(established_count, 0.9 * 5 * kOpenRate * kHostCount);
}

}  // namespace
}  // namespace epochwall::datapath::testing
