// A real leaf, with TLS links to the relays, and real subscribers that reach it in memory and discard their updates.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "control/relay/leaf.h"
#include "proto/config.pb.h"
#include "protocol/replication/link_driver.h"
#include "protocol/replication/subscriber.h"

namespace epochwall::scale {

class Rack final : private replication::LinkEndpoint, private replication::LinkTransport {
 public:
  using UpdateObserver = std::function<void(const proto::PolicyUpdate&)>;

  // `config` is a leaf's, whose identity all racks share.
  Rack(EventLoop& loop, const proto::NodeConfig& config, const std::string& name, UpdateObserver observe_update);
  ~Rack() override;

  // Call before the loop runs.
  void AddSwitch(const std::string& host_id, const replication::Position& position, std::vector<ScopeId> scopes,
                 Instant start_time);
  // How often a switch's lease expired before its next one. Any thread may call this.
  size_t lapse_count() const { return lapse_count_; }

 private:
  class Switch;

  void HandleMessage(Instant now, replication::LinkId link, std::string_view message) override;
  void HandleClose(Instant now, replication::LinkId link) override { leaf_.HandleClose(now, link); }
  Instant Poll(Instant now) override;

  // The leaf's transport.
  replication::LinkId Connect(const proto::Relay& relay) override { return driver_.Connect(relay); }
  void Send(replication::LinkId link, std::string_view message) override;
  void Close(replication::LinkId link) override;

  std::string cluster_id_;
  UpdateObserver observe_update_;
  TlsContext tls_;
  replication::LinkDriver driver_;
  relay::Leaf leaf_;
  std::vector<std::unique_ptr<Switch>> switches_;
  absl::flat_hash_map<replication::LinkId, Switch*> switches_by_link_;
  uint64_t last_link_number_ = uint64_t{1} << 62;  // Above the driver's.
  std::deque<std::function<void(Instant)>> events_;
  std::atomic<size_t> lapse_count_ = 0;
};

}  // namespace epochwall::scale
