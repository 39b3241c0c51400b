// The nodes of one run, and the log of their outages, from which the oracle decides what had to work when.
#pragma once

#include <bitset>

#include "absl/container/flat_hash_map.h"
#include "history.h"
#include "switch_node.h"

namespace epochwall::simulator {

inline constexpr size_t kSwitchCount = 5;
inline constexpr size_t kZoneCount = 3;  // Node i of each role is in zone i mod kZoneCount.
using SwitchSet = std::bitset<kSwitchCount>;
// Nothing that depends on failover or backoff is required this soon after an outage.
inline constexpr Duration kRecoveryTime = 1500ms;
// A few round trips and retransmissions between working nodes.
inline constexpr Duration kExchangeTime = 300ms;

struct Interval {
  Interval ExtendStart(Duration duration) const { return {start - duration, end}; }

  RealTime start;
  RealTime end;
};

class Fleet {
 public:
  explicit Fleet(World& world);

  // `node` does not work at all or, with a `peer`, cannot exchange messages with it.
  void RecordOutage(Duration duration, const Node& node, const Node* peer = nullptr);
  void RecordFullEtcd(Duration duration) {
    etcd_full_until_ = std::max(etcd_full_until_, network.world().now() + duration);
  }
  // Of a datagram between switches that is not a VM's packet, outside any cut.
  void RecordMessageLoss(const Node& source, const Node& target) {
    loss_times_[MakeKey(source, &target)].push_back(network.world().now());
  }
  // Whether an exchange between two switches had to complete within `interval`, if each message that the network lost
  // between them meanwhile cost it `retry_interval`.
  bool HasTimeForRetries(Interval interval, Duration retry_interval, const Node& first, const Node& second) const;
  bool HasOutage(Interval interval, const Node& node, const Node* peer = nullptr) const;
  bool HasOutageThroughout(Interval interval, const Node& node, const Node* peer = nullptr) const;
  bool CanCommunicate(Interval interval, const Node& first, const Node& second) const;
  // Whether `node` had to be connected to a working relay: one that reached a majority of the relays, or a controller
  // with etcd.
  bool IsConnected(Interval interval, const SwitchNode& node) const;
  // Whether a request of `node` had to be committed.
  bool CanCommit(Interval interval, const SwitchNode& node) const;
  // Call every 100 ms.
  void UpdateSyncTimes();
  // From `time` until now, `node` must have had every epoch that was committed until the result.
  RealTime GetSyncTime(const SwitchNode& node, RealTime time) const { return FindSync(node, time).applied_until; }
  // The same, and it must have known that they were committed, which a relay in a minority may not.
  RealTime GetCommitSyncTime(const SwitchNode& node, RealTime time) const {
    return FindSync(node, time).committed_until;
  }

  Network network;
  Deployment deployment{network};
  EtcdNode etcd;
  std::deque<ControllerNode> controllers;
  std::deque<RelayNode> relays;
  std::deque<LeafNode> leaves;
  std::deque<SwitchNode> switches;
  std::deque<SwitchNode> gateways;
  std::vector<Node*> nodes;

 private:
  using OutageKey = std::pair<const Node*, const Node*>;
  struct Sync {
    RealTime time{};
    RealTime applied_until = RealTime::min();
    RealTime committed_until = RealTime::min();
  };

  static OutageKey MakeKey(const Node& node, const Node* peer) { return std::minmax(&node, peer, std::less()); }
  Sync FindSync(const SwitchNode& node, RealTime time) const;
  bool IsHeldByMajority(Epoch epoch) const;
  bool HasRelayCut(Interval interval) const;
  bool HasLeafOutage(Interval interval, const SwitchNode& node) const;
  bool ReachesWorkingRelay(Interval interval, const SwitchNode& node) const;
  bool AreAllRelaysAvailable(Interval interval, const SwitchNode& node) const;

  absl::flat_hash_map<OutageKey, std::vector<Interval>> outages_;  // Each is sorted.
  absl::flat_hash_map<OutageKey, std::vector<RealTime>> loss_times_;
  Epoch stored_epoch_ = 0;  // In etcd, at the last UpdateSyncTimes.
  RealTime commits_stalled_at_ = RealTime::min();
  RealTime etcd_full_until_ = RealTime::min();
  std::array<std::vector<Sync>, kSwitchCount> syncs_;
};

}  // namespace epochwall::simulator
