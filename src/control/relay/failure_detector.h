// Notices that another relay or a leaf has stopped sending heartbeats, and tells those that it serves: the leaves, and
// the switches that keep a standby link here (protocol/replication/standby_link.h). Only speed depends on this.
#pragma once

#include <map>
#include <string>

#include "control/relay/leaf_transport.h"
#include "protocol/replication/relay_links.h"

namespace epochwall::relay {

class FailureDetector {
 public:
  FailureDetector(LeafTransport& transport, replication::RelayLinks& peers) : transport_(transport), peers_(peers) {}

  void SetWatcher(replication::LinkId link, const std::string& watched_relay) { watchers_[link] = watched_relay; }
  void RemoveWatcher(replication::LinkId link) { watchers_.erase(link); }
  // `sender` is a relay or a leaf.
  void HandleMessage(const PeerIdentity& sender, const proto::ControlMessage& message);
  // Sends this relay's heartbeat if it is due, and returns when to call again.
  Instant Poll(Instant now);

  size_t GetWatcherCount() const { return watchers_.size(); }
  uint64_t silence_count() const { return silence_count_; }

 private:
  struct Sender {
    bool is_leaf = false;
    int missed_count = 0;  // In this relay's own heartbeats, so that its own stall does not count.
  };

  void NotifyWatchers(const std::string& silent_relay);

  LeafTransport& transport_;
  replication::RelayLinks& peers_;
  std::map<std::string, Sender> senders_;
  std::map<replication::LinkId, std::string> watchers_;
  Instant next_heartbeat_ = Instant::min();
  uint64_t silence_count_ = 0;
};

}  // namespace epochwall::relay
