// The tunnel header of cached flows, and the maps that the switch shares with forwarding.bpf.cpp.
//
// Both compile this file, so it uses no standard library. Fields that come from a packet are in network byte order.
#pragma once

#include "switch/flow_cache/siphash.h"

namespace epochwall::flow_cache {

inline constexpr __u8 kCachedPacketType = 0x89;  // Of the Geneve option.
inline constexpr __u32 kMaxEntryCount = 1 << 18;
inline constexpr __u32 kMaxDeviceCount = 4096;
// Of a frame that the program has left to the switch. A device's packet sockets accept no other.
inline constexpr __u32 kMissMark = 0x45570001;
inline constexpr __u16 kMaxToken = 0xfffe;

// A packet::CompactNumber.
struct PortNumber {
  __u8 bytes[6];
};

// All segments of a burst have the same one. It has the offsets of packet/tunnel_layout.h for the fields that steer.
struct alignas(8) TunnelHeader {
  __u8 geneve_prefix[12];
  // These three change without a new entry.
  __u16 run;  // Changes whenever the sender's previous packet went through its switch.
  __u16 gso_size;
  __u64 stamp;

  __u32 tenant_high_bits;
  __u16 sender_l4_port;
  __u8 reserved[3];
  __u8 flow_hash;
  __u16 flags;
  __u32 entry_id;
  PortNumber source_port;
  PortNumber destination_port;
  __u8 source_binding[6];
  __u8 destination_binding[6];
  __u64 tag;
};

// Eight header words, the outer addresses, and two of the inner 5-tuple.
inline constexpr __u64 kTaggedWordCount = 11;

// `state` has absorbed the other words.
[[gnu::always_inline]] inline __u64 ComputeTag(SipState state, const TunnelHeader* header) {
  AbsorbWord(&state, __u64{header->run} << 16 | header->gso_size);
  AbsorbWord(&state, header->stamp);
  return FinishSipHash(&state, kTaggedWordCount);
}

// One direction of a connection, with the 5-tuple as its packets have it.
struct FlowKey {
  PortNumber port;  // The local one.
  __u8 protocol;
  __u8 is_inbound;
  __u32 source_address;
  __u32 destination_address;
  __u16 src_port;
  __u16 dst_port;
};

// An element of an array that the switch maps into its memory. It changes only `expiry_ns`, `stamp` and `drained_token`
// while the entry has a key.
struct alignas(64) KernelEntry {
  __u64 expiry_ns;  // On CLOCK_BOOTTIME: that of the lease for the verdict's epoch.
  __u64 stamp;      // Outbound: the one to send. Inbound: the lowest to accept.
  SipState tag_state;
  __u8 mac_addresses[12];  // Outbound: the only ones to accept. Inbound: those to deliver with.
  __u32 device_id;

  // Each packet that goes to the switch gets the next token, added to its IPv4 header checksum. The switch stores the
  // token once it has sent that packet. While the two differ, a packet could overtake, so it goes to the switch too.
  __u16 miss_token;
  __u16 drained_token;
  __u16 run;
  __u8 has_missed;  // Since `run` changed.
  __u8 has_tcp_numbers;
  __u32 tcp_sequence_end;  // These two are the local VM's, in host byte order.
  __u32 tcp_acknowledgement;
  __u64 packet_count;  // Of those that the kernel has forwarded.

  // Only outbound.
  __u32 peer_address;
  __u16 source_l4_port;
  __u16 peer_l4_port;
  __u32 max_packet_size;
  TunnelHeader header;
};

struct KernelSettings {
  __u32 tunnel_address;
  __u32 underlay_index;
  __u16 tunnel_l4_port;
};

}  // namespace epochwall::flow_cache
