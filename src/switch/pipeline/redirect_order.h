// Keeps each connection in order at a port that has just migrated here.
//
// A sender's packets first come through the port's previous host and then directly, and that host may pass one on at
// any later time. The header has no sequence number, but a sender that has applied or saved a binding never returns to
// an earlier one. So a redirected packet has been overtaken if such a sender's packet for a later binding was
// delivered, and is then dropped.
#pragma once

#include "absl/container/flat_hash_map.h"
#include "absl/hash/hash.h"
#include "common/clock.h"
#include "switch/packet/tunnel.h"
#include "switch/pipeline/send_time.h"

namespace epochwall::datapath {

// Whether the packet came by an announced route that its sender may forget, as release 0.2.0 does at every restart.
inline bool MayHaveUnsavedRoute(const packet::PacketHeader& header, Epoch binding) {
  return !header.Has(packet::PacketHeader::kRedirected) && header.destination_binding < binding &&
         !IsSendTime(header.protocol);
}

class RedirectOrder {
 public:
  explicit RedirectOrder(Instant now) { ExtendLifetime(now); }

  void RecordDelivery(const packet::PacketHeader& header, uint64_t flow_hash) {
    if (bindings_.size() == kMaxFlowCount) bindings_.clear();
    Epoch& binding = bindings_[absl::HashOf(flow_hash, header.source_binding)];
    binding = std::max(binding, header.Has(packet::PacketHeader::kRedirected) ? header.destination_binding : kDirect);
  }
  // For a redirected packet.
  bool IsOvertaken(const packet::PacketHeader& header, uint64_t flow_hash) const {
    const auto found = bindings_.find(absl::HashOf(flow_hash, header.source_binding));
    return found != bindings_.end() && found->second > header.destination_binding;
  }
  // While a previous host or a sender has not applied the port's binding.
  void ExtendLifetime(Instant now) { expiry_ = now + kLifetime; }
  bool IsExpired(Instant now) const { return now >= expiry_; }

 private:
  static constexpr Epoch kDirect = UINT64_MAX;
  static constexpr size_t kMaxFlowCount = 57344;  // Fills a table of 65,536 slots, about 1 MB.
  static constexpr Duration kLifetime = 5s;       // Longer than a packet may be held at both hosts.

  absl::flat_hash_map<uint64_t, Epoch> bindings_;
  Instant expiry_;
};

}  // namespace epochwall::datapath
