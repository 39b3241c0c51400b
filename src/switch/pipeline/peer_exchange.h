// The two things that one end of a connection tells the other outside a packet's header. Neither creates an entry.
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
  // Asks for a stamp for the local entry's orientation, which the packet's stamp does not cover.
  void RequestVerdict(const PacketHeader& header, const packet::Tuple& tuple, bool is_local_initiator);

  // Returns false if `body` is malformed.
  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);

 private:
  struct Message;

  void Send(Endpoint peer, MessageType type, const Message& message);
  void Process(Endpoint peer, MessageType type, const Message& message);

  Context& context_;
  PortTable& ports_;
  Tracker& tracker_;
  HoldQueue& held_;
};

}  // namespace epochwall::datapath
