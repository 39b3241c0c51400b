#include <gmock/gmock.h>

#include "tests/fixtures/relay/virtual_cluster.h"
#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

using relay::testing::FakeSwitch;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class HistoryLossTest : public testing::VirtualControlPlane {
 protected:
  void SetUp() override {
    switch_reconnect_time = lease::kSwitchReconnectTime;
    StartAll();
    CreateNetwork("first");
    old_store = store;
    CreateNetwork("second");
    RunFor(100ms);
    complete_store = store;
  }

  void RestartControlPlane(const MemoryStore& contents) {
    store = contents;
    for (int index = 0; index < kNodeCount; ++index) StartRelay(index);
    for (int index = 0; index < kNodeCount; ++index) StartController(index);
    RunFor(800ms);
  }

  // It has applied every epoch of `complete_store`.
  void StartSwitch() {
    replication::Subscriber::Options options{"cluster", "host-1", configured_relays};
    options.position = Head::Parse(complete_store.GetHead(), "cluster").GetPosition();
    testing::VirtualNetwork::Node& node = network.GetNode("switch-1", "switch");
    node.SetEndpoint(&fake_switch.emplace(options, node).subscriber);
  }

  void ExpectRefusal(const PendingResponse& pending, const std::string& cause) {
    const HttpResponse response = WaitForResponse(pending);
    EXPECT_EQ(response.status, kUnavailableStatus);
    EXPECT_THAT(response.body, HasSubstr(cause));
  }

  MemoryStore old_store;
  MemoryStore complete_store;
  std::optional<FakeSwitch> fake_switch;
};

TEST_F(HistoryLossTest, EditWaitsForASwitchThatReconnects) {
  RestartControlPlane(old_store);
  const PendingResponse edit = SubmitCreate(GetActiveIndex(), "refused");
  RunFor(100ms);
  StartSwitch();
  ExpectRefusal(edit, "etcd has lost epoch 2, which switch-1 has reported");
  EXPECT_EQ(Head::Parse(store.GetHead(), "cluster").fields.epoch(), 1);
  EXPECT_EQ(fake_switch->subscriber.DescribeProblem(network.now()), "");
}

TEST_F(HistoryLossTest, StopOutlastsTheWitnessAndTheControlPlane) {
  StartSwitch();
  RestartControlPlane(old_store);
  RunFor(1s);
  network.GetNode("switch-1").SetEndpoint(nullptr);
  RestartControlPlane(store);
  ExpectRefusal(SubmitCreate(GetActiveIndex(), "refused"), "etcd has lost epoch 2");
}

TEST_F(HistoryLossTest, SwitchThatReturnsAfterTheForkStopsEdits) {
  RestartControlPlane(old_store);
  CreateNetwork("other");
  CreateNetwork("another");
  StartSwitch();
  RunFor(500ms);
  ExpectRefusal(SubmitCreate(GetActiveIndex(), "refused"), "the history of switch-1 has diverged");
}

TEST_F(HistoryLossTest, EditsResumeWhenARelayReturnsTheHistory) {
  network.Isolate("relay-0");
  store = old_store;
  StartRelay(1);
  StartRelay(2);
  for (int index = 0; index < kNodeCount; ++index) StartController(index);
  StartSwitch();
  RunFor(2s);
  ExpectRefusal(SubmitCreate(GetActiveIndex(), "refused"), "etcd has lost epoch 2");
  network.Heal();
  CreateNetwork("third");
  EXPECT_THAT(ListNetworkNames(), ElementsAre("first", "second", "third"));
}

TEST_F(HistoryLossTest, SwitchThatIsAheadOnlyOfRestartedRelaysStopsNothing) {
  StartSwitch();
  RestartControlPlane(complete_store);
  EXPECT_EQ(WaitForResponse(SubmitCreate(GetActiveIndex(), "third")).status, 201);
}

}  // namespace
}  // namespace epochwall::sequencer
