#include "switch/core/query_service.h"

#include <gmock/gmock.h>

#include <map>

#include "protocol/replication/query_timings.h"
#include "switch/packet/builder.h"
#include "tests/fixtures/pipeline/test_fleet.h"

namespace epochwall::vswitch {
namespace {

using policy::testing::MakeDeltas;
using policy::testing::ParseAddress;
using testing::HasSubstr;

constexpr uint64_t kHost = 1;
// A tenant's network and security group have its number. Its ports and rules have the next four.
constexpr uint64_t kLargeTenant = 10;
constexpr uint64_t kSmallTenant = 20;
constexpr uint16_t kLargeConnectionCount = 5000;
constexpr Instant kNow{1h};

class QueryServiceTest : public testing::Test, public Environment, public datapath::Output {
 protected:
  QueryServiceTest() {
    RestartService();
    proto::Change change;
    change.mutable_put_host()->set_number(kHost);
    change.mutable_put_host()->set_host_id("host");
    change.mutable_put_host()->set_tunnel_address("127.0.0.1:6081");
    Apply(MakeDeltas(0, {change}));
    leases_.Add(kNow, {0, kNow + 1s}, lease::Grantor::kRelay);
    datapath_.SetCommittedEpoch({kNow}, lease::kInfiniteEpoch);
    datapath_.SetStartEpoch({kNow}, 1);
    AddTenant(kLargeTenant, kLargeConnectionCount);
    AddTenant(kSmallTenant, 3);
  }

  void RestartService() {
    service_.emplace("host", QueryService::Dependencies{store_, datapath_, paths_, *this,
                                                        [](Instant) { return proto::StatusAnswer(); },
                                                        [this](uint64_t query_id, const std::string& payload) {
                                                          EXPECT_FALSE(answers_.contains(query_id));
                                                          answers_[query_id].ParseFromString(payload);
                                                          answered_query_ids_.push_back(query_id);
                                                        }});
  }

  WallTime GetWallTime() override { return wall_time_ += clock_step_; }
  void RunInBackground(BackgroundQueue, std::function<void()> work, std::function<void(Instant)> finish) override {
    work();
    if (finish) completions_.push_back(std::move(finish));
  }
  uint8_t* ReserveTunnel(TenantId, Endpoint, size_t, uint32_t) override { return discarded_.data(); }
  uint8_t* ReserveVm(TenantId, Endpoint, size_t, uint32_t, lease::Lease) override { return discarded_.data(); }

  void Apply(const policy::Deltas& deltas) {
    const Epoch epoch = store_.applied_epoch() + 1;
    datapath_.HandlePolicyChange({kNow, GetWallTime()},
                                 store_.Apply(epoch, datapath::testing::AddPlacements(placements_, epoch, deltas)));
  }

  // Both tenants use the same addresses, and both ends of each connection are on this host.
  void AddTenant(uint64_t tenant, uint16_t connection_count) {
    Apply(MakeDeltas(tenant, {policy::testing::PutPort(tenant + 1, tenant, kHost, {"10.0.0.1"}, {tenant}),
                              policy::testing::PutPort(tenant + 2, tenant, kHost, {"10.0.0.2"}, {tenant}),
                              policy::testing::PutRule(tenant + 3, tenant, proto::Rule::EGRESS),
                              policy::testing::PutRule(tenant + 4, tenant, proto::Rule::INGRESS)}));
    const packet::PacketBuilder builder(ParseAddress("10.0.0.1"), ParseAddress("10.0.0.2"));
    for (uint16_t src_port = 1; src_port <= connection_count; ++src_port) {
      packet::Bytes frame =
          packet::BuildVmFrame(PortId{tenant + 1}, builder.BuildTcp({src_port, 8080, packet::kTcpSyn}));
      datapath_.ProcessVmFrames({kNow, GetWallTime()}, std::array{datapath::Datagram{{}, frame}});
    }
  }

  static proto::SwitchQuery MakeListing(uint64_t tenant) {
    proto::SwitchQuery query;
    query.set_format_version(1);
    query.set_tenant(tenant);
    query.mutable_connections()->set_limit(10);
    return query;
  }

  uint64_t Start(const proto::SwitchQuery& query) {
    service_->StartQuery(++last_query_id_, query.SerializeAsString());
    return last_query_id_;
  }

  void RunUntilIdle(Instant now) {
    for (slice_count_ = 0; service_->HasWork() || service_->GetNextDeadline() <= now || !completions_.empty();
         ++slice_count_) {
      service_->RunSlice(now);
      for (const auto& finish : std::exchange(completions_, {})) finish(now);
    }
  }

  proto::SwitchAnswer Ask(const proto::SwitchQuery& query, Instant now = kNow) {
    const uint64_t query_id = Start(query);
    RunUntilIdle(now);
    return answers_.at(query_id);
  }

  // Returns the deletion, of all of the small tenant's connections.
  proto::SwitchQuery AnnounceDeletion(uint64_t nonce) {
    proto::SwitchQuery query = MakeListing(kSmallTenant);
    query.mutable_drops();
    query.set_announced_deletion(nonce);
    EXPECT_TRUE(Ask(query).accepts_deletion());
    query.clear_announced_deletion();
    query.set_nonce(nonce);
    query.mutable_deletion();
    return query;
  }

  std::array<uint8_t, 2048> discarded_{};
  std::vector<std::function<void(Instant)>> completions_;
  std::map<uint64_t, proto::SwitchAnswer> answers_;
  std::vector<uint64_t> answered_query_ids_;
  WallTime wall_time_{1h};
  Duration clock_step_{};  // Passes with each reading of the clock.
  uint64_t last_query_id_ = 0;
  size_t slice_count_ = 0;
  policy::testing::PlacementLog placements_;
  policy::Store store_;
  lease::LeaseSet leases_;
  conntrack::MemoryStorage storage_;
  datapath::Datapath datapath_{{.cluster_id = "cluster", .host_id = "host", .keys = {{}}},
                               store_,
                               leases_,
                               storage_,
                               *this,
                               {kNow, WallTime(1h)}};
  PathQueries paths_{store_, datapath_, *this};
  std::optional<QueryService> service_;
};

TEST_F(QueryServiceTest, ListingCountsEachConnectionOnceInSeveralSlices) {
  const proto::ConnectionAnswer answer = Ask(MakeListing(0)).connections();
  EXPECT_EQ(answer.count(), kLargeConnectionCount + 3);
  EXPECT_EQ(answer.records_size(), 10);
  EXPECT_GT(slice_count_, 4);
}

TEST_F(QueryServiceTest, DeletionAndItsRepetitionReportASilentHolder) {
  const packet::PacketBuilder builder(ParseAddress("10.0.0.1"), ParseAddress("10.0.0.2"));
  packet::Bytes frame = packet::BuildVmFrame(PortId{kSmallTenant + 1}, builder.BuildUdp(1, 2));
  datapath_.ProcessVmFrames({kNow, GetWallTime()}, std::array{datapath::Datagram{{}, frame}});
  placements_.ExecuteRequest(store_.applied_epoch() + 1, HostNumber{kHost},
                             {.holders = std::vector{HostNumber{datapath::testing::GetHostNumber(0)}}});
  Apply(MakeDeltas(0, {datapath::testing::PutHost(0)}));
  proto::SwitchQuery query = MakeListing(kSmallTenant);
  query.mutable_deletion();
  for (const Instant start_time : {kNow, kNow + 3s}) {
    const uint64_t query_id = Start(query);
    while (service_->HasWork()) service_->RunSlice(start_time);
    ASSERT_TRUE(completions_.empty());
    EXPECT_LE(service_->GetNextDeadline(), start_time + 50ms);
    service_->RunSlice(start_time + 2s);
    for (const auto& finish : std::exchange(completions_, {})) finish(start_time + 2s);
    EXPECT_TRUE(answers_.at(query_id).deletion().is_unacknowledged());
  }
}

TEST_F(QueryServiceTest, AttemptsOfOneDeletionRequestShareTheirCounts) {
  uint64_t nonce = 0;
  const auto count_deleted_ends = [&](uint64_t request_id) {
    proto::SwitchQuery query = AnnounceDeletion(++nonce);
    query.mutable_deletion()->set_request_id(request_id);
    return Ask(query).deletion().initiator_count();
  };
  EXPECT_EQ(count_deleted_ends(7), 3);
  EXPECT_EQ(count_deleted_ends(8), 0);
  EXPECT_EQ(count_deleted_ends(0), 0);
  EXPECT_EQ(count_deleted_ends(7), 3);
  RestartService();
  EXPECT_EQ(count_deleted_ends(7), 3);
}

TEST_F(QueryServiceTest, AnnouncedDeletionRunsOnceDespiteRestarts) {
  const proto::SwitchQuery query = AnnounceDeletion(1);
  const proto::SwitchQuery late_query = AnnounceDeletion(2);
  RestartService();
  EXPECT_EQ(Ask(query).deletion().initiator_count(), 3);
  RestartService();
  EXPECT_FALSE(Ask(query).error().empty());
  EXPECT_FALSE(Ask(late_query, kNow + replication::kDeletionLifetime).error().empty());
}

TEST_F(QueryServiceTest, DeletionOfBlockedConnectionsWaitsForTheEditThatAllowsThem) {
  proto::Change revocation;
  revocation.set_delete_rule(kSmallTenant + 4);
  Apply(MakeDeltas(kSmallTenant, {revocation}));
  proto::SwitchQuery query = MakeListing(kSmallTenant);
  query.mutable_deletion()->mutable_filter()->set_blocked(true);
  query.set_min_epoch(store_.applied_epoch() + 1);
  const uint64_t expired_id = Start(query);
  RunUntilIdle(kNow);
  const Instant later = kNow + replication::kQueryReadinessTimeout;
  const uint64_t query_id = Start(query);
  RunUntilIdle(later);
  EXPECT_THAT(answers_.at(expired_id).error(), HasSubstr("has not applied epoch"));
  ASSERT_FALSE(answers_.contains(query_id));

  Apply(MakeDeltas(kSmallTenant, {policy::testing::PutRule(kSmallTenant + 4, kSmallTenant, proto::Rule::INGRESS)}));
  RunUntilIdle(later + 50ms);
  EXPECT_TRUE(answers_.at(query_id).has_deletion());
  EXPECT_EQ(Ask(MakeListing(kSmallTenant)).connections().count(), 3);
}

TEST_F(QueryServiceTest, OnlyTheTenantThatIsLoadingGetsAnIncompleteAnswer) {
  constexpr uint64_t kLoadingTenant = 30;
  const Epoch epoch = store_.applied_epoch() + 1;
  policy::Deltas placements;
  for (const proto::ScopeDelta& delta : datapath::testing::AddPlacements(
           placements_, epoch,
           MakeDeltas(kLoadingTenant, {policy::testing::PutPort(31, kLoadingTenant, kHost, {"10.0.0.1"}, {})}))) {
    if (delta.is_placement()) *placements.Add() = delta;
  }
  datapath_.HandlePolicyChange({kNow, GetWallTime()}, store_.Apply(epoch, placements));
  const uint64_t query_id = Start(MakeListing(kLoadingTenant));
  EXPECT_FALSE(Ask(MakeListing(kSmallTenant)).was_restoring());
  ASSERT_FALSE(answers_.contains(query_id));
  RunUntilIdle(kNow + replication::kQueryReadinessTimeout);
  EXPECT_TRUE(answers_.at(query_id).was_restoring());
}

TEST_F(QueryServiceTest, PortWithoutAPartitionMakesTheAnswerIncomplete) {
  // The datapath is not told of the port, so it has no partition, as if the storage were full.
  const Epoch epoch = store_.applied_epoch() + 1;
  store_.Apply(epoch,
               datapath::testing::AddPlacements(
                   placements_, epoch, MakeDeltas(30, {policy::testing::PutPort(31, 30, kHost, {"10.0.0.1"}, {})})));
  const uint64_t query_id = Start(MakeListing(30));
  RunUntilIdle(kNow);
  RunUntilIdle(kNow + replication::kQueryReadinessTimeout);
  EXPECT_TRUE(answers_.at(query_id).was_restoring());
}

TEST_F(QueryServiceTest, LateOrUnannouncedDeletionDeletesNothing) {
  proto::SwitchQuery deletion = AnnounceDeletion(7);
  EXPECT_THAT(Ask(deletion, kNow + replication::kDeletionLifetime).error(), HasSubstr("in time"));
  deletion.set_nonce(8);
  EXPECT_THAT(Ask(deletion).error(), HasSubstr("restarted"));
  EXPECT_EQ(Ask(MakeListing(kSmallTenant)).connections().count(), 3);
}

TEST_F(QueryServiceTest, CopiesOfADeletionRunOnce) {
  const proto::SwitchQuery deletion = AnnounceDeletion(7);
  Start(deletion);
  EXPECT_EQ(Ask(deletion).deletion().initiator_count(), 3);
  AddTenant(kSmallTenant, 2);
  EXPECT_EQ(Ask(deletion).deletion().initiator_count(), 3);
  EXPECT_EQ(Ask(MakeListing(kSmallTenant)).connections().count(), 2);
}

TEST_F(QueryServiceTest, TenantLearnsNothingAboutAnother) {
  proto::SwitchQuery query = MakeListing(kSmallTenant);
  EXPECT_EQ(Ask(query).connections().count(), 3);
  query.mutable_connections()->mutable_filter()->set_port(kLargeTenant + 1);
  EXPECT_EQ(Ask(query).connections().count(), 0);
  query.mutable_trace()->set_source_port(kLargeTenant + 1);
  EXPECT_THAT(Ask(query).error(), HasSubstr("unknown"));
  query.mutable_rule_hits();
  EXPECT_FALSE(Ask(query).rule_hits().hit_counts().contains(kLargeTenant + 3));
  query.mutable_status();
  EXPECT_THAT(Ask(query).error(), HasSubstr("operator"));
}

TEST_F(QueryServiceTest, DryRunCountsWhatWouldBeCutAndChangesNothing) {
  proto::Change deletion;
  deletion.set_delete_rule(kSmallTenant + 4);
  for (const uint64_t tenant : {kSmallTenant, uint64_t{0}}) {
    proto::SwitchQuery query = MakeListing(tenant);
    *query.mutable_dry_run()->mutable_deltas() = MakeDeltas(kSmallTenant, {deletion});
    query.mutable_dry_run()->set_sample_limit(2);
    const proto::DryRunAnswer answer = Ask(query).dry_run();
    EXPECT_EQ(answer.denied_count(), 3);
    EXPECT_EQ(answer.samples_size(), 2);
  }
  EXPECT_EQ(Ask(MakeListing(0)).connections().blocked_count(), 0);
}

TEST_F(QueryServiceTest, DryRunOmitsConnectionsThatAConcurrentEditAllows) {
  proto::Change deletion;
  deletion.set_delete_rule(kSmallTenant + 4);
  Apply(MakeDeltas(kSmallTenant, {deletion}));
  proto::SwitchQuery query = MakeListing(kSmallTenant);
  *query.mutable_dry_run()->mutable_deltas() =
      MakeDeltas(kSmallTenant, {policy::testing::PutRule(kSmallTenant + 5, kSmallTenant, proto::Rule::EGRESS)});
  const uint64_t query_id = Start(query);
  service_->RunSlice(kNow);
  ASSERT_EQ(completions_.size(), 1);  // The policy is copied, and the scan has yet to begin.
  Apply(MakeDeltas(kSmallTenant, {policy::testing::PutRule(kSmallTenant + 4, kSmallTenant, proto::Rule::INGRESS)}));
  RunUntilIdle(kNow);
  ASSERT_TRUE(answers_.at(query_id).has_dry_run());
  EXPECT_EQ(answers_.at(query_id).dry_run().denied_count(), 0);
}

TEST_F(QueryServiceTest, OneTenantsScansLeaveRoomForAnothers) {
  uint64_t query_id = 0;
  for (int count = 0; count < 100; ++count) query_id = Start(MakeListing(kLargeTenant));
  EXPECT_EQ(Ask(MakeListing(kSmallTenant)).connections().count(), 3);
  EXPECT_THAT(answers_.at(query_id).error(), HasSubstr("too many"));
  EXPECT_EQ(answers_.size(), 101);
}

TEST_F(QueryServiceTest, SlicesEndByTimeAndTenantsTakeTurns) {
  clock_step_ = 20us;
  for (int count = 0; count < 8; ++count) Start(MakeListing(kLargeTenant));
  proto::SwitchQuery drops = MakeListing(kLargeTenant);
  drops.mutable_drops();
  for (int count = 0; count < 200; ++count) Start(drops);
  drops.set_tenant(kSmallTenant);
  EXPECT_TRUE(Ask(drops).has_drops());
  EXPECT_LE(std::ranges::find(answered_query_ids_, last_query_id_) - answered_query_ids_.begin(), 10);
  EXPECT_GT(slice_count_, 8 * kLargeConnectionCount / 10);
}

TEST_F(QueryServiceTest, MalformedQueriesAreAnsweredWithTheReason) {
  proto::SwitchQuery query = MakeListing(kSmallTenant);
  query.mutable_connections()->mutable_filter()->set_prefix("x");
  EXPECT_THAT(Ask(query).error(), HasSubstr("filter.prefix"));
  query.mutable_trace()->set_source_port(kSmallTenant + 1);
  EXPECT_THAT(Ask(query).error(), HasSubstr("source_address"));
  proto::Change change = policy::testing::PutRule(99, kSmallTenant, proto::Rule::INGRESS);
  change.mutable_put_rule()->set_remote_prefix("x");
  *query.mutable_dry_run()->mutable_deltas() = MakeDeltas(kSmallTenant, {change});
  EXPECT_THAT(Ask(query).error(), HasSubstr("remote_prefix"));
  query.set_format_version(2);
  EXPECT_THAT(Ask(query).error(), HasSubstr("format_version"));
}

}  // namespace
}  // namespace epochwall::vswitch
