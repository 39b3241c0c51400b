#include "switch/pipeline/inbound.h"

namespace epochwall::datapath {
namespace {

using packet::PacketHeader;
using Kind = packet::TunnelDatagram::Kind;

[[gnu::always_inline]] inline Claim MakeClaim(const PacketHeader& header, const packet::IpPacket& ip) {
  const bool is_opening = header.Has(PacketHeader::kOpening) && !EPOCHWALL_IS_MUTANT("draft_no_opening_bit");
  unsigned flags = header.Has(PacketHeader::kFromInitiator) ? 0 : Entry::kInitiator;
  if (is_opening || ip.IsSyn()) flags |= Entry::kOpening;
  if (!is_opening && !ip.IsSyn() && !ip.IsSynAck()) flags |= Entry::kEstablished | Entry::kRebuilt;
  if (header.Has(PacketHeader::kGuessed)) flags |= Entry::kGuessed;
  return {header.source_port, static_cast<uint16_t>(flags), header.birth, header.stamp, header.stamp, header.sender};
}

// A header lacks the admission epoch that would order the two.
bool IsUndecidedRival(const Entry& entry, const Claim& claim) {
  return entry.remote_port == claim.remote_port && entry.HasAny(Entry::kGuessed) == claim.Has(Entry::kGuessed);
}

}  // namespace

void Inbound::ProcessBatch(std::span<const Datagram> datagrams, MessageHandler handle_message) {
  std::array<packet::ByteSpan, kBatchSize> payloads;
  std::ranges::transform(datagrams, payloads.begin(), &Datagram::bytes);
  core_.context.codec.DecodeBatch({payloads.data(), datagrams.size()}, decoded_.data());
  const conntrack::Table& table = core_.tracker.table();
  size_t packet_count = 0;
  for (const packet::TunnelDatagram& datagram : std::span(decoded_).first(datagrams.size())) {
    InboundPacket& packet = batch_[packet_count];
    if (datagram.kind == Kind::kPacket && ParseWithHeader(datagram.payload, datagram.header, packet.ip)) [[likely]] {
      packet.header = datagram.header;
      Locate(packet);
      table.PrefetchIndex(packet.key);
      ++packet_count;
    } else if (datagram.kind == Kind::kMessage) {
      handle_message(datagram);
    } else {
      core_.drops.Record(
          {datagram.kind == Kind::kForged ? DropReason::kAuthenticationFailed : DropReason::kMalformedTunnel});
    }
  }
  const std::span packets = std::span(batch_).first(packet_count);
  ProcessWithPrefetch(core_.tracker, packets, [&](const InboundPacket& packet) { Process(packet); });
  if (!packets.empty()) core_.peer_leases.NoteActivePeer(packets.back().header.sender);
}

void Inbound::ProcessPacket(const PacketHeader& header, const packet::IpPacket& ip) {
  InboundPacket packet{header, ip};
  Locate(packet);
  Process(packet);
}

[[gnu::always_inline]] inline void Inbound::Locate(InboundPacket& packet) const {
  const PortId port = packet.header.destination_port;
  packet.port = core_.ports.Find(port);
  core_.tracker.table().AssignKey(port, packet.ip.tuple.Reverse(), packet.key);
}

[[gnu::always_inline]] inline void Inbound::Process(const InboundPacket& packet) {
  if (packet.port == nullptr || !packet.port->IsBound()) [[unlikely]]
    return ProcessForAbsentPort(packet);
  if (AwaitsLaterCopy(core_.context, *packet.port, packet.ip) && TryHold(packet)) [[unlikely]]
    return;
  const Slot slot = core_.tracker.FindCurrent(*packet.port, packet.key);
  if (packet.header.Has(PacketHeader::kUnverified)) [[unlikely]]
    return ProcessUnverified(packet, slot);
  const Claim claim = MakeClaim(packet.header, packet.ip);
  if (slot == kNoSlot) return ProcessMismatch(packet, slot, claim);
  Entry& entry = core_.tracker.table().GetEntry(slot);
  if (!IsSameConnection(entry, claim) || (entry.IsTcp() && !TcpEntries::IsNextRemoteSegment(entry, packet.ip, claim)))
      [[unlikely]]
    return ProcessMismatch(packet, slot, claim);
  core_.reconciler.Confirm(*packet.port, slot, entry, claim);
  DeliverOnEntry(packet, slot, entry);
  // No reply has confirmed the sender's entry, and in a one-way stream none ever will.
  if (claim.Has(Entry::kOpening)) [[unlikely]]
    core_.exchange.SendEntry(claim.sender, slot);
}

void Inbound::ProcessUnverified(const InboundPacket& packet, Slot slot) {
  const PacketHeader& header = packet.header;
  if (packet.key.key.IsTcp()) slot = core_.tcp.SelectForUnverified(*packet.port, packet.key, packet.ip);
  if (slot != kNoSlot && core_.tracker.table().GetEntry(slot).remote_port == header.source_port) {
    // A TCP or ICMP reply shows that the other end has admitted the connection, though it has lost the entry.
    Entry& entry = core_.tracker.table().GetEntry(slot);
    if (entry.HasAny(Entry::kOpening) && !packet.ip.is_icmp_error &&
        (packet.ip.tuple.ports.is_icmp_reply ||
         conntrack::MatchesPosition(entry, conntrack::Sender::kRemote, packet.ip))) {
      core_.reconciler.Confirm(*packet.port, slot, entry, {});
    }
    DeliverAndAnswer(packet, slot);
  } else if (!IsRecovering(core_.context, *packet.port)) {
    Drop(packet, {DropReason::kNoConnection});
    core_.exchange.SendNoEntry(header.sender, header.source_port);
  } else if (!TryHold(packet)) {
    Drop(packet, {DropReason::kNoConnection});
  }
}

// A SYN is always judged as a new connection, also when it is repeated.
void Inbound::ProcessSyn(const InboundPacket& packet, Claim claim) {
  LocalPort& port = *packet.port;
  SetPosition(claim, conntrack::MakePosition(conntrack::Sender::kRemote, packet.ip));
  MergeResult result{core_.tcp.FindHandshake(port, packet.key, claim)};
  if (result.slot == kNoSlot) {
    result = core_.reconciler.Create(port, core_.tcp.Locate(packet.key), claim);
    if (result.slot == kNoSlot) return Drop(packet, result.refusal);
  } else if (!core_.context.CanAdmit(core_.context.time.now)) {
    return Drop(packet, {DropReason::kAdmissionClosed});
  }
  Entry& entry = core_.tracker.table().GetEntry(result.slot);
  core_.reconciler.Confirm(port, result.slot, entry, claim);
  DeliverOnEntry(packet, result.slot, entry);
}

void Inbound::ProcessSegment(const InboundPacket& packet, const Claim& claim) {
  // Either end's entry may have matched by chance. Only their records can decide, since a header lacks the epoch.
  const Slot match = packet.ip.IsSynAck() ? kNoSlot : core_.tcp.SelectMatch(*packet.port, packet.key, packet.ip, claim);
  if (match != kNoSlot && !IsSameConnection(core_.tracker.table().GetEntry(match), claim))
    return DeliverAndAnswer(packet, match, true);
  if (match == kNoSlot && conntrack::IsInferred(claim.origin) && IsRecovering(core_.context, *packet.port) &&
      TryHold(packet))
    return;

  const MergeResult result = core_.reconciler.MergeSegment(*packet.port, packet.key, claim, packet.ip);
  if (result.slot == kNoSlot)
    return conntrack::HasAcknowledgement(packet.ip) ? Drop(packet, result.refusal) : DeliverWithoutEntry(packet, claim);
  DeliverOnEntry(packet, result.slot, core_.tracker.table().GetEntry(result.slot));
  // A rebuilt entry asks for the epoch.
  if (match == kNoSlot && (core_.tracker.table().GetEntry(result.slot).origin & conntrack::kLacksEpoch) != 0)
    core_.exchange.SendEntry(claim.sender, result.slot, true);
}

// There is no entry, or one that may not be the packet's.
void Inbound::ProcessMismatch(const InboundPacket& packet, Slot slot, const Claim& claim) {
  if (packet.key.key.IsTcp()) return packet.ip.IsSyn() ? ProcessSyn(packet, claim) : ProcessSegment(packet, claim);
  if (DeferGuess(core_.context, *packet.port, slot, claim)) {
    if (!TryHold(packet)) Drop(packet, {DropReason::kQueueFull});
    return;
  }
  if (slot != kNoSlot && IsUndecidedRival(core_.tracker.table().GetEntry(slot), claim)) {
    return DeliverAndAnswer(packet, slot, true);
  }
  // The sender may since have learnt better, and this end cannot tell.
  if (slot == kNoSlot && claim.Has(Entry::kGuessed) && MayLackEntries(core_.context, *packet.port)) {
    HeldPacket* held = TryHold(packet, HoldQueue::kAnswerTimeout);
    if (held == nullptr) return Drop(packet, {DropReason::kNoConnection});
    if (core_.held.ScheduleRequest(*held))
      core_.exchange.RequestEntry(claim.sender, *packet.port, packet.key.key, claim.remote_port);
    return;
  }
  const MergeResult result = core_.reconciler.Merge(*packet.port, {packet.key, slot}, claim);
  if (result.slot == kNoSlot) return Drop(packet, result.refusal);
  Entry& entry = core_.tracker.table().GetEntry(result.slot);
  if (!IsSameConnection(entry, claim)) return DeliverAndAnswer(packet, result.slot);
  DeliverOnEntry(packet, result.slot, entry);
  // A guess is confirmed at once. If this end were wiped and guessed too, only wall clocks could order the two.
  // A rebuilt entry asks for the admission epoch that the header lacks.
  const bool is_rebuilt = entry.HasAny(Entry::kRebuilt);
  if (claim.Has(Entry::kGuessed) || is_rebuilt) core_.exchange.SendEntry(claim.sender, result.slot, is_rebuilt);
}

// For a TCP packet that shows no position from which to rebuild an entry.
void Inbound::DeliverWithoutEntry(const InboundPacket& packet, const Claim& claim) {
  const Judgement judgement = core_.reconciler.JudgeClaim(*packet.port, packet.key, claim);
  if (!judgement.IsAllowed()) return Drop(packet, judgement.GetRefusal());
  if (claim.Has(Entry::kOpening) && !core_.context.CanAdmit(core_.context.time.now)) {
    return Drop(packet, {DropReason::kAdmissionClosed});
  }
  Deliver(packet, judgement.epoch, judgement.peer);
}

// For a packet whose sender lacks this entry, so that the header says nothing about the entry's verdict.
void Inbound::DeliverAndAnswer(const InboundPacket& packet, Slot slot, bool is_disputed) {
  Entry& entry = core_.tracker.table().GetEntry(slot);
  const PacketHeader& header = packet.header;
  const Epoch epoch = core_.tracker.GetEffectiveEpoch(entry);
  const bool can_deliver = entry.IsAllowed() && core_.context.leases.GetDeliveryExpiry(epoch) > core_.context.time.now;
  // The sender's entry may refute this one, or bring a newer stamp.
  const auto is_claim_denied = [&] {
    return entry.IsTcp() &&
           !core_.reconciler.JudgeClaim(*packet.port, packet.key, MakeClaim(header, packet.ip)).IsAllowed();
  };
  const bool is_doubtful = entry.HasAll(Entry::kGuessed | Entry::kOpening) ||
                           (is_disputed && (entry.HasAny(Entry::kRestored) || is_claim_denied()));
  const bool awaits_answer = is_doubtful || (!can_deliver && (is_disputed || header.stamp > epoch));
  if (HeldPacket* held = awaits_answer ? TryHold(packet, HoldQueue::kAnswerTimeout) : nullptr) {
    if (!core_.held.ScheduleRequest(*held)) return;
    if (entry.IsAllowed() && !can_deliver) core_.peer_leases.RequestFromSender(header.sender);
    return core_.exchange.SendEntry(header.sender, slot, true);
  }
  if (is_doubtful) {
    Drop(packet, {DropReason::kNoConnection});
  } else {
    DeliverOnEntry(packet, slot, entry);
  }
  core_.exchange.SendEntry(header.sender, slot, is_disputed);
}

// The port has migrated away, is about to arrive, or is gone.
void Inbound::ProcessForAbsentPort(const InboundPacket& packet) {
  const PacketHeader& header = packet.header;
  Context& context = core_.context;
  const LocalPort* port = packet.port;
  const bool has_left = port != nullptr && !port->is_deleted;
  // A sender that knew of the departure and still sent here knows that the port is coming back.
  if (has_left && header.stamp < port->unbound_epoch && port->moved_to != Endpoint{} &&
      !header.Has(PacketHeader::kRedirected)) {
    PacketHeader redirected = header;
    redirected.flags |= PacketHeader::kRedirected;
    ++context.counters.redirected_packets;
    return context.SendPacket(port->moved_to, redirected, packet.ip.bytes, packet.key.hash);
  }
  const bool may_arrive = header.Has(PacketHeader::kRedirected) || header.stamp > context.GetAppliedEpoch();
  if (!(has_left || may_arrive) || !TryHold(packet)) Drop(packet, {DropReason::kUnknownPort});
}

[[gnu::always_inline]] inline void Inbound::DeliverOnEntry(const InboundPacket& packet, Slot slot, Entry& entry) {
  if (!entry.IsAllowed()) [[unlikely]]
    return Drop(packet, {DropReason::kConnectionBlocked});

  // A packet that the VM never sees must not move the entry ahead of it.
  if (Deliver(packet, core_.tracker.GetEffectiveEpoch(entry), entry.GetPeer())) [[likely]]
    core_.tracker.RecordPacket(slot, entry, conntrack::Sender::kRemote, packet.ip);
}

// The delivery gate. Every packet that reaches a VM from another VM passes here. Returns whether it did.
[[gnu::always_inline]] inline bool Inbound::Deliver(const InboundPacket& packet, Epoch verdict_epoch, Endpoint peer) {
  Context& context = core_.context;
  // A host that the source port has left speaks for it only at the epoch of its stamp, which leases soon leave behind.
  const Epoch effective_epoch =
      packet.header.sender == peer ? verdict_epoch : std::min(verdict_epoch, packet.header.stamp);
  Instant deadline = context.leases.GetDeliveryExpiry(effective_epoch);
  if (EPOCHWALL_IS_MUTANT("mutant_no_delivery_gate")) deadline = Instant::max();
  if (deadline <= context.time.now) [[unlikely]] {
    if (effective_epoch < context.GetAppliedEpoch()) {
      Drop(packet, {DropReason::kFormerHost});
      return false;
    }
    core_.peer_leases.RequestFromSender(packet.header.sender);
    // Leases do not survive a restart, and the first is one round trip away.
    const bool is_starting = context.time.now < context.start_time + HoldQueue::kAnswerTimeout;
    if (!is_starting || !TryHold(packet, HoldQueue::kAnswerTimeout)) Drop(packet, {DropReason::kLeaseExpired});
    return false;
  }
  if (EPOCHWALL_IS_MUTANT("mutant_no_batch_void")) deadline = Instant::max();
  const LocalPort& port =
      EPOCHWALL_IS_MUTANT("mutant_cross_tenant_delivery") ? FindPortOfOtherTenant(packet) : *packet.port;
  ++context.counters.delivered_packets;
  WriteFrame(port, packet.ip.bytes, packet.key.hash, deadline);
  return true;
}

void Inbound::WriteFrame(const LocalPort& port, packet::ByteSpan ip_packet, uint32_t flow_hash, Instant deadline) {
  const size_t size = packet::kVmLinkHeaderSize + ip_packet.size();
  packet::Writer writer(core_.context.output.ReserveVm(port.udp_address, size, flow_hash, deadline));
  writer.Write<uint64_t>(ToNumber(port.id));
  writer.WriteBytes(ip_packet);
}

// For mutant_cross_tenant_delivery.
const LocalPort& Inbound::FindPortOfOtherTenant(const InboundPacket& packet) const {
  const LocalPort& port = *packet.port;
  for (const auto& [id, other] : core_.ports.ports()) {
    if (other.IsBound() && other.tenant != port.tenant) return other;
  }
  return port;
}

HeldPacket* Inbound::TryHold(const InboundPacket& packet, Duration timeout) {
  return core_.held.TryHold(core_.ports.GetTenant(packet.port).id, false, packet.header, packet.ip.bytes, timeout);
}

void Inbound::Drop(const InboundPacket& packet, Refusal refusal) {
  core_.drops.Record(refusal,
                     {packet.port, packet.header.source_port, packet.header.destination_port, &packet.ip.tuple});
}

}  // namespace epochwall::datapath
