// Networks, subnets and ports.
#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

class PortTest : public CatalogTest {
 protected:
  static std::string FormatPort(std::string_view fields) {
    return FormatCreate("port", fmt::format(R"("network_id": "$1"{}{})", fields.empty() ? "" : ", ", fields));
  }
  static std::string FormatSubnet(std::string_view fields) {
    return FormatCreate("subnet", fmt::format(R"("network_id": "$1", {})", fields));
  }
  static std::string JoinAddresses(const json::value& body) {
    std::vector<std::string_view> addresses;
    for (const auto& item : body.at("port").at("fixed_ips").as_array())
      addresses.emplace_back(item.at("ip_address").as_string());
    return fmt::format("{}", fmt::join(addresses, " "));
  }
  std::string CreatePort(std::string_view fields = "") { return JoinAddresses(Call(FormatPort(fields))); }
  HttpResponse Bind(std::string_view host_id) {
    return Send(admin_, fmt::format(R"(PUT /v2.0/ports/$10 {{"port": {{"binding:host_id": "{}"}}}})", host_id));
  }
};

TEST_F(PortTest, SubnetsHaveNeutronDefaults) {
  EXPECT_THAT(Call("GET /v2.0/subnets/$2").at("subnet"), HasFields(R"({"gateway_ip": "10.0.0.1", "enable_dhcp": true,
      "allocation_pools": [{"start": "10.0.0.2", "end": "10.0.0.254"}]})"));
  EXPECT_THAT(Call(FormatSubnet(R"("cidr": "fd00::/120", "ip_version": 6)")).at("subnet"),
              HasFields(R"({"gateway_ip": "fd00::", "allocation_pools": [{"start": "fd00::1", "end": "fd00::ff"}]})"));
  EXPECT_THAT(Call(FormatSubnet(R"("cidr": "10.1.0.9/29", "gateway_ip": "10.1.0.12")")).at("subnet"),
              HasFields(R"({"cidr": "10.1.0.8/29", "allocation_pools":
                  [{"start": "10.1.0.9", "end": "10.1.0.11"}, {"start": "10.1.0.13", "end": "10.1.0.14"}]})"));
  EXPECT_EQ(Call("GET /v2.0/networks/$1").at("network").at("subnets").as_array().size(), 3);
}

TEST_F(PortTest, NullIsAcceptedOnlyWhereNeutronAcceptsIt) {
  CreatePort(R"("id": "$10")");
  const auto send_null = [&](std::string_view kind, std::string_view id, std::string_view field) {
    return Send(admin_, fmt::format(R"(PUT /v2.0/{0}s/{1} {{"{0}": {{"{2}": null}}}})", kind, id, field));
  };
  for (const char* field : {"fixed_ips", "name", "description", "device_id", "device_owner", "admin_state_up",
                            "port_security_enabled", "binding:vnic_type"}) {
    EXPECT_THAT(send_null("port", "$10", field), IsError(400, field));
  }
  for (const char* field : {"allocation_pools", "enable_dhcp"})
    EXPECT_THAT(send_null("subnet", "$2", field), IsError(400, field));
  for (const char* field : {"shared", "mtu"}) EXPECT_THAT(send_null("network", "$1", field), IsError(400, field));
  EXPECT_THAT(Send(R"(PUT /v2.0/ports/$10 {"port": {"fixed_ips": [{"subnet_id": "$2", "ip_address": null}]}})"),
              IsError(400, "ip_address"));
  EXPECT_THAT(Send(FormatRule(R"("ethertype": null)")), IsError(400, "ethertype"));

  for (const char* field :
       {"security_groups", "allowed_address_pairs", "binding:host_id", "binding:profile", "extra_dhcp_opts"}) {
    EXPECT_EQ(send_null("port", "$10", field).status, 200) << field;
  }
  for (const char* field : {"gateway_ip", "dns_nameservers", "host_routes", "service_types"})
    EXPECT_EQ(send_null("subnet", "$2", field).status, 200) << field;
  Call(FormatRule(R"("protocol": null, "port_range_min": null, "port_range_max": null, "remote_ip_prefix": null,
                     "remote_group_id": null, "remote_address_group_id": null)"));
  EXPECT_EQ(JoinAddresses(Call("GET /v2.0/ports/$10")), "10.0.0.2");
}

TEST_F(PortTest, ATagMayContainAnyCharacter) {
  Call(R"(PUT /v2.0/networks/$1/tags {"tags": ["example.org/cluster=a", "a,b"]})");
  EXPECT_EQ(ListField(tenant_, "/v2.0/networks?tags=example.org/cluster%3Da", "id"), MakeTestId(1));
  Call("PUT /v2.0/networks/$1/tags/c%2Fd");
  Call("DELETE /v2.0/networks/$1/tags/example.org%2Fcluster=a");
  EXPECT_EQ(Call("GET /v2.0/networks/$1/tags"), ParseJson(R"({"tags": ["a,b", "c/d"]})"));
}

TEST_F(PortTest, UpdatingASubnetAdvancesItsNetworksRevision) {
  Call(R"(PUT /v2.0/subnets/$2 {"subnet": {"name": "renamed"}})");
  EXPECT_THAT(Call("GET /v2.0/networks/$1").at("network"), HasFields(R"({"revision_number": 3})"));
}

TEST_F(PortTest, AReservedMacAddressIsRefusedAndNullGeneratesOne) {
  EXPECT_THAT(Send(FormatPort(R"("mac_address": "FF:FF:FF:FF:FF:FF")")), IsError(400, "is reserved"));
  CreatePort(R"("id": "$10", "mac_address": "02:00:00:00:00:01")");
  EXPECT_THAT(ReadResponseText(Send(R"(PUT /v2.0/ports/$10 {"port": {"mac_address": null}})"), "/port/mac_address"),
              testing::StartsWith("fa:16:3e:"));
}

TEST_F(PortTest, RollbackDoesNotDisablePortSecurityOnAPortWithAddressPairs) {
  CreatePort(R"("id": "$10", "port_security_enabled": false)");
  const std::string rollback = fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", GetHead());
  Call(
      R"(PUT /v2.0/ports/$10 {"port": {"port_security_enabled": true, "allowed_address_pairs": [{"ip_address": "10.9.0.1"}]}})");
  EXPECT_THAT(Send(rollback), IsError(409, "allowed_address_pairs"));
}

TEST_F(PortTest, InvalidSubnetsAreRefused) {
  EXPECT_THAT(Send(FormatSubnet(R"("cidr": "10.0.0.128/25")")),
              IsError(400, "overlaps with another subnet of the network, $2"));
  EXPECT_THAT(Send(FormatSubnet(R"("cidr": "224.1.0.0/16")")), IsError(400, "reserved"));
  EXPECT_THAT(Send(FormatSubnet(R"("cidr": "10.1.0.0/33")")), IsError(400, "cidr. Reason: '10.1.0.0/33'"));
  EXPECT_THAT(Send(FormatSubnet(R"("cidr": "10.1.0.0/24", "ip_version": 6)")), IsError(400, "ip_version"));
  EXPECT_THAT(Send(FormatSubnet(R"("cidr": "10.1.0.0/24", "dns_nameservers": ["10.9.9.9", "10.9.9.9"])")),
              IsError(400, "10.9.9.9"));
  EXPECT_THAT(
      Send(FormatSubnet(R"("cidr": "10.1.0.0/24", "allocation_pools": [{"start": "10.1.0.1", "end": "10.1.0.9"}])")),
      IsError(409, "GatewayConflictWithAllocationPools"));
  EXPECT_THAT(
      Send(FormatSubnet(R"("cidr": "10.1.0.0/24", "allocation_pools": [{"start": "10.1.0.5", "end": "10.2.0.9"}])")),
      IsError(400, "OutOfBoundsAllocationPool"));
}

TEST_F(PortTest, AllocatesTheLowestFreeAddressOfEachFamily) {
  EXPECT_EQ(CreatePort(R"("fixed_ips": [{"ip_address": "10.0.0.3"}])"), "10.0.0.3");
  EXPECT_EQ(CreatePort(R"("id": "$10")"), "10.0.0.2");
  EXPECT_EQ(CreatePort(R"("fixed_ips": [{"subnet_id": "$2"}, {"subnet_id": "$2"}, {"ip_address": "10.0.0.4"}])"),
            "10.0.0.4 10.0.0.5 10.0.0.6");
  Call("DELETE /v2.0/ports/$10");
  Call(FormatSubnet(R"("cidr": "fd00::/64")"));
  EXPECT_EQ(CreatePort(), "10.0.0.2 fd00::1");
  EXPECT_EQ(CreatePort(R"("fixed_ips": [])"), "");
}

TEST_F(PortTest, MovesToTheNextSubnetAndThenReportsExhaustion) {
  Call(R"(PUT /v2.0/subnets/$2 {"subnet": {"allocation_pools": [{"start": "10.0.0.9", "end": "10.0.0.9"}]}})");
  Call(FormatSubnet(R"("cidr": "10.1.0.0/30")"));
  EXPECT_EQ(CreatePort(), "10.0.0.9");
  EXPECT_EQ(CreatePort(), "10.1.0.2");
  EXPECT_THAT(Send(FormatPort("")), IsError(409, "IpAddressGenerationFailure"));
}

TEST_F(PortTest, RefusesUnavailableAddresses) {
  CreatePort();
  EXPECT_THAT(Send(FormatPort(R"("fixed_ips": [{"ip_address": "10.0.0.2"}])")), IsError(409, "10.0.0.2"));
  EXPECT_THAT(Send(FormatPort(R"("fixed_ips": [{"ip_address": "10.0.0.255"}])")), IsError(400, "InvalidIpForNetwork"));
  EXPECT_THAT(Send(FormatPort(R"("fixed_ips": [{"subnet_id": "$2", "ip_address": "10.9.0.2"}])")),
              IsError(400, "InvalidIpForSubnet"));
}

TEST_F(PortTest, AnAddressCanChangeOwnersWithinOneEpoch) {
  CreatePort(R"("id": "$10", "fixed_ips": [])");
  CreatePort(R"("id": "$11")");
  Call(R"(POST /v1/transactions {"operations": [{"method": "DELETE", "path": "/v2.0/ports/$11"},
      {"method": "PUT", "path": "/v2.0/ports/$10", "body": {"port": {"fixed_ips": [{"ip_address": "10.0.0.2"}]}}}]})");
  catalog_.FailOver();
  EXPECT_EQ(CreatePort(), "10.0.0.3");
  EXPECT_EQ(JoinAddresses(Call(R"(PUT /v2.0/ports/$10 {"port": {"fixed_ips": [{"subnet_id": "$2"}]}})")), "10.0.0.2");
}

TEST_F(PortTest, APortGetsTheDefaultGroupUnlessItNamesGroups) {
  const std::string default_id = ListField(tenant_, "/v2.0/security-groups?name=default", "id");
  EXPECT_EQ(Call(FormatPort("")).at("port").at("security_groups"), json::array({json::string(default_id)}));
  EXPECT_THAT(Call(FormatPort(R"("security_groups": [])")).at("port"), HasFields(R"({"security_groups": []})"));
  EXPECT_THAT(Call(FormatPort(R"("port_security_enabled": false)")).at("port"),
              HasFields(R"({"security_groups": []})"));
  EXPECT_THAT(Send(FormatPort(R"("port_security_enabled": false, "security_groups": ["$3"])")),
              IsError(400, "security_groups"));
}

TEST_F(PortTest, AllowedAddressPairsReachTheSwitch) {
  CreatePort(R"("allowed_address_pairs": [{"ip_address": "192.168.1.7/24"}])");
  EXPECT_THAT(GetOnlyChange().put_port().addresses(),
              testing::ElementsAre(IpPrefix::Parse("10.0.0.2")->Encode(), IpPrefix::Parse("192.168.1.0/24")->Encode()));
}

TEST_F(PortTest, AnAddressPairKeepsItsOwnMacAddressOrFollowsThePorts) {
  CreatePort(R"("id": "$9", "allowed_address_pairs":
      [{"ip_address": "10.0.0.9"}, {"ip_address": "10.0.0.9", "mac_address": "00-00-5E-00-01-01"}])");
  EXPECT_EQ(GetOnlyChange().put_port().addresses_size(), 2);
  EXPECT_THAT(Call(R"(PUT /v2.0/ports/$9 {"port": {"mac_address": "02:00:00:00:00:02"}})").at("port"),
              HasFields(R"({"allowed_address_pairs": [{"ip_address": "10.0.0.9", "mac_address": "02:00:00:00:00:02"},
                  {"ip_address": "10.0.0.9", "mac_address": "00:00:5e:00:01:01"}]})"));
  EXPECT_THAT(Send(FormatPort(R"("allowed_address_pairs": [{"ip_address": "9.0.0.9"}, {"ip_address": "9.0.0.9/32"}])")),
              IsError(400, "is repeated"));
}

TEST_F(PortTest, ASubnetKeepsItsNameserversAndRoutesInOrder) {
  const std::string settings = R"({"dns_nameservers": ["10.9.9.9", "fd00::1", "10.1.1.1"], "host_routes": [
      {"destination": "10.7.0.0/16", "nexthop": "10.0.0.7"}, {"destination": "0.0.0.0/0", "nexthop": "10.0.0.1"}]})";
  const auto format_update = [](const std::string& fields) {
    return R"(PUT /v2.0/subnets/$2 {"subnet": )" + fields + "}";
  };
  Call(format_update(settings));
  EXPECT_THAT(Send(format_update(R"({"dns_nameservers": ["resolver"]})")), IsError(400, "resolver"));
  EXPECT_THAT(Send(format_update(R"({"host_routes": [{"destination": "::/0", "nexthop": "10.0.0.1"}]})")),
              IsError(400, "IP version"));
  EXPECT_THAT(Call("GET /v2.0/subnets?shared=False").at("subnets").at(0), HasFields(settings));
  EXPECT_EQ(ListField(tenant_, "/v2.0/subnets?shared=True", "id"), "");
  EXPECT_THAT(Call(format_update(R"({"dns_nameservers": null, "host_routes": []})")).at("subnet"),
              HasFields(R"({"dns_nameservers": [], "host_routes": []})"));
}

TEST_F(PortTest, OnlyTheOperatorBindsAndOnlyToARegisteredHost) {
  CreatePort(R"("id": "$10")");
  EXPECT_THAT(Send(R"(PUT /v2.0/ports/$10 {"port": {"binding:host_id": "host-0"}})"), IsError(403, "binding:host_id"));
  EXPECT_THAT(Send(FormatPort(R"("binding:profile": {})")), IsError(403, "binding:profile"));
  EXPECT_THAT(Bind("host-9"), IsError(400, "host-9"));
  EXPECT_THAT(Send(admin_, FormatPort(R"("binding:profile": {"udp_address": "192.0.2.1:9"})")),
              IsError(400, "loopback"));
  Call(admin_, R"(PUT /v1/hosts/host-1 {"host": {"draining": true}})");
  EXPECT_THAT(Bind("host-1"), IsError(409, "HostDraining"));
  EXPECT_EQ(Bind("host-0").status, 200);
  EXPECT_THAT(Send(admin_, "DELETE /v1/hosts/host-0"), IsError(409, "in use by port '$10'"));
}

TEST_F(PortTest, MigrationNamesThePreviousHost) {
  CreatePort(R"("id": "$10")");
  Bind("host-0");
  const uint64_t first_host = GetOnlyChange().put_port().host();
  Bind("");
  Bind("host-1");
  const uint64_t second_host = GetOnlyChange().put_port().host();
  EXPECT_THAT(GetOnlyChange().put_port().previous_hosts(), testing::ElementsAre(first_host));
  Bind("host-0");
  EXPECT_THAT(GetOnlyChange().put_port().previous_hosts(), testing::ElementsAre(second_host));
}

TEST_F(PortTest, OnlyEnforcedFieldsProduceDeltas) {
  CreatePort(R"("id": "$10")");
  Call(R"(PUT /v2.0/ports/$10 {"port": {"name": "renamed"}})");
  EXPECT_THAT(catalog_.GetLastRecord().deltas(), testing::IsEmpty());
  Call(R"(PUT /v2.0/networks/$1 {"network": {"admin_state_up": false}})");
  EXPECT_TRUE(GetOnlyChange().put_port().disabled());
  Call(R"(PUT /v2.0/networks/$1 {"network": {"admin_state_up": true}})");
  EXPECT_FALSE(GetOnlyChange().put_port().disabled());
}

TEST_F(PortTest, APortKeepsWhatItUsesFromDeletion) {
  CreatePort(R"("id": "$10", "security_groups": ["$3"])");
  EXPECT_THAT(Send("DELETE /v2.0/networks/$1"), IsError(409, "NetworkInUse"));
  EXPECT_THAT(Send("DELETE /v2.0/subnets/$2"), IsError(409, "SubnetInUse"));
  EXPECT_THAT(Send("DELETE /v2.0/security-groups/$3"), IsError(409, "SecurityGroupInUse"));
  Call("DELETE /v2.0/ports/$10");
  EXPECT_EQ(Send("DELETE /v2.0/networks/$1").status, 204);
  EXPECT_THAT(Send("GET /v2.0/subnets/$2"), IsError(404, "SubnetNotFound"));
}

TEST_F(PortTest, AnOppositeChangeOfALargeNetworksStateEndsTheEarlierOne) {
  json::array tags;
  for (int index = 0; index < 50; ++index) tags.emplace_back(fmt::format("{:x>255}", index));
  const json::object port = {{"network_id", "$1"}, {"fixed_ips", json::array()}, {"tags", tags}};
  const std::string ports = serialize(json::object{{"ports", json::array(200, port)}});
  for (int count = 0; count < 2; ++count) Call(admin_, "POST /v2.0/ports?fields=id " + ports);
  const auto run_step = [&](bool is_up, DeletionPhase phase) {
    ParsedRequest request(MakeTestRequest(
        tenant_.token, fmt::format(R"(PUT /v2.0/networks/$1 {{"network": {{"admin_state_up": {}}}}})", is_up)));
    request.deletion_phase = phase;
    Execution execution = catalog_.GetCatalog().Execute(request, MakeTestTime({}));
    const std::pair result(execution.response.status, execution.needs_another_step);
    if (execution.record) catalog_.CheckExecution(std::move(execution));
    return result;
  };
  EXPECT_EQ(run_step(false, DeletionPhase::kInSteps), std::pair(200, true));
  EXPECT_EQ(run_step(false, DeletionPhase::kAfterFirstStep), std::pair(200, true));
  EXPECT_EQ(run_step(true, DeletionPhase::kInSteps), std::pair(200, true));
  EXPECT_EQ(run_step(false, DeletionPhase::kAfterFirstStep), std::pair(503, false));
  EXPECT_EQ(run_step(true, DeletionPhase::kAfterFirstStep), std::pair(200, false));
  EXPECT_EQ(ListField(tenant_, "/v2.0/networks", "status"), "ACTIVE");
}

}  // namespace
}  // namespace epochwall::api
