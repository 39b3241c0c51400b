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
  void Announce(PortId id, const IpAddress& address, bool is_withdrawal = false) {
    requester_.HandleAnnouncement(now_, *store_.FindPort(id)->tenant, *store_.FindPort(id), {{address}, is_withdrawal});
  }
  std::vector<ClaimRequest> TakeRequestsAfter(Duration delay) { return requester_.TakeRequests(now_ += delay, store_); }

  const IpAddress address_ = ParseAddress("10.0.0.10");
  policy::Store store_;
  ClaimRequester requester_;
  Instant now_;
};

TEST_F(ClaimRequesterTest, RepeatsARequestUntilThePolicyHasTheClaim) {
  PutPort(kPrimary, 5);
  Announce(kStandby, address_);
  const ClaimRequest expected{kStandby, 1, {{address_, 5}}};
  EXPECT_THAT(TakeRequestsAfter(0s), ElementsAre(expected));
  Announce(kStandby, address_);
  EXPECT_THAT(TakeRequestsAfter(100ms), IsEmpty());
  EXPECT_THAT(TakeRequestsAfter(100ms), ElementsAre(expected));
  PutPort(kStandby, 6);
  EXPECT_THAT(TakeRequestsAfter(200ms), IsEmpty());
  Announce(kStandby, address_);
  EXPECT_EQ(requester_.GetNextDeadline(), Instant::max());
}

TEST_F(ClaimRequesterTest, IgnoresAnAddressThatAClaimCannotMove) {
  Announce(kStandby, ParseAddress("10.1.0.1"));    // Not its own.
  Announce(kAppliance, ParseAddress("10.1.0.1"));  // Its own alone.
  Announce(kAppliance, address_);                  // Others have a longer prefix.
  EXPECT_EQ(requester_.GetNextDeadline(), Instant::max());
}

TEST_F(ClaimRequesterTest, DiscardsAnOutdatedAnnouncement) {
  const std::vector<std::function<void()>> events = {[&] { Announce(kStandby, address_, /*is_withdrawal=*/true); },
                                                     [&] { PutPort(kPrimary, 7); },
                                                     [&] { PutPort(kStandby, 0, /*binding=*/8); }, [&] { now_ += 3s; }};
  for (const auto& run_event : events) {
    Announce(kStandby, address_);
    EXPECT_THAT(TakeRequestsAfter(0s), SizeIs(1));
    run_event();
    EXPECT_THAT(TakeRequestsAfter(200ms), IsEmpty());
  }
}

TEST_F(ClaimRequesterTest, RequestsNothingDuringAnUpgrade) {
  store_ = policy::Store();
  PutPort(kPrimary);
  PutPort(kStandby);
  Announce(kStandby, address_);
  EXPECT_THAT(TakeRequestsAfter(0s), IsEmpty());
}

TEST_F(ClaimRequesterTest, FloodingPortsTakeTurns) {
  constexpr uint64_t kPortCount = 20;
  for (uint64_t number = 100; number < 100 + kPortCount; ++number) {
    PutPort(PortId{number});
    for (uint32_t offset = 0; offset < 1000; ++offset) Announce(PortId{number}, IpAddress::FromV4(0x0a000000 + offset));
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
