#include "bench/host/guest_stack.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "bench/workload/latency_bins.h"
#include "bench/workload/random.h"

namespace epochwall::host {
namespace {

using workload::MixBits;

constexpr size_t kPortNumberSize = 8;
constexpr uint32_t kStraySequenceOffset = 1U << 30;
constexpr uint64_t kSpoofedAddressBit = 1U << 15;
// Bounds the log's growth if a corrupted sequence number passes the checksum.
constexpr size_t kMaxSequenceGap = 1U << 26;
// A faster SYN is judged by its delivery alone. Leases end 200 ms before the deadline, which allows for that.
constexpr RunTime kMinLoggedSynDelay = 50'000;

uint32_t GetClientIsn(const BundleState& bundle, uint64_t open_index) {
  const uint64_t opener_id = bundle.pattern->has_continued_bundle() ? bundle.pattern->continued_bundle() : bundle.id;
  return MixBits(opener_id << 32 ^ open_index);
}

uint32_t GetServerIsn(uint32_t client_isn) { return MixBits(client_isn); }

// The sequence number that acknowledges `packet`. A SYN's payload is not acknowledged, as without TCP Fast Open.
uint32_t GetNextSequence(const VmPacket& packet) {
  if (packet.tcp_flags & kTcpSyn) return packet.tcp_sequence + 1;
  return packet.tcp_sequence + packet.payload_size + ((packet.tcp_flags & kTcpFin) != 0);
}

// Returns a segment of an established long-lived connection, on which the sender has sent `round` segments before.
VmPacket MakeSegment(const BundleState& bundle, bool is_from_server, uint16_t connection, PacketKind kind,
                     uint64_t round) {
  const uint32_t client_isn = GetClientIsn(bundle, connection);
  const std::array<uint32_t, 2> isns = {client_isn, GetServerIsn(client_isn)};
  const uint32_t handshake_size = 1 + sizeof(PacketLabel);
  const uint32_t segment_size = bundle.MakePacket(is_from_server, connection, PacketKind::kData).payload_size;
  VmPacket packet = bundle.MakePacket(is_from_server, connection, kind);
  packet.tcp_flags = kTcpAck;
  packet.tcp_sequence = isns[is_from_server] + handshake_size + round * segment_size;
  packet.tcp_acknowledgement = isns[!is_from_server] + handshake_size;
  return packet;
}

// Whether packet `index` is one of a `share` of evenly spaced packets. `seed` sets their phase.
bool IsSampled(double share, uint64_t index, uint64_t seed) {
  if (share == 0) return false;
  const auto position = static_cast<double>(index + MixBits(seed) % 1'000'000);
  return std::floor((position + 1) * share) != std::floor(position * share);
}

uint32_t ClampLogTime(RunTime time) { return std::clamp<RunTime>(time, 0, workload::kMaxRunTime); }

}  // namespace

GuestStack::GuestStack(const proto::HostPlan& plan, PacketSink& sink)
    : plan_(plan), sink_(sink), bundles_(plan.bundles().begin(), plan.bundles().end()) {
  for (BundleState& bundle : bundles_) bundles_by_id_[bundle.id] = &bundle;
}

const BundleState* GuestStack::FindBundle(uint32_t id) const {
  const auto entry = bundles_by_id_.find(id);
  return entry == bundles_by_id_.end() ? nullptr : entry->second;
}

void GuestStack::Receive(std::span<const uint8_t> datagram, RunTime time) {
  ++received_count_;
  const std::optional<VmPacket> packet =
      datagram.size() > kPortNumberSize ? ParsePacket(datagram.subspan(kPortNumberSize)) : std::nullopt;
  if (!packet || !packet->label) {
    const bool is_reset = packet && (packet->tcp_flags & kTcpRst);
    violations_.Add(is_reset ? proto::RESET_RECEIVED : proto::CORRUPT_PACKET, [&] {
      return fmt::format("at {} us: {:02x}", time,
                         fmt::join(datagram.first(std::min<size_t>(datagram.size(), 72)), ""));
    });
    return;
  }
  if (packet->label->run_id != plan_.run_id()) return;  // Still in flight from an earlier run on this cluster.
  BundleState* bundle = CheckDelivery(boost::endian::load_big_u64(datagram.data()), *packet);
  if (bundle && LogReceipt(*bundle, *packet, time)) HandlePacket(*bundle, *packet, time);
}

BundleState* GuestStack::CheckDelivery(uint64_t port_number, const VmPacket& packet) {
  const PacketLabel& label = *packet.label;
  const auto entry = bundles_by_id_.find(label.stream / 2);
  BundleState* bundle = entry == bundles_by_id_.end() ? nullptr : entry->second;
  const BundleEnd* receiver = bundle ? &bundle->ends[label.stream % 2 == 0] : nullptr;
  proto::ViolationKind kind = proto::CORRUPT_PACKET;
  if (!receiver || !receiver->is_local || receiver->port_number != port_number) {
    const auto migrating = plan_.migrating_port_number_by_stream().find(label.stream);
    if (migrating != plan_.migrating_port_number_by_stream().end() && migrating->second == port_number &&
        label.kind != PacketKind::kSpoofed) {
      return nullptr;
    }
    const auto owner = plan_.tenant_by_port_number().find(port_number);
    const bool is_other_tenant = owner != plan_.tenant_by_port_number().end() && owner->second != label.tenant;
    kind = is_other_tenant ? proto::CROSS_TENANT_DELIVERY : proto::WRONG_PORT_DELIVERY;
  } else if (label.kind == PacketKind::kSpoofed) {
    kind = proto::SPOOFED_PACKET_DELIVERED;
  } else if ((packet.tcp_flags & kTcpRst) && label.kind != PacketKind::kStray) {
    kind = proto::RESET_RECEIVED;
  } else if (bundle->MatchesLabel(packet) &&
             (label.sequence == kUnsequenced || label.sequence < receiver->received.size() + kMaxSequenceGap)) {
    return bundle;
  }
  violations_.Add(kind, [&] {
    return fmt::format("port number {} received {} -> {} of tenant {}, bundle {}, sent at {} us", port_number,
                       packet.source.ToString(), packet.destination.ToString(), label.tenant, label.stream / 2,
                       label.send_time);
  });
  return nullptr;
}

bool GuestStack::LogReceipt(BundleState& bundle, const VmPacket& packet, RunTime time) {
  const PacketLabel& label = *packet.label;
  if (label.sequence == kUnsequenced) return true;
  BundleEnd& receiver = bundle.ends[label.stream % 2 == 0];
  PacketLog& log = receiver.received;
  if (label.sequence >= log.size()) log.resize(label.sequence + 1);
  LoggedPacket& logged = log[label.sequence];
  const bool is_duplicate = logged.time != LoggedPacket::kMissing;
  // A duplicate replaces the time: the later delivery is the one that could break P3.
  logged = {ClampLogTime(time),
            bundle.IsTcp() && (label.kind == PacketKind::kOpen || label.kind == PacketKind::kOpenAck)};
  if (logged.is_syn && time - label.send_time >= kMinLoggedSynDelay)
    receiver.delayed_syn_send_times[label.sequence] = label.send_time;
  duplicate_count_ += is_duplicate;

  const uint32_t latency = ClampLogTime(time - label.send_time);
  const int bin = static_cast<int>(workload::GetLatencyBin(latency));
  proto::HostFindings::Interval& interval = GetInterval(time);
  interval.set_max_latency_us(std::max(interval.max_latency_us(), latency));
  if (bundle.pattern->has_probe_set()) return !is_duplicate;
  interval.set_received_count(interval.received_count() + 1);
  if (bin >= interval.latency_bins_size()) interval.mutable_latency_bins()->Resize(bin + 1, 0);
  ++(*interval.mutable_latency_bins())[bin];
  return !is_duplicate;
}

void GuestStack::HandlePacket(BundleState& bundle, const VmPacket& packet, RunTime time) {
  switch (packet.label->kind) {
    case PacketKind::kOpen:
      return SendReply(bundle, packet, PacketKind::kOpenAck, kTcpSyn | kTcpAck);
    case PacketKind::kOpenAck:
      return HandleOpenAck(bundle, packet, time);
    case PacketKind::kHandshake:
      return SendReply(bundle, packet, bundle.IsLongLived() ? PacketKind::kHandshakeAck : PacketKind::kRequest);
    case PacketKind::kHandshakeAck:
      return MarkEstablished(bundle, packet.label->connection);
    case PacketKind::kRequest:
      return SendReply(bundle, packet, PacketKind::kResponse);
    case PacketKind::kClose:
      return SendReply(bundle, packet, PacketKind::kCloseAck, kTcpFin | kTcpAck);
    case PacketKind::kCloseAck:
      return SendReply(bundle, packet, PacketKind::kLastAck);
    default:
      return;
  }
}

void GuestStack::HandleOpenAck(BundleState& bundle, const VmPacket& packet, RunTime time) {
  if (!bundle.IsTcp()) return MarkEstablished(bundle, packet.label->connection);
  const bool has_bare_handshake = bundle.IsLongLived() || bundle.pattern->server_speaks_first();
  SendReply(bundle, packet, has_bare_handshake ? PacketKind::kHandshake : PacketKind::kRequest);
  if (bundle.IsLongLived()) return;

  const uint32_t response_size = bundle.MakePacket(false, 0, PacketKind::kResponse).payload_size;
  const uint32_t client_size = sizeof(PacketLabel) + (has_bare_handshake ? response_size : 0);
  const uint32_t server_size = has_bare_handshake ? sizeof(PacketLabel) : response_size;
  pending_closes_.push({time + bundle.pattern->lifetime_us(), &bundle, packet.label->connection,
                        packet.tcp_acknowledgement + client_size, GetNextSequence(packet) + server_size});
}

void GuestStack::MarkEstablished(BundleState& bundle, uint16_t connection) {
  if (connection >= bundle.is_established.size() || bundle.is_established[connection]) return;
  bundle.is_established[connection] = true;
  ++established_count_;
}

void GuestStack::SendReply(BundleState& bundle, const VmPacket& received, PacketKind kind, uint8_t tcp_flags) {
  VmPacket reply = bundle.MakePacket(received.label->stream % 2 == 0, received.label->connection, kind);
  reply.tcp_flags = tcp_flags;
  reply.tcp_sequence = tcp_flags & kTcpSyn ? GetServerIsn(received.tcp_sequence) : received.tcp_acknowledgement;
  reply.tcp_acknowledgement = GetNextSequence(received);
  Send(bundle, reply, received.label->sequence != kUnsequenced);
}

void GuestStack::OpenLongLived(BundleState& bundle, uint16_t connection) {
  VmPacket packet = bundle.MakePacket(false, connection, PacketKind::kOpen);
  packet.tcp_flags = kTcpSyn;
  packet.tcp_sequence = GetClientIsn(bundle, connection);
  Send(bundle, packet, false);
}

void GuestStack::SendScheduled(BundleState& bundle, bool is_from_server) {
  const uint64_t index = bundle.ends[is_from_server].scheduled_count++;
  if (bundle.IsLongLived()) return SendData(bundle, is_from_server, index);
  if (bundle.pattern->kind() != proto::TrafficPattern::SHORT_LIVED) return SendFlood(bundle, index);
  VmPacket packet = bundle.MakePacket(false, index % bundle.pattern->active_count(), PacketKind::kOpen);
  packet.tcp_flags = kTcpSyn;
  packet.tcp_sequence = GetClientIsn(bundle, index);
  Send(bundle, packet, true);
}

// The active connections take turns, one burst each.
void GuestStack::SendData(BundleState& bundle, bool is_from_server, uint64_t index) {
  const proto::TrafficPattern& pattern = *bundle.pattern;
  const uint64_t burst_index = index / pattern.burst_packets();
  const uint64_t round =
      burst_index / pattern.active_count() * pattern.burst_packets() + index % pattern.burst_packets();
  VmPacket packet = MakeSegment(bundle, is_from_server, burst_index % pattern.active_count(), PacketKind::kData, round);
  Send(bundle, packet, true);

  packet.label->sequence = kUnsequenced;
  if (IsSampled(pattern.spoofed_share(), index, ~uint64_t{bundle.id})) {
    VmPacket spoofed = packet;
    spoofed.label->kind = PacketKind::kSpoofed;
    spoofed.source.low ^= index % 2 == 0 ? 1 : kSpoofedAddressBit;
    Send(bundle, spoofed, false);
  }
  if (IsSampled(pattern.stray_share(), index, bundle.id)) {
    constexpr std::array<uint8_t, 3> kStrayFlags = {kTcpRst, kTcpFin | kTcpAck, kTcpSyn};
    packet.label->kind = PacketKind::kStray;
    packet.tcp_flags = kStrayFlags[MixBits(index ^ bundle.id) % (is_from_server ? 2 : 3)];
    packet.tcp_sequence += kStraySequenceOffset;
    Send(bundle, packet, false);
  }
}

void GuestStack::SendFlood(BundleState& bundle, uint64_t index) {
  const proto::TrafficPattern::Kind kind = bundle.pattern->kind();
  VmPacket packet = bundle.MakePacket(false, index % bundle.pattern->active_count(), PacketKind::kFlood);
  packet.tcp_flags = kind == proto::TrafficPattern::FLOOD_FLOWS ? kTcpSyn : kTcpAck;
  packet.tcp_sequence = GetClientIsn(bundle, index);
  if (kind == proto::TrafficPattern::FLOOD_FRAGMENTS) {
    // Even IDs get only a first fragment and odd IDs only a later one, so no datagram is ever complete.
    packet.fragment_id = index;
    packet.fragment_field = kMoreFragments | (index % 2 == 0 ? 0 : 4);
  }
  Send(bundle, packet, false);
}

void GuestStack::SendServerRequest(BundleState& bundle, uint16_t connection) {
  const bool is_active = connection < bundle.pattern->active_count();
  const uint64_t round = is_active ? bundle.ends[1].scheduled_count / bundle.pattern->active_count() : 0;
  VmPacket packet = MakeSegment(bundle, true, connection, PacketKind::kRequest, round);
  Send(bundle, packet, true);
}

void GuestStack::CloseExpiredConnections(RunTime now) {
  for (; !pending_closes_.empty() && pending_closes_.top().time <= now; pending_closes_.pop()) {
    const PendingClose& close = pending_closes_.top();
    VmPacket packet = close.bundle->MakePacket(false, close.connection, PacketKind::kClose);
    packet.tcp_flags = kTcpFin | kTcpAck;
    packet.tcp_sequence = close.tcp_sequence;
    packet.tcp_acknowledgement = close.tcp_acknowledgement;
    Send(*close.bundle, packet, true);
  }
}

void GuestStack::Send(BundleState& bundle, VmPacket& packet, bool is_sequenced) {
  BundleEnd& sender = bundle.ends[packet.label->stream % 2];
  const uint32_t time = ClampLogTime(sink_.GetSendTime());
  packet.label->run_id = plan_.run_id();
  packet.label->send_time = static_cast<int32_t>(time);
  if (is_sequenced) {
    packet.label->sequence = sender.sent.size();
    sender.sent.push_back({time});
    proto::HostFindings::Interval& interval = GetInterval(time);
    if (bundle.pattern->has_probe_set()) {
      interval.set_probe_count(interval.probe_count() + 1);
    } else {
      interval.set_sent_count(interval.sent_count() + 1);
    }
  }
  ++sent_count_;
  sink_.Send(sender.port_number, packet);
}

proto::HostFindings::Interval& GuestStack::GetInterval(RunTime time) {
  const size_t index = ClampLogTime(time) / plan_.series_interval_us();
  if (index >= series_.size()) series_.resize(index + 1);
  return series_[index];
}

}  // namespace epochwall::host
