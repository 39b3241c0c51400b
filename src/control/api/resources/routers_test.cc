#include "protocol/policy/preview.h"
#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

using policy::VerdictReason;

IpAddress ParseAddress(std::string_view text) { return IpAddress::Parse(text).value(); }

// Router $9 has no interface yet. Port $21 is on network $1, and $22 on network $11, whose subnet is $12.
class RoutersTest : public CatalogTest {
 protected:
  RoutersTest() {
    Create("router", R"("id": "$9")");
    Create("network", R"("id": "$11")");
    Create("subnet", R"("id": "$12", "network_id": "$11", "cidr": "10.1.0.0/24")");
    for (const char* ethertype : {"IPv4", "IPv6"}) Call(FormatRule(fmt::format(R"("ethertype": "{}")", ethertype)));
    client_ = CreateBoundPort(R"("id": "$21", "network_id": "$1")");
    server_ = CreateBoundPort(R"("id": "$22", "network_id": "$11")");
  }

  PortId CreateBoundPort(std::string_view fields) {
    const std::string request =
        FormatCreate("port", fmt::format(R"({}, "security_groups": ["$3"], "binding:host_id": "host-0")", fields));
    return PortId{Call(admin_, request).at_pointer("/port/binding:vif_details/port_number").to_number<uint64_t>()};
  }
  static std::string FormatAction(std::string_view action, std::string_view fields) {
    return fmt::format("PUT /v2.0/routers/$9/{} {{{}}}", action, fields);
  }
  static std::string FormatAdd(std::string_view fields) { return FormatAction("add_router_interface", fields); }
  static std::string FormatRemove(std::string_view fields) { return FormatAction("remove_router_interface", fields); }
  static std::string FormatRoute(std::string_view action, std::string_view destination, std::string_view next_hop) {
    return FormatAction(action, fmt::format(R"("router": {{"routes": [{{"destination": "{}", "nexthop": "{}"}}]}})",
                                            destination, next_hop));
  }
  static std::string FormatRollback(Epoch epoch) { return fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch); }
  // Returns the path of the second subnet's interface port.
  std::string AttachBothSubnets() {
    Call(FormatAdd(R"("subnet_id": "$2")"));
    return "/v2.0/ports/" + std::string(Call(FormatAdd(R"("subnet_id": "$12")")).at("port_id").as_string());
  }
  static policy::Flow MakeFlow(std::string_view source, std::string_view destination) {
    return {ParseAddress(source), ParseAddress(destination), IPPROTO_TCP, 80};
  }
  VerdictReason GetVerdict(std::string_view source = "10.0.0.2", std::string_view destination = "10.1.0.2") const {
    const policy::Store& store = catalog_.GetPolicy();
    return policy::ComputeVerdict(store.FindPort(client_), store.FindPort(server_), MakeFlow(source, destination))
        .reason;
  }
  std::string FindNextHop(std::string_view destination) const {
    const policy::Port& client = *catalog_.GetPolicy().FindPort(client_);
    const auto route =
        client.tenant->route_table().FindRoute(client, ParseAddress("10.0.0.2"), ParseAddress(destination));
    return route ? route->next_hop.ToString() : "none";
  }

  PortId client_{};
  PortId server_{};
};

TEST_F(RoutersTest, VerdictNeedsBothSubnetsOnOneEnabledRouter) {
  Create("router", R"("id": "$8")");
  Call(FormatAdd(R"("subnet_id": "$2")"));
  Call(R"(PUT /v2.0/routers/$8/add_router_interface {"subnet_id": "$12"})");
  EXPECT_EQ(GetVerdict(), VerdictReason::kNoRouter);
  Call(R"(PUT /v2.0/routers/$8/remove_router_interface {"subnet_id": "$12"})");
  EXPECT_THAT(Call(FormatAdd(R"("subnet_id": "$12")")),
              HasFields(R"({"id": "$9", "network_id": "$11", "subnet_id": "$12", "subnet_ids": ["$12"]})"));
  EXPECT_EQ(GetVerdict(), VerdictReason::kAllowed);

  Call(R"(PUT /v2.0/routers/$9 {"router": {"admin_state_up": false}})");
  EXPECT_EQ(GetVerdict(), VerdictReason::kNoRouter);
  EXPECT_EQ(catalog_.GetPolicy().FindPort(client_)->tenant->last_change(), GetHead());
}

TEST_F(RoutersTest, UnattachedSubnetOfAnAttachedNetworkIsNotRouted) {
  AttachBothSubnets();
  Create("subnet", R"("id": "$13", "network_id": "$1", "cidr": "fd00::/64")");
  Create("subnet", R"("id": "$14", "network_id": "$11", "cidr": "fd01::/64")");
  Call(R"(PUT /v2.0/ports/$21 {"port": {"fixed_ips": [{"ip_address": "fd00::2"}]}})");
  Call(R"(PUT /v2.0/ports/$22 {"port": {"fixed_ips": [{"ip_address": "fd01::2"}]}})");
  Call(FormatAdd(R"("subnet_id": "$13")"));
  EXPECT_EQ(GetVerdict("fd00::2", "fd01::2"), VerdictReason::kNoRouter);
  Call(FormatAdd(R"("subnet_id": "$14")"));
  EXPECT_EQ(GetVerdict("fd00::2", "fd01::2"), VerdictReason::kAllowed);
}

TEST_F(RoutersTest, LongerRouteMovesNewConnectionsAndDeniesNone) {
  AttachBothSubnets();
  Call(FormatRoute("add_extraroutes", "172.16.0.0/16", "10.1.0.2"));
  EXPECT_EQ(GetVerdict("10.0.0.2", "172.16.5.5"), VerdictReason::kAddressNotOwned);
  Call(R"(PUT /v2.0/ports/$22 {"port": {"allowed_address_pairs": [{"ip_address": "172.16.0.0/12"}]}})");
  EXPECT_EQ(GetVerdict("10.0.0.2", "172.17.5.5"), VerdictReason::kNoRouter);
  EXPECT_EQ(FindNextHop("172.17.5.5"), "none");
  EXPECT_EQ(FindNextHop("172.16.5.5"), "10.1.0.2");

  Call(FormatRoute("add_extraroutes", "172.16.5.0/24", "10.1.0.3"));
  Call(FormatRoute("add_extraroutes", "10.1.0.0/24", "10.1.0.3"));
  EXPECT_EQ(FindNextHop("172.16.5.5"), "10.1.0.3");
  EXPECT_EQ(FindNextHop("10.1.0.9"), "10.1.0.9");
  EXPECT_EQ(GetVerdict("10.0.0.2", "172.16.5.5"), VerdictReason::kAllowed);

  for (int repetition = 0; repetition < 2; ++repetition)
    Call(FormatRoute("remove_extraroutes", "172.16.0.0/16", "10.1.0.2"));
  EXPECT_EQ(GetVerdict("10.0.0.2", "172.16.5.5"), VerdictReason::kNoRouter);
}

TEST_F(RoutersTest, RouteNeedsItsInterface) {
  EXPECT_THAT(Send(FormatRoute("add_extraroutes", "0.0.0.0/0", "10.1.0.2")), IsError(400, "in no subnet"));
  AttachBothSubnets();
  EXPECT_THAT(Send(FormatRoute("add_extraroutes", "0.0.0.0/0", "10.1.0.1")), IsError(400, "own address"));
  EXPECT_THAT(Send(FormatRoute("add_extraroutes", "::/0", "10.1.0.2")), IsError(400, "mixes"));
  Call(FormatRoute("add_extraroutes", "0.0.0.0/0", "10.1.0.2"));
  EXPECT_THAT(Send(FormatRemove(R"("subnet_id": "$12")")), IsError(409, "RouterInterfaceInUseByRoute"));
  EXPECT_THAT(Call(R"(PUT /v2.0/routers/$9 {"router": {"routes": null}})").at("router"),
              HasFields(R"({"routes": []})"));
  Call(FormatRemove(R"("subnet_id": "$12")"));
}

TEST_F(RoutersTest, InvalidInterfaceIsRefused) {
  AttachBothSubnets();
  Create("network", R"("id": "$31")");
  Create("subnet", R"("id": "$32", "network_id": "$31", "cidr": "10.0.0.0/16")");
  Create("subnet", R"("id": "$33", "network_id": "$31", "cidr": "10.3.0.0/24", "gateway_ip": null)");
  Call(neighbour_, FormatCreate("network", R"("id": "$41")"));
  Call(neighbour_, FormatCreate("subnet", R"("id": "$42", "network_id": "$41", "cidr": "10.4.0.0/24")"));
  EXPECT_THAT(Send(FormatAdd(R"("subnet_id": "$2")")), IsError(400, "already has a port"));
  EXPECT_THAT(Send(FormatAdd(R"("subnet_id": "$32")")), IsError(400, "overlaps"));
  EXPECT_THAT(Send(FormatAdd(R"("subnet_id": "$33")")), IsError(400, "gateway_ip"));
  EXPECT_THAT(Send(FormatAdd(R"("port_id": "$21")")), IsError(409, "PortInUse"));
  EXPECT_THAT(Send(FormatAdd("")), IsError(400, "required"));
  EXPECT_THAT(Send(FormatRemove(R"("subnet_id": "$32")")), IsError(404, "RouterInterfaceNotFoundForSubnet"));
  for (const Project& project : {tenant_, admin_})
    EXPECT_EQ(Send(project, FormatAdd(R"("subnet_id": "$42")")).status, 404);
  EXPECT_EQ(Send(neighbour_, "GET /v2.0/routers/$9").status, 404);
}

TEST_F(RoutersTest, InterfaceProtectsWhatItUses) {
  const std::string path = AttachBothSubnets();
  EXPECT_THAT(Call("GET " + path).at("port"), HasFields(R"({"device_id": "$9",
      "device_owner": "network:router_interface", "fixed_ips": [{"subnet_id": "$12", "ip_address": "10.1.0.1"}]})"));
  EXPECT_THAT(Send("DELETE " + path), IsError(409, "ServicePortInUse"));
  EXPECT_THAT(Send(admin_, "PUT " + path + R"( {"port": {"binding:host_id": "host-0"}})"), IsError(409, "$9"));
  EXPECT_THAT(Send(admin_, "POST " + path + R"(/bindings {"binding": {"host": "host-0"}})"), IsError(409, "$9"));
  EXPECT_THAT(Send("DELETE /v2.0/routers/$9"), IsError(409, "RouterInUse"));
  EXPECT_THAT(Send(R"(PUT /v2.0/subnets/$12 {"subnet": {"gateway_ip": null}})"), IsError(409, "GatewayIpInUse"));
  Call(R"(PUT /v2.0/subnets/$12 {"subnet": {"gateway_ip": "10.1.0.1"}})");

  Call("PUT " + path + R"( {"port": {"admin_state_up": false}})");
  EXPECT_EQ(GetVerdict(), VerdictReason::kNoRouter);
  Call(FormatRemove(R"("subnet_id": "$2")"));
  Call(FormatRemove(R"("subnet_id": "$12")"));
  EXPECT_EQ(Send("GET " + path).status, 404);
  Call("DELETE /v2.0/routers/$9");
}

TEST_F(RoutersTest, ExistingPortAttachesAllItsSubnets) {
  Create("subnet", R"("id": "$14", "network_id": "$11", "cidr": "fd01::/64")");
  Create("port", R"("id": "$23", "network_id": "$11")");
  EXPECT_THAT(Call(FormatAdd(R"("port_id": "$23")")), HasFields(R"({"subnet_ids": ["$12", "$14"]})"));
  EXPECT_THAT(Call(FormatRemove(R"("subnet_id": "$14")")), HasFields(R"({"subnet_ids": ["$14"]})"));
  EXPECT_EQ(Call("GET /v2.0/ports/$23").at_pointer("/port/fixed_ips").as_array().size(), 1);
  Call(FormatRemove(R"("port_id": "$23")"));
  EXPECT_EQ(Send("GET /v2.0/ports/$23").status, 404);
}

TEST_F(RoutersTest, DryRunShowsTheLostRoute) {
  AttachBothSubnets();
  policy::Preview preview(catalog_.GetPolicy());
  preview.Apply(catalog_.ExecuteDryRun(MakeTestRequest(tenant_.token, FormatRemove(R"("subnet_id": "$2")"))).deltas);
  const TenantId tenant = catalog_.GetPolicy().FindPort(client_)->tenant->id();
  EXPECT_FALSE(preview.ComputeVerdict(tenant, client_, server_, MakeFlow("10.0.0.2", "10.1.0.2")).IsAllowed());
  EXPECT_EQ(GetVerdict(), VerdictReason::kAllowed);
}

TEST_F(RoutersTest, RollbackRestoresInterfacesAndRoutes) {
  const Epoch detached_epoch = GetHead();
  const std::string path = AttachBothSubnets();
  Call(FormatRoute("add_extraroutes", "172.16.0.0/16", "10.1.0.2"));
  const Epoch attached_epoch = GetHead();
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_EQ(Call(FormatRollback(detached_epoch)).at("changes").as_array().size(), 3);
    EXPECT_EQ(GetVerdict(), VerdictReason::kNoRouter);
    EXPECT_EQ(Send("GET " + path).status, 404);
    Call(FormatRollback(attached_epoch));
    EXPECT_EQ(GetVerdict(), VerdictReason::kAllowed);
    EXPECT_EQ(FindNextHop("172.16.5.5"), "10.1.0.2");
    EXPECT_THAT(Call("GET " + path).at("port"), HasFields(R"({"device_id": "$9", "status": "ACTIVE"})"));
  }
}

TEST_F(RoutersTest, RollbackReplacesAnInterfaceThatHasTheSameAddress) {
  const std::string path = AttachBothSubnets();
  const Epoch epoch = GetHead();
  Call(FormatRemove(R"("subnet_id": "$12")"));
  Call(FormatAdd(R"("subnet_id": "$12")"));
  Call(FormatRollback(epoch));
  EXPECT_EQ(Send("GET " + path).status, 200);
  EXPECT_EQ(GetVerdict(), VerdictReason::kAllowed);
}

TEST_F(RoutersTest, RollbackKeepsAPortThatWasNoInterface) {
  Create("port", R"("id": "$23", "network_id": "$11")");
  const Epoch epoch = GetHead();
  Call(FormatAdd(R"("port_id": "$23")"));
  const Epoch attached_epoch = GetHead();
  Call(FormatRollback(epoch));
  EXPECT_THAT(Call("GET /v2.0/ports/$23").at("port"), HasFields(R"({"device_id": "", "status": "DOWN"})"));
  Call(admin_, R"(PUT /v2.0/ports/$23 {"port": {"binding:host_id": "host-0"}})");
  EXPECT_THAT(Send(FormatRollback(attached_epoch)), IsError(409, "bound to a host"));
}

TEST_F(RoutersTest, RollbackLeavesNewerAndDeletedResourcesAlone) {
  AttachBothSubnets();
  Create("subnet", R"("id": "$13", "network_id": "$1", "cidr": "10.3.0.0/24")");
  Call(FormatAdd(R"("subnet_id": "$13")"));
  Call(FormatRoute("add_extraroutes", "172.16.0.0/16", "10.3.0.2"));
  const Epoch epoch = GetHead();
  Call(FormatRoute("remove_extraroutes", "172.16.0.0/16", "10.3.0.2"));
  Call(FormatRemove(R"("subnet_id": "$13")"));
  Call("DELETE /v2.0/subnets/$13");
  Create("subnet", R"("id": "$14", "network_id": "$11", "cidr": "10.4.0.0/24")");
  Call(FormatAdd(R"("subnet_id": "$14")"));
  Create("router", R"("id": "$8")");
  Create("subnet", R"("id": "$15", "network_id": "$11", "cidr": "10.5.0.0/24")");
  Call(R"(PUT /v2.0/routers/$8/add_router_interface {"subnet_id": "$15"})");
  EXPECT_TRUE(Call(FormatRollback(epoch)).at("changes").as_array().empty());
  EXPECT_EQ(FindNextHop("10.4.0.5"), "10.4.0.5");
}

TEST_F(RoutersTest, RollbackRefusesToTakeAnotherPortsAddress) {
  AttachBothSubnets();
  const Epoch epoch = GetHead();
  Call(FormatRemove(R"("subnet_id": "$12")"));
  Create("router", R"("id": "$8")");
  Call(R"(PUT /v2.0/routers/$8/add_router_interface {"subnet_id": "$12"})");
  EXPECT_THAT(Send(FormatRollback(epoch)), IsError(409, "had address 10.1.0.1"));
}

TEST_F(RoutersTest, RouterCountsForItsProject) {
  SetQuota("router", 1);
  EXPECT_THAT(Call("GET /v2.0/quotas/" + tenant_.id + "/details").at_pointer("/quota/router"),
              HasFields(R"({"limit": 1, "used": 1})"));
  EXPECT_THAT(Send(FormatCreate("router", "")), IsError(409, "OverQuota"));
  Call(neighbour_, FormatCreate("router", ""));
  EXPECT_EQ(Send(admin_, "DELETE /v1/projects/" + neighbour_.id).status, 409);
}

TEST_F(CatalogTest, ARouterAcceptsNeutronsDefaultsForHaAndDistributed) {
  Create("router", R"("id": "$9", "ha": false, "distributed": false)");
  Call(R"(PUT /v2.0/routers/$9 {"router": {"ha": false, "distributed": false}})");
  EXPECT_THAT(Send(FormatCreate("router", R"("ha": true)")), IsError(400, "ha"));
}

TEST_F(CatalogTest, AnInterfaceWhoseIdIsNoUuidIsBadInput) {
  Create("router", R"("id": "$9")");
  for (const std::string field : {"port_id", "subnet_id"})
    EXPECT_THAT(Send(R"(PUT /v2.0/routers/$9/add_router_interface {")" + field + R"(": "web"})"), IsError(400, field));
}

TEST_F(CatalogTest, ARollbackRestoresTheLogOfAPortThatBecameAnInterface) {
  Create("router", R"("id": "$9")");
  Create("port", R"("id": "$21", "network_id": "$1")");
  Call(R"(POST /v2.0/log/logs {"log": {"id": "$30", "resource_type": "security_group", "target_id": "$21"}})");
  const std::string rollback = fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", GetHead());
  Call(R"(PUT /v2.0/routers/$9/add_router_interface {"port_id": "$21"})");
  ASSERT_EQ(Send("GET /v2.0/log/logs/$30").status, 404);
  Call(rollback);
  EXPECT_EQ(Send("GET /v2.0/log/logs/$30").status, 200);
}

}  // namespace
}  // namespace epochwall::api
