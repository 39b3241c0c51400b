// The real Replicator, Relay and Subscriber on a VirtualNetwork, with a vector in the role of etcd.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <memory>

#include "common/logging.h"
#include "lease/timings.h"
#include "relay/relay.h"
#include "relay/testing/edits.h"
#include "relay/testing/virtual_network.h"
#include "replication/replicator.h"
#include "replication/subscriber.h"

namespace epochwall::relay::testing {

struct FakeController final : replication::Replicator::Owner {
  FakeController(const std::vector<proto::Relay>& relays, replication::LinkTransport& transport)
      : replicator({"cluster", relays}, transport, *this) {}

  void HandleCommit(Instant /*now*/, Epoch /*epoch*/) override { ++commit_count; }
  void StartRootWrite(Instant now, uint64_t write_id) override {
    ++root_write_count;
    root_writes.emplace_back(now + write_latency, write_id);
    FinishRootWrites(now);
  }
  void FinishRootWrites(Instant now) {
    for (; !root_writes.empty() && root_writes.front().first <= now; root_writes.pop_front()) {
      replicator.FinishRootWrite(now, root_writes.front().second, replicator.head().epoch);
    }
  }
  void HandleMissingRecords(Instant /*now*/, std::vector<replication::SealedRecord> records) override {
    missing_records = std::move(records);
  }

  replication::Replicator replicator;
  Duration write_latency{};
  std::deque<std::pair<Instant, uint64_t>> root_writes;
  size_t commit_count = 0;
  size_t root_write_count = 0;
  std::vector<replication::SealedRecord> missing_records;
};

struct FakeSwitch final : replication::Subscriber::Owner {
  FakeSwitch(replication::Subscriber::Options options, replication::LinkTransport& transport)
      : subscriber(std::move(options), transport, *this) {}

  void ApplyUpdate(Instant now, proto::PolicyUpdate update) override {
    EXPECT_GE(update.position().epoch(), store.applied_epoch());
    pending_update = std::move(update);
    if (!is_slow) FinishUpdate(now);
  }
  void FinishUpdate(Instant now) {
    for (const proto::ScopeDelta& delta : pending_update.deltas()) snapshot_count += delta.kind() == delta.SNAPSHOT;
    update_count += pending_update.deltas_size() > 0 ? 1 : 0;
    store.Apply(pending_update.position().epoch(), pending_update.deltas());
    position = replication::DecodePosition(pending_update.position());
    subscriber.FinishUpdate(now);
  }
  void AddLease(Instant now, lease::Lease lease) override { leases.Add(now, lease, lease::Grantor::kRelay); }
  void HandleQuery(Instant /*now*/, uint64_t query_id, std::string_view payload) override {
    subscriber.SendAnswer(query_id, "answer to " + std::string(payload));
  }
  uint64_t GetConnectionCount() override { return 42; }
  bool CanAdmit(Instant now) const { return leases.CanAdmit(now, store.applied_epoch()); }

  replication::Subscriber subscriber;
  policy::Store store;
  replication::Position position;
  lease::LeaseSet leases;
  proto::PolicyUpdate pending_update;
  bool is_slow = false;
  size_t snapshot_count = 0;
  size_t update_count = 0;
};

// At every step it checks the leases' promise: no switch holds a lease below an epoch committed a deadline ago.
class VirtualCluster : public ::testing::Test {
 protected:
  VirtualCluster() { spdlog::set_level(spdlog::level::err); }

  void StartCluster(size_t relay_count, size_t host_count) {
    configured_relays = MakeRelays(0, relay_count);
    for (const proto::Relay& relay : configured_relays) StartRelay(relay.name());
    StartController();
    Append({PutHosts(host_count)});
    for (size_t number = 1; number <= host_count; ++number) StartSwitch(number);
    ASSERT_TRUE(RunUntil(2s, [&] { return HasConverged() && CanAllAdmit() && AreRelaysRecovered(); }));
    RunFor(lease::kRenewalInterval);
  }

  void StartRelay(const std::string& name) {
    VirtualNetwork::Node& node = network.GetNode(name, "relay");
    relays[name] =
        std::make_unique<Relay>(Relay::Options{"cluster", name, configured_relays, ++seed, log_limits}, node);
    node.SetEndpoint(relays[name].get());
  }

  void StopRelay(const std::string& name) {
    network.GetNode(name).SetEndpoint(nullptr);
    relays.erase(name);
  }

  void StartController() {
    VirtualNetwork::Node& node = network.GetNode("controller", "controller");
    controller = std::make_unique<FakeController>(configured_relays, node);
    node.SetEndpoint(&controller->replicator);
    replicator().Append(now(), etcd_log);
    replicator().SetActive(now(), true);
  }

  void StopController() { network.GetNode("controller").SetEndpoint(nullptr); }

  // With `keeps_cache`, the switch resumes from the policy that its last process held.
  FakeSwitch& StartSwitch(size_t number, bool keeps_cache = false, const std::string& cluster_id = "cluster") {
    VirtualNetwork::Node& node = network.GetNode("switch-" + std::to_string(number), "switch");
    const std::unique_ptr<FakeSwitch> old = std::move(switches[number]);
    replication::Subscriber::Options options{cluster_id, "host-" + std::to_string(number), configured_relays, ++seed};
    if (keeps_cache) {
      options.position = old->position;
      options.scopes = old->store.ListScopes();
      if (const auto& cached = old->store.GetRelaySet()) {
        options.fallback_relays = std::exchange(options.relays, {cached->relays().begin(), cached->relays().end()});
      }
    }
    FakeSwitch& started = *(switches[number] = std::make_unique<FakeSwitch>(options, node));
    if (keeps_cache) {
      started.store = std::move(old->store);
      started.position = old->position;
    }
    node.SetEndpoint(&started.subscriber);
    return started;
  }

  Epoch Append(const std::vector<proto::ScopeDelta>& deltas) {
    proto::LogRecord record;
    record.mutable_deltas()->Assign(deltas.begin(), deltas.end());
    etcd_log.push_back(replication::SealRecord(replicator().head(), std::move(record)));
    replicator().Append(now(), {etcd_log.back()});
    return replicator().head().epoch;
  }

  bool RunUntil(Duration timeout, const std::function<bool()>& is_done) {
    for (const Instant deadline = now() + timeout; !is_done();) {
      if (now() >= deadline) return false;
      network.Step();
      controller->FinishRootWrites(now());
      CheckLeases();
    }
    return true;
  }
  void RunFor(Duration duration) {
    RunUntil(duration, [] { return false; });
  }
  // Returns whether every switch could admit connections throughout.
  bool RunWithoutLapse(Duration duration) {
    return !RunUntil(duration, [&] { return !CanAllAdmit(); });
  }
  bool WaitForCommit(Duration timeout) {
    return RunUntil(timeout, [&] { return replicator().committed_epoch() == replicator().head().epoch; });
  }
  bool WaitForConvergence(Duration timeout) {
    return RunUntil(timeout, [&] { return HasConverged(); });
  }

  bool CanAllAdmit() const {
    return std::ranges::all_of(switches, [&](const auto& entry) { return entry.second->CanAdmit(now()); });
  }
  bool AreRelaysRecovered() const {
    return std::ranges::all_of(relays, [](const auto& entry) { return entry.second->IsRecovered(); });
  }

  // Whether every switch has the head's epoch and exactly its host's scopes, with the controller's contents.
  bool HasConverged() {
    const auto is_at_head = [&](const auto& entry) { return entry.second->position == replicator().head(); };
    return std::ranges::all_of(switches, is_at_head) &&
           std::ranges::all_of(switches, [&](const auto& entry) { return HasExpectedPolicy(entry.first); });
  }

  bool HasExpectedPolicy(size_t number) {
    const policy::Store& expected = replicator().store();
    const policy::Store& held = switches[number]->store;
    std::vector<ScopeId> scopes = expected.ListScopesOfHost(HostNumber{number});
    scopes.insert(scopes.begin(), ScopeId::kCluster);
    return held.ListScopes() == scopes && std::ranges::all_of(scopes, [&](ScopeId scope) {
             return held.ExportScope(scope).SerializeAsString() == expected.ExportScope(scope).SerializeAsString();
           });
  }

  size_t CountSwitchesOn(const std::string& relay_name) const {
    return std::ranges::count_if(
        switches, [&](const auto& entry) { return entry.second->subscriber.GetRelayName() == relay_name; });
  }

  Instant now() const { return network.now(); }
  replication::Replicator& replicator() { return controller->replicator; }

  VirtualNetwork network;
  std::vector<proto::Relay> configured_relays;
  replication::LogLimits log_limits;
  std::vector<replication::SealedRecord> etcd_log;
  std::unique_ptr<FakeController> controller;
  std::map<std::string, std::unique_ptr<Relay>> relays;
  std::map<size_t, std::unique_ptr<FakeSwitch>> switches;
  uint64_t seed = 0;

 private:
  void CheckLeases() {
    commits_.emplace_back(now(), replicator().committed_epoch());
    for (; commits_.front().first + lease::kEnforcementDeadline <= now(); commits_.pop_front()) {
      required_epoch_ = std::max(required_epoch_, commits_.front().second);
    }
    if (HasFailure()) return;
    for (const auto& [number, node] : switches) {
      EXPECT_GE(node->leases.GetFloor(now()).epoch, required_epoch_) << "switch " << number;
    }
  }

  std::deque<std::pair<Instant, Epoch>> commits_;
  Epoch required_epoch_ = 0;
};

}  // namespace epochwall::relay::testing
