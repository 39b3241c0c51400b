#include "control/etcd/member.h"

#include <gmock/gmock.h>

#include "control/etcd/version.h"

namespace epochwall::etcd {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

std::vector<std::string> BuildArguments(std::string_view version_output, proto::NodeConfig config = {}) {
  config.set_name("etcd-0");
  proto::EtcdMember& member = *config.mutable_etcd()->add_members();
  member.set_name("etcd-0");
  member.set_peer_address("127.0.0.1:2380");
  return Member(config, ParseMinorVersion(version_output)).BuildCommandLine({});
}

TEST(MemberTest, FlagsFollowTheVersion) {
  EXPECT_THAT(BuildArguments("etcd Version: 3.4.23\n"), Contains("--experimental-backend-bbolt-freelist-type=map"));
  EXPECT_THAT(BuildArguments("etcd Version: 3.5.16\n"), AllOf(Contains("--backend-bbolt-freelist-type=map"),
                                                              Contains("--experimental-compaction-batch-limit=200")));
  EXPECT_THAT(BuildArguments("etcd Version: 3.6.0-rc.1\n"), Not(Contains(HasSubstr("experimental"))));
  EXPECT_THAT(BuildArguments("etcd Version: 3.10.1\n"), Contains("--peer-skip-client-san-verification"));
}

TEST(MemberTest, ElectionTimeoutFollowsTheConfiguration) {
  proto::NodeConfig config;
  EXPECT_THAT(BuildArguments("etcd Version: 3.4.23\n", config), Contains("--election-timeout=100"));
  config.mutable_etcd()->set_election_timeout_milliseconds(500);
  EXPECT_THAT(BuildArguments("etcd Version: 3.4.23\n", config), Contains("--election-timeout=500"));
}

TEST(MemberTest, UnsupportedVersionIsNamed) {
  for (const char* output : {"etcd Version: 3.3.27", "etcd Version: 2.3.8", "unknown"}) {
    EXPECT_THAT([&] { ParseMinorVersion(output); }, ::testing::ThrowsMessage<std::runtime_error>(HasSubstr(output)));
  }
}

}  // namespace
}  // namespace epochwall::etcd
