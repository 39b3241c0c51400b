#include "switch/pipeline/inbound_plan.h"

#include "switch/pipeline/icmp_queries.h"
#include "switch/pipeline/ingress.h"
#include "switch/pipeline/pin_routing.h"

namespace epochwall::datapath {
namespace {

using conntrack::HandshakeStep;

Orientations GetEntryOrientations(const conntrack::Table& table, const InboundPacket& packet, Slot slot) {
  const Orientations local = slot != kNoSlot ? GetIngressOrientation(table.GetEntry(slot)) : 0;
  // The outside has no entry, so any datagram without one here opens a flow.
  if (packet.header.Has(PacketHeader::kExternal)) return local == 0 && CanOpenFlow(packet.ip) ? kSourceOpened : local;
  const Orientations remote = GetSenderOrientation(packet.header);
  const bool is_remote_confirmed = packet.header.Has(PacketHeader::kConfirmed);
  if (local == 0 && !is_remote_confirmed && !CanOpenFlow(packet.ip)) return 0;
  const bool is_local_confirmed = local != 0 && table.GetEntry(slot).HasAny(Entry::kConfirmed);
  if (is_local_confirmed != is_remote_confirmed) return is_local_confirmed ? local : remote;
  return local | remote;
}

Orientations GetRequiredOrientations(const conntrack::Table& table, const InboundPacket& packet,
                                     const InboundPlan& plan) {
  switch (plan.step) {
    case HandshakeStep::kNone:
      return GetEntryOrientations(table, packet, plan.flow[EntryType::kConnection]);
    case HandshakeStep::kRecordSyn:
    case HandshakeStep::kResetChallenge:
      return kSourceOpened;
    case HandshakeStep::kComplete:
    case HandshakeStep::kRefuse:
    case HandshakeStep::kReportError:
    case HandshakeStep::kChallenge:
    case HandshakeStep::kRepeatSynAck:
      return kDestinationOpened;
    case HandshakeStep::kDrop:
      break;
  }
  return 0;
}

// A port never changes its tenant or its network, but a later epoch may add a router.
bool MayOverride(const PacketHeader& header, const policy::Verdict& verdict) {
  return verdict.reason != policy::VerdictReason::kNetworkMismatch &&
         (verdict.reason != policy::VerdictReason::kNoRouter || header.Has(PacketHeader::kRouted));
}

class InboundPlanner {
 public:
  InboundPlanner(Core& core, const InboundPacket& packet, VerdictUse use, InboundPlan& plan)
      : core_(core), context_(core.context), packet_(packet), port_(*packet.port), use_(use), plan_(plan) {}

  PacketDisposition DecidePacket(const conntrack::SlotList& slots) {
    if (use_ == VerdictUse::kPacket) {
      if (port_.tenant_shard->classifier.IsThrottled(context_.now) && !IsAllowedByEntry()) return kClassifierWait;
      if (const PacketDisposition result = CheckRestore(); !result.is_forward) return result;
    }
    if (IsKeyFull(slots, plan_.flow) && !packet_.header.Has(PacketHeader::kConfirmed) && plan_.orientations != 0)
      return {DropReason::kQuotaExceeded};
    if (const PacketDisposition result = CheckUnsolicitedReply(); !result.is_forward) return result;
    if (plan_.orientations == 0 || !MayReceiveFromSource(context_, packet_, slots, plan_.flow))
      return {DropReason::kNoConnection};
    for (const Orientations orientation : {kSourceOpened, kDestinationOpened}) {
      if ((plan_.orientations & orientation) == 0) continue;
      plan_.verdict = ResolveVerdict(orientation);
      if (const PacketDisposition result = CheckDeliveryGate(orientation, plan_.verdict); !result.is_forward)
        return result;
      plan_.gate_epoch = std::min(plan_.gate_epoch, GetGateEpoch(packet_.header, plan_.verdict));
    }
    return kForward;
  }

 private:
  Slot GetConnection() const { return plan_.flow[EntryType::kConnection]; }

  // Such a packet needs no verdict.
  bool IsAllowedByEntry() const {
    if (GetConnection() == kNoSlot || packet_.ip.IsSyn()) return false;
    const Entry& entry = context_.table.GetEntry(GetConnection());
    return entry.IsAllowed() && plan_.orientations == GetIngressOrientation(entry);
  }

  // A SYN and an exact answer to a recorded one are judged alike whatever entry a deferred holder has.
  bool PollRestore() {
    const bool is_handshake = plan_.step == HandshakeStep::kRecordSyn || plan_.step == HandshakeStep::kComplete ||
                              plan_.step == HandshakeStep::kRefuse;
    return is_handshake ? port_.replicas->PollRestoreForHandshake(packet_.key.key)
                        : port_.replicas->PollRestore(packet_.key.key);
  }

  // An entry that has yet to be restored could forbid the packet. Only a TCP sender's confirmed entry decides alone,
  // because a segment can belong to no other connection than the sender's last.
  PacketDisposition CheckRestore() {
    const bool is_confirmed = packet_.header.Has(PacketHeader::kConfirmed);
    if (GetConnection() != kNoSlot || port_.replicas->IsRestored() ||
        (is_confirmed && packet_.key.key.IsTcp() && !packet_.ip.IsSynAck()) || PollRestore()) {
      return kForward;
    }
    const auto is_allowed = [&](Orientations orientation) {
      return (GetPossibleOrientations(packet_.ip) & orientation) != 0 && ResolveVerdict(orientation).IsAllowed();
    };
    const Orientations claimed = is_confirmed ? GetSenderOrientation(packet_.header) : kSourceOpened;
    PacketDisposition wait = kRestoreWait;
    wait.may_be_denied = !is_allowed(claimed);
    const bool is_denied = wait.may_be_denied && (is_confirmed || !is_allowed(kDestinationOpened));
    return is_denied ? ResolveVerdict(claimed).GetDenial() : wait;
  }

  // A sender that has lost a denied query's entry takes the reply, or the quoted one, for a flow of its own.
  PacketDisposition CheckUnsolicitedReply() {
    const std::optional<packet::Tuple> query_tuple = FindQueryTuple(packet_.ip);
    if (!query_tuple) return kForward;
    const packet::Tuple tuple = query_tuple->Reverse();
    if (use_ == VerdictUse::kPacket) {
      if (const PacketDisposition result = RefreshQueryEntries(core_, port_, tuple); !result.is_forward) return result;
    }
    const std::optional<QueryEntry> query = FindQueryEntry(core_, port_, tuple, packet_.header.source_port);
    if (!query || query->is_allowed) return kForward;
    if (use_ == VerdictUse::kPacket) core_.tracker.RecordRefusedPacket(query->slot, packet_.ip);
    return {DropReason::kConnectionBlocked};
  }

  // The newer of this switch's verdict and the packet's stamp. Entries with that orientation adopt the stamp.
  VersionedVerdict ResolveVerdict(Orientations orientation) {
    const PacketHeader& header = packet_.header;
    const bool is_initiator = orientation == kDestinationOpened;
    VersionedVerdict verdict = core_.tracker.FindVerdict(port_, packet_.key, plan_.flow, header.source_port,
                                                         is_initiator, packet_.ip.IsSyn(), use_);
    // An entry's binding may be rounded up, which would make a sender that has missed a restore a former host.
    if (verdict.remote_binding > header.stamp && verdict.epoch == port_.GetAppliedEpoch(context_)) {
      if (const policy::Port* source = context_.store.FindPort(header.source_port))
        verdict.remote_binding = source->binding;
    }
    // A trace has no stamp, and comes from the source port's current host.
    if (use_ == VerdictUse::kQuery) return {verdict.verdict, verdict.epoch};
    if ((header.flags & orientation) != 0 && header.stamp > verdict.epoch && MayOverride(header, verdict.verdict)) {
      if (!verdict.IsAllowed()) {
        verdict.verdict = {policy::VerdictReason::kAllowed};
        ++context_.counters.adopted_stamps;
      }
      verdict = {verdict.verdict, header.stamp, header.source_binding, header.sender};
    }
    const VersionedVerdict* answer = core_.exchange.FindAnswer(header, packet_.key.key, is_initiator);
    if (answer != nullptr && verdict.IsAllowed() && answer->epoch > verdict.epoch) verdict = *answer;
    core_.tracker.AdoptVerdict(port_, plan_.flow, is_initiator, verdict);
    return verdict;
  }

  PacketDisposition CheckDeliveryGate(Orientations orientation, const VersionedVerdict& verdict) {
    const PacketHeader& header = packet_.header;
    if (verdict.IsAllowed() && context_.HasLease(GetGateEpoch(header, verdict))) return kForward;
    if (!context_.HasLease(verdict.epoch) && (verdict.IsAllowed() || header.stamp > verdict.epoch)) {
      if (use_ == VerdictUse::kPacket) RequestLease(orientation, verdict);
      // If the sender has restarted too, the first lease may take a relay failover.
      const Duration timeout = context_.now < context_.start_time + kMaxWait ? kMaxWait : kAnswerTimeout;
      return {.reason = DropReason::kLeaseExpired, .timeout = timeout, .may_be_denied = !verdict.IsAllowed()};
    }
    if (verdict.IsAllowed()) return {DropReason::kFormerHost};
    const bool is_established = GetConnection() != kNoSlot || header.Has(PacketHeader::kConfirmed);
    return is_established && !packet_.ip.IsSyn() ? PacketDisposition{DropReason::kConnectionBlocked}
                                                 : verdict.GetDenial();
  }

  // Without a lease for its own verdict, this switch needs the sender's lease, and its verdict if that is newer.
  void RequestLease(Orientations orientation, const VersionedVerdict& verdict) {
    const PacketHeader& header = packet_.header;
    context_.worker->host_inbox.lease_senders.push_back(header.sender);
    // A packet that was queued during a restart may be older than every lease.
    const bool has_newer_lease = header.sender != context_.address && context_.HasLease(lease::kInfiniteEpoch);
    if (header.stamp > verdict.epoch || has_newer_lease)
      core_.exchange.RequestVerdict(header, packet_.ip.tuple, orientation == kDestinationOpened);
  }

  Core& core_;
  Context& context_;
  const InboundPacket& packet_;
  LocalPort& port_;
  const VerdictUse use_;
  InboundPlan& plan_;
};

}  // namespace

InboundPlan PlanInboundPacket(Core& core, const InboundPacket& packet, const conntrack::SlotList& slots,
                              VerdictUse use) {
  const conntrack::Table& table = core.context.table;
  const PacketHeader& header = packet.header;
  InboundPlan plan;
  plan.flow = table.SelectFlow(slots, header.source_port);
  // Only a responder sends a SYN-ACK, and no gateway states that.
  const bool is_outside_responder = header.Has(PacketHeader::kExternal) && packet.ip.IsSynAck();
  plan.step = ClassifyReceivedSegment(table, plan.flow, packet.ip,
                                      {.exists = header.Has(PacketHeader::kHasEntry) || is_outside_responder,
                                       .is_initiator = header.Has(PacketHeader::kFromInitiator),
                                       .has_sent_syn_ack = header.Has(PacketHeader::kRetransmittedSynAck)});
  plan.orientations = GetRequiredOrientations(table, packet, plan);
  plan.disposition = InboundPlanner(core, packet, use, plan).DecidePacket(slots);
  return plan;
}

}  // namespace epochwall::datapath
