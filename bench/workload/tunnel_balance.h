// For each packet, how often it left a machine towards a host, less how often it arrived at that host's machine. Summed
// over all machines, a positive balance is a loss in the underlay.
//
// Only the differences between consecutive sequence numbers are stored, so a stream without gaps takes two entries.
#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "proto/bench.pb.h"

namespace epochwall::workload {

// By stream: half-open ranges of sequence numbers, as begin, end, begin, end, ...
using RangesByStream = std::map<uint32_t, std::vector<uint32_t>>;

class TunnelBalance {
 public:
  // `host` is the one that the datagram is addressed to.
  void AddDeparture(uint32_t stream, uint32_t host, uint32_t sequence) { AddPacket(stream, host, sequence, 1); }
  void AddArrival(uint32_t stream, uint32_t host, uint32_t sequence) { AddPacket(stream, host, sequence, -1); }

  proto::TunnelCapture Encode() const;
  void Merge(const proto::TunnelCapture& capture);

  // Returns the packets with a positive balance, of the included streams and hosts.
  RangesByStream ListLostPackets(absl::FunctionRef<bool(uint32_t stream, uint32_t host)> is_included) const;

 private:
  using Key = std::tuple<uint32_t, uint32_t, uint32_t>;  // The stream, the host and the sequence number.

  void AddPacket(uint32_t stream, uint32_t host, uint32_t sequence, int32_t count);
  void AddDifference(const Key& key, int32_t difference);

  absl::flat_hash_map<Key, int32_t> differences_;
};

}  // namespace epochwall::workload
