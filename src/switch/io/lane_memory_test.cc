#include <gtest/gtest.h>

#include <map>

#include "switch/io/lane_scheduler.h"

namespace epochwall::vswitch {
namespace {

constexpr Endpoint kLoopback{INADDR_LOOPBACK, 0};

class LaneMemoryTest : public testing::Test {
 protected:
  // Reads of two messages follow those that have made all pages of the receive buffers resident.
  LaneScheduler::QueuePointer FillQueue() {
    auto queue = std::make_shared<LaneQueue>(0, /*is_tunnel=*/false);
    while (!queue->IsFull()) {
      TransferMessages(UdpReceiver::kMaxMessageCount);
      batch_->packets.Fill(TransferMessages(2), /*is_tunnel=*/false, buffers_);
      scheduler_.AddBatch(queue, TenantId{1}, batch_);
    }
    return queue;
  }
  void DrainQueue(LaneQueue& queue) {
    for (LaneQueue::Claim claim; !queue.IsEmpty(); scheduler_.ReleaseLanes({}, queue, claim)) {
      std::vector<datapath::Datagram> datagrams;
      scheduler_.TakePackets({}, queue, claim, datagrams);
    }
  }
  // The bytes that have been written to the receive buffers that still exist.
  size_t CountRetainedBytes() const {
    size_t total = 0;
    for (const auto& [buffers, byte_count] : written_byte_counts_) total += buffers.expired() ? 0 : byte_count;
    return total;
  }

 private:
  std::vector<datapath::Datagram> TransferMessages(size_t count) {
    const std::vector<uint8_t> message(60'000);
    const sockaddr_in address = GetLocalEndpoint(socket_).ToSocketAddress();
    for (size_t index = 0; index < count; ++index) {
      sendto(socket_.get(), message.data(), message.size(), 0, reinterpret_cast<const sockaddr*>(&address),
             sizeof address);
    }
    std::vector<datapath::Datagram> datagrams;
    UdpReceiver(buffers_).Receive(
        socket_, [&](Endpoint source, packet::ByteSpan bytes) { datagrams.push_back({source, bytes}); });
    size_t& byte_count = written_byte_counts_[buffers_];
    byte_count = std::max(byte_count, datagrams.size() * message.size());
    return datagrams;
  }

  const FileDescriptor socket_ = OpenUdpSocket(kLoopback);
  UdpReceiver::Buffers buffers_ = UdpReceiver::AllocateBuffers();
  std::map<UdpReceiver::Buffers::weak_type, size_t, std::owner_less<>> written_byte_counts_;
  LaneScheduler scheduler_{{0}, [](size_t) {}};
  std::unique_ptr<LaneQueue::Batch> batch_ = std::make_unique<LaneQueue::Batch>();
};

TEST_F(LaneMemoryTest, QueueIsChargedForTheReceiveBuffersThatItKeeps) {
  FillQueue();
  EXPECT_LT(CountRetainedBytes(), 12 << 20);
}

TEST_F(LaneMemoryTest, FinishedBatchesAreFreedWhileAnotherQueueIsBusy) {
  std::vector<LaneScheduler::QueuePointer> queues(6);
  std::ranges::generate(queues, [&] { return FillQueue(); });
  for (const auto& queue : std::span(queues).subspan(1)) DrainQueue(*queue);
  EXPECT_LT(CountRetainedBytes(), 32 << 20);
}

}  // namespace
}  // namespace epochwall::vswitch
