#include "control/api/job.h"

#include <list>
#include <random>
#include <set>
#include <thread>

#include "absl/strings/str_split.h"
#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

using Outcome = Execution::Outcome;

struct BackgroundRequest {
  BackgroundRequest(Catalog& catalog, HttpRequest http_request)
      : request(std::move(http_request)), job(catalog, request, MakeTestTime({}), {.is_background = true}) {}

  ParsedRequest request;
  Job job;
};

class JobTest : public CatalogTest {
 protected:
  BackgroundRequest StartJob(const Project& project, std::string_view text, HttpHeaders headers = {}) {
    return {catalog_.GetCatalog(), MakeTestRequest(project.token, text, std::move(headers))};
  }
  HttpResponse FinishJob(BackgroundRequest& background) {
    return catalog_.CheckExecution(background.job.Finish({}), background.job.TakeRecordParts());
  }
  Outcome GetOutcome(const Project& project, std::string_view text, const ExecutionOptions& options = {}) {
    return catalog_.GetCatalog().Execute(MakeTestRequest(project.token, text), MakeTestTime({}), options).outcome;
  }
};

TEST_F(JobTest, ABackgroundWriteIsInvisibleUntilItTakesTheNextEpoch) {
  const std::string usage = fmt::format("GET /v2.0/quotas/{}/details", tenant_.id);
  const json::value old_usage = Call(usage);
  const HttpHeaders key = {{"idempotency-key", "key"}};
  BackgroundRequest write = StartJob(tenant_, FormatRule(R"("id": "$20")"), key);
  write.job.Run();
  EXPECT_EQ(Send("GET /v2.0/security-group-rules/$20").status, 404);
  EXPECT_EQ(Call(usage), old_usage);
  Call(neighbour_, FormatCreate("network", ""));

  const Epoch epoch = GetHead() + 1;
  const HttpResponse response = FinishJob(write);
  EXPECT_EQ(json::parse(response.body).at_pointer("/security_group_rule/epoch"), epoch);
  EXPECT_EQ(Send("GET /v2.0/security-group-rules/$20").body, response.body);
  EXPECT_EQ(Send(FormatRule(R"("id": "$20")"), key).body, response.body);
  EXPECT_EQ(Call("GET /v1/history").at_pointer("/history/0/changes/0/after/epoch"), epoch);
}

TEST_F(JobTest, ARuleThatCommitsDuringAWriteIsNotOneOfItsOwn) {
  BackgroundRequest write = StartJob(admin_, FormatRule(R"("protocol": "tcp")"));
  Call(FormatRule(R"("protocol": "tcp", "id": "$20")"));
  write.job.Run();
  EXPECT_THAT(FinishJob(write), IsError(409, "Rule id is $20"));
}

TEST_F(JobTest, ASnapshotHidesLaterWritesAndThoseInProgress) {
  Call(FormatRule(R"("id": "$20")"));
  const std::string expected_body = Send(admin_, "GET /v2.0/security-groups").body;
  BackgroundRequest write = StartJob(tenant_, "DELETE /v2.0/security-groups/$3");
  write.job.Run();
  BackgroundRequest read = StartJob(admin_, "GET /v2.0/security-groups");
  EXPECT_EQ(FinishJob(write).status, 204);
  Call(FormatCreate("security_group", R"("id": "$3")"));
  Call(neighbour_, FormatCreate("security_group", ""));
  read.job.Run();
  EXPECT_EQ(FinishJob(read).body, expected_body);
}

TEST_F(JobTest, ASnapshotKeepsHistoryThatExpires) {
  const std::string expected_body = Send("GET /v1/history").body;
  BackgroundRequest read = StartJob(tenant_, "GET /v1/history");
  catalog_.AdvanceTime(31 * 24h);
  Call(neighbour_, FormatCreate("network", ""));
  EXPECT_TRUE(Call("GET /v1/history").at("history").as_array().empty());
  read.job.Run();
  EXPECT_EQ(FinishJob(read).body, expected_body);
}

TEST_F(JobTest, OnlyWritesThatDependOnABackgroundWriteWaitForIt) {
  Call(admin_, FormatCreate("address_group", R"("id": "$10", "shared": true)"));
  BackgroundRequest write = StartJob(tenant_, FormatRule(R"("id": "$20", "remote_address_group_id": "$10")"));
  write.job.Run();
  Call(neighbour_, FormatCreate("security_group", R"("id": "$4")"));
  const std::string rule = R"("security_group_id": "$4", "direction": "ingress", "remote_address_group_id": "$10")";
  EXPECT_EQ(GetOutcome(neighbour_, FormatCreate("security_group_rule", rule + R"(, "id": "$20")")), Outcome::kLocked);
  EXPECT_EQ(GetOutcome(tenant_, FormatCreate("network", "")), Outcome::kLocked);
  EXPECT_EQ(GetOutcome(admin_, "DELETE /v2.0/security-groups/$3"), Outcome::kLocked);
  EXPECT_EQ(GetOutcome(admin_, "DELETE /v2.0/address-groups/$10"), Outcome::kLocked);
  Call(neighbour_, FormatCreate("security_group_rule", rule));
  Call(admin_, R"(PUT /v2.0/address-groups/$10/add_addresses {"addresses": ["10.0.0.1"]})");
  EXPECT_EQ(FinishJob(write).status, 201);
}

TEST_F(JobTest, AQosPolicyStaysSharedWhileABackgroundWriteBindsIt) {
  Call(admin_, R"(POST /v2.0/qos/policies {"policy": {"id": "$10"}})");
  const std::string rollback = fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", GetHead());
  Call(admin_, R"(PUT /v2.0/qos/policies/$10 {"policy": {"shared": true}})");
  BackgroundRequest write = StartJob(tenant_, FormatCreate("port", R"("network_id": "$1", "qos_policy_id": "$10")"));
  write.job.Run();
  const std::string update = R"(PUT /v2.0/qos/policies/$10 {"policy": {"shared": false}})";
  EXPECT_EQ(GetOutcome(admin_, update), Outcome::kLocked);
  EXPECT_EQ(GetOutcome(admin_, rollback), Outcome::kLocked);
  EXPECT_EQ(FinishJob(write).status, 201);
  EXPECT_EQ(Send(admin_, update).status, 409);
}

// External network $11 has the addresses 203.0.113.2 to 203.0.113.6, and pool $13 has two prefixes.
class PublicAddressJobTest : public JobTest {
 protected:
  PublicAddressJobTest() {
    Call(admin_, FormatCreate("network", R"("id": "$11", "router:external": true)"));
    Call(admin_, FormatCreate("subnet", R"("id": "$12", "network_id": "$11", "cidr": "203.0.113.0/29")"));
    Call(admin_, FormatCreate("subnetpool", R"("id": "$13", "shared": true, "prefixes": ["2001:db8::/63"])"));
    Call(neighbour_, FormatCreate("network", R"("id": "$4")"));
  }

  static std::string FormatFloatingIp(std::string_view fields = "") {
    return FormatCreate("floatingip", fmt::format(R"("floating_network_id": "$11"{})", fields));
  }
  static std::string FormatRoutedSubnet(std::string_view network_id) {
    return FormatCreate("subnet", fmt::format(R"("network_id": "{}", "subnetpool_id": "$13")", network_id));
  }
  json::value AllocateNeighbourAddress() {
    return Call(neighbour_, FormatFloatingIp()).at_pointer("/floatingip/floating_ip_address");
  }
};

TEST_F(PublicAddressJobTest, OtherProjectsAllocateAndTheOperatorEditsBesideABackgroundAllocation) {
  Call(admin_, FormatCreate("address_group", R"("id": "$10", "shared": true)"));
  BackgroundRequest write = StartJob(tenant_, FormatFloatingIp());
  write.job.Run();
  ASSERT_EQ(GetOutcome(admin_, "DELETE /v2.0/subnets/$12"), Outcome::kLocked);
  EXPECT_EQ(AllocateNeighbourAddress(), "203.0.113.3");
  EXPECT_EQ(Call(neighbour_, FormatRoutedSubnet("$4")).at_pointer("/subnet/cidr"), "2001:db8::/64");
  Call(admin_, R"(PUT /v2.0/address-groups/$10/add_addresses {"addresses": ["10.0.0.1"]})");
  EXPECT_EQ(ReadResponseText(FinishJob(write), "/floatingip/floating_ip_address"), "203.0.113.2");
}

TEST_F(PublicAddressJobTest, AnAddressThatABackgroundWriteReleasesGoesToNoOtherProject) {
  Call(FormatFloatingIp(R"(, "id": "$20")"));
  BackgroundRequest write = StartJob(tenant_, "DELETE /v2.0/floatingips/$20");
  write.job.Run();
  EXPECT_EQ(AllocateNeighbourAddress(), "203.0.113.3");
  const std::string fields = R"(, "floating_ip_address": "203.0.113.2", "project_id": ")" + neighbour_.id + '"';
  EXPECT_EQ(GetOutcome(admin_, FormatFloatingIp(fields)), Outcome::kLocked);
  EXPECT_EQ(FinishJob(write).status, 204);
  EXPECT_THAT(Send(admin_, FormatFloatingIp(fields)), IsError(409, "IpAddressQuarantined"));
}

// The background write may yet be undone.
TEST_F(PublicAddressJobTest, AnAllocationWaitsForABackgroundWriteThatHasTheLastAddress) {
  for (int count = 0; count < 4; ++count) AllocateNeighbourAddress();
  Call(neighbour_, FormatRoutedSubnet("$4"));
  for (const auto& [first, second] :
       {std::pair(FormatFloatingIp(), FormatFloatingIp()), {FormatRoutedSubnet("$1"), FormatRoutedSubnet("$4")}}) {
    BackgroundRequest write = StartJob(tenant_, first);
    write.job.Run();
    EXPECT_EQ(GetOutcome(neighbour_, second), Outcome::kLocked);
    EXPECT_EQ(FinishJob(write).status, 201);
    EXPECT_EQ(Send(neighbour_, second).status, 409);
  }
}

TEST_F(PublicAddressJobTest, AFullSubnetIsReportedBesideBackgroundAllocationsFromOthers) {
  for (int count = 0; count < 5; ++count) AllocateNeighbourAddress();
  for (int count = 0; count < 2; ++count) Call(neighbour_, FormatRoutedSubnet("$4"));
  Call(admin_, FormatCreate("subnet", R"("network_id": "$11", "cidr": "198.51.100.0/24")"));
  BackgroundRequest write = StartJob(tenant_, FormatFloatingIp());
  write.job.Run();
  for (const std::string& text : {FormatFloatingIp(R"(, "subnet_id": "$12")"), FormatRoutedSubnet("$4")})
    EXPECT_EQ(catalog_.GetCatalog().Execute(MakeTestRequest(neighbour_.token, text), MakeTestTime({})).response.status,
              409);
  EXPECT_EQ(FinishJob(write).status, 201);
}

TEST_F(PublicAddressJobTest, NoProjectAllocatesInASubnetThatABackgroundWriteDeletes) {
  BackgroundRequest write = StartJob(admin_, "DELETE /v2.0/subnets/$12");
  write.job.Run();
  EXPECT_EQ(GetOutcome(tenant_, FormatFloatingIp()), Outcome::kLocked);
  EXPECT_EQ(FinishJob(write).status, 204);
}

TEST_F(PublicAddressJobTest, ConcurrentAllocationsNeverGiveAnAddressToTwoProjects) {
  Call(admin_, FormatCreate("subnet", R"("network_id": "$11", "cidr": "198.51.100.0/24")"));
  const std::array projects = {tenant_, neighbour_, CreateProject("third"), CreateProject("fourth")};
  std::map<std::string, size_t> project_indexes;  // By address. No quarantine ends.
  std::vector<std::vector<std::string>> ids(projects.size());
  std::mt19937 random(1);
  for (int round = 0; round < 100; ++round) {
    std::list<BackgroundRequest> writes;
    for (size_t index = 0; index < projects.size(); ++index) {
      const bool deletes = ids[index].size() > random() % 8;
      writes.emplace_back(
          catalog_.GetCatalog(),
          MakeTestRequest(projects[index].token,
                          deletes ? "DELETE /v2.0/floatingips/" + ids[index].back() : FormatFloatingIp()));
      if (deletes) ids[index].pop_back();
    }
    {
      std::vector<std::jthread> threads;
      for (BackgroundRequest& write : writes) threads.emplace_back([&write] { write.job.Run(); });
    }
    for (size_t index = 0; index < projects.size(); ++index, writes.pop_front()) {
      Execution execution = writes.front().job.Finish({});
      ASSERT_EQ(execution.outcome, Outcome::kDone);
      const HttpResponse response = catalog_.CheckExecution(std::move(execution), writes.front().job.TakeRecordParts());
      if (response.status == 204) continue;
      ids[index].push_back(ReadResponseText(response, "/floatingip/id"));
      const std::string address = ReadResponseText(response, "/floatingip/floating_ip_address");
      EXPECT_EQ(project_indexes.try_emplace(address, index).first->second, index) << address;
    }
  }
  for (size_t index = 0; index < projects.size(); ++index) {
    const std::set<std::string> addresses =
        absl::StrSplit(ListField(projects[index], "/v2.0/floatingips", "floating_ip_address"), ' ', absl::SkipEmpty());
    EXPECT_EQ(addresses.size(), ids[index].size());
  }
}

TEST_F(JobTest, RollingBackCancelsWritesBeforeAndAfterTheyRun) {
  const RowMap rows = CopyRows(catalog_.GetCatalog());
  BackgroundRequest executed = StartJob(tenant_, "DELETE /v2.0/security-groups/$3");
  BackgroundRequest started = StartJob(neighbour_, FormatCreate("network", ""));
  executed.job.Run();
  catalog_.GetCatalog().RollBack(GetHead());
  started.job.Run();
  EXPECT_EQ(executed.job.Finish({}).outcome, Outcome::kCancelled);
  EXPECT_EQ(started.job.Finish({}).outcome, Outcome::kCancelled);
  EXPECT_EQ(CopyRows(catalog_.GetCatalog()), rows);
}

TEST_F(JobTest, ShortRequestsWithLargeEffectsExceedTheWorkLimitAndChangeNothing) {
  const Epoch epoch = GetHead();
  json::array rules;
  json::array addresses;
  for (int index = 1; index <= 200; ++index) {
    rules.push_back(
        {{"security_group_id", "$3"}, {"direction", "ingress"}, {"priority", index}, {"remote_group_id", "$4"}});
  }
  for (int index = 0; index < 5'000; ++index) addresses.emplace_back(IpAddress::FromV4(index).ToString());
  Create("security_group", R"("id": "$4")");
  Create("address_group", R"("id": "$5", "addresses": )" + serialize(addresses));
  Call("POST /v2.0/security-group-rules " + serialize(json::object{{"security_group_rules", rules}}));
  Call("POST /v2.0/ports " + serialize(json::object{{"ports", json::array(200, json::object{{"network_id", "$1"}})}}));
  const RowMap rows = CopyRows(catalog_.GetCatalog());
  for (const std::string& text : std::vector<std::string>{
           "GET /v2.0/security-group-rules?sort_key=id&sort_dir=asc&limit=1", "GET /v2.0/ports?device_id=none",
           "GET /v2.0/security-groups/$3", "GET /v2.0/address-groups/$5", "GET /v1/history?resource_id=none",
           fmt::format("GET /v1/diff?from={}", epoch), fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch),
           R"(PUT /v2.0/networks/$1 {"network": {"admin_state_up": false}})", "DELETE /v2.0/security-groups/$3",
           "DELETE /v2.0/security-groups/$4", "DELETE /v2.0/address-groups/$5",
           R"(PUT /v2.0/security-groups/$3 {"security_group": {"name": "renamed"}})"}) {
    EXPECT_EQ(GetOutcome(tenant_, text, {.work_limit = 12 << 10}), Outcome::kTooLarge) << text;
  }
  EXPECT_EQ(CopyRows(catalog_.GetCatalog()), rows);
}

// Few IDs, so that requests of different projects collide.
std::string MakeRandomWrite(std::mt19937& random) {
  const auto draw_id = [&] { return fmt::format("${}", 100 + random() % 5); };
  json::array operations;
  for (size_t count = 1 + random() % 2; count > 0; --count) {
    const json::array addresses = {IpAddress::FromV4(random() % 4).ToString()};
    const json::array choices = {
        {"POST", "security-groups", {{"security_group", {{"id", draw_id()}, {"default_rules", false}}}}},
        {"DELETE", "security-groups/" + draw_id(), nullptr},
        {"POST", "address-groups", {{"address_group", {{"id", draw_id()}, {"shared", random() % 4 != 0}}}}},
        {"DELETE", "address-groups/" + draw_id(), nullptr},
        {"PUT", "address-groups/" + draw_id() + "/add_addresses", {{"addresses", addresses}}},
        {"POST",
         "security-group-rules",
         {{"security_group_rule",
           {{"id", draw_id()},
            {"security_group_id", draw_id()},
            {"direction", "ingress"},
            {"remote_address_group_id", draw_id()}}}}},
        {"DELETE", "security-group-rules/" + draw_id(), nullptr}};
    const json::array& choice = choices[random() % choices.size()].as_array();
    operations.push_back(
        {{"method", choice[0]}, {"path", "/v2.0/" + std::string(choice[1].as_string())}, {"body", choice[2]}});
  }
  return "POST /v1/transactions " + serialize(json::object{{"operations", operations}});
}

// A second catalog executes each read when it starts and each write when it finishes, one at a time.
TEST_F(JobTest, ConcurrentRequestsGetTheResponsesOfASerialExecution) {
  struct RunningRequest {
    std::unique_ptr<BackgroundRequest> background;
    std::optional<HttpResponse> expected_response;
    std::jthread thread;
  };
  Catalog& catalog = catalog_.GetCatalog();
  Catalog serial(MakeTestOptions());
  for (const auto& [key, value] : CopyRows(catalog)) serial.LoadRow(key, value);
  serial.FinishLoading(GetHead());
  const Epoch first_epoch = GetHead();
  size_t conflict_count = 0;
  const auto check_execution = [&](const HttpRequest& request, Execution execution,
                                   std::optional<HttpResponse> expected, const std::vector<std::string>& parts) {
    conflict_count += execution.outcome == Outcome::kLocked;
    if (execution.outcome == Outcome::kLocked) return;
    if (!expected) expected = serial.Execute(request, MakeTestTime({})).response;
    ASSERT_EQ(catalog_.CheckExecution(std::move(execution), parts).body, expected->body)
        << request.target << request.body;
  };
  const std::array tokens = {admin_.token, tenant_.token, neighbour_.token};
  const std::array reads = {"GET /v2.0/security-groups?sort_key=id&sort_dir=asc&fields=id&fields=epoch",
                            "GET /v2.0/security-group-rules?sort_key=id&sort_dir=asc",
                            "GET /v2.0/address-groups?sort_key=id&sort_dir=asc"};
  std::mt19937 random(1);
  std::list<RunningRequest> running;
  for (int step = 0; (step < 4'000 || !running.empty()) && !HasFailure(); ++step) {
    if (step >= 4'000 || running.size() > random() % 8) {
      const auto finished = std::next(running.begin(), random() % running.size());
      finished->thread.join();
      check_execution(finished->background->request, finished->background->job.Finish({}), finished->expected_response,
                      finished->background->job.TakeRecordParts());
      running.erase(finished);
      continue;
    }
    const bool is_read = random() % 4 == 0;
    const std::string text = is_read ? reads[random() % reads.size()] : MakeRandomWrite(random);
    const HttpRequest request = MakeTestRequest(tokens[random() % tokens.size()], text);
    if (random() % 3 != 0) {
      check_execution(request, catalog.Execute(request, MakeTestTime({})), std::nullopt, {});
      continue;
    }
    RunningRequest& started = running.emplace_back(std::make_unique<BackgroundRequest>(catalog, request));
    if (is_read) started.expected_response = serial.Execute(request, MakeTestTime({})).response;
    started.thread = std::jthread([&job = started.background->job] { job.Run(); });
  }
  EXPECT_GT(conflict_count, 50);
  EXPECT_GT(GetHead() - first_epoch, 100);
}

}  // namespace
}  // namespace epochwall::api
