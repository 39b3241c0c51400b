// Inbound's path for packets from a gateway. Their header names the assignment and the port, and no address is trusted.
//
// The tuple is translated before the lookup, and the bytes only at delivery, so a packet that is held or redirected is
// still as the gateway sent it. inbound_plan.h decides as for any sender without an entry.
#include "protocol/policy/cluster_version.h"
#include "switch/conntrack/pins.h"
#include "switch/packet/builder.h"
#include "switch/packet/tcp_burst.h"
#include "switch/packet/translation.h"
#include "switch/pipeline/address_owners.h"
#include "switch/pipeline/external_outbound.h"
#include "switch/pipeline/ingress.h"
#include "switch/pipeline/outside_opens.h"
#include "switch/pipeline/visit_charge.h"

namespace epochwall::datapath {
namespace {

using conntrack::HandshakeStep;
using packet::FragmentKind;

// Records a fragment's L4 fields in its header, which also keeps a replay from resolving it again.
PacketDisposition ResolveFragment(Core& core, InboundPacket& packet) {
  LocalPort& port = *packet.port;
  IpPacket& ip = packet.ip;
  const Instant now = core.context.now;
  std::unique_ptr<FragmentTracker>& fragments = port.GetExternalState().fragments;
  if (!fragments) {
    fragments =
        std::make_unique<FragmentTracker>(now, core.port_states.GetStorage(port), PortRowKind::kOutsideFirstFragment);
  }
  if (ip.fragment == FragmentKind::kFirst) {
    fragments->AddFirstFragment(now, ip);
    core.held.RequestReplay(port.id);
  } else if (const auto match = fragments->ResolveLaterFragment(now, ip); match != FragmentTracker::Match::kFound) {
    if (match == FragmentTracker::Match::kOverlapsHeaders) return {DropReason::kFragmentOverlap};
    return {.reason = DropReason::kFragmentTimeout, .timeout = FragmentTracker::kTimeout, .may_be_denied = true};
  }
  SetInferredFlow(ip, packet.header);
  return kForward;
}

PacketDisposition TranslateTuple(Core& core, InboundPacket& packet) {
  LocalPort& port = *packet.port;
  const PacketHeader& header = packet.header;
  packet::Tuple& tuple = packet.ip.tuple;
  const policy::Assignment* const assignment = FindAssignment(port, header.source_port);
  if (assignment == nullptr) {
    const bool may_arrive = header.stamp > port.GetAppliedEpoch(core.context);
    return {.reason = DropReason::kNoAssignment, .timeout = may_arrive ? kMaxWait : Duration(), .may_be_denied = true};
  }
  if (!assignment->HasPublicAddress(tuple.destination)) return {DropReason::kMalformedTunnel};
  if (packet.ip.fragment != FragmentKind::kNone && !header.Has(PacketHeader::kHasInferredPorts)) {
    if (const PacketDisposition result = ResolveFragment(core, packet); !result.is_forward) return result;
  }
  if (assignment->IsTranslated()) tuple.destination = assignment->private_address;
  if (!assignment->IsBlock()) return kForward;
  const conntrack::Key key = conntrack::Key::FromTuple(tuple.Reverse());
  const std::optional<uint16_t> private_port =
      FindPrivatePort(core.context, port, {header.source_port, tuple.ports.dst_port}, key);
  if (private_port) {
    packet.public_l4_port = std::exchange(tuple.ports.dst_port, *private_port);
    return kForward;
  }
  if (packet.ip.IsSyn()) return {DropReason::kNoConnection};
  if (port.replicas->IsRestored())
    return port.GetExternalState().snat.is_complete ? PacketDisposition{DropReason::kNoConnection} : kSnatIndexWait;
  port.replicas->PollRestore(key);  // Lets the planner delist a silent holder.
  return kRestoreWait;
}

// The delivery gate, for a packet that `orientations` allow at `epoch`. Sets `lease` if it returns kForward.
PacketDisposition CheckLease(Core& core, const InboundPacket& packet, Orientations orientations, Epoch epoch,
                             lease::Lease& lease) {
  const Context& context = core.context;
  lease = {epoch, context.leases.GetDeliveryExpiry(epoch)};
  if (lease.expiry <= context.now) return {.reason = DropReason::kLeaseExpired, .timeout = kAnswerTimeout};
  return packet.header.hairpin_epoch != 0 ? core.hairpins.CheckPacket(packet, orientations, lease) : kForward;
}

bool HasOutsideSource(Core& core, const InboundPacket& packet) {
  const VisitCharge charge(core.context, *packet.port);
  return IsOutsideAddress(MakeReceiverQuery(*packet.port, packet.ip.tuple.Reverse()));
}

// A router on the path may have any address that is not the tenant's, even a link-local one.
bool IsErrorFromTenantAddress(Core& core, const InboundPacket& packet) {
  const VisitCharge charge(core.context, *packet.port);
  const IpAddress source = packet::GetSourceAddress(packet.ip);
  if (source == packet.ip.tuple.source) return false;  // The connection's peer.
  const LocalPort& port = *packet.port;
  const std::optional<policy::Route> route =
      policy::FindSelectedRoute({*port.scope, *port.policy, packet.ip.tuple.destination, source});
  const policy::Port* const owner = port.scope->FindPortByAddress(port.network, source);
  return (route && route->prefix_length > 0) || (owner != nullptr && policy::GetMatchLength(*owner, source) > 0);
}

// Whether another owner of the address may have the connection of a TCP packet, and has not been asked.
bool MayBeForOtherOwner(const Context& context, const InboundPacket& packet) {
  const LocalPort& port = *packet.port;
  const IpAddress& address = packet.ip.tuple.destination;
  // A switch of release 0.4.0 answers no query.
  if (packet.public_l4_port != 0 || context.store.GetClusterVersion() < policy::kClusterVersion ||
      !port.scope->HasOtherOwner(port.network, address, port.id))
    return false;
  // The port's previous host sets that flag too.
  return !packet.header.Has(PacketHeader::kRedirected) ||
         port.scope->FindPortByAddress(port.network, address)->id == port.id;
}

// Whether the destination is the port's fixed IP, and no other port can have connections with it, enabled or not.
bool IsExclusiveAddress(const InboundPacket& packet) {
  const LocalPort& port = *packet.port;
  const IpAddress& address = packet.ip.tuple.destination;
  return packet.public_l4_port != 0 ||
         (HasFixedIp(*port.policy, address) && port.scope->IsSoleOwner(*port.policy, address) &&
          !port.scope->HasOtherOwner(port.network, address, port.id));
}

bool HasForeignNumbers(const Entry& entry, const IpPacket& ip) {
  return entry.tcp.local_sequence != 0 && HasSequenceNumbers(ip) && (ip.tcp_flags & packet::kTcpAck) != 0 &&
         ip.tcp_sequence != entry.tcp.remote_sequence && !IsPlausibleAcknowledgement(entry, ip.tcp_acknowledgement);
}

// Returns false if `owner` has no host.
bool TryRedirectToOwner(Core& core, Ingress& ingress, const InboundPacket& packet, PortId owner) {
  Context& context = core.context;
  const policy::Port* const next = packet.port->scope->FindPort(owner);
  if (next == nullptr) return false;
  const Endpoint peer = core.locations.Resolve(next->id, {next->binding, context.store.GetTunnel(*next)}).peer;
  if (peer == Endpoint{}) return false;
  PacketHeader header = packet.header;
  header.destination_port = next->id;
  header.destination_binding = next->binding;
  header.stamp = std::max(header.stamp, next->binding);
  // The gateway's verdict was about this port, and the next one resolves a fragment again.
  header.flags &= ~(PacketHeader::kConnectionFlags | PacketHeader::kHairpinJudged | PacketHeader::kUnsavedLocation |
                    PacketHeader::kHasInferredPorts | PacketHeader::kSynFragment);
  header.flags |= PacketHeader::kRedirected;
  ++context.counters.redirected_packets;
  const packet::ByteSpan bytes = context.worker->CopyBytes(packet.ip.bytes);
  if (peer != context.address) {
    context.worker->QueueTunnelPacket(kUnknownTenant, peer, header, bytes, header.flow_hash);
  } else if (!context.IsInShard(next->id)) {
    context.worker->QueueLocalPacket(header, bytes);
  } else if (IpPacket ip; ParseWithHeader(bytes, header, ip)) {
    ingress.ProcessPacket(header, ip);
  }
  return true;
}

// Only the SYN's real source knows the number of the SYN-ACK.
bool MayBeForged(const Entry& entry, const IpPacket& ip) {
  if (!IsUnacknowledgedHandshake(entry) || ip.is_icmp_error || ip.fragment == FragmentKind::kLater ||
      (ip.tcp_flags & packet::kTcpRst) != 0)
    return false;
  return (ip.tcp_flags & packet::kTcpAck) == 0 || ip.tcp_acknowledgement != entry.tcp.local_sequence;
}

}  // namespace

bool Inbound::TranslateExternalTuple(InboundPacket& packet) {
  packet.header.source_binding = 0;
  const PacketDisposition result = TranslateTuple(core_, packet);
  if (!result.is_forward) HoldOrDropPacket(packet, result);
  return result.is_forward;
}

bool Inbound::TryReceiveEstablishedExternal(const InboundPacket& packet) {
  LocalPort& port = *packet.port;
  const Slot slot = core_.tracker.FindCurrent(port, packet.key);
  if (slot == kNoSlot || MayConcernSynEntry(packet.ip)) return false;
  Entry& entry = table_.GetEntry(slot);
  lease::Lease lease;
  if (entry.remote_port != packet.header.source_port || !entry.IsAllowed() ||
      !entry.HasAll(Entry::kResolved | Entry::kReplicated) || IsUnacknowledgedHandshake(entry) ||
      (entry.IsTcp() && !ContinuesConnection(entry, packet.ip)) ||
      !CheckLease(core_, packet, GetIngressOrientation(entry), core_.tracker.GetEffectiveEpoch(port, entry), lease)
           .is_forward ||
      (!core_.held.empty() && core_.held.HasInboundFlow(port.id, HashFlow(packet))))
    return false;
  entry.flags |= Entry::kOwnerVerified;
  core_.tracker.RecordPacket(port, slot, conntrack::Sender::kRemote, packet.ip);
  DeliverExternalPacket(packet, GetIngressOrientation(entry), slot, slot, lease);
  return true;
}

void Inbound::ReceiveExternalPacket(const InboundPacket& packet) {
  if (packet.ip.is_icmp_error && packet.header.hairpin_epoch == 0 && IsErrorFromTenantAddress(core_, packet))
      [[unlikely]]
    return HoldOrDropPacket(packet, {DropReason::kSpoofedSource});
  if (TryReceiveEstablishedExternal(packet)) return;
  LocalPort& port = *packet.port;
  if (packet.ip.IsSyn()) EvictInheritedHandshakes(core_, port);
  conntrack::SlotList slots;
  if (const PacketDisposition result = core_.tracker.FindAll(port, packet.key, slots); !result.is_forward)
    return HoldOrDropPacket(packet, result);
  InboundPlan plan = PlanInboundPacket(core_, packet, slots, VerdictUse::kPacket);
  const Slot& connection = plan.flow[EntryType::kConnection];
  const bool is_open = packet.ip.IsSyn() || (connection == kNoSlot && CanOpenFlow(packet.ip));
  lease::Lease lease;
  PacketDisposition result = plan.disposition;
  // The verdict refuses a datagram from a private address before AdmitOutsideOpen can name the reason.
  if (is_open && result.reason == DropReason::kNoRoute && !HasOutsideSource(core_, packet))
    result.reason = DropReason::kSpoofedSource;
  if (packet.key.key.IsTcp() && !is_open && result.timeout == Duration() && TryPassToOwner(packet, plan)) return;
  if (result.is_forward) result = CheckLease(core_, packet, plan.orientations, plan.gate_epoch, lease);
  if (result.is_forward) result = is_open ? AdmitOutsideOpen(packet, plan) : TrackExternalPacket(packet, plan, slots);
  // A packet that has used its SYN entry could not be judged again.
  const bool has_connection = connection != kNoSlot && !packet.ip.IsSyn() &&
                              GetIngressOrientation(table_.GetEntry(connection)) == plan.orientations;
  if (result.is_forward && has_connection && plan.step != HandshakeStep::kRefuse)
    result = PollExternalReplication(core_, port, packet.key, plan.flow, packet.ip);
  if (result.is_forward && !IsAdmittedBySynEntry(plan.step)) result = PollEarlierPackets(packet);
  if (!result.is_forward) {
    if (is_open && !plan.disposition.is_forward && result.timeout == Duration()) {
      port.tenant_shard->CountRefusedOpen(core_.context.now, packet.header.source_port, packet.ip,
                                          plan.verdict.verdict);
      core_.flow_logger.RecordRefusedOpen(port, packet.header.source_port, conntrack::Sender::kRemote, packet.ip,
                                          result, plan.verdict);
    }
    core_.tracker.RecordRefusedPacket(connection, packet.ip);
    return HoldOrDropPacket(packet, result);
  }
  if (has_connection && (plan.step != HandshakeStep::kNone || !MayBeForged(table_.GetEntry(connection), packet.ip)))
    core_.tracker.RecordPacket(port, connection, conntrack::Sender::kRemote, packet.ip);
  DeliverExternalPacket(packet, plan.orientations, has_connection ? connection : kNoSlot,
                        packet.ip.IsSyn() ? plan.flow[EntryType::kReceivedSyn] : connection, lease);
}

bool Inbound::TryPassToOwner(const InboundPacket& packet, const InboundPlan& plan) {
  const LocalPort& port = *packet.port;
  const IpPacket& ip = packet.ip;
  const Slot slot = plan.flow[EntryType::kConnection];
  // No number identifies a challenge ACK.
  if (IsAdmittedBySynEntry(plan.step) || (plan.flow[EntryType::kSentSyn] != kNoSlot && conntrack::IsEmptyAck(ip)))
    return false;
  PortId receiver = port.id;
  bool needs_probe = false;
  PacketDisposition result = MayBeForOtherOwner(core_.context, packet)
                                 ? core_.owner_locator.FindReceiver(core_, packet, plan.flow, receiver, needs_probe)
                                 : kForward;
  if (needs_probe) SendKeepaliveProbe(packet, plan);
  if (result.is_forward && slot != kNoSlot) {
    Entry& entry = table_.GetEntry(slot);
    const bool is_established = !ip.IsSynAck() && !IsUnacknowledgedHandshake(entry);
    if (receiver != port.id) {
      entry.flags &= ~Entry::kOwnerVerified;
    } else if ((is_established && ContinuesConnection(entry, ip)) || IsExclusiveAddress(packet)) {
      entry.flags |= Entry::kOwnerVerified;
    } else if (is_established && HasForeignNumbers(entry, ip)) {
      // Its owner may be disabled or deleted, and so not have been asked. This VM would reset its connection.
      result = {DropReason::kNoConnection};
    }
  }
  if (result.is_forward && receiver == port.id) return false;
  if (result.is_forward) result = PollEarlierPackets(packet);
  if (result.is_forward && !TryRedirectToOwner(core_, ingress_, packet, receiver)) result = {DropReason::kNoConnection};
  if (!result.is_forward) HoldOrDropPacket(packet, result);
  return true;
}

// A socket answers with its numbers. A VM without one sends a RST whose number is the probe's acknowledgement, which is
// before the peer's window, and before the one earlier number that Linux accepts after a FIN.
void Inbound::SendKeepaliveProbe(const InboundPacket& packet, const InboundPlan& plan) {
  lease::Lease lease;
  if (!plan.disposition.is_forward || !CheckLease(core_, packet, plan.orientations, plan.gate_epoch, lease).is_forward)
    return;
  const IpPacket& ip = packet.ip;
  const packet::Bytes bytes = packet::PacketBuilder(ip.tuple.source, ip.tuple.destination)
                                  .BuildTcp({ip.tuple.ports.src_port, ip.tuple.ports.dst_port, packet::kTcpAck,
                                             ip.tcp_sequence - 1, ip.tcp_acknowledgement - 2});
  InboundPacket probe = packet;
  if (packet::ParseIpPacket(core_.context.worker->CopyBytes(bytes), probe.ip))
    ingress_.DeliverPacket(probe, plan.orientations, /*has_entry=*/true, lease, kNoSlot);
}

PacketDisposition Inbound::AdmitOutsideOpen(const InboundPacket& packet, InboundPlan& plan) {
  LocalPort& port = *packet.port;
  const PortId assignment = packet.header.source_port;
  if (!HasOutsideSource(core_, packet)) return {DropReason::kSpoofedSource};
  const Slot syn_entry = plan.flow[EntryType::kReceivedSyn];
  const bool is_new = packet.ip.fragment != FragmentKind::kLater &&
                      (syn_entry == kNoSlot || table_.GetEntry(syn_entry).syn.sequence != packet.ip.tcp_sequence);
  const bool is_charged = is_new || !packet.ip.IsSyn();
  PacketDisposition result = is_charged ? CheckOutsideOpen(core_, port) : kForward;
  if (result.is_forward && !packet.ip.IsSyn()) result = core_.reply_order.PollReceivedOpen(packet);
  if (result.is_forward) result = PollFormerTranslations(core_.context, port, packet.key, {assignment});
  if (!result.is_forward) return result;
  result =
      packet.ip.IsSyn()
          ? core_.tracker.RecordSyn(port, packet.key, plan.flow, {assignment, 0, plan.verdict}, packet.ip)
          : core_.tracker.CreateConnection(port, packet.key, plan.flow, {assignment, Entry::kConfirmed, plan.verdict});
  if (!result.is_forward || !is_charged) return result;
  port.tenant_shard->CountRuleHits(plan.verdict.verdict);
  RecordOutsideOpen(core_, port, packet.key.key, assignment, packet.ip.tcp_sequence);
  // That may have evicted an earlier handshake on this tuple.
  plan.flow = table_.FindFlow(*port.partition, packet.key, assignment);
  return kForward;
}

PacketDisposition Inbound::TrackExternalPacket(const InboundPacket& packet, InboundPlan& plan,
                                               const conntrack::SlotList& slots) {
  if (!packet.key.key.IsTcp()) return kForward;
  if (const Slot slot = plan.flow[EntryType::kConnection]; slot != kNoSlot) {
    Entry& entry = table_.GetEntry(slot);
    // The SYN's next segment may acknowledge an earlier SYN-ACK with another SYN cookie, which only the VM can verify.
    if (plan.step == HandshakeStep::kNone && MayBeForged(entry, packet.ip) &&
        ((packet.ip.tcp_flags & packet::kTcpAck) == 0 || packet.ip.tcp_sequence != entry.tcp.remote_sequence))
      return {DropReason::kNoConnection};
    if (plan.step == HandshakeStep::kComplete) entry.flags &= ~Entry::kReplicated;
  }
  return TrackSegment(packet, plan, FindPin(table_, slots));
}

// Either slot may be kNoSlot.
void Inbound::DeliverExternalPacket(const InboundPacket& packet, Orientations orientation, Slot connection,
                                    Slot counted_slot, lease::Lease lease) {
  Context& context = core_.context;
  LocalPort& port = *packet.port;
  const policy::Assignment& assignment = *FindAssignment(port, packet.header.source_port);
  const size_t mtu = port.policy->mtu;
  if (IsTooBig(packet.ip, mtu)) [[unlikely]] {
    HoldOrDropPacket(packet, {DropReason::kTooBig});
    if (packet.ip.is_icmp_error || packet.ip.fragment == FragmentKind::kLater || connection == kNoSlot) return;
    const packet::Bytes error =
        packet::PacketBuilder(assignment.IsTranslated() ? assignment.public_address : packet.ip.tuple.destination,
                              packet.ip.tuple.source)
            .BuildTooBig(mtu, packet.ip.bytes);
    const Entry& entry = table_.GetEntry(connection);
    if (IpPacket ip; packet::ParseIpPacket(context.worker->CopyBytes(error), ip))
      SendToGateway(context, port, entry, core_.tracker.GetEffectiveEpoch(port, entry), packet.header.sender, ip, 0);
    return;
  }
  InboundPacket translated = packet;
  if (assignment.IsTranslated()) {
    const std::span<uint8_t> bytes = context.worker->CopyBytes(packet.ip.bytes);
    packet::Translation translation{packet::Translation::End::kDestination, assignment.private_address};
    if (assignment.IsBlock()) translation.l4_port = packet.ip.tuple.ports.dst_port;
    if (packet.ip.fragment != FragmentKind::kNone || bytes.size() > mtu) [[unlikely]] {
      translation.ipv4_id = core_.port_states.GetIdTranslator(context.now, port, PortRowKind::kInboundIpv4Id)
                                .TranslateInboundId(context.now, assignment, packet.ip);
    }
    packet::TranslatePacket(translation, packet.ip, bytes);
    translated.ip.bytes = bytes;
  }
  const bool has_entry = connection != kNoSlot || packet.ip.IsSyn();
  const packet::ByteSpan bytes = translated.ip.bytes;
  if (bytes.size() <= mtu) [[likely]]
    return ingress_.DeliverPacket(translated, orientation, has_entry, lease, counted_slot);
  for (const packet::Bytes& fragment :
       packet::SplitIntoFragments(bytes, mtu, packet::Load<uint16_t>(&bytes[packet::kIpv4IdOffset]))) {
    translated.ip.bytes = fragment;
    ingress_.DeliverPacket(translated, orientation, has_entry, lease, counted_slot);
  }
}

}  // namespace epochwall::datapath
