#include "switch/core/switch_core.h"

#include <gmock/gmock.h>

#include "protocol/lease/timings.h"
#include "tests/fixtures/relay/edits.h"

namespace epochwall::vswitch {
namespace {

using relay::testing::PutHosts;
using relay::testing::PutRule;

constexpr uint64_t kTenant = 1000;
constexpr replication::LinkId kLink{1};

// The test is the switch's relay, and decides when the workers have sent their frames.
class SwitchCoreTest : public testing::Test,
                       private Environment,
                       private CacheFile,
                       private datapath::Output,
                       private replication::LinkTransport {
 protected:
  SwitchCoreTest() {
    const SwitchCore::Options options{.datapath = {.cluster_id = "cluster",
                                                   .host_id = "host-1",
                                                   .tunnel_address = {0x7f000001, 10001},
                                                   .keys = {packet::TunnelKey{}},
                                                   .max_entries = kMaxEntryCount},
                                      .relays = relay::testing::MakeRelays(0, 1)};
    core_.emplace(now_, options, SwitchCore::Dependencies{storage_, *this, *this, *this, *this});
    core_->Poll(now_);
  }

  void SendUpdate(Epoch epoch, const std::vector<proto::ScopeDelta>& deltas) {
    proto::ControlMessage message;
    message.mutable_update()->set_base_epoch(core_->store().applied_epoch());
    message.mutable_update()->mutable_position()->set_epoch(epoch);
    message.mutable_update()->mutable_deltas()->Assign(deltas.begin(), deltas.end());
    message.mutable_update()->set_needs_report(true);
    core_->HandleMessage(now_, kLink, message.SerializeAsString());
  }
  void Poll(Duration delay) { core_->Poll(now_ += delay); }
  static proto::ScopeDelta SetMaxEpoch(Epoch epoch) {
    proto::ScopeDelta delta;
    delta.set_scope(kTenant);
    delta.set_max_epoch(epoch);
    return delta;
  }

  bool has_unsent_frames_ = false;
  proto::SwitchReport last_report_;

 private:
  static constexpr uint32_t kMaxEntryCount = 4096;

  WallTime GetWallTime() override { return {}; }
  void RunInBackground(BackgroundQueue, std::function<void()>, std::function<void(Instant)>) override {}
  std::string Read() override { return ""; }
  bool WriteAt(size_t, std::string_view) override { return true; }
  bool Replace(std::string_view) override { return true; }
  uint8_t* ReserveTunnel(TenantId, Endpoint, size_t, uint32_t) override { return discarded_.data(); }
  uint8_t* ReserveVm(TenantId, Endpoint, size_t, uint32_t, lease::Lease) override { return discarded_.data(); }
  bool HasPassedBarrier(uint64_t) const override { return !has_unsent_frames_; }
  replication::LinkId Connect(const proto::Relay&) override { return kLink; }
  void Send(replication::LinkId, std::string_view bytes) override {
    proto::ControlMessage message;
    EXPECT_TRUE(message.ParseFromString(std::string(bytes)));
    if (message.has_report()) last_report_ = message.report();
  }
  void Close(replication::LinkId) override {}

  Instant now_{1h};
  std::array<uint8_t, 2048> discarded_{};
  conntrack::MemoryStorage storage_{datapath::Datapath::GetMaxStorageSize(kMaxEntryCount, /*partition_count=*/0)};
  std::optional<SwitchCore> core_;
};

TEST_F(SwitchCoreTest, ProgressOfALaggingTenantIsReportedOnlyAfterEarlierFramesHaveLeft) {
  SendUpdate(1, {PutHosts(2), relay::testing::PutPort(kTenant, 2000, 2)});
  SendUpdate(3, {SetMaxEpoch(1)});
  for (const auto& [old_max_epoch, new_max_epoch] : {std::pair<Epoch, Epoch>{1, 2}, {2, 0}}) {
    has_unsent_frames_ = true;
    SendUpdate(3, {PutRule(kTenant, 3000, old_max_epoch), SetMaxEpoch(new_max_epoch)});
    Poll(lease::kRenewalInterval);
    EXPECT_EQ(last_report_.applied_epoch(), 3);
    EXPECT_THAT(last_report_.pending_scopes(), testing::ElementsAre(kTenant));
    ASSERT_EQ(last_report_.lagging_tenants_size(), 1);
    EXPECT_EQ(last_report_.lagging_tenants(0).max_epoch(), old_max_epoch);
    has_unsent_frames_ = false;
    Poll(1ms);
    EXPECT_EQ(last_report_.lagging_tenants().empty() ? 0 : last_report_.lagging_tenants(0).max_epoch(), new_max_epoch);
  }
}

}  // namespace
}  // namespace epochwall::vswitch
