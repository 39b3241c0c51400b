#include <set>

#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

// Router $9 has an interface on subnet $2, and no gateway yet. Port $21 is 10.0.0.2. $11 is an external network.
class PublicAddressesTest : public CatalogTest {
 protected:
  PublicAddressesTest() {
    Call(admin_, FormatCreate("network", R"("id": "$11", "router:external": true)"));
    Call(admin_, FormatCreate("subnet", R"("id": "$12", "network_id": "$11", "cidr": "203.0.113.0/29")"));
    Create("router", R"("id": "$9")");
    Call(R"(PUT /v2.0/routers/$9/add_router_interface {"subnet_id": "$2"})");
    Create("port", R"("id": "$21", "network_id": "$1")");
  }

  static std::string FormatGateway(std::string_view fields = R"("network_id": "$11")") {
    return fmt::format(R"(PUT /v2.0/routers/$9 {{"router": {{"external_gateway_info": {{{}}}}}}})", fields);
  }
  // As switches have them.
  std::vector<policy::Assignment> ListAssignments() {
    const auto number =
        Call("GET /v2.0/ports/$21").at_pointer("/port/binding:vif_details/port_number").to_number<uint64_t>();
    std::vector<policy::Assignment> assignments;
    catalog_.GetPolicy()
        .FindPort(PortId{number})
        ->tenant->assignment_table()
        .assignments()
        .VisitAll([&](const auto& entry) { assignments.push_back(entry.second); });
    return assignments;
  }
  void ExpectDistinctBlocks(size_t expected_count) {
    std::set<std::pair<IpAddress, uint16_t>> blocks;
    for (const policy::Assignment& block : ListAssignments()) blocks.emplace(block.public_address, block.first_l4_port);
    EXPECT_EQ(blocks.size(), expected_count);
    EXPECT_EQ(ListAssignments().size(), expected_count);
  }
  size_t CountRouterAddresses() {
    return Call("GET /v2.0/routers/$9")
        .at_pointer("/router/external_gateway_info/external_fixed_ips")
        .as_array()
        .size();
  }
};

TEST_F(PublicAddressesTest, AProjectCannotQuarantineOneSubnetAfterAnother) {
  SetQuota("floatingip", 2);
  SetQuota("public_address", 1);
  const auto format_floating_ip = [](int index) {
    return FormatCreate("floatingip",
                        fmt::format(R"("id": "$40", "floating_network_id": "$11", "subnet_id": "$3{}")", index));
  };
  for (int index = 0; index < 4; ++index) {
    Call(admin_, FormatCreate("subnet",
                              fmt::format(R"("id": "$3{0}", "network_id": "$11", "cidr": "198.51.{0}.0/30")", index)));
  }
  for (const int index : {0, 1, 2, 0}) {  // The last one takes an address back.
    Call(format_floating_ip(index));
    Call("DELETE /v2.0/floatingips/$40");
  }
  EXPECT_THAT(Send(format_floating_ip(3)), IsError(409, "IpAddressQuarantined"));
  Call(neighbour_, FormatCreate("floatingip", R"("floating_network_id": "$11", "subnet_id": "$33")"));
}

TEST_F(PublicAddressesTest, AnAllocatedAddressCannotBecomeTheGatewayIp) {
  Call(FormatGateway());
  const auto format_update = [](std::string_view address) {
    return fmt::format(R"(PUT /v2.0/subnets/$12 {{"subnet": {{"gateway_ip": "{}",
                          "allocation_pools": [{{"start": "203.0.113.4", "end": "203.0.113.6"}}]}}}})",
                       address);
  };
  EXPECT_THAT(Send(admin_, format_update("203.0.113.2")), IsError(409, "IpAddressAlreadyAllocated"));
  Call(admin_, format_update("203.0.113.3"));
}

TEST_F(PublicAddressesTest, OnlyTheOperatorCreatesASubnetPool) {
  const std::string fields = R"("shared": true, "prefixes": ["2001:db8::/48"])";
  EXPECT_THAT(Send(FormatCreate("subnetpool", fields)), IsError(403, "create a subnet pool"));
  Call(admin_, FormatCreate("subnetpool", fields + R"(, "tenant_id": "operator")"));
}

TEST_F(PublicAddressesTest, APortWithEveryBlockOfManyAddressesIsWrittenOnceForEach) {
  Call(admin_, FormatCreate("subnet", R"("network_id": "$11", "cidr": "198.51.100.0/24")"));
  Call(FormatGateway());
  const json::array fixed_ips(32, json::object{{"subnet_id", "$2"}});
  const json::value port =
      Create("port", R"("network_id": "$1", "snat_port_count": 64512, "fixed_ips": )" + serialize(fixed_ips));
  EXPECT_EQ(port.at("snat_blocks").as_array().size(), 32 * 63);
}

using SnatTest = PublicAddressesTest;

TEST_F(SnatTest, GatewayGivesABlockToOldAndNewPorts) {
  EXPECT_THAT(
      Call(FormatGateway()).at_pointer("/router/external_gateway_info"),
      HasFields(R"({"enable_snat": true, "external_fixed_ips": [{"subnet_id": "$12", "ip_address": "203.0.113.2"}]})"));
  EXPECT_THAT(
      Create("port", R"("network_id": "$1")").at_pointer("/snat_blocks/0"),
      HasFields(
          R"({"fixed_ip_address": "10.0.0.3", "ip_address": "203.0.113.2", "port_range_min": 2048, "port_range_max": 3071})"));
  ExpectDistinctBlocks(2);
  EXPECT_THAT(Send(admin_, "DELETE /v2.0/subnets/$12"), IsError(409, "InUse"));
}

TEST_F(SnatTest, RepeatedOrUnrelatedEditKeepsTheAssignments) {
  const json::value gateway = Call(FormatGateway()).at_pointer("/router/external_gateway_info");
  const std::vector<policy::Assignment> first = ListAssignments();
  Call(FormatGateway());
  Call(R"(PUT /v2.0/routers/$9 {"router": {"external_gateway_info": )" + json::serialize(gateway) + "}}");
  Call(R"(PUT /v2.0/ports/$21 {"port": {"name": "renamed"}})");
  Create("subnet", R"("id": "$41", "network_id": "$1", "cidr": "10.1.0.0/24")");
  Call(R"(PUT /v2.0/routers/$9/add_router_interface {"subnet_id": "$41"})");
  EXPECT_EQ(ListAssignments(), first);
  EXPECT_EQ(CountRouterAddresses(), 1);
}

TEST_F(SnatTest, EachEditThatReleasesAnAddressWithdrawsTheBlocks) {
  const std::string enable_snat = FormatGateway(R"("network_id": "$11", "enable_snat": true)");
  Call(enable_snat);
  for (const auto& [request, undo_request] : std::vector<std::pair<std::string, std::string>>{
           {FormatGateway(R"("network_id": "$11", "enable_snat": false)"), enable_snat},
           {FormatGateway(""), enable_snat},
           {R"(PUT /v2.0/ports/$21 {"port": {"fixed_ips": []}})",
            R"(PUT /v2.0/ports/$21 {"port": {"fixed_ips": [{"subnet_id": "$2"}]}})"}}) {
    const uint64_t number = ListAssignments().at(0).number;
    Call(request);
    EXPECT_TRUE(ListAssignments().empty()) << request;
    Call(undo_request);
    ExpectDistinctBlocks(1);
    EXPECT_GT(ListAssignments().at(0).number, number) << request;
  }
}

TEST_F(SnatTest, RollbackOfAnInterfaceRestoresSnat) {
  Call(FormatGateway());
  const Epoch epoch = GetHead();
  Call(R"(PUT /v2.0/routers/$9/remove_router_interface {"subnet_id": "$2"})");
  Call(fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch));
  ExpectDistinctBlocks(1);
}

TEST_F(SnatTest, ReleasedBlockIsReusedOnlyAfterItsQuarantine) {
  Call(FormatGateway());
  const auto create_and_delete_port = [&] {
    const json::value port = Create("port", R"("network_id": "$1")");
    Call("DELETE /v2.0/ports/" + std::string(port.at("id").as_string()));
    return port.at_pointer("/snat_blocks/0/port_range_min").to_number<int>();
  };
  EXPECT_EQ(create_and_delete_port(), 2048);
  EXPECT_EQ(create_and_delete_port(), 3072);
  catalog_.EndQuarantines();
  EXPECT_EQ(create_and_delete_port(), 2048);
}

TEST_F(SnatTest, FullRouterGetsAnotherAddressWithinTheQuota) {
  Call(FormatGateway());
  Call(R"(PUT /v2.0/ports/$21 {"port": {"snat_port_count": 64512}})");
  EXPECT_EQ(CountRouterAddresses(), 1);
  Call(admin_, "PUT /v2.0/quotas/" + tenant_.id + R"( {"quota": {"public_address": 2}})");
  Create("port", R"("network_id": "$1", "snat_port_count": 64512)");
  EXPECT_EQ(CountRouterAddresses(), 2);
  ExpectDistinctBlocks(126);
  EXPECT_THAT(Send(FormatCreate("port", R"("network_id": "$1")")), IsError(409, "public_address"));
  EXPECT_THAT(Send(R"(PUT /v2.0/ports/$21 {"port": {"snat_port_count": 1500}})"), IsError(400, "multiple of 1024"));
  Call(R"(PUT /v2.0/ports/$21 {"port": {"snat_port_count": 1024}})");
  ExpectDistinctBlocks(64);
}

TEST_F(SnatTest, RouterAddressIsNoFloatingIpAndHasAQuarantine) {
  Call(FormatGateway());
  const std::string allocation = FormatCreate("floatingip", R"("floating_network_id": "$11")");
  EXPECT_EQ(ReadResponseText(Send(allocation), "/floatingip/floating_ip_address"), "203.0.113.3");
  Call(R"(PUT /v2.0/routers/$9/remove_router_interface {"subnet_id": "$2"})");
  Call("DELETE /v2.0/routers/$9");
  EXPECT_EQ(ReadResponseText(Send(neighbour_, allocation), "/floatingip/floating_ip_address"), "203.0.113.4");
}

TEST_F(SnatTest, OnlyTheOperatorChoosesTheAddress) {
  const std::string request =
      FormatGateway(R"("network_id": "$11", "external_fixed_ips": [{"ip_address": "203.0.113.5"}])");
  EXPECT_EQ(Send(request).status, 403);
  Call(admin_, request);
  EXPECT_EQ(ListAssignments().at(0).public_address.ToString(), "203.0.113.5");
}

class SubnetPoolsTest : public PublicAddressesTest {
 protected:
  SubnetPoolsTest() {
    Call(admin_,
         FormatCreate(
             "subnetpool",
             R"("id": "$51", "name": "public", "prefixes": ["2001:db8:1::/63"], "shared": true, "is_default": true)"));
  }

  static std::string FormatSubnet(std::string_view fields) {
    return FormatCreate("subnet", fmt::format(R"("ip_version": 6, {})", fields));
  }
};

TEST_F(SubnetPoolsTest, PoolIsReadableByAllAndWritableByTheOperator) {
  EXPECT_EQ(ListField(tenant_, "/v2.0/subnetpools?name=public", "name"), "public");
  EXPECT_EQ(Send("DELETE /v2.0/subnetpools/$51").status, 403);
  EXPECT_EQ(Send(FormatCreate("subnetpool", R"("prefixes": ["2001:db8:2::/48"], "shared": true)")).status, 403);
  for (const char* fields :
       {R"("prefixes": ["2001:db8::/32"], "shared": true)", R"("prefixes": ["192.0.2.0/24"], "shared": true)",
        R"("prefixes": ["2001:db8:2::/48"], "shared": false)",
        R"("prefixes": ["2001:db8:2::/48"], "shared": true, "default_prefixlen": 56)",
        R"("prefixes": ["2001:db8:2::/48"], "shared": true, "is_default": true)"})
    EXPECT_EQ(Send(admin_, FormatCreate("subnetpool", fields)).status, 400) << fields;
  EXPECT_THAT(Send(admin_, R"(PUT /v2.0/subnetpools/$51 {"subnetpool": {"prefixes": ["2001:db8:2::/48"]}})"),
              IsError(400, "must keep"));
  Call(admin_, R"(PUT /v2.0/subnetpools/$51 {"subnetpool": {"prefixes": ["2001:db8:1::/63", "2001:db8:2::/48"]}})");
  EXPECT_EQ(catalog_.GetPolicy().ListPublicPrefixes().size(), 3);
}

TEST_F(SubnetPoolsTest, OnlyASubnetOfThePoolIsRoutedAndOnlyBehindAGateway) {
  Call(FormatSubnet(R"("id": "$52", "network_id": "$1", "subnetpool_id": "$51")"));
  Call(FormatSubnet(R"("id": "$53", "network_id": "$1", "cidr": "2001:db8:1:1::/64")"));
  for (const char* id : {"$52", "$53"})
    Call(fmt::format(R"(PUT /v2.0/routers/$9/add_router_interface {{"subnet_id": "{}"}})", id));
  EXPECT_TRUE(ListAssignments().empty());
  Call(FormatGateway(R"("network_id": "$11", "enable_snat": false)"));
  ASSERT_EQ(ListAssignments().size(), 1);
  EXPECT_EQ(ListAssignments()[0].public_address.ToString(), "2001:db8:1::");
  EXPECT_THAT(Send(admin_, "DELETE /v2.0/subnetpools/$51"), IsError(409, "InUse"));
  Call(R"(PUT /v2.0/routers/$9/remove_router_interface {"subnet_id": "$52"})");
  EXPECT_TRUE(ListAssignments().at(0).is_suspended);
}

TEST_F(SubnetPoolsTest, ReleasedPrefixStaysWithItsProject) {
  Create("network", R"("id": "$41")");
  Call(FormatSubnet(R"("network_id": "$41", "use_default_subnetpool": true)"));
  Call("DELETE /v2.0/networks/$41");
  Call(neighbour_, FormatCreate("network", R"("id": "$42")"));
  const std::string request = FormatSubnet(R"("network_id": "$42", "subnetpool_id": "$51")");
  EXPECT_EQ(ReadResponseText(Send(neighbour_, request), "/subnet/cidr"), "2001:db8:1:1::/64");
  EXPECT_THAT(Send(neighbour_, request), IsError(409, "no free /64"));
  catalog_.EndQuarantines();
  EXPECT_EQ(ReadResponseText(Send(neighbour_, request), "/subnet/cidr"), "2001:db8:1::/64");
}

}  // namespace
}  // namespace epochwall::api
