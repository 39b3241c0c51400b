// What one forwarding thread owns: its output, and the stages of the fast path that need no lock.
#pragma once

#include <deque>
#include <vector>

#include "common/exchange_slot.h"
#include "common/prefetch_list.h"
#include "switch/packet/packet_arena.h"
#include "switch/pipeline/config.h"
#include "switch/pipeline/host_inbox.h"
#include "switch/pipeline/packet_batch.h"

namespace epochwall::datapath {

class alignas(64) Worker {
 public:
  Worker(const Config& config, size_t index, Output& output, std::shared_ptr<packet::TunnelState> tunnel_state)
      : index(index),
        output(output),
        codec({config.cluster_id, config.tunnel_address, config.tunnel_protection, config.seed, index}, config.keys,
              std::move(tunnel_state)),
        inboxes(config.GetShardCount()),
        flow_hash_mask_(config.flow_hash_mask),
        is_gateway_(config.is_gateway) {
    static_assert(kMaxWorkerCount < packet::TunnelCodec::kMaxWorkerCount);
  }

  void BeginCall(Time time);
  // These two fill the inboxes, which must be empty.
  void SortFrames(std::span<const Datagram> frames);
  void DecryptDatagrams(std::span<const Datagram> datagrams);
  // These two are between ports of this host. A packet must be for another shard, and a message may be for any.
  void QueueLocalPacket(const packet::PacketHeader& header, packet::ByteSpan ip_packet);
  void QueueLocalMessage(Endpoint sender, const replica::MessageWriter& message);
  // The bytes of these two, like those of the input, may be queued.
  std::span<uint8_t> CopyBytes(packet::ByteSpan bytes);
  std::vector<Datagram> SplitBurst(const Datagram& frame);
  // Frees their results. The inboxes must be empty.
  void ReleaseLocalCopies();

  // Only records what EncryptPackets will send, so that no shard is locked while the bytes are moved.
  void QueueTunnelPacket(TenantId tenant, Endpoint peer, const packet::PacketHeader& header, packet::ByteSpan ip_packet,
                         uint32_t flow_hash, uint16_t gso_size = 0) {
    tunnel_packets_.push_back({header, tenant, peer, ip_packet, flow_hash, gso_size});
    tunnel_packets_.back().header.flow_hash &= flow_hash_mask_;
  }
  // Segments, encapsulates and encrypts those packets into the Output. It precedes ReleaseLocalCopies.
  void EncryptPackets();

  const size_t index;
  Output& output;
  packet::TunnelCodec codec;
  Counters counters;
  std::vector<Inbox> inboxes;
  uint64_t pending_shards = 0;          // A bit for each inbox that is not empty.
  bool needs_flush_under_lock = false;  // It has held or replayed a packet in the shard that it has locked.
  HostInbox host_inbox;
  Instant deadline = Instant::max();  // For Datapath::TakeWorkerDeadline.
  // From the control thread.
  ExchangeSlot<std::vector<packet::TunnelKey>> new_keys;
  ExchangeSlot<lease::LeaseSet> new_leases;
  std::unique_ptr<lease::LeaseSet> leases;  // The last of those that was needed.
  // To the control thread, which should take `report` by `report_deadline`.
  ExchangeSlot<HostInbox> report;
  std::atomic<Instant> report_deadline = Instant::max();
  std::atomic<bool> is_reporting = false;  // The worker has taken `report` back to extend it.
  // In a shard, these would move between the cores' caches with its lock.
  PacketBatch<InboundPacket> inbound_batch;
  PacketBatch<OutboundPacket> outbound_batch;
  void ListHotMemory(PrefetchList& list) const {
    list.AddBytes(this, 1);
    list.AddMembers(counters, tunnel_packets_);
    list.AddObjects(inboxes.front());
    list.AddBuffers(inboxes.front().frames, inboxes.front().datagrams, host_inbox.received_counts, tunnel_packets_);
    list.AddBytes(decoded_.data(), sizeof(packet::TunnelDatagram));
    codec.ListHotMemory(list);
  }

 private:
  struct TunnelPacket {
    packet::PacketHeader header;
    TenantId tenant{};
    Endpoint peer;
    packet::ByteSpan bytes;
    uint32_t flow_hash = 0;
    uint16_t gso_size = 0;
  };

  Inbox& GetInbox(PortId port) {
    // A gateway's shards have no port's state, so each worker keeps to one.
    const size_t shard_index = is_gateway_ ? index : conntrack::GetShardIndex(port, inboxes.size());
    pending_shards |= uint64_t{1} << shard_index;
    return inboxes[shard_index];
  }
  void SortDatagram(packet::TunnelDatagram& datagram, const Datagram& outer);
  void SortMessage(const PeerMessage& message);
  void EncryptBurst(const TunnelPacket& burst);

  const uint8_t flow_hash_mask_;
  const bool is_gateway_;
  std::vector<packet::TunnelDatagram> decoded_;
  std::deque<packet::TunnelDatagram> local_packets_;
  packet::PacketArena local_bytes_;
  std::vector<TunnelPacket> tunnel_packets_;
};

}  // namespace epochwall::datapath
