// Collects the packets of one forwarding pass and sends them in as few GSO messages as possible.
//
// A message costs the kernel microseconds and a further segment in it tens of nanoseconds, so packets are grouped by
// destination. The segments of a message must have one size, so a destination's packets are split into a few size
// classes and padded to the largest of their run. Classes leave in ascending order, and a packet never takes a lower
// class than an earlier packet of its flow, which keeps each flow in order. A message also has one outer ECN field,
// so each size has a class for the packets that are ECN-capable and one for the others.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <vector>

#include "common/prefetch_list.h"
#include "switch/io/send_listener.h"
#include "switch/io/udp_sender.h"
#include "switch/packet/packet_arena.h"

namespace epochwall::vswitch {

class SendQueue {
 public:
  struct Options {
    size_t max_segment_size = 0;
    DeliveryGuard* guard = nullptr;
    SendListener* listener = nullptr;
    // If set, it replaces the queue's socket, and packets with different tags never share a message.
    std::function<const FileDescriptor*(uint32_t tag, uint32_t flow_class)> select_socket;
    // If set, packets for a destination that it rejects are still sent, but reported as SendResult::kNoDevice.
    std::function<bool(Endpoint destination)> has_receiver;
    bool copies_ecn = false;  // The packets are tunnel datagrams, and leave with their inner packets' ECN field.
  };

  SendQueue(const FileDescriptor& socket, Options options);

  // Returns `size` bytes for the caller to fill before Flush. `size` is from 1 to PacketArena::kChunkBytes.
  uint8_t* Reserve(Endpoint destination, size_t size, uint32_t flow_hash, uint32_t tag = 0) {
    uint8_t* data = arena_.Allocate(size);
    packets_.push_back({data, destination, static_cast<uint32_t>(size), flow_hash, tag});
    return data;
  }
  // What has not been sent at `deadline` is voided. Needs a guard.
  void SetDeadline(Instant deadline) { sender_.SetDeadline(deadline); }
  // Replaces the constructor's socket.
  void SetSocket(const FileDescriptor& socket) { socket_ = &socket; }
  void Flush() { FlushUntil(Instant::max()); }
  // Stops soon after `end_time`, and leaves the rest in the queue.
  void FlushUntil(Instant end_time);

  bool IsEmpty() const { return packets_.empty(); }
  size_t GetPacketCount() const { return packets_.size(); }
  // True when waiting for more packets would cost more in cache misses than it saves in messages.
  bool IsFull() const;
  void ListHotMemory(PrefetchList& list) const {
    list.AddObjects(options_, run_length_);
    list.AddMembers(arena_, run_.front());
    list.AddBuffers(packets_, groups_, group_order_, send_order_, group_slots_, min_classes_);
    arena_.ListHotMemory(list);
    sender_.ListHotMemory(list);
  }

 private:
  // Odd classes are ECN-capable. The last class holds packets that exceed the segment size limit, which go alone, and
  // those that must follow them or the class before.
  static constexpr size_t kClassCount = 7;
  static constexpr uint32_t kNoPacket = UINT32_MAX;

  struct Packet {
    uint8_t* data;
    Endpoint destination;
    uint32_t size;
    uint32_t flow_hash;
    uint32_t tag;
    uint32_t next = kNoPacket;  // In the same list.
    packet::Ecn ecn = packet::Ecn::kNotEct;
    bool has_receiver = true;
  };
  struct List {
    uint32_t first = kNoPacket;
    uint32_t last = kNoPacket;
    uint32_t count = 0;
  };
  struct Group {
    Endpoint destination;
    uint32_t socket_key;  // The tag and the flow class, or 0 without Options::select_socket.
    uint32_t slot_index;
    std::array<List, kClassCount> classes;
  };

  uint32_t GetSocketKey(const Packet& packet) const;
  void GroupPackets();
  Group& FindOrAddGroup(Endpoint destination, uint32_t socket_key);
  uint8_t& GetMinClass(const Packet& packet) { return min_classes_[packet.flow_hash & (min_classes_.size() - 1)]; }
  uint8_t AssignClass(const Packet& packet);
  void SendGroup(const Group& group);
  void AddToRun(const Packet& packet);
  void SendRun(Endpoint destination);
  void ReportMessage(SendResult result, size_t packet_count);
  void ReportUnsent(const Packet& packet, SendResult result) const;

  const FileDescriptor* socket_;
  const Options options_;
  UdpSender sender_;
  packet::PacketArena arena_;
  size_t recent_group_count_ = 0;  // A maximum that decays.
  std::vector<Packet> packets_;
  size_t grouped_packet_count_ = 0;
  std::vector<Group> groups_;
  // Socket keys, with the groups' indexes in the low half. A socket's messages share a system call if they are
  // adjacent.
  std::vector<uint64_t> group_order_;
  size_t sent_group_count_ = 0;
  std::vector<uint32_t> send_order_;   // The indexes of the packets that `sender_` was given.
  size_t reported_packet_count_ = 0;   // Of those.
  std::vector<uint32_t> group_slots_;  // Open addressing: a group's index plus 1, or 0.
  std::vector<uint8_t> min_classes_;   // By flow hash: the highest class so far. A collision only adds padding.
  std::array<std::span<uint8_t>, UdpSender::kMaxSegmentCount> run_;
  size_t run_length_ = 0;
  size_t run_segment_size_ = 0;
  packet::Ecn run_ecn_{};
};

}  // namespace epochwall::vswitch
