#include "switch/pipeline/edge.h"

#include "absl/hash/hash.h"
#include "protocol/policy/cluster_version.h"
#include "switch/pipeline/arrival_time.h"
#include "switch/pipeline/flow_message.h"
#include "switch/pipeline/send_time.h"

namespace epochwall::datapath {
namespace {

using packet::FragmentKind;
using Kind = packet::TunnelDatagram::Kind;

// The first fragment may come later, or to another gateway.
constexpr PacketDisposition kFirstFragmentWait{
    .reason = DropReason::kFragmentTimeout, .timeout = kAnswerTimeout, .retry_interval = 2ms};

// All addresses share the worker's hold queue, of which this is a tenth.
constexpr size_t kMaxHeldFragmentCountPerAddress = 512;

// For each port and worker. Its host admits fewer, so this only keeps a flood off that host's queues.
constexpr uint32_t kMaxSynsPerSecond = 20'000;

// The part of a quarantine that exceeds a reply's longest delay, less a margin.
constexpr Duration kMaxHairpinAge = 50s;

// An IPv6 assignment translates nothing.
IpAddress GetPrivateAddress(const policy::Assignment& assignment, const IpAddress& address) {
  return address.family == IpFamily::kV4 ? assignment.private_address : address;
}

}  // namespace

// A pause may follow the reading of `now`, but not that of `policy_time`.
bool Edge::MayBeOlderThan(Duration age, CoarseInstant min_arrival_time) const {
  const Instant now = std::max(context_.now, state_.policy_time.load(std::memory_order_relaxed));
  return now - age > Instant(min_arrival_time) + CoarseInstant::duration(1);
}

void Edge::ProcessInbox(Inbox& inbox) {
  for (const PeerMessage& message : inbox.messages) {
    if (!HandleMessage(message)) RecordDrop({DropReason::kMalformedTunnel});
  }
  for (const packet::TunnelDatagram* const datagram : inbox.datagrams)
    ProcessDatagram(*datagram, inbox.min_arrival_time);
  for (const Datagram& frame : inbox.frames) ProcessFrame(frame);
  inbox.Clear();
}

void Edge::ReplayPacket(const HeldPacket& held, packet::ByteSpan bytes) {
  if (held.stage == HeldPacket::Stage::kFrame) {
    return ProcessFrame({.bytes = context_.worker->CopyBytes(bytes), .min_arrival_time = held.min_arrival_time});
  }
  if (IpPacket ip; ParseWithHeader(bytes, held.header, ip))
    ProcessPacket(held.header, ip, held.min_arrival_time, /*is_replay=*/true);
}

void Edge::ProcessFrame(const Datagram& frame) {
  if (frame.source != Endpoint{} || ReadLeadingPort(frame.bytes) != kExternalPort)
    return RecordDrop({DropReason::kUnknownPort});
  IpPacket ip;
  if (!packet::ParseIpPacket(frame.bytes.subspan(packet::kVmLinkHeaderSize), ip))
    return RecordDrop({DropReason::kMalformedPacket});
  if (MayBeOlderThan(kMaxExternalPacketAge, frame.min_arrival_time)) return RecordDrop({DropReason::kStalePacket});
  if (ip.fragment != FragmentKind::kNone && !ResolveFragment(frame, ip)) [[unlikely]]
    return;
  const policy::PublicAddresses& addresses = context_.store.public_addresses();
  const auto* const entry = addresses.Find(ip.tuple.destination, ip.tuple.ports.dst_port);
  if (entry == nullptr) return RecordDrop({DropReason::kNoAssignment}, {}, &ip);
  // Such a packet would evade the rules of the tenant whose address it has.
  if (addresses.Contains(ip.tuple.source) || (ip.is_icmp_error && addresses.Contains(packet::GetSourceAddress(ip))))
    return RecordDrop({DropReason::kSpoofedSource}, {.tenant = entry->tenant}, &ip);
  SendToHost(*entry, ip, frame.gso_size, /*hairpin=*/{},
             ip.tuple.protocol != IPPROTO_TCP ? GetDelay(frame) : Duration());
}

Duration Edge::GetDelay(const Datagram& frame) const {
  // Without any wait, the device's bound is up to 200 ms old.
  constexpr Duration kMinRestartDelay = 150ms;
  const Instant time = FindMinArrivalTime(core_, kExternalPort, {});
  if (time + kMaxInputSkew >= context_.now ||
      (time < context_.start_time && !MayBeOlderThan(kMinRestartDelay, frame.min_arrival_time)))
    return {};
  const bool has_bound = frame.min_arrival_time != CoarseInstant::max();
  return context_.now - (has_bound ? std::max<Instant>(time, frame.min_arrival_time) : time);
}

bool Edge::ResolveFragment(const Datagram& frame, IpPacket& ip) {
  const policy::PublicAddresses& addresses = context_.store.public_addresses();
  const auto* const whole_address = addresses.Find(ip.tuple.destination, 0);
  if ((whole_address != nullptr && whole_address->l4_port_count == 0) || !addresses.Contains(ip.tuple.destination))
    return true;
  const auto key = FragmentPorts::Key::FromPacket(ip);
  uint16_t& l4_port = ip.tuple.ports.dst_port;
  if (ip.fragment == FragmentKind::kFirst) {
    if (!state_.fragment_ports.AddPort(context_.now, key, l4_port)) return true;
    core_.held.RequestReplay(kExternalPort);
    const MessageWriter message(MessageType::kFirstFragment, {key.addresses, key.protocol_and_id, l4_port});
    for (const policy::Host* const gateway : context_.store.ListGateways()) {
      if (gateway->number != context_.host) context_.outbox.Add(gateway->tunnel, message);
    }
    return true;
  }
  const std::optional<uint16_t> found = state_.fragment_ports.FindPort(context_.now, key);
  l4_port = found.value_or(0);
  if (found) return true;
  PacketDisposition wait = kFirstFragmentWait;
  const HeldPacket held{.stage = HeldPacket::Stage::kFrame,
                        .flow_hash = ip.tuple.destination.low,
                        .min_arrival_time = BoundArrivalTime(frame.min_arrival_time)};
  if (!core_.held.IsReplaying() &&
      core_.held.CountPackets(kExternalPort, held.stage, held.flow_hash) >= kMaxHeldFragmentCountPerAddress)
    wait = {DropReason::kQueueFull};
  if (!core_.held.TryHold(kExternalPort, {}, held, frame.bytes, wait)) RecordDrop(wait, {}, &ip);
  return false;
}

void Edge::SendToHost(const policy::PublicAddresses::Entry& entry, const IpPacket& ip, uint16_t gso_size,
                      const HairpinSource& hairpin, Duration delay) {
  Subject subject{context_.store.FindScope(entry.tenant)};
  subject.assignment = subject.tenant->assignment_table().Find(entry.assignment);
  const IpAddress address = GetPrivateAddress(*subject.assignment, ip.tuple.destination);
  const policy::Port* const port = subject.port =
      subject.tenant->FindPortByAddress(subject.assignment->network, address);
  PacketHeader header{
      .stamp = GetTenantEpoch(*subject.tenant),
      .source_port = PortId{entry.assignment},
      .hairpin_epoch = hairpin.epoch,
      .hairpin_source_port = hairpin.port,
      .tenant = entry.tenant,
      .sender = context_.address,
      .send_time = EncodeSendTime(context_.now),
      .flags = static_cast<uint16_t>(PacketHeader::kExternal | hairpin.orientations << kHairpinOrientationShift)};
  const Endpoint host = port != nullptr
                            ? core_.locations.Resolve(port->id, {port->binding, context_.store.GetTunnel(*port)}).peer
                            : Endpoint{};
  if (host == Endpoint{}) {
    context_.worker->host_inbox.needs_update = true;  // The relay may have deferred the port's creation.
    return RecordDrop({DropReason::kNoRoute}, header, &ip);
  }
  header.destination_port = port->id;
  header.destination_binding = port->binding;
  if (ip.IsSyn() && !AdmitSyn(port->id)) return RecordDrop({DropReason::kOutsideOpenLimit}, header, &ip);
  if (core_.locations.HasUnsavedLocation(port->id, port->binding)) header.flags |= PacketHeader::kUnsavedLocation;
  if (delay > Duration::zero()) [[unlikely]] {
    header.flags |= PacketHeader::kDelayed;
    if (hairpin.epoch == 0) header.entry_id = static_cast<uint32_t>(delay / 1ms);
  }
  StampPacket(subject, ip, host, header);
  header.flow_hash = GetFlowHash(ip);
  context_.worker->QueueTunnelPacket(entry.tenant, state_.detours.GetNextHop(context_.now, host), header, ip.bytes,
                                     header.flow_hash, gso_size);
}

// A flow's fragments stay in order with each other and with its whole packets.
uint8_t Edge::GetFlowHash(const IpPacket& ip) {
  if (ip.fragment == FragmentKind::kNone) [[likely]]
    return packet::ComputeFlowHash(ip.tuple);
  const size_t hash = absl::HashOf(ip.tuple.source.low, ip.tuple.destination.low, ip.fragment_id);
  uint8_t& flow_hash = fragment_flow_hashes_[hash % fragment_flow_hashes_.size()];
  if (ip.fragment == FragmentKind::kFirst) flow_hash = packet::ComputeFlowHash(ip.tuple);
  return flow_hash;
}

// The other gateway's stamp stays, and the host applies its own delivery gate.
void Edge::ForwardDetouredPacket(PacketHeader header, const IpPacket& ip) {
  const policy::Port* const port = context_.store.FindPort(header.destination_port);
  const Endpoint host = port != nullptr
                            ? core_.locations.Resolve(port->id, {port->binding, context_.store.GetTunnel(*port)}).peer
                            : Endpoint{};
  if (host == Endpoint{}) {
    context_.worker->host_inbox.needs_update = true;
    return RecordDrop({DropReason::kNoRoute}, header, &ip);
  }
  if (ip.tuple.protocol != IPPROTO_TCP) AddLocalDelay(core_, header);
  header.sender = context_.address;
  header.send_time = EncodeSendTime(context_.now);
  context_.worker->QueueTunnelPacket(header.tenant, host, header, ip.bytes, header.flow_hash);
}

void Edge::StampPacket(const Subject& subject, const IpPacket& ip, Endpoint host, PacketHeader& header) {
  // The receiver finds the flow of an ambiguous ICMP packet by itself, and may find another.
  const bool is_judged =
      header.hairpin_epoch == header.stamp && !HasAmbiguousIcmpFlow(ip) && !MayHaveUnsolicitedPorts(ip);
  if (!is_judged && !state_.cut_off_hosts.Contains(context_.now, host)) [[likely]]
    return;
  if (ip.HasInferredPorts() || GetClassifier(header.tenant).IsThrottled(context_.now)) return;
  for (const Orientations orientation : {kSourceOpened, kDestinationOpened}) {
    if ((GetPossibleOrientations(ip) & orientation) != 0 &&
        ComputeVerdict(subject, ip.tuple, orientation == kSourceOpened).IsAllowed())
      header.flags |= orientation;
  }
  if (is_judged) header.flags |= PacketHeader::kHairpinJudged;
}

bool Edge::AdmitSyn(PortId port) {
  if (context_.now >= syn_period_end_) {
    syn_counts_.clear();
    syn_period_end_ = context_.now + 1s;
  }
  return ++syn_counts_[port] <= kMaxSynsPerSecond;
}

void Edge::ProcessDatagram(const packet::TunnelDatagram& datagram, CoarseInstant min_arrival_time) {
  const PacketHeader& header = datagram.header;
  if (datagram.kind == Kind::kUnmarkable) return RecordDrop({DropReason::kCongestionMark}, header);
  IpPacket ip;
  if (datagram.kind != Kind::kPacket || !ParseWithHeader(datagram.payload, header, ip)) [[unlikely]]
    return RecordDrop({GetTunnelDropReason(datagram.kind)});
  if (!header.Has(PacketHeader::kExternal)) return RecordDrop({DropReason::kUnknownPort}, header, &ip);
  if (policy::IsAssignment(header.source_port)) [[unlikely]]
    return ForwardDetouredPacket(header, ip);
  ProcessPacket(header, ip, min_arrival_time, /*is_replay=*/false);
}

void Edge::ProcessPacket(const PacketHeader& header, const IpPacket& ip, CoarseInstant min_arrival_time,
                         bool is_replay) {
  lease::Lease lease;
  PacketDisposition disposition = RevalidatePacket(header, ip, lease.epoch);
  lease.expiry = context_.leases.GetDeliveryExpiry(lease.epoch);
  if (disposition.is_forward && lease.expiry <= context_.now) [[unlikely]] {  // The delivery gate.
    context_.worker->host_inbox.lease_senders.push_back(header.sender);
    disposition = {.reason = DropReason::kLeaseExpired, .timeout = kAnswerTimeout};
  }
  if (disposition.is_forward && !core_.held.empty()) [[unlikely]]
    disposition = core_.held.PollEarlierInbound(header.source_port, header.flow_hash).value_or(kForward);
  if (disposition.is_forward &&
      !state_.senders.RecordPacket(context_.now, context_.leases.GetFloor(context_.now).epoch, header, ip)) [[unlikely]]
    disposition = {DropReason::kOvertaken};
  if (disposition.is_forward) [[likely]] {
    if (context_.store.public_addresses().Contains(ip.tuple.destination)) [[unlikely]]
      return SendHairpin(header, ip, lease.epoch, min_arrival_time, is_replay);
    return SendToOutside(header, ip, lease);
  }
  const HeldPacket held{.stage = HeldPacket::Stage::kInbound,
                        .header = header,
                        .flow_hash = header.flow_hash,
                        .min_arrival_time = BoundArrivalTime(min_arrival_time)};
  if (!core_.held.TryHold(header.source_port, header.tenant, held, ip.bytes, disposition))
    RecordDrop(disposition, header, &ip);
}

PacketDisposition Edge::RevalidatePacket(const PacketHeader& header, const IpPacket& ip, Epoch& epoch) {
  const Orientations orientations = header.flags & (kSourceOpened | kDestinationOpened);
  if (orientations == 0) return {DropReason::kNoConnection};
  epoch = header.stamp;
  if (header.stamp >= context_.GetAppliedEpoch()) return kForward;
  Subject subject{context_.store.FindScope(header.tenant)};
  if (subject.tenant == nullptr) return {DropReason::kNoAssignment};
  const Epoch tenant_epoch = GetTenantEpoch(*subject.tenant);
  if (header.stamp >= tenant_epoch) return kForward;
  if (context_.leases.GetDeliveryExpiry(header.stamp) < context_.now + lease::kPeerRequestRemaining)
    state_.cut_off_hosts.AddHost(context_.now, header.sender);
  epoch = tenant_epoch;
  if (header.stamp >= subject.tenant->last_change()) return kForward;

  subject.assignment = subject.tenant->assignment_table().Find(ToNumber(header.destination_port));
  if (subject.assignment == nullptr) return {DropReason::kNoAssignment};
  subject.port = subject.tenant->FindPort(header.source_port);
  if (subject.port == nullptr) return {DropReason::kUnknownPort};
  if (header.stamp >= subject.tenant->GetLastChange(*subject.port)) return kForward;
  if (GetClassifier(header.tenant).IsThrottled(context_.now)) return kClassifierWait;
  for (const Orientations orientation : {kSourceOpened, kDestinationOpened}) {
    if ((orientations & orientation) == 0) continue;
    const policy::Verdict verdict = ComputeVerdict(subject, ip.tuple.Reverse(), orientation == kDestinationOpened);
    if (verdict.IsAllowed()) continue;
    return ip.IsSyn() ? VersionedVerdict{verdict}.GetDenial() : PacketDisposition{DropReason::kConnectionBlocked};
  }
  if (subject.port->binding <= header.stamp) return kForward;
  // The entry of a host that the port has left may have the wrong orientation.
  epoch = header.stamp;
  return context_.HasLease(epoch) || !context_.HasLease(tenant_epoch) ? kForward
                                                                      : PacketDisposition{DropReason::kFormerHost};
}

void Edge::SendHairpin(const PacketHeader& header, const IpPacket& ip, Epoch epoch, CoarseInstant min_arrival_time,
                       bool is_replay) {
  const auto* const entry = context_.store.public_addresses().Find(ip.tuple.destination, ip.tuple.ports.dst_port);
  if (entry == nullptr) return RecordDrop({DropReason::kNoAssignment}, header, &ip);
  // The address may have been another tenant's when the packet arrived.
  if (MayBeOlderThan(kMaxHairpinAge, min_arrival_time) &&
      header.stamp < context_.store.FindScope(entry->tenant)->last_change())
    return RecordDrop({DropReason::kStalePacket}, header, &ip);
  IpPacket copy = ip;
  if (is_replay) copy.bytes = context_.worker->CopyBytes(ip.bytes);
  // A switch of release 0.4.0 would reject the layout that has the source port.
  const bool names_port = context_.store.GetClusterVersion() >= policy::kClusterVersion;
  const bool is_delayed = header.Has(PacketHeader::kDelayed) ||
                          (ip.tuple.protocol != IPPROTO_TCP && MayBeOlderThan(kMaxInputSkew, min_arrival_time));
  SendToHost(*entry, copy, /*gso_size=*/0,
             {.epoch = epoch,
              .port = names_port ? header.source_port : PortId{},
              .orientations = static_cast<Orientations>(header.flags & (kSourceOpened | kDestinationOpened))},
             is_delayed ? kMaxInputSkew : Duration());
}

void Edge::SendToOutside(const PacketHeader& header, const IpPacket& ip, lease::Lease lease) {
  packet::Writer writer(context_.worker->output.ReserveVm(
      header.tenant, {}, packet::kVmLinkHeaderSize + ip.bytes.size(), header.flow_hash, lease));
  writer.Write<uint64_t>(ToNumber(kExternalPort));
  writer.WriteBytes(ip.bytes);
}

bool Edge::HandleMessage(const PeerMessage& message) {
  packet::Reader body(message.body);
  if (message.type == MessageType::kFirstFragment) {
    const auto [addresses, protocol_and_id, l4_port] = ReadFields<3>(body);
    if (body.is_valid()) state_.fragment_ports.AddPort(context_.now, {addresses, protocol_and_id}, l4_port);
  } else if (message.type == MessageType::kDetourRequest) {
    const policy::Host* const gateway = context_.store.FindHost(HostNumber{body.Read<uint64_t>()});
    if (body.is_valid() && gateway != nullptr)
      context_.outbox.Add(gateway->tunnel,
                          MessageWriter(MessageType::kDetourOffer, {message.peer.address, message.peer.port}));
  } else if (message.type == MessageType::kDetourOffer) {
    const auto [address, l4_port] = ReadFields<2>(body);
    if (body.is_valid())
      state_.detours.AddDetour(context_.now, {static_cast<uint32_t>(address), static_cast<uint16_t>(l4_port)},
                               message.peer);
  } else if (message.type == MessageType::kVerdictRequest) {
    const std::optional<FlowMessage> request = ReadFlowMessage(message.type, body);
    if (request && body.is_valid()) {
      AnswerVerdictRequest(message.peer, *request,
                           std::get<FlowMessage::VerdictRequest>(request->body).is_receiver_initiator);
    }
  } else if (message.type == MessageType::kHairpinQuery) {
    const HairpinQuery query = HairpinQuery::Read(body);
    if (const auto min_epoch = body.Read<uint64_t>(); body.is_valid())
      AnswerHairpinQuery(message.peer, query, min_epoch);
  }
  return body.is_valid();
}

void Edge::AnswerVerdictRequest(Endpoint peer, const FlowMessage& request, bool is_outside_initiator) {
  state_.cut_off_hosts.AddHost(context_.now, peer);
  Subject subject{.port = context_.store.FindPort(request.sending_port)};
  if (subject.port == nullptr) return;
  subject.tenant = context_.store.FindScope(subject.port->tenant->id());
  subject.assignment = subject.tenant->assignment_table().Find(ToNumber(request.receiving_port));
  if (subject.assignment == nullptr || GetClassifier(subject.tenant->id()).IsThrottled(context_.now) ||
      !ComputeVerdict(subject, request.key.ToTuple(), is_outside_initiator).IsAllowed())
    return;
  SendFlowMessage(context_, peer,
                  request.MakeAnswer(FlowMessage::VerdictAnswer{!is_outside_initiator, GetTenantEpoch(*subject.tenant),
                                                                subject.port->binding}));
}

Edge::Subject Edge::FindSubject(PortId port, const packet::Tuple& tuple) const {
  Subject subject{.port = context_.store.FindPort(port)};
  if (subject.port == nullptr) return subject;
  subject.tenant = context_.store.FindScope(subject.port->tenant->id());
  const auto* const entry = context_.store.public_addresses().Find(tuple.destination, tuple.ports.dst_port);
  if (entry != nullptr) subject.assignment = subject.tenant->assignment_table().Find(entry->assignment);
  return subject;
}

void Edge::AnswerHairpinQuery(Endpoint peer, const HairpinQuery& query, Epoch min_epoch) {
  const packet::Tuple tuple = query.key.ToTuple();
  const Subject receiver = FindSubject(query.port, tuple);
  const Subject sender = FindSubject(query.source_port, tuple.Reverse());
  if (receiver.port == nullptr || sender.port == nullptr) {
    context_.worker->host_inbox.needs_update = true;  // The relay may have deferred the port's creation.
    return;
  }
  HairpinAnswer answer{std::min(GetTenantEpoch(*receiver.tenant), GetTenantEpoch(*sender.tenant)), sender.port->binding,
                       receiver.assignment != nullptr && PortId{receiver.assignment->number} == query.assignment &&
                           sender.assignment != nullptr};
  // While one tenant lags, the other's verdicts are those of a later epoch.
  if (answer.epoch < min_epoch || GetTenantEpoch(*receiver.tenant) != GetTenantEpoch(*sender.tenant)) {
    if (sender.assignment == nullptr) return;
    MessageWriter message(MessageType::kHairpinSourceQuery);
    HairpinSourceQuery{PortId{sender.assignment->number}, peer, query}.Write(message);
    const policy::Port& port = *sender.port;
    return context_.outbox.Add(core_.locations.Resolve(port.id, {port.binding, context_.store.GetTunnel(port)}).peer,
                               message);
  }
  for (const policy::Scope* const tenant : {receiver.tenant, sender.tenant}) {
    if (GetClassifier(tenant->id()).IsThrottled(context_.now)) return;
  }
  for (const Orientations orientation : {kSourceOpened, kDestinationOpened}) {
    const bool is_source_initiator = orientation == kSourceOpened;
    if (answer.is_allowed && (query.orientations & orientation) != 0)
      answer.is_allowed = ComputeVerdict(receiver, tuple, is_source_initiator).IsAllowed();
    if (answer.is_allowed && (query.source_orientations & orientation) != 0)
      answer.is_allowed = ComputeVerdict(sender, tuple.Reverse(), !is_source_initiator).IsAllowed();
  }
  MessageWriter message(MessageType::kHairpinAnswer);
  query.Write(message);
  answer.Write(message);
  context_.outbox.Add(peer, message);
}

policy::Verdict Edge::ComputeVerdict(const Subject& subject, packet::Tuple tuple, bool is_outside_initiator) {
  tuple.destination = GetPrivateAddress(*subject.assignment, tuple.destination);
  return GetClassifier(subject.tenant->id())
      .ComputeExternalVerdict(context_.now, *subject.tenant, *subject.port, subject.assignment,
                              is_outside_initiator ? policy::Direction::kIngress : policy::Direction::kEgress,
                              MakeFlow(is_outside_initiator ? tuple : tuple.Reverse()), context_.costly_tenants,
                              VerdictUse::kPacket);
}

void Edge::RecordDrop(const PacketDisposition& drop, const PacketHeader& header, const IpPacket* ip) {
  core_.drops.RecordSample({.reason = drop.reason,
                            .tenant = header.tenant,
                            .source_port = header.source_port,
                            .destination_port = header.destination_port,
                            .tuple = ip != nullptr ? std::optional(ip->tuple) : std::nullopt,
                            .rule = drop.rule});
}

}  // namespace epochwall::datapath
