#include "control/controller/link_thread.h"

namespace epochwall::controller {

LinkThread::LinkThread(Daemon& daemon)
    : daemon_loop_(daemon.loop()),
      poller_(daemon.loop(), [this](Instant now) { return endpoint_->Poll(now); }),
      driver_(link_loop_, daemon.tls(), daemon.local_address()) {}

void LinkThread::Start(replication::LinkEndpoint& endpoint) {
  endpoint_ = &endpoint;
  driver_.Start(forwarder_);
  thread_.emplace(link_loop_);
  RequestPoll();
}

LinkThread::LinkId LinkThread::Connect(const proto::Relay& relay) {
  const LinkId link{++last_link_number_};
  open_links_.insert(link);
  link_loop_.Post([this, link, relay] { driver_.ConnectAs(link, relay); });
  return link;
}

void LinkThread::Send(LinkId link, std::string_view message) { SendToAll({link}, std::string(message)); }

void LinkThread::SendToAll(const std::vector<LinkId>& links, std::string&& message) {
  link_loop_.Post([this, links, message = std::move(message)] {
    for (const LinkId link : links) driver_.Send(link, message);
  });
}

void LinkThread::Close(LinkId link) {
  open_links_.erase(link);
  link_loop_.Post([this, link] { driver_.Close(link); });
}

void LinkThread::EventForwarder::HandleMessage(Instant /*now*/, LinkId link, std::string_view message) {
  owner_.daemon_loop_.Post([&owner = owner_, link, bytes = std::string(message)] {
    if (!owner.open_links_.contains(link)) return;
    owner.RequestPoll();
    owner.endpoint_->HandleMessage(BootClock::now(), link, bytes);
  });
}

void LinkThread::EventForwarder::HandleClose(Instant /*now*/, LinkId link) {
  owner_.daemon_loop_.Post([&owner = owner_, link] {
    if (owner.open_links_.erase(link) == 0) return;
    owner.RequestPoll();
    owner.endpoint_->HandleClose(BootClock::now(), link);
  });
}

}  // namespace epochwall::controller
