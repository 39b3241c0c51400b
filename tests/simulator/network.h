// The underlay: datagrams that are lost, delayed, duplicated and reordered, and ordered control links that stall.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "node.h"

namespace epochwall::simulator {

class Network {
 public:
  // Of a datagram that is not a duplicate.
  static constexpr Duration kMaxDelay = 5ms;
  static constexpr Duration kMaxDuplicateDelay = 4s;

  explicit Network(World& world) : world_(world) {}

  // One direction only.
  void Cut(const Node& source, const Node& target, Duration duration);
  // For `duration`, holds each control message to `target` for `delay`.
  void DelayControlMessages(const Node& target, Duration duration, Duration delay);
  // Ends cuts, delays, loss and duplication.
  void Heal();

  // Runs `receive` in `target`. Returns false if the datagram is lost.
  bool SendDatagram(const Node& source, Node& target, const Action& receive);
  // For a request or response over TCP: delivered at most once, and lost only in a cut.
  void SendMessage(const Node& source, Node& target, Action receive);

  bool IsCut(const Node& source, const Node& target) const;
  Duration DrawControlDelay(const Node& target);
  World& world() { return world_; }

 private:
  struct ControlDelay {
    RealTime end_time{};
    Duration delay{};
  };

  Duration DrawDelay() { return world_.random().DrawDuration(200us, kMaxDelay); }
  void DeliverAfter(Duration delay, Node& target, Action receive);

  World& world_;
  bool is_lossy_ = true;
  std::map<std::pair<const Node*, const Node*>, RealTime> cut_until_;
  std::map<const Node*, ControlDelay> control_delays_;
};

// One process's control links. Destroying it closes them, as the kernel does for a killed process.
class Transport final : public replication::LinkTransport {
 public:
  // The transport of each running relay, by name.
  using Listeners = std::map<std::string, Transport*, std::less<>>;

  Transport(Network& network, Node& node, Listeners& listeners);
  ~Transport() override;

  replication::LinkId Connect(const proto::Relay& relay) override;
  void Send(replication::LinkId link, std::string_view message) override;
  void Close(replication::LinkId link) override;

  // The last time that the process handled a message.
  RealTime received_at() const { return received_at_; }

 private:
  struct LinkEnd;

  replication::LinkId Register(const std::shared_ptr<LinkEnd>& end);

  Network& network_;
  Node& node_;
  Listeners& listeners_;
  uint64_t link_count_ = 0;
  std::map<replication::LinkId, std::shared_ptr<LinkEnd>> links_;
  RealTime received_at_ = RealTime::min();
};

}  // namespace epochwall::simulator
