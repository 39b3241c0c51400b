// Filters, sorting, pagination, tags and conditional writes.
#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

class ListingTest : public CatalogTest {
 protected:
  ListingTest() {
    Call(R"(POST /v2.0/ports {"ports": [
        {"id": "$10", "network_id": "$1", "name": "c", "device_id": "vm 1", "tags": ["red", "blue"]},
        {"id": "$11", "network_id": "$1", "name": "a", "admin_state_up": false, "tags": ["red"]},
        {"port": {"id": "$12", "network_id": "$1", "name": "b", "security_groups": ["$3"]}}]})");
  }

  // Returns the target of the link, or "".
  std::string FindLink(std::string_view target, std::string_view relation) {
    const json::value body = Call(fmt::format("GET {}", target));
    for (const json::value& link : body.at("ports_links").as_array()) {
      constexpr std::string_view kOrigin = "https://api.test";
      if (link.at("rel").as_string() == relation)
        return std::string(link.at("href").as_string().subview(kOrigin.size()));
    }
    return "";
  }
};

TEST_F(ListingTest, FiltersCombineAsInNeutron) {
  const std::pair<const char*, const char*> cases[] = {
      {"", "c a b"},
      {"name=a&name=b", "a b"},
      {"name=a&name=b&admin_state_up=True", "b"},
      {"device_id=vm+1", "c"},
      {"device_id=", "a b"},
      {"id=$12&id=$10&id=unknown", "c b"},
      {"network_id=$1&security_groups=$3", "b"},
      {"binding%3Ahost_id=host-0", ""},
      {"fixed_ips=ip_address%3D10.0.0.3&fixed_ips=subnet_id%3D$2", "a"},
      {"fixed_ips=ip_address_substr%3D0.4", "b"},
      {"admin_state_up=no&fields=&sort_key=&marker=", "a"},
      {"tags=red,blue", "c"},
      {"tags-any=red,blue", "c a"},
      {"not-tags=red,blue", "a b"},
      {"not-tags-any=red,blue", "b"},
      {"revision_number=1&changed_since=2020-01-01T00:00:00", "c a b"},
      {"changed_since=2099-01-01T00:00:00Z", ""},
      {"sort_key=name&sort_dir=desc", "c b a"},
      {"sort_key=admin_state_up&sort_dir=desc&sort_key=name&sort_dir=asc", "b c a"},
  };
  for (const auto& [query, names] : cases)
    EXPECT_EQ(ListNames(fmt::format("/v2.0/ports.json?{}", query)), names) << query;
}

TEST_F(ListingTest, InvalidParametersAreRefused) {
  for (const char* query : {"colour=red", "limit=-1", "sort_key=name", "sort_key=fixed_ips&sort_dir=asc", "fixed_ips=x",
                            "sort_key=name&sort_dir=up", "admin_state_up=maybe", "changed_since=never", "name=%FF"}) {
    EXPECT_EQ(Send(fmt::format("GET /v2.0/ports?{}", query)).status, 400) << query;
  }
  EXPECT_THAT(Send("GET /v2.0/ports?marker=$99"), IsError(404, "marker"));
}

TEST_F(ListingTest, LinksWalkThePagesInBothDirections) {
  const std::string first = "/v2.0/ports?limit=2&sort_key=name&sort_dir=asc&fields=name";
  EXPECT_EQ(Call("GET " + first).at("ports"), ParseJson(R"([{"name": "a"}, {"name": "b"}])"));
  const std::string second = FindLink(first, "next");
  EXPECT_EQ(ListNames(second), "c");
  EXPECT_EQ(FindLink(second, "next"), "");
  const std::string previous = FindLink(second, "previous");
  EXPECT_EQ(ListNames(previous), "a b");
  const std::string before_first = FindLink(previous, "previous");
  EXPECT_EQ(ListNames(before_first), "");
  EXPECT_EQ(FindLink(before_first, "previous"), "");
  EXPECT_EQ(ListNames(FindLink(before_first, "next")), "a b");
}

TEST_F(ListingTest, AnEmptyPageFollowsAFullLastPage) {
  const std::string empty = FindLink("/v2.0/ports?limit=3&sort_key=name&sort_dir=asc", "next");
  EXPECT_EQ(ListNames(empty), "");
  EXPECT_EQ(FindLink(empty, "next"), "");
  EXPECT_EQ(ListNames(FindLink(empty, "previous")), "a b c");
}

TEST_F(ListingTest, APageFollowsAMarkerThatNoLongerMatches) {
  const std::string next = FindLink("/v2.0/ports?name=a&name=b&name=c&limit=1", "next");
  Call(R"(PUT /v2.0/ports/$10 {"port": {"name": "renamed"}})");
  EXPECT_EQ(ListNames(next), "a");
  EXPECT_EQ(ListNames("/v2.0/ports?security_groups=$3&sort_key=name&sort_dir=asc&marker=$11"), "b");
}

TEST_F(ListingTest, ALinkIsRefusedIfItsMarkerWasCreatedAgain) {
  const std::string next = FindLink("/v2.0/ports?limit=1", "next");
  Call("DELETE /v2.0/ports/$10");
  Call(R"(POST /v2.0/ports {"port": {"id": "$10", "network_id": "$1"}})");
  EXPECT_THAT(Send("GET " + next), IsError(404, "marker"));
}

TEST_F(ListingTest, AddressFiltersAcceptAnySpellingAndEachFixedIp) {
  Create("subnet", R"("name": "v6", "network_id": "$1", "cidr": "fd00::/64")");
  Create("port", R"("name": "dual", "network_id": "$1", "mac_address": "02-00-00-00-00-AB")");
  EXPECT_EQ(ListNames("/v2.0/subnets?cidr=FD00:0::/64&gateway_ip=fd00::0"), "v6");
  EXPECT_EQ(ListNames("/v2.0/ports?mac_address=02:00:00:00:00:AB"), "dual");
  EXPECT_EQ(ListNames("/v2.0/ports?fixed_ips=ip_address%3DFD00:0::1&fixed_ips=subnet_id%3D$2"), "dual");
}

TEST_F(ListingTest, TagsAreASubresource) {
  EXPECT_EQ(Send("PUT /v2.0/ports/$11/tags/caf%C3%A9").status, 201);
  EXPECT_EQ(Send("GET /v2.0/ports/$11/tags/red").status, 204);
  EXPECT_EQ(Send("DELETE /v2.0/ports/$11/tags/red").status, 204);
  EXPECT_THAT(Send("DELETE /v2.0/ports/$11/tags/red"), IsError(404, "TagNotFound"));
  EXPECT_EQ(Call("GET /v2.0/ports/$11/tags"), ParseJson(R"({"tags": ["caf\u00e9"]})"));
  EXPECT_EQ(Call(R"(PUT /v2.0/ports/$11/tags {"tags": ["y", "x"]})"), ParseJson(R"({"tags": ["x", "y"]})"));
  Call("DELETE /v2.0/ports/$11/tags");
  EXPECT_THAT(Call("GET /v2.0/ports/$11").at("port"), HasFields(R"({"tags": [], "revision_number": 5})"));
}

TEST_F(ListingTest, IfMatchComparesTheRevision) {
  const std::string update = R"(PUT /v2.0/ports/$10 {"port": {"name": "new"}})";
  EXPECT_EQ(Send(update, {{"if-match", "revision_number=1"}}).status, 200);
  EXPECT_THAT(Send(update, {{"if-match", "revision_number=1"}}), IsError(412, "RevisionNumberConstraintFailed"));
  EXPECT_THAT(Send(update, {{"if-match", "2"}}), IsError(400, "If-Match"));
  EXPECT_EQ(Send("DELETE /v2.0/ports/$10", {{"if-match", "revision_number=1"}}).status, 412);
  EXPECT_EQ(Send("DELETE /v2.0/ports/$10", {{"if-match", "\"revision_number=2\""}}).status, 204);
}

TEST_F(ListingTest, OnlyVersionDiscoveryNeedsNoToken) {
  const Project anonymous;
  EXPECT_EQ(ReadResponseText(Send(anonymous, "GET /"), "/versions/0/links/0/href"), "https://api.test/v2.0/");
  EXPECT_EQ(Send(anonymous, "GET /v2.0/extensions").status, 401);
  EXPECT_EQ(Send("GET /v2.0/extensions/address-group").status, 200);
  EXPECT_EQ(Send("GET /v2.0/extensions/trunk").status, 404);
  EXPECT_EQ(Send("GET /v2.0/trunks").status, 404);
  EXPECT_EQ(Send("PATCH /v2.0/ports/$10").status, 405);
}

TEST_F(CatalogTest, AProtocolFilterMatchesEverySpelling) {
  for (const char* protocol : {"17", "tcp", "0", "hopopt"}) {
    Call(FormatRule(fmt::format(R"("protocol": "{0}", "description": "{0}")", protocol)));
  }
  Call(FormatRule(R"("protocol": "icmp", "ethertype": "IPv6", "description": "icmp")"));
  for (const auto& [value, expected] : std::map<std::string, std::string>{
           {"udp", "17"}, {"17", "17"}, {"6", "tcp"}, {"any", "0"}, {"hopopt", "hopopt"}, {"58", "icmp"}, {"x", ""}}) {
    const std::string target = "/v2.0/security-group-rules?security_group_id=$3&direction=ingress&protocol=" + value;
    EXPECT_EQ(ListField(tenant_, target, "description"), expected) << value;
  }
}

TEST_F(CatalogTest, AFieldThatHoldsObjectsIsNeitherAFilterNorASortKey) {
  for (const char* query : {"routers?sort_key=external_gateway_info&sort_dir=asc", "routers?external_gateway_info=x",
                            "routers?routes=x", "ports?snat_blocks=x", "ports?extra_dhcp_opts=x"}) {
    EXPECT_EQ(Send(fmt::format("GET /v2.0/{}", query)).status, 400) << query;
  }
}

TEST_F(CatalogTest, ASubnetPoolTakesTenantId) {
  const HttpResponse response = Send(admin_, R"(POST /v2.0/subnetpools {"subnetpool":
      {"tenant_id": "operator", "prefixes": ["2001:db8::/48"], "shared": true}})");
  EXPECT_EQ(response.status, 201) << response.body;
}

}  // namespace
}  // namespace epochwall::api
