#include <gmock/gmock.h>
#include <unistd.h>

#include <random>
#include <set>

#include "switch/io/packet_io.h"
#include "switch/packet/builder.h"

namespace epochwall::vswitch {
namespace {

constexpr Endpoint kLoopback{INADDR_LOOPBACK, 0};
constexpr TenantId kTenant{1};
constexpr PortId kPort{7};
constexpr uint16_t kFlowCount = 32;

// Sends every frame's packet through the tunnel. It sleeps, so that workers overtake each other even on one core.
class SlowForwarder : public PacketProcessor {
 public:
  void ProcessVmFrames(Instant /*now*/, std::span<const datapath::Datagram> frames) override {
    for (const datapath::Datagram& frame : frames) {
      const packet::ByteSpan ip_packet = frame.bytes.subspan(packet::kVmLinkHeaderSize);
      uint8_t* const bytes = output->ReserveTunnel(kTenant, peer, packet::kPacketHeaderSize + ip_packet.size(), 0);
      std::ranges::copy(ip_packet, std::fill_n(bytes, packet::kPacketHeaderSize, 0));
    }
    usleep(random_() % (10 * frames.size()));
  }
  void ProcessTunnelDatagrams(Instant /*now*/, std::span<const datapath::Datagram> datagrams) override {
    tunnel_datagram_count += datagrams.size();
  }
  void FinishPass() override {}

  static inline std::atomic<size_t> tunnel_datagram_count;
  datapath::Output* output = nullptr;
  Endpoint peer;

 private:
  std::mt19937 random_{1};
};

class IoWorkerTest : public testing::TestWithParam<size_t> {
 protected:
  IoWorkerTest() { StartWorkers(GetParam(), {}, nullptr); }

  void StartWorkers(size_t worker_count, const proto::SwitchSockets& sockets, LocalMessage* message) {
    std::vector<PacketProcessor*> processors(worker_count);
    for (size_t index = 0; index < worker_count; ++index) processors[index] = &forwarders_.at(index);
    io_.reset();
    io_.emplace(loop_.emplace(), options_, processors, sockets, message);
    for (size_t index = 0; index < worker_count; ++index) {
      forwarders_[index].output = &io_->GetWorkerOutput(index);
      forwarders_[index].peer = GetLocalEndpoint(client_);
    }
    io_->AddPort(kTenant, NetworkId{1}, kPort);
    io_->Flush();
  }
  void HandOver(size_t worker_count) {
    io_->Drain();
    proto::SwitchSockets sockets;
    DescriptorList descriptors;
    io_->ExportSockets(sockets, descriptors);
    LocalMessage message;
    for (const int number : descriptors.numbers()) message.descriptors.emplace_back(dup(number));
    StartWorkers(worker_count, sockets, &message);
  }
  // A packet's source port is its flow, in which its sequence number is its index.
  void SendBurst(size_t packet_count) {
    const packet::PacketBuilder builder(*IpAddress::Parse("10.0.0.1"), *IpAddress::Parse("10.0.0.2"));
    for (size_t index = 0; index < packet_count; ++index) {
      const uint16_t flow = random_() % kFlowCount;
      const packet::Bytes frame =
          packet::BuildVmFrame(kPort, builder.BuildTcp({.src_port = flow, .sequence = sent_counts_[flow]++}));
      std::ranges::copy(frame, sender_.Reserve(options_.vm_link_address, frame.size(), 0));
    }
    sender_.Flush();
    outstanding_count_ += packet_count;
  }
  bool WaitUntilOutstanding(size_t max_count) {
    const ReadWatcher watcher(*loop_, client_.get(), [&] {
      receiver_.Receive(client_, [&](Endpoint source, packet::ByteSpan datagram) {
        const packet::IpPacket ip = packet::ParseIpPacket(datagram.subspan(packet::kPacketHeaderSize)).value();
        const uint16_t flow = ip.tuple.ports.src_port;
        reordered_count_ += ip.tcp_sequence != received_counts_.at(flow)++ ? 1 : 0;
        flow_ports_.emplace(flow, source.port);
        --outstanding_count_;
      });
    });
    return loop_->RunUntil([&] { return outstanding_count_ <= max_count; }, 30s);
  }

  const FileDescriptor client_ = OpenUdpSocket(kLoopback);
  const PacketIo::Options options_{GetLocalEndpoint(OpenUdpSocket(kLoopback)),
                                   GetLocalEndpoint(OpenUdpSocket({INADDR_LOOPBACK + 1, 0}))};
  SendQueue sender_{client_, {.max_segment_size = 1472}};
  UdpReceiver receiver_;
  std::array<SlowForwarder, 8> forwarders_;
  std::optional<EventLoop> loop_;
  std::optional<PacketIo> io_;
  std::mt19937 random_{1};
  std::array<uint32_t, kFlowCount> sent_counts_{};
  std::array<uint32_t, kFlowCount> received_counts_{};
  std::set<std::pair<uint16_t, uint16_t>> flow_ports_;
  size_t outstanding_count_ = 0;
  size_t reordered_count_ = 0;
};

// Single packets bypass the lanes, and the large bursts move the tenant to a socket of its own.
TEST_P(IoWorkerTest, OneVmUsesSeveralWorkersAndEachFlowKeepsItsOrderAndSourcePort) {
  for (int round = 0; round < 600; ++round) {
    SendBurst(round % 100 == 99 ? 600 : 1 + random_() % (round % 3 == 0 ? 60 : 4));
    ASSERT_TRUE(WaitUntilOutstanding(random_() % 4 == 0 ? 0 : outstanding_count_ - 1));
  }
  ASSERT_TRUE(WaitUntilOutstanding(0));
  io_->Drain();
  EXPECT_EQ(reordered_count_, 0);
  EXPECT_EQ(io_->GetVmLinkCounters().isolated_tenant_count, 1);
  EXPECT_THAT(io_->ListWorkerPacketCounts(), testing::Contains(testing::Gt(0)).Times(testing::Ge(2)));
  std::set<uint16_t> source_ports;
  for (const auto& [flow, port] : flow_ports_) source_ports.insert(port);
  EXPECT_EQ(flow_ports_.size(), kFlowCount);
  EXPECT_EQ(source_ports.size(), kFlowClassCount);
}

TEST_P(IoWorkerTest, HandoverToAnotherWorkerCountLosesAndReordersNothing) {
  for (int round = 0; round < 20; ++round) {
    SendBurst(500);
    ASSERT_TRUE(WaitUntilOutstanding(499));
    SendBurst(100);
    HandOver(round % 2 == 0 ? 1 + random_() % forwarders_.size() : GetParam());
  }
  ASSERT_TRUE(WaitUntilOutstanding(0));
  EXPECT_EQ(reordered_count_, 0);
}

TEST_P(IoWorkerTest, ReaderDoesNotOvertakeAnotherWorkersReplay) {
  loop_->Poll();
  const Instant deadline = BootClock::now() + SendOrder::kDefaultTimeout;
  io_->RequestOrderedSend();
  SendBurst(1);
  const bool has_arrived = WaitUntilReadable(client_, BootClock::now() + 10ms);
  EXPECT_FALSE(has_arrived && BootClock::now() < deadline);
  io_->Flush();
  EXPECT_TRUE(WaitUntilOutstanding(0));
}

TEST_P(IoWorkerTest, LaterFragmentTakesTheLaneOfAFirstThatBypassedTheLanes) {
  const packet::PacketBuilder builder(*IpAddress::Parse("10.0.0.1"), *IpAddress::Parse("10.0.0.2"));
  for (uint16_t flow = 0; flow < kFlowCount; ++flow) {
    const packet::Bytes datagram = builder.BuildUdp(flow, 1, packet::Bytes(2000));
    const std::vector<packet::Bytes> fragments = packet::SplitIntoFragments(datagram, 1280, 7);
    const size_t old_count = SlowForwarder::tunnel_datagram_count;
    uint8_t* const bytes = sender_.Reserve(options_.tunnel_address, packet::kPacketHeaderSize + fragments[0].size(), 0);
    std::ranges::copy(fragments[0], std::fill_n(bytes, packet::kPacketHeaderSize, 0));
    sender_.Flush();
    const auto has_arrived = [&] { return SlowForwarder::tunnel_datagram_count > old_count; };
    for (int attempt = 0; attempt < 30'000 && !has_arrived(); ++attempt) loop_->RunUntil(has_arrived, 1ms);
    ASSERT_EQ(GetFlowClass(fragments[1]), GetFlowClass(datagram));
  }
}

INSTANTIATE_TEST_SUITE_P(WorkerCounts, IoWorkerTest, testing::Values(2, 3, 8));

}  // namespace
}  // namespace epochwall::vswitch
