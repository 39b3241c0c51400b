// The flow messages that confirm entries, keep them listed or blocked, and carry verdicts.
#pragma once

#include "switch/pipeline/flow_message.h"
#include "switch/pipeline/hold_queue.h"
#include "switch/pipeline/reply_order.h"
#include "switch/pipeline/tracker.h"

namespace epochwall::datapath {

class PeerExchange {
 public:
  PeerExchange(Context& context, PortTable& ports, Tracker& tracker, HoldQueue& held, ReplyOrder& reply_order)
      : context_(context), ports_(ports), tracker_(tracker), held_(held), reply_order_(reply_order) {}

  // Both answer a received packet, which has `header` and `tuple`.
  // The local port has accepted the flow of the sender's tentative entry.
  void SendConfirmation(const PacketHeader& header, const packet::Tuple& tuple);
  // Asks for a stamp for an orientation that the packet's stamp does not cover, or covers at too old an epoch.
  void RequestVerdict(const PacketHeader& header, const packet::Tuple& tuple, bool is_local_initiator);
  // The answer to that request, while packets wait. `key` is the local port's.
  const VersionedVerdict* FindAnswer(const PacketHeader& header, const conntrack::Key& key,
                                     bool is_local_initiator) const;

  // Tells a responder, at most once a second, that its initiator has no entry, so that it lists the connection itself.
  // `tuple` is as the responder sends it.
  void ReportMissingEntry(Endpoint peer, PortId responder, PortId initiator, const packet::Tuple& tuple);
  // Tells the other end, at most once a second, that the local VM still sends on the denied datagram flow in `slot`.
  void ReportBlockedDatagram(const LocalPort& port, Slot slot, Endpoint peer);

  // Ignores the messages of EntryQueries.
  void HandleMessage(Endpoint peer, const FlowMessage& message);

 private:
  using AnswerKey = std::tuple<PortId, PortId, conntrack::Key, bool>;
  static constexpr size_t kMaxAnswerCount = 65536;

  // A port of this shard gets `message` at once.
  void SendReport(Endpoint peer, const FlowMessage& message);
  void AnswerVerdictRequest(Endpoint peer, const LocalPort& port, const FlowMessage& request, bool is_initiator);
  void AdoptVerdictAnswer(Endpoint peer, LocalPort& port, const FlowMessage& message, const FlowSlots& flow);

  Context& context_;
  PortTable& ports_;
  Tracker& tracker_;
  HoldQueue& held_;
  ReplyOrder& reply_order_;
  // A packet may need an orientation that no local entry has.
  absl::flat_hash_map<AnswerKey, VersionedVerdict> answers_;
  RecentFlows reported_flows_;
};

}  // namespace epochwall::datapath
