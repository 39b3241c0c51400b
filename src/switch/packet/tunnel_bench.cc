// What protecting one packet costs, with warm data. See journal/tunnel-encryption.md.
#include <benchmark/benchmark.h>

#include <deque>

#include "protocol/policy/cluster_version.h"
#include "switch/packet/builder.h"
#include "switch/packet/tunnel.h"

namespace epochwall::packet {
namespace {

constexpr Endpoint kReceiver{1, 6081};
constexpr size_t kBatchSize = 512;
const std::vector<TunnelKey> kKeys{{1, {1}}};
const std::vector<int64_t> kPacketSizes{64, 1400};

enum Format : uint8_t { kEncrypted, kHeaderOnly, kPrevious };

// Arguments: AesGcm::Library, packet size.
void EncryptPacket(benchmark::State& state) {
  const auto library = static_cast<AesGcm::Library>(state.range(0));
  if (library > AesGcm::GetFastestLibrary()) return state.SkipWithError("not on this CPU");
  const auto cipher = AesGcm::Create({1}, library);
  const Bytes header(kPacketHeaderSize - sizeof(AesGcm::Tag));
  Bytes packet(state.range(1));
  for (auto _ : state) benchmark::DoNotOptimize(cipher->Encrypt({}, header, packet, packet.data()));
}
BENCHMARK(EncryptPacket)->ArgsProduct({{0, 1}, kPacketSizes})->Threads(1)->Threads(4);

// Arguments of its benchmarks: Format, packet size, peers.
class Peers {
 public:
  explicit Peers(const benchmark::State& state)
      : packet_(PacketBuilder(IpAddress::FromV4(1), IpAddress::FromV4(2)).BuildUdp(1, 2, Bytes(state.range(1) - 28))) {
    const auto protection = state.range(0) == kHeaderOnly ? TunnelProtection::kHeader : TunnelProtection::kEncrypt;
    for (uint32_t index = 0; index < state.range(2); ++index) {
      codecs_.emplace_back(TunnelCodec::Options{"cluster", {2 + index, 6081}, protection, index}, kKeys);
      if (state.range(0) == kPrevious) codecs_.back().state().RaiseClusterVersion(policy::kPreviousClusterVersion);
    }
  }

  TunnelCodec& GetCodec(size_t index) { return codecs_[index % codecs_.size()]; }
  void SealPacket(TunnelCodec& codec, Endpoint peer, Bytes& datagram) const {
    datagram.resize(kPacketHeaderSize + packet_.size());
    codec.SealPacket(header_, peer, packet_, datagram.data());
  }

 private:
  PacketHeader header_{.stamp = 1, .tenant = TenantId{2}, .network = NetworkId{3}};
  Bytes packet_;
  std::deque<TunnelCodec> codecs_;
};

void SealPackets(benchmark::State& state) {
  Peers peers(state);
  TunnelCodec& codec = peers.GetCodec(0);
  Bytes datagram;
  const uint32_t peer_count = state.range(2);
  for (uint32_t index = 0; auto _ : state) peers.SealPacket(codec, {index++ % peer_count, 6081}, datagram);
}
BENCHMARK(SealPackets)->ArgsProduct({{kEncrypted, kHeaderOnly, kPrevious}, kPacketSizes, {1, 512}});

void OpenPackets(benchmark::State& state) {
  Peers peers(state);
  TunnelCodec receiver({"cluster", kReceiver}, kKeys);
  std::vector<std::pair<Endpoint, Bytes>> batch(kBatchSize);
  TunnelDatagram result;
  while (state.KeepRunningBatch(kBatchSize)) {
    state.PauseTiming();
    for (size_t index = 0; index < kBatchSize; ++index) {
      batch[index].first = peers.GetCodec(index).address();
      peers.SealPacket(peers.GetCodec(index), kReceiver, batch[index].second);
    }
    state.ResumeTiming();
    for (auto& [source, datagram] : batch) {
      receiver.OpenDatagram(source, datagram, datagram.data(), result);
      if (result.kind != TunnelDatagram::Kind::kPacket) return state.SkipWithError("a datagram was rejected");
    }
  }
}
BENCHMARK(OpenPackets)->ArgsProduct({{kEncrypted, kHeaderOnly, kPrevious}, kPacketSizes, {1, 512}});

}  // namespace
}  // namespace epochwall::packet
