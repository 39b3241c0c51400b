#include "control/sequencer/upgrade_monitor.h"

#include <gmock/gmock.h>

#include "tests/fixtures/relay/virtual_cluster.h"
#include "tests/fixtures/sequencer/version1_store.h"
#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

using ::testing::ElementsAre;

// Removes what a switch of the previous release does not send.
class OutdatedTransport final : public replication::LinkTransport {
 public:
  explicit OutdatedTransport(replication::LinkTransport& transport) : transport_(transport) {}

  replication::LinkId Connect(const proto::Relay& relay) override { return transport_.Connect(relay); }
  void Close(replication::LinkId link) override { transport_.Close(link); }
  void Send(replication::LinkId link, std::string_view bytes) override {
    proto::ControlMessage message;
    ASSERT_TRUE(message.ParseFromString(std::string(bytes)));
    if (message.has_hello()) message.mutable_hello()->clear_max_cluster_version();
    if (message.has_report()) message.mutable_report()->clear_max_cluster_version();
    replication::SendMessage(transport_, link, message);
  }

 private:
  replication::LinkTransport& transport_;
};

class UpgradeMonitorTest : public testing::VirtualControlPlane {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    testing::LoadVersion1Store(store.values);
    StartAll();
    StartSwitch(0);
    StartSwitch(1);
  }

  relay::testing::FakeSwitch& StartSwitch(uint64_t index, bool is_outdated = false) {
    auto& node = network.GetNode(fmt::format("switch-{}", index), "switch");
    replication::LinkTransport* transport = &node;
    if (is_outdated) transport = &outdated_transport_.emplace(node);
    const replication::Subscriber::Options options{"cluster", fmt::format("host-{}", index), configured_relays, index};
    node.SetEndpoint(&switches_.emplace_back(options, *transport).subscriber);
    return switches_.back();
  }
  uint32_t GetAppliedVersion() const { return switches_.front().store.GetClusterVersion(); }
  ReplicatedLog& GetLog() { return controllers[GetActiveIndex()]->sequencer.log(); }

  std::optional<OutdatedTransport> outdated_transport_;
  std::deque<relay::testing::FakeSwitch> switches_;
};

TEST_F(UpgradeMonitorTest, VersionRisesWhenTheLastHostReports) {
  RunFor(3s);
  EXPECT_EQ(GetAppliedVersion(), policy::kPreviousClusterVersion);
  EXPECT_THAT(FindPendingUpgrade(network.now(), GetLog()).silent_hosts, ElementsAre("host-2"));
  StartSwitch(2);
  RunFor(1s);
  EXPECT_EQ(GetAppliedVersion(), policy::kClusterVersion);
}

TEST_F(UpgradeMonitorTest, DeadHostDelaysTheRaiseAndIsThenRefused) {
  RunFor(lease::kSilentHostTimeout - 5s);
  EXPECT_EQ(GetAppliedVersion(), policy::kPreviousClusterVersion);
  RunFor(10s);
  EXPECT_EQ(GetAppliedVersion(), policy::kClusterVersion);
  const auto& outdated = StartSwitch(2, /*is_outdated=*/true);
  RunFor(2s);
  EXPECT_EQ(outdated.store.applied_epoch(), 0);
  EXPECT_THAT(outdated.subscriber.DescribeProblem(network.now()), ::testing::HasSubstr("has been upgraded"));
}

TEST_F(UpgradeMonitorTest, RunningOutdatedHostPreventsTheRaise) {
  StartSwitch(2, /*is_outdated=*/true);
  RunFor(lease::kSilentHostTimeout + 5s);
  EXPECT_EQ(GetAppliedVersion(), policy::kPreviousClusterVersion);
  EXPECT_THAT(FindPendingUpgrade(network.now(), GetLog()).outdated_hosts, ElementsAre("host-2"));
}

TEST_F(UpgradeMonitorTest, SilentRelayPreventsTheRaise) {
  const std::string relay_name = configured_relays.back().name();
  network.GetNode(relay_name).is_paused = true;
  RunFor(5s);
  StartSwitch(2);
  RunFor(3s);
  EXPECT_EQ(GetAppliedVersion(), policy::kPreviousClusterVersion);
  EXPECT_THAT(FindPendingUpgrade(network.now(), GetLog()).outdated_relays, ElementsAre(relay_name));
}

}  // namespace
}  // namespace epochwall::sequencer
