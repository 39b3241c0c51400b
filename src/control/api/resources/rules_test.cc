// Security groups, rules and address groups.
#include <random>
#include <set>

#include "control/api/store/row_store.h"
#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

class RuleTest : public CatalogTest {
 protected:
  json::value CreateRule(std::string_view fields) { return Call(FormatRule(fields)).at("security_group_rule"); }
};

TEST_F(RuleTest, GroupsStartWithNeutronsRules) {
  EXPECT_EQ(ListField(tenant_, "/v2.0/security-group-rules?security_group_id=$3", "direction"), "egress egress");
  EXPECT_EQ(ListField(tenant_, "/v2.0/security-group-rules?belongs_to_default_sg=true", "direction"),
            "egress egress ingress ingress");
  EXPECT_THAT(Create("security_group", R"("default_rules": false)"), HasFields(R"({"security_group_rules": []})"));
  EXPECT_THAT(Send(FormatCreate("security_group", R"("name": "Default")")), IsError(409, "DefaultAlreadyExists"));
  EXPECT_THAT(Send(FormatCreate("security_group", R"("stateful": false)")), IsError(400, "stateful"));
  EXPECT_THAT(Send("DELETE /v2.0/security-groups/" + ListField(tenant_, "/v2.0/security-groups?name=default", "id")),
              IsError(409, "CannotRemoveDefault"));
}

TEST_F(RuleTest, HostBitsAreShownButNotEnforced) {
  EXPECT_THAT(CreateRule(R"("protocol": "TCP", "port_range_min": "80", "port_range_max": 90,
                            "remote_ip_prefix": "10.10.1.12/24")"),
              HasFields(R"({"protocol": "tcp", "port_range_min": 80, "remote_ip_prefix": "10.10.1.12/24",
                  "normalized_cidr": "10.10.1.0/24", "action": "allow", "priority": 1000, "remote_group_id": null})"));
  const proto::Rule& rule = GetOnlyChange().put_rule();
  EXPECT_EQ(rule.remote_prefix(), IpPrefix::Parse("10.10.1.0/24")->Encode());
  EXPECT_EQ(rule.protocol(), 6);
  EXPECT_EQ(rule.port_range_max(), 90);
  EXPECT_THAT(Call("GET /v2.0/security-groups/$3").at("security_group"),
              HasFields(fmt::format(R"({{"revision_number": 2, "epoch": {}}})", GetHead())));
}

TEST_F(RuleTest, NormalizesAsNeutronDoes) {
  EXPECT_THAT(CreateRule(R"("ethertype": "ipv6", "protocol": "icmp", "port_range_min": 128)"),
              HasFields(R"({"ethertype": "IPv6", "protocol": "ipv6-icmp", "port_range_max": null})"));
  EXPECT_THAT(
      CreateRule(R"("protocol": 17, "port_range_min": 1, "port_range_max": 65535, "remote_ip_prefix": "10.0.0.1")"),
      HasFields(R"({"protocol": "17", "port_range_min": null, "remote_ip_prefix": "10.0.0.1/32"})"));
}

TEST_F(RuleTest, OnlyTheCreatingClientLibrarySeesItsSpelling) {
  const HttpHeaders terraform = {{"user-agent", "HashiCorp Terraform/1.11.5 gophercloud/2.0.0"}};
  const auto get_rule = [&](std::string_view request, const HttpHeaders& headers) -> json::value {
    return json::parse(Send(request, headers).body).at("security_group_rule");
  };
  const std::string create = FormatRule(
      R"("id": "$20", "protocol": "tcp", "port_range_min": 1, "port_range_max": 65535, "remote_ip_prefix": "10.0.0.1")");
  const std::string show = "GET /v2.0/security-group-rules/$20";
  for (const std::string& request : {create, show}) {
    EXPECT_THAT(get_rule(request, terraform), HasFields(R"({"port_range_min": 1, "port_range_max": 65535,
        "remote_ip_prefix": "10.0.0.1", "normalized_cidr": "10.0.0.1/32"})"));
  }
  for (const HttpHeaders& headers : {HttpHeaders{}, HttpHeaders{{"user-agent", "openstacksdk/4.10.0"}}}) {
    EXPECT_THAT(get_rule(show, headers), HasFields(R"({"port_range_min": null, "remote_ip_prefix": "10.0.0.1/32"})"));
  }
}

TEST_F(RuleTest, OpenstacksdkGetsAGroupsDenyRulesInASeparateField) {
  CreateRule(R"("id": "$20", "action": "deny")");
  for (const char* request :
       {"GET /v2.0/security-groups/$3", R"(PUT /v2.0/security-groups/$3 {"security_group": {}})"}) {
    const json::value body = json::parse(Send(request, {{"user-agent", "openstacksdk/4.10.0"}}).body);
    EXPECT_EQ(body.at_pointer("/security_group/security_group_rules").as_array().size(), 2);
    EXPECT_THAT(body.at_pointer("/security_group/security_group_deny_rules/0"), HasFields(R"({"id": "$20"})"));
    for (const char* user_agent : {"curl/7.88.1", "openstacksdk/0.101.0"}) {
      const json::value other = json::parse(Send(request, {{"user-agent", user_agent}}).body);
      EXPECT_EQ(other.at_pointer("/security_group/security_group_rules").as_array().size(), 3);
    }
  }
}

TEST_F(RuleTest, AnyAndZeroMeanEveryProtocol) {
  EXPECT_THAT(CreateRule(R"("protocol": "Any")"), HasFields(R"({"protocol": null})"));
  EXPECT_FALSE(GetOnlyChange().put_rule().has_protocol());
  EXPECT_THAT(CreateRule(R"("protocol": 0, "action": "deny")"), HasFields(R"({"protocol": "0"})"));
  EXPECT_FALSE(GetOnlyChange().put_rule().has_protocol());
  EXPECT_THAT(CreateRule(R"("protocol": "0", "ethertype": "IPv6")"), HasFields(R"({"protocol": "0"})"));
  EXPECT_FALSE(GetOnlyChange().put_rule().has_protocol());
  EXPECT_THAT(CreateRule(R"("protocol": "hopopt")"), HasFields(R"({"protocol": "hopopt"})"));
  EXPECT_TRUE(GetOnlyChange().put_rule().has_protocol());
}

TEST_F(RuleTest, FiltersAcceptTheSpellingsOfACreate) {
  CreateRule(R"("protocol": "tcp", "ethertype": "IPv6", "remote_ip_prefix": "fd00::1", "description": "match")");
  for (const char* query :
       {"protocol=TCP", "remote_ip_prefix=FD00:0::1", "normalized_cidr=fd00::1", "ethertype=ipv6&direction=Ingress"}) {
    EXPECT_EQ(
        ListField(tenant_, fmt::format("/v2.0/security-group-rules?security_group_id=$3&{}", query), "description"),
        "match")
        << query;
  }
  EXPECT_EQ(ListField(tenant_, "/v2.0/security-group-rules?security_group_id=$3&protocol=any", "direction"),
            "egress egress");
}

TEST_F(RuleTest, ADuplicateWithinOneRequestNamesNoId) {
  const std::string rule = R"({"security_group_id": "$3", "direction": "ingress"})";
  EXPECT_THAT(Send(fmt::format(R"(POST /v2.0/security-group-rules {{"security_group_rules": [{0}, {0}]}})", rule)),
              IsError(409, "DuplicateSecurityGroupRuleInPost"));
}

TEST_F(RuleTest, InvalidRulesNameTheFieldAndValue) {
  const std::pair<const char*, const char*> cases[] = {
      {R"("protocol": "tcp", "port_range_min": 90, "port_range_max": 80)", "port_range_min 90 and port_range_max 80"},
      {R"("protocol": "tcp", "port_range_min": 90)", "SecurityGroupInvalidPortRange"},
      {R"("protocol": "tcp", "port_range_min": 0, "port_range_max": 80)", "SecurityGroupInvalidPortValue"},
      {R"("protocol": "tcp", "port_range_min": 1, "port_range_max": 65536)", "port_range_max. Reason: '65536'"},
      {R"("port_range_min": 80, "port_range_max": 80)", "SecurityGroupProtocolRequiredWithPorts"},
      {R"("protocol": "gre", "port_range_min": 80, "port_range_max": 80)", "SecurityGroupInvalidProtocolForPort"},
      {R"("protocol": "icmp", "port_range_min": 256)", "SecurityGroupInvalidIcmpValue"},
      {R"("protocol": "icmp", "port_range_max": 0)", "SecurityGroupMissingIcmpType"},
      {R"("protocol": "tpc")", "protocol 'tpc'"},
      {R"("protocol": 256)", "protocol '256'"},
      {R"("protocol": "ipv6-icmp")", "SecurityGroupEthertypeConflictWithProtocol"},
      {R"("protocol": "ipv6-frag", "ethertype": "IPv6")", "extension header"},
      {R"("remote_ip_prefix": "10.0.0.256/8")", "remote_ip_prefix. Reason: '10.0.0.256/8'"},
      {R"("remote_ip_prefix": "fd00::/8")", "SecurityGroupRuleParameterConflict"},
      {R"("remote_ip_prefix": "10.0.0.0/8", "remote_group_id": "$3")", "Only one of"},
      {R"("remote_ip_prefix": "office")", "InvalidCIDR"},
      {R"("ethertype": "ARP")", "SecurityGroupRuleInvalidEtherType"},
      {R"("protocol": "udp", "port_range_min": -1)", "SecurityGroupInvalidPortValue"},
      {R"("action": "reject")", "action. Reason: 'reject'"},
      {R"("priority": -1)", "priority. Reason: '-1'"},
      {R"("priority": 1.5)", "priority"},
      {R"("remote_ip": "10.0.0.0/8")", "'remote_ip' with value '10.0.0.0/8'"},
  };
  for (const auto& [fields, message] : cases) EXPECT_THAT(Send(FormatRule(fields)), IsError(400, message)) << fields;
}

TEST_F(RuleTest, DuplicatesAreRefusedInAnySpelling) {
  CreateRule(R"("id": "$20", "protocol": "tcp")");
  EXPECT_THAT(Send(FormatRule(R"("protocol": 6, "remote_ip_prefix": "0.0.0.0/0")")), IsError(409, "Rule id is $20."));
  CreateRule(R"("protocol": "tcp", "action": "deny")");
  CreateRule(R"("protocol": "tcp", "priority": 5)");
  EXPECT_THAT(Send(R"(PUT /v2.0/security-group-rules/$20 {"security_group_rule": {"priority": 1}})"),
              IsError(400, "priority"));
}

TEST_F(RuleTest, DeletingAGroupDeletesTheRulesThatNameIt) {
  Create("security_group", R"("id": "$4")");
  CreateRule(R"("id": "$20", "remote_group_id": "$4")");
  Call("DELETE /v2.0/security-groups/$4");
  EXPECT_EQ(Send("GET /v2.0/security-group-rules/$20").status, 404);
}

TEST_F(RuleTest, AddressGroupMembersAreASetOfCanonicalPrefixes) {
  EXPECT_THAT(
      Create("address_group", R"("id": "$5", "addresses": ["fd00::1", "10.0.0.5/8", "10.0.0.0/8", "10.1.0.0/16"])"),
      HasFields(R"({"addresses": ["10.0.0.0/8", "10.1.0.0/16", "fd00::1/128"], "address_count": 3})"));
  EXPECT_THAT(Send(R"(PUT /v2.0/address-groups/$5/add_addresses {"addresses": ["9.0.0.0/8", "10.1.0.1/16"]})"),
              IsError(400, "10.1.0.0/16 is already"));
  EXPECT_THAT(Send(R"(PUT /v2.0/address-groups/$5/remove_addresses {"addresses": ["10.2.0.0/16"]})"),
              IsError(404, "AddressesNotFound"));
  EXPECT_EQ(Call(R"(PUT /v2.0/address-groups/$5/remove_addresses?fields=addresses {"addresses": ["10.0.0.0/8"]})"),
            ParseJson(R"({"address_group": {"addresses": ["10.1.0.0/16", "fd00::1/128"]}})"));
  EXPECT_EQ(GetOnlyChange().update_address_group().removed_size(), 1);
  EXPECT_EQ(GetOnlyChange().update_address_group().added_size(), 0);
  CreateRule(R"("remote_address_group_id": "$5")");
  EXPECT_THAT(Send("DELETE /v2.0/address-groups/$5"), IsError(409, "AddressGroupInUse"));
}

TEST_F(RuleTest, TheCachedTextOfALargeGroupFollowsEveryChange) {
  Create("address_group", R"("id": "$5")");
  std::mt19937 random(1);
  std::set<uint32_t> members;
  const auto format = [](uint32_t member) { return json::string(IpAddress::FromV4(member).ToString() + "/32"); };
  for (int round = 0; round < 60; ++round) {
    const bool is_added = round % 3 != 2;
    const uint32_t first = random() % 4000;
    json::array addresses;
    for (uint32_t member = first, end = first + (1 << random() % 12); member < end; ++member) {
      if (is_added ? members.insert(member).second : members.erase(member) == 1) addresses.push_back(format(member));
    }
    const json::value body = Call(fmt::format(R"(PUT /v2.0/address-groups/$5/{}_addresses {{"addresses": {}}})",
                                              is_added ? "add" : "remove", serialize(addresses)));
    json::array expected;
    for (const uint32_t member : members) expected.push_back(format(member));
    ASSERT_TRUE(body.at("address_group").at("addresses") == expected) << "round " << round;
  }
}

TEST_F(RuleTest, ASharedGroupIsReadableByAllAndWritableByTheOperator) {
  EXPECT_THAT(Send(FormatCreate("address_group", R"("shared": true)")), IsError(403, "shared"));
  Call(admin_,
       FormatCreate("address_group", R"("id": "$5", "name": "shared", "shared": true, "addresses": ["10.0.0.0/8"])"));
  const uint64_t scope = catalog_.GetLastRecord().deltas(0).scope();
  EXPECT_EQ(GetOnlyChange().update_address_group().number(), scope);
  Call(admin_, FormatCreate("address_group", R"("id": "$6", "name": "private")"));
  EXPECT_EQ(ListNames("/v2.0/address-groups"), "shared");
  EXPECT_EQ(ListNames("/v2.0/address-groups?name=shared&name=private"), "shared");
  EXPECT_EQ(ListNames("/v2.0/address-groups?id=$5&id=$6"), "shared");

  CreateRule(R"("id": "$20", "remote_address_group_id": "$5")");
  EXPECT_EQ(GetOnlyChange().put_rule().remote_shared_address_group(), scope);
  EXPECT_EQ(Send(R"(PUT /v2.0/address-groups/$5/add_addresses {"addresses": ["9.0.0.0/8"]})").status, 403);
  EXPECT_EQ(Send("PUT /v2.0/address-groups/$5/tags/mine").status, 403);
  EXPECT_EQ(Send("DELETE /v2.0/address-groups/$5").status, 403);
  EXPECT_EQ(Send(admin_, "DELETE /v2.0/address-groups/$5").status, 409);
  Call("DELETE /v2.0/security-group-rules/$20");
  Call(admin_, "DELETE /v2.0/address-groups/$5");
  EXPECT_EQ(catalog_.GetPolicy().FindScope(ScopeId{scope}), nullptr);
}

TEST_F(CatalogTest, TheFullPortRangeNeedsAProtocolWithPorts) {
  for (const char* protocol : {"null", "1", "47"}) {
    EXPECT_THAT(
        Send(FormatRule(fmt::format(R"("protocol": {}, "port_range_min": 1, "port_range_max": 65535)", protocol))),
        IsError(400, "port_range_max 65535"));
  }
}

}  // namespace
}  // namespace epochwall::api
