#pragma once

#include <cstddef>

namespace epochwall::packet {

// In an IPv6 datagram's fragmentable part, the headers end by this offset and no later fragment begins before it.
// Extension headers can move the L4 header, and a receiver keeps a first fragment for longer than a switch remembers
// it, so only a fixed boundary keeps the judged ports from being overwritten.
inline constexpr size_t kIpv6FragmentHeaderLimit = 128;

}  // namespace epochwall::packet
