#include "cli/backup/relay_reader.h"

#include <fmt/format.h>

#include <future>
#include <ranges>

#include "common/command_error.h"
#include "common/event_loop.h"
#include "control/sequencer/record_applier.h"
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

  bool is_closed() const { return is_closed_; }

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
    // One read can deliver several messages, and only the first on the link has the relay's vote.
    if (!is_closed_ && !awaited_message_ && (*message.*has_awaited_field_)()) awaited_message_ = std::move(message);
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

void CollectProjects(replication::SealedRecord& sealed, std::map<uint64_t, proto::Resource>& projects) {
  sequencer::RecordApplier applier;
  applier.AddRecord(sealed);
  while (!applier.empty()) {
    const proto::LogRecord record = applier.TakeRows();
    for (const proto::RowChange& row : record.rows()) {
      if (!row.has_value() || api::GetRowType(row.key()) != api::RowType::kResource) continue;
      const auto resource = api::ParseRow<proto::Resource>(row.value());
      if (resource.has_project_settings()) projects[resource.number()] = resource;
    }
  }
}

struct RelayAnswer {
  RelayStatus status;
  std::vector<proto::Relay> named_relays;
  Witness newest_switch;
};

RelayAnswer AskRelay(const proto::NodeConfig& config, const proto::Relay& relay) {
  RelayClient client(config, relay);
  auto message = client.WaitForMessage(&proto::ControlMessage::has_head, kHeadTimeout);
  if (!message) return {{.relay = relay, .is_silent = !client.is_closed()}};
  while (message->awaits_switches()) {
    auto next_message = client.WaitForMessage(&proto::ControlMessage::has_head, kHeadTimeout);
    if (!next_message) break;
    *next_message->mutable_head_answer() = message->head_answer();
    message = std::move(next_message);
  }
  const proto::HeadAnswer& vote = message->head_answer();
  RelayAnswer answer{{.relay = relay,
                      .has_answered = true,
                      .is_voting = vote.is_voting(),
                      .head = replication::DecodePosition(message->head())}};
  for (int index = 0; index < std::min(vote.relay_names_size(), vote.relay_addresses_size()); ++index) {
    proto::Relay& named_relay = answer.named_relays.emplace_back();
    named_relay.set_name(vote.relay_names(index));
    named_relay.set_address(vote.relay_addresses(index));
  }
  answer.newest_switch = {message->unmatched_switch().switch_name(), message->unmatched_switch().position().epoch()};
  return answer;
}

}  // namespace

RelaySurvey::RelaySurvey(const proto::NodeConfig& config, const proto::RelaySet& stored_relays) {
  std::vector<proto::Relay> relays(config.relays().begin(), config.relays().end());
  relays.insert(relays.end(), stored_relays.relays().begin(), stored_relays.relays().end());
  while (!relays.empty()) {
    std::vector<std::future<RelayAnswer>> answers;
    for (const proto::Relay& relay : std::exchange(relays, {})) {
      if (!statuses_.try_emplace({relay.name(), relay.address()}).second) continue;
      answers.push_back(std::async(std::launch::async, AskRelay, std::cref(config), relay));
    }
    for (std::future<RelayAnswer>& future : answers) {
      const auto [status, named_relays, newest_switch] = future.get();
      newest_witness_ = std::ranges::max(
          {newest_witness_, Witness{status.relay.name(), status.head.epoch}, newest_switch}, {}, &Witness::epoch);
      statuses_[{status.relay.name(), status.relay.address()}] = status;
      relays.insert(relays.end(), named_relays.begin(), named_relays.end());
    }
  }
}

RelayStatus RelaySurvey::FindNewestRelay() const {
  RelayStatus newest;
  for (const auto& [key, status] : statuses_) {
    if (status.head.epoch > newest.head.epoch) newest = status;
  }
  return newest;
}

bool RelaySurvey::HasDivergedRelay(const replication::Position& head) const {
  return std::ranges::any_of(
      statuses_, [&](const auto& entry) { return entry.second.head.epoch == head.epoch && entry.second.head != head; });
}

bool RelaySurvey::HasMajority(const proto::RelaySet& relays,
                              const std::function<bool(const RelayStatus&)>& property) const {
  const auto has_property = [&](const proto::Relay& relay) {
    const auto entry = statuses_.find({relay.name(), relay.address()});
    return entry != statuses_.end() && property(entry->second);
  };
  return 2 * std::ranges::count_if(relays.relays(), has_property) > relays.relays_size();
}

FleetState FetchFleetState(const proto::NodeConfig& config, const RelayStatus& source) {
  RelayClient client(config, source.relay);
  FleetState state{.source = source.relay.name()};
  for (replication::Position position; position.epoch < source.head.epoch;) {
    proto::ControlMessage request;
    *request.mutable_log_request()->mutable_position() = replication::EncodePosition(position);
    request.mutable_log_request()->set_allows_snapshot(true);
    client.Send(request);
    const auto answer = client.WaitForMessage(&proto::ControlMessage::has_log_answer, kSnapshotTimeout);
    if (!answer || !ApplyAnswer(*answer, position, state)) {
      throw CommandError(
          ExitCode::kUnavailable,
          fmt::format("{} has the newest hosts and bindings (epoch {}) but did not send them; nothing was restored",
                      source.relay.name(), source.head.epoch));
    }
  }
  return state;
}

std::optional<std::vector<proto::Resource>> FetchEditedProjects(const proto::NodeConfig& config,
                                                                const proto::Relay& relay, replication::Position start,
                                                                Epoch end_epoch) {
  if (start.epoch >= end_epoch) return std::vector<proto::Resource>();
  RelayClient client(config, relay);
  std::map<uint64_t, proto::Resource> projects;  // By number.
  for (replication::Position position = std::move(start); position.epoch < end_epoch;) {
    proto::ControlMessage request;
    *request.mutable_log_request()->mutable_position() = replication::EncodePosition(position);
    client.Send(request);
    const auto answer = client.WaitForMessage(&proto::ControlMessage::has_log_answer, kSnapshotTimeout);
    if (!answer || answer->log_answer().records().empty()) return std::nullopt;
    for (const std::string& bytes : answer->log_answer().records()) {
      std::optional<replication::SealedRecord> sealed = replication::ParseRecord(bytes);
      if (!sealed || !sealed->Follows(position)) return std::nullopt;
      position = sealed->position;
      CollectProjects(*sealed, projects);
    }
  }
  const auto values = std::views::values(projects);
  return std::vector(values.begin(), values.end());
}

}  // namespace epochwall::backup
