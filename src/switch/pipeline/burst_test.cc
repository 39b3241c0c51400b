// A burst has the same effect as its segments.
#include "switch/packet/tcp_burst.h"
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

constexpr size_t kSegmentCount = 20;

class BurstTest : public FleetTest {
 protected:
  // Returns the frames that the server should receive.
  std::vector<Bytes> SendBurst(uint16_t gso_size = 1000) {
    Bytes payload(kSegmentCount * gso_size - 1);
    std::ranges::generate(payload, [&] { return ++last_byte_; });
    const Bytes burst = client.BuildTo(server).BuildTcp(
        {kClientPort, kServerPort, packet::kTcpAck | packet::kTcpPsh, sequence, 1}, payload);
    sequence += payload.size();
    fleet.SendFrame(client.host_index, packet::BuildVmFrame(PortId{client.port}, burst), kVmAddress, gso_size);
    std::vector<Bytes> frames;
    packet::SplitPlainBurst(burst, gso_size, [&](size_t size) {
      return &frames.emplace_back(packet::BuildVmFrame(PortId{server.port}, Bytes(size)))[packet::kVmLinkHeaderSize];
    });
    return frames;
  }
  std::vector<Bytes> ReceiveFrames(Duration timeout = 30ms) {
    fleet.Run(timeout);
    std::vector<Bytes> frames;
    for (Delivery& delivery : fleet.TakeDeliveries()) frames.push_back(std::move(delivery.frame));
    return frames;
  }
  uint64_t CountSenderDrops(DropReason reason) {
    return fleet.GetDatapath(client.host_index).GetDropCounts()[static_cast<size_t>(reason)];
  }

 private:
  uint8_t last_byte_ = 0;
};

TEST_P(BurstTest, SegmentsOfAnEstablishedConnectionArriveAndAreCounted) {
  ASSERT_TRUE(Connect());
  const uint64_t old_count = fleet.GetDatapath(client.host_index).GetCounters().vm_frames;
  const std::vector<Bytes> expected = SendBurst();
  ASSERT_EQ(expected.size(), kSegmentCount);
  EXPECT_EQ(ReceiveFrames(), expected);
  EXPECT_EQ(fleet.GetDatapath(client.host_index).GetCounters().vm_frames, old_count + kSegmentCount);
}

TEST_P(BurstTest, EachSegmentOfARevokedConnectionIsDropped) {
  ASSERT_TRUE(Connect());
  Revoke();
  fleet.Run(2s);
  SendBurst();
  EXPECT_TRUE(ReceiveFrames().empty());
  EXPECT_EQ(CountSenderDrops(DropReason::kConnectionBlocked), kSegmentCount);
}

TEST_P(BurstTest, SegmentsAboveTheMtuDoNotArrive) {
  ASSERT_TRUE(Connect());
  SendBurst(packet::kOverlayMtu);
  for (const Bytes& frame : ReceiveFrames()) EXPECT_LE(frame.size(), packet::kVmLinkHeaderSize + packet::kOverlayMtu);
  EXPECT_EQ(CountSenderDrops(DropReason::kTooBig), kSegmentCount);
}

TEST_P(BurstTest, BurstsWaitInOrderForARestore) {
  ASSERT_TRUE(Connect());
  fleet.Run(1s);
  WipeAndStart({client.host_index});
  std::vector<Bytes> expected;
  for (int round = 0; round < 10; ++round) {
    std::ranges::move(SendBurst(), std::back_inserter(expected));
    fleet.Run(1ms);
  }
  EXPECT_EQ(ReceiveFrames(1s), expected);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, BurstTest,
                         ::testing::ValuesIn(ListScenarios([](const Scenario& scenario) { return scenario.is_tcp; })),
                         GetScenarioName);

}  // namespace
}  // namespace epochwall::datapath::testing
