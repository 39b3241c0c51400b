// What would happen to a packet. Routing, the header and the required orientations come from the forwarding code.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

// `tuple` has an ICMP packet's own identifier, type and code. Returns it as the forwarding parser would, or nothing for
// an ICMP error, whose tuple is in the packet that it quotes.
std::optional<packet::Tuple> ParseTracedTuple(const packet::Tuple& tuple);

// As Datapath::TracePacket. `icmp_type_and_code` is the packet's own, which the `tuple` of an ICMP reply lacks.
TraceResult TracePacket(Core& core, Instant now, PortId source_port, packet::Tuple tuple,
                        const std::optional<TracedHeader>& header, uint16_t icmp_type_and_code, PortId next_hop);

}  // namespace epochwall::datapath
