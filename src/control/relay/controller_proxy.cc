#include "control/relay/controller_proxy.h"

#include "protocol/lease/timings.h"

namespace epochwall::relay {
namespace {

using replication::LinkId;

// Of large messages on a client's link. The controller repeats the queries that are dropped.
constexpr size_t kMaxQueuedMessageCount = 16;

}  // namespace

proto::ControlMessage ControllerProxy::TakeHostMessages(proto::ControlMessage& message) {
  proto::ControlMessage taken;
  taken.mutable_host_reports()->Swap(message.mutable_host_reports());
  taken.mutable_placement_requests()->Swap(message.mutable_placement_requests());
  return taken;
}

void ControllerProxy::AddClient(Instant now, LinkId link) { client_expiries_[link] = now + lease::kFailoverTimeout; }

void ControllerProxy::RemoveLink(LinkId link) {
  client_expiries_.erase(link);
  query_routes_.RemoveLink(link);
}

void ControllerProxy::ForwardToClients(Instant now, LinkId controller_link, const proto::ControlMessage& message) {
  std::erase_if(client_expiries_, [&](const auto& entry) { return entry.second <= now; });
  if (client_expiries_.empty()) return;
  proto::ControlMessage forwarded;
  if (message.has_head()) *forwarded.mutable_head() = message.head();
  forwarded.set_committed_epoch(message.committed_epoch());
  forwarded.set_placement_nonce(message.placement_nonce());
  if (message.has_epoch_watch()) *forwarded.mutable_epoch_watch() = message.epoch_watch();
  if (message.has_query()) {
    *forwarded.mutable_query() = message.query();
    forwarded.mutable_query()->set_request_id(query_routes_.Add({controller_link, message.query().request_id()}));
  }
  const absl::Cord bytes = replication::SerializeToCord(forwarded);
  if (bytes.empty()) return;
  for (const auto& [link, expiry] : client_expiries_) {
    if (bytes.size() <= replication::kFragmentBytes || sender_.GetQueuedMessageCount(link) < kMaxQueuedMessageCount)
      sender_.Send(link, bytes);
  }
}

void ControllerProxy::ForwardAnswer(proto::RoutedQuery& answer) {
  const auto route = query_routes_.Find(answer.request_id());
  if (!route) return;
  proto::ControlMessage message;
  message.mutable_query_answer()->Swap(&answer);
  message.mutable_query_answer()->set_request_id(route->request_id);
  sender_.Send(route->link, replication::SerializeToCord(message));
}

}  // namespace epochwall::relay
