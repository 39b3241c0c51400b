#include "switch/io/socket_group.h"

#include <gmock/gmock.h>

#include <random>

#include "switch/io/send_queue.h"
#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

constexpr Endpoint kLoopback{INADDR_LOOPBACK, 0};
constexpr TenantId kFlooder{1};
constexpr TenantId kNeighbour{2};
constexpr size_t kFloodSize = SocketGroup::kIsolationBacklog + 100;

// A datagram is Geneve's first two bytes, 3 unused ones, the key and a sequence number.
class SocketGroupTest : public testing::Test {
 protected:
  explicit SocketGroupTest(bool has_peer_messages = false) : layout_{5, has_peer_messages} {
    group_.AddKey(10, kFlooder);
    group_.AddKey(11, kNeighbour);
    group_.AddKey(12, kFlooder);
  }

  void Send(uint64_t key, size_t count = 1, uint8_t flags = 0) {
    const sockaddr_in address = GetLocalEndpoint(group_.GetSocket(0)).ToSocketAddress();
    for (size_t index = 0; index < count; ++index) {
      std::array<uint8_t, 16> bytes{0, flags};
      packet::Store<uint64_t>(&bytes[4], key);
      packet::Store<uint32_t>(&bytes[12], sent_count_++);
      ASSERT_GT(sendto(client_.get(), bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&address),
                       sizeof address),
                0);
    }
  }
  void SendGsoMessage(const std::vector<uint32_t>& keys) {
    SendQueue sender(client_, {.max_segment_size = 100});
    for (const uint32_t key : keys) {
      uint8_t* const bytes = sender.Reserve(GetLocalEndpoint(group_.GetSocket(0)), 16, 0);
      std::fill_n(bytes, 16, 0);
      packet::Store<uint64_t>(&bytes[4], key);
    }
    sender.Flush();
  }
  bool ReceiveBatch(size_t queue_index) {
    std::vector<datapath::Datagram> datagrams;
    const bool has_more = group_.Receive(now_, queue_index, datagrams);
    for (const auto& datagram : datagrams) sequences_.push_back(packet::Load<uint32_t>(&datagram.bytes[12]));
    return has_more;
  }
  size_t DrainQueue(size_t queue_index) {
    const size_t old_size = sequences_.size();
    while (ReceiveBatch(queue_index)) {
    }
    return sequences_.size() - old_size;
  }
  void Flood(uint64_t key) {
    Send(key, kFloodSize);
    DrainQueue(kSharedQueueIndex);
  }
  // Of the queue that receives a datagram with this key.
  TenantId FindAccount(uint64_t key, uint8_t flags = 0) {
    Send(key, 1, flags);
    size_t index = 0;
    while (index < group_.queue_count() && DrainQueue(index) == 0) ++index;
    EXPECT_LT(index, group_.queue_count());
    return group_.GetAccount(index % group_.queue_count());
  }

  const LinkLayout layout_;
  std::map<TenantId, uint64_t> overflow_counts_;
  SocketGroup group_{kLoopback, layout_, UdpReceiver::AllocateBuffers(),
                     [this](TenantId tenant, uint64_t count) { overflow_counts_[tenant] += count; }};
  const FileDescriptor client_ = OpenUdpSocket(kLoopback);
  Instant now_ = BootClock::now();
  uint32_t sent_count_ = 0;
  std::vector<uint32_t> sequences_;
};

class TunnelSocketGroupTest : public SocketGroupTest {
 protected:
  TunnelSocketGroupTest() : SocketGroupTest(/*has_peer_messages=*/true) {}
};

TEST_F(TunnelSocketGroupTest, FlooderGetsOneQueueForAllOfItsKeys) {
  EXPECT_EQ(FindAccount(10), kSharedAccount);
  Flood(10);
  group_.AddKey(UINT32_MAX, kFlooder);
  group_.RemoveKey(10);
  group_.UpdateSteering();
  for (const uint32_t key : {12U, UINT32_MAX}) EXPECT_EQ(FindAccount(key), kFlooder) << key;
  for (const uint32_t key : {0, 10, 11, 13}) EXPECT_EQ(FindAccount(key), kSharedAccount) << key;
  EXPECT_EQ(FindAccount(12, packet::kGeneveControl), kPeerMessageAccount);
}

TEST_F(TunnelSocketGroupTest, PeerMessagesHaveAQueueOnlyAroundABacklog) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(FindAccount(12, packet::kGeneveControl), kSharedAccount);
    for (const uint32_t key : {10, 11}) Send(key, SocketGroup::kIsolationBacklog / 2);
    DrainQueue(kSharedQueueIndex);
    EXPECT_EQ(group_.GetIsolatedTenantCount(), 0);
    EXPECT_EQ(FindAccount(12, packet::kGeneveControl), kPeerMessageAccount);
    group_.Maintain(now_ += SocketGroup::kIsolationTimeout);
  }
}

TEST_F(SocketGroupTest, FloodOfUnknownKeysLeavesTheSharedQueue) {
  Flood(99);
  EXPECT_EQ(FindAccount(5), datapath::kUnknownTenant);
  EXPECT_EQ(FindAccount(11), kSharedAccount);
}

TEST_F(SocketGroupTest, KeysOfDifferentGenerationsDoNotCollide) {
  constexpr uint64_t kGeneration = uint64_t{1} << 44;
  group_.AddKey(kGeneration + 10, kNeighbour);
  group_.AddKey(kGeneration + 11, kFlooder);
  Flood(kGeneration + 11);
  for (const uint64_t key : {uint64_t{10}, kGeneration + 11}) EXPECT_EQ(FindAccount(key), kFlooder) << key;
  for (const uint64_t key : {uint64_t{11}, kGeneration + 10, kGeneration + 12, 2 * kGeneration + 10})
    EXPECT_EQ(FindAccount(key), kSharedAccount) << key;
}

TEST_F(SocketGroupTest, NoneOfManyInterleavedKeysIsInAnotherTenantsQueue) {
  std::mt19937 random(1);
  std::map<uint32_t, TenantId> tenants{{10, kFlooder}};
  while (tenants.size() < 10'000) tenants[100 + random() % 1'000'000] = tenants.size() < 100 ? kNeighbour : kFlooder;
  for (const auto& [key, tenant] : tenants) group_.AddKey(key, tenant);
  Flood(10);
  for (const auto& [key, tenant] : tenants)
    ASSERT_EQ(FindAccount(key), tenant == kFlooder ? kFlooder : kSharedAccount) << key;
}

TEST_F(SocketGroupTest, ThousandsOfAlternatingKeysLeaveWithTheirTenants) {
  constexpr uint64_t kRestoredKey = uint64_t{3} << 40 | 0xf0000000;
  std::mt19937 random(1);
  std::map<uint64_t, TenantId> tenants;
  for (uint64_t key = 100; key < 6000; ++key) tenants[key] = TenantId{1 + random() % 3};
  while (tenants.size() < 7000) tenants[kRestoredKey + random() % 100'000] = TenantId{1 + random() % 3};
  for (const auto& [key, tenant] : tenants) group_.AddKey(key, tenant);
  Flood(10);
  Flood(11);
  for (const auto& [key, tenant] : tenants)
    ASSERT_EQ(FindAccount(key), tenant != TenantId{3} ? tenant : kSharedAccount) << key;
  EXPECT_EQ(FindAccount(6001), kSharedAccount);
}

TEST_F(SocketGroupTest, FloodingKeysLeaveInOrderIfTheProgramCannotHoldAll) {
  for (uint32_t key = 100; key < 100'000; ++key) group_.AddKey(key, key % 2 == 0 ? kFlooder : kNeighbour);
  for (const uint32_t key : {100, 5000}) {
    EXPECT_EQ(FindAccount(key), kSharedAccount);
    Send(key, 4 * kFloodSize);
    while (sequences_.size() + 2 * kFloodSize < sent_count_) ASSERT_TRUE(ReceiveBatch(kSharedQueueIndex));
    Send(key, 5);
    DrainQueue(group_.queue_count() - 1);
    ASSERT_EQ(FindAccount(key), kFlooder);
    EXPECT_EQ(FindAccount(key + 1), kSharedAccount);
  }
  EXPECT_EQ(FindAccount(100), kFlooder);
  EXPECT_EQ(sequences_.size(), sent_count_);
  EXPECT_TRUE(std::ranges::is_sorted(sequences_));
}

TEST_F(SocketGroupTest, DatagramsStayInOrderWhenATenantChangesQueue) {
  Send(10, kFloodSize);
  while (group_.GetIsolatedTenantCount() == 0) ASSERT_TRUE(ReceiveBatch(kSharedQueueIndex));
  Send(10, 5);
  DrainQueue(group_.queue_count() - 1);
  Send(10, 5);
  group_.Maintain(now_ += SocketGroup::kIsolationTimeout);
  EXPECT_EQ(FindAccount(10), kSharedAccount);
  EXPECT_EQ(sequences_.size(), sent_count_);
  EXPECT_TRUE(std::ranges::is_sorted(sequences_));

  const size_t queue_count = group_.queue_count();
  Flood(11);
  EXPECT_EQ(FindAccount(11), kNeighbour);
  EXPECT_EQ(group_.queue_count(), queue_count);
}

TEST_F(SocketGroupTest, OverflowingTenantLosesItsBacklogInTheSharedQueue) {
  Send(10, kFloodSize);
  const uint32_t neighbour_sequence = sent_count_;
  Send(11);
  Send(10, UdpReceiver::kMaxMessageCount);
  const uint32_t shared_count = sent_count_;
  while (group_.GetIsolatedTenantCount() == 0) ASSERT_TRUE(ReceiveBatch(kSharedQueueIndex));
  while (GetReceiveDropCount(group_.GetSocket(group_.queue_count() - 1)) == 0) Send(10, 100);
  DrainQueue(kSharedQueueIndex);
  EXPECT_THAT(sequences_, testing::Contains(neighbour_sequence));
  EXPECT_LT(sequences_.size(), shared_count);
  EXPECT_THAT(overflow_counts_, testing::ElementsAre(testing::Pair(kFlooder, shared_count - sequences_.size())));
}

TEST_F(SocketGroupTest, TenantsThatShareGsoMessagesShareAQueueAndTheOthersLeaveIt) {
  constexpr TenantId kThirdTenant{3};
  group_.AddKey(13, kThirdTenant);
  Flood(10);
  SendGsoMessage({13, 10});
  ASSERT_EQ(DrainQueue(kSharedQueueIndex), 2);
  Send(10, UdpReceiver::kMaxMessageCount);
  for (int round = 0; round < 200; ++round) {
    Send(10, UdpReceiver::kMaxMessageCount);
    ReceiveBatch(kSharedQueueIndex);
  }
  Send(11);
  DrainQueue(kSharedQueueIndex);
  EXPECT_EQ(FindAccount(10), kSharedAccount);
  EXPECT_EQ(FindAccount(13), kSharedAccount);
  EXPECT_EQ(FindAccount(11), kNeighbour);
}

TEST_F(SocketGroupTest, FlooderThatSharesGsoMessagesLosesOnlyItsOwnDatagrams) {
  const int buffer_size = 2 << 20;
  ASSERT_EQ(setsockopt(group_.GetSocket(0).get(), SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof buffer_size), 0);
  std::vector<uint32_t> keys(64, 10);
  keys.back() = 11;
  size_t message_count = 0;
  std::vector<datapath::Datagram> datagrams;
  // Two datagrams arrive for each that is forwarded.
  while (datagrams.size() < 400'000) {
    for (; message_count < UdpReceiver::kMaxMessageCount + 2 * datagrams.size() / keys.size(); ++message_count)
      SendGsoMessage(keys);
    group_.Receive(now_, kSharedQueueIndex, datagrams);
  }
  while (group_.Receive(now_, kSharedQueueIndex, datagrams)) {
  }
  const auto get_key = [](const datapath::Datagram& datagram) { return packet::Load<uint64_t>(&datagram.bytes[4]); };
  EXPECT_EQ(std::ranges::count(datagrams, 11, get_key), message_count);
  EXPECT_THAT(overflow_counts_,
              testing::ElementsAre(testing::Pair(kFlooder, message_count * keys.size() - datagrams.size())));
}

TEST_F(SocketGroupTest, TenantThatLeavesIsReadAlthoughTheSharedQueueNeverEmpties) {
  group_.AddKey(13, TenantId{3});
  SendGsoMessage({13, 10});
  Send(10, kFloodSize);
  while (group_.GetIsolatedTenantCount() == 0) {
    Send(11);
    Send(10, UdpReceiver::kMaxMessageCount - 1);
    ASSERT_TRUE(ReceiveBatch(kSharedQueueIndex));
  }
  const uint32_t neighbour_sequence = sent_count_;
  Send(11);
  for (int round = 0; round < 200 && sequences_.back() != neighbour_sequence; ++round) {
    Send(10, UdpReceiver::kMaxMessageCount);
    ReceiveBatch(group_.queue_count() - 1);
  }
  ASSERT_EQ(sequences_.back(), neighbour_sequence);
  EXPECT_THAT(sequences_, testing::Contains(neighbour_sequence - 1));
}

TEST_F(SocketGroupTest, OverflowIsChargedToTheFlooderAndSparesItsNeighbour) {
  Flood(10);
  const size_t index = group_.queue_count() - 1;
  const int buffer_size = 4096;
  ASSERT_EQ(setsockopt(group_.GetSocket(index).get(), SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof buffer_size), 0);
  Send(12, 1000);
  EXPECT_EQ(FindAccount(11), kSharedAccount);
  const size_t received_count = DrainQueue(index);
  group_.Maintain(now_);
  EXPECT_THAT(overflow_counts_, testing::ElementsAre(testing::Pair(kFlooder, 1000 - received_count)));
}

TEST_F(SocketGroupTest, OverflowDuringAPauseIsChargedByWhatTheSharedQueueHolds) {
  const int buffer_size = 200'000;
  ASSERT_EQ(setsockopt(group_.GetSocket(0).get(), SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof buffer_size), 0);
  Send(12, 3000);
  group_.Maintain(now_);
  const size_t received_count = DrainQueue(kSharedQueueIndex);
  EXPECT_THAT(overflow_counts_, testing::ElementsAre(testing::Pair(kFlooder, 3000 - received_count)));
}

TEST_F(SocketGroupTest, SecondGroupCannotShareTheAddress) {
  EXPECT_THROW(SocketGroup(GetLocalEndpoint(group_.GetSocket(0)), {}, UdpReceiver::AllocateBuffers(), {}),
               std::system_error);
}

}  // namespace
}  // namespace epochwall::vswitch
