#include "switch/packet/tunnel_key.h"

#include <gmock/gmock.h>

namespace epochwall::packet {
namespace {

TEST(TunnelKeyTest, AcceptsCommentsAndWindowsLineEndings) {
  const std::string text = "# keys\r\n\r\n 7\t0" + std::string(63, 'A') + " # new\r\n3 " + std::string(64, '1');
  EXPECT_EQ(FormatTunnelKeys(ParseTunnelKeys(text, "keys")),
            "7 0" + std::string(63, 'a') + "\n3 " + std::string(64, '1') + "\n");
}

TEST(TunnelKeyTest, ErrorsNeverQuoteTheSecret) {
  const std::string secret(64, '5');
  const std::string line = "1 " + secret + "\n";
  for (const std::string& text :
       {"256 " + secret, "1 " + secret + "5", secret, line + line, "1 x" + secret.substr(1), std::string()}) {
    EXPECT_THAT([&] { ParseTunnelKeys(text, "keys"); },
                testing::ThrowsMessage<std::invalid_argument>(testing::Not(testing::HasSubstr("55555555"))));
  }
}

}  // namespace
}  // namespace epochwall::packet
