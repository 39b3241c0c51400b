#include "switch/io/nat_probe.h"

#include <linux/net_tstamp.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <sys/socket.h>

#include <array>

#include "common/files.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::vswitch {

std::optional<Endpoint> FindNatDestination(uint32_t source_address, Endpoint destination) {
  static constexpr std::array<uint8_t, 8> kRecordRoute{IPOPT_RR, 8, IPOPT_MINOFF};
  static constexpr int kTimestampFlags = SOF_TIMESTAMPING_TX_SCHED;
  // A new socket, because connection tracking keeps the first translation of each source port.
  const FileDescriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_in local = Endpoint{source_address, 0}.ToSocketAddress();
  const sockaddr_in remote = destination.ToSocketAddress();
  if (!probe.is_open() || bind(probe.get(), reinterpret_cast<const sockaddr*>(&local), sizeof local) != 0 ||
      setsockopt(probe.get(), IPPROTO_IP, IP_OPTIONS, kRecordRoute.data(), kRecordRoute.size()) != 0 ||
      setsockopt(probe.get(), SOL_SOCKET, SO_TIMESTAMPING, &kTimestampFlags, sizeof kTimestampFlags) != 0 ||
      sendto(probe.get(), nullptr, 0, 0, reinterpret_cast<const sockaddr*>(&remote), sizeof remote) != 0)
    return std::nullopt;
  std::array<uint8_t, ETHER_HDR_LEN + packet::kIpv4HeaderSize + kRecordRoute.size() + packet::kUdpHeaderSize> frame{};
  if (recv(probe.get(), frame.data(), frame.size(), MSG_ERRQUEUE) != std::ssize(frame)) return std::nullopt;
  const std::optional<packet::IpPacket> ip = packet::ParseIpPacket(std::span(frame).subspan(ETHER_HDR_LEN));
  if (!ip) return std::nullopt;
  const Endpoint translated{static_cast<uint32_t>(ip->tuple.destination.low), ip->tuple.ports.dst_port};
  return translated != destination ? std::optional(translated) : std::nullopt;
}

}  // namespace epochwall::vswitch
