// The disk stamp counters that the members have published in etcd (see disk_stamp.h).
//
// A member publishes a counter only after its disk holds it. So every copy of a published counter, wherever it is kept
// and however old, is a lower bound for that member's disk, and a disk below it has gone back in time.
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
  void Merge(const StampCounters& other);
  // Whether merging `other` would change nothing.
  bool Includes(const StampCounters& other) const;

  bool operator==(const StampCounters&) const = default;

 private:
  std::map<std::string, uint64_t> counters_;
};

rpc::PutRequest MakePublishRequest(const std::string& member_name, uint64_t counter);
// Reads the state of member `member_index`, which needs no quorum. Returns nothing if that member does not answer.
std::optional<StampCounters> FetchStampCounters(Client& client, int member_index, Duration timeout);

}  // namespace epochwall::etcd
