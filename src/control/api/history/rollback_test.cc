// The limits of a rollback, and what other projects can do to one.
#include "control/api/history/retention.h"
#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

using RollbackTest = CatalogTest;

std::string FormatRollback(Epoch epoch) { return fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch); }

// Without CheckedCatalog, which copies every row after each request.
class LargeRollbackTest : public testing::Test {
 protected:
  std::string Call(const std::string& text) {
    const HttpResponse response = catalog.Execute(MakeTestRequest(kTestAdminToken, text), MakeTestTime({})).response;
    EXPECT_LT(response.status, 300) << response.body;
    return response.body;
  }

  Catalog catalog{MakeTestOptions()};
};

// The history has each group twice, and thus takes 5 MB of the record's 7.5 MB.
TEST_F(LargeRollbackTest, AnUpdateThatFillsTheRecordCommitsAndIsUndone) {
  json::array tags;
  for (int index = 0; index < 50; ++index) tags.emplace_back(fmt::format("{:x>255}", index));
  std::vector<std::string> operations;
  for (int index = 0; index < 190; ++index) {
    Call(fmt::format(R"(POST /v2.0/address-groups {{"address_group": {{"id": "${}", "tags": {}}}}})", index,
                     serialize(tags)));
    operations.push_back(fmt::format(
        R"({{"method": "PUT", "path": "/v2.0/address-groups/${}", "body": {{"address_group": {{"name": "new"}}}}}})",
        index));
  }
  const Epoch epoch = catalog.GetHeadEpoch();
  Call(fmt::format(R"(POST /v1/transactions {{"operations": [{}]}})", fmt::join(operations, ",")));
  Call(FormatRollback(epoch));
  EXPECT_EQ(Call("GET /v2.0/address-groups?name=new"), R"({"address_groups":[]})");
}

TEST_F(LargeRollbackTest, TheDeletionOfTheLargestAddressGroupIsUndone) {
  Call(R"(POST /v2.0/address-groups {"address_group": {"id": "$1"}})");
  for (int batch = 0; batch < 4; ++batch) {
    json::array addresses;
    for (int index = 0; index < 50'000; ++index) addresses.emplace_back(fmt::format("fd00:{}::{:x}", batch, index));
    Call("PUT /v2.0/address-groups/$1/add_addresses?fields=id " + serialize(json::object{{"addresses", addresses}}));
  }
  const Epoch epoch = catalog.GetHeadEpoch();
  Call("DELETE /v2.0/address-groups/$1");
  Call(FormatRollback(epoch));
  EXPECT_EQ(Call("GET /v2.0/address-groups/$1?fields=address_count"), R"({"address_group":{"address_count":200000}})");
}

TEST_F(LargeRollbackTest, ARollbackThatRemovesSevenMegabytesIsUndone) {
  std::vector<Epoch> epochs;
  for (int group = 0; group < 8; ++group) {
    json::array addresses;
    for (int index = 0; index < 60'000; ++index) addresses.emplace_back(fmt::format("fd00:{}::{:x}", group, index));
    Call("POST /v2.0/address-groups?fields=id " +
         serialize(json::object{{"address_group", {{"addresses", addresses}}}}));
    epochs.push_back(catalog.GetHeadEpoch());
  }
  const std::string list = "GET /v2.0/address-groups?fields=id&fields=address_count";
  const std::string expected = Call(list);
  Call(FormatRollback(epochs.front()));
  EXPECT_NE(Call(list), expected);
  Call(FormatRollback(epochs.back()));
  EXPECT_EQ(Call(list), expected);
}

TEST_F(LargeRollbackTest, NoRuleNamesTheRemainderOfASharedGroup) {
  const auto send = [&](const std::string& token, const std::string& text) {
    return catalog.Execute(MakeTestRequest(token, text), MakeTestTime({})).response;
  };
  const std::string token =
      ReadResponseText(send(kTestAdminToken, R"(POST /v1/projects {"project": {"name": "a"}})"), "/project/token");
  Call(R"(PUT /v2.0/quotas/operator {"quota": {"addresses_per_address_group": -1}})");
  Call(R"(POST /v2.0/address-groups {"address_group": {"id": "$1", "shared": true}})");
  for (int batch = 0; batch < 4; ++batch) {
    json::array addresses;
    for (int index = 0; index < 65'000; ++index) addresses.emplace_back(fmt::format("fd00:{}::{:x}", batch, index));
    Call("PUT /v2.0/address-groups/$1/add_addresses?fields=id " + serialize(json::object{{"addresses", addresses}}));
  }
  send(token, R"(POST /v2.0/security-groups {"security_group": {"id": "$2"}})");
  send(token, R"(POST /v2.0/security-group-rules {"security_group_rule":
      {"id": "$3", "security_group_id": "$2", "direction": "ingress", "remote_address_group_id": "$1"}})");
  const Epoch rule_epoch = catalog.GetHeadEpoch();
  ASSERT_EQ(send(token, "DELETE /v2.0/security-group-rules/$3").status, 204);

  ParsedRequest deletion(MakeTestRequest(kTestAdminToken, "DELETE /v2.0/address-groups/$1"));
  deletion.deletion_phase = DeletionPhase::kInSteps;
  Job first_step(catalog, deletion, MakeTestTime({}), {.is_background = true});
  first_step.Run();
  EXPECT_EQ(catalog.Execute(MakeTestRequest(token, FormatRollback(rule_epoch)), MakeTestTime({}), {.is_dry_run = true})
                .outcome,
            Execution::Outcome::kLocked);
  ASSERT_TRUE(first_step.Finish(MakeTestTime({}).monotonic).needs_another_step);
  const Epoch remainder_epoch = catalog.GetHeadEpoch();
  EXPECT_THAT(send(token, FormatRollback(rule_epoch)), IsError(409, "DeletionInProgress"));

  Call(FormatRollback(rule_epoch));
  EXPECT_EQ(send(token, FormatRollback(rule_epoch)).status, 200);
  EXPECT_THAT(send(kTestAdminToken, FormatRollback(remainder_epoch)), IsError(409, "was partly deleted then"));
}

TEST_F(RollbackTest, NoCountGrowsPastItsQuota) {
  Create("address_group", R"("id": "$20", "addresses": ["10.0.0.1", "10.0.0.2"])");
  const Epoch epoch = GetHead();
  Call("DELETE /v2.0/address-groups/$20");
  Call("DELETE /v2.0/security-groups/$3");
  for (const char* name : {"security_group", "security_group_rule", "rules_per_security_group", "address_group",
                           "address", "addresses_per_address_group"}) {
    SetQuota(name, 0);
    EXPECT_THAT(Send(FormatRollback(epoch)), IsError(409, fmt::format("['{}']", name)));
    SetQuota(name, -1);
  }
  Call(FormatRollback(epoch));
}

TEST_F(RollbackTest, ACountAboveItsQuotaMayStayThere) {
  const Epoch epoch = GetHead();
  Call("DELETE /v2.0/security-groups/$3");
  Create("security_group", "");
  SetQuota("security_group", 0);
  Call(FormatRollback(epoch));
  EXPECT_EQ(ListNames("/v2.0/security-groups"), "default web");
}

TEST_F(RollbackTest, ADeletedSharedGroupsIdIsReservedWhileItsHistoryLasts) {
  const std::string create_shared = FormatCreate("address_group", R"("id": "$20", "shared": true)");
  const std::string create = FormatCreate("address_group", R"("id": "$20")");
  Call(admin_, create_shared);
  const Epoch epoch = GetHead();
  for (const std::string& deletion : {FormatRollback(epoch - 1), std::string("DELETE /v2.0/address-groups/$20")}) {
    Call(admin_, deletion);
    EXPECT_THAT(Send(create), IsError(409, "IdInUse"));
    Call(admin_, FormatRollback(epoch));
  }
  Call(admin_, "DELETE /v2.0/address-groups/$20");
  Call(admin_, create_shared);
  Call(admin_, "DELETE /v2.0/address-groups/$20");
  catalog_.AdvanceTime(kHistoryRetention.max_age);
  for (int count = 0; count < 2; ++count) Create("network", "");
  Call(create);
}

TEST_F(RollbackTest, DeletedIdsAreReservedForTheirProjectWhileItsHistoryLasts) {
  Call(FormatRule(R"("id": "$20")"));
  Call(neighbour_, FormatCreate("security_group", R"("id": "$4")"));
  const Epoch epoch = GetHead();
  const std::string create_group = FormatCreate("security_group", R"("id": "$3")");
  const std::string create_rule =
      FormatCreate("security_group_rule", R"("id": "$20", "security_group_id": "$4", "direction": "ingress")");
  Call("DELETE /v2.0/security-groups/$3");
  catalog_.FailOver();
  EXPECT_THAT(Send(neighbour_, create_group), IsError(409, "IdInUse"));
  EXPECT_THAT(Send(neighbour_, create_rule), IsError(409, "IdInUse"));
  Call(create_group);
  Call(FormatRollback(epoch));
  Call("DELETE /v2.0/security-groups/$3");

  catalog_.AdvanceTime(kHistoryRetention.max_age);
  for (int count = 0; count < 2; ++count) Create("network", "");
  for (const auto& [key, value] : CopyRows(catalog_.GetCatalog())) EXPECT_NE(GetRowType(key), RowType::kReservedIds);
  Call(neighbour_, create_group);
  Call(neighbour_, create_rule);
}

}  // namespace
}  // namespace epochwall::api
