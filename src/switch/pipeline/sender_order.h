// Keeps each connection in order at a port whose peer has just migrated.
//
// The peer's previous host may send a packet that has waited there, for as long as its stamp has a lease. That packet
// has been overtaken if one from a later binding was delivered, and is then dropped.
#pragma once

#include "absl/container/flat_hash_map.h"
#include "common/clock.h"
#include "switch/packet/tunnel.h"

namespace epochwall::datapath {

class SenderOrder {
 public:
  // For a packet whose source binding is later than the epoch of some lease.
  void RecordDelivery(Instant now, const packet::PacketHeader& header, uint64_t flow_hash) {
    if (senders_.size() == kMaxFlowCount) senders_.clear();
    Sender& sender = senders_[flow_hash];
    if (header.source_binding > sender.binding) sender = {header.source_binding, header.sender};
    expiry_ = now + kLifetime;
  }
  // A header's binding may be rounded up, so it alone does not show a migration.
  bool IsOvertaken(const packet::PacketHeader& header, uint64_t flow_hash) const {
    const auto found = senders_.find(flow_hash);
    return found != senders_.end() && found->second.binding > header.stamp && found->second.address != header.sender;
  }
  bool IsExpired(Instant now) const { return now >= expiry_; }

 private:
  static constexpr size_t kMaxFlowCount = 57344;  // Fills a table of 65,536 slots, about 1.6 MB.
  static constexpr Duration kLifetime = 5s;       // Longer than a lease.

  struct Sender {
    Epoch binding = 0;
    Endpoint address;
  };

  absl::flat_hash_map<uint64_t, Sender> senders_;
  Instant expiry_;
};

}  // namespace epochwall::datapath
