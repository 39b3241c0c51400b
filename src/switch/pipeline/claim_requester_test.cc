#include "switch/pipeline/claim_requester.h"

#include <gmock/gmock.h>

#include "protocol/policy/cluster_version.h"
#include "tests/fixtures/policy/changes.h"

namespace epochwall::datapath {
namespace {

using policy::ClaimRequest;
using policy::testing::ParseAddress;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr uint64_t kTenant = 1;
constexpr PortId kPrimary{11};
constexpr PortId kStandby{12};
constexpr PortId kAppliance{13};

class ClaimRequesterTest : public ::testing::Test {
 protected:
  ClaimRequesterTest() {
    SetClusterVersion(policy::kClusterVersion);
    PutPort(kPrimary);
    PutPort(kStandby);
    Apply(kTenant, policy::testing::PutPort(ToNumber(kAppliance), 2, 3, {"0.0.0.0/0"}, {}));
    PollAfter(0s);
    now_ += 2s;
  }

  void Apply(uint64_t scope, const proto::Change& change) {
    store_.Apply(store_.applied_epoch() + 1, policy::testing::MakeDeltas(scope, {change}));
  }
  void SetClusterVersion(uint32_t version) {
    proto::Change change;
    change.set_put_cluster_version(version);
    Apply(0, change);
  }
  void PutPort(PortId id, Epoch claim_epoch = 0, Epoch binding = 1) {
    proto::Change change = policy::testing::PutPort(ToNumber(id), 2, 3, {"10.0.0.0/16"}, {});
    change.mutable_put_port()->set_binding(binding);
    if (claim_epoch != 0) {
      proto::AddressClaim& claim = *change.mutable_put_port()->add_claims();
      claim.set_address(address_.Encode());
      claim.set_epoch(claim_epoch);
    }
    Apply(kTenant, change);
  }
  void HandleMessage(PortId id, const packet::AddressAnnouncement& announcement) {
    requester_->HandleAnnouncement(now_, *store_.FindPort(id)->tenant, *store_.FindPort(id), announcement);
  }
  // With VRRP.
  void Advertise(PortId id, const IpAddress& address, bool is_withdrawal = false) {
    HandleMessage(id, {{address}, is_withdrawal, 1s});
  }
  void Announce(PortId id) { HandleMessage(id, {{address_}}); }
  void AnswerProbe(PortId id, uint32_t nonce) { HandleMessage(id, {.addresses = {address_}, .probe_nonce = nonce}); }
  ClaimRequester::Messages PollAfter(Duration delay) { return requester_->Poll(now_ += delay, store_, has_lease_); }
  std::vector<ClaimRequest> TakeRequestsAfter(Duration delay) { return PollAfter(delay).requests; }
  void ExpectProbeAndRequest(PortId id, uint32_t claim_epoch) {
    const ClaimRequester::Messages messages = PollAfter(200ms);
    EXPECT_THAT(messages.requests, IsEmpty());
    EXPECT_THAT(messages.probes, ElementsAre(ClaimRequester::Probe{id, address_, claim_epoch}));
    AnswerProbe(id, claim_epoch);
    EXPECT_THAT(TakeRequestsAfter(50ms), ElementsAre(ClaimRequest{id, 1, {{address_, claim_epoch}}}));
  }
  void ExpectIdle() {
    EXPECT_THAT(TakeRequestsAfter(200ms), IsEmpty());
    EXPECT_EQ(requester_->GetNextDeadline(), Instant::max());
  }

  const IpAddress address_ = ParseAddress("10.0.0.10");
  bool has_lease_ = true;
  policy::Store store_;
  conntrack::MemoryStorage storage_;
  conntrack::PageStore pages_{storage_, "host"};
  std::optional<ClaimRequester> requester_{std::in_place, pages_};
  Instant now_;
};

TEST_F(ClaimRequesterTest, RepeatsARequestUntilThePolicyHasTheClaim) {
  PutPort(kPrimary, 5);
  Advertise(kStandby, address_);
  const ClaimRequest expected{kStandby, 1, {{address_, 5}}};
  EXPECT_THAT(TakeRequestsAfter(0s), ElementsAre(expected));
  Advertise(kStandby, address_);
  EXPECT_THAT(TakeRequestsAfter(100ms), IsEmpty());
  EXPECT_THAT(TakeRequestsAfter(100ms), ElementsAre(expected));
  PutPort(kStandby, 6);
  EXPECT_THAT(TakeRequestsAfter(200ms), IsEmpty());
  Advertise(kStandby, address_);
  EXPECT_EQ(requester_->GetNextDeadline(), Instant::max());
}

TEST_F(ClaimRequesterTest, IgnoresAnAddressThatAClaimCannotMove) {
  Advertise(kStandby, ParseAddress("10.1.0.1"));    // Not its own.
  Advertise(kAppliance, ParseAddress("10.1.0.1"));  // Its own alone.
  Advertise(kAppliance, address_);                  // Others have a longer prefix.
  EXPECT_EQ(requester_->GetNextDeadline(), Instant::max());
}

TEST_F(ClaimRequesterTest, DiscardsAnOutdatedAnnouncement) {
  const std::vector<std::function<void()>> events = {[&] { Advertise(kStandby, address_, /*is_withdrawal=*/true); },
                                                     [&] { PutPort(kPrimary, 7); },
                                                     [&] { PutPort(kStandby, 0, /*binding=*/8); }, [&] { now_ += 1s; }};
  for (const auto& run_event : events) {
    Advertise(kStandby, address_);
    EXPECT_THAT(TakeRequestsAfter(0s), SizeIs(1));
    run_event();
    EXPECT_THAT(TakeRequestsAfter(200ms), IsEmpty());
  }
}

TEST_F(ClaimRequesterTest, VrrpCountsOnlyAnIntervalAfterALeaseHasLapsed) {
  has_lease_ = false;
  Advertise(kStandby, address_);
  Announce(kStandby);  // keepalived's gratuitous ARP.
  ExpectIdle();
  has_lease_ = true;
  for (int round = 0; round < 2; ++round) {
    Advertise(kStandby, address_);
    Announce(kStandby);
    ExpectIdle();
    now_ += 1s;
  }
  Advertise(kStandby, address_);
  EXPECT_THAT(TakeRequestsAfter(0s), SizeIs(1));
}

TEST_F(ClaimRequesterTest, EachRequestNeedsAnAnswerUntilThePortHasTheClaim) {
  PutPort(kPrimary, 5);
  Announce(kStandby);
  for (int round = 0; round < 50; ++round) ExpectProbeAndRequest(kStandby, 5);
  PutPort(kStandby, 6);
  AnswerProbe(kStandby, 5);
  ExpectIdle();
}

TEST_F(ClaimRequesterTest, AnAnswerReplacesOnlyTheClaimOfItsProbe) {
  PutPort(kPrimary, 5);
  Announce(kStandby);
  EXPECT_THAT(PollAfter(0s).probes, SizeIs(1));
  PutPort(kPrimary, 6);
  EXPECT_THAT(PollAfter(50ms).probes, SizeIs(1));
  AnswerProbe(kStandby, 5);
  ExpectProbeAndRequest(kStandby, 6);
}

TEST_F(ClaimRequesterTest, TheActiveOwnersAnnouncementOutlastsAConcurrentClaim) {
  PutPort(kPrimary, 5);
  Announce(kPrimary);
  ExpectProbeAndRequest(kPrimary, 5);
  PutPort(kStandby, 6);
  ExpectProbeAndRequest(kPrimary, 6);
  PutPort(kPrimary, 7);
  PutPort(kStandby, 8);
  ExpectIdle();
}

TEST_F(ClaimRequesterTest, AnAnnouncementAfterARequestNeedsAnotherClaim) {
  Announce(kStandby);
  ExpectProbeAndRequest(kStandby, 0);
  Announce(kStandby);
  ExpectProbeAndRequest(kStandby, 0);
  PutPort(kStandby, 6);
  ExpectProbeAndRequest(kStandby, 6);
  PutPort(kStandby, 7);
  ExpectIdle();
}

TEST_F(ClaimRequesterTest, ALateAnswerCountsAfterTheProbingHasEnded) {
  Announce(kStandby);
  for (int round = 0; round < 15; ++round) EXPECT_THAT(PollAfter(200ms).probes, SizeIs(1));
  ExpectIdle();
  AnswerProbe(kStandby, 0);
  EXPECT_THAT(TakeRequestsAfter(0s), SizeIs(1));
}

TEST_F(ClaimRequesterTest, AnAnnouncementSurvivesRestartsUntilItsClaim) {
  const auto restart = [&] {
    requester_.emplace(pages_);
    PollAfter(0s);
  };
  Announce(kStandby);
  for (int round = 0; round < 2; ++round) {
    restart();
    ExpectProbeAndRequest(kStandby, 0);
  }
  PutPort(kStandby, 6);
  PutPort(kPrimary, 7);
  restart();
  ExpectIdle();
  EXPECT_THAT(SavedAnnouncements(pages_).ListRows(), IsEmpty());
}

TEST_F(ClaimRequesterTest, AMissedAnnouncementIsProbedAlsoAfterARestart) {
  requester_->AddMissedAnnouncement(kStandby, address_);
  requester_.emplace(pages_);
  PollAfter(0s);
  ExpectProbeAndRequest(kStandby, 0);
}

TEST_F(ClaimRequesterTest, RequestsNothingDuringAnUpgrade) {
  store_ = policy::Store();
  PutPort(kPrimary);
  PutPort(kStandby);
  Advertise(kStandby, address_);
  EXPECT_THAT(TakeRequestsAfter(0s), IsEmpty());
}

TEST_F(ClaimRequesterTest, FloodingPortsTakeTurns) {
  constexpr uint64_t kPortCount = 20;
  for (uint64_t number = 100; number < 100 + kPortCount; ++number) {
    PutPort(PortId{number});
    for (uint32_t offset = 0; offset < 1000; ++offset)
      Advertise(PortId{number}, IpAddress::FromV4(0x0a000000 + offset));
  }
  std::set<PortId> served_ports;
  for (uint64_t round = 0; round < kPortCount / 2; ++round) {
    const std::vector<ClaimRequest> requests = TakeRequestsAfter(50ms);
    EXPECT_THAT(requests, SizeIs(2));
    for (const ClaimRequest& request : requests) {
      EXPECT_THAT(request.replaced_claims, SizeIs(policy::kMaxClaimsPerPort));
      served_ports.insert(request.port);
    }
  }
  EXPECT_THAT(served_ports, SizeIs(kPortCount));
}

}  // namespace
}  // namespace epochwall::datapath
