#include "control/relay/chunk_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

namespace epochwall::relay {
namespace {

TEST(ChunkCacheTest, LeavesDecodeOverlappingMessagesWhileChunksAreEvicted) {
  std::mt19937_64 random(1);
  std::string bytes(400'000, '\0');  // Its end stays uniform, and so has equal chunks.
  std::generate_n(bytes.begin(), 300'000, [&] { return static_cast<char>(random()); });
  const absl::Cord content(bytes);
  ChunkEncoder encoder(150'000);
  std::array<std::pair<ChunkEncoder::ChunkIds, ChunkDecoder>, 3> links;
  for (int step = 0; step < 2000; ++step) {
    auto& [sent_ids, decoder] = links[random() % links.size()];
    const size_t offset = random() % content.size();
    absl::Cord message = content.Subcord(offset, random() % 70'000);
    if (step % 10 == 0) message.Append(absl::Cord(message));
    ASSERT_TRUE(decoder.DecodeMessage(encoder.EncodeMessage(message, sent_ids)) == std::string(message))
        << "step " << step;
    ASSERT_LT(sent_ids.size(), 300);
  }
}

TEST(ChunkCacheTest, RejectsAnUnknownChunk) {
  proto::ChunkedMessage encoded;
  encoded.add_ids(7);
  EXPECT_EQ(ChunkDecoder().DecodeMessage(encoded), std::nullopt);
}

}  // namespace
}  // namespace epochwall::relay
