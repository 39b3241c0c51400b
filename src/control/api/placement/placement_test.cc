#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

using policy::Listing;
using testing::ElementsAre;
using testing::IsEmpty;

// Port $10 is on host-0, whose holder is host-2.
class PlacementTest : public CatalogTest {
 protected:
  PlacementTest() {
    Call(admin_, R"(POST /v1/hosts {"host": {"host_id": "host-2", "tunnel_address": "127.0.0.3:6081"}})");
    for (const policy::Host* host : catalog_.GetPolicy().ListHosts()) hosts_.push_back(host->number);
    const json::value port = Create("port", R"("id": "$10", "network_id": "$1")");
    port_ = PortId{port.at_pointer("/binding:vif_details/port_number").to_number<uint64_t>()};
    EXPECT_TRUE(SetHolders({hosts_[2]}));
    first_binding_ = BindPort("host-0");
  }

  static std::string FormatBinding(std::string_view host_id) {
    return fmt::format(
        R"({{"method": "PUT", "path": "/v2.0/ports/$10", "body": {{"port": {{"binding:host_id": "{}"}}}}}})", host_id);
  }
  HttpResponse SendTransaction(const std::vector<std::string>& operations) {
    return Send(admin_, fmt::format(R"(POST /v1/transactions {{"operations": [{}]}})", fmt::join(operations, ",")));
  }
  Epoch BindPort(std::string_view host_id) {
    EXPECT_EQ(SendTransaction({FormatBinding(host_id)}).status, 200);
    return GetHead();
  }
  bool SetHolders(std::vector<HostNumber> holders) {
    const Epoch epoch = catalog_.GetPolicy().GetHostPlacement(hosts_[0]).epoch;
    return catalog_.ExecutePlacementBatch({.requests = {{"host-0", {std::move(holders), epoch}}}});
  }
  policy::Placement GetPlacement(const policy::Store& store) const {
    policy::Placement placement = store.FindPlacement(port_).value();
    EXPECT_EQ(placement.binding, store.FindPort(port_)->binding);
    EXPECT_EQ(placement.host, store.FindPort(port_)->host_number);
    return placement;
  }
  std::vector<Listing> ListHolders() const { return GetPlacement(catalog_.GetPolicy()).holders; }
  policy::Placement RestoreBackup(const RowMap& rows, const Catalog* live, bool keeps_saved_bindings = false) {
    Catalog restored(MakeTestOptions());
    for (const auto& [key, value] : rows) restored.LoadRow(key, value);
    restored.FinishLoading(GetHead());
    restored.RaiseGeneration(1);
    restored.RestorePlacements(live, keeps_saved_bindings);
    const std::vector<proto::ScopeDelta> snapshots = restored.ExportSnapshots();
    policy::Store store;
    store.Apply(kRestoreEpoch, {snapshots.begin(), snapshots.end()});
    return GetPlacement(store);
  }

  static constexpr Epoch kRestoreEpoch = Epoch{1} << kGenerationShift;
  std::vector<HostNumber> hosts_;
  PortId port_{};
  Epoch first_binding_ = 0;
};

TEST_F(PlacementTest, RecordFollowsThePortUntilItsDeletion) {
  Call(R"(PUT /v2.0/ports/$10 {"port": {"security_groups": ["$3"]}})");
  EXPECT_THAT(ListHolders(), ElementsAre(Listing{hosts_[2], first_binding_}));
  BindPort("");
  const Epoch binding = BindPort("host-1");
  Call(fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", first_binding_));
  EXPECT_EQ(GetPlacement(catalog_.GetPolicy()).binding, binding);
  EXPECT_THAT(ListHolders(),
              ElementsAre(Listing{hosts_[0], first_binding_, true}, Listing{hosts_[2], first_binding_, true}));
  Call("DELETE /v2.0/ports/$10");
  EXPECT_THAT(catalog_.GetPolicy().ListPlacedPorts(), IsEmpty());
}

TEST_F(PlacementTest, ExemptPortKeepsRemovedHolderAsException) {
  const policy::PlacementRequest request{.holders = {{hosts_[1]}},
                                         .holders_epoch = catalog_.GetPolicy().GetHostPlacement(hosts_[0]).epoch,
                                         .exempt_ports = {port_, PortId{1}}};
  ASSERT_TRUE(catalog_.ExecutePlacementBatch({.requests = {{"host-0", request}}}));
  EXPECT_THAT(ListHolders(), ElementsAre(Listing{hosts_[1], GetHead()}, Listing{hosts_[2], first_binding_, true}));
}

TEST_F(PlacementTest, TransactionMovesAPortOnceOrNotAtAll) {
  EXPECT_EQ(SendTransaction({FormatBinding("host-1"), FormatBinding("missing")}).status, 400);
  EXPECT_EQ(GetPlacement(catalog_.GetPolicy()).binding, first_binding_);
  SendTransaction({FormatBinding("host-1"), FormatBinding("host-0")});
  EXPECT_EQ(GetPlacement(catalog_.GetPolicy()).binding, GetHead());
  EXPECT_THAT(ListHolders(),
              ElementsAre(Listing{hosts_[0], first_binding_, true}, Listing{hosts_[2], first_binding_, true}));
}

TEST_F(PlacementTest, RequestsChangeNoResourceAndNeedRegisteredHosts) {
  const json::value port = Call("GET /v2.0/ports/$10");
  EXPECT_FALSE(SetHolders({HostNumber{ToNumber(port_)}}));
  EXPECT_FALSE(catalog_.ExecutePlacementBatch({.requests = {{"missing", {std::vector{hosts_[0]}}}}}));
  EXPECT_TRUE(SetHolders({hosts_[1]}));
  EXPECT_EQ(Call("GET /v2.0/ports/$10"), port);
}

TEST_F(PlacementTest, UnreadExceptionStaysUntilTheBindingIsFenced) {
  const Epoch binding = BindPort("host-1");
  const auto delist = [&](HostNumber holder, bool is_restored, Epoch fenced_epoch) {
    const policy::PlacementRequest request{.delistings = {{port_, binding, {holder, first_binding_}, is_restored}}};
    return catalog_.ExecutePlacementBatch({.requests = {{"host-1", request}}, .fenced_epoch = fenced_epoch});
  };
  EXPECT_FALSE(delist(hosts_[0], false, binding - 1));
  EXPECT_TRUE(delist(hosts_[2], true, binding - 1));
  EXPECT_TRUE(delist(hosts_[0], false, binding));
  EXPECT_THAT(ListHolders(), IsEmpty());
}

TEST_F(PlacementTest, DeletedHostIsDelistedOnceTheBindingIsFencedEvenByAnotherController) {
  const Epoch binding = BindPort("host-1");
  Call(admin_, "DELETE /v1/hosts/host-0");
  EXPECT_FALSE(catalog_.GetPolicy().HasScope(policy::GetPlacementScope(hosts_[0])));
  EXPECT_FALSE(catalog_.ExecutePlacementBatch({.fenced_epoch = binding - 1}));
  catalog_.FailOver();
  EXPECT_TRUE(catalog_.ExecutePlacementBatch({.fenced_epoch = binding}));
  EXPECT_THAT(ListHolders(), ElementsAre(Listing{hosts_[2], first_binding_, true}));
}

TEST_F(PlacementTest, OperatorDelistsAHostOnce) {
  EXPECT_EQ(Send("POST /v1/hosts/host-2/delist").status, 403);
  EXPECT_EQ(Send(admin_, "POST /v1/hosts/missing/delist").status, 404);
  EXPECT_EQ(Send(admin_, "DELETE /v1/hosts/host-2/delist").status, 405);
  EXPECT_EQ(Send(admin_, "POST /v1/hosts/host-2/delist").status, 202);
  EXPECT_TRUE(catalog_.ExecutePlacementBatch({}));
  EXPECT_THAT(ListHolders(), IsEmpty());
  EXPECT_TRUE(SetHolders({hosts_[2]}));
  EXPECT_THAT(ListHolders(), ElementsAre(Listing{hosts_[2], GetHead()}));
}

TEST_F(PlacementTest, DelistedHolderOfAnUnboundPortIsReplaced) {
  const Epoch unbinding = BindPort("");
  EXPECT_TRUE(SetHolders({hosts_[1], hosts_[2]}));
  Call(admin_, "DELETE /v1/hosts/host-2");
  EXPECT_TRUE(catalog_.ExecutePlacementBatch({.fenced_epoch = unbinding}));
  EXPECT_THAT(ListHolders(),
              ElementsAre(Listing{hosts_[0], first_binding_, true}, Listing{hosts_[1], GetHead(), true}));
}

TEST_F(PlacementTest, RestoreKeepsLivePlacements) {
  const RowMap backup = CopyRows(catalog_.GetCatalog());
  BindPort("host-1");
  const Epoch binding = BindPort("host-0");
  const policy::Placement restored = RestoreBackup(backup, &catalog_.GetCatalog());
  EXPECT_EQ(restored.binding, binding);
  EXPECT_EQ(restored.holders, ListHolders());
}

TEST_F(PlacementTest, RestoreGivesADeletedPortANewBinding) {
  const RowMap backup = CopyRows(catalog_.GetCatalog());
  Call("DELETE /v2.0/ports/$10");
  EXPECT_EQ(RestoreBackup(backup, &catalog_.GetCatalog()).binding, kRestoreEpoch);
}

TEST_F(PlacementTest, RestoreWithoutALiveCatalogTrustsNoReplica) {
  BindPort("host-1");
  const Epoch binding = BindPort("host-0");
  const policy::Placement restored =
      RestoreBackup(CopyRows(catalog_.GetCatalog()), nullptr, /*keeps_saved_bindings=*/true);
  EXPECT_EQ(restored.binding, binding);
  EXPECT_THAT(restored.holders, ElementsAre(Listing{hosts_[2], kRestoreEpoch}));
}

TEST_F(PlacementTest, RestoreWithoutALiveCatalogStartsNewBindingsByDefault) {
  BindPort("host-1");
  BindPort("host-0");
  const policy::Placement restored = RestoreBackup(CopyRows(catalog_.GetCatalog()), nullptr);
  EXPECT_EQ(restored.binding, kRestoreEpoch);
  EXPECT_THAT(restored.holders, ElementsAre(Listing{hosts_[2], kRestoreEpoch}));
}

TEST(PlacementUpgradeTest, ProceedsInStepsBetweenMigrations) {
  constexpr size_t kPortCount = 9'000;
  const auto execute = [](Catalog& catalog, const std::string& text) {
    const HttpResponse response = catalog.Execute(MakeTestRequest(kTestAdminToken, text), MakeTestTime(0s)).response;
    ASSERT_LT(response.status, 300) << response.body;
  };
  Catalog source(MakeTestOptions());
  execute(source, R"(POST /v1/hosts {"hosts": [{"host_id": "a", "tunnel_address": "127.0.0.1:1"},
                                               {"host_id": "b", "tunnel_address": "127.0.0.1:2"}]})");
  execute(source, R"(PUT /v2.0/quotas/operator {"quota": {"port": -1}})");
  execute(source, R"(POST /v2.0/networks {"network": {"id": "$0"}})");
  for (size_t index = 1; index <= kPortCount && !HasFailure(); ++index) {
    execute(source,
            fmt::format(R"(POST /v2.0/ports {{"port": {{"id": "${}", "network_id": "$0", "binding:host_id": "a"}}}})",
                        index));
  }
  Catalog catalog(MakeTestOptions());
  for (auto [key, value] : CopyRows(source)) {
    if (GetRowType(key) == RowType::kCounter) {
      auto counter = ParseRow<proto::CatalogCounter>(value);
      counter.set_format_version(1);
      value = counter.SerializeAsString();
    }
    if (GetRowType(key) != RowType::kPortPlacement) catalog.LoadRow(key, value);
  }
  catalog.FinishLoading(source.GetHeadEpoch());

  EXPECT_TRUE(catalog.ExecutePlacementBatch({}, Instant()));
  execute(catalog, fmt::format(R"(PUT /v2.0/ports/${} {{"port": {{"binding:host_id": "b"}}}})", kPortCount));
  EXPECT_TRUE(catalog.ExecutePlacementBatch({}, Instant()));
  EXPECT_TRUE(catalog.ExecutePlacementBatch({}, Instant()));
  EXPECT_FALSE(catalog.ExecutePlacementBatch({}, Instant()));
  const std::vector<uint64_t> numbers = catalog.GetPlacements().ListNumbers(RowType::kPortPlacement);
  ASSERT_EQ(numbers.size(), kPortCount);
  EXPECT_THAT(catalog.GetPlacements().FindRecord(PortId{numbers.back()}).value().exceptions,
              ElementsAre(Listing{HostNumber{catalog.ListHosts()[0].number()}, policy::kInitialBinding, true}));
}

}  // namespace
}  // namespace epochwall::api
