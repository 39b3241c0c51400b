#include <gmock/gmock.h>

#include "tests/fixtures/api/catalog_client.h"
#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

namespace json = boost::json;

class LargeRecordTest : public testing::VirtualControlPlane {
 protected:
  void SetUp() override {
    checkpoint_options = {.min_log_bytes = 256 << 10, .trim_delay = 0s};
    StartAll();
    for (const char* name : {"one", "two"}) {
      const std::string body = serialize(json::object{{"project", json::object{{"name", name}}}});
      const HttpResponse response = WaitForResponse(Submit(GetActiveIndex(), "POST", "/v1/projects", body));
      tokens.emplace_back(json::parse(response.body).at_pointer("/project/token").as_string());
    }
  }

  // Its record has about 20 parts.
  PendingResponse SubmitLargeWrite(size_t project_index) {
    json::array addresses;
    for (uint32_t index = 0; index < 30'000; ++index) addresses.emplace_back(IpAddress::FromV4(2 * index).ToString());
    return Submit(GetActiveIndex(), "POST", "/v2.0/address-groups?fields=id",
                  serialize(json::object{{"address_group", json::object{{"addresses", addresses}}}}),
                  tokens[project_index]);
  }

  proto::StoreHead GetHead() const { return Head::Parse(store.GetHead(), "cluster").fields; }
  void RunUntilPartsAreStored() {
    const uint64_t byte_count = GetHead().log_byte_count() + (100 << 10);
    ASSERT_TRUE(RunUntil(1s, [&] { return GetHead().log_byte_count() > byte_count; }));
  }

  // Each controller's policy comes from the parts' deltas, as a relay's does, and its catalog from their rows.
  void ExpectAgreement() {
    RunFor(1s);
    for (int index = 0; index < kNodeCount; ++index) {
      ReplicatedLog& log = controllers[index]->sequencer.log();
      EXPECT_EQ(relays[index]->head(), log.replica().position());
      EXPECT_TRUE(CopyRows(index) == CopyRows(GetActiveIndex()));
      const std::vector<proto::ScopeDelta> snapshots = log.replica().catalog().ExportSnapshots();
      policy::Store expected(policy::Store::Role::kDistribute);
      expected.Apply(1, policy::Deltas(snapshots.begin(), snapshots.end()));
      for (const ScopeId scope : expected.ListScopes()) {
        EXPECT_TRUE(log.replicator().store().ExportScope(scope).SerializeAsString() ==
                    expected.ExportScope(scope).SerializeAsString());
      }
    }
  }

  std::vector<std::string> tokens;
};

TEST_F(LargeRecordTest, ALaterEditCommitsBetweenItsParts) {
  const PendingResponse write = SubmitLargeWrite(0);
  RunUntilPartsAreStored();
  CreateNetwork("later");
  EXPECT_FALSE(*write);
  EXPECT_EQ(WaitForResponse(write).headers["X-Epochwall-Epoch"], "4");
  for (const auto& [key, value] : store.values) EXPECT_LT(value.size(), 100 << 10) << key;
  ExpectAgreement();
}

TEST_F(LargeRecordTest, APollWithChangedSinceShowsAWriteThatBeganBeforeIt) {
  const PendingResponse write = SubmitLargeWrite(0);
  RunUntilPartsAreStored();
  const std::string target = "/v2.0/address-groups?fields=id&changed_since=1970-01-01T00:00:00Z";
  EXPECT_EQ(WaitForResponse(Submit(GetActiveIndex(), "GET", target, "", tokens[1])).status, 200);
  EXPECT_FALSE(*write);
  const HttpResponse poll = WaitForResponse(Submit(GetActiveIndex(), "GET", target, "", tokens[0]));
  EXPECT_THAT(poll.body, ::testing::HasSubstr(api::ReadResponseText(WaitForResponse(write), "/address_group/id")));
}

TEST_F(LargeRecordTest, RelaysThatMissedPartsFetchTheWholeRecord) {
  const PendingResponse write = SubmitLargeWrite(0);
  RunUntilPartsAreStored();
  StartRelay(0);
  StartRelay(1);
  EXPECT_EQ(WaitForResponse(write).status, 201);
  ExpectAgreement();
}

TEST_F(LargeRecordTest, ThePartsOfAKilledControllerHaveNoEffect) {
  const auto rows = CopyRows(GetActiveIndex());
  SubmitLargeWrite(0);
  RunUntilPartsAreStored();
  StartController(GetActiveIndex());
  ExpectAgreement();
  EXPECT_TRUE(CopyRows(GetActiveIndex()) == rows);
  EXPECT_EQ(WaitForResponse(SubmitLargeWrite(0)).status, 201);
  ExpectAgreement();
}

TEST_F(LargeRecordTest, AStoreThatFillsBetweenPartsRefusesTheWrite) {
  const PendingResponse write = SubmitLargeWrite(0);
  RunUntilPartsAreStored();
  store.is_full = true;
  EXPECT_EQ(WaitForResponse(write).status, 507);
  EXPECT_EQ(WaitForResponse(SubmitLargeWrite(0)).status, 507);
  store.is_full = false;
  ExpectAgreement();
}

TEST_F(LargeRecordTest, ARecordThatEtcdWouldRefuseIsNotAppended) {
  ReplicatedLog& log = controllers[GetActiveIndex()]->sequencer.log();
  const Epoch epoch = log.replica().catalog().GetHeadEpoch();
  store.max_value_bytes = 10 << 20;
  proto::LogRecord record = log.replica()
                                .catalog()
                                .Execute(api::MakeTestRequest("secret", R"(POST /v2.0/networks {"network": {}})"), {})
                                .record.value();
  record.mutable_rows(0)->set_value(GenerateRandomBytes(store.max_value_bytes));
  EXPECT_THAT(log.Append(network.now(), std::move(record)), ::testing::HasSubstr("etcd stores at most"));
  EXPECT_EQ(log.replica().catalog().GetHeadEpoch(), epoch);
  CreateNetwork("later");
  EXPECT_THAT(ListNetworkNames(), ::testing::ElementsAre("later"));
  EXPECT_EQ(store.too_large_count, 0);
  ExpectAgreement();
}

TEST_F(LargeRecordTest, AWriteThatEtcdRefusesIsUndoneAndNotRepeated) {
  const int active_index = GetActiveIndex();
  store.max_value_bytes = 16 << 10;
  const PendingResponse earlier = SubmitCreate(active_index, "earlier");
  EXPECT_EQ(WaitForResponse(SubmitLargeWrite(0)).status, kNotActiveStatus);  // It had no effect.
  EXPECT_EQ(WaitForResponse(earlier).status, 201);
  EXPECT_EQ(store.too_large_count, 1);
  EXPECT_EQ(WaitForResponse(SubmitCreate(active_index, "later")).status, 201);
  EXPECT_THAT(ListNetworkNames(), ::testing::ElementsAre("earlier", "later"));
  ExpectAgreement();
}

TEST_F(LargeRecordTest, AStoreThatLostTheRecordIsRepairedFromTheRelays) {
  const MemoryStore old_store = store;
  EXPECT_EQ(WaitForResponse(SubmitLargeWrite(0)).status, 201);
  const auto rows = CopyRows(GetActiveIndex());
  const proto::StoreHead complete_head = GetHead();
  store = old_store;
  const uint64_t entry_index = GetHead().end_entry_index();
  ASSERT_TRUE(RunUntil(2s, [&] { return GetHead().hash() == complete_head.hash(); }));
  EXPECT_GT(GetHead().end_entry_index(), entry_index + 2) << "the record was not written in parts";
  ExpectAgreement();
  EXPECT_TRUE(CopyRows(GetActiveIndex()) == rows);
}

TEST_F(LargeRecordTest, AnInterruptedRepairFromTheRelaysIsRepeated) {
  for (const bool kills_controller : {false, true}) {
    const MemoryStore old_store = store;
    CreateNetwork("before");
    EXPECT_EQ(WaitForResponse(SubmitLargeWrite(0)).status, 201);
    CreateNetwork("after");
    const auto rows = CopyRows(GetActiveIndex());
    store = old_store;
    RunUntilPartsAreStored();
    store.is_full = !kills_controller;
    if (kills_controller) StartController(GetActiveIndex());
    RunFor(50ms);
    store.is_full = false;
    RunFor(2s);
    ExpectAgreement();
    EXPECT_TRUE(CopyRows(GetActiveIndex()) == rows);
  }
}

TEST_F(LargeRecordTest, AWriteIsRefusedIfSpaceReturnsAfterItsUploadWasInterrupted) {
  const PendingResponse write = SubmitLargeWrite(0);
  RunUntilPartsAreStored();
  controllers[GetActiveIndex()]->sequencer.log().uploader().Clear();
  EXPECT_EQ(WaitForResponse(write).status, 507);
  EXPECT_EQ(WaitForResponse(SubmitLargeWrite(0)).headers["X-Epochwall-Epoch"], "3");
  ExpectAgreement();
}

TEST_F(LargeRecordTest, CheckpointsAreTakenAndLoadedDuringOverlappingUploads) {
  std::array writes = {SubmitLargeWrite(0), PendingResponse()};
  RunUntilPartsAreStored();
  writes[1] = SubmitLargeWrite(1);
  for (size_t round = 0; round < 8; ++round) {
    EXPECT_EQ(WaitForResponse(std::exchange(writes[round % 2], SubmitLargeWrite(round % 2))).status, 201);
    CatalogReplica replica("cluster", {});
    while (!replica.IsCaughtUp() && replica.problem().empty())
      replica.ConsumeRead(store.ReadRange(replica.GetNextRange()));
    EXPECT_EQ(replica.problem(), "");
    CreateNetwork("small");
  }
  EXPECT_GT(GetHead().checkpoint().first_chunk_index(), 0);
  ExpectAgreement();
  StartController((GetActiveIndex() + 1) % kNodeCount);
  ExpectAgreement();
}

TEST_F(LargeRecordTest, CheckpointsKeepPaceWithConsecutiveBulkUpdates) {
  const auto send = [&](const std::string& text) {
    ASSERT_LT(WaitForResponse(Submit(GetActiveIndex(), api::MakeTestRequest("secret", text))).status, 300);
  };
  json::array tags;
  for (int index = 0; index < 50; ++index) tags.emplace_back(fmt::format("{:x>255}", index));
  constexpr int kNetworkCount = 100;
  for (int index = 0; index < kNetworkCount; ++index) {
    send(fmt::format(R"(POST /v2.0/networks {{"network": {{"id": "${}", "tags": {}}}}})", index, serialize(tags)));
  }
  // Each round logs 3.7 MiB. The catalog stays below 26 MiB, nearly all of it history.
  for (int round = 0; round < 40; ++round) {
    json::array operations;
    for (int index = 0; index < kNetworkCount; ++index) {
      operations.push_back({{"method", "PUT"},
                            {"path", fmt::format("/v2.0/networks/${}?fields=id", index)},
                            {"body", {{"network", {{"name", std::to_string(round)}}}}}});
    }
    send("POST /v1/transactions " + serialize(json::object{{"operations", operations}}));
    const proto::StoreHead head = GetHead();
    ASSERT_LT(head.checkpoint().byte_count(), 27 << 20) << round;
    ASSERT_LT(head.log_byte_count() - head.checkpoint().log_byte_offset(), 64 << 20) << round;
  }
  StartController((GetActiveIndex() + 1) % kNodeCount);
  RunFor(2s);
  ExpectAgreement();
}

class LargeDeletionTest : public LargeRecordTest {
 protected:
  static constexpr size_t kRuleCount = 500;

  PendingResponse SubmitAsProject(std::string_view text, HttpHeaders headers = {}) {
    return Submit(GetActiveIndex(), api::MakeTestRequest(tokens[0], text, std::move(headers)));
  }
  HttpResponse Send(std::string_view text, HttpHeaders headers = {}) {
    return WaitForResponse(SubmitAsProject(text, std::move(headers)));
  }

  // Each resource takes 25 KB. `format_fields` returns the other fields of the one with an index.
  void CreateLargeResources(std::string_view plural, size_t count, const auto& format_fields) {
    json::array tags;
    for (int index = 0; index < 50; ++index) tags.emplace_back(fmt::format("{:é>255}", index));
    for (size_t index = 0; index < count; ++index) {
      const std::string text = fmt::format(R"(POST /v2.0/{0}?fields=id {{"{0}": [{{"tags": {1}, {2}}}]}})", plural,
                                           serialize(tags), format_fields(index));
      ASSERT_EQ(Send(text).status, 201);
      RunFor(30ms);  // Stays within edits_per_second.
    }
  }

  // The rules are in groups $1 and $2, and all name $1 as their remote. The oldest two deny.
  void CreateLargeGroup() {
    Send(R"(POST /v2.0/security-groups {"security_groups": [{"id": "$1"}, {"id": "$2"}]})");
    CreateLargeResources("security_group_rules", kRuleCount, [](size_t index) {
      return fmt::format(
          R"("security_group_id": "${}", "direction": "ingress", "remote_group_id": "$1", "priority": {}, "action": "{}")",
          1 + index % 2, index, index < 2 ? "deny" : "allow");
    });
  }
  size_t CountRules(std::string_view action) {
    const HttpResponse response =
        Send(fmt::format("GET /v2.0/security-group-rules?fields=id&remote_group_id=$1&action={}", action));
    return json::parse(response.body).at("security_group_rules").as_array().size();
  }
  void RunUntilNextEpochIsStored() {
    ASSERT_TRUE(RunUntil(5s, [&, epoch = GetHead().epoch()] { return GetHead().epoch() > epoch; }));
  }
  void ExpectDeletionInSteps(std::string_view path) {
    const std::string operation = fmt::format(R"({{"method": "DELETE", "path": "{}"}})", path);
    EXPECT_EQ(Send(fmt::format(R"(POST /v1/transactions {{"operations": [{}]}})", operation)).status, 413);
    EXPECT_EQ(Send(fmt::format("DELETE {}", path)).status, 204);
    EXPECT_EQ(Send(fmt::format("GET {}", path)).status, 404);
    ExpectAgreement();
  }
};

TEST_F(LargeDeletionTest, SecurityGroupIsDeletedWithAPreconditionAndAKey) {
  CreateLargeGroup();
  EXPECT_EQ(Send("DELETE /v2.0/security-groups/$1", {{"if-match", "revision_number=1"}}).status, 412);
  const HttpHeaders headers = {{"if-match", fmt::format("revision_number={}", 1 + kRuleCount / 2)},
                               {"idempotency-key", "key"}};
  HttpResponse response = Send("DELETE /v2.0/security-groups/$1", headers);
  EXPECT_EQ(response.status, 204);
  EXPECT_EQ(response.headers["X-Epochwall-Epoch"], std::to_string(GetHead().epoch()));
  EXPECT_EQ(CountRules("allow") + CountRules("deny"), 0);
  EXPECT_EQ(Send("DELETE /v2.0/security-groups/$1", headers).headers["Idempotent-Replayed"], "true");
  ExpectAgreement();
}

TEST_F(LargeDeletionTest, FailoverLeavesTheDenyRulesAndARetryFinishes) {
  CreateLargeGroup();
  SubmitAsProject("DELETE /v2.0/security-groups/$1", {{"idempotency-key", "key"}});
  RunUntilNextEpochIsStored();
  StartController(GetActiveIndex());
  ExpectAgreement();
  EXPECT_LT(CountRules("allow"), kRuleCount - 2);
  EXPECT_EQ(CountRules("deny"), 2);
  EXPECT_EQ(Send("DELETE /v2.0/security-groups/$1", {{"idempotency-key", "key"}}).status, 204);
  EXPECT_EQ(CountRules("allow") + CountRules("deny"), 0);
}

TEST_F(LargeDeletionTest, AConditionalDeletionContinuesAfterAFailover) {
  CreateLargeGroup();
  const HttpHeaders headers = {{"if-match", fmt::format("revision_number={}", 1 + kRuleCount / 2)}};
  SubmitAsProject("DELETE /v2.0/security-groups/$1", headers);
  RunUntilNextEpochIsStored();
  StartController(GetActiveIndex());
  ExpectAgreement();
  EXPECT_EQ(
      Send(
          R"(POST /v2.0/security-group-rules {"security_group_rule": {"security_group_id": "$1", "direction": "ingress"}})")
          .status,
      409);
  EXPECT_EQ(Send(R"(PUT /v2.0/security-groups/$1 {"security_group": {"name": "kept"}})").status, 409);
  EXPECT_EQ(Send("DELETE /v2.0/security-groups/$1", {{"if-match", "revision_number=1"}}).status, 412);
  EXPECT_EQ(Send("DELETE /v2.0/security-groups/$1", headers).status, 204);
}

TEST_F(LargeDeletionTest, RefusalOfALaterStepIsNoClientError) {
  CreateLargeGroup();
  const Epoch epoch = GetHead().epoch();
  const HttpHeaders headers = {{"if-match", fmt::format("revision_number={}", 1 + kRuleCount / 2)}};
  const PendingResponse deletion = SubmitAsProject("DELETE /v2.0/security-groups/$1", headers);
  RunUntilPartsAreStored();
  EXPECT_EQ(Send(fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch)).status, 200);
  EXPECT_EQ(WaitForResponse(deletion).status, 503);
  EXPECT_EQ(Send("DELETE /v2.0/security-groups/$1", headers).status, 412);
  EXPECT_EQ(CountRules("allow") + CountRules("deny"), kRuleCount);
}

TEST_F(LargeDeletionTest, RefusalOfALaterStepIsNotReplayedAsAClientError) {
  CreateLargeGroup();
  const Epoch epoch = GetHead().epoch();
  const HttpHeaders headers = {{"if-match", fmt::format("revision_number={}", 1 + kRuleCount / 2)},
                               {"idempotency-key", "key"}};
  const PendingResponse deletion = SubmitAsProject("DELETE /v2.0/security-groups/$1", headers);
  RunUntilPartsAreStored();
  EXPECT_EQ(Send(fmt::format(R"(POST /v1/rollback {{"epoch": {}}})", epoch)).status, 200);
  EXPECT_EQ(WaitForResponse(deletion).status, 503);
  EXPECT_EQ(Send("DELETE /v2.0/security-groups/$1", headers).status, 503);
  EXPECT_EQ(CountRules("allow") + CountRules("deny"), kRuleCount);
}

TEST_F(LargeDeletionTest, NoPortJoinsAPartlyDeletedGroup) {
  CreateLargeGroup();
  Send(R"(POST /v2.0/networks {"network": {"id": "$3"}})");
  Send(R"(POST /v2.0/subnets {"subnet": {"network_id": "$3", "cidr": "10.0.0.0/24"}})");
  const PendingResponse deletion = SubmitAsProject("DELETE /v2.0/security-groups/$1");
  RunUntilPartsAreStored();
  EXPECT_EQ(Send(R"(POST /v2.0/ports {"port": {"network_id": "$3", "security_groups": ["$1"]}})").status, 409);
  EXPECT_EQ(WaitForResponse(deletion).status, 204);
}

TEST_F(LargeDeletionTest, NetworkIsDeletedWithItsSubnets) {
  Send(R"(POST /v2.0/networks {"network": {"id": "$1"}})");
  CreateLargeResources(
      "subnets", 200, [](size_t index) { return fmt::format(R"("network_id": "$1", "cidr": "10.{}.0.0/16")", index); });
  ExpectDeletionInSteps("/v2.0/networks/$1");
}

class LargeNetworkTest : public LargeDeletionTest {
 protected:
  static constexpr size_t kPortCount = 400;

  void CreateLargeNetwork() {
    Send(R"(POST /v2.0/networks {"network": {"id": "$1"}})");
    CreateLargeResources("ports", kPortCount, [](size_t) { return R"("network_id": "$1")"; });
  }
  static std::string FormatUpdate(bool is_up) {
    return fmt::format(R"(PUT /v2.0/networks/$1 {{"network": {{"admin_state_up": {}}}}})", is_up);
  }
  // Returns the headers of the request.
  HttpHeaders InterruptConditionalUpdate(bool is_up) {
    const json::value network = json::parse(Send("GET /v2.0/networks/$1").body).at("network");
    HttpHeaders headers = {{"if-match", "revision_number=" + serialize(network.at("revision_number"))}};
    SubmitAsProject(FormatUpdate(is_up), headers);
    RunUntilNextEpochIsStored();
    StartController(GetActiveIndex());
    ExpectAgreement();
    return headers;
  }
  std::string GetState() { return Send("GET /v2.0/networks/$1?fields=admin_state_up&fields=status").body; }
  // Each change of a port's state advances its revision.
  size_t CountPorts(int revision) {
    const HttpResponse response = Send(fmt::format("GET /v2.0/ports?fields=id&revision_number={}", revision));
    return json::parse(response.body).at("ports").as_array().size();
  }
};

TEST_F(LargeNetworkTest, AnInterruptedConditionalUpdateIsRepeated) {
  CreateLargeNetwork();
  int port_revision = 1;
  for (const bool is_up : {false, true}) {
    const HttpHeaders headers = InterruptConditionalUpdate(is_up);
    EXPECT_EQ(GetState(), R"({"network":{"admin_state_up":true,"status":"BUILD"}})");
    EXPECT_EQ(Send(FormatUpdate(is_up), headers).status, 200);
    EXPECT_EQ(GetState(), fmt::format(R"({{"network":{{"admin_state_up":{},"status":"ACTIVE"}}}})", is_up));
    EXPECT_EQ(CountPorts(++port_revision), kPortCount);
    EXPECT_EQ(Send(FormatUpdate(is_up), headers).status, 412);
  }
}

TEST_F(LargeNetworkTest, TheControllerFinishesAnInterruptedUpdate) {
  CreateLargeNetwork();
  int port_revision = 1;
  for (const bool is_up : {false, true}) {
    const HttpHeaders headers = InterruptConditionalUpdate(is_up);
    RunFor(10s);
    EXPECT_EQ(GetState(), fmt::format(R"({{"network":{{"admin_state_up":{},"status":"ACTIVE"}}}})", is_up));
    EXPECT_EQ(CountPorts(++port_revision), kPortCount);
    EXPECT_EQ(Send(FormatUpdate(is_up), headers).status, 200);
  }
  // The virtual clock's year.
  EXPECT_THAT(Send("GET /v2.0/networks/$1?fields=updated_at").body, ::testing::HasSubstr("1980-"));
}

TEST_F(LargeNetworkTest, ARetryOfAnInterruptedUpdateDoesNotUndoALaterOne) {
  CreateLargeNetwork();
  for (const bool is_finished : {true, false}) {
    const HttpHeaders headers = {{"idempotency-key", is_finished ? "first" : "second"}};
    SubmitAsProject(FormatUpdate(false), headers);
    RunUntilNextEpochIsStored();
    StartController(GetActiveIndex());
    ExpectAgreement();
    if (is_finished) RunFor(10s);
    EXPECT_EQ(Send(FormatUpdate(true)).status, 200);
    EXPECT_EQ(Send(FormatUpdate(false), headers).status, is_finished ? 200 : 503);
    EXPECT_EQ(GetState(), R"({"network":{"admin_state_up":true,"status":"ACTIVE"}})");
  }
}

TEST_F(LargeNetworkTest, ARetryOfAnInterruptedUpdateSetsItsOtherFieldsOnce) {
  CreateLargeNetwork();
  const HttpHeaders headers = {{"idempotency-key", "key"}};
  const std::string update = R"(PUT /v2.0/networks/$1 {"network":
      {"admin_state_up": false, "name": "first", "port_security_enabled": false}})";
  SubmitAsProject(update, headers);
  RunUntilNextEpochIsStored();
  StartController(GetActiveIndex());
  ExpectAgreement();
  const std::string read = "GET /v2.0/networks/$1?fields=name&fields=port_security_enabled";
  EXPECT_EQ(Send(read).body, R"({"network":{"name":"first","port_security_enabled":false}})");
  const std::string later_fields = R"({"network":{"name":"second","port_security_enabled":true}})";
  EXPECT_EQ(Send("PUT /v2.0/networks/$1 " + later_fields).status, 200);
  EXPECT_EQ(Send(update, headers).status, 200);
  EXPECT_EQ(GetState(), R"({"network":{"admin_state_up":false,"status":"ACTIVE"}})");
  EXPECT_EQ(Send(read).body, later_fields);
}

TEST_F(LargeNetworkTest, ARepeatAfterAnotherWriteDoesNotDenyTheEarlierSteps) {
  CreateLargeNetwork();
  const HttpHeaders headers = InterruptConditionalUpdate(false);
  EXPECT_EQ(Send("PUT /v2.0/networks/$1/tags/second").status, 201);
  EXPECT_EQ(Send(FormatUpdate(false), headers).status, 503);
  RunFor(10s);
  EXPECT_EQ(GetState(), R"({"network":{"admin_state_up":false,"status":"ACTIVE"}})");
  EXPECT_EQ(Send(FormatUpdate(false), headers).status, 503);
}

TEST_F(LargeNetworkTest, OnlyARepeatMayNameTheRevisionBeforeTheSteps) {
  CreateLargeNetwork();
  const HttpHeaders headers = InterruptConditionalUpdate(false);
  for (const char* request : {R"(PUT /v2.0/networks/$1 {"network": {"name": "second"}})",
                              R"(PUT /v2.0/networks/$1 {"network": {"admin_state_up": false, "name": "second"}})",
                              R"(PUT /v2.0/networks/$1 {"network": {"admin_state_up": true}})",
                              "PUT /v2.0/networks/$1/tags/second", "DELETE /v2.0/networks/$1"}) {
    EXPECT_EQ(Send(request, headers).status, 412) << request;
  }
  EXPECT_EQ(Send(FormatUpdate(false), headers).status, 200);
}

TEST_F(LargeDeletionTest, AddressGroupAboveTheDefaultQuotaIsDeleted) {
  tokens[0] = "secret";
  Send(R"(PUT /v2.0/quotas/operator {"quota": {"addresses_per_address_group": -1}})");
  Send(R"(POST /v2.0/address-groups {"address_group": {"id": "$1"}})");
  for (int batch = 0; batch < 4; ++batch) {
    json::array addresses;
    for (int index = 0; index < 65'000; ++index) addresses.emplace_back(fmt::format("fd00:{}::{:x}", batch, index));
    Send("PUT /v2.0/address-groups/$1/add_addresses?fields=id " + serialize(json::object{{"addresses", addresses}}));
  }
  ExpectDeletionInSteps("/v2.0/address-groups/$1");
}

}  // namespace
}  // namespace epochwall::sequencer
