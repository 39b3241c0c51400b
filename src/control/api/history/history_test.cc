// History, diff and rollback.
#include "control/api/history/retention.h"
#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

class HistoryTest : public CatalogTest {
 protected:
  HttpResponse RollBack(Epoch epoch) { return Send(fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch)); }
  std::string ExportTenant() {
    const auto tenant =
        catalog_.GetCatalog().Authenticate(ParsedRequest(MakeTestRequest(tenant_.token, "GET /")), WallTime())->tenant;
    return catalog_.GetPolicy().ExportScope(tenant).DebugString();
  }
};

TEST_F(HistoryTest, ListsWhoChangedWhatNewestFirst) {
  const Epoch start = GetHead();
  Call(FormatRule(R"("id": "$20", "protocol": "tcp")"));
  Call(neighbour_, FormatCreate("network", ""));
  Call(admin_, "DELETE /v2.0/security-group-rules/$20");
  Create("network", "");

  const json::value history = Call(fmt::format("GET /v1/history?since={}&resource_id=$3", start)).at("history");
  ASSERT_EQ(history.as_array().size(), 2);
  EXPECT_THAT(history.at(0), HasFields(R"({"actor": "operator", "request": "DELETE /v2.0/security-group-rules/$20"})"));
  EXPECT_THAT(history.at(0).at("changes").at(0), HasFields(R"({"action": "delete", "id": "$20", "after": null})"));
  EXPECT_EQ(history.at(1).at("changes").as_array().size(), 1);
  EXPECT_EQ(ListField(tenant_, fmt::format("/v1/history?before={}&limit=2", GetHead()), "epoch"),
            fmt::format("{} {}", start + 3, start + 1));

  const Caller caller =
      catalog_.GetCatalog().Authenticate(ParsedRequest(MakeTestRequest(tenant_.token, "GET /")), WallTime()).value();
  EXPECT_TRUE(catalog_.GetCatalog().IsEpochVisible(caller, start + 3));
  EXPECT_FALSE(catalog_.GetCatalog().IsEpochVisible(caller, start + 2));
}

TEST_F(HistoryTest, ADiffIsTheNetChange) {
  Create("address_group", R"("id": "$5", "addresses": ["10.0.0.1", "10.0.0.2"])");
  const Epoch start = GetHead();
  Call(FormatRule(R"("id": "$20")"));
  Call(R"(PUT /v2.0/address-groups/$5/remove_addresses {"addresses": ["10.0.0.1", "10.0.0.2"]})");
  Call(R"(PUT /v2.0/address-groups/$5/add_addresses {"addresses": ["10.0.0.2", "10.0.0.3"]})");
  Call("DELETE /v2.0/security-group-rules/$20");
  const json::value changes = Call(fmt::format("GET /v1/diff?from={}", start)).at("changes");
  ASSERT_EQ(changes.as_array().size(), 1);
  EXPECT_THAT(changes.at(0), HasFields(R"({"action": "update", "type": "address_group",
      "added_addresses": ["10.0.0.3/32"], "removed_addresses": ["10.0.0.1/32"]})"));
  EXPECT_THAT(Call(fmt::format("GET /v1/diff?from={}&to={}", start, start + 1)).at("changes").at(0),
              HasFields(R"({"action": "create", "id": "$20"})"));
  EXPECT_THAT(Send("GET /v1/diff?from=999"), IsError(400, "from. Reason: '999'"));
}

TEST_F(HistoryTest, RollbackRestoresGroupsRulesAndMembershipsAndCanItselfBeRolledBack) {
  Create("address_group", R"("id": "$5", "addresses": ["10.0.0.0/8"])");
  Call(FormatRule(R"("id": "$20", "remote_address_group_id": "$5")"));
  Create("port", R"("id": "$10", "network_id": "$1", "security_groups": ["$3"])");
  const Epoch good_epoch = GetHead();
  const std::string good_policy = ExportTenant();

  Create("security_group", R"("id": "$4")");
  Call(R"(PUT /v2.0/ports/$10 {"port": {"security_groups": ["$4"], "name": "kept"}})");
  Call("DELETE /v2.0/security-groups/$3");
  Call("DELETE /v2.0/address-groups/$5");
  Create("address_group", R"("id": "$5", "addresses": ["9.0.0.0/8"])");
  const Epoch bad_epoch = GetHead();
  const std::string bad_policy = ExportTenant();

  EXPECT_EQ(RollBack(good_epoch).status, 200);
  EXPECT_EQ(ExportTenant(), good_policy);
  EXPECT_THAT(Call("GET /v2.0/ports/$10").at("port"), HasFields(R"({"security_groups": ["$3"], "name": "kept"})"));
  EXPECT_THAT(Call("GET /v2.0/address-groups/$5").at("address_group"), HasFields(R"({"addresses": ["10.0.0.0/8"]})"));
  EXPECT_EQ(RollBack(bad_epoch).status, 200);
  EXPECT_EQ(ExportTenant(), bad_policy);
}

TEST_F(HistoryTest, ARestoredResourceRepeatsNoRevision) {
  Create("address_group", R"("id": "$5")");
  const Epoch created = GetHead();
  Call(R"(PUT /v2.0/address-groups/$5/add_addresses {"addresses": ["10.0.0.1"]})");
  Call("DELETE /v2.0/address-groups/$5");
  EXPECT_EQ(RollBack(created).status, 200);
  EXPECT_EQ(Send("DELETE /v2.0/address-groups/$5", {{"if-match", "revision_number=2"}}).status, 412);
  EXPECT_EQ(Send("DELETE /v2.0/address-groups/$5", {{"if-match", "revision_number=3"}}).status, 204);
}

TEST_F(HistoryTest, RollbackRefusesWhatItCannotRestore) {
  Call(admin_, FormatCreate("address_group", R"("id": "$5", "shared": true)"));
  Call(FormatRule(R"("id": "$20", "remote_address_group_id": "$5")"));
  const Epoch with_shared_group = GetHead();
  Call("DELETE /v2.0/security-group-rules/$20");
  Call(admin_, "DELETE /v2.0/address-groups/$5");
  EXPECT_THAT(RollBack(with_shared_group), IsError(409, "deleted shared address group $5"));

  const Epoch before_group = GetHead();
  Create("security_group", R"("id": "$4")");
  Create("port", R"("id": "$10", "network_id": "$1", "security_groups": ["$4"])");
  EXPECT_THAT(RollBack(before_group), IsError(409, "in use by port '$10'"));
  EXPECT_THAT(RollBack(0), IsError(400, "before the project was created"));
  EXPECT_THAT(RollBack(GetHead() + 1), IsError(400, "epoch"));
}

TEST_F(HistoryTest, OldEntriesExpire) {
  const Epoch start = GetHead();
  Create("network", "");
  catalog_.AdvanceTime(kHistoryRetention.max_age);
  Create("network", "");
  EXPECT_EQ(Call("GET /v1/history").at("oldest_epoch"), start + 1);
  EXPECT_THAT(RollBack(start), IsError(410, "HistoryExpired"));
  EXPECT_EQ(RollBack(start + 1).status, 200);
}

}  // namespace
}  // namespace epochwall::api
