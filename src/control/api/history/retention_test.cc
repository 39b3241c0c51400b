#include "control/api/history/retention.h"

#include "tests/fixtures/api/catalog_fixture.h"

namespace epochwall::api {
namespace {

constexpr const char* kCreateNetwork = R"(POST /v2.0/networks {"network": {}})";

class RetentionTest : public testing::Test {
 protected:
  Execution Execute(Catalog& catalog, const std::string& token, std::string_view text, const std::string& key) {
    HttpHeaders headers = {{"idempotency-key", key}};
    if (key.starts_with("generated")) headers[kGeneratedKeyHeader] = "true";
    Execution execution = catalog.Execute(MakeTestRequest(token, text, headers), time_);
    catalog.Confirm(execution.epoch);
    return execution;
  }
  HttpResponse Send(const std::string& token, std::string_view text) {
    return Execute(catalog_, token, text, std::to_string(++key_count_)).response;
  }
  // Sends an unrelated write, which expires what is due, and then the write with `key`.
  bool IsReplayed(const std::string& key) {
    Send(kTestAdminToken, kCreateNetwork);
    return Execute(catalog_, kTestAdminToken, kCreateNetwork, key).response.headers.contains("Idempotent-Replayed");
  }
  std::string CreateProject(std::string_view name) {
    return ReadResponseText(
        Send(kTestAdminToken, fmt::format(R"(POST /v1/projects {{"project": {{"name": "{}"}}}})", name)),
        "/project/token");
  }
  // Returns a write whose stored result has several megabytes.
  std::string PrepareLargeWrite(const std::string& token, std::string_view network_id) {
    json::array tags;
    for (int index = 0; index < 50; ++index) tags.emplace_back(fmt::format("{:0>255}", index));
    const std::string path = fmt::format("/v2.0/networks/{}", network_id);
    Send(token, fmt::format(R"(POST /v2.0/networks {{"network": {{"id": "{}"}}}})", network_id));
    Send(token, fmt::format("PUT {}/tags {}", path, serialize(json::object{{"tags", tags}})));
    const json::object rename{{"method", "PUT"}, {"path", path}, {"body", {{"network", {{"name", "a"}}}}}};
    return "POST /v1/transactions " + serialize(json::object{{"operations", json::array(250, rename)}});
  }
  Catalog LoadCatalog(const RowMap& rows) {
    Catalog catalog(MakeTestOptions(std::to_string(++key_count_)));
    for (const auto& [key, value] : rows) catalog.LoadRow(key, value);
    catalog.FinishLoading(catalog_.GetHeadEpoch());
    return catalog;
  }

  Catalog catalog_{MakeTestOptions()};
  RequestTime time_ = MakeTestTime({});
  int key_count_ = 0;
};

TEST_F(RetentionTest, AWallClockStepNeitherShortensNorExtendsRetention) {
  ASSERT_FALSE(IsReplayed("key"));
  time_.wall += 365 * 24h;
  time_.monotonic += 59min;
  EXPECT_TRUE(IsReplayed("key"));
  EXPECT_EQ(Send(kTestAdminToken, "GET /v1/diff?from=0").status, 200);
  time_.wall -= 2 * 365 * 24h;
  time_.monotonic += 1min;
  EXPECT_FALSE(IsReplayed("key"));
}

TEST_F(RetentionTest, DeferredHistorySuspendsExpiryAndRevivesNoRow) {
  Send(kTestAdminToken, kCreateNetwork);
  time_.monotonic += 40min;
  Send(kTestAdminToken, kCreateNetwork);
  const RowMap old_rows = CopyRows(catalog_);
  Catalog standby(MakeTestOptions("standby"));
  standby.DeferHistory(catalog_.GetHeadEpoch());
  catalog_.VisitPolicyRowsFrom("", [&](std::string_view key, std::string_view value) {
    EXPECT_FALSE(IsImmutableRow(key));
    standby.LoadRow(key, value);
    return true;
  });
  standby.FinishLoading(catalog_.GetHeadEpoch());
  time_.monotonic += 40min;
  standby.Apply(Execute(catalog_, kTestAdminToken, kCreateNetwork, "expires key 1").record.value());
  for (const char* key : {"first", "second"}) {
    time_.monotonic += 2h;
    catalog_.Apply(Execute(standby, kTestAdminToken, kCreateNetwork, key).record.value());
  }
  EXPECT_TRUE(
      Execute(standby, kTestAdminToken, kCreateNetwork, "first").response.headers.contains("Idempotent-Replayed"));
  EXPECT_EQ(Execute(standby, kTestAdminToken, kCreateNetwork, "2").outcome, Execution::Outcome::kNeedsHistory);

  for (const auto& [key, value] : old_rows) {
    if (IsImmutableRow(key)) standby.LoadHistoryRow(key, value);
  }
  standby.FinishLoadingHistory();
  EXPECT_EQ(CopyRows(standby), CopyRows(catalog_));
}

TEST_F(RetentionTest, ARestartContinuesFromTheStoredReading) {
  ASSERT_FALSE(IsReplayed("key"));
  for (const Duration clock_difference : {1000h, -2000h}) {
    time_.monotonic += 29min;
    ASSERT_TRUE(IsReplayed("key"));
    catalog_ = LoadCatalog(CopyRows(catalog_));
    time_ = {time_.monotonic + clock_difference, time_.wall + clock_difference};
    ASSERT_TRUE(IsReplayed("key"));
  }
  time_.monotonic += 2min;
  EXPECT_FALSE(IsReplayed("key"));
}

TEST_F(RetentionTest, AControllerThatBecomesActiveAgainDiscardsItsOwnMeasurement) {
  Send(kTestAdminToken, kCreateNetwork);
  time_.monotonic += 2h;
  Catalog successor = LoadCatalog(CopyRows(catalog_));
  catalog_.Apply(Execute(successor, kTestAdminToken, kCreateNetwork, "key").record.value());
  EXPECT_TRUE(IsReplayed("key"));
}

TEST_F(RetentionTest, PastTheBurstLimitNewKeysAreRefusedAndNoYoungKeyIsLost) {
  const std::string quiet_token = CreateProject("quiet");
  ASSERT_FALSE(IsReplayed("key"));
  const std::string large_write = PrepareLargeWrite(kTestAdminToken, "$1");
  HttpResponse response;
  for (int count = 0; count < 50 && response.status != 429; ++count) response = Send(kTestAdminToken, large_write);

  EXPECT_THAT(response, IsError(429, "for retries"));
  EXPECT_TRUE(IsReplayed("key"));
  EXPECT_EQ(Send(quiet_token, kCreateNetwork).status, 201);
  time_.monotonic += kProtectedAge;
  EXPECT_EQ(Send(kTestAdminToken, large_write).status, 200);
}

TEST_F(RetentionTest, GeneratedKeysNeitherBlockNorExpireAClientsKeys) {
  ASSERT_FALSE(IsReplayed("key"));
  ASSERT_FALSE(IsReplayed("generated"));
  const std::string large_write = PrepareLargeWrite(kTestAdminToken, "$1");
  int status = 0;
  for (int count = 0; count < 50 && status != 429; ++count) {
    status = Execute(catalog_, kTestAdminToken, large_write, fmt::format("generated-{}", count)).response.status;
  }
  EXPECT_EQ(status, 429);
  EXPECT_EQ(Send(kTestAdminToken, kCreateNetwork).status, 201);
  EXPECT_TRUE(IsReplayed("generated"));
  time_.monotonic += kProtectedAge;
  EXPECT_TRUE(IsReplayed("key"));
  EXPECT_FALSE(IsReplayed("generated"));
}

TEST_F(RetentionTest, DeferredHistoryKeepsAClientsKeyThatPrecedesAnExpiredGeneratedKey) {
  const std::string large_write = PrepareLargeWrite(kTestAdminToken, "$1");
  Execute(catalog_, kTestAdminToken, large_write, "generated-large");
  for (const char* key : {"first", "generated", "last"}) Execute(catalog_, kTestAdminToken, kCreateNetwork, key);
  std::vector<std::string> keys;
  catalog_.VisitRowsFrom("", [&](std::string_view key, std::string_view) {
    keys.emplace_back(key);
    return true;
  });
  EXPECT_TRUE(std::ranges::is_sorted(keys));
  EXPECT_EQ(keys.size(), catalog_.GetRowCount());

  const RowMap old_rows = CopyRows(catalog_);
  Catalog standby(MakeTestOptions("standby"));
  standby.DeferHistory(catalog_.GetHeadEpoch());
  catalog_.VisitPolicyRowsFrom("", [&](std::string_view key, std::string_view value) {
    standby.LoadRow(key, value);
    return true;
  });
  standby.FinishLoading(catalog_.GetHeadEpoch());
  time_.monotonic += kProtectedAge;
  standby.Apply(Execute(catalog_, kTestAdminToken, kCreateNetwork, "expires generated-large").record.value());
  for (const char* key : {"first", "generated", "last"}) {
    EXPECT_EQ(Execute(standby, kTestAdminToken, kCreateNetwork, key).outcome, Execution::Outcome::kNeedsHistory);
  }
  for (const auto& [key, value] : old_rows) {
    if (IsImmutableRow(key)) standby.LoadHistoryRow(key, value);
  }
  standby.FinishLoadingHistory();
  EXPECT_TRUE(CopyRows(standby) == CopyRows(catalog_));
}

// The busy project is the largest by the time that the others' keys may expire.
TEST_F(RetentionTest, IdleProjectsOldKeysDoNotGetABusyProjectRefused) {
  std::string token;
  std::string large_write;
  const auto write_repeatedly = [&](int write_count) {
    for (int count = 0; count < write_count; ++count) {
      const HttpResponse response = Send(token, large_write);
      ASSERT_EQ(response.status, 200) << response.body;
    }
  };
  for (int index = 0; index < 10; ++index) {
    token = CreateProject(fmt::format("project-{}", index));
    large_write = PrepareLargeWrite(token, fmt::format("${}", index + 1));
    write_repeatedly(8);
  }
  time_.monotonic += kProtectedAge / 2;
  token = CreateProject("busy");
  large_write = PrepareLargeWrite(token, "$20");
  write_repeatedly(10);
  time_.monotonic += kProtectedAge / 2;
  write_repeatedly(20);
}

TEST(ExpiryTest, ALargestProjectWithOnlyItsNewRowCostsAQuietOneNothing) {
  constexpr RetentionPolicy kPolicy = {RowType::kHistory, 24h, {1 << 20, 10'000}, {1 << 20, 10'000}, true};
  Database database;
  RowStore store(database, {});
  RandomSource random("seed");
  const Caller caller{kOperatorTenant};
  for (const auto& [project, byte_count] : std::map<uint64_t, size_t>{{2, 10}, {3, 5'000}, {4, 6'000}}) {
    Edit::Stamp stamp{.epoch = project};
    stamp.log_clock.set_time_ms(static_cast<int64_t>(project) * (kProtectedAge / 1ms));
    Edit edit(store, caller, random, stamp);
    edit.AddRetainedRow(RowType::kHistory, project, 0, std::string(byte_count, 'x'));
    ExpireRows(edit, kPolicy, {project});
    edit.TakeUndoLog();
  }
  EXPECT_NE(store.GetRetainedRows(RowType::kHistory).FindOldest(2), nullptr);
  EXPECT_EQ(store.GetRetainedRows(RowType::kHistory).FindOldest(3), nullptr);
}

TEST_F(RetentionTest, AScanResumesAtAnyKeyInKeyOrder) {
  for (const std::string& token : {CreateProject("first"), CreateProject("second")}) {
    for (int count = 0; count < 3; ++count) Send(token, kCreateNetwork);
  }
  const RowMap rows = CopyRows(catalog_);
  EXPECT_EQ(rows.size(), catalog_.GetRowCount());
  for (const auto& [key, value] : rows) {
    for (const std::string& first_key : {key, key + '\0', key.substr(0, key.size() / 2)}) {
      auto expected = rows.lower_bound(first_key);
      catalog_.VisitRowsFrom(first_key, [&](std::string_view visited_key, std::string_view) {
        EXPECT_TRUE(expected != rows.end() && expected++->first == visited_key);
        return true;
      });
      EXPECT_TRUE(expected == rows.end());
    }
  }
}

TEST_F(RetentionTest, ABusyProjectsRowsStayBoundedAndSpareItsNeighbours) {
  const std::string quiet_token = CreateProject("quiet");
  Send(kTestAdminToken, R"(POST /v2.0/networks {"network": {"id": "$1"}})");
  const auto rename_repeatedly = [&] {
    for (int index = 0; index < 25'000; ++index) {
      time_.monotonic += 20ms;
      Send(kTestAdminToken, fmt::format(R"(PUT /v2.0/networks/$1 {{"network": {{"name": "{:0>200}"}}}})", index));
    }
    return catalog_.GetRowCount();
  };
  const size_t row_count = rename_repeatedly();
  EXPECT_LE(rename_repeatedly(), row_count);
  EXPECT_EQ(Send(quiet_token, "GET /v1/diff?from=0").status, 200);
  EXPECT_EQ(Send(kTestAdminToken, "GET /v1/diff?from=0").status, 410);
}

}  // namespace
}  // namespace epochwall::api
