// The switch's own I/O with no policy, connection table or tag: the bound for the switch on this machine.
//
// The VM with address 10.H.H.V is behind the forwarder at `--first-address` + H, its port number is its address, and
// its UDP address is entry V modulo the length of `--vm-address`.
#include <CLI/CLI.hpp>

#include "switch/io/flow_class.h"
#include "switch/io/packet_io.h"
#include "switch/packet/tunnel.h"

namespace epochwall {
namespace {

constexpr uint16_t kTunnelPort = 6081;
constexpr uint16_t kVmLinkPort = 7000;
constexpr size_t kDestinationOffset = 16;
constexpr TenantId kTenant{1};

// One worker's.
class NullForwarder final : public vswitch::PacketProcessor {
 public:
  NullForwarder(Endpoint first_peer, std::vector<Endpoint> vm_addresses)
      : first_peer_(first_peer), vm_addresses_(std::move(vm_addresses)) {}

  void SetOutput(datapath::Output& output) { output_ = &output; }

 private:
  static packet::ByteSpan GetIpPacket(packet::ByteSpan datagram, size_t header_size) {
    const packet::ByteSpan rest = datagram.subspan(std::min(header_size, datagram.size()));
    return rest.first(packet::GetIpPacketSize(rest));
  }
  static uint32_t HashFlow(packet::ByteSpan ip_packet) {
    return packet::Load<uint64_t>(&ip_packet[kDestinationOffset]) * 0x9e3779b97f4a7c15 >> 32;
  }

  void ProcessVmFrames(Instant /*now*/, std::span<const datapath::Datagram> frames) override {
    for (const datapath::Datagram& frame : frames) {
      const packet::ByteSpan ip_packet = GetIpPacket(frame.bytes, packet::kVmLinkHeaderSize);
      if (ip_packet.size() < kDestinationOffset + sizeof(uint64_t)) continue;
      const Endpoint peer{first_peer_.address + packet::Load<uint16_t>(&ip_packet[kDestinationOffset + 1]),
                          first_peer_.port};
      uint8_t* const output =
          output_->ReserveTunnel(kTenant, peer, packet::kPacketHeaderSize + ip_packet.size(), HashFlow(ip_packet));
      std::memset(output, 0, packet::kPacketHeaderSize);
      packet::GenevePrefix::ForPacket(packet::OptionType::kPacket, 0, packet::GetVni(kTenant)).Write(output);
      output[packet::kFlowHashOffset] = HashFlow(ip_packet) >> 24 & vswitch::kFlowClassMask;
      std::memcpy(output + packet::kPacketHeaderSize, ip_packet.data(), ip_packet.size());
    }
  }

  void ProcessTunnelDatagrams(Instant /*now*/, std::span<const datapath::Datagram> datagrams) override {
    for (const datapath::Datagram& datagram : datagrams) {
      const packet::ByteSpan ip_packet = GetIpPacket(datagram.bytes, packet::kPacketHeaderSize);
      if (ip_packet.size() < kDestinationOffset + sizeof(uint64_t)) continue;
      const uint32_t destination = packet::Load<uint32_t>(&ip_packet[kDestinationOffset]);
      uint8_t* const output =
          output_->ReserveVm(kTenant, vm_addresses_[(destination & 0xff) % vm_addresses_.size()],
                             packet::kVmLinkHeaderSize + ip_packet.size(), HashFlow(ip_packet), {0, Instant::max()});
      packet::Store<uint64_t>(output, destination);
      std::memcpy(output + packet::kVmLinkHeaderSize, ip_packet.data(), ip_packet.size());
    }
  }

  void FinishPass() override {}

  const Endpoint first_peer_;
  const std::vector<Endpoint> vm_addresses_;
  datapath::Output* output_ = nullptr;
};

}  // namespace
}  // namespace epochwall

int main(int argc, char** argv) {
  using namespace epochwall;
  CLI::App application("Forwards between the VM link and the tunnel without looking at connections.");
  std::string first_address;
  uint32_t host_index = 0;
  size_t worker_count = 1;
  uint16_t peer_port = kTunnelPort;
  std::vector<std::string> vm_address_texts;
  application.add_option("--first-address", first_address, "Host 0's address")->required()->check(CLI::ValidIPV4);
  application.add_option("--host-index", host_index)->required();
  application.add_option("--workers", worker_count)->check(CLI::Range(1, 8));
  application.add_option("--peer-port", peer_port, "The UDP port of the peers' tunnel endpoints");
  application.add_option("--vm-address", vm_address_texts, "IP:PORT of each load shard")->required();
  CLI11_PARSE(application, argc, argv);

  std::vector<Endpoint> vm_addresses;
  vm_addresses.reserve(vm_address_texts.size());
  for (const std::string& text : vm_address_texts) vm_addresses.push_back(Endpoint::ParseField("--vm-address", text));
  const uint32_t first_number = IpAddress::Parse(first_address)->low;
  const size_t thread_count = worker_count == 1 ? 1 : worker_count + 1;
  std::vector forwarders(thread_count, NullForwarder({first_number, peer_port}, vm_addresses));
  std::vector<vswitch::PacketProcessor*> processors(thread_count);
  std::ranges::transform(forwarders, processors.begin(), [](NullForwarder& forwarder) { return &forwarder; });
  EventLoop loop;
  vswitch::PacketIo io(loop, {{first_number + host_index, kVmLinkPort}, {first_number + host_index, kTunnelPort}},
                       processors, {}, nullptr);
  for (size_t index = 0; index < thread_count; ++index) forwarders[index].SetOutput(io.GetWorkerOutput(index));
  for (size_t index = 0; index < vm_addresses.size(); ++index)
    io.PutPort(PortId{index + 1}, {kTenant, vm_addresses[index]});
  io.Flush();
  loop.Run();
}
