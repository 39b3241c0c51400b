// Collects the packets of one forwarding pass and sends them in as few GSO messages as possible.
//
// A message costs the kernel microseconds and a further segment in it tens of nanoseconds, so packets are grouped by
// destination. The segments of a message must have one size, so a destination's packets are split into a few size
// classes and padded to the largest of their run. Classes leave in ascending order, and a packet never takes a lower
// class than an earlier packet of its flow, which keeps each flow in order.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "switch/io/packet_arena.h"
#include "switch/io/udp_sender.h"

namespace epochwall::vswitch {

class SendQueue {
 public:
  SendQueue(const FileDescriptor& socket, size_t max_segment_size, DeliveryGuard* guard);

  // Returns `size` bytes for the caller to fill before Flush. `size` is from 1 to PacketArena::kChunkBytes.
  uint8_t* Reserve(Endpoint destination, size_t size, uint32_t flow_hash) {
    uint8_t* data = arena_.Allocate(size);
    packets_.push_back({data, destination, static_cast<uint32_t>(size), flow_hash});
    return data;
  }
  // The queue is voided at the earliest deadline given since the last Flush. Needs a guard.
  void LimitDeadline(Instant deadline) { deadline_ = std::min(deadline_, deadline); }
  void Flush();

  bool IsEmpty() const { return packets_.empty(); }
  // True when waiting for more packets would cost more in cache misses than it saves in messages.
  bool IsFull() const;
  const SendCounters& counters() const { return sender_.counters(); }

 private:
  // The last class holds packets that exceed the segment size limit, and go alone.
  static constexpr size_t kClassCount = 4;
  static constexpr uint32_t kNoPacket = UINT32_MAX;

  struct Packet {
    uint8_t* data;
    Endpoint destination;
    uint32_t size;
    uint32_t flow_hash;
    uint32_t next = kNoPacket;  // In the same list.
  };
  struct List {
    uint32_t first = kNoPacket;
    uint32_t last = kNoPacket;
    uint32_t count = 0;
  };
  struct Group {
    Endpoint destination;
    uint32_t slot_index;
    std::array<List, kClassCount> classes;
  };

  void GroupPackets();
  Group& FindOrAddGroup(Endpoint destination);
  uint8_t AssignClass(const Packet& packet);
  void SendGroup(const Group& group);
  void AddToRun(const Packet& packet);
  void SendRun(Endpoint destination);

  UdpSender sender_;
  PacketArena arena_;
  Instant deadline_ = Instant::max();
  size_t recent_group_count_ = 0;  // A maximum that decays.
  std::vector<Packet> packets_;
  std::vector<Group> groups_;
  std::vector<uint32_t> group_slots_;  // Open addressing: a group's index plus 1, or 0.
  std::vector<uint8_t> flow_classes_;  // By flow hash: the highest class so far. A collision only adds padding.
  std::array<std::span<uint8_t>, UdpSender::kMaxSegmentCount> run_;
  size_t run_length_ = 0;
  size_t run_segment_size_ = 0;
};

}  // namespace epochwall::vswitch
