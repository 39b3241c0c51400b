#include "control/api/history/retention.h"
#include "protocol/policy/store.h"
#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

class PortBindingsTest : public CatalogTest {
 protected:
  static constexpr char kCreateBinding[] =
      R"(POST /v2.0/ports/$5/bindings {"binding": {"host": "host-1", "profile": {"udp_address": "127.0.0.1:9"}}})";

  PortBindingsTest() {
    Call(admin_, FormatCreate("port", R"("id": "$5", "network_id": "$1", "binding:host_id": "host-0")"));
  }

  size_t CountHostsOfTenant() {
    const std::vector<proto::ScopeDelta> snapshots = catalog_.GetCatalog().ExportSnapshots();
    policy::Store store(policy::Store::Role::kDistribute);
    store.Apply(GetHead(), {snapshots.begin(), snapshots.end()});
    const policy::Port& port = *store.ListPortsOnHost(store.FindHostById("host-0")->number).at(0);
    return store.ListHostsOfScope(port.tenant->id()).size();
  }
  std::string ListHosts() { return ListField(admin_, "/v2.0/ports/$5/bindings", "host"); }
};

TEST_F(PortBindingsTest, ADeviceNameBelongsToOneProjectWhileItsHistoryLasts) {
  const auto create_port = [&](const Project& project, std::string_view network, char last_digit) {
    const std::string id = MakeTestId(5).substr(0, 35) + last_digit;
    Call(project, FormatCreate("port", fmt::format(R"("id": "{}", "network_id": "{}")", id, network)));
    return fmt::format(R"(PUT /v2.0/ports/{} {{"port": {{"binding:host_id": "host-1", "binding:profile": )", id);
  };
  Call(neighbour_, FormatCreate("network", R"("id": "$6")"));
  const std::string bind_foreign_port = create_port(neighbour_, "$6", 'a');
  const std::string bind_own_port = create_port(tenant_, "$1", 'b');
  const auto is_refused = IsError(409, "DeviceNameInUse");
  EXPECT_THAT(Send(admin_, bind_foreign_port + "{}}}"), is_refused);
  Call(admin_, bind_foreign_port + R"({"udp_address": "127.0.0.1:9"}}})");
  EXPECT_THAT(Send(admin_, bind_foreign_port + "{}}}"), is_refused);

  Call("DELETE /v2.0/ports/$5");
  catalog_.FailOver();
  EXPECT_THAT(Send(admin_, bind_foreign_port + "{}}}"), is_refused);
  Call(admin_, bind_own_port + "{}}}");
  Call(admin_, bind_own_port + R"({"udp_address": "127.0.0.1:8"}}})");
  EXPECT_THAT(Send(admin_, bind_foreign_port + "{}}}"), is_refused);

  catalog_.AdvanceTime(kHistoryRetention.max_age);
  for (int count = 0; count < 4; ++count) Create("network", "");
  Call(admin_, bind_foreign_port + "{}}}");
}

TEST_F(PortBindingsTest, DestinationHoldsTheTenantBeforeThePortMoves) {
  Call(admin_, kCreateBinding);
  EXPECT_EQ(CountHostsOfTenant(), 2);
  Call(admin_, "DELETE /v2.0/ports/$5/bindings/host-1");
  EXPECT_EQ(CountHostsOfTenant(), 1);
  Call(admin_, R"(PUT /v2.0/ports/$5 {"port": {"binding:profile": {"migrating_to": "host-1"}}})");
  EXPECT_EQ(CountHostsOfTenant(), 2);
  Call(admin_, R"(PUT /v2.0/ports/$5 {"port": {"binding:profile": {}}})");
  EXPECT_EQ(CountHostsOfTenant(), 1);
}

TEST_F(PortBindingsTest, ActivationSwapsTheBindingsEvenIfTheDestinationIsDrainingByThen) {
  EXPECT_THAT(Call(admin_, kCreateBinding).at("binding"), HasFields(R"({"status": "INACTIVE"})"));
  Call(admin_, R"(PUT /v1/hosts/host-1 {"host": {"draining": true}})");
  Call(admin_, "PUT /v2.0/ports/$5/bindings/host-1/activate");
  EXPECT_EQ(ListHosts(), "host-1 host-0");
  EXPECT_THAT(Call("GET /v2.0/ports/$5").at("port"),
              HasFields(R"({"binding:host_id": "host-1", "binding:profile": {"udp_address": "127.0.0.1:9"}})"));
  Call(admin_, R"(PUT /v2.0/ports/$5 {"port": {"binding:host_id": null}})");
  EXPECT_EQ(ListHosts(), "");
}

TEST_F(PortBindingsTest, RefusesInvalidCalls) {
  EXPECT_THAT(Send(kCreateBinding), IsError(403, "bindings"));
  EXPECT_THAT(Send("GET /v2.0/ports/$5/bindings"), IsError(403, "bindings"));
  EXPECT_THAT(Send(admin_, R"(POST /v2.0/ports/$5/bindings {"binding": {"host": "other"}})"), IsError(400, "other"));
  EXPECT_THAT(Send(admin_, "PUT /v2.0/ports/$5/bindings/host-1/activate"), IsError(404, "PortBindingNotFound"));
  EXPECT_THAT(Send(admin_, "PUT /v2.0/ports/$5/bindings/host-0/activate"), IsError(409, "PortBindingAlreadyActive"));
  Call(admin_, kCreateBinding);
  EXPECT_THAT(Send(admin_, kCreateBinding), IsError(409, "PortBindingAlreadyExists"));
}

}  // namespace
}  // namespace epochwall::api
