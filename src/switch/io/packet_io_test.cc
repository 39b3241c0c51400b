#include "switch/io/packet_io.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <thread>

#include "common/cpu_time.h"

namespace epochwall::vswitch {
namespace {

constexpr Endpoint kLoopback{INADDR_LOOPBACK, 0};
constexpr Duration kCoalescingInterval = 5ms;

void UseCpuTime(Duration time) {
  for (const Duration end_time = GetThreadCpuTime() + time; GetThreadCpuTime() < end_time;) continue;
}

// Returns every datagram to its sender, over the other link.
class PacketIoTest : public testing::Test, protected PacketProcessor {
 protected:
  static Endpoint FindUnusedEndpoint() { return GetLocalEndpoint(OpenUdpSocket(kLoopback)); }

  void ProcessVmFrames(Instant /*now*/, std::span<const datapath::Datagram> frames) override {
    for (const datapath::Datagram& frame : frames) *io_.ReserveTunnel({}, frame.source, 1, 0) = 0;
    events_.append(frames.size(), 'v');
  }
  void ProcessTunnelDatagrams(Instant /*now*/, std::span<const datapath::Datagram> datagrams) override {
    for (size_t index = 0; index < datagrams.size(); ++index) {
      *io_.ReserveVm({}, GetLocalEndpoint(client_), 1, 0, {0, Instant::max()}) = 0;
    }
    events_.append(datagrams.size(), 't');
    min_arrival_time_ = datagrams.front().min_arrival_time;
    ++batch_count_;
    if (on_each_batch_) on_each_batch_(datagrams.size());
    if (on_datagrams_) std::exchange(on_datagrams_, nullptr)();
  }
  void FinishPass() override {}
  datapath::DeliveryVerdict RevalidateDelivery(const datapath::DeliveryRecord& /*record*/) override {
    return {.drop_reason = datapath::DropReason::kConnectionBlocked};
  }
  void RecordIoDrop(const datapath::IoDrop& drop) override {
    if (drop.reason == datapath::DropReason::kConnectionBlocked) events_ += 'd';
  }

  void Send(Endpoint destination, size_t count = 1) const {
    const sockaddr_in address = destination.ToSocketAddress();
    for (size_t index = 0; index < count; ++index) {
      ASSERT_EQ(sendto(client_.get(), "x", 1, 0, reinterpret_cast<const sockaddr*>(&address), sizeof address), 1);
    }
  }
  // Stands for the relay's link: a datagram for `control_` is an edit.
  ReadWatcher WatchControlSocket() {
    return {loop_, control_.get(), [this] {
              char byte = 0;
              if (read(control_.get(), &byte, 1) == 1) events_ += 'e';
            }};
  }
  bool WaitForReplies(size_t expected_count) {
    size_t count = 0;
    const ReadWatcher watcher(loop_, client_.get(), [&] { receiver_.Receive(client_, [&](auto...) { ++count; }); });
    return loop_.RunUntil([&] { return count == expected_count; }, 30s);
  }

  EventLoop loop_;
  const FileDescriptor client_ = OpenUdpSocket(kLoopback);
  const FileDescriptor control_ = OpenUdpSocket(kLoopback);
  UdpReceiver receiver_;
  const PacketIo::Options options_{FindUnusedEndpoint(),
                                   {INADDR_LOOPBACK + 1, FindUnusedEndpoint().port},
                                   kCoalescingInterval,
                                   {},
                                   /*is_gateway=*/true};
  PacketIo io_{loop_, options_, *this};
  std::string events_;
  std::function<void()> on_datagrams_;
  std::function<void(size_t datagram_count)> on_each_batch_;
  size_t batch_count_ = 0;
  datapath::CoarseInstant min_arrival_time_;
};

TEST_F(PacketIoTest, AGatewayKnowsHowLongADatagramWaited) {
  // The kernel turns timestamps on asynchronously, and until then reports the time of the read.
  bool has_arrival_time = false;
  for (int attempt_count = 0; attempt_count < 50 && !has_arrival_time; ++attempt_count) {
    const Instant start_time = BootClock::now();
    Send(options_.tunnel_address);
    const Instant send_time = BootClock::now();
    std::this_thread::sleep_for(300ms);
    ASSERT_TRUE(WaitForReplies(1));
    ASSERT_GT(Instant(min_arrival_time_), start_time - 30s);
    has_arrival_time = Instant(min_arrival_time_) < send_time + 100ms;
  }
  EXPECT_TRUE(has_arrival_time);
}

TEST_F(PacketIoTest, InputCountsAsReadOnlyOnceItHasBeenProcessed) {
  const datapath::PortQueueKeys keys{TenantId{1}, GetLocalEndpoint(client_)};
  io_.PutPort(PortId{1}, keys);
  io_.Flush();
  EXPECT_TRUE(io_.HasReadVmFrames(PortId{1}, keys, BootClock::now()));
  Send(options_.vm_link_address);
  Send(options_.tunnel_address);
  const Instant send_time = BootClock::now();
  const TenantId tenant_without_queue{2};
  EXPECT_FALSE(io_.HasReadVmFrames(PortId{1}, keys, send_time));
  EXPECT_FALSE(io_.HasReadTunnelPackets(tenant_without_queue, send_time));
  EXPECT_TRUE(io_.HasReadTunnelPackets(keys.tenant, send_time));
  on_datagrams_ = [&] { EXPECT_FALSE(io_.HasReadTunnelPackets(tenant_without_queue, send_time)); };
  ASSERT_TRUE(WaitForReplies(2));
  EXPECT_TRUE(io_.HasReadVmFrames(PortId{1}, keys, send_time));
  EXPECT_TRUE(io_.HasReadTunnelPackets(tenant_without_queue, send_time));
}

TEST_F(PacketIoTest, EditPrecedesPacketsThatArrivedEarlier) {
  const ReadWatcher watcher = WatchControlSocket();
  loop_.Poll();
  Send(options_.tunnel_address);
  Send(options_.vm_link_address);
  Send(GetLocalEndpoint(control_));
  ASSERT_TRUE(WaitForReplies(2));
  EXPECT_EQ(events_, "etv");
}

TEST_F(PacketIoTest, EditPrecedesTheRestOfABacklog) {
  const ReadWatcher watcher = WatchControlSocket();
  Send(options_.tunnel_address, 4 * UdpReceiver::kMaxMessageCount);
  on_datagrams_ = [&] {
    Send(GetLocalEndpoint(control_));
    usleep(1000);
  };
  ASSERT_TRUE(WaitForReplies(4 * UdpReceiver::kMaxMessageCount));
  EXPECT_EQ(events_.find('e'), UdpReceiver::kMaxMessageCount);
}

TEST_F(PacketIoTest, EditPrecedesTheRestOfABacklogAfterADeferredBatch) {
  const ReadWatcher watcher = WatchControlSocket();
  const FileDescriptor other = OpenUdpSocket(kLoopback);
  const ReadWatcher other_watcher(loop_, other.get(), [&] {
    if (char byte = 0; read(other.get(), &byte, 1) == 1) usleep(5000);  // Delays the scheduled pass.
  });
  loop_.Poll();
  Send(options_.tunnel_address, 4 * UdpReceiver::kMaxMessageCount);
  Send(GetLocalEndpoint(other));
  on_datagrams_ = [&] {
    Send(GetLocalEndpoint(control_));
    usleep(1000);
  };
  ASSERT_TRUE(WaitForReplies(4 * UdpReceiver::kMaxMessageCount));
  EXPECT_EQ(events_.find('e'), UdpReceiver::kMaxMessageCount);
}

TEST_F(PacketIoTest, EditThatArrivesDuringAnotherHandlerPrecedesAScheduledPass) {
  const ReadWatcher watcher = WatchControlSocket();
  const FileDescriptor other = OpenUdpSocket(kLoopback);
  const ReadWatcher other_watcher(loop_, other.get(), [&] {
    if (char byte = 0; read(other.get(), &byte, 1) == 1) Send(GetLocalEndpoint(control_));
  });
  loop_.Poll();
  Send(GetLocalEndpoint(other));
  Send(options_.vm_link_address);
  ASSERT_TRUE(WaitForReplies(1));
  EXPECT_EQ(events_, "ev");
}

TEST_F(PacketIoTest, EditThatArrivesWhileAPassIsDescheduledPrecedesItsOtherPackets) {
  const ReadWatcher watcher = WatchControlSocket();
  Send(options_.tunnel_address);
  Send(options_.vm_link_address);
  on_datagrams_ = [&] {
    Send(GetLocalEndpoint(control_));
    usleep(10'000);
  };
  ASSERT_TRUE(WaitForReplies(2));
  EXPECT_EQ(events_, "tev");
}

TEST_F(PacketIoTest, EditThatArrivesBetweenAVerdictAndItsSendDropsTheFrame) {
  const ReadWatcher watcher(loop_, control_.get(), [this] {
    if (char byte = 0; read(control_.get(), &byte, 1) == 1) io_.StartDeliveryBarrier();
    io_.Flush();
  });
  Send(options_.tunnel_address);
  on_datagrams_ = [&] {
    *io_.ReserveDelivery({}, GetLocalEndpoint(client_), 1, 0, {0, Instant::max()}, {}) = 0;
    Send(GetLocalEndpoint(control_));
    usleep(10'000);
  };
  EXPECT_TRUE(WaitForReplies(1));
  EXPECT_EQ(events_, "td");
}

TEST_F(PacketIoTest, TenantsShareNeitherAMessageNorASourcePort) {
  for (int index = 0; index < 30; ++index) {
    const uint8_t tenant = index % 3;
    *io_.ReserveTunnel(TenantId{tenant}, GetLocalEndpoint(client_), 1, 0) = tenant;
  }
  io_.Flush();
  std::map<uint16_t, std::vector<int>> tenants_by_port;
  receiver_.Receive(client_,
                    [&](Endpoint source, packet::ByteSpan bytes) { tenants_by_port[source.port].push_back(bytes[0]); });
  EXPECT_EQ(receiver_.message_count(), 3);
  ASSERT_EQ(tenants_by_port.size(), 3);
  for (const auto& [port, tenants] : tenants_by_port) EXPECT_EQ(tenants, std::vector(10, tenants[0]));
  EXPECT_EQ(tenants_by_port[options_.tunnel_address.port], std::vector(10, 0));
  EXPECT_EQ(io_.GetForwardedPacketCount(), 20);
}

TEST_F(PacketIoTest, SlowHandlersDoNotStarveForwarding) {
  std::function<void()> run_slowly = [&] {
    usleep(5000);
    loop_.Post(run_slowly);
  };
  loop_.Post(run_slowly);
  Send(options_.tunnel_address, 2 * UdpReceiver::kMaxMessageCount);
  Send(options_.vm_link_address);
  EXPECT_TRUE(WaitForReplies(2 * UdpReceiver::kMaxMessageCount + 1));
}

constexpr size_t kBacklogCount = 4 * UdpReceiver::kMaxMessageCount;

TEST_F(PacketIoTest, CostlyDatagramsAreReadOneAtATime) {
  on_each_batch_ = [](size_t datagram_count) { UseCpuTime(datagram_count * 600us); };
  Send(options_.tunnel_address, kBacklogCount);
  ASSERT_TRUE(WaitForReplies(kBacklogCount));
  EXPECT_EQ(batch_count_, 1 + kBacklogCount - UdpReceiver::kMaxMessageCount);
}

TEST_F(PacketIoTest, PreemptionsDoNotShrinkBatches) {
  on_each_batch_ = [](size_t) { usleep(10'000); };
  Send(options_.tunnel_address, kBacklogCount);
  ASSERT_TRUE(WaitForReplies(kBacklogCount));
  EXPECT_LT(batch_count_, kBacklogCount / 2);
}

TEST_F(PacketIoTest, BackgroundWorkNeitherShrinksBatchesNorRunsAfterEach) {
  size_t slice_count = 0;
  on_each_batch_ = [&](size_t) {
    io_.RunBackgroundWork([&] {
      ++slice_count;
      UseCpuTime(20ms);
    });
  };
  Send(options_.tunnel_address, kBacklogCount);
  ASSERT_TRUE(WaitForReplies(kBacklogCount));
  EXPECT_LT(batch_count_, kBacklogCount / 2);
  EXPECT_LT(slice_count, batch_count_);
}

TEST_F(PacketIoTest, BacklogDoesNotStarveBackgroundWork) {
  size_t slice_count = 0;
  on_each_batch_ = [&](size_t datagram_count) {
    UseCpuTime(datagram_count * 1ms);
    io_.RunBackgroundWork([&] {
      ++slice_count;
      UseCpuTime(1ms);
    });
  };
  Send(options_.tunnel_address, kBacklogCount);
  ASSERT_TRUE(WaitForReplies(kBacklogCount));
  EXPECT_GT(slice_count, batch_count_ / 4);
}

TEST_F(PacketIoTest, NoPacketIsLeftBehindWhilePollingStartsAndStops) {
  for (int round = 0; round < 3; ++round) {
    for (size_t index = 0; index < 70; ++index) {
      const size_t count = index < 40 ? 1 : UdpReceiver::kMaxMessageCount;
      Send(index % 2 == 0 ? options_.vm_link_address : options_.tunnel_address, count);
      ASSERT_TRUE(WaitForReplies(count)) << "round " << round << ", index " << index;
    }
    loop_.RunUntil([] { return false; }, 20 * kCoalescingInterval);
  }
}

}  // namespace
}  // namespace epochwall::vswitch
