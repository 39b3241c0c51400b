// Divides a tenant's flows into a few classes, each with its own tunnel source port and receive queue.
#pragma once

#include "switch/packet/tunnel_layout.h"

namespace epochwall::vswitch {

// A class is the top three bits of the header's flow hash. A sender clears the others, so that all datagrams of a
// GSO message, which the kernel steers whole, have one flow hash.
inline constexpr uint32_t kFlowClassShift = 5;
inline constexpr uint32_t kFlowClassCount = 256 >> kFlowClassShift;
inline constexpr uint8_t kFlowClassMask = (kFlowClassCount - 1) << kFlowClassShift;

// For a tunnel datagram with an inner packet.
inline uint32_t GetTunnelFlowClass(packet::ByteSpan datagram) {
  return packet::HasPreviousFormat(datagram) ? 0 : datagram[packet::kFlowHashOffset] >> kFlowClassShift;
}

}  // namespace epochwall::vswitch
