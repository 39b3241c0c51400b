// Transactions, idempotency, limits, and what the controller relies on.
#include <random>

#include "protocol/policy/assignment_number.h"
#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

constexpr const char* kReplaceRule = R"({"operations": [
    {"method": "DELETE", "path": "/v2.0/security-group-rules/$20"},
    {"method": "POST", "path": "/v2.0/address-groups?fields=id", "body": {"address_group": {"id": "$5"}}},
    {"method": "POST", "path": "/v2.0/security-group-rules?fields=direction", "body": {"security_group_rule":
        {"security_group_id": "$3", "direction": "ingress", "remote_address_group_id": "$5"}}}]})";

TEST_F(CatalogTest, ATransactionIsOneEpoch) {
  Call(FormatRule(R"("id": "$20")"));
  const Epoch epoch = GetHead() + 1;
  const json::value body = Call(fmt::format("POST /v1/transactions {}", kReplaceRule));
  EXPECT_EQ(body.at("epoch"), epoch);
  EXPECT_EQ(body.at("results"),
            ParseJson(R"([null, {"address_group": {"id": "$5"}}, {"security_group_rule": {"direction": "ingress"}}])"));
  EXPECT_EQ(catalog_.GetLastRecord().deltas(0).changes_size(), 3);
}

TEST_F(CatalogTest, AFailedTransactionChangesNothing) {
  Call(FormatRule(R"("id": "$20")"));
  Create("address_group", R"("id": "$5")");
  EXPECT_THAT(Send(fmt::format("POST /v1/transactions {}", kReplaceRule)), IsError(409, "operations[1]: id '$5'"));
  EXPECT_EQ(Send("GET /v2.0/security-group-rules/$20").status, 200);
  EXPECT_THAT(
      Send(admin_, R"(POST /v1/transactions {"operations": [{"method": "DELETE", "path": "/v1/hosts/host-0"}]})"),
      IsError(400, "does not start with /v2.0/"));
}

TEST_F(CatalogTest, ADryRunReturnsTheDeltasAndIsNeverCommitted) {
  Call(FormatRule(R"("id": "$20")"));
  const std::string text = fmt::format("POST /v1/transactions?dry_run=true {}", kReplaceRule);
  const Execution result = catalog_.ExecuteDryRun(MakeTestRequest(tenant_.token, text));
  EXPECT_EQ(catalog_.ExecuteDryRun(MakeTestRequest("wrong", text)).response.status, 401);
  EXPECT_THAT(Send(text), IsError(400, "dry_run"));
  Call(fmt::format("POST /v1/transactions {}", kReplaceRule));
  ASSERT_EQ(result.deltas.size(), 1);
  // The dry run has used up the numbers of its address group and its rule.
  constexpr uint64_t kCreatedCount = 2;
  proto::ScopeDelta expected = result.deltas[0];
  for (proto::Change& change : *expected.mutable_changes()) {
    if (change.has_update_address_group())
      change.mutable_update_address_group()->set_number(change.update_address_group().number() + kCreatedCount);
    if (!change.has_put_rule()) continue;
    proto::Rule& rule = *change.mutable_put_rule();
    rule.set_number(rule.number() + kCreatedCount);
    rule.set_remote_address_group(rule.remote_address_group() + kCreatedCount);
  }
  EXPECT_EQ(expected.DebugString(), catalog_.GetLastRecord().deltas(0).DebugString());
}

TEST_F(CatalogTest, ADryRunFailsIfTheRecordWouldBeTooLarge) {
  const json::object network = {{"name", std::string(255, 'n')}, {"description", std::string(255, 'd')}};
  const json::object operation = {
      {"method", "POST"}, {"path", "/v2.0/networks"}, {"body", {{"networks", json::array(5'000, network)}}}};
  SetQuota("network", -1);
  const std::string text = "POST /v1/transactions " + serialize(json::object{{"operations", json::array{operation}}});
  // The result that is kept for a retry takes the record past its limit.
  const HttpHeaders key = {{"idempotency-key", "large"}};
  EXPECT_THAT(catalog_.ExecuteDryRun(MakeTestRequest(tenant_.token, text, key)).response,
              IsError(413, "too many for one epoch"));
  catalog_.AdvanceTime(10s);
  EXPECT_THAT(Send(text, key), IsError(413, "too many for one epoch"));
}

TEST_F(CatalogTest, ADryRunNeitherStoresNorRemovesAnIdempotencyKey) {
  const HttpRequest request = MakeTestRequest(tenant_.token, fmt::format("POST /v1/transactions {}", kReplaceRule),
                                              {{"idempotency-key", "shared"}});
  Call(FormatRule(R"("id": "$20")"));
  EXPECT_EQ(catalog_.ExecuteDryRun(request).deltas.size(), 1);
  EXPECT_FALSE(catalog_.Send(request).headers.contains("Idempotent-Replayed"));
  const Execution repeated = catalog_.ExecuteDryRun(request);
  EXPECT_EQ(repeated.response.status, 200);
  EXPECT_TRUE(repeated.deltas.empty());
  EXPECT_TRUE(catalog_.Send(request).headers.contains("Idempotent-Replayed"));
}

TEST_F(CatalogTest, AScanFromAnyKeyVisitsEveryLaterRowInOrder) {
  json::array addresses;
  for (uint32_t index = 0; index < 200; ++index) addresses.emplace_back(IpAddress::FromV4(index).ToString());
  for (int count = 0; count < 2; ++count) {
    const std::string create = FormatCreate("address_group", R"("addresses": )" + serialize(addresses));
    ASSERT_EQ(Send(create, {{"idempotency-key", std::to_string(count)}}).status, 201);
  }
  Call(
      admin_,
      R"(PUT /v1/relays {"relays": [{"name": "relay-0", "address": "127.0.0.1:1"}, {"name": "relay-1", "address": "127.0.0.1:2"}]})");
  const RowMap rows = CopyRows(catalog_.GetCatalog());
  ASSERT_EQ(rows.size(), catalog_.GetCatalog().GetRowCount());
  using RowList = std::vector<std::pair<std::string, std::string>>;
  for (const auto& [key, value] : rows) {
    for (const std::string& first_key : {key, key + '\0', key.substr(0, key.size() / 2), key.substr(0, 1) + '\xff'}) {
      RowList visited;
      catalog_.GetCatalog().VisitRowsFrom(first_key, [&](std::string_view row_key, std::string_view row_value) {
        visited.emplace_back(row_key, row_value);
        return true;
      });
      ASSERT_EQ(visited, RowList(rows.lower_bound(first_key), rows.end()));
    }
  }
}

TEST_F(CatalogTest, PreparsingChangesNoResponse) {
  Catalog plain(MakeTestOptions());
  Catalog preparsing(MakeTestOptions());
  const std::string create = FormatCreate("network", R"("name": "web")");
  for (const char* token : {kTestAdminToken, "wrong"}) {
    for (const char* key : {"", "key"}) {
      for (const std::string& text : {create, create + std::string(2'000, ' '), create + "}",
                                      std::string("POST /%zz {"), std::string("GET /v2.0/networks {")}) {
        ParsedRequest request(MakeTestRequest(token, text, {{"idempotency-key", key}}));
        const HttpResponse expected = plain.Execute(HttpRequest(request), MakeTestTime({})).response;
        request.Preparse();
        const HttpResponse response = preparsing.Execute(request, MakeTestTime({})).response;
        EXPECT_EQ(std::tie(response.status, response.body), std::tie(expected.status, expected.body)) << text;
      }
    }
  }
}

TEST_F(CatalogTest, ARetryReturnsTheFirstResponseAfterAFailover) {
  const HttpHeaders key = {{"idempotency-key", "first"}};
  const std::string create = FormatCreate("port", R"("network_id": "$1")");
  const HttpResponse first = Send(create, key);
  Call("DELETE /v2.0/ports/" + ReadResponseText(first, "/port/id"));
  catalog_.FailOver();
  const Epoch head = GetHead();
  const HttpResponse retry = Send(create, key);
  EXPECT_EQ(retry.status, 201);
  EXPECT_EQ(retry.body, first.body);
  EXPECT_EQ(retry.headers.at("X-Epochwall-Epoch"), first.headers.at("X-Epochwall-Epoch"));
  EXPECT_EQ(GetHead(), head);
  EXPECT_THAT(Send(FormatCreate("network", ""), key), IsError(409, "IdempotencyKeyReused"));
  EXPECT_EQ(Send(neighbour_, FormatCreate("network", ""), key).status, 201);

  catalog_.AdvanceTime(1h);
  Create("network", "");
  EXPECT_NE(Send(create, key).body, first.body);
}

TEST_F(CatalogTest, ARetriedTransactionReturnsItsFirstResponse) {
  Call(FormatRule(R"("id": "$20")"));
  const std::string transaction = fmt::format("POST /v1/transactions {}", kReplaceRule);
  const HttpResponse first = Send(transaction, {{"idempotency-key", "first"}});
  Create("network", "");
  const HttpResponse retry = Send(transaction, {{"idempotency-key", "first"}});
  EXPECT_EQ(retry.status, 200);
  EXPECT_EQ(retry.body, first.body);
  EXPECT_EQ(retry.headers.at("X-Epochwall-Epoch"), first.headers.at("X-Epochwall-Epoch"));
}

TEST_F(CatalogTest, ARolledBackWriteTakesItsKeyWithIt) {
  const HttpHeaders key = {{"idempotency-key", "first"}};
  catalog_.SendAndUndo(MakeTestRequest(tenant_.token, FormatCreate("network", R"("name": "undone")"), key));
  EXPECT_EQ(Send(FormatCreate("network", ""), key).status, 201);
}

TEST_F(CatalogTest, MalformedAndOversizedBodiesAreRefused) {
  EXPECT_THAT(Send(R"(POST /v2.0/networks {"network": )"), IsError(400, "MalformedRequestBody"));
  EXPECT_THAT(Send("POST /v2.0/networks " + std::string(100'000, '[')), IsError(400, "MalformedRequestBody"));
  EXPECT_THAT(Send("POST /v2.0/networks []"), IsError(400, "is not an object"));
  EXPECT_THAT(Send(FormatCreate("network", fmt::format(R"("name": "{:x>256}")", ""))), IsError(400, "maximum length"));
  EXPECT_EQ(Send("POST /v2.0/networks " + std::string(kMaxRequestBodyBytes + 1, ' ')).status, 413);
  EXPECT_EQ(Send(R"(POST /v2.0/networks {"networks": )" + serialize(json::array(5'001, json::object())) + "}").status,
            413);
  EXPECT_EQ(Send(FormatCreate("address_group", R"("addresses": )" + serialize(json::array(200'001, "::")))).status,
            413);
  EXPECT_EQ(Send("POST /v2.0/networks \xEF\xBB\xBF{\r\n\"network\": {}}\r\n").status, 201);
}

TEST_F(CatalogTest, ASmallRequestWithHugeConsequencesIsRefused) {
  Call(R"(POST /v2.0/ports {"ports": )" + serialize(json::array(200, ParseJson(R"({"network_id": "$1"})"))) + "}");
  json::array operations;
  for (int index = 0; index < 5'000; ++index) {
    operations.push_back(ParseJson(fmt::format(
        R"({{"method": "PUT", "path": "/v2.0/networks/$1", "body": {{"network": {{"admin_state_up": {}}}}}}})",
        index % 2)));
  }
  EXPECT_THAT(Send(R"(POST /v1/transactions {"operations": )" + serialize(operations) + "}"),
              IsError(413, "several steps"));
}

TEST_F(CatalogTest, TheLargestBulkCreateOfPortsFitsOneEpoch) {
  Create("subnet", R"("network_id": "$1", "cidr": "10.1.0.0/16")");
  const json::value port = ParseJson(R"({"network_id": "$1", "security_groups": ["$3"], "name": "a-usual-name",
      "binding:host_id": "host-0", "binding:profile": {"udp_address": "127.0.0.1:7000"}})");
  const std::string create = R"(POST /v2.0/ports {"ports": )" + serialize(json::array(5'000, port)) + "}";
  EXPECT_EQ(Send(admin_, create, {{"idempotency-key", "bulk"}}).status, 201);
}

TEST_F(CatalogTest, RaisingTheGenerationNeverReusesANumber) {
  Catalog& catalog = catalog_.GetCatalog();
  const Epoch head = GetHead();
  EXPECT_EQ(catalog.RaiseGeneration(3).epoch(), uint64_t{3} << kGenerationShift);
  const HttpRequest create = MakeTestRequest(tenant_.token, FormatCreate("port", R"("network_id": "$1")"));
  const proto::LogRecord record = catalog.Execute(create, MakeTestTime({})).record.value();
  EXPECT_EQ(GetGeneration(record.epoch()), 3);
  EXPECT_EQ(GetGeneration(record.deltas(0).changes(0).put_port().number()), 3);
  catalog.RollBack(head);
  EXPECT_EQ(GetHead(), head);
}

// Few IDs and addresses, so that requests collide. '#' is a random digit from 0 to 3.
constexpr const char* kRandomRequests[] = {
    R"(POST /v2.0/security-groups {"security_group": {"id": "$3#"}})",
    R"(POST /v2.0/address-groups {"address_group": {"id": "$4#", "addresses": ["10.#.0.0/16", "10.0.0.0/1#"]}})",
    R"(POST /v2.0/ports {"port": {"id": "$5#", "network_id": "$1"}})",
    R"(POST /v2.0/security-group-rules {"security_group_rule":
        {"id": "$6#", "security_group_id": "$3#", "direction": "ingress", "remote_address_group_id": "$4#"}})",
    R"(POST /v2.0/security-group-rules {"security_group_rule":
        {"id": "$6#", "security_group_id": "$3#", "direction": "egress", "remote_group_id": "$3#"}})",
    R"(PUT /v2.0/address-groups/$4#/add_addresses {"addresses": ["10.#.0.0/16"]})",
    R"(PUT /v2.0/address-groups/$4#/remove_addresses {"addresses": ["10.#.0.0/16"]})",
    R"(PUT /v2.0/ports/$5# {"port": {"security_groups": ["$3#", "$3#"]}})",
    R"(PUT /v2.0/ports/$5# {"port": {"security_groups": [], "fixed_ips": [{"ip_address": "10.0.0.#"}, {"subnet_id": "$2"}]}})",
    R"(PUT /v2.0/networks/$1 {"network": {"admin_state_up": #}})",
    "DELETE /v2.0/security-groups/$3#",
    "DELETE /v2.0/address-groups/$4#",
    "DELETE /v2.0/ports/$5#",
    "DELETE /v2.0/security-group-rules/$6#",
};

class RandomCatalogTest : public CatalogTest, public testing::WithParamInterface<int> {
 protected:
  std::string DrawRequest() {
    std::string text = kRandomRequests[random_() % std::size(kRandomRequests)];
    for (char& character : text) {
      if (character == '#') character = static_cast<char>('0' + random_() % 4);
    }
    return text;
  }

  std::string DrawTransaction() {
    json::array operations;
    for (int index = 0; index < 2; ++index) {
      const HttpRequest request = MakeTestRequest("", DrawRequest());
      const json::value body = request.body.empty() ? json::value() : json::parse(request.body);
      operations.push_back({{"method", request.method}, {"path", request.target}, {"body", body}});
    }
    return fmt::format(R"(POST /v1/transactions {{"operations": {}}})", serialize(operations));
  }

  std::string DescribeFirewall() {
    return Send("GET /v2.0/security-groups?fields=id").body +
           Send("GET /v2.0/security-group-rules?fields=id&fields=remote_group_id&fields=remote_address_group_id").body +
           Send("GET /v2.0/address-groups?fields=id&fields=addresses&fields=address_count").body;
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
};

TEST_P(RandomCatalogTest, ReplicasAgreeAndRollbackRestoresAnyEpoch) {
  std::vector<std::pair<Epoch, std::string>> states;
  int rollback_count = 0;
  for (int step = 0; step < 400; ++step) {
    states.emplace_back(GetHead(), DescribeFirewall());
    catalog_.SendAndUndo(MakeTestRequest(tenant_.token, DrawRequest()));
    Send(random_() % 3 == 0 ? DrawTransaction() : DrawRequest());
    if (step % 20 != 19) continue;
    const auto& [epoch, expected] = states[random_() % states.size()];
    const HttpResponse response = Send(fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch));
    if (response.status == 200) {
      ASSERT_EQ(DescribeFirewall(), expected);
      ++rollback_count;
    } else {
      ASSERT_THAT(response, IsError(409, "in use by port"));
    }
    catalog_.CheckAgainstReloadedCatalog();
    catalog_.FailOver();
  }
  EXPECT_GT(rollback_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCatalogTest, testing::Range(0, 10));

TEST_F(CatalogTest, NoResourceGetsANumberThatSwitchesTakeForAnAssignment) {
  proto::CatalogCounter counter = ReadCounter(catalog_.GetCatalog().GetRows());
  counter.set_next_number(policy::kAssignmentBit - 1);
  Catalog catalog(MakeTestOptions());
  for (const auto& [key, value] : CopyRows(catalog_.GetCatalog()))
    catalog.LoadRow(key, key == MakeKey(RowType::kCounter) ? counter.SerializeAsString() : value);
  catalog.FinishLoading(GetHead());
  const auto send = [&](std::string_view text) {
    return catalog.Execute(MakeTestRequest(tenant_.token, text), MakeTestTime({})).response;
  };
  const std::string create = FormatCreate("port", R"("network_id": "$1", "security_groups": ["$3"])");
  EXPECT_EQ(send(create).status, 201);
  EXPECT_THAT(send(create), IsError(409, "NumbersExhausted"));
  catalog.RaiseGeneration(1);
  EXPECT_EQ(send(create).status, 201);
}

}  // namespace
}  // namespace epochwall::api
