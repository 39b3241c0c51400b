#include "traffic.h"

#include "switch/packet/builder.h"

namespace epochwall::simulator {
namespace {

// Every payload is this marker and the packet's index in the Record.
constexpr std::string_view kMarker = "<packet>";
constexpr uint32_t kPayloadSize = kMarker.size() + sizeof(uint32_t);
// As TIME_WAIT does, this outlasts the network's duplicates.
constexpr Duration kTcpReuseDelay = 4500ms;
constexpr Duration kDatagramReuseDelay = 190s;
constexpr std::array kProtocols{Protocol::kTcp, Protocol::kTcp, Protocol::kUdp, Protocol::kUdp, Protocol::kIcmp};

void ForEachPair(const std::function<void(size_t tenant, size_t initiator, size_t responder)>& visit) {
  for (size_t index = 0; index < kTenantCount * kSlotCount * kSlotCount; ++index) {
    const size_t initiator = index % kSlotCount;
    const size_t responder = index / kSlotCount % kSlotCount;
    if (initiator != responder) visit(index / (kSlotCount * kSlotCount), initiator, responder);
  }
}

std::optional<size_t> FindPacketIndex(packet::ByteSpan bytes) {
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  const size_t offset = text.find(kMarker);
  if (offset == std::string_view::npos) return std::nullopt;
  return packet::Reader(bytes.subspan(offset + kMarker.size())).Read<uint32_t>();
}

}  // namespace

Traffic::Traffic(Fleet& fleet, const Editor& editor)
    : fleet_(fleet), world_(fleet.network.world()), editor_(editor), stream_seeds_(~world_.seed()) {
  for (SwitchNode& node : fleet.switches) node.Attach(*this);
}

void Traffic::RunRound() {
  if (record_.flows.size() < 6 || world_.random().DrawChance(0.5)) OpenRandomFlow();
  for (size_t index = 0; index < record_.flows.size(); ++index) {
    if (record_.flows[index].ended_at != RealTime::max()) continue;
    world_.ScheduleAfter(world_.random().DrawDuration(0s, 190ms), [this, index] { SendPacketFromRandomEnd(index); });
  }
}

void Traffic::OpenRandomFlow() {
  Random& random = world_.random();
  const auto is_live = [](const Flow& flow) { return flow.ended_at == RealTime::max(); };
  const bool is_full =
      std::cmp_greater_equal(std::ranges::count_if(record_.flows, is_live), world_.profile().max_live_flow_count);
  if (!record_.flows.empty() && (is_full || random.DrawChance(0.4))) {
    const size_t index = random.DrawIndex(record_.flows.size());
    Flow& old = record_.flows[index];
    if (is_live(old)) {
      if (old.protocol == Protocol::kTcp) old.ended_at = world_.now();
      return;
    }
    const Duration delay = old.protocol == Protocol::kTcp ? kTcpReuseDelay : kDatagramReuseDelay;
    if (old.successor || world_.now() < old.ended_at + delay) return;
    return OpenSuccessor(index, /*is_reversed=*/true);
  }
  OpenFlowOnNewTuple();
}

void Traffic::OpenSuccessor(size_t flow_index, bool is_reversed) {
  Flow& old = record_.flows[flow_index];
  const size_t initiator = is_reversed ? kResponder : kInitiator;
  old.successor = record_.flows.size();
  OpenFlow({.protocol = old.protocol,
            .vms = {GetPlacement(old.vms[initiator]).vm, GetPlacement(old.vms[1 - initiator]).vm},
            .l4_ports = {old.l4_ports[initiator], old.l4_ports[1 - initiator]},
            .predecessor = flow_index});
}

// An aborted connection has no TIME_WAIT, so its duplicates may arrive after the next connection has opened.
void Traffic::ScheduleTupleReuse(size_t flow_index) {
  Random& random = world_.random();
  const Duration lifetime = random.DrawDuration(300ms, 7s);
  const Duration reuse_delay = random.DrawDuration(500ms, kTcpReuseDelay);
  world_.ScheduleAfter(lifetime, [this, flow_index] { EndTcpFlow(flow_index); });
  world_.ScheduleAfter(lifetime + reuse_delay, [this, flow_index] {
    if (!record_.flows[flow_index].successor) OpenSuccessor(flow_index, world_.random().DrawChance(0.75));
  });
}

// With silence, a reset or an exchange of FINs, none of which is retransmitted.
void Traffic::EndTcpFlow(size_t flow_index) {
  constexpr Duration kStep = 20ms;
  const std::array<std::vector<uint8_t>, 3> closing_sequences{
      {{}, {packet::kTcpRst}, {packet::kTcpFin, packet::kTcpFin, 0}}};
  size_t sender = world_.random().DrawIndex(2);
  Duration delay = 0s;
  behaviors_[flow_index].silent_until = RealTime::max();
  for (const uint8_t flags : world_.random().DrawElement(closing_sequences)) {
    if (!record_.flows[flow_index].IsEstablished()) break;
    world_.ScheduleAfter(delay, [this, flow_index, sender, flags] { SendPacket(flow_index, sender, flags); });
    sender = 1 - sender;
    delay += kStep;
  }
  world_.ScheduleAfter(delay, [this, flow_index] {
    RealTime& ended_at = record_.flows[flow_index].ended_at;
    ended_at = std::min(ended_at, world_.now());
  });
}

// After an idle period, the flows that ended before it lend their tuples.
void Traffic::OpenInitialFlows() {
  for (size_t index = 0; index < world_.profile().initial_flow_count; ++index) {
    const bool is_reusable = index < record_.flows.size() && !record_.flows[index].successor &&
                             record_.flows[index].ended_at < world_.now() - kDatagramReuseDelay;
    is_reusable ? OpenSuccessor(index, world_.random().DrawChance(0.75)) : OpenFlowOnNewTuple();
  }
}

void Traffic::OpenFlowOnNewTuple() {
  Random& random = world_.random();
  const Protocol protocol = random.DrawElement(kProtocols);
  const size_t initiator = random.DrawIndex(kSlotCount);
  const size_t responder = (initiator + 1 + random.DrawIndex(kSlotCount - 1)) % kSlotCount;
  OpenNewFlow(protocol, random.DrawChance(0.6) ? 0 : 1, initiator, responder);
}

void Traffic::OpenFlowsOnHost(size_t host) {
  ForEachPair([&](size_t tenant, size_t initiator, size_t responder) {
    const bool is_same_host = editor_.GetPlacement(tenant, responder).host == host;
    if (editor_.GetPlacement(tenant, initiator).host == host && (is_same_host || world_.random().DrawChance(0.3))) {
      OpenNewFlow(world_.random().DrawElement(kProtocols), tenant, initiator, responder);
    }
  });
}

void Traffic::OpenUdpFlowsToHost(size_t host) {
  ForEachPair([&](size_t tenant, size_t initiator, size_t responder) {
    if (editor_.GetPlacement(tenant, responder).host == host) OpenNewFlow(Protocol::kUdp, tenant, initiator, responder);
  });
}

void Traffic::OpenFlowsBetweenAllVms() { ForEachPair(std::bind_front(&Traffic::OpenNewFlow, this, Protocol::kTcp)); }

// Both tenants count their flows alike, so they use the same tuples.
void Traffic::OpenNewFlow(Protocol protocol, size_t tenant, size_t initiator, size_t responder) {
  Flow flow{protocol, {editor_.GetPlacement(tenant, initiator).vm, editor_.GetPlacement(tenant, responder).vm}};
  const auto is_between_same_slots = [&](const Flow& other) {
    return other.vms[0].tenant == tenant &&
           std::minmax(other.vms[0].slot, other.vms[1].slot) == std::minmax(initiator, responder);
  };
  flow.l4_ports = {static_cast<uint16_t>(40000 + std::ranges::count_if(record_.flows, is_between_same_slots)), 80};
  OpenFlow(flow);
}

void Traffic::OpenFlow(Flow flow) {
  constexpr std::array kInitiatorShares{0.02, 0.5, 0.98};
  flow.started_at = world_.now();
  world_.Trace("flow {}: tenant {} slot {}->{}, {} {}:{}->{}:{}", record_.flows.size(), flow.vms[0].tenant,
               flow.vms[0].slot, flow.vms[1].slot, std::array{"TCP", "UDP", "ICMP"}[static_cast<int>(flow.protocol)],
               ToNumber(GetPlacement(flow.vms[0]).port), flow.l4_ports[0], ToNumber(GetPlacement(flow.vms[1]).port),
               flow.l4_ports[1]);
  record_.flows.push_back(flow);
  behaviors_.push_back({world_.random().DrawElement(kInitiatorShares),
                        world_.random().DrawChance(0.25) ? 0.1 : 1,
                        {TcpStream(stream_seeds_.DrawNumber()), TcpStream(stream_seeds_.DrawNumber())}});
  if (world_.profile().fault_mix != FaultMix::kRecovery) return;
  const double collision_probability = world_.profile().collision_probability;
  if (collision_probability > 0 && flow.protocol == Protocol::kTcp && flow.predecessor &&
      stream_seeds_.DrawChance(collision_probability))
    CollideWithPredecessor(record_.flows.size() - 1);
  if (world_.random().DrawChance(0.3)) behaviors_.back().send_probability = 0.03;
  if (flow.protocol == Protocol::kTcp && world_.random().DrawChance(flow.predecessor ? 0.4 : 0.8)) {
    ScheduleTupleReuse(record_.flows.size() - 1);
  }
}

// One VM starts near its first or last number in the previous flow, and the other 1 to 100 MiB past its last, as on
// Linux after TIME_WAIT. Or both start near, as Linux's do after a reset when their common clock has wrapped.
void Traffic::CollideWithPredecessor(size_t flow_index) {
  Flow& flow = record_.flows[flow_index];
  const size_t old_index = flow.predecessor.value();
  // Only epochs order two copies that both match, as docs/guarantees.md states.
  const Epoch epoch = fleet_.switches[GetPlacement(flow.vms[kInitiator]).host].GetAppliedEpoch();
  if (epoch <= record_.flows[old_index].opening_epoch) return;
  const size_t near_end = stream_seeds_.DrawIndex(2);
  const bool are_both_near = stream_seeds_.DrawChance(0.25);
  for (const size_t end : {kInitiator, kResponder}) {
    const bool is_near = are_both_near || end == near_end;
    const size_t old_end = record_.flows[old_index].vms[end].slot == flow.vms[end].slot ? end : 1 - end;
    const TcpStream& old = behaviors_[old_index].streams[old_end];
    const uint64_t base = is_near && stream_seeds_.DrawChance(0.5) ? 0 : old.next_offset();
    const size_t distance =
        is_near ? (64 << 10) + stream_seeds_.DrawIndex(128 << 10) : (1 << 20) + stream_seeds_.DrawIndex(99 << 20);
    behaviors_[flow_index].streams[end].SetInitialSequence(old.GetSequence(base + distance));
  }
  flow.is_collision = true;
}

void Traffic::EndFlowsWithShortTimeouts() {
  std::set<size_t> completed_handshakes;
  for (const SentPacket& sent : record_.sent) {
    if (sent.is_delivered && sent.sender == kInitiator && !sent.is_syn) completed_handshakes.insert(sent.flow);
  }
  for (size_t index = 0; index < record_.flows.size(); ++index) {
    Flow& flow = record_.flows[index];
    if (flow.protocol != Protocol::kTcp) {
      flow.ended_at = std::min(flow.ended_at, world_.now());
    } else if (!completed_handshakes.contains(index)) {
      // Its entry may expire, so its packets need not arrive. It keeps sending, since P3 and P4 still apply.
      flow.lost_at = std::min(flow.lost_at, world_.now());
    }
  }
}

void Traffic::SendFromBothEndsOfEachFlow() {
  for (size_t index = 0; index < record_.flows.size(); ++index) {
    const Flow& flow = record_.flows[index];
    if (flow.ended_at != RealTime::max() || !flow.IsEstablished()) continue;
    const size_t first_sender = world_.random().DrawIndex(2);
    SendPacket(index, first_sender);
    world_.ScheduleAfter(100ms, [this, index, first_sender] { SendPacket(index, 1 - first_sender); });
  }
}

void Traffic::SilenceHost(size_t host, Duration duration) {
  for (size_t index = 0; index < record_.flows.size(); ++index) {
    const Flow& flow = record_.flows[index];
    const size_t local_end = GetPlacement(flow.vms[kResponder]).host == host ? kResponder : kInitiator;
    if (!flow.IsEstablished() || GetPlacement(flow.vms[local_end]).host != host) continue;
    behaviors_[index].silent_until = world_.now() + duration;
    world_.ScheduleAfter(duration, [this, index, local_end] { SendPacket(index, local_end); });
  }
}

void Traffic::SendPacketFromRandomEnd(size_t flow_index) {
  const Flow& flow = record_.flows[flow_index];
  const Behavior& behavior = behaviors_[flow_index];
  if (flow.ended_at != RealTime::max() || world_.now() < behavior.silent_until) return;
  if (flow.IsEstablished() && !world_.random().DrawChance(behavior.send_probability)) return;
  const bool can_reply = flow.reached_at[kResponder] != RealTime::max();
  const double initiator_share = flow.IsEstablished() ? behavior.initiator_share : 0.5;
  SendPacket(flow_index, can_reply && !world_.random().DrawChance(initiator_share) ? kResponder : kInitiator);
}

void Traffic::SendPacket(size_t flow_index, size_t sender, uint8_t closing_flags) {
  Flow& flow = record_.flows[flow_index];
  Behavior& behavior = behaviors_[flow_index];
  if (flow.ended_at != RealTime::max() || is_stopped_) return;
  SentPacket sent{.flow = flow_index, .sender = sender, .closing_flags = closing_flags, .time = world_.now()};
  sent.tcp_offset = flow.IsEstablished() ? behavior.streams[sender].next_offset() : 0;
  sent.is_syn = flow.protocol == Protocol::kTcp && sent.sender == kInitiator && !flow.IsEstablished();
  const std::array placements{GetPlacement(flow.vms[0]), GetPlacement(flow.vms[1])};
  if (placements[sent.sender].vm != flow.vms[sent.sender]) return;  // The sender was replaced.
  for (const size_t end : {kInitiator, kResponder}) {
    sent.hosts[end] = placements[end].host;
    sent.placed_at[end] =
        std::max(placements[end].acknowledged_at, fleet_.switches[sent.hosts[end]].GetApplyTime(placements[end].epoch));
    // A switch that has not learnt where a VM runs cannot reach it.
    const Epoch applied_epoch = fleet_.switches[sent.hosts[end]].GetAppliedEpoch();
    if (placements[end].is_changing || applied_epoch < std::max(placements[0].epoch, placements[1].epoch)) {
      behavior.excused_until = world_.now() + kRecoveryTime;
    }
  }
  if (sender == kInitiator) behavior.initiator_hosts.insert(sent.hosts[kInitiator]);
  if (flow.reached_at[kResponder] == RealTime::max()) {
    const SwitchNode& node = fleet_.switches[sent.hosts[kInitiator]];
    flow.opening_wall_time = node.ReadWallClock();
    flow.opening_epoch = node.GetAppliedEpoch();
  }
  // The note that a SYN is reversing a tuple does not migrate, so the SYN must be repeated after a move.
  const bool has_moved_in_reversal =
      flow.protocol == Protocol::kTcp && flow.predecessor && !flow.IsEstablished() && sent.sender == kResponder &&
      std::min(placements[0].acknowledged_at, placements[1].acknowledged_at) > flow.started_at;
  sent.is_excused = world_.now() < behavior.excused_until || has_moved_in_reversal;
  if (flow.protocol == Protocol::kTcp) flow.progress.RecordSend(sender, sent.tcp_offset);
  const size_t index = record_.sent.size();
  record_.sent.push_back(sent);
  world_.Trace("flow {} packet {}: {} sends at switch-{}, sequence {:08x}", flow_index, index,
               sent.sender == kInitiator ? "initiator" : "responder", sent.hosts[sent.sender],
               behavior.streams[sender].GetSequence(sent.tcp_offset));
  fleet_.switches[sent.hosts[sent.sender]].ReceiveFromVm(
      packet::BuildVmFrame(placements[sent.sender].port, BuildPacket(sent, index)));
}

packet::Bytes Traffic::BuildPacket(const SentPacket& sent, size_t packet_index) const {
  const Flow& flow = record_.flows[sent.flow];
  const size_t receiver = 1 - sent.sender;
  const History& history = editor_.history();
  const packet::PacketBuilder builder(history.GetAddress(flow.vms[sent.sender].slot),
                                      history.GetAddress(flow.vms[receiver].slot));
  packet::Bytes payload(kMarker.begin(), kMarker.end());
  payload.resize(kPayloadSize);
  packet::Store<uint32_t>(&payload[kMarker.size()], packet_index);
  if (flow.protocol == Protocol::kUdp)
    return builder.BuildUdp(flow.l4_ports[sent.sender], flow.l4_ports[receiver], payload);
  if (flow.protocol == Protocol::kIcmp) {
    const uint16_t identifier = std::max(flow.l4_ports[0], flow.l4_ports[1]);
    return sent.sender == kInitiator ? builder.BuildEchoRequest(identifier, 0, payload)
                                     : builder.BuildEchoReply(identifier, 0, payload);
  }
  const bool is_handshake = !flow.IsEstablished();
  return builder.BuildTcp(
      {.src_port = flow.l4_ports[sent.sender],
       .dst_port = flow.l4_ports[receiver],
       .flags = static_cast<uint8_t>((is_handshake ? packet::kTcpSyn : 0) | (sent.is_syn ? 0 : packet::kTcpAck) |
                                     sent.closing_flags),
       .sequence = behaviors_[sent.flow].streams[sent.sender].GetSequence(sent.tcp_offset),
       .acknowledgement = sent.is_syn ? 0 : behaviors_[sent.flow].streams[receiver].GetAcknowledgement()},
      payload);
}

void Traffic::SendToPeer(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) {
  const auto target = std::ranges::find(fleet_.switches, peer, &SwitchNode::GetTunnelAddress);
  if (target == fleet_.switches.end()) {
    return world_.ReportViolation("P4", world_.now(), fmt::format("{} sent to {}", source.name(), peer.ToString()));
  }
  const std::optional<size_t> packet_index = FindPacketIndex(datagram);
  const bool is_sent = fleet_.network.SendDatagram(
      source, *target, [&receiver = *target, address = source.GetTunnelAddress(), datagram] {
        receiver.ReceiveFromPeer(address, datagram);
      });
  if (is_sent && !packet_index) fleet_.observe_peer_message(source.index(), target->index(), datagram);
  if (is_sent) return;
  if (packet_index) record_.sent[*packet_index].is_excused = true;
  world_.Trace("the network loses {} from {} to {}",
               packet_index ? fmt::format("packet {}", *packet_index) : "a peer message", source.name(),
               target->name());
}

void Traffic::DeliverToVm(SwitchNode& source, packet::ByteSpan frame) {
  const std::optional<size_t> index = FindPacketIndex(frame);
  if (!index) return world_.ReportViolation("P2", world_.now(), source.name() + " made up a packet");
  SentPacket& sent = record_.sent[*index];
  const PortId port{packet::Load<uint64_t>(frame.data())};
  RealTime contact_time = RealTime::min();
  for (const size_t host : behaviors_[sent.flow].initiator_hosts) {
    contact_time = std::max(contact_time, fleet_.switches[host].GetRelayContactTime());
  }
  contact_time = std::min(contact_time, source.GetRelayContactTime());
  record_.received.push_back({*index, port, world_.now(), source.index(), contact_time});
  world_.Trace("flow {} packet {}: {} delivers at applied epoch {}", sent.flow, *index, source.name(),
               source.GetAppliedEpoch());

  Flow& flow = record_.flows[sent.flow];
  const size_t receiver = 1 - sent.sender;
  const Placement& placement = GetPlacement(flow.vms[receiver]);
  if (placement.vm != flow.vms[receiver] || placement.port != port || placement.host != source.index()) return;
  sent.is_delivered = true;
  if (flow.protocol == Protocol::kTcp) {
    TcpStream& stream = behaviors_[sent.flow].streams[sent.sender];
    stream.HandleDelivery(world_.now(), sent.tcp_offset, kPayloadSize, sent.closing_flags == packet::kTcpFin);
    flow.progress.RecordDelivery(world_.now(), sent.sender, sent.tcp_offset, stream.next_offset());
  }
  flow.reached_at[receiver] = std::min(flow.reached_at[receiver], world_.now());
}

}  // namespace epochwall::simulator
