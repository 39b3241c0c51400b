#include "edge_traffic.h"

#include "switch/packet/builder.h"
#include "switch/packet/hop_limit.h"

namespace epochwall::simulator {
namespace {

constexpr uint16_t kPeerL4Port = 443;  // For all flows, so that their SNAT ports must differ.
constexpr uint16_t kMaxFlowCount = 1023;

uint8_t GetTcpFlags(EdgePacket::Kind kind) {
  using enum EdgePacket::Kind;
  if (kind == kSyn) return packet::kTcpSyn;
  if (kind == kSynAck) return packet::kTcpSyn | packet::kTcpAck;
  if (kind == kFin) return packet::kTcpFin | packet::kTcpAck;
  return kind == kReset ? packet::kTcpRst | packet::kTcpAck : packet::kTcpAck;
}

// Given its addresses and ports, the packet has only one valid form.
packet::Bytes BuildPacket(const EdgeFlow& flow, const EdgePacket& sent, uint32_t index, const PublicEndpoint& source,
                          const PublicEndpoint& destination) {
  std::array<uint8_t, sizeof(index)> payload{};
  packet::Store<uint32_t>(payload.data(), index);
  const packet::PacketBuilder builder(source.address, destination.address);
  if (!flow.is_tcp) return builder.BuildUdp(source.l4_port, destination.l4_port, payload);
  const auto get_isn = [&](bool is_vm) { return static_cast<uint32_t>((2 * sent.flow + (is_vm ? 1 : 2)) << 20); };
  const uint8_t flags = GetTcpFlags(sent.kind);
  const bool is_syn = (flags & packet::kTcpSyn) != 0;
  return builder.BuildTcp({source.l4_port, destination.l4_port, flags, get_isn(sent.is_from_vm) + (is_syn ? 0 : 1),
                           get_isn(!sent.is_from_vm) + 1},
                          payload);
}

IpAddress GetVmAddress(const EdgeVm& vm, IpFamily family) {
  return family == IpFamily::kV4 ? vm.private_address : vm.routed_address;
}

}  // namespace

EdgeTraffic::EdgeTraffic(Fleet& fleet, const EdgeEditor& editor, EdgeOracle& oracle)
    : fleet_(fleet), world_(fleet.network.world()), editor_(editor), oracle_(oracle) {
  for (std::deque<SwitchNode>* nodes : {&fleet.switches, &fleet.gateways}) {
    for (SwitchNode& node : *nodes) {
      node.Attach(*this);
      node.SetStepObserver([] {});
    }
  }
}

size_t EdgeTraffic::AddFlow(EdgeFlow flow, const IpAddress& vm_address) {
  const size_t index = oracle_.flows.size();
  if (index >= kMaxFlowCount) throw std::length_error("the run has more flows than ports below the first SNAT block");
  flow.vm_l4_port = index + 1;
  flow.opened_at = world_.now();
  world_.Trace("flow {}: {} from {}, tenant {} slot {}, peer {}", index, flow.is_tcp ? "TCP" : "UDP",
               flow.is_vm_opener ? "the VM" : "the outside", flow.tenant, flow.slot,
               flow.peer_endpoint.address.ToString());
  oracle_.flows.push_back(flow);
  sockets_.push_back({.vm_endpoint = {vm_address, flow.vm_l4_port}});
  return index;
}

void EdgeTraffic::OpenRandomFlow() {
  Random& random = world_.random();
  EdgeFlow flow{.tenant = random.DrawIndex(kTenantCount),
                .slot = random.DrawIndex(kEdgeSlotCount),
                .peer = random.DrawChance(0.1) ? kHairpinPeer : random.DrawIndex(kOutsidePeerCount)};
  const EdgePolicy& policy = editor_.GetTimeline(flow.tenant).GetLatest();
  const IpFamily family = random.DrawChance(0.2) ? IpFamily::kV6 : IpFamily::kV4;
  std::optional<IpAddress> vm_address = editor_.GetVm(flow.tenant, flow.slot).routed_address;
  if (const std::optional<size_t> index = policy.slots[flow.slot].floating_ip; family == IpFamily::kV4)
    vm_address = index ? policy.floating_addresses[*index] : std::nullopt;
  flow.peer_endpoint = {EdgeEditor::GetPeerAddress(flow.peer, family), kPeerL4Port};
  flow.is_tcp = flow.peer != kHairpinPeer && random.DrawChance(0.5);
  flow.is_vm_opener = flow.peer == kHairpinPeer || !vm_address || random.DrawChance(0.5);
  if (flow.peer == kHairpinPeer) {
    const std::optional<IpAddress> address =
        random.DrawElement(editor_.GetTimeline(random.DrawIndex(kTenantCount)).GetLatest().floating_addresses);
    if (!address) return;
    flow.peer_endpoint = {*address, kMaxFlowCount + 1};
  }
  live_flows_.push_back(AddFlow(flow, vm_address.value_or(IpAddress())));
  SendNext(live_flows_.back(), flow.is_vm_opener);
  if (live_flows_.size() <= world_.profile().max_live_flow_count) return;
  const auto ended = live_flows_.begin() + static_cast<ptrdiff_t>(random.DrawIndex(live_flows_.size()));
  EndFlow(*ended);
  live_flows_.erase(ended);
}

void EdgeTraffic::EndFlow(size_t flow) {
  Random& random = world_.random();
  if (!oracle_.flows[flow].is_tcp || oracle_.flows[flow].established_at == RealTime::max() || random.DrawChance(0.25))
    return;
  // After the packets that are still to be sent, or whose delivery is still to be checked.
  world_.ScheduleAfter(3s, [this, flow, is_from_vm = random.DrawChance(0.5), is_reset = random.DrawChance(0.3)] {
    oracle_.flows[flow].may_have_expired = true;
    SendPacket(flow, is_from_vm, is_reset ? Kind::kReset : Kind::kFin);
    if (!is_reset) world_.ScheduleAfter(10ms, [=, this] { SendPacket(flow, !is_from_vm, Kind::kFin); });
  });
}

void EdgeTraffic::SendProbe(size_t tenant, const IpAddress& address, SwitchNode& gateway) {
  const size_t flow = AddFlow({.tenant = tenant,
                               .peer_endpoint = {EdgeEditor::GetPeerAddress(0, IpFamily::kV4), kPeerL4Port},
                               .may_have_expired = true},
                              address);
  SendPacket(flow, /*is_from_vm=*/false, Kind::kData, &gateway);
}

void EdgeTraffic::ScheduleRound(Duration interval) {
  for (const size_t flow : live_flows_) {
    for (const bool is_from_vm : {false, true})
      world_.ScheduleAfter(world_.random().DrawDuration(0s, interval), [=, this] { SendNext(flow, is_from_vm); });
  }
}

void EdgeTraffic::EndUnestablishedAndDatagramFlows() {
  for (EdgeFlow& flow : oracle_.flows) flow.may_have_expired |= !flow.is_tcp || flow.established_at == RealTime::max();
}

void EdgeTraffic::SendNext(size_t flow, bool is_from_vm) {
  const EdgeFlow& state = oracle_.flows[flow];
  if (sockets_[flow].has_received[is_from_vm]) return SendPacket(flow, is_from_vm, Kind::kData);
  if (is_from_vm == state.is_vm_opener) SendPacket(flow, is_from_vm, state.is_tcp ? Kind::kSyn : Kind::kData);
}

void EdgeTraffic::SendPacket(size_t flow, bool is_from_vm, Kind kind, SwitchNode* gateway) {
  const EdgeFlow& state = oracle_.flows[flow];
  const EdgeVm& vm = editor_.GetVm(state.tenant, state.slot);
  // The outside's routes may lead to any gateway, also to one that has failed.
  SwitchNode& node = is_from_vm           ? fleet_.switches[vm.host]
                     : gateway != nullptr ? *gateway
                                          : world_.random().DrawElement(fleet_.gateways);
  const PublicEndpoint vm_endpoint{GetVmAddress(vm, state.peer_endpoint.address.family), state.vm_l4_port};
  const size_t index = oracle_.packets.size();
  const EdgePacket& sent = oracle_.packets.emplace_back(EdgePacket{
      flow, kind, is_from_vm, world_.now(), &node, is_from_vm ? state.peer_endpoint : sockets_[flow].vm_endpoint});
  world_.Trace("flow {}: packet {} of kind {} enters {}", flow, index, static_cast<int>(kind), node.name());
  const packet::Bytes bytes =
      BuildPacket(state, sent, index, is_from_vm ? vm_endpoint : state.peer_endpoint, sent.destination);
  oracle_.ObserveSend(index);
  node.ReceiveFromVm({is_from_vm ? SwitchNode::kVmAddress : Endpoint{},
                      packet::BuildVmFrame(is_from_vm ? vm.port : datapath::kExternalPort, bytes)},
                     1);
}

void EdgeTraffic::ReceivePacket(const EdgePacket& sent) {
  const size_t flow = sent.flow;
  const bool is_vm = !sent.is_from_vm;
  const Kind kind = sent.kind;
  std::array<bool, 2>& has_received = sockets_[flow].has_received;
  const bool is_first = kind != Kind::kSyn && !std::exchange(has_received[is_vm], true);
  if (is_first && has_received[!is_vm]) oracle_.flows[flow].established_at = world_.now();
  if (kind == Kind::kSyn ? has_received[is_vm] : !is_first) return;
  world_.ScheduleAfter(100us, [=, this] { SendPacket(flow, is_vm, kind == Kind::kSyn ? Kind::kSynAck : Kind::kData); });
}

void EdgeTraffic::DeliverToOutside(size_t packet, const packet::IpPacket& ip) {
  const PublicEndpoint source{ip.tuple.source, ip.tuple.ports.src_port};
  oracle_.CheckPassToOutside(packet, source);
  const EdgePacket& sent = oracle_.packets[packet];
  const EdgeFlow& flow = oracle_.flows[sent.flow];
  if (flow.peer == kHairpinPeer) return;
  // A late SYN may have a translation that a wipe has lost.
  if (flow.is_vm_opener && (sent.kind != Kind::kSyn || !flow.translation)) sockets_[sent.flow].vm_endpoint = source;
  if (source == sockets_[sent.flow].vm_endpoint) ReceivePacket(sent);
}

void EdgeTraffic::DeliverToVm(SwitchNode& source, packet::ByteSpan frame) {
  const PortId port{packet::Load<uint64_t>(frame.data())};
  const packet::IpPacket ip = packet::ParseIpPacket(frame.subspan(packet::kVmLinkHeaderSize)).value();
  const auto index = packet::Load<uint32_t>(&ip.bytes[ip.payload_offset]);
  const EdgePacket& sent = oracle_.packets.at(index);
  const EdgeFlow& flow = oracle_.flows[sent.flow];
  world_.Trace("flow {}: packet {} passes {} for port {}", sent.flow, index, source.name(), ToNumber(port));
  const PublicEndpoint destination{ip.tuple.destination, ip.tuple.ports.dst_port};
  packet::Bytes expected_bytes =
      BuildPacket(flow, sent, index, {ip.tuple.source, ip.tuple.ports.src_port}, destination);
  if (sent.is_from_vm) packet::SetHopLimit(expected_bytes.data(), packet::kDefaultHopLimit - 1);
  if (!std::ranges::equal(ip.bytes, expected_bytes))
    world_.ReportViolation("corrupt", world_.now(), fmt::format("packet {} has a wrong checksum or TTL", index));
  if (port == datapath::kExternalPort) return DeliverToOutside(index, ip);
  for (size_t vm_index = 0; vm_index < kTenantCount * kEdgeSlotCount; ++vm_index) {
    const size_t tenant = vm_index / kEdgeSlotCount;
    const size_t slot = vm_index % kEdgeSlotCount;
    const EdgeVm& vm = editor_.GetVm(tenant, slot);
    if (vm.port != port) continue;
    if (destination.address != GetVmAddress(vm, destination.address.family))
      world_.ReportViolation("corrupt", world_.now(), fmt::format("packet {} has a wrong destination", index));
    const bool is_own_flow = oracle_.CheckPassToVm(index, tenant, slot, ip.tuple);
    if (is_own_flow && source.index() == vm.host) ReceivePacket(sent);
  }
}

void EdgeTraffic::SendToPeer(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) {
  if (source.is_gateway()) oracle_.ObserveGatewayDatagram(source);
  for (std::deque<SwitchNode>* nodes : {&fleet_.switches, &fleet_.gateways}) {
    const auto target = std::ranges::find(*nodes, peer, &SwitchNode::GetTunnelAddress);
    if (target == nodes->end()) continue;
    fleet_.network.SendDatagram(
        source, *target,
        [&node = *target, address = source.GetTunnelAddress(), datagram, send_time = target->ReadClock()] {
          node.ReceiveFromPeer(address, datagram, send_time);
        });
    return;
  }
  world_.ReportViolation("P4", world_.now(),
                         fmt::format("{} sent to {}, which is no switch", source.name(), peer.ToString()));
}

Action EdgeTraffic::DeferSend(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) {
  return [this, &source, peer, datagram] { SendToPeer(source, peer, datagram); };
}

Action EdgeTraffic::DeferDelivery(SwitchNode& source, packet::ByteSpan frame) {
  return [this, &source, copy = packet::Bytes(frame.begin(), frame.end())] { DeliverToVm(source, copy); };
}

}  // namespace epochwall::simulator
