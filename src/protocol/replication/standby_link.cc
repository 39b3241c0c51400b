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
  if (awaits_pong_ || relay_.name() == watched_relay ||
      std::ranges::none_of(relays, std::bind_front(IsSameRelay, relay_))) {
    Close();
  }
  for (size_t step = 0; link_ == LinkId::kNone; ++step) {
    if (step == relays.size()) return;
    relay_ = relays[(failure_count_ + step) % relays.size()];
    if (relay_.name() != watched_relay) link_ = transport_.Connect(relay_);
  }
  proto::ControlMessage message = MakeHello(cluster_id_);
  message.mutable_hello()->set_watched_relay(watched_relay);
  message.set_ping(true);
  SendMessage(transport_, link_, message);
  awaits_pong_ = true;
}

bool StandbyLink::HandleMessage(std::string_view bytes) {
  proto::ControlMessage message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) || !message.refusal().empty()) {
    Close();
    return false;
  }
  is_ready_ = true;
  awaits_pong_ = false;
  return std::ranges::count(message.silent_relays(), watched_relay_) > 0;
}

void StandbyLink::Close() {
  if (link_ == LinkId::kNone) return;
  transport_.Close(Release());
  ++failure_count_;
}

LinkId StandbyLink::Release() {
  is_ready_ = false;
  awaits_pong_ = false;
  return std::exchange(link_, LinkId::kNone);
}

}  // namespace epochwall::replication
