#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "common/files.h"
#include "switch/daemon/tunnel_key_file.h"

namespace epochwall::vswitch {
namespace {

class StateDirectoryTest : public testing::Test {
 protected:
  StateDirectoryTest() {
    std::string name = testing::TempDir() + "epochwall-switch-XXXXXX";
    directory_ = mkdtemp(name.data());
    path_ = directory_ / "file";
  }
  ~StateDirectoryTest() override { std::filesystem::remove_all(directory_); }

  std::filesystem::path directory_;
  std::filesystem::path path_;
};

TEST_F(StateDirectoryTest, KeyFileAcceptsCommentsAndWindowsText) {
  WriteFileAtomically(path_,
                      "\xef\xbb\xbf# keys\r\n\r\n 7\t" + std::string(64, 'A') + " # new\r\n3 " + std::string(64, '1'));
  const std::vector<packet::TunnelKey> keys = ReadTunnelKeys(path_);
  ASSERT_EQ(keys.size(), 2);
  EXPECT_EQ(keys[0].id, 7);
  EXPECT_EQ(keys[0].secret[31], 0xaa);
  EXPECT_EQ(keys[1].id, 3);
}

TEST_F(StateDirectoryTest, KeyFileErrorsNeverQuoteTheSecret) {
  const std::string secret(64, '5');
  const std::string line = "1 " + secret + "\n";
  for (const std::string& text :
       {"256 " + secret, "1 " + secret + "5", secret, line + line, "1 x" + secret.substr(1), std::string()}) {
    WriteFileAtomically(path_, text);
    EXPECT_THAT([&] { ReadTunnelKeys(path_); },
                testing::ThrowsMessage<std::invalid_argument>(testing::Not(testing::HasSubstr("55555555"))));
  }
}

}  // namespace
}  // namespace epochwall::vswitch
