#include "switch/io/tun_ports.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <deque>

#include "common/local_socket.h"
#include "switch/io/fair_scheduler.h"
#include "switch/io/tun_offload.h"
#include "switch/io/tun_reader.h"
#include "switch/io/tun_writer.h"
#include "switch/packet/builder.h"
#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint16_t kSegmentSize = 8;

// A socket pair stands in for each queue.
class TunPortsTest : public testing::Test {
 protected:
  TunPortsTest() {
    for (std::vector<uint64_t>& ids : readable_ids_) {
      ports_.AddReader(readers_.emplace_back(loop_, TunReader::Handlers{[&](TenantId tenant, uint64_t id) {
                                               ids.push_back(id);
                                               last_tenant_ = tenant;
                                             }}));
    }
  }

  static void WriteBurst(const FileDescriptor& socket, size_t segment_count) {
    OffloadHeader header{OffloadHeader::kNeedsChecksum, OffloadHeader::kGsoTcpV4, 40, kSegmentSize, 20, 16};
    packet::Bytes burst =
        packet::PacketBuilder(*IpAddress::Parse("10.0.0.1"), *IpAddress::Parse("10.0.0.2"))
            .BuildTcp({.src_port = 1, .dst_port = 2, .sequence = 0}, packet::Bytes(segment_count * kSegmentSize));
    const std::array buffers{iovec{&header, sizeof header}, iovec{burst.data(), burst.size()}};
    ASSERT_GT(writev(socket.get(), buffers.data(), buffers.size()), 0);
  }

  // Each queue holds one burst.
  void AttachDevice(PortId port, size_t queue_count, size_t segment_count = 2) {
    std::vector<FileDescriptor> queues;
    while (queues.size() < queue_count) {
      std::array<int, 2> descriptors{};
      ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, descriptors.data()), 0);
      WriteBurst(vm_sockets_.emplace_back(descriptors[0]), segment_count);
      queues.emplace_back(descriptors[1]);
    }
    ports_.Attach(port, std::move(queues));
  }

  // The first turn adds the watchers.
  void PollQueues() {
    loop_.Poll();
    loop_.Poll();
  }

  EventLoop loop_;
  std::array<std::vector<uint64_t>, 3> readable_ids_;
  TenantId last_tenant_{};
  std::deque<TunReader> readers_;
  TunPorts ports_{{.on_attach = [](PortId) {}}};
  std::vector<FileDescriptor> vm_sockets_;
  std::vector<datapath::Datagram> frames_;
};

TEST_F(TunPortsTest, DeviceCountsAsReadOnceEachQueueHasBeenProcessed) {
  AttachDevice(PortId{1}, 2);
  const Instant write_time = BootClock::now();
  PollQueues();
  ASSERT_THAT(readable_ids_[0], SizeIs(2));
  for (const uint64_t id : readable_ids_[0]) {
    frames_.clear();
    readers_[0].Receive(id, frames_);
    EXPECT_FALSE(ports_.HasReadUntil(PortId{1}, write_time));
    readers_[0].RecordBusyTime(id, {});
  }
  EXPECT_TRUE(ports_.HasReadUntil(PortId{1}, write_time));
}

// The last close of a lingering TCP socket blocks until its peer has read everything.
TEST_F(TunPortsTest, DetachDoesNotWaitForTheCloseOfADevice) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address = Endpoint{INADDR_LOOPBACK, 0}.ToSocketAddress();
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  ASSERT_EQ(getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
  std::vector<FileDescriptor> queues;
  const int queue = queues.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
  ASSERT_EQ(connect(queue, reinterpret_cast<sockaddr*>(&address), size), 0);
  const FileDescriptor peer(accept(listener.get(), nullptr, nullptr));
  std::vector<char> buffer(1 << 20);
  while (send(queue, buffer.data(), buffer.size(), MSG_DONTWAIT) > 0) continue;
  const linger setting{.l_onoff = 1, .l_linger = 30};
  ASSERT_EQ(setsockopt(queue, SOL_SOCKET, SO_LINGER, &setting, sizeof setting), 0);

  ports_.Attach(PortId{1}, std::move(queues));
  PollQueues();
  const Instant linger_expiry = BootClock::now() + std::chrono::seconds(setting.l_linger);
  ports_.Detach(PortId{1});
  PollQueues();
  EXPECT_LT(BootClock::now(), linger_expiry - 1s);
  while (read(peer.get(), buffer.data(), buffer.size()) > 0) continue;  // Ends at the close.
}

TEST(BacklogProgressTest, FramesFromAGapAreReadAfterOneRoundOfTheQueue) {
  BacklogProgress backlog;
  Instant read_time(1s);
  const auto read_frames = [&](Duration time, int64_t count) {
    return (read_time = backlog.RecordReads(Instant(time), read_time, count, [] { return 100; })).time_since_epoch();
  };
  EXPECT_EQ(read_frames(1001ms, 32), 1001ms);
  EXPECT_EQ(read_frames(4000ms, 32), 1001ms);
  EXPECT_EQ(read_frames(4001ms, 99), 1001ms);
  EXPECT_EQ(read_frames(4002ms, 1), 4000ms);
  EXPECT_EQ(read_frames(4003ms, 32), 4003ms);
}

TEST_F(TunPortsTest, BurstOfTinySegmentsArrivesInOrderOverSeveralTurns) {
  constexpr size_t kSegmentCount = 8000;
  constexpr size_t kSequenceOffset = packet::kVmLinkHeaderSize + packet::kIpv4HeaderSize + 4;
  AttachDevice(PortId{1}, 1, kSegmentCount);
  PollQueues();
  size_t segment_count = 0;
  for (bool has_more = true; has_more; frames_.clear()) {
    has_more = readers_[0].Receive(readable_ids_[0].at(0), frames_);
    EXPECT_LE(frames_.size(), 256);
    for (const datapath::Datagram& frame : frames_) {
      ASSERT_EQ(packet::Load<uint32_t>(&frame.bytes[kSequenceOffset]), segment_count++ * kSegmentSize);
    }
  }
  EXPECT_EQ(segment_count, kSegmentCount);
}

TEST_F(TunPortsTest, DevicesAreSpreadEvenlyAndChargedToTheirTenant) {
  AttachDevice(PortId{1}, 2);
  ports_.SetTenant(PortId{1}, TenantId{7});
  PollQueues();
  EXPECT_THAT(readable_ids_, ElementsAre(SizeIs(2), IsEmpty(), IsEmpty()));
  EXPECT_EQ(last_tenant_, TenantId{7});
  AttachDevice(PortId{2}, 1);
  AttachDevice(PortId{3}, 6);
  PollQueues();
  EXPECT_THAT(readable_ids_, ElementsAre(SizeIs(2), SizeIs(1), SizeIs(6)));
}

TEST_F(TunPortsTest, QueuesWithABacklogMoveOnceTheirFramesAreSentAndReturnLater) {
  const auto receive_frames = [&] {
    for (size_t index = 0; index < readers_.size(); ++index) {
      for (const uint64_t id : std::exchange(readable_ids_[index], {})) {
        EXPECT_FALSE(readers_[index].Receive(id, frames_));
        EXPECT_FALSE(std::exchange(frames_, {}).empty());
      }
    }
    for (const FileDescriptor& socket : vm_sockets_) WriteBurst(socket, 2);
  };
  AttachDevice(PortId{1}, 3, /*segment_count=*/20);
  PollQueues();
  receive_frames();
  readers_[0].ResumeWatchers();
  PollQueues();
  EXPECT_THAT(readable_ids_, ElementsAre(SizeIs(1), IsEmpty(), IsEmpty()));
  readers_[0].MoveQueues();
  PollQueues();
  EXPECT_THAT(readable_ids_, ElementsAre(SizeIs(1), SizeIs(1), SizeIs(1)));

  loop_.RunFor(60ms);
  receive_frames();
  for (TunReader& reader : readers_) {
    reader.MoveQueues();
    reader.ResumeWatchers();
  }
  PollQueues();
  EXPECT_THAT(readable_ids_, ElementsAre(SizeIs(3), IsEmpty(), IsEmpty()));
}

TEST_F(TunPortsTest, ABusyHomeOffloadsOneQueueForEachRecentRequest) {
  const auto read_home_queues = [&] {
    for (const uint64_t id : std::exchange(readable_ids_[0], {})) EXPECT_FALSE(readers_[0].Receive(id, frames_));
    for (const FileDescriptor& socket : vm_sockets_) WriteBurst(socket, 2);
    readers_[0].MoveQueues();
    readers_[0].ResumeWatchers();
    PollQueues();
  };
  AttachDevice(PortId{1}, 3);
  PollQueues();
  readers_[0].RequestOffload(BootClock::now() - 1s);
  read_home_queues();
  EXPECT_THAT(readable_ids_[0], SizeIs(3));
  readers_[0].RequestOffload(BootClock::now() + 1h);
  read_home_queues();
  EXPECT_THAT(readable_ids_[0], SizeIs(2));
  EXPECT_EQ(readable_ids_[1].size() + readable_ids_[2].size(), 1);
}

TEST_F(TunPortsTest, BalancerMovesABusyQueueBetweenAnyReaders) {
  constexpr size_t kSegmentCount = 20;
  // Returns the worker that has read the queue.
  const auto read_queue = [&] {
    PollQueues();
    const size_t index =
        std::ranges::find_if(readable_ids_, [](const auto& ids) { return !ids.empty(); }) - readable_ids_.begin();
    const uint64_t id = std::exchange(readable_ids_.at(index), {}).at(0);
    EXPECT_FALSE(readers_[index].Receive(id, frames_));
    readers_[index].RecordBusyTime(id, 3ms);
    readers_[index].MoveQueues();
    readers_[index].ResumeWatchers();
    WriteBurst(vm_sockets_[0], kSegmentCount);
    return 1 + index;
  };
  AttachDevice(PortId{1}, 1, kSegmentCount);
  size_t worker_index = read_queue();
  for (const size_t next_index : {3, 2, 1}) {
    std::vector<QueueLoad> loads;
    ports_.TakeLoads(loads);
    ASSERT_THAT(loads, SizeIs(1));
    EXPECT_EQ(loads[0].reader_index, worker_index);
    EXPECT_EQ(loads[0].busy_time, worker_index == 1 ? 3ms : 6ms);
    EXPECT_TRUE(loads[0].is_movable);
    ports_.MoveQueue({loads[0], next_index});
    EXPECT_EQ(read_queue(), worker_index);
    EXPECT_EQ(worker_index = read_queue(), next_index);
  }
}

// The second read returns a message's size and writes none of its bytes, as older kernels do for a header's padding.
TEST(TunReaderTest, BytesThatTheKernelSkipsAreNotFromAnotherDevice) {
  constexpr size_t kMessageSize = 200;
  constexpr uint8_t kSecret = 0x45;
  const auto read_message = [](int descriptor, void* buffer, size_t) -> ssize_t {
    uint8_t value = 0;
    if (read(descriptor, &value, 1) != 1) return -1;
    if (value != 0) std::memset(buffer, value, kMessageSize);
    std::memset(buffer, 0, sizeof(OffloadHeader));
    return kMessageSize;
  };
  EventLoop loop;
  std::vector<uint64_t> readable_ids;
  TunReader reader(
      loop, {.on_readable = [&](TenantId, uint64_t id) { readable_ids.push_back(id); }, .read_message = read_message});
  const auto receive_packet = [&](PortId port, uint8_t value) {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    const FileDescriptor vm_socket(descriptors[0]);
    EXPECT_EQ(write(vm_socket.get(), &value, 1), 1);
    std::vector<FileDescriptor> queues;
    queues.emplace_back(descriptors[1]);
    const auto device = std::make_shared<AttachedDevice>(port, std::move(queues));
    device->queue_states[0].backlog_reader = &reader;
    reader.AddQueue({device, 0, &reader});
    EXPECT_TRUE(loop.RunUntil([&] { return !readable_ids.empty(); }, 30s));
    std::vector<datapath::Datagram> frames;
    reader.Receive(std::exchange(readable_ids, {}).at(0), frames);
    return packet::Bytes(frames.at(0).bytes.begin() + packet::kVmLinkHeaderSize, frames.at(0).bytes.end());
  };
  EXPECT_THAT(receive_packet(PortId{1}, kSecret), testing::Each(kSecret));
  EXPECT_THAT(receive_packet(PortId{2}, 0), testing::Each(0));
}

TEST_F(TunPortsTest, ExternalPacketsAreOldUntilTheirQueueHasBeenEmpty) {
  const auto receive_arrival_time = [&] {
    PollQueues();
    frames_.clear();
    readers_[0].Receive(readable_ids_[0].back(), frames_);
    readers_[0].ResumeWatchers();
    return Instant(frames_.at(0).min_arrival_time);
  };
  const Instant start_time = BootClock::now();
  AttachDevice(datapath::kExternalPort, 1);
  EXPECT_EQ(receive_arrival_time(), Instant());
  EXPECT_EQ(last_tenant_, kSharedAccount);
  WriteBurst(vm_sockets_[0], 2);
  const Instant write_time = BootClock::now();
  loop_.RunFor(250ms);
  const Instant arrival_time = receive_arrival_time();
  EXPECT_GE(arrival_time, start_time - 100ms);
  EXPECT_LE(arrival_time, write_time);

  const Instant idle_time = BootClock::now();
  loop_.RunFor(250ms);
  PollQueues();
  WriteBurst(vm_sockets_[0], 2);
  EXPECT_GT(receive_arrival_time(), idle_time);
}

TEST_F(TunPortsTest, ExternalPacketsNeverWaitForASlowWriter) {
  struct Listener : SendListener {
    void HandleSent(uint32_t, Endpoint, size_t packet_count) override { sent_count += packet_count; }
    void HandleUnsent(const OutgoingPacket&, SendResult) override {}
    size_t sent_count = 0;
  } listener;
  constexpr TenantId kTenant{1};
  AttachDevice(datapath::kExternalPort, 1);
  ports_.slow_writers().StartWriter(kTenant, 1s);
  const packet::Bytes frame = packet::BuildVmFrame(
      datapath::kExternalPort, packet::PacketBuilder(IpAddress::FromV4(1), IpAddress::FromV4(2)).BuildUdp(1, 2));
  TunWriter writer(ports_);
  std::ranges::copy(frame, writer.Reserve(frame.size(), /*flow_hash=*/0, /*tag=*/0));
  DeliveryGuard guard;
  writer.Flush(guard, BootClock::now() + 60s, std::array{DeliveryGrant{.tenant = kTenant}}, /*passed_barrier=*/0,
               listener);
  EXPECT_EQ(listener.sent_count, 1);
}

TEST(ArrivalBoundTest, AQueueThatIsNeverEmptyIsBoundedByItsLength) {
  ArrivalBound bound;
  bound.RecordEmptyQueue(Instant(1s));
  bound.RecordReads(Instant(2s), kExternalQueueLength);
  bound.RecordReads(Instant(200s), kExternalQueueLength - 1);
  EXPECT_EQ(bound.min_arrival_time(), Instant(1s));
  bound.RecordReads(Instant(201s), 1);
  EXPECT_EQ(bound.min_arrival_time(), Instant(2s));
  bound.RecordReads(Instant(202s), kExternalQueueLength);
  EXPECT_EQ(bound.min_arrival_time(), Instant(201s));
}

TEST_F(TunPortsTest, DetachedDeviceIsNotReadAndThenClosed) {
  AttachDevice(PortId{1}, 3);
  PollQueues();
  ports_.Detach(PortId{1});
  EXPECT_FALSE(readers_[0].Receive(readable_ids_[0].at(1), frames_));
  PollQueues();
  EXPECT_FALSE(readers_[0].Receive(readable_ids_[0].at(2), frames_));
  EXPECT_TRUE(frames_.empty());
  for (const FileDescriptor& socket : vm_sockets_) {
    ASSERT_TRUE(WaitUntilReadable(socket, BootClock::now() + 30s));
    EXPECT_EQ(send(socket.get(), "x", 1, MSG_NOSIGNAL), -1);
  }
}

}  // namespace
}  // namespace epochwall::vswitch
