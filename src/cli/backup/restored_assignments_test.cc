// Assignments through restores, and the general property: after any edit, rollback or restore they are what the API's
// resources imply.
#include <random>
#include <set>

#include "cli/backup/restored_catalog.h"
#include "control/sequencer/store_format.h"
#include "tests/fixtures/api/assignment_fixture.h"

namespace epochwall::api {
namespace {

class AssignmentRestoreTest : public AssignmentTest {
 protected:
  proto::Backup CreateBackup() {
    proto::Backup backup;
    backup.set_cluster_id("own");
    backup.set_epoch(GetHead());
    std::string next_key;
    *backup.add_chunks() = sequencer::ScanChunk(catalog_.GetCatalog(), next_key, SIZE_MAX);
    return backup;
  }
  void Restore(const proto::Backup& backup, bool is_fleet_proved = true) {
    const Catalog& catalog = catalog_.GetCatalog();
    backup::LiveCluster live{"own", MakeTestOptions().initial_relays, &catalog,
                             backup::FleetState::FromCatalog(catalog), is_fleet_proved};
    live.later_projects.emplace();
    const backup::RestoredCatalog restored =
        backup::BuildRestoredCatalog(backup, live, ++generation_, std::nullopt, /*keeps_tokens=*/true);
    catalog_.ReplaceRows(CopyRows(restored.catalog), restored.catalog.GetHeadEpoch());
  }

  uint64_t generation_ = 0;
};

TEST_F(AssignmentRestoreTest, SuspendedAssignmentsResumeAtOnce) {
  Create("floatingip", R"("floating_network_id": "$11", "port_id": "$21")");
  const std::vector<policy::Assignment> expected = ListAssignments();
  const proto::Backup backup = CreateBackup();
  Call(FormatAdminState("router", "$9", false));
  Restore(backup);
  EXPECT_EQ(ListAssignments(), expected);
  EXPECT_EQ(CountCarriedAssignments(), 2);
}

TEST_F(AssignmentRestoreTest, QuarantineOfALargeProjectEndsInBoundedStepsWithHistory) {
  json::array tags;
  for (int index = 0; index < 50; ++index) tags.emplace_back(std::to_string(index) + std::string(250, 't'));
  const json::object body{{"ports", json::array(80, json::object{{"network_id", "$1"}, {"tags", tags}})}};
  for (int index = 0; index < 3; ++index) Call("POST /v2.0/ports?fields=id " + json::serialize(body));
  Restore(CreateBackup(), /*is_fleet_proved=*/false);
  EXPECT_EQ(CountCarriedAssignments(), 0);
  catalog_.AdvanceTime(kQuarantineDuration);
  const json::value restored_port = GetResource("port", "$21");
  EXPECT_GT(catalog_.EndQuarantines(), 1);
  EXPECT_EQ(CountCarriedAssignments(), 241);
  const json::value port = GetResource("port", "$21");
  EXPECT_NE(port.at("updated_at"), restored_port.at("updated_at"));
  EXPECT_EQ(Call("GET /v1/history?limit=1&resource_id=$21").at_pointer("/history/0/epoch"), port.at("epoch"));
}

// Routers $8 and $9, subnets $2 and $42, ports $21 to $26 and floating IP $31.
class RandomAssignmentTest : public AssignmentRestoreTest, public testing::WithParamInterface<unsigned> {
 protected:
  RandomAssignmentTest() {
    Create("subnet", R"("id": "$42", "network_id": "$1", "cidr": "10.1.0.0/24")");
    Create("floatingip", R"("id": "$31", "floating_network_id": "$11")");
  }

  template <typename Item>
  Item Draw(std::initializer_list<Item> items) {
    return items.begin()[random_() % items.size()];
  }

  // Many are refused, which must change nothing.
  void SendRandomEdit() {
    const char* const router = Draw({"$8", "$9"});
    const char* const subnet = Draw({"$2", "$42"});
    const char* const port = Draw({"$22", "$23", "$24", "$25", "$26"});
    const bool is_on = random_() % 3 != 0;
    switch (random_() % 12) {
      case 0:
        return SendAsTenant(FormatAdminState("router", router, is_on));
      case 1:
        return SendAsTenant(FormatInterfaceAction(is_on ? "add" : "remove", router, subnet));
      case 2:
        return SendAsTenant(
            fmt::format(R"(PUT /v2.0/routers/{}/add_router_interface {{"port_id": "{}"}})", router, port));
      case 3:
        return SendAsTenant(FormatAdminState("port", port, is_on));
      case 4:
        return SendAsTenant(is_on ? FormatGateway(router, fmt::format(R"("enable_snat": {})", random_() % 4 != 0))
                                  : FormatUpdate("router", router, R"("external_gateway_info": null)"));
      case 5:
        Send(admin_, FormatGateway(router, fmt::format(R"("external_fixed_ips": [{{"ip_address": "203.0.113.{}"}}])",
                                                       2 + random_() % 8)));
        return;
      case 6:
        return SendAsTenant(
            FormatUpdate("port", port, fmt::format(R"("snat_port_count": {})", 1024 * Draw({1, 2, 30, 62}))));
      case 7:
        return SendAsTenant(
            FormatUpdate("floatingip", "$31", is_on ? fmt::format(R"("port_id": "{}")", port) : R"("port_id": null)"));
      case 8:
        return SendAsTenant(fmt::format("DELETE /v2.0/ports/{}", port));
      case 9:
        return SendAsTenant(FormatRollback(GetHead() - random_() % 8));
      default:
        return SendAsTenant(FormatCreate(
            "port",
            fmt::format(R"("id": "{}", "network_id": "$1", "fixed_ips": [{{"subnet_id": "{}"}}])", port, subnet)));
    }
  }
  void SendAsTenant(const std::string& request) { Send(request); }

  // Of the routers that are up and translate for `port`, the one that should. Null if there is none.
  static const json::value* SelectExpectedRouter(const json::array& routers, const json::array& ports,
                                                 const json::value& port, bool needs_snat) {
    const json::value* selected = nullptr;
    for (const json::value& router : routers) {
      const json::value& gateway = router.at("external_gateway_info");
      if (!router.at("admin_state_up").as_bool() || gateway.is_null() ||
          (needs_snat && !gateway.at("enable_snat").as_bool()))
        continue;
      for (const json::value& interface : ports) {
        if (interface.at("device_id") != router.at("id") || !interface.at("admin_state_up").as_bool() ||
            interface.at_pointer("/fixed_ips/0/subnet_id") != port.at_pointer("/fixed_ips/0/subnet_id"))
          continue;
        if (selected == nullptr || interface.at_pointer("/fixed_ips/0/ip_address").as_string().ends_with(".1"))
          selected = &router;
      }
    }
    return selected;
  }

  static std::set<std::string> ListAddresses(const json::value& router) {
    std::set<std::string> addresses;
    for (const char* pointer : {"/external_gateway_info/external_fixed_ips", "/additional_snat_addresses"}) {
      std::error_code error;
      const json::value* const list = router.find_pointer(pointer, error);
      if (list == nullptr) continue;
      for (const json::value& each : list->as_array()) addresses.emplace(each.at("ip_address").as_string());
    }
    return addresses;
  }

  void CheckAgainstRecomputation() {
    const json::array routers = Call("GET /v2.0/routers").at("routers").as_array();
    const json::array ports = Call("GET /v2.0/ports").at("ports").as_array();
    const json::value floating_ip = GetResource("floatingip", "$31");
    const policy::Scope& scope = GetScope();
    std::set<std::string> owned_addresses = {std::string(floating_ip.at("floating_ip_address").as_string())};
    for (const json::value& router : routers) owned_addresses.merge(ListAddresses(router));
    std::set<std::pair<IpAddress, uint16_t>> public_ends;
    for (const policy::Assignment& assignment : ListAssignments()) {
      EXPECT_TRUE(owned_addresses.contains(assignment.public_address.ToString()));
      EXPECT_TRUE(public_ends.emplace(assignment.public_address, assignment.first_l4_port).second);
    }
    for (const json::value& port : ports) {
      SCOPED_TRACE(json::serialize(port));
      const bool is_interface = !port.at("device_id").as_string().empty();
      const json::value* const router = is_interface ? nullptr : SelectExpectedRouter(routers, ports, port, true);
      const bool has_floating_ip =
          floating_ip.at("port_id") == port.at("id") && SelectExpectedRouter(routers, ports, port, false) != nullptr;
      EXPECT_EQ(FindPublicAddress(port) == floating_ip.at("floating_ip_address").as_string(), has_floating_ip);
      std::vector<std::string> addresses;
      const policy::Port& source = GetPolicyPort(port);
      scope.assignment_table().VisitByPrivateAddress(source.network, source.addresses.at(0).address,
                                                     [&](const policy::Assignment& assignment) {
                                                       if (assignment.IsBlock() && IsCarried(scope, assignment))
                                                         addresses.push_back(assignment.public_address.ToString());
                                                     });
      ASSERT_EQ(addresses.size(), router != nullptr ? port.at("snat_port_count").to_number<size_t>() / 1024 : 0);
      if (router == nullptr) continue;
      EXPECT_THAT(addresses, testing::Each(addresses[0]));
      EXPECT_TRUE(ListAddresses(*router).contains(addresses[0]));
    }
  }

  std::vector<policy::Assignment> ListCarriedAssignments() {
    std::vector<policy::Assignment> assignments = ListAssignments();
    const policy::Scope& scope = GetScope();
    std::erase_if(assignments, [&](const policy::Assignment& assignment) {
      return !IsCarried(scope, *scope.assignment_table().Find(assignment.number));
    });
    return assignments;
  }

  void CheckEditAndInverse() {
    const char* const router = Draw({"$8", "$9"});
    const bool is_up = GetResource("router", router).at("admin_state_up").as_bool();
    const bool is_toggle = random_() % 2 == 0;
    const std::vector<policy::Assignment> expected = ListCarriedAssignments();
    const Epoch epoch = GetHead();
    if (Send(is_toggle ? FormatAdminState("router", router, !is_up)
                       : FormatInterfaceAction("remove", router, Draw({"$2", "$42"})))
            .status != 200)
      return;
    CheckAgainstRecomputation();
    Call(is_toggle ? FormatAdminState("router", router, is_up) : FormatRollback(epoch));
    EXPECT_THAT(ListCarriedAssignments(), testing::IsSupersetOf(expected));
  }

  std::mt19937 random_{GetParam()};
};

TEST_P(RandomAssignmentTest, AssignmentsEqualARecomputationAndAnInverseEditEndsNoConnection) {
  proto::Backup backup = CreateBackup();
  for (int step = 0; step < 120 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    const unsigned draw = random_() % 40;
    if (draw == 0) {
      backup = CreateBackup();
    } else if (draw == 1) {
      Restore(backup, random_() % 2 == 0);
      SendRandomEdit();
      catalog_.EndQuarantines();
    } else if (draw == 2) {
      catalog_.EndQuarantines();
    } else if (draw < 8) {
      CheckEditAndInverse();
    } else {
      SendRandomEdit();
    }
    CheckAgainstRecomputation();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomAssignmentTest, testing::Range(0U, 12U));

}  // namespace
}  // namespace epochwall::api
