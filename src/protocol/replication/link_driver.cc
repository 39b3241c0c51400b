#include "protocol/replication/link_driver.h"

#include "common/logging.h"
#include "protocol/lease/timings.h"
#include "protocol/replication/link_repeater.h"
#include "protocol/replication/messages.h"

namespace epochwall::replication {
namespace {

// Flow control keeps a peer that reads far below this.
constexpr size_t kMaxQueuedBytes = size_t{256} << 20;

}  // namespace

LinkDriver::LinkDriver(EventLoop& loop, TlsContext& tls, uint32_t local_address, size_t send_thread_count)
    : loop_(loop),
      tls_(tls),
      local_address_(local_address),
      poller_(loop, [this](Instant now) { return PollEndpoint(now); }) {
  if (send_thread_count > 1) parallel_sender_ = std::make_unique<ParallelSender>(send_thread_count);
}

LinkDriver::~LinkDriver() = default;

void LinkDriver::EnableDatagrams(bool is_switch_or_leaf) {
  repeater_ = std::make_unique<LinkRepeater>(
      loop_, local_address_, [this](LinkId link, std::string_view message) { DeliverMessage(link, message); });
  repeats_outgoing_links_ = is_switch_or_leaf;
}

void LinkDriver::OpenSpareLinks(const std::string& cluster_id, const std::vector<proto::Relay>& relays,
                                Duration timeout) {
  // As on a standby link, a session can follow. The first exchange also enables the datagrams.
  const auto send_hello = [&](LinkId link, bool pings) {
    proto::ControlMessage message = MakeHello(cluster_id);
    message.mutable_hello()->set_watched_relay(spare_links_.at(link).relay.name());
    message.set_ping(pings);
    SendMessage(*this, link, message);
  };
  for (const proto::Relay& relay : relays) {
    const LinkId link{++last_link_number_};
    spare_links_[link] = {relay};
    ConnectAs(link, relay);
    if (spare_links_.contains(link)) send_hello(link, /*pings=*/true);
  }
  const auto is_unanswered = [](const auto& item) { return !item.second.has_answered; };
  const auto have_all_answered = [&] { return std::ranges::none_of(spare_links_, is_unanswered); };
  const Instant deadline = BootClock::now() + timeout;
  while (BootClock::now() < deadline && !loop_.RunUntil(have_all_answered, lease::kStandbyKeepaliveInterval)) {
    for (const auto& [link, spare] : std::map(spare_links_)) send_hello(link, /*pings=*/false);
  }
  while (!have_all_answered()) Close(std::ranges::find_if(spare_links_, is_unanswered)->first);
}

void LinkDriver::Start(LinkEndpoint& endpoint) {
  endpoint_ = &endpoint;
  RequestPoll();
}

Endpoint LinkDriver::Listen(Endpoint address) {
  listener_ = std::make_unique<MessageListener>(loop_, tls_, address, [this](std::unique_ptr<MessageLink> stream) {
    const LinkId link{++last_link_number_};
    const PeerIdentity peer = stream->peer();
    stream->Start(MakeHandlers(link));
    if (repeater_ && (peer.role == kSwitchRole || peer.role == kLeafRole)) {
      repeater_->AddLink(link, *stream, /*is_connecting_end=*/false);
      repeater_->OpenLink(link);
    }
    links_[link] = std::move(stream);
    endpoint_->HandleAccept(BootClock::now(), link, peer);
  });
  if (repeater_) repeater_->Listen(listener_->GetLocalEndpoint());
  return listener_->GetLocalEndpoint();
}

LinkId LinkDriver::Connect(const proto::Relay& relay) {
  const auto spare =
      std::ranges::find_if(spare_links_, [&](const auto& item) { return IsSameRelay(item.second.relay, relay); });
  if (spare != spare_links_.end()) return spare_links_.extract(spare).key();
  const LinkId link{++last_link_number_};
  ConnectAs(link, relay);
  return link;
}

void LinkDriver::ConnectAs(LinkId link, const proto::Relay& relay) {
  const std::optional<Endpoint> address = Endpoint::Parse(relay.address());
  if (!address) {
    spdlog::error("address '{}' of relay '{}' is not IP:PORT", relay.address(), relay.name());
    return PostClose(link);
  }
  MessageLink::Handlers handlers = MakeHandlers(link);
  handlers.on_open = [this, link, name = relay.name()] { HandleOpen(link, name); };
  links_[link] = MessageLink::Connect(loop_, tls_, local_address_, *address, std::move(handlers));
  if (repeats_outgoing_links_) repeater_->AddLink(link, *links_[link], /*is_connecting_end=*/true);
}

void LinkDriver::Send(LinkId link, std::string_view message) {
  const auto found = links_.find(link);
  if (found == links_.end() || found->second == nullptr) return;
  MessageLink& stream = *found->second;
  if (stream.GetQueuedByteCount() > kMaxQueuedBytes) {
    spdlog::warn("closing the link to '{}', which is not reading", stream.peer().name);
    return PostClose(link);
  }
  if (repeater_) message = repeater_->AddMessage(link, message);
  if (is_batching_) {
    batch_[link].emplace_back(message);
  } else {
    stream.Send(message);
  }
}

void LinkDriver::Close(LinkId link) {
  if (repeater_) repeater_->RemoveLink(link);
  links_.erase(link);
  spare_links_.erase(link);
}

Duration LinkDriver::GetRoundTripTime(LinkId link) {
  const auto found = links_.find(link);
  return found == links_.end() || found->second == nullptr ? Duration() : found->second->GetRoundTripTime();
}

Duration LinkDriver::GetMaxRoundTripTime() const {
  Duration round_trip{};
  for (const auto& [link, stream] : links_) {
    if (stream != nullptr) round_trip = std::max(round_trip, stream->GetRoundTripTime());
  }
  return round_trip;
}

bool LinkDriver::IsNetworkSlow(LinkId link) { return repeater_ && repeater_->HasOverdueBytes(link); }

void LinkDriver::SetPrimaryLink(LinkId link) {
  if (repeater_) repeater_->set_primary_link(link);
}

void LinkDriver::WriteMetrics(MetricsWriter& writer) const {
  if (repeater_) repeater_->WriteMetrics(writer);
}

MessageLink::Handlers LinkDriver::MakeHandlers(LinkId link) {
  MessageLink::Handlers handlers;
  handlers.on_message = [this, link](std::string_view message) {
    repeater_ ? repeater_->HandleTcpMessage(link, message) : DeliverMessage(link, message);
  };
  handlers.on_close = [this, link](std::string_view reason) {
    spdlog::debug("control link {} closed: {}", ToNumber(link), reason);
    HandleClose(link);
  };
  return handlers;
}

// Runs before the link sends anything.
void LinkDriver::HandleOpen(LinkId link, const std::string& relay_name) {
  const PeerIdentity& peer = links_.at(link)->peer();
  if ((peer.role == kRelayRole || peer.role == kLeafRole) && peer.name == relay_name) {
    if (repeater_) repeater_->OpenLink(link);
    return;
  }
  spdlog::warn("expected relay '{}', but the certificate names {} '{}'", relay_name, peer.role, peer.name);
  HandleClose(link);
}

void LinkDriver::DeliverMessage(LinkId link, std::string_view message) {
  if (const auto spare = spare_links_.find(link); spare != spare_links_.end()) {
    spare->second.has_answered = true;
    return;
  }
  RequestPoll();
  endpoint_->HandleMessage(BootClock::now(), link, message);
}

void LinkDriver::HandleClose(LinkId link) {
  if (!links_.contains(link)) return;
  Close(link);
  if (endpoint_ == nullptr) return;
  RequestPoll();
  endpoint_->HandleClose(BootClock::now(), link);
}

// Ends the link now and reports it later, because a transport call must not re-enter the endpoint.
void LinkDriver::PostClose(LinkId link) {
  Close(link);
  links_[link] = nullptr;
  loop_.Post([this, link, lifetime = std::weak_ptr(lifetime_)] {
    if (!lifetime.expired()) HandleClose(link);
  });
}

Instant LinkDriver::PollEndpoint(Instant now) {
  is_batching_ = parallel_sender_ != nullptr;
  const Instant deadline = endpoint_->Poll(now);
  is_batching_ = false;
  if (!batch_.empty()) SendBatch();
  return deadline;
}

void LinkDriver::SendBatch() {
  std::vector<ParallelSender::Task> tasks;
  tasks.reserve(batch_.size());
  for (auto& [link, messages] : batch_) {
    const auto found = links_.find(link);
    if (found != links_.end() && found->second != nullptr) tasks.push_back({found->second.get(), std::move(messages)});
  }
  batch_.clear();
  parallel_sender_->Send(std::move(tasks));
}

}  // namespace epochwall::replication
