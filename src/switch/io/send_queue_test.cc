#include "switch/io/send_queue.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <algorithm>
#include <functional>
#include <map>
#include <random>
#include <thread>

#include "switch/io/udp_socket.h"
#include "switch/packet/bytes.h"

namespace epochwall::vswitch {
namespace {

using packet::Bytes;

constexpr Endpoint kLoopback{INADDR_LOOPBACK, 0};
constexpr size_t kMaxSegmentSize = 1472;

void RunInPrivateNetwork(const char* setup_command, const std::function<void()>& test) {
  bool has_network = false;
  std::jthread([&] {
    has_network = unshare(CLONE_NEWNET) == 0 && std::system(setup_command) == 0;
    if (has_network) test();
  }).join();
  if (!has_network) GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN and iproute2";
}

class SendQueueTest : public testing::Test, protected SendListener {
 protected:
  void HandleSent(uint32_t /*tag*/, Endpoint /*destination*/, size_t packet_count) override {
    counters_.CountMessage(SendResult::kSent, packet_count);
  }
  void HandleUnsent(const OutgoingPacket& /*packet*/, SendResult result) override { counters_.CountMessage(result, 1); }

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
  SendQueue queue_{socket_, {kMaxSegmentSize, &guard_, this}};
  SendCounters counters_;
  UdpReceiver receiver_;
  size_t packet_count_ = 0;
};

TEST_F(SendQueueTest, InterleavedEcnFieldsKeepFlowsInOrderAndMessagesFew) {
  constexpr size_t kSize = packet::kPacketHeaderSize + packet::kIpv4HeaderSize;
  const FileDescriptor destination = OpenUdpSocket(kLoopback);
  EnableEcnReports(destination);
  SendQueue queue(socket_, {.max_segment_size = kMaxSegmentSize, .copies_ecn = true});
  // Flow 0 is not ECN-capable, flow 1 is, and flow 2 is for its first half.
  for (uint8_t index = 0; index < 90; ++index) {
    uint8_t* const bytes = queue.Reserve(GetLocalEndpoint(destination), kSize, index % 3);
    std::fill_n(bytes, kSize, 0);
    bytes[0] = index;
    bytes[packet::kPacketHeaderSize] = 0x45;
    if (index % 3 == 1 || (index % 3 == 2 && index < 45)) SetEcn(bytes + packet::kPacketHeaderSize, packet::Ecn::kEct0);
  }
  queue.Flush();
  std::array<Bytes, 3> flows;
  receiver_.Receive(destination, [&](Endpoint, packet::ByteSpan datagram) {
    EXPECT_EQ(receiver_.ecn(), packet::GetEcn(&datagram[packet::kPacketHeaderSize]));
    flows[datagram[0] % 3].push_back(datagram[0]);
  });
  EXPECT_EQ(receiver_.message_count(), 3);
  for (const Bytes& flow : flows) EXPECT_TRUE(flow.size() == 30 && std::ranges::is_sorted(flow));
}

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
  EXPECT_EQ(counters_.packet_count, packet_count_);
}

TEST_F(SendQueueTest, InterleavedDestinationsTakeOneMessageEach) {
  const std::array destinations{OpenUdpSocket(kLoopback), OpenUdpSocket(kLoopback)};
  for (uint16_t index = 0; index < 100; ++index) Enqueue(destinations[index % 2], 60 + index, index);
  queue_.Flush();
  EXPECT_EQ(counters_.message_count, 2);
  EXPECT_EQ(ReceiveByFlow(destinations[1]).size(), 50);
}

TEST_F(SendQueueTest, PacketsReservedBetweenSlicesFollowTheEarlierOnes) {
  std::vector<FileDescriptor> destinations(40);
  for (FileDescriptor& destination : destinations) destination = OpenUdpSocket(kLoopback);
  std::vector<std::vector<Bytes>> expected(destinations.size());
  for (const uint16_t size : {1000, 100, 500}) {
    for (size_t index = 0; index < destinations.size(); ++index)
      expected[index].push_back(Enqueue(destinations[index], size, 1));
    queue_.FlushUntil(Instant());
    ASSERT_FALSE(queue_.IsEmpty());
  }
  queue_.Flush();
  for (size_t index = 0; index < destinations.size(); ++index)
    EXPECT_EQ(ReceiveByFlow(destinations[index])[1], expected[index]);
}

TEST_F(SendQueueTest, RefusedMessageDoesNotAffectTheOthers) {
  const FileDescriptor destination = OpenUdpSocket(kLoopback);
  for (int index = 0; index < 3; ++index) std::fill_n(queue_.Reserve(kLoopback, 10, 0), 10, 0);
  Enqueue(destination, 100, 1);
  queue_.Flush();
  EXPECT_EQ(counters_.failed_packet_count, 3);
  EXPECT_EQ(ReceiveByFlow(destination).size(), 1);
}

TEST_F(SendQueueTest, RefusedDestinationDoesNotLowerTheSegmentLimit) {
  const FileDescriptor destination = OpenUdpSocket(kLoopback);
  const auto count_messages = [&] {
    const uint64_t previous_count = counters_.message_count;
    for (int index = 0; index < 100; ++index) Enqueue(destination, 10, 1);
    queue_.Flush();
    return counters_.message_count - previous_count;
  };
  count_messages();  // Finds an old kernel's limit.
  const uint64_t expected_count = count_messages();
  for (int index = 0; index < 100; ++index) std::fill_n(queue_.Reserve(kLoopback, 10, 0), 10, 0);
  queue_.Flush();
  EXPECT_EQ(count_messages(), expected_count);
}

void SendBesideUnresolvedNeighbours() {
  constexpr uint32_t kLocalAddress = 0x0a090001;
  constexpr size_t kRoundCount = 100;
  const FileDescriptor socket = OpenUdpSocket({kLocalAddress, 0});
  const FileDescriptor destination = OpenUdpSocket({kLocalAddress, 0});
  const int default_limit = 212992;
  ASSERT_EQ(setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &default_limit, sizeof default_limit), 0);
  SendQueue queue(socket, {kMaxSegmentSize});
  for (size_t round = 0; round < kRoundCount; ++round) {
    for (uint32_t peer = 1; peer <= 8; ++peer)
      std::fill_n(queue.Reserve({kLocalAddress + peer, 6081}, 1400, 0), 1400, 0);
    *queue.Reserve(GetLocalEndpoint(destination), 1, 0) = 0;
    queue.Flush();
  }
  size_t received_count = 0;
  for (char byte = 0; recv(destination.get(), &byte, 1, MSG_DONTWAIT) == 1;) ++received_count;
  EXPECT_EQ(received_count, kRoundCount);
}

TEST_F(SendQueueTest, PeersThatDoNotAnswerArpDoNotBlockTheOthers) {
  RunInPrivateNetwork(
      "ip link set lo up && ip link add near up type veth peer far && ip link set far up && "
      "ip address add 10.9.0.1/24 dev near",
      SendBesideUnresolvedNeighbours);
}

TEST_F(SendQueueTest, DatagramsAboveTheMtuArriveInFragments) {
  RunInPrivateNetwork("ip link set lo up mtu 1280", [this] {
    for (const uint16_t packet_count : {1, 5}) {
      const FileDescriptor destination = OpenUdpSocket(kLoopback);
      socket_ = OpenUdpSocket(kLoopback);
      for (uint16_t flow = 0; flow < packet_count; ++flow) Enqueue(destination, kMaxSegmentSize, flow);
      queue_.Flush();
      EXPECT_EQ(ReceiveByFlow(destination).size(), packet_count);
    }
  });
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
  queue_.SetDeadline(BootClock::now());
  queue_.Flush();
  queue_.SetDeadline(Instant::max());
  const Bytes later = Enqueue(destination, 100, 1);
  queue_.Flush();
  EXPECT_EQ(counters_.voided_packet_count, 2);
  EXPECT_EQ(ReceiveByFlow(destination)[1], std::vector<Bytes>{later});
}

}  // namespace
}  // namespace epochwall::vswitch
