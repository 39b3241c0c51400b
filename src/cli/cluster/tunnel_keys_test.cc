#include "cli/cluster/tunnel_keys.h"

#include <gtest/gtest.h>

namespace epochwall::cluster {
namespace {

using packet::FormatTunnelKeys;

TEST(TunnelKeysTest, EachRotationTakesThreeStepsAndKeyIdsWrapAround) {
  std::vector<packet::TunnelKey> keys = {GenerateTunnelKey(0)};
  for (int rotation = 1; rotation <= 300; ++rotation) {
    const packet::TunnelKey old_key = keys[0];
    keys = AdvanceTunnelKeys(keys);
    const packet::TunnelKey new_key = keys.back();
    ASSERT_EQ(new_key.id, rotation % 256);
    ASSERT_NE(new_key.secret, old_key.secret);
    ASSERT_EQ(FormatTunnelKeys(keys), FormatTunnelKeys({old_key, new_key}));
    keys = AdvanceTunnelKeys(keys);
    ASSERT_EQ(FormatTunnelKeys(keys), FormatTunnelKeys({new_key, old_key}));
    keys = AdvanceTunnelKeys(keys);
    ASSERT_EQ(FormatTunnelKeys(keys), FormatTunnelKeys({new_key}));
  }
}

TEST(TunnelKeysTest, OtherKeyCountsAreRefused) {
  EXPECT_THROW(AdvanceTunnelKeys({}), std::invalid_argument);
  EXPECT_THROW(AdvanceTunnelKeys({{1}, {2}, {3}}), std::invalid_argument);
}

}  // namespace
}  // namespace epochwall::cluster
