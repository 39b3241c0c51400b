// The nodes of one run, and the log of their outages, from which the checker decides what had to work when.
#pragma once

#include "switch_node.h"

namespace epochwall::simulator {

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
  // Whether any switch but the `ignored` ones was down, or any two switches were cut off from each other.
  bool HasSwitchOutage(Interval interval, const std::vector<size_t>& ignored = {}) const;
  // Whether `node` could reach a relay that could obtain leases.
  bool IsConnected(Interval interval, const SwitchNode& node) const;

  Network network;
  Deployment deployment{network};
  EtcdNode etcd;
  std::deque<ControllerNode> controllers;
  std::deque<RelayNode> relays;
  std::deque<SwitchNode> switches;
  std::vector<Node*> nodes;

 private:
  using OutageKey = std::pair<const Node*, const Node*>;

  static OutageKey MakeKey(const Node& node, const Node* peer) { return std::minmax(&node, peer, std::less()); }

  std::map<OutageKey, std::vector<Interval>> outages_;
};

}  // namespace epochwall::simulator
