#include "switch/io/xdp_tunnel.h"

#include <linux/if_ether.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <system_error>

#include "switch/io/xdp_program.h"
#include "switch/packet/checksum.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::vswitch {
namespace {

constexpr uint32_t kFrameSize = 2048;
constexpr uint32_t kRxFrameCount = 8192;
constexpr uint32_t kTxFrameCount = 2048;
constexpr size_t kUmemSize = size_t{kRxFrameCount + kTxFrameCount} * kFrameSize;
constexpr uint32_t kMaxBatchSize = 256;
constexpr size_t kUdpOffset = ETH_HLEN + packet::kIpv4HeaderSize;
constexpr size_t kPayloadOffset = kUdpOffset + 8;

}  // namespace

XdpTunnel::XdpTunnel(const std::string& interface, Endpoint tunnel_address)
    : interface_(interface),
      local_address_(tunnel_address.address),
      control_socket_(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)),
      frames_(static_cast<uint8_t*>(std::aligned_alloc(4096, kUmemSize)), std::free) {
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(control_socket_.get(), SIOCGIFHWADDR, &request) != 0) ThrowSystemError("find interface " + interface);
  std::memcpy(local_mac_address_.data(), request.ifr_hwaddr.sa_data, ETH_ALEN);
  const auto check_result = [&](int result) {
    if (result != 0) throw std::system_error(-result, std::generic_category(), "open an AF_XDP socket on " + interface);
  };
  xsk_umem* umem = nullptr;
  const xsk_umem_config umem_config{kRxFrameCount, kTxFrameCount, kFrameSize};
  check_result(xsk_umem__create(&umem, frames_.get(), kUmemSize, &fill_ring_, &completion_ring_, &umem_config));
  umem_.reset(umem);
  xsk_socket* socket = nullptr;
  xsk_socket_config config{kRxFrameCount, kTxFrameCount};
  config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;
  check_result(xsk_socket__create(&socket, interface.c_str(), 0, umem, &rx_ring_, &tx_ring_, &config));
  socket_.reset(socket);
  for (uint64_t index = 0; index < kRxFrameCount + kTxFrameCount; ++index) {
    (index < kRxFrameCount ? received_offsets_ : free_tx_offsets_).push_back(index * kFrameSize);
  }
  std::vector<datapath::Datagram> no_datagrams;
  Receive(no_datagrams);  // Fills the fill ring.
  program_link_ =
      AttachXdpProgram(static_cast<int>(if_nametoindex(interface.c_str())), tunnel_address, GetDescriptor());
}

// The program has checked the outer headers. Their checksums are ignored, because the tag covers the payload.
bool XdpTunnel::Receive(std::vector<datapath::Datagram>& datagrams) {
  uint32_t index = 0;
  xsk_ring_prod__reserve(&fill_ring_, received_offsets_.size(), &index);
  for (const uint64_t offset : received_offsets_) *xsk_ring_prod__fill_addr(&fill_ring_, index++) = offset;
  xsk_ring_prod__submit(&fill_ring_, received_offsets_.size());
  received_offsets_.resize(xsk_ring_cons__peek(&rx_ring_, kMaxBatchSize, &index));
  for (uint64_t& offset : received_offsets_) {
    const xdp_desc& descriptor = *xsk_ring_cons__rx_desc(&rx_ring_, index++);
    offset = descriptor.addr;
    const packet::ByteSpan frame(frames_.get() + offset, descriptor.len);
    datagrams.push_back({{}, frame.subspan(kPayloadOffset), static_cast<packet::Ecn>(frame[ETH_HLEN + 1] & 3)});
  }
  xsk_ring_cons__release(&rx_ring_, received_offsets_.size());
  message_count_ += received_offsets_.size();
  return received_offsets_.size() == kMaxBatchSize;
}

const std::optional<XdpTunnel::MacAddress>& XdpTunnel::FindNeighbour(uint32_t address) {
  Neighbour& neighbour = neighbours_[address];
  if (flush_time_ < neighbour.expiry_time) return neighbour.address;
  neighbour = {.expiry_time = flush_time_ + 1s};
  arpreq request{};
  const sockaddr_in socket_address = Endpoint{address, 0}.ToSocketAddress();
  std::memcpy(&request.arp_pa, &socket_address, sizeof socket_address);
  interface_.copy(request.arp_dev, IFNAMSIZ - 1);
  if (ioctl(control_socket_.get(), SIOCGARP, &request) == 0 && (request.arp_flags & ATF_COM) != 0) {
    std::memcpy(neighbour.address.emplace().data(), request.arp_ha.sa_data, ETH_ALEN);
  }
  return neighbour.address;
}

bool XdpTunnel::Add(uint16_t src_port, Endpoint peer, packet::ByteSpan payload, packet::Ecn ecn) {
  const std::optional<MacAddress>& peer_mac_address = FindNeighbour(peer.address);
  const size_t size = kPayloadOffset + payload.size();
  uint32_t index = 0;
  if (!peer_mac_address || size > kFrameSize || free_tx_offsets_.empty() ||
      xsk_ring_prod__reserve(&tx_ring_, 1, &index) == 0)
    return false;
  const uint64_t offset = free_tx_offsets_.back();
  free_tx_offsets_.pop_back();
  uint8_t* const frame = frames_.get() + offset;
  packet::Writer writer(frame);
  writer.WriteBytes(*peer_mac_address);
  writer.WriteBytes(local_mac_address_);
  writer.Write<uint32_t>(ETH_P_IP << 16 | 0x4500 | static_cast<uint8_t>(ecn));
  writer.Write<uint16_t>(size - ETH_HLEN);
  writer.Write<uint32_t>(packet::kIpv4DontFragment);
  writer.Write<uint32_t>(64 << 24 | IPPROTO_UDP << 16);
  writer.Write<uint64_t>(uint64_t{local_address_} << 32 | peer.address);
  writer.Write<uint32_t>(uint32_t{src_port} << 16 | peer.port);
  writer.Write<uint32_t>((size - kUdpOffset) << 16);
  writer.WriteBytes(payload);
  packet::Store<uint16_t>(frame + ETH_HLEN + 10, packet::ComputeChecksum({frame + ETH_HLEN, packet::kIpv4HeaderSize}));
  *xsk_ring_prod__tx_desc(&tx_ring_, index) = {offset, static_cast<uint32_t>(size)};
  xsk_ring_prod__submit(&tx_ring_, 1);
  return true;
}

// In copy mode the kernel sends 32 frames for each call, and reports the rest with EAGAIN.
void XdpTunnel::Flush() {
  flush_time_ = BootClock::now();
  if (free_tx_offsets_.size() == kTxFrameCount) return;
  for (uint32_t call_count = 0; call_count < kTxFrameCount / 32; ++call_count) {
    if (send(GetDescriptor(), nullptr, 0, MSG_DONTWAIT) == 0 || (errno != EAGAIN && errno != EBUSY)) break;
  }
  uint32_t index = 0;
  const uint32_t count = xsk_ring_cons__peek(&completion_ring_, kTxFrameCount, &index);
  for (const uint32_t end = index + count; index != end; ++index) {
    free_tx_offsets_.push_back(*xsk_ring_cons__comp_addr(&completion_ring_, index));
  }
  xsk_ring_cons__release(&completion_ring_, count);
}

}  // namespace epochwall::vswitch
