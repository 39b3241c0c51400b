#include "transport.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>

#include "switch/io/send_queue.h"
#include "switch/io/udp_socket.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::load {
namespace {

class VmLinkTransport final : public Transport {
 public:
  VmLinkTransport(const Plan& plan, size_t shard)
      : plan_(plan),
        socket_(vswitch::OpenUdpSocket(plan.shard_addresses[shard])),
        queue_(socket_, {.max_segment_size = 1472}) {}

  uint8_t* Reserve(const Vm& sender, size_t size, uint32_t flow_hash) override {
    uint8_t* frame =
        queue_.Reserve(plan_.hosts[sender.host_index].vm_link, packet::kVmLinkHeaderSize + size, flow_hash);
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
  FileDescriptor socket_;
  vswitch::SendQueue queue_;
  vswitch::UdpReceiver receiver_;
};

// Shard N receives for host N, whichever shard sent the packet.
class EthernetTransport final : public Transport {
 public:
  EthernetTransport(const Plan& plan, size_t shard) {
    for (const Host& host : plan.hosts) sockets_.push_back(OpenPacketSocket(host.interface, 0));
    if (shard < plan.hosts.size()) receive_socket_ = OpenPacketSocket(plan.hosts[shard].interface, ETH_P_IP);
  }

  uint8_t* Reserve(const Vm& sender, size_t size, uint32_t /*flow_hash*/) override {
    Flush();
    constexpr std::array<uint8_t, ETH_HLEN> kHeader{2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, 0x08, 0x00};
    frame_.assign(kHeader.begin(), kHeader.end());
    frame_.resize(ETH_HLEN + size);
    frame_host_index_ = sender.host_index;
    return &frame_[ETH_HLEN];
  }

  void Flush() override {
    if (!frame_.empty()) send(sockets_[frame_host_index_].get(), frame_.data(), frame_.size(), 0);
    frame_.clear();
  }

  void Receive(Visitor visit) override {
    if (!receive_socket_.is_open()) return;
    receiver_.Receive(receive_socket_, [&](Endpoint, packet::ByteSpan frame) { visit(0, frame.subspan(ETH_HLEN)); });
  }

 private:
  static FileDescriptor OpenPacketSocket(const std::string& interface, uint16_t protocol) {
    FileDescriptor result(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
    const int buffer_bytes = 64 << 20;
    setsockopt(result.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
    const sockaddr_ll address{AF_PACKET, htons(protocol), static_cast<int>(if_nametoindex(interface.c_str()))};
    if (address.sll_ifindex == 0 ||
        bind(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
      ThrowSystemError("open interface " + interface);
    }
    return result;
  }

  std::vector<FileDescriptor> sockets_;
  FileDescriptor receive_socket_;
  packet::Bytes frame_;
  size_t frame_host_index_ = 0;
  vswitch::UdpReceiver receiver_;
};

}  // namespace

std::unique_ptr<Transport> Transport::Create(const Plan& plan, size_t shard) {
  if (plan.hosts[0].interface.empty()) return std::make_unique<VmLinkTransport>(plan, shard);
  return std::make_unique<EthernetTransport>(plan, shard);
}

}  // namespace epochwall::load
