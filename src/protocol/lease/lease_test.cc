#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "protocol/lease/lease_set.h"
#include "protocol/lease/nonce_table.h"
#include "protocol/lease/timings.h"

namespace epochwall::lease {
namespace {

constexpr Instant kStart(100s);

TEST(LeaseSetTest, BothGatesAreClosedWithoutALease) {
  const LeaseSet leases;
  EXPECT_EQ(leases.GetFloor(kStart).epoch, kInfiniteEpoch);
  EXPECT_LE(leases.GetDeliveryExpiry(kInfiniteEpoch), kStart);
  EXPECT_FALSE(leases.CanAdmit(kStart, 5));
  EXPECT_FALSE(leases.FindGrant(kStart, 5));
  EXPECT_TRUE(leases.NeedsPeerLease(kStart, 5));
}

TEST(LeaseSetTest, FloorRisesAsLeasesExpire) {
  LeaseSet leases;
  leases.Add(kStart, {9, kStart + 2s}, Grantor::kRelay);
  leases.Add(kStart, {5, kStart + 1s}, Grantor::kRelay);
  EXPECT_EQ(leases.GetFloor(kStart), (Lease{5, kStart + 1s}));
  EXPECT_EQ(leases.GetFloor(kStart + 1s).epoch, 9);
  EXPECT_EQ(leases.GetFloor(kStart + 2s).epoch, kInfiniteEpoch);
  EXPECT_EQ(leases.GetDeliveryExpiry(8), kStart + 1s);
  EXPECT_EQ(leases.FindGrant(kStart + 400ms, 8)->remaining, 600ms);
}

TEST(LeaseSetTest, AdmissionNeedsARelayLeaseThatTheAppliedEpochSatisfies) {
  LeaseSet leases;
  leases.Add(kStart, {3, kStart + 1800ms}, Grantor::kPeer);
  leases.Add(kStart, {7, kStart + 1500ms}, Grantor::kRelay);
  EXPECT_FALSE(leases.CanAdmit(kStart, 6));
  EXPECT_TRUE(leases.NeedsPeerLease(kStart, 6));
  EXPECT_TRUE(leases.CanAdmit(kStart, 7));
  EXPECT_FALSE(leases.NeedsPeerLease(kStart, 7));
  EXPECT_FALSE(leases.CanAdmit(kStart + 1500ms, 7));
  EXPECT_EQ(leases.GetDeliveryExpiry(7), kStart + 1800ms);
}

TEST(LeaseSetTest, NeverExceedsTheLeasesAddedAndKeepsTheNewestWhenFull) {
  std::mt19937_64 random(1);
  LeaseSet leases;
  std::vector<Lease> added;
  for (int step = 0; step < 2000; ++step) {
    const Instant now = kStart + step * 10ms;
    added.push_back({step + random() % 5, now + 1700ms + random() % 30 * 1ms});
    leases.Add(now, added.back(), Grantor::kRelay);
    const Epoch epoch = step - std::min<Epoch>(step, random() % 150);
    Instant expected = Instant::min();
    for (const Lease& lease : added) expected = lease.epoch <= epoch ? std::max(expected, lease.expiry) : expected;
    ASSERT_LE(leases.GetDeliveryExpiry(epoch), expected);
    ASSERT_GE(leases.GetDeliveryExpiry(kInfiniteEpoch), added.back().expiry);
  }
}

TEST(NonceTableTest, LeaseCountsFromTheRequestLessDrift) {
  NonceTable nonces(1);
  const uint64_t nonce = nonces.Issue(kStart);
  EXPECT_EQ(nonces.Redeem(kStart + 700ms, nonce, {4, 1s}), (Lease{4, kStart + 998ms}));
  EXPECT_FALSE(nonces.Redeem(kStart + 700ms, nonce, {4, 1s}));
  EXPECT_FALSE(nonces.Redeem(kStart + 1s, nonces.Issue(kStart), {4, 1s}));
}

TEST(NonceTableTest, RejectsForeignAndOverwrittenNonces) {
  NonceTable nonces(1);
  const uint64_t first = nonces.Issue(kStart);
  EXPECT_FALSE(nonces.Redeem(kStart, NonceTable(2).Issue(kStart), {4, 1s}));
  for (size_t index = 0; index < NonceTable::kCapacity; ++index) nonces.Issue(kStart);
  EXPECT_FALSE(nonces.Redeem(kStart, first, {4, 1s}));
  EXPECT_FALSE(NonceTable(3).Redeem(Instant(), 0, {4, 1s}));
}

TEST(NonceTableTest, CapsTheRemainingTime) {
  NonceTable nonces(1);
  EXPECT_LT(nonces.Redeem(kStart, nonces.Issue(kStart), {4, Duration::max()})->expiry, kStart + kLeaseDuration);
  EXPECT_FALSE(nonces.Redeem(kStart, nonces.Issue(kStart), {4, Duration::min()}));
}

}  // namespace
}  // namespace epochwall::lease
