#include "protocol/replication/liveness_probe.h"

#include "protocol/lease/timings.h"
#include "protocol/replication/messages.h"

namespace epochwall::replication {

bool LivenessProbe::Start(Instant now, LinkTransport& transport, LinkId link) {
  if (failure_limiter_.GetReadyTime(now) > now || std::exchange(link_, link) == link) return false;
  deadline_ = now + lease::kProbeTimeout;
  is_extended_ = false;
  proto::ControlMessage message;
  message.set_ping(true);
  SendMessage(transport, link, message);
  return true;
}

void LivenessProbe::HandleMessage(LinkId link) {
  if (link == link_) link_ = LinkId::kNone;
}

LinkId LivenessProbe::TakeSilentLink(Instant now) {
  if (now < deadline()) return LinkId::kNone;
  // If this process was descheduled, the answer may be waiting in the socket.
  if (now > deadline_ + lease::kProbeTimeout / 4 && !std::exchange(is_extended_, true)) {
    deadline_ = now + lease::kProbeTimeout / 4;
    return LinkId::kNone;
  }
  failure_limiter_.TakeToken(now);
  return std::exchange(link_, LinkId::kNone);
}

}  // namespace epochwall::replication
