#include "tunnel_peers.h"

#include <linux/filter.h>

#include "switch/io/flow_class.h"
#include "switch/io/send_queue.h"
#include "switch/io/udp_socket.h"
#include "switch/packet/tunnel.h"
#include "switch/pipeline/send_time.h"

namespace epochwall::load {
namespace {

using packet::PacketHeader;

constexpr uint32_t kDestinationAddressOffset = 16;

// One socket receives for all of a shard's peers.
FileDescriptor OpenPeerSocket(const Plan& plan) {
  FileDescriptor result = vswitch::OpenUdpSocket({INADDR_ANY, plan.peers->port}, vswitch::SocketRole::kGroupMember);
  std::array<sock_filter, 4> instructions{
      {{BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<uint32_t>(SKF_NET_OFF) + kDestinationAddressOffset},
       {BPF_ALU | BPF_SUB, 0, 0, plan.hosts[1].vms[0].tunnel_address},
       {BPF_ALU | BPF_MOD, 0, 0, static_cast<uint32_t>(plan.shard_addresses.size())},
       {BPF_RET | BPF_A, 0, 0, 0}}};
  AttachSteeringProgram(result, instructions);
  return result;
}

class TunnelPeers final : public Transport {
 public:
  TunnelPeers(const Plan& plan, size_t shard, std::unique_ptr<Transport> host)
      : options_(*plan.peers),
        host_(std::move(host)),
        socket_(OpenPeerSocket(plan)),
        queue_(socket_, {.max_segment_size = packet::kMaxTunnelDatagramSize,
                         .select_socket = [this](uint32_t index, uint32_t) { return &peers_[index].socket; }}) {
    std::random_device random;
    for (const Host& group : std::span(plan.hosts).subspan(1)) {
      const Vm& vm = group.vms[shard];
      Peer& peer = peers_.emplace_back();
      peer.socket = vswitch::OpenUdpSocket({vm.tunnel_address, 0}, vswitch::SocketRole::kSendOnly);
      peer.codec =
          std::make_unique<packet::TunnelCodec>(packet::TunnelCodec::Options{options_.cluster_id,
                                                                             {vm.tunnel_address, options_.port},
                                                                             options_.protection,
                                                                             uint64_t{random()} << 32 | random()},
                                                options_.keys);
      vms_by_port_[vm.port_number] = &vm;
    }
  }

  uint8_t* Reserve(const Vm& sender, const Vm& receiver, size_t size, uint32_t flow_hash) override {
    if (sender.host_index == 0) return host_->Reserve(sender, receiver, size, flow_hash);
    // Every connection's server is on a peer.
    const PacketHeader header{
        .stamp = options_.stamp,
        .source_port = PortId{sender.port_number},
        .destination_port = PortId{receiver.port_number},
        .source_binding = sender.binding,
        .destination_binding = receiver.binding,
        .tenant = options_.tenant,
        .flow_hash =
            static_cast<uint8_t>(packet::ComputeFlowHash(PortId{sender.port_number}) & vswitch::kFlowClassMask),
        .flags = PacketHeader::kHasEntry | PacketHeader::kConfirmed | PacketHeader::kDestinationMayOpen};
    const uint32_t index = sender.host_index - 1;
    uint8_t* const datagram =
        queue_.Reserve(options_.switch_address, packet::kPacketHeaderSize + size, flow_hash, index);
    unsealed_.push_back({header, peers_[index].codec.get(), datagram, size});
    return datagram + packet::kPacketHeaderSize;
  }

  void Flush() override {
    host_->Flush();
    if (unsealed_.empty()) return;
    const uint8_t send_time = datapath::EncodeSendTime(BootClock::now());
    for (auto& [header, codec, datagram, size] : unsealed_) {
      header.send_time = send_time;
      codec->SealPacket(header, options_.switch_address, {datagram + packet::kPacketHeaderSize, size}, datagram);
    }
    unsealed_.clear();
    queue_.Flush();
  }

  void Receive(Visitor visit) override {
    host_->Receive(visit);
    receiver_.Receive(socket_, [&](Endpoint source, packet::ByteSpan datagram) {
      if (!packet::HasInnerPacket(datagram)) return;  // A message about the path's counts.
      if (options_.format == Peers::Format::kNull) return visit(0, datagram.subspan(packet::kPacketHeaderSize));
      const auto found = vms_by_port_.find(ToNumber(packet::ReadDestinationPort(datagram)));
      if (found == vms_by_port_.end()) return visit(0, {});
      const packet::TunnelDatagram opened = peers_.front().codec->InspectDatagram(
          source, {found->second->tunnel_address, options_.port}, datagram, plaintext_);
      visit(found->first, opened.kind == packet::TunnelDatagram::Kind::kPacket ? opened.payload : packet::ByteSpan());
    });
  }

 private:
  struct Peer {
    FileDescriptor socket;
    std::unique_ptr<packet::TunnelCodec> codec;
  };
  struct UnsealedPacket {
    PacketHeader header;
    packet::TunnelCodec* codec;
    uint8_t* datagram;
    size_t size;
  };

  const Peers& options_;
  const std::unique_ptr<Transport> host_;
  std::vector<Peer> peers_;  // This shard's, one from each Host.
  absl::flat_hash_map<uint64_t, const Vm*> vms_by_port_;
  FileDescriptor socket_;
  vswitch::SendQueue queue_;
  vswitch::UdpReceiver receiver_;
  std::vector<UnsealedPacket> unsealed_;
  packet::Bytes plaintext_;
};

}  // namespace

std::unique_ptr<Transport> CreateTunnelPeers(const Plan& plan, size_t shard, std::unique_ptr<Transport> host) {
  return std::make_unique<TunnelPeers>(plan, shard, std::move(host));
}

}  // namespace epochwall::load
