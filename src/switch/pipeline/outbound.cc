#include "switch/pipeline/outbound.h"

#include "switch/packet/builder.h"

namespace epochwall::datapath {
namespace {

using packet::FragmentKind;
using packet::IpPacket;
using packet::PacketHeader;

// For this long after a port appears on a switch, a connection from before may still be alive without an entry.
constexpr Duration kGuessPeriod = std::chrono::seconds(conntrack::kRepliedTimeoutSeconds);

// Null, with the reason in `refusal`, if the packet is spoofed or has nowhere to go.
const policy::Port* FindRoute(const LocalPort& port, const packet::Tuple& tuple, std::optional<Refusal>& refusal) {
  if (!port.policy->OwnsAddress(tuple.source)) {
    refusal = {DropReason::kSpoofedSource};
    return nullptr;
  }
  const policy::Port* remote = port.policy->tenant->FindPortByAddress(port.policy->network, tuple.destination);
  if (remote != nullptr && remote->host->tunnel != Endpoint{}) return remote;
  refusal = {DropReason::kNoRoute};
  return nullptr;
}

bool IsIrregular(const IpPacket& ip) {
  return ip.fragment != FragmentKind::kNone || ip.is_icmp_error || ip.bytes.size() > packet::kOverlayMtu;
}

PortId GetPortId(const policy::Port* port) { return port != nullptr ? port->id : PortId{}; }

}  // namespace

OpenDecision DecideOpen(const Core& core, Instant now, const LocalPort& port, const packet::Tuple& tuple,
                        bool needs_entry) {
  OpenDecision decision;
  decision.remote = FindRoute(port, tuple, decision.refusal);
  if (decision.remote == nullptr) return decision;
  decision.judgement = Judge(core.context, port, tuple, decision.remote, true);
  if (!decision.judgement.IsAllowed()) {
    decision.refusal = decision.judgement.GetRefusal();
  } else if (!core.context.CanAdmit(now)) {
    decision.refusal = {DropReason::kAdmissionClosed};
  } else if (needs_entry) {
    decision.refusal = core.tracker.CheckCapacity(port, true);
  }
  return decision;
}

void Outbound::ProcessBatch(std::span<const Datagram> frames) {
  const conntrack::Table& table = core_.tracker.table();
  size_t packet_count = 0;
  for (const Datagram& frame : frames) {
    OutboundPacket& packet = batch_[packet_count];
    if (!Parse(frame, packet)) continue;
    table.AssignKey(packet.port->id, packet.ip.tuple, packet.key);
    table.PrefetchIndex(packet.key);
    ++packet_count;
  }
  const std::span packets = std::span(batch_).first(packet_count);
  ProcessWithPrefetch(core_.tracker, packets, [&](const OutboundPacket& packet) {
    if (IsIrregular(packet.ip)) [[unlikely]]
      return ProcessIrregular(*packet.port, packet.ip);
    Process(packet);
  });
}

[[gnu::always_inline]] inline bool Outbound::Parse(const Datagram& frame, OutboundPacket& packet) {
  if (frame.bytes.size() < packet::kVmLinkHeaderSize) [[unlikely]] {
    core_.drops.Record({DropReason::kMalformedPacket});
    return false;
  }
  const PortId id{packet::Load<uint64_t>(frame.bytes.data())};
  packet.port = core_.ports.FindBound(id);
  DropReason reason = DropReason::kMalformedPacket;
  if (packet.port == nullptr) {
    reason = DropReason::kUnknownPort;
  } else if (packet.port->udp_address != frame.source) {
    reason = DropReason::kWrongVmAddress;
  } else if (packet::ParseIpPacket(frame.bytes.subspan(packet::kVmLinkHeaderSize), packet.ip)) [[likely]] {
    return true;
  }
  core_.drops.Record({reason}, {packet.port, id});
  return false;
}

void Outbound::ProcessPacket(LocalPort& port, const IpPacket& ip) {
  Process({ip, &port, core_.tracker.table().Hash(conntrack::Key::FromTuple(port.id, ip.tuple))});
}

// An entry vouches for the addresses in its key. These packets act before, or apart from, that check.
void Outbound::ProcessIrregular(LocalPort& port, IpPacket ip) {
  if (!port.policy->OwnsAddress(packet::GetSourceAddress(ip))) return Drop(port, ip, {DropReason::kSpoofedSource});
  if (ip.bytes.size() > packet::kOverlayMtu) return ProcessOversized(port, ip);
  if (ip.fragment != FragmentKind::kNone) return ProcessFragment(port, ip);
  ProcessPacket(port, ip);
}

void Outbound::ProcessOversized(LocalPort& port, const IpPacket& ip) {
  const packet::Tuple& tuple = ip.tuple;
  if (tuple.source.family == IpFamily::kV4 && (packet::Load<uint16_t>(&ip.bytes[6]) & packet::kIpv4DontFragment) == 0) {
    const uint16_t fragment_id = packet::Load<uint16_t>(&ip.bytes[4]);
    for (const packet::Bytes& bytes : packet::SplitIntoFragments(ip.bytes, packet::kOverlayMtu, fragment_id)) {
      IpPacket fragment;
      if (!packet::ParseIpPacket(bytes, fragment)) return Drop(port, ip, {DropReason::kMalformedPacket});
      ProcessFragment(port, fragment);
    }
    return;
  }
  Drop(port, ip, {DropReason::kTooBig});
  if (ip.is_icmp_error) return;
  // The error holds nothing but the VM's own bytes, so it needs no verdict.
  const packet::Bytes error =
      packet::PacketBuilder(tuple.destination, tuple.source).BuildTooBig(packet::kOverlayMtu, ip.bytes);
  inbound_.WriteFrame(port, error, 0, Instant::max());
}

void Outbound::ProcessFragment(LocalPort& port, IpPacket& ip) {
  const Instant now = core_.context.time.now;
  if (!port.fragments) port.fragments = std::make_unique<FragmentTracker>();
  if (ip.fragment == FragmentKind::kFirst) {
    ProcessPacket(port, ip);
    for (const packet::Bytes& bytes : port.fragments->AddFirstFragment(now, ip)) {
      IpPacket later;
      if (packet::ParseIpPacket(bytes, later)) ProcessFragment(port, later);
    }
    return;
  }
  switch (port.fragments->ResolveLaterFragment(now, ip)) {
    case FragmentTracker::Match::kFound:
      return ProcessPacket(port, ip);
    case FragmentTracker::Match::kOverlapsHeaders:
      return Drop(port, ip, {DropReason::kFragmentOverlap});
    case FragmentTracker::Match::kUnknown:
      if (!port.fragments->AddWaitingFragment(now, ip)) core_.drops.Record({DropReason::kQueueFull}, {&port, port.id});
  }
}

[[gnu::always_inline]] inline void Outbound::Process(const OutboundPacket& packet) {
  if (AwaitsLaterCopy(core_.context, *packet.port, packet.ip) && TryHold(packet, HoldQueue::kRecoveryTimeout))
      [[unlikely]]
    return;
  const Slot slot = core_.tracker.FindCurrent(*packet.port, packet.key);
  if (packet.key.key.IsTcp() &&
      (slot == kNoSlot || !TcpEntries::IsNextLocalSegment(core_.tracker.table().GetEntry(slot), packet.ip)))
      [[unlikely]] {
    return packet.ip.IsSyn() ? ProcessSyn(packet) : ProcessSegment(packet);
  }
  if (slot == kNoSlot) return ProcessMiss(packet);
  if (!core_.tracker.table().GetEntry(slot).IsAllowed()) [[unlikely]]
    return ProcessBlocked(packet, slot);
  SendOnEntry(packet, slot);
}

void Outbound::ProcessSegment(const OutboundPacket& packet) {
  const Slot slot = core_.tcp.SelectForLocal(*packet.port, packet.key, packet.ip, core_.held.IsReplaying());
  if (slot == kNoSlot) return ProcessMiss(packet);
  if (!core_.tracker.table().GetEntry(slot).IsAllowed()) return ProcessBlocked(packet, slot);
  SendOnEntry(packet, slot);
}

// Not a SYN. The packet opens a connection, or belongs to one whose entry is lost, or is stray.
void Outbound::ProcessMiss(const OutboundPacket& packet) {
  const packet::Tuple& tuple = packet.ip.tuple;
  LocalPort& port = *packet.port;
  const bool may_open = tuple.protocol != IPPROTO_TCP && !packet.ip.is_icmp_error && !tuple.ports.is_icmp_reply;
  // An ICMP request is the one other packet that shows its own orientation.
  const bool is_certain_open = may_open && tuple.IsIcmp();
  const bool must_wait = !is_certain_open && IsRecovering(core_.context, port);

  if (may_open && !must_wait) {
    const OpenDecision decision = AttemptOpen(packet, true);
    if (!decision.refusal) return Open(packet, {packet.key}, MakeOpeningClaim(packet, decision), decision.judgement);
    // The drop is already counted, but the packet may yet prove to be a reply, or to need no admission.
    const bool may_pass = !is_certain_open || decision.refusal->reason == DropReason::kAdmissionClosed;
    if (decision.remote != nullptr && may_pass && port.limiter.IsOpen(core_.context.time.now) &&
        !EPOCHWALL_IS_MUTANT("draft_udp_not_forwarded")) {
      SendUnverified(packet, *decision.remote);
    }
    return;
  }
  std::optional<Refusal> refusal;
  const policy::Port* remote = FindRoute(port, tuple, refusal);
  if (HeldPacket* held = must_wait ? TryHold(packet, HoldQueue::kRecoveryTimeout) : nullptr) {
    if (remote != nullptr && core_.held.ScheduleRequest(*held))
      core_.exchange.RequestEntry(remote->host->tunnel, port, packet.key.key, remote->id);
  } else if (remote == nullptr) {
    Drop(port, packet.ip, *refusal);
  } else if (!port.limiter.IsOpen(core_.context.time.now)) {
    Drop(port, packet.ip, {DropReason::kUnverifiedRateLimit}, remote->id);
  } else {
    SendUnverified(packet, *remote);
  }
}

// A SYN is always judged as a new connection, also when it is repeated.
void Outbound::ProcessSyn(const OutboundPacket& packet) {
  const OpenDecision decision = AttemptOpen(packet, false);
  if (decision.refusal) return;
  const Claim claim = MakeOpeningClaim(packet, decision);
  const Slot slot = core_.tcp.FindHandshake(*packet.port, packet.key, claim);
  if (slot != kNoSlot && core_.tracker.table().GetEntry(slot).IsAllowed()) return SendOnEntry(packet, slot);
  const Location location = core_.tcp.Locate(packet.key);
  if (const auto refusal = location.slot == kNoSlot ? core_.tracker.CheckCapacity(*packet.port, true) : std::nullopt) {
    return Drop(*packet.port, packet.ip, *refusal, claim.remote_port);
  }
  Open(packet, location, claim, decision.judgement);
}

void Outbound::ProcessBlocked(const OutboundPacket& packet, Slot slot) {
  Entry& entry = core_.tracker.table().GetEntry(slot);
  // The VM has completed the handshake, so the entry must not expire like an unanswered SYN's.
  if (!entry.HasAny(Entry::kEstablished) && conntrack::IsDataOrAck(packet.ip)) {
    entry.flags |= Entry::kEstablished;
    core_.tracker.table().MarkChanged(slot);
  }
  const PortId remote_port = entry.remote_port;
  // An unconfirmed entry may have the wrong orientation, or have lost a newer stamp in a restart.
  // For TCP, the other end's better entry may be in a second answer, or may have been restored since the last.
  const bool awaits_answers = entry.IsTcp() && (core_.held.IsReplaying() || conntrack::IsInferred(entry.origin));
  const bool is_doubtful =
      (entry.HasAny(Entry::kRestored | Entry::kGuessed) || awaits_answers) && !EPOCHWALL_IS_MUTANT("draft_older_wins");
  HeldPacket* held = is_doubtful ? TryHold(packet, HoldQueue::kAnswerTimeout) : nullptr;
  // A recovery's longer deadline would let the segment pass on the tuple's next connection.
  if (held != nullptr && entry.IsTcp())
    held->deadline = std::min(held->deadline, core_.context.time.now + HoldQueue::kAnswerTimeout);
  if (held == nullptr) Drop(*packet.port, packet.ip, {DropReason::kConnectionBlocked}, remote_port);
  if (held != nullptr ? core_.held.ScheduleRequest(*held) : is_doubtful && !core_.held.IsReplaying()) {
    core_.exchange.RequestEntry(entry.GetPeer(), *packet.port, packet.key.key, remote_port);
  }
}

// Counts the rule hits, and the drop if the open is refused.
OpenDecision Outbound::AttemptOpen(const OutboundPacket& packet, bool needs_entry) {
  const OpenDecision decision = DecideOpen(core_, core_.context.time.now, *packet.port, packet.ip.tuple, needs_entry);
  if (packet.ip.fragment != FragmentKind::kLater) packet.port->tenant->CountRuleHits(decision.judgement.verdict);
  if (decision.refusal) Drop(*packet.port, packet.ip, *decision.refusal, GetPortId(decision.remote));
  return decision;
}

Claim Outbound::MakeOpeningClaim(const OutboundPacket& packet, const OpenDecision& decision) const {
  const LocalPort& port = *packet.port;
  Claim claim{decision.remote->id, Entry::kInitiator | Entry::kOpening, GetBirth(), decision.judgement.epoch};
  if (packet.ip.IsSyn()) {
    SetPosition(claim, conntrack::MakePosition(conntrack::Sender::kLocal, packet.ip));
  } else if (!packet.ip.tuple.IsIcmp() && core_.context.time.now < port.bound_at + kGuessPeriod) {
    claim.flags |= Entry::kGuessed;
    claim.origin = std::max(claim.origin, port.min_birth);
    claim.admission_epoch = std::max(claim.admission_epoch, port.min_guess_epoch);
  }
  return claim;
}

void Outbound::Open(const OutboundPacket& packet, const Location& location, const Claim& claim,
                    const Judgement& judgement) {
  const Slot slot = core_.tracker.Install(*packet.port, location.key, location.slot, claim, judgement);
  if (slot == kNoSlot) return Drop(*packet.port, packet.ip, {DropReason::kTableFull}, claim.remote_port);
  ++core_.context.counters.admitted_connections;
  SendOnEntry(packet, slot);
}

// A sender that is cut off still forwards, with its old stamp, and leaves the decision to the receiver.
[[gnu::always_inline]] inline void Outbound::SendOnEntry(const OutboundPacket& packet, Slot slot) {
  Entry& entry = core_.tracker.table().GetEntry(slot);
  core_.tracker.RecordPacket(slot, entry, conntrack::Sender::kLocal, packet.ip);
  const unsigned flags = (entry.HasAny(Entry::kInitiator) ? PacketHeader::kFromInitiator : 0) |
                         (entry.HasAny(Entry::kOpening) ? PacketHeader::kOpening : 0) |
                         (entry.HasAny(Entry::kGuessed) ? PacketHeader::kGuessed : 0);
  PacketHeader header{.stamp = core_.tracker.GetEffectiveEpoch(entry),
                      .destination_port = entry.remote_port,
                      .birth = entry.origin,
                      .flags = static_cast<uint8_t>(flags)};
  Send(packet, header, entry.GetPeer());
}

void Outbound::SendUnverified(const OutboundPacket& packet, const policy::Port& remote) {
  ++core_.context.counters.unverified_packets;
  PacketHeader header{
      .stamp = core_.context.GetAppliedEpoch(), .destination_port = remote.id, .flags = PacketHeader::kUnverified};
  Send(packet, header, remote.host->tunnel);
}

[[gnu::always_inline]] inline void Outbound::Send(const OutboundPacket& packet, PacketHeader& header, Endpoint peer) {
  Context& context = core_.context;
  if (peer == Endpoint{}) [[unlikely]]
    return Drop(*packet.port, packet.ip, {DropReason::kNoRoute}, header.destination_port);
  header.source_port = packet.port->id;
  header.sender = context.address;
  header.vni = packet.port->vni;
  CopyFlowToHeader(packet.ip.tuple, header);
  if (peer == context.address) return inbound_.ProcessPacket(header, packet.ip);
  ++context.counters.forwarded_packets;
  context.SendPacket(peer, header, packet.ip.bytes, packet.key.hash);
}

HeldPacket* Outbound::TryHold(const OutboundPacket& packet, Duration timeout) {
  PacketHeader header{.source_port = packet.port->id};
  CopyFlowToHeader(packet.ip.tuple, header);
  return core_.held.TryHold(packet.port->tenant->id, true, header, packet.ip.bytes, timeout);
}

void Outbound::Drop(const LocalPort& port, const IpPacket& ip, Refusal refusal, PortId destination) {
  core_.drops.Record(refusal, {&port, port.id, destination, &ip.tuple});
}

uint64_t Outbound::GetBirth() const {
  return std::chrono::duration_cast<std::chrono::milliseconds>(core_.context.time.wall.time_since_epoch()).count();
}

}  // namespace epochwall::datapath
