// What a repeat of a keyed request gets, if the first was refused, changed nothing or issued a secret.
#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

class IdempotencyTest : public CatalogTest {
 protected:
  // A catalog with the active one's rows, after `edit_row` has changed their values.
  Catalog ReloadCatalog(CatalogOptions options, absl::FunctionRef<void(RowType, std::string&)> edit_row) {
    Catalog catalog(std::move(options));
    for (auto [key, value] : CopyRows(catalog_.GetCatalog())) {
      edit_row(GetRowType(key), value);
      catalog.LoadRow(key, value);
    }
    catalog.FinishLoading(GetHead());
    return catalog;
  }
  HttpResponse SendTo(Catalog& catalog, const std::string& token, std::string_view text) const {
    return catalog.Execute(MakeTestRequest(token, text, key_), MakeTestTime({})).response;
  }

  const HttpHeaders key_ = {{"idempotency-key", "key"}};
  const std::string create_token_ = fmt::format("POST /v1/projects/{}/tokens", tenant_.id);
};

TEST_F(IdempotencyTest, ALateCopyOfARefusedWriteIsRefusedToo) {
  for (const char* key : {"foreground", "background"}) {
    const std::string create = FormatRule(R"("protocol": "tcp")");
    Call(FormatRule(R"("protocol": "tcp", "id": "$20")"));
    const HttpResponse refusal = Send(create, {{"idempotency-key", key}});
    EXPECT_THAT(refusal, IsError(409, "SecurityGroupRuleExists"));
    Call("DELETE /v2.0/security-group-rules/$20");
    catalog_.FailOver();
    const HttpResponse replay = Send(create, {{"idempotency-key", key}});
    EXPECT_THAT(replay, IsError(409, refusal.body));
    EXPECT_FALSE(refusal.headers.contains("X-Epochwall-Epoch") || replay.headers.contains("X-Epochwall-Epoch"));
    EXPECT_EQ(ListField(tenant_, "/v2.0/security-group-rules?protocol=tcp", "id"), "");
  }
}

TEST_F(IdempotencyTest, AStoredRefusalKeepsNoPartOfItsWrite) {
  const json::value history = Call("GET /v1/history");
  EXPECT_EQ(Send(R"(POST /v2.0/networks {"networks": [{"id": "$20"}, {"id": "$1"}]})", key_).status, 409);
  EXPECT_EQ(Send("GET /v2.0/networks/$20").status, 404);
  EXPECT_EQ(Call("GET /v1/history"), history);
}

TEST_F(IdempotencyTest, ARefusalLeavesTheKeyFreeForACorrectedRequest) {
  const auto rename = [&](std::string_view name, const char* if_match) {
    return Send(fmt::format(R"(PUT /v2.0/security-groups/$3 {{"security_group": {{"name": "{}"}}}})", name),
                {{"idempotency-key", "key"}, {"if-match", if_match}})
        .status;
  };
  EXPECT_EQ(rename("default", "revision_number=1"), 409);
  EXPECT_EQ(rename("new", "revision_number=2"), 412);
  EXPECT_EQ(rename("new", "revision_number=1"), 200);
  EXPECT_EQ(rename("new", "revision_number=2"), 412);
}

TEST_F(IdempotencyTest, ALateCopyOfARepeatedRegistrationRevivesNoHost) {
  const std::string registration =
      R"(POST /v1/hosts {"host": {"host_id": "host-1", "tunnel_address": "127.0.0.2:6081"}})";
  const HttpResponse first = Send(admin_, registration, key_);
  Call(admin_, "DELETE /v1/hosts/host-1");
  const HttpResponse replay = Send(admin_, registration, key_);
  EXPECT_EQ(replay.status, 200);
  EXPECT_EQ(replay.headers.at("X-Epochwall-Epoch"), first.headers.at("X-Epochwall-Epoch"));
  EXPECT_EQ(Send(admin_, "GET /v1/hosts/host-1").status, 404);
}

TEST_F(IdempotencyTest, OnlyTheIssuingTokenGetsASecretAgain) {
  const Project other{tenant_.id, ReadResponseText(Send(create_token_), "/token/token")};
  const std::string create_credential = fmt::format(
      R"(POST /v3/users/{}/application_credentials {{"application_credential": {{"name": "ci"}}}})", tenant_.id);
  for (const std::string& create : {create_token_, create_credential}) {
    const HttpHeaders key = {{"idempotency-key", create}};
    const HttpResponse first = Send(create, key);
    EXPECT_EQ(first.status, 201);
    EXPECT_THAT(Send(other, create, key), IsError(403, "another token"));
    EXPECT_EQ(Send(create, key).body, first.body);
  }
}

TEST_F(IdempotencyTest, AnEntryWithoutAnIssuerIsCheckedAgainstTheHistory) {
  const std::string other_token = ReadResponseText(Send(create_token_), "/token/token");
  const HttpResponse first = Send(create_token_, key_);
  Catalog upgraded = ReloadCatalog(MakeTestOptions(), [](RowType type, std::string& value) {
    if (type != RowType::kIdempotency) return;
    auto entry = ParseRow<proto::IdempotencyEntry>(value);
    entry.clear_issuer_token_id();
    value = entry.SerializeAsString();
  });
  EXPECT_EQ(SendTo(upgraded, other_token, create_token_).status, 403);
  EXPECT_EQ(SendTo(upgraded, tenant_.token, create_token_).body, first.body);
}

TEST_F(IdempotencyTest, AReplayAfterTheOperatorsTokenWasRotatedHasNoSecret) {
  json::value expected = json::parse(Send(create_token_, key_).body);
  expected.at("token").at("token") = nullptr;
  Catalog rotated = ReloadCatalog({"rotated", "seed"}, [](RowType, std::string&) {});
  const HttpResponse replay = SendTo(rotated, tenant_.token, create_token_);
  EXPECT_EQ(replay.status, 201);
  EXPECT_EQ(json::parse(replay.body), expected);
}

TEST_F(IdempotencyTest, AnUnexpectedExceptionFailsOnlyItsRequestAndStoresNothing) {
  Create("address_group", R"("id": "$20", "addresses": ["10.0.0.0/8"])");
  Catalog damaged = ReloadCatalog(MakeTestOptions(), [](RowType type, std::string& value) {
    if (type == RowType::kMemberPage) value = "\1x";
  });
  const RowMap rows = CopyRows(damaged);
  EXPECT_EQ(SendTo(damaged, tenant_.token, R"(POST /v1/transactions {"operations": [
      {"method": "DELETE", "path": "/v2.0/security-groups/$3"},
      {"method": "DELETE", "path": "/v2.0/address-groups/$20"}]})")
                .status,
            500);
  EXPECT_TRUE(CopyRows(damaged) == rows);
  EXPECT_EQ(SendTo(damaged, tenant_.token, "DELETE /v2.0/security-groups/$3").status, 204);
}

TEST_F(IdempotencyTest, AnInvalidHostHeaderIsRefusedBeforeItIsStored) {
  HttpRequest request = MakeTestRequest(
      tenant_.token,
      fmt::format(R"(POST /v3/users/{}/application_credentials {{"application_credential": {{"name": "ci"}}}})",
                  tenant_.id),
      key_);
  for (const char* host : {"caf\xe9.example", "a/b"}) {
    request.headers["host"] = host;
    EXPECT_THAT(catalog_.Send(request), IsError(400, "Invalid input for Host"));
  }
  request.headers["host"] = "[::1]:9696";
  EXPECT_EQ(catalog_.Send(request).status, 201);
}

}  // namespace
}  // namespace epochwall::api
