#include "vms.h"

#include "guest_link.h"
#include "switch/packet/builder.h"

namespace epochwall::simulator {
namespace {

using enum PacketKind;
using packet::kTcpAck, packet::kTcpFin, packet::kTcpRst, packet::kTcpSyn;

// Every packet carries this marker and its index in the Record. Together they form an experimental TCP option, so that
// a segment without payload can be identified too.
constexpr std::string_view kMarker = "\xfd\x10<packet>--";
constexpr size_t kMarkerSize = kMarker.size() + sizeof(uint32_t);

struct KindTraits {
  const char* name;
  uint8_t tcp_flags;
};
constexpr auto kKindTraits = std::to_array<KindTraits>({{"datagram", 0},
                                                        {"SYN", kTcpSyn},
                                                        {"SYN-ACK", kTcpSyn | kTcpAck},
                                                        {"data", kTcpAck},
                                                        {"FIN", kTcpFin | kTcpAck},
                                                        {"ACK", kTcpAck},
                                                        {"challenge ACK", kTcpAck},
                                                        {"challenge RST", kTcpRst},
                                                        {"refusal", kTcpRst | kTcpAck},
                                                        {"RST", kTcpRst}});

const KindTraits& GetTraits(PacketKind kind) { return kKindTraits[static_cast<size_t>(kind)]; }

std::optional<size_t> FindPacketIndex(packet::ByteSpan bytes) {
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  const size_t offset = text.find(kMarker);
  if (offset == std::string_view::npos) return std::nullopt;
  return packet::Reader(bytes.subspan(offset + kMarker.size())).Read<uint32_t>();
}

}  // namespace

Vms::Vms(Fleet& fleet, const Editor& editor) : fleet_(fleet), world_(fleet.network.world()), editor_(editor) {
  for (SwitchNode& node : fleet.switches) node.Attach(*this);
}

// Both tenants count their flows alike, so they use the same tuples.
size_t Vms::AddFlow(size_t tenant, Protocol protocol, std::array<size_t, 2> addresses, const Options& options) {
  const auto earlier_count = std::ranges::count_if(record_.flows, [&](const Flow& other) {
    return other.tenant == tenant && other.protocol == protocol && other.addresses == addresses;
  });
  const size_t index = record_.flows.size();
  Flow flow{tenant, protocol, addresses, {static_cast<uint16_t>(40000 + earlier_count), 80}};
  if (editor_.history().has_ethernet_ports && world_.random().DrawChance(0.8))
    flow.next_hop_slot = world_.random().DrawElement(kVirtualSlots);
  record_.flows.push_back(flow);
  const Attachment* const owner = editor_.ResolveOwner(tenant, kVirtualAddress);
  states_.push_back({.options = options, .virtual_slot = owner != nullptr ? owner->vm.slot : kVirtualSlots[0]});
  for (const Side side : kSides) {
    const packet::Bytes bytes = BuildPacket(flow, side, {.kind = kAck});
    flow_indexes_[tenant][conntrack::Key::FromTuple(packet::ParseIpPacket(bytes).value().tuple)] = {index, side};
  }
  world_.Trace("flow {}: tenant {} {} {}:{} <-> {}:{}", index, tenant,
               std::array{"TCP", "UDP", "ICMP"}[static_cast<int>(protocol)], addresses[0], flow.l4_ports[0],
               addresses[1], flow.l4_ports[1]);
  return index;
}

std::optional<std::pair<size_t, Side>> Vms::FindFlow(size_t tenant, const conntrack::Key& key) const {
  const auto found = flow_indexes_[tenant].find(key);
  return found != flow_indexes_[tenant].end() ? std::optional(found->second) : std::nullopt;
}

const Attachment& Vms::GetAttachment(size_t flow, Side side) const {
  const size_t address = record_.flows[flow].addresses[side];
  return editor_.GetAttachment(record_.flows[flow].tenant,
                               address == kVirtualAddress ? states_[flow].virtual_slot : address);
}

const TcpSocket& Vms::GetSocket(size_t flow, PortId port) const {
  static constexpr TcpSocket kClosedSocket;
  const auto found = states_[flow].sockets.find(port);
  return found != states_[flow].sockets.end() ? found->second : kClosedSocket;
}

bool Vms::AreBothInConnection(const SentPacket& sent, PortId receiver) const {
  return GetSocket(sent.flow, receiver).Accepts(sent.segment) &&
         GetSocket(sent.flow, sent.port).HasConnection(sent.segment.local_isn, sent.segment.remote_isn);
}

Openers Vms::GetEstablishedOpeners(size_t flow, const std::array<PortId, 2>& ports) const {
  const TcpSocket& first = GetSocket(flow, ports[0]);
  const TcpSocket& second = GetSocket(flow, ports[1]);
  const Segment segment = first.MakeSegment(kAck);
  const bool are_established = first.state() == TcpSocket::State::kEstablished && second.state() == first.state();
  return are_established && second.Accepts(segment) ? segment.openers : 0;
}

TcpSocket::State Vms::GetState(size_t flow, Side side) const {
  if (record_.flows[flow].protocol == Protocol::kTcp) return GetSocket(flow, GetAttachment(flow, side).port).state();
  return states_[flow].has_received[side] ? TcpSocket::State::kEstablished : TcpSocket::State::kClosed;
}

uint32_t Vms::DrawIsn(size_t flow, const TcpSocket& socket) {
  Random& random = world_.random();
  const Segment previous = socket.MakeSegment(kAck);
  if (!states_[flow].options.reuses_sequence_numbers || previous.local_isn == 0) return random.DrawNumber();
  // An initial sequence number identifies its connection, so none repeats.
  uint32_t isn = (random.DrawChance(0.5) ? previous.local_isn : previous.sequence) + random.DrawIndex(3) * (64 << 10);
  while (std::ranges::any_of(record_.sent, [&](const SentPacket& sent) { return sent.segment.local_isn == isn; }) ||
         isn == previous.local_isn) {
    ++isn;
  }
  return isn;
}

void Vms::Open(size_t flow, Side side) {
  if (record_.flows[flow].protocol != Protocol::kTcp) return Send(flow, side);
  TcpSocket& socket = states_[flow].sockets[GetAttachment(flow, side).port];
  Transmit(flow, side, socket.Connect(side, DrawIsn(flow, socket)));
}

void Vms::Send(size_t flow, Side side, size_t copy_count) {
  if (record_.flows[flow].protocol != Protocol::kTcp) return Transmit(flow, side, Segment{kDatagram}, copy_count);
  std::optional<uint32_t> skipped_bytes;
  if (world_.random().DrawChance(0.8)) {
    skipped_bytes = world_.random().DrawIndex(states_[flow].options.max_skipped_bytes + 1);
  }
  Transmit(flow, side, states_[flow].sockets[GetAttachment(flow, side).port].SendNext(skipped_bytes), copy_count);
}

void Vms::SendStray(size_t flow, Side side, PacketKind kind) {
  if (GetState(flow, side) != TcpSocket::State::kEstablished || record_.flows[flow].protocol != Protocol::kTcp) return;
  Segment segment = GetSocket(flow, GetAttachment(flow, side).port).MakeSegment(kAck);
  if (kind == kSyn) return Transmit(flow, side, TcpSocket().Connect(side, segment.sequence));
  segment.kind = kind;
  segment.is_stray = true;
  segment.sequence = segment.local_isn = world_.random().DrawNumber();
  segment.acknowledgement = segment.remote_isn = world_.random().DrawNumber();
  Transmit(flow, side, segment);
}

void Vms::Close(size_t flow, Side side, CloseMode mode) {
  states_[flow].has_received[side] = false;
  TcpSocket& socket = states_[flow].sockets[GetAttachment(flow, side).port];
  const std::optional<Segment> segment = mode == CloseMode::kFin ? socket.SendFin() : socket.Abort();
  if (mode != CloseMode::kSilent) Transmit(flow, side, segment);
}

void Vms::Transmit(size_t flow, Side side, const std::optional<Segment>& segment, size_t copy_count) {
  if (!segment || is_stopped_) return;
  const Attachment& attachment = GetAttachment(flow, side);
  const size_t host = attachment.GetVmHost(world_.now());
  const size_t index = record_.sent.size();
  VmFrame frame = BuildGuestFrame(editor_.history(), attachment, record_.flows[flow], side,
                                  BuildPacket(record_.flows[flow], side, *segment));
  record_.sent.push_back({flow, side, attachment.port, host, world_.now(), *segment});
  world_.Trace("flow {} packet {}: side {} port {} sends {}{} at switch-{}, connection {:08x}/{:08x}", flow, index,
               side, ToNumber(attachment.port), segment->is_stray ? "stray " : "", GetTraits(segment->kind).name, host,
               segment->local_isn, segment->remote_isn);
  observer_->ObserveSend(index);
  fleet_.switches[host].ReceiveFromVm(std::move(frame), copy_count);
}

// For the next index in the Record.
packet::Bytes Vms::BuildPacket(const Flow& flow, Side side, const Segment& segment) const {
  const History& history = editor_.history();
  const packet::PacketBuilder builder(history.GetAddress(flow.addresses[side]),
                                      history.GetAddress(flow.addresses[1 - side]));
  packet::Bytes payload(kMarker.begin(), kMarker.end());
  payload.resize(kMarkerSize + (segment.kind == kData ? kTcpPayloadSize : 0));
  packet::Store<uint32_t>(&payload[kMarker.size()], record_.sent.size());
  if (flow.protocol == Protocol::kUdp) return builder.BuildUdp(flow.l4_ports[side], flow.l4_ports[1 - side], payload);
  if (flow.protocol == Protocol::kIcmp) {
    return side == 0 ? builder.BuildEchoRequest(flow.l4_ports[0], 0, payload)
                     : builder.BuildEchoReply(flow.l4_ports[0], 0, payload);
  }
  packet::Bytes bytes = builder.BuildTcp({.src_port = flow.l4_ports[side],
                                          .dst_port = flow.l4_ports[1 - side],
                                          .flags = GetTraits(segment.kind).tcp_flags,
                                          .sequence = segment.sequence,
                                          .acknowledgement = segment.acknowledgement},
                                         payload);
  // Extends the data offset over the marker. The checksum becomes wrong, but no switch reads it.
  constexpr size_t kDataOffsetIndex = 12;
  bytes[bytes.size() - payload.size() - packet::kTcpHeaderSize + kDataOffsetIndex] += kMarkerSize / 4 << 4;
  return bytes;
}

void Vms::ObserveInput(SwitchNode& node, packet::ByteSpan bytes, bool is_from_vm) {
  if (const std::optional<size_t> index = FindPacketIndex(bytes)) observer_->ObserveInput(*index, node, is_from_vm);
}

SwitchNode* Vms::FindPeer(const SwitchNode& source, Endpoint peer) {
  const auto target = std::ranges::find(fleet_.switches, peer, &SwitchNode::GetTunnelAddress);
  if (target != fleet_.switches.end()) return &*target;
  world_.ReportViolation("P4", world_.now(), fmt::format("{} sent to {}", source.name(), peer.ToString()));
  return nullptr;
}

void Vms::SendToPeer(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) {
  SwitchNode* const target = FindPeer(source, peer);
  if (target == nullptr) return;
  const auto receive = [target, address = source.GetTunnelAddress(), datagram, send_time = target->ReadClock()] {
    target->ReceiveFromPeer(address, datagram, send_time);
  };
  if (!fleet_.network.SendDatagram(source, *target, receive)) RecordLoss(source, *target, datagram);
}

Action Vms::DeferSend(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) {
  if (const SwitchNode* const target = FindPeer(source, peer)) RecordLoss(source, *target, datagram);
  return [this, &source, peer, datagram] { SendToPeer(source, peer, datagram); };
}

void Vms::RecordLoss(const SwitchNode& source, const SwitchNode& target, packet::ByteSpan datagram) {
  const packet::ByteSpan payload = target.tunnel_tap().OpenDatagram(source.GetTunnelAddress(), datagram).payload;
  if (const std::optional<size_t> index = FindPacketIndex(payload)) {
    record_.sent[*index].is_lost = true;
    return world_.Trace("flow {} packet {}: lost on the way to {}", record_.sent[*index].flow, *index, target.name());
  }
  if (!fleet_.network.IsCut(source, target)) {
    fleet_.RecordMessageLoss(source, target);
    world_.Trace("the network loses a message from {} to {}", source.name(), target.name());
  }
}

void Vms::DeliverToVm(SwitchNode& source, packet::ByteSpan frame) {
  const auto delivery = IdentifyDelivery(source, frame);
  if (!delivery) return;
  observer_->ObserveDelivery(delivery->first, source, delivery->second);
  CompleteDelivery(delivery->first, source, delivery->second);
}

Action Vms::DeferDelivery(SwitchNode& source, packet::ByteSpan frame) {
  const auto delivery = IdentifyDelivery(source, frame);
  if (!delivery) return [] {};
  record_.sent[delivery->first].is_lost = true;
  const Openers openers = observer_->ObserveDelivery(delivery->first, source, delivery->second);
  return [this, &source, packet = delivery->first, port = delivery->second, openers] {
    observer_->ObserveDeferredDelivery(packet, source, port, openers);
    CompleteDelivery(packet, source, port);
  };
}

std::optional<std::pair<size_t, PortId>> Vms::IdentifyDelivery(const SwitchNode& source, packet::ByteSpan frame) {
  const std::optional<size_t> index = FindPacketIndex(frame);
  if (!index) {
    world_.ReportViolation("P2", world_.now(), source.name() + " delivered a packet that no VM sent");
    return std::nullopt;
  }
  const SentPacket& sent = record_.sent[*index];
  const Flow& flow = record_.flows[sent.flow];
  const DeliveredFrame delivered = DeliveredFrame::Parse(frame);
  const PortId port = delivered.port;
  ++record_.delivery_count;
  record_.fingerprint = record_.fingerprint * 1'000'003 + world_.now().count() + ToNumber(port);
  world_.Trace("flow {} packet {}: {} delivers to port {} at applied epoch {}", sent.flow, *index, source.name(),
               ToNumber(port), source.GetAppliedEpoch());

  const auto found = editor_.ports().find(port);
  const size_t address = flow.addresses[1 - sent.side];
  if (found == editor_.ports().end() || found->second.tenant != flow.tenant ||
      !MayOwnAddress(found->second.slot, address)) {
    world_.ReportViolation("P4", world_.now(),
                           fmt::format("flow {} packet {} reached the wrong port", sent.flow, *index));
    return std::nullopt;
  }
  const History& history = editor_.history();
  const size_t sender_slot = editor_.ports().at(sent.port).slot;
  if (!delivered.HasExpectedAddresses(sender_slot, found->second.slot)) {
    world_.ReportViolation("route", world_.now(),
                           fmt::format("flow {} packet {} arrived with a wrong MAC address", sent.flow, *index));
  }
  const bool is_routed = history.GetNetwork(found->second.slot) != history.GetNetwork(sender_slot);
  if (const int hop_limit = delivered.ip_packet[history.is_ipv6 ? 7 : 8]; hop_limit != (is_routed ? 63 : 64)) {
    world_.ReportViolation("route", world_.now(),
                           fmt::format("flow {} packet {} arrived with hop limit {}", sent.flow, *index, hop_limit));
  }
  return std::pair(*index, port);
}

void Vms::CompleteDelivery(size_t packet, const SwitchNode& source, PortId port) {
  SentPacket& sent = record_.sent[packet];
  const VmId& vm = editor_.ports().at(port);
  const Attachment& attachment = editor_.GetAttachment(vm.tenant, vm.slot);
  if (attachment.port != port || attachment.GetVmHost(world_.now()) != source.index()) return;
  if (sent.delivered_at == RealTime::max()) {
    sent.delivered_at = world_.now();
    sent.receiver = port;
  }
  // The switch is still running, so the VM cannot answer from here.
  world_.ScheduleAfter(0s, [this, packet, &vm] { Receive(packet, vm); });
}

void Vms::Receive(size_t packet, const VmId& vm) {
  const SentPacket sent = record_.sent[packet];
  const Side side = 1 - sent.side;
  const Attachment& attachment = editor_.GetAttachment(vm.tenant, vm.slot);
  if (attachment.vm != vm) return;
  FlowState& state = states_[sent.flow];
  state.has_received[side] = true;
  if (record_.flows[sent.flow].addresses[side] == kVirtualAddress) state.virtual_slot = vm.slot;
  if (sent.segment.kind == kDatagram) return;
  TcpSocket& socket = state.sockets[attachment.port];
  std::optional<uint32_t> isn;
  if (sent.segment.kind == kSyn && world_.random().DrawChance(state.options.accept_probability)) {
    isn = DrawIsn(sent.flow, socket);
  }
  const std::optional<Segment> answer = socket.Receive(sent, isn);
  if (answer && world_.random().DrawChance(state.options.answer_probability)) Transmit(sent.flow, side, answer);
}

}  // namespace epochwall::simulator
