#include "control/api/resources/quarantine.h"
#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

// Router $9 joins subnet $2 to the external network $11. Port $21 is 10.0.0.2, and $22 is 10.0.0.3.
class FloatingIpsTest : public CatalogTest {
 protected:
  FloatingIpsTest() {
    Call(admin_, FormatCreate("network", R"("id": "$11", "name": "public", "router:external": true)"));
    Call(admin_, FormatCreate("subnet", R"("id": "$12", "network_id": "$11", "cidr": "203.0.113.0/29")"));
    Create("router", R"("id": "$9", "external_gateway_info": {"network_id": "$11", "enable_snat": false})");
    Call(R"(PUT /v2.0/routers/$9/add_router_interface {"subnet_id": "$2"})");
    for (const char* id : {"$21", "$22"}) Create("port", fmt::format(R"("id": "{}", "network_id": "$1")", id));
    Create("floatingip", R"("id": "$31", "floating_network_id": "$11", "port_id": "$21")");
  }

  static std::string FormatUpdate(std::string_view fields) {
    return fmt::format(R"(PUT /v2.0/floatingips/$31 {{"floatingip": {{{}}}}})", fields);
  }
  static std::string FormatAllocation(std::string_view fields = R"("description": "")") {
    return FormatCreate("floatingip", fmt::format(R"("floating_network_id": "$11", {})", fields));
  }
  std::string AllocateAddress(const Project& project) {
    return ReadResponseText(Send(project, FormatAllocation()), "/floatingip/floating_ip_address");
  }
  // As switches have them.
  std::vector<policy::Assignment> ListAssignments() {
    const auto number =
        Call("GET /v2.0/ports/$22").at_pointer("/port/binding:vif_details/port_number").to_number<uint64_t>();
    std::vector<policy::Assignment> assignments;
    catalog_.GetPolicy()
        .FindPort(PortId{number})
        ->tenant->assignment_table()
        .assignments()
        .VisitAll([&](const auto& entry) { assignments.push_back(entry.second); });
    return assignments;
  }
  json::value GetFloatingIp() { return Call("GET /v2.0/floatingips/$31").at("floatingip"); }
};

TEST_F(FloatingIpsTest, ProjectCannotChangeTheSubnetsOfAnExternalNetworkThatItOwns) {
  Call(admin_,
       FormatCreate("network", fmt::format(R"("id": "$13", "router:external": true, "project_id": "{}")", tenant_.id)));
  Call(admin_, FormatCreate("subnet", R"("id": "$14", "network_id": "$13", "cidr": "198.51.100.0/24")"));
  for (const char* request : {R"(PUT /v2.0/subnets/$14 {"subnet": {"gateway_ip": null}})",
                              "PUT /v2.0/subnets/$14/tags/red", "DELETE /v2.0/subnets/$14"}) {
    EXPECT_EQ(Send(request).status, 403) << request;
    Call(admin_, request);
  }
}

TEST_F(FloatingIpsTest, ExternalNetworkIsReadableByAllAndWritableByTheOperator) {
  for (const char* query : {"", "?name=public", "?router:external=true", "?id=$11"})
    EXPECT_EQ(ListField(neighbour_, std::string("/v2.0/networks") + query, "name"), "public") << query;
  for (const std::string& request :
       {std::string(R"(PUT /v2.0/networks/$11 {"network": {"name": "mine"}})"),
        std::string("DELETE /v2.0/networks/$11"), std::string("PUT /v2.0/networks/$11/tags/red"),
        FormatCreate("network", R"("router:external": true)"),
        FormatAllocation(R"("floating_ip_address": "203.0.113.5")")}) {
    EXPECT_EQ(Send(request).status, 403) << request;
  }
  EXPECT_EQ(Send(FormatCreate("port", R"("network_id": "$11")")).status, 404);
  EXPECT_THAT(Send(admin_, FormatCreate("port", R"("network_id": "$11")")), IsError(400, "is external"));
  EXPECT_THAT(Send(admin_, R"(PUT /v2.0/networks/$1 {"network": {"router:external": true}})"),
              IsError(409, "NetworkInUse"));
  EXPECT_EQ(Send(neighbour_, "GET /v2.0/floatingips/$31").status, 404);
}

TEST_F(FloatingIpsTest, ExternalNetworksDoNotOverlap) {
  Call(admin_, FormatCreate("network", R"("id": "$13")"));
  Call(admin_, FormatCreate("subnet", R"("id": "$14", "network_id": "$13", "cidr": "203.0.113.0/24")"));
  const std::string request = R"(PUT /v2.0/networks/$13 {"network": {"router:external": true}})";
  EXPECT_THAT(Send(admin_, request), IsError(400, "another external network"));
  Call(admin_, "DELETE /v2.0/subnets/$14");
  Call(admin_, request);
  EXPECT_THAT(Send(admin_, FormatCreate("subnet", R"("network_id": "$13", "cidr": "203.0.113.4/30")")),
              IsError(400, "another external network"));
}

TEST_F(FloatingIpsTest, EachAssociationHasANewNumber) {
  EXPECT_THAT(
      GetFloatingIp(),
      HasFields(
          R"({"floating_ip_address": "203.0.113.2", "fixed_ip_address": "10.0.0.2", "port_id": "$21", "router_id": "$9", "status": "ACTIVE"})"));
  const std::vector<policy::Assignment> first = ListAssignments();
  ASSERT_EQ(first.size(), 1);
  Call(FormatUpdate(R"("port_id": "$21")"));
  Call(FormatUpdate(R"("description": "bastion")"));
  EXPECT_EQ(ListAssignments(), first);
  Call(FormatUpdate(R"("port_id": "$22")"));
  ASSERT_EQ(ListAssignments().size(), 1);
  EXPECT_EQ(ListAssignments()[0].private_address.ToString(), "10.0.0.3");
  Call(FormatUpdate(R"("port_id": null)"));
  EXPECT_TRUE(ListAssignments().empty());
  Call(FormatUpdate(R"("port_id": "$21")"));
  EXPECT_GT(ListAssignments().at(0).number, first[0].number);
}

TEST_F(FloatingIpsTest, InvalidAssociationIsRefused) {
  EXPECT_THAT(Send(FormatAllocation(R"("port_id": "$21")")), IsError(409, "FloatingIPPortAlreadyAssociated"));
  EXPECT_THAT(Send(FormatUpdate(R"("port_id": "$22", "fixed_ip_address": "10.0.0.2")")), IsError(400, "10.0.0.2"));
  EXPECT_THAT(Send(FormatUpdate(R"("fixed_ip_address": "10.0.0.2")")), IsError(400, "requires port_id"));
  EXPECT_EQ(Send(neighbour_, FormatAllocation(R"("port_id": "$22")")).status, 404);
  // Another network has the attached subnet's addresses.
  Create("network", R"("id": "$41")");
  Create("subnet", R"("network_id": "$41", "cidr": "10.0.0.0/24")");
  Create("port", R"("id": "$42", "network_id": "$41")");
  EXPECT_THAT(Send(FormatUpdate(R"("port_id": "$42")")), IsError(404, "ExternalGatewayForFloatingIPNotFound"));
  EXPECT_THAT(Send(FormatCreate("floatingip", R"("floating_network_id": "$41")")),
              IsError(400, "not an external network"));
}

TEST_F(FloatingIpsTest, AssociationProtectsWhatItUses) {
  EXPECT_THAT(Send(R"(PUT /v2.0/ports/$21 {"port": {"fixed_ips": [{"ip_address": "10.0.0.9"}]}})"),
              IsError(409, "$31"));
  EXPECT_THAT(Send(R"(PUT /v2.0/ports/$21 {"port": {"fixed_ips": []}})"), IsError(409, "$31"));
  EXPECT_THAT(Send(R"(PUT /v2.0/routers/$9/remove_router_interface {"subnet_id": "$2"})"),
              IsError(409, "RouterInterfaceInUseByFloatingIP"));
  EXPECT_THAT(Send(R"(PUT /v2.0/routers/$9 {"router": {"external_gateway_info": {}}})"),
              IsError(409, "RouterExternalGatewayInUseByFloatingIp"));
  for (const char* request : {"DELETE /v2.0/subnets/$12", "DELETE /v2.0/networks/$11",
                              R"(PUT /v2.0/networks/$11 {"network": {"router:external": false}})"})
    EXPECT_THAT(Send(admin_, request), IsError(409, "InUse")) << request;
  AllocateAddress(neighbour_);
  EXPECT_THAT(Send(admin_, "DELETE /v1/projects/" + neighbour_.id), IsError(409, "floatingip"));
}

TEST_F(FloatingIpsTest, RollbackKeepsTheInterfaceOfANewerFloatingIp) {
  Call(FormatUpdate(""));
  Call(R"(PUT /v2.0/routers/$9/remove_router_interface {"subnet_id": "$2"})");
  const Epoch epoch = GetHead();
  Call(R"(PUT /v2.0/routers/$9/add_router_interface {"subnet_id": "$2"})");
  Call(FormatAllocation(R"("id": "$32", "port_id": "$21")"));
  EXPECT_THAT(Send(fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch)), IsError(409, "$32"));
}

TEST_F(FloatingIpsTest, RollbackRestoresAssociationsUnderNewNumbers) {
  Call(FormatAllocation(R"("id": "$32", "port_id": "$22")"));
  const uint64_t number = ListAssignments().at(1).number;
  const Epoch epoch = GetHead();
  Call(FormatUpdate(""));
  Call(R"(PUT /v2.0/floatingips/$32 {"floatingip": {"port_id": "$21"}})");
  Call(FormatUpdate(R"("port_id": "$22")"));
  Call(fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch));
  EXPECT_THAT(GetFloatingIp(), HasFields(R"({"port_id": "$21", "status": "ACTIVE"})"));
  EXPECT_THAT(Call("GET /v2.0/floatingips/$32").at("floatingip"), HasFields(R"({"port_id": "$22"})"));
  EXPECT_GT(ListAssignments().at(0).number, number);
}

TEST_F(FloatingIpsTest, RollbackDoesNotTakeBackAReleasedAddress) {
  const Epoch epoch = GetHead();
  Call("DELETE /v2.0/floatingips/$31");
  Call(fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch));
  EXPECT_TRUE(ListAssignments().empty());
}

TEST_F(FloatingIpsTest, GatewaysAnnounceTheSubnetsOfExternalNetworks) {
  Call(admin_, FormatCreate("network", R"("id": "$13")"));
  Call(admin_, FormatCreate("subnet", R"("network_id": "$13", "cidr": "198.51.100.0/24")"));
  const auto count_prefixes = [&] { return catalog_.GetPolicy().ListPublicPrefixes().size(); };
  EXPECT_EQ(count_prefixes(), 1);
  Call(admin_, R"(PUT /v2.0/networks/$13 {"network": {"router:external": true}})");
  EXPECT_EQ(count_prefixes(), 2);
  Call(admin_, "DELETE /v2.0/networks/$13");
  EXPECT_EQ(count_prefixes(), 1);
}

TEST_F(FloatingIpsTest, DeletedPortIsDisassociatedInTheHistory) {
  Call("DELETE /v2.0/ports/$21");
  const json::value change = Call("GET /v1/history?limit=1&resource_id=$31").at_pointer("/history/0/changes/0");
  EXPECT_THAT(change.at("before"), HasFields(R"({"port_id": "$21"})"));
  EXPECT_THAT(change.at("after"), HasFields(R"({"port_id": null, "status": "DOWN"})"));
  EXPECT_THAT(Create("port", R"("network_id": "$1")").at_pointer("/fixed_ips/0"),
              HasFields(R"({"ip_address": "10.0.0.2"})"));
  EXPECT_TRUE(ListAssignments().empty());
}

TEST_F(FloatingIpsTest, ReleasedAddressStaysWithItsProject) {
  Call("DELETE /v2.0/floatingips/$31");
  EXPECT_TRUE(ListAssignments().empty());
  for (const char* address : {"203.0.113.3", "203.0.113.4", "203.0.113.5", "203.0.113.6"})
    EXPECT_EQ(AllocateAddress(neighbour_), address);
  EXPECT_THAT(Send(neighbour_, FormatAllocation()), IsError(409, "IpAddressGenerationFailure"));
  EXPECT_THAT(
      Send(admin_, FormatAllocation(R"("floating_ip_address": "203.0.113.2", "project_id": ")" + neighbour_.id + '"')),
      IsError(409, "IpAddressQuarantined"));
  EXPECT_EQ(AllocateAddress(tenant_), "203.0.113.2");
}

TEST_F(FloatingIpsTest, BackgroundAllocationExcludesOtherProjectsFromItsAddress) {
  Catalog& catalog = catalog_.GetCatalog();
  ParsedRequest request(MakeTestRequest(tenant_.token, FormatAllocation()));
  Job job(catalog, request, MakeTestTime(0s), {.is_background = true});
  job.Run();
  EXPECT_EQ(AllocateAddress(neighbour_), "203.0.113.4");
  EXPECT_EQ(catalog.Execute(MakeTestRequest(admin_.token, "DELETE /v2.0/subnets/$12"), MakeTestTime(0s)).outcome,
            Execution::Outcome::kLocked);
  EXPECT_FALSE(catalog.EndQuarantines({}).has_value());
  catalog_.CheckExecution(job.Finish(MakeTestTime(0s).monotonic), job.TakeRecordParts());
  EXPECT_EQ(AllocateAddress(neighbour_), "203.0.113.5");
}

}  // namespace
}  // namespace epochwall::api
