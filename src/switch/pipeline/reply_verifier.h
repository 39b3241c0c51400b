// Tells the reply of a responder that has lost its entry from a denied datagram that the underlay has delayed until
// after its flow opened. Both arrive without an entry, for an opener's confirmed one. See reply_order.h.
//
// Only the sender knows whether it accepted the flow before or after it sent the datagram, so the receiver holds the
// datagram and asks. The datagram has a *table stamp*, which names the sender's table and a period of its clock. An
// entry outlasts two periods. So if that table has no responder's entry in the same period or the next, it has created
// none since the datagram's period began, and the flow is older than every datagram of that period and of later ones.
#pragma once

#include "switch/pipeline/flow_message.h"
#include "switch/pipeline/hold_queue.h"

namespace epochwall::datapath {

class ReplyVerifier {
 public:
  ReplyVerifier(Context& context, PortTable& ports, HoldQueue& held) : context_(context), ports_(ports), held_(held) {}

  // The PacketHeader::entry_id of a datagram that `port` sends without an entry. 0 before cluster version 5.
  uint32_t GetTableStamp(const LocalPort& port) const;
  // Whether `packet` arrived no earlier than one that has reached PollReply, and so after its flow's confirmation.
  bool FollowsConfirmation(const InboundPacket& packet, const Entry& entry) const;
  // For a packet that only the confirmed opener's `entry` admits. Returns kForward, a wait, or a drop.
  PacketDisposition PollReply(const InboundPacket& packet, const Entry& entry, bool is_from_former_host);
  // Returns false if `message` is neither a ReplyQuery nor a ReplyAnswer.
  bool HandleMessage(Endpoint peer, const FlowMessage& message);

 private:
  // The local port, the sender's port and switch, the local port's key, and the table stamp.
  using QueryKey = std::tuple<PortId, PortId, Endpoint, conntrack::Key, uint32_t>;
  struct Query {
    uint32_t flow_id = 0;
    bool is_verified = false;
    Instant creation_time{};  // An answer to an earlier query is about another flow.
    Instant first_arrival_time{};
    Instant send_time = Instant::min();
    Instant rejected_until = Instant::min();  // The datagrams that arrived by then are stale.
  };

  static QueryKey MakeQueryKey(const InboundPacket& packet, uint32_t stamp);
  bool IsVerified(const QueryKey& key, uint32_t flow_id) const;
  void AnswerQuery(Endpoint peer, const FlowMessage& message, FlowMessage::ReplyQuery query);
  void RecordAnswer(Endpoint peer, const FlowMessage& message, FlowMessage::ReplyAnswer answer);
  void EraseOldQueries();

  Context& context_;
  PortTable& ports_;
  HoldQueue& held_;
  // Losing one costs only another round trip.
  absl::flat_hash_map<QueryKey, Query> queries_;
  Instant cleanup_time_{};
};

}  // namespace epochwall::datapath
