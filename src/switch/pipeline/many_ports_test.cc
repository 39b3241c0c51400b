// A host gains thousands of ports at once.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class ManyPortsTest : public ::testing::Test {
 protected:
  static constexpr size_t kPortCount = 8000;

  explicit ManyPortsTest(size_t host_count = 2) : fleet(host_count, 1'000'000) {}

  void BindPorts() {
    std::vector<proto::Change> changes;
    changes.reserve(kPortCount);
    for (size_t index = 0; index < kPortCount; ++index) {
      const std::string address = "10.1." + std::to_string(index / 256) + "." + std::to_string(index % 256);
      changes.push_back(Vm{100'000 + index, 0, address}.PutPort());
    }
    fleet.Commit(1, changes);
  }
  size_t CountAnnouncedPorts() {
    return std::ranges::count_if(fleet.GetDatapath(0).GetTable().partitions(),
                                 [](const auto& item) { return item.second.header->is_announced != 0; });
  }
  // Loses every datagram for `duration`. Returns the port of each message of `expected_type` that host 1 sends.
  std::vector<uint64_t> CaptureHolderMessages(MessageType expected_type, Duration duration) {
    std::vector<uint64_t> ports;
    fleet.filter = [&](const TunnelSend& send) {
      replica::ForEachMessage(fleet.OpenDatagram(send).payload, [&](MessageType type, packet::Reader body) {
        if (send.source == 1 && type == expected_type) ports.push_back(body.Read<uint64_t>());
        return true;
      });
      return false;
    };
    fleet.Run(duration);
    fleet.filter = nullptr;
    return ports;
  }

  Fleet fleet;
};

class ManyPortsWithTwoHoldersTest : public ManyPortsTest {
 protected:
  ManyPortsWithTwoHoldersTest() : ManyPortsTest(3) {}
};

TEST_F(ManyPortsTest, SlowHostFillsReplicasDespiteItsBacklog) {
  constexpr size_t kSocketCapacity = 200;
  std::vector<Bytes> socket_queue;
  fleet.GetHost(0).has_timers = false;
  fleet.filter = [&](const TunnelSend& send) {
    if (send.destination == 0 && socket_queue.size() < kSocketCapacity) socket_queue.push_back(send.bytes);
    return send.destination != 0;
  };
  BindPorts();
  // A turn runs 128 ports, so the backlog is several times kRefillDelay.
  for (int turn = 0; turn < 600; ++turn) {
    fleet.Run(100ms);
    std::vector<Datagram> batch(socket_queue.size());
    std::ranges::transform(socket_queue, batch.begin(),
                           [&](Bytes& bytes) { return Datagram{fleet.FindSource(bytes), bytes}; });
    fleet.GetDatapath(0).ProcessTunnelDatagrams(fleet.GetTime(), batch, 0);
    socket_queue.clear();
    fleet.GetDatapath(0).Tick(fleet.GetTime());
  }
  EXPECT_FALSE(fleet.GetDatapath(0).GetStatus().is_restoring);
  for (const size_t index : {0, 1}) EXPECT_EQ(fleet.GetDatapath(index).GetStatus().missing_replica_count, 0);
}

// The parameter is the number of milliseconds in which the holder reads one datagram.
class QueuingHolderTest : public ManyPortsTest, public ::testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(, QueuingHolderTest, ::testing::Values(1, 4));

TEST_P(QueuingHolderTest, RestoreRepeatsFewRequests) {
  BindPorts();
  fleet.Run(2s);
  std::deque<TunnelSend> socket_queue;
  size_t open_count = 0;
  fleet.filter = [&](const TunnelSend& send) {
    if (send.destination != 1) return true;
    socket_queue.push_back(send);
    replica::ForEachMessage(fleet.OpenDatagram(send).payload, [&](MessageType type, packet::Reader) {
      open_count += type == MessageType::kOpen ? 1 : 0;
      return true;
    });
    return false;
  };
  fleet.Wipe(0);
  fleet.Start(0);
  for (int turn = 0; turn < 3000; ++turn, fleet.Run(GetParam() * 1ms)) {
    if (socket_queue.empty()) continue;
    fleet.SendTunnel(1, socket_queue.front().bytes);
    socket_queue.pop_front();
  }
  EXPECT_LE(open_count, kPortCount * 11 / 10);
  EXPECT_FALSE(fleet.GetDatapath(0).GetStatus().is_restoring);
  EXPECT_EQ(fleet.GetDatapath(0).GetStatus().missing_replica_count, 0);
}

TEST_F(ManyPortsTest, StalledHolderGetsOneWindowOfRequests) {
  std::set<uint64_t> opened_ports;
  fleet.filter = [&](const TunnelSend& send) {
    replica::ForEachMessage(fleet.OpenDatagram(send).payload, [&](MessageType type, packet::Reader body) {
      if (type == MessageType::kOpen) opened_ports.insert(body.Read<uint64_t>());
      return true;
    });
    return false;
  };
  BindPorts();
  fleet.Run(2s);
  EXPECT_EQ(opened_ports.size(), 256);
  fleet.filter = nullptr;
  fleet.Run(2s);
  EXPECT_EQ(fleet.GetDatapath(0).GetStatus().missing_replica_count, 0);
}

TEST_F(ManyPortsTest, FillRequestsReachEveryPortAtABoundedRate) {
  fleet.Kill(0);
  BindPorts();
  const std::vector<uint64_t> ports = CaptureHolderMessages(MessageType::kFillRequest, 1s);
  EXPECT_LE(ports.size(), 13'000);
  EXPECT_EQ(std::set(ports.begin(), ports.end()).size(), kPortCount);
}

TEST_F(ManyPortsWithTwoHoldersTest, RefillsOpenEveryPortAtABoundedRate) {
  fleet.Kill(0);
  BindPorts();
  const std::vector<uint64_t> ports = CaptureHolderMessages(MessageType::kOpen, replica::kRefillDelay + 1s);
  EXPECT_LE(ports.size(), 39'000);
  EXPECT_EQ(std::set(ports.begin(), ports.end()).size(), kPortCount);
}

TEST_F(ManyPortsTest, OneTickVisitsFewAnnouncements) {
  fleet.GetHost(0).has_timers = false;
  BindPorts();
  fleet.Run(2s);
  ASSERT_FALSE(fleet.GetDatapath(0).GetStatus().is_restoring);
  fleet.GetDatapath(0).Tick(fleet.GetTime());
  EXPECT_LE(CountAnnouncedPorts(), 256);
  fleet.GetHost(0).has_timers = true;
  fleet.Run(1ms);
  EXPECT_EQ(CountAnnouncedPorts(), kPortCount);
}

TEST_F(ManyPortsTest, PlanIntervalStartsAtTheEndOfASlowPlan) {
  fleet.GetHost(0).has_timers = false;
  BindPorts();
  fleet.Run(2s);
  fleet.DelistHost(1);
  // Each plan now asks for a holder. A Tick that plans takes 600 ms, and any other 10 ms.
  Datapath& datapath = fleet.GetDatapath(0);
  size_t plan_count = 0;
  for (int turn = 0; turn < 300; ++turn) {
    datapath.Tick(fleet.GetTime());
    const bool has_planned = datapath.TakePlacementRequest().has_value();
    plan_count += has_planned ? 1 : 0;
    fleet.Run(has_planned ? 600ms : 10ms);
  }
  EXPECT_GE(plan_count, 10);
  EXPECT_LE(plan_count, 40);
}

}  // namespace
}  // namespace epochwall::datapath::testing
