#include "protocol/policy/placement.h"

#include <gmock/gmock.h>

#include "tests/fixtures/policy/changes.h"

namespace epochwall::policy {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr HostNumber kA{1}, kB{2}, kC{3}, kD{4};
constexpr TenantId kTenant{10};
constexpr PortId kPort{20};

class PlacementTest : public ::testing::Test {
 protected:
  // Epochs 1 to 3.
  PlacementTest() {
    SetHolders(kA, {kC, kB});
    SetHolders(kB, {kC, kD});
    SetHost(kA);
  }

  Epoch GetNextEpoch() const { return store_.applied_epoch() + 1; }
  CommitResult Commit() { return store_.Apply(GetNextEpoch(), log_.TakeDeltas()); }
  CommitResult SetHost(HostNumber host) {
    log_.SetHost(GetNextEpoch(), kTenant, kPort, host);
    return Commit();
  }
  CommitResult SetHolders(HostNumber host, std::vector<HostNumber> holders) {
    log_.SetHolders(GetNextEpoch(), host, std::move(holders));
    return Commit();
  }
  bool ExecuteRequest(HostNumber host, const PlacementRequest& request) {
    log_.ExecuteRequest(GetNextEpoch(), host, DecodePlacementRequest(EncodePlacementRequest(request)));
    return !Commit().placement_changes.empty();
  }
  Placement GetPlacement() const { return store_.FindPlacement(kPort).value(); }

  testing::PlacementLog log_;
  Store store_{Store::Role::kDistribute};
};

TEST_F(PlacementTest, KeptHoldersKeepTheirListing) {
  EXPECT_EQ(GetPlacement(), (Placement{kTenant, kA, 3, 3, {{kB, 3}, {kC, 3}}}));
  const CommitResult result = SetHolders(kA, {kB, kD});
  EXPECT_TRUE(result.holders_changed);
  EXPECT_THAT(result.placement_changes, ElementsAre(kPort));
  EXPECT_THAT(store_.ListHostsOfScope(GetPlacementScope(kA)), ElementsAre(kA, kB, kD));
  SetHolders(kA, {kB, kC, kD});
  EXPECT_EQ(GetPlacement(), (Placement{kTenant, kA, 3, 5, {{kB, 3}, {kC, 5}, {kD, 4}}}));
}

TEST_F(PlacementTest, MigrationKeepsTheHoldersAndAddsThePreviousHost) {
  EXPECT_THAT(SetHost(kB).placement_changes, ElementsAre(kPort));
  const std::vector<Listing> holders{{kA, 3, true}, {kB, 3, true}, {kC, 3, true}, {kD, 4}};
  EXPECT_EQ(GetPlacement(), (Placement{kTenant, kB, 4, 4, holders, /*first_binding=*/0, /*prepared_epoch=*/3}));
  EXPECT_THAT(store_.ListPlacedPorts(), ElementsAre(kPort));
  EXPECT_THAT(store_.ListHostsOfScope(GetPlacementScope(kB)), ElementsAre(kA, kB, kC, kD));
}

TEST_F(PlacementTest, UnboundPortKeepsItsHoldersWhenItsLastHostReplacesThem) {
  SetHost({});
  SetHolders(kA, {kD});
  const std::vector<Listing> expected = {{kA, 3, true}, {kB, 3, true}, {kC, 3, true}};
  EXPECT_EQ(GetPlacement(), (Placement{kTenant, {}, 4, 4, expected}));
  SetHost(kD);
  EXPECT_EQ(GetPlacement(), (Placement{kTenant, kD, 6, 6, expected}));
}

TEST_F(PlacementTest, RenewedListingKeepsItsFirstEpochAndIsNeverUndone) {
  const auto delist = [&](Epoch since, bool is_renewal) {
    return ExecuteRequest(kA, {.delistings = {{kPort, 3, {kB, since}, /*is_restored=*/true, is_renewal}}});
  };
  EXPECT_TRUE(delist(3, /*is_renewal=*/true));
  EXPECT_TRUE(delist(4, /*is_renewal=*/true));
  EXPECT_THAT(GetPlacement().holders, ElementsAre(Listing{kB, 5, true, 3}, Listing{kC, 3}));
  EXPECT_FALSE(delist(4, /*is_renewal=*/true));
  EXPECT_TRUE(delist(5, /*is_renewal=*/false));
  EXPECT_THAT(GetPlacement().holders, ElementsAre(Listing{kB, 7, true}, Listing{kC, 3}));
  SetHolders(kA, {kC});
  EXPECT_TRUE(delist(7, /*is_renewal=*/false));
  EXPECT_THAT(GetPlacement().holders, ElementsAre(Listing{kC, 3}));
}

TEST_F(PlacementTest, DeferredListingKeepsItsFirstWriterAndIsNeverUndone) {
  const auto defer = [&](HostNumber holder, uint64_t writer) {
    return ExecuteRequest(
        kA, {.delistings = {{.port = kPort, .binding = 3, .listing = {holder, 3}, .deferring_writer = writer}}});
  };
  EXPECT_TRUE(defer(kB, 71));
  EXPECT_TRUE(defer(kC, 71));
  EXPECT_FALSE(defer(kB, 73));
  EXPECT_FALSE(ExecuteRequest(kA, {.delistings = {{kPort, 3, {kB, 3}, /*is_restored=*/true, /*is_renewal=*/true}}}));
  EXPECT_TRUE(ExecuteRequest(kA, {.delistings = {{kPort, 3, {kB, 3}}}}));
  EXPECT_THAT(GetPlacement().holders, ElementsAre(Listing{kB, 8, true}, Listing{kC, 3, true, 0, 71, 0, 5}));
  SetHost(kC);
  EXPECT_EQ(GetPlacement().holders.back(), (Listing{kC, 3, true, 0, 71, 0, 5}));
  SetHost(kD);
  EXPECT_EQ(GetPlacement().holders.back(), (Listing{kC, 9, true, 0, 0, 3}));
}

TEST_F(PlacementTest, ListingThatReplacesAnExceptionIsLaterThanEachDeferral) {
  SetHost(kB);
  EXPECT_TRUE(
      ExecuteRequest(kB, {.delistings = {{.port = kPort, .binding = 4, .listing = {kA, 3}, .deferring_writer = 71}}}));
  EXPECT_TRUE(ExecuteRequest(kB, {.delistings = {{kPort, 4, {kC, 3}}}}));
  EXPECT_EQ(GetPlacement().holders[2], (Listing{kC, 6, true}));
}

TEST_F(PlacementTest, DeferredHostKeepsNonTcpEntriesThroughRenewalsAndFurtherDeferrals) {
  const auto change_listing = [&](bool is_renewal) {
    const Placement placement = GetPlacement();
    EXPECT_TRUE(ExecuteRequest(placement.host,
                               {.delistings = {{.port = kPort,
                                                .binding = placement.binding,
                                                .listing = *std::ranges::find(placement.holders, kC, &Listing::host),
                                                .is_restored = true,
                                                .is_renewal = is_renewal,
                                                .deferring_writer = is_renewal ? 0U : 71U}}}));
  };
  change_listing(/*is_renewal=*/true);
  change_listing(/*is_renewal=*/false);
  SetHost(kC);
  SetHost(kA);
  EXPECT_EQ(GetPlacement().holders.back(), (Listing{kC, 6, true, 0, 0, 3}));
  change_listing(/*is_renewal=*/true);
  change_listing(/*is_renewal=*/false);
  EXPECT_EQ(GetPlacement().holders.back(), (Listing{kC, 8, true, 6, 71, 3, 9}));
  SetHost(kC);
  SetHost({});
  EXPECT_EQ(GetPlacement().holders.back(), (Listing{kC, 10, true, 0, 0, 3}));
}

TEST_F(PlacementTest, OutdatedOrInvalidRequestsChangeNothing) {
  EXPECT_FALSE(ExecuteRequest(kA, {std::vector{kD}, 0}));
  EXPECT_FALSE(ExecuteRequest(kA, {std::vector{kA}, 1}));
  EXPECT_FALSE(ExecuteRequest(kA, {std::vector{kB, kC}, 1}));
  EXPECT_FALSE(ExecuteRequest(kA, {std::vector(kMaxHolderCount + 1, kD), 1}));
  EXPECT_TRUE(ExecuteRequest(kA, {std::vector<HostNumber>(), 1}));
  SetHost(kB);
  const Epoch binding = store_.applied_epoch();
  EXPECT_FALSE(ExecuteRequest(kA, {.delistings = {{kPort, binding, {kA, 3}}}}));
  EXPECT_FALSE(ExecuteRequest(kB, {.delistings = {{kPort, 3, {kA, 3}}}}));
  EXPECT_FALSE(ExecuteRequest(kB, {.delistings = {{kPort, binding, {kA, 2}}}}));
  EXPECT_TRUE(ExecuteRequest(kB, {.delistings = {{kPort, binding, {kA, 3}}}}));
  EXPECT_THAT(store_.ListHostsOfScope(GetPlacementScope(kB)), ElementsAre(kB, kC, kD));
}

TEST_F(PlacementTest, EmptyScopeIsNeitherListedNorHeld) {
  SetHost(kD);
  log_.DeletePort(kPort);
  Commit();
  EXPECT_FALSE(store_.HasScope(GetPlacementScope(kD)));
  EXPECT_THAT(store_.ListHostsOfScope(GetPlacementScope(kD)), IsEmpty());
}

TEST_F(PlacementTest, SlicesReproduceAScopeAfterItsRemoval) {
  for (uint64_t number = 30; number < 40; ++number) log_.SetHost(GetNextEpoch(), kTenant, PortId{number}, kA);
  Commit();
  const ScopeId scope = GetPlacementScope(kA);
  const Deltas removal = testing::MakeDeltas(ToNumber(scope), {}, proto::ScopeDelta::REMOVAL);
  Deltas deltas = removal;
  for (ExportCursor cursor; cursor.section != ExportCursor::Section::kEnd;) {
    *deltas.Add() = store_.ExportSlice(scope, cursor, 30);
  }
  EXPECT_GT(deltas.size(), 3);
  Store holder;
  holder.Apply(1, deltas);
  EXPECT_EQ(holder.ExportScope(scope).SerializeAsString(), store_.ExportScope(scope).SerializeAsString());
  EXPECT_EQ(holder.Apply(2, removal).placement_changes, store_.ListPlacedPorts());
  EXPECT_THAT(holder.ListScopes(), ElementsAre(ScopeId::kCluster));
}

TEST_F(PlacementTest, ScopeCannotChangeItsKind) {
  const proto::Change rule = testing::PutRule(30, 31, proto::Rule::INGRESS);
  EXPECT_THROW(store_.Apply(4, testing::MakeDeltas(ToNumber(kA), {rule})), InvalidDelta);
  store_.Apply(4, testing::MakeDeltas(ToNumber(kD), {rule}));
  EXPECT_THROW(SetHost(kD), InvalidDelta);
}

}  // namespace
}  // namespace epochwall::policy
