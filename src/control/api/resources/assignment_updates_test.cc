#include <gtest/gtest-spi.h>

#include "control/api/store/cluster_version_row.h"
#include "tests/fixtures/api/assignment_fixture.h"

namespace epochwall::api {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::IsSupersetOf;

class AssignmentUpdatesTest : public AssignmentTest {
 protected:
  static constexpr char kOlderRouterAddress[] = "203.0.113.2";
  static constexpr char kRouterAddress[] = "203.0.113.3";

  static std::string FormatTransaction(const std::vector<std::string>& requests) {
    json::array operations;
    for (const std::string& text : requests) {
      const HttpRequest request = MakeTestRequest("", text);
      operations.push_back({{"method", request.method}, {"path", request.target}, {"body", json::parse(request.body)}});
    }
    return "POST /v1/transactions " + json::serialize(json::object{{"operations", std::move(operations)}});
  }
  static std::string FormatAddressList(std::string_view entry) {
    return FormatGateway("$9", fmt::format(R"("external_fixed_ips": [{{{}}}])", entry));
  }

  std::string GetPublicAddress(std::string_view port_id) { return FindPublicAddress(GetResource("port", port_id)); }
  std::vector<std::string> ListRouterAddresses(std::string_view pointer = "/external_gateway_info/external_fixed_ips") {
    std::vector<std::string> addresses;
    const json::value router = GetResource("router", "$9");
    for (const json::value& each : router.at_pointer(pointer).as_array())
      addresses.emplace_back(each.at("ip_address").as_string());
    return addresses;
  }
  void AttachOlderRouter() {
    Create("port", R"("id": "$29", "network_id": "$1", "fixed_ips": [{"ip_address": "10.0.0.254"}])");
    Call(R"(PUT /v2.0/routers/$8/add_router_interface {"port_id": "$29"})");
  }
  void AddRoutedSubnet() {
    Create("subnet", R"("id": "$52", "network_id": "$1", "ip_version": 6, "use_default_subnetpool": true)");
    Call(FormatInterfaceAction("add", "$9", "$52"));
  }
  // Together they are too large for one record. They are in subnet $42, which is attached to no router.
  void CreateLargePorts() {
    Create("network", R"("id": "$41")");
    Create("subnet", R"("id": "$42", "network_id": "$41", "cidr": "10.1.0.0/16")");
    json::array tags;
    for (int index = 0; index < 50; ++index) tags.emplace_back(std::to_string(index) + std::string(250, 't'));
    const json::object body{{"ports", json::array(100, json::object{{"network_id", "$41"}, {"tags", tags}})}};
    for (size_t count = 0; count < kLargePortCount; count += 100)
      Call("POST /v2.0/ports?fields=id " + json::serialize(body));
  }
  // Router $8 serves them, in subnet $42.
  void CreateLargeFloatingIps() {
    Call(admin_, FormatCreate("subnet", R"("network_id": "$11", "cidr": "198.18.0.0/16")"));
    for (const char* quota : {"floatingip", "public_address"}) SetQuota(quota, -1);
    Create("network", R"("id": "$41")");
    Create("subnet", R"("id": "$42", "network_id": "$41", "cidr": "10.1.0.0/16")");
    Call(FormatGateway("$8", R"("enable_snat": false)"));
    Call(FormatInterfaceAction("add", "$8", "$42"));
    json::array tags;  // They make the floating IPs too large for one record.
    for (int index = 0; index < 50; ++index) tags.emplace_back(std::to_string(index) + std::string(250, 't'));
    for (size_t index = 0; index < kFloatingIpCount; ++index) {
      const json::value port_id = Call(FormatCreate("port", R"("network_id": "$41")")).at("port").at("id");
      Create("floatingip", fmt::format(R"("floating_network_id": "$11", "port_id": {}, "tags": {})",
                                       json::serialize(port_id), json::serialize(tags)));
    }
  }

  static constexpr size_t kLargePortCount = 300;
  static constexpr size_t kFloatingIpCount = 400;
};

TEST_F(AssignmentUpdatesTest, DisabledRouterOrInterfaceKeepsEveryNumberAndWritesNoOtherPort) {
  const std::string interface_id = ListField(tenant_, "/v2.0/ports?device_id=$9", "id");
  AddRoutedSubnet();
  Create("floatingip", R"("id": "$31", "floating_network_id": "$11", "port_id": "$21")");
  const std::vector<policy::Assignment> expected = ListAssignments();
  for (const auto& [kind, id] : {std::pair<std::string, std::string>("router", "$9"), {"port", interface_id}}) {
    for (const bool is_up : {false, true}) {
      Call(FormatAdminState(kind, id, is_up));
      EXPECT_FALSE(HasLastRecordWrittenPort("$21"));
      EXPECT_EQ(ListAssignments(), expected);
      EXPECT_EQ(CountCarriedAssignments(), is_up ? 3 : kind == "port");
      EXPECT_EQ(GetResource("floatingip", "$31").at("status"), is_up ? "ACTIVE" : "DOWN");
    }
  }
}

TEST_F(AssignmentUpdatesTest, SubnetOfADisabledInterfaceIsNotTheOutside) {
  Create("network", R"("id": "$41")");
  Create("subnet", R"("id": "$42", "network_id": "$41", "cidr": "198.51.100.0/24")");
  const json::value interface = Call(FormatInterfaceAction("add", "$9", "$42"));
  Call(FormatAdminState("port", interface.at("port_id").as_string(), false));
  EXPECT_EQ(GetPublicAddress("$21"), "");
  Call(FormatInterfaceAction("remove", "$9", "$42"));
  EXPECT_EQ(GetPublicAddress("$21"), kRouterAddress);
}

TEST_F(AssignmentUpdatesTest, RemovedInterfaceSuspendsItsBlocksUntilItReturns) {
  const std::vector<policy::Assignment> expected = ListAssignments();
  for (const std::string& undo_request : {FormatRollback(GetHead()), FormatInterfaceAction("add", "$9", "$2")}) {
    Call(FormatInterfaceAction("remove", "$9", "$2"));
    EXPECT_FALSE(HasLastRecordWrittenPort("$21"));
    EXPECT_EQ(CountCarriedAssignments(), 0);
    catalog_.EndQuarantines();
    Call(undo_request);
    EXPECT_EQ(ListAssignments(), expected);
    EXPECT_EQ(GetPublicAddress("$21"), kRouterAddress);
  }
}

TEST_F(AssignmentUpdatesTest, TransactionThatMovesSubnetsKeepsEveryConnectionsNumber) {
  AddRoutedSubnet();
  Create("floatingip", R"("id": "$31", "floating_network_id": "$11", "port_id": "$21")");
  const std::vector<policy::Assignment> expected = ListAssignments();
  Call(FormatTransaction({FormatUpdate("floatingip", "$31", R"("port_id": null)"),
                          FormatInterfaceAction("remove", "$9", "$2"), FormatInterfaceAction("add", "$8", "$2"),
                          FormatInterfaceAction("remove", "$9", "$52"), FormatInterfaceAction("add", "$8", "$52"),
                          FormatUpdate("floatingip", "$31", R"("port_id": "$21")")}));
  EXPECT_THAT(ListAssignments(), IsSupersetOf(expected));
  EXPECT_EQ(CountCarriedAssignments(), 3);
  EXPECT_THAT(GetResource("floatingip", "$31"), HasFields(R"({"router_id": "$8", "status": "ACTIVE"})"));
  Call("DELETE /v2.0/routers/$9");
  EXPECT_EQ(ListAssignments().size(), 3);
}

TEST_F(AssignmentUpdatesTest, RouterAtTheGatewayIpServesItsSubnetWhileItIsUp) {
  AttachOlderRouter();
  Create("port", R"("id": "$22", "network_id": "$1")");
  Create("floatingip", R"("id": "$31", "floating_network_id": "$11", "port_id": "$21")");
  const std::vector<policy::Assignment> expected = ListAssignments();
  for (const bool is_up : {true, false, true}) {
    Call(FormatAdminState("router", "$9", is_up));
    EXPECT_EQ(GetPublicAddress("$22"), is_up ? kRouterAddress : kOlderRouterAddress);
    EXPECT_EQ(GetResource("floatingip", "$31").at("router_id").as_string(), ExpandIds(is_up ? "$9" : "$8"));
    EXPECT_THAT(ListAssignments(), IsSupersetOf(expected));
  }
}

TEST_F(AssignmentUpdatesTest, DisablingARouterSucceedsWhileItsReplacementIsFull) {
  Call(FormatUpdate("port", "$21", R"("snat_port_count": 64512)"));
  Create("port", R"("id": "$22", "network_id": "$1")");
  AttachOlderRouter();
  SetQuota("public_address", 3);
  Call(FormatAdminState("router", "$9", false));
  EXPECT_EQ(GetPublicAddress("$22"), "");
  Call(FormatUpdate("port", "$22", R"("name": "renamed")"));
  SetQuota("public_address", 4);
  catalog_.EndQuarantines();
  EXPECT_NE(GetPublicAddress("$22"), "");
}

TEST_F(AssignmentUpdatesTest, LargeRouterChangesItsPortsInSteps) {
  CreateLargePorts();
  Call(FormatInterfaceAction("add", "$9", "$42"));
  EXPECT_GT(catalog_.RunAssignmentSteps(), 0);
  EXPECT_EQ(CountCarriedAssignments(), kLargePortCount + 1);

  Call(FormatUpdate("router", "$9", R"("external_gateway_info": null)"));
  EXPECT_EQ(CountCarriedAssignments(), 0);
  const std::vector<policy::Assignment> remaining = ListAssignments();
  const std::string allocation = FormatCreate(
      "floatingip", fmt::format(R"("floating_network_id": "$11", "project_id": "{}", "floating_ip_address": "{}")",
                                tenant_.id, remaining.at(0).public_address.ToString()));
  EXPECT_THAT(Send(admin_, allocation), IsError(409, "IpAddressAlreadyAllocated"));
  catalog_.RunAssignmentSteps();
  EXPECT_THAT(ListAssignments(), IsEmpty());
  Call(admin_, allocation);
}

TEST_F(AssignmentUpdatesTest, RouterWithLargeFloatingIpsIsDisabledAtOnceAndWritesThemInSteps) {
  CreateLargeFloatingIps();
  const auto count_active = [&] {
    return Call("GET /v2.0/floatingips?status=ACTIVE&fields=id").at("floatingips").as_array().size();
  };
  const size_t other_count = CountCarriedAssignments() - kFloatingIpCount;

  Call(FormatAdminState("router", "$8", false));
  EXPECT_EQ(CountCarriedAssignments(), other_count);
  Create("router", R"("id": "$43")");
  Create("port", R"("id": "$44", "network_id": "$41")");
  Send(R"(PUT /v2.0/routers/$43/add_router_interface {"port_id": "$44"})");  // It may get 413 until the steps have run.
  EXPECT_EQ(CountCarriedAssignments(), other_count);
  EXPECT_GT(catalog_.RunAssignmentSteps(), 0);
  EXPECT_EQ(count_active(), 0);

  Call(FormatAdminState("router", "$8", true));
  catalog_.RunAssignmentSteps();
  EXPECT_EQ(CountCarriedAssignments(), other_count + kFloatingIpCount);
  EXPECT_EQ(count_active(), kFloatingIpCount);
}

// Expected to fail: journal/bugs/router-with-many-floating-ips-cannot-be-disabled.md.
TEST_F(AssignmentUpdatesTest, KnownIssueRouterWithLargeFloatingIpsIsDisabledBesideAnInternalRouter) {
  CreateLargeFloatingIps();
  Create("router", R"("id": "$43")");
  Create("port", R"("id": "$44", "network_id": "$41")");
  Call(R"(PUT /v2.0/routers/$43/add_router_interface {"port_id": "$44"})");
  const int status = Send(FormatAdminState("router", "$8", false)).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, 200), "413");
}

TEST_F(AssignmentUpdatesTest, LargeRouterIsDeletedInSteps) {
  CreateLargePorts();
  Call(FormatInterfaceAction("add", "$9", "$42"));
  catalog_.RunAssignmentSteps();
  for (const char* id : {"$2", "$42"}) Call(FormatInterfaceAction("remove", "$9", id));
  for (bool needs_step = true; needs_step;) {
    ParsedRequest request(MakeTestRequest(tenant_.token, "DELETE /v2.0/routers/$9"));
    request.deletion_phase = DeletionPhase::kInSteps;
    Execution execution = catalog_.GetCatalog().Execute(request, MakeTestTime(0s));
    needs_step = execution.needs_another_step;
    ASSERT_EQ(catalog_.CheckExecution(std::move(execution)).status, 204);
  }
  EXPECT_THAT(ListAssignments(), IsEmpty());
  EXPECT_EQ(Send("GET /v2.0/routers/$9").status, 404);
}

TEST_F(AssignmentUpdatesTest, NoClientCanRequestAStep) {
  EXPECT_EQ(Send(admin_, "POST /v1/assignments/1 {}").status, 404);
}

TEST_F(AssignmentUpdatesTest, QuarantineEndsDuringAnotherProjectsLargeWrite) {
  Create("floatingip", R"("id": "$31", "floating_network_id": "$11")");
  Call("DELETE /v2.0/floatingips/$31");
  Catalog& catalog = catalog_.GetCatalog();
  ParsedRequest request(MakeTestRequest(neighbour_.token, FormatCreate("network", "")));
  Job job(catalog, request, MakeTestTime(0s), {.is_background = true});
  job.Run();
  catalog_.EndQuarantines();
  EXPECT_THAT(ListQuarantines(catalog.GetRows()), IsEmpty());
  EXPECT_EQ(catalog_.CheckExecution(job.Finish(MakeTestTime(0s).monotonic), job.TakeRecordParts()).status, 201);
}

TEST_F(AssignmentUpdatesTest, AddressListReplacesTheRoutersAddress) {
  SetQuota("public_address", 2);
  Call(admin_, FormatAddressList(R"("ip_address": "203.0.113.20")"));
  EXPECT_THAT(ListRouterAddresses(), ElementsAre("203.0.113.20"));
  EXPECT_EQ(GetPublicAddress("$21"), "203.0.113.20");
  Call(admin_, FormatCreate("subnet", R"("id": "$13", "network_id": "$11", "cidr": "192.0.2.0/24")"));
  Call(FormatAddressList(R"("subnet_id": "$13")"));
  EXPECT_THAT(ListRouterAddresses(), ElementsAre("192.0.2.2"));
  EXPECT_EQ(GetPublicAddress("$21"), "192.0.2.2");
}

TEST_F(AssignmentUpdatesTest, AddressListStaysAsWrittenAndRepeatingItEndsNoConnection) {
  for (const char* entry : {R"("ip_address": "203.0.113.20")", R"("subnet_id": "$12")"}) {
    Call(admin_, FormatAddressList(entry));
    Create("port", R"("network_id": "$1", "snat_port_count": 64512)");
    const std::vector<policy::Assignment> expected = ListAssignments();
    Call(admin_, FormatAddressList(entry));
    EXPECT_THAT(ListRouterAddresses(), ElementsAre("203.0.113.20"));
    EXPECT_EQ(ListAssignments(), expected);
  }
  EXPECT_EQ(ListRouterAddresses("/additional_snat_addresses").size(), 2);
}

TEST_F(AssignmentUpdatesTest, AddedAddressGoesWithItsLastBlockAndARequestedOneStays) {
  const auto create_and_delete_port = [&] {
    Create("port", R"("id": "$22", "network_id": "$1", "snat_port_count": 64512)");
    EXPECT_EQ(ListRouterAddresses().size(), 2);
    Call("DELETE /v2.0/ports/$22");
  };
  create_and_delete_port();
  EXPECT_THAT(ListRouterAddresses(), ElementsAre(kRouterAddress));
  Call(admin_, FormatAddressList(R"("subnet_id": "$12"}, {"ip_address": "203.0.113.20")"));
  create_and_delete_port();
  EXPECT_THAT(ListRouterAddresses(), ElementsAre(kRouterAddress, "203.0.113.20"));
}

TEST_F(AssignmentUpdatesTest, GrowthOnAFullAddressMovesAllNewConnectionsToAnother) {
  Create("port", R"("network_id": "$1", "snat_port_count": 63488)");
  const std::vector<policy::Assignment> expected = ListAssignments();
  Call(FormatUpdate("port", "$21", R"("snat_port_count": 2048)"));
  EXPECT_THAT(ListAssignments(), IsSupersetOf(expected));
  std::vector<std::string> addresses;
  GetScope().assignment_table().VisitByPrivateAddress(
      expected[0].network, expected[0].private_address,
      [&](const policy::Assignment& block) { addresses.push_back(block.public_address.ToString()); });
  EXPECT_THAT(addresses, ElementsAre("203.0.113.4", "203.0.113.4"));
}

TEST_F(AssignmentUpdatesTest, RouterGetsItsAddressWhenItsExternalNetworkGetsASubnet) {
  Call(admin_, FormatCreate("network", R"("id": "$13", "router:external": true)"));
  Call(FormatUpdate("router", "$9", R"("external_gateway_info": {"network_id": "$13"})"));
  Create("port", R"("id": "$22", "network_id": "$1")");
  Call(admin_, FormatCreate("subnet", R"("network_id": "$13", "cidr": "192.0.2.0/24")"));
  catalog_.RunAssignmentSteps();
  for (const char* id : {"$21", "$22"}) EXPECT_EQ(GetPublicAddress(id), "192.0.2.2");
}

TEST_F(AssignmentUpdatesTest, RollbackGivesAFormerInterfacePortABlock) {
  Create("router", R"("id": "$7")");
  const Epoch epoch = GetHead();
  Call(R"(PUT /v2.0/routers/$7/add_router_interface {"port_id": "$21"})");
  Call(FormatRollback(epoch));
  EXPECT_EQ(GetPublicAddress("$21"), kRouterAddress);
}

TEST_F(AssignmentUpdatesTest, RollbackRestoresAnInterfaceWhosePortHasMovedToANewerSubnet) {
  const std::string interface_id = ListField(tenant_, "/v2.0/ports?device_id=$9", "id");
  const Epoch epoch = GetHead();
  Create("subnet", R"("id": "$42", "network_id": "$1", "cidr": "10.0.1.0/24")");
  Call(FormatUpdate("port", interface_id, R"("fixed_ips": [{"subnet_id": "$42"}])"));
  Call(FormatRollback(epoch));
  EXPECT_EQ(
      GetResource("port", interface_id).at("fixed_ips"),
      ParseJson(R"([{"subnet_id": "$2", "ip_address": "10.0.0.1"}, {"subnet_id": "$42", "ip_address": "10.0.1.2"}])"));
  EXPECT_EQ(GetPublicAddress("$21"), kRouterAddress);
}

TEST_F(AssignmentUpdatesTest, RollbackDetachesOnlyTheOlderSubnetsOfANewerInterfacePort) {
  const Epoch epoch = GetHead();
  Create("subnet", R"("id": "$42", "network_id": "$1", "cidr": "10.0.1.0/24")");
  Create("port", R"("id": "$29", "network_id": "$1", "fixed_ips": [{"subnet_id": "$2"}, {"subnet_id": "$42"}])");
  Call(R"(PUT /v2.0/routers/$8/add_router_interface {"port_id": "$29"})");
  Call(FormatRollback(epoch));
  EXPECT_EQ(GetResource("port", "$29").at("fixed_ips"),
            ParseJson(R"([{"subnet_id": "$42", "ip_address": "10.0.1.2"}])"));
}

TEST_F(AssignmentUpdatesTest, RollbackPutsNoPortOnAnExternalNetwork) {
  Create("network", R"("id": "$41")");
  Create("subnet", R"("id": "$42", "network_id": "$41", "cidr": "192.0.2.0/24")");
  Call(FormatInterfaceAction("add", "$9", "$42"));
  const Epoch epoch = GetHead();
  Call(FormatInterfaceAction("remove", "$9", "$42"));
  Call(admin_, FormatUpdate("network", "$41", R"("router:external": true)"));
  EXPECT_THAT(Send(FormatRollback(epoch)), IsError(409, "is external now"));
}

TEST_F(AssignmentUpdatesTest, RollbackMovesAFloatingIpBackOnlyIfItsFormerPortExists) {
  Create("port", R"("id": "$22", "network_id": "$1")");
  Create("floatingip", R"("id": "$31", "floating_network_id": "$11", "port_id": "$22")");
  const Epoch epoch = GetHead();
  Create("port", R"("id": "$23", "network_id": "$1")");
  Call(FormatUpdate("floatingip", "$31", R"("port_id": "$23")"));
  Call(FormatRollback(epoch));
  EXPECT_THAT(GetResource("floatingip", "$31"), HasFields(R"({"port_id": "$22"})"));
  Call(FormatUpdate("floatingip", "$31", R"("port_id": "$21")"));
  Call("DELETE /v2.0/ports/$22");
  Call(FormatRollback(epoch));
  EXPECT_THAT(GetResource("floatingip", "$31"), HasFields(R"({"port_id": "$21"})"));
}

TEST_F(AssignmentUpdatesTest, ExternalNetworkRefusesTheSettingsThatItWouldIgnore) {
  EXPECT_THAT(Send(admin_, FormatAdminState("network", "$11", false)), IsError(400, "admin_state_up"));
  EXPECT_THAT(Send(admin_, FormatUpdate("network", "$11", R"("mtu": 1300)")), IsError(400, "mtu"));
  Call(admin_, FormatUpdate("network", "$11", R"("admin_state_up": true, "mtu": 1400)"));
  Call(admin_, FormatCreate("network", R"("id": "$13", "admin_state_up": false)"));
  EXPECT_THAT(Send(admin_, FormatUpdate("network", "$13", R"("router:external": true)")),
              IsError(400, "admin_state_up"));
}

TEST_F(AssignmentUpdatesTest, TerraformsNullLeavesTheRoutesAlone) {
  const HttpHeaders terraform = {{"user-agent", "HashiCorp Terraform/1.11.5 gophercloud/2.0.0"}};
  const auto count_routes = [&](std::string_view routes, const HttpHeaders& headers) {
    Call(FormatUpdate("router", "$9", R"("routes": [{"destination": "172.16.0.0/16", "nexthop": "10.0.0.9"}])"));
    EXPECT_EQ(Send(FormatUpdate("router", "$9", fmt::format(R"("routes": {})", routes)), headers).status, 200);
    return GetResource("router", "$9").at("routes").as_array().size();
  };
  EXPECT_EQ(count_routes("null", terraform), 1);
  EXPECT_EQ(count_routes("[]", terraform), 0);
  EXPECT_EQ(count_routes("null", {}), 0);
}

int CountDisabledInterfaces(const proto::LogRecord& record) {
  int count = 0;
  for (const proto::ScopeDelta& delta : record.deltas()) {
    for (const proto::Change& change : delta.changes()) count += change.put_router().disabled_interfaces_size();
  }
  return count;
}

// Its switches would pass the packets of a suspended assignment.
TEST_F(AssignmentUpdatesTest, DisabledRouterWithdrawsItsAssignmentsWhileRelease040MayRun) {
  Create("floatingip", R"("floating_network_id": "$11", "port_id": "$21")");
  RowMap rows = CopyRows(catalog_.GetCatalog());
  rows[MakeKey(RowType::kClusterVersion)] = EncodeClusterVersion(policy::kClusterVersion4);
  catalog_.ReplaceRows(rows, GetHead());
  Call(FormatAdminState("router", "$9", false));
  EXPECT_THAT(ListAssignments(), IsEmpty());
  // Those switches have dropped its disabled interfaces.
  const Epoch epoch = GetHead();
  const proto::LogRecord record = catalog_.GetCatalog().RaiseClusterVersion();
  EXPECT_EQ(CountDisabledInterfaces(record), 1);
  catalog_.GetCatalog().RollBack(epoch);
  Call(FormatAdminState("router", "$9", true));
  EXPECT_EQ(CountCarriedAssignments(), 2);
}

TEST_F(AssignmentUpdatesTest, TheRaiseMovesBlocksFromARouterThatWasDisabledBefore) {
  AttachOlderRouter();
  RowMap rows = CopyRows(catalog_.GetCatalog());
  rows[MakeKey(RowType::kClusterVersion)] = EncodeClusterVersion(policy::kClusterVersion4);
  catalog_.ReplaceRows(rows, GetHead());
  Call(FormatAdminState("router", "$9", false));
  ASSERT_EQ(CountCarriedAssignments(), 0);
  catalog_.GetCatalog().RaiseClusterVersion();
  catalog_.ReplaceRows(CopyRows(catalog_.GetCatalog()), GetHead());
  catalog_.RunAssignmentSteps();
  EXPECT_EQ(CountCarriedAssignments(), 1);
}

TEST_F(AssignmentUpdatesTest, TheRaiseSendsARoutersSnatAddresses) {
  RowMap rows = CopyRows(catalog_.GetCatalog());
  rows[MakeKey(RowType::kClusterVersion)] = EncodeClusterVersion(policy::kClusterVersion4);
  catalog_.ReplaceRows(rows, GetHead());
  const Epoch epoch = GetHead();
  const proto::LogRecord record = catalog_.GetCatalog().RaiseClusterVersion();
  catalog_.GetCatalog().RollBack(epoch);
  ASSERT_EQ(record.deltas_size(), 2);
  EXPECT_EQ(record.deltas(1).changes(0).put_router().snat_addresses_size(), 1);
}

TEST_F(AssignmentUpdatesTest, EveryRouterWithADisabledInterfaceIsSentBeforeTheRaise) {
  constexpr int kRouterCount = 50;
  Call(FormatAdminState("router", "$9", false));
  const json::value id = GetResource("router", "$9").at("id");
  Resource router = catalog_.GetCatalog().GetRows().FindResource(Resource::kRouter, id.as_string()).value();
  router.set_description(std::string(100'000, 'x'));  // As large as 200 usual routers.
  RowMap rows = CopyRows(catalog_.GetCatalog());
  rows[MakeKey(RowType::kClusterVersion)] = EncodeClusterVersion(policy::kClusterVersion4);
  for (int index = 1; index < kRouterCount; ++index) {
    router.set_number(1'000 + index);
    router.set_id(std::to_string(index));
    rows[MakeKey(RowType::kResource, router.number())] = router.SerializeAsString();
  }
  Catalog catalog(MakeTestOptions());
  for (const auto& [key, value] : rows) catalog.LoadRow(key, value);
  const Epoch epoch = GetHead();
  catalog.FinishLoading(epoch);
  catalog.RaiseClusterVersion();
  catalog.RollBack(epoch);
  int sent_count = 0;
  while (catalog.GetClusterVersion() != policy::kClusterVersion)
    sent_count += CountDisabledInterfaces(catalog.RaiseClusterVersion());
  EXPECT_EQ(sent_count, kRouterCount);
}

}  // namespace
}  // namespace epochwall::api
