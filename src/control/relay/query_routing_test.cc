// Queries on their way from a controller to the relays.
#include <gmock/gmock.h>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

class QueryRoutingTest : public VirtualCluster {
 protected:
  void SetUp() override { StartCluster(3, 1); }

  void SendQuery(replication::Replicator& sender, std::string payload, replication::QueryOptions options = {}) {
    result_.reset();
    sender.hosts().SendQuery(
        now(), {.host_ids = {"host-1"}}, std::move(payload), 2s, [this](auto result) { result_ = std::move(result); },
        options);
  }
  size_t WaitForAnswerCount() {
    RunUntil(3s, [&] { return result_.has_value(); });
    return result_.value().answers.size();
  }
  void SendRecordOnAnotherLink(const proto::LogRecord& record) {
    proto::ControlMessage message;
    message.add_records(replication::SealRecord(replicator().head(), record).bytes);
    VirtualNetwork::Node& sender = network.GetNode("sender", "controller");
    for (const proto::Relay& relay : configured_relays) {
      const replication::LinkId link = sender.Connect(relay);
      replication::SendMessage(sender, link, replication::MakeHello("cluster"));
      replication::SendMessage(sender, link, message);
      sender.Close(link);
    }
    RunFor(VirtualNetwork::kDelay);
  }

 private:
  std::optional<replication::QueryResult> result_;
};

TEST_F(QueryRoutingTest, AnEditCommitsWhileALargeQueryIsSent) {
  for (const proto::Relay& relay : configured_relays) network.GetNode(relay.name()).cost_per_received_byte = 10ns;
  SendQuery(replicator(), std::string(8'000'000, 'q'));
  RunFor(5ms);
  Append({PutPort(1000, 2000, 1)});
  EXPECT_TRUE(WaitForCommit(20ms));
  EXPECT_EQ(WaitForAnswerCount(), 1);
}

TEST_F(QueryRoutingTest, AnAnswerShowsThatItsHostIsReachable) {
  const auto get_status = [&] { return replicator().hosts().GetStatus(now(), "host-1"); };
  ASSERT_TRUE(RunUntil(1s, [&] { return get_status().report_time <= now() - 100ms; }));
  SendQuery(replicator(), "q");
  ASSERT_EQ(WaitForAnswerCount(), 1);
  network.Isolate("controller");
  RunFor(lease::kReachableTimeout - 50ms);
  EXPECT_TRUE(get_status().is_reachable);
  RunFor(100ms);
  EXPECT_FALSE(get_status().is_reachable);
}

TEST_F(QueryRoutingTest, AFencedQueryOfAControllerThatIsBehindReachesNoSwitch) {
  SendQuery(replicator(), "q", {.is_fenced = true});
  EXPECT_EQ(WaitForAnswerCount(), 1);

  SendRecordOnAnotherLink({});
  SendQuery(replicator(), "q", {.is_fenced = true});
  EXPECT_EQ(WaitForAnswerCount(), 0);
  SendQuery(replicator(), "q");
  EXPECT_EQ(WaitForAnswerCount(), 1);
}

TEST_F(QueryRoutingTest, AFencedQueryPassesLaterRecordsOfItsOwnController) {
  proto::LogRecord record;
  record.set_same_writer_count(1);
  SendRecordOnAnotherLink(record);
  SendQuery(replicator(), "q", {.is_fenced = true});
  EXPECT_EQ(WaitForAnswerCount(), 1);
}

}  // namespace
}  // namespace epochwall::relay::testing
