#include "bench/host/tunnel_capture.h"

#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <boost/endian/conversion.hpp>
#include <cstring>
#include <set>

#include "bench/host/socket_options.h"
#include "bench/host/vm_packet.h"
#include "common/clock.h"

namespace epochwall::host {
namespace {

using Filter = std::vector<sock_filter>;

constexpr Duration kReadInterval = 10ms;
constexpr size_t kBatchCount = 32;
constexpr size_t kDatagramBufferSize = 65536;
// The kernel doubles it, which holds 30 s of a loaded machine's datagrams. The thread falls behind exactly when the
// machine is starved, which is also when it loses packets.
constexpr int kReceiveBufferSize = 1000 << 20;

// Appends instructions that load a field and reject the packet unless it is within the range of `values`.
void RequireRange(Filter& filter, uint16_t load_mode, int offset, const std::set<uint32_t>& values) {
  filter.insert(filter.end(), {BPF_STMT(static_cast<uint16_t>(BPF_LD | load_mode), static_cast<uint32_t>(offset)),
                               BPF_JUMP(BPF_JMP | BPF_JGE, *values.begin(), 0, 1),
                               BPF_JUMP(BPF_JMP | BPF_JGT, *values.rbegin(), 0, 1), BPF_STMT(BPF_RET, 0)});
}

// Accepts UDP datagrams to a tunnel's port, between a local tunnel's address and another address.
Filter BuildFilter(const proto::HostPlan& plan, bool is_arrival) {
  std::set<uint32_t> local_addresses, ports;
  for (const proto::HostPlan::Tunnel& tunnel : plan.captured_tunnels()) {
    const Endpoint endpoint = Endpoint::ParseField("captured_tunnels.address", tunnel.address());
    ports.insert(endpoint.port);
    if (tunnel.is_local()) local_addresses.insert(endpoint.address);
  }
  if (local_addresses.empty()) throw std::invalid_argument("captured_tunnels has no entry with is_local");
  Filter filter;
  if (!is_arrival) {
    RequireRange(filter, BPF_ABS, SKF_AD_OFF + SKF_AD_PKTTYPE, {PACKET_OUTGOING});
    RequireRange(filter, BPF_ABS, SKF_AD_OFF + SKF_AD_PROTOCOL, {ETH_P_IP});
    RequireRange(filter, BPF_B | BPF_ABS, offsetof(iphdr, protocol), {IPPROTO_UDP});
  }
  filter.push_back(BPF_STMT(BPF_LDX | BPF_B | BPF_MSH, 0));
  RequireRange(filter, BPF_H | BPF_IND, offsetof(udphdr, dest), ports);
  const uint32_t local_offset = is_arrival ? offsetof(iphdr, daddr) : offsetof(iphdr, saddr);
  const uint32_t remote_offset = is_arrival ? offsetof(iphdr, saddr) : offsetof(iphdr, daddr);
  RequireRange(filter, BPF_ABS, local_offset, local_addresses);
  filter.insert(filter.end(), {BPF_STMT(BPF_MISC | BPF_TAX, 0), BPF_STMT(BPF_LD | BPF_ABS, remote_offset),
                               BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_X, 0, 0, 1), BPF_STMT(BPF_RET, 0),
                               BPF_STMT(BPF_RET, kDatagramBufferSize)});
  return filter;
}

FileDescriptor OpenSocket(const proto::HostPlan& plan, bool is_arrival) {
  Filter filter = BuildFilter(plan, is_arrival);
  // The packet socket has no protocol, and so receives nothing, until it has its filter.
  FileDescriptor descriptor(is_arrival ? socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_UDP)
                                       : socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) ThrowSystemError("open a capture socket, which needs CAP_NET_RAW");
  const sock_fprog program{static_cast<uint16_t>(filter.size()), filter.data()};
  if (setsockopt(descriptor.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) != 0)
    ThrowSystemError("attach a capture socket's filter");
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL)};
  if (!is_arrival && bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0)
    ThrowSystemError("bind a capture socket");
  if (!SetSocketOption(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1)) ThrowSystemError("enable SO_TIMESTAMPNS");
  EnlargeReceiveBuffer(descriptor, kReceiveBufferSize);
  return descriptor;
}

}  // namespace

TunnelCapture::TunnelCapture(const proto::HostPlan& plan)
    : run_id_(plan.run_id()),
      decryptor_(plan.cluster_id(), {plan.tunnel_secrets().begin(), plan.tunnel_secrets().end()}) {
  for (uint32_t host = 0; const proto::HostPlan::Tunnel& tunnel : plan.captured_tunnels())
    hosts_by_tunnel_[Endpoint::ParseField("captured_tunnels.address", tunnel.address())] = host++;
  try {
    departure_socket_ = OpenSocket(plan, /*is_arrival=*/false);
    arrival_socket_ = OpenSocket(plan, /*is_arrival=*/true);
    thread_ = std::jthread([this](const std::stop_token& stop_token) { CapturePackets(stop_token); });
  } catch (const std::system_error& error) {
    error_ = error.what();
  }
}

proto::TunnelCapture TunnelCapture::Finish() {
  thread_ = {};
  proto::TunnelCapture capture = balance_.Encode();
  // A missed departure only leaves a loss unproved, but a missed arrival would prove a false one.
  const uint64_t drop_count = ReadArrivalDropCount() - initial_drop_count_;
  capture.set_error(drop_count > 0 ? fmt::format("the capture missed {} arriving datagrams", drop_count) : error_);
  return capture;
}

uint64_t TunnelCapture::ReadArrivalDropCount() const {
  return arrival_socket_.is_open() ? ReadDropCount(arrival_socket_) : 0;
}

void TunnelCapture::CapturePackets(const std::stop_token& stop_token) {
  std::vector<uint8_t> buffer(kBatchCount * kDatagramBufferSize);
  for (bool is_stopping = false; !is_stopping;) {
    std::this_thread::sleep_for(kReadInterval);
    is_stopping = stop_token.stop_requested();
    // Arrivals first, because one that is missed voids the whole capture.
    do {
      while (ReadBatch(/*is_arrival=*/true, buffer)) continue;
    } while (ReadBatch(/*is_arrival=*/false, buffer));
  }
}

bool TunnelCapture::ReadBatch(bool is_arrival, std::span<uint8_t> buffer) {
  std::array<mmsghdr, kBatchCount> messages;
  std::array<iovec, kBatchCount> vectors;
  std::array<ControlBuffer, kBatchCount> controls;
  for (size_t index = 0; index < kBatchCount; ++index) {
    vectors[index] = {&buffer[index * kDatagramBufferSize], kDatagramBufferSize};
    messages[index].msg_hdr = {.msg_iov = &vectors[index],
                               .msg_iovlen = 1,
                               .msg_control = &controls[index],
                               .msg_controllen = sizeof(ControlBuffer)};
  }
  const FileDescriptor& socket = is_arrival ? arrival_socket_ : departure_socket_;
  const int count = recvmmsg(socket.get(), messages.data(), messages.size(), MSG_DONTWAIT, nullptr);
  clocks_[is_arrival].StartBatch();
  for (int index = 0; index < count; ++index) {
    // Without a timestamp, the packet cannot be proved late.
    workload::RunTime time = is_arrival ? -workload::kEndOfTime : workload::kEndOfTime;
    if (const std::optional<Instant> stamp = clocks_[is_arrival].FindTimestamp(messages[index].msg_hdr))
      time = workload::ToRunTime(*stamp - origin_.load());
    AddDatagram(is_arrival, time, buffer.subspan(index * kDatagramBufferSize, messages[index].msg_len));
  }
  return count == kBatchCount;
}

// With GSO or GRO, `bytes` holds many packets. Searching for their labels finds the same ones at both ends, however
// they are batched and whatever a switch has written around them.
void TunnelCapture::AddDatagram(bool is_arrival, workload::RunTime time, std::span<uint8_t> bytes) {
  const size_t udp_offset = bytes.size() < sizeof(iphdr) ? sizeof(iphdr) : (bytes[0] & 0xf) * sizeof(uint32_t);
  if (bytes.size() < udp_offset + sizeof(udphdr)) return;
  const Endpoint destination{boost::endian::load_big_u32(&bytes[offsetof(iphdr, daddr)]),
                             boost::endian::load_big_u16(&bytes[udp_offset + offsetof(udphdr, dest)])};
  const auto host = hosts_by_tunnel_.find(destination);
  if (host == hosts_by_tunnel_.end()) return;
  const uint32_t source_address = boost::endian::load_big_u32(&bytes[offsetof(iphdr, saddr)]);
  bytes = bytes.subspan(udp_offset + sizeof(udphdr));
  decryptor_.DecryptPackets(source_address, destination, bytes);
  while (const void* match = memmem(bytes.data(), bytes.size(), &run_id_, sizeof(run_id_))) {
    bytes = bytes.subspan(static_cast<const uint8_t*>(match) - bytes.data());
    PacketLabel label;
    if (bytes.size() < sizeof(label)) return;
    std::memcpy(&label, bytes.data(), sizeof(label));
    bytes = bytes.subspan(sizeof(label));
    if (label.sequence == kUnsequenced) continue;
    is_arrival ? balance_.AddArrival(label.stream, host->second, label.sequence)
               : balance_.AddDeparture(label.stream, host->second, label.sequence);
    balance_.RecordTime(is_arrival, label.stream, host->second, label.sequence, label.send_time, time);
  }
}

}  // namespace epochwall::host
