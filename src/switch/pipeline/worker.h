// What one forwarding thread owns: its output, and the input that it has sorted by shard.
#pragma once

#include <deque>
#include <random>
#include <vector>

#include "common/prefetch_list.h"
#include "switch/packet/packet_arena.h"
#include "switch/pipeline/config.h"
#include "switch/pipeline/duplicate_filter.h"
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
  Worker(const Config& config, size_t index, Output& output)
      : index(index),
        output(output),
        codec(config.cluster_id, config.keys),
        inboxes(config.GetShardCount()),
        next_serial_number_(std::mt19937_64(config.seed + index + 1)()) {}

  // These two fill the inboxes, which must be empty.
  void SortFrames(std::span<const Datagram> frames);
  void SortDatagrams(std::span<const Datagram> datagrams);
  // These two copy what one port of this host sends to a port in another shard.
  void QueueLocalPacket(const packet::PacketHeader& header, packet::ByteSpan ip_packet);
  void QueueLocalMessage(Endpoint sender, const replica::MessageWriter& message);
  size_t GetLocalPacketCount() const { return local_packets_.size(); }
  // Takes the packets from `first_index` on out of their inboxes, which stay pending, and visits them in order.
  void RemoveLocalPackets(size_t first_index, absl::FunctionRef<void(const packet::TunnelDatagram&)> visit);
  // Frees those copies. The inboxes must be empty.
  void ReleaseLocalCopies();

  void SendPacket(TenantId tenant, Endpoint peer, const packet::PacketHeader& header, packet::ByteSpan ip_packet,
                  uint32_t flow_hash) {
    const size_t size = packet::kPacketHeaderSize + ip_packet.size();
    const bool is_numbered = HasSerialNumber(header, ip_packet);
    const bool has_trailer = !is_numbered && size + kTrailerSize <= packet::kMaxTunnelDatagramSize;
    uint8_t* datagram = output.ReserveTunnel(tenant, peer, size + (has_trailer ? kTrailerSize : 0), flow_hash);
    codec.EncodeUnsignedPacket(header, ip_packet, datagram);
    if (is_numbered) packet::Store<uint32_t>(datagram + packet::kEntryIdOffset, next_serial_number_++);
    if (has_trailer) packet::Store<uint32_t>(datagram + size, next_serial_number_++ | kTrailerMark);
    unsigned_packets_.emplace_back(datagram, size);
  }
  // Must follow SendPacket before the Datapath call returns. It is separate, because it needs no shard's lock.
  void SignPackets();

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
    list.AddMembers(counters, unsigned_packets_);
    list.AddObjects(inboxes.front());
    list.AddBuffers(inboxes.front().frames, inboxes.front().datagrams, host_inbox.received_counts, unsigned_packets_);
    list.AddBytes(decoded_.data(), sizeof(packet::TunnelDatagram));
    codec.ListHotMemory(list);
  }

 private:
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
  uint32_t next_serial_number_;  // See duplicate_filter.h.
  DuplicateFilter duplicates_;
  std::vector<std::span<uint8_t>> unsigned_packets_;
};

}  // namespace epochwall::datapath
