#include "control/controller/link_thread.h"

#include "protocol/lease/timings.h"
#include "protocol/replication/compression.h"
#include "protocol/replication/relay_links.h"

namespace epochwall::controller {
namespace {

// A relay closes a silent link after kAcceptedLinkTimeout.
constexpr Duration kMaxSpareLinkAge = lease::kAcceptedLinkTimeout - 3 * LinkThread::kSpareLinkInterval;
// A smaller message fits one TCP segment.
constexpr size_t kMinCompressedBytes = 1400;

}  // namespace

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

void LinkThread::UpdateSpareLinks(const std::vector<proto::Relay>& relays) {
  const Instant now = BootClock::now();
  while (!spare_links_.empty() && now >= spare_links_.front().open_time + kMaxSpareLinkAge) {
    Close(spare_links_.front().link);
  }
  for (const proto::Relay& relay : relays) {
    if (FindSpareLink(relay) == spare_links_.end()) spare_links_.push_back({relay, Connect(relay), now});
  }
}

std::vector<LinkThread::SpareLink>::iterator LinkThread::FindSpareLink(const proto::Relay& relay) {
  return std::ranges::find_if(spare_links_,
                              [&](const SpareLink& spare) { return replication::IsSameRelay(spare.relay, relay); });
}

bool LinkThread::RemoveSpareLink(LinkId link) {
  return std::erase_if(spare_links_, [&](const SpareLink& spare) { return spare.link == link; }) != 0;
}

LinkThread::LinkId LinkThread::Connect(const proto::Relay& relay) {
  if (const auto spare = FindSpareLink(relay); spare != spare_links_.end()) {
    const LinkId link = spare->link;
    spare_links_.erase(spare);
    return link;
  }
  const LinkId link{++last_link_number_};
  open_links_.insert(link);
  link_loop_.Post([this, link, relay] { driver_.ConnectAs(link, relay); });
  return link;
}

void LinkThread::Send(LinkId link, std::string_view message) { SendToAll({link}, std::string(message)); }

void LinkThread::SendToAll(const std::vector<LinkId>& links, std::string&& message) {
  const bool compresses = message.size() >= kMinCompressedBytes &&
                          std::ranges::all_of(links, [this](LinkId link) { return compressed_links_.contains(link); });
  link_loop_.Post([this, links, compresses, message = std::move(message)]() mutable {
    if (compresses) replication::CompressValue(message);
    for (const LinkId link : links) driver_.Send(link, message);
  });
}

void LinkThread::Close(LinkId link) {
  open_links_.erase(link);
  compressed_links_.erase(link);
  RemoveSpareLink(link);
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
    owner.compressed_links_.erase(link);
    if (owner.open_links_.erase(link) == 0 || owner.RemoveSpareLink(link)) return;
    owner.RequestPoll();
    owner.endpoint_->HandleClose(BootClock::now(), link);
  });
}

}  // namespace epochwall::controller
