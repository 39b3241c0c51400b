#include <gmock/gmock.h>

#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class SequencerTest : public testing::VirtualControlPlane {
 protected:
  void SetUp() override {
    StartAll();
    CreateNetwork("first");
    active = GetActiveIndex();
    standby = (active + 1) % kNodeCount;
  }

  Duration MeasureCreate(const std::string& name) {
    const Instant start = network.now();
    CreateNetwork(name);
    return network.now() - start;
  }
  PendingResponse SubmitLargeCreate(size_t network_count = 900) {
    const boost::json::array networks(network_count, boost::json::object{{"name", std::string(200, 'n')}});
    return Submit(active, "POST", "/v2.0/networks", serialize(boost::json::object{{"networks", networks}}));
  }
  void ReportExit(int index) {
    for (const auto& controller : controllers) {
      if (controller) controller->sequencer.log().NoteControllerExit(network.now(), GetControllerName(index));
    }
  }
  uint64_t GetEntryCount() const { return Head::Parse(store.GetHead(), "cluster").fields.end_entry_index(); }

  int active = 0;
  int standby = 0;
};

TEST_F(SequencerTest, StandbysFollowAndRedirect) {
  RunFor(3s);
  EXPECT_EQ(GetActiveIndex(), active);
  EXPECT_EQ(CopyRows(standby), CopyRows(active));
  EXPECT_EQ(WaitForResponse(SubmitCreate(standby, "second")).status, kNotActiveStatus);
}

TEST_F(SequencerTest, ConcurrentEditsShareWritesAndGetConsecutiveEpochs) {
  const uint64_t entry_count = GetEntryCount();
  std::vector<PendingResponse> responses(60);
  for (PendingResponse& response : responses) response = SubmitCreate(active, "burst");
  Epoch expected_epoch = 2;
  for (const PendingResponse& response : responses) {
    EXPECT_EQ(WaitForResponse(response).headers["X-Epochwall-Epoch"], std::to_string(expected_epoch++));
  }
  EXPECT_LE(GetEntryCount() - entry_count, 3);
}

TEST_F(SequencerTest, EditDoesNotWaitForThePreviousWrite) {
  const Duration idle_latency = MeasureCreate("alone");
  SubmitCreate(active, "earlier");
  RunFor(3ms);
  EXPECT_EQ(MeasureCreate("later"), idle_latency);
}

TEST_F(SequencerTest, ReorderedWritesAndResultsLoseNothingAndDemoteNobody) {
  controllers[active]->jitter = 12ms;
  std::vector<PendingResponse> responses(500);
  for (PendingResponse& response : responses) {
    response = SubmitCreate(active, "reordered");
    RunFor(1ms);
  }
  for (const PendingResponse& response : responses) EXPECT_EQ(WaitForResponse(response).status, 201);
  EXPECT_EQ(controllers[active]->sequencer.log().undo_count(), 0);
  RunFor(1s);
  EXPECT_EQ(CopyRows(standby), CopyRows(active));
}

TEST_F(SequencerTest, NothingIsAnsweredBeforeARelayMajorityHasTheEpoch) {
  network.GetNode("relay-0").is_paused = network.GetNode("relay-1").is_paused = true;
  const PendingResponse write = SubmitCreate(active, "second");
  const PendingResponse read = Submit(active, "GET", "/v2.0/networks");
  const PendingResponse not_found = Submit(active, "GET", "/v2.0/ports/missing");
  RunFor(200ms);
  EXPECT_FALSE(*write || *read || *not_found);
  network.GetNode("relay-0").is_paused = false;
  EXPECT_EQ(WaitForResponse(write).status, 201);
  EXPECT_THAT(WaitForResponse(read).body, HasSubstr("second"));
  EXPECT_EQ(WaitForResponse(not_found).status, 404);
}

TEST_F(SequencerTest, KilledControllerIsReplacedInTime) {
  controllers[active].reset();
  EXPECT_LT(MeasureCreate("second"), 600ms);
  EXPECT_THAT(ListNetworkNames(), ElementsAre("first", "second"));
}

TEST_F(SequencerTest, AReportedExitNeedsNoTimeout) {
  controllers[active].reset();
  ReportExit(active);
  EXPECT_LT(MeasureCreate("second"), 50ms);
  EXPECT_THAT(ListNetworkNames(), ElementsAre("first", "second"));
}

TEST_F(SequencerTest, ASuccessorPassesOnAnUnsentRecordAtOnce) {
  for (Duration phase = 0ms; phase < kHeartbeatInterval; phase += 20ms) {
    RunFor(1s + phase);
    const uint64_t entry_count = GetEntryCount();
    SubmitCreate(active, "unsent");
    ASSERT_TRUE(RunUntil(1s, [&] { return GetEntryCount() > entry_count; }));
    controllers[active].reset();
    ReportExit(active);
    EXPECT_LT(MeasureCreate("next"), 60ms);
    StartController(std::exchange(active, GetActiveIndex()));
  }
}

TEST_F(SequencerTest, TheExitOfAStandbyDemotesNobody) {
  controllers[standby].reset();
  ReportExit(standby);
  RunFor(1s);
  EXPECT_EQ(controllers[active]->sequencer.log().undo_count(), 0);
}

TEST_F(SequencerTest, AResigningControllerLeavesNoOutcomeUnknown) {
  const PendingResponse executed = SubmitCreate(active, "executed");
  RunFor(1ms);
  ReplicatedLog& log = controllers[active]->sequencer.log();
  log.Resign();
  const PendingResponse queued = SubmitCreate(active, "queued");
  EXPECT_EQ(WaitForResponse(executed).status, 201);
  EXPECT_EQ(WaitForResponse(queued).status, kNotActiveStatus);
  RunFor(100ms);
  EXPECT_TRUE(log.HasResigned());
  ReportExit(active);
  EXPECT_TRUE(RunUntil(50ms, [&] { return log.GetActiveController() != GetControllerName(active); }));
  RunFor(100ms);
  EXPECT_THAT(ListNetworkNames(), ElementsAre("executed", "first"));
}

TEST_F(SequencerTest, AResignationCancelsALargeWrite) {
  controllers[active]->task_time = 200ms;
  const PendingResponse write = SubmitLargeCreate();
  RunFor(50ms);
  controllers[active]->sequencer.log().Resign();
  EXPECT_EQ(WaitForResponse(write).status, kNotActiveStatus);
  RunFor(1s);
  EXPECT_THAT(ListNetworkNames(), ElementsAre("first"));
  EXPECT_EQ(CopyRows(active), CopyRows(GetActiveIndex()));
}

TEST_F(SequencerTest, DemotedControllerServesNoStaleReadAndUndoesItsEdits) {
  controllers[active]->node.is_paused = true;
  EXPECT_LT(MeasureCreate("second"), 600ms);
  const PendingResponse read = Submit(active, "GET", "/v2.0/networks");
  const PendingResponse write = SubmitCreate(active, "lost");
  controllers[active]->node.is_paused = false;
  EXPECT_EQ(WaitForResponse(read).status, kNotActiveStatus);
  EXPECT_THAT(WaitForResponse(write).status, ::testing::AnyOf(kNotActiveStatus, kUnavailableStatus));
  RunFor(1s);
  EXPECT_THAT(ListNetworkNames(), ElementsAre("first", "second"));
  EXPECT_EQ(CopyRows(active), CopyRows(GetActiveIndex()));
}

TEST_F(SequencerTest, ALongRequestDelaysNoEditAndCausesNoTakeover) {
  const Duration idle_latency = MeasureCreate("alone");
  controllers[active]->task_time = 3s;
  const PendingResponse write = SubmitLargeCreate();
  RunFor(1s);
  const Instant start = network.now();
  EXPECT_EQ(WaitForResponse(Submit(active, "POST", "/v1/projects", R"({"project": {"name": "other"}})")).status, 201);
  EXPECT_LE(network.now() - start, 2 * idle_latency);
  EXPECT_THAT(ListNetworkNames(), ElementsAre("alone", "first"));
  const PendingResponse same_project_write = SubmitCreate(active, "later");
  EXPECT_EQ(WaitForResponse(write).headers["X-Epochwall-Epoch"], "4");
  EXPECT_EQ(WaitForResponse(same_project_write).headers["X-Epochwall-Epoch"], "5");
  EXPECT_EQ(controllers[active]->sequencer.log().undo_count(), 0);
  RunFor(1s);
  EXPECT_EQ(CopyRows(standby), CopyRows(active));
}

TEST_F(SequencerTest, AControllerThatStopsDuringALongRequestIsReplacedAndUndoesIt) {
  controllers[active]->task_time = 3s;
  const PendingResponse write = SubmitLargeCreate();
  RunFor(100ms);
  controllers[active]->node.is_paused = true;
  EXPECT_LT(MeasureCreate("second"), 600ms);
  controllers[active]->node.is_paused = false;
  EXPECT_EQ(WaitForResponse(write).status, kNotActiveStatus);
  EXPECT_THAT(ListNetworkNames(), ElementsAre("first", "second"));
  EXPECT_EQ(CopyRows(active), CopyRows(GetActiveIndex()));
}

TEST_F(SequencerTest, ALongRequestTimesOutDuringAStoreOutage) {
  controllers[active]->task_time = 1s;
  const PendingResponse write = SubmitLargeCreate();
  RunFor(100ms);
  for (const auto& controller : controllers) controller->is_cut_from_store = true;
  EXPECT_EQ(WaitForResponse(write).status, kNotActiveStatus);
  for (const auto& controller : controllers) controller->is_cut_from_store = false;
  CreateNetwork("second");
  EXPECT_THAT(ListNetworkNames(), ElementsAre("first", "second"));
}

TEST_F(SequencerTest, ControllerCutOffFromTheRelaysHandsOver) {
  network.Isolate(GetControllerName(active));
  EXPECT_TRUE(RunUntil(900ms, [&] { return GetActiveIndex() != active; }));
  EXPECT_LT(MeasureCreate("second"), 100ms);
}

TEST_F(SequencerTest, WriteWithALostResultTakesEffectOnce) {
  controllers[active]->loses_write_results = true;
  const PendingResponse write = SubmitCreate(active, "second");
  RunFor(90ms);
  EXPECT_FALSE(*write);
  controllers[active]->loses_write_results = false;
  EXPECT_EQ(WaitForResponse(write).status, 201);
  EXPECT_THAT(ListNetworkNames(), ElementsAre("first", "second"));
}

TEST_F(SequencerTest, StoreOutageTimesRequestsOutAndCausesNoTakeover) {
  for (const auto& controller : controllers) controller->is_cut_from_store = true;
  RunFor(300ms);
  const HttpResponse response = WaitForResponse(SubmitCreate(active, "second"));
  EXPECT_EQ(response.status, kUnavailableStatus);
  EXPECT_THAT(response.body, HasSubstr("was not executed: etcd does not answer"));
  for (const auto& controller : controllers) controller->is_cut_from_store = false;
  RunFor(2s);
  EXPECT_EQ(GetActiveIndex(), active);
  EXPECT_THAT(ListNetworkNames(), ElementsAre("first"));
}

TEST_F(SequencerTest, StaleReadsCauseNoTakeover) {
  controllers[standby]->stale_store = store;
  CreateNetwork("second");
  EXPECT_FALSE(RunUntil(3s, [&] { return GetActiveIndex() != active; }));
}

TEST_F(SequencerTest, FullStoreRefusesEditsServesReadsAndRecovers) {
  store.is_full = true;
  EXPECT_EQ(WaitForResponse(SubmitCreate(active, "refused")).status, 507);
  EXPECT_EQ(WaitForResponse(SubmitCreate(active, "refused")).status, 507);
  StartRelay(0);
  StartController(active);
  RunFor(1s);
  EXPECT_THAT(ListNetworkNames(), ElementsAre("first"));
  EXPECT_TRUE(relays[0]->IsRecovered());
  store.is_full = false;
  CreateNetwork("second");
  EXPECT_THAT(ListNetworkNames(), ElementsAre("first", "second"));
}

TEST_F(SequencerTest, FullStoreDoesNotSlowALaterFailover) {
  for (int count = 0; count < 4; ++count) {
    for (const bool is_full : {true, false}) {
      store.is_full = is_full;
      RunFor(1500ms);
    }
  }
  controllers[GetActiveIndex()].reset();
  EXPECT_LT(MeasureCreate("second"), 600ms);
}

TEST_F(SequencerTest, StoreThatLostRecordsIsRepairedFromTheRelays) {
  const MemoryStore old_store = store;
  CreateNetwork("second");
  CreateNetwork("third");
  RunFor(100ms);
  store = old_store;
  CreateNetwork("fourth");
  EXPECT_THAT(ListNetworkNames(), ElementsAre("first", "fourth", "second", "third"));
  RunFor(2s);
  for (int index = 0; index < kNodeCount; ++index) EXPECT_EQ(CopyRows(index), CopyRows(GetActiveIndex()));
}

TEST_F(SequencerTest, DivergedRelayStopsWrites) {
  const MemoryStore old_store = store;
  CreateNetwork("second");
  RunFor(100ms);
  network.Isolate("relay-0");  // The only one that will remember epoch 2.
  store = old_store;
  for (int index = 0; index < kNodeCount; ++index) StartController(index);
  StartRelay(1);
  StartRelay(2);
  CreateNetwork("other");
  network.Heal();
  RunFor(2s);
  const HttpResponse response = WaitForResponse(SubmitCreate(GetActiveIndex(), "refused"));
  EXPECT_EQ(response.status, kUnavailableStatus);
  EXPECT_THAT(response.body, HasSubstr("diverged"));
}

TEST_F(SequencerTest, StoreOfAnotherClusterIsLeftAlone) {
  proto::StoreHead head;
  head.set_cluster_id("other");
  const std::string foreign_head = store.values[kHeadKey] = Head::Serialize(head).bytes;
  RunFor(3s);
  EXPECT_EQ(store.GetHead(), foreign_head);
  for (const auto& controller : controllers) {
    EXPECT_THAT(controller->sequencer.log().DescribeProblem(network.now()), HasSubstr("cluster_id 'other'"));
  }
}

}  // namespace
}  // namespace epochwall::sequencer
