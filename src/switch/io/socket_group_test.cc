#include "switch/io/socket_group.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <unistd.h>

#include "switch/io/flow_class.h"
#include "switch/io/send_queue.h"

namespace epochwall::vswitch {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr Endpoint kLoopback{INADDR_LOOPBACK, 0};
constexpr TenantId kFlooder{1};
constexpr TenantId kNeighbour{2};
constexpr size_t kThreadCount = 1 + kFlowClassCount;

class SocketGroupTest : public testing::Test {
 protected:
  explicit SocketGroupTest(bool is_tunnel = false) : is_tunnel_(is_tunnel) { group_.emplace(kLoopback, is_tunnel, 1); }

  void UpdateSteering() {
    group_->UpdateSteering(now_);
    assignments_ = group_->TakeAssignments();
    context_.directory = assignments_.front().directory;
  }
  void HandOver(size_t thread_count) {
    SocketGroup::QueueList queues;
    DescriptorList descriptors;
    group_->ExportQueues(queues, descriptors);
    ImportQueues(queues, descriptors, thread_count);
  }
  void ImportQueues(const SocketGroup::QueueList& queues, const DescriptorList& descriptors, size_t thread_count) {
    LocalMessage message;
    for (const int number : descriptors.numbers()) message.descriptors.emplace_back(dup(number));
    group_.emplace(queues, message, is_tunnel_, thread_count);
    UpdateSteering();
  }
  // As one GSO message.
  void SendDatagrams(const FileDescriptor& socket, const std::vector<packet::Bytes>& datagrams) {
    SendQueue sender(socket, {.max_segment_size = 100});
    for (const packet::Bytes& bytes : datagrams)
      std::ranges::copy(bytes, sender.Reserve(GetLocalEndpoint(group_->GetSocket(0)), bytes.size(), 0));
    sender.Flush();
  }
  size_t DrainQueue(ReceiveQueue& queue) {
    std::vector<datapath::Datagram> datagrams;
    while (queue.Receive(now_, context_, datagrams)) {
    }
    return datagrams.size();
  }
  // Reads the first queue with a reader and with datagrams. Returns that reader and queue.
  std::pair<size_t, ReceiveQueue*> DrainFirstQueue() {
    for (size_t reader = 0; reader < assignments_.size(); ++reader) {
      for (ReceiveQueue* queue : assignments_[reader].queues) {
        if (DrainQueue(*queue) > 0) return {reader, queue};
      }
    }
    throw std::logic_error("no assigned queue has a datagram");
  }
  static void SetBufferSize(const ReceiveQueue& queue, int size) {
    if (setsockopt(queue.socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, &size, sizeof size) == 0) return;
    ASSERT_EQ(setsockopt(queue.socket.get(), SOL_SOCKET, SO_RCVBUF, &size, sizeof size), 0);
  }

  const bool is_tunnel_;
  std::optional<SocketGroup> group_;
  std::vector<LinkReader::Assignment> assignments_;
  std::map<TenantId, uint64_t> overflow_counts_;
  ReceiveQueue::ReadContext context_{
      UdpReceiver(), [this](TenantId tenant, uint64_t count) { overflow_counts_[tenant] += count; },
      [this](uint32_t queue_index, TenantId tenant) { group_->HandleFloodReport(queue_index, tenant); }};
  Instant now_ = BootClock::now();
  const FileDescriptor client_ = OpenUdpSocket(kLoopback);
};

class VmLinkGroupTest : public SocketGroupTest {
 protected:
  static SocketGroup::Reference MakeReference(const FileDescriptor& socket, uint64_t port, TenantId tenant) {
    const uint64_t source = GetSourceKey(GetLocalEndpoint(socket));
    return {source, source, port, tenant};
  }
  static packet::Bytes BuildFrame(uint64_t port) {
    packet::Bytes frame(16);
    packet::Store<uint64_t>(frame.data(), port);
    return frame;
  }
  void SendFrames(const FileDescriptor& socket, uint64_t port, size_t count) {
    while (count-- > 0) SendDatagrams(socket, {BuildFrame(port)});
  }
  ReceiveQueue& FindQueue(const FileDescriptor& socket) {
    SendFrames(socket, 0, 1);
    return *DrainFirstQueue().second;
  }
};

// Ports 10 and 12 are the flooder's, and port 11 is its neighbour's.
class SharedAddressTest : public VmLinkGroupTest {
 protected:
  static constexpr size_t kFloodSize = 400;

  SharedAddressTest() {
    HandOver(kThreadCount);
    for (const uint64_t port : {10, 11, 12}) AddPort(port, port == 11 ? kNeighbour : kFlooder);
    UpdateSteering();
  }

  void AddPort(uint64_t port, TenantId tenant) { group_->AddReference(MakeReference(client_, port, tenant)); }
  void SendFlood(uint64_t port) {
    SendFrames(client_, port, kFloodSize);
    DrainFirstQueue();
    UpdateSteering();
  }
  TenantId FindAccount(uint64_t port) {
    SendFrames(client_, port, 1);
    return DrainFirstQueue().second->account;
  }
};

class TunnelGroupTest : public SocketGroupTest {
 protected:
  TunnelGroupTest() : SocketGroupTest(/*is_tunnel=*/true) {}

  void AddVni(uint32_t vni, TenantId tenant) { group_->AddReference({ToNumber(tenant), vni, vni, tenant}); }
  void SendPacket(uint32_t vni, uint32_t flow_class = 0, packet::OptionType type = packet::OptionType::kPacket) {
    packet::Bytes datagram(100);
    (type == packet::OptionType::kMessages ? packet::GenevePrefix::ForMessages(type, packet::kMessageHeaderSize)
                                           : packet::GenevePrefix::ForPacket(type, 0, vni))
        .Write(datagram.data());
    datagram[packet::kFlowHashOffset] = flow_class << kFlowClassShift;
    SendDatagrams(client_, {datagram});
  }
  TenantId FindAccount(uint32_t vni, packet::OptionType type = packet::OptionType::kPacket) {
    SendPacket(vni, 0, type);
    return DrainFirstQueue().second->account;
  }
};

TEST_F(TunnelGroupTest, PacketInAQueueThatWasExportedAsFreeIsRead) {
  AddVni(10, kFlooder);
  UpdateSteering();
  group_->RemoveReference({ToNumber(kFlooder), 10, 10, kFlooder});
  for (int count = 0; count < 2; ++count) {
    now_ += SocketGroup::kRetentionTime;
    UpdateSteering();
  }
  SocketGroup::QueueList queues;
  DescriptorList descriptors;
  group_->ExportQueues(queues, descriptors);
  // The process is killed before it exports this change.
  AddVni(11, kNeighbour);
  UpdateSteering();
  ASSERT_EQ(group_->queue_count(), queues.size());
  SendPacket(11);
  ImportQueues(queues, descriptors, 1);
  EXPECT_EQ(DrainFirstQueue().second->account, kSharedAccount);
}

TEST_F(TunnelGroupTest, EachTenantHasOneQueueForAllOfItsVnis) {
  AddVni(10, kFlooder);
  AddVni(11, kNeighbour);
  UpdateSteering();
  AddVni(packet::kVniMask, kFlooder);
  UpdateSteering();
  EXPECT_EQ(group_->queue_count(), 4);
  for (const uint32_t vni : {10U, packet::kVniMask}) EXPECT_EQ(FindAccount(vni), kFlooder) << vni;
  EXPECT_EQ(FindAccount(11), kNeighbour);
  for (const uint32_t vni : {0, 9, 12}) EXPECT_EQ(FindAccount(vni), kSharedAccount) << vni;
  EXPECT_EQ(FindAccount(0, packet::OptionType::kMessages), kPeerMessageAccount);
}

TEST_F(TunnelGroupTest, FlowClassesGetTheirWorkersAfterTheBacklogOfASingleWorker) {
  AddVni(10, kFlooder);
  UpdateSteering();
  SendPacket(10, 3);
  HandOver(kThreadCount);
  AddVni(10, kFlooder);
  for (size_t reader = 1; reader < kThreadCount; ++reader) EXPECT_THAT(assignments_[reader].queues, testing::IsEmpty());
  EXPECT_FALSE(group_->HasNewAssignments());
  EXPECT_EQ(DrainFirstQueue().first, 0);
  EXPECT_TRUE(group_->HasNewAssignments());
  UpdateSteering();
  std::vector<size_t> readers;
  for (uint32_t flow_class = 0; flow_class < kFlowClassCount; ++flow_class) {
    SendPacket(10, flow_class);
    readers.push_back(DrainFirstQueue().first);
    // That format has other bytes at the flow hash's offset.
    SendPacket(10, flow_class, packet::OptionType::kPreviousPacket);
    EXPECT_EQ(DrainFirstQueue().first, readers.front());
  }
  EXPECT_THAT(readers, testing::UnorderedElementsAre(1, 2, 3, 4, 5, 6, 7, 8));

  const size_t queue_count = group_->queue_count();
  for (const size_t thread_count : {1, 3, 9}) HandOver(thread_count);
  EXPECT_EQ(group_->queue_count(), queue_count);
  EXPECT_EQ(FindAccount(10), kFlooder);
}

TEST_F(TunnelGroupTest, TenantsBeyondTheLimitsShareOnlyTheDefaultQueue) {
  constexpr uint32_t kTenantCount = SocketGroup::kMaxOwnerCount + 10;
  for (uint32_t vni = 1; vni <= kTenantCount; ++vni) AddVni(vni, TenantId{vni});
  UpdateSteering();
  const size_t owner_count = kTenantCount - group_->CountOwnersWithoutQueue();
  EXPECT_GE(owner_count, 200);  // Also with a net.core.optmem_max of 20,480.
  EXPECT_LE(owner_count, SocketGroup::kMaxOwnerCount);
  for (uint32_t vni = 1; vni <= kTenantCount; ++vni)
    ASSERT_EQ(FindAccount(vni), vni <= owner_count ? TenantId{vni} : kSharedAccount) << vni;
}

TEST_F(TunnelGroupTest, AGatewaysTenantsWithoutAQueueHaveTheWorkersToo) {
  HandOver(kThreadCount);
  AddVni(kAnyVni, kNeighbour);
  AddVni(10, kFlooder);
  UpdateSteering();
  UpdateSteering();
  EXPECT_EQ(FindAccount(10), kFlooder);
  std::vector<size_t> readers;
  for (uint32_t flow_class = 0; flow_class < kFlowClassCount; ++flow_class) {
    SendPacket(11, flow_class);
    readers.push_back(DrainFirstQueue().first);
  }
  EXPECT_THAT(readers, testing::UnorderedElementsAre(1, 2, 3, 4, 5, 6, 7, 8));
}

TEST_F(VmLinkGroupTest, EachSourceAddressHasAQueue) {
  const uint16_t port = GetLocalEndpoint(client_).port;
  const FileDescriptor same_address = OpenUdpSocket(kLoopback);
  const FileDescriptor same_port = OpenUdpSocket({INADDR_LOOPBACK + 1, port});
  group_->AddReference(MakeReference(client_, 10, kFlooder));
  UpdateSteering();
  for (const auto* socket : {&same_address, &same_port}) EXPECT_EQ(FindQueue(*socket).index, kDefaultQueueIndex);
  group_->AddReference(MakeReference(same_address, 11, kNeighbour));
  group_->AddReference(MakeReference(same_port, 12, TenantId{3}));
  UpdateSteering();
  EXPECT_EQ(FindQueue(client_).account, kFlooder);
  EXPECT_EQ(FindQueue(same_address).account, kNeighbour);
  EXPECT_EQ(FindQueue(same_port).account, TenantId{3});
}

// The program's size does not depend on the ports, so this also holds with a net.core.optmem_max of 20,480.
TEST_F(SocketGroupTest, ThousandsOfAlternatingKeysLeaveWithTheirTenants) {
  const std::array sockets{OpenUdpSocket(kLoopback), OpenUdpSocket(kLoopback), OpenUdpSocket(kLoopback)};
  constexpr uint64_t kPortCount = 7000;
  for (uint64_t port = 0; port < kPortCount; ++port) {
    const uint64_t source = GetSourceKey(GetLocalEndpoint(sockets[port % 3]));
    group_->AddReference({source, source, port, TenantId{1 + port % 3}});
  }
  UpdateSteering();
  for (uint64_t port = 0; port < kPortCount; ++port) {
    packet::Bytes frame(16);
    packet::Store<uint64_t>(frame.data(), port);
    SendDatagrams(sockets[port % 3], {frame});
    ASSERT_EQ(DrainFirstQueue().second->account, TenantId{1 + port % 3}) << port;
  }
}

TEST_F(VmLinkGroupTest, QueueIsRetainedAfterItsLastPortAndThenReused) {
  group_->AddReference(MakeReference(client_, 10, kFlooder));
  UpdateSteering();
  group_->RemoveReference(MakeReference(client_, 10, kFlooder));
  now_ += 1s;
  UpdateSteering();
  EXPECT_EQ(FindQueue(client_).account, kFlooder);
  now_ += SocketGroup::kRetentionTime;
  UpdateSteering();
  EXPECT_EQ(FindQueue(client_).index, kDefaultQueueIndex);
  HandOver(1);
  const FileDescriptor neighbour = OpenUdpSocket(kLoopback);
  group_->AddReference(MakeReference(neighbour, 11, kNeighbour));
  UpdateSteering();
  EXPECT_EQ(FindQueue(neighbour).account, kNeighbour);
  EXPECT_EQ(group_->queue_count(), 2);
}

TEST_F(VmLinkGroupTest, NewQueueIsReadAfterItsEarlierDatagramsAlthoughTheDefaultQueueNeverEmpties) {
  constexpr size_t kEarlierCount = 100;
  const FileDescriptor stranger = OpenUdpSocket(kLoopback);
  SendFrames(client_, 10, kEarlierCount);
  group_->AddReference(MakeReference(client_, 10, kNeighbour));
  UpdateSteering();
  ASSERT_EQ(assignments_.front().queues.size(), 1);
  std::vector<datapath::Datagram> datagrams;
  for (int round = 0; round < 200 && !group_->HasNewAssignments(); ++round) {
    SendFrames(stranger, 99, UdpReceiver::kMaxMessageCount);
    ASSERT_TRUE(assignments_.front().queues.front()->Receive(now_, context_, datagrams));
  }
  EXPECT_GE(datagrams.size(), kEarlierCount);
  EXPECT_EQ(group_->TakeAssignments().front().queues.size(), 2);
}

TEST_F(VmLinkGroupTest, FlooderThatSharesGsoMessagesLosesOnlyItsOwnDatagrams) {
  group_->AddReference(MakeReference(client_, 10, kFlooder));
  group_->AddReference(MakeReference(client_, 11, kNeighbour));
  UpdateSteering();
  ReceiveQueue& queue = FindQueue(client_);
  SetBufferSize(queue, 2 << 20);
  if (GetReceiveBufferSize(queue.socket) < 2 << 20) GTEST_SKIP() << "net.core.rmem_max is under 2 MiB";
  std::vector frames(64, BuildFrame(10));
  frames.back() = BuildFrame(11);
  size_t message_count = 0;
  size_t forwarded_count = 0;
  size_t neighbour_count = 0;
  const auto receive_batch = [&] {
    std::vector<datapath::Datagram> datagrams;
    const bool has_more = queue.Receive(now_, context_, datagrams);
    forwarded_count += datagrams.size();
    for (const auto& datagram : datagrams)
      neighbour_count += packet::Load<uint64_t>(datagram.bytes.data()) == 11 ? 1 : 0;
    return has_more;
  };
  // Two datagrams arrive for each that is forwarded.
  while (forwarded_count < 400'000) {
    for (; message_count < UdpReceiver::kMaxMessageCount + 2 * forwarded_count / frames.size(); ++message_count)
      SendDatagrams(client_, frames);
    receive_batch();
  }
  while (receive_batch()) {
  }
  EXPECT_EQ(neighbour_count, message_count);
  EXPECT_THAT(overflow_counts_, ElementsAre(Pair(kFlooder, message_count * frames.size() - forwarded_count)));
}

TEST_F(VmLinkGroupTest, OverflowIsChargedToTheFlooderAndSparesItsNeighbour) {
  const FileDescriptor neighbour = OpenUdpSocket(kLoopback);
  group_->AddReference(MakeReference(client_, 10, kFlooder));
  group_->AddReference(MakeReference(neighbour, 11, kNeighbour));
  UpdateSteering();
  ReceiveQueue& queue = FindQueue(client_);
  SetBufferSize(queue, 4096);
  SendFrames(client_, 10, 1000);
  SendFrames(neighbour, 11, 1);
  now_ += 1min;
  const size_t received_count = DrainQueue(queue);
  EXPECT_EQ(DrainFirstQueue().second->account, kNeighbour);
  EXPECT_THAT(overflow_counts_, ElementsAre(Pair(kFlooder, 1000 - received_count)));
}

TEST_F(VmLinkGroupTest, OverflowOfASharedQueueIsChargedByWhatItHolds) {
  group_->AddReference(MakeReference(client_, 10, kFlooder));
  group_->AddReference(MakeReference(client_, 11, kNeighbour));
  UpdateSteering();
  ReceiveQueue& queue = FindQueue(client_);
  SetBufferSize(queue, 200'000);
  SendFrames(client_, 10, 3000);
  const size_t received_count = DrainQueue(queue);
  EXPECT_THAT(overflow_counts_, ElementsAre(Pair(kFlooder, 3000 - received_count)));
}

TEST_F(VmLinkGroupTest, OverloadLimitsTheBufferUntilTheQueueIsIdleAndEveryLossIsCounted) {
  group_->AddReference(MakeReference(client_, 10, kFlooder));
  UpdateSteering();
  ReceiveQueue& queue = FindQueue(client_);
  const size_t full_size = GetReceiveBufferSize(queue.socket);
  size_t sent_count = 0;
  std::vector<datapath::Datagram> forwarded;
  for (const Instant deadline = BootClock::now() + 60s; !queue.is_buffer_limited(); usleep(5000)) {
    ASSERT_LT(BootClock::now(), deadline);
    SendFrames(client_, 10, 8 * UdpReceiver::kMaxMessageCount);
    sent_count += 8 * UdpReceiver::kMaxMessageCount;
    queue.Receive(BootClock::now(), context_, forwarded);
  }
  EXPECT_LT(GetReceiveBufferSize(queue.socket), full_size);
  while (queue.Receive(BootClock::now(), context_, forwarded)) {
  }
  queue.RestoreBufferIfIdle(BootClock::now() + OverloadControl::kMaxReadInterval);
  EXPECT_EQ(GetReceiveBufferSize(queue.socket), full_size);
  EXPECT_THAT(overflow_counts_, ElementsAre(Pair(kFlooder, sent_count - forwarded.size())));
}

TEST_F(SharedAddressTest, FlooderGetsOneQueueForAllOfItsPortsAndKeepsItInAHandover) {
  constexpr uint64_t kGeneration = uint64_t{1} << 44;
  AddPort(kGeneration + 10, kNeighbour);
  EXPECT_EQ(FindAccount(10), kSharedAccount);
  SendFlood(10);
  for (const uint64_t port : {uint64_t{13}, uint64_t{UINT32_MAX}, kGeneration + 11}) AddPort(port, kFlooder);
  group_->RemoveReference(MakeReference(client_, 10, kFlooder));
  UpdateSteering();
  for (const size_t thread_count : {3, 1}) {
    for (const uint64_t port : {uint64_t{12}, uint64_t{13}, uint64_t{UINT32_MAX}, kGeneration + 11})
      EXPECT_EQ(FindAccount(port), kFlooder) << port;
    for (const uint64_t port : {uint64_t{10}, uint64_t{11}, uint64_t{14}, kGeneration + 10, kGeneration + 12})
      EXPECT_EQ(FindAccount(port), kSharedAccount) << port;
    HandOver(thread_count);
  }
}

TEST_F(SharedAddressTest, OverflowIsChargedToTheFlooderAndSparesItsNeighbour) {
  SendFlood(10);
  SendFrames(client_, 12, 1);
  ReceiveQueue& queue = *DrainFirstQueue().second;
  SetBufferSize(queue, 4096);
  SendFrames(client_, 12, 1000);
  SendFrames(client_, 11, 1);
  now_ += 1min;
  const size_t received_count = DrainQueue(queue);
  EXPECT_EQ(DrainFirstQueue().second->account, kSharedAccount);
  EXPECT_THAT(overflow_counts_, ElementsAre(Pair(kFlooder, 1000 - received_count)));
}

TEST_F(SharedAddressTest, FlooderQueueIsReadAfterItsEarlierFramesAlthoughTheSharedQueueNeverEmpties) {
  EventLoop loop;
  std::deque<uint32_t> readable_indexes;
  LinkReader reader(
      loop, UdpReceiver::AllocateBuffers(), [&](const ReceiveQueue& queue) { readable_indexes.push_back(queue.index); },
      context_.on_overflow, context_.on_flood);
  reader.SetAssignment(assignments_[1]);
  uint32_t sent_count = 0;
  const auto send_numbered_frame = [&] {
    packet::Bytes frame = BuildFrame(10);
    packet::Store<uint32_t>(&frame[8], sent_count++);
    SendDatagrams(client_, {frame});
  };
  while (sent_count < 3 * kFloodSize) send_numbered_frame();
  std::vector<uint32_t> sequences;
  bool has_read_flooder_queue = false;
  for (int round = 0; round < 1000 && !has_read_flooder_queue; ++round) {
    send_numbered_frame();
    SendFrames(client_, 11, UdpReceiver::kMaxMessageCount);
    loop.Poll();
    for (const uint32_t index : std::exchange(readable_indexes, {})) {
      std::vector<datapath::Datagram> frames;
      if (reader.Receive(now_, index, frames)) readable_indexes.push_back(index);
      has_read_flooder_queue |= reader.GetQueue(index).account == kFlooder;
      for (const auto& frame : frames) {
        if (packet::Load<uint64_t>(frame.bytes.data()) == 10)
          sequences.push_back(packet::Load<uint32_t>(&frame.bytes[8]));
      }
    }
    if (group_->HasNewAssignments()) reader.SetAssignment(group_->TakeAssignments()[1]);
  }
  EXPECT_TRUE(has_read_flooder_queue);
  EXPECT_TRUE(std::ranges::is_sorted(sequences));
  EXPECT_EQ(sequences.back() + 1, sequences.size());
}

TEST_F(SharedAddressTest, TenantsThatShareGsoMessagesShareAQueue) {
  SendFlood(10);
  SendDatagrams(client_, {BuildFrame(10), BuildFrame(12)});
  EXPECT_EQ(DrainFirstQueue().second->account, kFlooder);
  SendDatagrams(client_, {BuildFrame(10), BuildFrame(11)});
  EXPECT_EQ(DrainFirstQueue().second->account, kFlooder);
  UpdateSteering();
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(FindAccount(10), kSharedAccount);
    now_ += 1min;
    SendFlood(10);
  }
}

TEST_F(SharedAddressTest, FlooderWhosePortsDoNotFitTheProgramLeavesTheOtherQueuesIntact) {
  for (uint64_t port = 100; port < 10'000; ++port) AddPort(port, port % 2 == 0 ? kFlooder : kNeighbour);
  now_ += 1s;
  UpdateSteering();
  SendFlood(10);
  EXPECT_EQ(FindAccount(10), kSharedAccount);
  EXPECT_NE(FindQueue(client_).index, kDefaultQueueIndex);
}

// Expected to fail: journal/bugs/flood-among-interleaved-ports.md.
TEST_F(SharedAddressTest, KnownIssueFlooderAmongThousandsOfAlternatingPortsGetsItsOwnQueue) {
  SendFlood(10);
  ASSERT_EQ(FindAccount(10), kFlooder);
  for (uint64_t port = 100; port < 10'000; ++port) AddPort(port, port % 2 == 0 ? kFlooder : kNeighbour);
  now_ += 1s;
  UpdateSteering();
  SendFlood(100);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(FindAccount(100), kFlooder), "kFlooder");
}

TEST_F(VmLinkGroupTest, SecondGroupCannotShareTheAddress) {
  EXPECT_THROW(SocketGroup(GetLocalEndpoint(group_->GetSocket(0)), false, 1), std::system_error);
}

}  // namespace
}  // namespace epochwall::vswitch
