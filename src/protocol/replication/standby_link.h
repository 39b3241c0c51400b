// A switch's idle link to a second voting relay. That relay reports when the one that serves the switch falls silent,
// so the switch needs no heartbeats of its own, and a failover needs no TLS handshake.
#pragma once

#include <span>
#include <string>

#include "proto/control.pb.h"
#include "protocol/replication/link.h"

namespace epochwall::replication {

class StandbyLink {
 public:
  StandbyLink(std::string cluster_id, LinkTransport& transport)
      : cluster_id_(std::move(cluster_id)), transport_(transport) {}

  // Call at each renewal. Keeps a link to one of `relays` other than `watched_relay`, the first that answers.
  void Maintain(Instant now, std::span<const proto::Relay> relays, const std::string& watched_relay);
  // No link is opened before `time`, which spreads the handshakes of switches that have moved together.
  void DeferOpening(Instant time) { next_keepalive_ = link_ == LinkId::kNone ? time : next_keepalive_; }
  // Returns true if the message reports the watched relay silent.
  bool HandleMessage(Instant now, std::string_view bytes);
  void SendPing(Instant now);
  // Whether the last ping has been answered, in less than lease::kSlowRoundTrip.
  bool HasAnsweredQuickly() const { return has_answered_quickly_; }
  void Close();
  // Gives up the link, on which a session can start with a Hello.
  LinkId Release();

  LinkId link() const { return link_; }
  // Null unless the relay has answered on this link.
  const proto::Relay* FindReadyRelay() const { return is_ready_ ? &relay_ : nullptr; }

 private:
  std::string cluster_id_;
  LinkTransport& transport_;
  LinkId link_ = LinkId::kNone;
  proto::Relay relay_;
  std::string watched_relay_;
  Instant next_keepalive_ = Instant::min();
  bool is_ready_ = false;
  int unanswered_ping_count_ = 0;
  Instant ping_time_;
  bool has_answered_quickly_ = false;
  size_t failure_count_ = 0;
};

}  // namespace epochwall::replication
