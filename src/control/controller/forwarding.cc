#include "control/controller/forwarding.h"

#include "common/logging.h"
#include "control/sequencer/responses.h"
#include "control/sequencer/store_layout.h"
#include "proto/forwarding.pb.h"
#include "protocol/replication/link.h"

namespace epochwall::controller {
namespace {

constexpr uint32_t kProtocolVersion = 2;
// The server sends a response with no request_id this often.
constexpr Duration kHeartbeatInterval = 50ms;
// Counting intervals, not time, keeps a pause of this process from looking like the peer's silence.
constexpr Duration kCheckInterval = 25ms;
constexpr int kReconnectIntervalCount = 4;
constexpr int kSuspectIntervalCount = 9;
constexpr int kMaxSilentIntervalCount = 60;
// Less than the minute for which a key is always kept.
constexpr Duration kMaxRequestAge = 45s;

template <typename Message>
void EncodeHeaders(const HttpHeaders& headers, Message& message) {
  for (const auto& [name, value] : headers) {
    proto::ForwardedHeader& header = *message.add_headers();
    header.set_name(name);
    header.set_value(value);
  }
}

template <typename Message>
HttpHeaders DecodeHeaders(const Message& message) {
  HttpHeaders headers;
  for (const proto::ForwardedHeader& header : message.headers()) headers.emplace(header.name(), header.value());
  return headers;
}

}  // namespace

bool IsExpired(const HttpRequest& request) {
  return request.arrival_time && BootClock::now() - *request.arrival_time > kMaxRequestAge;
}

ForwardingClient::ForwardingClient(Daemon& daemon, Endpoint peer_address, std::function<void()> handle_exit,
                                   std::function<void()> handle_removal)
    : daemon_(daemon),
      peer_address_(peer_address),
      handle_exit_(std::move(handle_exit)),
      handle_removal_(std::move(handle_removal)),
      timer_(daemon.loop()) {
  Connect(State::kConnecting);
  timer_.StartPeriodic(kCheckInterval, [this] { CheckLink(); });
}

void ForwardingClient::Connect(State state) {
  state_ = state;
  has_received_message_ = false;
  silent_interval_count_ = 0;
  const auto handle_open = [this] {
    state_ = State::kOpen;
    if (link_->peer().role != kControllerRole) Close();
  };
  link_ = MessageLink::Connect(daemon_.loop(), daemon_.tls(), daemon_.local_address(), peer_address_,
                               {.on_open = handle_open,
                                .on_message = [this](std::string_view message) { HandleMessage(message); },
                                .on_close = [this](std::string_view) { HandleClose(); }});
}

// A running peer also closes links, as after a reload of its certificate, but then accepts a new one.
void ForwardingClient::HandleClose() {
  const State previous_state = state_;
  Close();
  if (previous_state == State::kOpen && has_received_message_) Connect(State::kConfirmingExit);
  if (previous_state == State::kConfirmingExit) handle_exit_();
}

bool ForwardingClient::IsSilent() const { return !IsOpen() || silent_interval_count_ >= kSuspectIntervalCount; }

void ForwardingClient::Send(const SharedRequest& request, Callback callback) {
  proto::ForwardedRequest message;
  message.set_protocol_version(kProtocolVersion);
  message.set_request_id(++last_request_id_);
  message.set_method(request->method);
  message.set_target(request->target);
  EncodeHeaders(request->headers, message);
  if (request->arrival_time && clock_offset_)
    message.set_arrival_nanoseconds((request->arrival_time->time_since_epoch() + *clock_offset_) / 1ns);
  callbacks_.emplace(last_request_id_, std::move(callback));
  transfers_.Send(*link_, request->sender, std::move(message), {request, &request->body});
}

void ForwardingClient::Close() {
  link_.reset();
  transfers_ = {};
  state_ = State::kClosed;
  store_format_version_ = 0;
  clock_offset_.reset();
  silent_names_.clear();
  silent_interval_count_ = 0;
  for (const auto& [request_id, callback] : std::exchange(callbacks_, {})) callback({});
}

void ForwardingClient::HandleMessage(std::string_view message) {
  silent_interval_count_ = 0;
  has_received_message_ = true;
  proto::ForwardedResponse response;
  if (!response.ParseFromArray(message.data(), message.size())) return Close();
  store_format_version_ = std::max(store_format_version_, response.store_format_version());
  if (response.has_clock_nanoseconds()) {
    clock_offset_ = Instant(response.clock_nanoseconds() * 1ns) - BootClock::now();
    silent_names_ = {response.silent_controllers().begin(), response.silent_controllers().end()};
  }
  if (response.is_client_removed()) handle_removal_();
  if (!transfers_.Receive(*link_, response)) return;
  if (const auto callback = callbacks_.extract(response.request_id())) {
    callback.mapped()({response.status(), DecodeHeaders(response), std::move(*response.mutable_body())});
  }
  if (response.has_resigned()) {
    state_ = State::kDraining;
    handle_exit_();
  }
  if (state_ == State::kDraining && !HasOutstandingRequests()) Close();
}

void ForwardingClient::CheckLink() {
  ++silent_interval_count_;
  if (state_ == State::kClosed && silent_interval_count_ >= kReconnectIntervalCount) Connect(State::kConnecting);
  if (silent_interval_count_ > kMaxSilentIntervalCount) Close();
}

ForwardingServer::ForwardingServer(Daemon& daemon, Endpoint address, Handler handler, RemovalCheck is_removed,
                                   std::function<std::vector<std::string>()> list_silent_controllers)
    : handler_(std::move(handler)),
      is_removed_(std::move(is_removed)),
      list_silent_controllers_(std::move(list_silent_controllers)),
      listener_(std::in_place, daemon.loop(), daemon.tls(), address,
                [this](std::unique_ptr<MessageLink> link) { HandleAccept(std::move(link)); }),
      heartbeat_timer_(daemon.loop()) {
  heartbeat_timer_.StartPeriodic(kHeartbeatInterval, [this] { SendHeartbeats(); });
}

void ForwardingServer::SendHeartbeats() {
  const Instant now = BootClock::now();
  proto::ForwardedResponse heartbeat;
  heartbeat.set_clock_nanoseconds(now.time_since_epoch() / 1ns);
  heartbeat.set_store_format_version(sequencer::kStoreFormatVersion);
  for (const std::string& name : list_silent_controllers_()) heartbeat.add_silent_controllers(name);
  for (const auto& [link_id, peer] : peers_) {
    heartbeat.set_is_client_removed(peer.is_removed);
    peer.link->Send(heartbeat.SerializeAsString());
  }
  // Tells a takeover that this process's stall caused from one that the network caused.
  if (const Duration gap = now - std::exchange(heartbeat_time_, now);
      gap >= kCheckInterval * (kSuspectIntervalCount - 1)) {
    spdlog::info("sent no heartbeat for {} ms: this process was busy, paused or waiting for a core", gap / 1ms);
  }
}

void ForwardingServer::AnnounceResignation() {
  listener_.reset();
  proto::ForwardedResponse announcement;
  announcement.set_has_resigned(true);
  for (const auto& [link_id, peer] : peers_) peer.link->Send(announcement.SerializeAsString());
}

void ForwardingServer::HandleAccept(std::unique_ptr<MessageLink> link) {
  if (link->peer().role != kControllerRole) {
    return spdlog::warn("refused a forwarding link from {}, whose role is {}", link->peer().name, link->peer().role);
  }
  const uint64_t link_id = ++last_link_id_;
  link->Start({.on_message = [this, link_id](std::string_view message) { HandleMessage(link_id, message); },
               .on_close = [this, link_id](std::string_view) { peers_.erase(link_id); }});
  peers_[link_id].is_removed = is_removed_(link->peer().name);
  peers_[link_id].link = std::move(link);
}

void ForwardingServer::HandleMessage(uint64_t link_id, std::string_view message) {
  proto::ForwardedRequest fields;
  Peer& sender = peers_.at(link_id);
  const bool is_valid = fields.ParseFromArray(message.data(), message.size());
  if (is_valid && !sender.transfers.Receive(*sender.link, fields)) return;
  if (!is_valid || fields.protocol_version() != kProtocolVersion) {
    spdlog::warn("closing the link from {}: expected protocol_version {}", sender.link->peer().name, kProtocolVersion);
    peers_.erase(link_id);
    return;
  }
  const auto request = std::make_shared<api::ParsedRequest>(
      HttpRequest{fields.method(), fields.target(), DecodeHeaders(fields), std::move(*fields.mutable_body())});
  if (fields.has_arrival_nanoseconds()) request->arrival_time = Instant(fields.arrival_nanoseconds() * 1ns);
  const auto respond = [this, link_id, request, request_id = fields.request_id()](HttpResponse response) {
    const auto peer = peers_.find(link_id);
    if (peer == peers_.end()) return;
    proto::ForwardedResponse answer;
    answer.set_request_id(request_id);
    answer.set_status(response.status);
    EncodeHeaders(response.headers, answer);
    peer->second.transfers.Send(*peer->second.link, request->sender, std::move(answer),
                                std::make_shared<std::string>(std::move(response.body)));
  };
  sender.is_removed ? respond(sequencer::MakeNotActiveResponse()) : handler_(request, respond);
}

}  // namespace epochwall::controller
