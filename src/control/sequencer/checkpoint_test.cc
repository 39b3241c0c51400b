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

 private:
  std::array<std::string, 40> network_ids_;
  std::mt19937 random_{1};
};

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
    ASSERT_TRUE(RunUntil(5s, [&] { return controllers[GetActiveIndex()]->sequencer.log().CanExecute(network.now()); }));
    ASSERT_EQ(CopyRows(GetActiveIndex()), expected_rows) << "round " << round;
  }
  EXPECT_GE(checkpoint_epochs.size(), 4);
  EXPECT_GE(unfinished_count, 4);
}

TEST_F(CheckpointTest, ObsoleteKeysAreDeleted) {
  ReplaceNetworks(300);
  RunFor(20s);
  const proto::StoreHead head = GetHead();
  EXPECT_GT(head.first_entry_index(), 100);
  EXPECT_EQ(head.first_entry_index(), head.checkpoint().first_entry_index());
  EXPECT_EQ(store.values.size(), 1 + head.end_entry_index() - head.first_entry_index() +
                                     head.checkpoint().end_chunk_index() - head.checkpoint().first_chunk_index());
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
