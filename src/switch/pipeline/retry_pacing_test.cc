// Retries must not feed the overload that may have caused them.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

TEST(RetryPacingTest, PortsWithASilentHolderShareDatagrams) {
  constexpr size_t kPortCount = 20;
  Fleet fleet(2);
  size_t datagram_count = 0;
  fleet.filter = [&](const TunnelSend& send) {
    bool has_open = false;
    replica::ForEachMessage(fleet.OpenDatagram(send).payload, [&](MessageType type, packet::Reader) {
      has_open |= type == MessageType::kOpen;
      return true;
    });
    datagram_count += has_open ? 1 : 0;
    return false;
  };
  for (size_t index = 0; index < kPortCount; ++index) {
    fleet.Commit(1, {Vm{100 + index, 0, "10.1.0." + std::to_string(1 + index)}.PutPort()});
    fleet.Run(13ms);
  }
  fleet.Run(5s);
  datagram_count = 0;
  fleet.Run(5s);
  // One round every 500 ms.
  EXPECT_EQ(datagram_count, 10);
}

TEST(RetryPacingTest, IsolatedSwitchPingsNoCandidateUntilItHasALease) {
  Fleet fleet(8);
  fleet.Commit(1, {Vm{100, 0, "10.1.0.1"}.PutPort()});
  fleet.Run(2s);
  size_t ping_count = 0;
  fleet.filter = [&](const TunnelSend& send) {
    replica::ForEachMessage(fleet.OpenDatagram(send).payload, [&](MessageType type, packet::Reader) {
      ping_count += send.source == 0 && type == MessageType::kPing ? 1 : 0;
      return true;
    });
    return false;
  };
  fleet.SetRelay(0, /*is_reachable=*/false);
  fleet.Run(15s);
  EXPECT_EQ(ping_count, 0);
  fleet.SetRelay(0, /*is_reachable=*/true);
  fleet.Run(300ms);
  EXPECT_GT(ping_count, 0);
}

// Counts the messages of one type that host 0 sends, whether or not they arrive.
auto MakeCountingFilter(Fleet& fleet, MessageType counted_type, size_t& count, const bool& is_delivered) {
  return [&, counted_type](const TunnelSend& send) {
    const packet::TunnelDatagram datagram = fleet.OpenDatagram(send);
    if (send.source != 0 || datagram.kind != packet::TunnelDatagram::Kind::kMessage) return is_delivered;
    replica::ForEachMessage(datagram.payload, [&](MessageType type, packet::Reader) {
      count += type == counted_type ? 1 : 0;
      return true;
    });
    return is_delivered;
  };
}

TEST(RetryPacingTest, SilentHolderGetsFewRepetitions) {
  constexpr size_t kPortCount = 200;
  Fleet fleet(2);
  size_t open_count = 0;
  bool is_delivered = false;
  fleet.filter = MakeCountingFilter(fleet, MessageType::kOpen, open_count, is_delivered);
  std::vector<proto::Change> changes(kPortCount);
  for (size_t index = 0; index < kPortCount; ++index)
    changes[index] = Vm{100 + index, 0, "10.1.0." + std::to_string(1 + index)}.PutPort();
  fleet.Commit(1, changes);
  fleet.Run(1s);
  open_count = 0;
  fleet.Run(10s);
  EXPECT_LT(open_count, 8 * kPortCount);
  is_delivered = true;
  fleet.Run(1100ms);
  EXPECT_EQ(fleet.GetDatapath(0).GetStatus().missing_replica_count, 0);
}

TEST(RetryPacingTest, SwitchWithoutAnyLeaseAsksFewPeers) {
  Fleet fleet(8);
  fleet.Commit(1, {Vm{100, 0, "10.1.0.1"}.PutPort()});
  fleet.Run(2s);
  size_t request_count = 0;
  bool is_delivered = false;
  fleet.filter = MakeCountingFilter(fleet, MessageType::kLeaseRequest, request_count, is_delivered);
  fleet.SetRelay(0, /*is_reachable=*/false);
  fleet.Run(10s);
  request_count = 0;
  fleet.Run(10s);
  EXPECT_LE(request_count, 50);
  is_delivered = true;
  fleet.Run(500ms);
  EXPECT_GT(fleet.GetDatapath(0).GetCounters().peer_leases, 0);
}

}  // namespace
}  // namespace epochwall::datapath::testing
