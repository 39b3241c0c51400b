#include "bench/scale/rack.h"

#include "common/crypto.h"

namespace epochwall::scale {

using replication::LinkId;

class Rack::Switch final : public replication::LinkTransport, public replication::Subscriber::Owner {
 public:
  Switch(Rack& rack, replication::Subscriber::Options options, Instant start_time)
      : subscriber(std::move(options), *this, *this), deadline(start_time), rack_(rack) {}

  LinkId Connect(const proto::Relay& /*relay*/) override {
    const LinkId link{++rack_.last_link_number_};
    rack_.switches_by_link_[link] = this;
    rack_.events_.emplace_back(
        [this, link](Instant now) { rack_.leaf_.HandleAccept(now, link, {host_id, kSwitchRole}); });
    return link;
  }
  void Send(LinkId link, std::string_view message) override {
    rack_.events_.emplace_back(
        [this, link, bytes = std::string(message)](Instant now) { rack_.leaf_.HandleMessage(now, link, bytes); });
  }
  void Close(LinkId link) override {
    rack_.switches_by_link_.erase(link);
    rack_.events_.emplace_back([this, link](Instant now) { rack_.leaf_.HandleClose(now, link); });
  }

  void ApplyUpdate(Instant now, replication::QueuedUpdate queued) override {
    rack_.observe_update_(queued.update);
    subscriber.FinishUpdate(now);
  }
  void RunPreloadWork(Instant /*now*/, std::function<void()> /*work*/,
                      std::function<void(Instant)> /*finish*/) override {}
  void AddLease(Instant now, lease::Lease lease) override {
    if (lease_expiry_ != Instant::min() && lease_expiry_ < now) ++rack_.lapse_count_;
    lease_expiry_ = std::max(lease_expiry_, lease.expiry);
  }
  void HandleQuery(Instant /*now*/, uint64_t /*query_id*/, std::string_view /*payload*/) override {}
  uint64_t GetConnectionCount() override { return 0; }

  std::string host_id;
  replication::Subscriber subscriber;
  Instant deadline;

 private:
  Rack& rack_;
  Instant lease_expiry_ = Instant::min();
};

Rack::Rack(EventLoop& loop, const proto::NodeConfig& config, const std::string& name, UpdateObserver observe_update)
    : cluster_id_(config.cluster_id()),
      observe_update_(std::move(observe_update)),
      tls_(config.tls()),
      driver_(loop, tls_, 0),
      leaf_({config.cluster_id(), name, {config.relays().begin(), config.relays().end()}, config.relay().hedging()},
            *this) {
  driver_.Start(*this);
}

Rack::~Rack() = default;

void Rack::AddSwitch(const std::string& host_id, const replication::Position& position, std::vector<ScopeId> scopes,
                     Instant start_time) {
  replication::Subscriber::Options options{cluster_id_, host_id,          {}, GenerateRandomNumber(),
                                           position,    std::move(scopes)};
  options.relays.emplace_back().set_name("leaf");
  switches_.emplace_back(std::make_unique<Switch>(*this, std::move(options), start_time))->host_id = host_id;
}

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
    for (; !events_.empty(); events_.pop_front()) events_.front()(now);
  }
}

void Rack::Send(LinkId link, std::string_view message) {
  const auto found = switches_by_link_.find(link);
  if (found == switches_by_link_.end()) return driver_.Send(link, message);
  events_.emplace_back([node = found->second, link, bytes = std::string(message)](Instant now) {
    node->deadline = now;
    node->subscriber.HandleMessage(now, link, bytes);
  });
}

void Rack::Close(LinkId link) {
  const auto entry = switches_by_link_.extract(link);
  if (entry.empty()) return driver_.Close(link);
  events_.emplace_back([node = entry.mapped(), link](Instant now) {
    node->deadline = now;
    node->subscriber.HandleClose(now, link);
  });
}

}  // namespace epochwall::scale
