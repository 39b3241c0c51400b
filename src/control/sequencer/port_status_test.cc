#include <gmock/gmock.h>

#include "switch/core/port_monitor.h"
#include "tests/fixtures/api/catalog_client.h"
#include "tests/fixtures/relay/virtual_cluster.h"
#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

// A switch's subscription and PortMonitor, without a datapath.
struct MonitoredSwitch final : replication::Subscriber::Owner {
  MonitoredSwitch(const replication::Subscriber::Options& options, testing::VirtualNetwork& virtual_network)
      : network(virtual_network),
        node(network.GetNode(options.host_id, "switch")),
        monitor(options.host_id, store, [this](const policy::Port& port) { return devices.contains(port.id); }),
        subscriber(options, node, *this) {
    node.SetEndpoint(&subscriber);
  }
  ~MonitoredSwitch() override { node.SetEndpoint(nullptr); }

  void ApplyUpdate(Instant now, replication::QueuedUpdate queued) override {
    if (is_stalled) return;
    monitor.HandlePolicyChange(store.Apply(queued.update.position().epoch(), queued.update.deltas()));
    subscriber.FinishUpdate(now);
  }
  void AddPortReport(proto::SwitchReport& report) override {
    monitor.SetTime(network.now());
    if (reports_ports) *report.mutable_ports() = monitor.UpdateReport();
  }
  void RunPreloadWork(Instant, std::function<void()>, std::function<void(Instant)>) override {}
  void AddLease(Instant, lease::Lease) override {}
  void HandleQuery(Instant, uint64_t, std::string_view) override {}
  uint64_t GetConnectionCount() override { return 0; }

  testing::VirtualNetwork& network;
  testing::VirtualNetwork::Node& node;
  policy::Store store;
  vswitch::PortMonitor monitor;
  replication::Subscriber subscriber;
  std::set<PortId> devices;
  bool reports_ports = true;
  bool is_stalled = false;
};

// Ports 1 and 2 are on compute-0, and port 3 is on compute-1.
class PortStatusTest : public testing::VirtualControlPlane {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    uses_keystone = true;
    StartAll();
    for (const auto& controller : controllers) {
      controller->sequencer.port_notifier().SetSender(
          [this, executor = controller.get()](const std::vector<PortEvent>& events, const auto& finish) {
            max_request_size_ = std::max(max_request_size_, events.size());
            for (const PortEvent& event : events) {
              if (is_nova_up_) events_.push_back(fmt::format("{} {}", event.name.substr(12), event.port_id.back()));
            }
            executor->Run([] {},
                          [finish, is_delivered = is_nova_up_](Instant now, Duration) { finish(now, is_delivered); });
          });
    }
    for (int index = 0; index < 2; ++index) {
      Call("POST", "/v1/hosts",
           fmt::format(R"({{"host": {{"host_id": "compute-{0}", "tunnel_address": "127.0.0.1:700{0}"}}}})", index));
      StartSwitch(index);
    }
    Call("POST", "/v2.0/networks", R"({"network": {"id": "$9"}})");
    for (int port = 1; port <= 3; ++port) CreatePort(port, port / 3);
    RunFor(4s);
    events_.clear();
  }

  void StartSwitch(int index, size_t min_preload_item_count = 0) {
    switches_[index].emplace(replication::Subscriber::Options{.cluster_id = "cluster",
                                                              .host_id = fmt::format("compute-{}", index),
                                                              .relays = configured_relays,
                                                              .seed = ++switch_seed_,
                                                              .min_preload_item_count = min_preload_item_count},
                             network);
  }
  boost::json::value Call(const std::string& method, const std::string& target, const std::string& body = "") {
    HttpResponse response;
    RunUntil(5s, [&] {
      response = WaitForResponse(Submit(GetActiveIndex(), method, api::ExpandIds(target), api::ExpandIds(body)));
      return response.status != kNotActiveStatus;
    });
    EXPECT_LT(response.status, 300) << response.body;
    return response.body.empty() ? boost::json::value() : boost::json::parse(response.body);
  }
  void CreatePort(int port, int host) {
    const auto created = Call("POST", "/v2.0/ports",
                              fmt::format(R"({{"port": {{"id": "${0}", "network_id": "$9", "device_id": "$1{0}",
                                  "device_owner": "compute:nova", "binding:host_id": "compute-{1}"}}}})",
                                          port, host));
    numbers_[port] = PortId{created.at("port").at("binding:vif_details").at("port_number").to_number<uint64_t>()};
  }
  void SetDevice(int port, bool is_present) {
    std::set<PortId>& devices = switches_[port / 3]->devices;
    devices.erase(numbers_[port]);
    if (is_present) devices.insert(numbers_[port]);
    RunFor(1s);
  }
  void PlugAll() {
    for (int port = 1; port <= 3; ++port) SetDevice(port, true);
    RunFor(31s);  // Records the deliveries.
    ASSERT_THAT(TakeEvents(), ElementsAre("plugged 1", "plugged 2", "plugged 3"));
  }
  std::vector<std::string> ListStatuses(const std::string& query = "") {
    std::vector<std::string> statuses;
    const auto body = Call("GET", "/v2.0/ports" + query);
    for (const auto& port : body.at("ports").as_array()) statuses.emplace_back(port.at("status").as_string());
    return statuses;
  }
  void KillActiveController() {
    const int index = GetActiveIndex();
    controllers[index].reset();
    ASSERT_TRUE(RunUntil(5s, [&] { return GetActiveIndex() != index; }));
  }
  std::vector<std::string> TakeEvents() { return std::exchange(events_, {}); }
  Epoch GetStoredEpoch() const { return Head::Parse(store.GetHead(), "cluster").fields.epoch(); }

  std::optional<MonitoredSwitch> switches_[2];
  std::map<int, PortId> numbers_;
  std::vector<std::string> events_;
  size_t max_request_size_ = 0;
  bool is_nova_up_ = true;
  uint64_t switch_seed_ = 0;
};

TEST_F(PortStatusTest, StatusFollowsTheDeviceWithoutAnEpoch) {
  const Epoch epoch = GetStoredEpoch();
  EXPECT_THAT(ListStatuses(), ElementsAre("DOWN", "DOWN", "DOWN"));
  SetDevice(2, true);
  EXPECT_THAT(ListStatuses(), ElementsAre("DOWN", "ACTIVE", "DOWN"));
  EXPECT_THAT(ListStatuses("?status=ACTIVE"), ElementsAre("ACTIVE"));
  EXPECT_THAT(ListStatuses("?sort_key=status&sort_dir=asc"), ElementsAre("ACTIVE", "DOWN", "DOWN"));
  SetDevice(2, false);
  EXPECT_THAT(ListStatuses(), ElementsAre("DOWN", "DOWN", "DOWN"));
  EXPECT_THAT(TakeEvents(), ElementsAre("plugged 2", "unplugged 2"));
  EXPECT_EQ(GetStoredEpoch(), epoch);
}

TEST_F(PortStatusTest, PortsOfADeadHostGoDown) {
  PlugAll();
  switches_[0].reset();
  RunFor(4s);
  EXPECT_THAT(ListStatuses(), ElementsAre("DOWN", "DOWN", "ACTIVE"));
  EXPECT_THAT(TakeEvents(), ElementsAre("unplugged 1", "unplugged 2"));
}

TEST_F(PortStatusTest, PortIsDownUntilItsNewHostHasAppliedTheBinding) {
  PlugAll();
  switches_[1]->is_stalled = true;
  Call("PUT", "/v2.0/ports/$1", R"({"port": {"binding:host_id": "compute-1"}})");
  RunFor(1s);
  EXPECT_THAT(ListStatuses(), ElementsAre("DOWN", "ACTIVE", "ACTIVE"));
  EXPECT_THAT(TakeEvents(), ElementsAre("unplugged 1"));
}

TEST_F(PortStatusTest, PortIsDownWhileItsTenantIsPreloaded) {
  PlugAll();
  StartSwitch(1, /*min_preload_item_count=*/3);
  const std::string project(
      Call("POST", "/v1/projects", R"({"project": {"name": "large"}})").at("project").at("id").as_string());
  Call("POST", "/v2.0/networks", fmt::format(R"({{"network": {{"id": "$8", "project_id": "{}"}}}})", project));
  Call("POST", "/v2.0/ports", R"({"port": {"network_id": "$8", "binding:host_id": "compute-1"}})");
  CreatePort(4, 1);  // A newer binding, of the tenant that the switch holds.
  SetDevice(4, true);
  ASSERT_EQ(switches_[1]->store.GetPortCount(), 4);
  EXPECT_THAT(ListStatuses(), ElementsAre("ACTIVE", "ACTIVE", "DOWN", "ACTIVE", "DOWN"));
}

TEST_F(PortStatusTest, SwitchOfThePreviousReleaseHasActivePortsWhileItIsAlive) {
  StartSwitch(0);
  switches_[0]->reports_ports = false;
  RunFor(1s);
  EXPECT_THAT(ListStatuses(), ElementsAre("ACTIVE", "ACTIVE", "DOWN"));
  switches_[0].reset();
  RunFor(4s);
  EXPECT_THAT(ListStatuses(), ElementsAre("DOWN", "DOWN", "DOWN"));
}

TEST_F(PortStatusTest, FailoversChangeNoStatusAndRepeatNoRecordedEvent) {
  PlugAll();
  KillActiveController();
  for (int index = 0; index < kNodeCount; ++index) {
    EXPECT_FALSE(RunUntil(3s, [&] { return ListStatuses("?status=ACTIVE").size() != 3; }));
    network.GetNode(configured_relays[index].name()).is_paused = true;
    EXPECT_FALSE(RunUntil(4s, [&] { return ListStatuses("?status=ACTIVE").size() != 3; }));
    network.GetNode(configured_relays[index].name()).is_paused = false;
  }
  EXPECT_THAT(TakeEvents(), IsEmpty());
}

TEST_F(PortStatusTest, OutageOfAllRelaysUnplugsNothing) {
  PlugAll();
  for (const bool is_paused : {true, false}) {
    for (const proto::Relay& relay : configured_relays) network.GetNode(relay.name()).is_paused = is_paused;
    RunFor(10s);
  }
  EXPECT_THAT(TakeEvents(), IsEmpty());
}

TEST_F(PortStatusTest, HostThatDiesWithTheControllerIsUnknownAndThenDown) {
  PlugAll();
  switches_[1].reset();
  RunFor(500ms);
  KillActiveController();
  EXPECT_THAT(ListStatuses(), ElementsAre("ACTIVE", "ACTIVE", "BUILD"));
  RunFor(3s);
  EXPECT_THAT(ListStatuses(), ElementsAre("ACTIVE", "ACTIVE", "DOWN"));
  EXPECT_THAT(TakeEvents(), ElementsAre("unplugged 3"));
}

TEST_F(PortStatusTest, SuccessorSendsTheEventsThatNovaHasMissed) {
  PlugAll();
  is_nova_up_ = false;
  SetDevice(3, false);
  SetDevice(3, true);
  SetDevice(2, false);
  Call("DELETE", "/v2.0/ports/$1");
  KillActiveController();
  is_nova_up_ = true;
  RunFor(5s);
  EXPECT_THAT(TakeEvents(), UnorderedElementsAre("deleted 1", "unplugged 2", "plugged 3"));
  RunFor(31s);
  EXPECT_FALSE(
      CopyRows(GetActiveIndex()).contains(api::MakeKey(api::RowType::kDeletedInstancePort, ToNumber(numbers_[1]))));
  EXPECT_THAT(TakeEvents(), IsEmpty());
}

TEST_F(PortStatusTest, ReplugThatNoControllerHasSeenIsAnnounced) {
  PlugAll();
  for (const auto& controller : controllers) controller->is_cut_from_store = true;
  SetDevice(1, false);  // Its batch waits for a commit, and the other host's behind it.
  SetDevice(3, false);
  SetDevice(3, true);
  for (const auto& controller : controllers) controller->is_cut_from_store = false;
  RunFor(5s);
  EXPECT_THAT(TakeEvents(), Contains("plugged 3"));
}

TEST_F(PortStatusTest, HostThatReturnsAfterAFailoverIsPluggedAgain) {
  PlugAll();
  switches_[1]->node.is_paused = true;
  RunFor(4s);
  EXPECT_THAT(TakeEvents(), ElementsAre("unplugged 3"));
  KillActiveController();
  switches_[1]->node.is_paused = false;
  RunFor(4s);
  EXPECT_THAT(TakeEvents(), ElementsAre("plugged 3"));
}

TEST_F(PortStatusTest, DeletionThatDoesNotCommitHasNoEvent) {
  PlugAll();
  controllers[GetActiveIndex()]->is_cut_from_store = true;
  EXPECT_GE(WaitForResponse(Submit(GetActiveIndex(), "DELETE", api::ExpandIds("/v2.0/ports/$1"))).status, 400);
  RunFor(5s);
  EXPECT_THAT(TakeEvents(), IsEmpty());
}

TEST_F(PortStatusTest, RetryShowsTheFirstStatus) {
  const HttpRequest request{"PUT",
                            api::ExpandIds("/v2.0/ports/$1"),
                            {{"x-auth-token", "secret"}, {"idempotency-key", "key"}},
                            R"({"port": {"name": "web"}})"};
  const std::string first_body = WaitForResponse(Submit(GetActiveIndex(), request)).body;
  SetDevice(1, true);
  EXPECT_EQ(WaitForResponse(Submit(GetActiveIndex(), request)).body, first_body);
}

TEST_F(PortStatusTest, SuccessorReportsAnUnbindingThatNovaHasMissed) {
  PlugAll();
  Call("PUT", "/v2.0/ports/$2", R"({"port": {"binding:host_id": ""}})");
  RunFor(31s);
  EXPECT_THAT(TakeEvents(), ElementsAre("unplugged 2"));
  is_nova_up_ = false;
  Call("PUT", "/v2.0/ports/$1", R"({"port": {"binding:host_id": ""}})");
  Call("DELETE", "/v2.0/ports/$3/bindings/compute-1");
  KillActiveController();
  is_nova_up_ = true;
  RunFor(5s);
  EXPECT_THAT(TakeEvents(), UnorderedElementsAre("unplugged 1", "unplugged 3"));
}

TEST_F(PortStatusTest, EventsOfADenseHostFitNovasRequestSize) {
  constexpr size_t kPortCount = 800;
  Call("PUT", "/v2.0/quotas/operator", R"({"quota": {"port": -1}})");
  const boost::json::value port = boost::json::parse(
      R"({"network_id": "$9", "device_id": "$11", "device_owner": "compute:nova", "binding:host_id": "compute-1"})");
  Call("POST", "/v2.0/ports?fields=id",
       boost::json::serialize(boost::json::object{{"ports", boost::json::array(kPortCount, port)}}));
  RunFor(2s);
  TakeEvents();
  StartSwitch(1);
  switches_[1]->reports_ports = false;  // All of its ports become active at once.
  RunFor(5s);
  EXPECT_EQ(TakeEvents().size(), kPortCount + 1);
  EXPECT_LT(max_request_size_, 700);
}

}  // namespace
}  // namespace epochwall::sequencer
