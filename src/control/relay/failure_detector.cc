#include "control/relay/failure_detector.h"

#include "protocol/lease/timings.h"

namespace epochwall::relay {
namespace {

proto::ControlMessage MakeNotice(const std::string& silent_relay) {
  proto::ControlMessage notice;
  notice.add_silent_relays(silent_relay);
  return notice;
}

}  // namespace

void FailureDetector::HandleMessage(const PeerIdentity& sender, const proto::ControlMessage& message) {
  if (message.heartbeat()) senders_[sender.name] = {.is_leaf = sender.role == kLeafRole};
  if (sender.role != kRelayRole) return;
  for (const std::string& name : message.silent_relays()) NotifyWatchers(name);
}

Instant FailureDetector::Poll(Instant now) {
  if (now < next_heartbeat_) return next_heartbeat_;
  next_heartbeat_ = now + lease::kRelayHeartbeatInterval;
  proto::ControlMessage heartbeat;
  heartbeat.set_heartbeat(true);
  for (auto& [name, sender] : senders_) {
    if (++sender.missed_count < lease::kMissedHeartbeatLimit) continue;
    ++silence_count_;
    NotifyWatchers(name);
    if (sender.is_leaf) {
      heartbeat.add_silent_relays(name);  // Only a leaf's upstream relay gets its heartbeats.
    } else {
      transport_.SendToLeaves(MakeNotice(name));
    }
  }
  std::erase_if(senders_, [](const auto& entry) { return entry.second.missed_count >= lease::kMissedHeartbeatLimit; });
  peers_.Broadcast(heartbeat);
  return next_heartbeat_;
}

void FailureDetector::NotifyWatchers(const std::string& silent_relay) {
  const std::string notice = MakeNotice(silent_relay).SerializeAsString();
  for (const auto& [link, watched_relay] : watchers_) {
    if (watched_relay == silent_relay) transport_.Send(link, notice);
  }
}

}  // namespace epochwall::relay
