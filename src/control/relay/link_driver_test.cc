// LinkDriver over real TLS links on loopback.
#include "protocol/replication/link_driver.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <map>

#include "tests/fixtures/relay/edits.h"
#include "tests/fixtures/relay/identities.h"

namespace epochwall::relay::testing {
namespace {

using replication::LinkId;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Pair;

struct RecordingNode final : replication::LinkEndpoint {
  RecordingNode(EventLoop& loop, proto::TlsFiles files, size_t send_thread_count)
      : tls(std::move(files)), driver(loop, tls, 0, send_thread_count) {
    driver.Start(*this);
  }

  void HandleAccept(Instant /*now*/, LinkId link, const PeerIdentity& peer) override { peer_names[link] = peer.name; }
  void HandleMessage(Instant /*now*/, LinkId link, std::string_view message) override {
    received[link].emplace_back(message);
    ++received_count;
  }
  void HandleClose(Instant /*now*/, LinkId link) override { closed_links.push_back(link); }
  Instant Poll(Instant /*now*/) override {
    for (const std::string& message : std::exchange(broadcasts, {})) {
      for (const auto& [link, name] : peer_names) driver.Send(link, message);
    }
    return Instant::max();
  }

  TlsContext tls;
  replication::LinkDriver driver;
  std::vector<std::string> broadcasts;  // Sent by the next Poll.
  std::map<LinkId, std::string> peer_names;
  std::map<LinkId, std::vector<std::string>> received;
  size_t received_count = 0;
  std::vector<LinkId> closed_links;
};

class LinkDriverTest : public ::testing::Test {
 protected:
  LinkDriverTest() { relay_.set_address(address_.ToString()); }

  Identities identities_;
  EventLoop loop_;
  RecordingNode server_{loop_, identities_.Issue("relay-0", "relay"), 4};
  RecordingNode client_{loop_, identities_.Issue("switch-1", "switch"), 1};
  Endpoint address_ = server_.driver.Listen({INADDR_LOOPBACK, 0});
  proto::Relay relay_ = MakeRelay(0);
};

TEST_F(LinkDriverTest, MessagesSentFromSeveralThreadsArriveInOrder) {
  constexpr size_t kLinkCount = 80;
  for (size_t index = 0; index < kLinkCount; ++index) client_.driver.Connect(relay_);
  ASSERT_TRUE(loop_.RunUntil([&] { return server_.peer_names.size() == kLinkCount; }, 60s));
  EXPECT_THAT(server_.peer_names, Each(Pair(::testing::_, "switch-1")));

  const std::string large(100'000, 'x');
  server_.broadcasts = {"first", large, "last"};
  server_.driver.RequestPoll();
  ASSERT_TRUE(loop_.RunUntil([&] { return client_.received_count == 3 * kLinkCount; }, 60s));
  EXPECT_THAT(client_.received, Each(Pair(::testing::_, ElementsAre("first", large, "last"))));
}

TEST_F(LinkDriverTest, NothingIsSentToAPeerThatIsNotTheNamedRelay) {
  RecordingNode other_role(loop_, identities_.Issue("relay-1", "switch"), 1);
  proto::Relay wrong_role = MakeRelay(1);
  wrong_role.set_address(other_role.driver.Listen({INADDR_LOOPBACK, 0}).ToString());
  proto::Relay wrong_name = relay_;
  wrong_name.set_name("relay-2");
  proto::Relay wrong_address = relay_;
  wrong_address.set_address("not an address");
  for (const proto::Relay& relay : {wrong_role, wrong_name, wrong_address}) {
    client_.driver.Send(client_.driver.Connect(relay), "hello");
  }
  client_.driver.Send(client_.driver.Connect(relay_), "accepted");
  ASSERT_TRUE(loop_.RunUntil([&] { return client_.closed_links.size() == 3 && server_.received_count > 0; }, 60s));
  EXPECT_THAT(server_.received, ElementsAre(Pair(::testing::_, ElementsAre("accepted"))));
  EXPECT_EQ(other_role.received_count, 0);
}

TEST_F(LinkDriverTest, ClientsThatNeverStartAHandshakeDoNotBlockOthers) {
  std::vector<FileDescriptor> silent_sockets;
  const sockaddr_in target = address_.ToSocketAddress();
  for (int index = 0; index < 40; ++index) {
    const int descriptor = silent_sockets.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)).get();
    ASSERT_EQ(connect(descriptor, reinterpret_cast<const sockaddr*>(&target), sizeof target), 0);
  }
  client_.driver.Send(client_.driver.Connect(relay_), "hello");
  EXPECT_TRUE(loop_.RunUntil([&] { return server_.received_count == 1; }, 9s));  // Before the others time out.
}

}  // namespace
}  // namespace epochwall::relay::testing
