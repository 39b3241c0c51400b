// A real leaf, with TLS links to the relays, and real subscribers that reach it in memory and discard their updates.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "control/relay/leaf.h"
#include "proto/config.pb.h"
#include "protocol/replication/link_driver.h"
#include "protocol/replication/subscriber.h"

namespace epochwall::scale {

// What a switch keeps while its rack is stopped, as in a policy cache.
struct SwitchState {
  std::string host_id;
  replication::Position position;
  std::vector<ScopeId> scopes;
  bool has_pending_scopes = false;
  bool has_lagging_tenant = false;
  uint64_t received_byte_count = 0;
  uint64_t snapshot_count = 0;
  uint64_t subscription_count = 0;
  lease::LeaseSet leases;
};

class Rack final : private replication::LinkEndpoint, private replication::LinkTransport {
 public:
  using UpdateObserver = std::function<void(const proto::PolicyUpdate&)>;

  // `config` is a leaf's, whose identity all racks share. Each switch starts within `start_interval` after
  // `start_time`, and keeps its element of `states` current.
  Rack(EventLoop& loop, const proto::NodeConfig& config, const std::string& name, std::span<SwitchState> states,
       Instant start_time, Duration start_interval, UpdateObserver observe_update);
  ~Rack() override;

 private:
  class Switch;
  struct Event {
    enum class Kind { kAccept, kMessage, kClose } kind;
    bool is_for_leaf;
    Switch* node;
    replication::LinkId link;
    std::string bytes;
  };

  void HandleMessage(Instant now, replication::LinkId link, std::string_view message) override;
  void HandleClose(Instant now, replication::LinkId link) override { leaf_.HandleClose(now, link); }
  Instant Poll(Instant now) override;
  void HandleEvent(Instant now, const Event& event);

  // The leaf's transport.
  replication::LinkId Connect(const proto::Relay& relay) override { return driver_.Connect(relay); }
  void Send(replication::LinkId link, std::string_view message) override;
  void Close(replication::LinkId link) override;

  UpdateObserver observe_update_;
  TlsContext tls_;
  replication::LinkDriver driver_;
  relay::Leaf leaf_;
  std::vector<std::unique_ptr<Switch>> switches_;
  absl::flat_hash_map<replication::LinkId, Switch*> switches_by_link_;
  uint64_t last_link_number_ = uint64_t{1} << 62;  // Above the driver's.
  std::deque<Event> events_;
  std::deque<std::function<void(Instant)>> finished_preloads_;
};

}  // namespace epochwall::scale
