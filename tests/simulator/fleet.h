// The nodes of one run, and the log of their outages, from which the checker decides what had to work when.
#pragma once

#include "switch_node.h"

namespace epochwall::simulator {

inline constexpr size_t kSwitchCount = 5;
// Nothing is required of a node this soon after its outage.
inline constexpr Duration kRecoveryTime = 1500ms;

struct Interval {
  RealTime start;
  RealTime end;
};

class Fleet {
 public:
  explicit Fleet(World& world);

  // `node` does not work at all or, with a `peer`, cannot exchange messages with it.
  void RecordOutage(Duration duration, const Node& node, const Node* peer = nullptr);
  bool HasOutage(Interval interval, const Node& node, const Node* peer = nullptr) const;
  bool CanCommunicate(Interval interval, const Node& first, const Node& second) const;
  // Whether any switch was down, or any two switches were cut off from each other.
  bool HasSwitchOutage(Interval interval) const;
  // Whether `node` could reach a working relay: one that reached a majority of the relays, or a controller with etcd.
  bool IsConnected(Interval interval, const SwitchNode& node) const;

  Network network;
  Deployment deployment{network};
  EtcdNode etcd;
  std::deque<ControllerNode> controllers;
  std::deque<RelayNode> relays;
  std::deque<SwitchNode> switches;
  std::vector<Node*> nodes;
  // Called with each message between two switches that the network does not lose.
  std::function<void(size_t source, size_t target, packet::ByteSpan datagram)> observe_peer_message;

 private:
  using OutageKey = std::pair<const Node*, const Node*>;

  static OutageKey MakeKey(const Node& node, const Node* peer) { return std::minmax(&node, peer, std::less()); }

  std::map<OutageKey, std::vector<Interval>> outages_;
};

}  // namespace epochwall::simulator
