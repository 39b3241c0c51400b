// Packets between two ports of this host, on their way from a shard that has held or replayed a packet to another
// shard.
//
// Different workers replay one flow, and each one's own Inbox could reach the receiving shard first. So they add such
// packets here under the sending shard's lock, and whichever locks the receiving shard next takes them all.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "switch/packet/tunnel.h"

namespace epochwall::datapath {

class alignas(64) OrderedInbox {
 public:
  struct Packet {
    packet::PacketHeader header;
    packet::Bytes bytes;
  };

  void AddPacket(const packet::TunnelDatagram& datagram) {
    const std::lock_guard lock(mutex_);
    packets_.push_back({datagram.header, {datagram.payload.begin(), datagram.payload.end()}});
    has_packets_ = true;
  }
  std::vector<Packet> TakePackets() {
    if (!has_packets_) [[likely]]
      return {};
    const std::lock_guard lock(mutex_);
    has_packets_ = false;
    return std::exchange(packets_, {});
  }

 private:
  std::atomic<bool> has_packets_ = false;
  std::mutex mutex_;
  std::vector<Packet> packets_;
};

}  // namespace epochwall::datapath
