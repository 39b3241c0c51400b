#include "switch/pipeline/announcement_recovery.h"

#include <gmock/gmock.h>

#include "protocol/policy/cluster_version.h"
#include "tests/fixtures/policy/changes.h"

namespace epochwall::datapath {
namespace {

using policy::ClaimRequest;
using ::testing::Contains;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr uint64_t kTenant = 1;
constexpr PortId kOwner{11};
constexpr PortId kStandby{12};

struct Guest {
  bool answers_probes = false;
  bool replies_to_echo = false;
};

constexpr Guest kHasAddress{.answers_probes = true};
constexpr Guest kLacksAddress{.replies_to_echo = true};
constexpr Guest kProxy{.answers_probes = true, .replies_to_echo = true};
constexpr Guest kSilent{};

// One instance serves as the switch of both ports.
class AnnouncementRecoveryTest : public ::testing::Test {
 protected:
  AnnouncementRecoveryTest() {
    proto::Change change;
    change.set_put_cluster_version(policy::kClusterVersion);
    Apply(0, change);
    PutPort(kOwner, 5);
    PutPort(kStandby);
  }

  void Apply(uint64_t scope, const proto::Change& change) {
    store_.Apply(store_.applied_epoch() + 1, policy::testing::MakeDeltas(scope, {change}));
  }
  void PutPort(PortId id, Epoch claim_epoch = 0, uint64_t previous_host = 0) {
    proto::Change change = policy::testing::PutPort(ToNumber(id), 2, 3, {"10.0.0.10/32"}, {});
    change.mutable_put_port()->set_binding(1);
    if (previous_host != 0) change.mutable_put_port()->add_previous_hosts(previous_host);
    if (claim_epoch != 0) {
      proto::AddressClaim& claim = *change.mutable_put_port()->add_claims();
      claim.set_address(address_.Encode());
      claim.set_epoch(claim_epoch);
    }
    Apply(kTenant, change);
  }
  void BindStandby() { recovery_.HandleBinding(*store_.FindPort(kStandby)); }
  // Returns the claim requests of one minute.
  std::vector<ClaimRequest> RunGuests(Guest owner, Guest standby = kHasAddress) {
    std::vector<ClaimRequest> requests;
    for (const Instant end = now_ + 60s; now_ < end; now_ += 10ms) {
      const AnnouncementRecovery::Messages messages = recovery_.Poll(now_, store_, is_current_);
      for (const ClaimRequester::Probe& probe : messages.probes) {
        ++probe_count_;
        if ((probe.port == kOwner ? owner : standby).answers_probes)
          recovery_.HandleAnnouncement(now_, probe.port, {.addresses = {address_}, .probe_nonce = probe.nonce});
      }
      for (const ClaimRequester::Probe& probe : messages.echo_requests) {
        if (owner.replies_to_echo)
          recovery_.HandleAnnouncement(now_, probe.port,
                                       {.addresses = {address_}, .probe_nonce = probe.nonce, .is_denial = true});
      }
      for (const AnnouncementRecovery::Query& query : messages.queries) {
        if (recovery_.HandleQuery(now_, *store_.FindPort(query.owner), query))
          recovery_.HandleDenialReport(now_, query);
      }
      std::ranges::copy(messages.requests, std::back_inserter(requests));
    }
    return requests;
  }

  const IpAddress address_ = policy::testing::ParseAddress("10.0.0.10");
  const ClaimRequest expected_request_{kStandby, 1, {{address_, 5}}};
  policy::Store store_;
  AnnouncementRecovery recovery_;
  bool is_current_ = true;
  int probe_count_ = 0;
  Instant now_;
};

TEST_F(AnnouncementRecoveryTest, OnlyADenialMovesTheAddress) {
  BindStandby();
  for (const Guest owner : {kHasAddress, kSilent, kProxy}) EXPECT_THAT(RunGuests(owner), IsEmpty());
  EXPECT_THAT(RunGuests(kLacksAddress), Contains(expected_request_));
}

TEST_F(AnnouncementRecoveryTest, AStandbyWithoutTheAddressGetsFewProbes) {
  BindStandby();
  EXPECT_THAT(RunGuests(kLacksAddress, kLacksAddress), IsEmpty());
  EXPECT_EQ(probe_count_, 9);
}

TEST_F(AnnouncementRecoveryTest, ALaterClaimEndsTheInquiry) {
  BindStandby();
  RunGuests(kHasAddress);
  PutPort(kOwner, 6);
  EXPECT_THAT(RunGuests(kLacksAddress), IsEmpty());
  EXPECT_EQ(recovery_.GetNextDeadline(), Instant::max());
}

TEST_F(AnnouncementRecoveryTest, AClaimThatACachedPolicyLackedDoesNotEndTheInquiry) {
  PutPort(kOwner, 4);
  is_current_ = false;
  BindStandby();
  RunGuests(kLacksAddress);
  PutPort(kOwner, 5);
  is_current_ = true;
  EXPECT_THAT(RunGuests(kLacksAddress), Contains(expected_request_));
}

TEST_F(AnnouncementRecoveryTest, AfterTheStartOnlyAMigratedPortIsProbed) {
  RunGuests(kLacksAddress);
  BindStandby();
  RunGuests(kLacksAddress);
  EXPECT_EQ(probe_count_, 0);
  PutPort(kStandby, 0, /*previous_host=*/4);
  BindStandby();
  EXPECT_THAT(RunGuests(kLacksAddress), Not(IsEmpty()));
}

TEST_F(AnnouncementRecoveryTest, APreloadedTenantIsPartOfTheStart) {
  recovery_.SetHasPendingTenants(true);
  RunGuests(kLacksAddress);
  recovery_.SetHasPendingTenants(false);
  BindStandby();
  EXPECT_THAT(RunGuests(kLacksAddress), Contains(expected_request_));
}

}  // namespace
}  // namespace epochwall::datapath
