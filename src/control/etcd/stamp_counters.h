// The disk stamp counters that the members have published in etcd (see disk_stamp.h).
//
// A member publishes a counter only after its disk holds it. So every copy of a published counter, wherever it is kept
// and however old, is a lower bound for that member's disk, and a disk below it has gone back in time.
//
// A cluster that forms anew, or without a majority of its disks, does not know their last counters. It therefore
// continues from a higher *base*, which is published like a counter, so that each of those disks is outdated.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "control/etcd/client.h"

namespace epochwall::etcd {

class StampCounters {
 public:
  // The inverse of Format. Skips what it cannot read.
  static StampCounters Parse(std::string_view text);
  // "NAME:COUNTER,..."
  std::string Format() const;

  // Returns 0 for an unknown member.
  uint64_t GetCounter(const std::string& member_name) const;
  void RaiseCounter(const std::string& member_name, uint64_t counter);
  uint64_t GetBase() const;
  // Above every known counter by more than a member can have missed, and at least `now` in nanoseconds, which no
  // counter of a forgotten cluster has reached.
  void RaiseBase(WallTime now);
  void Merge(const StampCounters& other);
  // Whether merging `other` would change nothing.
  bool Includes(const StampCounters& other) const;

  bool operator==(const StampCounters&) const = default;

 private:
  std::map<std::string, uint64_t> counters_;
};

rpc::PutRequest MakePublishRequest(const std::string& member_name, uint64_t counter);
rpc::PutRequest MakePublishBaseRequest(uint64_t base);
// Reads the state of member `member_index`, which needs no quorum. Returns nothing if that member does not answer.
std::optional<StampCounters> FetchStampCounters(Client& client, int member_index, Duration timeout);

}  // namespace epochwall::etcd
