#include "cluster/tunnel_keys.h"

#include <gtest/gtest.h>

namespace epochwall::cluster {
namespace {

std::string GetSigningKey(const std::string& contents) { return contents.substr(0, contents.find('\n') + 1); }

TEST(TunnelKeysTest, AdjacentStepsVerifyEachOtherAcrossTheWrapOfKeyIds) {
  std::string contents = GenerateTunnelKeyFile();
  for (int rotation = 0; rotation < 300; ++rotation) {
    const std::string old_key = contents;
    for (int step = 1; step <= 3; ++step) {
      const std::string next = AdvanceTunnelKeyFile(contents);
      EXPECT_NE(next.find(GetSigningKey(contents)), std::string::npos);
      EXPECT_NE(contents.find(GetSigningKey(next)), std::string::npos);
      EXPECT_EQ(HasSingleTunnelKey(next), step == 3);
      contents = next;
    }
    EXPECT_NE(contents, old_key);
  }
}

TEST(TunnelKeysTest, RefusesAMalformedFile) {
  EXPECT_THROW(AdvanceTunnelKeyFile(""), std::invalid_argument);
  EXPECT_THROW(AdvanceTunnelKeyFile("0 aa\nx bb\n"), std::invalid_argument);
}

}  // namespace
}  // namespace epochwall::cluster
