#include "protocol/replication/replica.h"

#include <gtest/gtest.h>

#include "tests/fixtures/relay/edits.h"

namespace epochwall::replication {
namespace {

constexpr uint64_t kTenant = 1000;
constexpr std::array kScopes = {ScopeId{kTenant}};

class ReplicaTest : public testing::Test {
 protected:
  void Append(proto::ScopeDelta delta) {
    proto::LogRecord record;
    *record.add_deltas() = std::move(delta);
    replica_.Append(SealRecord(replica_.head(), std::move(record)));
  }

  proto::PolicyUpdate ParseSnapshot() const {
    proto::ControlMessage message;
    EXPECT_TRUE(message.ParseFromString(std::string(*replica_.GetPolicy().FindSnapshot(kScopes[0]))));
    return message.update();
  }

  Replica replica_{{}};
};

TEST_F(ReplicaTest, ALargeScopeIsExportedInBoundedSlicesWhileItChanges) {
  Append(relay::testing::AddAddresses(kTenant, 0, 100'000));
  for (uint64_t number = 1; number <= 10'000; ++number) Append(relay::testing::PutPort(kTenant, number, 1));
  uint64_t slice_count = 1;
  for (; !replica_.GetPolicy().CacheSnapshots(kScopes); ++slice_count) {
    ASSERT_EQ(replica_.GetPolicy().FindSnapshot(kScopes[0]), nullptr);
    Append(relay::testing::DeletePort(kTenant, slice_count * 500));
    Append(relay::testing::PutRule(kTenant, 1, slice_count));
  }
  EXPECT_GT(slice_count, 10);
  const proto::PolicyUpdate update = ParseSnapshot();
  for (const proto::ScopeDelta& slice : update.deltas()) EXPECT_LT(slice.ByteSizeLong(), size_t{100} << 10);
  policy::Store receiver;
  receiver.Apply(replica_.head().epoch, update.deltas());
  EXPECT_TRUE(receiver.ExportScope(kScopes[0]).SerializeAsString() ==
              replica_.store().ExportScope(kScopes[0]).SerializeAsString());
}

TEST_F(ReplicaTest, AnAbandonedExportDoesNotCollectDeltasWithoutLimit) {
  const proto::ScopeDelta addresses = relay::testing::AddAddresses(kTenant, 0, 100'000);
  Append(addresses);
  ASSERT_FALSE(replica_.GetPolicy().CacheSnapshots(kScopes));
  for (int count = 0; count < 15; ++count) Append(addresses);
  while (!replica_.GetPolicy().CacheSnapshots(kScopes)) {
  }
  EXPECT_LT(ParseSnapshot().ByteSizeLong(), 2 * addresses.ByteSizeLong());
}

// Runs a task only when it must.
class DeferringWorker final : public Worker {
 public:
  void Post(std::function<void()> task) override { tasks.push_back(std::move(task)); }
  bool IsIdle() const override { return tasks.empty(); }
  void WaitUntilIdle() override {
    for (const auto& task : std::exchange(tasks, {})) task();
  }

  std::vector<std::function<void()>> tasks;
};

TEST(ReplicaWorkerTest, ALaggingWorkerChangesNoResult) {
  constexpr LogLimits kLimits{.record_count = 50};
  DeferringWorker worker;
  Replica deferred({}, kLimits, &worker);
  Replica expected({}, kLimits);
  const auto append_batch = [&](const proto::ScopeDelta& last_delta) {
    std::vector<SealedRecord> records;
    for (uint64_t index = 0; index < 20; ++index) {
      proto::LogRecord record;
      const uint64_t number = expected.head().epoch + 1;
      *record.add_deltas() = index == 19 ? last_delta : relay::testing::PutPort(kTenant + number % 3, number, number);
      expected.Append(records.emplace_back(SealRecord(expected.head(), std::move(record))));
    }
    deferred.AppendBatch(std::move(records));
  };
  for (uint32_t batch = 0; batch < 4; ++batch) append_batch(relay::testing::PutRule(kTenant, 1, batch));
  EXPECT_EQ(worker.tasks.size(), 4);
  EXPECT_EQ(deferred.head(), expected.head());
  for (Epoch epoch = 1; epoch <= expected.head().epoch; ++epoch) {
    EXPECT_EQ(deferred.GetPolicy().ListAffectedHosts(epoch), expected.GetPolicy().ListAffectedHosts(epoch));
  }
  append_batch(relay::testing::DeletePort(kTenant, 3));
  append_batch(relay::testing::PutRelaySet(relay::testing::MakeRelays(0, 2)));
  EXPECT_EQ(deferred.relays().size(), 2);
  EXPECT_EQ(deferred.store().ExportScope(kScopes[0]).DebugString(),
            expected.store().ExportScope(kScopes[0]).DebugString());
}

}  // namespace
}  // namespace epochwall::replication
