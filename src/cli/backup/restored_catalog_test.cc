#include "cli/backup/restored_catalog.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "cli/backup/catalog_rows.h"
#include "common/command_error.h"
#include "control/api/resources/assignment_updates.h"
#include "control/api/resources/quarantine.h"
#include "control/api/store/cluster_version_row.h"
#include "control/api/store/row_keys.h"
#include "control/sequencer/store_format.h"
#include "tests/fixtures/api/catalog_client.h"

namespace epochwall::backup {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

// Has three hosts, and a project whose port $2 is on host-0. All instances use the same numbers.
struct TestCluster {
  explicit TestCluster(const std::string& cluster_id) : id(cluster_id), catalog(api::MakeTestOptions(cluster_id)) {
    for (int index = 0; index < 3; ++index) AddHost(index);
    const HttpResponse project = Call(R"(POST /v1/projects {"project": {"name": "shop"}})");
    project_id = api::ReadResponseText(project, "/project/id");
    token = api::ReadResponseText(project, "/project/token");
    token_id = api::ReadResponseText(project, "/project/tokens/0/id");
    EXPECT_EQ(Send(token, R"(POST /v2.0/networks {"network": {"id": "$1"}})").status, 201);
    EXPECT_EQ(Send(token, R"(POST /v2.0/ports {"port": {"id": "$2", "network_id": "$1"}})").status, 201);
    MigratePort(0);
  }

  HttpResponse Send(const std::string& secret, std::string_view text, HttpHeaders headers = {}) {
    return catalog.Execute(api::MakeTestRequest(secret, text, std::move(headers)), api::MakeTestTime(time += 1s))
        .response;
  }
  HttpResponse Call(std::string_view text) {
    HttpResponse response = Send(api::kTestAdminToken, text);
    EXPECT_LT(response.status, 300) << text << ": " << response.body;
    return response;
  }
  void AddHost(int index) {
    Call(fmt::format(R"(POST /v1/hosts {{"host": {{"host_id": "host-{0}", "tunnel_address": "127.0.{0}.1:6081"}}}})",
                     index));
  }
  void MigratePort(int index) {
    Call(fmt::format(R"(PUT /v2.0/ports/$2 {{"port": {{"binding:host_id": "host-{}"}}}})", index));
  }
  std::string GetPortHost() { return api::ReadResponseText(Call("GET /v2.0/ports/$2"), "/port/binding:host_id"); }
  proto::Resource GetPort() const {
    return catalog.FindResource(api::Caller{api::kOperatorTenant}, proto::Resource::kPort, api::MakeTestId(2)).value();
  }
  std::vector<std::string> ListChanges(const std::string& secret, Epoch from) {
    std::vector<std::string> changes;
    const boost::json::value body = boost::json::parse(Send(secret, fmt::format("GET /v1/diff?from={}", from)).body);
    for (const boost::json::value& change : body.at("changes").as_array()) {
      changes.push_back(
          fmt::format("{} {}", change.at("action").as_string().c_str(), change.at("id").as_string().c_str()));
    }
    return changes;
  }
  bool IsValidToken(const std::string& secret) { return Send(secret, "GET /v1/projects").status == 200; }
  std::string CreateToken(const std::string& owner_id) {
    return api::ReadResponseText(Call(fmt::format("POST /v1/projects/{}/tokens {{}}", owner_id)), "/token/token");
  }
  // Returns the new secret.
  std::string RotateToken() {
    const HttpResponse response = Call(fmt::format("POST /v1/projects/{}/tokens {{}}", project_id));
    Call(fmt::format("DELETE /v1/projects/{}/tokens/{}", project_id,
                     std::exchange(token_id, api::ReadResponseText(response, "/token/id"))));
    return api::ReadResponseText(response, "/token/token");
  }

  proto::Backup CreateBackup() const {
    proto::Backup backup;
    backup.set_cluster_id(id);
    backup.set_epoch(catalog.GetHeadEpoch());
    std::string next_key;
    *backup.add_chunks() = sequencer::ScanChunk(catalog, next_key, SIZE_MAX);
    return backup;
  }
  LiveCluster Inspect() const {
    LiveCluster live{id, api::MakeTestOptions().initial_relays, &catalog, FleetState::FromCatalog(catalog), true};
    if (catalog.GetHeadEpoch() != 0) live.later_projects.emplace();
    return live;
  }
  Notes Restore(const proto::Backup& backup) { return Restore(backup, Inspect()); }
  Notes Restore(const proto::Backup& backup, const LiveCluster& live) {
    const RestoredCatalog restored = BuildRestoredCatalog(backup, live, ++generation, std::nullopt, keeps_tokens);
    LoseStore();
    restored.catalog.VisitRowsFrom("", [&](std::string_view key, std::string_view value) {
      catalog.LoadRow(key, value);
      return true;
    });
    catalog.FinishLoading(restored.catalog.GetHeadEpoch());
    return restored.notes;
  }
  void LoseStore() { catalog = api::Catalog(api::MakeTestOptions(id + std::to_string(generation))); }

  std::string id;
  api::Catalog catalog;
  Duration time{};
  uint64_t generation = 0;
  bool keeps_tokens = false;
  std::string project_id;
  std::string token;
  std::string token_id;
};

TEST(RestoredCatalogTest, ForeignPortNeverGetsTheNumberOfALiveOrDeletedPort) {
  for (const bool deletes_port : {false, true}) {
    TestCluster cluster("own");
    const TestCluster other("other");
    const uint64_t used_number = cluster.GetPort().number();
    ASSERT_EQ(other.GetPort().number(), used_number);
    if (deletes_port) cluster.Call("DELETE /v2.0/ports/$2");
    cluster.Restore(other.CreateBackup());
    const uint64_t new_number = cluster.GetPort().number();
    EXPECT_NE(new_number, used_number);
    EXPECT_THAT(cluster.catalog.GetPlacements().ListNumbers(api::RowType::kPortPlacement),
                testing::ElementsAre(new_number));
    cluster.Restore(other.CreateBackup());
    EXPECT_EQ(cluster.GetPort().number(), new_number);
  }
}

// The project's port $21 has a SNAT block and floating IP $31.
class RestoredAssignmentsTest : public ::testing::Test {
 protected:
  RestoredAssignmentsTest() {
    cluster.Call(R"(POST /v2.0/networks {"network": {"id": "$11", "router:external": true}})");
    cluster.Call(R"(POST /v2.0/subnets {"subnet": {"network_id": "$11", "cidr": "203.0.113.0/24"}})");
    for (const char* request :
         {R"(POST /v2.0/subnets {"subnet": {"id": "$12", "network_id": "$1", "cidr": "10.0.0.0/24"}})",
          R"(POST /v2.0/routers {"router": {"id": "$9", "external_gateway_info": {"network_id": "$11"}}})",
          R"(PUT /v2.0/routers/$9/add_router_interface {"subnet_id": "$12"})",
          R"(POST /v2.0/ports {"port": {"id": "$21", "network_id": "$1"}})",
          R"(POST /v2.0/floatingips {"floatingip": {"id": "$31", "floating_network_id": "$11", "port_id": "$21"}})"})
      EXPECT_LT(cluster.Send(cluster.token, request).status, 300) << request;
  }

  size_t CountAssignments() const { return FleetState::FromCatalog(cluster.catalog).assignments.size(); }
  // Returns how many changes that sends to switches.
  int EndQuarantines() {
    EXPECT_TRUE(cluster.catalog.EndQuarantines(api::ListQuarantines(cluster.catalog.GetRows())).has_value());
    const uint64_t project = api::ListPendingAssignments(cluster.catalog.GetRows(), 1).at(0).project;
    const proto::LogRecord record =
        cluster.catalog.Execute(*api::MakeAssignmentStepRequest(project), api::MakeTestTime(cluster.time))
            .record.value();
    return record.deltas().empty() ? 0 : record.deltas(0).changes_size();
  }
  int AllocateAddress() {
    return cluster
        .Send(api::kTestAdminToken, R"(POST /v2.0/floatingips {"floatingip": {"floating_network_id": "$11"}})")
        .status;
  }

  TestCluster cluster{"own"};
};

TEST_F(RestoredAssignmentsTest, OnlyAnAssignmentThatHasEndedSinceTheBackupWaits) {
  const proto::Backup backup = cluster.CreateBackup();
  cluster.Call("DELETE /v2.0/floatingips/$31");
  cluster.Restore(backup);
  EXPECT_EQ(CountAssignments(), 1);
  EXPECT_EQ(AllocateAddress(), 409);
  cluster.Call(R"(PUT /v2.0/floatingips/$31 {"floatingip": {"port_id": null}})");
  cluster.Call(R"(PUT /v2.0/floatingips/$31 {"floatingip": {"port_id": "$21"}})");
  EXPECT_EQ(CountAssignments(), 1);
  EXPECT_EQ(EndQuarantines(), 1);
  EXPECT_EQ(api::ReadResponseText(cluster.Call("GET /v2.0/floatingips/$31"), "/floatingip/status"), "ACTIVE");
  EXPECT_EQ(AllocateAddress(), 201);
}

TEST_F(RestoredAssignmentsTest, EveryAssignmentWaitsIfLaterEpochsMayBeLost) {
  const proto::Backup backup = cluster.CreateBackup();
  LiveCluster live = cluster.Inspect();
  live.is_fleet_proved = false;
  cluster.Restore(backup, live);
  EXPECT_EQ(CountAssignments(), 0);
  EXPECT_EQ(EndQuarantines(), 2);
  EXPECT_EQ(CountAssignments(), 2);
}

TEST(RestoredCatalogTest, QuarantineLastsUnlessNoPublicAddressCanHaveBeenInUse) {
  TestCluster cluster("own");
  const proto::Backup backup = cluster.CreateBackup();
  const auto is_quarantined = [&] { return api::IsInRestoreQuarantine(cluster.catalog.GetRows(), 0); };
  const auto allocate_address = [&] {
    cluster.Call(R"(POST /v2.0/networks {"network": {"id": "$11", "router:external": true}})");
    cluster.Call(R"(POST /v2.0/subnets {"subnet": {"network_id": "$11", "cidr": "203.0.113.0/24"}})");
    cluster.Call(R"(POST /v2.0/floatingips {"floatingip": {"id": "$31", "floating_network_id": "$11"}})");
  };
  cluster.Restore(backup);
  EXPECT_FALSE(is_quarantined());
  allocate_address();
  for (int count = 0; count < 2; ++count) {
    cluster.Restore(backup);
    EXPECT_TRUE(is_quarantined()) << count;
  }
  cluster.catalog.EndQuarantines(api::ListQuarantines(cluster.catalog.GetRows()));
  allocate_address();
  for (const char* request : {"DELETE /v2.0/floatingips/$31", "DELETE /v2.0/networks/$11"}) cluster.Call(request);
  cluster.Restore(backup);
  EXPECT_TRUE(is_quarantined());
  cluster.LoseStore();
  cluster.Restore(backup);
  EXPECT_TRUE(is_quarantined());
}

TEST(RestoredCatalogTest, RollbackDoesNotOverwriteAHostWithTheNumberOfADeletedGroup) {
  TestCluster cluster("own");
  cluster.Send(cluster.token, R"(POST /v2.0/security-groups {"security_group": {"id": "$3"}})");
  const Epoch epoch = cluster.catalog.GetHeadEpoch();
  const api::Caller caller{api::kOperatorTenant};
  const uint64_t number =
      cluster.catalog.FindResource(caller, proto::Resource::kSecurityGroup, api::MakeTestId(3)).value().number();
  cluster.Call("DELETE /v2.0/security-groups/$3");
  // As version 0.2.0 kept a host.
  proto::Resource host = cluster.catalog.FindResource(caller, proto::Resource::kHost, "host-0").value();
  host.set_id("kept");
  host.set_number(number);
  cluster.catalog.LoadRow(api::MakeKey(api::RowType::kResource, number), host.SerializeAsString());
  EXPECT_EQ(cluster.Send(cluster.token, fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch)).status, 409);
  EXPECT_TRUE(cluster.catalog.FindResource(caller, number).value().has_host());
}

TEST(RestoredCatalogTest, RenumberedPortKeepsItsHistory) {
  TestCluster cluster("own");
  TestCluster other("other");
  const Epoch epoch = other.catalog.GetHeadEpoch();
  other.Call(R"(PUT /v2.0/ports/$2 {"port": {"security_groups": []}})");
  cluster.keeps_tokens = true;
  cluster.Restore(other.CreateBackup());
  EXPECT_EQ(cluster.Send(other.token, fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch)).status, 200);
  EXPECT_EQ(cluster.GetPort().port().security_groups_size(), 1);
}

TEST(RestoredCatalogTest, OwnPortDoesNotInheritTheBindingOfAnotherPortWithItsNumber) {
  for (const bool was_renumbered : {false, true}) {
    TestCluster cluster("own");
    TestCluster other("other");
    other.MigratePort(2);
    const proto::Backup backup = cluster.CreateBackup();
    const uint64_t number = cluster.GetPort().number();
    cluster.Restore(other.CreateBackup());
    if (!was_renumbered) cluster.catalog = std::move(other.catalog);  // As version 0.2.0 restored it.
    cluster.Restore(backup);
    EXPECT_EQ(cluster.GetPortHost(), "host-0");
    EXPECT_EQ(cluster.GetPort().number() == number, was_renumbered);
    EXPECT_EQ(cluster.IsValidToken(cluster.token), was_renumbered);  // Otherwise nothing shows its revocation.
  }
}

TEST(RestoredCatalogTest, RelayWithoutFingerprintsGivesTheBindingsOfItsGeneration) {
  TestCluster cluster("own");
  const proto::Backup backup = cluster.CreateBackup();
  cluster.MigratePort(1);
  const proto::Resource port = cluster.GetPort();
  LiveCluster live = cluster.Inspect();
  live.catalog = nullptr;
  live.fleet.ports.at(port.number()).fingerprint = 0;
  cluster.Restore(backup, live);
  EXPECT_EQ(cluster.GetPort().number(), port.number());
  EXPECT_EQ(cluster.GetPort().port().binding(), port.port().binding());
}

TEST(RestoredCatalogTest, NewerBackupCorrectsARecoveryFromAnOlderOne) {
  for (const bool migrates_in_between : {false, true}) {
    TestCluster cluster("own");
    cluster.keeps_tokens = true;
    const proto::Backup older = cluster.CreateBackup();
    cluster.AddHost(3);
    cluster.MigratePort(3);
    const std::string new_token = cluster.RotateToken();
    const proto::Backup newer = cluster.CreateBackup();
    cluster.LoseStore();
    cluster.Restore(older);
    if (migrates_in_between) cluster.MigratePort(2);
    const Epoch binding = cluster.GetPort().port().binding();
    cluster.Restore(newer);
    EXPECT_EQ(cluster.GetPortHost(), migrates_in_between ? "host-2" : "host-3");
    EXPECT_EQ(cluster.GetPort().port().binding() == binding, migrates_in_between);
    EXPECT_EQ(cluster.catalog.ListHosts().size(), 4);
    EXPECT_FALSE(cluster.IsValidToken(cluster.token));
    EXPECT_TRUE(cluster.IsValidToken(new_token));
  }
}

TEST(RestoredCatalogTest, RelayWithoutFingerprintsGivesTheBindingsOfALaterGenerationOfOneHistory) {
  for (const bool has_other_history : {false, true}) {
    TestCluster cluster("own");
    const proto::Backup backup = cluster.CreateBackup();
    cluster.Restore(backup);
    cluster.MigratePort(1);
    const proto::Resource port = cluster.GetPort();
    LiveCluster live = cluster.Inspect();
    live.catalog = nullptr;
    live.fleet.ports.at(port.number()).fingerprint = 0;
    if (has_other_history) live.fleet.ports[port.port().network().number()] = {};
    cluster.Restore(backup, live);
    EXPECT_EQ(cluster.GetPort().number() != port.number(), has_other_history);
    EXPECT_EQ(cluster.GetPortHost(), has_other_history ? "host-0" : "host-1");
  }
}

TEST(RestoredCatalogTest, KeepsTheLiveClaimsOfRestoredAddresses) {
  for (const bool loses_store : {false, true}) {
    TestCluster cluster("own");
    cluster.Call(R"(PUT /v2.0/ports/$2 {"port": {"allowed_address_pairs": [{"ip_address": "10.0.0.0/24"}]}})");
    cluster.Call(R"(PUT /v2.0/ports/$2/claim_addresses {"addresses": ["10.0.0.1"]})");
    const proto::Backup backup = cluster.CreateBackup();
    cluster.Call(R"(PUT /v2.0/ports/$2 {"port": {"allowed_address_pairs": [{"ip_address": "10.0.0.0/16"}]}})");
    cluster.Call(R"(PUT /v2.0/ports/$2/claim_addresses {"addresses": ["10.0.0.2", "10.0.1.1"]})");
    if (loses_store) cluster.LoseStore();
    cluster.Restore(backup);
    const proto::PortResource port = cluster.GetPort().port();
    ASSERT_EQ(port.claims_size(), loses_store ? 1 : 2);
    EXPECT_EQ(IpAddress::Decode(port.claims().rbegin()->address())->ToString(), loses_store ? "10.0.0.1" : "10.0.0.2");
  }
}

TEST(RestoredCatalogTest, EditsAfterARecoverySurviveRepeatedRestores) {
  for (const bool edits_after_recovery : {false, true}) {
    TestCluster cluster("own");
    cluster.keeps_tokens = true;
    const proto::Backup older = cluster.CreateBackup();
    const auto set_udp_address = [&](int port) {
      cluster.Call(fmt::format(
          R"(PUT /v2.0/ports/$2 {{"port": {{"binding:profile": {{"udp_address": "127.0.0.1:{}"}}}}}})", port));
    };
    set_udp_address(5000);
    const proto::Backup newer = cluster.CreateBackup();
    cluster.LoseStore();
    cluster.Restore(older);
    std::string token = cluster.token;
    if (edits_after_recovery) {
      token = cluster.RotateToken();
      cluster.AddHost(3);
      set_udp_address(6000);
    }
    cluster.Restore(older);
    cluster.Restore(older);
    cluster.Restore(newer);
    EXPECT_TRUE(cluster.IsValidToken(token));
    EXPECT_EQ(cluster.IsValidToken(cluster.token), !edits_after_recovery);
    EXPECT_EQ(cluster.catalog.ListHosts().size(), edits_after_recovery ? 4 : 3);
    EXPECT_EQ(cluster.GetPort().port().udp_address(), edits_after_recovery ? "127.0.0.1:6000" : "127.0.0.1:5000");
  }
}

TEST(RestoredCatalogTest, RecoveryAndItsRepetitionUseTheConfiguredRelays) {
  TestCluster cluster("own");
  cluster.Call(R"(PUT /v1/relays {"relays": [{"name": "relay-0", "address": "127.0.0.1:1"}]})");
  const proto::Backup backup = cluster.CreateBackup();
  cluster.LoseStore();
  for (const char* name : {"relay-1", "relay-2"}) {
    LiveCluster live = cluster.Inspect();
    live.configured_relays.mutable_relays(0)->set_name(name);
    cluster.Restore(backup, live);
    EXPECT_EQ(cluster.catalog.GetRelays().relays(0).name(), name);
  }
}

TEST(RestoredCatalogTest, DiscardedEpochsAndRevisionsAreRefused) {
  TestCluster cluster("own");
  const proto::Backup backup = cluster.CreateBackup();
  constexpr char kEdit[] = R"(PUT /v2.0/ports/$2 {"port": {"name": "web"}})";
  cluster.Call(kEdit);
  const Epoch epoch = cluster.catalog.GetHeadEpoch();
  const std::string condition = fmt::format("revision_number={}", cluster.GetPort().revision_number());
  cluster.Restore(backup);
  cluster.Restore(cluster.CreateBackup());
  for (const char* text : {"GET /v1/diff?from={}", "GET /v1/diff?from=0&to={}", "GET /v1/history?since={}",
                           R"(POST /v1/rollback {{"epoch": {}}})"}) {
    EXPECT_EQ(cluster.Send(cluster.token, fmt::format(fmt::runtime(text), epoch)).status, 410) << text;
    EXPECT_EQ(cluster.Send(cluster.token, fmt::format(fmt::runtime(text), backup.epoch())).status, 200) << text;
  }
  EXPECT_ANY_THROW(cluster.catalog.IsEpochVisible(api::Caller{api::kOperatorTenant}, epoch));
  cluster.MigratePort(1);
  EXPECT_EQ(cluster.Send(cluster.token, kEdit, {{"if-match", condition}}).status, 412);
}

TEST(RestoredCatalogTest, APortThatKeepsALaterBindingHasANewRevision) {
  TestCluster cluster("own");
  const proto::Backup backup = cluster.CreateBackup();
  cluster.MigratePort(1);
  const uint64_t revision = cluster.GetPort().revision_number();
  cluster.Restore(backup);
  EXPECT_EQ(cluster.GetPortHost(), "host-1");
  const uint64_t restored_revision = cluster.GetPort().revision_number();
  EXPECT_GT(restored_revision, revision);
  cluster.MigratePort(2);
  EXPECT_GT(cluster.GetPort().revision_number(), restored_revision);
}

TEST(RestoredCatalogTest, DiffShowsTheKeptHostsAndBindings) {
  TestCluster cluster("own");
  const proto::Backup backup = cluster.CreateBackup();
  const std::string request = fmt::format("GET /v1/diff?from={}", backup.epoch());
  const auto list_changes = [&](const std::string& token) { return cluster.ListChanges(token, backup.epoch()); };
  cluster.Restore(backup);
  EXPECT_THAT(list_changes(cluster.token), testing::IsEmpty());
  EXPECT_THAT(list_changes(api::kTestAdminToken), testing::IsEmpty());

  cluster.AddHost(3);
  cluster.MigratePort(3);
  cluster.Call("DELETE /v1/hosts/host-0");
  cluster.Call(R"(PUT /v1/hosts/host-1 {"host": {"draining": true}})");
  cluster.Restore(backup);
  EXPECT_THAT(list_changes(api::kTestAdminToken),
              testing::ElementsAre("delete host-0", "update host-1", "create host-3"));
  ASSERT_THAT(list_changes(cluster.token), testing::ElementsAre("update " + api::MakeTestId(2)));
  const HttpResponse diff = cluster.Send(cluster.token, request);
  EXPECT_EQ(api::ReadResponseText(diff, "/changes/0/before/binding:host_id"), "host-0");
  EXPECT_EQ(api::ReadResponseText(diff, "/changes/0/after/binding:host_id"), "host-3");
  EXPECT_EQ(cluster.Send(cluster.token, fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", backup.epoch())).status,
            200);
  EXPECT_EQ(cluster.GetPortHost(), "host-3");
}

TEST(RestoredCatalogTest, DiffPairsRenumberedHostsById) {
  TestCluster cluster("own");
  TestCluster other("other");
  cluster.AddHost(3);
  cluster.AddHost(4);
  other.Call(R"(POST /v2.0/networks {"network": {}})");
  const Epoch first_epoch = other.catalog.GetHeadEpoch();
  other.AddHost(5);
  other.AddHost(3);
  const Epoch second_epoch = other.catalog.GetHeadEpoch();
  other.Call(R"(PUT /v1/hosts/host-3 {"host": {"draining": true}})");
  cluster.Call(R"(PUT /v1/hosts/host-3 {"host": {"machine": "second"}})");
  cluster.Restore(other.CreateBackup());
  EXPECT_THAT(cluster.ListChanges(api::kTestAdminToken, first_epoch),
              testing::UnorderedElementsAre("create host-3", "create host-4"));
  EXPECT_THAT(cluster.ListChanges(api::kTestAdminToken, second_epoch),
              testing::UnorderedElementsAre("update host-3", "create host-4", "delete host-5"));
}

TEST(RestoredCatalogTest, NotesListDeletedPortsThatReturn) {
  TestCluster cluster("own");
  const proto::Backup backup = cluster.CreateBackup();
  cluster.Call("DELETE /v2.0/ports/$2");
  EXPECT_THAT(cluster.Restore(backup), Contains(HasSubstr("and return (1): " + api::MakeTestId(2))));
}

TEST(RestoredCatalogTest, APlanFromBeforeARestoreDoesNotCommit) {
  TestCluster cluster("own");
  const auto commit_plan = [&](Epoch epoch, std::string_view generation = "null") {
    constexpr std::string_view kRequest = R"(POST /v1/transactions {{"operations": [],
        "if_unchanged": {{"epoch": {}, "generation": {}, "project_id": "{}",
                          "security_groups": {{"ids": [], "names": ["web"]}}}}}})";
    return cluster.Send(cluster.token, fmt::format(kRequest, epoch, generation, cluster.project_id)).status;
  };
  const proto::Backup backup = cluster.CreateBackup();
  cluster.Send(cluster.token, R"(POST /v2.0/security-groups {"security_group": {}})");
  const Epoch epoch = cluster.catalog.GetHeadEpoch();
  cluster.Restore(backup);
  EXPECT_EQ(commit_plan(epoch), 412);
  EXPECT_EQ(commit_plan(backup.epoch()), 412);
  EXPECT_EQ(commit_plan(cluster.catalog.GetHeadEpoch(), "0"), 412);
  EXPECT_EQ(cluster.Send(cluster.token, "GET /v1/generation").body, R"({"generation":1})");
  EXPECT_EQ(commit_plan(backup.epoch(), "1"), 200);
  EXPECT_EQ(commit_plan(cluster.catalog.GetHeadEpoch()), 200);

  cluster.Send(cluster.token,
               fmt::format(R"(POST /v2.0/security-groups {{"security_group": {{"id": "{}", "name": "web"}}}})",
                           api::MakeTestId(77)));
  const proto::Backup second_backup = cluster.CreateBackup();
  ASSERT_EQ(cluster.Send(cluster.token, "DELETE /v2.0/security-groups/" + api::MakeTestId(77)).status, 204);
  EXPECT_EQ(commit_plan(second_backup.epoch()), 200);
  cluster.Restore(second_backup);
  EXPECT_EQ(commit_plan(second_backup.epoch()), 412);
}

TEST(RestoredCatalogTest, RevokedTokensStayRevoked) {
  for (const bool deletes_project : {false, true}) {
    TestCluster cluster("own");
    const proto::Backup backup = cluster.CreateBackup();
    const std::string new_token = cluster.RotateToken();
    if (deletes_project) {
      cluster.Call("DELETE /v2.0/ports/$2");
      cluster.Call("DELETE /v2.0/networks/$1");
      cluster.Call("DELETE /v1/projects/" + cluster.project_id);
      cluster.Restore(TestCluster("other").CreateBackup());
    }
    cluster.Restore(backup);
    EXPECT_FALSE(cluster.IsValidToken(cluster.token));
    EXPECT_TRUE(cluster.IsValidToken(new_token));
  }
}

TEST(RestoredCatalogTest, NoSeriesOfRestoresRevivesATokenWhoseRevocationMayBeLost) {
  TestCluster cluster("own");
  const proto::Backup older = cluster.CreateBackup();
  const std::string second_token = cluster.RotateToken();
  const proto::Backup newer = cluster.CreateBackup();
  cluster.LoseStore();
  EXPECT_THAT(cluster.Restore(older), Contains(HasSubstr("--keep-tokens (1): " + cluster.project_id)));
  for (const proto::Backup& backup : {older, newer, cluster.CreateBackup(), newer}) {
    EXPECT_FALSE(cluster.IsValidToken(cluster.token));
    cluster.Restore(backup);
    EXPECT_FALSE(cluster.IsValidToken(second_token));
  }
}

TEST(RestoredCatalogTest, TokensOfAnOutdatedStoreOrAnotherClusterAreSuspended) {
  TestCluster cluster("own");
  const TestCluster other("other");
  const proto::Backup backup = cluster.CreateBackup();
  LiveCluster live = cluster.Inspect();
  live.is_fleet_proved = false;
  live.later_projects.reset();
  cluster.Restore(other.CreateBackup(), live);
  EXPECT_FALSE(cluster.IsValidToken(other.token));
  cluster.Restore(backup);
  EXPECT_FALSE(cluster.IsValidToken(cluster.token));

  TestCluster intact("intact");
  intact.Restore(other.CreateBackup());
  EXPECT_FALSE(intact.IsValidToken(other.token));
}

TEST(RestoredCatalogTest, KeepTokensEndsASuspensionUnlessTheTokensWereRevoked) {
  for (const bool revokes_tokens : {false, true}) {
    TestCluster cluster("own");
    const proto::Backup backup = cluster.CreateBackup();
    cluster.LoseStore();
    cluster.Restore(backup);
    cluster.Call(
        fmt::format("POST /v1/projects/{}/tokens{} {{}}", cluster.project_id, revokes_tokens ? "/revoke-others" : ""));
    cluster.Restore(backup);
    cluster.keeps_tokens = true;
    cluster.Restore(backup);
    EXPECT_EQ(cluster.IsValidToken(cluster.token), !revokes_tokens);
  }
}

TEST(RestoredCatalogTest, ABackupsHistoryDoesNotReplaceTheNewerTokensOfARemovedProject) {
  TestCluster cluster("own");
  const proto::Backup with_project = cluster.CreateBackup();
  cluster.Call("DELETE /v2.0/ports/$2");
  cluster.Call("DELETE /v2.0/networks/$1");
  cluster.Call("DELETE /v1/projects/" + cluster.project_id);
  const proto::Backup without_project = cluster.CreateBackup();
  cluster.Restore(with_project);
  const std::string new_token = cluster.RotateToken();
  cluster.Restore(without_project);
  cluster.Restore(without_project);
  cluster.Restore(with_project);
  EXPECT_FALSE(cluster.IsValidToken(cluster.token));
  EXPECT_TRUE(cluster.IsValidToken(new_token));
}

TEST(RestoredCatalogTest, AnotherEditAfterARecoveryKeepsTheTokensOfANewerBackup) {
  TestCluster cluster("own");
  cluster.keeps_tokens = true;
  const proto::Backup older = cluster.CreateBackup();
  const std::string new_token = cluster.RotateToken();
  const proto::Backup newer = cluster.CreateBackup();
  cluster.LoseStore();
  cluster.Restore(older);
  cluster.Call(fmt::format(R"(PUT /v2.0/quotas/{} {{"quota": {{"port": 77}}}})", cluster.project_id));
  cluster.Restore(newer);
  EXPECT_FALSE(cluster.IsValidToken(cluster.token));
  EXPECT_TRUE(cluster.IsValidToken(new_token));
}

TEST(RestoredCatalogTest, NewerBackupOfAnotherClusterCorrectsWhatWasNotEditedHere) {
  for (const bool edits_here : {false, true}) {
    TestCluster cluster("own");
    TestCluster other("other");
    cluster.keeps_tokens = true;
    cluster.Restore(other.CreateBackup());
    std::string local_token;
    if (edits_here) {
      cluster.MigratePort(2);
      local_token = api::ReadResponseText(
          cluster.Call(fmt::format("POST /v1/projects/{}/tokens {{}}", other.project_id)), "/token/token");
    }
    other.time += 1h;
    std::string previous_token = other.token;
    for (const int host_index : {1, 0}) {
      const std::string new_token = other.RotateToken();
      other.MigratePort(host_index);
      cluster.Restore(other.CreateBackup());
      EXPECT_FALSE(cluster.IsValidToken(std::exchange(previous_token, new_token)));
      EXPECT_TRUE(cluster.IsValidToken(new_token));
      EXPECT_EQ(cluster.IsValidToken(local_token), edits_here);
      EXPECT_EQ(cluster.GetPortHost(), fmt::format("host-{}", edits_here ? 2 : host_index));
    }
  }
}

TEST(RestoredCatalogTest, FailbackKeepsTheRevocationsAndTokensOfBothClusters) {
  for (const int rotation_count : {1, 2}) {
    TestCluster cluster("own");
    TestCluster other("other");
    other.keeps_tokens = true;
    other.Restore(cluster.CreateBackup());
    other.project_id = cluster.project_id;
    other.token_id = cluster.token_id;
    std::string remote_token;
    for (int index = 0; index < rotation_count; ++index) remote_token = other.RotateToken();
    cluster.time += 1h;
    const std::string local_token = cluster.CreateToken(cluster.project_id);
    cluster.generation = other.generation;
    for (const bool keeps_tokens : {false, true}) {
      cluster.keeps_tokens = keeps_tokens;
      EXPECT_THAT(cluster.Restore(other.CreateBackup()), Contains(HasSubstr(cluster.project_id)));
      EXPECT_FALSE(cluster.IsValidToken(cluster.token));
      EXPECT_EQ(cluster.IsValidToken(remote_token), keeps_tokens);
      EXPECT_EQ(cluster.IsValidToken(local_token), keeps_tokens);
    }
  }
}

TEST(RestoredCatalogTest, FailbackSuspendsTheTokensOfAProjectThatItRemoves) {
  TestCluster cluster("own");
  TestCluster other("other");
  const proto::Backup backup = cluster.CreateBackup();
  const proto::Backup other_backup = other.CreateBackup();
  other.Restore(backup);
  other.Call(fmt::format("POST /v1/projects/{}/tokens/revoke-others {{}}", cluster.project_id));
  other.Restore(other_backup);
  cluster.generation = other.generation;
  cluster.Restore(other.CreateBackup());
  cluster.Restore(backup);
  EXPECT_FALSE(cluster.IsValidToken(cluster.token));
}

TEST(RestoredCatalogTest, ImportKeepsATokenThatIsNewerThanTheLastRevocation) {
  TestCluster cluster("own");
  TestCluster other("other");
  cluster.keeps_tokens = true;
  cluster.Restore(other.CreateBackup());
  cluster.Call(fmt::format("DELETE /v1/projects/{}/tokens/{}", other.project_id, other.token_id));
  other.time += 1h;
  const std::string remote_token = other.CreateToken(other.project_id);
  cluster.time += 2h;
  cluster.CreateToken(other.project_id);
  cluster.Restore(other.CreateBackup());
  EXPECT_TRUE(cluster.IsValidToken(remote_token));
  EXPECT_FALSE(cluster.IsValidToken(other.token));
}

TEST(RestoredCatalogTest, ImportDeletesExactlyTheRevokedTokensWhateverTheClocks) {
  for (const Duration clock_offset : {-1h, 1h}) {
    TestCluster cluster("own");
    TestCluster other("other");
    cluster.keeps_tokens = true;
    cluster.Restore(other.CreateBackup());
    const std::string remote_token = other.CreateToken(other.project_id);
    cluster.time += clock_offset;
    cluster.Call(fmt::format("DELETE /v1/projects/{}/tokens/{}", other.project_id, other.token_id));
    cluster.Restore(other.CreateBackup());
    EXPECT_TRUE(cluster.IsValidToken(remote_token));
    EXPECT_FALSE(cluster.IsValidToken(other.token));
  }
}

TEST(RestoredCatalogTest, ImportRevivesNoTokenWhoseRecordWasDiscarded) {
  TestCluster cluster("own");
  const TestCluster other("other");
  cluster.keeps_tokens = true;
  cluster.Restore(other.CreateBackup());
  cluster.project_id = other.project_id;
  cluster.token_id = other.token_id;
  std::string last_token;
  for (int index = 0; index < 300; ++index) last_token = cluster.RotateToken();
  cluster.Restore(other.CreateBackup());
  EXPECT_FALSE(cluster.IsValidToken(other.token));
  EXPECT_TRUE(cluster.IsValidToken(last_token));
}

void EditProject(TestCluster& cluster, const std::string& id, absl::FunctionRef<void(proto::ProjectResource&)> edit) {
  proto::Resource project =
      cluster.catalog.FindResource({api::kOperatorTenant}, proto::Resource::kProjectSettings, id).value();
  edit(*project.mutable_project_settings());
  proto::LogRecord record;
  record.set_epoch(cluster.catalog.GetHeadEpoch() + 1);
  record.add_rows()->set_key(api::MakeKey(api::RowType::kResource, project.number()));
  record.mutable_rows(0)->set_value(project.SerializeAsString());
  cluster.catalog.Apply(record);
}

TEST(RestoredCatalogTest, ImportRevivesNoTokenThatAnEarlierReleaseRevoked) {
  for (const bool has_epochs : {false, true}) {  // Since 0.3.0.
    TestCluster cluster("own");
    TestCluster other("other");
    EditProject(other, other.project_id, [&](proto::ProjectResource& settings) {
      settings.mutable_tokens(0)->clear_is_revocation_recorded();
      if (!has_epochs) settings.mutable_tokens(0)->clear_creation_epoch();
    });
    cluster.keeps_tokens = true;
    cluster.Restore(other.CreateBackup());
    EXPECT_TRUE(cluster.IsValidToken(other.token));
    EditProject(cluster, other.project_id, [&](proto::ProjectResource& settings) {
      settings.set_unrecorded_revocation_epoch(has_epochs ? cluster.catalog.GetHeadEpoch() : 0);
      settings.set_unrecorded_revocation_time(has_epochs ? settings.tokens(0).created_at() : 0);
      settings.clear_tokens();
    });
    cluster.Restore(other.CreateBackup());
    EXPECT_FALSE(cluster.IsValidToken(other.token));
  }
}

// Expected to fail: journal/bugs/operator-failback-keeps-revoked-token.md.
TEST(RestoredCatalogTest, KnownIssueImportRevivesNoTokenThatAnEarlierReleaseRevokedByASlowClock) {
  TestCluster cluster("own");
  TestCluster other("other");
  EditProject(other, other.project_id,
              [](proto::ProjectResource& settings) { settings.mutable_tokens(0)->clear_is_revocation_recorded(); });
  cluster.keeps_tokens = true;
  cluster.Restore(other.CreateBackup());
  EditProject(cluster, other.project_id, [&](proto::ProjectResource& settings) {
    settings.set_unrecorded_revocation_epoch(cluster.catalog.GetHeadEpoch());
    settings.set_unrecorded_revocation_time(settings.tokens(0).created_at() - 1);
    settings.clear_tokens();
  });
  ASSERT_FALSE(cluster.IsValidToken(other.token));
  cluster.Restore(other.CreateBackup());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cluster.IsValidToken(other.token)), "IsValidToken");
}

// Only the times tell this from the previous test.
TEST(RestoredCatalogTest, ImportKeepsATokenOfAnEarlierReleaseThatIsNewerThanItsLastRevocation) {
  TestCluster cluster("own");
  TestCluster other("other");
  cluster.keeps_tokens = true;
  cluster.Restore(other.CreateBackup());
  EditProject(cluster, other.project_id, [&](proto::ProjectResource& settings) {
    settings.set_unrecorded_revocation_epoch(cluster.catalog.GetHeadEpoch());
    settings.set_unrecorded_revocation_time(settings.tokens(0).created_at());
    settings.clear_tokens();
  });
  const std::string later_token = other.CreateToken(other.project_id);
  EditProject(other, other.project_id,
              [](proto::ProjectResource& settings) { settings.mutable_tokens(1)->clear_is_revocation_recorded(); });
  cluster.Restore(other.CreateBackup());
  EXPECT_TRUE(cluster.IsValidToken(later_token));
}

TEST(RestoredCatalogTest, ARetryOfAWriteAfterTheBackupIsRefused) {
  TestCluster cluster("own");
  const auto send = [&](const std::string& text) {
    return cluster.Send(api::kTestAdminToken, text, {{"idempotency-key", text}});
  };
  const std::string saved_write = R"(POST /v2.0/networks {"network": {"name": "saved"}})";
  const std::vector<std::string> later_writes = {
      R"(POST /v2.0/networks {"network": {"name": "undone"}})",
      R"(PUT /v2.0/ports/$2 {"port": {"name": "undone", "binding:host_id": "host-1"}})",
      R"(POST /v1/transactions {"operations": [
          {"method": "PUT", "path": "/v2.0/ports/$2", "body": {"port": {"binding:host_id": "host-0"}}}]})"};
  send(saved_write);
  const proto::Backup older = cluster.CreateBackup();
  for (const std::string& text : later_writes) EXPECT_LT(send(text).status, 300);
  cluster.MigratePort(2);
  const proto::Backup newer = cluster.CreateBackup();
  for (int index = 0; index < 3; ++index) {
    cluster.Restore(index < 2 ? older : cluster.CreateBackup());
    EXPECT_EQ(send(saved_write).headers["Idempotent-Replayed"], "true");
    for (const std::string& text : later_writes) EXPECT_THAT(send(text).body, HasSubstr("RestoreIntervened"));
    EXPECT_EQ(cluster.GetPortHost(), "host-2");
  }
  cluster.Restore(newer);
  for (const std::string& text : later_writes) EXPECT_EQ(send(text).headers["Idempotent-Replayed"], "true");
}

TEST(RestoredCatalogTest, LocalEditsSurviveImportsFromALaterGeneration) {
  TestCluster cluster("own");
  TestCluster other("other");
  cluster.keeps_tokens = true;
  cluster.Restore(other.CreateBackup());
  cluster.MigratePort(2);
  const std::string local_token = cluster.CreateToken(other.project_id);
  cluster.Call(fmt::format("DELETE /v1/projects/{}/tokens/{}", other.project_id, other.token_id));
  for (int index = 0; index < 3; ++index) {
    other.Restore(other.CreateBackup());
    other.time = cluster.time;
    const std::string remote_token = other.CreateToken(other.project_id);
    cluster.Restore(other.CreateBackup());
    EXPECT_EQ(cluster.GetPortHost(), "host-2");
    EXPECT_TRUE(cluster.IsValidToken(local_token));
    EXPECT_TRUE(cluster.IsValidToken(remote_token));
    EXPECT_FALSE(cluster.IsValidToken(other.token));
  }
}

using Rows = std::map<std::string, std::string>;

Rows ListRows(const TestCluster& cluster, api::RowType type) {
  Rows rows;
  VisitRows(cluster.catalog, type, [&](std::string_view key, std::string_view value) { rows.emplace(key, value); });
  return rows;
}

// The hosts that a query for the project's flow records asks.
std::set<std::string> ListQueriedHosts(const TestCluster& cluster) {
  const api::Caller caller{api::kOperatorTenant};
  const uint64_t project =
      cluster.catalog.FindResource(caller, proto::Resource::kProjectSettings, cluster.project_id).value().number();
  std::vector<uint64_t> numbers = cluster.catalog.ListFormerHosts(TenantId{project});
  for (const auto& [number, port] : FleetState::FromCatalog(cluster.catalog).ports) numbers.push_back(port.host);
  std::set<std::string> host_ids;
  for (const proto::Host& host : cluster.catalog.ListHosts()) {
    if (std::ranges::count(numbers, host.number()) != 0) host_ids.insert(host.host_id());
  }
  return host_ids;
}

TEST(RestoredCatalogTest, KeepsTheHostsThatAProjectHasUsedSinceTheBackup) {
  TestCluster cluster("own");
  cluster.AddHost(3);
  cluster.AddHost(4);
  const proto::Backup backup = cluster.CreateBackup();
  cluster.MigratePort(1);
  cluster.MigratePort(2);
  cluster.Call(R"(POST /v2.0/ports {"port": {"network_id": "$1", "binding:host_id": "host-3"}})");
  for (int count = 0; count < 2; ++count) {
    cluster.Restore(backup);
    EXPECT_THAT(ListQueriedHosts(cluster), testing::ElementsAre("host-0", "host-1", "host-2", "host-3"));
  }
}

TEST(RestoredCatalogTest, AProjectMayHaveUsedEveryHostIfEditsAreLost) {
  TestCluster cluster("own");
  const proto::Backup backup = cluster.CreateBackup();
  cluster.LoseStore();
  cluster.Restore(backup);
  cluster.AddHost(3);
  for (int index = 1; index < 3; ++index) cluster.MigratePort(index);
  EXPECT_EQ(ListQueriedHosts(cluster).size(), 4);
  cluster.Restore(backup);
  EXPECT_EQ(ListQueriedHosts(cluster).size(), 4);
}

TEST(RestoredCatalogTest, KeepsWhatNovaIsOwedAndWhatRemovedHostsHadCounted) {
  using enum api::RowType;
  TestCluster cluster("own");
  const proto::Backup backup = cluster.CreateBackup();
  proto::Resource returning_port = cluster.GetPort();
  proto::Resource other_port;
  other_port.set_id(api::MakeTestId(77));
  proto::Resource unbinding;
  unbinding.set_id(returning_port.id());
  unbinding.mutable_port()->add_previous_hosts(returning_port.port().host().number());
  const Rows rows = {{api::MakeKey(kDeletedInstancePort, uint64_t{77}), other_port.SerializeAsString()},
                     {api::MakeKey(kDeletedInstancePort, uint64_t{78}), unbinding.SerializeAsString()},
                     {api::MakeKey(kEventDigest) + "host-0", "12345678"},
                     {api::MakeKey(kRemovedHostShare, returning_port.project().number(), uint64_t{0}), "share"}};
  for (const auto& [key, value] : rows) cluster.catalog.LoadRow(key, value);
  cluster.catalog.LoadRow(api::MakeKey(kDeletedInstancePort, returning_port.number()),
                          returning_port.SerializeAsString());
  cluster.Restore(backup);
  Rows restored_rows;
  for (const api::RowType type : {kDeletedInstancePort, kEventDigest, kRemovedHostShare})
    restored_rows.merge(ListRows(cluster, type));
  EXPECT_EQ(restored_rows, rows);
}

TEST(RestoredCatalogTest, ImportOmitsWhatTheOtherClustersRemovedHostsHadCounted) {
  TestCluster cluster("own");
  TestCluster other("other");
  other.catalog.LoadRow(api::MakeKey(api::RowType::kRemovedHostShare, other.GetPort().project().number(), uint64_t{0}),
                        "share");
  cluster.Restore(other.CreateBackup());
  EXPECT_THAT(ListRows(cluster, api::RowType::kRemovedHostShare), ::testing::IsEmpty());
}

TEST(RestoredCatalogTest, RefusesAHigherClusterVersionUnlessEtcdIsOlderThanTheBackup) {
  TestCluster cluster("own");
  cluster.catalog.RaiseClusterVersion();
  const proto::Backup backup = cluster.CreateBackup();
  cluster.MigratePort(1);
  LiveCluster live = cluster.Inspect();
  live.fleet.cluster_version = policy::kPreviousClusterVersion;
  EXPECT_THROW(cluster.Restore(backup, live), CommandError);
  live.fleet.epoch = backup.epoch() - 1;
  cluster.Restore(backup, live);
  EXPECT_EQ(cluster.catalog.GetClusterVersion(), policy::kClusterVersion);
}

TEST(RestoredCatalogTest, AConfiguredGatewayKeepsTheClusterVersionInARecovery) {
  TestCluster cluster("own");
  cluster.catalog.LoadRow(api::MakeKey(api::RowType::kClusterVersion),
                          api::EncodeClusterVersion(policy::kPreviousClusterVersion));
  const proto::Backup backup = cluster.CreateBackup();
  cluster.LoseStore();
  LiveCluster live = cluster.Inspect();
  live.fleet = {};
  live.configured_hosts.emplace().emplace_back().set_is_gateway(true);
  cluster.Restore(backup, live);
  EXPECT_EQ(cluster.catalog.GetClusterVersion(), policy::kClusterVersion4);
}

TEST(RestoredCatalogTest, ImportIntoAnEmptyStoreKeepsNoSettingOfTheOtherClustersHosts) {
  TestCluster cluster("own");
  TestCluster other("other");
  other.Call(R"(PUT /v1/hosts/host-1 {"host": {"draining": true, "zone": "east", "rack": "first"}})");
  cluster.LoseStore();
  LiveCluster live = cluster.Inspect();
  live.fleet = {};
  live.configured_hosts.emplace();
  for (proto::Host host : other.catalog.ListHosts()) {
    host.clear_zone();
    host.clear_rack();
    host.clear_draining();
    host.set_is_gateway(host.host_id() == "host-2");
    live.configured_hosts->push_back(host);
  }
  cluster.Restore(other.CreateBackup(), live);
  const std::vector<proto::Host> hosts = cluster.catalog.ListHosts();
  ASSERT_EQ(hosts.size(), 2);  // `up` registers the gateway.
  for (const proto::Host& host : hosts) {
    EXPECT_FALSE(host.draining());
    EXPECT_EQ(host.zone() + host.rack(), "");
  }
}

TEST(RestoredCatalogTest, APortWhoseVifTypeChangesHasANewRevision) {
  TestCluster cluster("own");
  proto::Resource port = cluster.GetPort();
  port.mutable_port()->clear_has_link_in_policy();  // As release 0.3.0 wrote it.
  port.set_updated_at(1);
  proto::LogRecord record;
  record.set_epoch(cluster.catalog.GetHeadEpoch() + 1);
  record.add_rows()->set_key(api::MakeKey(api::RowType::kResource, port.number()));
  record.mutable_rows(0)->set_value(port.SerializeAsString());
  cluster.catalog.Apply(record);
  const auto get_vif_type = [&] {
    return api::ReadResponseText(cluster.Call("GET /v2.0/ports/$2"), "/port/binding:vif_type");
  };
  ASSERT_EQ(get_vif_type(), "other");
  cluster.Restore(cluster.CreateBackup());
  EXPECT_EQ(get_vif_type(), "tap");
  EXPECT_GT(cluster.GetPort().revision_number(), port.revision_number());
  EXPECT_GT(cluster.GetPort().updated_at(), port.updated_at());
}

TEST_F(RestoredAssignmentsTest, KeepsTheSnatBlocksThatAPortHasGainedSinceTheBackup) {
  const proto::Backup backup = cluster.CreateBackup();
  const auto get_blocks = [&] {
    return cluster.Call("GET /v2.0/ports/$21?fields=snat_blocks&fields=snat_port_count").body;
  };
  cluster.Call(R"(PUT /v2.0/ports/$21 {"port": {"snat_port_count": 4096}})");
  const std::string blocks = get_blocks();
  const size_t assignment_count = CountAssignments();
  for (int count = 0; count < 2; ++count) {
    cluster.Restore(backup);
    EXPECT_EQ(get_blocks(), blocks);
    EXPECT_EQ(CountAssignments(), assignment_count);
  }
}

TEST_F(RestoredAssignmentsTest, ALiveSnatBlockOutlastsTheBackupsReleasedOnes) {
  const auto set_port_count = [&](int count) {
    cluster.Call(fmt::format(R"(PUT /v2.0/ports/$21 {{"port": {{"snat_port_count": {}}}}})", count));
  };
  const auto list_assignment_numbers = [&] {
    std::set<uint64_t> numbers;
    for (const auto& [number, assignment] : FleetState::FromCatalog(cluster.catalog).assignments)
      numbers.insert(number);
    return numbers;
  };
  // Without a quarantine, the new block has the range of a released one.
  for (const auto& [saved_count, reuses_range] : {std::pair(2048, true), {2048, false}, {4096, false}}) {
    SCOPED_TRACE(fmt::format("{} {}", saved_count, reuses_range));
    set_port_count(saved_count);
    const proto::Backup backup = cluster.CreateBackup();
    set_port_count(1024);
    if (reuses_range) cluster.catalog.EndQuarantines(api::ListQuarantines(cluster.catalog.GetRows()));
    set_port_count(2048);
    const std::set<uint64_t> live_numbers = list_assignment_numbers();
    cluster.Restore(backup);
    cluster.Call(R"(PUT /v2.0/ports/$21 {"port": {"name": "renamed"}})");
    EXPECT_EQ(list_assignment_numbers(), live_numbers);
    EXPECT_EQ(
        boost::json::parse(cluster.Call("GET /v2.0/ports/$21").body).at("port").at("snat_blocks").as_array().size(),
        saved_count / 1024);
    cluster.catalog.EndQuarantines(api::ListQuarantines(cluster.catalog.GetRows()));
    cluster.Call(R"(PUT /v2.0/ports/$21 {"port": {"name": ""}})");
    EXPECT_THAT(list_assignment_numbers(), ::testing::IsSupersetOf(live_numbers));
  }
}

class RepeatedRestoreTest : public RestoredAssignmentsTest, public ::testing::WithParamInterface<int> {
 protected:
  // Many are refused.
  void MakeRandomEdits() {
    const std::vector<std::string> requests = {
        R"(POST /v2.0/ports {{"port": {{"id": "$4{0}", "network_id": "$1", "binding:host_id": "host-{1}"}}}})",
        R"(PUT /v2.0/ports/$4{0} {{"port": {{"binding:host_id": "host-{1}"}}}})",
        R"(PUT /v2.0/ports/$4{0} {{"port": {{"snat_port_count": 2048}}}})",
        R"(DELETE /v2.0/ports/$4{0})",
        R"(PUT /v2.0/floatingips/$31 {{"floatingip": {{"port_id": "$4{0}"}}}})",
        R"(POST /v2.0/security-groups {{"security_group": {{"id": "$5{0}"}}}})",
        R"(POST /v2.0/security-group-rules {{"security_group_rule": {{"security_group_id": "$5{0}", "direction": "ingress"}}}})",
        R"(DELETE /v2.0/security-groups/$5{0})",
        R"(POST /v2.0/address-groups {{"address_group": {{"id": "$6{0}", "addresses": ["10.{1}.0.0/16"]}}}})",
        R"(POST /v2.0/log/logs {{"log": {{"resource_type": "security_group", "target_id": "$4{0}"}}}})",
        R"(POST /v1/hosts {{"host": {{"host_id": "host-{1}", "tunnel_address": "127.0.{1}.1:6081", "configured_labels": {{"zone": "z{0}"}}}}}})",
        R"(PUT /v1/hosts/host-{1} {{"host": {{"zone": "own{0}"}}}})",
        R"(DELETE /v1/hosts/host-{1})"};
    for (int count = 0; count < 60; ++count) {
      const std::string& request = requests[random_() % requests.size()];
      const auto resource_index = random_() % 4;
      cluster.Send(api::kTestAdminToken, fmt::format(fmt::runtime(request), resource_index, random_() % 6));
    }
  }

  // Without the fields that tell when a resource was last written.
  std::vector<std::string> ReadVisibleState() {
    std::vector<std::string> state;
    for (const char* collection :
         {"ports", "routers", "floatingips", "security-groups", "address-groups", "log/logs", "subnets"}) {
      boost::json::value body = boost::json::parse(cluster.Call(fmt::format("GET /v2.0/{}", collection)).body);
      for (boost::json::value& resource : body.as_object().begin()->value().as_array()) {
        for (const char* field : {"updated_at", "revision_number"}) resource.as_object().erase(field);
        state.push_back(boost::json::serialize(resource));
      }
    }
    for (const proto::Host& host : cluster.catalog.ListHosts()) {
      const std::string labels =
          cluster.catalog.FindResource({api::kOperatorTenant}, host.number()).value().description();
      state.push_back(host.SerializeAsString() + labels);
    }
    for (const std::string& host_id : ListQueriedHosts(cluster)) state.push_back(host_id);
    return state;
  }

 private:
  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
};

TEST_P(RepeatedRestoreTest, NeitherAFreshBackupNorARepetitionChangesAnything) {
  MakeRandomEdits();
  const proto::Backup backup = cluster.CreateBackup();
  std::vector<std::string> state = ReadVisibleState();
  cluster.Restore(backup);
  EXPECT_EQ(ReadVisibleState(), state);

  MakeRandomEdits();
  const std::set<std::string> queried_hosts = ListQueriedHosts(cluster);
  cluster.Restore(backup);
  EXPECT_THAT(ListQueriedHosts(cluster), testing::IsSupersetOf(queried_hosts));
  state = ReadVisibleState();
  cluster.Restore(backup);
  EXPECT_EQ(ReadVisibleState(), state);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedRestoreTest, ::testing::Range(0, 30));

}  // namespace
}  // namespace epochwall::backup
