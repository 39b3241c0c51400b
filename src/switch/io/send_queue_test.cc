#include "switch/io/send_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "packet/bytes.h"
#include "switch/io/udp_socket.h"

namespace epochwall::vswitch {
namespace {

using packet::Bytes;

constexpr Endpoint kLoopback{INADDR_LOOPBACK, 0};
constexpr size_t kMaxSegmentSize = 1472;

class SendQueueTest : public testing::Test {
 protected:
  // A packet is its size, its flow, and a non-zero fill.
  Bytes Enqueue(const FileDescriptor& destination, uint16_t size, uint16_t flow) {
    Bytes bytes(size, 1 + ++packet_count_ % 255);
    packet::Store<uint16_t>(&bytes[0], size);
    packet::Store<uint16_t>(&bytes[2], flow);
    std::ranges::copy(bytes, queue_.Reserve(GetLocalEndpoint(destination), size, flow));
    return bytes;
  }

  // Checks and strips the padding.
  std::map<uint16_t, std::vector<Bytes>> ReceiveByFlow(const FileDescriptor& socket) {
    std::map<uint16_t, std::vector<Bytes>> flows;
    const auto add_packet = [&](Endpoint source, packet::ByteSpan datagram) {
      const size_t size = packet::Load<uint16_t>(&datagram[0]);
      EXPECT_EQ(source, GetLocalEndpoint(socket_));
      ASSERT_GE(datagram.size(), size);
      EXPECT_LE(datagram.size(), std::max(size, kMaxSegmentSize));
      EXPECT_EQ(std::ranges::count(datagram.subspan(size), 0), datagram.size() - size);
      flows[packet::Load<uint16_t>(&datagram[2])].emplace_back(datagram.begin(), datagram.begin() + size);
    };
    while (receiver_.Receive(socket, add_packet)) {
    }
    return flows;
  }

  FileDescriptor socket_ = OpenUdpSocket(kLoopback);
  DeliveryGuard guard_;
  SendQueue queue_{socket_, kMaxSegmentSize, &guard_};
  UdpReceiver receiver_;
  size_t packet_count_ = 0;
};

TEST_F(SendQueueTest, RandomBatchesArriveWholeAndInFlowOrder) {
  std::mt19937 random(1);
  std::vector<FileDescriptor> destinations(5);
  for (FileDescriptor& destination : destinations) destination = OpenUdpSocket(kLoopback);
  constexpr std::array<uint16_t, 4> kSizeLimits{60, 700, 1468, 3000};
  for (int round = 0; round < 200; ++round) {
    std::vector<std::map<uint16_t, std::vector<Bytes>>> expected(destinations.size());
    for (size_t count = random() % 200; count > 0; --count) {
      const size_t index = random() % destinations.size();
      const uint16_t flow = random() % 12;
      expected[index][flow].push_back(Enqueue(destinations[index], 4 + random() % kSizeLimits[random() % 4], flow));
    }
    queue_.Flush();
    for (size_t index = 0; index < destinations.size(); ++index) {
      ASSERT_EQ(ReceiveByFlow(destinations[index]), expected[index]) << "round " << round;
    }
  }
  EXPECT_EQ(queue_.counters().packet_count, packet_count_);
}

TEST_F(SendQueueTest, InterleavedDestinationsTakeOneMessageEach) {
  const std::array destinations{OpenUdpSocket(kLoopback), OpenUdpSocket(kLoopback)};
  for (uint16_t index = 0; index < 100; ++index) Enqueue(destinations[index % 2], 60 + index, index);
  queue_.Flush();
  EXPECT_EQ(queue_.counters().message_count, 2);
  EXPECT_EQ(ReceiveByFlow(destinations[1]).size(), 50);
}

TEST_F(SendQueueTest, RefusedMessageDoesNotAffectTheOthers) {
  const FileDescriptor destination = OpenUdpSocket(kLoopback);
  for (int index = 0; index < 3; ++index) std::fill_n(queue_.Reserve(kLoopback, 10, 0), 10, 0);
  Enqueue(destination, 100, 1);
  queue_.Flush();
  EXPECT_EQ(queue_.counters().failed_packet_count, 3);
  EXPECT_EQ(ReceiveByFlow(destination).size(), 1);
}

TEST_F(SendQueueTest, FallsBackToSingleDatagramsWhenTheKernelRefusesGso) {
  const int enabled = 1;
  ASSERT_EQ(setsockopt(socket_.get(), SOL_SOCKET, SO_NO_CHECK, &enabled, sizeof enabled), 0);
  const FileDescriptor destination = OpenUdpSocket(kLoopback);
  for (uint16_t flow = 0; flow < 10; ++flow) Enqueue(destination, 100 + flow, flow);
  queue_.Flush();
  EXPECT_EQ(ReceiveByFlow(destination).size(), 10);
}

TEST_F(SendQueueTest, PassedDeadlineVoidsOnlyItsOwnBatch) {
  const FileDescriptor destination = OpenUdpSocket(kLoopback);
  Enqueue(destination, 100, 1);
  Enqueue(destination, 100, 1);
  queue_.LimitDeadline(BootClock::now());
  queue_.Flush();
  const Bytes later = Enqueue(destination, 100, 1);
  queue_.Flush();
  EXPECT_EQ(queue_.counters().voided_packet_count, 2);
  EXPECT_EQ(ReceiveByFlow(destination)[1], std::vector<Bytes>{later});
}

}  // namespace
}  // namespace epochwall::vswitch
