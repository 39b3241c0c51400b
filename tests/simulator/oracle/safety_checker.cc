#include "safety_checker.h"

namespace epochwall::simulator {

namespace {

using enum PacketKind;

// A blocked SYN entry's 180 s, and the outages of a run, which do not count.
constexpr Duration kMaxSynEntryLifetime = 240s;

}  // namespace

SafetyChecker::SenderState SafetyChecker::GetSenderState(const SentPacket& sent, const Connection& connection) const {
  const End& end = connection.ends[sent.side];
  return {end.HasTableEntry(sent.host), end.GetHandshakeOpeners(), context_.world.now()};
}

void SafetyChecker::ObserveSend(const SentPacket& sent, const Connection& connection) {
  const Openers openers = connection.protocol == Protocol::kTcp
                              ? GetTcpOpeners(sent, connection, GetSenderState(sent, connection),
                                              connection.ends[1 - sent.side].is_retained)
                              : GetDatagramOpeners(sent, connection);
  if ((openers & context_.ledger.GetPossiblyAllowed(connection, sent.time)) == 0) ++forbidden_count_;
}

void SafetyChecker::ObserveInputFromVm(size_t packet) {
  const SentPacket& sent = context_.vms.record().sent[packet];
  if (sent.segment.kind == kSyn) syn_times_[{sent.flow, sent.port}] = context_.world.now();
  if (sent.segment.kind <= kSyn) return;
  for (const Connection* const connection : context_.ledger.ListConnections(sent.flow, sent.side, sent.port)) {
    sender_states_[{packet, connection}] = GetSenderState(sent, *connection);
  }
}

Openers SafetyChecker::CheckDelivery(size_t packet, const Connection& connection, const SwitchNode& node) const {
  const SentPacket& sent = context_.vms.record().sent[packet];
  const Side receiver = 1 - sent.side;
  const auto found = sender_states_.find(std::pair(packet, &connection));
  SenderState sender = found != sender_states_.end() ? found->second : SenderState();
  // The segment's own lookup may have found the entry expired.
  sender.has_entry &= std::ranges::none_of(connection.ends[sent.side].deletions, [&](const Deletion& deletion) {
    return deletion.is_expiry && deletion.time == sender.time;
  });
  const Openers openers =
      connection.protocol == Protocol::kTcp
          ? GetTcpOpeners(sent, connection, sender, connection.ends[receiver].HadEntryAtDelivery(node))
          : GetDatagramOpeners(sent, connection);
  CheckPolicy(packet, connection, node, openers);
  if (sent.segment.kind != kSyn) {
    if (sent.host == node.index()) CheckLocalDelivery(sent, connection);
  } else if (node.GetRelayContactTime() < node.delivered_step().time - kDeadline ||
             context_.fleet.switches[sent.host].GetRelayContactTime() < sent.time - kDeadline) {
    ReportDelivery("P1", packet, connection, node, "opened a connection though a host was cut off");
  }
  return openers;
}

void SafetyChecker::CheckPolicy(size_t packet, const Connection& connection, const SwitchNode& node,
                                Openers openers) const {
  if (openers == 0) {
    ReportDelivery("P4", packet, connection, node, "reached a VM that has no connection with its sender");
  } else if ((openers & context_.ledger.GetPossiblyAllowed(connection, context_.world.now())) == 0) {
    ReportDelivery("P3", packet, connection, node, "was delivered though denied");
  }
}

void SafetyChecker::ReportDelivery(const char* check, size_t packet, const Connection& connection,
                                   const SwitchNode& node, const char* detail) const {
  context_.ledger.ReportViolation(check, connection, 1 - context_.vms.record().sent[packet].side,
                                  fmt::format("packet {} {} at {}", packet, detail, node.name()));
}

Openers SafetyChecker::GetTcpOpeners(const SentPacket& sent, const Connection& connection, SenderState sender,
                                     bool has_receiver_entry) const {
  const Segment& segment = sent.segment;
  const Side receiver = 1 - sent.side;
  if (segment.kind == kSyn) return segment.openers;
  Openers openers = segment.peer == connection.ports[receiver] ? segment.openers : 0;
  if (!sender.has_entry && !has_receiver_entry) {
    // A SYN admits a challenge ACK and the RST that answers it, which no switch can tell from other empty segments.
    const bool is_ack = segment.kind == kAck || segment.kind == kChallengeAck;
    const Side opener = is_ack ? receiver : sent.side;
    const auto syn = syn_times_.find({sent.flow, connection.ports[opener]});
    if (segment.kind >= kAck && syn != syn_times_.end() && sent.time < syn->second + kMaxSynEntryLifetime) {
      openers |= GetOpener(opener);
    }
  }
  if (segment.is_established && context_.vms.AreBothInConnection(sent, connection.ports[receiver])) return openers;
  // One VM is not in the segment's connection. A later handshake may have replaced the sender's entry, and
  // without one the segment is judged by the receiver's.
  return openers | sender.handshake_openers | (sender.has_entry ? 0 : connection.ends[receiver].GetHandshakeOpeners());
}

Openers SafetyChecker::GetDatagramOpeners(const SentPacket& sent, const Connection& connection) {
  if (connection.protocol == Protocol::kIcmp) return GetOpener(0);
  // While no flow lasts, a datagram opens one, or answers one that the receiver is opening.
  const End& receiver = connection.ends[1 - sent.side];
  const Openers candidates = GetOpener(sent.side) | (receiver.is_retained ? receiver.datagram_opener : 0);
  Openers openers = 0;
  for (auto change = connection.flow_openers.rbegin();; ++change) {
    openers |= change->second != 0 ? change->second : candidates;
    if (change->first < sent.time) return openers;
  }
}

void SafetyChecker::CheckLocalDelivery(const SentPacket& sent, const Connection& connection) const {
  const End& end = connection.ends[1 - sent.side];
  if (!end.listed_copies[sent.host] || !end.copies[sent.host]->is_confirmed || end.was_restored ||
      sent.segment.kind == kRefusal) {
    return;
  }
  const SwitchNode& node = context_.fleet.switches[sent.host];
  if (!end.HadEntryAtDelivery(node)) return;
  const RealTime sync_time = std::max(context_.fleet.GetCommitSyncTime(node, end.retained_since), node.wiped_at());
  const size_t holder_count = context_.placements.GetMinHolderCount(connection.ports[1 - sent.side], sync_time);
  if (SwitchSet(end.confirmed_copy_history).reset(sent.host).count() < std::min<size_t>(2, holder_count)) {
    context_.ledger.ReportViolation("same-host", connection, 1 - sent.side,
                                    "a VM got a packet before its entry was replicated");
  }
}

}  // namespace epochwall::simulator
