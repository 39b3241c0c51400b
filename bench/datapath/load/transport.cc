#include "transport.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>

#include "switch/io/send_queue.h"
#include "switch/io/udp_socket.h"
#include "switch/packet/checksum.h"
#include "switch/packet/ip_packet.h"
#include "tunnel_peers.h"

namespace epochwall::load {
namespace {

// The kernel's hash would give everything from one switch to one of the shards that share `address`.
FileDescriptor OpenShardSocket(Endpoint address, uint32_t sharing_shard_count) {
  FileDescriptor result = vswitch::OpenUdpSocket(address, vswitch::SocketRole::kGroupMember);
  std::array<sock_filter, 3> instructions{
      {{BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)},
       {BPF_ALU | BPF_MOD, 0, 0, sharing_shard_count},
       {BPF_RET | BPF_A, 0, 0, 0}}};
  AttachSteeringProgram(result, instructions);
  return result;
}

class VmLinkTransport final : public Transport {
 public:
  VmLinkTransport(const Plan& plan, size_t shard)
      : plan_(plan),
        address_(plan.shard_addresses[shard]),
        socket_(OpenShardSocket(address_, std::ranges::count(plan.shard_addresses, address_))),
        queue_(socket_, {.max_segment_size = 1472}) {}

  uint8_t* Reserve(const Vm& sender, const Vm& /*receiver*/, size_t size, uint32_t flow_hash) override {
    uint8_t* frame = queue_.Reserve(plan_.hosts[sender.host_index].vm_link.value_or(address_),
                                    packet::kVmLinkHeaderSize + size, flow_hash);
    packet::Store<uint64_t>(frame, sender.port_number);
    return frame + packet::kVmLinkHeaderSize;
  }

  void Flush() override { queue_.Flush(); }

  void Receive(Visitor visit) override {
    receiver_.Receive(socket_, [&](Endpoint, packet::ByteSpan frame) {
      packet::Reader reader(frame);
      const auto port_number = reader.Read<uint64_t>();
      visit(port_number, reader.rest());
    });
  }

 private:
  const Plan& plan_;
  const Endpoint address_;
  FileDescriptor socket_;
  vswitch::SendQueue queue_;
  vswitch::UdpReceiver receiver_;
};

// The kernel divides the received packets among the shards by flow, whichever shard sent them.
class EthernetTransport final : public Transport {
 public:
  explicit EthernetTransport(const Plan& plan)
      : peers_(plan.peers),
        sockets_{OpenPacketSocket(plan.hosts[0].interface), OpenPacketSocket(plan.hosts[1].interface)} {}

  uint8_t* Reserve(const Vm& sender, const Vm& /*receiver*/, size_t size, uint32_t flow_hash) override {
    Flush();
    frame_socket_index_ = sender.host_index == 0 ? 0 : 1;
    const size_t header_size = GetHeaderSize(frame_socket_index_);
    frame_.resize(header_size + size);
    packet::Writer writer(frame_.data());
    writer.WriteBytes(kEthernetHeader);
    if (header_size > ETH_HLEN) WriteGeneveHeaders(sender, flow_hash, writer);
    return &frame_[header_size];
  }

  void Flush() override {
    if (!frame_.empty()) send(sockets_[frame_socket_index_].get(), frame_.data(), frame_.size(), 0);
    frame_.clear();
  }

  void Receive(Visitor visit) override {
    for (size_t index = 0; index < sockets_.size(); ++index) {
      receiver_.Receive(sockets_[index], [&](Endpoint, packet::ByteSpan frame) {
        visit(0, frame.subspan(std::min(GetHeaderSize(index), frame.size())));
      });
    }
  }

 private:
  static constexpr std::array<uint8_t, ETH_HLEN> kEthernetHeader{2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, 0x08, 0x00};
  static constexpr size_t kGeneveOverhead = packet::kIpv4HeaderSize + packet::kUdpHeaderSize + 8 + ETH_HLEN;

  size_t GetHeaderSize(size_t socket_index) const {
    return ETH_HLEN + (peers_ && socket_index == 1 ? kGeneveOverhead : 0);
  }

  // With VNI 1.
  void WriteGeneveHeaders(const Vm& sender, uint32_t flow_hash, packet::Writer& writer) {
    const uint64_t ip_size = frame_.size() - ETH_HLEN;
    writer.Write<uint64_t>((uint64_t{0x4500} << 16 | ip_size) << 32 | packet::kIpv4DontFragment);
    writer.Write<uint32_t>(64 << 24 | IPPROTO_UDP << 16);
    writer.Write<uint64_t>(uint64_t{sender.tunnel_address} << 32 | peers_->switch_address.address);
    packet::Store<uint16_t>(&frame_[ETH_HLEN + 10],
                            packet::ComputeChecksum({&frame_[ETH_HLEN], packet::kIpv4HeaderSize}));
    writer.Write<uint32_t>((flow_hash | 0x8000) << 16 | peers_->switch_address.port);
    writer.Write<uint32_t>((ip_size - packet::kIpv4HeaderSize) << 16);
    writer.Write<uint64_t>(uint64_t{ETH_P_TEB} << 32 | 1 << 8);
    writer.WriteBytes(kEthernetHeader);
  }

  static FileDescriptor OpenPacketSocket(const std::string& interface) {
    FileDescriptor result(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
    const int buffer_bytes = 64 << 20;
    setsockopt(result.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
    const sockaddr_ll address{AF_PACKET, htons(ETH_P_IP), static_cast<int>(if_nametoindex(interface.c_str()))};
    const int fanout = address.sll_ifindex | PACKET_FANOUT_HASH << 16;
    if (address.sll_ifindex == 0 ||
        bind(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
        setsockopt(result.get(), SOL_PACKET, PACKET_FANOUT, &fanout, sizeof fanout) != 0) {
      ThrowSystemError("open interface " + interface);
    }
    return result;
  }

  const std::optional<Peers>& peers_;
  std::array<FileDescriptor, 2> sockets_;  // Of host 0's interface, and of the one that its peers share.
  packet::Bytes frame_;
  size_t frame_socket_index_ = 0;
  vswitch::UdpReceiver receiver_;
};

}  // namespace

std::unique_ptr<Transport> Transport::Create(const Plan& plan, size_t shard) {
  if (!plan.hosts[0].interface.empty()) return std::make_unique<EthernetTransport>(plan);
  auto vm_link = std::make_unique<VmLinkTransport>(plan, shard);
  return plan.peers ? CreateTunnelPeers(plan, shard, std::move(vm_link)) : std::move(vm_link);
}

void AttachSteeringProgram(const FileDescriptor& socket, std::span<sock_filter> instructions) {
  const sock_fprog program{static_cast<uint16_t>(instructions.size()), instructions.data()};
  if (setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) != 0)
    ThrowSystemError("attach a steering program");
}

}  // namespace epochwall::load
