#include "protocol/replication/head_encoding.h"

#include <gtest/gtest.h>

namespace epochwall::replication {
namespace {

proto::StoreHead MakeHead() {
  proto::StoreHead head;
  head.set_format_version(2);
  head.set_sequence(1000);
  head.set_write_id(7);
  head.set_hash("hash");
  return head;
}

TEST(HeadEncodingTest, EveryInvertedBitIsDetected) {
  const std::string intact = EncodeHead(MakeHead());
  EXPECT_FALSE(IsHeadDamaged(intact));
  for (size_t bit_index = 0; bit_index < 8 * intact.size(); ++bit_index) {
    std::string bytes = intact;
    bytes[bit_index / 8] = static_cast<char>(bytes[bit_index / 8] ^ (1 << bit_index % 8));
    EXPECT_TRUE(IsHeadDamaged(bytes)) << bit_index;
  }
}

TEST(HeadEncodingTest, EarlierVersionReadsTheHeadAndDropsTheChecksum) {
  proto::StoreHead head;
  ASSERT_TRUE(head.ParseFromString(EncodeHead(MakeHead())));
  EXPECT_EQ(head.SerializeAsString(), MakeHead().SerializeAsString());
  EXPECT_FALSE(IsHeadDamaged(head.SerializeAsString()));
}

}  // namespace
}  // namespace epochwall::replication
