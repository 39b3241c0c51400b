// Replays captured TCP sessions, with their port reuse, duplicates and reordering, through two datapaths.
#include <zlib.h>

#include <filesystem>

#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

struct CapturedPacket {
  Duration time{};
  Bytes ip_packet;
};

// Reads a gzipped Ethernet capture. Bytes past the capture's snapshot length become zeros.
std::vector<CapturedPacket> ReadCapture(const std::string& path) {
  constexpr size_t kEthernetHeaderSize = 14;
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(gzopen(path.c_str(), "rb"), gzclose);
  std::array<uint32_t, 6> file_header{};
  gzread(file.get(), file_header.data(), sizeof(file_header));
  std::vector<CapturedPacket> packets;
  for (std::array<uint32_t, 4> header{}; gzread(file.get(), header.data(), sizeof(header)) == sizeof(header);) {
    if (file_header[0] != 0xa1b2c3d4) std::ranges::transform(header, header.begin(), packet::SwapBigEndian<uint32_t>);
    const auto [seconds, microseconds, captured_size, wire_size] = header;
    Bytes frame(std::max<size_t>(captured_size, kEthernetHeaderSize + 1500));
    gzread(file.get(), frame.data(), captured_size);
    packets.push_back({seconds * 1s + microseconds * 1us, Bytes(frame.begin() + kEthernetHeaderSize, frame.end())});
  }
  return packets;
}

// The captures come from links with a larger MTU. Cuts a segment in two, as a sender with a smaller MSS would.
std::vector<Bytes> FitToMtu(const packet::IpPacket& segment) {
  if (segment.bytes.size() <= packet::kOverlayMtu) return {Bytes(segment.bytes.begin(), segment.bytes.end())};
  const packet::PacketBuilder builder(segment.tuple.source, segment.tuple.destination);
  const packet::ByteSpan payload = segment.bytes.subspan(segment.payload_offset);
  const packet::FlowPorts ports = segment.tuple.ports;
  const uint32_t half = payload.size() / 2;
  return {builder.BuildTcp(
              {ports.src_port, ports.dst_port, packet::kTcpAck, segment.tcp_sequence, segment.tcp_acknowledgement},
              payload.first(half)),
          builder.BuildTcp({ports.src_port, ports.dst_port, segment.tcp_flags, segment.tcp_sequence + half,
                            segment.tcp_acknowledgement},
                           payload.subspan(half))};
}

class ReplayTest : public ::testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(, ReplayTest, ::testing::Values("fast_reuse", "first_seg_ooo", "hardware_dups"));

TEST_P(ReplayTest, DeliversEveryPacketFromTheFirstSynOn) {
  const std::string path = std::string("../shared/data/pcap/") + GetParam() + ".dmp.gz";
  if (!std::filesystem::exists(path)) GTEST_SKIP() << path << " is absent";
  std::vector<CapturedPacket> capture = ReadCapture(path);
  const auto is_syn = [](const CapturedPacket& captured) { return packet::ParseIpPacket(captured.ip_packet)->IsSyn(); };
  capture.erase(capture.begin(), std::ranges::find_if(capture, is_syn));
  ASSERT_GT(capture.size(), 200);

  const packet::Tuple opening = packet::ParseIpPacket(capture[0].ip_packet)->tuple;
  const Vm client{11, 0, opening.source.ToString()};
  const Vm server{12, 1, opening.destination.ToString()};
  Fleet fleet(3);
  fleet.latency = {};
  fleet.Commit(1, {client.PutPort(), server.PutPort(), client.PutRule(kEgress), server.PutRule(kIngress)});
  Duration time = capture[0].time;
  for (const CapturedPacket& captured : capture) {
    fleet.Run(std::max(captured.time - std::exchange(time, captured.time), Duration::zero()));
    const packet::IpPacket segment = packet::ParseIpPacket(captured.ip_packet).value();
    const Vm& sender = segment.tuple.source == opening.source ? client : server;
    for (const Bytes& piece : FitToMtu(segment)) {
      fleet.SendFrame(sender.host_index, packet::BuildVmFrame(PortId{sender.port}, piece));
      fleet.Run(1us);
      const std::vector<Delivery> deliveries = fleet.TakeDeliveries();
      ASSERT_EQ(deliveries.size(), 1) << "packet " << &captured - capture.data();
      EXPECT_EQ(deliveries[0].host_index, 1 - sender.host_index);
    }
  }
  fleet.Run(45s);
  EXPECT_EQ(fleet.GetDatapath(0).GetStatus().entry_count, 0) << "the session's close was not recognized";
}

}  // namespace
}  // namespace epochwall::datapath::testing
