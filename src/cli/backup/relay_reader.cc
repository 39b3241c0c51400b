#include "cli/backup/relay_reader.h"

#include <fmt/format.h>

#include "common/command_error.h"
#include "protocol/replication/link_driver.h"
#include "protocol/replication/messages.h"

namespace epochwall::backup {
namespace {

using replication::LinkId;

constexpr Duration kHeadTimeout = 3s;
constexpr Duration kSnapshotTimeout = 120s;
constexpr Duration kHeartbeatInterval = 200ms;

// One link, on which this program is a controller that only reads.
class RelayClient final : public replication::LinkEndpoint {
 public:
  RelayClient(const proto::NodeConfig& config, const proto::Relay& relay)
      : tls_(config.tls()), driver_(loop_, tls_, Endpoint::ParseField("address", config.address() + ":1").address) {
    driver_.Start(*this);
    link_ = driver_.Connect(relay);
    Send(replication::MakeHello(config.cluster_id()));
  }

  void Send(const proto::ControlMessage& message) { replication::SendMessage(driver_, link_, message); }

  // Skips the messages for which `has_field` is false.
  std::optional<proto::ControlMessage> WaitForMessage(bool (proto::ControlMessage::*has_field)() const,
                                                      Duration timeout) {
    has_awaited_field_ = has_field;
    loop_.RunUntil([this] { return awaited_message_ || is_closed_; }, timeout);
    return std::exchange(awaited_message_, std::nullopt);
  }

  void HandleMessage(Instant /*now*/, LinkId link, std::string_view bytes) override {
    std::optional<proto::ControlMessage> message = decoder_.Decode(driver_, link, bytes);
    is_closed_ |= !message || !message->refusal().empty();
    if (!is_closed_ && (*message.*has_awaited_field_)()) awaited_message_ = std::move(message);
  }

  void HandleClose(Instant /*now*/, LinkId /*link*/) override { is_closed_ = true; }

  Instant Poll(Instant now) override {
    if (now < heartbeat_time_) return heartbeat_time_;
    if (!is_closed_) Send({});
    return heartbeat_time_ = now + kHeartbeatInterval;
  }

 private:
  EventLoop loop_;
  TlsContext tls_;
  replication::LinkDriver driver_;
  replication::MessageDecoder decoder_;
  LinkId link_ = LinkId::kNone;
  Instant heartbeat_time_ = BootClock::now() + kHeartbeatInterval;
  bool (proto::ControlMessage::*has_awaited_field_)() const = nullptr;
  std::optional<proto::ControlMessage> awaited_message_;
  bool is_closed_ = false;
};

// Returns whether the state has advanced.
bool ApplyAnswer(const proto::ControlMessage& message, replication::Position& position, FleetState& state) {
  const Epoch initial_epoch = position.epoch;
  if (message.has_update()) {
    position = replication::DecodePosition(message.update().position());
    state = {.source = state.source};
    for (const proto::ScopeDelta& snapshot : message.update().deltas()) state.ApplyDelta(snapshot);
  }
  for (const std::string& bytes : message.log_answer().records()) {
    const std::optional<replication::SealedRecord> sealed = replication::ParseRecord(bytes);
    if (!sealed || !sealed->Follows(position)) return false;
    position = sealed->position;
    for (const proto::ScopeDelta& delta : sealed->record.deltas()) state.ApplyDelta(delta);
  }
  state.epoch = position.epoch;
  return position.epoch > initial_epoch;
}

}  // namespace

RelayHead FindNewestRelay(const proto::NodeConfig& config) {
  RelayHead newest;
  for (const proto::Relay& relay : config.relays()) {
    const auto message = RelayClient(config, relay).WaitForMessage(&proto::ControlMessage::has_head, kHeadTimeout);
    if (message && message->head().epoch() > newest.epoch) newest = {relay, message->head().epoch()};
  }
  return newest;
}

FleetState FetchFleetState(const proto::NodeConfig& config, const RelayHead& head) {
  RelayClient client(config, head.relay);
  FleetState state{.source = head.relay.name()};
  for (replication::Position position; position.epoch < head.epoch;) {
    proto::ControlMessage request;
    *request.mutable_log_request()->mutable_position() = replication::EncodePosition(position);
    request.mutable_log_request()->set_allows_snapshot(true);
    client.Send(request);
    const auto answer = client.WaitForMessage(&proto::ControlMessage::has_log_answer, kSnapshotTimeout);
    if (!answer || !ApplyAnswer(*answer, position, state)) {
      throw CommandError(
          ExitCode::kUnavailable,
          fmt::format("{} has the newest hosts and bindings (epoch {}) but did not send them; nothing was restored",
                      head.relay.name(), head.epoch));
    }
  }
  return state;
}

}  // namespace epochwall::backup
