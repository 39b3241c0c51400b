// Isolation, tokens, quotas and the operator's resources.
#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

using ProjectTest = CatalogTest;

TEST_F(ProjectTest, AnotherProjectsResourceAnswersAsAMissingOne) {
  Create("port", R"("id": "$4", "network_id": "$1")");
  Create("address_group", R"("id": "$5")");
  Call(FormatRule(R"("id": "$6")"));
  Call(neighbour_, FormatCreate("network", R"("id": "$21")"));
  Call(neighbour_, FormatCreate("security_group", R"("id": "$23")"));
  const std::string own_rule = R"(POST /v2.0/security-group-rules {"security_group_rule":
      {"direction": "ingress", "security_group_id": "$23", )";
  const std::pair<int, std::string> requests[] = {
      {1, "GET /v2.0/networks/@"},
      {1, "GET /v2.0/networks/@/tags"},
      {1, "GET /v2.0/networks?marker=@"},
      {1, FormatCreate("port", R"("network_id": "@")")},
      {1, FormatCreate("subnet", R"("network_id": "@", "cidr": "10.5.0.0/24")")},
      {2, "DELETE /v2.0/subnets/@"},
      {2, FormatCreate("port", R"("network_id": "$21", "fixed_ips": [{"subnet_id": "@"}])")},
      {3, FormatCreate("port", R"("network_id": "$21", "security_groups": ["@"])")},
      {3, FormatCreate("security_group_rule", R"("security_group_id": "@", "direction": "ingress")")},
      {3, own_rule + R"("remote_group_id": "@"}})"},
      {4, R"(PUT /v2.0/ports/@ {"port": {}})"},
      {5, own_rule + R"("remote_address_group_id": "@"}})"},
      {5, R"(PUT /v2.0/address-groups/@/add_addresses {"addresses": ["10.0.0.0/8"]})"},
      {6, "DELETE /v2.0/security-group-rules/@"},
  };
  for (auto [index, text] : requests) {
    text.replace(text.find('@'), 1, MakeTestId(index));
    EXPECT_THAT(Send(neighbour_, text), IsError(404, MakeTestId(index))) << text;
  }
  for (const std::string& target :
       std::vector<std::string>{"ports", "subnets?network_id=$1", "ports?id=$4", "security-groups?name=web",
                                "networks?project_id=" + tenant_.id}) {
    EXPECT_EQ(ListField(neighbour_, "/v2.0/" + target, "id"), "") << target;
  }
  EXPECT_EQ(Send(neighbour_, "GET /v2.0/quotas/" + tenant_.id).status, 404);
  EXPECT_EQ(Send(neighbour_, fmt::format("POST /v1/projects/{}/tokens", tenant_.id)).status, 404);
  EXPECT_EQ(Send(neighbour_, "GET /v1/history?project_id=" + tenant_.id).status, 403);
  EXPECT_EQ(ListField(neighbour_, "/v1/projects", "name"), "neighbour");
}

TEST_F(ProjectTest, TheOperatorActsForAProjectButCannotLinkTwo) {
  const std::string network = FormatCreate("network", fmt::format(R"("id": "$21", "project_id": "{}")", neighbour_.id));
  EXPECT_THAT(Send(network), IsError(403, "project_id"));
  Call(admin_, network);
  EXPECT_EQ(ReadResponseText(Send(admin_, FormatCreate("port", R"("network_id": "$21")")), "/port/project_id"),
            neighbour_.id);
  EXPECT_THAT(Send(admin_, FormatCreate("port", R"("network_id": "$21", "security_groups": ["$3"])")),
              IsError(404, "security_groups"));
  EXPECT_THAT(Send(admin_, FormatCreate("network", R"("project_id": "unknown")")), IsError(404, "project_id"));
}

TEST_F(ProjectTest, OperatorCallsAreForbiddenToProjects) {
  for (const std::string& text :
       std::vector<std::string>{R"(POST /v1/projects {"project": {"name": "x"}})", "DELETE /v1/projects/" + tenant_.id,
                                "GET /v1/relays", R"(PUT /v1/relays {"relays": []})", "GET /v1/hosts/host-0",
                                "DELETE /v1/hosts/host-0", "GET /v2.0/quotas", "DELETE /v2.0/quotas/" + tenant_.id}) {
    EXPECT_EQ(Send(text).status, 403) << text;
  }
}

TEST_F(ProjectTest, TokensRotateExpireAndAreNeverStored) {
  const std::string tokens = fmt::format("/v1/projects/{}/tokens", tenant_.id);
  const std::string old_id = ListField(tenant_, tokens, "id");
  const std::string issue = fmt::format(R"(POST {} {{"token": {{"expires_in": 60}}}})", tokens);
  const HttpResponse response = Send(issue, {{"idempotency-key", "rotate"}});
  const Project rotated = {tenant_.id, ReadResponseText(response, "/token/token")};
  catalog_.FailOver();
  EXPECT_EQ(Send(issue, {{"idempotency-key", "rotate"}}).body, response.body);
  for (const auto& [key, value] : CopyRows(catalog_.GetCatalog())) {
    for (const std::string& secret : {rotated.token, tenant_.token, admin_.token})
      EXPECT_EQ(value.find(secret), value.npos);
  }

  Call(rotated, fmt::format("DELETE {}/{}", tokens, old_id));
  EXPECT_EQ(Send("GET /v2.0/ports").status, 401);
  const Project derived = {tenant_.id, ReadResponseText(Send(rotated, "POST " + tokens), "/token/token")};
  EXPECT_EQ(Send(derived, "GET /v2.0/ports").status, 200);
  catalog_.AdvanceTime(60s);
  EXPECT_EQ(Send(rotated, "GET /v2.0/ports").status, 401);
  EXPECT_EQ(Send(derived, "GET /v2.0/ports").status, 401);
}

TEST_F(ProjectTest, OnlyAnEmptyProjectCanBeDeleted) {
  EXPECT_THAT(Send(admin_, "DELETE /v1/projects/" + tenant_.id), IsError(409, "ProjectInUse"));
  Call(admin_, "DELETE /v1/projects/" + neighbour_.id);
  EXPECT_EQ(catalog_.GetLastRecord().deltas(0).kind(), proto::ScopeDelta::REMOVAL);
  EXPECT_EQ(Send(neighbour_, "GET /v2.0/ports").status, 401);
  EXPECT_THAT(Send(admin_, R"(POST /v1/projects {"project": {"name": "tenant"}})"), IsError(409, "ProjectExists"));
}

TEST_F(ProjectTest, QuotasRefuseWithoutEffect) {
  SetQuota("network", 2);
  SetQuota("addresses_per_address_group", 1);
  SetQuota("rules_per_security_group", 2);
  EXPECT_THAT(Send(R"(POST /v2.0/networks {"networks": [{}, {}]})"), IsError(409, "networks[1]: Quota exceeded"));
  EXPECT_THAT(Send(FormatCreate("address_group", R"("addresses": ["10.0.0.1", "10.0.0.2"])")),
              IsError(409, "OverQuota"));
  EXPECT_THAT(Send(FormatRule(R"("protocol": "tcp")")), IsError(409, "rules_per_security_group"));
  EXPECT_THAT(Call(fmt::format("GET /v2.0/quotas/{}/details", tenant_.id)).at("quota"),
              HasFields(R"({"network": {"limit": 2, "used": 1, "reserved": 0}})"));
  SetQuota("connections_per_host", 77);
  EXPECT_EQ(GetOnlyChange().put_quota().connections_per_host(), 77);
  Call(admin_, "DELETE /v2.0/quotas/" + tenant_.id);
  EXPECT_EQ(GetOnlyChange().put_quota().connections_per_host(), 0);
  Call(R"(POST /v2.0/networks {"networks": [{}, {}]})");
}

TEST_F(ProjectTest, TheEditRateLimitsOneProjectsNewWritesOnly) {
  SetQuota("edits_per_second", 1);
  const std::string create = FormatCreate("network", "");
  for (const char* key : {"1", "2", "3", "4"}) EXPECT_EQ(Send(create, {{"idempotency-key", key}}).status, 201);
  EXPECT_THAT(Send(create), IsError(429, "edits_per_second"));
  EXPECT_EQ(Send(create, {{"idempotency-key", "4"}}).status, 201);
  EXPECT_EQ(Send("GET /v2.0/networks").status, 200);
  EXPECT_EQ(Send(neighbour_, create).status, 201);
  catalog_.AdvanceTime(2s);
  EXPECT_EQ(Send(create).status, 201);
}

TEST_F(ProjectTest, RegisteringAHostAgainTakesNoEpoch) {
  const Epoch head = GetHead();
  EXPECT_EQ(
      Send(admin_, R"(POST /v1/hosts {"host": {"host_id": "host-0", "tunnel_address": "127.0.0.1:6081"}})").status,
      200);
  EXPECT_EQ(GetHead(), head);
  EXPECT_THAT(Send(admin_, R"(POST /v1/hosts {"host": {"host_id": "host-0", "tunnel_address": "127.0.0.9:6081"}})"),
              IsError(409, "HostExists"));
  EXPECT_THAT(Send(admin_, R"(POST /v1/hosts {"host": {"host_id": "host-2", "tunnel_address": "127.0.0.1:6081"}})"),
              IsError(409, "TunnelAddressInUse"));
  Call(admin_, "DELETE /v1/hosts/host-1");
  EXPECT_EQ(catalog_.GetCatalog().ListHosts().size(), 1);
}

TEST_F(ProjectTest, RelaysChangeOneAtATime) {
  const auto put = [&](std::initializer_list<int> indexes) {
    json::array relays;
    for (const int index : indexes) {
      relays.push_back({{"name", fmt::format("relay-{}", index)}, {"address", fmt::format("127.0.0.1:{}", index + 1)}});
    }
    return Send(admin_, fmt::format(R"(PUT /v1/relays {{"relays": {}}})", serialize(relays))).status;
  };
  EXPECT_EQ(put({0, 1, 2}), 409);
  EXPECT_EQ(put({1}), 409);
  EXPECT_EQ(put({0, 0}), 400);
  EXPECT_EQ(put({0, 1}), 200);
  EXPECT_EQ(GetOnlyChange().put_relay_set().relays_size(), 2);
  EXPECT_EQ(put({1}), 200);
  EXPECT_EQ(ListField(admin_, "/v1/relays", "name"), "relay-1");
}

TEST_F(ProjectTest, AChangeOfOutdatedRelaysIsRefused) {
  const json::value body = Call(admin_, "GET /v1/relays");
  const std::string request = "PUT /v1/relays " + serialize(body);
  const HttpHeaders headers{{"x-epochwall-expected-relays", serialize(body.at("relays"))}};
  json::value larger_body = body;
  larger_body.at("relays").as_array().push_back({{"name", "extra"}, {"address", "127.0.0.1:9"}});
  EXPECT_EQ(Send(admin_, "PUT /v1/relays " + serialize(larger_body), headers).status, 200);
  EXPECT_THAT(Send(admin_, request, headers), IsError(412, "PreconditionFailed"));
  EXPECT_THAT(Send(admin_, request, {{"x-epochwall-expected-relays", "["}}), IsError(400, "JSON array"));
  EXPECT_EQ(Call(admin_, "GET /v1/relays"), larger_body);
}

}  // namespace
}  // namespace epochwall::api
