#include "switch/io/nat_probe.h"

#include <linux/net_tstamp.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <sys/socket.h>

#include <array>

#include "common/crypto.h"
#include "common/files.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::vswitch {
namespace {

uint32_t GenerateLoopbackAddress() {
  return (IN_LOOPBACKNET << IN_CLASSA_NSHIFT) + 1 + GenerateRandomNumber() % (IN_CLASSA_HOST - 1);
}

// On the VM link's own address, the socket would join that SO_REUSEPORT group and could take its frames.
bool BindProbe(const FileDescriptor& socket, uint16_t port) {
  const sockaddr_in local = Endpoint{GenerateLoopbackAddress(), port}.ToSocketAddress();
  return bind(socket.get(), reinterpret_cast<const sockaddr*>(&local), sizeof local) == 0;
}

bool SendEmptyDatagram(const FileDescriptor& socket, uint32_t source_address, Endpoint destination) {
  sockaddr_in remote = destination.ToSocketAddress();
  struct {
    alignas(cmsghdr) std::array<char, sizeof(cmsghdr)> header;
    in_pktinfo info;
  } control{.info = {.ipi_spec_dst = {htonl(source_address)}}};
  const msghdr message{
      .msg_name = &remote, .msg_namelen = sizeof remote, .msg_control = &control, .msg_controllen = sizeof control};
  *CMSG_FIRSTHDR(&message) = {
      .cmsg_len = CMSG_LEN(sizeof(in_pktinfo)), .cmsg_level = IPPROTO_IP, .cmsg_type = IP_PKTINFO};
  return sendmsg(socket.get(), &message, 0) == 0;
}

}  // namespace

std::optional<UdpFlow> FindNatTranslation(UdpFlow flow) {
  static constexpr std::array<uint8_t, 8> kRecordRoute{IPOPT_RR, 8, IPOPT_MINOFF};
  static constexpr int kTimestampFlags = SOF_TIMESTAMPING_TX_SCHED;
  const FileDescriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // BindProbe fails for a VM link on the wildcard address, which has its port on every address.
  if (!probe.is_open() || !BindProbe(probe, flow.source.port) ||
      setsockopt(probe.get(), IPPROTO_IP, IP_OPTIONS, kRecordRoute.data(), kRecordRoute.size()) != 0 ||
      setsockopt(probe.get(), SOL_SOCKET, SO_TIMESTAMPING, &kTimestampFlags, sizeof kTimestampFlags) != 0 ||
      !SendEmptyDatagram(probe, flow.source.address != 0 ? flow.source.address : GenerateLoopbackAddress(),
                         flow.destination))
    return std::nullopt;
  std::array<uint8_t, ETHER_HDR_LEN + packet::kIpv4HeaderSize + kRecordRoute.size() + packet::kUdpHeaderSize> frame{};
  if (recv(probe.get(), frame.data(), frame.size(), MSG_ERRQUEUE) != std::ssize(frame)) return std::nullopt;
  const std::optional<packet::IpPacket> ip = packet::ParseIpPacket(std::span(frame).subspan(ETHER_HDR_LEN));
  if (!ip) return std::nullopt;
  return UdpFlow{{static_cast<uint32_t>(ip->tuple.source.low), ip->tuple.ports.src_port},
                 {static_cast<uint32_t>(ip->tuple.destination.low), ip->tuple.ports.dst_port}};
}

}  // namespace epochwall::vswitch
