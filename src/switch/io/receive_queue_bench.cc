// What it costs to read the same datagrams from one socket, and from a socket for each tenant.
// See journal/worker-independence.md.
#include <benchmark/benchmark.h>

#include <deque>
#include <random>

#include "common/event_loop.h"
#include "switch/io/send_queue.h"
#include "switch/io/udp_socket.h"

namespace epochwall::vswitch {
namespace {

constexpr size_t kTenantCount = 40;
constexpr size_t kDatagramSize = 136;

// Tenants send by Zipf's law. Only the reading is timed.
void ReadQueues(benchmark::State& state) {
  const auto socket_count = static_cast<size_t>(state.range(0));
  EventLoop loop;
  UdpReceiver receiver;
  int64_t sent_count = 0;
  int64_t received_count = 0;
  std::deque<FileDescriptor> sockets;
  std::deque<ReadWatcher> watchers;
  while (sockets.size() < socket_count) {
    const FileDescriptor& socket = sockets.emplace_back(OpenUdpSocket({INADDR_LOOPBACK, 0}));
    watchers.emplace_back(loop, socket.get(), [&] {
      while (receiver.Receive(socket, [&](Endpoint, packet::ByteSpan) { ++received_count; })) {
      }
    });
  }
  const FileDescriptor client = OpenUdpSocket({INADDR_LOOPBACK, 0});
  SendQueue sender(client, {.max_segment_size = kDatagramSize});
  std::mt19937 random(1);
  std::discrete_distribution<size_t> draw_tenant(kTenantCount, 0.5, kTenantCount + 0.5,
                                                 [](double rank) { return 1 / rank; });
  for (auto _ : state) {
    for (int64_t message = 0; message < state.range(1); ++message) {
      const Endpoint destination = GetLocalEndpoint(sockets[draw_tenant(random) % socket_count]);
      for (int64_t segment = 0; segment < state.range(2); ++segment, ++sent_count)
        std::fill_n(sender.Reserve(destination, kDatagramSize, 0), kDatagramSize, 0);
      sender.Flush();
    }
    const Instant start_time = BootClock::now();
    while (received_count < sent_count) loop.Poll();
    state.SetIterationTime(ToSeconds(BootClock::now() - start_time));
  }
  state.SetItemsProcessed(received_count);
}
BENCHMARK(ReadQueues)
    ->ArgNames({"sockets", "messages", "segments"})
    ->ArgsProduct({{1, kTenantCount}, {1, 3, 32, 128}, {1}})
    ->ArgsProduct({{1, kTenantCount}, {32}, {32}})
    ->UseManualTime()
    ->Iterations(1000);

}  // namespace
}  // namespace epochwall::vswitch
