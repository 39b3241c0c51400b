#include "bench/host/bundle_state.h"

#include <fmt/format.h>

#include <stdexcept>

namespace epochwall::host {
namespace {

constexpr uint32_t kMaxPacketBytes = 1500;

BundleEnd MakeEnd(const proto::HostPlan::Vm& vm) {
  const std::optional<IpAddress> address = IpAddress::Decode(vm.address());
  if (!address) throw std::invalid_argument(fmt::format("a VM's address has {} bytes", vm.address().size()));
  return {.address = *address, .port_number = vm.port_number(), .is_local = vm.is_local()};
}

}  // namespace

BundleState::BundleState(const proto::HostPlan::Bundle& bundle)
    : id(bundle.id()),
      tenant(bundle.tenant()),
      pattern(&bundle.pattern()),
      ends{MakeEnd(bundle.client()), MakeEnd(bundle.server())} {
  if (pattern->active_count() == 0 || pattern->active_count() > pattern->connection_count() ||
      pattern->connection_count() > UINT16_MAX || pattern->burst_packets() == 0 ||
      pattern->packet_bytes() > kMaxPacketBytes) {
    throw std::invalid_argument(fmt::format("bundle {} has the invalid pattern {}", id, pattern->ShortDebugString()));
  }
  if (pattern->has_continued_bundle()) {
    const double seconds = ToSeconds(workload::ToDuration(pattern->active_window().begin_us()));
    ends[0].scheduled_count = std::llround(pattern->client_rate() * seconds);
    ends[1].scheduled_count = std::llround(pattern->server_rate() * seconds);
  } else if (IsLongLived() && ends[0].is_local) {
    is_established.resize(pattern->connection_count());
  }
}

VmPacket BundleState::MakePacket(bool is_from_server, uint16_t connection, PacketKind kind) const {
  const std::array<uint16_t, 2> ports = {static_cast<uint16_t>(pattern->first_client_port() + connection),
                                         static_cast<uint16_t>(pattern->server_port())};
  VmPacket packet{.source = ends[is_from_server].address,
                  .destination = ends[!is_from_server].address,
                  .protocol = static_cast<uint8_t>(pattern->protocol()),
                  .source_port = ports[is_from_server],
                  .destination_port = ports[!is_from_server],
                  .label = PacketLabel{.tenant = tenant,
                                       .stream = workload::GetStreamId(id, is_from_server),
                                       .connection = connection,
                                       .kind = kind}};
  if (kind == PacketKind::kData || kind == PacketKind::kResponse) {
    const size_t min_size = GetPacketSize(packet);
    packet.payload_size += std::max<size_t>(pattern->packet_bytes(), min_size) - min_size;
  }
  return packet;
}

bool BundleState::MatchesLabel(const VmPacket& packet) const {
  const PacketLabel& label = *packet.label;
  const VmPacket expected = MakePacket(label.stream % 2, label.connection, label.kind);
  return label.connection < pattern->connection_count() && packet.source == expected.source &&
         packet.destination == expected.destination && packet.protocol == expected.protocol &&
         packet.source_port == expected.source_port && packet.destination_port == expected.destination_port;
}

std::string BundleState::Describe(bool is_from_server) const {
  return fmt::format("bundle {} ({}, tenant {}, protocol {}, {} {} {} port {}{})", id,
                     proto::TrafficPattern::Kind_Name(pattern->kind()), tenant, pattern->protocol(),
                     ends[0].address.ToString(), is_from_server ? "<-" : "->", ends[1].address.ToString(),
                     pattern->server_port(), ends[0].is_local && ends[1].is_local ? ", same host" : "");
}

}  // namespace epochwall::host
