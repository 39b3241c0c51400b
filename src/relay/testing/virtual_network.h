// Control links in virtual time, for tests. Like TCP, a cut link holds its messages and delivers them once healed.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "replication/link.h"

namespace epochwall::relay::testing {

class VirtualNetwork {
 public:
  static constexpr Duration kDelay = 1ms;

  class Node final : public replication::LinkTransport {
   public:
    Node(VirtualNetwork& network, PeerIdentity identity) : network_(network), identity_(std::move(identity)) {}

    // Closes every link, as a process's exit does. A null `endpoint` leaves the node down.
    void SetEndpoint(replication::LinkEndpoint* endpoint) {
      while (!links_.empty()) Close(links_.begin()->first);
      endpoint_ = endpoint;
      deadline_ = Instant::min();
    }

    replication::LinkId Connect(const proto::Relay& relay) override {
      const replication::LinkId link{++network_.last_link_number_};
      const auto moved = network_.nodes_by_address.find(relay.address());
      Node& peer = network_.GetNode(moved == network_.nodes_by_address.end() ? relay.name() : moved->second, "relay");
      links_[link] = &peer;
      Transmit(peer, {Event::kOpen, link});
      return link;
    }
    void Send(replication::LinkId link, std::string_view message) override {
      if (!links_.contains(link)) return;
      ++sent_message_count;
      sent_byte_count += message.size();
      Transmit(*links_[link], {Event::kMessage, link, std::string(message)});
    }
    void Close(replication::LinkId link) override {
      if (const auto closed = links_.extract(link)) Transmit(*closed.mapped(), {Event::kClose, link});
    }

    bool is_paused = false;
    size_t sent_message_count = 0;
    size_t sent_byte_count = 0;

   private:
    friend class VirtualNetwork;

    struct Event {
      enum Kind { kOpen, kMessage, kClose } kind;
      replication::LinkId link;
      std::string message;
      Instant arrival;
    };

    void Transmit(Node& peer, Event event) {
      event.arrival = network_.now_ + kDelay;
      peer.inbox_[identity_.name].push_back(std::move(event));
    }

    void Deliver(Node& sender, const Event& event) {
      const Instant now = network_.now_;
      deadline_ = now;
      if (event.kind == Event::kOpen) {
        if (endpoint_ == nullptr) return Transmit(sender, {Event::kClose, event.link});
        links_[event.link] = &sender;
        endpoint_->HandleAccept(now, event.link, sender.identity_);
      } else if (event.kind == Event::kMessage) {
        if (links_.contains(event.link)) endpoint_->HandleMessage(now, event.link, event.message);
      } else if (links_.erase(event.link) > 0) {
        endpoint_->HandleClose(now, event.link);
      }
    }

    void Step() {
      const Instant now = network_.now_;
      for (auto& [sender, events] : inbox_) {
        if (events.empty() || network_.cuts_.contains(std::minmax(sender, identity_.name))) continue;
        for (; !events.empty() && events.front().arrival <= now; events.pop_front()) {
          Deliver(*network_.nodes_[sender], events.front());
        }
      }
      constexpr int kPollsPerStep = 4;  // Sliced work takes time.
      for (int count = 0; count < kPollsPerStep && endpoint_ != nullptr && deadline_ <= now; ++count) {
        deadline_ = endpoint_->Poll(now);
      }
    }

    VirtualNetwork& network_;
    PeerIdentity identity_;
    replication::LinkEndpoint* endpoint_ = nullptr;
    Instant deadline_ = Instant::min();
    std::map<replication::LinkId, Node*> links_;
    std::map<std::string, std::deque<Event>> inbox_;  // By sender.
  };

  // Creates the node, with `role`, at first use.
  Node& GetNode(const std::string& name, const std::string& role = "") {
    std::unique_ptr<Node>& node = nodes_[name];
    if (node == nullptr) node = std::make_unique<Node>(*this, PeerIdentity{name, role});
    return *node;
  }

  void Cut(const std::string& one, const std::string& other) { cuts_.insert(std::minmax(one, other)); }
  void Isolate(const std::string& name) {
    for (const auto& [other, node] : nodes_) Cut(name, other);
  }
  void Heal() { cuts_.clear(); }

  // Advances time by kDelay.
  void Step() {
    now_ += kDelay;
    for (const auto& [name, node] : nodes_) {
      if (!node->is_paused) node->Step();
    }
  }
  Instant now() const { return now_; }

  // Overrides the node that a relay's address leads to, which is otherwise the one of the relay's name.
  std::map<std::string, std::string> nodes_by_address;

 private:
  Instant now_{1000s};
  uint64_t last_link_number_ = 0;
  std::map<std::string, std::unique_ptr<Node>> nodes_;
  std::set<std::pair<std::string, std::string>> cuts_;
};

}  // namespace epochwall::relay::testing
