#include <gmock/gmock.h>

#include "common/files.h"
#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

class StoreFormatTest : public testing::VirtualControlPlane {
 protected:
  // The file holds a store's keys and values as the rows of a CheckpointChunk. Never regenerate it: clusters have
  // stores like it. It has a checkpoint that spans log entries, and more entries after that.
  void SetUp() override {
    proto::CheckpointChunk contents;
    ASSERT_TRUE(contents.ParseFromString(ReadFile("src/control/sequencer/testdata/store-v1.bin")));
    for (const proto::RowChange& row : contents.rows()) store.values[row.key()] = row.value();
  }
};

TEST_F(StoreFormatTest, Version1IsLoadedAndExtended) {
  StartAll();
  CreateNetwork("new");
  const std::multiset<std::string> names = ListNetworkNames();
  EXPECT_EQ(names.count("stored"), 12);
  EXPECT_EQ(names.count("new"), 1);
}

TEST_F(StoreFormatTest, NewerVersionIsRefused) {
  proto::StoreHead head = Head::Parse(store.GetHead(), "cluster").fields;
  head.set_format_version(kStoreFormatVersion + 1);
  store.values[kHeadKey] = head.SerializeAsString();
  const auto original_values = store.values;
  StartAll();
  EXPECT_THAT(controllers[0]->sequencer.log().DescribeProblem(network.now()), ::testing::HasSubstr("format_version 6"));
  EXPECT_EQ(store.values, original_values);
}

TEST(HeadTest, Version3IsKeptOnlyForAnOutdatedControllerThatCanUseTheStore) {
  const auto get_written_version = [](uint32_t version, bool has_outdated_controller) {
    proto::StoreHead head;
    head.set_format_version(version);
    return Head::Serialize(head, has_outdated_controller).fields.format_version();
  };
  EXPECT_EQ(get_written_version(1, true), 3);
  EXPECT_EQ(get_written_version(3, true), 3);
  EXPECT_EQ(get_written_version(3, false), 5);
  EXPECT_EQ(get_written_version(4, false), 5);
  EXPECT_EQ(get_written_version(0, true), 5);
  EXPECT_EQ(get_written_version(5, true), 5);
  EXPECT_EQ(get_written_version(4, true), 4);
}

}  // namespace
}  // namespace epochwall::sequencer
