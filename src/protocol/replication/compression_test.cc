#include "protocol/replication/compression.h"

#include <gtest/gtest.h>

#include "common/files.h"
#include "proto/store.pb.h"

namespace epochwall::replication {
namespace {

TEST(CompressionTest, Version1ValuesAreReadAsTheyAreAndSurviveCompression) {
  proto::CheckpointChunk contents;
  ASSERT_TRUE(contents.ParseFromString(ReadFile("src/control/sequencer/testdata/store-v1.bin")));
  ASSERT_GT(contents.rows_size(), 1);
  for (const proto::RowChange& row : contents.rows()) {
    std::string value = row.value();
    DecompressValue(value);
    EXPECT_EQ(value, row.value());
    CompressValue(value);
    DecompressValue(value);
    EXPECT_EQ(value, row.value());
  }
}

TEST(CompressionTest, InvertedBitNeverGivesAnotherValue) {
  const std::string expected = "a value that is too short to be compressed";
  std::string frame = expected;
  CompressValue(frame);
  for (size_t index = 0; index < frame.size(); ++index) {
    std::string damaged_frame = frame;
    damaged_frame[index] ^= 1;
    std::string value = damaged_frame;
    DecompressValue(value);
    EXPECT_TRUE(value == damaged_frame || value == expected) << index;
  }
}

TEST(CompressionTest, TruncatedFrameIsLeftUnchanged) {
  std::string value(10'000, 'x');
  CompressValue(value);
  ASSERT_LT(value.size(), 100);
  value.pop_back();
  const std::string truncated_frame = value;
  DecompressValue(value);
  EXPECT_EQ(value, truncated_frame);
}

}  // namespace
}  // namespace epochwall::replication
