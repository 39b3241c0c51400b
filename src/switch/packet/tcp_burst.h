// A TCP burst is one IP packet that stands for several segments of `gso_size` payload bytes. Its checksum field holds
// the pseudo-header's sum, as with the kernel's segmentation offload.
#pragma once

#include "absl/functional/function_ref.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::packet {

inline constexpr size_t kIpv4IdOffset = 4;
inline constexpr size_t kTcpSequenceOffset = 4;
inline constexpr size_t kTcpFlagsOffset = 13;
inline constexpr size_t kTcpChecksumOffset = 16;
inline constexpr size_t kMaxBurstSize = 65535;

using ReserveFunction = absl::FunctionRef<uint8_t*(size_t size)>;

inline bool IsIpv4(const uint8_t* ip_packet) { return ip_packet[0] >> 4 == 4; }
inline size_t GetTcpHeaderSize(const uint8_t* tcp_header) { return (tcp_header[12] >> 4) * 4; }
// Also updates an IPv4 header's checksum.
void SetIpPacketSize(uint8_t* ip_packet, size_t tcp_offset, size_t size);

// Writes the segments into buffers from `reserve`. Returns false, and reserves nothing, if the burst is inconsistent.
bool SplitBurst(ByteSpan burst, size_t tcp_offset, size_t gso_size, ReserveFunction reserve);

// A plain burst is consistent, and has at most 256 segments, no IP options or extension headers, and no flag that opens
// or closes a connection. One lookup therefore decides about all of its segments.
bool IsPlainBurst(ByteSpan burst, size_t tcp_offset, size_t gso_size);
// These two are for a plain burst.
size_t CountSegments(ByteSpan burst, size_t gso_size);
void SplitPlainBurst(ByteSpan burst, size_t gso_size, ReserveFunction reserve);

}  // namespace epochwall::packet
