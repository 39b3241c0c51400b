// How the pipeline alone scales with its workers, on real threads.
//
// Each direction of a connection belongs to one worker, chosen independently as the kernel's hashes do. Traffic is
// skewed, and exactly the allowed packets must come out.
#include <benchmark/benchmark.h>

#include <cmath>
#include <thread>

#include "absl/hash/hash.h"
#include "tests/fixtures/pipeline/bench_testbed.h"

namespace epochwall::datapath::testing {
namespace {

constexpr size_t kPairsPerWorker = 1 << 16;
constexpr size_t kReceiveSize = 512;
constexpr size_t kReplayCount = 20;

struct WorkerTrace {
  Arena frames{kPairsPerWorker * 80};
  Arena datagrams{kPairsPerWorker * 144};
};

WorkerTrace MakeTrace(Testbed& testbed, const Workload& workload, size_t vm_count, size_t worker_index) {
  std::mt19937_64 random(worker_index);
  const auto draw_connection = [&](int direction) {
    while (true) {
      const double position = std::pow(std::uniform_real_distribution<double>()(random), 4);
      const size_t connection =
          static_cast<size_t>(position * workload.connection_count) / kClientCount * kClientCount + random() % vm_count;
      if (absl::HashOf(connection, direction) % workload.worker_count == worker_index) return connection;
    }
  };
  WorkerTrace trace;
  for (size_t count = 0; count < kPairsPerWorker; ++count) {
    testbed.AppendPacketPair(draw_connection(0), draw_connection(1), trace.frames, trace.datagrams);
  }
  return trace;
}

// The datagrams of all replays of one iteration.
void ResealTrace(const WorkerTrace& trace, Resealer& resealer, Arena& resealed) {
  resealed.Clear();
  for (size_t replay = 0; replay < kReplayCount; ++replay) {
    for (const Datagram& datagram : trace.datagrams.datagrams())
      resealer.ResealPacket(resealed.Append(datagram.source, datagram.bytes), [](uint8_t*) {});
  }
}

// Returns the number of forwarded packets.
size_t ReplayTrace(Testbed& testbed, const WorkerTrace& trace, std::span<const Datagram> datagrams,
                   size_t worker_index) {
  Datapath& datapath = testbed.GetDatapath(0);
  size_t count = 0;
  for (size_t first = 0; first < kPairsPerWorker; first += kReceiveSize) {
    datapath.ProcessVmFrames({}, trace.frames.datagrams().subspan(first, kReceiveSize), worker_index);
    datapath.ProcessTunnelDatagrams({}, datagrams.subspan(first, kReceiveSize), worker_index);
    count += testbed.TakeOutputCount(worker_index);
  }
  return count;
}

// Arguments: workers, busy VMs, whether an edit makes every entry stale before each of worker 0's replays, QoS
// limits (0: none, 1: above the rate, 2: only the first packet of each VM and direction passes).
void ForwardOnWorkers(benchmark::State& state) {
  const bool edits = state.range(2) != 0;
  const Workload workload{
      .connection_count = 50'000, .has_large_policy = edits, .worker_count = static_cast<size_t>(state.range(0))};
  Testbed testbed(workload);
  std::deque<WorkerTrace> traces;
  std::deque<Resealer> resealers;
  std::deque<Arena> resealed;
  for (size_t index = 0; index < workload.worker_count; ++index) {
    traces.push_back(MakeTrace(testbed, workload, state.range(1), index));
    resealers.emplace_back(index);
    resealed.emplace_back(kReplayCount * kPairsPerWorker * 144);
  }
  const bool exceeds_limits = state.range(3) == 2;
  if (state.range(3) != 0) exceeds_limits ? testbed.LimitPorts({1, 1}) : testbed.LimitPorts();
  std::atomic<size_t> forwarded_count = 0;
  const auto run_worker = [&](size_t index) {
    for (size_t replay = 0; replay < kReplayCount; ++replay) {
      if (edits && index == 0) testbed.EditCoveringRule();
      forwarded_count +=
          ReplayTrace(testbed, traces[index], resealed[index].datagrams().subspan(replay * kPairsPerWorker), index);
    }
  };
  for (auto _ : state) {
    state.PauseTiming();
    for (size_t index = 0; index < workload.worker_count; ++index)
      ResealTrace(traces[index], resealers[index], resealed[index]);
    state.ResumeTiming();
    std::vector<std::jthread> threads;
    for (size_t index = 1; index < workload.worker_count; ++index) threads.emplace_back(run_worker, index);
    run_worker(0);
  }
  const size_t packet_count = state.iterations() * workload.worker_count * kReplayCount * 2 * kPairsPerWorker;
  if (forwarded_count != (exceeds_limits ? 2 * static_cast<size_t>(state.range(1)) : packet_count))
    state.SkipWithError("a packet got the wrong verdict");
  state.SetItemsProcessed(static_cast<int64_t>(packet_count));
}
BENCHMARK(ForwardOnWorkers)
    ->ArgsProduct({{1, 2, 4, 8}, {kClientCount, 1}, {0}, {0}})
    ->ArgsProduct({{1, 8}, {kClientCount, 1}, {0}, {1, 2}})
    ->ArgsProduct({{1, 8}, {kClientCount}, {1}, {0}})
    ->UseRealTime()
    ->Iterations(3);

}  // namespace
}  // namespace epochwall::datapath::testing
