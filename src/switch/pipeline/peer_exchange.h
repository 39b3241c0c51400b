// What one end of a connection tells the other outside a packet's header. No message creates an entry.
#pragma once

#include "switch/pipeline/hold_queue.h"
#include "switch/pipeline/tracker.h"

namespace epochwall::datapath {

class PeerExchange {
 public:
  PeerExchange(Context& context, PortTable& ports, Tracker& tracker, HoldQueue& held)
      : context_(context), ports_(ports), tracker_(tracker), held_(held) {}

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

  // Returns false if `body` is malformed.
  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);

 private:
  struct Message;
  using AnswerKey = std::tuple<PortId, PortId, conntrack::Key, bool>;
  static constexpr size_t kMaxAnswerCount = 65536;

  void Send(Endpoint peer, MessageType type, const Message& message);
  void Process(Endpoint peer, MessageType type, const Message& message);

  Context& context_;
  PortTable& ports_;
  Tracker& tracker_;
  HoldQueue& held_;
  // A packet may need an orientation that no local entry has.
  absl::flat_hash_map<AnswerKey, VersionedVerdict> answers_;
  RecentFlows reported_flows_;
};

}  // namespace epochwall::datapath
