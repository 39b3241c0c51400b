#include <gmock/gmock.h>
#include <unistd.h>

#include <random>
#include <set>

#include "switch/io/flow_class.h"
#include "switch/io/packet_io.h"
#include "switch/packet/builder.h"

namespace epochwall::vswitch {
namespace {

constexpr Endpoint kLoopback{INADDR_LOOPBACK, 0};
constexpr TenantId kTenant{1};
constexpr PortId kPort{7};
constexpr uint16_t kFlowCount = 64;

// A tunnel datagram without protection, or a VM-link frame.
packet::Bytes EncapsulatePacket(packet::ByteSpan ip_packet, bool is_tunnel) {
  if (!is_tunnel) return packet::BuildVmFrame(kPort, ip_packet);
  packet::Bytes datagram(packet::kPacketHeaderSize + ip_packet.size());
  packet::GenevePrefix::ForPacket(packet::OptionType::kPacket, 0, packet::GetVni(kTenant)).Write(datagram.data());
  datagram[packet::kFlowHashOffset] =
      packet::ComputeFlowHash(packet::ParseIpPacket(ip_packet).value().tuple) & kFlowClassMask;
  std::ranges::copy(ip_packet, &datagram[packet::kPacketHeaderSize]);
  return datagram;
}

// Sends every packet through the tunnel. It sleeps, so that workers overtake each other even on one core.
class SlowForwarder : public PacketProcessor {
 public:
  void ProcessVmFrames(Instant /*now*/, std::span<const datapath::Datagram> frames) override {
    ForwardPackets(frames, packet::kVmLinkHeaderSize);
  }
  void ProcessTunnelDatagrams(Instant /*now*/, std::span<const datapath::Datagram> datagrams) override {
    ForwardPackets(datagrams, packet::kPacketHeaderSize);
  }
  void FinishPass() override {}

  size_t max_packet_microseconds = 10;
  datapath::Output* output = nullptr;
  Endpoint peer;

 private:
  void ForwardPackets(std::span<const datapath::Datagram> input, size_t header_size) {
    for (const datapath::Datagram& each : input) {
      const packet::Bytes datagram = EncapsulatePacket(each.bytes.subspan(header_size), /*is_tunnel=*/true);
      std::ranges::copy(datagram, output->ReserveTunnel(kTenant, peer, datagram.size(), 0));
    }
    usleep(random_() % (max_packet_microseconds * input.size()));
  }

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
  }
  void AddPort() {
    io_->PutPort(kPort, {kTenant, GetLocalEndpoint(client_)});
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
    AddPort();
  }
  // A packet's source port is its flow, in which its sequence number is its index. Odd flows are from the tunnel.
  void SendBurst(size_t packet_count) {
    const packet::PacketBuilder builder(*IpAddress::Parse("10.0.0.1"), *IpAddress::Parse("10.0.0.2"));
    for (size_t index = 0; index < packet_count; ++index) {
      const uint16_t flow = random_() % kFlowCount;
      const bool is_tunnel = flow % 2 != 0;
      const packet::Bytes frame =
          EncapsulatePacket(builder.BuildTcp({.src_port = flow, .sequence = sent_counts_[flow]++}), is_tunnel);
      std::ranges::copy(
          frame, sender_.Reserve(is_tunnel ? options_.tunnel_address : options_.vm_link_address, frame.size(), 0));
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
  SendQueue sender_{client_,
                    {.max_segment_size = 1472, .select_socket = [this](uint32_t, uint32_t) { return &client_; }}};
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

// The flows start in the default queues, and get their own during a backlog.
TEST_P(IoWorkerTest, OneVmUsesSeveralWorkersAndEachFlowKeepsItsOrderAndSourcePort) {
  for (int round = 0; round < 600; ++round) {
    SendBurst(round % 100 == 99 ? 600 : 1 + random_() % (round % 3 == 0 ? 60 : 4));
    if (round == 99) {
      AddPort();
      SendBurst(100);
    }
    ASSERT_TRUE(WaitUntilOutstanding(random_() % 4 == 0 ? 0 : outstanding_count_ - 1));
  }
  ASSERT_TRUE(WaitUntilOutstanding(0));
  io_->Drain();
  EXPECT_EQ(reordered_count_, 0);
  EXPECT_THAT(io_->ListWorkerPacketCounts(),
              testing::Contains(testing::Gt(0)).Times(testing::Ge(std::min<size_t>(GetParam(), 1 + kFlowClassCount))));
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

using QueueMoveTest = IoWorkerTest;

// The first of two workers starts with three quarters of the packets.
TEST_P(QueueMoveTest, QueueThatLeavesABusyWorkerLosesAndReordersNothing) {
  for (SlowForwarder& forwarder : forwarders_) forwarder.max_packet_microseconds = 600;
  AddPort();
  const Instant deadline = BootClock::now() + 60s;
  for (int later_round_count = 0; later_round_count < 50; later_round_count += io_->queue_move_count() > 0 ? 1 : 0) {
    ASSERT_LT(BootClock::now(), deadline);
    SendBurst(64);
    ASSERT_TRUE(WaitUntilOutstanding(later_round_count % 2 == 0 ? 0 : 64));
    io_->Flush();
  }
  ASSERT_TRUE(WaitUntilOutstanding(0));
  EXPECT_EQ(reordered_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, QueueMoveTest, testing::Values(3));
INSTANTIATE_TEST_SUITE_P(WorkerCounts, IoWorkerTest, testing::Values(2, 3, 8));

}  // namespace
}  // namespace epochwall::vswitch
