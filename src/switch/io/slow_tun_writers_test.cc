#include "switch/io/slow_tun_writers.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "common/cpu_time.h"
#include "common/local_socket.h"
#include "proto/handover.pb.h"
#include "switch/io/tun_backlog.h"
#include "switch/io/tun_ports.h"

namespace epochwall::vswitch {
namespace {

using testing::ElementsAre;

constexpr TenantId kTenant{1};

// A blocking socket stands in for the device. Writing kLargeSize bytes lasts until the test reads them.
class SlowTunWritersTest : public testing::Test, public PacketProcessor {
 protected:
  static constexpr size_t kLargeSize = 1 << 16;

  SlowTunWritersTest() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
    const int buffer_size = 4096;
    setsockopt(descriptors[1], SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof buffer_size);
    vm_socket_ = FileDescriptor(descriptors[0]);
    std::vector<FileDescriptor> queues;
    queues.emplace_back(descriptors[1]);
    device_ = std::make_shared<AttachedDevice>(PortId{1}, std::move(queues));
    writers_.SetProcessor(this);
    writers_.StartWriter(kTenant, 1s);
  }
  void TearDown() override { writers_.SetProcessor(nullptr); }

  void ProcessVmFrames(Instant /*now*/, std::span<const datapath::Datagram> /*frames*/) override {}
  void ProcessTunnelDatagrams(Instant /*now*/, std::span<const datapath::Datagram> /*datagrams*/) override {}
  void FinishPass() override {}
  datapath::DeliveryVerdict RevalidateDelivery(const datapath::DeliveryRecord& /*record*/) override {
    return next_revalidation_ ? std::exchange(delivery_verdict_, *next_revalidation_) : delivery_verdict_;
  }
  void SetDeliveryVerdict(const datapath::DeliveryVerdict& delivery_verdict) {
    writers_.SetProcessor(nullptr);
    delivery_verdict_ = delivery_verdict;
    writers_.SetProcessor(this);
  }

  bool Enqueue(TenantId tenant, size_t size, Instant lease_expiry = Instant::max()) {
    return writers_.TryEnqueue(tenant, [&] {
      ++enqueued_count_;
      return SlowTunWriters::Message{.tenant = tenant,
                                     .device = device_,
                                     .bytes = packet::Bytes(size),
                                     .packet_count = 1,
                                     .lease_expiry = lease_expiry,
                                     .passed_barrier = 4,
                                     .records = {{}}};
    });
  }
  void StartBarrier(uint64_t barrier, TenantId affected_tenant = kTenant) {
    writers_.StartBarrier(barrier, [&](TenantId tenant) { return tenant == affected_tenant; });
  }
  void BlockWriter() {
    Enqueue(kTenant, kLargeSize);
    ASSERT_TRUE(WaitUntilReadable(vm_socket_, BootClock::now() + 30s));
  }
  std::vector<std::optional<SendResult>> UnblockWriter(size_t taken_count = 0) {
    packet::Bytes buffer(kLargeSize);
    EXPECT_EQ(recv(vm_socket_.get(), buffer.data(), buffer.size(), MSG_WAITALL), kLargeSize);
    std::vector<std::optional<SendResult>> results;
    while (taken_count + results.size() < enqueued_count_) {
      std::this_thread::sleep_for(1ms);
      for (const SlowTunWriters::Message& message : writers_.TakeFinishedMessages()) results.push_back(message.result);
    }
    return results;
  }
  proto::TunBacklog ExportBacklog() {
    proto::TunBacklog backlog;
    EXPECT_TRUE(backlog.ParseFromString(ExportTunBacklog(writers_, *this, kMaxBlockingBacklogSize)));
    return backlog;
  }
  bool HasUnreadBytes() { return WaitUntilReadable(vm_socket_, BootClock::now()); }

  datapath::DeliveryVerdict delivery_verdict_{.drop_reason = datapath::DropReason::kConnectionBlocked};
  std::optional<datapath::DeliveryVerdict> next_revalidation_;  // For every call but the first.
  size_t enqueued_count_ = 0;
  FileDescriptor vm_socket_;
  std::shared_ptr<AttachedDevice> device_;
  SlowTunWriters writers_;
};

TEST_F(SlowTunWritersTest, UnfinishedMessageDelaysOnlyLaterBarriersAndNoOtherTenant) {
  BlockWriter();
  StartBarrier(5);
  StartBarrier(6, TenantId{2});
  EXPECT_TRUE(writers_.HasPassedBarrier(4));
  EXPECT_FALSE(writers_.HasPassedBarrier(5));
  EXPECT_FALSE(writers_.HasPassedBarrier(6));
  EXPECT_FALSE(Enqueue(TenantId{2}, 1));
  EXPECT_THAT(UnblockWriter(), ElementsAre(SendResult::kSent));
  EXPECT_TRUE(writers_.HasPassedBarrier(6));
}

TEST_F(SlowTunWritersTest, MessageIsNotWrittenAfterItsLease) {
  delivery_verdict_ = {.expiry = BootClock::now()};
  BlockWriter();
  Enqueue(kTenant, 1, BootClock::now());
  EXPECT_THAT(UnblockWriter(), ElementsAre(SendResult::kSent, testing::Ne(SendResult::kSent)));
  EXPECT_FALSE(HasUnreadBytes());
}

TEST_F(SlowTunWritersTest, MessageIsNotWrittenToADetachedDevice) {
  BlockWriter();
  Enqueue(kTenant, 1);
  device_->is_detached = true;
  EXPECT_THAT(UnblockWriter(), ElementsAre(SendResult::kSent, SendResult::kNoDevice));
  EXPECT_FALSE(HasUnreadBytes());
}

TEST_F(SlowTunWritersTest, SuspendedMessageIsWrittenOnlyOnceResumed) {
  BlockWriter();
  Enqueue(kTenant, 1);
  writers_.SuspendWrites();
  EXPECT_EQ(writers_.ListBacklogs().at(0).size(), 1);
  EXPECT_THAT(UnblockWriter(1), ElementsAre(SendResult::kSent));
  EXPECT_FALSE(WaitUntilReadable(vm_socket_, BootClock::now() + 50ms));
  writers_.ResumeWrites();
  EXPECT_TRUE(WaitUntilReadable(vm_socket_, BootClock::now() + 30s));
}

TEST_F(SlowTunWritersTest, InheritedMessageNeedsTheVerdictsOfBothProcesses) {
  writers_.SuspendWrites();
  Enqueue(kTenant, 100);
  EXPECT_EQ(ExportBacklog().writes_size(), 0);
  const datapath::DeliveryVerdict denial = std::exchange(delivery_verdict_, {.expiry = Instant::max()});
  SlowTunWriters successor;
  ImportTunBacklog(ExportTunBacklog(writers_, *this, kMaxBlockingBacklogSize), successor);
  delivery_verdict_ = denial;
  successor.SetProcessor(this);
  successor.EnqueueInheritedMessages(device_);
  while (!successor.has_finished_messages()) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(successor.TakeFinishedMessages().at(0).refusal, denial.drop_reason);
  EXPECT_FALSE(HasUnreadBytes());
}

TEST_F(SlowTunWritersTest, SuccessorGetsEveryFieldOfARecord) {
  // Only `deletion_sequence` is 0, because the successor has no DeletionLog.
  const datapath::DeliveryRecord record{PortId{1}, 2,
                                        PortId{3}, {.addresses = 4, .l4_ports = 5, .kind = IPPROTO_UDP},
                                        8,         true,
                                        9,         Instant(10ns),
                                        0,         {11, PortId{12}, 13, 16}};
  delivery_verdict_ = {.expiry = Instant::max()};
  writers_.SuspendWrites();
  writers_.TryEnqueue(kTenant, [&] {
    return SlowTunWriters::Message{
        .tenant = kTenant, .device = device_, .bytes = packet::Bytes(100), .records = {record}};
  });
  SlowTunWriters successor;
  successor.SuspendWrites();
  ImportTunBacklog(ExportTunBacklog(writers_, *this, kMaxBlockingBacklogSize), successor);
  successor.EnqueueInheritedMessages(device_);
  EXPECT_THAT(successor.ListBacklogs().at(0).at(0)->records, ElementsAre(record));
}

TEST_F(SlowTunWritersTest, InheritedMessageWaitsForTheFirstLease) {
  delivery_verdict_ = {.drop_reason = datapath::DropReason::kLeaseExpired};
  writers_.SuspendWrites();
  Enqueue(kTenant, 100);
  SlowTunWriters successor;
  ImportTunBacklog(ExportTunBacklog(writers_, *this, kMaxBlockingBacklogSize), successor);
  successor.SetProcessor(this);
  successor.EnqueueInheritedMessages(device_);
  EXPECT_FALSE(WaitUntilReadable(vm_socket_, BootClock::now() + 50ms));
  successor.SetProcessor(nullptr);
  ASSERT_FALSE(successor.has_finished_messages());
  delivery_verdict_ = {.expiry = Instant::max()};
  successor.SetProcessor(this);
  EXPECT_TRUE(WaitUntilReadable(vm_socket_, BootClock::now() + 30s));
}

TEST_F(SlowTunWritersTest, InheritedMessagesPrecedeThoseThatArrivedDuringTheirCopy) {
  delivery_verdict_ = {.expiry = Instant::max()};
  writers_.AwaitInheritedMessages(TenantId{2});
  ASSERT_TRUE(Enqueue(TenantId{2}, 1));
  for (const uint8_t mark : {1, 2}) {
    writers_.AddInheritedMessage(PortId{1}, {.tenant = TenantId{2}, .bytes = {mark}, .records = {{}}});
    writers_.EnqueueInheritedMessages(device_);
  }
  EXPECT_FALSE(WaitUntilReadable(vm_socket_, BootClock::now() + 50ms));
  writers_.FinishInheritance([&](PortId) { return device_; });
  packet::Bytes received(3);
  ASSERT_EQ(recv(vm_socket_.get(), received.data(), received.size(), MSG_WAITALL), 3);
  EXPECT_THAT(received, ElementsAre(1, 2, 0));
}

TEST_F(SlowTunWritersTest, MessageWaitsForALeaseAfterEachPause) {
  for (const Duration delay : {0ms, 2100ms}) {
    std::this_thread::sleep_for(delay);
    SetDeliveryVerdict({.drop_reason = datapath::DropReason::kLeaseExpired});
    Enqueue(kTenant, 1, BootClock::now());
    EXPECT_FALSE(WaitUntilReadable(vm_socket_, BootClock::now() + 50ms));
    SetDeliveryVerdict({.expiry = Instant::max()});
    ASSERT_TRUE(WaitUntilReadable(vm_socket_, BootClock::now() + 10s));
    char byte = 0;
    ASSERT_EQ(recv(vm_socket_.get(), &byte, 1, 0), 1);
  }
}

TEST_F(SlowTunWritersTest, VoidedWriteIsJudgedAgain) {
  delivery_verdict_ = {.expiry = BootClock::now()};
  next_revalidation_ = {.expiry = Instant::max()};
  Enqueue(kTenant, 1, BootClock::now());
  EXPECT_TRUE(WaitUntilReadable(vm_socket_, BootClock::now() + 10s));
}

TEST_F(SlowTunWritersTest, ExportIsLimitedAndRedistributesUnusedShares) {
  delivery_verdict_ = {.expiry = Instant::max()};
  writers_.StartWriter(TenantId{2}, 1s);
  writers_.SuspendWrites();
  for (int count = 0; count < 20; ++count) Enqueue(kTenant, 1'000'000);
  Enqueue(TenantId{2}, 100);
  const proto::TunBacklog backlog = ExportBacklog();
  EXPECT_EQ(std::ranges::count(backlog.writes(), 1U, &proto::TunBacklog::Write::tenant), 8);
  EXPECT_EQ(std::ranges::count(backlog.writes(), 2U, &proto::TunBacklog::Write::tenant), 1);
  ASSERT_EQ(backlog.drops_size(), 1);
  EXPECT_EQ(backlog.drops(0).packet_count(), 12);
  EXPECT_EQ(backlog.drops(0).reason(), "receive_overflow");
}

TEST_F(SlowTunWritersTest, OmittedMessagesAreCountedAfterTwoRestarts) {
  writers_.SuspendWrites();
  for (int count = 0; count < 3; ++count) Enqueue(kTenant, 100);
  SlowTunWriters first_successor;
  first_successor.SuspendWrites();
  ImportTunBacklog(ExportTunBacklog(writers_, *this, kMaxBlockingBacklogSize), first_successor);
  first_successor.EnqueueInheritedMessages(device_);
  ASSERT_EQ(first_successor.ListBacklogs().size(), 1);
  delivery_verdict_ = {.expiry = Instant::max()};
  SlowTunWriters second_successor;
  ImportTunBacklog(ExportTunBacklog(first_successor, *this, kMaxBlockingBacklogSize), second_successor);
  second_successor.SetProcessor(this);
  second_successor.EnqueueInheritedMessages(device_);
  while (!second_successor.has_finished_messages()) std::this_thread::sleep_for(1ms);
  const SlowTunWriters::Message drop = second_successor.TakeFinishedMessages().at(0);
  EXPECT_EQ(drop.tenant, kTenant);
  EXPECT_EQ(drop.packet_count, 3);
  EXPECT_EQ(drop.refusal, datapath::DropReason::kConnectionBlocked);
  EXPECT_FALSE(drop.result || HasUnreadBytes());
}

TEST_F(SlowTunWritersTest, InheritedMessageWithoutADeviceIsCountedAsDropped) {
  writers_.AddInheritedMessage(PortId{2}, {});
  writers_.ExpireInheritedMessages(BootClock::now() + datapath::kMaxDeliveryRecordAge);
  EXPECT_EQ(writers_.TakeFinishedMessages().at(0).result, SendResult::kNoDevice);
}

TEST_F(SlowTunWritersTest, OldMessageIsWrittenIfNoBarrierWaitsForIt) {
  StartBarrier(4);
  BlockWriter();
  Enqueue(kTenant, 1);
  StartBarrier(5, TenantId{2});
  EXPECT_TRUE(writers_.HasPassedBarrier(5));
  std::this_thread::sleep_for(300ms);
  EXPECT_THAT(UnblockWriter(), ElementsAre(SendResult::kSent, SendResult::kSent));
}

TEST_F(SlowTunWritersTest, MessageThatIsDeniedAfterABarrierIsDropped) {
  BlockWriter();
  Enqueue(kTenant, 1);
  StartBarrier(5);
  EXPECT_THAT(UnblockWriter(), ElementsAre(SendResult::kSent, std::nullopt));
  EXPECT_FALSE(HasUnreadBytes());
}

TEST_F(SlowTunWritersTest, RevalidatedMessageOutlastsItsLeaseAndABarrier) {
  delivery_verdict_ = {.expiry = Instant::max()};
  BlockWriter();
  Enqueue(kTenant, 1, BootClock::now());
  StartBarrier(5);
  EXPECT_THAT(UnblockWriter(), ElementsAre(SendResult::kSent, SendResult::kSent));
}

TEST_F(SlowTunWritersTest, MessageWaitsForItsVerdictAndDelaysNoBarrier) {
  writers_.SetProcessor(nullptr);
  StartBarrier(5);
  Enqueue(kTenant, 1);
  EXPECT_FALSE(WaitUntilReadable(vm_socket_, BootClock::now() + 50ms));
  EXPECT_TRUE(writers_.HasPassedBarrier(5));
  delivery_verdict_ = {.expiry = Instant::max()};
  writers_.SetProcessor(this);
  EXPECT_TRUE(WaitUntilReadable(vm_socket_, BootClock::now() + 30s));
}

TEST_F(SlowTunWritersTest, OtherDeviceIsServedBeforeAFullQueue) {
  BlockWriter();
  for (int count = 0; count < 40000; ++count) Enqueue(kTenant, 1, BootClock::now());
  const size_t dropped_count = writers_.TakeFinishedMessages().size();
  const auto slow_device = std::exchange(device_, std::make_shared<AttachedDevice>(PortId{2}));
  device_->is_detached = true;
  Enqueue(kTenant, 1);
  EXPECT_EQ(UnblockWriter(dropped_count).at(1), SendResult::kNoDevice);
}

TEST_F(SlowTunWritersTest, PauseDuringAWriteIsNotChargedToItsDevice) {
  BlockWriter();
  Enqueue(kTenant, 1);
  const auto paused_device = std::exchange(device_, std::make_shared<AttachedDevice>(PortId{2}));
  device_->is_detached = true;
  for (int count = 0; count < 30000; ++count) Enqueue(kTenant, 1);
  std::this_thread::sleep_for(500ms);
  EXPECT_EQ(UnblockWriter().back(), SendResult::kNoDevice);
}

TEST_F(SlowTunWritersTest, FullQueueDropsAtOnce) {
  BlockWriter();
  for (int count = 1; count < 40000; ++count) Enqueue(kTenant, 1, BootClock::now());
  EXPECT_EQ(writers_.TakeFinishedMessages().size(), 40000 - 32768);
  EXPECT_EQ(UnblockWriter(40000 - 32768).size(), 32768);
}

TEST_F(SlowTunWritersTest, WriterStopsOnceTheWritesAreFast) {
  writers_.StartWriter(TenantId{2}, 1ms);
  const Instant deadline = BootClock::now() + 30s;
  while (Enqueue(TenantId{2}, 1, BootClock::now())) {
    ASSERT_LT(BootClock::now(), deadline);
    std::this_thread::sleep_for(50ms);
  }
}

TEST(SlowWriteDetectorTest, CountsCpuTimeButNotPauses) {
  SlowWriteDetector detector;
  detector.StartWrite();
  std::this_thread::sleep_for(30ms);
  EXPECT_EQ(detector.FinishWrite(kTenant, 1), Duration::zero());
  detector.StartWrite();
  for (const Duration end_time = GetThreadCpuTime() + 30ms; GetThreadCpuTime() < end_time;) continue;
  EXPECT_GE(detector.FinishWrite(kTenant, 1), 29ms);
}

}  // namespace
}  // namespace epochwall::vswitch
