// What one forwarding thread owns: its output, and the input that it has sorted by shard.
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
        flow_hash_mask_(config.flow_hash_mask) {
    static_assert(kMaxWorkerCount < packet::TunnelCodec::kMaxWorkerCount);
  }

  void BeginCall(Time time);
  // These two fill the inboxes, which must be empty.
  void SortFrames(std::span<const Datagram> frames);
  void SortDatagrams(std::span<const Datagram> datagrams);
  // These two copy what one port of this host sends to a port in another shard.
  void QueueLocalPacket(const packet::PacketHeader& header, packet::ByteSpan ip_packet);
  void QueueLocalMessage(Endpoint sender, const replica::MessageWriter& message);
  // Frees those copies, and the opened datagrams. The inboxes must be empty.
  void ReleaseLocalCopies();

  void SendPacket(TenantId tenant, Endpoint peer, const packet::PacketHeader& header, packet::ByteSpan ip_packet,
                  uint32_t flow_hash) {
    const size_t size = packet::kPacketHeaderSize + ip_packet.size();
    uint8_t* const datagram = output.ReserveTunnel(tenant, peer, size, flow_hash);
    std::memcpy(datagram + packet::kPacketHeaderSize, ip_packet.data(), ip_packet.size());
    unsealed_packets_.push_back({header, peer, {datagram, size}});
    unsealed_packets_.back().header.flow_hash &= flow_hash_mask_;
  }
  // Must follow SendPacket before the Datapath call returns. It is separate, because it needs no shard's lock.
  void SealPackets();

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
  std::array<InboundPacket, kBatchSize> inbound_batch;
  std::array<OutboundPacket, kBatchSize> outbound_batch;
  void ListHotMemory(PrefetchList& list) const {
    list.AddBytes(this, 1);
    list.AddMembers(counters, unsealed_packets_);
    list.AddObjects(inboxes.front());
    list.AddBuffers(inboxes.front().frames, inboxes.front().datagrams, host_inbox.received_counts, unsealed_packets_);
    list.AddBytes(decoded_.data(), sizeof(packet::TunnelDatagram));
    codec.ListHotMemory(list);
  }

 private:
  struct UnsealedPacket {
    packet::PacketHeader header;
    Endpoint peer;
    std::span<uint8_t> datagram;
  };

  Inbox& GetInbox(PortId port) {
    const size_t index = conntrack::GetShardIndex(port, inboxes.size());
    pending_shards |= uint64_t{1} << index;
    return inboxes[index];
  }
  void SortDatagram(packet::TunnelDatagram& datagram, const Datagram& outer);
  void ApplyOuterEcn(packet::TunnelDatagram& datagram, packet::Ecn outer_ecn);
  void SortMessage(const PeerMessage& message);
  std::span<uint8_t> CopyBytes(packet::ByteSpan bytes);

  const uint8_t flow_hash_mask_;
  std::vector<packet::TunnelDatagram> decoded_;
  std::deque<packet::TunnelDatagram> local_packets_;
  packet::PacketArena local_bytes_;
  std::vector<UnsealedPacket> unsealed_packets_;
};

}  // namespace epochwall::datapath
