// Three real sequencers and three real relays in virtual time, around a store in memory.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <random>
#include <set>

#include "relay/relay.h"
#include "relay/testing/edits.h"
#include "relay/testing/virtual_network.h"
#include "sequencer/sequencer.h"
#include "sequencer/testing/memory_store.h"

namespace epochwall::sequencer::testing {

using relay::testing::VirtualNetwork;

// A call takes effect after kDelay and is answered after another.
class VirtualController final : public LogStore, public replication::LinkEndpoint {
 public:
  static constexpr Duration kDelay = 2ms;

  VirtualController(const LogOptions& options, MemoryStore& store, VirtualNetwork& network)
      : node(network.GetNode(options.controller_name, "controller")),
        sequencer(options, *this, node),
        store_(store),
        network_(network) {
    node.SetEndpoint(this);
  }
  ~VirtualController() override { node.SetEndpoint(nullptr); }

  void Write(const StoreWrite& write, WriteCallback callback) override {
    Schedule([=, this](Instant) {
      StoreWriteResult result = is_cut_from_store ? StoreWriteResult{} : store_.ApplyWrite(write);
      if (loses_write_results) result = {};
      Schedule([=](Instant now) { callback(now, result); });
    });
  }
  void Read(const KeyRange& range, ReadCallback callback) override {
    Schedule([=, this](Instant) {
      const StoreReadResult result =
          is_cut_from_store ? StoreReadResult{} : (stale_store ? *stale_store : store_).ReadRange(range);
      Schedule([=](Instant now) { callback(now, result); });
    });
  }

  void HandleMessage(Instant now, replication::LinkId link, std::string_view message) override {
    sequencer.HandleMessage(now, link, message);
  }
  void HandleClose(Instant now, replication::LinkId link) override { sequencer.HandleClose(now, link); }
  Instant Poll(Instant now) override {
    while (!events_.empty() && events_.begin()->first <= now) events_.extract(events_.begin()).mapped()(now);
    return std::min(sequencer.Poll(now), now + VirtualNetwork::kDelay);
  }

  VirtualNetwork::Node& node;
  Sequencer sequencer;
  Duration jitter{};
  bool is_cut_from_store = false;
  bool loses_write_results = false;
  std::optional<MemoryStore> stale_store;

 private:
  void Schedule(std::function<void(Instant)> event) {
    events_.emplace(network_.now() + kDelay + jitter * static_cast<int>(random_() % 100) / 100, std::move(event));
  }

  MemoryStore& store_;
  VirtualNetwork& network_;
  std::multimap<Instant, std::function<void(Instant)>> events_;
  std::mt19937 random_{1};
};

class VirtualControlPlane : public ::testing::Test {
 protected:
  using PendingResponse = std::shared_ptr<std::optional<HttpResponse>>;
  static constexpr int kNodeCount = 3;

  void StartAll() {
    for (int index = 0; index < kNodeCount; ++index) StartRelay(index);
    for (int index = 0; index < kNodeCount; ++index) StartController(index);
    RunFor(1s);
  }

  void StartRelay(int index) {
    VirtualNetwork::Node& node = network.GetNode(configured_relays[index].name(), "relay");
    relays[index] = std::make_unique<relay::Relay>(
        relay::Relay::Options{"cluster", configured_relays[index].name(), configured_relays, ++seed_}, node);
    node.SetEndpoint(relays[index].get());
  }

  void StartController(int index) {
    LogOptions options{"cluster", GetControllerName(index), {"secret", std::to_string(++seed_)}, checkpoint_options};
    options.catalog.initial_relays.mutable_relays()->Assign(configured_relays.begin(), configured_relays.end());
    controllers[index].reset();
    controllers[index] = std::make_unique<VirtualController>(options, store, network);
  }

  static std::string GetControllerName(int index) { return fmt::format("controller-{}", index); }

  // The controller that the store's head names.
  int GetActiveIndex() const { return Head::Parse(store.GetHead(), "cluster").fields.active_controller().back() - '0'; }

  PendingResponse Submit(int index, std::string method, std::string target, std::string body = "") {
    auto response = std::make_shared<std::optional<HttpResponse>>();
    HttpRequest request{std::move(method), std::move(target), {{"x-auth-token", "secret"}}, std::move(body)};
    controllers[index]->sequencer.Submit({network.now(), WallTime(network.now().time_since_epoch())},
                                         std::make_shared<api::ParsedRequest>(std::move(request)),
                                         [response](Instant, HttpResponse value) { *response = std::move(value); });
    return response;
  }
  PendingResponse SubmitCreate(int index, const std::string& name) {
    return Submit(index, "POST", "/v2.0/networks", fmt::format(R"({{"network": {{"name": "{}"}}}})", name));
  }
  HttpResponse WaitForResponse(const PendingResponse& response) {
    EXPECT_TRUE(RunUntil(20s, [&] { return response->has_value(); }));
    return response->value_or(HttpResponse{});
  }

  // Retries at the controller that the head names until the network is created.
  void CreateNetwork(const std::string& name) {
    ASSERT_TRUE(RunUntil(10s, [&] {
      const int index = GetActiveIndex();
      if (!controllers[index] || controllers[index]->node.is_paused) return false;
      return WaitForResponse(SubmitCreate(index, name)).status == 201;
    }));
  }

  std::multiset<std::string> ListNetworkNames() {
    const HttpResponse response = WaitForResponse(Submit(GetActiveIndex(), "GET", "/v2.0/networks"));
    EXPECT_EQ(response.status, 200) << response.body;
    std::multiset<std::string> names;
    const boost::json::value body = boost::json::parse(response.body);
    for (const auto& item : body.at("networks").as_array()) names.emplace(item.at("name").as_string());
    return names;
  }

  std::map<std::string, std::string> CopyRows(int index) {
    std::map<std::string, std::string> rows;
    controllers[index]->sequencer.log().replica().catalog().VisitRowsFrom(
        "", [&](std::string_view key, std::string_view value) { return rows.emplace(key, value).second; });
    return rows;
  }

  bool RunUntil(Duration timeout, const std::function<bool()>& is_done) {
    for (const Instant deadline = network.now() + timeout; !is_done(); network.Step()) {
      if (network.now() >= deadline) return false;
    }
    return true;
  }
  void RunFor(Duration duration) {
    RunUntil(duration, [] { return false; });
  }

  VirtualNetwork network;
  MemoryStore store;
  CheckpointOptions checkpoint_options;
  std::vector<proto::Relay> configured_relays = relay::testing::MakeRelays(0, kNodeCount);
  std::unique_ptr<relay::Relay> relays[kNodeCount];
  std::unique_ptr<VirtualController> controllers[kNodeCount];

 private:
  uint64_t seed_ = 0;
};

}  // namespace epochwall::sequencer::testing
