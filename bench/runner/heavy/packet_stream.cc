#include "bench/runner/heavy/packet_stream.h"

#include <fmt/format.h>
#include <poll.h>

#include <thread>

#include "bench/runner/interrupt.h"
#include "common/command_error.h"

namespace epochwall::bench {
namespace {

using host::kTcpAck;
using host::kTcpSyn;

constexpr uint16_t kFirstSourcePort = 1024;
constexpr uint16_t kSourcePortCount = 64'000;  // Coprime to kStreamPortCount, so that no tuple repeats.
constexpr uint16_t kUdpPayloadSize = 64;
constexpr uint64_t kMaxPacketsPerTurn = 256;
constexpr Duration kRetransmissionInterval = 200ms;
constexpr Duration kHandshakeTimeout = 60s;
constexpr Duration kCapacityMeasurementTime = 4s;
// Milliseconds of work, so that no switch on the path runs out of packets, and far less than a receive buffer.
constexpr uint64_t kInFlightCountPerBatch = 512;
constexpr uint64_t kMinInFlightCount = 4096;
constexpr uint64_t kLatencySampleInterval = 127;  // Coprime to the batch sizes.

Endpoint GetLocalEndpoint(int descriptor) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) != 0) ThrowSystemError("getsockname");
  return Endpoint::FromSocketAddress(address);
}

host::VmLinkSocket OpenVmSocket(const cluster::Node& host) {
  if (host.pid_file().empty()) {
    throw CommandError(ExitCode::kUsage,
                       fmt::format("a heavy load sends packets on {}, which runs on another machine", host.name()));
  }
  return {{Endpoint::ParseField("udp_address", host.udp_address()).address, 0},
          Endpoint::ParseField("vm_link", host.vm_link())};
}

}  // namespace

PacketStream::Vm::Vm(TenantBuilder& tenant, const TenantBuilder::Ids& groups, const cluster::NodeList& hosts,
                     uint32_t host)
    : socket(OpenVmSocket(*hosts[host])),
      port(tenant.CreateBoundPort(host, groups, GetLocalEndpoint(socket.descriptor()))) {}

PacketStream::PacketStream(TenantBuilder& tenant, const TenantBuilder::Ids& groups, const cluster::NodeList& hosts,
                           const Options& options)
    : options_(options),
      sender_(tenant, groups, hosts, options.sender_host),
      receiver_(tenant, groups, hosts, options.receiver_host) {
  // The other kinds also open one connection, which shows that both switches have loaded the tenant.
  for (uint32_t connection = 0; connection < options.connection_count; ++connection) OpenConnection(connection);
}

host::VmPacket PacketStream::MakePacket(uint64_t connection, uint8_t tcp_flags) const {
  constexpr uint32_t kSequenceAfterSyn = 1 + sizeof(host::PacketLabel);
  return {.source = sender_.port.address,
          .destination = receiver_.port.address,
          .protocol = IPPROTO_TCP,
          .source_port = static_cast<uint16_t>(kFirstSourcePort + connection % kSourcePortCount),
          .destination_port = static_cast<uint16_t>(kFirstStreamPort + connection % kStreamPortCount),
          .tcp_flags = tcp_flags,
          .tcp_sequence = tcp_flags & kTcpSyn ? 0 : kSequenceAfterSyn,
          .tcp_acknowledgement = tcp_flags & kTcpAck ? kSequenceAfterSyn : 0,
          .label = host::PacketLabel{.kind = host::PacketKind::kFlood}};
}

host::VmPacket PacketStream::MakeLoadPacket(uint64_t index) const {
  if (options_.kind == Kind::kSyns) return MakePacket(options_.connection_count + index, kTcpSyn);
  if (options_.kind == Kind::kEstablished) return MakePacket(index % options_.connection_count, kTcpAck);
  host::VmPacket packet = MakePacket(0, 0);
  packet.protocol = IPPROTO_UDP;
  packet.payload_size = kUdpPayloadSize;
  return packet;
}

void PacketStream::DeliverPacket(Vm& source, Vm& destination, const host::VmPacket& packet) {
  const Instant deadline = BootClock::now() + kHandshakeTimeout;
  for (bool is_delivered = false; !is_delivered;) {
    CheckInterrupt();
    if (BootClock::now() > deadline) {
      throw CommandError(ExitCode::kFailure,
                         fmt::format("a heavy tenant's connection did not open in {} s", ToSeconds(kHandshakeTimeout)));
    }
    source.socket.Queue(source.port.number, packet);
    source.socket.Flush();
    pollfd request{.fd = destination.socket.descriptor(), .events = POLLIN};
    while (!is_delivered && poll(&request, 1, kRetransmissionInterval / 1ms) > 0) {
      destination.socket.Receive([&](std::span<const uint8_t> frame, Instant) {
        const auto received = host::ParsePacket(frame.subspan(std::min(frame.size(), sizeof(source.port.number))));
        is_delivered |=
            received && received->source_port == packet.source_port && received->tcp_flags == packet.tcp_flags;
      });
    }
  }
}

void PacketStream::OpenConnection(uint32_t connection) {
  DeliverPacket(sender_, receiver_, MakePacket(connection, kTcpSyn));
  host::VmPacket reply = MakePacket(connection, kTcpSyn | kTcpAck);
  std::swap(reply.source, reply.destination);
  std::swap(reply.source_port, reply.destination_port);
  DeliverPacket(receiver_, sender_, reply);
  DeliverPacket(sender_, receiver_, MakePacket(connection, kTcpAck));
}

PacketStreamOutcome PacketStream::SendUntil(Instant end, const std::stop_token& stop_token) {
  if (options_.overload_factor == 0) return SendPackets(end, stop_token, options_.packets_per_second, UINT64_MAX);
  // A closed loop saturates the switches without a drop, so no work is wasted.
  const PacketStreamOutcome saturation =
      SendPackets(BootClock::now() + kCapacityMeasurementTime, stop_token, options_.packets_per_second,
                  std::max(kMinInFlightCount, kInFlightCountPerBatch * options_.batch_size));
  const double capacity = static_cast<double>(saturation.delivered_count) / saturation.seconds;
  PacketStreamOutcome outcome =
      SendPackets(end, stop_token, std::max(options_.overload_factor * capacity, 1.0), UINT64_MAX);
  outcome.capacity = capacity;
  return outcome;
}

PacketStreamOutcome PacketStream::SendPackets(Instant end, const std::stop_token& stop_token, double packets_per_second,
                                              uint64_t max_in_flight_count) {
  const Instant begin = BootClock::now();
  PacketStreamOutcome outcome{.seconds = ToSeconds(end - begin)};
  Instant last_delivery_time = begin;
  // In microseconds modulo 2^32.
  const auto encode_time = [](Instant time) { return static_cast<uint32_t>(time.time_since_epoch() / 1us); };
  const auto count_delivery = [&](std::span<const uint8_t> frame, Instant time) {
    if (time < begin) return;  // A retransmission of the handshake.
    outcome.longest_gap = std::max(outcome.longest_gap, time - std::exchange(last_delivery_time, time));
    if (++outcome.delivered_count % kLatencySampleInterval != 0) return;
    const auto packet = host::ParsePacket(frame.subspan(std::min(frame.size(), sizeof(sender_.port.number))));
    if (packet && packet->label)
      outcome.latencies.push_back(static_cast<int32_t>(encode_time(time) - packet->label->send_time));
  };
  for (Instant now = begin; now < end && !stop_token.stop_requested(); now = BootClock::now()) {
    const auto due_count = static_cast<uint64_t>(ToSeconds(now - begin) * packets_per_second);
    const bool is_window_full =
        outcome.sent_count - std::min(outcome.sent_count, outcome.delivered_count) >= max_in_flight_count;
    const uint64_t count = is_window_full ? 0 : std::min(due_count - outcome.sent_count, kMaxPacketsPerTurn);
    const auto make_packet = [&](uint64_t index) {
      host::VmPacket packet = MakeLoadPacket(index);
      packet.label->send_time = static_cast<int32_t>(encode_time(now));
      return packet;
    };
    for (const uint64_t end_count = outcome.sent_count + count; outcome.sent_count < end_count;) {
      const uint64_t batch_size = std::min<uint64_t>(options_.batch_size, end_count - outcome.sent_count);
      // Serializing each packet would make this thread barely twice as fast as the worker that it must overload.
      if (options_.kind == Kind::kUdp) {
        sender_.socket.SendCopies(sender_.port.number, make_packet(0), batch_size);
      } else {
        for (uint64_t index = 0; index < batch_size; ++index)
          sender_.socket.Queue(sender_.port.number, make_packet(outcome.sent_count + index));
        sender_.socket.Flush();
      }
      outcome.sent_count += batch_size;
    }
    while (receiver_.socket.Receive(count_delivery)) {
    }
    if (count < kMaxPacketsPerTurn)
      std::this_thread::sleep_for(std::max<Duration>(1ms, FromSeconds(1 / packets_per_second)));
  }
  outcome.longest_gap = std::max(outcome.longest_gap, end - last_delivery_time);
  return outcome;
}

}  // namespace epochwall::bench
