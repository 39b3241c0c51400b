// The time to split a TCP burst into full-sized segments, and to join them again.
#include <benchmark/benchmark.h>

#include "switch/io/tun_offload.h"
#include "switch/packet/builder.h"
#include "switch/packet/packet_arena.h"

namespace epochwall::vswitch {
namespace {

constexpr size_t kSegmentCount = 44;
constexpr uint16_t kSegmentSize = 1360;

packet::Bytes BuildSegment(uint32_t sequence, size_t payload_size) {
  return packet::PacketBuilder(*IpAddress::Parse("10.0.0.1"), *IpAddress::Parse("10.0.0.2"))
      .BuildTcp({.src_port = 1, .dst_port = 2, .sequence = sequence}, packet::Bytes(payload_size, 0xab));
}

void MeasureSplit(benchmark::State& state) {
  const OffloadHeader header{OffloadHeader::kNeedsChecksum, OffloadHeader::kGsoTcpV4, 40, kSegmentSize, 20, 16};
  packet::Bytes message = BuildSegment(0, kSegmentCount * kSegmentSize);
  message.insert(message.begin(), sizeof header, 0);
  std::memcpy(message.data(), &header, sizeof header);
  packet::PacketArena arena;
  while (state.KeepRunningBatch(kSegmentCount)) {
    arena.Reset();
    if (!SplitTunMessage(message, [&](size_t size) { return arena.Allocate(size); })) state.SkipWithError("refused");
  }
}
BENCHMARK(MeasureSplit);

void MeasureJoin(benchmark::State& state) {
  std::vector<packet::Bytes> segments(kSegmentCount);
  for (size_t index = 0; index < kSegmentCount; ++index)
    segments[index] = BuildSegment(index * kSegmentSize, kSegmentSize);
  const std::vector<packet::ByteSpan> packets(segments.begin(), segments.end());
  TunMessageBuilder builder;
  while (state.KeepRunningBatch(kSegmentCount)) {
    if (builder.Build(packets) != kSegmentCount) state.SkipWithError("not joined");
  }
}
BENCHMARK(MeasureJoin);

}  // namespace
}  // namespace epochwall::vswitch
