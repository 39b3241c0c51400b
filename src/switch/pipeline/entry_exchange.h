// Lets the two ends of a connection ask each other for their entries, one connection at a time.
#pragma once

#include "switch/conntrack/record.h"
#include "switch/pipeline/hold_queue.h"
#include "switch/pipeline/reconciler.h"

namespace epochwall::datapath {

// Accepting a guess would pass its packets, while the entry that refutes it may be on its way.
// Returns true if the claim must wait for that reason. The port's own guesses are then born after it.
inline bool DeferGuess(const Context& context, LocalPort& port, Slot slot, const Claim& claim) {
  if (!claim.Has(Entry::kGuessed) || slot != kNoSlot || !IsRecovering(context, port)) return false;
  port.min_birth = std::max(port.min_birth, claim.origin + 1);
  port.min_guess_epoch = std::max(port.min_guess_epoch, claim.admission_epoch);
  return true;
}

class EntryExchange {
 public:
  EntryExchange(Context& context, PortTable& ports, Tracker& tracker, Reconciler& reconciler, HoldQueue& held)
      : context_(context), ports_(ports), tracker_(tracker), reconciler_(reconciler), held_(held) {}

  // In all three, `peer` may be this switch, and then the entries may change before the call returns.
  void RequestEntry(Endpoint peer, const LocalPort& port, const conntrack::Key& key, PortId remote_port);
  void SendEntry(Endpoint peer, Slot slot, bool expects_answer = false);
  void SendNoEntry(Endpoint peer, PortId remote_port);

  // Returns false if `body` is malformed.
  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);

 private:
  void Send(Endpoint peer, MessageType type, const MessageWriter& body);
  void HandleRequest(Endpoint peer, const conntrack::Record& record);
  void HandleAnswer(Endpoint peer, const conntrack::Record& record, Epoch stamp);

  Context& context_;
  PortTable& ports_;
  Tracker& tracker_;
  Reconciler& reconciler_;
  HoldQueue& held_;
};

}  // namespace epochwall::datapath
