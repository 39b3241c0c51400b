#include <gmock/gmock.h>

#include <random>

#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

class CheckpointTest : public testing::VirtualControlPlane {
 protected:
  void SetUp() override {
    checkpoint_options = {.min_log_bytes = 4096, .min_chunk_bytes = 256, .trim_delay = 100ms};
    StartAll();
  }

  // Keeps up to 40 networks, replacing a random one at each step.
  void ReplaceNetworks(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      std::string& id = network_ids_[random_() % network_ids_.size()];
      if (!id.empty()) Submit(GetActiveIndex(), "DELETE", "/v2.0/networks/" + id);
      const HttpResponse response = WaitForResponse(SubmitCreate(GetActiveIndex(), "network"));
      ASSERT_EQ(response.status, 201) << response.body;
      id = boost::json::parse(response.body).at("network").at("id").as_string();
    }
  }

  proto::StoreHead GetHead() const { return Head::Parse(store.GetHead(), "cluster").fields; }
  ReplicatedLog& GetActiveLog() { return controllers[GetActiveIndex()]->sequencer.log(); }
  bool IsHistoryLoaded() { return GetActiveLog().replica().catalog().IsHistoryLoaded(); }

  // Until ResumeHistory(), no controller can read the full checkpoint.
  void RestartWithoutHistory(const std::vector<int>& indexes = {0, 1, 2}) {
    for (const int index : indexes) {
      StartController(index);
      controllers[index]->unreadable_prefix = kCheckpointChunks.prefix;
    }
    RunFor(1s);
    for (const int index : indexes)
      ASSERT_FALSE(controllers[index]->sequencer.log().replica().catalog().IsHistoryLoaded());
  }
  void ResumeHistory() {
    for (const auto& controller : controllers) controller->unreadable_prefix.reset();
  }

  PendingResponse SubmitKeyedCreate(const std::string& key) {
    return Submit(GetActiveIndex(), {"POST",
                                     "/v2.0/networks",
                                     {{"x-auth-token", "secret"}, {"idempotency-key", key}},
                                     R"({"network": {"name": "keyed"}})"});
  }

 private:
  std::array<std::string, 40> network_ids_;
  std::mt19937 random_{1};
};

TEST_F(CheckpointTest, RelaysThatAreLoadingASnapshotCauseNoTakeover) {
  for (int group = 0; group < 3; ++group) {
    boost::json::array addresses;
    for (int index = 0; index < 50'000; ++index) addresses.emplace_back(fmt::format("fd00::{:x}:1", index));
    const boost::json::object body{{"address_group", boost::json::object{{"addresses", addresses}}}};
    const PendingResponse response =
        Submit(GetActiveIndex(), "POST", "/v2.0/address-groups?fields=id", serialize(body));
    ASSERT_EQ(WaitForResponse(response).status, 201);
  }
  ASSERT_TRUE(RunUntil(1min, [&] { return GetHead().checkpoint().epoch() > 0; }));
  for (int index = 0; index < kNodeCount; ++index) {
    StartRelay(index);
    StartController(index);
  }
  ASSERT_TRUE(RunUntil(5s, [&] { return relays[0]->head().epoch > 0; }));
  const int active = GetActiveIndex();
  for (const proto::Relay& relay : configured_relays) network.GetNode(relay.name()).is_paused = true;
  EXPECT_FALSE(RunUntil(700ms, [&] { return GetActiveIndex() != active; }));
  EXPECT_TRUE(RunUntil(1s, [&] { return GetActiveIndex() != active; }));
}

TEST_F(CheckpointTest, RestartAtAnyPointOfACheckpointLoadsTheSameRows) {
  std::set<uint64_t> checkpoint_epochs;
  int unfinished_count = 0;
  for (int round = 0; round < 60; ++round) {
    ReplaceNetworks(5);
    checkpoint_epochs.insert(GetHead().checkpoint().epoch());
    unfinished_count += GetHead().has_unfinished_checkpoint();
    const int active = GetActiveIndex();
    const auto expected_rows = CopyRows(active);
    StartController(active);
    ASSERT_TRUE(RunUntil(5s, [&] { return GetActiveLog().CanExecute(network.now()) && IsHistoryLoaded(); }));
    ASSERT_EQ(CopyRows(GetActiveIndex()), expected_rows) << "round " << round;
  }
  EXPECT_GE(checkpoint_epochs.size(), 4);
  EXPECT_GE(unfinished_count, 4);
}

TEST_F(CheckpointTest, ObsoleteKeysAreDeleted) {
  ReplaceNetworks(300);
  RunFor(20s);
  const proto::StoreHead head = GetHead();
  const proto::Checkpoint& policy = head.policy().checkpoint();
  EXPECT_GT(policy.first_chunk_index(), 0);
  EXPECT_GT(head.first_entry_index(), 100);
  EXPECT_EQ(head.first_entry_index(), std::min(head.checkpoint().first_entry_index(), policy.first_entry_index()));
  EXPECT_EQ(store.values.size(), 1 + head.end_entry_index() - head.first_entry_index() +
                                     head.checkpoint().end_chunk_index() - head.checkpoint().first_chunk_index() +
                                     policy.end_chunk_index() - policy.first_chunk_index());
}

TEST_F(CheckpointTest, StandbyBehindTheTrimmedLogReloads) {
  const int standby = (GetActiveIndex() + 1) % kNodeCount;
  controllers[standby]->node.is_paused = true;
  ReplaceNetworks(100);
  ASSERT_GT(GetHead().first_entry_index(), 0);
  controllers[standby]->node.is_paused = false;
  RunFor(2s);
  EXPECT_EQ(CopyRows(standby), CopyRows(GetActiveIndex()));
}

TEST_F(CheckpointTest, DamagedChunkIsReportedAndNeverServed) {
  ReplaceNetworks(30);
  RunFor(20s);
  store.values.at(kCheckpointChunks.GetKey(GetHead().checkpoint().first_chunk_index())).back() ^= 1;
  for (int index = 0; index < kNodeCount; ++index) StartController(index);
  EXPECT_FALSE(RunUntil(3s, [&] { return controllers[0]->sequencer.log().replica().IsLoaded(); }));
  EXPECT_THAT(controllers[0]->sequencer.log().DescribeProblem(network.now()), ::testing::HasSubstr("checksum"));
}

TEST_F(CheckpointTest, DamagedHistoryIsReportedAndNeverServed) {
  ReplaceNetworks(100);
  RunFor(20s);
  store.values.at(kCheckpointChunks.GetKey(GetHead().checkpoint().first_chunk_index())).back() ^= 1;
  StartAll();
  const HttpResponse response = WaitForResponse(Submit(GetActiveIndex(), "GET", "/v1/diff?from=0"));
  EXPECT_EQ(response.status, 503);
  EXPECT_THAT(response.body, ::testing::HasSubstr("checksum"));
}

TEST_F(CheckpointTest, ReplacedChunkFailsTheCheckpointsChecksum) {
  ReplaceNetworks(100);
  RunFor(20s);
  const uint64_t index = GetHead().policy().checkpoint().first_chunk_index();
  store.values.at(kPolicyChunks.GetKey(index + 1)) = store.values.at(kPolicyChunks.GetKey(index));
  StartController(0);
  EXPECT_TRUE(RunUntil(3s, [&] {
    return controllers[0]->sequencer.log().replica().problem().ends_with("does not match its checksum");
  }));
}

TEST_F(CheckpointTest, EditsPrecedeTheHistoryAndOnlyRetriesWaitForIt) {
  constexpr int kKeyCount = 600;  // Their tags fill several rows.
  std::vector<std::string> bodies;
  for (int index = 0; index < kKeyCount; ++index) {
    bodies.push_back(WaitForResponse(SubmitKeyedCreate(std::to_string(index))).body);
    const std::string id(boost::json::parse(bodies.back()).at("network").at("id").as_string());
    Submit(GetActiveIndex(), "DELETE", "/v2.0/networks/" + id);
  }
  RunFor(1s);
  RestartWithoutHistory();
  std::vector<PendingResponse> retries(kKeyCount);
  for (int index = 0; index < kKeyCount; ++index) retries[index] = SubmitKeyedCreate(std::to_string(index));
  const PendingResponse history = Submit(GetActiveIndex(), "GET", "/v1/history?before=11");
  EXPECT_EQ(WaitForResponse(SubmitKeyedCreate("new")).status, 201);
  RunFor(500ms);
  EXPECT_FALSE(retries[0]->has_value());
  EXPECT_FALSE(history->has_value());

  ResumeHistory();
  for (int index = 0; index < kKeyCount; ++index) ASSERT_EQ(WaitForResponse(retries[index]).body, bodies[index]);
  EXPECT_EQ(boost::json::parse(WaitForResponse(history).body).at("history").as_array().size(), 10);
  EXPECT_EQ(ListNetworkNames().count("keyed"), 1);
}

TEST_F(CheckpointTest, HistoryLoadsFromTheCheckpointThatReplacedItsFirstOne) {
  ReplaceNetworks(100);
  const int standby = (GetActiveIndex() + 1) % kNodeCount;
  RestartWithoutHistory({standby});
  const uint64_t end_chunk_index = GetHead().checkpoint().end_chunk_index();
  ReplaceNetworks(300);
  ASSERT_GE(GetHead().first_chunk_index(), end_chunk_index);
  ResumeHistory();
  RunFor(2s);
  EXPECT_EQ(CopyRows(standby), CopyRows(GetActiveIndex()));
}

TEST_F(CheckpointTest, ControllerWithoutTheHistoryWritesNoCheckpoint) {
  ReplaceNetworks(100);
  RestartWithoutHistory();
  const proto::StoreHead head = GetHead();
  ReplaceNetworks(200);
  EXPECT_EQ(GetHead().end_chunk_index(), head.end_chunk_index());
  EXPECT_EQ(GetHead().policy().end_chunk_index(), head.policy().end_chunk_index());
  ResumeHistory();
  RunFor(2s);
  EXPECT_GT(GetHead().end_chunk_index(), head.end_chunk_index());
}

class ReadAheadTest : public testing::VirtualControlPlane {};

TEST_F(ReadAheadTest, ReorderedReadsLoadALongLogWhileEditsContinue) {
  StartAll();
  for (int count = 0; count < 800; ++count) CreateNetwork("old");
  const int standby = (GetActiveIndex() + 1) % kNodeCount;
  StartController(standby);
  controllers[standby]->jitter = 40ms;
  const CatalogReplica& replica = controllers[standby]->sequencer.log().replica();
  for (int count = 0; count < 100; ++count) {
    CreateNetwork("new");
    ASSERT_EQ(replica.problem(), "");
  }
  RunFor(500ms);
  EXPECT_EQ(CopyRows(standby), CopyRows(GetActiveIndex()));
}

}  // namespace
}  // namespace epochwall::sequencer
