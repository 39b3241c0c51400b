#include "switch/pipeline/reply_order.h"

#include "switch/pipeline/inbound.h"

namespace epochwall::datapath {
namespace {

using Stage = HeldPacket::Stage;

constexpr PacketDisposition kInputWait{
    .reason = DropReason::kReceiveOverflow, .timeout = kMaxWait, .retry_interval = 500us};
// Longer than a packet is held. One that waits in a socket for longer has a paused reader.
constexpr Duration kRetentionTime = 10min;

// A held open is allowed, so nothing need wait behind it. Two opposite opens would otherwise wait for each other.
bool HasHeldPacket(const HoldQueue& held, PortId port, Stage stage, uint64_t flow_hash) {
  const std::optional<PacketDisposition> wait = held.FindWait(port, stage, flow_hash);
  return wait && wait->reason != kInputWait.reason;
}

// Of an external entry at `time`. A restored one has its open time on another clock, but is older than its table.
Duration GetMinAge(const Context& context, const LocalPort& port, const Entry& entry, Instant time) {
  // That clock counts whole seconds, and only while the switch runs.
  const Duration table_age = (context.pages.progress().clock - port.partition->header->binding_clock) * 1s - 1s;
  return std::min<Duration>((EncodeOpenTime(time) - entry.GetFlowId()) * 1ms,
                            std::max(time - port.addition_time, table_age - (context.now - time)));
}

}  // namespace

PacketDisposition ReplyOrder::PollReceivedOpen(const InboundPacket& packet) const {
  const LocalPort& port = *packet.port;
  const auto has_held_frame = [&](uint64_t hash) { return HasHeldPacket(held_, port.id, Stage::kFrame, hash); };
  // In the order in which a frame moves.
  const bool has_older_input =
      !context_.worker->output.HasReadVmFrames(port.id, {port.tenant->id, port.udp_address}, held_.GetArrivalTime()) ||
      backlog_.HasUnjudgedInput() ||
      (!held_.empty() &&
       (has_held_frame(HashSource(port.udp_address)) || has_held_frame(HashSource(kEthernetSource)) ||
        has_held_frame(packet.key.hash) || HasHeldPacket(held_, port.id, Stage::kOutbound, packet.key.hash)));
  // This host cannot tell whether the other half of a hairpin allows the opposite direction.
  if (has_older_input && packet.header.hairpin_epoch != 0) return kInputWait;
  return has_older_input ? WaitIfReverseIsDenied(port, packet.key, packet.header.source_port, /*is_reverse_local=*/true)
                         : kForward;
}

PacketDisposition ReplyOrder::PollExternalOpen(const OutboundPacket& packet, PortId assignment) const {
  const LocalPort& port = *packet.port;
  const bool has_older_input =
      !HasReadTunnel(port, held_.GetArrivalTime()) || backlog_.HasUnjudgedInput() ||
      (!held_.empty() &&
       HasHeldPacket(held_, port.id, Stage::kInbound, HashExternalFlow(packet.ip.tuple.Reverse(), assignment)));
  return has_older_input ? WaitIfReverseIsDenied(port, packet.key, assignment, /*is_reverse_local=*/false) : kForward;
}

PacketDisposition ReplyOrder::WaitIfReverseIsDenied(const LocalPort& port, const HashedKey& key, PortId remote_port,
                                                    bool is_reverse_local) const {
  const packet::Tuple tuple = key.key.ToTuple();
  // The reverse of an ICMP query is a reply, which opens nothing.
  return !tuple.IsIcmp() && Classify(context_, port, tuple, remote_port, is_reverse_local).IsAllowed() ? kForward
                                                                                                       : kInputWait;
}

bool ReplyOrder::HasReadTunnel(const LocalPort& port, Instant time) const {
  return context_.worker->output.HasReadTunnelPackets(port.tenant->id, time - kMaxInputSkew);
}

ReplyOrder::PortTimes& ReplyOrder::UpdateTimes(PortId port) {
  const Instant now = context_.now;
  if (now >= cleanup_time_) {
    cleanup_time_ = now + kRetentionTime;
    absl::erase_if(port_times_, [&](const auto& entry) { return entry.second.update_time + kRetentionTime < now; });
  }
  PortTimes& times = port_times_[port];
  times.update_time = now;
  return times;
}

Instant ReplyOrder::FindTime(const LocalPort& port, const HashedKey& key, Times PortTimes::* times) const {
  const auto found = port_times_.find(port.id);
  return found != port_times_.end() ? (found->second.*times)[key.hash % std::tuple_size_v<Times>] : Instant();
}

void ReplyOrder::RecordUnverifiedDatagram(const LocalPort& port, const HashedKey& key) {
  UpdateTimes(port.id).unverified_datagrams[key.hash % std::tuple_size_v<Times>] = context_.now;
  // Otherwise this worker's pause could keep the datagram until another has confirmed its flow.
  context_.worker->needs_flush_under_lock = true;
}

bool ReplyOrder::MaySendConfirmation(const LocalPort& port, const HashedKey& key) const {
  const Instant time = FindTime(port, key, &PortTimes::unverified_datagrams);
  return time == Instant() || time + kAnswerTimeout <= context_.now;
}

void ReplyOrder::RecordConfirmation(const LocalPort& port, const HashedKey& key) {
  if (!HasReadTunnel(port, context_.now) || held_.HasPackets(port.id))
    UpdateTimes(port.id).confirmations[key.hash % std::tuple_size_v<Times>] = context_.now;
}

bool ReplyOrder::IsStaleExternalDatagram(const InboundPacket& packet) const {
  const PacketHeader& header = packet.header;
  const Slot slot =
      context_.table.FindFlow(*packet.port->partition, packet.key, header.source_port)[EntryType::kConnection];
  if (slot == kNoSlot) return false;
  const Entry& entry = context_.table.GetEntry(slot);
  if (entry.IsTcp() || packet.ip.is_icmp_error || !entry.IsInitiator()) return false;
  // A hairpin's real reply is from a responder's entry. Two openers' datagrams may cross only without a delay.
  const bool is_answered = entry.HasAction(Entry::kAnswered) && entry.GetVerdictEpoch() >= packet.port->binding;
  const bool may_be_older = header.hairpin_epoch != 0 ? header.Has(PacketHeader::kHairpinSourceOpened) && !is_answered
                                                      : GetMinAge(context_, *packet.port, entry,
                                                                  held_.GetArrivalTime()) < header.entry_id * 1ms;
  return may_be_older &&
         !WaitIfReverseIsDenied(*packet.port, packet.key, header.source_port, /*is_reverse_local=*/false).is_forward;
}

bool ReplyOrder::MayPrecedeFlow(const InboundPacket& packet, const Entry& entry) const {
  if (!entry.HasAny(Entry::kConfirmed)) return true;
  const Instant time = FindTime(*packet.port, packet.key, &PortTimes::confirmations);
  return time != Instant() && (held_.GetArrivalTime() < time || !HasReadTunnel(*packet.port, time));
}

}  // namespace epochwall::datapath
