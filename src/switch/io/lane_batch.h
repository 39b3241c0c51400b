// The datagrams that one read returned, sorted by lane.
//
// A packet's lane follows from its port on this host and its flow class, so a flow has one lane and a VM has several.
// A worker claims adjacent lanes, so these share what a GSO message needs: on the VM link the flow class, which is the
// tunnel source port, and on the tunnel the destination ports. Peer messages take the lane of their sender.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "switch/io/udp_socket.h"
#include "switch/pipeline/io.h"

namespace epochwall::vswitch {

inline constexpr size_t kLaneCount = 64;
using LaneMask = uint64_t;

// For datagrams that bypass the lanes. A first fragment among them decides the lane of its datagram's later ones.
void RecordFragmentLanes(std::span<const datapath::Datagram> input, bool is_tunnel);

class LaneBatch {
 public:
  // `input` has fewer than 65,536 datagrams, in `buffers`. They are copied, or `buffers` is replaced.
  void Fill(std::span<const datapath::Datagram> input, bool is_tunnel, UdpReceiver::Buffers& buffers);

  // These three are of the datagrams that have not been taken.
  LaneMask lanes() const { return lanes_; }
  size_t GetCount(size_t lane) const { return ranges_[lane].end - ranges_[lane].begin; }
  std::span<const datapath::Datagram> TakeDatagrams(size_t lane, size_t max_count);

  size_t GetMemorySize() const { return byte_count_ + datagrams_.size() * sizeof(datapath::Datagram); }
  // As of the last Fill. Includes the memory that only earlier reads have used.
  size_t resident_size() const { return resident_size_; }

 private:
  struct Range {
    uint16_t begin = 0;
    uint16_t end = 0;
  };

  void UpdateResidentSize();

  LaneMask lanes_ = 0;
  std::vector<datapath::Datagram> datagrams_;
  size_t byte_count_ = 0;
  size_t resident_size_ = 0;
  std::array<Range, kLaneCount> ranges_;
  std::vector<uint8_t> input_lanes_;
  std::unique_ptr<uint8_t[]> bytes_;
  size_t byte_capacity_ = 0;
  UdpReceiver::Buffers receive_buffers_;
};

}  // namespace epochwall::vswitch
