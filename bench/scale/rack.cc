#include "bench/scale/rack.h"

#include "common/crypto.h"
#include "protocol/policy/partial_parse.h"

namespace epochwall::scale {
namespace {

using replication::LinkId;

constexpr size_t kMinPreloadItemCount = 4096;  // A switch's default.

// Returns the value of the first length-delimited field `number`, or an empty one.
std::string_view FindField(std::string_view bytes, int number) {
  std::string_view value;
  policy::VisitFields(bytes, [&](const policy::EncodedField& field) {
    if (value.empty() && field.IsLengthDelimited(number)) value = field.value;
  });
  return value;
}

// Decoding each delta once for every host would saturate this process before the relays. Only new rules are timed.
std::string RemoveUntimedDeltas(std::string_view message) {
  constexpr size_t kMaxRemovedBytes = 128;  // A snapshot is counted, and is seldom this short.
  std::string result;
  policy::VisitFields(message, [&](const policy::EncodedField& field) {
    if (field.IsLengthDelimited(proto::ControlMessage::kUpdateFieldNumber) && field.value.size() <= kMaxRemovedBytes) {
      const std::string_view delta = FindField(field.value, proto::PolicyUpdate::kDeltasFieldNumber);
      const std::string_view change = FindField(delta, proto::ScopeDelta::kChangesFieldNumber);
      if (!change.empty() && FindField(change, proto::Change::kPutRuleFieldNumber).empty()) return;
    }
    result += field.bytes;
  });
  return result;
}

}  // namespace

class Rack::Switch final : public replication::LinkTransport, public replication::Subscriber::Owner {
 public:
  Switch(Rack& rack, SwitchState& state, replication::Subscriber::Options options, Instant start_time)
      : state(state), subscriber(std::move(options), *this, *this), deadline(start_time), rack_(rack) {}

  LinkId Connect(const proto::Relay& /*relay*/) override {
    const LinkId link{++rack_.last_link_number_};
    rack_.switches_by_link_[link] = this;
    rack_.events_.push_back({Event::Kind::kAccept, true, this, link});
    return link;
  }
  void Send(LinkId link, std::string_view message) override {
    rack_.events_.push_back({Event::Kind::kMessage, true, this, link, std::string(message)});
  }
  void Close(LinkId link) override {
    rack_.switches_by_link_.erase(link);
    rack_.events_.push_back({Event::Kind::kClose, true, this, link});
  }

  void ApplyUpdate(Instant now, replication::QueuedUpdate queued) override {
    const proto::PolicyUpdate& update = queued.update;
    rack_.observe_update_(update);
    state.position = replication::DecodePosition(update.position());
    state.snapshot_count += std::ranges::count(update.deltas(), proto::ScopeDelta::SNAPSHOT, &proto::ScopeDelta::kind);
    if (update.has_scope_list()) {
      ++state.subscription_count;
      state.scopes.clear();
      for (const uint64_t scope : update.scope_list().scopes()) state.scopes.push_back(ScopeId{scope});
      state.has_pending_scopes = !update.scope_list().pending_scopes().empty();
    }
    state.has_lagging_tenant = subscriber.HasLaggingTenant();
    subscriber.FinishUpdate(now);
  }
  // Nothing is built, so the update that installs a preload lacks its deltas.
  void RunPreloadWork(Instant /*now*/, std::function<void()> /*work*/, std::function<void(Instant)> finish) override {
    if (finish) rack_.finished_preloads_.push_back(std::move(finish));
  }
  void AddLease(Instant now, lease::Lease lease) override { state.leases.Add(now, lease, lease::Grantor::kRelay); }
  void HandleQuery(Instant /*now*/, uint64_t /*query_id*/, std::string_view /*payload*/) override {}
  uint64_t GetConnectionCount() override { return 0; }

  SwitchState& state;
  replication::Subscriber subscriber;
  Instant deadline;

 private:
  Rack& rack_;
};

Rack::Rack(EventLoop& loop, const proto::NodeConfig& config, const std::string& name, std::span<SwitchState> states,
           Instant start_time, Duration start_interval, UpdateObserver observe_update)
    : observe_update_(std::move(observe_update)),
      tls_(config.tls()),
      driver_(loop, tls_, 0),
      leaf_({config.cluster_id(), name, {config.relays().begin(), config.relays().end()}, config.relay().hedging()},
            *this) {
  for (SwitchState& state : states) {
    const uint64_t seed = GenerateRandomNumber();
    replication::Subscriber::Options options{config.cluster_id(), state.host_id, {}, seed,
                                             state.position,      state.scopes};
    options.relays.emplace_back().set_name("leaf");
    options.min_deferring_port_count = replication::kMinDeferringPortCount;
    options.max_decoded_size = replication::kFragmentBytes;
    options.min_preload_item_count = kMinPreloadItemCount;
    options.min_lag_bytes = replication::kFragmentBytes;
    const Duration delay(seed % start_interval.count());
    switches_.push_back(std::make_unique<Switch>(*this, state, std::move(options), start_time + delay));
  }
  driver_.Start(*this);
}

Rack::~Rack() = default;

void Rack::HandleMessage(Instant now, LinkId link, std::string_view message) {
  leaf_.HandleMessage(now, link, message);
}

Instant Rack::Poll(Instant now) {
  for (;;) {
    Instant deadline = leaf_.Poll(now);
    for (const std::unique_ptr<Switch>& node : switches_) {
      if (node->deadline <= now) node->deadline = node->subscriber.Poll(now);
      deadline = std::min(deadline, node->deadline);
    }
    if (events_.empty()) return deadline;
    for (; !events_.empty(); events_.pop_front()) HandleEvent(now, events_.front());
    for (const auto& finish : std::exchange(finished_preloads_, {})) finish(now);
  }
}

void Rack::HandleEvent(Instant now, const Event& event) {
  replication::LinkEndpoint& endpoint =
      event.is_for_leaf ? static_cast<replication::LinkEndpoint&>(leaf_) : event.node->subscriber;
  if (!event.is_for_leaf) event.node->deadline = now;
  switch (event.kind) {
    case Event::Kind::kAccept:
      return endpoint.HandleAccept(now, event.link, {event.node->state.host_id, kSwitchRole});
    case Event::Kind::kMessage:
      return endpoint.HandleMessage(now, event.link, event.bytes);
    case Event::Kind::kClose:
      return endpoint.HandleClose(now, event.link);
  }
}

void Rack::Send(LinkId link, std::string_view message) {
  const auto found = switches_by_link_.find(link);
  if (found == switches_by_link_.end()) return driver_.Send(link, message);
  found->second->state.received_byte_count += message.size();
  events_.push_back({Event::Kind::kMessage, false, found->second, link, RemoveUntimedDeltas(message)});
}

void Rack::Close(LinkId link) {
  const auto entry = switches_by_link_.extract(link);
  if (entry.empty()) return driver_.Close(link);
  events_.push_back({Event::Kind::kClose, false, entry.mapped(), link});
}

}  // namespace epochwall::scale
