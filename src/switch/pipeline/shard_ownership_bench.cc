// Compares locked shards, which the switch has, with shards that one worker owns. See journal/worker-independence.md.
//
// Each thread copies frames into a receive buffer, as the kernel would, and all of them must come out. Owners poll, so
// their figures exclude the wake-ups that a real switch would need.
#include <benchmark/benchmark.h>

#include <boost/lockfree/spsc_queue.hpp>
#include <thread>

#include "tests/fixtures/pipeline/bench_testbed.h"

namespace epochwall::datapath::testing {
namespace {

enum class Design {
  kLocked,        // A flow has one reader, which locks its port's shard.
  kOwnedHandOff,  // The reader passes each frame to the shard's owner.
  kOwnedSteered,  // The kernel would steer by port, which it cannot do for a GSO message with several ports.
};

constexpr size_t kConnectionCount = 50'000;
constexpr size_t kFrameCount = 1 << 15;
constexpr size_t kReplayCount = 50;
constexpr size_t kBufferCount = 8;

struct ReceiveBuffer {
  ReceiveBuffer(size_t byte_count, size_t worker_count) : arena(byte_count), frames_by_owner(worker_count) {}

  Arena arena;
  std::vector<std::vector<Datagram>> frames_by_owner;
  std::atomic<size_t> reference_count = 0;
};
using BufferQueue = boost::lockfree::spsc_queue<ReceiveBuffer*, boost::lockfree::capacity<kBufferCount>>;

class Experiment {
 public:
  Experiment(Design design, const Workload& workload, size_t batch_size, bool is_skewed)
      : design_(design),
        worker_count_(workload.worker_count),
        batch_size_(batch_size),
        testbed_(workload),
        traces_(worker_count_),
        queues_(worker_count_ * worker_count_) {
    std::mt19937_64 random(1);
    std::discrete_distribution<size_t> draw_vm(kClientCount, 0.5, kClientCount + 0.5,
                                               [&](double rank) { return is_skewed ? 1 / (rank * rank) : 1; });
    for (size_t count = 0; count < kFrameCount; ++count) {
      const size_t flow = random() % (kConnectionCount / kClientCount);
      Bytes frame = testbed_.BuildFrame(flow * kClientCount + draw_vm(random), 0, packet::kTcpAck);
      traces_[design == Design::kOwnedSteered ? GetOwner(frame) : flow % worker_count_].push_back(std::move(frame));
    }
    for (size_t count = 0; count < kBufferCount * worker_count_; ++count)
      buffers_.emplace_back(batch_size * (workload.payload_size + 64), worker_count_);
  }

  // Returns the number of forwarded frames.
  size_t RunWorkers() {
    std::atomic<size_t> forwarded_count = 0;
    reader_count_ = worker_count_;
    std::vector<std::jthread> threads(worker_count_);
    for (size_t index = 0; index < worker_count_; ++index)
      threads[index] = std::jthread([&, index] { forwarded_count += RunWorker(index); });
    threads.clear();
    return forwarded_count;
  }

 private:
  size_t GetOwner(packet::ByteSpan frame) const {
    return conntrack::GetShardIndex(PortId{packet::Load<uint64_t>(frame.data())}, worker_count_);
  }
  size_t ForwardFrames(size_t index, std::span<const Datagram> frames) {
    testbed_.GetDatapath(0).ProcessVmFrames({}, frames, index);
    return testbed_.TakeOutputCount(index);
  }
  // Joins all that waits into one batch.
  size_t ForwardOwnedFrames(size_t index) {
    thread_local std::vector<ReceiveBuffer*> buffers;
    thread_local std::vector<Datagram> frames;
    buffers.clear();
    frames.clear();
    for (size_t reader = 0; reader < worker_count_; ++reader) {
      queues_[index * worker_count_ + reader].consume_all([&](ReceiveBuffer* buffer) {
        buffers.push_back(buffer);
        std::ranges::copy(buffer->frames_by_owner[index], std::back_inserter(frames));
      });
    }
    const size_t count = frames.empty() ? 0 : ForwardFrames(index, frames);
    for (ReceiveBuffer* buffer : buffers) --buffer->reference_count;
    return count;
  }
  void HandOffFrames(size_t index, ReceiveBuffer& buffer) {
    for (auto& frames : buffer.frames_by_owner) frames.clear();
    for (const Datagram& frame : buffer.arena.datagrams())
      buffer.frames_by_owner[GetOwner(frame.bytes)].push_back(frame);
    for (size_t owner = 0; owner < worker_count_; ++owner) {
      if (buffer.frames_by_owner[owner].empty()) continue;
      ++buffer.reference_count;
      queues_[owner * worker_count_ + index].push(&buffer);
    }
  }
  size_t RunWorker(size_t index) {
    const std::vector<Bytes>& trace = traces_[index];
    const bool hands_off = design_ == Design::kOwnedHandOff;
    size_t count = 0;
    for (size_t position = 0; position < kReplayCount * trace.size();) {
      ReceiveBuffer& buffer = buffers_[index * kBufferCount + (hands_off ? position / batch_size_ % kBufferCount : 0)];
      while (buffer.reference_count > 0) count += ForwardOwnedFrames(index);
      buffer.arena.Clear();
      for (const size_t end = std::min(position + batch_size_, kReplayCount * trace.size()); position < end; ++position)
        buffer.arena.Append(kVmAddress, trace[position % trace.size()]);
      if (hands_off) HandOffFrames(index, buffer);
      count += hands_off ? ForwardOwnedFrames(index) : ForwardFrames(index, buffer.arena.datagrams());
    }
    for (--reader_count_; hands_off && reader_count_ > 0;) count += ForwardOwnedFrames(index);
    return count + ForwardOwnedFrames(index);
  }

  const Design design_;
  const size_t worker_count_;
  const size_t batch_size_;
  Testbed testbed_;
  std::vector<std::vector<Bytes>> traces_;  // By reader.
  std::deque<ReceiveBuffer> buffers_;
  std::vector<BufferQueue> queues_;  // By owner, and then by reader.
  std::atomic<size_t> reader_count_ = 0;
};

void ForwardWithDesign(benchmark::State& state) {
  const Workload workload{.connection_count = kConnectionCount,
                          .payload_size = static_cast<size_t>(state.range(3)),
                          .worker_count = static_cast<size_t>(state.range(4))};
  Experiment experiment(static_cast<Design>(state.range(0)), workload, state.range(1), state.range(2) != 0);
  size_t forwarded_count = 0;
  for (auto _ : state) forwarded_count += experiment.RunWorkers();
  if (forwarded_count != state.iterations() * kReplayCount * kFrameCount) state.SkipWithError("a frame was dropped");
  state.SetItemsProcessed(static_cast<int64_t>(forwarded_count));
}
BENCHMARK(ForwardWithDesign)
    ->ArgNames({"design", "batch", "skewed", "payload", "workers"})
    ->ArgsProduct({{0, 1, 2}, {8, 256}, {0, 1}, {24, 1360}, {4}})
    ->UseRealTime()
    ->Iterations(1);

}  // namespace
}  // namespace epochwall::datapath::testing
