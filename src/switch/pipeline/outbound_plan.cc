#include "switch/pipeline/outbound_plan.h"

#include "switch/pipeline/egress.h"
#include "switch/pipeline/pin_routing.h"
#include "switch/pipeline/router_hop.h"

namespace epochwall::datapath {
namespace {

using conntrack::HandshakeStep;

bool IsKeyRestored(const OutboundPacket& packet, VerdictUse use) {
  return use == VerdictUse::kQuery || packet.port->replicas->PollRestore(packet.key.key);
}

// A restore may have yet to return the destination's entry, or a pin that names another owner of the address.
bool NeedsRestoredEntry(const Core& core, const OutboundPacket& packet, const OutboundPlan& plan, bool may_pass) {
  const LocalPort& port = *packet.port;
  if (port.replicas->IsRestored() || plan.step == HandshakeStep::kRefuse) return false;
  const Slot slot = plan.flow[EntryType::kConnection];
  if (slot == kNoSlot && may_pass) return true;
  if (slot != kNoSlot && core.context.table.GetEntry(slot).HasAny(Entry::kPinned)) return false;
  // A segment for a pinned port that cannot receive must not reach a former owner either.
  return (may_pass && packet.key.key.IsTcp()) || HasOtherOwner(port, packet.ip.tuple, plan.header.destination_port);
}

void PlanOpen(const Core& core, const OutboundPacket& packet, VerdictUse use, OutboundPlan& plan) {
  const Context& context = core.context;
  const VersionedVerdict& verdict = plan.open_verdict.emplace(Classify(
      context, *packet.port, packet.ip.tuple, context.store.FindPort(plan.header.destination_port), true, use));
  plan.header.stamp = verdict.epoch;
  plan.header.destination_binding = verdict.remote_binding;
  plan.header.flags = kSourceOpened | (packet.ip.IsSyn() ? 0 : PacketHeader::kHasEntry | PacketHeader::kFromInitiator);
  plan.peer = verdict.peer;
  if (verdict.peer == Endpoint{}) {
    plan.disposition = HoldUntilFirstLease(core, {DropReason::kNoRoute});
  } else if (!verdict.IsAllowed()) {
    plan.disposition = HoldUntilFirstLease(core, verdict.GetDenial());
  }
}

PacketDisposition CheckDestination(const Core& core, const OutboundPacket& packet, const conntrack::SlotList& slots,
                                   const OutboundPlan& plan, VerdictUse use) {
  const IpPacket& ip = packet.ip;
  const PortId remote_port = plan.header.destination_port;
  // An entry's verdict covers the source address, and may be newer than this switch's policy.
  const bool has_entry = plan.flow[EntryType::kConnection] != kNoSlot || plan.flow[EntryType::kReceivedSyn] != kNoSlot;
  if ((ip.IsSyn() || !has_entry) && !packet.port->policy->OwnsAddress(ip.tuple.source))
    return HoldUntilFirstLease(core, {DropReason::kSpoofedSource});
  if (remote_port == PortId{}) return HoldForUnknownAddress(core, *packet.port, use);
  if (IsKeyFull(slots, plan.flow) && (ip.IsSyn() || CanOpenFlow(ip))) return {DropReason::kQuotaExceeded};
  if (plan.step == HandshakeStep::kDrop) return {DropReason::kNoConnection};
  if (ip.IsSynAck() && plan.step != HandshakeStep::kComplete &&
      !MayRepeatSynAck(core.context, *packet.port, packet.key, slots, remote_port, ip))
    return IsKeyRestored(packet, use) ? PacketDisposition{DropReason::kNoConnection} : kRestoreWait;
  return kForward;
}

}  // namespace

PacketDisposition HoldForUnknownAddress(const Core& core, const LocalPort& port, VerdictUse use) {
  PacketDisposition drop{DropReason::kNoRoute};
  if (use == VerdictUse::kPacket && port.scope->ports().size() >= core.context.min_deferring_port_count) {
    core.context.worker->host_inbox.needs_update = true;
    drop.timeout = kAnswerTimeout;  // Outlasts the interval between grants, which bring the port in any case.
  }
  return HoldUntilFirstLease(core, drop);
}

OutboundPlan PlanOutboundPacket(const Core& core, const OutboundPacket& packet, const conntrack::SlotList& slots,
                                VerdictUse use) {
  const conntrack::Table& table = core.context.table;
  const IpPacket& ip = packet.ip;
  OutboundPlan plan;
  plan.header.destination_port = ResolveDestination(core.context, packet, slots);
  plan.flow = table.SelectFlow(slots, plan.header.destination_port);
  plan.is_routed = IsRouted(core.context, *packet.port, plan.header.destination_port, plan.flow);
  plan.step = ClassifySentSegment(table, plan.flow, ip);
  plan.disposition = CheckDestination(core, packet, slots, plan, use);
  // The header of a first SYN-ACK describes an entry that does not exist yet.
  if (!plan.disposition.is_forward || plan.step == HandshakeStep::kComplete) return plan;
  Slot& slot = plan.flow[EntryType::kConnection];
  if (ip.IsSyn() || (slot == kNoSlot && CanOpenFlow(ip) && IsKeyRestored(packet, use))) {
    PlanOpen(core, packet, use, plan);
    return plan;
  }
  // The refusal of a SYN says nothing about a connection in the opposite direction.
  if (plan.step == HandshakeStep::kRefuse && slot != kNoSlot && table.GetEntry(slot).IsInitiator()) slot = kNoSlot;
  PlanWithoutOpen(core, packet, use, plan);
  return plan;
}

void PlanWithoutOpen(const Core& core, const OutboundPacket& packet, VerdictUse use, OutboundPlan& plan) {
  PacketHeader& header = plan.header = {.destination_port = plan.header.destination_port};
  const Slot slot = plan.flow[EntryType::kConnection];
  Orientations possible = GetPossibleOrientations(packet.ip);
  if (slot != kNoSlot) {
    const Entry& entry = core.context.table.GetEntry(slot);
    header.entry_id = entry.GetFlowId();
    header.flags = DescribeEntry(entry);
    // The other end's entry may override a tentative one.
    if (entry.HasAny(Entry::kConfirmed)) possible = GetEgressOrientation(entry);
  }
  VersionedVerdict newest;
  Orientations allowed = 0;
  bool may_pass = false;
  for (const Orientations orientation : {kSourceOpened, kDestinationOpened}) {
    if ((possible & orientation) == 0) continue;
    const VersionedVerdict verdict =
        core.tracker.FindVerdict(*packet.port, packet.key, plan.flow, header.destination_port,
                                 orientation == kSourceOpened, /*needs_rules=*/false, use);
    // Without a lease a denial may be outdated, so the receiver decides.
    may_pass |= verdict.IsAllowed() || !core.context.HasLease(verdict.epoch);
    if (verdict.epoch > newest.epoch) {
      newest = verdict;
      allowed = 0;
    }
    if (verdict.epoch == newest.epoch && verdict.IsAllowed()) allowed |= orientation;
  }
  header.stamp = newest.epoch;
  header.destination_binding = newest.remote_binding;
  header.flags |= allowed;
  plan.peer = core.locations.Resolve(header.destination_port, {newest.remote_binding, newest.peer}).peer;
  if (NeedsRestoredEntry(core, packet, plan, may_pass) && !IsKeyRestored(packet, use)) {
    plan.disposition = kRestoreWait;
    plan.disposition.may_be_denied = slot == kNoSlot ? !header.Has(PacketHeader::kSourceMayOpen) : !may_pass;
  } else if (!may_pass) {
    plan.disposition = {slot != kNoSlot ? DropReason::kConnectionBlocked : DropReason::kNoConnection};
  } else {
    plan.disposition = plan.peer == Endpoint{} ? HoldUntilFirstLease(core, {DropReason::kNoRoute}) : kForward;
  }
}

}  // namespace epochwall::datapath
