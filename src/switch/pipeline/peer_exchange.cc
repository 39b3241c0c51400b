#include "switch/pipeline/peer_exchange.h"

#include "absl/hash/hash.h"

namespace epochwall::datapath {

using conntrack::Key;

void PeerExchange::SendConfirmation(const PacketHeader& header, const packet::Tuple& tuple) {
  SendReport(header.sender, {header.source_port, header.destination_port, Key::FromTuple(tuple),
                             FlowMessage::Confirmation{header.entry_id}});
}

void PeerExchange::RequestVerdict(const PacketHeader& header, const packet::Tuple& tuple, bool is_local_initiator) {
  SendFlowMessage(context_, header.sender,
                  {header.source_port, header.destination_port, Key::FromTuple(tuple),
                   FlowMessage::VerdictRequest{.is_receiver_initiator = !is_local_initiator}});
}

void PeerExchange::ReportMissingEntry(Endpoint peer, PortId responder, PortId initiator, const packet::Tuple& tuple) {
  const Key key = Key::FromTuple(tuple);
  const uint64_t hash = absl::HashOf(responder, initiator, key, context_.now.time_since_epoch() / 1s);
  // Each ICMP request creates the initiator's entry again.
  if (tuple.IsIcmp() || !reported_flows_.Add(context_.now, hash)) return;
  SendReport(peer, {responder, initiator, key, FlowMessage::MissingEntry{}});
}

void PeerExchange::ReportBlockedDatagram(const LocalPort& port, Slot slot, Endpoint peer) {
  const uint64_t hash = absl::HashOf(port.id, slot, context_.now.time_since_epoch() / 1s);
  if (peer == Endpoint{} || !reported_flows_.Add(context_.now, hash)) return;
  const Entry& entry = context_.table.GetEntry(slot);
  SendReport(peer, {entry.remote_port, port.id, Key::FromTuple(context_.table.GetKey(slot).ToTuple().Reverse()),
                    FlowMessage::BlockedDatagram{.is_receiver_initiator = !entry.IsInitiator()}});
}

void PeerExchange::SendReport(Endpoint peer, const FlowMessage& message) {
  if (peer == context_.address && context_.IsInShard(message.receiving_port)) return HandleMessage(peer, message);
  SendFlowMessage(context_, peer, message);
}

void PeerExchange::HandleMessage(Endpoint peer, const FlowMessage& message) {
  LocalPort* const port = ports_.Find(message.receiving_port);
  if (port == nullptr) return;
  if (const auto* request = std::get_if<FlowMessage::VerdictRequest>(&message.body))
    return AnswerVerdictRequest(peer, *port, message, request->is_receiver_initiator);
  conntrack::Table& table = context_.table;
  const HashedKey key = table.Hash(*port->partition, message.key);
  const FlowSlots flow = table.FindFlow(*port->partition, key, message.sending_port);
  const Slot slot = flow[EntryType::kConnection];
  if (const auto* confirmation = std::get_if<FlowMessage::Confirmation>(&message.body)) {
    if (slot != kNoSlot && !table.GetEntry(slot).HasAny(Entry::kConfirmed)) reply_order_.RecordConfirmation(*port, key);
    tracker_.ConfirmEntry(*port, slot, confirmation->flow_id);
  } else if (const auto* report = std::get_if<FlowMessage::BlockedDatagram>(&message.body)) {
    tracker_.RecordBlockedDatagram(*port, slot, report->is_receiver_initiator);
  } else if (std::holds_alternative<FlowMessage::MissingEntry>(message.body)) {
    if (slot != kNoSlot && !table.GetEntry(slot).IsInitiator()) table.GetEntry(slot).flags |= Entry::kInvertsListing;
  } else if (std::holds_alternative<FlowMessage::VerdictAnswer>(message.body)) {
    AdoptVerdictAnswer(peer, *port, message, flow);
  }
}

void PeerExchange::AnswerVerdictRequest(Endpoint peer, const LocalPort& port, const FlowMessage& request,
                                        bool is_initiator) {
  if (port.tenant_shard->classifier.IsThrottled(context_.now)) return;
  const VersionedVerdict verdict =
      Classify(context_, port, request.key.ToTuple(), context_.store.FindPort(request.sending_port), is_initiator);
  if (!verdict.IsAllowed()) return;
  SendFlowMessage(context_, peer,
                  request.MakeAnswer(
                      FlowMessage::VerdictAnswer{!is_initiator, verdict.epoch, verdict.remote_binding, port.binding}));
}

void PeerExchange::AdoptVerdictAnswer(Endpoint peer, LocalPort& port, const FlowMessage& message,
                                      const FlowSlots& flow) {
  const auto& [is_initiator, stamp, receiving_binding, sending_binding] =
      std::get<FlowMessage::VerdictAnswer>(message.body);
  if (receiving_binding != port.binding) return;
  port.binding_confirmed_epoch = std::max(port.binding_confirmed_epoch, stamp);
  const VersionedVerdict verdict{{policy::VerdictReason::kAllowed}, stamp, sending_binding, peer};
  tracker_.AdoptVerdict(port, flow, is_initiator, verdict);
  if (held_.empty() || answers_.size() == kMaxAnswerCount) answers_.clear();
  // A replay repeats the request, so one without progress would never end.
  VersionedVerdict& answer = answers_[{port.id, message.sending_port, message.key, is_initiator}];
  if (verdict.epoch <= answer.epoch) return;
  answer = verdict;
  held_.RequestReplay(port.id);
}

const VersionedVerdict* PeerExchange::FindAnswer(const PacketHeader& header, const conntrack::Key& key,
                                                 bool is_local_initiator) const {
  if (held_.empty()) return nullptr;
  const auto found = answers_.find(AnswerKey{header.destination_port, header.source_port, key, is_local_initiator});
  return found != answers_.end() ? &found->second : nullptr;
}

}  // namespace epochwall::datapath
