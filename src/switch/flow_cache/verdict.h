// Reads what the switch's fast path would do with a flow's next packet, if the kernel could do the same.
#pragma once

#include <optional>

#include "switch/flow_cache/layout.h"
#include "switch/packet/packet_header.h"
#include "switch/pipeline/datapath.h"

namespace epochwall::flow_cache {

// A flow, and what one of its packets has shown.
struct FlowSample {
  FlowKey key;
  packet::EthernetHeader ethernet;  // Only outbound.
  packet::PacketHeader header;      // These two are only inbound.
  SipState tag_state;
};

// What an entry cannot change. Its `header` has no stamp.
struct FlowAction {
  bool operator==(const FlowAction&) const = default;

  packet::PacketHeader header;
  packet::EthernetHeader ethernet;
  Endpoint peer;
  uint32_t mtu = 0;
};

struct FlowVerdict {
  FlowAction action;
  Epoch stamp = 0;
  Instant expiry;
  bool has_waiting_packets = false;  // Of any flow of the port's shard.
};

// Revalidates the connection's entry, as a packet does. With `was_used`, also restarts its timeout.
// Returns nothing for a connection that is closing, within one host, routed or external, or whose remote address has
// several owners, and while a migration of either port may still reorder it.
std::optional<FlowVerdict> ReadVerdict(const datapath::Datapath& datapath, const FlowSample& sample, bool was_used);

// Gives the connection of `key` the numbers of the last segment from its local VM.
void RecordTcpNumbers(const datapath::Datapath& datapath, const FlowKey& key, uint32_t sequence_end,
                      uint32_t acknowledgement);

}  // namespace epochwall::flow_cache
