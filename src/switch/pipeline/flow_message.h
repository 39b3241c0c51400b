// What one end of a connection tells the other outside a packet's header. No message creates an entry.
//
// A body's GetFields lists its wire fields in order. docs/formats.md has the layouts.
#pragma once

#include <tuple>
#include <variant>

#include "switch/pipeline/context.h"

namespace epochwall::datapath {

struct FlowMessage {
  // The sending port has accepted the flow of the receiving port's tentative entry.
  struct Confirmation {
    auto GetFields() { return std::tie(flow_id); }
    uint32_t flow_id = 0;
  };
  // The sending port opened the connection but has no entry, so the receiving port must list it.
  struct MissingEntry {
    static auto GetFields() { return std::tuple(); }
  };
  // The sending port's VM still sends on a denied datagram flow.
  struct BlockedDatagram {
    auto GetFields() { return std::tie(is_receiver_initiator); }
    bool is_receiver_initiator = false;
  };
  struct VerdictRequest {
    auto GetFields() { return std::tie(is_receiver_initiator); }
    bool is_receiver_initiator = false;
  };
  // The orientation is allowed at the epoch `stamp`, at which the ports have these bindings. A denial is not sent.
  struct VerdictAnswer {
    auto GetFields() { return std::tie(is_receiver_initiator, stamp, receiving_binding, sending_binding); }
    bool is_receiver_initiator = false;
    Epoch stamp = 0;
    Epoch receiving_binding = 0;
    Epoch sending_binding = 0;
  };
  // Whether the receiving port lists the connection. `index` is into the ListingQueries that have `nonce`.
  struct ListingQuery {
    auto GetFields() { return std::tie(nonce, index); }
    uint64_t nonce = 0;
    uint32_t index = 0;
  };
  struct ListingAnswer {
    auto GetFields() { return std::tie(nonce, index, is_listed); }
    uint64_t nonce = 0;
    uint32_t index = 0;
    bool is_listed = false;
  };
  // The outcome of an allowed datagram for which the receiving port could create no entry.
  struct RefusedOpen {
    auto GetFields() { return std::tie(must_count_drop); }
    bool must_count_drop = false;
  };
  // A RefusedOpen is overdue. Only a port with an entry answers.
  struct RetentionQuery {
    static auto GetFields() { return std::tuple(); }
  };
  struct RetentionAnswer {
    static auto GetFields() { return std::tuple(); }
  };
  // Whether the receiving port accepted the flow before it sent a datagram without an entry. See reply_verifier.h.
  struct ReplyQuery {
    auto GetFields() { return std::tie(table_stamp, send_time); }
    uint32_t table_stamp = 0;
    uint64_t send_time = 0;
  };
  struct ReplyAnswer {
    auto GetFields() { return std::tie(table_stamp, send_time, is_reply); }
    uint32_t table_stamp = 0;
    uint64_t send_time = 0;  // The query's.
    bool is_reply = false;
  };
  // In the order of their MessageTypes.
  using Body = std::variant<Confirmation, MissingEntry, BlockedDatagram, VerdictRequest, VerdictAnswer, ListingQuery,
                            ListingAnswer, RefusedOpen, RetentionQuery, RetentionAnswer, ReplyQuery, ReplyAnswer>;

  FlowMessage MakeAnswer(const Body& answer) const {
    return {sending_port, receiving_port, conntrack::Key::FromTuple(key.ToTuple().Reverse()), answer};
  }

  PortId receiving_port{};
  PortId sending_port{};
  conntrack::Key key;  // As the receiving port has it.
  Body body;
};

inline bool IsFlowMessage(MessageType type) {
  return (type >= MessageType::kConfirmation && type <= MessageType::kReplyAnswer) ||
         (type >= MessageType::kPreviousConfirmation && type <= MessageType::kPreviousVerdict);
}

// With `is_previous_format`, as release 0.3.0 reads it.
void WriteFlowMessage(FlowMessage message, bool is_previous_format,
                      absl::FunctionRef<void(const replica::MessageWriter&)> send);
// For a type that IsFlowMessage. Returns nothing for an owner query of release 0.3.0, and invalidates a truncated
// `reader`.
std::optional<FlowMessage> ReadFlowMessage(MessageType type, packet::Reader& reader);

// In the format of the cluster version. `peer` may be this switch, which then receives it in a later step.
void SendFlowMessage(Context& context, Endpoint peer, const FlowMessage& message);

}  // namespace epochwall::datapath
