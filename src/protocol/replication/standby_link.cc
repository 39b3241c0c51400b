#include "protocol/replication/standby_link.h"

#include <algorithm>
#include <functional>

#include "protocol/lease/timings.h"
#include "protocol/replication/messages.h"

namespace epochwall::replication {

void StandbyLink::Maintain(Instant now, std::span<const proto::Relay> relays, const std::string& watched_relay) {
  if (now < next_keepalive_ && (link_ == LinkId::kNone || watched_relay == watched_relay_)) return;
  next_keepalive_ = now + lease::kStandbyKeepaliveInterval;
  watched_relay_ = watched_relay;
  const bool is_silent = unanswered_ping_count_ > 0 && now >= ping_time_ + lease::kSlowRoundTrip;
  if (is_silent || relay_.name() == watched_relay ||
      std::ranges::none_of(relays, std::bind_front(IsSameRelay, relay_))) {
    Close();
  }
  for (size_t step = 0; link_ == LinkId::kNone; ++step) {
    if (step == relays.size()) return;
    relay_ = relays[(failure_count_ + step) % relays.size()];
    if (relay_.name() != watched_relay) link_ = transport_.Connect(relay_);
  }
  SendPing(now);
}

void StandbyLink::SendPing(Instant now) {
  proto::ControlMessage message = MakeHello(cluster_id_);
  message.mutable_hello()->set_watched_relay(watched_relay_);
  message.set_ping(true);
  SendMessage(transport_, link_, message);
  ++unanswered_ping_count_;
  ping_time_ = now;
  has_answered_quickly_ = false;
}

bool StandbyLink::HandleMessage(Instant now, std::string_view bytes) {
  proto::ControlMessage message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) || !message.refusal().empty()) {
    Close();
    return false;
  }
  is_ready_ = true;
  if (message.has_pong() && --unanswered_ping_count_ == 0)
    has_answered_quickly_ = now < ping_time_ + lease::kSlowRoundTrip;
  return std::ranges::count(message.silent_relays(), watched_relay_) > 0;
}

void StandbyLink::Close() {
  if (link_ == LinkId::kNone) return;
  transport_.Close(Release());
  ++failure_count_;
}

LinkId StandbyLink::Release() {
  is_ready_ = has_answered_quickly_ = false;
  unanswered_ping_count_ = 0;
  return std::exchange(link_, LinkId::kNone);
}

}  // namespace epochwall::replication
