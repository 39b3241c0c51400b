// The two tc programs of the flow cache, in C++ without a standard library, references or templates.
//
// They forward an IPv4 TCP or UDP packet only if its entry has an unexpired lease and no earlier packet of its flow
// is still in the switch. They leave every other packet to the switch, and evaluate no rule.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>

#include "switch/flow_cache/layout.h"

// libbpf's own declarations of the helpers are not valid C++.
#define DECLARE_HELPER(Result, name, ...) \
  static Result (*const bpf_##name)(__VA_ARGS__) = reinterpret_cast<Result (*)(__VA_ARGS__)>(BPF_FUNC_##name)
#define INLINE [[gnu::always_inline]] inline

DECLARE_HELPER(void*, map_lookup_elem, void*, const void*);
DECLARE_HELPER(__u64, ktime_get_boot_ns);
DECLARE_HELPER(__u32, get_prandom_u32);
DECLARE_HELPER(long, skb_load_bytes, const __sk_buff*, __u32, void*, __u32);
DECLARE_HELPER(long, skb_store_bytes, __sk_buff*, __u32, const void*, __u32, __u64);
DECLARE_HELPER(long, skb_adjust_room, __sk_buff*, __s32, __u32, __u64);
DECLARE_HELPER(long, skb_change_type, __sk_buff*, __u32);
DECLARE_HELPER(long, skb_ecn_set_ce, __sk_buff*);
DECLARE_HELPER(long, redirect, __u32, __u64);
DECLARE_HELPER(long, redirect_neigh, __u32, void*, int, __u64);

using namespace epochwall::flow_cache;

// libbpf reads a map's parameters from the types of these members.
#define DEFINE_MAP(name, map_type, flags, Key, Value, count) \
  struct name##_definition {                                 \
    int (*type)[map_type];                                   \
    int (*map_flags)[flags];                                 \
    int (*key_size)[sizeof(Key)];                            \
    int (*value_size)[sizeof(Value)];                        \
    int (*max_entries)[count];                               \
  } name __attribute__((section(".maps"), used))

DEFINE_MAP(settings, BPF_MAP_TYPE_ARRAY, BPF_F_RDONLY_PROG, __u32, KernelSettings, 1);
DEFINE_MAP(entries, BPF_MAP_TYPE_ARRAY, BPF_F_MMAPABLE, __u32, KernelEntry, kMaxEntryCount);
DEFINE_MAP(entry_indexes, BPF_MAP_TYPE_HASH, BPF_F_RDONLY_PROG, FlowKey, __u32, kMaxEntryCount);
DEFINE_MAP(device_ports, BPF_MAP_TYPE_HASH, BPF_F_RDONLY_PROG, __u32, PortNumber, kMaxDeviceCount);
// By ID. The kernel removes a device that leaves the namespace, so no other can get its frames by reusing its index.
DEFINE_MAP(device_indexes, BPF_MAP_TYPE_DEVMAP_HASH, 0, __u32, __u32, kMaxDeviceCount);

namespace {

constexpr __u16 kMoreFragments = 0x2000;
constexpr __u16 kFragmentOffsetMask = 0x1fff;
constexpr __u8 kTcpControlFlags = 0x17;  // FIN, SYN, RST and ACK.
constexpr __u8 kTcpAck = 0x10;
constexpr __u8 kEcnMask = 3;
constexpr __u32 kMaxSegmentCount = 256;  // Of a plain burst (packet/tcp_burst.h).
constexpr __u32 kMaxIpSize = 65535;
constexpr __u64 kDecapsulateUdp = 1 << 10;  // BPF_F_ADJ_ROOM_DECAP_L4_UDP, which Linux 6.1 lacks.

struct InnerHeaders {
  iphdr ip;
  __u16 src_port;
  __u16 dst_port;
  __u32 tcp_sequence;
  // These are loaded only for TCP.
  __u32 tcp_acknowledgement;
  __u8 tcp_data_offset;
  __u8 tcp_flags;
};
constexpr __u32 kUdpHeadersSize = sizeof(iphdr) + sizeof(udphdr);

struct OuterHeaders {
  __u32 padding;  // Aligns `tunnel`.
  iphdr ip;
  udphdr udp;
  TunnelHeader tunnel;
};
constexpr __u32 kOverhead = sizeof(OuterHeaders) - sizeof(__u32);

INLINE __u16 SwapBytes16(__u16 value) { return __builtin_bswap16(value); }

INLINE __u16 FoldChecksum(__u64 sum) {
  for (int step = 0; step < 3; ++step) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

INLINE const KernelSettings* GetSettings() {
  const __u32 index = 0;
  return static_cast<const KernelSettings*>(bpf_map_lookup_elem(&settings, &index));
}

// Returns null unless the IP packet at `offset` shows the 5-tuple of an entry. Completes `key`.
INLINE KernelEntry* FindEntry(const __sk_buff* packet, __u32 offset, InnerHeaders* inner, FlowKey* key) {
  const iphdr* const ip = &inner->ip;
  if (bpf_skb_load_bytes(packet, offset, inner, kUdpHeadersSize) != 0 || ip->version != 4 || ip->ihl != 5 ||
      (ip->frag_off & SwapBytes16(kFragmentOffsetMask)) != 0 ||
      (ip->protocol != IPPROTO_TCP && ip->protocol != IPPROTO_UDP) ||
      (ip->protocol == IPPROTO_TCP &&
       bpf_skb_load_bytes(packet, offset + kUdpHeadersSize, &inner->tcp_acknowledgement, 6) != 0)) {
    return nullptr;
  }
  key->protocol = ip->protocol;
  key->source_address = ip->saddr;
  key->destination_address = ip->daddr;
  key->src_port = inner->src_port;
  key->dst_port = inner->dst_port;
  const void* const index = bpf_map_lookup_elem(&entry_indexes, key);
  return index != nullptr ? static_cast<KernelEntry*>(bpf_map_lookup_elem(&entries, index)) : nullptr;
}

INLINE __u32 GetHeaderSize(const InnerHeaders* inner) {
  return inner->ip.protocol == IPPROTO_TCP ? sizeof(iphdr) + (inner->tcp_data_offset >> 4) * 4 : kUdpHeadersSize;
}

INLINE bool IsFragment(const InnerHeaders* inner) { return (inner->ip.frag_off & SwapBytes16(kMoreFragments)) != 0; }

// Whether the packet, of `size` bytes with any padding, changes no more of its connection than sequence numbers.
INLINE bool IsPlain(const InnerHeaders* inner, __u32 size) {
  const __u32 ip_size = SwapBytes16(inner->ip.tot_len);
  return !IsFragment(inner) && ip_size <= size && ip_size >= GetHeaderSize(inner) &&
         (inner->ip.protocol != IPPROTO_TCP ||
          (inner->tcp_data_offset >> 4 >= 5 && (inner->tcp_flags & kTcpControlFlags) == kTcpAck));
}

INLINE bool MayForward(const KernelEntry* entry) {
  return entry->miss_token == entry->drained_token && bpf_ktime_get_boot_ns() < entry->expiry_ns;
}

// Before bpf_skb_adjust_room, which clears `gso_segs`.
INLINE __u32 CountSegments(const __sk_buff* packet) { return packet->gso_segs > 1 ? packet->gso_segs : 1; }

// A first fragment gets no token, because the switch may still have the others when it has sent that one.
INLINE void RecordMiss(__sk_buff* packet, __u32 offset, const InnerHeaders* inner, KernelEntry* entry) {
  const __u16 token = entry->miss_token % kMaxToken + 1;
  entry->drained_token = 0;
  entry->miss_token = token;
  entry->has_missed = 1;
  if (IsFragment(inner)) return;
  const __u16 checksum = FoldChecksum(__u64{inner->ip.check} + SwapBytes16(token));
  bpf_skb_store_bytes(packet, offset + __builtin_offsetof(iphdr, check), &checksum, sizeof checksum, 0);
}

// For the switch's check of a later RST. A keepalive probe has the number before the next.
INLINE void RecordTcpNumbers(KernelEntry* entry, const InnerHeaders* inner) {
  const __u32 end = __builtin_bswap32(inner->tcp_sequence) + SwapBytes16(inner->ip.tot_len) - GetHeaderSize(inner);
  if (end + 1 != entry->tcp_sequence_end) entry->tcp_sequence_end = end;
  entry->tcp_acknowledgement = __builtin_bswap32(inner->tcp_acknowledgement);
  entry->has_tcp_numbers = 1;
}

INLINE bool FitsTunnel(const __sk_buff* packet, const InnerHeaders* inner, const KernelEntry* entry) {
  const __u32 size = packet->len - ETH_HLEN;
  const __u32 gso_size = packet->gso_size;
  if (gso_size == 0) return size <= entry->max_packet_size;
  return inner->ip.protocol == IPPROTO_TCP && size == SwapBytes16(inner->ip.tot_len) &&
         size + kOverhead <= kMaxIpSize && GetHeaderSize(inner) + gso_size <= entry->max_packet_size &&
         size - GetHeaderSize(inner) <= kMaxSegmentCount * gso_size;
}

INLINE bool HasMacAddresses(const __sk_buff* packet, const KernelEntry* entry) {
  __u32 words[3];
  const auto* const expected = reinterpret_cast<const __u32*>(entry->mac_addresses);
  return bpf_skb_load_bytes(packet, 0, words, sizeof words) == 0 &&
         ((words[0] ^ expected[0]) | (words[1] ^ expected[1]) | (words[2] ^ expected[2])) == 0;
}

// The packet has room for the outer headers.
INLINE int SendToPeer(__sk_buff* packet, const InnerHeaders* inner, KernelEntry* entry) {
  const KernelSettings* const host = GetSettings();
  if (host == nullptr) return TC_ACT_SHOT;
  if (entry->has_missed != 0) {
    entry->has_missed = 0;
    ++entry->run;
  }
  OuterHeaders outer{};
  outer.ip.version = 4;
  outer.ip.ihl = 5;
  outer.ip.tos = inner->ip.tos & kEcnMask;
  outer.ip.tot_len = SwapBytes16(packet->len - ETH_HLEN);
  outer.ip.id = bpf_get_prandom_u32();
  outer.ip.ttl = 64;
  outer.ip.protocol = IPPROTO_UDP;
  outer.ip.saddr = host->tunnel_address;
  outer.ip.daddr = entry->peer_address;
  __u64 sum = 0;
  for (int index = 0; index < 5; ++index) sum += reinterpret_cast<const __u32*>(&outer.ip)[index];
  outer.ip.check = ~FoldChecksum(sum);
  // Without a checksum, the receiver's UDP GRO does not join datagrams, which its program could not separate.
  outer.udp = {entry->source_l4_port, entry->peer_l4_port, SwapBytes16(packet->len - ETH_HLEN - sizeof(iphdr)), 0};
  outer.tunnel = entry->header;
  outer.tunnel.run = entry->run;
  outer.tunnel.gso_size = SwapBytes16(packet->gso_size);
  outer.tunnel.stamp = __builtin_bswap64(entry->stamp);
  outer.tunnel.tag = ComputeTag(entry->tag_state, &outer.tunnel);
  if (bpf_skb_store_bytes(packet, ETH_HLEN, &outer.ip, kOverhead, 0) != 0) return TC_ACT_SHOT;
  bpf_skb_change_type(packet, PACKET_HOST);  // A loopback underlay would keep the type of the guest's frame.
  return bpf_redirect_neigh(host->underlay_index, nullptr, 0, 0);
}

// RFC 6040 leaves the packet as it is, or marks it.
INLINE bool HasPlainEcn(__u8 outer_ecn, __u8 inner_ecn) {
  return outer_ecn == inner_ecn || outer_ecn == 0 || (outer_ecn == kEcnMask && inner_ecn != 0);
}

// Only a virtual underlay delivers a burst whole, and an older kernel would still take it for a tunnel's afterwards.
INLINE bool RemoveOuterHeaders(__sk_buff* packet) {
  const __u64 flags = BPF_F_ADJ_ROOM_FIXED_GSO | (packet->gso_size != 0 ? kDecapsulateUdp : 0);
  return bpf_skb_adjust_room(packet, -static_cast<__s32>(kOverhead), BPF_ADJ_ROOM_MAC, flags) == 0;
}

}  // namespace

// The device's packet sockets see a frame before this program does. They therefore accept only the copy with kMissMark
// that it sends through the device again.
extern "C" __attribute__((section("tc"), used)) int handle_vm_frame(__sk_buff* packet) {
  if (packet->mark == kMissMark || packet->vlan_present != 0) return TC_ACT_SHOT;
  const __u32 device_index = packet->ifindex;
  const auto* const port = static_cast<const PortNumber*>(bpf_map_lookup_elem(&device_ports, &device_index));
  if (port != nullptr && packet->protocol == SwapBytes16(ETH_P_IP)) {
    FlowKey key{*port};
    InnerHeaders inner{};
    if (KernelEntry* const entry = FindEntry(packet, ETH_HLEN, &inner, &key)) {
      const bool is_plain = IsPlain(&inner, packet->len - ETH_HLEN);
      if (is_plain && key.protocol == IPPROTO_TCP) RecordTcpNumbers(entry, &inner);
      const __u32 segment_count = CountSegments(packet);
      constexpr __u64 kFlags = BPF_F_ADJ_ROOM_FIXED_GSO | BPF_F_ADJ_ROOM_ENCAP_L3_IPV4 | BPF_F_ADJ_ROOM_ENCAP_L4_UDP;
      if (is_plain && FitsTunnel(packet, &inner, entry) && HasMacAddresses(packet, entry) && MayForward(entry) &&
          bpf_skb_adjust_room(packet, kOverhead, BPF_ADJ_ROOM_MAC, kFlags) == 0) {
        entry->packet_count += segment_count;
        return SendToPeer(packet, &inner, entry);
      }
      RecordMiss(packet, ETH_HLEN, &inner, entry);
    }
  }
  packet->mark = kMissMark;
  return bpf_redirect(device_index, BPF_F_INGRESS);
}

// Several switches may share the underlay's device.
extern "C" __attribute__((section("tc"), used)) int handle_tunnel_datagram(__sk_buff* packet) {
  constexpr __u32 kInnerOffset = ETH_HLEN + kOverhead;
  const KernelSettings* const host = GetSettings();
  OuterHeaders outer;
  if (host == nullptr || packet->protocol != SwapBytes16(ETH_P_IP) ||
      bpf_skb_load_bytes(packet, ETH_HLEN, &outer.ip, kOverhead) != 0 || outer.ip.daddr != host->tunnel_address ||
      outer.ip.ihl != 5 || outer.ip.protocol != IPPROTO_UDP || outer.udp.dest != host->tunnel_l4_port ||
      (outer.ip.frag_off & SwapBytes16(kMoreFragments | kFragmentOffsetMask)) != 0 ||
      outer.tunnel.geneve_prefix[10] != kCachedPacketType) {
    return TC_ACT_UNSPEC;
  }
  FlowKey key{outer.tunnel.destination_port, 0, 1};
  InnerHeaders inner{};
  KernelEntry* const entry = FindEntry(packet, kInnerOffset, &inner, &key);
  if (entry == nullptr) return TC_ACT_UNSPEC;
  // The tag also shows that the sender had the other fields that the switch has accepted, so those are not read.
  const bool is_authentic = ComputeTag(entry->tag_state, &outer.tunnel) == outer.tunnel.tag;
  const auto* const device_index = static_cast<const __u32*>(bpf_map_lookup_elem(&device_indexes, &entry->device_id));
  const __u8 outer_ecn = outer.ip.tos & kEcnMask;
  const __u32 segment_count = CountSegments(packet);
  // Before a new run, the sender's switch has sent packets that this program cannot see and that may still be queued.
  if (!is_authentic || outer.tunnel.run != entry->run || __builtin_bswap64(outer.tunnel.stamp) < entry->stamp ||
      device_index == nullptr || !IsPlain(&inner, packet->len - kInnerOffset) ||
      !HasPlainEcn(outer_ecn, inner.ip.tos & kEcnMask) || !MayForward(entry) || !RemoveOuterHeaders(packet)) {
    if (is_authentic) entry->run = outer.tunnel.run;
    RecordMiss(packet, kInnerOffset, &inner, entry);
    return TC_ACT_UNSPEC;
  }
  if (bpf_skb_store_bytes(packet, 0, entry->mac_addresses, sizeof entry->mac_addresses, 0) != 0) return TC_ACT_SHOT;
  if (outer_ecn == kEcnMask) bpf_skb_ecn_set_ce(packet);
  entry->packet_count += segment_count;
  return bpf_redirect(*device_index, 0);
}
