// Recovers the pins that release 0.3.0 never stored, and the TCP pins of fixed IPs that a wipe has lost.
//
// The latter are used before they are replicated. If such an address has since become the pair of its active owner, an
// unpinned segment waits for those two ports' answers.
//
// Where 0.3.0 had lost an entry, it kept the connection's owner in private memory, so only that owner's entry records
// it. While a table may lack such a pin, an unpinned packet to a shared address waits until every owner has said
// whether it has the connection. No timeout, sequence number or clock selects an owner: without all answers, or with
// two owners that have the connection, the packet is dropped. An owner's own packet pins the tuple as usual.
//
// The messages are those of 0.3.0's traces, which both releases answer. journal/pins.md has the alternatives.
#pragma once

#include "absl/container/flat_hash_map.h"
#include "switch/pipeline/packet_disposition.h"
#include "switch/pipeline/ports.h"

namespace epochwall::datapath {

struct Core;
struct OutboundPacket;

class PinRecovery {
 public:
  // For a port that is being restored: its previous table may have lacked a pin, and until the upgrade is over, holders
  // serve none without a connection.
  static void RecordRestore(const Context& context);

  // `slots` are the tuple's entries, and gain the recovered pin.
  PacketDisposition RecoverPin(Core& core, const OutboundPacket& packet, conntrack::SlotList& slots);
  // For a message of type kPreviousVerdict that is no FlowMessage.
  void HandleMessage(Core& core, Endpoint peer, packet::Reader body);
  void EraseExpired(Instant now);

 private:
  struct Query {
    uint64_t nonce = 0;
    Instant expiry;
    Instant next_send_time;
    std::vector<PortId> pending_owners;
    std::vector<PortId> connected_owners;  // Those that have the connection.
  };

  // Null if the port has too many.
  Query* FindOrStartQuery(Core& core, const OutboundPacket& packet);

  absl::flat_hash_map<PortId, absl::flat_hash_map<conntrack::Key, Query>> queries_;
};

}  // namespace epochwall::datapath
