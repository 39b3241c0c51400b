// What one forwarding thread owns: its output, and the input that it has sorted by shard.
#pragma once

#include <deque>
#include <vector>

#include "common/prefetch_list.h"
#include "switch/packet/packet_arena.h"
#include "switch/pipeline/config.h"
#include "switch/pipeline/io.h"
#include "switch/pipeline/packet_batch.h"
#include "switch/pipeline/reports.h"
#include "switch/replica/messages.h"

namespace epochwall::datapath {

struct PeerMessage {
  Endpoint peer;
  replica::MessageType type{};
  packet::ByteSpan body;
};

// A worker's input for one shard.
struct Inbox {
  std::vector<PeerMessage> messages;
  std::vector<const packet::TunnelDatagram*> datagrams;  // Of any kind but kMessage.
  std::vector<Datagram> frames;
};

struct ReceivedPackets {
  Endpoint peer;
  uint8_t send_time = 0;  // See send_time.h.
  uint32_t packet_count = 0;
};

// A worker's input for the HostServices.
struct HostInbox {
  bool IsEmpty() const {
    return messages.empty() && received_counts.empty() && lease_senders.empty() && watched_peers.empty() && !needs_plan;
  }

  std::vector<PeerMessage> messages;
  std::vector<ReceivedPackets> received_counts;
  std::vector<Endpoint> lease_senders;  // Their packets failed the delivery gate.
  std::vector<Endpoint> watched_peers;  // For PeerOutages.
  bool needs_plan = false;              // As in replica::Scheduler.
};

class alignas(64) Worker {
 public:
  Worker(const Config& config, size_t index, Output& output, std::shared_ptr<packet::TunnelState> tunnel_state)
      : index(index),
        output(output),
        codec({config.cluster_id, config.tunnel_address, config.tunnel_protection, config.seed, index}, config.keys,
              std::move(tunnel_state)),
        inboxes(config.GetShardCount()) {
    static_assert(kMaxWorkerCount <= packet::TunnelCodec::kMaxWorkerCount);
  }

  // These two fill the inboxes, which must be empty.
  void SortFrames(std::span<const Datagram> frames);
  void SortDatagrams(std::span<const Datagram> datagrams);
  // These two copy what one port of this host sends to a port in another shard.
  void QueueLocalPacket(const packet::PacketHeader& header, packet::ByteSpan ip_packet);
  void QueueLocalMessage(Endpoint sender, const replica::MessageWriter& message);
  size_t GetLocalPacketCount() const { return local_packets_.size(); }
  // Takes the packets from `first_index` on out of their inboxes, which stay pending, and visits them in order.
  void RemoveLocalPackets(size_t first_index, absl::FunctionRef<void(const packet::TunnelDatagram&)> visit);
  // Frees those copies, and the opened datagrams. The inboxes must be empty.
  void ReleaseLocalCopies();

  void SendPacket(TenantId tenant, Endpoint peer, const packet::PacketHeader& header, packet::ByteSpan ip_packet,
                  uint32_t flow_hash) {
    const size_t size = packet::kPacketHeaderSize + ip_packet.size();
    uint8_t* const datagram = output.ReserveTunnel(tenant, peer, size, flow_hash);
    std::ranges::copy(ip_packet, datagram + packet::kPacketHeaderSize);
    unsealed_packets_.push_back({header, peer, {datagram, size}});
  }
  // Must follow SendPacket before the Datapath call returns. It is separate, because it needs no shard's lock.
  void SealPackets();

  const size_t index;
  Output& output;
  packet::TunnelCodec codec;
  Counters counters;
  std::vector<Inbox> inboxes;
  uint64_t pending_shards = 0;  // A bit for each inbox that is not empty.
  HostInbox host_inbox;
  Instant deadline = Instant::max();  // For Datapath::TakeWorkerDeadline.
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

  std::vector<packet::TunnelDatagram> decoded_;
  std::deque<packet::TunnelDatagram> local_packets_;
  packet::PacketArena local_bytes_;
  std::vector<UnsealedPacket> unsealed_packets_;
};

}  // namespace epochwall::datapath
