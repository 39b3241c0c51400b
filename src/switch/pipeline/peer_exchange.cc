#include "switch/pipeline/peer_exchange.h"

#include "absl/hash/hash.h"

namespace epochwall::datapath {

// Every type has all fields.
struct PeerExchange::Message {
  PortId receiving_port{};
  PortId sending_port{};
  conntrack::Key key;         // As the receiving port has it.
  uint64_t id = 0;            // kConfirmation.
  bool is_initiator = false;  // The other two: whether the receiving port opened the connection.
  // kVerdict: it is allowed at this epoch, with these bindings. A kConfirmation with a stamp reports a missing entry;
  // that has no type of its own, because 0.2.0 would discard the datagram's other messages. Likewise, a
  // kVerdictRequest with a stamp reports a blocked datagram.
  Epoch stamp = 0;
  Epoch receiving_binding = 0;
  Epoch sending_binding = 0;
};

void PeerExchange::SendConfirmation(const PacketHeader& header, const packet::Tuple& tuple) {
  const Message message{header.source_port, header.destination_port, conntrack::Key::FromTuple(tuple), header.entry_id};
  if (header.sender == context_.address && context_.IsInShard(header.source_port))
    return Process(header.sender, MessageType::kConfirmation, message);
  Send(header.sender, MessageType::kConfirmation, message);
}

void PeerExchange::RequestVerdict(const PacketHeader& header, const packet::Tuple& tuple, bool is_local_initiator) {
  Send(header.sender, MessageType::kVerdictRequest,
       {header.source_port, header.destination_port, conntrack::Key::FromTuple(tuple), 0, !is_local_initiator});
}

void PeerExchange::ReportMissingEntry(Endpoint peer, PortId responder, PortId initiator, const packet::Tuple& tuple) {
  const Message message{.receiving_port = responder,
                        .sending_port = initiator,
                        .key = conntrack::Key::FromTuple(tuple),
                        .stamp = context_.GetAppliedEpoch()};
  const uint64_t hash = absl::HashOf(responder, initiator, message.key, context_.now.time_since_epoch() / 1s);
  // Each ICMP request creates the initiator's entry again.
  if (tuple.IsIcmp() || !reported_flows_.Add(context_.now, hash)) return;
  if (peer == context_.address && context_.IsInShard(responder))
    return Process(peer, MessageType::kConfirmation, message);
  Send(peer, MessageType::kConfirmation, message);
}

void PeerExchange::ReportBlockedDatagram(const LocalPort& port, Slot slot, Endpoint peer) {
  const Entry& entry = context_.table.GetEntry(slot);
  const Message message{.receiving_port = entry.remote_port,
                        .sending_port = port.id,
                        .key = conntrack::Key::FromTuple(context_.table.GetKey(slot).ToTuple().Reverse()),
                        .is_initiator = !entry.IsInitiator(),
                        .stamp = context_.GetAppliedEpoch()};
  const uint64_t hash = absl::HashOf(port.id, slot, context_.now.time_since_epoch() / 1s);
  if (peer == Endpoint{} || !reported_flows_.Add(context_.now, hash)) return;
  if (peer == context_.address && context_.IsInShard(entry.remote_port))
    return Process(peer, MessageType::kVerdictRequest, message);
  Send(peer, MessageType::kVerdictRequest, message);
}

void PeerExchange::Send(Endpoint peer, MessageType type, const Message& message) {
  MessageWriter writer(type, {ToNumber(message.receiving_port), ToNumber(message.sending_port), message.id,
                              message.is_initiator, message.stamp, message.receiving_binding, message.sending_binding});
  WriteKey(writer, message.key);
  if (peer == context_.address && !context_.IsInShard(message.receiving_port))
    return context_.worker->QueueLocalMessage(peer, writer);
  context_.outbox.Add(peer, writer);
}

bool PeerExchange::HandleMessage(Endpoint peer, MessageType type, packet::Reader body) {
  const auto [receiving_port, sending_port, id, is_initiator, stamp, receiving_binding, sending_binding] =
      ReadFields<7>(body);
  const conntrack::Key key = conntrack::ReadKey(body);
  if (!body.is_valid()) return false;
  Process(peer, type,
          {PortId{receiving_port}, PortId{sending_port}, key, id, is_initiator != 0, stamp, receiving_binding,
           sending_binding});
  return true;
}

void PeerExchange::Process(Endpoint peer, MessageType type, const Message& message) {
  LocalPort* port = ports_.Find(message.receiving_port);
  if (port == nullptr) return;
  if (type == MessageType::kVerdictRequest && message.stamp == 0) {
    if (port->tenant_shard->classifier.IsThrottled(context_.now)) return;
    const packet::Tuple tuple = message.key.ToTuple();
    const VersionedVerdict verdict =
        Classify(context_, *port, tuple, context_.store.FindPort(message.sending_port), message.is_initiator);
    if (!verdict.IsAllowed()) return;
    return Send(peer, MessageType::kVerdict,
                {message.sending_port, port->id, conntrack::Key::FromTuple(tuple.Reverse()), 0, !message.is_initiator,
                 verdict.epoch, verdict.remote_binding, port->binding});
  }
  conntrack::Table& table = context_.table;
  const FlowSlots flow =
      table.FindFlow(*port->partition, table.Hash(*port->partition, message.key), message.sending_port);
  if (type == MessageType::kVerdictRequest)
    return tracker_.RecordBlockedDatagram(*port, flow[EntryType::kConnection], message.is_initiator);
  if (type == MessageType::kConfirmation && message.stamp != 0) {
    const Slot slot = flow[EntryType::kConnection];
    if (slot != kNoSlot && !table.GetEntry(slot).IsInitiator()) table.GetEntry(slot).flags |= Entry::kInvertsListing;
    return;
  }
  if (type == MessageType::kConfirmation) return tracker_.ConfirmEntry(*port, flow[EntryType::kConnection], message.id);
  if (message.receiving_binding != port->binding) return;
  port->binding_confirmed_epoch = std::max(port->binding_confirmed_epoch, message.stamp);
  const VersionedVerdict verdict{{policy::VerdictReason::kAllowed}, message.stamp, message.sending_binding, peer};
  tracker_.AdoptVerdict(flow, message.is_initiator, verdict);
  if (held_.empty() || answers_.size() == kMaxAnswerCount) answers_.clear();
  // A replay repeats the request, so one without progress would never end.
  VersionedVerdict& answer = answers_[{port->id, message.sending_port, message.key, message.is_initiator}];
  if (verdict.epoch <= answer.epoch) return;
  answer = verdict;
  held_.RequestReplay(port->id);
}

const VersionedVerdict* PeerExchange::FindAnswer(const PacketHeader& header, const conntrack::Key& key,
                                                 bool is_local_initiator) const {
  if (held_.empty()) return nullptr;
  const auto found = answers_.find(AnswerKey{header.destination_port, header.source_port, key, is_local_initiator});
  return found != answers_.end() ? &found->second : nullptr;
}

}  // namespace epochwall::datapath
