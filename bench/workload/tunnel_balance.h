// For each packet, how often it left a machine towards a host, less how often it arrived at that host's machine. Summed
// over all machines, a positive balance is a loss in the underlay.
//
// Only the differences between consecutive sequence numbers are stored, so a stream without gaps takes two entries.
// Times are stored only for the packets that are at least kInFlightTime old.
#pragma once

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "bench/workload/run_time.h"

namespace epochwall::workload {

// By stream: half-open ranges of sequence numbers, as begin, end, begin, end, ...
using RangesByStream = std::map<uint32_t, std::vector<uint32_t>>;
// The times of arrival, by stream and sequence number.
using LateArrivals = std::map<uint32_t, std::map<uint32_t, RunTime>>;

class TunnelBalance {
 public:
  // `host` is the one that the datagram is addressed to.
  void AddDeparture(uint32_t stream, uint32_t host, uint32_t sequence) { AddPacket(stream, host, sequence, 1); }
  void AddArrival(uint32_t stream, uint32_t host, uint32_t sequence) { AddPacket(stream, host, sequence, -1); }
  // Follows either of these. `time` is the capture's, and `send_time` the VM's.
  void RecordTime(bool is_arrival, uint32_t stream, uint32_t host, uint32_t sequence, RunTime send_time, RunTime time);

  proto::TunnelCapture Encode() const;
  void Merge(const proto::TunnelCapture& capture);

  // Returns the packets with a positive balance, of the included streams and hosts.
  RangesByStream ListLostPackets(absl::FunctionRef<bool(uint32_t stream, uint32_t host)> is_included) const;
  // Returns the packets that left in time and arrived late, and arrived as often as they left.
  LateArrivals ListLateArrivals(absl::FunctionRef<bool(uint32_t stream, uint32_t host)> is_included) const;

 private:
  using Key = std::tuple<uint32_t, uint32_t, uint32_t>;  // The stream, the host and the sequence number.

  void AddPacket(uint32_t stream, uint32_t host, uint32_t sequence, int32_t count);
  void AddDifference(const Key& key, int32_t difference);

  absl::flat_hash_map<Key, int32_t> differences_;
  std::map<Key, RunTime> late_arrivals_;
  std::set<Key> late_departures_;
};

}  // namespace epochwall::workload
